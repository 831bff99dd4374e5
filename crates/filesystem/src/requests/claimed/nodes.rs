//! Which inodes' attributes the kernel may keep.
//!
//! The kernel marks attributes as valid before it has filed them. So a `stat` beside any reply that brings new values can show the
//! old ones, if either has a timeout. Hence one rule: **when a change returns, the kernel has no timeout for that inode.**
//! A timeout is given only with values that the kernel has already, and is *withdrawn* before they change.

use deputy_proto::{Attr, Ino, Kind, Timestamp};
use rustc_hash::FxHashMap;

use super::listing::Listing;
use super::term::Term;
use crate::reply::AttrReply;

/// A timeout and its withdrawal cost about as much as this many getattrs. Each create asks for its directory's twice.
const ASKS_OF_IDLE_DIR: u32 = 8;

pub(super) struct Nodes {
    known: FxHashMap<Ino, Node>,
    /// Rises whenever a change begins or ends, or a node is forgotten.
    clock: u64,
    forgotten_at: u64,
    /// When the daemon last made a change of its own.
    unseen_at: u64,
    pub(super) term: Term,
}

#[derive(Default)]
pub(super) struct Node {
    lookups: u64,
    /// The directory of the lookup that has brought it, unless the kernel is known to have filed that reply.
    pub(super) found_in: Option<Ino>,
    pub(super) timeout: Timeout,
    /// The changes under way. A descriptor that can write counts as one.
    changes: u32,
    changed_at: u64,
    /// The getattrs since then.
    asks: u32,
    /// The ctime in the latest attributes that the kernel was sent.
    pub(super) told: Option<Timestamp>,
    /// The removals that the kernel has yet to count. It would count them twice if it took a reply that has.
    pub(super) unlinks: u32,
    /// So many of those are known to be counted after all.
    pub(super) counted_unlinks: u32,
    /// The changes under way that may alter its gate, and whose replies have no attributes: see `gates.rs`.
    gate_changes: u32,
    /// One of those has ended, and the kernel may not have taken it.
    pub(super) lacks_gate: bool,
    pub(super) may_have_pages: bool,
    pub(super) listing: Option<Box<Listing>>,
}

#[derive(Clone, Copy, Default)]
pub(super) enum Timeout {
    #[default]
    None,
    Given(AttrReply),
    Withdrawing(AttrReply),
    /// The kernel has one for old values. It must discard every reply, and then asks each time.
    Outdated,
}

/// The kernel has the root from the start.
impl Default for Nodes {
    fn default() -> Nodes {
        let root = (Ino::ROOT, Node { lookups: 1, ..Node::default() });
        Nodes {
            known: FxHashMap::from_iter([root]),
            clock: 0,
            forgotten_at: 0,
            unseen_at: 0,
            term: Term::default(),
        }
    }
}

impl Nodes {
    pub(super) fn now(&self) -> u64 {
        self.clock
    }

    pub(super) fn get(&mut self, ino: Ino) -> Option<&mut Node> {
        self.known.get_mut(&ino)
    }

    pub(super) fn all(&self) -> impl Iterator<Item = Ino> {
        self.known.keys().copied()
    }

    pub(super) fn listed(&self) -> impl Iterator<Item = Ino> {
        self.known.iter().filter(|(_, node)| node.listing.is_some()).map(|(&ino, _)| ino)
    }

    pub(super) fn has(&self, ino: Ino) -> bool {
        self.known.get(&ino).is_some_and(|it| it.lookups > 0)
    }

    /// What the kernel has, if that is known to be current.
    pub(super) fn kept(&self, ino: Ino) -> Option<AttrReply> {
        match self.known.get(&ino)?.timeout {
            Timeout::Given(kept) => Some(AttrReply { kept_until: self.term.end(), ..kept }),
            Timeout::Withdrawing(kept) => Some(kept),
            Timeout::None | Timeout::Outdated => None,
        }
    }

    pub(super) fn must_discard(&self, ino: Ino) -> bool {
        self.known
            .get(&ino)
            .is_some_and(|it| it.unlinks > it.counted_unlinks || matches!(it.timeout, Timeout::Outdated))
    }

    /// Counts a reference. Returns whether the kernel has had none at any time from `since` on.
    pub(super) fn looked_up(&mut self, ino: Ino, dir: Ino, since: u64) -> bool {
        let node = self.known.entry(ino).or_default();
        node.lookups += 1;
        if node.lookups == 1 {
            node.found_in = Some(dir);
        }
        node.lookups == 1 && self.forgotten_at <= since
    }

    pub(super) fn note_unseen_change(&mut self) {
        self.clock += 1;
        self.unseen_at = self.clock;
    }

    pub(super) fn has_unseen_change(&self, since: u64) -> bool {
        self.unseen_at > since
    }

    /// Whether the kernel is known to have the current one.
    pub(super) fn has_gate(&self, ino: Ino) -> bool {
        self.known.get(&ino).is_none_or(|it| it.gate_changes == 0 && !it.lacks_gate)
    }

    /// Only during a change, like its end.
    pub(super) fn begin_gate_change(&mut self, ino: Ino) {
        self.changing(ino).gate_changes += 1;
    }

    pub(super) fn end_gate_change(&mut self, ino: Ino, is_taken: bool) {
        let node = self.changing(ino);
        node.gate_changes -= 1;
        node.lacks_gate |= !is_taken;
    }

    /// Counts a getattr. Returns whether a timeout would be worth giving, if the kernel has `attr`. A look at what it has makes the
    /// dentry expire, which costs a lookup. So there is none if it can't have them.
    pub(super) fn asked(&mut self, ino: Ino, attr: &Attr) -> bool {
        self.get(ino).is_some_and(|node| {
            node.asks = node.asks.saturating_add(1);
            node.changes == 0
                && node.told == Some(attr.ctime)
                && (attr.kind != Kind::Dir || node.asks >= ASKS_OF_IDLE_DIR)
        })
    }

    /// `reply` was true at some time from `since` on, and the kernel has no other values. It gets a timeout unless it may have changed.
    pub(super) fn give_timeout(&mut self, reply: AttrReply, since: u64) {
        let is_still = |it: &&mut Node| it.changes + it.unlinks == 0 && it.changed_at <= since;
        if let Some(node @ Node { timeout: Timeout::None, .. }) = self.get(reply.ino).filter(is_still) {
            node.timeout = Timeout::Given(reply);
        }
    }

    pub(super) fn begin_change(&mut self, ino: Ino) {
        self.changing(ino).changes += 1;
    }

    pub(super) fn end_change(&mut self, ino: Ino) {
        self.changing(ino).changes -= 1;
        self.forget(ino, 0);
    }

    fn changing(&mut self, ino: Ino) -> &mut Node {
        self.clock += 1;
        let node = self.known.entry(ino).or_default();
        (node.changed_at, node.asks) = (self.clock, 0);
        node
    }

    /// Only during a change.
    pub(super) fn timeout(&mut self, ino: Ino) -> &mut Timeout {
        &mut self.get(ino).expect("a change keeps its node").timeout
    }

    /// Returns whether the kernel has no reference left.
    pub(super) fn forget(&mut self, ino: Ino, lookups: u64) -> bool {
        let Some(node) = self.get(ino) else { return true };
        node.lookups = node.lookups.saturating_sub(lookups);
        let is_forgotten = node.lookups == 0;
        if is_forgotten && node.changes == 0 {
            self.known.remove(&ino);
            self.clock += 1;
            self.forgotten_at = self.clock;
        }
        is_forgotten
    }
}

//! What the kernel has been told, and for how long it may believe it.
//!
//! Inodes are listed until the kernel forgets them, names only until their timeouts have passed.

use std::time::Duration;

use deputy_client::{Handle, Stat};
use deputy_proto::{Ino, Instant, Kind, Name};
use fuser::INodeNo;
use rustc_hash::FxHashMap;

use super::moves::Moves;
use super::nodes::{Nodes, Slot, Spot, Told, own_node};
use super::pages::{Dropper, Pages};
use super::purge::Queue;
use super::{FRONT_CACHE, SLACK, Ticket};
use crate::task::Task;

#[derive(Default)]
pub(crate) struct Ledger {
    inodes: FxHashMap<Ino, Inode>,
    /// By directory: present and absent names, and until when each may be believed.
    names: FxHashMap<Ino, Vec<(Name, Instant)>>,
    /// The new names of the renames that are under way, one for each waiting thread.
    arriving: Vec<Spot>,
    /// Each thread's latest answer. It waits for each, so it has filed all earlier ones.
    handouts: FxHashMap<Task, Handout>,
    /// Directories that may hold a stale name until then.
    quarantined: FxHashMap<Ino, Instant>,
    /// Files whose attributes we have expired. The kernel may discard the answer to a call begun before then.
    unsettled: FxHashMap<Ino, Instant>,
    next_sweep: Instant,
    pub(super) nodes: Nodes,
    pub(super) moves: Moves,
    pub(super) queue: Queue,
}

#[derive(Default)]
struct Inode {
    /// References that the kernel has yet to give back, over all its nodes.
    lookups: u64,
    attributes_until: Instant,
    pages: Pages,
    /// Open descriptors that can read or map the pages.
    readers: u32,
    /// One of those was open at an eviction, so each read must ask whether it has failed for good.
    in_doubt: bool,
}

impl Inode {
    /// With no reader they do no harm, since the next `open` drops them.
    fn has_stale_pages(&self) -> bool {
        self.readers > 0 && !self.pages.are_good()
    }
}

/// The inodes of which an answer said something that may be cached.
#[derive(Clone, Copy, Default)]
pub(super) struct Handout {
    dir: Option<Ino>,
    ino: Option<Ino>,
    until: Instant,
}

impl Handout {
    pub(super) fn inodes(self) -> impl Iterator<Item = Ino> {
        self.dir.into_iter().chain(self.ino)
    }
}

/// What a purge of one inode has to do.
pub(super) struct Cached {
    /// Threads that may not have filed their answers yet.
    pub(super) recipients: Vec<Task>,
    pub(super) nodes: Vec<Told>,
    pub(super) names: Vec<Name>,
    pub(super) attributes: bool,
    pub(super) pages: Option<Pages>,
}

impl Ledger {
    /// `age` is how long ago the core may have answered, or `None` if nothing is to be cached.
    pub(super) fn answer(&mut self, ticket: Ticket, now: Instant, age: Option<Duration>) -> Answer<'_> {
        if now >= self.next_sweep {
            self.sweep(now);
        }
        Answer { ledger: self, ticket, now, age, handout: Handout::default(), queued_work: false }
    }

    /// Returns the inode, if that was the kernel's last reference to it.
    pub(crate) fn forget(&mut self, node: INodeNo, lookups: u64) -> Option<Ino> {
        let ino = self.nodes.ino(node);
        self.nodes.forget(node, lookups);
        let inode = self.inodes.get_mut(&ino)?;
        inode.lookups = inode.lookups.saturating_sub(lookups);
        (inode.lookups == 0 && self.inodes.remove(&ino).is_some()).then_some(ino)
    }

    pub(crate) fn slot(&self, spot: &Spot) -> Slot {
        self.nodes.slot(spot)
    }

    /// The directory that a rename by `task` would replace. The kernel always looks its target up, and last.
    pub(crate) fn rename_target(&self, task: Task, to: &Spot) -> Option<INodeNo> {
        let is_there = |&id: &INodeNo| {
            self.nodes
                .get(id)
                .is_some_and(|node| node.home.iter().chain(&node.heading).any(|spot| spot == to))
        };
        self.moves.last_found(task).filter(|node| task.is_visible() && is_there(node))
    }

    /// The kernel is about to hear that it has removed `node`.
    pub(crate) fn removed(&mut self, node: INodeNo) {
        self.nodes.retire(node);
    }

    /// The kernel will move the old name's timeout to the new one, perhaps after the right has gone back. With
    /// the new name on its list, a purge waits for the directory's lock, and so for the rename. It stays listed
    /// however long that takes, since another thread may renew the old name's timeout meanwhile.
    pub(crate) fn rename_begun(&mut self, from: &Spot, to: &Spot, now: Instant) {
        self.moves.renames += u32::from(from.dir != to.dir);
        self.nodes.tell(to.dir, now + FRONT_CACHE);
        self.arriving.push(to.clone());
    }

    pub(crate) fn rename_ended(&mut self, from: &Spot, to: &Spot) {
        self.moves.renames -= u32::from(from.dir != to.dir);
        if let Some(index) = self.arriving.iter().position(|spot| spot == to) {
            self.arriving.swap_remove(index);
        }
    }

    /// A request has come through `handle`, so its `open` has finished.
    pub(crate) fn heard_from(&mut self, ino: Ino, handle: Handle) {
        if let Some(inode) = self.inodes.get_mut(&ino) {
            inode.pages.dropped_by(Dropper::Open(handle));
        }
    }

    /// The kernel copied the bytes into its pages before it told us, and does not take them out again.
    pub(crate) fn write_failed(&mut self, ino: Ino) {
        if let Some(inode) = self.inodes.get_mut(&ino).filter(|inode| inode.pages != Pages::None) {
            inode.pages = Pages::Stale;
        }
    }

    /// Undoes [`Answer::reader`].
    pub(crate) fn reader_closed(&mut self, ino: Ino, handle: Handle) {
        if let Some(inode) = self.inodes.get_mut(&ino) {
            inode.pages.dropped_by(Dropper::Open(handle));
            inode.readers = inode.readers.saturating_sub(1);
            inode.in_doubt &= inode.readers > 0;
        }
    }

    /// What the kernel had cached ran out with the lease. Only open files need minding.
    pub(crate) fn evicted(&mut self) {
        self.inodes.values_mut().for_each(|inode| inode.in_doubt = inode.readers > 0);
    }

    pub(crate) fn inodes(&self) -> usize {
        self.inodes.len()
    }

    pub(crate) fn has_stale_names(&self, node: INodeNo, now: Instant) -> bool {
        self.nodes.is_misled(node, now) || self.is_quarantined(self.nodes.ino(node), now)
    }

    fn is_quarantined(&self, dir: Ino, now: Instant) -> bool {
        self.quarantined.get(&dir).is_some_and(|&until| until > now)
    }

    pub(super) fn quarantine(&mut self, handout: Handout, until: Instant) {
        self.quarantined.extend(handout.dir.map(|dir| (dir, until)));
    }

    /// Hands over the duty to expire what the kernel has of `ino`.
    pub(super) fn take(&mut self, ino: Ino, now: Instant) -> Cached {
        let concerns = |handout: &Handout| handout.inodes().any(|other| other == ino);
        let recipients: Vec<Task> =
            self.handouts.iter().filter(|(_, handout)| concerns(handout)).map(|(&task, _)| task).collect();
        let names = self.names.remove(&ino).unwrap_or_default().into_iter();
        let arriving = self.arriving.iter().filter(|spot| self.nodes.ino(spot.dir) == ino);
        let names = names.filter(|&(_, until)| until > now).map(|(name, _)| name);
        let names = names.chain(arriving.map(|spot| spot.name.clone())).collect();
        let mut cached =
            Cached { recipients, nodes: self.nodes.told(ino), names, attributes: false, pages: None };
        let Some(inode) = self.inodes.get_mut(&ino) else { return cached };
        // Attributes that the kernel does not trust are left alone, since their size may be out of date.
        cached.attributes = std::mem::take(&mut inode.attributes_until) > now;
        let must_drop = matches!(inode.pages, Pages::Dropping { by: Dropper::Purge, .. });
        cached.pages = (must_drop || cached.attributes && inode.readers > 0).then_some(inode.pages);
        let is_dir = ino == Ino::ROOT || self.nodes.of(ino).any(|node| self.nodes.get(node).is_some());
        if (cached.attributes || must_drop) && !is_dir {
            self.unsettled.insert(ino, Instant(u64::MAX));
        }
        cached
    }

    /// Ends the work that [`take`](Self::take) began.
    pub(super) fn expired(&mut self, ino: Ino, cached: &Cached, now: Instant) {
        cached.nodes.iter().for_each(|&told| self.nodes.purged(told));
        if let Some(until) = self.unsettled.get_mut(&ino) {
            *until = (*until).min(now + SLACK);
        }
        if let Some(inode) = self.inodes.get_mut(&ino).filter(|inode| Some(inode.pages) == cached.pages) {
            inode.pages.dropped_by(Dropper::Purge);
        }
    }

    fn sweep(&mut self, now: Instant) {
        self.next_sweep = now + FRONT_CACHE;
        self.names.retain(|_, names| {
            names.retain(|&(_, until)| until > now);
            !names.is_empty()
        });
        self.handouts.retain(|_, handout| handout.until > now);
        self.moves.sweep(now);
        self.quarantined.retain(|_, until| *until > now);
        self.unsettled.retain(|_, until| now.since(*until) < FRONT_CACHE);
    }
}

/// One reply in the making. Each method notes what the reply will say, and most return its timeout.
pub(crate) struct Answer<'a> {
    ledger: &'a mut Ledger,
    ticket: Ticket,
    now: Instant,
    age: Option<Duration>,
    handout: Handout,
    queued_work: bool,
}

impl Answer<'_> {
    /// `ttl` is the core's.
    pub(crate) fn name(&mut self, spot: Spot, ttl: Duration) -> Duration {
        let may_cache = self.ledger.nodes.may_cache(spot.dir, self.now);
        let ttl = if may_cache { self.shorten(ttl) } else { Duration::ZERO };
        if !ttl.is_zero() {
            self.believed(spot);
        }
        ttl
    }

    /// The same, for a name that is not there.
    pub(crate) fn absence(&mut self, spot: Spot, ttl: Duration) -> Duration {
        self.ledger.nodes.answered(&spot, None);
        self.ledger.moves.answered(self.ticket, None);
        self.name(spot, ttl)
    }

    /// The kernel will move what it has at `from`, and its timeout with it, whatever the reply says.
    pub(crate) fn renamed(&mut self, source: &Slot, from: &Spot, to: Spot) {
        self.ledger.rename_ended(from, &to);
        self.ledger.nodes.renamed(source, from, &to, self.now);
        self.believed(to);
    }

    fn believed(&mut self, spot: Spot) {
        let (dir, until) = (self.ledger.nodes.ino(spot.dir), self.now + FRONT_CACHE);
        self.ledger.nodes.tell(spot.dir, until);
        let names = self.ledger.names.entry(dir).or_default();
        // A create follows a lookup of the same name.
        names.pop_if(|(last, _)| *last == spot.name);
        names.push((spot.name, until));
        self.handout.dir = Some(dir);
    }

    /// Whether this mount has renamed a directory into or out of `dir` since the call began.
    pub(crate) fn is_overtaken(&self, dir: INodeNo) -> bool {
        self.ledger.nodes.get(dir).is_some_and(|dir| dir.renamed_at > self.ticket.issued)
    }

    /// Attributes that come with a name, and so give the kernel a reference. Also returns the node.
    pub(crate) fn reference(&mut self, spot: &Spot, stat: &Stat) -> (INodeNo, Duration) {
        let Ledger { inodes, nodes, moves, .. } = self.ledger;
        inodes.entry(stat.ino).or_default().lookups += 1;
        let dir = (stat.attr.kind == Kind::Dir).then(|| moves.choose(nodes, self.ticket, stat.ino, spot));
        nodes.answered(spot, dir);
        moves.answered(self.ticket, dir);
        let node = dir.unwrap_or(own_node(stat.ino));
        (node, self.attributes(node, stat))
    }

    pub(crate) fn attributes(&mut self, node: INodeNo, stat: &Stat) -> Duration {
        let is_dir = stat.attr.kind == Kind::Dir;
        let is_withheld = self.ledger.is_quarantined(stat.ino, self.now)
            || self.is_unsettled(stat.ino)
            || is_dir && !self.ledger.nodes.describe(node, self.now, self.now + FRONT_CACHE);
        let ttl = if is_withheld { Duration::ZERO } else { self.shorten(stat.ttl) };
        if is_dir && !ttl.is_zero() {
            self.ledger.nodes.tell(node, self.now + FRONT_CACHE);
        }
        let inode = self.ledger.inodes.entry(stat.ino).or_default();
        inode.pages.observe(stat.version);
        if ttl.is_zero() {
            return ttl;
        }
        self.handout.ino = Some(stat.ino);
        // A read uses cached pages unasked for as long as it has attributes.
        if inode.in_doubt || inode.has_stale_pages() {
            if inode.pages == Pages::Stale {
                inode.pages = Pages::Dropping { version: stat.version, by: Dropper::Purge };
                self.ledger.queue.push(stat.ino, None);
                self.queued_work = true;
            }
            return Duration::ZERO;
        }
        // A file's must not seem trusted under some later right, when its size may have changed.
        let lifetime = if stat.attr.kind == Kind::File { ttl + SLACK } else { FRONT_CACHE };
        inode.attributes_until = inode.attributes_until.max(self.now + lifetime);
        ttl
    }

    /// A descriptor that can read. Returns whether the kernel may keep the pages that it has.
    pub(crate) fn reader(&mut self, stat: &Stat, handle: Handle) -> bool {
        let inode = self.ledger.inodes.entry(stat.ino).or_default();
        inode.readers += 1;
        inode.pages.open(stat.version, handle)
    }

    /// Whether the kernel may have begun this call before we last expired the attributes of `ino`.
    fn is_unsettled(&self, ino: Ino) -> bool {
        let age = self.age.unwrap_or_default();
        self.ledger.unsettled.get(&ino).is_some_and(|&until| until > self.now || self.now.since(until) < age)
    }

    pub(crate) fn has_stale_pages(&self, ino: Ino) -> bool {
        self.ledger.inodes.get(&ino).is_some_and(Inode::has_stale_pages)
    }

    /// Whether the kernel must be kept from using the names under `node`.
    pub(crate) fn has_stale_names(&self, node: INodeNo) -> bool {
        self.ledger.has_stale_names(node, self.now)
    }

    /// Also returns whether there is now work for a purge.
    pub(super) fn finish(mut self) -> (Handout, bool) {
        self.handout.until = self.now + FRONT_CACHE;
        self.ledger.handouts.insert(self.ticket.task, self.handout);
        (self.handout, self.queued_work)
    }

    fn shorten(&self, ttl: Duration) -> Duration {
        self.age.map_or(Duration::ZERO, |age| ttl.min(FRONT_CACHE).saturating_sub(age + SLACK))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_purge_meets_the_new_name_of_a_rename_however_long_that_has_waited() {
        let spot = |dir| Spot { dir: INodeNo(dir), name: Name::new(b"f").unwrap() };
        let (from, to, began) = (spot(7), spot(8), Instant::default());
        let later = began + 10 * FRONT_CACHE;
        let mut ledger = Ledger::default();

        ledger.rename_begun(&from, &to, began);
        assert_eq!(ledger.take(Ino(7), later).names, []);
        assert_eq!(ledger.take(Ino(8), later).names, [Name::new(b"f").unwrap()]);

        ledger.rename_ended(&from, &to);
        assert_eq!(ledger.take(Ino(8), later).names, []);
    }
}

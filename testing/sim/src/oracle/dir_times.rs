//! A directory's mtime must fool no program that lists it again only when that time has changed.
//!
//! The reference tree does not say what the time should be, since each client has its own clock. But one
//! time must never be shown for two different sets of entries.

use std::collections::BTreeMap;

use deputy_client::Stat;
use deputy_proto::{Attr, Ino, Name, Target, Timestamp};
use deputy_shard::Policy;
use rpds::RedBlackTreeMap;

use super::history::Stamp;
use super::tree::{Node, Tree};
use crate::network::ClientId;

#[derive(Default)]
pub(crate) struct DirTimes {
    /// For each time that has been shown as a directory's own, the entries that it may stand for.
    shown: BTreeMap<(Ino, Timestamp), Vec<RedBlackTreeMap<Name, Target>>>,
    /// The latest time that each client has shown as the present.
    present: BTreeMap<ClientId, Timestamp>,
    /// What each client last showed of a directory beside a transaction that it had lost, and when.
    pub(super) beside_loss: BTreeMap<(ClientId, Ino), (Attr, Stamp)>,
    /// The most entries that each directory has had.
    sizes: BTreeMap<Ino, usize>,
    /// Some replica's policy has granted only parts of a directory with more entries than this, even to its only user.
    large_beyond: Option<usize>,
}

/// Whether this is what a client whose clock reads `wall` may show of a directory that others may be changing.
pub(crate) fn shows_the_present(stat: &Stat, wall: Timestamp) -> bool {
    let attr = &stat.attr;
    attr.nlink == 1 && attr.mtime >= wall && attr.ctime == attr.mtime
}

impl DirTimes {
    pub(crate) fn note_policy(&mut self, policy: &Policy) {
        self.large_beyond = self.large_beyond.into_iter().chain([policy.max_entries_unasked]).min();
    }

    pub(crate) fn note_sizes(&mut self, dirs: &[Ino], tree: &Tree) {
        for (dir, node) in dirs.iter().filter_map(|&dir| Some((dir, tree.get(dir)?))) {
            let most = self.sizes.entry(dir).or_default();
            *most = node.entries.size().max(*most);
        }
    }

    /// A client that is alone must show the true times of every directory that has not.
    pub(crate) fn has_been_large(&self, dir: Ino) -> bool {
        self.sizes.get(&dir).zip(self.large_beyond).is_some_and(|(&most, limit)| most > limit)
    }

    /// Whether `attr` describes one of `states`, which the directory was in during the call.
    pub(crate) fn fits(&mut self, ino: Ino, attr: &Attr, states: &[&Node]) -> bool {
        let states: Vec<_> = states.iter().filter(|state| state.has(attr)).collect();
        // A program may set the same time as often as it likes.
        if states.iter().any(|state| state.mtime.is_some()) {
            return true;
        }
        let entries = || states.iter().map(|state| state.entries.clone()).collect();
        let shown = self.shown.entry((ino, attr.mtime)).or_insert_with(entries);
        shown.retain(|entries| states.iter().any(|state| state.entries == *entries));
        !shown.is_empty()
    }

    /// The same, if it [shows the present](shows_the_present), which must never repeat.
    pub(crate) fn fits_present(&mut self, client: ClientId, stat: &Stat, states: &[&Node]) -> bool {
        self.present.insert(client, stat.attr.mtime) < Some(stat.attr.mtime)
            && states.iter().any(|state| state.has_settings(&stat.attr))
    }
}

//! A directory's mtime must fool no program that lists it again only when that time has changed.
//!
//! The reference tree does not say what the time should be, since each client has its own clock. But one
//! time must never be shown for two different sets of entries.

use std::collections::BTreeMap;

use deputy_client::Stat;
use deputy_proto::{Attr, Ino, Name, Target, Timestamp};
use rpds::RedBlackTreeMap;

use super::tree::Node;
use crate::network::ClientId;

#[derive(Default)]
pub(crate) struct DirTimes {
    /// For each time that has been shown as a directory's own, the entries that it may stand for.
    shown: BTreeMap<(Ino, Timestamp), Vec<RedBlackTreeMap<Name, Target>>>,
    /// The latest time that each client has shown as the present.
    present: BTreeMap<ClientId, Timestamp>,
}

/// Whether this is what a client whose clock reads `wall` may show of a directory that others may be changing.
pub(crate) fn shows_the_present(stat: &Stat, wall: Timestamp) -> bool {
    let attr = &stat.attr;
    attr.nlink == 1 && attr.mtime >= wall && attr.ctime == attr.mtime && stat.ttl.is_zero()
}

impl DirTimes {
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

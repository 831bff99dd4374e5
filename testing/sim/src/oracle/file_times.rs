//! A file's mtime must fool no program that reads it again only when that time has changed.

use std::collections::BTreeMap;

use bytes::Bytes;
use deputy_proto::{Attr, Ino, Timestamp};

use super::tree::Node;

/// For each time that a mount has shown as a file's, the contents that it may stand for.
#[derive(Default)]
pub(super) struct FileTimes(BTreeMap<(Ino, Timestamp), Vec<Bytes>>);

impl FileTimes {
    /// Whether `attr` describes one of `states`, which the file was in during the call.
    pub(super) fn fits(&mut self, ino: Ino, attr: &Attr, states: &[&Node]) -> bool {
        let states = Vec::from_iter(states.iter().filter(|state| state.has(attr)));
        // A program may set the same time as often as it likes.
        if states.iter().any(|state| state.mtime.is_some()) {
            return true;
        }
        let contents = || states.iter().map(|state| state.data.clone()).collect();
        let shown = self.0.entry((ino, attr.mtime)).or_insert_with(contents);
        shown.retain(|data| states.iter().any(|state| state.data == *data));
        !shown.is_empty()
    }
}

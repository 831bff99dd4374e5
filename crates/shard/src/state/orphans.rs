//! Inodes that have lost their last name, and when to look at each again.
//!
//! One stays while anybody holds a right on it or has pinned it. It also stays a while if anybody but its maker has
//! seen it: `open` is a lookup and then an open, and a rename that slips in between must not make it fail.

use std::collections::VecDeque;

use deputy_proto::{Ino, Instant};
use serde::{Deserialize, Serialize};

/// In the order in which they were added.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Orphans(VecDeque<(Instant, Ino)>);

impl Orphans {
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn any_due(&self, now: Instant) -> bool {
        self.0.front().is_some_and(|&(due, _)| due <= now)
    }

    pub(super) fn add(&mut self, ino: Ino, due: Instant) {
        self.0.push_back((due, ino));
    }

    pub(super) fn pop_due(&mut self, now: Instant) -> Option<Ino> {
        self.0.pop_front_if(|(due, _)| *due <= now).map(|(_, ino)| ino)
    }

    pub(super) fn forget(&mut self, ino: Ino) {
        self.0.retain(|&(_, orphan)| orphan != ino);
    }

    /// Forgets all but the first `len`.
    pub(super) fn truncate(&mut self, len: usize) {
        self.0.truncate(len);
    }
}

//! Which of a stream's batches modify *remote* files: those that have a name in a directory of another shard.

use deputy_proto::{Ino, Seq};
use rustc_hash::FxHashMap;

/// With more directories than this, it stops telling them apart.
const MAX_DIRS: usize = 1024;

/// The directory in which a change is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Within {
    Dir(Ino),
    /// It is to a file that has several names, or whose name is not known. So it may be in any directory.
    Unknown,
}

#[derive(Default)]
pub(super) struct RemoteChanges {
    last_in: FxHashMap<Within, Seq>,
    last: Seq,
}

impl RemoteChanges {
    pub(super) fn note(&mut self, within: Within, batch: Seq, saved: Seq) {
        if self.last <= saved || self.last_in.len() >= MAX_DIRS {
            self.last_in.clear();
            self.last_in.insert(Within::Unknown, self.last);
        }
        self.last_in.insert(within, batch);
        self.last = batch;
    }

    /// The last batch with such a change that may be in the same directory, or zero.
    pub(super) fn last(&self, within: Within) -> Seq {
        let last_in = |within| self.last_in.get(&within).copied().unwrap_or_default();
        if within == Within::Unknown { self.last } else { last_in(within).max(last_in(Within::Unknown)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directories_are_told_apart_as_far_as_they_are_known() {
        let (mut changes, dir) = (RemoteChanges::default(), |number| Within::Dir(Ino(number)));
        changes.note(Within::Unknown, Seq(1), Seq(0));
        changes.note(dir(7), Seq(2), Seq(0));
        assert_eq!([dir(7), dir(8), Within::Unknown].map(|it| changes.last(it).0), [2, 1, 2]);

        (100..2000).for_each(|number| changes.note(dir(number), Seq(3), Seq(0)));
        assert!(changes.last(dir(7)) >= Seq(2) && changes.last_in.len() <= MAX_DIRS);
    }
}

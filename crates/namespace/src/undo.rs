//! The undo log: what each step since a savepoint overwrote.
//!
//! A step costs the same in a directory of a million entries as in an empty one. A clone of the namespace would
//! not: it would copy whatever the steps go on to touch.

use std::ops::Range;

use deputy_proto::{Amount, Attr, Birth, Charge, Extent, Ino, Place, ShardId, Target, Volume, Xattrs};

use crate::{Access, Inode};

/// The most steps that an idle log keeps room for.
const IDLE_CAPACITY: usize = 1 << 13;

/// How one part of the tree was.
#[derive(Clone)]
pub(crate) enum Undo {
    Inode(Ino, Option<Inode>),
    Header(Ino, Attr, Access),
    /// With the attributes of its directory.
    Entry(Place, Option<Target>, Attr),
    Parent(Ino, Ino),
    /// The extents that overlapped a range, whole.
    Extents(Ino, Range<u64>, Vec<Extent>),
    Xattrs(Ino, Xattrs),
    Stamp(Ino, Option<Volume>),
    Charge(Ino, Option<Charge>),
    /// What was added to these accounts.
    Counted(Charge, Amount),
    Birth(Ino, Option<Birth>),
    Forward(Ino, Option<ShardId>),
}

#[derive(Clone, Default)]
pub(crate) struct UndoLog {
    is_open: bool,
    steps: Vec<Undo>,
}

impl UndoLog {
    pub(crate) fn open(&mut self) {
        self.is_open = true;
    }

    #[inline(always)]
    pub(crate) fn push(&mut self, step: impl FnOnce() -> Undo) {
        if self.is_open {
            self.steps.push(step());
        }
    }

    pub(crate) fn discard(&mut self) {
        self.is_open = false;
        self.steps.clear();
        self.steps.shrink_to(IDLE_CAPACITY);
    }

    /// Closes the log, and returns its steps, newest first.
    pub(crate) fn unwind(&mut self) -> impl Iterator<Item = Undo> + use<> {
        std::mem::take(self).steps.into_iter().rev()
    }
}

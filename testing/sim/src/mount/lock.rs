//! The kernel's sleeping locks.

use std::cell::Cell;
use std::rc::Rc;

const EXCLUSIVE: i32 = -1;

/// It counts its readers.
#[derive(Default)]
pub(super) struct Lock(Rc<Cell<i32>>);

pub(super) struct Guard(Rc<Cell<i32>>);

impl Lock {
    pub(super) fn try_shared(&self) -> Option<Guard> {
        (self.0.get() != EXCLUSIVE).then(|| self.take(self.0.get() + 1))
    }

    pub(super) fn try_exclusive(&self) -> Option<Guard> {
        (self.0.get() == 0).then(|| self.take(EXCLUSIVE))
    }

    fn take(&self, count: i32) -> Guard {
        self.0.set(count);
        Guard(Rc::clone(&self.0))
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.0.set((self.0.get() - 1).max(0));
    }
}

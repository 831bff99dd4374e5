//! A file's one page in the model kernel's cache, and what the oracle needs to know of this mount's changes beside it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use deputy_client::Handle;

use super::lock::Lock;

#[derive(Default)]
pub(super) struct Page {
    /// Zeros follow.
    pub bytes: RefCell<Option<Vec<u8>>>,
    pub lock: Lock,
    /// If it is dirty, the descriptor that it will be written back through.
    pub dirtier: Cell<Option<Handle>>,
    /// Where it has taken stores since it was filled: the last byte, and how many of the file's writes had returned by then.
    pub stores: RefCell<BTreeMap<u64, (u8, usize)>>,
    /// The bytes of a write that it has taken, and that has not been answered.
    pub ahead: RefCell<Range<u64>>,
    /// How many writes it has taken.
    pub writes: Cell<u32>,
    /// A truncation has this to itself: `fuse_set_nowrite`.
    pub write_backs: Lock,
    pub failed_write_backs: Cell<u32>,
    /// This mount's changes of the contents that have yet to return.
    pub changes: Cell<u32>,
    /// A change has failed, which may have been made all the same, and the page has not been read since.
    pub is_in_doubt: Cell<bool>,
    /// How many changes of the kernel's size have begun.
    pub resizes: Cell<usize>,
    resizers: Rc<()>,
    /// For each byte, how many writes and stores have begun, and how many have ended.
    touches: RefCell<BTreeMap<u64, (u32, u32)>>,
}

impl Page {
    /// One that is being read counts.
    pub(super) fn exists(&self) -> bool {
        self.bytes.borrow().is_some() || !self.lock.is_free()
    }

    /// Whether it must have just what the file has.
    pub(super) fn is_at_rest(&self) -> bool {
        self.changes.get() == 0 && !self.is_in_doubt.get()
    }

    pub(super) fn has_lost_stores(&self) -> bool {
        !self.stores.borrow().is_empty() && self.is_in_doubt.get()
    }

    /// Until the result is dropped, a thread is giving the file another size.
    pub(super) fn resizing(&self) -> Rc<()> {
        self.resizes.update(|count| count + 1);
        Rc::clone(&self.resizers)
    }

    /// It is less than a later `resizes` if any was under way in between.
    pub(super) fn ended_resizes(&self) -> usize {
        self.resizes.get() + 1 - Rc::strong_count(&self.resizers)
    }

    pub(super) fn begin_change(&self, bytes: Range<u64>) {
        self.changes.update(|count| count + 1);
        bytes.for_each(|at| self.touches.borrow_mut().entry(at).or_default().0 += 1);
    }

    pub(super) fn end_change(&self, bytes: Range<u64>) {
        self.changes.update(|count| count - 1);
        bytes.for_each(|at| self.touches.borrow_mut().entry(at).or_default().1 += 1);
    }

    pub(super) fn touches(&self, at: u64) -> (u32, u32) {
        self.touches.borrow().get(&at).copied().unwrap_or_default()
    }
}

//! The calls of `open` that make a file, from their first request to their last.
//!
//! The kernel asks for a new file's attributes before its `open` returns. Refused those, it would fail a call that has had its effect.
//! So a mount that is leaving answers that request all the same, and stays until it has.

use std::sync::Arc;

use fuser::{FileHandle, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::task::Task;

#[derive(Default)]
pub(super) struct Creates {
    under_way: Create,
    /// Those that are between their two requests. Each has a thread in the kernel, which bounds their number.
    made: Mutex<FxHashMap<Task, (INodeNo, FileHandle, Create)>>,
}

/// The call counts as under way until this is dropped.
#[derive(Clone, Default)]
pub(super) struct Create(Arc<()>);

impl Creates {
    pub(super) fn begin(&self) -> Create {
        self.under_way.clone()
    }

    /// Call before the kernel hears of the file.
    pub(super) fn made(&self, create: Create, thread: Task, ino: INodeNo, file: FileHandle) {
        self.made.lock().insert(thread, (ino, file, create));
    }

    /// The call that a getattr is the rest of, if any.
    pub(super) fn resume(&self, thread: Task, ino: INodeNo) -> Option<Create> {
        let (made, _, create) = self.made.lock().remove(&thread)?;
        (made == ino).then_some(create)
    }

    /// A thread that is killed asks for nothing more.
    pub(super) fn released(&self, file: FileHandle) {
        self.made.lock().retain(|_, (_, its, _)| *its != file);
    }

    pub(super) fn are_over(&self) -> bool {
        Arc::strong_count(&self.under_way.0) == 1
    }
}

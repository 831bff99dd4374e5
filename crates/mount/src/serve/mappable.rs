//! The open files that programs may have mapped for writing. The kernel releases one after its last write-back.

use deputy_client::Handle;
use deputy_kernel_cache::NodeId;
use fuser::OpenFlags;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Default)]
pub(super) struct MappableFiles(Mutex<FxHashMap<Handle, NodeId>>);

impl MappableFiles {
    pub(super) fn opened(&self, handle: Handle, node: NodeId, flags: OpenFlags) {
        if flags.0 & libc::O_ACCMODE == libc::O_RDWR {
            self.0.lock().insert(handle, node);
        }
    }

    pub(super) fn released(&self, handle: Handle) {
        self.0.lock().remove(&handle);
    }

    pub(super) fn nodes(&self) -> FxHashSet<NodeId> {
        self.0.lock().values().copied().collect()
    }
}

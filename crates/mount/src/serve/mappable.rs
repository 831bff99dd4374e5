//! The open files that programs may have mapped for writing. The kernel releases one after its last write-back.

use std::collections::hash_map::Entry;

use deputy_client::Handle;
use deputy_kernel_cache::NodeId;
use fuser::OpenFlags;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Default)]
pub(super) struct MappableFiles(Mutex<State>);

#[derive(Default)]
struct State {
    handles: FxHashMap<Handle, NodeId>,
    files: FxHashMap<NodeId, Mappable>,
}

struct Mappable {
    handles: usize,
    since: u64,
}

impl MappableFiles {
    pub(super) fn opened(&self, request: u64, handle: Handle, node: NodeId, flags: OpenFlags) {
        if flags.0 & libc::O_ACCMODE == libc::O_RDWR {
            let mut state = self.0.lock();
            state.handles.insert(handle, node);
            state.files.entry(node).or_insert(Mappable { handles: 0, since: request }).handles += 1;
        }
    }

    pub(super) fn released(&self, handle: Handle) {
        let mut state = self.0.lock();
        if let Some(Entry::Occupied(mut file)) = state.handles.remove(&handle).map(|it| state.files.entry(it))
        {
            file.get_mut().handles -= 1;
            if file.get().handles == 0 {
                file.remove();
            }
        }
    }

    /// The request since which `node` has been among them without a break.
    pub(super) fn since(&self, node: NodeId) -> Option<u64> {
        self.0.lock().files.get(&node).map(|file| file.since)
    }

    pub(super) fn nodes(&self) -> FxHashSet<NodeId> {
        self.0.lock().files.keys().copied().collect()
    }
}

//! The open files that programs may have mapped for writing. The kernel releases one after its last write-back.

use std::collections::hash_map::Entry;

use deputy_client::Handle;
use deputy_kernel_cache::NodeId;
use fuser::OpenFlags;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::task::Task;

#[derive(Default)]
pub(super) struct MappableFiles(Mutex<State>);

#[derive(Default)]
struct State {
    /// With each, the thread that has opened it.
    handles: FxHashMap<Handle, (NodeId, Task)>,
    files: FxHashMap<NodeId, Mappable>,
}

#[derive(Default)]
struct Mappable {
    handles: usize,
}

impl MappableFiles {
    pub(super) fn opened(&self, thread: Task, handle: Handle, node: NodeId, flags: OpenFlags) {
        if flags.0 & libc::O_ACCMODE == libc::O_RDWR {
            let mut state = self.0.lock();
            state.handles.insert(handle, (node, thread));
            state.files.entry(node).or_default().handles += 1;
        }
    }

    pub(super) fn released(&self, handle: Handle) {
        let mut state = self.0.lock();
        if let Some(Entry::Occupied(mut file)) =
            state.handles.remove(&handle).map(|it| state.files.entry(it.0))
        {
            file.get_mut().handles -= 1;
            if file.get().handles == 0 {
                file.remove();
            }
        }
    }

    /// Of those `nodes` that have one handle. No other can have a lease.
    pub(super) fn sole_openers(&self, nodes: &FxHashSet<NodeId>) -> FxHashSet<Task> {
        let state = self.0.lock();
        let is_sole = |node| nodes.contains(node) && state.files[node].handles == 1;
        state.handles.values().filter(|(node, _)| is_sole(node)).map(|it| it.1).collect()
    }

    pub(super) fn nodes(&self) -> FxHashSet<NodeId> {
        self.0.lock().files.keys().copied().collect()
    }
}

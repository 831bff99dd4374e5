//! The open files that programs may have mapped for writing. The kernel releases one after its last write-back.
//!
//! When a lease ends, each file with a store takes a thread, which hides that page until it can be written back. So while there are
//! many such files, the kernel is let have only few dirty pages.

use std::collections::hash_map::Entry;
use std::io;

use deputy_client::Handle;
use deputy_kernel_cache::NodeId;
use fuser::OpenFlags;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::kernel::{DeviceNumber, DirtyLimit};
use crate::placement::Placement;
use crate::task::Task;

/// The limit begins above so many files with pages, and ends at half as many.
const MANY_FILES: usize = 256;
const MAX_DIRTY_PAGES: usize = 512;

#[derive(Default)]
pub(super) struct MappableFiles(Mutex<State>);

#[derive(Default)]
struct State {
    handles: FxHashMap<Handle, NodeId>,
    files: FxHashMap<NodeId, Mappable>,
    /// Those of `files` of which a page has been filled.
    filled: FxHashSet<NodeId>,
    dirty_limit: Option<io::Result<DirtyLimit>>,
}

#[derive(Default)]
struct Mappable {
    /// With each, the thread that has opened it.
    handles: FxHashMap<Handle, Task>,
}

impl MappableFiles {
    pub(super) fn opened(&self, opener: Task, handle: Handle, node: NodeId, flags: OpenFlags) {
        if flags.0 & libc::O_ACCMODE == libc::O_RDWR {
            let mut state = self.0.lock();
            state.handles.insert(handle, node);
            state.files.entry(node).or_default().handles.insert(handle, opener);
        }
    }

    /// Call before a read for pages is answered.
    pub(super) fn filling(&self, node: NodeId, mount: DeviceNumber, placement: &Placement) {
        let state = &mut *self.0.lock();
        state.filled.extend(state.files.contains_key(&node).then_some(node));
        if state.filled.len() > MANY_FILES && state.dirty_limit.is_none() {
            // This starts a thread, and waits for it.
            placement.stop_following();
            state.dirty_limit = Some(DirtyLimit::set(mount, MAX_DIRTY_PAGES).inspect_err(|error| {
                tracing::warn!(%error, "cannot limit dirty pages in /sys/class/bdi; each mapped file may take a thread");
            }));
        }
    }

    pub(super) fn released(&self, handle: Handle) {
        let mut state = self.0.lock();
        if let Some(Entry::Occupied(mut file)) = state.handles.remove(&handle).map(|it| state.files.entry(it))
        {
            file.get_mut().handles.remove(&handle);
            if file.get().handles.is_empty() {
                let (node, _) = file.remove_entry();
                state.filled.remove(&node);
            }
        }
        if state.filled.len() <= MANY_FILES / 2 {
            state.dirty_limit = None;
        }
    }

    /// Whether one of `nodes` has a single handle. No other can have a lease.
    pub(super) fn may_have_lease(&self, nodes: &FxHashSet<NodeId>) -> bool {
        let state = self.0.lock();
        nodes.iter().any(|node| state.files.get(node).is_some_and(|it| it.handles.len() == 1))
    }

    pub(super) fn sole_opener(&self, node: NodeId) -> Option<Task> {
        let state = self.0.lock();
        state.files.get(&node).filter(|it| it.handles.len() == 1)?.handles.values().next().copied()
    }

    pub(super) fn nodes(&self) -> FxHashSet<NodeId> {
        self.0.lock().files.keys().copied().collect()
    }
}

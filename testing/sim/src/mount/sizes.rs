//! The calls that go by the kernel's size and send no request, such as `FIONREAD`.
//!
//! They are not judged while the model shows one of the limits: this kernel is changing the size itself, or is too slow.

use std::time::Duration;

use deputy_client::Resize;
use deputy_kernel_cache::NodeId;
use deputy_proto::{Ino, probe};

use super::inode::{Excuse, Inode};
use super::machine::Machine;
use super::thread::Thread;
use crate::oracle::Sighting;
use crate::time::{Time, millis};

/// A writer waits for longer than this.
const PROMPT: Duration = millis(1800);

impl Machine {
    pub(super) fn note_resized(&self, resize: Resize) {
        self.trace(|| format!("has {resize:?}"));
        let is_late = self.has_late_resize(resize.ino);
        let index = self.resizes.borrow().iter().position(|&(it, _)| it == resize).expect("it has begun");
        self.resizes.borrow_mut().remove(index);
        let Some(inode) = self.vfs.inode(NodeId::of(resize.ino)) else { return };
        if is_late || inode.attributes.borrow().is_size_unstable {
            inode.size_excuse.set(Some((Excuse::MissedSize, self.scheduler.now())));
        }
    }

    fn has_late_resize(&self, ino: Ino) -> bool {
        let is_late = |&(it, since): &(Resize, Time)| it.ino == ino && since + PROMPT <= self.scheduler.now();
        self.resizes.borrow().iter().any(is_late)
    }
}

impl Thread {
    pub(super) fn note_raised(&self, inode: &Inode, end: u64) {
        let is_settling = self.machine.fs.inspect_cache(|cache| cache.hold_for_size(inode.ino)).is_some();
        if !is_settling || !matches!(inode.size_excuse.get(), Some((Excuse::MissedSize, _))) {
            inode.size_excuse.set(Some((Excuse::Raised(end), self.machine.scheduler.now())));
        }
    }

    pub(super) fn use_size(&self, inode: &Inode) {
        let machine = &self.machine;
        let size = inode.attr().size;
        let is_settling = machine.fs.inspect_cache(|cache| cache.hold_for_size(inode.ino)).is_some();
        let is_excused = match inode.size_excuse.get() {
            Some((Excuse::MissedSize, at)) => is_settling || machine.scheduler.now() < at + PROMPT,
            Some((Excuse::Raised(end), _)) => is_settling && size == end,
            None => false,
        };
        if is_excused || machine.has_late_resize(inode.ino) {
            return probe::reached("mount: a call went by a size that may be old");
        }
        self.relies_on(Sighting::CachedSize(inode.ino, size));
    }
}

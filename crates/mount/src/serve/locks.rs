//! `flock` and `fcntl` locks, and what closing a descriptor does to them.

use std::collections::BTreeSet;

use deputy_client::{Handle, op};
use deputy_proto::{Lock, LockFamily, LockOwner, Mode};
use fuser::{Errno, LockType, ReplyEmpty, ReplyLock};
use parking_lot::Mutex;

use super::{Mount, Origin};

/// The kernel's way of saying "to the end of the file".
pub(super) const LAST_BYTE: u64 = i64::MAX as u64;

/// Who has taken locks through each open file and not closed it since.
///
/// A process's locks end at any `close`. Those that belong to the open file (`flock`, `F_OFD_SETLK`) end
/// when it is released, and of the second kind the kernel then says nothing.
#[derive(Default)]
pub(super) struct Lockers(Mutex<BTreeSet<(Handle, LockOwner)>>);

/// A lock as the kernel describes it.
pub(super) struct KernelLock {
    pub(super) owner: LockOwner,
    pub(super) kind: LockType,
    pub(super) first: u64,
    pub(super) last: u64,
    pub(super) pid: u32,
}

impl KernelLock {
    fn lock(&self) -> Option<Lock> {
        let KernelLock { owner, first, last, pid, .. } = *self;
        let mode = match self.kind {
            LockType::Read => Mode::Read,
            LockType::Write => Mode::Write,
            LockType::Unlock => return None,
        };
        Some(Lock { owner, mode, first, last, pid })
    }
}

impl Mount {
    pub(super) fn set_lock(
        &'static self,
        origin: Origin,
        handle: Handle,
        requested: KernelLock,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let KernelLock { owner, first, last, .. } = requested;
        let Some(lock) = requested.lock() else {
            return self.acknowledge(origin, op::Unlock { handle, owner, first, last }, reply);
        };
        self.lockers.0.lock().insert((handle, owner));
        self.acknowledge(origin, op::Lock { handle, lock, wait }, reply);
    }

    pub(super) fn test_lock(
        &'static self,
        origin: Origin,
        handle: Handle,
        requested: KernelLock,
        reply: ReplyLock,
    ) {
        let Some(lock) = requested.lock() else { return reply.error(Errno::EINVAL) };
        self.call(origin, op::TestLock { handle, lock }, |outcome| match outcome {
            Ok(None) => reply.locked(0, 0, LockType::Unlock, 0),
            Ok(Some(Lock { mode, first, last, pid, .. })) => {
                let kind = if mode == Mode::Read { LockType::Read } else { LockType::Write };
                reply.locked(first, last.min(LAST_BYTE), kind, pid);
            }
            Err(errno) => reply.error(errno),
        });
    }

    /// A process closes a descriptor. `ENOSYS` here would make the kernel stop asking for good.
    pub(super) fn flush(&'static self, origin: Origin, handle: Handle, process: u64, reply: ReplyEmpty) {
        let owner = LockOwner { family: LockFamily::Fcntl, token: process };
        self.lockers.0.lock().remove(&(handle, owner));
        self.unlock_all(origin, handle, owner);
        self.acknowledge(origin, op::Flush { handle }, reply);
    }

    /// The last descriptor of an open file has been closed.
    pub(super) fn release_locks(&'static self, origin: Origin, handle: Handle) {
        let lowest = (handle, LockOwner { family: LockFamily::Flock, token: 0 });
        let highest = (handle, LockOwner { family: LockFamily::Fcntl, token: u64::MAX });
        let owners: Vec<_> = self.lockers.0.lock().extract_if(lowest..=highest, |_| true).collect();
        owners.into_iter().for_each(|(_, owner)| self.unlock_all(origin, handle, owner));
    }

    /// Never waits. It fails only if the locks have been lost already.
    fn unlock_all(&'static self, origin: Origin, handle: Handle, owner: LockOwner) {
        self.call(origin, op::Unlock { handle, owner, first: 0, last: u64::MAX }, drop);
    }
}

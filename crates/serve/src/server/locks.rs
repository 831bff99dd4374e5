//! `flock` and `fcntl` locks, and what closing a descriptor does to them.

use std::collections::BTreeSet;

use deputy_client::{Handle, op};
use deputy_proto::{Lock, LockFamily, LockOwner, Mode};
use parking_lot::Mutex;

use super::{Origin, Server};
use crate::errno::{Errno, Result};
use crate::host::Host;

/// The kernel's way of saying "to the end of the file".
pub const LAST_BYTE: u64 = i64::MAX as u64;

/// Who has taken locks through each open file and not closed it since.
///
/// A process's locks end at any `close`. Those that belong to the open file (`flock`, `F_OFD_SETLK`) end
/// when it is released, and of the second kind the kernel then says nothing.
#[derive(Default)]
pub(super) struct Lockers(Mutex<BTreeSet<(Handle, LockOwner)>>);

/// A lock as the kernel describes it.
#[derive(Clone, Copy, Debug)]
pub struct LockRequest {
    pub handle: Handle,
    pub owner: LockOwner,
    /// `None` to unlock.
    pub mode: Option<Mode>,
    pub first: u64,
    pub last: u64,
    pub pid: u32,
}

impl LockRequest {
    fn lock(self) -> Option<Lock> {
        let LockRequest { owner, mode, first, last, pid, .. } = self;
        Some(Lock { owner, mode: mode?, first, last, pid })
    }
}

impl<H: Host> Server<H> {
    pub async fn set_lock(&self, origin: Origin, request: LockRequest, wait: bool) -> Result<()> {
        let LockRequest { handle, owner, first, last, .. } = request;
        let Some(lock) = request.lock() else {
            return self.call(origin, op::Unlock { handle, owner, first, last }).await;
        };
        self.lockers.0.lock().insert((handle, owner));
        self.call(origin, op::Lock { handle, lock, wait }).await
    }

    /// Returns a lock that conflicts, if there is one.
    pub async fn test_lock(&self, origin: Origin, request: LockRequest) -> Result<Option<Lock>> {
        let call = op::TestLock { handle: request.handle, lock: request.lock().ok_or(Errno::INVAL)? };
        Ok(self.call(origin, call).await?.map(|lock| Lock { last: lock.last.min(LAST_BYTE), ..lock }))
    }

    /// A process closes a descriptor. `ENOSYS` here would make the kernel stop asking for good.
    pub async fn flush(&self, origin: Origin, handle: Handle, process: u64) -> Result<()> {
        let owner = LockOwner { family: LockFamily::Fcntl, token: process };
        self.lockers.0.lock().remove(&(handle, owner));
        self.unlock_all(origin, handle, owner).await;
        self.call(origin, op::Flush { handle }).await
    }

    pub(super) async fn release_locks(&self, origin: Origin, handle: Handle) {
        let lowest = (handle, LockOwner { family: LockFamily::Flock, token: 0 });
        let highest = (handle, LockOwner { family: LockFamily::Fcntl, token: u64::MAX });
        let owners: Vec<_> = self.lockers.0.lock().extract_if(lowest..=highest, |_| true).collect();
        for (_, owner) in owners {
            self.unlock_all(origin, handle, owner).await;
        }
    }

    /// Never waits. It fails only if the locks have been lost already.
    async fn unlock_all(&self, origin: Origin, handle: Handle, owner: LockOwner) {
        let _ = self.call(origin, op::Unlock { handle, owner, first: 0, last: u64::MAX }).await;
    }
}

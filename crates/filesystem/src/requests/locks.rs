//! `flock` and `fcntl` locks, and what closing a descriptor does to them.

use deputy_client::{Handle, op};
use deputy_proto::{Ino, Lock, LockFamily, LockOwner, Mode};

use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::{FromEnd, Host};

/// The kernel's way of saying "to the end of the file".
pub const LAST_BYTE: u64 = i64::MAX as u64;

/// A lock as the kernel describes it.
#[derive(Clone, Copy, Debug)]
pub struct LockRequest {
    pub ino: Ino,
    pub handle: Handle,
    pub owner: LockOwner,
    /// `None` to unlock.
    pub mode: Option<Mode>,
    pub first: u64,
    pub last: u64,
    pub pid: u32,
}

impl FromEnd {
    /// The first and last byte, in a file of that `size`.
    fn bytes(self, size: u64) -> Result<(u64, u64)> {
        let (at, len, most) = (i128::from(size) + i128::from(self.start), self.len.into(), LAST_BYTE.into());
        let (first, last) = match len {
            0 => (at, most),
            1.. => (at, at + len - 1),
            _ => (at + len, at - 1),
        };
        match (first, at.max(last)) {
            (_, highest) if highest > most => Err(Errno::OVERFLOW),
            (..0, _) => Err(Errno::INVAL),
            _ => Ok((first as u64, last as u64)),
        }
    }
}

impl LockRequest {
    fn lock(self) -> Option<Lock> {
        let LockRequest { owner, mode, first, last, pid, .. } = self;
        Some(Lock { owner, mode: mode?, first, last, pid })
    }
}

impl<H: Host> Filesystem<H> {
    /// Call this first for each `fcntl` lock. The kernel counts from the size that it has, and does not say that it has.
    /// That size may be old if the file is open only to append.
    pub async fn place_lock(&self, origin: Origin, request: LockRequest) -> Result<LockRequest> {
        if self.files.is_watched(request.ino) || self.is_on_sealed(request) {
            return Ok(request);
        }
        let from_end = self.host.lock_from_end(origin.request.thread).await.map_err(|_| Errno::NOLCK)?;
        let Some(from_end) = from_end else { return Ok(request) };
        let stat = Box::pin(self.call(origin, op::GetAttr { ino: request.ino })).await?;
        let (first, last) = from_end.bytes(stat.attr.size)?;
        Ok(LockRequest { first, last, ..request })
    }

    fn is_on_sealed(&self, request: LockRequest) -> bool {
        self.files.descriptor((request.ino, request.handle), |it| it.is_sealed) == Some(true)
    }

    pub async fn set_lock(&self, origin: Origin, request: LockRequest, wait: bool) -> Result<()> {
        if request.owner.family != LockFamily::Flock
            && request.mode == Some(Mode::Read)
            && self.is_on_sealed(request)
        {
            return Ok(());
        }
        let LockRequest { ino, handle, owner, first, last, .. } = request;
        self.follow_write_backs(origin).await?;
        let is_flock = owner.family == LockFamily::Flock;
        let was_shared =
            is_flock && self.files.descriptor((ino, handle), |it| it.has_shared_flock) == Some(true);
        let outcome = match request.lock() {
            None => self.call(origin, op::Unlock { handle, owner, first, last }).await,
            Some(lock) if was_shared && lock.mode == Mode::Write => {
                self.upgrade(origin, (ino, handle), lock, wait).await
            }
            Some(lock) => self.call(origin, op::Lock { handle, lock, wait }).await,
        };
        if is_flock && outcome.is_ok() {
            self.note_flock((ino, handle), request.mode);
        }
        outcome
    }

    /// As in Linux, a shared `flock` that can't become exclusive at once is dropped. Or two of these would wait for each other.
    async fn upgrade(
        &self,
        origin: Origin,
        (ino, handle): (Ino, Handle),
        lock: Lock,
        wait: bool,
    ) -> Result<()> {
        let outcome = self.call(origin, op::Lock { handle, lock, wait: false }).await;
        if outcome != Err(Errno::AGAIN) {
            return outcome;
        }
        self.note_flock((ino, handle), None);
        self.unlock_all(origin, handle, lock.owner).await;
        if wait { self.call(origin, op::Lock { handle, lock, wait }).await } else { outcome }
    }

    fn note_flock(&self, descriptor: (Ino, Handle), mode: Option<Mode>) {
        self.files.descriptor(descriptor, |it| it.has_shared_flock = mode == Some(Mode::Read));
    }

    /// Returns a lock that conflicts, if there is one.
    pub async fn test_lock(&self, origin: Origin, request: LockRequest) -> Result<Option<Lock>> {
        let call = op::TestLock { handle: request.handle, lock: request.lock().ok_or(Errno::INVAL)? };
        Ok(self.call(origin, call).await?.map(|lock| Lock { last: lock.last.min(LAST_BYTE), ..lock }))
    }

    /// Returns once every lock that has been lost is known to be.
    pub async fn confirm_locks(&self, origin: Origin) -> Result<()> {
        self.call(origin, op::ConfirmLocks {}).await
    }

    /// A process closes a descriptor, which ends all its locks on the file. Those that belong to the open file (`flock`,
    /// `F_OFD_SETLK`) end when the client core closes that. `ENOSYS` here would make the kernel stop asking for good.
    pub async fn flush(&self, origin: Origin, (ino, handle): (Ino, Handle), process: u64) -> Result<()> {
        if self.is_claimed() {
            self.doubt_if_killed(origin, ino, handle).await;
        }
        let owner = LockOwner { family: LockFamily::Fcntl, token: process };
        self.unlock_all(origin, handle, owner).await;
        self.call(origin, op::Flush { handle }).await
    }

    /// Never waits. It fails only if the locks have been lost already.
    async fn unlock_all(&self, origin: Origin, handle: Handle, owner: LockOwner) {
        let _ = self.call(origin, op::Unlock { handle, owner, first: 0, last: u64::MAX }).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_counted_from_the_end_as_the_kernel_counts_it() {
        let bytes = |(start, len)| FromEnd { start, len }.bytes(100);
        assert_eq!([(0, 8), (-10, 0), (0, -100)].map(bytes), [(100, 107), (90, LAST_BYTE), (0, 99)].map(Ok));
        assert_eq!([(-101, 1), (0, -101)].map(bytes), [Err(Errno::INVAL); 2]);
        assert_eq!([(i64::MAX, -200), (0, i64::MAX)].map(bytes), [Err(Errno::OVERFLOW); 2]);
    }
}

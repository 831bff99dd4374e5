//! Advisory locks. The shard keeps them; taking one is a round trip, and waiting for one is polling.

use std::time::Duration;

use deputy_proto::{Answer, Ino, Lock, LockOwner, Mode, Query};

use crate::handles::OpenFile;
use crate::unlocks::{Batches, Unlock};
use crate::waiting::{Context, Step, Stop};
use crate::{Client, Done, FsError, Handle};

const FIRST_POLL: Duration = Duration::from_millis(2);
const SLOWEST_POLL: Duration = Duration::from_millis(100);

impl Client {
    pub(crate) fn lock(&mut self, cx: &mut Context, handle: Handle, lock: Lock, wait: bool) -> Step<Done> {
        if self.now.instant >= cx.retry_at {
            match self.try_lock(cx, handle, lock, false)? {
                None => return Ok(Done::Unit),
                Some(_) if !wait => return Err(FsError::Locked.into()),
                Some(_) => {
                    cx.retry_at =
                        self.now.instant + (FIRST_POLL * (1 << cx.retries.min(8))).min(SLOWEST_POLL);
                    cx.retries = cx.retries.saturating_add(1);
                }
            }
        }
        self.wake_at(cx.retry_at);
        Err(Stop::Waiting)
    }

    /// Returns the lock that is in the way, if any.
    pub(crate) fn try_lock(
        &mut self,
        cx: &mut Context,
        handle: Handle,
        lock: Lock,
        test: bool,
    ) -> Step<Option<Lock>> {
        let ino = self.handles.inode(handle)?;
        let shard = ino.origin();
        if !self.handles.is_open(ino) {
            return Err(FsError::IsDir.into());
        }
        if !cx.answers.is_empty() {
            // The session may have ended, and the lock with it, while the answer was on its way.
            self.need_lease(shard)?;
        }
        match cx.answers.pop() {
            Some((_, Answer::Conflict(conflict))) => {
                if !test && conflict.is_none() {
                    *self.locker(ino, lock.owner) = true;
                }
                return Ok(conflict);
            }
            Some(_) => return Err(FsError::Exhausted.into()),
            None => self.need_link(shard)?,
        }
        if !self.asks.values().any(|ask| ask.is_from(cx.id)) {
            // The question must not overtake an earlier unlock, which would then undo it.
            let is_unlocking =
                self.unlocks.has_any_on(ino) || self.session(shard).stream.handbacks.has_unsaved_unlock();
            if is_unlocking || self.unlocks.is_full() {
                return Err(Stop::Waiting);
            }
            if !test {
                let OpenFile { ref lockers, work_before_locks, .. } = self.handles.files[&ino];
                if lock.mode == Mode::Read && !lockers.is_empty() {
                    // It may replace a lock for writing, and so let others in on what was written under that.
                    let written = cx.written.get_or_insert_with(|| self.flush_work_since(work_before_locks));
                    written.iter().try_for_each(|&(shard, seq)| self.need_saved(shard, seq))?;
                }
                self.locker(ino, lock.owner);
            }
            self.ask(shard, Some(cx.id), Query::Lock { ino, lock, test });
        }
        Err(Stop::Waiting)
    }

    /// Notes that `owner` may hold a lock on an open file. Returns whether it is known to.
    fn locker(&mut self, ino: Ino, owner: LockOwner) -> &mut bool {
        let OpenFile { lockers, work_before_locks, .. } =
            self.handles.files.get_mut(&ino).expect("the file is open");
        if lockers.is_empty() {
            *work_before_locks = self.work_done;
        }
        let index = lockers.iter().position(|&(known, _)| known == owner).unwrap_or_else(|| {
            lockers.push((owner, false));
            lockers.len() - 1
        });
        &mut lockers[index].1
    }

    /// Waits while this client's locks on `ino`, if it has any, may have ended without its knowing.
    pub(crate) fn need_locks(&self, ino: Ino) -> Step<()> {
        let is_locked = self.handles.files.get(&ino).is_some_and(|file| !file.lockers.is_empty());
        if is_locked { self.need_lease(ino.origin()) } else { Ok(()) }
    }

    pub(crate) fn unlock(&mut self, handle: Handle, owner: LockOwner, first: u64, last: u64) -> Step<Done> {
        let ino = self.handles.get_mut(handle)?.ino;
        if self.unlocks.is_full() && self.unlocks.has_any_on(ino) {
            return Err(Stop::Waiting);
        }
        // Past the lease the lock may have been lost already, and the descriptors must still hear of that.
        let is_forgettable = self.need_locks(ino).is_ok();
        let Some(&mut OpenFile { ref mut lockers, work_before_locks, .. }) = self.handles.files.get_mut(&ino)
        else {
            return Ok(Done::Unit);
        };
        if let Some(index) = lockers.iter().position(|&(known, _)| known == owner) {
            if first == 0 && last >= deputy_proto::MAX_FILE_BYTES && is_forgettable {
                lockers.swap_remove(index);
            }
            self.record_unlock(ino, owner, (first, last), work_before_locks);
        }
        Ok(Done::Unit)
    }

    /// An unlock follows whatever was done under the lock, which is anything since `work_before` it.
    pub(crate) fn record_unlock(&mut self, ino: Ino, owner: LockOwner, range: (u64, u64), work_before: u64) {
        let after = self.flush_work_since(work_before);
        self.unlocks.push(Unlock { ino, owner, range, after });
        self.send_unlocks();
    }

    /// Sets the unsaved work since `work_before` on its way, and returns the batches that it ends in.
    fn flush_work_since(&mut self, work_before: u64) -> Batches {
        let mut batches = Batches::new();
        for shard in self.shards() {
            let stream = &self.session(shard).stream;
            let last = stream.last_work;
            if stream.work_done > work_before && self.need_saved(shard, last).is_err() {
                batches.push((shard, last));
            }
        }
        batches
    }

    /// Sends the unlocks that can't overtake anything any more. On its own shard, an unlock goes behind the batch.
    pub(crate) fn send_unlocks(&mut self) {
        let due = self.unlocks.take_due(|own, (shard, seq)| {
            let stream = &self.sessions[usize::from(shard.0)].stream;
            if shard == own { stream.is_ready(seq) } else { seq <= stream.saved }
        });
        for unlock in due {
            self.hand_back(unlock.ino.origin(), unlock.record());
            self.send_handback(unlock.ino.origin());
        }
    }
}

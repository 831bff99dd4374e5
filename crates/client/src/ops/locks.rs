//! Advisory locks. The shard keeps them; taking one is a round trip, and waiting for one is polling.

use std::ops::RangeInclusive;
use std::time::Duration;

use deputy_proto::{Answer, Ino, Lock, LockOwner, MAX_FILE_BYTES, Mode, Query};

use crate::api::{FsError, Handle};
use crate::calls::CallState;
use crate::runtime::{OpResult, Wait};
use crate::writeback::Writeback;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) fn lock(
    call: &mut CallState,
    wb: &mut Writeback<'_>,
    handle: Handle,
    lock: Lock,
    wait: bool,
) -> OpResult<()> {
    let now = wb.rt.now();
    if now >= call.retries().next_at {
        match ask_shard(call, wb, handle, lock, false)? {
            None => return Ok(()),
            Some(_) if !wait => return Err(FsError::Locked.into()),
            Some(_) => {
                let retries = call.retries();
                retries.next_at =
                    now + (MIN_POLL_INTERVAL * (1 << retries.count.min(8))).min(MAX_POLL_INTERVAL);
                retries.count = retries.count.saturating_add(1);
            }
        }
    }
    Err(Wait::Time(call.retries().next_at).into())
}

pub(super) fn test(
    call: &mut CallState,
    wb: &mut Writeback<'_>,
    handle: Handle,
    lock: Lock,
) -> OpResult<Option<Lock>> {
    ask_shard(call, wb, handle, lock, true)
}

/// Returns the lock that is in the way. If there is none, `lock` has been taken, unless this is only a `test`.
fn ask_shard(
    call: &mut CallState,
    wb: &mut Writeback<'_>,
    handle: Handle,
    lock: Lock,
    test: bool,
) -> OpResult<Option<Lock>> {
    let ino = wb.handles.inode(handle)?;
    let shard = ino.origin();
    if !wb.handles.is_open(ino) {
        return Err(FsError::IsDir.into());
    }
    call.also_wake_on(Wait::Inode(ino));
    let work_count = wb.sessions.work_count();
    if call.has_answers() {
        // The session may have ended, and the lock with it, while the answer was on its way.
        wb.sessions[shard].ensure_lease(wb.rt.now())?;
        call.set_lock_in_doubt(None);
        let Some(Answer::Conflict(conflict)) = call.pop_answer() else {
            return Err(FsError::Exhausted.into());
        };
        if !test && conflict.is_none() {
            wb.handles.note_lock(ino, lock.owner, work_count);
            wb.handles.held_locks_mut().take(ino, lock.owner, lock.first..=lock.last);
        }
        return Ok(conflict);
    }
    wb.sessions.ensure_attached(wb.rt, shard)?;
    if let Some(open) = wb.sessions.queries().find_lock(call.ticket()) {
        return Err(Wait::Answer(open).into());
    }
    // The query must not overtake an earlier unlock, which would then undo it.
    if wb.handles.unlocks().has_any_on(ino) || wb.handles.unlocks().is_full() {
        return Err(Wait::Unlock.into());
    }
    if wb.stream(shard).has_unsaved_unlock() {
        return Err(Wait::Confirmation(shard).into());
    }
    if !test {
        // A read lock may replace a write lock, and so let others in on what was written under that.
        if let (Mode::Read, Some(work_before)) = (lock.mode, wb.handles.work_before_locks(ino)) {
            let written = call.earlier_work(|| wb.flush_work_since(work_before));
            written.iter().try_for_each(|&(shard, seq)| wb.ensure_saved(shard, seq))?;
        }
        wb.handles.note_lock(ino, lock.owner, work_count);
        call.set_lock_in_doubt(Some((ino, lock)));
    }
    Err(wb.sessions.query(wb.rt, shard, call.ticket(), Query::Lock { ino, lock, test }).into())
}

/// Blocks while this client's locks on `ino`, if it has any, may have ended without its knowing.
pub(super) fn ensure_locks_valid(wb: &Writeback<'_>, ino: Ino) -> OpResult<()> {
    if wb.handles.may_hold_locks(ino) { wb.sessions[ino.origin()].ensure_lease(wb.rt.now()) } else { Ok(()) }
}

pub(super) fn unlock(
    wb: &mut Writeback<'_>,
    handle: Handle,
    owner: LockOwner,
    bytes: RangeInclusive<u64>,
) -> OpResult<()> {
    let ino = wb.handles.get(handle)?.ino;
    if wb.handles.unlocks().is_full() && wb.handles.unlocks().has_any_on(ino) {
        return Err(Wait::Unlock.into());
    }
    // Past the lease the lock may have been lost already. It is remembered, so that the descriptors will hear of that.
    let releases_all =
        *bytes.start() == 0 && *bytes.end() >= MAX_FILE_BYTES && ensure_locks_valid(wb, ino).is_ok();
    if let Some(work_before) = wb.handles.note_unlock(ino, owner, releases_all) {
        wb.unlock(ino, owner, bytes, work_before);
    }
    Ok(())
}

//! Waiting until changes are saved, and failing if they were lost.
//!
//! Even an `fsync` waits for every stream. A directory's files may live on any shard, and a stream with
//! nothing unsaved costs nothing.

use deputy_proto::probe::{self, Bug};

use super::locks::ensure_locks_valid;
use crate::api::{Done, FsError, Handle};
use crate::calls::{CallState, Stage, SyncPurpose, Syncing};
use crate::damage::Damage;
use crate::runtime::{OpResult, Wait};
use crate::writeback::Writeback;

/// `fsync`, or without a handle `syncfs`.
pub(super) fn sync(
    call: &mut CallState,
    wb: &mut Writeback<'_>,
    damage: &mut Damage,
    handle: Option<Handle>,
) -> OpResult<()> {
    if let Some(handle) = handle {
        let ino = wb.handles.get(handle)?.ino;
        ensure_locks_valid(wb, ino).inspect_err(|_| call.also_wake_on(Wait::Inode(ino)))?;
    }
    begin(call, wb, damage, handle.map_or(SyncPurpose::SyncAll, SyncPurpose::Fsync)).map(drop)
}

pub(super) fn return_when_saved(
    call: &mut CallState,
    wb: &mut Writeback<'_>,
    damage: &mut Damage,
    result: Done,
) -> OpResult<Done> {
    begin(call, wb, damage, SyncPurpose::Return(result.without_ttls()))
}

fn begin(
    call: &mut CallState,
    wb: &mut Writeback<'_>,
    damage: &mut Damage,
    purpose: SyncPurpose,
) -> OpResult<Done> {
    wb.sessions.shards().for_each(|shard| wb.sessions[shard].end_steady_flow());
    let awaited = wb.sessions.shards().map(|shard| (shard, wb.stream(shard).last_work())).collect();
    resume(call, wb, damage, Box::new(Syncing { purpose, awaited, has_lost: false, is_damaged: false }))
}

pub(super) fn resume(
    call: &mut CallState,
    wb: &mut Writeback<'_>,
    damage: &mut Damage,
    mut sync: Box<Syncing>,
) -> OpResult<Done> {
    sync.is_damaged |= meets_damage(wb, damage, &sync.purpose);
    sync.awaited.retain(|&(shard, seq)| wb.ensure_saved(shard, seq).is_err());
    if let Some(&(shard, seq)) = sync.awaited.first().filter(|_| !probe::planted(Bug::AnswerBeforeSync)) {
        // It must see each one saved at once. A session that ends later may not say how much it had saved.
        sync.awaited.iter().for_each(|&(shard, seq)| call.also_wake_on(Wait::Saved(shard, seq)));
        call.set_stage(Stage::Syncing(sync));
        return Err(Wait::Saved(shard, seq).into());
    }
    if sync.is_damaged {
        let ino = match sync.purpose {
            SyncPurpose::Fsync(handle) => Some(wb.handles.get(handle)?.ino),
            _ => None,
        };
        return Err(damage.fail_sync(ino).into());
    }
    let (has_lost, result) = match sync.purpose {
        SyncPurpose::SyncAll => (sync.has_lost, Done::Unit),
        SyncPurpose::Fsync(handle) => (wb.handles.get(handle)?.has_lost, Done::Unit),
        SyncPurpose::Return(result) => (sync.has_lost, result),
    };
    if has_lost {
        result.opened_file().into_iter().for_each(|handle| wb.close(handle));
        return Err(FsError::Lost.into());
    }
    Ok(result)
}

fn meets_damage(wb: &Writeback<'_>, damage: &Damage, purpose: &SyncPurpose) -> bool {
    match *purpose {
        SyncPurpose::SyncAll => damage.exists(),
        SyncPurpose::Fsync(handle) => wb.handles.get(handle).is_ok_and(|open| {
            damage.fails_fsync(open.ino, open.is_dir, wb.cache.parent_of(open.ino).or(open.last_dir))
        }),
        SyncPurpose::Return(_) => false,
    }
}

/// What `close` returns: an error if the file has lost changes or locks.
pub(super) fn check_before_close(call: &mut CallState, wb: &Writeback<'_>, handle: Handle) -> OpResult<()> {
    let ino = wb.handles.inode(handle)?;
    call.also_wake_on(Wait::Inode(ino));
    ensure_locks_valid(wb, ino)?;
    let shard = ino.origin();
    if wb.sessions.has_shard(shard) && wb.stream(shard).has_unsaved_work() {
        // Past the lease, the session may be over without this client having heard.
        call.also_wake_on(Wait::Saved(shard, wb.stream(shard).last_work()));
        wb.sessions[shard].ensure_lease(wb.rt.now())?;
    }
    Ok(())
}

//! One attempt at a call: resuming its stage, or choosing its operation.

use super::attempt::Attempt;
use super::{files, locks, lookup, names, stat_fs, sync, txn};
use crate::api::{Call, Done, Operation, op};
use crate::calls::Stage;
use crate::damage::Damage;
use crate::runtime::OpResult;

/// With `synchronous`, a change returns only once it is saved.
#[inline]
pub(crate) fn run(
    at: &mut Attempt<'_>,
    damage: &mut Damage,
    call: &Call,
    synchronous: bool,
) -> OpResult<Done> {
    let finished = match at.call.begin_attempt() {
        Stage::Acquiring => None,
        Stage::InTxn(stage) => txn::resume(at, damage, stage)?,
        Stage::Syncing(stage) => return sync::resume(at.call, &mut at.wb, damage, stage),
    };
    let result = finished.map_or_else(|| operate(at, damage, call), Ok);
    if synchronous && is_change(call) {
        sync::return_when_saved(at.call, &mut at.wb, damage, result?)
    } else {
        result
    }
}

fn operate(at: &mut Attempt<'_>, damage: &mut Damage, call: &Call) -> OpResult<Done> {
    match *call {
        Call::Lookup { ref place } => done::<op::Lookup>(lookup::lookup(at, place)),
        Call::GetAttr { ino } => done::<op::GetAttr>(lookup::stat(at, ino)),
        Call::ReadLink { ino } => done::<op::ReadLink>(lookup::read_link(at, ino)),
        Call::List { dir } => done::<op::List>(lookup::list(at, dir)),

        Call::Make { ref place, perm, ref inode } => {
            done::<op::Make>(names::make(at, damage, place, perm, inode))
        }
        Call::Create { ref place, perm, exclusive, truncate, mode } => {
            done::<op::Create>(names::create(at, damage, place, perm, exclusive, truncate, mode))
        }
        Call::Link { ino, ref place } => done::<op::Link>(names::link(at, damage, ino, place)),
        Call::Unlink { ref place } => done::<op::Unlink>(names::remove(at, damage, place, false)),
        Call::Rmdir { ref place } => done::<op::Rmdir>(names::remove(at, damage, place, true)),
        Call::Rename { ref from, ref to, replace } => {
            done::<op::Rename>(names::rename(at, damage, from, to, replace))
        }

        Call::SetAttr { ino, handle, ref set } => {
            done::<op::SetAttr>(files::set_attr(at, damage, ino, handle, set))
        }
        Call::Open { ino, mode } => done::<op::Open>(files::open(at, damage, ino, mode, false)),
        Call::OpenDir { dir } => done::<op::OpenDir>(Ok(at.wb.handles.open_dir(dir))),
        Call::Read { handle, offset, len, fills_pages } => {
            done::<op::Read>(files::read(at, handle, offset, len, fills_pages))
        }
        Call::Write { handle, position, ref data } => {
            done::<op::Write>(files::write(at, damage, handle, position, data))
        }
        Call::Allocate { handle, offset, len, how } => {
            done::<op::Allocate>(files::allocate(at, damage, handle, offset, len, how))
        }

        Call::Flush { handle } => done::<op::Flush>(sync::check_before_close(at.call, &at.wb, handle)),
        Call::Fsync { handle } => done::<op::Fsync>(sync::sync(at.call, &mut at.wb, damage, Some(handle))),
        Call::SyncAll => done::<op::SyncAll>(sync::sync(at.call, &mut at.wb, damage, None)),
        Call::ShowLoss => done::<op::ShowLoss>(Ok(damage.losses().clone())),
        Call::AcceptLoss { seen } => done::<op::AcceptLoss>(Ok(damage.accept(seen)?)),

        Call::Lock { handle, lock, wait } => {
            done::<op::Lock>(locks::lock(at.call, &mut at.wb, handle, lock, wait))
        }
        Call::TestLock { handle, lock } => {
            done::<op::TestLock>(locks::test(at.call, &mut at.wb, handle, lock))
        }
        Call::Unlock { handle, owner, first, last } => {
            done::<op::Unlock>(locks::unlock(&mut at.wb, handle, owner, first..=last))
        }
        Call::StatFs => done::<op::StatFs>(stat_fs::stat_fs(at.call, at.wb.rt, at.wb.sessions)),
    }
}

/// Has the compiler check that a result is the one that its caller expects.
#[inline]
fn done<O: Operation>(result: OpResult<O::Output>) -> OpResult<Done> {
    result.map(Into::into)
}

fn is_change(call: &Call) -> bool {
    matches!(
        call,
        Call::SetAttr { .. }
            | Call::Make { .. }
            | Call::Create { .. }
            | Call::Link { .. }
            | Call::Unlink { .. }
            | Call::Rmdir { .. }
            | Call::Rename { .. }
            | Call::Write { .. }
            | Call::Allocate { .. }
    )
}

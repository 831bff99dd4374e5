//! Moves across the edge of a quota or of a job, where `mv` copies and then removes.
//!
//! **A call that discards something precious is saved only after its writer's earlier work on the other side of each edge.**
//!
//! - A call *discards* an inode if it removes or replaces one of its names, shortens it, or punches a hole in it.
//! - An inode is *precious* if its shard may have it. While a discard of such an inode is unsaved, all are precious, since any may have
//!   the only version that is left, as after `sed -i`.
//!
//! Across a quota's edge the work is in this client's streams, and the discard is held behind it. Other client cores, and the kernel
//! with its stores through mappings, are beyond reach. So the call fails, and its caller has those saved and calls again.
//! `journal/decisions/jobs/moves-across-edges.md` has the argument.

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, Seq, ShardId};

use super::attempt::Attempt;
use crate::api::{Call, Done, FsError, Handle, OtherSides, Position, Shared};
use crate::runtime::OpResult;

/// For a call that is permitted to discard `ino`, and holds it for writing. Returns the batches that it must follow.
#[inline]
pub(super) fn before_discard(at: &Attempt<'_>, ino: Ino) -> OpResult<Vec<(ShardId, Seq)>> {
    let (node, caller, sessions) = (&at.wb.cache[ino], at.call.caller(), &at.wb.sessions);
    let may_cross_quota = node.is_charged() || sessions.has_met_quota();
    if !may_cross_quota && caller.other_sides != OtherSides::Unsaved || !is_precious(at, ino) {
        return Ok(Vec::new());
    }
    let spared = sessions.tells_areas_apart().then(|| node.area());
    let has_stores = may_cross_quota
        && caller.other_sides != OtherSides::Saved
        && at.wb.handles.may_have_stores_by(caller.writer, spared);
    if has_stores || caller.other_sides == OtherSides::Unsaved {
        return Err(FsError::AheadOfCopy { has_stores }.into());
    }
    let follows = may_cross_quota && !probe::planted(Bug::OvertakeCopy);
    Ok(if follows { sessions.unsaved_work_by(caller.writer, spared) } else { Vec::new() })
}

/// Call once it is sure which batch has the discard. If that has also created `ino`, it takes nothing away that a shard will ever have.
#[inline]
pub(super) fn note_discard(at: &mut Attempt<'_>, ino: Ino) {
    let home = at.wb.cache[ino].home();
    if created_in(at, ino) != at.wb.stream(home).open_seq() && is_precious(at, ino) {
        at.wb.append(home).note_discard();
    }
}

fn is_precious(at: &Attempt<'_>, ino: Ino) -> bool {
    at.wb.stream(at.wb.cache[ino].home()).may_have_arrived(created_in(at, ino))
        || at.wb.sessions.has_unsaved_discard() && !probe::planted(Bug::SpareEditedFile)
}

/// The batch of its present home's stream, or zero.
fn created_in(at: &Attempt<'_>, ino: Ino) -> Seq {
    let node = &at.wb.cache[ino];
    if node.home() == ino.origin() { node.created_in() } else { Seq(0) }
}

/// For a `call` that has just changed something. A removal makes no copy, so nothing needs to follow it.
#[inline]
pub(super) fn note_work(at: &mut Attempt<'_>, call: &Call, done: &Done) {
    let file = |handle| at.wb.handles.inode(handle).ok();
    let ino = match (call, done) {
        (_, Done::Found(found)) => Some(found.stat.ino),
        (_, Done::Created(created)) => Some(created.found.stat.ino),
        (Call::Rename { .. }, Done::Unnamed(moved)) => Some(moved.ino),
        (Call::CloneFile { .. }, &Done::Way(copy)) => copy,
        (&Call::Share { to, .. }, Done::Shared(Shared::Copied(_))) => file(to),
        (&(Call::Write { handle, .. } | Call::Allocate { handle, .. }), _) => file(handle),
        (&(Call::SetAttr { ino, .. } | Call::ChangeXattr { ino, .. }), _) => Some(ino),
        _ => None,
    };
    let Some((ino, node)) = ino.and_then(|ino| Some((ino, at.wb.cache.get(ino)?))) else { return };
    let (shard, area) = (node.home(), node.area());
    if let Call::Write { position: Position::Mapped(_), .. } = call {
        for writer in at.wb.handles.writers_of_stores(ino) {
            at.wb.sessions.note_work_by(writer, shard, area);
        }
    } else {
        at.wb.sessions.note_work_by(at.call.caller().writer, shard, area);
    }
}

/// For a descriptor that has just been opened. Its stores through a mapping count as its opener's work.
#[inline]
pub(super) fn note_opened(at: &mut Attempt<'_>, handle: Handle) {
    let file = at.wb.handles.get(handle).ok().filter(|it| it.may_store);
    if let Some(area) = file.and_then(|it| at.wb.cache.get(it.ino)).map(|node| node.area()) {
        at.wb.handles.note_storer(handle, at.call.caller().writer, area);
        at.wb.sessions.meet(area);
    }
}

/// For a lock that has just been taken. It is handed over only after its writer's work on the other sides.
pub(super) fn note_locker(at: &mut Attempt<'_>, handle: Handle) {
    if let (Ok(file), Some(writer)) = (at.wb.handles.get(handle), at.call.caller().writer) {
        at.wb.handles.lock_line().note_writer(file.ino, writer);
    }
}

//! A kernel's own copy of an open file's size reflects each change that has returned, and a load below that size succeeds.
//!
//! It is judged only while its mount has surely had a lease, and no change can have given up waiting for it.

use rustc_hash::FxHashMap;

use super::excuses::Excuses;
use super::op::{Op, OpId, may_have_had_effect};
use super::round::Round;
use super::story::{Promise, Violation};
use crate::record::{Call, Ino, MILLISECOND, SECOND, Time};

/// A change that has taken this long may have waited out a lease.
const SLOW: i64 = 1500 * MILLISECOND;
/// The kernel behind that may stay late for so long.
const AFTERMATH: i64 = 10 * SECOND;
/// A kernel takes no size while its own truncation is under way, and is given it just afterwards.
const AFTER_OWN_CUT: i64 = SECOND;

pub(super) fn check(round: &Round, excuses: &Excuses) -> Vec<Violation> {
    let mut changes: FxHashMap<Ino, Vec<OpId>> = FxHashMap::default();
    for (id, op) in round.ops.iter().enumerate().filter(|(_, op)| may_have_had_effect(op)) {
        if let Call::Write { file, .. } | Call::Truncate { file, .. } | Call::Append { file, .. } = op.call {
            changes.entry(file).or_default().push(id);
        }
    }
    let looks = round.ops.iter().filter(|op| op.error.is_none() && op.end < round.history.horizon);
    let judge = |look: &Op| match look.call {
        Call::CachedSize { file, cells } => check_look(round, excuses, look, cells, changes.get(&file)?),
        Call::RefusedLoad { file } => {
            check_refusal(round, excuses, look, changes.get(&file).map_or(&[], Vec::as_slice))
        }
        _ => None,
    };
    looks.filter_map(judge).collect()
}

/// Whether the kernel may have an old size at `look`, for a fault or one of the changes that had `begun`.
fn may_lack_size<'a>(excuses: &Excuses, look: &Op, mut begun: impl Iterator<Item = &'a Op>) -> bool {
    let excuses_look = |op: &Op| {
        let is_own_cut = op.actor.worker == look.actor.worker && matches!(op.call, Call::Truncate { .. });
        op.end - op.start >= SLOW && look.start <= op.end + AFTERMATH
            || is_own_cut && look.start <= op.end + AFTER_OWN_CUT
    };
    let mut faults = excuses.servers.iter().copied().chain(excuses.away(look.actor.worker));
    faults.any(|span| span.meets(look.start, look.end)) || begun.any(excuses_look)
}

/// A page may be refused only while the file's size may be changing. A change that fails or is lost can do that at any later time.
fn check_refusal(round: &Round, excuses: &Excuses, load: &Op, changes: &[OpId]) -> Option<Violation> {
    let uncertainty = round.history.uncertainty;
    let begun = || changes.iter().copied().filter(|&id| round.ops[id].start <= load.end + uncertainty);
    let may_race = |id: OpId| {
        let change = &round.ops[id];
        change.error.is_some() || !round.fates.is_kept(id) || load.start <= change.end + uncertainty
    };
    let is_excused = begun().any(may_race) || may_lack_size(excuses, load, begun().map(|id| &round.ops[id]));
    (!is_excused).then(|| {
        Violation::about(Promise::NothingFails, "SIGBUS, though nothing was changing the file", load)
    })
}

fn check_look(
    round: &Round,
    excuses: &Excuses,
    look: &Op,
    found: u32,
    changes: &[OpId],
) -> Option<Violation> {
    let uncertainty = round.history.uncertainty;
    // One that has failed may take effect at any later time.
    let end = |op: &Op| if op.error.is_none() { op.end + uncertainty } else { Time::NEVER };
    let begun = || {
        changes.iter().map(|&id| (id, &round.ops[id])).filter(|(_, op)| op.start <= look.end + uncertainty)
    };
    if may_lack_size(excuses, look, begun().map(|(_, op)| op)) {
        return None;
    }
    let returned =
        || begun().filter(|&(id, op)| end(op) < look.start && round.fates.is_kept(id)).map(|(_, op)| op);
    let may_follow = |change: &Op, undoes: &dyn Fn(&Call) -> bool| {
        begun().any(|(_, other)| end(other) >= change.start && undoes(&other.call))
    };
    let is_cut_to_found =
        |call: &Call| matches!(*call, Call::Truncate { cells, .. } if u32::from(cells) <= found);
    let is_missed = |change: &&Op| match reach(&change.call) {
        Some(cells) if cells > found => !may_follow(change, &is_cut_to_found),
        Some(cells) if cells < found && matches!(change.call, Call::Truncate { .. }) => {
            !may_follow(change, &|call| reach(call) >= Some(found))
        }
        _ => false,
    };
    let appends = returned().filter(|op| matches!(op.call, Call::Append { .. }));
    let missed = returned().rfind(is_missed).or(appends.skip(found as usize).last())?;
    let mut violation = Violation::about(Promise::FreshSizes, "the kernel has an old size".to_owned(), look);
    violation.tell(missed, "had returned");
    Some(violation)
}

/// How many cells the file has at least, just after the call.
fn reach(call: &Call) -> Option<u32> {
    match *call {
        Call::Write { cell, .. } => Some(u32::from(cell) + 1),
        Call::Truncate { cells, .. } => Some(cells.into()),
        _ => None,
    }
}

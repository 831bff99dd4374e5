//! Promise 3 for programs that cache a listing, as Python's imports do: after a change of names, a directory's
//! time of modification is not what it was before. And for `tar`: once its writers have synced, it stays as it is.

use rustc_hash::FxHashMap;

use super::excuses::Excuses;
use super::op::{Op, OpId};
use super::round::Round;
use super::story::{Promise, Violation};
use crate::record::{Call, Ino, SECOND, Time};

pub(super) fn check(round: &Round) -> Vec<Violation> {
    let (ops, history) = (round.ops, round.history);
    let mut changes: FxHashMap<Ino, Vec<OpId>> = FxHashMap::default();
    // For each time that was shown, the answer that ended first and the one that began last.
    let mut shown: FxHashMap<(Ino, i64), (OpId, OpId)> = FxHashMap::default();
    for (id, op) in ops.iter().enumerate().filter(|(_, op)| op.error.is_none() && op.end < history.horizon) {
        if let Call::StatDirectory { dir, mtime } = op.call {
            let (first, last) = shown.entry((dir, mtime)).or_insert((id, id));
            (*first, *last) = (if op.end < ops[*first].end { id } else { *first }, id);
        } else if op.call.is_change() && round.fates.is_kept(id) {
            op.call.directories().for_each(|dir| changes.entry(dir).or_default().push(id));
        }
    }
    let stale = shown.into_iter().filter_map(|((dir, _), (first, last))| {
        let (before, after, changes) = (&ops[first], &ops[last], changes.get(&dir)?);
        let later =
            &changes[changes.partition_point(|&id| ops[id].start <= before.end + history.uncertainty)..];
        let mut between = later.iter().map(|&id| &ops[id]).take_while(|change| change.start < after.start);
        let change = between.find(|change| change.end + history.uncertainty < after.start)?;
        let mut violation =
            Violation::about(Promise::FreshTimes, format!("{dir} changed, but not its mtime"), before);
        violation.tell(change, "");
        violation.tell(after, "IMPOSSIBLE");
        Some(violation)
    });
    stale.collect()
}

/// After a fault, a directory may show the present for this much longer than the fault's other effects last.
const LONGEST_LINGERING: i64 = 2 * SECOND;

/// Two answers in a row must agree, if each earlier try at a change was synced before the first began, and no fault was in the way.
pub(super) fn check_finished(round: &Round, excuses: &Excuses) -> Vec<Violation> {
    let (ops, history) = (round.ops, round.history);
    let mut changes: FxHashMap<Ino, Vec<&Op>> = FxHashMap::default();
    for op in ops.iter().filter(|op| op.call.is_change() || matches!(op.call, Call::OpenOrCreate { .. })) {
        op.call.directories().for_each(|dir| changes.entry(dir).or_default().push(op));
    }
    let mut latest: FxHashMap<Ino, (&Op, i64)> = FxHashMap::default();
    let mut violations = Vec::new();
    for after in ops.iter().filter(|op| op.error.is_none() && op.end < history.horizon) {
        let Call::StatDirectory { dir, mtime } = after.call else { continue };
        let Some((before, _)) = latest.insert(dir, (after, mtime)).filter(|&(_, was)| was != mtime) else {
            continue;
        };
        let (from, to) =
            (before.start - history.uncertainty, after.end.max(before.end) + history.uncertainty);
        let earlier = || changes.get(&dir).into_iter().flatten().take_while(|change| change.start <= to);
        let last_change = earlier().map(|change| change.start).max().unwrap_or(Time(0));
        // A killed mount keeps its names until they are needed, whatever its successor syncs.
        let is_finished = |change: &&Op| {
            change.settled.is_some_and(|synced| {
                synced < from && !excuses.was_killed(change.actor.worker, change.start, synced)
            })
        };
        if earlier().all(is_finished) && excuses.is_calm(last_change - LONGEST_LINGERING, to) {
            let claim = format!("{dir} was finished and synced, but its mtime moved");
            let mut violation = Violation::about(Promise::FreshTimes, claim, before);
            violation.tell(after, "IMPOSSIBLE");
            violations.push(violation);
        }
    }
    violations
}

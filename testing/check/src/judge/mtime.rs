//! Promise 3 for programs that cache a listing, as Python's imports do: after a change of names, a directory's
//! time of modification is not what it was before.

use rustc_hash::FxHashMap;

use super::op::OpId;
use super::round::Round;
use super::story::{Promise, Violation};
use crate::record::{Call, Ino};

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

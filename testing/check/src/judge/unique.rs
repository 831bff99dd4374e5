//! Promise 5: no inode number is given out twice, not even a lost file's, and nothing is listed twice.

use rustc_hash::{FxHashMap, FxHashSet};

use super::history::History;
use super::op::Op;
use super::story::{Promise, Violation};
use crate::record::{Call, Cell};

pub(super) fn check_inode_numbers(history: &History) -> Vec<Violation> {
    let mut births = FxHashMap::default();
    let mut violations = Vec::new();
    for op in history.earlier_births.iter().chain(history.rounds.values().flatten()) {
        if let Some((ino, at)) = op.call.birth()
            && let Some((first, first_at)) = births.insert(ino, (op, at))
            && (at != first_at || matches!(op.call, Call::Create { .. }))
        {
            let mut violation =
                Violation::about(Promise::Unique, format!("two inodes were numbered {ino}"), op);
            violation.tell(first, "");
            violations.push(violation);
        }
    }
    violations
}

pub(super) fn check_listing(op: &Op) -> Option<Violation> {
    match &op.call {
        Call::List { entries, .. } => {
            let pair = entries.windows(2).find(|pair| pair[0].0 == pair[1].0)?;
            let claim = format!("{} is listed twice, as {} and {}", pair[0].0, pair[0].1, pair[1].1);
            Some(Violation::about(Promise::Unique, claim, op))
        }
        Call::ReadLog { cells, .. } => {
            let mut seen = FxHashSet::default();
            let again =
                cells.iter().find(|cell| matches!(cell, Cell::Holds(stamp) if !seen.insert(*stamp)))?;
            Some(Violation::about(Promise::Atomic, format!("append {again} is in the file twice"), op))
        }
        _ => None,
    }
}

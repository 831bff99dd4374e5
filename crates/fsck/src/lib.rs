//! Checks that the shards' states add up to one sound tree. No I/O happens here.
//!
//! No machine could hold every shard, so each is checked where it lives, and leaves a [`Summary`] of its cross-shard
//! references: entries that point off the shard, and inodes that are named from elsewhere. [`join`] matches them up.

mod ancestry;
mod inspection;
mod join;
mod quotas;
mod repairs;
mod summary;
mod tally;
mod violation;
pub mod volumes;

use std::collections::BTreeSet;

use deputy_namespace::Namespace;
use deputy_proto::Ino;
use deputy_shard::Snapshot;

pub use inspection::Inspection;
pub use join::{Findings, join};
pub use repairs::{LOST_AND_FOUND, Plan, plan};
pub use summary::Summary;
pub use violation::{Entry, MAX_VIOLATIONS, Violation};

/// Checks one snapshot of each shard, all of the state committed at the same moment.
pub fn check(snapshots: &[Snapshot]) -> Vec<Violation> {
    let summaries: Vec<_> = snapshots.iter().map(|snapshot| Summary::of(snapshot, BTreeSet::new())).collect();
    join(&summaries).violations
}

/// For each of `inos` that has a name in `tree`, one such entry.
pub fn names_of(tree: &Namespace, inos: &BTreeSet<Ino>) -> Vec<Entry> {
    if inos.is_empty() {
        return Vec::new();
    }
    let entries =
        tree.iter().flat_map(|(ino, inode)| inode.dir().map(|dir| Entry::all_in(ino, dir))).flatten();
    let mut unnamed = inos.clone();
    entries.filter(|entry| unnamed.remove(&entry.ino)).collect()
}

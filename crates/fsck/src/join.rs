//! Matching up the references that cross shards.

use std::collections::{BTreeMap, BTreeSet};

use deputy_proto::Ino;

use crate::ancestry::Ancestry;
use crate::quotas::Charges;
use crate::summary::{Inbound, Outbound, mismatch};
use crate::{Summary, Violation};

#[derive(Clone, Debug)]
pub struct Findings {
    pub violations: Vec<Violation>,
    /// Inodes that were checked only within each shard, because they were being renamed or relocated.
    pub unsettled: usize,
    /// Inodes that count for other quotas than their directories say. The violations name only one for each quota.
    pub mischarged: BTreeSet<Ino>,
}

/// `summaries` has one for each shard.
pub fn join(summaries: &[Summary]) -> Findings {
    let unsettled: BTreeSet<Ino> = summaries.iter().flat_map(|of| &of.unsettled).copied().collect();
    let is_settled = |ino| !unsettled.contains(&ino);
    let mut violations: Vec<_> = summaries.iter().flat_map(|of| &of.violations).cloned().collect();
    let outbound = || summaries.iter().flat_map(|of| &of.outbound).filter(|it| is_settled(it.entry.ino));

    let mut names: BTreeMap<Ino, Vec<&Outbound>> = BTreeMap::new();
    let mut charges = Charges::of_all(summaries.iter().map(|of| &of.charges));
    outbound().for_each(|it| names.entry(it.entry.ino).or_default().push(it));
    for inbound in summaries.iter().flat_map(|of| &of.inbound).filter(|it| is_settled(it.ino)) {
        let names = names.remove(&inbound.ino).unwrap_or_default();
        names.iter().for_each(|it| charges.compare(&it.entry, &it.charge, &inbound.charge));
        check_names(inbound, &names, &mut violations);
    }
    violations.extend(charges.violations());
    violations.extend(names.into_values().flatten().map(|it| Violation::Dangling(it.entry.clone())));

    let tops: BTreeMap<Ino, Ino> = outbound().filter_map(|it| Some((it.entry.ino, it.top?))).collect();
    let mut ancestry = Ancestry::new(|dir| tops.get(&dir).copied());
    for &dir in tops.keys() {
        ancestry.top(dir);
    }
    violations.extend(ancestry.cycles.into_iter().map(Violation::Cycle));

    // A forwarding note may outlive its directory, but never the other way round.
    let homes: BTreeMap<_, _> = summaries.iter().flat_map(|of| &of.forwards).copied().collect();
    let mut seen = BTreeSet::new();
    for &Summary { shard, ref relocated, .. } in summaries {
        for &ino in relocated.iter().filter(|&&ino| is_settled(ino)) {
            if !seen.insert(ino) {
                violations.push(Violation::Duplicate { ino, shard });
            } else if homes.get(&ino) != Some(&shard) {
                violations.push(Violation::Stray { ino, shard });
            }
        }
    }
    Findings { violations, unsettled: unsettled.len(), mischarged: charges.mischarged() }
}

/// `entries` are the inode's names on other shards.
fn check_names(inbound: &Inbound, entries: &[&Outbound], violations: &mut Vec<Violation>) {
    let &Inbound { ino, kind, parent, expected, found, .. } = inbound;
    violations.extend(entries.iter().filter_map(|it| mismatch(&it.entry, kind, parent)));
    match found.saturating_add(entries.len() as u32) {
        0 => violations.push(Violation::Orphan(ino)),
        found if found != expected => violations.push(Violation::NameCount { ino, expected, found }),
        _ => {}
    }
}

//! Recounting what quotas have in use.
//!
//! A quota's use is right if each shard's account is the sum of the inodes that are charged to it there, and each inode is charged as its directory says.

use std::collections::{BTreeMap, BTreeSet};

use deputy_namespace::Namespace;
use deputy_proto::{Amount, Charge, Claim, Ino};
use serde::{Deserialize, Serialize};

use crate::{Entry, Violation};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Charges {
    /// The directories here that have a quota. Not those of running jobs, whose trees other shards' snapshots may show from before that.
    tops: BTreeSet<Ino>,
    /// For each top, one entry whose inode and directory disagree about it.
    disputed: BTreeMap<Ino, Entry>,
}

impl Charges {
    pub(crate) fn of(tree: &Namespace) -> Charges {
        let tops =
            tree.accounts(None, usize::MAX).into_iter().filter(|it| it.quota.is_some()).map(|it| it.top);
        Charges {
            tops: tops.filter(|&top| Claim::of(&tree.xattrs(top)).is_none()).collect(),
            disputed: BTreeMap::new(),
        }
    }

    pub(crate) fn of_all<'a>(shards: impl Iterator<Item = &'a Charges> + Clone) -> Charges {
        let tops = shards.clone().flat_map(|it| it.tops.clone()).collect();
        Charges { tops, disputed: shards.flat_map(|it| it.disputed.clone()).collect() }
    }

    pub(crate) fn compare(&mut self, entry: &Entry, expected: &Charge, found: &Charge) {
        for &top in expected.difference(found) {
            self.disputed.entry(top).or_insert_with(|| entry.clone());
        }
    }

    pub(crate) fn violations(self) -> impl Iterator<Item = Violation> {
        let disputed = self.disputed.into_iter().filter(move |(top, _)| self.tops.contains(top));
        disputed.map(|(top, entry)| Violation::Mischarged { top, entry })
    }
}

pub(crate) fn recount(tree: &Namespace) -> Vec<Violation> {
    let mut sums =
        BTreeMap::from_iter(tree.accounts(None, usize::MAX).iter().map(|it| (it.top, Amount::NOTHING)));
    for (ino, inode) in tree.iter() {
        for &top in tree.charge_of(ino).tops() {
            let sum = sums.entry(top).or_default();
            *sum = *sum + Amount::of(&inode.attr);
        }
    }
    let pairs = sums.into_iter().map(|(top, found)| (top, tree.account(top).used, found));
    let wrong = pairs.filter(|(_, counted, found)| counted != found);
    wrong
        .map(|(top, counted, found)| Violation::Miscounted { top, shard: tree.shard(), counted, found })
        .collect()
}

//! Recounting what quotas have in use.
//!
//! A quota's use is right if each shard's account is the sum of the inodes that are charged to it there, and each inode is charged as its directory says.

use std::collections::{BTreeMap, BTreeSet};

use deputy_namespace::Namespace;
use deputy_proto::{Amount, Charge, Claim, Ino};
use serde::{Deserialize, Serialize};

use crate::{Entry, MAX_VIOLATIONS, Violation};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Charges {
    /// The directories here that have a quota. Not those of running jobs, whose trees other shards' snapshots may show from before that.
    tops: BTreeSet<Ino>,
    /// For each top, the first entries whose inodes and directories disagree about it.
    disputed: BTreeMap<Ino, Vec<Entry>>,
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
        let mut disputed = BTreeMap::<_, Vec<_>>::new();
        for (&top, entries) in shards.flat_map(|it| &it.disputed) {
            disputed.entry(top).or_default().extend_from_slice(entries);
        }
        Charges { tops, disputed }
    }

    pub(crate) fn compare(&mut self, entry: &Entry, expected: &Charge, found: &Charge) {
        for &top in expected.difference(found) {
            let entries = self.disputed.entry(top).or_default();
            entries.extend((entries.len() < MAX_VIOLATIONS).then(|| entry.clone()));
        }
    }

    /// One for each top.
    pub(crate) fn violations(&self) -> impl Iterator<Item = Violation> {
        self.disputes().map(|(&top, entries)| Violation::Mischarged { top, entry: entries[0].clone() })
    }

    pub(crate) fn mischarged(&self) -> BTreeSet<Ino> {
        self.disputes().flat_map(|(_, entries)| entries).map(|entry| entry.ino).collect()
    }

    fn disputes(&self) -> impl Iterator<Item = (&Ino, &Vec<Entry>)> {
        self.disputed.iter().filter(|(top, _)| self.tops.contains(top))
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

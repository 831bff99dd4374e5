//! What this shard knows of the directories above others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use deputy_proto::{Ancestry, Ino, TxnId, Vote};

use super::parts;
use crate::state::State;

/// The most directories in one question or finding, and in one look for a way out of this shard.
pub(super) const MAX_DIRS: usize = 4096;

pub(super) struct Survey<'a> {
    pub(super) state: &'a State,
    /// Its own batches are left out.
    pub(super) asker: TxnId,
    /// The other batches of this shard whose climbs have begun, and that have yet to be applied.
    pub(super) climbing: Vec<&'a Arc<Vote>>,
}

impl Survey<'_> {
    /// For `dirs`, and then for those above them that are here.
    pub(super) fn above(&self, dirs: &[Ino]) -> Vec<(Ino, Ancestry)> {
        let (mut queue, mut seen) = (VecDeque::from_iter(dirs.to_vec()), BTreeSet::from_iter(dirs.to_vec()));
        let (mut found, mut votes) = (Vec::new(), BTreeMap::new());
        while let Some(dir) = queue.pop_front().filter(|_| found.len() < MAX_DIRS) {
            if let Some(home) = self.state.tree().forward(dir) {
                found.push((dir, Ancestry::Moved(home)));
                continue;
            }
            let mut intended = Vec::from_iter(self.intended(dir).map(|parent| (parent, None)));
            for txn in self.prepared_for(dir) {
                let prepared = self.state.txns().prepared().get(txn).expect("just seen");
                let vote =
                    votes.entry(txn).or_insert_with(|| parts::vote(self.state.id(), &prepared.records()));
                intended.extend(vote.parents.get(&dir).map(|&parent| (parent, Some(txn))));
            }
            let present = self.parent(dir);
            let parents = present.into_iter().chain(intended.iter().map(|&(parent, _)| parent));
            queue.extend(parents.filter(|&it| self.parent(it).is_some() && seen.insert(it)));
            found.push((dir, Ancestry::Parents { present, intended }));
        }
        found
    }

    /// Whether the way up from each directory that `vote` moves will leave this shard where it does now, with no other batch
    /// about to change either way. No climb can then tell that it has moved, so it needs none of its own.
    pub(super) fn keeps_ways_out(&self, vote: &Vote) -> bool {
        vote.moved.iter().all(|&dir| {
            let after = self.way_out(dir, &vote.parents);
            after.is_some() && (self.parent(dir).is_none() || after == self.way_out(dir, &BTreeMap::new()))
        })
    }

    fn way_out(&self, mut dir: Ino, new_parents: &BTreeMap<Ino, Ino>) -> Option<Ino> {
        for _ in 0..MAX_DIRS {
            match new_parents.get(&dir).copied().or_else(|| self.parent(dir)) {
                Some(_) if dir == Ino::ROOT => return Some(dir),
                Some(_) if self.intended(dir).next().is_some() || self.prepared_for(dir).next().is_some() => {
                    break;
                }
                Some(parent) => dir = parent,
                None => return Some(dir),
            }
        }
        None
    }

    fn parent(&self, dir: Ino) -> Option<Ino> {
        Some(self.state.tree().get(dir)?.dir()?.parent)
    }

    fn intended(&self, dir: Ino) -> impl Iterator<Item = Ino> {
        self.climbing.iter().filter_map(move |vote| vote.parents.get(&dir).copied())
    }

    /// The prepared transactions that may give `dir` a parent.
    fn prepared_for(&self, dir: Ino) -> impl Iterator<Item = TxnId> {
        let involved = self.state.txns().prepared().involving(dir);
        involved.filter(move |(txn, it)| *txn != self.asker && it.may_place(dir)).map(|(txn, _)| txn)
    }
}

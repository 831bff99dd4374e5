//! The batches that a shard has prepared and not finished, by transaction, by inode and by session.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deputy_namespace::Namespace;
use deputy_proto::{Batch, Change, Ino, Record, SessionId, ShardId, TxnId};
use serde::{Deserialize, Serialize};

use super::footprint::{Footprint, Use};

#[derive(Serialize, Deserialize)]
pub(crate) struct Prepared {
    pub(crate) session: SessionId,
    pub(crate) batch: Batch,
    pub(crate) footprint: Footprint,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PreparedTable {
    all: BTreeMap<TxnId, Arc<Prepared>>,
    by_inode: BTreeSet<(Ino, TxnId)>,
    /// A stream stops at a prepared batch, so each has one at most.
    by_session: BTreeMap<SessionId, TxnId>,
    bytes: usize,
}

impl Prepared {
    pub(crate) fn records(&self) -> Vec<Record> {
        self.batch.decode().expect("it was decoded when it was prepared")
    }

    /// Whether it may give `dir` a parent.
    pub(crate) fn may_place(&self, dir: Ino) -> bool {
        self.footprint.changes_whole(dir) || self.footprint.brings(dir)
    }

    /// If it moves `dir`, the nearest directory above its new place that it does not bring.
    fn ancestor_for(&self, dir: Ino) -> Option<Ino> {
        let mut parents = BTreeMap::new();
        for record in self.records() {
            match record {
                Record::Create { place, target, .. } => parents.extend([(target.ino, place.dir)]),
                Record::Change(change) | Record::Part(change, _) => match change {
                    Change::Relocate { dir, parent, .. } => parents.extend([(dir, parent)]),
                    Change::Rename { .. } | Change::Exchange { .. } => {
                        parents.extend(change.named().map(|(to, target)| (target.ino, to.dir)))
                    }
                    _ => {}
                },
                _ => {}
            }
        }
        std::iter::successors(parents.remove(&dir), |above| parents.remove(above))
            .find(|&above| !self.footprint.brings(above))
    }
}

impl PreparedTable {
    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &Prepared> {
        self.all.values().map(Arc::as_ref)
    }

    /// Each session that has one, and its transaction.
    pub(crate) fn sessions(&self) -> impl Iterator<Item = (SessionId, TxnId)> {
        self.by_session.iter().map(|(&session, &txn)| (session, txn))
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn get(&self, txn: TxnId) -> Option<&Prepared> {
        self.all.get(&txn).map(Arc::as_ref)
    }

    pub(crate) fn involving(&self, ino: Ino) -> impl Iterator<Item = (TxnId, &Prepared)> {
        self.txns_involving(ino).map(|txn| (txn, &*self.all[&txn]))
    }

    pub(super) fn txns_involving(&self, ino: Ino) -> impl Iterator<Item = TxnId> {
        let from_ino = self.by_inode.range((ino, TxnId::default())..);
        from_ino.take_while(move |&&(of, _)| of == ino).map(|&(_, txn)| txn)
    }

    /// Where these batches would move `dir`, unless they only bring it. Logs before format 8 depend on that.
    pub(crate) fn parents_for(&self, dir: Ino) -> Vec<Ino> {
        let changing = self.involving(dir).filter(|(_, it)| it.footprint.changes_whole(dir));
        changing.filter_map(|(_, it)| it.ancestor_for(dir)).collect()
    }

    /// Where these batches may give the tree of `top` an exit. Another shard may have lost its own by them already.
    pub(crate) fn exits(&self, tree: &Namespace, top: Ino) -> BTreeSet<ShardId> {
        let is_in_tree = |(ino, usage): (Ino, &Use)| {
            *usage != Use::Mentions && tree.charge_below(ino).tops().contains(&top)
        };
        let batches = self.iter().filter(|it| it.footprint.iter().any(is_in_tree));
        batches.flat_map(|it| it.footprint.iter()).map(|(ino, _)| ino.origin()).collect()
    }

    /// How many directories of the tree of `top` these batches would move to `home`.
    pub(crate) fn arriving(&self, home: ShardId, top: Ino) -> u32 {
        let is_foreign = |(ino, usage): (Ino, &Use)| *usage == Use::Brings && ino.origin() != home;
        let moves = self.iter().filter(|it| it.footprint.iter().any(is_foreign));
        let is_charge =
            |it: &Record| matches!(it, Record::Charge { charge, .. } if charge.tops().contains(&top));
        moves.filter(|it| it.records().iter().any(is_charge)).count() as u32
    }

    pub(crate) fn of_session(&self, session: SessionId) -> Option<(TxnId, &Prepared)> {
        self.by_session.get(&session).map(|txn| (*txn, &*self.all[txn]))
    }

    /// `txn` must be new, and the session must have no other.
    pub(crate) fn insert(&mut self, txn: TxnId, prepared: Arc<Prepared>) {
        self.by_inode.extend(prepared.footprint.iter().map(|(ino, _)| (ino, txn)));
        self.by_session.insert(prepared.session, txn);
        self.bytes += prepared.batch.records.len();
        self.all.insert(txn, prepared);
    }

    pub(crate) fn remove(&mut self, txn: TxnId) -> Option<Arc<Prepared>> {
        let prepared = self.all.remove(&txn)?;
        prepared.footprint.iter().for_each(|(ino, _)| _ = self.by_inode.remove(&(ino, txn)));
        self.by_session.remove(&prepared.session);
        self.bytes -= prepared.batch.records.len();
        Some(prepared)
    }
}

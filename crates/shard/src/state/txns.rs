//! This shard's record of transactions: what it has prepared, and what it has yet to tell others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deputy_proto::{Ino, Intent, Note, Record, SessionId, ShardId, TxnId};
use serde::{Deserialize, Serialize};

use super::prepared::{Prepared, PreparedTable};
use crate::limits::Limits;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Txns {
    prepared: PreparedTable,
    /// Those of `prepared` whose session has ended.
    in_doubt: BTreeSet<TxnId>,
    /// Notes to repeat until they are confirmed.
    outbox: BTreeMap<ShardId, BTreeSet<Note>>,
}

impl Txns {
    pub(crate) fn prepared_count(&self) -> usize {
        self.prepared.iter().len()
    }

    /// How many notes this shard is still waiting to have answered.
    pub(crate) fn notes_count(&self) -> usize {
        self.outbox_len() + self.in_doubt.len()
    }

    pub(crate) fn prepared(&self) -> &PreparedTable {
        &self.prepared
    }

    pub(crate) fn involves(&self, ino: Ino) -> bool {
        self.prepared.involving(ino).next().is_some()
    }

    /// Whether `ino` comes to this shard if some transaction commits, which it may have done already.
    pub(crate) fn may_bring(&self, ino: Ino) -> bool {
        self.prepared.involving(ino).any(|(_, it)| it.footprint.brings(ino))
    }

    /// The inodes of other shards for which [`Self::may_bring`] holds.
    pub(crate) fn arrivals(&self, home: ShardId) -> Vec<Ino> {
        let involved = self.prepared.iter().flat_map(|it| it.footprint.iter().map(|(ino, _)| ino));
        involved.filter(|&ino| ino.origin() != home && self.may_bring(ino)).collect()
    }

    /// The batches in doubt that involve `ino`. While there are any, no right on it is granted.
    fn doubts_about(&self, ino: Ino) -> impl Iterator<Item = &Prepared> {
        // A busy directory has hundreds of prepared batches, and mostly no batch at all is in doubt.
        let involved = (!self.in_doubt.is_empty()).then(|| self.prepared.txns_involving(ino));
        let in_doubt = involved.into_iter().flatten().filter(|txn| self.in_doubt.contains(txn));
        in_doubt.filter_map(|txn| self.prepared.get(txn))
    }

    pub(crate) fn is_in_doubt(&self, ino: Ino) -> bool {
        self.doubts_about(ino).next().is_some()
    }

    /// Whether a transaction in doubt may have changed what `intent` asks about `ino`.
    pub(crate) fn hides(&self, ino: Ino, intent: &Intent) -> bool {
        self.doubts_about(ino).any(|it| it.footprint.bears_on(ino, intent))
    }

    /// The transactions in doubt that `coordinator` can decide.
    pub(crate) fn doubts_for(&self, coordinator: ShardId) -> impl Iterator<Item = TxnId> {
        let from = TxnId { coordinator, ..TxnId::default() };
        self.in_doubt.range(from..).copied().take_while(move |txn| txn.coordinator == coordinator)
    }

    /// The session that has prepared `txn` here.
    pub(crate) fn preparer(&self, txn: TxnId) -> Option<SessionId> {
        self.prepared.get(txn).map(|it| it.session)
    }

    pub(crate) fn notes_for(&self, to: ShardId) -> impl Iterator<Item = Note> {
        self.outbox.get(&to).into_iter().flatten().cloned()
    }

    pub(super) fn has_room_for(&self, records: &[Record], limits: &Limits) -> bool {
        match records.last() {
            Some(Record::Prepare { .. }) => self.prepared.bytes() < limits.prepared_bytes,
            Some(Record::Commit { .. }) => self.outbox_len() < limits.notes,
            _ => true,
        }
    }

    /// `txn` must be new.
    pub(super) fn insert(&mut self, txn: TxnId, prepared: Arc<Prepared>) {
        self.prepared.insert(txn, prepared);
    }

    /// `txn` must be prepared.
    pub(super) fn doubt(&mut self, txn: TxnId) {
        self.in_doubt.insert(txn);
    }

    pub(super) fn remove(&mut self, txn: TxnId) -> Option<Arc<Prepared>> {
        self.in_doubt.remove(&txn);
        self.prepared.remove(txn)
    }

    /// Whether `txn` committed, if `participant` has yet to confirm that it has heard.
    pub(super) fn decision_for(&self, participant: ShardId, txn: TxnId) -> Option<bool> {
        let notes = self.outbox.get(&participant)?;
        [true, false].into_iter().find(|&committed| notes.contains(&Note::Decided { txn, committed }))
    }

    pub(super) fn post(&mut self, to: ShardId, note: Note) {
        self.outbox.entry(to).or_default().insert(note);
    }

    pub(super) fn withdraw(&mut self, to: ShardId, note: Note) {
        if let Some(notes) = self.outbox.get_mut(&to) {
            notes.remove(&note);
        }
    }

    pub(super) fn withdraw_decision(&mut self, to: ShardId, txn: TxnId) {
        [true, false].into_iter().for_each(|committed| self.withdraw(to, Note::Decided { txn, committed }));
    }

    fn outbox_len(&self) -> usize {
        self.outbox.values().map(BTreeSet::len).sum()
    }
}

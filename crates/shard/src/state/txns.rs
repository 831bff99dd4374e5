//! This shard's record of changes that span shards: what it has prepared, and what it has yet to tell others.

use std::collections::{BTreeMap, BTreeSet};

use deputy_namespace::Effect;
use deputy_proto::{Change, Ino, Intent, Note, Record, SessionId, ShardId, TxnId};
use serde::{Deserialize, Serialize};

use super::prepared::{Prepared, PreparedTable};
use crate::limits::Limits;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Txns {
    prepared: PreparedTable,
    /// Those of `prepared` whose session no longer holds the rights for them.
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

    pub(super) fn prepared_changes(&self) -> impl Iterator<Item = &Change> {
        self.prepared.iter().map(|prepared| &prepared.change)
    }

    pub(super) fn get(&self, txn: TxnId) -> Option<&Prepared> {
        self.prepared.get(txn)
    }

    pub(super) fn of_session(&self, session: SessionId) -> impl Iterator<Item = TxnId> {
        self.prepared.of_session(session)
    }

    pub(crate) fn involves(&self, ino: Ino) -> bool {
        self.prepared.involving(ino).next().is_some()
    }

    pub(crate) fn is_relocating(&self, dir: Ino) -> bool {
        let mut prepared = self.prepared.involving(dir).filter_map(|txn| self.prepared.get(txn));
        prepared.any(|prepared| matches!(prepared.change, Change::Relocate { .. }))
    }

    pub(super) fn is_doubted(&self, txn: TxnId) -> bool {
        self.in_doubt.contains(&txn)
    }

    /// The transactions in doubt that change `ino`. While there are any, no right on it is granted.
    fn doubts_about(&self, ino: Ino) -> impl Iterator<Item = TxnId> {
        self.prepared.involving(ino).filter(|&txn| self.is_doubted(txn))
    }

    pub(crate) fn is_in_doubt(&self, ino: Ino) -> bool {
        self.doubts_about(ino).next().is_some()
    }

    /// Whether a transaction in doubt may have changed what `intent` asks about `ino`. Of a directory in which it
    /// only changes names, the other names and the permissions can still be shown.
    pub(crate) fn hides(&self, ino: Ino, intent: &Intent) -> bool {
        let doubts = self.doubts_about(ino).filter_map(|txn| self.prepared.get(txn));
        let mut effects = doubts.flat_map(|it| it.scope.effects(&it.change)).filter(|it| it.subject() == ino);
        effects.any(|effect| match (effect, intent) {
            (Effect::Entry { .. }, Intent::Stat) => false,
            (Effect::Entry { place, .. }, Intent::Lookup { name, .. }) => place.name == *name,
            _ => true,
        })
    }

    /// The transactions in doubt that `coordinator` can decide.
    pub(crate) fn doubts_for(&self, coordinator: ShardId) -> impl Iterator<Item = TxnId> {
        let from = TxnId { coordinator, session: SessionId(0), number: 0 };
        self.in_doubt.range(from..).copied().take_while(move |txn| txn.coordinator == coordinator)
    }

    /// The session that has prepared `txn` here.
    pub(crate) fn preparer(&self, txn: TxnId) -> Option<SessionId> {
        self.prepared.get(txn).map(|it| it.session)
    }

    pub(crate) fn notes_for(&self, to: ShardId) -> impl Iterator<Item = Note> {
        self.outbox.get(&to).into_iter().flatten().copied()
    }

    pub(super) fn has_room_for(&self, records: &[Record], limits: &Limits) -> bool {
        !records.iter().any(|record| match record {
            Record::Prepare { .. } => self.prepared_count() >= limits.prepared,
            Record::Commit { .. } => self.outbox_len() >= limits.notes,
            _ => false,
        })
    }

    /// `txn` must be new.
    pub(super) fn insert(&mut self, txn: TxnId, prepared: Prepared) {
        self.prepared.insert(txn, prepared);
    }

    /// `txn` must be prepared.
    pub(super) fn doubt(&mut self, txn: TxnId) {
        self.in_doubt.insert(txn);
    }

    pub(super) fn remove(&mut self, txn: TxnId) -> Option<Prepared> {
        self.in_doubt.remove(&txn);
        self.prepared.remove(txn)
    }

    /// Replaces all that `session` has prepared with `txns`, which are then in doubt.
    pub(super) fn abandon(&mut self, session: SessionId, txns: Vec<(TxnId, Prepared)>) {
        Vec::from_iter(self.of_session(session)).into_iter().for_each(|txn| drop(self.remove(txn)));
        for (txn, prepared) in txns {
            self.insert(txn, prepared);
            self.doubt(txn);
        }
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

//! This shard's side of changes that span shards.
//!
//! The client drives the two phases through its streams, holding every right involved throughout, so a
//! transaction never waits and is never refused. The shards' part is to finish without it:
//!
//! - A coordinator keeps each decision in its outbox until every participant has confirmed it.
//! - A participant is *in doubt* if its client is evicted mid-way, or gives up the rights. It hides the inodes
//!   involved and asks the coordinator.
//! - A coordinator with no decision in its outbox has none that the participant has yet to hear. It inquires of the
//!   client. Once that has answered without committing, or its session is over, the answer is to abort.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deputy_namespace::{Effect, Reach};
use deputy_proto::probe;
use deputy_proto::{Change, Ino, Intent, MAX_PREPARED, Note, Record, SessionId, ShardId, TxnId};
use serde::{Deserialize, Serialize};

use crate::lease::least_patience;
use crate::output::{Notice, Notices, Output};
use crate::prepared::{Prepared, PreparedTable};
use crate::recalls::Subject;
use crate::rights::Proven;
use crate::state::State;
use crate::stream::Overstep;

/// A change has at most four inodes, and one of them is the coordinator's.
const MAX_PARTICIPANTS: usize = 3;
/// With this many prepared, or this many notes unconfirmed, a batch that would add to them is turned away.
/// Both outlive their sessions, so no limit for each session could bound them. Correct clients stay far below.
const MAX_ALL_PREPARED: usize = 1 << 18;
const MAX_OUTBOX: usize = 1 << 20;
/// The most notes of one kind that go to one shard at a time. The rest follow as those are answered.
const NOTES_AT_ONCE: usize = 1 << 15;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Txns {
    prepared: PreparedTable,
    /// Those of `prepared` whose session no longer stands behind them, and how long a reader can wait for each.
    in_doubt: BTreeMap<TxnId, Duration>,
    /// Notes to repeat until they are confirmed.
    outbox: BTreeMap<ShardId, BTreeSet<Note>>,
}

impl Txns {
    pub(crate) fn prepared_count(&self) -> usize {
        self.prepared.iter().len()
    }

    pub(crate) fn prepared_changes(&self) -> impl Iterator<Item = &Change> {
        self.prepared.iter().map(|prepared| &prepared.change)
    }

    pub(crate) fn involves(&self, ino: Ino) -> bool {
        self.prepared.involving(ino).next().is_some()
    }

    pub(crate) fn is_in_doubt(&self, ino: Ino) -> bool {
        self.prepared.involving(ino).any(|txn| self.in_doubt.contains_key(&txn))
    }

    /// Whether a transaction in doubt may have changed what `intent` asks about `ino`. Of a directory in which it
    /// only changes names, the other names and the permissions can still be shown.
    pub(crate) fn hides(&self, ino: Ino, intent: &Intent) -> bool {
        let in_doubt = self.prepared.involving(ino).filter(|txn| self.in_doubt.contains_key(txn));
        let effects =
            in_doubt.filter_map(|txn| self.prepared.get(txn)).flat_map(|it| it.reach.effects(&it.change));
        effects.filter(|effect| effect.subject() == ino).any(|effect| match (effect, intent) {
            (Effect::Entry { .. }, Intent::Stat) => false,
            (Effect::Entry { place, .. }, Intent::Lookup { name, .. }) => place.name == *name,
            _ => true,
        })
    }

    /// A reader of `ino` has only this much `patience` left.
    pub(crate) fn hurry(&mut self, ino: Ino, patience: Duration) {
        for txn in self.prepared.involving(ino) {
            self.in_doubt.entry(txn).and_modify(|least| *least = patience.min(*least));
        }
    }

    pub(crate) fn is_relocating(&self, ino: Ino) -> bool {
        let mut prepared = self.prepared.involving(ino).filter_map(|txn| self.prepared.get(txn));
        prepared.any(|prepared| matches!(prepared.change, Change::Relocate { .. }))
    }

    pub(crate) fn has_room_for(&self, records: &[Record]) -> bool {
        let is_barred = |record: &Record| match record {
            Record::Prepare { .. } => self.prepared_count() >= MAX_ALL_PREPARED,
            Record::Commit { .. } => self.outbox_len() >= MAX_OUTBOX,
            _ => false,
        };
        !records.iter().any(is_barred)
    }

    pub(crate) fn post(&mut self, to: ShardId, note: Note) {
        self.outbox.entry(to).or_default().insert(note);
    }

    fn is_posted(&self, to: ShardId, note: Note) -> bool {
        self.outbox.get(&to).is_some_and(|notes| notes.contains(&note))
    }

    fn withdraw(&mut self, to: ShardId, note: Note) {
        if let Some(notes) = self.outbox.get_mut(&to) {
            notes.remove(&note);
        }
    }

    pub(crate) fn withdraw_decision(&mut self, to: ShardId, txn: TxnId) {
        self.withdraw(to, Note::Decided { txn, committed: true });
        self.withdraw(to, Note::Decided { txn, committed: false });
    }

    pub(crate) fn forget_session(&mut self, session: SessionId) {
        for txn in self.prepared.of_session(session).collect::<Vec<_>>() {
            self.prepared.remove(txn);
            self.in_doubt.remove(&txn);
        }
    }

    pub(crate) fn put_in_doubt(&mut self, txns: Vec<(TxnId, Prepared)>) {
        for (txn, prepared) in txns {
            self.prepared.insert(txn, prepared);
            self.in_doubt.insert(txn, Duration::MAX);
        }
    }

    fn outbox_len(&self) -> usize {
        self.outbox.values().map(BTreeSet::len).sum()
    }

    /// How many notes this shard is still waiting to have answered.
    pub(crate) fn notes_count(&self) -> usize {
        self.outbox_len() + self.in_doubt.len()
    }

    /// Those of them to send to `to` next.
    pub(crate) fn notes_to(&self, to: ShardId) -> impl Iterator<Item = Note> {
        let doubts = self.in_doubt.range(TxnId { coordinator: to, session: SessionId(0), number: 0 }..);
        let doubts = doubts
            .take_while(move |(txn, _)| txn.coordinator == to)
            .map(|(&txn, &patience)| Note::InDoubt { txn, patience });
        let posted = self.outbox.get(&to).into_iter().flatten().copied();
        posted.take(NOTES_AT_ONCE).chain(doubts.take(NOTES_AT_ONCE))
    }
}

impl State {
    /// A directory that is prepared to leave may be in use at its new home before this shard hears of that.
    fn reach_of(&self, change: &Change) -> Reach {
        Reach::spanning(change, |effect| {
            let has_left =
                !matches!(effect, Effect::Relocated { .. }) && self.txns.is_relocating(effect.subject());
            if has_left {
                probe::reached("a change named a directory that was still leaving");
            }
            self.tree.concerns(effect) && !has_left
        })
    }

    /// Puts in doubt all that a session which is ending has prepared.
    pub(crate) fn abandon_txns(&mut self, session: SessionId) {
        let sound = self.sound_txns(session);
        self.txns.forget_session(session);
        self.txns.put_in_doubt(sound);
    }

    /// What a session has prepared, and has not spoilt by giving up the rights for it too soon.
    pub(crate) fn sound_txns(&self, session: SessionId) -> Vec<(TxnId, Prepared)> {
        let sound = |txn| Some((txn, self.sound_txn(session, txn)?.clone()));
        self.txns.prepared.of_session(session).filter_map(sound).collect()
    }

    fn sound_txn(&self, session: SessionId, txn: TxnId) -> Option<&Prepared> {
        self.txns.prepared.get(txn).filter(|it| it.session == session).filter(|it| {
            self.txns.in_doubt.contains_key(&txn)
                || self.authorise(session, &it.change, it.reach, &mut Proven::default()).is_ok()
        })
    }

    /// The session is about to give up rights that `txn` relies on.
    pub(crate) fn doubt(&mut self, session: SessionId, txn: TxnId) {
        if self.sound_txn(session, txn).is_some() {
            self.txns.in_doubt.entry(txn).or_insert(Duration::MAX);
        }
    }

    pub(crate) fn prepare(&mut self, session: SessionId, txn: TxnId, change: Change) -> Result<(), Overstep> {
        self.check_peer(txn.coordinator)?;
        let reach = self.reach_of(&change);
        self.authorise(session, &change, reach, &mut Proven::default())?;
        let is_at_limit = self.txns.prepared.of_session(session).count() >= MAX_PREPARED;
        if is_at_limit || self.txns.prepared.get(txn).is_some() {
            return Err(Overstep::Transaction);
        }
        self.txns.prepared.insert(txn, Prepared { session, change, reach });
        Ok(())
    }

    pub(crate) fn commit(
        &mut self,
        session: SessionId,
        number: u64,
        change: &Change,
        participants: &[ShardId],
    ) -> Result<(), Overstep> {
        if participants.len() > MAX_PARTICIPANTS {
            return Err(Overstep::Transaction);
        }
        participants.iter().try_for_each(|&participant| self.check_peer(participant))?;
        let reach = self.reach_of(change);
        self.authorise(session, change, reach, &mut Proven::default())?;
        self.note_spanning_change(change);
        self.perform(session, change, reach);
        let txn = TxnId { coordinator: self.tree.shard(), session, number };
        for &participant in participants {
            self.txns.post(participant, Note::Decided { txn, committed: true });
        }
        Ok(())
    }

    /// The session has answered an inquiry about its transaction `number`.
    pub(crate) fn presume_abort(&mut self, session: SessionId, number: u64, participant: ShardId) {
        let txn = TxnId { coordinator: self.tree.shard(), session, number };
        if !self.txns.is_posted(participant, Note::Decided { txn, committed: true }) {
            self.txns.post(participant, Note::Decided { txn, committed: false });
        }
    }

    fn inquire_about(&mut self, txn: TxnId, asker: ShardId, patience: Duration, out: &mut Notices) {
        let is_about_it = |subject: &Subject| matches!(*subject, Subject::Txn { number, participant } if (number, participant) == (txn.number, asker));
        let open = self.recalls.to(txn.session).find(|(_, subject)| is_about_it(subject)).map(|(id, _)| id);
        let id = open.unwrap_or_else(|| {
            probe::reached("inquired about a transaction");
            self.open_recall(txn.session, out, |_| Subject::Txn { number: txn.number, participant: asker })
        });
        // The participant's clock does not run while it waits for us, so `patience` counts from the inquiry.
        let until = self.recalls.since(txn.session, id) + patience;
        self.recalls.hurry(txn.session, id, until, least_patience(self.promises.recall_timeout));
    }

    /// Carries out a decision that `by`, or else the coordinator, reports. Usually both do.
    pub(crate) fn finish(&mut self, txn: TxnId, committed: bool, by: Option<SessionId>) {
        if self.txns.prepared.get(txn).is_none_or(|prepared| by.is_some_and(|by| by != prepared.session)) {
            return;
        }
        let Prepared { session, change, reach } = self.txns.prepared.remove(txn).expect("just seen");
        let was_in_doubt = self.txns.in_doubt.remove(&txn).is_some();
        if was_in_doubt {
            probe::reached(if committed {
                "committed a transaction in doubt"
            } else {
                "aborted one in doubt"
            });
            self.arbiter.stir_all();
        }
        // This fails only if the client spoiled its own transaction after preparing it. The rights of a
        // session that has ended may be cleared away by now, and were checked as it did.
        let is_sound = || match was_in_doubt {
            true => self.tree.check(&change, reach, |dir| self.txns.is_relocating(dir)).is_ok(),
            false => self.authorise(session, &change, reach, &mut Proven::default()).is_ok(),
        };
        if committed && is_sound() {
            self.note_spanning_change(&change);
            self.perform(session, &change, reach);
        }
    }

    pub(crate) fn on_note(&mut self, from: ShardId, note: Note, out: &mut Notices) {
        let reply = match note {
            Note::Decided { txn, committed } if txn.coordinator == from => {
                self.finish(txn, committed, None);
                Note::Finished { txn }
            }
            Note::Finished { txn } => return self.txns.withdraw_decision(from, txn),
            Note::InDoubt { txn, patience } if txn.coordinator == self.tree.shard() => {
                let is_decided = |committed| self.txns.is_posted(from, Note::Decided { txn, committed });
                if self.sessions.active(txn.session).is_some() && !is_decided(true) && !is_decided(false) {
                    return self.inquire_about(txn, from, patience, out);
                }
                Note::Decided { txn, committed: is_decided(true) }
            }
            // The note will come again, after the forwarding that it is to end has begun.
            Note::Removed { dir } if self.txns.is_relocating(dir) => return,
            Note::Removed { dir } => {
                if self.tree.forward(dir) == Some(from) {
                    self.tree.set_forward(dir, None);
                    self.moved.push(dir);
                }
                Note::Unforwarded { dir }
            }
            Note::Unforwarded { dir } => {
                self.txns.withdraw(from, Note::Removed { dir });
                return;
            }
            Note::Decided { .. } | Note::InDoubt { .. } => return,
        };
        out.push(|| Notice::Direct(Output::Note { to: from, note: reply }));
    }

    pub(crate) fn check_peer(&self, shard: ShardId) -> Result<(), Overstep> {
        if shard.0 < self.shards && shard != self.tree.shard() { Ok(()) } else { Err(Overstep::Transaction) }
    }
}

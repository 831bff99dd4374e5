//! This shard's side of two-phase commit.
//!
//! The client drives both phases through its streams, and holds every right involved when it begins, so a
//! transaction never waits and is never refused. The shards' part is to finish without it:
//!
//! - A coordinator keeps each decision in its outbox until every participant has confirmed it.
//! - A participant is *in doubt* if its client is evicted mid-way, or gives up the rights. It hides the inodes
//!   involved and asks the coordinator.
//! - A coordinator with no decision in its outbox has none that the participant has yet to hear. It inquires of the
//!   client. Once that has answered without committing, or its session is over, the answer is to abort.

use deputy_namespace::{Effect, Scope};
use deputy_proto::probe;
use deputy_proto::{Change, Note, SessionId, ShardId, TxnId};

use super::State;
use super::events::{Event, Events};
use super::prepared::Prepared;
use super::rights::LastRange;
use super::stream::Overstep;
use crate::output::Output;

/// A change has at most four inodes, and one of them is the coordinator's.
const MAX_PARTICIPANTS: usize = 3;

impl State {
    pub(super) fn prepare(
        &mut self,
        session: SessionId,
        txn: TxnId,
        change: &Change,
    ) -> Result<(), Overstep> {
        self.check_peer(txn.coordinator)?;
        let scope = self.scope_of(change);
        self.authorise(session, change, scope, &mut LastRange::default())?;
        if self.txns.of_session(session).count() >= self.limits.prepared_per_session
            || self.txns.get(txn).is_some()
        {
            return Err(Overstep::Transaction);
        }
        self.txns.insert(txn, Prepared { session, change: change.clone(), scope });
        Ok(())
    }

    pub(super) fn commit(
        &mut self,
        session: SessionId,
        number: u64,
        change: &Change,
        participants: &[ShardId],
        events: &mut Events,
    ) -> Result<(), Overstep> {
        if participants.len() > MAX_PARTICIPANTS {
            return Err(Overstep::Transaction);
        }
        participants.iter().try_for_each(|&participant| self.check_peer(participant))?;
        let scope = self.scope_of(change);
        self.authorise(session, change, scope, &mut LastRange::default())?;
        self.perform(session, change, scope, events);
        let txn = TxnId { coordinator: self.id, session, number };
        participants.iter().for_each(|&to| self.txns.post(to, Note::Decided { txn, committed: true }));
        Ok(())
    }

    /// The session has answered an inquiry about its transaction `number`.
    pub(super) fn presume_abort(&mut self, session: SessionId, number: u64, participant: ShardId) {
        let txn = TxnId { coordinator: self.id, session, number };
        if self.txns.decision_for(participant, txn).is_none() {
            self.txns.post(participant, Note::Decided { txn, committed: false });
        }
    }

    /// The session is about to give up rights that `txn` relies on.
    pub(super) fn doubt(&mut self, session: SessionId, txn: TxnId) {
        if self.txns.get(txn).is_some_and(|it| it.session == session) && self.is_sound(txn) {
            self.txns.doubt(txn);
        }
    }

    /// Carries out a decision. Usually both the client and the coordinator report it.
    pub(super) fn finish(&mut self, txn: TxnId, committed: bool, events: &mut Events) {
        let was_in_doubt = self.txns.is_doubted(txn);
        let Some(Prepared { session, change, scope }) = self.txns.remove(txn) else { return };
        if was_in_doubt {
            probe::reached(if committed {
                "committed a transaction in doubt"
            } else {
                "aborted one in doubt"
            });
            events.push(|| Event::Resolved);
        }
        // This fails only if the client spoilt its own transaction after preparing it. The rights for one in doubt
        // may be gone by now, and were checked as it went into doubt.
        let is_sound = || match was_in_doubt {
            true => self.tree.check(&change, scope, |dir| self.txns.is_relocating(dir)).is_ok(),
            false => self.authorise(session, &change, scope, &mut LastRange::default()).is_ok(),
        };
        if committed && is_sound() {
            self.perform(session, &change, scope, events);
        }
    }

    pub(super) fn on_note(&mut self, from: ShardId, note: Note, events: &mut Events) {
        let reply = match note {
            Note::Decided { txn, committed } if txn.coordinator == from => {
                self.finish(txn, committed, events);
                Note::Finished { txn }
            }
            Note::Finished { txn } => return self.txns.withdraw_decision(from, txn),
            Note::InDoubt { txn, .. } if txn.coordinator == self.id => {
                match self.txns.decision_for(from, txn) {
                    None if self.sessions.is_live(txn.session) => {
                        return events.push(|| Event::Undecided { txn, participant: from });
                    }
                    decision => Note::Decided { txn, committed: decision == Some(true) },
                }
            }
            // The note will come again, after the forwarding that it is to end has begun.
            Note::Removed { dir } if self.txns.is_relocating(dir) => return,
            Note::Removed { dir } => {
                if self.tree.forward(dir) == Some(from) {
                    self.tree.set_forward(dir, None);
                    self.moved.push(dir);
                    events.free(dir);
                }
                Note::Unforwarded { dir }
            }
            Note::GaveUp { .. } | Note::Ping | Note::Serving | Note::Damaged { .. } => return,
            Note::Unforwarded { dir } => return self.txns.withdraw(from, Note::Removed { dir }),
            Note::Decided { .. } | Note::InDoubt { .. } => return,
        };
        events.push(|| Event::Output(Output::Note { to: from, note: reply }));
    }

    /// What a session has prepared, and has not spoilt by giving up the rights for it too soon.
    pub(super) fn sound_txns(&self, session: SessionId) -> Vec<(TxnId, Prepared)> {
        let sound = self.txns.of_session(session).filter(|&txn| self.is_sound(txn));
        sound.filter_map(|txn| Some((txn, self.txns.get(txn)?.clone()))).collect()
    }

    fn is_sound(&self, txn: TxnId) -> bool {
        let is_authorised = |it: &Prepared| {
            self.authorise(it.session, &it.change, it.scope, &mut LastRange::default()).is_ok()
        };
        self.txns.is_doubted(txn) || self.txns.get(txn).is_some_and(is_authorised)
    }

    /// A directory that is prepared to leave may be in use at its new home before this shard hears of that.
    fn scope_of(&self, change: &Change) -> Scope {
        Scope::spanning(change, |effect| {
            let has_left =
                !matches!(effect, Effect::Relocated { .. }) && self.txns.is_relocating(effect.subject());
            if has_left {
                probe::reached("a change named a directory that was still leaving");
            }
            self.tree.concerns(effect) && !has_left
        })
    }

    pub(super) fn check_peer(&self, shard: ShardId) -> Result<(), Overstep> {
        if shard.0 < self.shards && shard != self.id { Ok(()) } else { Err(Overstep::Transaction) }
    }
}

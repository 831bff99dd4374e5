//! Whether the coordinators of prepared batches are serving.
//!
//! A participant can't tell a commit that has yet to be sent from a decision that has gone down with its coordinator, and the client can't
//! tell that from a participant that it alone can't reach. So the participant asks, and any finding shows that the coordinator serves.
//! If the client's session there is over, the question also draws the decision. Nobody may ever ask after its session here.

use std::collections::{BTreeMap, VecDeque};

use deputy_proto::{Instant, Note, Question, QuestionId, SessionId, ShardId, TxnId};

use crate::output::Output;
use crate::state::State;

/// Of each such question. The examiner's numbers begin at 1.
const NUMBER: u64 = 0;

#[derive(Default)]
pub(super) struct Coordinators {
    /// When each was first asked, since it last answered.
    unanswered: BTreeMap<ShardId, Instant>,
}

impl Coordinators {
    pub(super) fn ask(&mut self, now: Instant, state: &State, out: &mut VecDeque<Output>) {
        let one_each =
            BTreeMap::from_iter(undecided(state).map(|(session, txn)| (txn.coordinator, (session, txn))));
        self.unanswered.retain(|shard, _| one_each.contains_key(shard));
        for (to, (session, txn)) in one_each {
            self.unanswered.entry(to).or_insert(now);
            let id = QuestionId { session, leader: state.recalls().leader_number(), number: NUMBER };
            out.push_back(Output::Note {
                to,
                note: Note::Question { id, question: Question::HasBegun(txn) },
            });
        }
    }

    pub(super) fn on_heard(&mut self, shard: ShardId) {
        self.unanswered.remove(&shard);
    }

    /// The coordinator of the session's prepared batch, and since when it has not answered.
    pub(super) fn awaited_by(&self, session: SessionId, state: &State) -> Option<(ShardId, Instant)> {
        let (txn, _) = state.txns().prepared().of_session(session)?;
        Some((txn.coordinator, *self.unanswered.get(&txn.coordinator)?))
    }
}

/// Those in doubt are left out, since no holder waits for them.
pub(super) fn undecided(state: &State) -> impl Iterator<Item = (SessionId, TxnId)> {
    state.txns().prepared().sessions().filter(|&(session, _)| state.sessions().is_live(session))
}

/// For a coordinator: what a participant's question amounts to, once the client can no longer commit.
pub(super) fn doubt_behind(id: QuestionId, question: &Question, state: &State) -> Option<Note> {
    let &Question::HasBegun(txn) = question else { return None };
    (id.number == NUMBER && !state.sessions().is_live(txn.session)).then_some(Note::InDoubt {
        txn,
        hears_clients: false,
        has_evicted: false,
    })
}

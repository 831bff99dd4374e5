//! Notes to and from other shards.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Instant, MountKey, Note, SessionId, ShardId};

use super::Leader;
use crate::entry::Command;
use crate::output::Output;
use crate::state::State;

/// The most notes of one kind that go to one shard at a time. The rest follow as those are answered.
const NOTES_AT_ONCE: usize = 1 << 15;

impl Leader {
    pub(crate) fn on_note(
        &mut self,
        now: Instant,
        from: ShardId,
        note: Note,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let (is_serving, wait, now) = (self.is_serving(now), self.wait(now), self.clock.now());
        if let Note::InDoubt { txn, hears_clients, has_evicted } = note {
            // The call that waits for this shard is on that one, so its client may never be heard here.
            if hears_clients {
                self.earshot.on_newcomer(now, Duration::ZERO);
            }
            if let Some(session) = state.sessions().get(txn.session).filter(|_| has_evicted) {
                self.watchdog.on_given_up_elsewhere(now, session.mount());
            }
        }
        match note {
            Note::GaveUp { mount } => self.watchdog.on_given_up_elsewhere(now, mount),
            Note::Ping => {
                out.extend(is_serving.then_some(Output::Note { to: from, note: Note::Serving { wait } }))
            }
            Note::Damaged { pack } => self.suspect(pack, state, out),
            Note::Serving { wait } => self.holdups.on_peer_serving(now, from, wait),
            _ if self.intake.is_full() || !self.recent_notes.insert((from, note)) => {}
            _ => self.intake.push(Command::Note { from, note }),
        }
    }

    /// Other shards need not wait again for a mount that has let its whole patience pass in silence.
    pub(super) fn report_given_up(
        &mut self,
        session: SessionId,
        mount: MountKey,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let (now, patience) = (self.clock.now(), self.config.patience());
        if self.clients.lease(session).is_some_and(|lease| now.since(lease.renewed_at()) >= patience) {
            let others = (0..self.config.shards).map(ShardId).filter(|&to| to != self.config.id);
            out.extend(others.map(|to| Output::Note { to, note: Note::GaveUp { mount } }));
        }
        // Its transactions are in doubt now.
        self.repeat_notes(now, state, out);
    }

    pub(super) fn repeat_notes(&self, now: Instant, state: &State, out: &mut VecDeque<Output>) {
        let hears_clients = !self.earshot.is_lull(now);
        for to in (0..self.config.shards).map(ShardId) {
            let doubts = state.txns().doubts_for(to).map(|txn| {
                let has_evicted =
                    state.txns().preparer(txn).is_some_and(|it| state.sessions().was_given_up(it));
                Note::InDoubt { txn, hears_clients, has_evicted }
            });
            let notes = state.txns().notes_for(to).take(NOTES_AT_ONCE).chain(doubts.take(NOTES_AT_ONCE));
            out.extend(notes.map(|note| Output::Note { to, note }));
        }
    }
}

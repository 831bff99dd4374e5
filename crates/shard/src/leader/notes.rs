//! Notes to and from other shards.

use std::collections::VecDeque;

use deputy_proto::{Instant, Note, ShardId};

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
        if let Note::Index { note, takes_detour } = note {
            self.advance_clock(now, state, out);
            return self.on_index_note((from, takes_detour), note, out);
        }
        // Whoever waits for this shard may really be waiting for a third, and must not be blamed.
        if note == Note::Ping && self.vetting.held_up(self.liveness.now(), state).next().is_some() {
            return;
        }
        if self.with_liveness(state, out, |liveness, shard| liveness.on_note(now, from, note.clone(), shard))
        {
            return;
        }
        match note {
            Note::Damaged { pack } => self.suspect(pack, out),
            Note::Prepared { .. } | Note::Question { .. } | Note::Finding { .. } => {
                self.on_vetting_note(from, note, state, out)
            }
            Note::Shards { .. }
                if self.intake.is_full() || !self.recent_notes.insert((from, note.clone())) => {}
            Note::Shards { count, inheritance } => {
                self.on_count(from, count, inheritance.as_deref(), state, out)
            }
            _ => self.log_note(from, note),
        }
    }

    pub(super) fn log_note(&mut self, from: ShardId, note: Note) {
        if !self.intake.is_full() && self.recent_notes.insert((from, note.clone())) {
            self.intake.push(Command::Note { from, note });
        }
    }

    pub(super) fn repeat_notes(&self, state: &State, out: &mut VecDeque<Output>) {
        let hears_clients = self.liveness.hears_clients();
        for to in (0..state.shards()).map(ShardId) {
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

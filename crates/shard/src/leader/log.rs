//! Proposes entries, and acts on what applying them brings.

use std::collections::VecDeque;

use deputy_proto::{Answer, Instant, Reply, Space};

use super::arbiter::Arbiter;
use super::{Leader, answer};
use crate::entry::Entry;
use crate::output::Output;
use crate::state::{Event, Events, State};

impl Leader {
    pub(crate) fn propose(
        &mut self,
        now: Instant,
        is_between_beats: bool,
        state: &State,
        out: &mut VecDeque<Output>,
    ) -> Option<Entry> {
        let time = self.advance_clock(now, state, out);
        self.with_arbiter(state, out, Arbiter::arbitrate);
        if !self.pipeline.has_room() {
            return None;
        }
        // One that has long been silent goes with the entry that asks it.
        let asked = Vec::from_iter(self.arbiter.recalls().newly_asked());
        self.with_liveness(state, out, |liveness, shard| liveness.judge(asked, shard));
        let is_needed = !self.intake.is_empty()
            || self.is_clock_due
            || self.is_verdict_due
            || self.pipeline.needs_entry()
            || self.arbiter.needs_entry(self.pipeline.proposed())
                && (!is_between_beats || self.pipeline.admit_extra());
        if !is_needed {
            return None;
        }
        (self.is_clock_due, self.is_verdict_due) = (false, false);
        self.pipeline.on_proposed(now);
        let ((mut recalls, early_grants, decisions), queries) =
            (self.arbiter.take_for_entry(), std::mem::take(&mut self.queries));
        self.with_liveness(state, out, |liveness, shard| {
            recalls.iter_mut().for_each(|it| it.is_given_up = liveness.is_given_up(it.holder, shard))
        });
        let mut commands = self.intake.take();
        commands.append(self.arbiter.name_grants().new_tickets());
        self.on_proposing(&commands, state, out);
        Some(Entry { time, basis: state.basis(), queries, recalls, early_grants, commands, decisions })
    }

    pub(crate) fn has_applied_any(&self) -> bool {
        self.pipeline.applied() > 0
    }

    pub(crate) fn has_entries_in_flight(&self) -> bool {
        self.pipeline.proposed() > self.pipeline.applied()
    }

    /// Acts on the oldest proposal having been applied.
    pub(crate) fn on_applied(
        &mut self,
        now: Instant,
        events: Events,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let is_prompt = self.with_liveness(state, out, |liveness, shard| liveness.is_prompt(now, shard));
        self.advance_clock(now, state, out);
        let renewals = self.pipeline.on_applied();
        self.announce_shards(state, out);
        self.start_index(state, out);
        let policy = self
            .clients
            .headroom()
            .restrict(&self.config.policy.with_resident_packs(state.residents().count()));
        let was_crowded = self.is_crowded;
        self.is_crowded = state.residents().memory_bytes() > policy.crowded_above_bytes;
        let (events, freed) = events.into_parts();
        events.into_iter().for_each(|event| self.on_event(event, state, out));
        if was_crowded && !self.is_crowded {
            self.send_saved_to_all(state, out);
        }
        freed.into_iter().for_each(|ino| self.arbiter.on_freed(ino));
        self.with_arbiter(state, out, |arbiter, round| {
            arbiter.on_applied(round);
            arbiter.arbitrate(round);
        });
        self.vet_after_entry(state, out);
        self.renew(renewals, is_prompt, state, out);
        self.with_liveness(state, out, |liveness, shard| liveness.on_applied(now, shard));
    }

    fn on_event(&mut self, event: Event, state: &State, out: &mut VecDeque<Output>) {
        match event {
            Event::Reply(session, reply) => {
                if let Reply::Prepared { .. } = reply {
                    self.send_vote(session, state, out);
                }
                self.clients.send(session, reply, out)
            }
            Event::VettedApplied(session) => self.vetting.on_vetted_applied(session),
            Event::Output(output) => out.push_back(output),
            Event::Attached { conn, session, sent, .. } if self.clients.is_overtaken(session, sent) => {
                deputy_proto::probe::reached("ignored a hello that a later one had overtaken");
                let reply = Reply::NotLeader { leader: None, hello: Some(sent) };
                out.push_back(Output::Reply { conn, reply });
            }
            Event::Attached { conn, session, sent, saved } => {
                self.vetting.on_rewound(session);
                self.on_attached(conn, session, sent, saved, state, out)
            }
            Event::Saved { session, through } => {
                self.send_saved(session, through, out);
                self.announce_saved(session, state, out);
            }
            Event::Answer { session, query, saved, answer: it } => {
                self.clients.send(session, answer(query, saved, it), out)
            }
            Event::Usage { session, query, saved, used } => {
                let space = Space { used, room_bytes: self.clients.headroom().room_bytes };
                self.clients.send(session, answer(query, saved, Answer::Space(space)), out);
            }
            Event::Decided(rights) => self.arbiter.on_decided(rights),
            Event::RecallClosed { holder, id, how } => {
                self.arbiter.on_recall_closed(self.liveness.now(), holder, id, how)
            }
            Event::Extended { session, timer } => self.arbiter.on_extended(session, timer),
            Event::GaveUp { session, mount } => {
                self.with_liveness(state, out, |liveness, _| liveness.on_gave_up(session, mount));
                // Its transactions are in doubt now.
                self.repeat_notes(state, out);
            }
            Event::Locked { session, ino, lock } => self.on_locked(ino, (session, lock), state, out),
            Event::LocksChanged(ino) => self.advance_lock_queues(vec![ino], state, out),
            Event::Undecided { txn, .. } if !state.sessions().is_live(txn.session) => {}
            Event::Undecided { txn, participant } => {
                self.with_arbiter(state, out, |arbiter, round| {
                    arbiter.inquire_about(round, txn, participant)
                });
            }
            Event::Forfeited(session) => {
                self.with_liveness(state, out, |liveness, _| liveness.on_forfeited(session));
                self.send_forfeit(session, state, out);
            }
            Event::Away(session) => self.arbiter.name_grants().on_away(session),
            Event::Resolved => self.arbiter.on_doubt_resolved(),
            Event::Ended(session) => {
                self.arbiter.on_ended(self.liveness.now(), session);
                self.with_liveness(state, out, |liveness, _| liveness.on_ended(session));
                self.vetting.on_ended(session);
                self.clients.remove(session);
                self.drop_announcements(session, state, out);
                self.lock_queues.drop_session(session);
                self.advance_lock_queues(self.lock_queues.files(), state, out);
            }
        }
    }
}

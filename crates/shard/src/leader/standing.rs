//! Tells a client how its session stands: its lease, what is saved, how much it may send, and what it has forfeited.

use std::collections::VecDeque;

use deputy_proto::probe;
use deputy_proto::{BUSY_SHARD_TIME, Format, Instant, Reply, Seq, SessionId};

use super::Leader;
use super::pipeline::Renewals;
use super::space::Headroom;
use crate::index_messages::IndexInput;
use crate::output::{ConnId, Output};
use crate::state::State;

impl Leader {
    pub(super) fn on_attached(
        &mut self,
        conn: ConnId,
        session: SessionId,
        sent: Instant,
        saved: Seq,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let lease =
            self.with_liveness(state, out, |liveness, shard| liveness.on_greeted(conn, session, shard));
        self.clients.attach(conn, session, sent);
        self.news_of_shards().into_iter().for_each(|news| self.clients.send(session, news, out));
        if self.liveness.now() < self.busy_until {
            self.clients.send(session, Reply::Busy, out);
        }
        let term = state.recalls().leader_number();
        let era = state.era_names().name_of(state.era());
        self.clients.send(session, Reply::Welcome { sent, session, saved, lease, term, era }, out);
        #[cfg(feature = "next-format")]
        if state.format() >= Format::Next {
            self.intake.push(crate::entry::Command::Next);
            self.clients.send(session, Reply::Next { welcomes: state.welcomes }, out);
        }
        self.send_forfeit(session, state, out);
        self.send_saved(session, saved, out);
        self.arbiter.on_reconnected(session);
        self.lock_queues.drop_session(session);
        self.drop_announcements(session, state, out);
        self.repeat_sizes(session, state, out);

        for recall in self.arbiter.recalls().messages_to(session) {
            probe::reached("repeated a recall after a reconnect");
            self.clients.send(session, recall, out);
        }
        if let Some(prompt) = self.arbiter.prompt_if_unheard(state, session) {
            self.clients.send(session, prompt, out);
        }
    }

    pub(crate) fn on_spared(&mut self, state: &State, out: &mut VecDeque<Output>) {
        if state.format() >= Format::V11 {
            self.busy_until = self.liveness.now() + BUSY_SHARD_TIME;
            state.sessions().iter().for_each(|(id, _)| self.clients.send(id, Reply::Busy, out));
        }
    }

    pub(crate) fn on_heartbeat(&mut self) {
        self.pipeline.on_heartbeat();
        self.liveness.on_heartbeat();
    }

    pub(crate) fn real_time(&self) -> Instant {
        self.liveness.real_time()
    }

    /// Whether the session on `conn` has a renewal that waits for the next heartbeat, and owes no answer to a recall.
    pub(crate) fn may_keep_waiting(&self, conn: ConnId) -> bool {
        self.clients
            .session_on(conn)
            .is_some_and(|it| self.pipeline.has_unproposed(it) && self.arbiter.recalls().timer(it).is_none())
    }

    pub(crate) fn begin_confirmation(&mut self, now: Instant) -> bool {
        self.pipeline.begin_confirmation(now)
    }

    pub(crate) fn on_confirmed(&mut self, now: Instant, state: &State, out: &mut VecDeque<Output>) {
        if self.pipeline.is_stalled(now) {
            self.with_liveness(state, out, |liveness, _| liveness.on_confirmed(now));
        }
        self.advance_clock(now, state, out);
        let renewals = self.pipeline.on_confirmed();
        self.renew(renewals, false, state, out);
    }

    /// This replica is known to have led after it got these.
    pub(super) fn renew(
        &mut self,
        renewals: Renewals,
        is_prompt: bool,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        for (session, renewal) in renewals {
            if !self.with_liveness(state, out, |it, shard| it.renew(session, renewal, is_prompt, shard)) {
                continue;
            }
            // A client that has gone quiet must not keep credit from a time when few others were sending.
            if self.clients.has_excess_credit(session, self.intake.credit(session, self.clients.len())) {
                state
                    .sessions()
                    .get(session)
                    .into_iter()
                    .for_each(|it| self.send_saved(session, it.saved(), out));
            }
        }
    }

    /// Tells every client at once if that closes or opens its window.
    pub(crate) fn set_headroom(&mut self, headroom: Headroom, state: &State, out: &mut VecDeque<Output>) {
        if let Some(copy) = self.index_copy.as_mut().filter(|_| headroom.is_exhausted()) {
            copy.on_full();
        }
        if headroom.is_exhausted() {
            self.tell_index(IndexInput::Full, out);
        }
        if self.clients.set_headroom(headroom) {
            self.send_saved_to_all(state, out);
        }
    }

    pub(super) fn send_saved_to_all(&mut self, state: &State, out: &mut VecDeque<Output>) {
        state.sessions().iter().for_each(|(id, session)| self.send_saved(id, session.saved(), out));
    }

    pub(super) fn send_forfeit(&mut self, session: SessionId, state: &State, out: &mut VecDeque<Output>) {
        if let Some(number) = state.sessions().get(session).and_then(|it| it.lapse()) {
            self.clients.send(session, Reply::Forfeited { number }, out);
        }
    }

    pub(super) fn send_saved(&mut self, session: SessionId, through: Seq, out: &mut VecDeque<Output>) {
        self.clients.send_saved(session, through, self.intake.credit(session, self.clients.len()), out);
        if self.is_crowded {
            self.clients.send(session, Reply::Crowded, out);
        }
    }
}

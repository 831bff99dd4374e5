//! Tells a client how its session stands: its lease, what is saved, how much it may send, and what it has forfeited.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Distance, Instant, Reply, Seq, SessionId};

use super::Leader;
use super::lease::Lease;
use super::pipeline::{Renewal, Renewals};
use super::space::Headroom;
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
        let now = self.clock.now();
        if self.clients.session_on(conn) != Some(session) {
            self.watchdog.on_connection_changed(now, session);
        }
        let lease =
            self.clients.attach(conn, session, Lease::new(now, now + self.config.patience())).on_greeted(now);
        let lease = unless_lapsed(lease, session, state);
        let term = state.recalls().leader_number();
        let era = state.era();
        self.clients.send(session, Reply::Welcome { sent, session, saved, lease, term, era }, out);
        self.send_forfeit(session, state, out);
        self.send_saved(session, saved, out);
        self.arbiter.on_reconnected(session);
        self.lock_queues.drop_session(session);

        for recall in self.arbiter.recalls().messages_to(session) {
            probe::reached("repeated a recall after a reconnect");
            self.clients.send(session, recall, out);
        }
    }

    pub(crate) fn begin_confirmation(&mut self, now: Instant) -> bool {
        self.pipeline.begin_confirmation(now)
    }

    pub(crate) fn on_confirmed(&mut self, now: Instant, state: &State, out: &mut VecDeque<Output>) {
        self.audience.keep_alive(now, out);
        self.advance_clock(now);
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
        let now = self.clock.now();
        for (session, Renewal { conn, sent, distance }) in renewals {
            let is_connected = self.clients.session_on(conn) == Some(session);
            let Some(lease) = self.clients.lease(session).filter(|_| is_connected) else { continue };
            let deadline = self.arbiter.recalls().timer(session).map(|timer| timer.deadline);
            // A client whose packets are seconds late has failed, though it answers each recall in time:
            // whoever needed it twice would wait twice. It counts as silent, unless the delay is ours.
            if !(distance == Distance::Late && is_prompt) {
                lease.renew(now, deadline.into_iter().fold(now + self.config.patience(), Instant::min));
            }
            lease.set_distance(distance);
            let lease = lease.on_heard(now);
            let lease = unless_lapsed(lease, session, state);
            out.push_back(Output::Reply { conn, reply: Reply::Renewed { sent, lease } });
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
        if let Some(index) = self.index.as_mut().filter(|_| headroom.is_exhausted()) {
            index.on_full();
        }
        if self.clients.set_headroom(headroom) {
            state.sessions().iter().for_each(|(id, session)| self.send_saved(id, session.saved(), out));
        }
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

/// A session gets no lease until it has acknowledged its forfeit.
fn unless_lapsed(lease: Duration, session: SessionId, state: &State) -> Duration {
    if state.sessions().is_lapsed(session) && !probe::planted(Bug::LeaseWhileLapsed) {
        Duration::ZERO
    } else {
        lease
    }
}

//! Gives holders more time, or has them evicted, on what the `watchdog` and `holdups` make of the evidence.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Distance, Instant, Progress, Reply, SessionId};

use super::holdups::Extension;
use super::watchdog::{Evidence, Verdict};
use super::{Leader, NOTE_INTERVAL};
use crate::entry::{Command, Timer};
use crate::output::{ConnId, EvictionReason, Output, StoreTest};
use crate::state::State;

/// For how many recall timeouts a backlog on its route can put off the start of a holder's own.
const TIMEOUTS_FOR_A_BACKLOG: u32 = 5;

impl Leader {
    pub(super) fn on_progress(
        &mut self,
        session: SessionId,
        report: (Progress, Distance),
        out: &mut VecDeque<Output>,
    ) -> Option<Command> {
        let Some(logged) = self.arbiter.recalls().timer(session) else {
            self.holdups.forget(session);
            return None;
        };
        if let (Progress::Uploading { .. } | Progress::AwaitingShard { .. }, Some(lease)) =
            (report.0, self.clients.lease(session))
        {
            lease.on_held_up(self.clock.now());
        }
        let Extension { timer, reprieve } = self.holdups.weigh(&self.clock, session, report, logged, out)?;
        self.watchdog.reprieve(session, reprieve);
        (logged.max(timer) != logged).then(|| self.extension(session, timer))
    }

    /// A holder that hears the servers is chasing a leader or a connection, and a distant one may need longer for that than
    /// a silent one gets in all. So its recall timeout starts again, but not after the first has ended.
    pub(crate) fn on_holder_back(&mut self, holder: SessionId) {
        self.restart_timeout(holder, self.config.recall_timeout);
    }

    /// It starts no later than `latest` after the holder was first asked.
    fn restart_timeout(&mut self, holder: SessionId, latest: Duration) {
        let recalls = self.arbiter.recalls();
        let (Some(timer), Some(asked)) = (recalls.timer(holder), recalls.first_asked(holder)) else { return };
        let since = self.clock.now().min(asked + latest);
        let command = self.extension(holder, Timer { since, ..timer });
        self.intake.push(command);
    }

    fn extension(&mut self, session: SessionId, timer: Timer) -> Command {
        Command::Extend { session, timer, abandoned: self.arbiter.abandoned_flushes(session) }
    }

    pub(crate) fn on_store_tested(
        &mut self,
        now: Instant,
        test: StoreTest,
        has_passed: bool,
        out: &mut VecDeque<Output>,
    ) {
        self.advance_clock(now);
        for (holder, older_than) in self.holdups.on_store_tested(now, test, has_passed) {
            self.clients.send(holder, Reply::Overtaken { older_than }, out);
        }
    }

    pub(crate) fn on_disconnect(&mut self, conn: ConnId) {
        // Unless its silence is what ended the connection.
        let is_lively =
            |&it: &SessionId| self.presence(it).is_some_and(|(_, silence)| silence < self.config.patience());
        if let Some(session) = self.clients.session_on(conn).filter(is_lively) {
            let is_far = self.clients.lease(session).is_some_and(|lease| lease.distance() == Distance::Far);
            // One that went before it was asked may well be dead, and must cost no more than a patience.
            match is_far && self.arbiter.recalls().timer(session).is_some() {
                true => self.watchdog.on_far_holder_cut(self.clock.now(), session),
                false => self.watchdog.on_connection_changed(self.clock.now(), session),
            }
        }
        self.clients.disconnect(conn);
        self.audience.on_disconnect(conn);
    }

    /// A recall or its answer may be held up on the way. That does not help a holder that has long been silent or late.
    pub(crate) fn on_slow_route(&mut self, conn: ConnId) {
        let (now, Some(session)) = (self.clock.now(), self.clients.session_on(conn)) else { return };
        let longest = self.config.longest_silence();
        if self.clients.lease(session).is_some_and(|lease| now.since(lease.renewed_at()) < longest) {
            self.watchdog.on_connection_changed(now, session);
        }
    }

    /// A recall, its answer or the holder's renewals may be behind that backlog, so its time has not begun. But one whose reports
    /// get through, and say that it waits for something else, is not held up by its route.
    pub(crate) fn on_backlog(&mut self, conn: ConnId) {
        let (now, Some(session)) = (self.clock.now(), self.clients.session_on(conn)) else { return };
        self.watchdog.on_connection_changed(now, session);
        let held_up_at = self.clients.lease(session).and_then(|lease| lease.held_up_at());
        if held_up_at.is_none_or(|at| now.since(at) > self.config.patience()) {
            self.restart_timeout(session, TIMEOUTS_FOR_A_BACKLOG * self.config.recall_timeout);
        }
    }

    /// Evicts a session once its lease has run out. False if there is no such session.
    pub(crate) fn evict(&mut self, session: SessionId) -> bool {
        self.clients.lease(session).map(|lease| lease.doom(EvictionReason::Operator)).is_some()
    }

    /// No holder uses up its patience while nobody is heard. That is logged, since another leader may see the lull end.
    pub(super) fn extend_through_lull(&mut self, now: Instant) {
        for holder in self.arbiter.recalls().holders() {
            if self.arbiter.recalls().timer(holder).is_some_and(|it| now.since(it.since) >= NOTE_INTERVAL) {
                let command = self.extension(holder, Timer::starting(now, self.config.patience()));
                self.intake.push(command);
            }
        }
    }

    /// Has those of `sessions` evicted whose time is up.
    pub(super) fn judge(
        &mut self,
        sessions: impl IntoIterator<Item = SessionId>,
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        let (now, recalls, earshot) = (self.clock.now(), self.arbiter.recalls(), &self.earshot);
        let (queue_wait, mut needs_witness) = (self.clock.cost_of(self.queue_wait), false);
        for session in sessions {
            let Some(lease) = self.clients.lease(session) else { continue };
            let has_backlog = self.intake.has_bulk_from(session);
            let evidence = Evidence { now, state, recalls, earshot, queue_wait };
            match self.watchdog.judge(evidence, session, lease, has_backlog) {
                Some(Verdict::Guilty(command)) => self.intake.push(command),
                Some(Verdict::NeedsWitness) => needs_witness = true,
                None => {}
            }
        }
        if needs_witness && !earshot.is_lull(now) {
            let waiting = self
                .arbiter
                .waiting_sessions()
                .into_iter()
                .chain(self.lock_queues.sessions())
                .chain(self.lock_asker);
            waiting.for_each(|it| self.clients.send(it, Reply::Hail, out));
        }
    }
}

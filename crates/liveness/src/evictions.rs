//! Gives holders more time, or has them evicted, on what the `watchdog` and `holdups` make of the evidence.

use std::collections::BTreeSet;
use std::time::Duration;

use deputy_proto::{
    ConnId, Distance, EvictionReason, Instant, MountKey, Note, Progress, RecallTimer, Reply, SessionId, probe,
};

use crate::Liveness;
use crate::holdups::Extension;
use crate::lease::Lease;
use crate::output::{Output, StoreTest};
use crate::store_watch::SLOW_WRITE;
use crate::timer::Timer;
use crate::view::ShardView;
use crate::watchdog::{self, Finding, Watchdog};

/// For how many recall timeouts a backlog on its route can put off the start of a holder's own.
const TIMEOUTS_FOR_A_BACKLOG: u32 = 5;
/// The most of its patience that a holder has used, as far as the log says, during a lull.
const LULL_STEP: Duration = Duration::from_millis(200);

impl Liveness {
    pub(crate) fn on_progress(
        &mut self,
        session: SessionId,
        report: (Progress, Distance),
        shard: &impl ShardView,
    ) {
        let Some(logged) = shard.recall_timer(session) else { return self.holdups.forget(session) };
        if let (Progress::Uploading { .. } | Progress::AwaitingShard { .. }, Some(lease)) =
            (report.0, self.leases.get_mut(&session))
        {
            lease.on_held_up(self.clock.now());
        }
        let gain =
            self.holdups.weigh(&self.clock, session, report, logged, &mut self.timers, &mut self.outputs);
        if let Some(Extension { timer, reprieve }) = gain {
            self.timers.set(Timer::Reprieve(session), reprieve);
            self.outputs.extend((logged.max(timer) != logged).then_some(Output::Extend { session, timer }));
        }
    }

    /// A holder that hears the servers is chasing a leader or a connection, and a distant one may need longer for that than
    /// a silent one gets in all. So its recall timeout starts again, but not after the first has ended.
    pub(crate) fn on_holder_back(&mut self, holder: SessionId, shard: &impl ShardView) {
        self.restart_timeout(holder, self.config.recall_timeout, shard);
        let now = self.clock.now();
        let long_search = self.config.patience()..self.config.recall_timeout;
        if shard.first_asked(holder).is_some_and(|asked| long_search.contains(&now.since(asked))) {
            self.timers.start(Timer::Arriving, now);
        }
    }

    /// It starts no later than `latest` after the holder was first asked.
    fn restart_timeout(&mut self, holder: SessionId, latest: Duration, shard: &impl ShardView) {
        let (Some(timer), Some(asked)) = (shard.recall_timer(holder), shard.first_asked(holder)) else {
            return;
        };
        let since = self.clock.now().min(asked + latest);
        self.outputs.push_back(Output::Extend { session: holder, timer: RecallTimer { since, ..timer } });
    }

    /// The leader is taking one of `holder`'s packs to the store, and has `waited` so long for that. Unless the store is what is slow,
    /// this earns the holder no more time than a reader may wait.
    pub fn on_relaying(&mut self, holder: SessionId, waited: Duration, shard: &impl ShardView) {
        let (Some(asked), patience) = (shard.first_asked(holder), self.config.patience()) else { return };
        let until = self.clock.now() + self.timers.span(Timer::Relaying(holder));
        let until = if waited >= SLOW_WRITE { until } else { until.min(asked + 2 * patience) };
        let earlier = self.timers.end(Timer::Relaying(holder)).unwrap_or_default();
        self.timers.set(Timer::Relaying(holder), until.max(earlier));
    }

    /// Ends an [`Output::TestStore`].
    pub fn on_store_tested(&mut self, now: Instant, test: StoreTest, has_passed: bool) {
        for (session, older_than) in self.holdups.on_store_tested(now, test, has_passed) {
            self.outputs.push_back(Output::Say { session, reply: Reply::Overtaken { older_than } });
        }
    }

    /// Call before the shard forgets which session was on `conn`.
    pub fn on_disconnect(&mut self, conn: ConnId, shard: &impl ShardView) {
        let patience = self.config.patience();
        // Unless its silence is what ended the connection.
        let is_lively = |&it: &SessionId| self.silence(it).is_some_and(|silence| silence < patience);
        if let Some(session) = shard.session_on(conn).filter(is_lively) {
            // A far holder takes a round trip to learn of that and greet again, and another if the new connection breaks too.
            // Those two don't fit in one patience. But one that went before it was asked may well be dead, and must cost no more.
            let is_far_holder =
                self.distance(session) == Distance::Far && shard.recall_timer(session).is_some();
            let span = if is_far_holder { patience * 3 / 2 } else { patience };
            self.timers.set(Timer::Regrouping(session), self.clock.now() + span);
        }
        if let Some(session) = shard.session_on(conn).filter(|&it| self.roll.is_quiet(it)) {
            self.expect(session);
        }
        self.audience.on_disconnect(conn);
        self.earshot.on_disconnect(conn);
    }

    /// A recall or its answer may be held up on the way. That does not help a holder that has long been silent or late.
    pub fn on_slow_route(&mut self, conn: ConnId, shard: &impl ShardView) {
        let (now, Some(session)) = (self.clock.now(), shard.session_on(conn)) else { return };
        let longest = self.config.longest_silence();
        if self.leases.get(&session).is_some_and(|lease| now.since(lease.renewed_at()) < longest) {
            self.timers.start(Timer::Regrouping(session), now);
        }
    }

    /// The holder's machine is alive, and no answer could have come before its receipt. So the distance does not come out of
    /// a paused holder's patience. That runs from now, or from when it missed a renewal.
    pub fn on_receipt(&mut self, conn: ConnId, shard: &impl ShardView) {
        let Some(session) = shard.session_on(conn) else { return };
        let Some(lease) = self.leases.get(&session) else { return };
        let silent_since = self.clock.now().min(lease.renewed_at() + self.config.renewal_interval());
        let earlier = self.timers.end(Timer::Regrouping(session)).unwrap_or_default();
        self.timers.set(Timer::Regrouping(session), earlier.max(silent_since + self.config.patience()));
    }

    /// A recall, its answer or the holder's renewals may be behind that backlog, so its time has not begun. But one whose reports
    /// get through, and say that it waits for something else, is not held up by its route.
    pub fn on_backlog(&mut self, conn: ConnId, shard: &impl ShardView) {
        let (now, Some(session)) = (self.clock.now(), shard.session_on(conn)) else { return };
        self.timers.start(Timer::Regrouping(session), now);
        let held_up_at = self.leases.get(&session).and_then(Lease::held_up_at);
        if held_up_at.is_none_or(|at| now.since(at) > self.config.patience()) {
            self.restart_timeout(session, TIMEOUTS_FOR_A_BACKLOG * self.config.recall_timeout, shard);
        }
    }

    /// This server is too slow to lead, so a holder's silence may be its own fault. It leaves verdicts to its successor, if that comes soon.
    pub fn on_relieved(&mut self) {
        self.timers.start(Timer::Relieved, self.clock.now());
    }

    /// Most of the shard's servers were down until the lease clock was `at` this time.
    pub fn on_cold_start(&mut self, at: Instant) {
        self.timers.start(Timer::ColdStart, at);
    }

    /// After a cold start, every client greets every shard at once. If they are a crowd, that is a *storm*: recalls and answers
    /// are held up where no queue here shows it, even those of clients that are back. So no holder uses up its patience.
    /// That is logged, since the lead is likely to move on.
    pub(crate) fn extend_through_storm(&mut self, shard: &impl ShardView) {
        let now = self.clock.now();
        if self.audience.has_crowd() && self.timers.is_running(Timer::ColdStart, now) {
            self.timers.start(Timer::Storm, now);
        }
        if self.timers.is_running(Timer::Storm, now) && !self.timers.is_running(Timer::StormPause, now) {
            self.timers.start(Timer::StormPause, now);
            let timer = RecallTimer::starting(now, self.config.patience());
            self.outputs.extend(shard.holders().map(|session| Output::Extend { session, timer }));
        }
    }

    /// Whether the holder of a wanted lock should be asked to show that it is alive. Says yes only every so often for one session.
    pub fn may_inquire_after(&mut self, session: SessionId) -> bool {
        let (now, pause) = (self.clock.now(), Timer::InquiryPause(session));
        let is_due = self.leases.contains_key(&session) && !self.timers.is_running(pause, now);
        if is_due {
            self.timers.start(pause, now);
        }
        is_due
    }

    /// Evicts a session once its lease has run out. False if there is no such session.
    pub fn evict(&mut self, session: SessionId) -> bool {
        self.evict_for(session, EvictionReason::Operator)
    }

    /// The same, but not on an operator's word.
    pub fn evict_for(&mut self, session: SessionId, reason: EvictionReason) -> bool {
        let Some(lease) = self.leases.get_mut(&session) else { return false };
        lease.doom(reason);
        self.doomed.insert(session);
        true
    }

    /// Ends an [`Output::Forfeit`].
    pub fn on_forfeited(&mut self, session: SessionId) {
        self.leases.get_mut(&session).into_iter().for_each(Lease::on_forfeited);
    }

    /// The log has given up on `session`. Other shards need not wait again for a mount that has let its whole patience pass
    /// in silence.
    pub fn on_gave_up(&mut self, session: SessionId, mount: MountKey) {
        let (now, patience) = (self.clock.now(), self.config.patience());
        if self.leases.get(&session).is_some_and(|lease| now.since(lease.renewed_at()) >= patience) {
            self.tell_shards(&Note::GaveUp { mount });
        }
    }

    pub(crate) fn on_given_up_elsewhere(&mut self, mount: MountKey) {
        self.on_silent_elsewhere(Some(mount));
        self.timers.start(Timer::GivenUp(mount), self.clock.now());
    }

    /// Whether the session has let a patience pass already, here or on another shard.
    pub fn is_given_up(&self, session: SessionId, shard: &impl ShardView) -> bool {
        self.leases
            .get(&session)
            .is_some_and(|lease| watchdog::is_given_up(session, lease, &self.timers, shard))
    }

    /// No holder uses up its patience while nobody is heard. That is logged, since another leader may see the lull end.
    pub(crate) fn extend_through_lull(&mut self, shard: &impl ShardView) {
        let now = self.clock.now();
        for session in shard.holders() {
            if shard.recall_timer(session).is_some_and(|it| now.since(it.since) >= LULL_STEP) {
                let timer = RecallTimer::starting(now, self.config.patience());
                self.outputs.push_back(Output::Extend { session, timer });
            }
        }
    }

    /// Has an overdue session judged when its silence alone may be too long, and every so often after that.
    pub(crate) fn await_abandonment(&mut self, session: SessionId) {
        let (timer, Some(lease)) = (Timer::Abandoned(session), self.leases.get(&session)) else { return };
        let soonest = lease.heard_at() + self.config.reconnect_window.min(watchdog::SHORT_WINDOW);
        let now = self.clock.now();
        self.timers.set(timer, if soonest > now { soonest } else { now + self.timers.span(timer) });
    }

    /// Has those of `sessions` evicted whose time is up. Each tick does so for all that have a recall.
    pub fn judge(&mut self, sessions: impl IntoIterator<Item = SessionId>, shard: &impl ShardView) {
        let sessions = BTreeSet::from_iter(sessions);
        for &session in &sessions {
            if self.roll.is_quiet(session) && shard.recall_timer(session).is_some() {
                probe::reached("recalled from a quiet session");
                self.expect(session);
            }
        }
        let watchdog = Watchdog {
            config: &self.config,
            now: self.clock.now(),
            shard,
            timers: &self.timers,
            earshot: &self.earshot,
            queue_wait: self.clock.cost_of(self.queue_wait),
        };
        let mut needs_witness = false;
        for session in sessions {
            match self.leases.get_mut(&session).and_then(|lease| watchdog.judge(session, lease)) {
                Some(Finding::Forfeit) => self.outputs.push_back(Output::Forfeit { session }),
                Some(Finding::Evict(reason)) => self.outputs.push_back(Output::Evict { session, reason }),
                Some(Finding::NeedsWitness) => needs_witness = true,
                None => {}
            }
        }
        if needs_witness && !self.earshot.is_lull(self.clock.now()) {
            self.outputs.push_back(Output::Hail);
        }
    }
}

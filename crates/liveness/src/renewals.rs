//! Gives each session a lease, and renews it.

use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{ConnId, Distance, Instant, Progress, Reply, SessionId};

use crate::Liveness;
use crate::lease::Lease;
use crate::output::{Output, Renewal};
use crate::timer::Timer;
use crate::view::ShardView;

/// So many urgent renewals between two heartbeats make a crowd.
const CROWD: usize = 5;

/// An urgent renewal gets an entry of its own. But clients whose answers are slow send only urgent ones, and their entries would feed
/// the overload that slows them. So in a crowd they wait for a heartbeat, as routine ones do. A holder's under a recall never does.
#[derive(Default)]
pub(crate) struct UrgentRenewals {
    /// Since the last heartbeat.
    count: usize,
    is_crowd: bool,
}

impl Liveness {
    /// Heartbeats are about to leave.
    pub fn on_heartbeat(&mut self) {
        self.urgent_renewals = UrgentRenewals { count: 0, is_crowd: self.urgent_renewals.count >= CROWD };
    }

    /// The log has welcomed `session`, which may be new. Call before the shard moves it to `conn`. Returns its lease.
    pub fn on_greeted(&mut self, conn: ConnId, session: SessionId, shard: &impl ShardView) -> Duration {
        let now = self.clock.now();
        // A holder that has had more time already, and has since heard no server for seconds, may be deaf and greet for ever.
        let has_had_more =
            shard.recall_timer(session).is_some_and(|it| Some(it.since) > shard.first_asked(session));
        let may_be_deaf = has_had_more && self.leases.get(&session).is_some_and(Lease::is_out_of_touch);
        if shard.session_on(conn) != Some(session) && !may_be_deaf {
            self.timers.start(Timer::Regrouping(session), now);
        }
        if !self.leases.contains_key(&session) {
            self.add_lease(session, now + self.config.patience());
        }
        self.expect(session);
        let lease = self.leases.get_mut(&session).expect("it has one by now").on_greeted(now);
        unless_lapsed(lease, session, shard)
    }

    pub(crate) fn add_lease(&mut self, session: SessionId, promised_until: Instant) {
        self.leases.insert(session, Lease::new(self.clock.now(), promised_until));
        self.expect(session);
    }

    /// A client renews only while it hears replies. Anything else may come from one that we can't reach.
    pub(crate) fn on_renewal(
        &mut self,
        now: Instant,
        mut renewal: Renewal,
        progress: Progress,
        shard: &impl ShardView,
    ) {
        if self.earshot.is_lull(self.clock.now()) {
            // Those who have just called themselves stranded may only have got through to another server first.
            self.timers.start(Timer::Settling, now);
        }
        if self.earshot.is_witness(renewal.conn) {
            self.earshot.on_client(self.clock.now(), &mut self.timers);
        }
        if let Some(session) = shard.session_on(renewal.conn) {
            self.expect(session);
            if !renewal.is_routine && shard.recall_timer(session).is_none() {
                self.urgent_renewals.count += 1;
                renewal.is_routine = self.urgent_renewals.is_crowd;
            }
            self.outputs.push_back(Output::Prove { session, renewal });
            self.on_progress(session, (progress, renewal.distance), shard);
        }
    }

    /// Ends an [`Output::Prove`]. `is_prompt` says whether the shard [was so](Liveness::is_prompt) until the proof came.
    /// Returns whether the session is still there to be answered.
    pub fn renew(
        &mut self,
        session: SessionId,
        Renewal { conn, sent, distance, .. }: Renewal,
        is_prompt: bool,
        shard: &impl ShardView,
    ) -> bool {
        let (now, is_connected) = (self.clock.now(), shard.session_on(conn) == Some(session));
        let Some(lease) = self.leases.get_mut(&session).filter(|_| is_connected) else { return false };
        // A client whose packets are seconds late has failed, though it answers each recall in time:
        // whoever needed it twice would wait twice. It counts as silent, unless the delay is ours.
        if !(distance == Distance::Late && is_prompt) {
            let deadline = shard.recall_timer(session).map(|timer| timer.deadline);
            lease.renew(now, deadline.into_iter().fold(now + self.config.patience(), Instant::min));
        }
        lease.set_distance(distance);
        let lease = unless_lapsed(lease.on_heard(now), session, shard);
        self.outputs.push_back(Output::Reply { conn, reply: Reply::Renewed { sent, lease } });
        true
    }

    /// The log has ended the session, for whatever reason.
    pub fn on_ended(&mut self, session: SessionId) {
        self.leases.remove(&session);
        self.doomed.remove(&session);
        self.expect_no_more(session);
    }

    /// By when the session has stopped using its rights, unless it is renewed. `None` if there is no such session.
    pub fn promised_until(&self, session: SessionId) -> Option<Instant> {
        self.leases.get(&session).map(Lease::promised_until)
    }

    /// For how long the session has neither greeted nor renewed, though it should have.
    pub fn silence(&self, session: SessionId) -> Option<Duration> {
        let silence = self.clock.now().since(self.leases.get(&session)?.heard_at());
        Some(if self.roll.is_quiet(session) { Duration::ZERO } else { silence })
    }

    /// What the session said of itself in its last renewal.
    pub fn distance(&self, session: SessionId) -> Distance {
        self.leases.get(&session).map_or(Distance::Near, Lease::distance)
    }
}

/// A session gets no lease until it has acknowledged its forfeit.
fn unless_lapsed(lease: Duration, session: SessionId, shard: &impl ShardView) -> Duration {
    if shard.is_lapsed(session) && !probe::planted(Bug::LeaseWhileLapsed) { Duration::ZERO } else { lease }
}

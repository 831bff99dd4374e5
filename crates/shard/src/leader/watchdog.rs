//! Deciding when a session's time is up.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Instant, Progress, SessionId, ShardId};
use rustc_hash::FxHashMap;

use super::intake::Intake;
use super::lease::{Lease, least_patience};
use super::peer_watch::PeerWatch;
use super::recalls::{Deadlines, Recalls};
use super::store_watch::{StoreWatch, Verdict};
use crate::config::Config;
use crate::entry::Command;
use crate::output::{Output, StoreTest};
use crate::state::State;

/// How long live clients may take to find a new leader. Until then, their silence is not held against them.
const REGROUPING: Duration = Duration::from_millis(1500);
/// The pause before a session is extended or inquired after again.
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
/// For how long a holder that waits for an upload or for another shard counts as at work.
const BRIEF_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Watchdog {
    config: Config,
    leading_since: Instant,
    /// When any client last renewed.
    reached_at: Instant,
    store: StoreWatch,
    peers: PeerWatch,
    /// Sessions that something has just been done about, and when.
    recent: FxHashMap<SessionId, Instant>,
}

impl Watchdog {
    pub(super) fn new(config: Config, shard: ShardId, now: Instant) -> Watchdog {
        Watchdog {
            peers: PeerWatch::new(shard, config.shards, now),
            config,
            leading_since: now,
            reached_at: now,
            store: StoreWatch::default(),
            recent: FxHashMap::default(),
        }
    }

    /// Returns how much more time to give the session's recalls, if what it is waiting for is down or slow.
    pub(super) fn on_renewal(
        &mut self,
        now: Instant,
        session: SessionId,
        progress: Progress,
    ) -> Option<Duration> {
        self.reached_at = now;
        match progress {
            Progress::Uploading { age, bytes } => self.store.note_upload(now, session, age, bytes),
            _ => self.store.forget(session),
        }
        let more = match progress {
            Progress::Uploading { .. } if self.store.is_down(now) => self.config.recall_timeout,
            Progress::Uploading { .. } if self.store.verdict(now, session) == Some(Verdict::StoreIsSlow) => {
                self.config.recall_timeout / 5
            }
            Progress::AwaitingShard { shard, age } if self.peers.is_down(shard, now, age) => {
                self.config.recall_timeout
            }
            _ => return None,
        };
        self.is_due(now, session).then_some(more)
    }

    pub(super) fn is_store_down(&self, now: Instant) -> bool {
        self.store.is_down(now)
    }

    pub(super) fn on_store_tested(
        &mut self,
        now: Instant,
        test: StoreTest,
        has_passed: bool,
    ) -> Vec<(SessionId, Duration)> {
        self.store.on_tested(now, test, has_passed)
    }

    pub(super) fn on_peer_serving(&mut self, shard: ShardId, now: Instant) {
        self.peers.on_serving(shard, now);
    }

    /// Says yes only every so often for one session.
    pub(super) fn is_due(&mut self, now: Instant, session: SessionId) -> bool {
        let is_due = !self.recent.contains_key(&session);
        self.recent.entry(session).or_insert(now);
        is_due
    }

    /// Has the sessions whose time is up evicted.
    pub(super) fn tick<'a>(
        &mut self,
        now: Instant,
        leases: impl Iterator<Item = (SessionId, &'a mut Lease)>,
        (state, recalls): (&State, &Recalls),
        intake: &mut Intake,
        out: &mut VecDeque<Output>,
    ) {
        self.recent.retain(|_, at| now.since(*at) < REPEAT_INTERVAL);
        out.extend(self.store.tick(now).map(Output::TestStore));
        for (session, lease) in leases {
            let deadlines = recalls.deadlines(session);
            let is_excused =
                deadlines.is_some_and(|it| self.is_excused(now, (session, lease), it, state, intake));
            // Its lease may run out while the verdict is open, since that costs it only time.
            let keeps_lease = is_excused && self.store.verdict(now, session) != Some(Verdict::Undecided);
            let is_at_fault =
                |_: &Instant| !keeps_lease && !self.is_regrouping(now) && !self.is_at_work(now, lease);
            lease.set_due(deadlines.map(|it| it.due).filter(is_at_fault));
            let is_dispensable = || state.sessions().is_dispensable(session, state.limits());
            if !is_excused
                && let Some(reason) =
                    lease.expire((now, self.reached_at), deadlines.is_some(), is_dispensable, &self.config)
            {
                intake.push(Command::Evict { session, reason });
            }
        }
    }

    fn is_regrouping(&self, now: Instant) -> bool {
        now.since(self.leading_since) < REGROUPING
    }

    /// Whether a holder's open recalls may be held up by trouble that is not its own.
    fn is_excused(
        &mut self,
        now: Instant,
        (session, lease): (SessionId, &Lease),
        deadlines: Deadlines,
        state: &State,
        intake: &mut Intake,
    ) -> bool {
        let is_logged = state.recalls().to(session).any(|(_, recall)| recall.awaits_outage);
        if self.may_await_outage(now, session, lease) {
            if !is_logged && self.is_due(now, session) {
                intake.push(Command::AwaitsOutage { session });
            }
            return true;
        }
        // Its acknowledgement may be in our own queue.
        is_logged && self.is_regrouping(now)
            || intake.has_bulk_from(session) && now < deadlines.latest + self.config.recall_timeout
    }

    /// Whether the holder is waiting for a store or a shard that is not known to be up.
    fn may_await_outage(&self, now: Instant, session: SessionId, lease: &Lease) -> bool {
        match lease.progress_within(now, self.config.recall_timeout / 4) {
            Some(Progress::Uploading { .. }) => {
                self.store.verdict(now, session).is_some_and(|verdict| verdict != Verdict::Overtaken)
            }
            Some(Progress::AwaitingShard { shard, age }) if age >= BRIEF_WAIT / 2 => {
                self.peers.may_be_down(shard, now)
            }
            _ => false,
        }
    }

    fn is_at_work(&self, now: Instant, lease: &Lease) -> bool {
        match lease.progress_within(now, least_patience(self.config.recall_timeout)) {
            Some(Progress::Answering) => true,
            Some(Progress::Uploading { age, .. }) => age < BRIEF_WAIT / 2,
            Some(Progress::AwaitingShard { age, .. }) => age < BRIEF_WAIT,
            Some(Progress::Done) | None => false,
        }
    }
}

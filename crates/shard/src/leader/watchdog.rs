//! Deciding when a session's time is up.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Instant, Progress, SessionId};
use rustc_hash::FxHashMap;

use super::intake::Intake;
use super::lease::{Lease, least_patience};
use super::recalls::{Deadlines, Recalls};
use super::store_watch::{SLOW_WRITE, StoreHealth, StoreWatch};
use crate::config::Config;
use crate::entry::Command;
use crate::output::Output;
use crate::state::State;

/// How long live clients may take to find a new leader. Until then, their silence is no reason to fence them.
const REGROUPING: Duration = Duration::from_millis(1500);
/// The pause before a session is fenced, extended or inquired after again.
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Watchdog {
    config: Config,
    leading_since: Instant,
    /// When any client last renewed. One that is silent while all are may be cut off by our own trouble.
    reached_at: Instant,
    store: StoreWatch,
    /// Sessions that something has just been done about, and when.
    recent: FxHashMap<SessionId, Instant>,
}

impl Watchdog {
    pub(super) fn new(config: Config, now: Instant) -> Watchdog {
        Watchdog {
            config,
            leading_since: now,
            reached_at: now,
            store: StoreWatch::default(),
            recent: FxHashMap::default(),
        }
    }

    /// Returns whether to extend the session's recalls: it is waiting for the object store, which is down.
    pub(super) fn on_renewal(&mut self, now: Instant, session: SessionId, progress: Progress) -> bool {
        self.reached_at = now;
        matches!(progress, Progress::Uploading { .. })
            && self.store.health(now) == StoreHealth::Down
            && self.is_due(now, session)
    }

    pub(super) fn on_store_tested(&mut self, now: Instant, has_succeeded: bool) {
        self.store.on_tested(now, has_succeeded);
    }

    /// Says yes only every so often for one session.
    pub(super) fn is_due(&mut self, now: Instant, session: SessionId) -> bool {
        let is_due = !self.recent.contains_key(&session);
        self.recent.entry(session).or_insert(now);
        is_due
    }

    /// Has the sessions whose time is up evicted or fenced.
    pub(super) fn tick<'a>(
        &mut self,
        now: Instant,
        leases: impl Iterator<Item = (SessionId, &'a mut Lease)>,
        (state, recalls): (&State, &Recalls),
        intake: &mut Intake,
        out: &mut VecDeque<Output>,
    ) {
        self.recent.retain(|_, at| now.since(*at) < REPEAT_INTERVAL);
        for (session, lease) in leases {
            let deadlines = recalls.deadlines(session);
            // Its acknowledgement may be in our own queue.
            let is_queued = |it: Deadlines| {
                intake.has_bulk_from(session) && now < it.evict_at + self.config.recall_timeout
            };
            if deadlines.is_some_and(is_queued)
                || deadlines.is_some() && self.may_await_outage(now, lease, out)
            {
                continue;
            }
            let is_dispensable = || state.sessions().is_dispensable(session, state.limits());
            if let Some(reason) = lease.expire(now, deadlines.is_some(), is_dispensable, &self.config) {
                intake.push(Command::Evict { session, reason });
            } else if let Some(Deadlines { fence_at: (at, recall), .. }) = deadlines
                && at <= self.reached_at
                && now.since(self.leading_since) >= REGROUPING
                && !self.is_at_work(now, lease)
                && self.is_due(now, session)
            {
                intake.push(Command::Fence { session, recall });
            }
        }
    }

    /// Whether the holder is waiting for a store that is not known to be up. This has the store tested.
    fn may_await_outage(&mut self, now: Instant, lease: &Lease, out: &mut VecDeque<Output>) -> bool {
        match lease.progress_within(now, self.config.recall_timeout / 4) {
            Some(Progress::Uploading { age, bytes }) if age >= SLOW_WRITE / 2 => {
                out.extend(self.store.begin_test(now).then_some(Output::TestStore { bytes }));
                self.store.health(now) != StoreHealth::Up
            }
            _ => false,
        }
    }

    fn is_at_work(&self, now: Instant, lease: &Lease) -> bool {
        match lease.progress_within(now, least_patience(self.config.recall_timeout)) {
            Some(Progress::Answering) => true,
            Some(Progress::Uploading { age, .. }) => age < SLOW_WRITE,
            Some(Progress::Done) | None => false,
        }
    }
}

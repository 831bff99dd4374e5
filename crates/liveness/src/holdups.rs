//! What a holder gains by saying why it has not answered a recall.
//!
//! Each renewal reports the holder's [`Progress`]. Its patience runs from the last sign of progress. Waiting for the object
//! store or another shard is as good as progress while that is down for this server too. So is any report from far away, where
//! all that this server finds quick takes seconds.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Distance, Instant, Progress, RecallTimer, SessionId, ShardId, probe};

use crate::config::{Config, LAPS_PER_PATIENCE};
use crate::lease::LeaseClock;
use crate::output::{Output, StoreTest};
use crate::peer_watch::{self, PeerWatch};
use crate::store_watch::{Blame, StoreWatch};
use crate::timer::{Timer, TimerTable};

/// A shard that serves us may be out of its clients' reach. They wait this long before they say so, and it changes its leader.
const STRANDING: Duration = Duration::from_secs(1);

pub(crate) struct Holdups {
    config: Config,
    /// It goes by the real clock, as the ages of uploads do.
    store: StoreWatch,
    peers: PeerWatch,
}

/// More time for a holder.
pub(crate) struct Extension {
    /// For the log. It can't be taken back, since leases may run to its deadline.
    pub(crate) timer: RecallTimer,
    /// The holder is not given up before this, unless its next report says otherwise.
    pub(crate) reprieve: Instant,
}

/// What this server finds of the service that a holder is waiting for.
enum Service {
    Up,
    Down,
    Unknown,
}

impl Holdups {
    pub(crate) fn new(config: Config) -> Holdups {
        Holdups {
            config,
            store: StoreWatch::new(2 * config.patience()),
            peers: PeerWatch::new(config.shard, config.shards),
        }
    }

    pub(crate) fn set_shards(&mut self, shards: u16) {
        self.peers.shards = shards;
    }

    /// Weighs the report of a holder whose oldest recall has this `timer`. It may have another shard pinged.
    pub(crate) fn weigh(
        &mut self,
        clock: &LeaseClock,
        holder: SessionId,
        (progress, distance): (Progress, Distance),
        timer: RecallTimer,
        timers: &mut TimerTable,
        out: &mut VecDeque<Output>,
    ) -> Option<Extension> {
        let (now, patience) = (clock.now(), self.config.patience());
        self.forget(holder);
        // Nothing that a working client does by itself takes a whole recall timeout.
        let working =
            RecallTimer { deadline: (now + patience).min(timer.since + self.config.recall_timeout), ..timer };
        let (service, age) = match progress {
            Progress::Done => return None,
            Progress::Purging => (Service::Up, Duration::ZERO),
            Progress::Answering => return Some(Extension { timer: working, reprieve: working.deadline }),
            Progress::Uploading { age, bytes } => {
                match self.test_store(clock.read_at(), holder, age, bytes) {
                    Service::Up if timers.end(Timer::Relaying(holder)) > Some(now) => (Service::Unknown, age),
                    service => (service, age),
                }
            }
            Progress::AwaitingShard { shard, age } => {
                // It gets as many laps through that shard's queues as it would through ours.
                let queueing = self.peers.wait_at(shard).saturating_mul(LAPS_PER_PATIENCE);
                (
                    self.test_shard(now, shard, timers, out),
                    age.saturating_sub(STRANDING).saturating_sub(queueing),
                )
            }
        };
        // Through a long wait, reports come only with the ordinary renewals. Its silence begins when the next is due.
        let until_next = if age >= 2 * patience { self.config.renewal_interval() } else { Duration::ZERO };
        let timer = match service {
            Service::Up => RecallTimer::starting(now.before(age), patience),
            Service::Down => {
                probe::reached("extended a recall through an outage");
                RecallTimer::starting(now, until_next + patience)
            }
            // Enough for a short lease, so that its other work goes on while we find out.
            Service::Unknown => {
                RecallTimer::starting(now, patience / 5).max(RecallTimer::starting(now.before(age), patience))
            }
        };
        let timer = if distance == Distance::Far { timer.max(working) } else { timer };
        let reprieve =
            if matches!(service, Service::Unknown) { now + until_next + patience } else { timer.deadline };
        Some(Extension { timer, reprieve })
    }

    fn test_store(&mut self, now: Instant, holder: SessionId, age: Duration, bytes: u32) -> Service {
        self.store.note_upload(now, holder, age, bytes);
        match self.store.blame(now, holder) {
            Some(Blame::StoreIsSlow) => Service::Down,
            Some(Blame::Undecided) => Service::Unknown,
            Some(Blame::Overtaken) | None => Service::Up,
        }
    }

    fn test_shard(
        &mut self,
        now: Instant,
        shard: ShardId,
        timers: &mut TimerTable,
        out: &mut VecDeque<Output>,
    ) -> Service {
        self.peers.ping(now, shard, timers, out);
        match peer_watch::is_serving(now, shard, timers) {
            Some(true) => Service::Up,
            Some(false) => Service::Down,
            None => Service::Unknown,
        }
    }

    /// `holder` is waiting for nothing.
    pub(crate) fn forget(&mut self, holder: SessionId) {
        self.store.forget(holder);
    }

    pub(crate) fn tick(&mut self, now: Instant, out: &mut VecDeque<Output>) {
        out.extend(self.store.tick(now).map(Output::TestStore));
    }

    pub(crate) fn is_store_down(&self, now: Instant) -> bool {
        self.store.is_down(now)
    }

    /// Returns the holders that should send their uploads again, each with the age from which it should.
    pub(crate) fn on_store_tested(
        &mut self,
        now: Instant,
        test: StoreTest,
        has_passed: bool,
    ) -> Vec<(SessionId, Duration)> {
        self.store.on_tested(now, test, has_passed)
    }

    pub(crate) fn on_peer_serving(
        &mut self,
        now: Instant,
        shard: ShardId,
        wait: Duration,
        timers: &mut TimerTable,
    ) {
        self.peers.on_serving(now, shard, wait, timers);
    }
}

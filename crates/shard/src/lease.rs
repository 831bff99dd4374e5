//! When a session may be evicted.
//!
//! The leader keeps one promise to each session: not to evict it before a certain time. A lease is that
//! promise less a margin, and the client counts it from when it *sent* its request. So a client has
//! stopped using its rights before anybody else gets them, provided that clocks run within a tenth of the
//! same speed. A new leader starts by promising a full timeout to everyone, which outlasts any lease that
//! its predecessors gave.

use std::time::Duration;

use deputy_proto::Instant;
use serde::{Deserialize, Serialize};

use crate::{Config, EvictionReason};

/// The most that the lease clock moves in one step. A longer gap was the server's own stall.
const MAX_STEP: Duration = Duration::from_millis(200);
/// How long another shard's request for a decision counts as somebody needing the session.
const WANTED_FOR: Duration = Duration::from_secs(2);
/// The most silence allowed to a session that has nothing to lose, or whose place may be needed.
const SHORT_WINDOW: Duration = Duration::from_secs(45);

/// Time during which the shard was able to serve. It never runs fast, so promises in it are safe; and it
/// stands still through an outage, so that no outage evicts a live client.
pub(crate) struct LeaseClock {
    now: Instant,
    read_at: Instant,
}

impl LeaseClock {
    pub(crate) fn starting_at(start: Instant, real: Instant) -> LeaseClock {
        LeaseClock { now: start, read_at: real }
    }

    pub(crate) fn now(&self) -> Instant {
        self.now
    }

    pub(crate) fn advance(&mut self, real: Instant, is_serving: bool) {
        if is_serving {
            self.now += real.since(self.read_at).min(MAX_STEP);
        }
        self.read_at = self.read_at.max(real);
    }
}

/// What the log says of leaders' promises. An operator may change the recall timeout between two leaders,
/// or before a log is replayed, so no replica may go by its own.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Promises {
    /// The latest leader's.
    pub(crate) recall_timeout: Duration,
    /// When those of the leaders before it have all run out.
    earlier_until: Instant,
}

impl Promises {
    /// When every promise made up to `now` has run out.
    pub(crate) fn last_until(&self, now: Instant) -> Instant {
        self.earlier_until.max(now + self.recall_timeout)
    }

    pub(crate) fn on_new_leader(&mut self, now: Instant, recall_timeout: Duration) {
        *self = Promises { recall_timeout, earlier_until: self.last_until(now) };
    }
}

pub(crate) struct Lease {
    promised_until: Instant,
    heard_at: Instant,
    draining_at: Option<Instant>,
    /// When its latest renewal was sent, by its clock, and heard, by ours.
    last_renewal: Option<(Instant, Instant)>,
    wanted_until: Instant,
    standing: Standing,
}

#[derive(PartialEq)]
enum Standing {
    Good,
    /// An operator wants it gone, once its lease has run out.
    Doomed,
    /// Its eviction is on the way to the log.
    Evicting,
}

impl Lease {
    pub(crate) fn new(now: Instant, promised_until: Instant) -> Lease {
        Lease {
            promised_until,
            heard_at: now,
            draining_at: None,
            last_renewal: None,
            wanted_until: Instant::default(),
            standing: Standing::Good,
        }
    }

    /// Returns what is left of the lease. A greeting adds nothing to it: a client that can speak but not
    /// hear goes on greeting, and must run out of time like any other that is cut off.
    pub(crate) fn greet(&mut self, now: Instant) -> Duration {
        self.heard_at = now;
        if self.standing == Standing::Good { self.promised_until.since(now) * 9 / 10 } else { Duration::ZERO }
    }

    /// Notes a renewal, and says whether it was much longer on its way than the last. TCP holds back what a client
    /// sends once it hears nothing, so what such a renewal says may be from before the client failed.
    pub(crate) fn is_stale(&mut self, sent: Instant, now: Instant, config: &Config) -> bool {
        self.last_renewal.replace((sent, now)).is_some_and(|(last_sent, last_heard)| {
            now.since(last_heard) > sent.since(last_sent) + config.recall_timeout / 4
        })
    }

    /// Returns the lease to tell the client. It never runs past the deadline of a recall, if one has been
    /// open since `recalled`, unless the client is `draining`.
    pub(crate) fn renew(
        &mut self,
        now: Instant,
        recalled: Option<Instant>,
        draining: bool,
        config: &Config,
    ) -> Duration {
        if self.standing == Standing::Good {
            let from = recalled.filter(|_| !draining).map_or(now, |recalled| recalled.min(now));
            self.promised_until = self.promised_until.max(from + config.recall_timeout);
            self.draining_at = draining.then_some(now);
        }
        self.greet(now)
    }

    /// Whether its latest renewal said that it is draining, and the next is not yet missing.
    pub(crate) fn is_draining(&self, now: Instant, config: &Config) -> bool {
        self.draining_at.is_some_and(|at| now.since(at) < config.recall_timeout / 4)
    }

    pub(crate) fn silent_for(&self, now: Instant) -> Duration {
        now.since(self.heard_at)
    }

    pub(crate) fn want(&mut self, now: Instant) {
        self.wanted_until = now + WANTED_FOR;
    }

    pub(crate) fn doom(&mut self) {
        if self.standing == Standing::Good {
            self.standing = Standing::Doomed;
        }
    }

    /// Says once, when the time has come, why the session is to be evicted.
    pub(crate) fn expire(
        &mut self,
        now: Instant,
        is_recalled: impl FnOnce() -> bool,
        is_dispensable: impl FnOnce() -> bool,
        config: &Config,
    ) -> Option<EvictionReason> {
        let reason = match self.standing {
            _ if now < self.promised_until => return None,
            Standing::Evicting => return None,
            Standing::Doomed => EvictionReason::Operator,
            Standing::Good if now < self.wanted_until || is_recalled() => EvictionReason::Unresponsive,
            Standing::Good if self.silent_for(now) >= config.reconnect_window => EvictionReason::Silent,
            Standing::Good if self.silent_for(now) >= SHORT_WINDOW && is_dispensable() => {
                EvictionReason::Silent
            }
            Standing::Good => return None,
        };
        self.standing = Standing::Evicting;
        Some(reason)
    }
}

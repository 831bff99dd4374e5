//! When a session may be evicted.
//!
//! The leader keeps one promise to each session: not to evict it before a certain time. A lease is that
//! promise less a margin, and the client counts it from when it *sent* its request. So a client has
//! stopped using its rights before anybody else gets them, provided that clocks run within a tenth of the
//! same speed. A new leader starts by promising a full timeout, which outlasts any lease that its predecessors
//! gave. A session with an open recall is promised only until that recall's deadline, which no lease has passed.

use std::time::Duration;

use deputy_proto::{Instant, Progress};

use super::horizon::Horizon;
use crate::config::Config;
use crate::output::EvictionReason;

/// The most that the lease clock moves in one step. A longer gap was the server's own stall.
const MAX_STEP: Duration = Duration::from_millis(200);
/// The most silence allowed to a session that has nothing to lose, or whose place may be needed.
const SHORT_WINDOW: Duration = Duration::from_secs(45);

/// The least time that a holder gets for a recall, however long the call has already waited for others.
/// It is also for how long a holder may be silent before it is taken not to be working on one.
pub(crate) fn least_patience(recall_timeout: Duration) -> Duration {
    recall_timeout / 10
}

/// The lease that goes with a promise of this length.
pub(crate) fn lease_within(promise: Duration) -> Duration {
    promise * 9 / 10
}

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

pub(crate) struct Lease {
    promised_until: Instant,
    /// A silent client is kept until then, unless it is overdue. It is never before `promised_until`.
    spared_until: Instant,
    /// Set while it owes an answer and shows no sign of working on it. No lease runs past this.
    due: Option<Instant>,
    heard_at: Instant,
    progress: Option<Report>,
    standing: Standing,
}

/// What a client's latest renewal said of its recalls.
struct Report {
    progress: Progress,
    /// By the client's clock.
    sent: Instant,
    arrived: Instant,
    /// How much longer it was on its way than earlier ones.
    delay: Duration,
}

#[derive(PartialEq)]
enum Standing {
    Good,
    /// It gets no more lease, and is evicted when what it has runs out.
    Doomed(EvictionReason),
    /// Its eviction is on the way to the log.
    Evicting,
}

impl Lease {
    pub(crate) fn new(now: Instant, promised_until: Instant, spared_until: Instant) -> Lease {
        Lease {
            promised_until,
            spared_until,
            due: None,
            heard_at: now,
            progress: None,
            standing: Standing::Good,
        }
    }

    /// Returns what is left of the lease. Being heard adds nothing to it: a client that can send but not
    /// receive goes on sending `Hello`, and must run out of time like any other that is cut off.
    pub(crate) fn on_heard(&mut self, now: Instant) -> Duration {
        self.heard_at = now;
        if self.standing == Standing::Good {
            lease_within(self.promised_until.since(now))
        } else {
            Duration::ZERO
        }
    }

    pub(crate) fn promised_until(&self) -> Instant {
        self.promised_until
    }

    /// Extends the promise, but not past `limit`.
    pub(super) fn renew(&mut self, now: Instant, limit: Option<Instant>, horizon: &Horizon, config: &Config) {
        if self.standing == Standing::Good {
            let longest = limit.into_iter().fold(now + config.recall_timeout, Instant::min);
            let wanted = horizon.get().map(|end| end.max(now + least_patience(config.recall_timeout)));
            let end = [wanted, horizon.limit(), self.due].into_iter().flatten().fold(longest, Instant::min);
            self.promised_until = self.promised_until.max(end);
            self.spared_until = self.spared_until.max(longest);
        }
    }

    pub(crate) fn set_due(&mut self, due: Option<Instant>) {
        self.due = due;
    }

    pub(crate) fn note_progress(&mut self, now: Instant, sent: Instant, progress: Progress) {
        let delay = self.progress.as_ref().map_or(Duration::ZERO, |last| {
            (last.delay + now.since(last.arrived)).saturating_sub(sent.since(last.sent) / 10 * 11)
        });
        self.progress = Some(Report { progress, sent, arrived: now, delay });
    }

    /// What the client has said of its recalls within the last `span`.
    pub(crate) fn progress_within(&self, now: Instant, span: Duration) -> Option<Progress> {
        self.progress.as_ref().filter(|it| now.since(it.arrived) + it.delay < span).map(|it| it.progress)
    }

    pub(crate) fn silent_for(&self, now: Instant) -> Duration {
        now.since(self.heard_at)
    }

    pub(crate) fn doom(&mut self, reason: EvictionReason) {
        if self.standing == Standing::Good {
            self.standing = Standing::Doomed(reason);
        }
    }

    /// Says once, when the time has come, why the session is to be evicted. `reached_at` is when any client was last
    /// heard: one that is silent while all are may be cut off by our own trouble.
    pub(crate) fn expire(
        &mut self,
        (now, reached_at): (Instant, Instant),
        is_needed: bool,
        is_dispensable: impl FnOnce() -> bool,
        config: &Config,
    ) -> Option<EvictionReason> {
        let reason = match self.standing {
            _ if now < self.promised_until => return None,
            Standing::Evicting => return None,
            Standing::Doomed(ref reason) => reason.clone(),
            Standing::Good if self.due.is_some_and(|due| due <= reached_at) => EvictionReason::Unresponsive,
            Standing::Good if now < self.spared_until => return None,
            Standing::Good if is_needed => EvictionReason::Unresponsive,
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

//! For how long a session may use its rights.
//!
//! The leader keeps one promise to each session: to take nothing from it before a certain time. A lease is that
//! promise less a margin, and the client counts it from when it *sent* its request. So a client has
//! stopped using its rights before anybody else gets them, provided that clocks run within a tenth of the
//! same speed. No promise is longer than the patience, nor runs past the logged deadline of a recall. So a new leader
//! knows when those of its predecessors end.

use std::time::Duration;

use deputy_proto::{Distance, EvictionReason, Instant};

/// The most that the lease clock moves in one step. A longer gap was the server's own stall.
const MAX_STEP: Duration = Duration::from_millis(200);

/// Time during which the shard was able to serve. It never runs fast, so promises in it are safe; and it
/// stands still through an outage, so that no outage evicts a live client.
///
/// Nor does an overload. The clock runs in *laps*, each of which lasts until all that had reached the server at its start has got
/// through the server's queues. A lap counts for only so much. So a holder always has time for several exchanges, however long
/// they take, and a dead one is given up after as many.
pub(crate) struct LeaseClock {
    now: Instant,
    read_at: Instant,
    /// The real time that it has missed since it last kept up.
    missed: Duration,
    longest_lap: Duration,
    /// The real time at which this lap began, and how much more it may count for.
    lap: (Instant, Duration),
}

impl LeaseClock {
    pub(crate) fn starting_at(start: Instant, real: Instant, longest_lap: Duration) -> LeaseClock {
        LeaseClock {
            now: start,
            read_at: real,
            missed: Duration::ZERO,
            longest_lap,
            lap: (real, longest_lap),
        }
    }

    pub(crate) fn now(&self) -> Instant {
        self.now
    }

    /// The real time at which it was last advanced.
    pub(crate) fn read_at(&self) -> Instant {
        self.read_at
    }

    /// The most that it can have moved during a `wait` in the queues. That may span the end of a lap.
    pub(crate) fn cost_of(&self, wait: Duration) -> Duration {
        wait.min(2 * self.longest_lap)
    }

    /// The oldest request in the queues has been there for `wait`. If this ends a stall, returns how long that was.
    pub(crate) fn advance(&mut self, real: Instant, is_serving: bool, wait: Duration) -> Duration {
        let (passed, (began, left)) = (real.since(self.read_at), self.lap);
        let is_lap_over = real.since(began) >= wait;
        let most = if is_lap_over { MAX_STEP } else { MAX_STEP.min(left) };
        let is_serving = is_serving && !most.is_zero();
        let step = if is_serving { passed.min(most) } else { Duration::ZERO };
        self.lap = if is_lap_over { (real, self.longest_lap) } else { (began, left - step) };
        self.now += step;
        self.missed += passed - step;
        self.read_at = self.read_at.max(real);
        if is_serving { std::mem::take(&mut self.missed) } else { Duration::ZERO }
    }
}

pub(crate) struct Lease {
    promised_until: Instant,
    heard_at: Instant,
    renewed_at: Instant,
    returned_at: Option<Instant>,
    /// When it last said that its answer to a recall waits for the store or another shard.
    held_up_at: Option<Instant>,
    /// What it said of itself in its last renewal.
    distance: Distance,
    /// Whether its last hello said that it has been hearing no server.
    is_out_of_touch: bool,
    standing: Standing,
}

#[derive(PartialEq)]
enum Standing {
    Good,
    /// It gets no more lease, and is evicted when what it has runs out.
    Doomed(EvictionReason),
    /// Its forfeit is on the way to the log.
    Forfeiting,
    /// Its eviction is on the way to the log.
    Evicting,
}

impl Lease {
    pub(crate) fn new(now: Instant, promised_until: Instant) -> Lease {
        Lease {
            promised_until,
            heard_at: now,
            renewed_at: now,
            returned_at: None,
            held_up_at: None,
            distance: Distance::Near,
            is_out_of_touch: false,
            standing: Standing::Good,
        }
    }

    /// Returns what is left of the lease. Being heard adds nothing to it: a client that can send but not
    /// receive goes on sending `Hello`, and must run out of time like any other that is cut off.
    pub(crate) fn on_heard(&mut self, now: Instant) -> Duration {
        self.heard_at = now;
        if self.standing == Standing::Good { self.promised_until.since(now) * 9 / 10 } else { Duration::ZERO }
    }

    pub(crate) fn on_greeted(&mut self, now: Instant) -> Duration {
        self.returned_at.get_or_insert(now);
        self.on_heard(now)
    }

    pub(crate) fn renew(&mut self, now: Instant, until: Instant) {
        (self.renewed_at, self.returned_at) = (now, None);
        if self.standing == Standing::Good {
            self.promised_until = self.promised_until.max(until);
        }
    }

    /// It has been quiet, so its silence counts only from `time` on.
    pub(crate) fn excuse_until(&mut self, time: Instant) {
        (self.heard_at, self.renewed_at) = (self.heard_at.max(time), self.renewed_at.max(time));
    }

    pub(crate) fn on_held_up(&mut self, now: Instant) {
        self.held_up_at = Some(now);
    }

    pub(crate) fn held_up_at(&self) -> Option<Instant> {
        self.held_up_at
    }

    pub(crate) fn set_distance(&mut self, distance: Distance) {
        self.distance = distance;
    }

    pub(crate) fn set_out_of_touch(&mut self, is_out_of_touch: bool) {
        self.is_out_of_touch = is_out_of_touch;
    }

    pub(crate) fn is_out_of_touch(&self) -> bool {
        self.is_out_of_touch
    }

    pub(crate) fn distance(&self) -> Distance {
        self.distance
    }

    pub(crate) fn promised_until(&self) -> Instant {
        self.promised_until
    }

    pub(crate) fn heard_at(&self) -> Instant {
        self.heard_at
    }

    pub(crate) fn renewed_at(&self) -> Instant {
        self.renewed_at
    }

    /// When it first greeted after its last renewal, if it has.
    pub(crate) fn returned_at(&self) -> Option<Instant> {
        self.returned_at
    }

    pub(crate) fn doom(&mut self, reason: EvictionReason) {
        if matches!(self.standing, Standing::Good | Standing::Forfeiting) {
            self.standing = Standing::Doomed(reason);
        }
    }

    /// The eviction that [`expire`](Self::expire) has just asked for is to be only a forfeit.
    pub(crate) fn commute(&mut self) {
        self.standing = Standing::Forfeiting;
    }

    /// From here on, the log says whether the session may have a lease.
    pub(crate) fn on_forfeited(&mut self) {
        if self.standing == Standing::Forfeiting {
            self.standing = Standing::Good;
        }
    }

    /// Says once why the session is to be evicted, if the promise has ended and it is doomed or `find_fault` does.
    pub(crate) fn expire(
        &mut self,
        now: Instant,
        find_fault: impl FnOnce(&Lease) -> Option<EvictionReason>,
    ) -> Option<EvictionReason> {
        let reason = match self.standing {
            _ if now < self.promised_until => return None,
            Standing::Forfeiting | Standing::Evicting => return None,
            Standing::Doomed(ref reason) => reason.clone(),
            Standing::Good => find_fault(self)?,
        };
        self.standing = Standing::Evicting;
        Some(reason)
    }
}

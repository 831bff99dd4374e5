//! True time, which only the simulator knows, and the clocks that nodes read instead.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{Instant, Timestamp};
use fastrand::Rng;

/// True time since the run began.
pub type Time = Duration;

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A span up to `most`. Each of the ten powers of two below it is as likely as the next.
pub(crate) fn any_span(rng: &mut Rng, most: Duration) -> Duration {
    let ceiling = most.as_nanos() as u64 >> rng.u32(0..10);
    Duration::from_nanos(rng.u64(ceiling / 2..=ceiling))
}

/// One node's clocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    origin: u64,
    /// Nanoseconds shown for each thousand that pass.
    rate: u64,
    wall_origin: i64,
}

impl Clock {
    /// With `drifts`, mostly as fast or as slow as leases allow for.
    pub(crate) fn new(rng: &mut Rng, drifts: bool) -> Clock {
        let rate = if drifts { [950, 1050, rng.u64(950..=1050)][rng.usize(..3)] } else { 1000 };
        let mut clock = Clock { origin: rng.u64(..1 << 50) * u64::from(rng.bool()), rate, wall_origin: 0 };
        clock.set_wall(rng);
        clock
    }

    /// Sets the time of day, to anything within some hours.
    pub(crate) fn set_wall(&mut self, rng: &mut Rng) {
        self.wall_origin = 1_800_000_000_000_000_000 + rng.i64(0..1 << 44);
    }

    pub(crate) fn instant(&self, now: Time) -> Instant {
        Instant(self.origin + now.as_nanos() as u64 * self.rate / 1000)
    }

    pub(crate) fn wall(&self, now: Time) -> Timestamp {
        Timestamp(self.wall_origin + now.as_nanos() as i64)
    }

    /// The first true time at which this clock shows `instant` or later.
    pub(crate) fn time_of(&self, instant: Instant) -> Time {
        Duration::from_nanos(instant.0.saturating_sub(self.origin).saturating_mul(1000).div_ceil(self.rate))
    }
}

/// What is going to happen, in order of time and then of planning.
pub(crate) struct Agenda<T> {
    now: Time,
    planned: u64,
    items: BTreeMap<(u64, u64), T>,
}

impl<T> Agenda<T> {
    pub(crate) fn new() -> Agenda<T> {
        Agenda { now: Time::ZERO, planned: 0, items: BTreeMap::new() }
    }

    pub(crate) fn now(&self) -> Time {
        self.now
    }

    pub(crate) fn at(&mut self, time: Time, item: T) {
        self.planned += 1;
        self.items.insert((time.max(self.now).as_nanos() as u64, self.planned), item);
    }

    pub(crate) fn after(&mut self, span: Duration, item: T) {
        self.at(self.now + span, item);
    }

    /// Moves time on to the next item, or to `limit` if that comes first.
    pub(crate) fn next(&mut self, limit: Time) -> Option<T> {
        let due = self.items.first_entry().filter(|first| Time::from_nanos(first.key().0) <= limit);
        self.now = due.as_ref().map_or(limit.max(self.now), |first| Time::from_nanos(first.key().0));
        due.map(|first| first.remove())
    }
}

//! Times that can be compared between processes, and roughly between machines.

use std::fmt;
use std::ops::{Add, Sub};

use rustix::time::{ClockId, clock_gettime};

pub(crate) const MILLISECOND: i64 = 1_000_000;
pub(crate) const SECOND: i64 = 1000 * MILLISECOND;

/// Nanoseconds since 1970. Differences are plain nanoseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Time(pub i64);

impl Time {
    /// Far enough from the ends of the range that adding a margin cannot overflow.
    pub(crate) const NEVER: Time = Time(i64::MAX / 2);

    pub(crate) fn from_seconds(seconds: f64) -> Time {
        Time(((seconds * SECOND as f64) as i64).clamp(0, Time::NEVER.0))
    }

    pub(crate) fn seconds(self) -> f64 {
        self.0 as f64 / SECOND as f64
    }
}

impl Add<i64> for Time {
    type Output = Time;
    fn add(self, nanoseconds: i64) -> Time {
        Time(self.0 + nanoseconds)
    }
}

impl Sub<i64> for Time {
    type Output = Time;
    fn sub(self, nanoseconds: i64) -> Time {
        Time(self.0 - nanoseconds)
    }
}

impl Sub for Time {
    type Output = i64;
    fn sub(self, earlier: Time) -> i64 {
        self.0 - earlier.0
    }
}

/// The time of day in UTC, as in the nodes' logs.
impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (seconds, micros) = (self.0 / SECOND % 86_400, self.0 % SECOND / 1000);
        write!(f, "{:02}:{:02}:{:02}.{micros:06}", seconds / 3600, seconds / 60 % 60, seconds % 60)
    }
}

/// The monotonic clock plus an offset, so that a step of the wall clock cannot reorder a record.
///
/// Virtual machines step theirs all the time, so processes whose times are compared exactly must share one offset.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    pub offset: i64,
}

impl Clock {
    pub(crate) fn from_wall_clock() -> Clock {
        Clock { offset: read(ClockId::Realtime) - read(ClockId::Monotonic) }
    }

    pub(crate) fn now(self) -> Time {
        read(ClockId::Monotonic) + self.offset
    }
}

fn read(clock: ClockId) -> Time {
    let time = clock_gettime(clock);
    Time(time.tv_sec * SECOND + time.tv_nsec)
}

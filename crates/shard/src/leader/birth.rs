//! When a client's call began.

use std::time::Duration;

use deputy_proto::Instant;

/// By the lease clock, in nanoseconds. That stands still through outages, so a call may have begun before its zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Birth(i128);

impl Birth {
    pub(super) fn of(age: Duration, now: Instant) -> Birth {
        Birth(i128::from(now.0) - age.as_nanos() as i128)
    }

    pub(super) fn age(self, now: Instant) -> Duration {
        Duration::from_nanos((i128::from(now.0) - self.0).clamp(0, u64::MAX.into()) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_that_are_older_than_the_clock_keep_their_ages() {
        let (now, ages) = (Instant(5), [9, 10].map(Duration::from_secs));
        assert_eq!(ages.map(|age| Birth::of(age, now).age(now)), ages);
    }
}

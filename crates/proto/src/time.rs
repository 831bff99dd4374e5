//! Time as a value. Cores are told the time; they never read a clock.

use std::ops::{Add, AddAssign};
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Nanoseconds on one node's monotonic clock, from any origin. Meaningless on another node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Instant(pub u64);

impl Instant {
    /// The time from `earlier` to this instant, or zero if it is not earlier.
    pub fn since(self, earlier: Instant) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }

    /// The time `span` earlier, or else the earliest that there is.
    #[must_use]
    pub fn before(self, span: Duration) -> Instant {
        Instant(self.0.saturating_sub(span.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

impl Add<Duration> for Instant {
    type Output = Instant;

    fn add(self, span: Duration) -> Instant {
        Instant(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, span: Duration) {
        *self = *self + span;
    }
}

/// Nanoseconds since 1970, as shown in a file's times. Nothing in the protocol depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Timestamp(pub i64);

impl Timestamp {
    /// The least difference between two times. Python compares them as floats, which can't tell nanoseconds apart.
    pub const STEP_NANOS: i64 = 1000;

    /// The first time that every program can tell from this one.
    #[must_use]
    pub fn next(self) -> Timestamp {
        Timestamp(self.0.saturating_add(Self::STEP_NANOS))
    }
}

// Eight bytes, little-endian. The codec would otherwise make a varint of it, which is longer and slower for dates of today.
impl Serialize for Timestamp {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.to_le_bytes().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Timestamp {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Timestamp, D::Error> {
        <[u8; 8]>::deserialize(deserializer).map(|bytes| Timestamp(i64::from_le_bytes(bytes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn every_time_takes_eight_bytes() {
        for nanos in [0, -1, i64::MAX, i64::MIN, 1_800_000_000_000_000_000] {
            assert_eq!(encode(&Timestamp(nanos)), nanos.to_le_bytes());
            assert_eq!(decode(&nanos.to_le_bytes()), Ok(Timestamp(nanos)));
        }
    }
}

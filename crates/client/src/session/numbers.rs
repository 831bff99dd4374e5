//! The inode numbers that a session may use, fetched well before they run out.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use deputy_proto::{Ino, Instant, RANGE_SIZE};

const MIN_RANGES: u32 = 2;
const MAX_RANGES: u32 = 64;
/// A client that is back for more sooner than this asks for twice as many, and otherwise for half.
const REFILL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Numbers {
    /// None is empty. They are in the order granted, in which the shard expects them to be used.
    ranges: VecDeque<Range<Ino>>,
    /// The sum of their lengths.
    left: u64,
    /// How many ranges were last asked for, and when.
    refill_ranges: u32,
    refilled_at: Instant,
}

impl Numbers {
    pub(super) fn add(&mut self, range: Range<Ino>) {
        if !range.is_empty() {
            self.left += range.end.0 - range.start.0;
            self.ranges.push_back(range);
        }
    }

    pub(super) fn peek(&self) -> Option<Ino> {
        self.ranges.front().map(|range| range.start)
    }

    pub(super) fn take(&mut self) -> Option<Ino> {
        let range = self.ranges.front_mut()?;
        let ino = range.start;
        (range.start, self.left) = (ino.next(), self.left - 1);
        self.ranges.pop_front_if(|range| range.is_empty());
        Some(ino)
    }

    /// Takes all that are left. No program has seen them.
    pub(super) fn take_unused(&mut self) -> Vec<Range<Ino>> {
        self.left = 0;
        self.ranges.drain(..).collect()
    }

    pub(super) fn is_low(&self) -> bool {
        self.left < u64::from(self.refill_ranges.max(MIN_RANGES)) * RANGE_SIZE / 2
    }

    /// Returns how many ranges to ask for.
    pub(super) fn begin_refill(&mut self, now: Instant) -> u32 {
        let is_soon = now.since(self.refilled_at) < REFILL_INTERVAL;
        let ranges = if is_soon { self.refill_ranges * 2 } else { self.refill_ranges / 2 };
        (self.refill_ranges, self.refilled_at) = (ranges.clamp(MIN_RANGES, MAX_RANGES), now);
        self.refill_ranges
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;

    #[test]
    fn each_number_is_used_or_returned_and_never_both() {
        let mut numbers = Numbers::default();
        [Ino(10)..Ino(11), Ino(7)..Ino(7), Ino(20)..Ino(23)].into_iter().for_each(|range| numbers.add(range));
        assert_eq!([numbers.take(), numbers.take()], [Some(Ino(10)), Some(Ino(20))]);
        assert_eq!(numbers.take_unused(), vec![Ino(21)..Ino(23)]);
        assert_eq!(numbers.take(), None);
    }

    #[test]
    fn refills_follow_the_rate_of_use() {
        let mut numbers = Numbers::default();
        assert_eq!([0, 100, 200, 9000].map(|millis| numbers.begin_refill(ms(millis))), [2, 4, 8, 4]);
    }
}

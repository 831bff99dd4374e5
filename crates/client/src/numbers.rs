//! The inode numbers that a session may use, fetched well before they run out.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use deputy_proto::{Ino, Instant, Query, RANGE_SIZE, ShardId};

use crate::Client;
use crate::waiting::{Step, Stop};

const MIN_RANGES: u32 = 2;
const MAX_RANGES: u32 = 64;
/// A client that is back for more sooner than this gets twice as many.
const HASTE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Numbers {
    /// In the order granted, which is the order in which the shard expects them.
    ranges: VecDeque<Range<Ino>>,
    left: u64,
    /// How many ranges were last asked for, and when.
    appetite: u32,
    asked_at: Instant,
}

impl Numbers {
    pub(crate) fn add(&mut self, range: Range<Ino>) {
        if !range.is_empty() {
            self.left += range.end.0 - range.start.0;
            self.ranges.push_back(range);
        }
    }

    /// The number that `take` returns next. There must be one left.
    pub(crate) fn peek(&self) -> Ino {
        self.ranges[0].start
    }

    /// There must be one left.
    pub(crate) fn take(&mut self) -> Ino {
        let range = self.ranges.front_mut().expect("checked by need_number");
        let ino = range.start;
        (range.start, self.left) = (ino.next(), self.left - 1);
        self.ranges.pop_front_if(|range| range.is_empty());
        ino
    }

    /// The numbers that no program has seen. None of them is used after this.
    pub(crate) fn surrender(&mut self) -> Vec<Range<Ino>> {
        self.left = 0;
        self.ranges.drain(..).collect()
    }
}

impl Client {
    /// Asks for more numbers if they are running low. Never waits.
    pub(crate) fn top_up_numbers(&mut self, shard: ShardId) {
        let (now, session) = (self.now.instant, self.session(shard));
        let is_low =
            session.numbers.left < u64::from(session.numbers.appetite.max(MIN_RANGES)) * RANGE_SIZE / 2;
        if is_low && session.link.is_attached() && !self.asks.values().any(|ask| ask.is_for_numbers(shard)) {
            let numbers = &mut self.session_mut(shard).numbers;
            let wanted =
                if now.since(numbers.asked_at) < HASTE { numbers.appetite * 2 } else { numbers.appetite / 2 };
            (numbers.appetite, numbers.asked_at) = (wanted.clamp(MIN_RANGES, MAX_RANGES), now);
            let ranges = numbers.appetite;
            self.ask(shard, None, Query::Numbers { ranges });
        }
    }

    pub(crate) fn need_number(&mut self, shard: ShardId) -> Step<()> {
        self.top_up_numbers(shard);
        if self.session(shard).numbers.left > 0 { Ok(()) } else { Err(Stop::Waiting) }
    }
}

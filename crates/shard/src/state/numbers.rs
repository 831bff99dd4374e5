//! Inode numbers: handed out in ranges, used in order, and never handed out again once shown.
//!
//! A range returns to the pool only on its holder's word that no program saw it. The ranges of a client
//! that dies are simply forgotten.

use std::collections::VecDeque;
use std::ops::Range;

use deputy_proto::{Ino, ShardId};
use serde::{Deserialize, Serialize};

use super::skip::Skip;
use crate::limits::Limits;

/// Each era skips this many numbers.
const NUMBERS_SKIPPED: u64 = 1 << 32;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Pool {
    fresh: Range<Ino>,
    returned: Vec<Range<Ino>>,
}

/// What is left of a session's grants, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ranges(VecDeque<Range<Ino>>);

impl Pool {
    pub(crate) fn new(shard: ShardId) -> Pool {
        let first = Ino::first_of(shard);
        Pool { fresh: first..Ino(first.0 | ((1 << 48) - 1)), returned: Vec::new() }
    }

    pub(crate) fn ranges(&self) -> impl Iterator<Item = Range<Ino>> {
        self.returned.iter().chain([&self.fresh]).cloned()
    }

    pub(crate) fn grant(&mut self, to: &mut Ranges, count: u64, limits: &Limits) -> Option<Range<Ino>> {
        if to.0.len() >= limits.number_grants_per_session {
            return None;
        }
        let range = self.returned.pop().or_else(|| self.take_fresh(count))?;
        to.0.push_back(range.clone());
        Some(range)
    }

    /// For an inode that the shard makes itself.
    pub(crate) fn take_one(&mut self) -> Option<Ino> {
        self.take_fresh(1).map(|range| range.start)
    }

    fn take_fresh(&mut self, count: u64) -> Option<Range<Ino>> {
        let end = Ino(self.fresh.start.0.checked_add(count).filter(|&end| end <= self.fresh.end.0)?);
        Some(std::mem::replace(&mut self.fresh.start, end)..end)
    }

    pub(crate) fn era_reached(&self) -> u64 {
        (self.fresh.start.0 - Ino::first_of(self.fresh.start.origin()).0) / NUMBERS_SKIPPED
    }

    pub(crate) fn skip(&mut self, skip: Skip) {
        self.returned.clear();
        let start = skip.of(NUMBERS_SKIPPED).saturating_add(self.fresh.start.0);
        self.fresh.start = Ino(start).min(self.fresh.end);
    }

    /// Takes back the tail of each of `granted` that the client says it never showed.
    pub(crate) fn reclaim(&mut self, granted: &Ranges, unused: &[Range<Ino>], limits: &Limits) {
        for left in &granted.0 {
            if let Some(tail) = unused.iter().find(|tail| tail.end == left.end && left.contains(&tail.start))
                && self.returned.len() < limits.returned_number_ranges
            {
                self.returned.push(tail.clone());
            }
        }
    }
}

impl Ranges {
    /// Uses up `ino`, and with it every number granted before it. False if it is not there to use.
    pub(crate) fn spend(&mut self, ino: Ino) -> bool {
        let Some(index) = self.0.iter().position(|range| range.contains(&ino)) else { return false };
        self.0.drain(..index);
        self.0[0].start = ino.next();
        true
    }

    pub(crate) fn to_vec(&self) -> Vec<Range<Ino>> {
        self.0.iter().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_unshown_tail_of_a_grant_is_handed_out_again() {
        let (mut pool, mut ranges, limits) = (Pool::new(ShardId(0)), Ranges::default(), Limits::default());
        assert_eq!(pool.grant(&mut ranges, 10, &limits), Some(Ino(2)..Ino(12)));
        assert!(ranges.spend(Ino(4)) && !ranges.spend(Ino(3)));
        pool.reclaim(&ranges, &[Ino(4)..Ino(12), Ino(7)..Ino(12)], &limits);
        let mut grant = || pool.grant(&mut Ranges::default(), 10, &limits);
        assert_eq!([grant(), grant()], [Some(Ino(7)..Ino(12)), Some(Ino(12)..Ino(22))]);
    }
}

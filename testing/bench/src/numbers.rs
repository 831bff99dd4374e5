//! Checks that no inode number is given out twice. Numbers come in runs, so this costs next to nothing.

use std::ops::Range;

use deputy_proto::Ino;

/// A client draws on one range for each shard, so a run that can grow is among its latest few.
const OPEN_RUNS: usize = 16;

/// The numbers that one client's new inodes got.
#[derive(Default)]
pub(crate) struct Numbers(Vec<Range<u64>>);

impl Numbers {
    pub(crate) fn record(&mut self, Ino(ino): Ino) {
        let latest = self.0.len().saturating_sub(OPEN_RUNS);
        match self.0[latest..].iter_mut().rev().find(|run| run.end == ino) {
            Some(run) => run.end += 1,
            None => self.0.push(ino..ino + 1),
        }
    }

    pub(crate) fn merge(&mut self, other: Numbers) {
        self.0.extend(other.0);
    }

    /// Some number that was recorded twice, if any was.
    pub(crate) fn repeated(mut self) -> Option<Ino> {
        self.0.sort_unstable_by_key(|run| run.start);
        self.0.windows(2).find(|pair| pair[1].start < pair[0].end).map(|pair| Ino(pair[1].start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn repeated(first: &[u64], second: &[u64]) -> Option<Ino> {
        let [mut first, second] = [first, second].map(|inos| {
            let mut numbers = Numbers::default();
            inos.iter().for_each(|&ino| numbers.record(Ino(ino)));
            numbers
        });
        first.merge(second);
        first.repeated()
    }

    #[test]
    fn finds_a_number_that_one_client_or_two_were_given_twice() {
        assert_eq!(repeated(&[1, 100, 2, 101, 3], &[4, 5, 99]), None);
        assert_eq!(repeated(&[1, 100, 2, 101, 3], &[7, 2]), Some(Ino(2)));
        assert_eq!(repeated(&[1, 2, 2], &[]), Some(Ino(2)));
    }
}

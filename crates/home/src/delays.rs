//! Which servers this home finds slow, by how long the beats on its trunks take.
//!
//! A trunk is compared with the home's others. So a slow home blames nobody, and nor does one whose whole network is overloaded.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::ServerId;

use crate::bulletins::Opinion;

/// A beat is slow if it takes this much more than twice the median.
const MARGIN: Duration = Duration::from_millis(20);
/// With a longer median the cluster is overloaded, and moves would add to that.
const LONGEST_MEDIAN: Duration = Duration::from_millis(40);
/// A slow beat adds one to a server's score, and any other takes away this much. So a few pauses make no server slow.
const FORGIVEN: u8 = 2;
/// A server is slow from this score on, until that is back at zero.
const SLOW_SCORE: u8 = 5;
const FEWEST_TRUNKS: usize = 3;

#[derive(Default)]
pub(crate) struct Delays(BTreeMap<ServerId, Delay>);

#[derive(Default)]
struct Delay {
    latest: Duration,
    score: u8,
    is_slow: bool,
}

impl Delays {
    pub(crate) fn on_beat(&mut self, server: ServerId, took: Duration) {
        self.0.entry(server).or_default().latest = took;
        let median = self.median();
        let Delay { score, is_slow, .. } = self.0.entry(server).or_default();
        *score = match took > 2 * median + MARGIN && median <= LONGEST_MEDIAN {
            true => (*score + 1).min(SLOW_SCORE),
            false => score.saturating_sub(FORGIVEN),
        };
        *is_slow = *score == SLOW_SCORE || *is_slow && *score > 0;
    }

    /// Of the trunks' latest beats. It is zero while there is none.
    pub(crate) fn median(&self) -> Duration {
        let mut all = Vec::from_iter(self.0.values().map(|it| it.latest));
        all.sort_unstable();
        all.get(all.len() / 2).copied().unwrap_or_default()
    }

    pub(crate) fn forget(&mut self, server: ServerId) {
        self.0.remove(&server);
    }

    /// That of the home on the server `own`.
    pub(crate) fn opinion(&self, own: ServerId) -> Opinion {
        let slow = self.0.iter().filter(|&(&server, delay)| delay.is_slow && server != own);
        (self.0.len() >= FEWEST_TRUNKS).then(|| slow.map(|(&server, _)| server).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rounds after which server 1 is found slow, if its beats and the others' take so many milliseconds.
    fn slow_rounds(millis: fn(u64) -> (u64, u64)) -> Vec<u64> {
        let mut delays = Delays::default();
        let is_slow = |&round: &u64| {
            let (its, others) = millis(round);
            for (server, took) in [(0, others), (2, others), (3, others), (1, its)] {
                delays.on_beat(ServerId(server), Duration::from_millis(took));
            }
            delays.opinion(ServerId(0)) == Some(vec![ServerId(1)])
        };
        (1..=12).filter(is_slow).collect()
    }

    #[test]
    fn a_server_is_slow_while_it_steadily_takes_far_longer_than_the_others() {
        assert_eq!(slow_rounds(|round| (if round <= 7 { 55 } else { 5 }, 5)), [5, 6, 7, 8, 9]);
        assert_eq!(slow_rounds(|round| (if round % 3 > 0 { 500 } else { 5 }, 5)), []);
        assert_eq!(slow_rounds(|_| (900, 100)), []);
        assert_eq!(slow_rounds(|_| (15, 0)), []);
    }
}

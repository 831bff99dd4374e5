//! A histogram of durations that is small when sparse, and adds up across threads and machines.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Durations are rounded up to this many significant bits, so by less than 2%.
const SIGNIFICANT_BITS: u32 = 7;

/// How often each number of microseconds was seen.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Latencies(BTreeMap<u64, u64>);

impl Latencies {
    pub(crate) fn record(&mut self, span: Duration) {
        let micros = span.as_nanos().div_ceil(1000) as u64;
        let dropped_bits = (u64::BITS - micros.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.0.entry(micros.next_multiple_of(1 << dropped_bits)).or_default() += 1;
    }

    pub(crate) fn merge(&mut self, other: &Latencies) {
        for (&micros, count) in &other.0 {
            *self.0.entry(micros).or_default() += count;
        }
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// The least duration that `share` of the samples stayed within. `None` if there are none.
    pub(crate) fn quantile_ms(&self, share: f64) -> Option<f64> {
        let rank = (self.count() as f64 * share).ceil() as u64;
        let mut seen = 0;
        self.0.iter().find_map(|(&micros, count)| {
            seen += count;
            (seen >= rank).then_some(micros as f64 / 1000.0)
        })
    }

    pub(crate) fn max_ms(&self) -> Option<f64> {
        self.quantile_ms(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_of_merged_halves_are_never_flattering() {
        let (mut odd, mut even) = (Latencies::default(), Latencies::default());
        for ms in 1..=1000 {
            if ms % 2 == 1 { &mut odd } else { &mut even }.record(Duration::from_millis(ms));
        }
        odd.merge(&even);
        assert_eq!(odd.count(), 1000);
        for (share, exact) in [(0.5, 500.0), (0.99, 990.0), (1.0, 1000.0)] {
            assert!((exact..exact * 1.02).contains(&odd.quantile_ms(share).unwrap()), "{share}");
        }
        assert_eq!(Latencies::default().max_ms(), None);
    }
}

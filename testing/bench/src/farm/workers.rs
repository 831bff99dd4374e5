//! How far each worker has come, and what the slowest have waited for.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::rounding::ratio;
use crate::waits::{self, Wait, Waited};

/// So many of the slowest workers are named.
const NAMED: usize = 8;

/// What one worker did between its start and the end of its last sync.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Stint {
    pub(super) worker: u64,
    pub(super) lasted: Duration,
    pub(super) changes: u64,
    pub(super) jobs: u64,
    pub(super) waited: Waited,
}

impl Stint {
    fn rate(&self) -> f64 {
        ratio(self.changes as f64, self.lasted.as_secs_f64())
    }
}

/// The spread of the workers' rates, and how all workers, the slowest tenth and the very slowest spent their time.
pub(super) fn figures(stints: &[Stint]) -> Value {
    let mut stints: Vec<_> = stints.iter().collect();
    stints.sort_by(|one, other| one.rate().total_cmp(&other.rate()));
    let rate = |percent: usize| {
        stints.get(stints.len().saturating_sub(1) * percent / 100).map(|it| it.rate().round() as u64)
    };
    let named = stints.iter().take(NAMED).map(|it| {
        let waiting = percent_waiting(&[it]);
        json!({"worker": it.worker, "changes": it.changes, "jobs": it.jobs, "percent_waiting": waiting})
    });
    json!({
        "changes_per_s":
            {"least": rate(0), "p1": rate(1), "p10": rate(10), "p50": rate(50), "p90": rate(90), "most": rate(100)},
        "percent_waiting": percent_waiting(&stints),
        "slowest_tenth_percent_waiting": percent_waiting(&stints[..stints.len().div_ceil(10)]),
        "slowest": named.collect::<Vec<_>>(),
    })
}

fn percent_waiting(stints: &[&Stint]) -> BTreeMap<Wait, f64> {
    let lasted: Duration = stints.iter().map(|it| it.lasted).sum();
    let percent = |total: Duration| ratio(100.0 * total.as_secs_f64(), lasted.as_secs_f64());
    let waited = waits::total(stints.iter().map(|it| &it.waited));
    waited.into_iter().map(|(wait, total)| (wait, percent(total))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_worker_is_named_with_what_it_waited_for() {
        let stint = |worker: u64| Stint {
            worker,
            lasted: Duration::from_secs(10),
            changes: 1000 * (11 - worker),
            jobs: 0,
            waited: [(Wait::SharedName, Duration::from_millis(500 * worker))].into(),
        };
        let figures = figures(&(1..=10).map(stint).collect::<Vec<_>>());
        assert_eq!(figures["changes_per_s"]["least"], 100);
        assert_eq!(figures["changes_per_s"]["most"], 1000);
        assert_eq!(figures["slowest"][0]["worker"], 10);
        assert_eq!(figures["slowest_tenth_percent_waiting"], json!({"shared_name": 50.0}));
        assert_eq!(figures["percent_waiting"], json!({"shared_name": 27.5}));
    }
}

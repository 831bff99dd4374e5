//! Waiting for a store that is away, without hammering it or flooding the log.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use deputy_store::StoreError;
use parking_lot::Mutex;

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// An operator should hear of an upload or a fetch that has met a failure and lasted so long, and of any that lasts far longer.
const FAILING_TOO_LONG: Duration = Duration::from_secs(3);
const WAITING_TOO_LONG: Duration = Duration::from_secs(20);

/// It doubles with each of the `failures` before. Up to half is left to chance, so that a farm does not come back in step.
fn pause(failures: u32) -> Duration {
    let longest = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(failures)).min(LONGEST_PAUSE);
    longest.mul_f64(1.0 - fastrand::f64() / 2.0)
}

/// Shared by all who wait.
#[derive(Default)]
pub(crate) struct Outage {
    warned_at: Mutex<Option<Instant>>,
    /// When each began, and its latest failure. Oldest first.
    waits: Mutex<BTreeMap<u64, (Instant, Option<StoreError>)>>,
}

impl Outage {
    pub(crate) fn begin_wait(&self) -> Wait<'_> {
        let mut waits = self.waits.lock();
        let number = waits.last_key_value().map_or(0, |(last, _)| last + 1);
        waits.insert(number, (Instant::now(), None));
        Wait { outage: self, number, failures: 0 }
    }

    pub(crate) fn trouble(&self) -> Option<String> {
        let waits = self.waits.lock();
        let mut long = waits.values().take_while(|(began, _)| began.elapsed() >= FAILING_TOO_LONG).peekable();
        let is_silent = long.peek()?.0.elapsed() >= WAITING_TOO_LONG;
        long.find_map(|(_, failure)| failure.as_ref().map(StoreError::to_string))
            .or_else(|| is_silent.then(|| format!("it has had no answer for over {WAITING_TOO_LONG:?}")))
    }

    fn warn(&self, error: &StoreError) {
        let mut last = self.warned_at.lock();
        if last.is_none_or(|last| last.elapsed() >= WARNING_INTERVAL) {
            *last = Some(Instant::now());
            tracing::warn!(%error, "waiting for the object store");
        }
    }
}

/// One upload or fetch, through all its tries.
pub(crate) struct Wait<'a> {
    outage: &'a Outage,
    number: u64,
    failures: u32,
}

impl Wait<'_> {
    /// Reports `error`, and sleeps for longer the more failures came before it.
    pub(crate) async fn pause_after(&mut self, error: StoreError) {
        self.outage.warn(&error);
        self.outage.waits.lock().entry(self.number).and_modify(|(_, failure)| *failure = Some(error));
        let pause = pause(self.failures);
        self.failures = self.failures.saturating_add(1);
        tokio::time::sleep(pause).await;
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.outage.waits.lock().remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn pauses_double_up_to_a_limit_and_differ_among_those_who_wait() {
        for (failures, longest) in [(0, FIRST_PAUSE), (3, 8 * FIRST_PAUSE), (u32::MAX, LONGEST_PAUSE)] {
            let pauses = BTreeSet::from_iter((0..100).map(|_| pause(failures)));
            assert!(pauses.len() > 50 && pauses.iter().all(|it| (longest / 2..=longest).contains(it)));
        }
    }
}

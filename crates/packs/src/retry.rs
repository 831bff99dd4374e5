//! Waiting for a store that is away, without hammering it or flooding the log, and finding out why it is.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::store::Objects;
use crate::{StoreError, tester};

const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// A store that does not get through a trial in this time is in trouble.
const TRIAL_PATIENCE: Duration = Duration::from_secs(10);
/// The least pause after a trial that has passed.
const TRIAL_INTERVAL: Duration = Duration::from_secs(3);
/// Any store fails a request now and then.
const FAILURES_BY_CHANCE: u32 = 2;

/// It doubles with each of the `failures` before. Up to half is left to chance, so that a farm does not come back in step.
fn pause(failures: u32) -> Duration {
    let longest = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(failures)).min(LONGEST_PAUSE);
    longest.mul_f64(1.0 - fastrand::f64() / 2.0)
}

/// Shared by all who wait.
#[derive(Default)]
pub(crate) struct Outage {
    warned_at: Mutex<Option<Instant>>,
    suspicion: Notify,
    trouble: Mutex<Option<StoreError>>,
}

impl Outage {
    /// Reports `error`, and sleeps for longer the more `failures` came before it.
    pub(crate) async fn wait(&self, failures: u32, error: &StoreError) {
        self.warn(error);
        if failures >= FAILURES_BY_CHANCE {
            self.suspect();
        }
        sleep(pause(failures)).await;
    }

    pub(crate) fn suspect(&self) {
        self.suspicion.notify_one();
    }

    pub(crate) fn trouble(&self) -> Option<StoreError> {
        self.trouble.lock().clone()
    }

    /// Tries the store out now and after each suspicion, until it passes. Meanwhile there is [`trouble`](Self::trouble).
    pub(crate) async fn watch(&self, objects: &Arc<Objects>) {
        loop {
            let mut failures = 0;
            loop {
                let error = match timeout(TRIAL_PATIENCE, tester::try_out(objects)).await {
                    Ok(Ok(())) => break,
                    Ok(Err(error)) => error,
                    Err(_) => {
                        failures = failures.max(FAILURES_BY_CHANCE);
                        objects.error("it does not answer")
                    }
                };
                if failures >= FAILURES_BY_CHANCE {
                    self.warn(&error);
                    *self.trouble.lock() = Some(error);
                }
                sleep(pause(failures)).await;
                failures = failures.saturating_add(1);
            }
            *self.trouble.lock() = None;
            sleep(TRIAL_INTERVAL).await;
            self.suspicion.notified().await;
        }
    }

    fn warn(&self, error: &StoreError) {
        let mut last = self.warned_at.lock();
        if last.is_none_or(|last| last.elapsed() >= WARNING_INTERVAL) {
            *last = Some(Instant::now());
            tracing::warn!(%error, "waiting for the object store");
        }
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

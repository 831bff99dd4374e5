//! Waiting for a store that is away, without hammering it or flooding the log, and finding out why it is.

use std::collections::BTreeMap;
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
/// An operator should hear of an upload or a fetch that has met a failure and lasted so long, and of any that lasts far longer.
const FAILING_TOO_LONG: Duration = Duration::from_secs(3);
const WAITING_TOO_LONG: Duration = Duration::from_secs(20);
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
<<<<<<< main
pub(crate) struct Outage {
    warned_at: Mutex<Option<Instant>>,
    /// When each began, and its latest failure. Oldest first.
    waits: Mutex<BTreeMap<u64, (Instant, Option<StoreError>)>>,
}
||||||| base
pub(crate) struct Outage(Mutex<Option<Instant>>);
=======
pub(crate) struct Outage {
    warned_at: Mutex<Option<Instant>>,
    suspicion: Notify,
    trouble: Mutex<Option<StoreError>>,
}
>>>>>>> shelf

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
        let pause = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(self.failures)).min(LONGEST_PAUSE);
        self.failures = self.failures.saturating_add(1);
        tokio::time::sleep(pause).await;
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.outage.waits.lock().remove(&self.number);
    }
}

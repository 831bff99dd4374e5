//! Waiting for a store that is away, without hammering it or flooding the log.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::StoreError;

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// When the store's failure was last logged. Shared by all who wait.
#[derive(Default)]
pub(crate) struct Outage(Mutex<Option<Instant>>);

impl Outage {
    /// Reports `error`, and sleeps for longer the more `failures` came before it.
    pub(crate) async fn wait(&self, failures: u32, error: &StoreError) {
        self.warn(error);
        tokio::time::sleep(FIRST_PAUSE.saturating_mul(2u32.saturating_pow(failures)).min(LONGEST_PAUSE))
            .await;
    }

    fn warn(&self, error: &StoreError) {
        let mut last = self.0.lock();
        if last.is_none_or(|last| last.elapsed() >= WARNING_INTERVAL) {
            *last = Some(Instant::now());
            tracing::warn!(%error, "waiting for the object store");
        }
    }
}

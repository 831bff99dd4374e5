//! Telling a pack that is lost from one whose try a service has yet to list.
//!
//! A reader finds a later try only by a listing. Its writer has waited for its own listing to show it, but the reader may be served by
//! another node of the service. So a reader that has missed a pack writes a *tracer*, a tiny object, and waits until that is listed.
//! A listing which shows that has had longer for all that was written before.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use deputy_proto::PackId;
use tokio::time::{sleep, sleep_until, timeout};

use crate::StoreError;
use crate::backend::{LISTING_INTERVAL, MAX_LISTING_LAG, SCRATCH};
use crate::key::NewKey;
use crate::read_back::ReadBack;
use crate::store::Objects;

/// Keys need not be listed in the order in which they were written, so a pack gets this long in any case.
const MIN_PATIENCE: Duration = Duration::from_secs(5);
/// Listings that are behind by more are taken to have lost the tracer. It is also how long a miss is remembered.
const MAX_PATIENCE: Duration = Duration::from_secs(300);

impl Objects {
    /// Returns once listings should show each try of `pack` that had been confirmed before this call. A pack may have thousands
    /// of files, so the fixed waits count from its first miss.
    pub async fn await_listings(self: Arc<Objects>, pack: PackId) {
        let now = Instant::now();
        let missed_at = {
            let mut misses = self.verdicts.misses.lock();
            let first = misses.get(&pack).copied().filter(|at| at.elapsed() < MAX_PATIENCE).unwrap_or(now);
            misses.put(pack, first);
            first
        };
        // A store that is full takes no tracer.
        let is_traced = timeout(MAX_PATIENCE, self.trace(now)).await.unwrap_or(false);
        sleep_until((missed_at + if is_traced { MIN_PATIENCE } else { MAX_LISTING_LAG }).into()).await;
    }

    /// Whether a tracer that was written `after` that time has been listed. There is one at a time, and all who wait share it.
    async fn trace(self: &Arc<Objects>, after: Instant) -> bool {
        let mut latest = self.verdicts.tracer.lock().await;
        loop {
            if let Some((_, is_listed)) = latest.filter(|&(began, _)| began >= after) {
                return is_listed;
            }
            let (began, new) = (Instant::now(), NewKey::later(SCRATCH, &[]));
            let key = new.key();
            let outcome = self.follow(new).await;
            self.discard(key);
            if outcome != Ok(false) {
                *latest = Some((began, outcome.is_ok()));
            }
        }
    }

    /// Returns false if the collector has deleted it before it was listed.
    async fn follow(&self, new: NewKey) -> Result<bool, StoreError> {
        let key = new.key();
        self.write(new, vec![Bytes::from_static(b"tracer")], ReadBack::Samples)
            .await
            .map_err(|error| self.error(error))?;
        while !self.objects_beginning(key.pack.shard, &key.name(), 1).await?.contains(&key) {
            sleep(LISTING_INTERVAL).await;
            if self.get(key, 0..1).await?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

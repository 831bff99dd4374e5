//! Spreading the mounts' looks for the stamp over the whole bucket.
//!
//! Each upload is followed by such a look, and all stamps have one prefix, which a service may keep on one node. So a server with
//! many mounts follows each stamp with an [`Echo`] among the packs of some shard. A bucket that has the echo is no older than the stamp.
//! An echo proves nothing by its absence, since it is soon deleted. The mount then looks for the stamp itself.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deputy_proto::{Echo, PackId, ShardId, Stamp};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Store;
use crate::backend::{DISCARD_PATIENCE, SCRATCH};
use crate::bucket::{Bucket, StampLook};
use crate::key::{Key, NewKey, nonce};
use crate::read_back::ReadBack;
use crate::store::Objects;

/// Mounts hear of a stamp at most this much later for its echo.
const WRITE_PATIENCE: Duration = Duration::from_millis(200);
/// One slow node of a service must not hold up the uploads to all others.
const READ_PATIENCE: Duration = Duration::from_millis(500);
/// A mount may be late to hear of the newer ones.
const KEPT: usize = 4;

fn new_echo(shards: u16) -> Echo {
    Echo { shard: ShardId((nonce() % u64::from(shards)) as u16), nonce: nonce() }
}

/// No session has the number 0, so the collector deletes those that are left.
fn new_key(Echo { shard, nonce }: Echo) -> NewKey {
    NewKey::with_nonce(PackId { shard, ..SCRATCH }, nonce)
}

/// A server's side.
pub struct Echoes(watch::Sender<Option<Stamp>>);

impl Echoes {
    /// It writes among the packs of the first so many `shards`, and calls `announce` in the order of the stamps.
    pub fn start(
        store: &Store,
        shards: u16,
        announce: impl Fn(Stamp, Option<Echo>) + Send + 'static,
    ) -> Echoes {
        let ((stamps, mut latest), objects) = (watch::channel(None), store.objects.clone());
        store.runtime().spawn(async move {
            let mut written = VecDeque::new();
            while latest.changed().await.is_ok() {
                let Some(stamp) = *latest.borrow_and_update() else { continue };
                let echo = new_echo(shards);
                let mut write = tokio::spawn(write(objects.clone(), stamp, echo));
                let is_written = matches!(timeout(WRITE_PATIENCE, &mut write).await, Ok(Ok(true)));
                announce(stamp, is_written.then_some(echo));
                written.push_back(new_key(echo).key());
                written.drain(..written.len().saturating_sub(KEPT)).for_each(|key| objects.discard(key));
            }
        });
        Echoes(stamps)
    }

    /// The store must have confirmed `stamp`.
    pub fn follow(&self, stamp: Stamp) {
        self.0.send_replace(Some(stamp));
    }
}

/// Like any write, it succeeds only if the stamp is there afterwards.
async fn write(objects: Arc<Objects>, stamp: Stamp, echo: Echo) -> bool {
    let write = objects.write(new_key(echo), vec![Bytes::from_static(b"\n")], ReadBack::Samples);
    matches!(timeout(DISCARD_PATIENCE, write).await, Ok(Ok(_)))
        // A server's own writes look only for its marks, which a copy from before a cold start has too.
        && (matches!(stamp, Stamp::Marks(_)) || objects.in_time(objects.has_stamp(stamp)).await == Ok(Ok(true)))
}

impl Objects {
    /// `None` if the stamp itself must be looked for.
    pub(crate) async fn look_for_echo(&self, bucket: &Bucket) -> Option<StampLook> {
        let key = (*self.expected.echo.lock())?;
        let look =
            async || timeout(READ_PATIENCE, bucket.get(key, 0..1)).await.ok()?.ok().map(|it| it.is_some());
        let is_found = look().await;
        if is_found == Some(true) {
            return Some(StampLook::Found);
        }
        self.expected.echo.lock().take_if(|it| *it == key);
        is_found?;
        // One that has been deleted stays away. So if it is there after all, the first request went to another bucket.
        if look().await == Some(true) {
            self.doubt_address();
        }
        *self.expected.found_at.lock() = None;
        Some(StampLook::Failed)
    }
}

impl Store {
    /// Writes one echo of `stamp`, among the packs of the first so many `shards`, and leaves it to the collector. Blocks.
    pub fn write_echo(&self, stamp: Stamp, shards: u16) -> Option<Echo> {
        let echo = new_echo(shards);
        self.runtime().block_on(write(self.objects.clone(), stamp, echo)).then_some(echo)
    }

    /// Like [`expect_stamp`](Store::expect_stamp), for a stamp that has an `echo`.
    pub fn expect_echo(&self, stamp: Stamp, echo: Echo) {
        self.expect(Some(stamp), Some(new_key(echo).key()));
    }

    pub(crate) fn expect(&self, stamp: Option<Stamp>, echo: Option<Key>) {
        let mut expected = self.objects.expected.stamp.lock();
        (*expected, *self.objects.expected.echo.lock()) = (stamp, echo);
    }
}

//! Finding out whether the store would take a pack, by writing an object of the same size and reading it back in the same way.

use std::time::{Duration, Instant};

use bytes::Bytes;
use deputy_proto::{PackId, Seq, ServerId, SessionId, ShardId};

use crate::Store;
use crate::format::Layout;
use crate::key::nonce;
use crate::read_back::ReadBack;

/// Larger than packs normally are. A client that claims to be uploading more can't make a server write more.
const MAX_TEST_BYTES: u32 = 16 << 20;
/// Longer than a leader pauses between tests, even while they hang.
const LONGEST_PAUSE: Duration = Duration::from_secs(3);

pub struct StoreTester {
    store: Store,
    /// No session has the number 0, so the collector deletes whatever a test leaves behind.
    name: PackId,
}

impl StoreTester {
    pub fn new(store: Store, shard: ShardId, server: ServerId) -> StoreTester {
        StoreTester { store, name: PackId { shard, session: SessionId(0), batch: Seq(server.0.into()) } }
    }

    /// Tries once, in the background, and tells `done` whether it worked.
    pub fn test(&self, bytes: u32, done: impl FnOnce(bool) + Send + 'static) {
        let (objects, name, mut keys) = (self.store.objects.clone(), self.name, Vec::new());
        *objects.tested_at.lock() = Some(Instant::now());
        self.store.runtime().spawn(async move {
            let filler = filler(bytes.min(MAX_TEST_BYTES));
            let write = objects.upload_garbage(name, filler, ReadBack::Samples, &mut keys);
            done(objects.in_time(write).await.is_ok_and(|written| written.is_ok()));
            let _ = objects.in_time(objects.delete_keys(&keys)).await;
        });
    }
}

impl Store {
    /// A leader keeps testing it while a recall waits for a slow upload.
    pub fn is_being_tested(&self) -> bool {
        self.objects.tested_at.lock().is_some_and(|at| at.elapsed() < LONGEST_PAUSE)
    }
}

/// As long as a pack of so many `bytes` is in the store. A store that compresses, or keeps equal blocks once, needs room for all of it.
pub(crate) fn filler(bytes: u32) -> Bytes {
    let (words, seed) = (Layout::whole(bytes).object_bytes().div_ceil(8), nonce());
    let word =
        |number: u64| xxhash_rust::xxh3::xxh3_64(&seed.wrapping_add(number).to_le_bytes()).to_le_bytes();
    Vec::from_iter((0..words).map(word)).into_flattened().into()
}

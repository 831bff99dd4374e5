//! One cluster's part of a directory or bucket, and the threads that wait for it.

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use bytes::Bytes;
use deputy_cluster::Cluster;
use deputy_net::{Credentials, Role};
use deputy_proto::{PackId, PackStamp, ShardId, Stamp};
use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::access;
use crate::backend::{
    DISCARD_PATIENCE, LISTING_INTERVAL, Location, MARKS, MAX_LISTING_LAG, Slice, is_needed_by_files,
};
use crate::bucket::{Bucket, StampLook};
use crate::directory::Directory;
use crate::format::ChecksumSeed;
use crate::http::PATIENCE;
use crate::key::{Key, NewKey};
use crate::listing::Listing;
use crate::notary::Notary;
use crate::read_back::ReadBack;
use crate::verdicts::Verdicts;

/// They compute checksums and TLS. Waiting for files is done on other threads.
const MAX_WORKER_THREADS: usize = 4;
const MAX_FILE_THREADS: usize = 128;
/// A thread keeps the memory that it has read packs into until it ends. They take calls in turn, so as many live on
/// as there are calls in this time.
const IDLE_THREAD_LIFE: Duration = Duration::from_millis(500);
const SCARCE_THREAD_PAUSE: Duration = Duration::from_millis(1);
/// A mount's start waits no longer for a store that may be away.
const RIGHTS_PATIENCE: Duration = Duration::from_secs(2);
/// No collector is quick enough to delete so many objects in a row, each between its write and its read.
const GARBAGE_ATTEMPTS: u32 = 3;

/// For a stamp whose own object has gone, which takes a listing to check.
const STAMP_INTERVAL: Duration = Duration::from_secs(2);

/// The store cannot be used just now, or not at all with these settings.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("object store {store}: {why}")]
pub struct StoreError {
    store: Arc<str>,
    why: Arc<str>,
}

impl StoreError {
    fn new(store: impl Display, why: impl Display) -> StoreError {
        StoreError { store: store.to_string().into(), why: why.to_string().into() }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreSize {
    pub objects: u64,
    pub bytes: u64,
}

/// The store, and the threads that wait for it. Clones share both; the last one abandons what is in flight.
#[derive(Clone)]
pub struct Store {
    pub objects: Arc<Objects>,
    threads: Arc<Threads>,
}

impl Store {
    /// For the node with these `credentials`. It checks the settings, but does not touch the store.
    pub fn open_as(cluster: &Cluster, credentials: &Credentials) -> Result<Store, StoreError> {
        Store::new(cluster, Some(credentials.clone()))
    }

    /// For a tool that only looks on. It can neither read nor write a signed pack, and takes any marks for a server's.
    pub fn open(cluster: &Cluster) -> Result<Store, StoreError> {
        Store::new(cluster, None)
    }

    fn new(cluster: &Cluster, credentials: Option<Credentials>) -> Result<Store, StoreError> {
        let id = cluster.id.to_string();
        let (name, backend) = match cluster.resolved_store() {
            deputy_cluster::Store::Directory { path } => {
                let path = path
                    .canonicalize()
                    .or_else(|_| std::path::absolute(&path))
                    .map_err(|error| StoreError::new(path.display(), error))?;
                let is_servers = credentials.as_ref().is_some_and(|it| matches!(it.role(), Role::Server(_)));
                (
                    path.display().to_string(),
                    Backend::Directory(Arc::new(Directory::new(path.join(&id), is_servers))),
                )
            }
            deputy_cluster::Store::S3 { endpoint, region, bucket } => {
                let name = format!("{}/{bucket}", endpoint.as_deref().unwrap_or("s3:/"));
                let bucket = access::configure(cluster, endpoint, region, bucket)
                    .and_then(|service| Bucket::new(service, &id))
                    .map_err(|error| StoreError::new(&name, error))?;
                (name, Backend::Bucket(bucket))
            }
        };
        let threads = Threads::start().map_err(|error| StoreError::new(&name, error))?;
        Ok(Store {
            objects: Arc::new(Objects {
                backend,
                verdicts: Verdicts::default(),
                name,
                cluster: id,
                credentials,
                has_stored_contents: false.into(),
                expected: ExpectedStamp::default(),
                tested_at: None.into(),
            }),
            threads: Arc::new(threads),
        })
    }

    /// Marks the store as this cluster's. For whoever makes the cluster to call, and nobody later.
    pub fn create(&self) -> Result<(), StoreError> {
        self.objects.name_in_error(match &self.objects.backend {
            Backend::Directory(directory) => directory.create(),
            Backend::Bucket(bucket) => self.runtime().block_on(bucket.create()),
        })
    }

    /// Lets servers use a directory where it is now, though that be on overlayfs or FUSE. It fails if the store is away.
    pub fn allow_file_system(&self) -> Result<(), StoreError> {
        let Backend::Directory(directory) = &self.objects.backend else { return Ok(()) };
        self.objects.name_in_error(directory.allow_file_system())
    }

    /// Whether the store answers, and is this cluster's. Blocks.
    pub fn probe(&self) -> Result<(), StoreError> {
        self.runtime().block_on(self.objects.in_time(self.objects.probe()))?
    }

    /// Fails only if an S3 service says that this node may not read or list, and not if it is away or full. Blocks briefly.
    pub fn check_rights(&self) -> Result<(), StoreError> {
        let Backend::Bucket(bucket) = &self.objects.backend else { return Ok(()) };
        let check = async { tokio::time::timeout(RIGHTS_PATIENCE, bucket.check_rights()).await };
        self.objects.name_in_error(self.runtime().block_on(check).unwrap_or(Ok(())))
    }

    /// Whether any client of this cluster has a pack in the store. Blocks.
    pub fn has_packs(&self) -> Result<bool, StoreError> {
        self.runtime().block_on(self.objects.in_time(self.objects.has_packs()))?
    }

    /// Whether this server has written any file's bytes since it opened the store.
    pub fn has_stored_contents(&self) -> bool {
        self.objects.has_stored_contents.load(Relaxed)
    }

    /// Whether its address has lately led to another bucket.
    pub fn is_doubted(&self) -> bool {
        self.objects.is_address_doubted()
    }

    /// What the packs of a cluster with this many shards take up, garbage included. Lists them all, and blocks.
    pub fn size(&self, shards: u16) -> Result<StoreSize, StoreError> {
        let mut size = StoreSize::default();
        for shard in (0..shards).map(ShardId).chain([PackId::SHARED]) {
            let packs = self.runtime().block_on(self.objects.in_time(self.objects.list(shard)))??.objects;
            size.objects += packs.len() as u64;
            size.bytes += packs.iter().map(|(_, bytes)| bytes).sum::<u64>();
        }
        Ok(size)
    }

    pub fn runtime(&self) -> &Runtime {
        self.threads.0.as_ref().expect("taken only on drop")
    }
}

struct Threads(Option<Runtime>);

impl Threads {
    fn start() -> io::Result<Threads> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = Builder::new_multi_thread()
            .thread_name("store")
            .worker_threads(cores.min(MAX_WORKER_THREADS))
            .max_blocking_threads(MAX_FILE_THREADS)
            .thread_keep_alive(IDLE_THREAD_LIFE)
            .enable_all()
            .build()?;
        runtime.spawn_blocking(|| keep_a_thread(None));
        Ok(Threads(Some(runtime)))
    }
}

/// `spawn_blocking` panics if it can start no thread, as at a cgroup's limit, unless its pool has one. So this work never ends, but keeps
/// going to the back of the queue. If it finds itself on the `last` thread again and no other can be started, work may be waiting for that.
/// It hurries only then, since each of its turns wakes an idle thread and so keeps that alive.
fn keep_a_thread(last: Option<ThreadId>) {
    let thread = Some(std::thread::current().id());
    let is_scarce = thread == last && std::thread::Builder::new().spawn(|| ()).map(|it| it.join()).is_err();
    std::thread::sleep(if is_scarce { SCARCE_THREAD_PAUSE } else { IDLE_THREAD_LIFE * 4 / 5 });
    tokio::task::spawn_blocking(move || keep_a_thread(thread));
}

impl Drop for Threads {
    // A plain drop would wait for a stalled store, and panic if it came from one of these threads.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Single attempts at the store's operations.
pub struct Objects {
    backend: Backend,
    pub verdicts: Verdicts,
    name: String,
    pub cluster: String,
    credentials: Option<Credentials>,
    has_stored_contents: AtomicBool,
    pub(crate) expected: ExpectedStamp,
    /// When a [tester](crate::StoreTester) last began a write.
    pub(crate) tested_at: Mutex<Option<Instant>>,
}

#[derive(Default)]
pub(crate) struct ExpectedStamp {
    pub stamp: Mutex<Option<Stamp>>,
    /// When the latest look began, if it found the stamp.
    pub found_at: Mutex<Option<Instant>>,
    /// That of the stamp, unless a look has missed it.
    pub(crate) echo: Mutex<Option<Key>>,
    /// The last whose own object a write has missed.
    pub(crate) missed: Mutex<Option<Key>>,
    /// Whoever has it looks for the stamp by a listing.
    pub(crate) turn: tokio::sync::Mutex<()>,
    /// Of the last such look to end: when it began, and what it found.
    pub(crate) listed: Mutex<Option<(Instant, Result<bool, StoreError>)>>,
}

enum Backend {
    Directory(Arc<Directory>),
    Bucket(Bucket),
}

impl Objects {
    pub fn checksum_seed(&self, key: Key) -> ChecksumSeed<'_> {
        ChecksumSeed::new(&self.cluster, key).with_notary(self.notary(key))
    }

    pub(crate) fn notary(&self, key: Key) -> Option<Notary<'_>> {
        self.credentials.as_ref().map(|credentials| Notary { credentials, cluster: &self.cluster, key })
    }

    pub async fn probe(&self) -> Result<(), StoreError> {
        self.name_in_error(match &self.backend {
            Backend::Directory(directory) => in_thread(directory, |it| it.open().map(drop)).await,
            Backend::Bucket(bucket) => bucket.probe().await,
        })?;
        self.check_stamp(Duration::ZERO).await
    }

    /// On success the object is durable, and may take the place of a good copy. On failure it may be there all the same, now or later,
    /// and for any length of time.
    pub async fn put(&self, new: NewKey, parts: Vec<Bytes>) -> Result<Key, StoreError> {
        let key = new.key();
        self.name_in_error(self.write(new, parts, ReadBack::Whole).await)?;
        self.has_stored_contents.fetch_or(is_needed_by_files(key.pack), Relaxed);
        self.wait_until_listed(key, MAX_LISTING_LAG).await.map(|()| key)
    }

    /// Unlike a directory, that has late listings, and rights and limits for each user.
    pub fn is_service(&self) -> bool {
        matches!(self.backend, Backend::Bucket(_))
    }

    /// Readers find a later try only by a listing, which may lag. It may also have been collected already.
    async fn wait_until_listed(&self, key: Key, patience: Duration) -> Result<(), StoreError> {
        if !key.is_later() || !self.is_service() {
            return Ok(());
        }
        let began = Instant::now();
        while !self.later_tries(key.pack).await?.contains(&key) && self.get(key, 0..1).await?.is_some() {
            if began.elapsed() >= patience {
                return Err(self.error(format!("it does not list {key}")));
            }
            tokio::time::sleep(LISTING_INTERVAL).await;
        }
        Ok(())
    }

    /// Like `put`, with a cheaper check, for an object that takes the place of no other.
    pub async fn upload(&self, new: NewKey, parts: Vec<Bytes>) -> Result<Location, StoreError> {
        let key = new.key();
        let location = self.name_in_error(self.write(new, parts, ReadBack::Samples).await)?;
        // Another try would be listed no sooner.
        self.wait_until_listed(key, Duration::MAX).await.map(|()| location)
    }

    pub(crate) async fn write(
        &self,
        new: NewKey,
        parts: Vec<Bytes>,
        read_back: ReadBack,
    ) -> io::Result<Location> {
        let key = new.key();
        let check_stamp =
            |max_age| async move { self.check_stamp(max_age).await.map_err(|it| io::Error::other(&*it.why)) };
        match &self.backend {
            // A copy may be mounted over it, or taken away again, at any moment.
            Backend::Directory(directory) => {
                let (stamp, same) = (self.stamp_key(), parts.clone());
                if let Some(location) =
                    in_thread(directory, move |it| it.put_beside(stamp, key, &same)).await?
                {
                    return Ok(location);
                }
                check_stamp(Duration::ZERO).await?;
                let location = in_thread(directory, move |it| it.put(key, &parts)).await?;
                check_stamp(Duration::ZERO).await.map(|()| location)
            }
            Backend::Bucket(bucket) => {
                let mut is_found = false;
                let look =
                    self.look_for_stamp(bucket).inspect(|it| is_found = matches!(it, StampLook::Found));
                bucket.put((key, parts), read_back, look).await?;
                if !is_found {
                    check_stamp(STAMP_INTERVAL).await?;
                }
                Ok(Location::default())
            }
        }
    }

    /// Deletes, if it can, the caller's own try that has failed, on which nobody relies. A store may keep every write and confirm
    /// none, and retries would then fill it. A first try stays, since it spares readers a listing.
    pub fn discard(self: &Arc<Objects>, key: Key) {
        if !key.is_first() {
            let objects = self.clone();
            tokio::spawn(
                async move { tokio::time::timeout(DISCARD_PATIENCE, objects.delete_keys(&[key])).await },
            );
        }
    }

    /// Like `upload`, for a try of a `pack` that the collector may delete at any moment, which is no failure. Adds the keys
    /// that it uses to `garbage`.
    pub(crate) async fn upload_garbage(
        &self,
        pack: PackId,
        bytes: Bytes,
        read_back: ReadBack,
        garbage: &mut Vec<Key>,
    ) -> io::Result<()> {
        let mut attempts = 0;
        loop {
            let new = NewKey::later(pack, &[]);
            garbage.push(new.key());
            attempts += 1;
            match self.write(new, vec![bytes.clone()], read_back).await {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                Err(_) if matches!(self.backend, Backend::Directory(_)) => return Ok(()),
                Err(_) if attempts < GARBAGE_ATTEMPTS => {}
                result => return result.map(drop),
            }
        }
    }

    pub async fn delete_keys(&self, keys: &[Key]) -> Result<(), StoreError> {
        for keys in keys.chunk_by(|key, next| key.pack.shard == next.pack.shard) {
            self.delete(keys[0].pack.shard, keys.iter().map(|key| key.name()).collect()).await?;
        }
        Ok(())
    }

    /// All but the first and the mirror, by rank. That there are none proves nothing unless a probe shows that the store is there.
    pub async fn later_tries(&self, pack: PackId) -> Result<Vec<Key>, StoreError> {
        let mut keys = self.name_in_error(match &self.backend {
            Backend::Directory(directory) => in_thread(directory, move |it| it.later_tries(pack)).await,
            Backend::Bucket(bucket) => bucket.later_tries(pack).await,
        })?;
        keys.sort();
        Ok(keys)
    }

    /// As much of `range` as the object has. `None` if it was not found, which proves nothing unless a probe shows that the store is there.
    pub async fn get(&self, key: Key, range: Range<u64>) -> Result<Option<Slice>, StoreError> {
        self.name_in_error(self.read(key, range).await)
    }

    pub async fn read(&self, key: Key, range: Range<u64>) -> io::Result<Option<Slice>> {
        match &self.backend {
            Backend::Directory(directory) => in_thread(directory, move |it| it.get(key, range)).await,
            Backend::Bucket(bucket) => bucket.get(key, range).await,
        }
    }

    pub async fn list(&self, shard: ShardId) -> Result<Listing, StoreError> {
        self.name_in_error(match &self.backend {
            Backend::Directory(directory) => in_thread(directory, move |it| it.list(shard)).await,
            Backend::Bucket(bucket) => bucket.list(shard).await,
        })
    }

    /// Like `list`, but it may leave out the routine marks and the signs. Then its cost does not grow with the marks that were deleted.
    pub(crate) async fn list_lasting_marks(&self) -> Result<Listing, StoreError> {
        match &self.backend {
            Backend::Directory(_) => self.list(MARKS).await,
            Backend::Bucket(bucket) => self.name_in_error(bucket.list_lasting_marks().await),
        }
    }

    /// Likewise, it may leave out the censuses.
    pub async fn list_shared_packs(&self) -> Result<Listing, StoreError> {
        match &self.backend {
            Backend::Directory(_) => self.list(PackId::SHARED).await,
            Backend::Bucket(bucket) => self.name_in_error(bucket.list_shared_packs().await),
        }
    }

    /// What a listing shows of the first try of each of these shared `packs`, which must be in order.
    pub async fn stamps(&self, packs: Vec<PackId>) -> Result<Vec<Option<PackStamp>>, StoreError> {
        self.name_in_error(match &self.backend {
            Backend::Directory(directory) => in_thread(directory, move |it| it.stamps(&packs)).await,
            Backend::Bucket(bucket) => bucket.stamps(&packs).await,
        })
    }

    /// Up to `count` of a shard's objects that may be on other nodes of a service. A directory has none.
    pub(crate) async fn scattered_objects(
        &self,
        shard: ShardId,
        count: usize,
    ) -> Result<Listing, StoreError> {
        match &self.backend {
            Backend::Directory(_) => Ok(Listing::default()),
            Backend::Bucket(bucket) => self.name_in_error(bucket.list_start(shard, count).await),
        }
    }

    /// Likewise, among those whose names begin with `start`.
    pub(crate) async fn objects_beginning(
        &self,
        shard: ShardId,
        start: &str,
        count: usize,
    ) -> Result<Vec<Key>, StoreError> {
        match &self.backend {
            Backend::Directory(_) => Ok(Vec::new()),
            Backend::Bucket(bucket) => self.name_in_error(bucket.keys_beginning(shard, start, count).await),
        }
    }

    /// Deletes the objects and temporary files with these `names`.
    pub async fn delete(&self, shard: ShardId, names: Vec<String>) -> Result<(), StoreError> {
        self.name_in_error(match &self.backend {
            Backend::Directory(directory) => in_thread(directory, move |it| it.delete(shard, &names)).await,
            Backend::Bucket(bucket) => bucket.delete(shard, names).await,
        })
    }

    pub(crate) async fn write_token(&self, token: u64) -> Result<Location, StoreError> {
        self.name_in_error(match &self.backend {
            Backend::Directory(directory) => {
                self.check_stamp(Duration::ZERO).await?;
                in_thread(directory, move |it| it.write_token(token)).await
            }
            Backend::Bucket(_) => {
                self.write(NewKey::token(token), vec![Bytes::new()], ReadBack::Samples).await
            }
        })
    }

    /// The answer proves nothing unless a probe shows that the store is there.
    pub(crate) async fn find_token(&self, token: u64) -> Result<bool, StoreError> {
        self.name_in_error(match &self.backend {
            Backend::Directory(directory) => in_thread(directory, move |it| it.find_token(token)).await,
            Backend::Bucket(bucket) => bucket.has(NewKey::token(token).key()).await,
        })
    }

    /// In the background, if it can.
    pub(crate) fn delete_token(self: &Arc<Objects>, token: u64) {
        match &self.backend {
            Backend::Directory(directory) => {
                let directory = directory.clone();
                tokio::task::spawn_blocking(move || directory.delete_token(token));
            }
            Backend::Bucket(_) => self.discard(NewKey::token(token).key()),
        }
    }

    /// Whether the store's address has lately led to another bucket.
    pub(crate) fn is_address_doubted(&self) -> bool {
        matches!(&self.backend, Backend::Bucket(bucket) if bucket.is_doubted())
    }

    pub fn doubt_address(&self) {
        if let Backend::Bucket(bucket) = &self.backend {
            bucket.doubt();
        }
    }

    async fn has_packs(&self) -> Result<bool, StoreError> {
        self.name_in_error(match &self.backend {
            Backend::Directory(directory) => in_thread(directory, Directory::has_packs).await,
            Backend::Bucket(bucket) => bucket.has_packs().await,
        })
    }

    /// Adds a timeout, for calls that a person is waiting for. A directory may hang for ever, and a request to S3 may crawl.
    pub async fn in_time<T>(&self, operation: impl Future<Output = T>) -> Result<T, StoreError> {
        tokio::time::timeout(PATIENCE, operation).await.map_err(|_| self.error("it does not answer"))
    }

    /// For messages.
    pub fn path(&self, pack: PackId) -> String {
        format!("{}/{}/{pack}", self.name, self.cluster)
    }

    pub fn error(&self, why: impl Display) -> StoreError {
        StoreError::new(&self.name, why)
    }

    fn name_in_error<T>(&self, result: io::Result<T>) -> Result<T, StoreError> {
        result.map_err(|error| self.error(error))
    }
}

async fn in_thread<T: Send + 'static>(
    directory: &Arc<Directory>,
    operation: impl FnOnce(&Directory) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let directory = directory.clone();
    crate::requests::count();
    tokio::task::spawn_blocking(move || operation(&directory)).await?
}

#[cfg(test)]
mod tests {
    use std::cell::OnceCell;
    use std::sync::Barrier;
    use std::thread::sleep;

    use super::*;

    /// The limit binds only the thread that has given up root.
    #[test]
    fn work_that_blocks_is_done_though_no_thread_can_be_started() {
        use rustix::process::{Resource, Rlimit, Uid, getrlimit, setrlimit};
        let threads = Threads::start().unwrap();
        let runtime = threads.0.as_ref().unwrap();
        let ask = || {
            rustix::thread::set_thread_uid(Uid::from_raw(4321)).unwrap();
            setrlimit(Resource::Nproc, Rlimit { current: Some(0), ..getrlimit(Resource::Nproc) }).unwrap();
            assert!(std::thread::Builder::new().spawn(|| ()).is_err());
            runtime.block_on(runtime.spawn_blocking(|| ())).unwrap();
        };
        std::thread::scope(|scope| _ = scope.spawn(ask));
    }

    #[test]
    fn a_trickle_of_calls_does_not_keep_the_threads_of_a_burst_alive() {
        const BURST: usize = 32;
        thread_local!(static KEPT: OnceCell<Arc<Barrier>> = const { OnceCell::new() });
        let (threads, all) = (Threads::start().unwrap(), Arc::new(Barrier::new(BURST + 1)));
        let runtime = threads.0.as_ref().unwrap();
        for all in vec![all.clone(); BURST] {
            runtime.spawn_blocking(move || KEPT.with(|kept| kept.get_or_init(|| all).wait()));
        }
        all.wait();
        let have_most_ended = |_| {
            runtime.block_on(runtime.spawn_blocking(|| ())).unwrap();
            sleep(Duration::from_millis(200));
            Arc::strong_count(&all) <= BURST / 4
        };
        assert!((0..100).any(have_most_ended));
    }
}

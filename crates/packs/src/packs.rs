//! Writing and reading packs, for any number of clients in one process.
//!
//! No method blocks. A callback runs either before its method returns or on one of the store's threads,
//! with no lock held; it must not block either. Nothing fails because the store is away or full: it waits.
//! Callers bound what waits here, by their backlog of unsaved bytes and their calls in progress.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use deputy_proto::{PackId, Seq, SessionId, ShardId, Timestamp};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Either, Shared, select, try_join_all};
use lru::LruCache;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};

use crate::assembly::{Held, ReadError, assemble, assemble_held, part_in, segments_of};
use crate::cache::{Ahead, Cache};
use crate::disk_cache::{DiskCache, DiskCacheSettings, pieces_of};
use crate::fetch::{self, Place, Scope, Segment, SegmentId};
use crate::hedge::Hedge;
use crate::key::{Key, NewKey, TryId};
use crate::parts::Parts;
use crate::retry::Outage;
use crate::store::{Objects, Store, StoreError};
use crate::tries::Failure;
use crate::upload::Encoded;
use crate::voucher::Voucher;

pub const DEFAULT_CACHE_BYTES: usize = 256 << 20;
/// Uploads beyond this many wait their turn, and so do fetches.
const MAX_UPLOADS: usize = 48;
const MAX_FETCHES: usize = 64;
/// Those that another client is waiting for have a queue of their own.
const MAX_URGENT_UPLOADS: usize = 48;
/// Packs whose places are remembered, unless they are whole in their first tries.
const MAX_PLACES: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
/// Uploads whose confirmed tries are remembered. One that is forgotten is written again in a new era.
const MAX_CONFIRMED: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadNews {
    /// The store has failed it twice. It is tried until it works all the same.
    Refused,
    Durable,
}

/// Whoever has asked for an upload.
pub trait Uploader: Send + Sync + 'static {
    fn tell(&self, news: UploadNews);

    /// A try has been written. This may have a server look at the marker.
    fn vouch(&self, _: Voucher) {}
}

impl<F: Fn(UploadNews) + Send + Sync + 'static> Uploader for F {
    fn tell(&self, news: UploadNews) {
        self(news);
    }
}

/// Totals since the start, and two gauges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub uploads: u64,
    pub uploaded_bytes: u64,
    /// Segments asked of the store, read-ahead included.
    pub fetches: u64,
    pub fetched_bytes: u64,
    /// Read from the disk cache.
    pub loaded_bytes: u64,
    /// Fetches that some read had to wait for.
    pub blocking_fetches: u64,
    /// Attempts that failed because the store was away or full.
    pub retries: u64,
    /// Slow fetches that were made again beside the first.
    pub repeats: u64,
    pub damaged_reads: u64,
    pub pending_uploads: u64,
    pub cached_bytes: u64,
}

#[derive(Clone)]
pub struct Packs {
    inner: Arc<Inner>,
    /// Keeps the threads alive. Tasks hold only `inner`, or they would keep themselves alive.
    store: Store,
}

impl Packs {
    pub fn new(store: Store, cache_bytes: usize) -> Packs {
        Packs::with_disk_cache(store, cache_bytes, None)
    }

    /// Its memory also keeps what a disk cache would be given. That is for a load generator, whose files are all views of one buffer.
    pub fn keeping_all(store: Store, cache_bytes: usize) -> Packs {
        let packs = Packs::new(store, cache_bytes);
        packs.inner.state.lock().keeps_all = true;
        packs
    }

    pub fn with_disk_cache(store: Store, cache_bytes: usize, disk: Option<DiskCacheSettings>) -> Packs {
        let disk = disk
            .map(|it| DiskCache::new(it, store.objects.cluster.clone(), store.runtime().handle().clone()));
        let state = State {
            uploading: FxHashMap::default(),
            queued: BTreeMap::new(),
            fetching: FxHashMap::default(),
            cache: Cache::new(cache_bytes),
            keeps_all: false,
            places: LruCache::new(MAX_PLACES),
            confirmed: LruCache::new(MAX_CONFIRMED),
            counters: Counters::default(),
            era_began: None,
            past_eras: 0,
        };
        Packs::with_state(store, Arc::new(Mutex::new(state)), disk)
    }

    /// Another with the same cache and counters, but with turns of its own, and the threads of `store`.
    pub fn sibling(&self, store: Store) -> Packs {
        Packs::with_state(store, self.inner.state.clone(), self.inner.disk.clone())
    }

    fn with_state(store: Store, state: Arc<Mutex<State>>, disk: Option<Arc<DiskCache>>) -> Packs {
        let inner = Inner {
            objects: store.objects.clone(),
            runtime: store.runtime().handle().clone(),
            upload_turns: Semaphore::new(MAX_UPLOADS),
            urgent_turns: Semaphore::new(MAX_URGENT_UPLOADS),
            fetch_turns: Semaphore::new(MAX_FETCHES),
            compute_turns: Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from)),
            hedge: Hedge::new(),
            outage: Outage::default(),
            state,
            disk,
        };
        Packs { inner: Arc::new(inner), store }
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Tries the store out in the background: now, and again whenever it fails or is late.
    pub fn watch_store(&self) {
        let inner = self.inner.clone();
        self.inner.runtime.spawn(async move { inner.outage.watch(&inner.objects).await });
    }

    /// Why the store fails those trials, if it does.
    pub fn trouble(&self) -> Option<StoreError> {
        self.inner.outage.trouble()
    }

    /// Runs `job`, which keeps a processor busy, on a thread that nothing else waits for. Jobs start in order.
    pub fn compute(&self, job: impl FnOnce() + Send + 'static) {
        let inner = self.inner.clone();
        self.inner.runtime.spawn(async move {
            let _turn = inner.compute_turns.acquire().await;
            inner.runtime.spawn_blocking(job).await
        });
    }

    /// Stores `parts`, end to end, and tells the `uploader` how that goes. Until they are durable they are the caller's to read.
    ///
    /// A pack may come again, with the same bytes, only after that or after it was cancelled, and must say that it `was_stored`.
    /// It is then written only if the try that was confirmed here is not found whole.
    pub fn upload(&self, pack: PackId, parts: Vec<Bytes>, was_stored: bool, uploader: impl Uploader) {
        let (inner, cancel) = (self.inner.clone(), Arc::new(Notify::new()));
        let (is_urgent, mut state) = (Arc::new(Notify::new()), self.inner.state.lock());
        state.uploading.insert(pack, cancel.clone());
        state.queued.insert(pack, is_urgent.clone());
        let era = state.past_eras;
        drop(state);
        self.inner.runtime.spawn(async move {
            let parts = Parts::new(parts);
            let upload = pin!(inner.upload((pack, era), &parts, was_stored, &is_urgent, &uploader));
            match select(pin!(cancel.notified()), upload).await {
                // A client that lacks the store could not fetch it.
                Either::Left(_) => inner.keep(era, Encoded::new(&inner.objects, Key::first(pack), &parts)),
                Either::Right(_) => uploader.tell(UploadNews::Durable),
            }
        });
    }

    /// Gives an upload up. Its try may land at any later time, even after the collector has compacted or deleted the pack. It has a
    /// key of its own, so it is only garbage.
    pub fn cancel_upload(&self, pack: PackId) {
        self.inner.outage.suspect();
        let mut state = self.inner.state.lock();
        state.queued.remove(&pack);
        state.uploading.remove(&pack).into_iter().for_each(|cancel| cancel.notify_one());
    }

    /// Lets one session's uploads overtake the others that are waiting their turn.
    pub fn expedite(&self, shard: ShardId, session: SessionId) {
        let all = PackId { shard, session, batch: Seq(0) }..=PackId { shard, session, batch: Seq(u64::MAX) };
        self.inner
            .state
            .lock()
            .queued
            .extract_if(all, |_, _| true)
            .for_each(|(_, is_urgent)| is_urgent.notify_one());
    }

    /// Calls `done` with exactly `len` bytes from `offset`: before returning, if they are in memory.
    pub fn read(
        &self,
        pack: PackId,
        offset: u32,
        len: u32,
        done: impl FnOnce(Result<Bytes, ReadError>) + Send + 'static,
    ) {
        if let Some(bytes) = self.read_cached(pack, offset, len) {
            return done(Ok(bytes));
        }
        let inner = self.inner.clone();
        self.inner.runtime.spawn(async move {
            let result = inner.read(pack, offset, len).await;
            if result == Err(ReadError::Damaged) {
                inner.state.lock().counters.damaged_reads += 1;
            }
            done(result);
        });
    }

    /// `len` bytes from `offset`, if they are in memory.
    pub fn read_cached(&self, pack: PackId, offset: u32, len: u32) -> Option<Bytes> {
        let mut state = self.inner.state.lock();
        let copy = |id| match self.inner.cached(&mut state, id) {
            Some(segment) => Some(Held::Fetched(segment)),
            None => state.cache.loaded(id).map(Held::Loaded),
        };
        let held: Option<Vec<_>> = segments_of(pack, offset, len).map(copy).collect();
        drop(state);
        assemble_held(&held?, offset, len).ok()
    }

    /// Lets the disk cache be used, for the history in which the first shard's era began then, unless that is unknown.
    /// Forgets what is in memory from another, in which packs may have had the same names.
    pub fn enter_era(&self, began: Option<Timestamp>) {
        let mut state = self.inner.state.lock();
        if std::mem::replace(&mut state.era_began, began) != began || began.is_none() {
            state.past_eras += 1;
            state.cache.clear();
            state.places.clear();
            state.fetching.clear();
        }
        self.inner.disk.iter().for_each(|disk| disk.enter_era(began));
    }

    /// Gives the disk cache `parts`, which a pack is known to have from `offset` on.
    pub fn keep(&self, pack: PackId, offset: u32, parts: Vec<Bytes>) {
        if let Some(disk) = &self.inner.disk {
            return disk.keep(pack, offset, parts);
        }
        let mut state = self.inner.state.lock();
        if state.keeps_all {
            pieces_of(pack, offset, parts)
                .iter()
                .for_each(|(id, at, bytes)| state.cache.add_piece(*id, *at, bytes));
        }
    }

    /// Blocks until the disk cache has written what it was given.
    pub fn flush_disk_cache(&self, patience: Duration) {
        self.inner.disk.iter().for_each(|disk| disk.await_writes(patience));
    }

    pub fn counters(&self) -> Counters {
        let state = self.inner.state.lock();
        let (pending_uploads, cached_bytes) = (state.uploading.len() as u64, state.cache.bytes() as u64);
        let repeats = state.counters.repeats + self.inner.hedge.repeats();
        Counters { repeats, pending_uploads, cached_bytes, ..state.counters }
    }
}

struct Inner {
    objects: Arc<Objects>,
    runtime: Handle,
    upload_turns: Semaphore,
    urgent_turns: Semaphore,
    fetch_turns: Semaphore,
    compute_turns: Semaphore,
    hedge: Hedge,
    outage: Outage,
    state: Arc<Mutex<State>>,
    disk: Option<Arc<DiskCache>>,
}

struct State {
    /// Each with the signal that cancels it.
    uploading: FxHashMap<PackId, Arc<Notify>>,
    /// The uploads that are waiting in the ordinary queue, each with the signal that moves it to the urgent one.
    queued: BTreeMap<PackId, Arc<Notify>>,
    /// An attempt leaves here before anyone learns its result, so whoever tries again starts a new one.
    fetching: FxHashMap<SegmentId, Fetch>,
    cache: Cache,
    keeps_all: bool,
    places: LruCache<PackId, Place>,
    confirmed: LruCache<PackId, TryId>,
    counters: Counters,
    era_began: Option<Timestamp>,
    /// What an upload or fetch brings is kept only if this has not risen since it began.
    past_eras: u64,
}

struct Fetch {
    result: Shared<BoxFuture<'static, Result<Arc<Segment>, Failure>>>,
    is_awaited: bool,
    scope: Scope,
}

impl Inner {
    async fn upload(
        &self,
        (pack, era): (PackId, u64),
        parts: &Parts,
        was_stored: bool,
        is_urgent: &Notify,
        uploader: &impl Uploader,
    ) {
        // Encoding makes a copy, so wait for a permit first. That bounds how many packs are in memory twice.
        let urgent_turn = is_urgent.notified().then(|()| self.urgent_turns.acquire());
        let _turn = select(pin!(self.upload_turns.acquire()), pin!(urgent_turn))
            .map(|either| either.factor_first().0)
            .await;
        self.state.lock().queued.remove(&pack);
        // Any other that is found may be one that the store has yet to drop.
        let confirmed = self.state.lock().confirmed.get(&pack).copied().filter(|_| was_stored);
        let found = match confirmed {
            Some(id) => Encoded::find(&self.objects, Key { pack, id }, parts).await,
            None => None,
        };
        let stored = match found {
            Some(found) => found,
            None => {
                let new = if was_stored { NewKey::later(pack, &[]) } else { NewKey::first(pack) };
                self.put(new, parts, uploader).await
            }
        };
        let key = stored.key;
        self.keep(era, stored);
        let mut state = self.state.lock();
        state.confirmed.put(pack, key.id);
        state.uploading.remove(&pack);
        state.counters.uploads += 1;
        state.counters.uploaded_bytes += parts.len() as u64;
    }

    fn keep(&self, era: u64, pack: Encoded) {
        let segments = pack.into_segments(&self.objects);
        let mut state = self.state.lock();
        if era == state.past_eras {
            segments
                .into_iter()
                .for_each(|(id, segment)| self.remember(&mut state, id, Arc::new(segment), 0));
        }
    }

    async fn put(&self, mut new: NewKey, parts: &Parts, uploader: &impl Uploader) -> Encoded {
        let (pack, mut failures) = (new.key().pack, 0);
        loop {
            let mut result = match Encoded::put(&self.objects, new, parts, |it| uploader.vouch(it)).await {
                Ok(stored) => return stored,
                Err(error) => Err(error),
            };
            // Each try has to be encoded anew, so none is made while the store is away.
            while let Err(error) = result {
                if failures == 1 {
                    uploader.tell(UploadNews::Refused);
                }
                self.state.lock().counters.retries += 1;
                self.outage.wait(failures, &error).await;
                (result, failures) = (self.objects.probe().await, failures.saturating_add(1));
            }
            new = NewKey::later(pack, &[]);
        }
    }

    fn remember(&self, state: &mut State, id: SegmentId, segment: Arc<Segment>, window: u32) {
        self.disk.iter().for_each(|disk| disk.keep_segment(id, segment.clone()));
        state.cache.insert(id, segment, window);
    }

    fn cached(self: &Arc<Inner>, state: &mut State, id: SegmentId) -> Option<Arc<Segment>> {
        let mut ahead = Vec::new();
        let segment = state.cache.get(id, &mut ahead);
        for Ahead { id, window } in ahead {
            if state.fetching.len() < MAX_FETCHES && !state.uploading.contains_key(&id.pack) {
                self.start_fetch(state, id, window, Scope::Likely);
            }
        }
        segment
    }

    async fn read(self: &Arc<Inner>, pack: PackId, offset: u32, len: u32) -> Result<Bytes, ReadError> {
        let ids = || segments_of(pack, offset, len);
        match assemble_held(&try_join_all(ids().map(|id| self.nearest(id, offset, len))).await?, offset, len)
        {
            Err(ReadError::Gone) => {
                assemble(&try_join_all(ids().map(|id| self.segment(id, Scope::All))).await?, offset, len)
            }
            result => result,
        }
    }

    /// One segment's part of a read: from memory, the disk or the store.
    async fn nearest(self: &Arc<Inner>, id: SegmentId, offset: u32, len: u32) -> Result<Held, ReadError> {
        let era = self.state.lock().past_eras;
        if let Some(disk) = self.disk.as_ref().filter(|_| !self.state.lock().cache.contains(id))
            && let Some(runs) = disk.load(id).await.map(Arc::new)
            && part_in(id.index, offset, len).is_some_and(|part| runs.slices(part).is_some())
        {
            let mut state = self.state.lock();
            state.counters.loaded_bytes += runs.len() as u64;
            if era == state.past_eras {
                state.cache.insert_loaded(id, runs.clone());
            }
            return Ok(Held::Loaded(runs));
        }
        self.segment(id, Scope::Any).await.map(Held::Fetched)
    }

    /// Gets a segment that a file points into, however long that takes.
    async fn segment(self: &Arc<Inner>, id: SegmentId, scope: Scope) -> Result<Arc<Segment>, ReadError> {
        let mut failures = 0;
        let mut was_missing = false;
        loop {
            let Some(result) = self.attempt(id, scope).await else { continue };
            let error = match result {
                Ok(segment) => return Ok(segment),
                Err(Failure::Damaged(_)) => return Err(ReadError::Damaged),
                Err(Failure::Store(error)) => error,
                // The first miss may have come just before the store did. Only a miss between two good probes counts.
                Err(Failure::NotFound) => match self.hedge.run(|| self.objects.probe()).await {
                    Ok(()) if was_missing => return Err(ReadError::Gone),
                    Ok(()) => {
                        was_missing = true;
                        continue;
                    }
                    Err(error) => error,
                },
            };
            was_missing = false;
            self.state.lock().counters.retries += 1;
            self.outage.wait(failures, &error).await;
            failures += 1;
        }
    }

    /// `None` if it has waited in vain for a fetch that did not look as far.
    async fn attempt(
        self: &Arc<Inner>,
        id: SegmentId,
        scope: Scope,
    ) -> Option<Result<Arc<Segment>, Failure>> {
        let (result, is_narrower) = {
            let mut state = self.state.lock();
            if let Some(segment) = self.cached(&mut state, id).filter(|_| scope != Scope::All) {
                return Some(Ok(segment));
            }
            let window = state.cache.window_after_miss(id);
            let fetch = self.start_fetch(&mut state, id, window, scope);
            let (joined, was_awaited) =
                ((fetch.result.clone(), fetch.scope < scope), std::mem::replace(&mut fetch.is_awaited, true));
            state.counters.blocking_fetches += u64::from(!was_awaited);
            joined
        };
        let result = result.await;
        // This is the segment's first use, which sets off its read-ahead.
        self.cached(&mut self.state.lock(), id);
        let will_do = scope == Scope::Any && result.as_ref().is_ok_and(|segment| segment.is_intact());
        (will_do || !is_narrower).then_some(result)
    }

    fn start_fetch<'a>(
        self: &Arc<Inner>,
        state: &'a mut State,
        id: SegmentId,
        window: u32,
        scope: Scope,
    ) -> &'a mut Fetch {
        state.fetching.entry(id).or_insert_with(|| {
            let task = self.runtime.spawn(self.clone().fetch((id, state.past_eras), window, scope));
            let objects = self.objects.clone();
            let result =
                task.map(move |ended| ended.map_err(|error| Failure::Store(objects.error(error)))?);
            Fetch { result: result.boxed().shared(), is_awaited: false, scope }
        })
    }

    async fn fetch(
        self: Arc<Inner>,
        (id, era): (SegmentId, u64),
        window: u32,
        scope: Scope,
    ) -> Result<Arc<Segment>, Failure> {
        let _turn = self.fetch_turns.acquire().await;
        let (place, is_repeat) = (self.state.lock().places.get(&id.pack).cloned(), AtomicBool::new(false));
        let read = || {
            // The likely try may be slow for the same reason as its upload was, and then there is another.
            let lists = is_repeat.swap(true, Relaxed) && scope == Scope::Any || scope == Scope::All;
            fetch::segment(&self.objects, id, scope, (!lists).then(|| place.clone().unwrap_or_default()))
        };
        let found = self.hedge.run(read).await;
        let place = found.as_ref().ok().map(|(_, place)| place.clone());
        let result = found.map(|(segment, _)| Arc::new(segment));
        if let Some(damage) = fetch::damage_in(id, &result) {
            tracing::error!(object = %self.objects.path(id.pack), %damage, "a pack is damaged");
        }
        let mut state = self.state.lock();
        if era != state.past_eras {
            return result;
        }
        state.fetching.remove(&id);
        state.counters.fetches += 1;
        if let Some(place) = place.filter(|place| place.layout.is_some()) {
            state.places.put(id.pack, place);
        }
        if let Ok(segment) = &result {
            state.counters.fetched_bytes += segment.stored_bytes as u64;
            // Damage is not remembered, so that restoring the object is all it takes to repair it.
            if segment.is_intact() {
                self.remember(&mut state, id, segment.clone(), window);
            }
        }
        result
    }
}

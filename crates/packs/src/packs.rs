//! Writing and reading packs, for any number of clients in one process.
//!
//! No method blocks. A callback runs either before its method returns or on one of the store's threads,
//! with no lock held; it must not block either. Nothing fails because the store is away or full: it waits.
//! Callers bound what waits here, by their backlog of unsaved bytes and their calls in progress.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use deputy_net::StoreNews;
use deputy_proto::{PackId, PackRange, RelayPart, Seq, SessionId, ShardId, TokenVerdict};
use deputy_store::Store;
use deputy_store::fetch::{self, Scope, Segment, SegmentId};
use deputy_store::format::Damage;
use deputy_store::key::{Key, NewKey, TryId};
use deputy_store::parts::Parts;
use deputy_store::segments::{ReadError, assemble, segments_of};
use deputy_store::store::Objects;
use deputy_store::tokens::{Lookers, Tokens};
use deputy_store::tries::Failure;
use futures_util::future::{BoxFuture, Shared, ready, select, try_join_all};
use futures_util::{FutureExt, StreamExt, stream};
use lru::LruCache;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};

use crate::assembly::{Held, assemble_held, part_in};
use crate::cache::{Ahead, Cache};
use crate::disk_cache::{DiskCache, DiskCacheSettings, pieces_of};
use crate::hedge::Hedge;
use crate::places::Places;
use crate::relay::Relay;
use crate::retry::Outage;
use crate::upload::Encoded;

pub const DEFAULT_CACHE_BYTES: usize = 256 << 20;
/// Uploads beyond this many wait their turn, and so do fetches.
const MAX_UPLOADS: usize = 48;
const MAX_FETCHES: usize = 64;
/// Those that another client is waiting for have a queue of their own.
const MAX_URGENT_UPLOADS: usize = 48;
/// They have turns of their own too, since stuck uploads may hold all others.
const MAX_REPEATS: usize = 48;
/// A try is stuck if it has taken this many times as long as a repeat of any pack took, for each byte if it has more.
const STUCK_FACTOR: u32 = 4;
/// So many more uploads are relayed after one has been.
const RELAYED_AHEAD: usize = 4;
/// An upload that has only just had its turn was slow for want of that, and is not repeated.
const REPEAT_AFTER: Duration = Duration::from_millis(200);
/// Uploads whose confirmed tries are remembered. One that is forgotten is written again in a new era.
const MAX_CONFIRMED: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
/// More are ignored until those have been taken.
const MAX_SUSPECTS: usize = 64;
/// How often a patient read looks for bytes that seem to be gone.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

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
    /// Slow uploads and fetches that were made again beside the first.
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
        Packs::with_state(packs.store, packs.inner.state.clone(), None, true)
    }

    pub fn with_disk_cache(store: Store, cache_bytes: usize, disk: Option<DiskCacheSettings>) -> Packs {
        let disk = disk
            .map(|it| DiskCache::new(it, store.objects.cluster.clone(), store.runtime().handle().clone()));
        let state = State {
            uploading: FxHashMap::default(),
            queued: BTreeMap::new(),
            fetching: FxHashMap::default(),
            cache: Cache::new(cache_bytes),
            places: Places::new(),
            confirmed: LruCache::new(MAX_CONFIRMED),
            counters: Counters::default(),
            suspects: BTreeSet::new(),
            era: None,
        };
        Packs::with_state(store, Arc::new(Mutex::new(state)), disk, false)
    }

    /// Another with the same cache and counters, but with turns of its own, and the threads of `store`.
    pub fn sibling(&self, store: Store) -> Packs {
        Packs::with_state(store, self.inner.state.clone(), self.inner.disk.clone(), self.inner.keeps_all)
    }

    fn with_state(
        store: Store,
        state: Arc<Mutex<State>>,
        disk: Option<Arc<DiskCache>>,
        keeps_all: bool,
    ) -> Packs {
        let inner = Inner {
            objects: store.objects.clone(),
            runtime: store.runtime().handle().clone(),
            upload_turns: Semaphore::new(MAX_UPLOADS),
            urgent_turns: Semaphore::new(MAX_URGENT_UPLOADS),
            repeat_turns: Semaphore::new(MAX_REPEATS),
            fetch_turns: Semaphore::new(MAX_FETCHES),
            compute_turns: Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from)),
            hedge: Hedge::new(),
            outage: Outage::default(),
            relay: Relay::new(),
            tokens: OnceLock::new(),
            state,
            disk,
            keeps_all,
        };
        Packs { inner: Arc::new(inner), store }
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Runs `job`, which keeps a processor busy, on a thread that nothing else waits for. Jobs start in order.
    pub fn compute(&self, job: impl FnOnce() + Send + 'static) {
        let inner = self.inner.clone();
        self.inner.runtime.spawn(async move {
            let _turn = inner.compute_turns.acquire().await;
            inner.runtime.spawn_blocking(job).await
        });
    }

    /// Stores `parts`, end to end, and calls `done` once they are durable. Until then they are the caller's to read.
    ///
    /// A pack may come again, with the same bytes, only after that, and must say that it `was_stored`. It is then written
    /// only if the try that was confirmed is not found whole.
    pub fn upload(
        &self,
        pack: PackId,
        parts: Vec<Bytes>,
        was_stored: bool,
        done: impl FnOnce() + Send + 'static,
    ) {
        let (inner, orders) = (self.inner.clone(), Arc::<Orders>::default());
        let (is_urgent, mut state) = (Arc::new(Notify::new()), self.inner.state.lock());
        let parts = Parts::new(parts);
        state.uploading.insert(pack, Upload { orders: orders.clone(), bytes: parts.len(), tried_at: None });
        state.queued.insert(pack, is_urgent.clone());
        let era = state.cache.past_eras();
        drop(state);
        self.inner.runtime.spawn(async move {
            inner.upload((pack, era), parts, was_stored, &orders, &is_urgent).await;
            done();
        });
    }

    /// Writes a pack that is still uploading once more, beside the first try. Whichever ends first counts.
    ///
    /// The other may land at any later time, even after the collector has compacted or deleted the pack. It has a
    /// key of its own, so it is only garbage.
    ///
    /// If the repeat ends first, all other uploads that it shows to be stuck are repeated too. After an outage there may be dozens.
    pub fn upload_again(&self, pack: PackId) {
        self.inner.state.lock().uploading.get(&pack).iter().for_each(|it| it.orders.repeat.notify_waiters());
    }

    /// Has a server write a pack that is still uploading, unless one is at it. That also happens if an S3 service refuses a repeat.
    pub fn relay(&self, pack: PackId) {
        self.inner.state.lock().uploading.get(&pack).iter().for_each(|it| it.orders.relay.notify_one());
    }

    /// From now on what is to be [relayed](Self::relay) is given to `send`, part by part. Only the first call counts.
    pub fn relay_through(&self, send: impl Fn(RelayPart) + Send + Sync + 'static) {
        self.inner.relay.connect(Box::new(send));
    }

    pub fn on_relayed(&self, number: u64, is_taken: bool) {
        self.inner.relay.on_answer(number, is_taken);
    }

    /// No answer will come for the parts that were sent to an earlier leader of `shard`, or on an earlier connection.
    pub fn on_welcomed(&self, shard: ShardId) {
        self.inner.relay.fail_unanswered(shard);
    }

    /// From now on uploads count only where a server has found a token, for which it is to `ask`. Elsewhere they are relayed.
    pub fn show_tokens_through(&self, ask: impl Fn(u64, Lookers) + Send + Sync + 'static) {
        self.inner.tokens.get_or_init(|| Arc::new(Tokens::new(self.inner.objects.clone(), Box::new(ask))));
    }

    /// Tries that in the background, so that the first upload need not wait for it.
    pub fn show_a_token(&self) {
        self.inner.tokens.get().inspect(|&tokens| drop(self.inner.runtime.spawn(tokens.clone().show())));
    }

    pub fn on_looked_for(&self, token: u64, verdict: TokenVerdict) {
        self.inner.tokens.get().inspect(|tokens| tokens.on_answer(token, verdict));
    }

    /// Why some upload or fetch has been waiting for a while, if one has.
    pub fn trouble(&self) -> Option<String> {
        self.inner.outage.trouble()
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
    ///
    /// A service may list a pack's latest try late, so that they are [gone](ReadError::Gone) is only likely.
    pub fn read(
        &self,
        pack: PackId,
        offset: u32,
        len: u32,
        done: impl FnOnce(Result<Bytes, ReadError>) + Send + 'static,
    ) {
        self.read_range(PackRange { pack, offset, len }, false, done)
    }

    /// The same. If it `is_patient`, it calls bytes gone only once the store's listings have caught up, which takes seconds.
    pub fn read_range(
        &self,
        PackRange { pack, offset, len }: PackRange,
        is_patient: bool,
        done: impl FnOnce(Result<Bytes, ReadError>) + Send + 'static,
    ) {
        if let Some(bytes) = self.read_cached(pack, offset, len) {
            return done(Ok(bytes));
        }
        let inner = self.inner.clone();
        self.inner.runtime.spawn(async move {
            let mut result = inner.read(pack, offset, len).await;
            if is_patient && result == Err(ReadError::Gone) && inner.objects.is_service() {
                result = inner.read_once_listed(pack, offset, len).await;
            }
            if result == Err(ReadError::Damaged) {
                inner.state.lock().counters.damaged_reads += 1;
            }
            done(result);
        });
    }

    /// The shared packs of which reads have met a damaged or lost copy since the last call. A server can mend those.
    pub fn take_suspects(&self) -> BTreeSet<PackId> {
        std::mem::take(&mut self.inner.state.lock().suspects)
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

    /// Lets the disk cache be used, for the history in which the first shard's era has this `name`, unless that is unknown.
    /// Forgets what is in memory from another, in which packs may have had the same names. Most shared packs
    /// [can't](PackId::outlasts_eras), and are kept: a whole farm would fetch its sources again after a cold start.
    pub fn enter_era(&self, name: Option<u64>) {
        let mut state = self.inner.state.lock();
        if std::mem::replace(&mut state.era, name) != name || name.is_none() {
            state.cache.end_era();
            state.places = Places::new();
            state.fetching.clear();
        }
        self.inner.disk.iter().for_each(|disk| disk.enter_era(name));
    }

    /// Gives the disk cache `parts`, which a pack is known to have from `offset` on.
    pub fn keep(&self, pack: PackId, offset: u32, parts: Vec<Bytes>) {
        if let Some(disk) = &self.inner.disk {
            return disk.keep(pack, offset, parts);
        }
        if self.inner.keeps_all {
            self.inner.keep_in_memory(None, pieces_of(pack, offset, parts));
        }
    }

    /// How much the disk cache takes before it must be [flushed](Packs::flush_disk_cache), or drops the rest.
    pub fn disk_queue_bytes(&self) -> Option<usize> {
        self.inner.disk.as_ref().map(|disk| disk.queue_bytes)
    }

    /// Has the next read of any bytes go to the disk cache, if there is one. A read from memory would not show what that lacks.
    pub fn fall_back_on_disk_cache(&self) {
        if self.inner.disk.is_some() {
            self.inner.state.lock().cache.clear();
        }
    }

    /// Blocks until the disk cache has written what it was given, unless its disk stalls.
    pub fn flush_disk_cache(&self, patience: Duration) {
        self.inner.disk.iter().for_each(|disk| disk.await_writes(patience));
    }

    pub fn hear(&self, news: StoreNews) {
        match news {
            StoreNews::Stamp(stamp) => self.store.expect_stamp(Some(stamp)),
            StoreNews::Echoed(stamp, echo) => self.store.expect_echo(stamp, echo),
            StoreNews::Endorsed => self.store.require_endorsements(),
            StoreNews::Doubted => self.store.objects.doubt_address(),
        }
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
    repeat_turns: Semaphore,
    fetch_turns: Semaphore,
    compute_turns: Semaphore,
    hedge: Hedge,
    outage: Outage,
    relay: Relay,
    tokens: OnceLock<Arc<Tokens>>,
    state: Arc<Mutex<State>>,
    disk: Option<Arc<DiskCache>>,
    keeps_all: bool,
}

struct State {
    uploading: FxHashMap<PackId, Upload>,
    /// The uploads that are waiting in the ordinary queue, each with the signal that moves it to the urgent one.
    queued: BTreeMap<PackId, Arc<Notify>>,
    /// An attempt leaves here before anyone learns its result, so whoever tries again starts a new one.
    fetching: FxHashMap<SegmentId, Fetch>,
    cache: Cache,
    places: Places,
    confirmed: LruCache<PackId, TryId>,
    counters: Counters,
    suspects: BTreeSet<PackId>,
    era: Option<u64>,
}

impl State {
    fn note_try(&mut self, pack: PackId) {
        self.uploading.entry(pack).and_modify(|it| it.tried_at = Some(Instant::now()));
    }

    /// A repeat of so many `bytes` has ended, and `took` so long.
    fn repeat_stuck_uploads(&self, bytes: usize, took: Duration) {
        for upload in self.uploading.values() {
            let usual = took.mul_f64((upload.bytes as f64 / bytes.max(1) as f64).max(1.0));
            if upload.tried_at.is_some_and(|at| at.elapsed() >= STUCK_FACTOR * usual.max(REPEAT_AFTER)) {
                upload.orders.repeat.notify_waiters();
            }
        }
    }
}

/// The signals that have an upload written once more.
#[derive(Default)]
struct Orders {
    repeat: Notify,
    relay: Notify,
}

struct Upload {
    orders: Arc<Orders>,
    bytes: usize,
    /// When it had its turn, or its latest repeat began.
    tried_at: Option<Instant>,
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
        parts: Parts,
        was_stored: bool,
        orders: &Orders,
        is_urgent: &Notify,
    ) {
        // Encoding makes a copy, so wait for a permit first. That bounds how many packs are in memory twice.
        let urgent_turn = is_urgent.notified().then(|()| self.urgent_turns.acquire());
        let _turn = select(pin!(self.upload_turns.acquire()), pin!(urgent_turn))
            .map(|either| either.factor_first().0)
            .await;
        self.state.lock().queued.remove(&pack);
        self.state.lock().note_try(pack);
        // Any other that is found may be one that the store has yet to drop.
        let confirmed = self.state.lock().confirmed.get(&pack).copied().filter(|_| was_stored);
        let found = match confirmed {
            Some(id) => Encoded::find(&self.objects, Key { pack, id }, &parts).await,
            None => None,
        };
        let stored = match found {
            Some(found) => found,
            None => {
                let new = if was_stored { NewKey::later(pack, &[]) } else { NewKey::first(pack) };
                let (put, again) =
                    (pin!(self.put(new, &parts, orders)), pin!(self.put_again(pack, &parts, orders)));
                let direct = select(put, again).map(|either| either.factor_first().0);
                let relayed = pin!(self.put_through_a_server(pack, &parts, &orders.relay));
                select(direct, relayed).await.factor_first().0
            }
        };
        let key = stored.key;
        let segments = if self.keeps_all {
            self.keep_in_memory(Some(era), pieces_of(pack, 0, parts.iter().cloned().collect()));
            Vec::new()
        } else {
            stored.into_segments(&self.objects)
        };
        let mut state = self.state.lock();
        if era == state.cache.past_eras() {
            segments
                .into_iter()
                .for_each(|(id, segment)| self.remember(&mut state, id, Arc::new(segment), 0));
        }
        state.confirmed.put(pack, key.id);
        state.uploading.remove(&pack);
        state.counters.uploads += 1;
        state.counters.uploaded_bytes += parts.len() as u64;
    }

    /// The `pieces` lie end to end. They are dropped if they belong to an `era` that is past.
    fn keep_in_memory(&self, era: Option<u64>, pieces: Vec<(SegmentId, u32, Bytes)>) {
        for pieces in pieces.chunk_by(|piece, next| piece.0 == next.0) {
            let ((id, start, _), (_, last, bytes)) = (&pieces[0], &pieces[pieces.len() - 1]);
            let mut state = self.state.lock();
            if era.is_none_or(|era| era == state.cache.past_eras()) {
                state.cache.add_pieces(*id, *start..last + bytes.len() as u32, pieces);
            }
        }
    }

    async fn put(&self, mut new: NewKey, parts: &Parts, orders: &Orders) -> Encoded {
        let (pack, mut wait) = (new.key().pack, self.outage.begin_wait());
        loop {
            let mut result = match Encoded::put(&self.objects, self.tokens.get(), new, parts).await {
                Ok(stored) => return stored,
                Err(error) => Err(error),
            };
            // Each try has to be encoded anew, so none is made while the store is away.
            while let Err(error) = result {
                if self.tokens.get().is_some_and(|tokens| tokens.are_missed()) {
                    orders.relay.notify_one();
                }
                self.state.lock().counters.retries += 1;
                wait.pause_after(error).await;
                result = self.objects.probe().await;
            }
            new = NewKey::later(pack, &[]);
        }
    }

    /// Tries once each time that it is asked, if there is a free turn. Returns when one of those tries has worked.
    async fn put_again(&self, pack: PackId, parts: &Parts, orders: &Orders) -> Encoded {
        tokio::time::sleep(REPEAT_AFTER).await;
        let try_once = |()| async {
            let (turn, began) = (self.repeat_turns.try_acquire().ok()?, Instant::now());
            self.state.lock().counters.repeats += 1;
            self.state.lock().note_try(pack);
            let stored =
                Encoded::put(&self.objects, self.tokens.get(), NewKey::later(pack, &[]), parts).await;
            drop(turn);
            if stored.is_err() && self.objects.is_service() {
                orders.relay.notify_one();
            }
            stored.ok().inspect(|_| self.state.lock().repeat_stuck_uploads(parts.len(), began.elapsed()))
        };
        let requests = stream::repeat(()).then(|()| orders.repeat.notified()).boxed();
        let mut stored = requests.map(try_once).buffer_unordered(MAX_REPEATS).filter_map(ready).boxed();
        stored.next().await.expect("requests never end")
    }

    /// Likewise, but it makes one try at a time.
    async fn put_through_a_server(&self, pack: PackId, parts: &Parts, asked: &Notify) -> Encoded {
        while !asked.notified().then(|()| self.relay.carry(pack, parts)).await {}
        // The next few are likely to fare no better, and whoever has waited for this one may need them.
        let state = self.state.lock();
        let mut later = Vec::from_iter(state.uploading.iter().filter(|(it, _)| {
            (it.shard, it.session) == (pack.shard, pack.session) && it.whole().batch > pack.whole().batch
        }));
        later.sort_by_key(|(it, _)| it.whole().batch);
        later.iter().take(RELAYED_AHEAD).for_each(|(_, upload)| upload.orders.relay.notify_one());
        drop(state);
        // Nothing has this key, so in a new era the pack is written again.
        Encoded::new(&self.objects, NewKey::later(pack, &[]).key(), parts)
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

    /// For bytes that have just been missed.
    async fn read_once_listed(
        self: &Arc<Inner>,
        pack: PackId,
        offset: u32,
        len: u32,
    ) -> Result<Bytes, ReadError> {
        let mut caught_up = self.runtime.spawn(self.objects.clone().await_listings(pack));
        loop {
            let is_last = tokio::time::timeout(LOOK_INTERVAL, &mut caught_up).await.is_ok();
            let result = self.read(pack, offset, len).await;
            if is_last || result != Err(ReadError::Gone) {
                caught_up.abort();
                return result;
            }
        }
    }

    /// One segment's part of a read: from memory, the disk or the store.
    async fn nearest(self: &Arc<Inner>, id: SegmentId, offset: u32, len: u32) -> Result<Held, ReadError> {
        let (era, part) = (self.state.lock().cache.past_eras(), part_in(id.index, offset, len));
        // A build reads a few small files out of most segments. Whoever comes back to one is likely to want the rest.
        let wanted = part.clone().filter(|_| self.state.lock().cache.loaded(id).is_none());
        if let Some(disk) = self.disk.as_ref().filter(|_| !self.state.lock().cache.contains(id))
            && let Some(runs) = disk.load(id, wanted).await.map(Arc::new)
            && part.is_some_and(|part| runs.slices(part).is_some())
        {
            let mut state = self.state.lock();
            state.counters.loaded_bytes += runs.len() as u64;
            if era == state.cache.past_eras() {
                state.cache.insert_loaded(id, runs.clone());
            }
            return Ok(Held::Loaded(runs));
        }
        self.segment(id, Scope::Any).await.map(Held::Fetched)
    }

    /// Gets a segment that a file points into, however long that takes.
    async fn segment(self: &Arc<Inner>, id: SegmentId, scope: Scope) -> Result<Arc<Segment>, ReadError> {
        let mut wait = self.outage.begin_wait();
        let (mut was_missing, mut has_all_nodes) = (false, false);
        loop {
            let Some(result) = self.attempt(id, scope).await else { continue };
            let error = match result {
                Ok(segment) => return Ok(segment),
                // An absent node may have returned just before the check, so the read must fail after it too.
                Err(Failure::Damaged(Damage::Unreadable)) if !has_all_nodes => {
                    match self.objects.check_nodes(id.pack).await {
                        Ok(()) => {
                            has_all_nodes = true;
                            continue;
                        }
                        Err(error) => error,
                    }
                }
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
            (was_missing, has_all_nodes) = (false, false);
            self.state.lock().counters.retries += 1;
            wait.pause_after(error).await;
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
            let task = self.runtime.spawn(self.clone().fetch((id, state.cache.past_eras()), window, scope));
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
        let (place, is_repeat) = (self.state.lock().places.get(id.pack), AtomicBool::new(false));
        let read = || {
            // The likely try may be slow for the same reason as its upload was, and then there is another.
            let lists = is_repeat.swap(true, Relaxed) && scope == Scope::Any || scope == Scope::All;
            let likely = (!lists).then(|| place.clone().unwrap_or_default());
            // That it is missing or damaged is an answer too.
            fetch::segment(&self.objects, id, scope, likely).map(|found| match found {
                Err(failure @ Failure::Store(_)) => Err(failure),
                answer => Ok(answer),
            })
        };
        let found = self.hedge.run(read).await.flatten();
        let place = found.as_ref().ok().map(|it| it.place.clone());
        let is_suspect = id.pack.is_shared() && found.as_ref().is_ok_and(|it| it.has_met_harm);
        let result = found.map(|it| Arc::new(it.segment));
        if let Some(damage) = fetch::damage_in(id, &result) {
            tracing::error!(object = %self.objects.path(id.pack), %damage, "a pack is damaged");
        }
        let mut state = self.state.lock();
        if era != state.cache.past_eras() {
            return result;
        }
        state.fetching.remove(&id);
        state.counters.fetches += 1;
        if is_suspect && state.suspects.len() < MAX_SUSPECTS {
            state.suspects.insert(id.pack);
        }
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

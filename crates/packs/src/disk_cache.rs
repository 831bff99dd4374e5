//! Contents on a worker's own disk, shared by its mounts and kept across them.
//!
//! It serves only reads. Whatever goes wrong with it costs a fetch, and no caller waits for its writes.
//!
//! A pack's name stands for the same bytes for good, unless the servers and the store are restored together. That begins an
//! era, so files are named after the first shard's era, and are not used until that is known. Those of packs whose names
//! [outlast eras](PackId::outlasts_eras) are exempt.

mod files;
mod runs;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, mem};

use bytes::Bytes;
use deputy_proto::PackId;
use deputy_store::fetch::{Segment, SegmentId};
use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use files::Files;
pub(crate) use runs::{Runs, SEGMENT_BYTES};

const MAX_QUEUED_BYTES: usize = 512 << 20;
const MAX_LOADS: usize = 16;
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct DiskCacheSettings {
    pub dir: PathBuf,
    pub limit_bytes: u64,
    /// A disk that takes longer over one file counts as stalled until that is done. Meanwhile nobody waits for it.
    pub patience: Duration,
    /// What comes while so much waits to be written is not kept.
    pub queue_bytes: usize,
}

impl DiskCacheSettings {
    pub fn new(dir: PathBuf, limit_bytes: u64) -> DiskCacheSettings {
        DiskCacheSettings { dir, limit_bytes, patience: PATIENCE, queue_bytes: MAX_QUEUED_BYTES }
    }
}

pub(crate) struct DiskCache {
    files: Files,
    patience: Duration,
    pub(crate) queue_bytes: usize,
    cluster: String,
    runtime: Handle,
    state: Mutex<State>,
    is_written: Condvar,
    load_turns: Arc<Semaphore>,
    has_warned: AtomicBool,
}

#[derive(Default)]
struct State {
    era: Option<u64>,
    /// Each stays here until it is in its file.
    queued: FxHashMap<(u64, SegmentId), Vec<Gain>>,
    queued_bytes: usize,
    is_writing: bool,
    /// Each load that has run out of patience, for as long as its thread has the other reference.
    late_loads: Vec<Weak<()>>,
}

/// Bytes for one file, in whatever form they came. It is the writer's thread that sorts them.
#[derive(Clone)]
enum Gain {
    Segment(Arc<Segment>),
    Piece(u32, Bytes),
}

impl Gain {
    fn len(&self) -> usize {
        match self {
            Gain::Segment(segment) => segment.stored_bytes,
            Gain::Piece(_, bytes) => bytes.len(),
        }
    }
}

impl State {
    /// The era that the files of `pack` are named after, if it may have any now.
    fn era_of(&self, pack: PackId) -> Option<u64> {
        if pack.outlasts_eras() { Some(0) } else { self.era.filter(|_| may_keep(pack)) }
    }
}

/// An override can give the end of a resident pack other bytes. A shared pack with no signature may have been read before it was
/// [endorsed](deputy_store::endorsements), while a client had changed it.
fn may_keep(pack: PackId) -> bool {
    !pack.is_resident() && (pack.is_signed() || !pack.is_shared())
}

fn runs_of(id: SegmentId, gains: &[Gain]) -> Runs {
    let mut runs = Runs::default();
    for gain in gains {
        match gain {
            Gain::Segment(segment) => runs.extend(&Runs::of(id, segment)),
            Gain::Piece(offset, bytes) => runs.add(*offset, bytes),
        }
    }
    runs
}

/// Cuts `parts`, which lie end to end from `offset`, where segments end. Each piece comes with its offset.
pub(crate) fn pieces_of(pack: PackId, mut offset: u32, parts: Vec<Bytes>) -> Vec<(SegmentId, u32, Bytes)> {
    let mut pieces = Vec::with_capacity(parts.len());
    for mut part in parts {
        while !part.is_empty() {
            let len = (SEGMENT_BYTES - offset % SEGMENT_BYTES).min(part.len() as u32);
            pieces.push((
                SegmentId { pack, index: offset / SEGMENT_BYTES },
                offset,
                part.split_to(len as usize),
            ));
            offset += len;
        }
    }
    pieces
}

impl DiskCache {
    pub(crate) fn new(settings: DiskCacheSettings, cluster: String, runtime: Handle) -> Arc<DiskCache> {
        Arc::new(DiskCache {
            files: Files { dir: settings.dir, limit_bytes: settings.limit_bytes },
            patience: settings.patience,
            queue_bytes: settings.queue_bytes.min(MAX_QUEUED_BYTES),
            cluster,
            runtime,
            state: Mutex::default(),
            is_written: Condvar::new(),
            load_turns: Arc::new(Semaphore::new(MAX_LOADS)),
            has_warned: AtomicBool::new(false),
        })
    }

    pub(crate) fn enter_era(&self, name: Option<u64>) {
        self.state.lock().era = name;
    }

    pub(crate) fn keep_segment(self: &Arc<DiskCache>, id: SegmentId, segment: Arc<Segment>) {
        self.queue([(id, Gain::Segment(segment))]);
    }

    /// `parts` lie end to end, from `offset`.
    pub(crate) fn keep(self: &Arc<DiskCache>, pack: PackId, offset: u32, parts: Vec<Bytes>) {
        self.queue(
            pieces_of(pack, offset, parts)
                .into_iter()
                .map(|(id, offset, bytes)| (id, Gain::Piece(offset, bytes))),
        );
    }

    fn queue(self: &Arc<DiskCache>, gains: impl IntoIterator<Item = (SegmentId, Gain)>) {
        let mut state = self.state.lock();
        if state.queued_bytes >= self.queue_bytes {
            return;
        }
        for (id, gain) in gains {
            let Some(era) = state.era_of(id.pack) else { continue };
            state.queued_bytes += gain.len();
            state.queued.entry((era, id)).or_default().push(gain);
        }
        if !state.queued.is_empty() && !mem::replace(&mut state.is_writing, true) {
            // A new thread would inherit the caller's core and priority.
            let cache = self.clone();
            self.runtime.spawn(async { tokio::task::spawn_blocking(move || cache.write_queued()).await });
        }
    }

    fn write_queued(&self) {
        let mut state = self.state.lock();
        while let Some((&(era, id), gains)) = state.queued.iter().next() {
            let gains = gains.clone();
            parking_lot::MutexGuard::unlocked(&mut state, || {
                self.excuse(self.files.append(&self.name(era, id), &runs_of(id, &gains)))
            });
            state.queued_bytes -= gains.iter().map(Gain::len).sum::<usize>();
            let later =
                state.queued.remove(&(era, id)).expect("only this removes any").split_off(gains.len());
            state.queued.extend((!later.is_empty()).then_some(((era, id), later)));
            self.is_written.notify_all();
        }
        state.is_writing = false;
        self.is_written.notify_all();
    }

    /// For at most `limit`, and only while they get on.
    pub(crate) fn await_writes(&self, limit: Duration) {
        let (began, mut state) = (Instant::now(), self.state.lock());
        while state.is_writing {
            let wait = self.patience.min(limit.saturating_sub(began.elapsed()));
            if wait.is_zero() || self.is_written.wait_for(&mut state, wait).timed_out() {
                return;
            }
        }
    }

    fn is_stalled(&self) -> bool {
        let late = &mut self.state.lock().late_loads;
        late.retain(|load| load.strong_count() > 0);
        !late.is_empty()
    }

    /// All that is known of a segment, or of the bytes that are `wanted`, unless the disk is too slow.
    pub(crate) async fn load(
        self: &Arc<DiskCache>,
        id: SegmentId,
        wanted: Option<Range<u32>>,
    ) -> Option<Runs> {
        let (cache, era) = (self.clone(), self.state.lock().era_of(id.pack)?);
        if self.is_stalled() {
            return None;
        }
        let queued = self.state.lock().queued.get(&(era, id)).cloned().unwrap_or_default();
        let under_way = Arc::new(());
        let witness = Arc::downgrade(&under_way);
        let load = async {
            let turn = self.load_turns.clone().acquire_owned().await;
            let read = move || {
                let mut runs =
                    cache.excuse(cache.files.read(&cache.name(era, id), wanted)).unwrap_or_default();
                runs.extend(&runs_of(id, &queued));
                drop((turn, under_way));
                runs
            };
            self.runtime.spawn_blocking(read).await.ok()
        };
        tokio::time::timeout(self.patience, load)
            .await
            .inspect_err(|_| self.state.lock().late_loads.push(witness))
            .ok()?
    }

    fn name(&self, era: u64, SegmentId { pack, index }: SegmentId) -> String {
        let PackId { shard, session, batch } = pack;
        format!("{}-{:x}-{:x}-{:x}-{:x}-{index}", self.cluster, era, shard.0, session.0, batch.0)
    }

    fn excuse<T>(&self, result: io::Result<T>) -> Option<T> {
        let warn = |error: &io::Error| {
            if error.kind() != io::ErrorKind::NotFound && !self.has_warned.swap(true, Relaxed) {
                tracing::warn!(dir = %self.files.dir.display(), %error, "the disk cache has failed, which costs fetches");
            }
        };
        result.inspect_err(warn).ok()
    }
}

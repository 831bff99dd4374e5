//! A server's work for the index of hashes: copying private packs to shared ones, listing them, reading their lists, and mending them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use deputy_proto::{Checkup, Chunk, ChunkHash, Health, PackId, PackStamp};
use deputy_store::backend::{LISTING_INTERVAL, MAX_LISTING_LAG};
use deputy_store::fetch::{self, Place, Scope, SegmentId};
use deputy_store::segments::{assemble, segments_of};
use deputy_store::store::Objects;
use deputy_store::tries::Failure;
use deputy_store::whole::{self, Contents};
use deputy_store::{Store, StoreError, shared};
use futures_util::{StreamExt, future, stream};

use crate::second_copy::SecondCopy;

/// Of one job.
const CONCURRENT_READS: usize = 16;
/// Enough for the list of a full pack of source files.
const USUAL_LIST_BYTES: u32 = 64 << 10;
/// Whatever is offered, a copy reads no more than this, a megabyte each.
const MAX_SEGMENTS: usize = 96;

/// Each method tries once, in the background. Where `done` gets a list, that is the shared pack's, and means success.
pub struct Sharer(pub Store);

impl Sharer {
    /// Writes `to`, which must be a name that has never been used, with those chunks `from` each pack that are still there and
    /// have the hashes that were claimed.
    pub fn copy(
        &self,
        from: Vec<(PackId, Vec<Chunk>)>,
        to: PackId,
        done: impl FnOnce(Option<(Vec<Chunk>, PackStamp)>) + Send + 'static,
    ) {
        let objects = self.0.objects.clone();
        self.0.runtime().spawn(async move {
            done(or_none(
                to,
                objects.in_time(copy(&objects, from, to)).await.flatten().map_err(Failure::Store),
            ));
        });
    }

    pub fn read_list(&self, pack: PackId, done: impl FnOnce(Option<Vec<Chunk>>) + Send + 'static) {
        let objects = self.0.objects.clone();
        self.0.runtime().spawn(async move {
            let head = objects.in_time(head_of(&objects, pack)).await;
            // Its list may have outlived its chunks. It was retired, but an override may have given that up.
            // Nor is any new file pointed at bytes that a client could change.
            let list = |head: Contents| {
                if head.is_compacted() || !pack.is_signed() { Some(Vec::new()) } else { list_in(&head) }
            };
            done(or_none(pack, head.map_err(Failure::Store).flatten().map(list)));
        });
    }

    pub fn check(&self, checkup: Checkup, done: impl FnOnce(Health) + Send + 'static) {
        let objects = self.0.objects.clone();
        self.0.runtime().spawn(async move {
            done(objects.in_time(check(&objects, checkup)).await.flatten().unwrap_or(Health::Unknown));
        });
    }

    /// `done` gets the stamp of each of `packs` whose first try a listing shows, unless that fails. They must be in order.
    pub fn call_roll(
        &self,
        packs: Vec<PackId>,
        done: impl FnOnce(Option<Vec<Option<PackStamp>>>) + Send + 'static,
    ) {
        let objects = self.0.objects.clone();
        self.0
            .runtime()
            .spawn(async move { done(objects.in_time(objects.stamps(packs)).await.flatten().ok()) });
    }
}

pub(crate) fn list_in(contents: &Contents) -> Option<Vec<Chunk>> {
    shared::list(&contents.intact_start(shared::MAX_LIST_BYTES))
}

/// Enough of a shared pack for its list.
async fn head_of(objects: &Objects, pack: PackId) -> Result<Contents, Failure> {
    let head = Contents::read(objects, pack, USUAL_LIST_BYTES).await?;
    if list_in(&head).is_some() {
        Ok(head)
    } else {
        Contents::read(objects, pack, shared::MAX_LIST_BYTES).await
    }
}

/// It reads only the segments that have the chunks. One that can't be read costs only those.
async fn copy(
    objects: &Objects,
    from: Vec<(PackId, Vec<Chunk>)>,
    to: PackId,
) -> Result<Option<(Vec<Chunk>, PackStamp)>, StoreError> {
    let mut offered = Vec::new();
    for (pack, chunks) in from {
        let fits = |chunk: &Chunk| u64::from(chunk.offset) + u64::from(chunk.len) <= shared::MAX_BYTES.into();
        offered.extend(chunks.into_iter().filter(fits).map(|chunk| (pack, chunk)));
    }
    let places = |(pack, chunk): (PackId, Chunk)| {
        segments_of(pack, chunk.offset, chunk.len).map(|id| (id.pack, id.index))
    };
    let read = |(pack, index)| async move {
        let found =
            fetch::segment(objects, SegmentId { pack, index }, Scope::Any, Some(Place::default())).await;
        Some(((pack, index), Arc::new(found.ok()?.segment)))
    };
    let needed = BTreeSet::from_iter(offered.iter().copied().flat_map(places));
    let reads = stream::iter(needed).take(MAX_SEGMENTS).map(read).buffer_unordered(CONCURRENT_READS);
    let segments: BTreeMap<_, _> = reads.filter_map(future::ready).collect().await;
    let with_bytes = offered.into_iter().filter_map(|(pack, chunk)| {
        let own: Option<Vec<_>> = places((pack, chunk)).map(|place| segments.get(&place).cloned()).collect();
        Some((chunk.hash, assemble(&own?, chunk.offset, chunk.len).ok()?))
    });
    let Some((parts, list)) = shared::compose_from(with_bytes) else { return Ok(None) };
    drop(segments);
    whole::write_twice(objects, to, parts).await?;
    // Until it is listed, a roll call would take it for lost.
    let began = Instant::now();
    loop {
        let stamp = objects.stamps(vec![to]).await?[0];
        if stamp.is_some() || !objects.is_service() || began.elapsed() >= MAX_LISTING_LAG {
            return Ok(stamp.map(|stamp| (list, stamp)));
        }
        tokio::time::sleep(LISTING_INTERVAL).await;
    }
}

/// Mending writes a try with all the bytes that were written at first, or nothing. So it may take the place of any other,
/// whatever collectors, operators and other leaders are doing meanwhile.
///
/// Only the first try is known to be confirmed. Bytes that are found in any other may yet vanish, so they are written again.
///
/// New files may rest on a pack that is called sound. So that takes a second copy too, which is written if there is none.
async fn check(
    objects: &Arc<Objects>,
    Checkup { pack, list, spares }: Checkup,
) -> Result<Health, StoreError> {
    let (contents, second) = future::join(remains(objects, pack), SecondCopy::of(objects, pack)).await;
    let contents = contents?;
    let own_list = list_in(&contents).unwrap_or_default();
    let has_list = list.is_empty() || list == own_list;
    let list = if has_list { own_list } else { list };
    let mut found: BTreeMap<_, _> = list.iter().filter_map(|chunk| true_chunk(&contents, chunk)).collect();
    let missing = BTreeSet::from_iter(list.iter().map(|it| it.hash).filter(|it| !found.contains_key(it)));
    let is_whole = has_list && !list.is_empty() && missing.is_empty();
    if contents.is_compacted() {
        return Ok(Health::Sound);
    }
    if is_whole && contents.is_first_try() {
        return second?.restore(objects, &contents).await.map(|()| Health::Sound);
    }

    let mut lacking = missing.clone();
    let spares = Vec::from_iter(spares.into_iter().filter(|(_, chunk)| lacking.remove(&chunk.hash)));
    if spares.len() >= missing.len() {
        for source in BTreeSet::from_iter(spares.iter().map(|&(source, _)| source)) {
            let contents = remains(objects, source).await?;
            let here = spares.iter().filter(|(it, _)| *it == source);
            found.extend(here.filter_map(|(_, chunk)| true_chunk(&contents, chunk)));
        }
    }
    let Some(parts) = shared::recompose(&list, |chunk| found.get(&chunk.hash).cloned()) else {
        if !list.is_empty() {
            tracing::error!(object = %objects.path(pack), chunks = missing.len(), "a shared pack is damaged");
        }
        return Ok(Health::Damaged(list));
    };
    let mut old = whole::all_keys(objects, pack).await?;
    old.extend(second.iter().flat_map(SecondCopy::damaged).filter(|key| key.is_mirror()));
    whole::supersede(objects, pack, old, parts).await?;
    tracing::warn!(object = %objects.path(pack), "mended a damaged shared pack");
    Ok(Health::Sound)
}

/// Whether a shared pack is sound in a try that is known to be confirmed. It may write one.
pub(crate) async fn confirm(objects: &Arc<Objects>, pack: PackId) -> bool {
    let checkup = Checkup { pack, list: Vec::new(), spares: Vec::new() };
    objects.in_time(check(objects, checkup)).await.flatten() == Ok(Health::Sound)
}

/// Whatever can be read of a shared pack, which may be nothing.
async fn remains(objects: &Objects, pack: PackId) -> Result<Contents, StoreError> {
    match Contents::read(objects, pack, shared::MAX_BYTES).await {
        Ok(contents) => Ok(contents),
        Err(Failure::NotFound | Failure::Damaged(_)) => objects.probe().await.map(|()| Contents::default()),
        Err(Failure::Store(error)) => Err(error),
    }
}

fn true_chunk(contents: &Contents, chunk: &Chunk) -> Option<(ChunkHash, Bytes)> {
    let bytes = contents.slice(chunk.offset, chunk.len)?;
    (ChunkHash::of([&bytes[..]]) == chunk.hash).then_some((chunk.hash, bytes))
}

fn or_none<T>(pack: PackId, result: Result<Option<T>, Failure>) -> Option<T> {
    result.inspect_err(|failure| tracing::debug!(?pack, ?failure, "cannot share a pack")).ok()?
}

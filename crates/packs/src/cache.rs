//! Segments in memory, and the choice of what to read ahead.
//!
//! A pack's bytes never change, so none here can go stale within an era. Its holes may fill after an override, so a read that meets one asks the store.
//!
//! A session's packs are laid down in the order that its programs wrote, and that is much the order in which
//! others read. So read-ahead follows the stream of segments, on into the next batch's pack, and knows nothing
//! of files: one large file and a tree of small ones look alike.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use deputy_proto::{PackId, Seq};
use deputy_store::fetch::{Segment, SegmentId};
use deputy_store::format::Block;
use lru::LruCache;
use rustc_hash::FxBuildHasher;

use crate::disk_cache::Runs;

/// The most segments that are fetched ahead of one reader.
const MAX_WINDOW: u32 = 16;
/// What an entry costs besides its blocks, roughly.
const ENTRY_BYTES: usize = 256;

/// With the number of eras that had passed, unless its pack outlasts them.
type Key = (Option<u64>, SegmentId);

pub(crate) struct Cache {
    past_eras: u64,
    entries: LruCache<Key, Entry, FxBuildHasher>,
    /// What the disk cache had, with the weight of each. It counts in `bytes`.
    loaded: LruCache<Key, (Arc<Runs>, usize), FxBuildHasher>,
    loaded_bytes: usize,
    bytes: usize,
    capacity_bytes: usize,
}

struct Entry {
    segment: Arc<Segment>,
    /// How many segments to read ahead when this one is first used.
    window: u32,
}

/// A segment worth fetching now, and the window that it is to carry.
pub(crate) struct Ahead {
    pub(crate) id: SegmentId,
    pub(crate) window: u32,
}

impl Cache {
    pub(crate) fn new(capacity_bytes: usize) -> Cache {
        Cache {
            past_eras: 0,
            entries: LruCache::unbounded_with_hasher(FxBuildHasher),
            loaded: LruCache::unbounded_with_hasher(FxBuildHasher),
            loaded_bytes: 0,
            bytes: 0,
            capacity_bytes,
        }
    }

    /// What belongs to that era can no longer be found, and is pushed out in time.
    pub(crate) fn end_era(&mut self) {
        self.past_eras += 1;
    }

    /// What an upload or fetch brings is kept only if this has not risen since it began.
    pub(crate) fn past_eras(&self) -> u64 {
        self.past_eras
    }

    fn key(&self, id: SegmentId) -> Key {
        ((!id.pack.outlasts_eras()).then_some(self.past_eras), id)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn contains(&self, id: SegmentId) -> bool {
        self.entries.contains(&self.key(id))
    }

    pub(crate) fn insert(&mut self, id: SegmentId, segment: Arc<Segment>, window: u32) {
        self.remove(id);
        self.bytes += weight(&segment);
        self.entries.put(self.key(id), Entry { segment, window });
        self.shrink(false);
    }

    pub(crate) fn insert_loaded(&mut self, id: SegmentId, runs: Arc<Runs>) {
        self.insert_weighing(id, ENTRY_BYTES + runs.weight(), runs);
    }

    fn insert_weighing(&mut self, id: SegmentId, new: usize, runs: Arc<Runs>) {
        let old = self.loaded.put(self.key(id), (runs, new)).map_or(0, |(_, weight)| weight);
        (self.bytes, self.loaded_bytes) = (self.bytes + new - old, self.loaded_bytes + new - old);
        self.shrink(true);
    }

    /// Its `pieces` are in memory anyway, so their bytes do not count.
    pub(crate) fn add_pieces(
        &mut self,
        id: SegmentId,
        range: Range<u32>,
        pieces: &[(SegmentId, u32, Bytes)],
    ) {
        if self.loaded.get(&self.key(id)).is_some_and(|(runs, _)| runs.covers(&range)) {
            return;
        }
        let (mut runs, weight) = self.loaded.pop(&self.key(id)).unwrap_or_default();
        (self.bytes, self.loaded_bytes) = (self.bytes - weight, self.loaded_bytes - weight);
        pieces.iter().for_each(|(_, offset, bytes)| Arc::make_mut(&mut runs).add(*offset, bytes));
        self.insert_weighing(id, ENTRY_BYTES + runs.weight() - runs.len(), runs);
    }

    pub(crate) fn loaded(&mut self, id: SegmentId) -> Option<Arc<Runs>> {
        self.loaded.get(&self.key(id)).map(|(runs, _)| runs.clone())
    }

    /// Either kind pushes the other out, down to a quarter of the room.
    fn shrink(&mut self, has_loaded: bool) {
        let most_loaded = self.capacity_bytes / 4 * if has_loaded { 3 } else { 1 };
        while self.bytes > self.capacity_bytes {
            if self.loaded_bytes > most_loaded {
                let (_, (_, weight)) = self.loaded.pop_lru().expect("they have a weight");
                (self.bytes, self.loaded_bytes) = (self.bytes - weight, self.loaded_bytes - weight);
            } else {
                self.bytes -= weight(&self.entries.pop_lru().expect("they have the rest").1.segment);
            }
        }
    }

    pub(crate) fn clear(&mut self) {
        *self = Cache { past_eras: self.past_eras, ..Cache::new(self.capacity_bytes) };
    }

    pub(crate) fn remove(&mut self, id: SegmentId) {
        self.bytes -= self.entries.pop(&self.key(id)).map_or(0, |entry| weight(&entry.segment));
    }

    /// Uses a segment. What should be fetched because of that is added to `ahead`.
    pub(crate) fn get(&mut self, id: SegmentId, ahead: &mut Vec<Ahead>) -> Option<Arc<Segment>> {
        let entry = self.entries.get_mut(&self.key(id))?;
        let (segment, window) = (entry.segment.clone(), std::mem::take(&mut entry.window));
        // A pack's length is known only once its first segment is here. Until then, only that segment is asked
        // for, and the pack is taken to be as long as the one before.
        let (mut id, mut segments_in_pack, mut is_length_known) = (id, segment.segments_in_pack, true);
        for _ in 0..window {
            id = successor(id, segments_in_pack);
            let cached = self.entries.peek(&self.key(id));
            if id.index == 0 {
                segments_in_pack = cached.map_or(segments_in_pack, |entry| entry.segment.segments_in_pack);
                is_length_known = cached.is_some();
            }
            if cached.is_none() && (is_length_known || id.index == 0) {
                ahead.push(Ahead { id, window: self.limit(2 * window) });
            }
        }
        Some(segment)
    }

    /// The window for a segment that a reader has missed: none, unless it seems to be reading in order.
    pub(crate) fn window_after_miss(&self, id: SegmentId) -> u32 {
        let before = match id.index.checked_sub(1) {
            Some(index) => SegmentId { index, ..id },
            None => {
                SegmentId { pack: PackId { batch: Seq(id.pack.batch.0.wrapping_sub(1)), ..id.pack }, ..id }
            }
        };
        if self.contains(before) { self.limit(2) } else { 0 }
    }

    /// Read-ahead must not push out what it has just fetched.
    fn limit(&self, window: u32) -> u32 {
        window.min((self.capacity_bytes >> 22).min(MAX_WINDOW as usize) as u32)
    }
}

fn successor(SegmentId { pack, index }: SegmentId, segments_in_pack: u32) -> SegmentId {
    if index + 1 < segments_in_pack {
        SegmentId { pack, index: index + 1 }
    } else {
        SegmentId { pack: PackId { batch: pack.batch.next(), ..pack }, index: 0 }
    }
}

fn weight(segment: &Segment) -> usize {
    ENTRY_BYTES + segment.blocks.len() * size_of::<Block>() + segment.stored_bytes
}

//! Chunks in memory, and the choice of what to read ahead.
//!
//! A pack's bytes never change and its holes never fill, so nothing here can go stale.
//!
//! A session's packs are laid down in the order that its programs wrote, and that is much the order in which
//! others read. So read-ahead follows the stream of chunks, on into the next batch's pack, and knows nothing
//! of files: one large file and a tree of small ones look alike.

use std::sync::Arc;

use deputy_proto::{PackId, Seq};
use lru::LruCache;
use rustc_hash::FxBuildHasher;

use crate::fetch::{Chunk, ChunkId};
use crate::format::Block;

/// The most chunks that are fetched ahead of one reader.
const MAX_WINDOW: u32 = 16;
/// What an entry costs besides its blocks, roughly.
const ENTRY_BYTES: usize = 256;

pub(crate) struct Cache {
    entries: LruCache<ChunkId, Entry, FxBuildHasher>,
    bytes: usize,
    capacity_bytes: usize,
}

struct Entry {
    chunk: Arc<Chunk>,
    /// How many chunks to read ahead when this one is first used.
    window: u32,
}

/// A chunk worth fetching now, and the window that it is to carry.
pub(crate) struct Ahead {
    pub(crate) id: ChunkId,
    pub(crate) window: u32,
}

impl Cache {
    pub(crate) fn new(capacity_bytes: usize) -> Cache {
        Cache { entries: LruCache::unbounded_with_hasher(FxBuildHasher), bytes: 0, capacity_bytes }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn insert(&mut self, id: ChunkId, chunk: Arc<Chunk>, window: u32) {
        self.bytes += weight(&chunk);
        let replaced = self.entries.put(id, Entry { chunk, window });
        self.bytes -= replaced.map_or(0, |entry| weight(&entry.chunk));
        while self.bytes > self.capacity_bytes
            && let Some((_, entry)) = self.entries.pop_lru()
        {
            self.bytes -= weight(&entry.chunk);
        }
    }

    /// Uses a chunk. What should be fetched because of that is added to `ahead`.
    pub(crate) fn get(&mut self, id: ChunkId, ahead: &mut Vec<Ahead>) -> Option<Arc<Chunk>> {
        let entry = self.entries.get_mut(&id)?;
        let (chunk, window) = (entry.chunk.clone(), std::mem::take(&mut entry.window));
        // A pack's length is known only once its first chunk is here. Until then, only that chunk is asked
        // for, and the pack is taken to be as long as the one before.
        let (mut id, mut chunks_in_pack, mut is_length_known) = (id, chunk.chunks_in_pack, true);
        for _ in 0..window {
            id = successor(id, chunks_in_pack);
            let cached = self.entries.peek(&id);
            if id.index == 0 {
                chunks_in_pack = cached.map_or(chunks_in_pack, |entry| entry.chunk.chunks_in_pack);
                is_length_known = cached.is_some();
            }
            if cached.is_none() && (is_length_known || id.index == 0) {
                ahead.push(Ahead { id, window: self.limit(2 * window) });
            }
        }
        Some(chunk)
    }

    /// The window for a chunk that a reader has missed: none, unless it seems to be reading in order.
    pub(crate) fn window_after_miss(&self, id: ChunkId) -> u32 {
        let before = match id.index.checked_sub(1) {
            Some(index) => ChunkId { index, ..id },
            None => ChunkId { pack: PackId { batch: Seq(id.pack.batch.0.wrapping_sub(1)), ..id.pack }, ..id },
        };
        if self.entries.contains(&before) { self.limit(2) } else { 0 }
    }

    /// Read-ahead must not push out what it has just fetched.
    fn limit(&self, window: u32) -> u32 {
        window.min((self.capacity_bytes >> 22).min(MAX_WINDOW as usize) as u32)
    }
}

fn successor(ChunkId { pack, index }: ChunkId, chunks_in_pack: u32) -> ChunkId {
    if index + 1 < chunks_in_pack {
        ChunkId { pack, index: index + 1 }
    } else {
        ChunkId { pack: PackId { batch: pack.batch.next(), ..pack }, index: 0 }
    }
}

fn weight(chunk: &Chunk) -> usize {
    ENTRY_BYTES + chunk.blocks.len() * size_of::<Block>() + chunk.stored_bytes
}

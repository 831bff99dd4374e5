//! Where a copy of the index has seen chunks in shared packs.
//!
//! A shared pack's name is never used twice and its bytes never change, so a place stays true. Whether the pack may still be
//! pointed into is for the index to say. What has not been asked for in two generations is forgotten.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{ChunkHash, Instant, PackId};
use rustc_hash::FxHashMap;

/// That many just fit a table of 47 MB.
const CHUNKS_PER_GENERATION: usize = 900_000;
const GENERATION_TIME: Duration = Duration::from_secs(900);

/// Where a chunk is.
#[derive(Clone, Copy)]
struct Place {
    /// Its number here.
    pack: u32,
    offset: u32,
    /// In the pack's list.
    position: u16,
}

#[derive(Default)]
pub(crate) struct Places {
    /// The newer generation is first.
    chunks: [FxHashMap<ChunkHash, Place>; 2],
    /// By their numbers. A pack is forgotten by losing its number, which leaves its chunks to die with their generation.
    packs: FxHashMap<u32, Pack>,
    numbers: BTreeMap<PackId, u32>,
    last_number: u32,
    generation_began: Instant,
}

struct Pack {
    id: PackId,
    /// The chunks that have been found since the last report, as a bitmap over its list.
    used: Vec<u64>,
    is_in_newer_generation: bool,
}

impl Places {
    /// The pack of each chunk, and its offset.
    pub(crate) fn find_all(&mut self, hashes: &[ChunkHash]) -> Vec<Option<(PackId, u32)>> {
        // Nearly each lookup waits for memory. In a loop that does nothing else, those waits overlap.
        let in_newer = Vec::from_iter(hashes.iter().map(|hash| self.chunks[0].get(hash).copied()));
        hashes.iter().zip(in_newer).map(|(hash, in_newer)| self.find(hash, in_newer)).collect()
    }

    fn find(&mut self, hash: &ChunkHash, in_newer: Option<Place>) -> Option<(PackId, u32)> {
        let [newer, older] = &mut self.chunks;
        let place = in_newer.or_else(|| older.get(hash).copied())?;
        let pack = self.packs.get_mut(&place.pack)?;
        if in_newer.is_none() {
            newer.insert(*hash, place);
            pack.is_in_newer_generation = true;
        }
        let word = usize::from(place.position / 64);
        pack.used.resize(pack.used.len().max(word + 1), 0);
        pack.used[word] |= 1 << (place.position % 64);
        Some((pack.id, place.offset))
    }

    /// What has been found since the last call.
    pub(crate) fn take_used(&mut self) -> Vec<(PackId, Vec<u64>)> {
        let used = self.packs.values_mut().filter(|pack| !pack.used.is_empty());
        used.map(|pack| (pack.id, std::mem::take(&mut pack.used))).collect()
    }

    pub(crate) fn remember(&mut self, hash: ChunkHash, (id, offset): (PackId, u32), position: u16) {
        if self.last_number == u32::MAX {
            *self = Places::default();
        }
        let number = *self.numbers.entry(id).or_insert_with(|| {
            self.last_number += 1;
            self.last_number
        });
        let pack = Pack { id, used: Vec::new(), is_in_newer_generation: true };
        self.packs.entry(number).or_insert(pack).is_in_newer_generation = true;
        self.chunks[0].insert(hash, Place { pack: number, offset, position });
    }

    pub(crate) fn forget(&mut self, pack: PackId) {
        self.numbers.remove(&pack).inspect(|number| _ = self.packs.remove(number));
    }

    /// Begins a new generation if the newer one is full or old. Call it after each question and answer.
    pub(crate) fn age(&mut self, now: Instant) {
        if self.chunks[0].len() >= CHUNKS_PER_GENERATION
            || now.since(self.generation_began) >= GENERATION_TIME
        {
            self.generation_began = now;
            self.chunks[1] = std::mem::take(&mut self.chunks[0]);
            self.numbers.retain(|_, number| {
                let is_kept = self
                    .packs
                    .get_mut(number)
                    .is_some_and(|it| std::mem::take(&mut it.is_in_newer_generation));
                if !is_kept {
                    self.packs.remove(number);
                }
                is_kept
            });
        }
    }
}

//! Where a copy of the index has seen chunks in shared packs.
//!
//! A shared pack's name is never used twice and its bytes never change, so a place stays true. Whether the pack may still be
//! pointed into is for the index to say. What has not been asked for in two generations is forgotten.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{ChunkHash, Instant, PackId};
use rustc_hash::FxHashMap;

/// That many just fit a table of 41 MB.
const CHUNKS_PER_GENERATION: usize = 900_000;
const GENERATION_TIME: Duration = Duration::from_secs(900);

/// A chunk, and where it is.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub(crate) hash: ChunkHash,
    pub(crate) pack: PackId,
    pub(crate) offset: u32,
}

#[derive(Default)]
pub(crate) struct Places {
    /// For each hash, its pack's number and its offset. The newer generation is first.
    chunks: [FxHashMap<ChunkHash, (u32, u32)>; 2],
    /// By their numbers. A pack is forgotten by losing its number, which leaves its chunks to die with their generation.
    packs: FxHashMap<u32, Pack>,
    numbers: BTreeMap<PackId, u32>,
    last_number: u32,
    generation_began: Instant,
}

struct Pack {
    /// The chunk that stands for all others in the pack.
    sample: Place,
    is_in_newer_generation: bool,
}

impl Places {
    /// The chunk's offset, and the sample of its pack.
    pub(crate) fn find(&mut self, hash: &ChunkHash) -> Option<(u32, Place)> {
        let [newer, older] = &mut self.chunks;
        let in_newer = newer.get(hash).copied();
        let (number, offset) = in_newer.or_else(|| older.get(hash).copied())?;
        let pack = self.packs.get_mut(&number)?;
        if in_newer.is_none() {
            newer.insert(*hash, (number, offset));
            pack.is_in_newer_generation = true;
        }
        Some((offset, pack.sample))
    }

    pub(crate) fn remember(&mut self, place: Place) {
        if self.last_number == u32::MAX {
            *self = Places::default();
        }
        let number = *self.numbers.entry(place.pack).or_insert_with(|| {
            self.last_number += 1;
            self.last_number
        });
        let pack = Pack { sample: place, is_in_newer_generation: true };
        self.packs.entry(number).or_insert(pack).is_in_newer_generation = true;
        self.chunks[0].insert(place.hash, (number, place.offset));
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

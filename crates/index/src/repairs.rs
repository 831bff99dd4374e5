//! Which shared pack to check next, and what the damaged ones should hold.
//!
//! A server checks a pack when anybody has failed to read it, and now and then while clients are being sent to it. A damaged
//! one leaves the catalogue, so the next client with those bytes uploads them. Once they are in another shared pack, the
//! damaged one is checked again, and mended from that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deputy_proto::{Chunk, ChunkHash, Health, Instant, PackId, probe};

/// Beyond these, more reports are ignored, and the oldest damaged pack is left as it is.
const MAX_SUSPECTS: usize = 1024;
const MAX_DAMAGED: usize = 256;
/// What scrubbing may read. A small pack counts as this much too.
const SCRUBBED_BYTES_PER_SECOND: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct Repairs {
    /// One at a time, so that no client can make a server read much.
    under_way: Option<PackId>,
    suspects: BTreeSet<PackId>,
    scrub_at: Instant,
    damaged: BTreeMap<PackId, Damaged>,
}

struct Damaged {
    list: Vec<Chunk>,
    /// Of the hashes in the list.
    prefixes: BTreeSet<u64>,
    /// It has been reported again, or its checkup has failed.
    is_due: bool,
}

impl Damaged {
    fn has_any(&self, chunks: &[Chunk]) -> bool {
        chunks.iter().any(|chunk| self.prefixes.contains(&chunk.hash.prefix()))
    }
}

impl Repairs {
    pub(crate) fn suspect(&mut self, pack: PackId) {
        if let Some(damaged) = self.damaged.get_mut(&pack) {
            damaged.is_due = true;
        } else if pack.is_shared() && self.suspects.len() < MAX_SUSPECTS {
            self.suspects.insert(pack);
        }
    }

    /// Each round of the collector paces the checkups of damaged packs.
    pub(crate) fn on_round(&mut self) {
        let due =
            self.damaged.iter_mut().filter_map(|(&pack, it)| std::mem::take(&mut it.is_due).then_some(pack));
        self.suspects.extend(due);
    }

    /// The pack to check now, with its list if it is known to be damaged. `due` gives the next to scrub, and its size.
    pub(crate) fn start_checkup(
        &mut self,
        now: Instant,
        due: impl FnOnce() -> Option<(PackId, u64)>,
    ) -> Option<(PackId, Option<Vec<Chunk>>)> {
        if self.under_way.is_some() {
            return None;
        }
        let pack = self.suspects.pop_first().or_else(|| self.next_routine(now, due))?;
        self.under_way = Some(pack);
        Some((pack, self.damaged.get(&pack).map(|it| it.list.clone())))
    }

    fn next_routine(&mut self, now: Instant, due: impl FnOnce() -> Option<(PackId, u64)>) -> Option<PackId> {
        if now < self.scrub_at {
            return None;
        }
        let (pack, bytes) = due().unzip();
        self.scrub_at = now + Duration::from_secs(bytes.unwrap_or(1).div_ceil(SCRUBBED_BYTES_PER_SECOND));
        pack
    }

    /// The checkup may have been an earlier leader's.
    pub(crate) fn on_checked(&mut self, pack: PackId, health: &Health, has_spare: impl Fn(&Chunk) -> bool) {
        self.under_way.take_if(|it| *it == pack);
        match health {
            Health::Sound if self.damaged.remove(&pack).is_some() => probe::reached("mended a shared pack"),
            Health::Damaged(list) => {
                // Without the list, the checkup was given no spares.
                if !self.damaged.contains_key(&pack) && list.iter().any(has_spare) {
                    self.suspects.insert(pack);
                }
            }
            Health::Unknown if self.damaged.contains_key(&pack) => self.suspect(pack),
            Health::Sound | Health::Unknown => {}
        }
    }

    pub(crate) fn note_damaged(&mut self, pack: PackId, list: Vec<Chunk>) {
        if !list.is_empty() {
            let prefixes = list.iter().map(|chunk| chunk.hash.prefix()).collect();
            self.damaged.entry(pack).or_insert(Damaged { list, prefixes, is_due: false });
        }
        if self.damaged.len() > MAX_DAMAGED
            && let Some((oldest, _)) = self.damaged.pop_first()
        {
            self.suspects.remove(&oldest);
        }
    }

    pub(crate) fn damaged(&self) -> impl Iterator<Item = PackId> {
        self.damaged.keys().copied()
    }

    pub(crate) fn need(&self, hash: &ChunkHash) -> bool {
        self.damaged.values().any(|it| it.prefixes.contains(&hash.prefix()))
    }

    /// These `chunks` have entered the catalogue.
    pub(crate) fn on_shared(&mut self, chunks: &[Chunk]) {
        self.suspects.extend(self.damaged.iter().filter(|(_, it)| it.has_any(chunks)).map(|(&pack, _)| pack));
    }
}

//! What clients have said of bytes that are in no shared pack: who is uploading them, and which private pack has them.
//!
//! Most bytes are never seen again, so the older half of all this is forgotten whenever the newer half is full.

use std::collections::{BTreeMap, VecDeque};

use deputy_proto::{Chunk, ChunkHash, PackId, Whereabouts, stable_hash};
use rustc_hash::FxHashMap;

/// A generation takes about 100 bytes for each.
const CHUNKS_PER_GENERATION: usize = 1 << 19;
/// A server that is full keeps no more than this share of a generation.
const FEW: usize = 16;
/// After so many claims or offers have come to nothing, nobody waits for the chunk. They might all have to upload it in turn.
const MAX_LETDOWNS: u8 = 3;

pub(crate) struct Sightings {
    salt: u64,
    newer: Generation,
    older: Generation,
}

#[derive(Default)]
struct Generation {
    /// By [`Sightings::key`].
    latest: FxHashMap<u64, Sighting>,
    offers: BTreeMap<PackId, Offer>,
    /// The chunks of all offers that it has had.
    offered: usize,
    /// Offers that wait to be copied.
    wanted: VecDeque<PackId>,
}

impl Generation {
    fn chunks(&self) -> usize {
        self.latest.len().max(self.offered)
    }
}

#[derive(Clone, Copy)]
struct Sighting {
    /// The whole pack of the batch that claimed the chunk, or the pack that was offered with it.
    pack: PackId,
    is_claim: bool,
    /// Whether another batch has had the same chunk.
    is_repeated: bool,
    letdowns: u8,
}

impl Sighting {
    fn is_promising(self) -> bool {
        self.letdowns < MAX_LETDOWNS
    }

    /// For the batch that has claimed the chunk.
    fn answer(self) -> Whereabouts {
        if self.is_repeated { Whereabouts::Wanted } else { Whereabouts::Unknown }
    }
}

struct Offer {
    /// Taken when the copy begins.
    chunks: Vec<Chunk>,
    is_wanted: bool,
}

impl Sightings {
    /// No client may know the `salt`.
    pub(crate) fn new(salt: u64) -> Sightings {
        Sightings { salt, newer: Generation::default(), older: Generation::default() }
    }

    /// Clients choose the hashes, and could otherwise choose many that collide in a table.
    fn key(&self, hash: &ChunkHash) -> u64 {
        stable_hash([hash.prefix(), self.salt].map(u64::to_le_bytes).as_flattened())
    }

    /// Brings what is known of these into the processor's cache, all side by side.
    pub(crate) fn preload<'a>(&self, hashes: impl Iterator<Item = &'a ChunkHash>) {
        let keys = Vec::from_iter(hashes.map(|hash| self.key(hash)));
        for generation in [&self.newer, &self.older] {
            std::hint::black_box(keys.iter().filter(|key| generation.latest.contains_key(key)).count());
        }
    }

    /// Whether the chunk may be coming from any batch but `asker`. If it is on offer, it is wanted from now on.
    pub(crate) fn may_come(&mut self, asker: PackId, hash: &ChunkHash) -> bool {
        self.latest(hash).is_some_and(|it| it.pack.whole() != asker && (it.is_claim || self.want(it.pack)))
    }

    /// Also returns whether `asker` has newly claimed the chunk. `is_uploading` says whether another batch's claim stands.
    pub(crate) fn ask(
        &mut self,
        asker: PackId,
        hash: &ChunkHash,
        mut is_uploading: impl FnMut(PackId) -> bool,
    ) -> (Whereabouts, bool) {
        let mut claim = Sighting { pack: asker, is_claim: true, is_repeated: false, letdowns: 0 };
        match self.latest(hash) {
            None => {}
            Some(own) if own.pack.whole() == asker && !own.pack.is_resident() => {
                return (own.answer(), false);
            }
            Some(other) if self.want(other.pack) && other.is_promising() => {
                return (Whereabouts::Coming, false);
            }
            Some(other) if other.is_claim && other.is_promising() && is_uploading(other.pack) => {
                self.note(hash, Sighting { is_repeated: true, ..other });
                return (Whereabouts::Coming, false);
            }
            Some(other) => (claim.is_repeated, claim.letdowns) = (true, other.letdowns.saturating_add(1)),
        }
        self.note(hash, claim);
        (claim.answer(), true)
    }

    /// The chunks are in a resident pack, which can't be copied. So they are not coming, and whoever has them next uploads them.
    pub(crate) fn disclaim(&mut self, pack: PackId, chunks: &[Chunk]) {
        for chunk in chunks {
            if self.latest(&chunk.hash).is_none_or(|it| {
                (it.pack.shard, it.pack.session) == (pack.shard, pack.session) && !self.is_on_offer(it.pack)
            }) {
                self.note(&chunk.hash, Sighting { pack, is_claim: false, is_repeated: false, letdowns: 0 });
            }
        }
    }

    /// A pack with a chunk that has been seen before is wanted at once: its files may be gone before anybody asks again.
    pub(crate) fn offer(&mut self, pack: PackId, mut chunks: Vec<Chunk>) {
        if self.is_on_offer(pack) {
            return;
        }
        let mut is_repeated = false;
        chunks.retain(|chunk| {
            let latest = self.latest(&chunk.hash);
            let mut letdowns = latest.map_or(0, |it| it.letdowns);
            match latest {
                None => {}
                Some(own) if own.pack.whole() == pack.whole() => is_repeated |= own.is_repeated,
                Some(other) if self.want(other.pack) => return false,
                Some(_) => (is_repeated, letdowns) = (true, letdowns.saturating_add(1)),
            }
            self.note(&chunk.hash, Sighting { pack, is_claim: false, is_repeated: false, letdowns });
            true
        });
        if !chunks.is_empty() {
            self.newer.offered += chunks.len();
            self.newer.offers.insert(pack, Offer { chunks, is_wanted: false });
        }
        if is_repeated {
            self.want(pack);
        }
    }

    /// The next offer to copy, if it `fits`. It stays on offer, so that its chunks are still coming, until it is withdrawn.
    pub(crate) fn next_wanted(&mut self, fits: impl Fn(&[Chunk]) -> bool) -> Option<(PackId, Vec<Chunk>)> {
        [&mut self.older, &mut self.newer].into_iter().find_map(|Generation { wanted, offers, .. }| {
            let pack = wanted.pop_front_if(|pack| offers.get(pack).is_none_or(|it| fits(&it.chunks)))?;
            Some((pack, std::mem::take(&mut offers.get_mut(&pack)?.chunks)))
        })
    }

    pub(crate) fn wanted_count(&self) -> usize {
        self.newer.wanted.len() + self.older.wanted.len()
    }

    pub(crate) fn withdraw(&mut self, pack: PackId) {
        self.newer.offers.remove(&pack);
        self.older.offers.remove(&pack);
    }

    /// Has `pack` copied, if it is on offer, and says whether it is.
    pub(crate) fn want(&mut self, pack: PackId) -> bool {
        [&mut self.newer, &mut self.older].into_iter().any(|generation| {
            let Some(offer) = generation.offers.get_mut(&pack) else { return false };
            if !std::mem::replace(&mut offer.is_wanted, true) {
                generation.wanted.push_back(pack);
            }
            true
        })
    }

    /// Only new sightings push out old ones, and none come while writes fail for want of memory.
    pub(crate) fn forget_if_many(&mut self) {
        if self.newer.chunks() + self.older.chunks() > CHUNKS_PER_GENERATION / FEW {
            (self.newer, self.older) = Default::default();
        }
    }

    fn is_on_offer(&self, pack: PackId) -> bool {
        self.newer.offers.contains_key(&pack) || self.older.offers.contains_key(&pack)
    }

    fn latest(&self, hash: &ChunkHash) -> Option<Sighting> {
        let key = self.key(hash);
        self.newer.latest.get(&key).or_else(|| self.older.latest.get(&key)).copied()
    }

    fn note(&mut self, hash: &ChunkHash, sighting: Sighting) {
        if self.newer.chunks() >= CHUNKS_PER_GENERATION {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.latest.insert(self.key(hash), sighting);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_server_forgets_them_only_if_they_take_much_memory() {
        let (mut sightings, hash) = (Sightings::new(0), |n: usize| ChunkHash::of([&n.to_le_bytes()[..]]));
        for (count, is_kept) in [(100, true), (2 * CHUNKS_PER_GENERATION / FEW, false)] {
            for n in 0..count {
                sightings.ask(PackId::shared(1, 0), &hash(n), |_| true);
            }
            sightings.forget_if_many();
            assert_eq!(sightings.latest(&hash(0)).is_some(), is_kept);
        }
    }
}

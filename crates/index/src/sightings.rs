//! What clients have said of bytes that are in no shared pack: who is uploading them, and which private pack has them.
//!
//! Most bytes are never seen again, so the older half of all this is forgotten whenever the newer half is full.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use deputy_proto::{Chunk, ChunkHash, Instant, PackId, Whereabouts};

/// A generation takes about 100 bytes for each.
const CHUNKS_PER_GENERATION: usize = 1 << 19;
/// More than these are not kept by a server that is full.
const FEW_CHUNKS: usize = 1 << 15;
/// For how long others are told to wait for a client that was told to upload.
const CLAIM_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Sightings {
    newer: Generation,
    older: Generation,
}

#[derive(Default)]
struct Generation {
    /// By the hash's prefix. Clients choose those, so this is no hash table.
    latest: BTreeMap<u64, Sighting>,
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
    claimed_until: Instant,
    /// Whether another batch has had the same chunk.
    is_repeated: bool,
}

impl Sighting {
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
    pub(crate) fn ask(&mut self, now: Instant, asker: PackId, hash: &ChunkHash) -> Whereabouts {
        let mut claim = Sighting { pack: asker, claimed_until: now + CLAIM_LIFETIME, is_repeated: false };
        match self.latest(hash) {
            None => {}
            Some(own) if own.pack.whole() == asker && !own.pack.is_resident() => return own.answer(),
            Some(other) if self.want(other.pack) => return Whereabouts::Coming,
            Some(other) if now < other.claimed_until => {
                self.note(hash, Sighting { is_repeated: true, ..other });
                return Whereabouts::Coming;
            }
            Some(_) => claim.is_repeated = true,
        }
        self.note(hash, claim);
        claim.answer()
    }

    /// The chunks are in a resident pack, which can't be copied. So they are not coming, and whoever has them next uploads them.
    pub(crate) fn disclaim(&mut self, pack: PackId, chunks: &[Chunk]) {
        for chunk in chunks {
            if self.latest(&chunk.hash).is_none_or(|it| {
                (it.pack.shard, it.pack.session) == (pack.shard, pack.session) && !self.is_on_offer(it.pack)
            }) {
                self.note(
                    &chunk.hash,
                    Sighting { pack, claimed_until: Instant::default(), is_repeated: false },
                );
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
            match self.latest(&chunk.hash) {
                None => {}
                Some(own) if own.pack.whole() == pack.whole() => is_repeated |= own.is_repeated,
                Some(other) if self.want(other.pack) => return false,
                Some(_) => is_repeated = true,
            }
            self.note(&chunk.hash, Sighting { pack, claimed_until: Instant::default(), is_repeated: false });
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

    /// It stays on offer, so that its chunks are still coming, until it is withdrawn.
    pub(crate) fn next_wanted(&mut self) -> Option<(PackId, Vec<Chunk>)> {
        [&mut self.older, &mut self.newer].into_iter().find_map(|generation| {
            let pack = generation.wanted.pop_front()?;
            Some((pack, std::mem::take(&mut generation.offers.get_mut(&pack)?.chunks)))
        })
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
        if self.newer.chunks() + self.older.chunks() > FEW_CHUNKS {
            *self = Sightings::default();
        }
    }

    fn is_on_offer(&self, pack: PackId) -> bool {
        self.newer.offers.contains_key(&pack) || self.older.offers.contains_key(&pack)
    }

    fn latest(&self, hash: &ChunkHash) -> Option<Sighting> {
        self.newer.latest.get(&hash.prefix()).or_else(|| self.older.latest.get(&hash.prefix())).copied()
    }

    fn note(&mut self, hash: &ChunkHash, sighting: Sighting) {
        if self.newer.chunks() >= CHUNKS_PER_GENERATION {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.latest.insert(hash.prefix(), sighting);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_server_forgets_them_only_if_they_take_much_memory() {
        let (mut sightings, hash) = (Sightings::default(), |n: usize| ChunkHash::of([&n.to_le_bytes()[..]]));
        for (count, is_kept) in [(100, true), (2 * FEW_CHUNKS, false)] {
            for n in 0..count {
                sightings.ask(Instant::default(), PackId::shared(1, 0), &hash(n));
            }
            sightings.forget_if_many();
            assert_eq!(sightings.latest(&hash(0)).is_some(), is_kept);
        }
    }
}

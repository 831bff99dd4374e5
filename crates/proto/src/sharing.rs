//! Storing equal bytes once: how a client finds bytes that the cluster has, and tells of those that it has uploaded.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{PackId, ShardId};

/// The shard whose leader collects the shared packs.
pub const CENSUS_SHARD: ShardId = ShardId(0);
/// A batch asks every partition, and a tree is in the packs of all. So there are no more than it takes to carry the load.
const MAX_PARTITIONS: u16 = 8;
/// Files are hashed in *chunks*, which end at every multiple of this in the file.
pub const MAX_CHUNK_BYTES: u32 = 1 << 20;
/// The most hashes in one question to the index, or in one offer.
pub const MAX_CHUNKS: usize = 1 << 14;

/// The index spares a writer an upload only for bytes that a server has read and checked within this time.
pub const SHARING_WINDOW: Duration = Duration::from_secs(5 * 60);

/// The index is in so many *partitions*, which the leaders of the first shards keep.
///
/// `shards` is the number that the cluster was founded with. So adding more sends no chunk to a partition that does not know it.
pub fn partitions(shards: u16) -> u16 {
    shards.min(MAX_PARTITIONS)
}

/// The partition that knows of chunks of `len` bytes.
///
/// Unlike a hash, that is known before a pack is laid out, so each partition's chunks can lie together. And it keeps a large
/// file in one piece. The prime spreads lengths that are multiples of a block.
pub fn partition_of(len: u32, shards: u16) -> ShardId {
    ShardId((len % 241) as u16 % partitions(shards))
}

/// The BLAKE3 hash of a chunk. Nobody can find two chunks that have the same.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkHash(pub [u8; 32]);

impl ChunkHash {
    /// The hash of `parts`, end to end.
    pub fn of<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> ChunkHash {
        let mut hasher = blake3::Hasher::new();
        for part in parts {
            hasher.update(part);
        }
        ChunkHash(hasher.finalize().into())
    }

    /// Enough of it for a hint.
    pub fn prefix(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|at| self.0[at]))
    }
}

impl fmt::Debug for ChunkHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{:016x}", self.prefix())
    }
}

/// `len` bytes of a pack, from `offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub hash: ChunkHash,
    pub offset: u32,
    pub len: u32,
}

/// What the index knows of one hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Whereabouts {
    /// A server has [lately](SHARING_WINDOW) verified bytes with this hash there, and has seen that pack unchanged since the
    /// question came. So a file may [point](crate::Edit::Point) at them.
    Shared { pack: PackId, offset: u32 },
    /// Somebody is uploading or copying them. It is worth asking again in a moment.
    Coming,
    /// They are new, and the asker has *claimed* them: while it uploads them, others are told that they are coming.
    Unknown,
    /// The same, but they have been seen before. So the asker should upload them, however few, and they will be shared.
    Wanted,
    /// The index can't say yet: it is a new leader's, or can't list the store. It may know in a moment.
    Unread,
}

/// A shared pack that a collector has found in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stock {
    pub pack: PackId,
    pub is_mostly_dead: bool,
}

/// A shared pack to read through, and to mend if it is damaged and can be.
#[derive(Debug)]
pub struct Checkup {
    pub pack: PackId,
    /// What it was written with. If this is empty, its own list has to do.
    pub list: Vec<Chunk>,
    /// Where other shared packs have any of those chunks.
    pub spares: Vec<(PackId, Chunk)>,
    /// Whether to look for more in the lists of other partitions' packs.
    pub looks_abroad: bool,
}

/// A digest of what a listing shows of an object. It changes if the object is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackStamp(pub u64);

/// Shared packs whose first tries are to be looked for in a listing, before anybody is sent to them.
#[derive(Debug)]
pub struct RollCall {
    /// No other has it, under any leader of its partition.
    pub number: u64,
    /// In order.
    pub packs: Vec<PackId>,
}

/// How a [`Checkup`] ends.
#[derive(Debug, PartialEq, Eq)]
pub enum Health {
    /// It may just have been mended. Or it has been compacted, and so is retired and past mending.
    Sound,
    /// With what it was written with, unless nobody knows.
    Damaged(Vec<Chunk>),
    /// The store did not answer.
    Unknown,
}

/// The shared packs that no file may newly point into: all before their partition's *horizon*, except those that are `spared`.
///
/// In that form it is as large as the set of packs in use, however many there have been. `horizon` is the first partition's.
/// That of any other is the last of its packs in `spared`, which keeps the shape that format 6 stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Retired {
    horizon: Option<PackId>,
    spared: BTreeSet<PackId>,
}

impl Retired {
    /// Of the partition that `horizon` is in.
    pub fn all_before(horizon: PackId, except: impl IntoIterator<Item = PackId>) -> Retired {
        let spared = except.into_iter().filter(|&it| it < horizon && it.partition() == horizon.partition());
        match horizon.partition() {
            ShardId(0) => Retired { horizon: Some(horizon), spared: spared.collect() },
            _ => Retired { horizon: None, spared: spared.chain([horizon]).collect() },
        }
    }

    pub fn contains(&self, pack: PackId) -> bool {
        pack.is_shared()
            && match pack.partition() {
                ShardId(0) => Some(pack) < self.horizon && !self.spared.contains(&pack),
                own => {
                    self.spared.range(pack..).next().is_some_and(|&it| it != pack && it.partition() == own)
                }
            }
    }

    #[must_use]
    pub fn union(&self, other: &Retired) -> Retired {
        let is_spared = |pack: &PackId| !self.contains(*pack) && !other.contains(*pack);
        let spared = self.spared.union(&other.spared).copied().filter(is_spared).collect();
        Retired { horizon: self.horizon.max(other.horizon), spared }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn pack(partition: u16, number: u64) -> PackId {
        PackId::shared_in(ShardId(partition), 1, number)
    }

    fn retired() -> impl Strategy<Value = Retired> {
        let one =
            (0..3u16, 0..12u64, prop::collection::vec(0..12u64, 0..8)).prop_map(|(of, horizon, except)| {
                Retired::all_before(pack(of, horizon), except.into_iter().map(|it| pack(of, it)))
            });
        prop::collection::vec(one, 1..4)
            .prop_map(|all| all.iter().fold(Retired::default(), |a, b| a.union(b)))
    }

    #[test]
    fn a_partition_retires_only_its_own_packs() {
        for own in 0..3 {
            let retired = Retired::all_before(pack(own, 3), [pack(own, 1)]);
            let all = (0..15).map(|it| pack(it / 5, (it % 5).into()));
            assert_eq!(Vec::from_iter(all.filter(|&it| retired.contains(it))), [pack(own, 0), pack(own, 2)]);
        }
    }

    proptest! {
        #[test]
        fn a_union_has_what_either_has(a in retired(), b in retired()) {
            let union = a.union(&b);
            for pack in (0..39).map(|it| pack(it / 13, (it % 13).into())) {
                prop_assert_eq!(union.contains(pack), a.contains(pack) || b.contains(pack));
            }
            prop_assert_eq!(union.union(&a), union);
        }
    }
}

//! Storing equal bytes once: how a client finds bytes that the cluster has, and tells of those that it has uploaded.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{PackId, PackSet, ShardId};

/// The shard whose leader collects the shared packs.
pub const CENSUS_SHARD: ShardId = ShardId(0);
/// The shard whose leader keeps the index of hashes. The leader of each other shard keeps a copy of the part that its clients ask for.
pub const INDEX_SHARD: ShardId = CENSUS_SHARD;
/// Files are hashed in *chunks*, which end at every multiple of this in the file.
pub const MAX_CHUNK_BYTES: u32 = 1 << 20;
/// The most hashes in one question to the index, or in one offer.
pub const MAX_CHUNKS: usize = 1 << 14;

/// The index spares a writer an upload only for bytes that a server has read and checked within this time.
pub const SHARING_WINDOW: Duration = Duration::from_secs(5 * 60);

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Chunk {
    pub hash: ChunkHash,
    pub offset: u32,
    pub len: u32,
}

/// What the index knows of one hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

impl Whereabouts {
    pub fn pack(self) -> Option<PackId> {
        if let Whereabouts::Shared { pack, .. } = self { Some(pack) } else { None }
    }
}

/// Between the index and one of its copies. Any may be lost, which costs a wait or an upload.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum IndexNote {
    /// A client's question, for its batch `asker`, without the hashes that the copy knows. If there were any, one of their packs
    /// is `awaited`: the answer waits for a roll call as their approval does, so that the batch hears of its claims before they lapse.
    Find { number: u64, asker: PackId, awaited: Option<PackId>, hashes: Vec<ChunkHash> },
    /// The answer to the question with that `number`. Each chunk that is shared has its place in its pack's list among the `positions`.
    Found { number: u64, whereabouts: Vec<Whereabouts>, positions: Vec<u16> },
    /// The copy knows chunks in these `packs`, for questions that have all come by now. The last was the batch `asker`'s.
    AskApproval { number: u64, asker: PackId, packs: PackSet },
    /// The answer to that, after a roll call.
    Approval { number: u64, approval: Approval },
    /// The chunks that the copy has lately been asked for and has known, as a bitmap over the list of each pack.
    Used { packs: Vec<(PackId, Vec<u64>)> },
    /// A client's [offer](crate::Request::Offer).
    Offer { pack: PackId, chunks: Vec<Chunk> },
    /// A client's [reminder](crate::Request::StillUploading).
    StillUploading { batch: PackId, bytes: u32 },
    /// A new `leader` keeps the index, and knows of no earlier question or offer. The copy answers with the reads that it knows of.
    Started { leader: u64 },
    /// From a copy, which keeps the answer for the index's next leader.
    AskReads { number: u64 },
    /// Answers either of those, whose `number` it has. The asker counts each age back from when it asked, so no delay makes a read look younger.
    Reads { number: u64, reads: Vec<SoundRead> },
    /// Work in the store for the server of a shard's `leader`th leader, and no other. Numbers rise, and it takes each once at most.
    Errand { leader: u64, number: u64, errand: Errand },
    /// An [`Errand::Copy`] has ended, with the list and the stamp of the new pack unless it failed.
    Copied { number: u64, pack: Option<(Vec<Chunk>, PackStamp)> },
    /// An [`Errand::Read`] has ended.
    Read { number: u64, is_sound: bool },
    /// From a copy, which tests a route.
    Ping { number: u64 },
    /// The answer to that. It is sent at once, and takes a detour if the ping did.
    Pong { number: u64 },
    /// From a copy, since format 11: a call waits for one of its open questions, so the next roll call should come soon.
    Awaited,
}

/// What the index says of the packs that a copy has asked about. For any in none of these, the copy must ask by the hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Approval {
    /// Every chunk that was written to one of these is [`Whereabouts::Shared`] there.
    pub approved: PackSet,
    /// See [`Whereabouts::Unread`].
    pub unread: PackSet,
    /// The index sends nobody to these any more.
    pub gone: PackSet,
}

/// What the index has another server do.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Errand {
    /// Write the shared pack `to`, with those chunks `from` each private pack that really have their hashes.
    Copy { from: Vec<(PackId, Vec<Chunk>)>, to: PackId },
    /// Read a shared pack through, which was written with this `list`.
    Read { pack: PackId, list: Vec<Chunk> },
}

impl IndexNote {
    /// The memory that its lists take.
    pub fn bulk_bytes(&self) -> usize {
        match self {
            IndexNote::Find { hashes, .. } => size_of_val(&hashes[..]),
            IndexNote::Found { whereabouts, .. } => size_of_val(&whereabouts[..]),
            IndexNote::AskApproval { packs, .. } => packs.bytes(),
            IndexNote::Used { packs } => {
                packs.iter().map(|it| size_of_val(it) + size_of_val(&it.1[..])).sum()
            }
            IndexNote::Offer { chunks, .. }
            | IndexNote::Errand { errand: Errand::Read { list: chunks, .. }, .. }
            | IndexNote::Copied { pack: Some((chunks, _)), .. } => size_of_val(&chunks[..]),
            IndexNote::Errand { errand: Errand::Copy { from, .. }, .. } => {
                from.iter().map(|(_, chunks)| size_of_val(&chunks[..])).sum()
            }
            // A flooded thread drops what has bulk. Reads come seldom, and a new leader that missed them would read every pack.
            IndexNote::Reads { .. }
            | IndexNote::StillUploading { .. }
            | IndexNote::Approval { .. }
            | IndexNote::Started { .. }
            | IndexNote::Awaited
            | IndexNote::Ping { .. }
            | IndexNote::Pong { .. }
            | IndexNote::AskReads { .. }
            | IndexNote::Copied { .. }
            | IndexNote::Read { .. } => 0,
        }
    }
}

/// A server has read all of the shared `pack`, which had this `stamp`, and has found it sound. It began `age` ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SoundRead {
    pub pack: PackId,
    pub stamp: PackStamp,
    pub age: Duration,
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
}

/// A digest of what a listing shows of an object. It changes if the object is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PackStamp(pub u64);

/// Shared packs whose first tries are to be looked for in a listing, before anybody is sent to them.
#[derive(Debug)]
pub struct RollCall {
    /// No other has it, under any leader.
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

/// The shared packs that no file may newly point into: all before `horizon`, except those that are `spared`.
///
/// In that form it is as large as the set of packs in use, however many there have been.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Retired {
    horizon: Option<PackId>,
    spared: BTreeSet<PackId>,
}

impl Retired {
    pub fn all_before(horizon: PackId, except: impl IntoIterator<Item = PackId>) -> Retired {
        Retired { horizon: Some(horizon), spared: except.into_iter().filter(|&it| it < horizon).collect() }
    }

    pub fn contains(&self, pack: PackId) -> bool {
        pack.is_shared() && Some(pack) < self.horizon && !self.spared.contains(&pack)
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

    fn retired() -> impl Strategy<Value = Retired> {
        let pack = |number| PackId::shared(1, number);
        (0..12u64, prop::collection::vec(0..12u64, 0..8)).prop_map(move |(horizon, except)| {
            Retired::all_before(pack(horizon), except.into_iter().map(pack))
        })
    }

    proptest! {
        #[test]
        fn a_union_has_what_either_has(a in retired(), b in retired()) {
            let union = a.union(&b);
            for pack in (0..13).map(|number| PackId::shared(1, number)) {
                prop_assert_eq!(union.contains(pack), a.contains(pack) || b.contains(pack));
            }
            prop_assert_eq!(union.union(&a), union);
        }
    }
}

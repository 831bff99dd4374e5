//! What the index is told, and what it asks for.

use deputy_proto::{
    Checkup, Chunk, ChunkHash, ConnId, Health, IndexNote, PackId, PackSet, PackStamp, Retired, RollCall,
    ShardId, SoundRead, Stock, Whereabouts,
};

/// Where a question has come from, and its answer goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// A client of the index's own shard.
    Client(ConnId),
    /// The copy that the leader of `shard` keeps, which has sent a [`deputy_proto::IndexNote::Find`].
    Copy { shard: ShardId, number: u64, awaited: Option<PackId>, takes_detour: bool },
}

/// A copy's [`IndexNote::AskApproval`].
#[derive(Debug)]
pub struct ApprovalRequest {
    pub shard: ShardId,
    pub number: u64,
    pub takes_detour: bool,
    pub asker: PackId,
    pub packs: PackSet,
}

#[derive(Debug)]
pub enum Event<'a> {
    /// A client asks where these bytes are, for its batch `asker`. It gets one [`Output::Found`].
    Find { origin: Origin, asker: PackId, hashes: &'a [ChunkHash] },
    /// It gets one [`IndexNote::Approval`].
    AskApproval(ApprovalRequest),
    /// A call waits for any question of this client, or else for one of a copy.
    Awaited(Option<ConnId>),
    /// A copy's [`IndexNote::Used`].
    Used(&'a [(PackId, Vec<u64>)]),
    /// A client says that it has stored these `chunks` in `pack`.
    Offer { pack: PackId, chunks: Vec<Chunk> },
    /// A client says that this batch is still uploading, so many `bytes`.
    StillUploading { batch: PackId, bytes: u32 },
    /// Somebody could not read this pack.
    Suspect(PackId),
    /// Ends an [`Output::Job`], with the list of the shared `pack` unless it failed, and the stamp of one that it has written.
    Listed { pack: PackId, list: Option<Vec<Chunk>>, stamp: Option<PackStamp> },
    /// Ends an [`Output::Check`].
    Checked { pack: PackId, health: Health },
    /// Ends an [`Output::RollCall`], with the stamp of each pack that is there, unless it failed.
    Called { number: u64, stamps: Option<Vec<Option<PackStamp>>> },
    /// Ends an [`Output::TimeStore`], whether or not that has worked.
    Timed { number: u64 },
    /// A copy has answered the [`deputy_proto::IndexNote::Started`] of this `leader`.
    Inherited { leader: u64, reads: &'a [SoundRead] },
    /// Another server has ended the errand with this `number`. It has the list and the stamp of the `pack` that it was to write, unless it failed.
    Copied { number: u64, pack: Option<(Vec<Chunk>, PackStamp)> },
    /// The same, for a pack that it was to read.
    Read { number: u64, is_sound: bool },
    /// A copy's [`IndexNote::AskReads`]. The next leader could not read all packs in use again before writers give up.
    AskReads { shard: ShardId, number: u64, takes_detour: bool },
    /// The server is short of memory.
    Full,
    /// Time has passed.
    Tick,
    /// All shared packs that a collector has found in the store. Without this none is ever retired.
    Stock { stock: &'a [Stock], retired: &'a Retired },
}

/// Work in the store is tried once. Its result may go to a later index, which can tell that it is not its own.
#[derive(Debug)]
pub enum Output {
    /// The answer to an [`Event::Find`].
    Found {
        origin: Origin,
        asker: PackId,
        whereabouts: Vec<Whereabouts>,
        /// For a copy: where each chunk that is shared stands in its pack's list.
        positions: Vec<u16>,
    },
    Job(IndexJob),
    /// For the copy on this shard.
    Note {
        to: ShardId,
        note: IndexNote,
        takes_detour: bool,
    },
    /// Log that the store has confirmed this shared pack.
    Confirmed(PackId),
    Check(Checkup),
    RollCall(RollCall),
    /// Write an object of this size, and delete it.
    TimeStore {
        number: u64,
        bytes: u32,
    },
    /// Log that no batch may point into these any more. It may be dropped: the next stock brings it again.
    Retire(Retired),
}

/// Work in the object store that ends with the list of a shared pack's chunks.
#[derive(Debug)]
pub enum IndexJob {
    /// Write the shared pack `to`, with those chunks `from` each private pack that really have their hashes.
    Copy {
        from: Vec<(PackId, Vec<Chunk>)>,
        to: PackId,
    },
    ReadList(PackId),
}

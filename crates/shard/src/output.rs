//! What a shard asks of its surroundings.

pub use deputy_index::{Counts as IndexCounts, IndexJob, Work as IndexWork};
pub use deputy_liveness::StoreTest;
use deputy_proto::{Checkup, Note, PackId, Reply, Resident, RollCall, ServerId, SessionId, ShardId};
pub use deputy_proto::{ConnId, EvictionReason};

#[derive(Debug)]
pub enum Output {
    /// After a [`Reply::Refused`], flush and close the connection.
    Reply { conn: ConnId, reply: Reply },
    /// For the leader of another shard. It may be dropped: the shard repeats it until it is heard.
    Note { to: ShardId, note: Note },
    /// Pass another shard's note on to this shard's replica on `to`, which may [relay](crate::Shard::relay) it for so many more `hops`.
    Relay { to: ServerId, from: ShardId, note: Note, hops: u8 },
    /// Write an object to the object store and delete it, then call
    /// [`on_store_tested`](crate::Shard::on_store_tested).
    TestStore(StoreTest),
    /// Try this once, then call [`on_listed`](crate::Shard::on_listed).
    Index(IndexJob),
    /// Try once to list the shared packs, then call [`on_shared_packs`](crate::Shard::on_shared_packs).
    ListSharedPacks,
    /// Try this once, then call [`on_checked`](crate::Shard::on_checked).
    Check(Checkup),
    /// Try this once, then call [`on_called`](crate::Shard::on_called).
    RollCall(RollCall),
    /// Write an object of this size and delete it, then call [`on_timed`](crate::Shard::on_timed).
    TimeStore { number: u64, bytes: u32 },
    /// Try once to write these parts to the object store, with holes between them, then call [`on_shelved`](crate::Shard::on_shelved).
    /// At most one try at a pack `is_first`, among those of all leaders.
    Shelve { pack: PackId, is_first: bool, contents: Vec<Resident> },
    /// For the operator's log. It `is_harmless` if the session was never used, and has only been silent.
    Evicted { session: SessionId, label: String, reason: EvictionReason, is_harmless: bool },
    /// For the operator's log: other shards have applied their batches of a transaction, and this one cannot.
    DroppedCommit { batch: PackId, why: String },
}

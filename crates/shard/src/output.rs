//! What a shard asks of its surroundings.

pub use deputy_index::{Counts as IndexCounts, IndexJob, Work as IndexWork};
pub use deputy_liveness::StoreTest;
use deputy_proto::{Checkup, Note, PackId, Reply, Resident, RollCall, ServerId, SessionId, ShardId};
pub use deputy_proto::{ConnId, EvictionReason};

use crate::index_messages::{IndexInput, IndexNews};

#[derive(Debug)]
pub enum Output {
    /// After a [`Reply::Refused`], flush and close the connection.
    Reply {
        conn: ConnId,
        reply: Reply,
    },
    /// For the leader of another shard. It may be dropped: the shard repeats it until it is heard.
    Note {
        to: ShardId,
        note: Note,
    },
    /// Pass another shard's note on to this shard's replica on `to`, which may [relay](crate::Shard::relay) it for so many more `hops`.
    Relay {
        to: ServerId,
        from: ShardId,
        note: Note,
        hops: u8,
    },
    /// Write an object to the object store and delete it, then call
    /// [`on_store_tested`](crate::Shard::on_store_tested).
    TestStore(StoreTest),
    /// For this replica's [`IndexService`](crate::IndexService), in order. Only the first shard has one.
    ToIndex(IndexInput),
    /// From that, for [`on_index_news`](crate::Shard::on_index_news).
    FromIndex(IndexNews),
    /// Try this once. Its [`IndexOutcome`](crate::IndexOutcome), like that of the next three, goes to the `IndexService` of the
    /// first shard, and to [`on_errand_ended`](crate::Shard::on_errand_ended) of any other.
    Index(IndexJob),
    Check(Checkup),
    RollCall(RollCall),
    /// Write an object of this size, and delete it.
    TimeStore {
        number: u64,
        bytes: u32,
    },
    /// Try once to write these parts to the object store, with holes between them, then call [`on_shelved`](crate::Shard::on_shelved).
    /// At most one try at a pack `is_first`, among those of all leaders.
    Shelve {
        pack: PackId,
        is_first: bool,
        contents: Vec<Resident>,
    },
    /// For the operator's log. It `is_harmless` if the session was never used, and has only been silent.
    Evicted {
        session: SessionId,
        label: String,
        reason: EvictionReason,
        is_harmless: bool,
    },
    /// For the operator's log: other shards have applied their batches of a transaction, and this one cannot.
    DroppedCommit {
        batch: PackId,
        why: String,
    },
}

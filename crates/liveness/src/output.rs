//! What the core asks of its shard.

use deputy_proto::{ConnId, Distance, EvictionReason, Instant, Note, RecallTimer, Reply, SessionId, ShardId};

#[derive(Debug)]
pub enum Output {
    Reply {
        conn: ConnId,
        reply: Reply,
    },
    /// A reply that a session has not asked for. It is dropped if that is not connected.
    Say {
        session: SessionId,
        reply: Reply,
    },
    /// Have the clients that wait for a right or a lock renew at once, to show that clients can be heard.
    Hail,
    /// For the leader of another shard. It may be dropped.
    Note {
        to: ShardId,
        note: Note,
    },
    /// Write an object to the store and delete it, then call [`on_store_tested`](crate::Liveness::on_store_tested).
    TestStore(StoreTest),
    /// Prove that this replica still leads, by something that begins after now. Then call [`renew`](crate::Liveness::renew).
    /// Only a session's latest matters.
    Prove {
        session: SessionId,
        renewal: Renewal,
    },
    /// Log that the timers of the session's recalls move on to this one. No lease runs past them until that is applied.
    Extend {
        session: SessionId,
        timer: RecallTimer,
    },
    /// It has missed a renewal.
    Overdue {
        session: SessionId,
    },
    /// Its lease has ended. Log that it loses its read rights, then call [`on_forfeited`](crate::Liveness::on_forfeited).
    Forfeit {
        session: SessionId,
    },
    /// Its lease has ended. Log its eviction, then call [`on_ended`](crate::Liveness::on_ended).
    Evict {
        session: SessionId,
        reason: EvictionReason,
    },
}

/// A client's request for a longer lease.
#[derive(Clone, Copy, Debug)]
pub struct Renewal {
    pub conn: ConnId,
    /// By the client's clock.
    pub sent: Instant,
    pub distance: Distance,
    /// Its proof may wait for the next heartbeats.
    pub is_routine: bool,
}

/// One write to the object store, to see whether it works. Several may be under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreTest {
    pub bytes: u32,
    /// By the real clock.
    pub began: Instant,
}

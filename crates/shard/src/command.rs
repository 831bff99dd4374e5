//! What a log entry holds.

use std::ops::Range;
use std::time::Duration;

use deputy_proto::{Batch, Handback, Ino, Instant, Note, Principal, Query, QueryId, SessionId, ShardId};
use serde::{Deserialize, Serialize};

use crate::{AuditId, ConnId, EvictionReason, Mark};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// The leader's lease clock. It is the only time that the replicated state knows.
    pub(crate) time: Instant,
    pub(crate) commands: Vec<Command>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// A leader's first command. Every client will greet it and ask again, so the queues start empty.
    Lead {
        era: u64,
        recall_timeout: Duration,
    },
    Hello {
        conn: ConnId,
        who: Principal,
        sent: Instant,
        resume: Option<SessionId>,
        label: String,
    },
    Batch {
        session: SessionId,
        batch: Batch,
    },
    Handback {
        session: SessionId,
        handback: Handback,
    },
    Query {
        session: SessionId,
        id: QueryId,
        query: Query,
    },
    Goodbye {
        conn: ConnId,
        who: Principal,
        session: SessionId,
        unused: Vec<Range<Ino>>,
    },
    Evict {
        session: SessionId,
        reason: EvictionReason,
    },
    Note {
        from: ShardId,
        note: Note,
    },
    /// The session is silent, and a reader can wait no longer.
    Fence {
        session: SessionId,
    },
    /// The session's recalls get a full timeout again: it is waiting for the object store, which is down.
    Extend {
        session: SessionId,
    },
    /// Changes nothing, but every replica passes it at the same state.
    Audit {
        id: AuditId,
        mark: Mark,
    },
}

impl Command {
    /// Roughly the memory that this takes, for bounding queues and entries.
    pub(crate) fn weight(&self) -> usize {
        size_of::<Command>()
            + match self {
                Command::Hello { label, .. } => label.len(),
                Command::Batch { batch, .. } | Command::Handback { handback: Handback { batch, .. }, .. } => {
                    batch.records.len()
                }
                Command::Query { query: Query::Right { also, .. }, .. } => size_of_val(&also[..]),
                Command::Goodbye { unused, .. } => size_of_val(&unused[..]),
                _ => 0,
            }
    }
}

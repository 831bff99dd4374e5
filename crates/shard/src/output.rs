//! What a shard asks of its surroundings.

use std::fmt;

use deputy_proto::{Instant, Note, QueryId, Reply, Seq, SessionId, ShardId, Usage};
use serde::{Deserialize, Serialize};

/// A client's connection. A server process never uses the same number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnId(pub u64);

#[derive(Debug)]
pub enum Output {
    /// After a [`Reply::Refused`], flush and close the connection.
    Reply { conn: ConnId, reply: Reply },
    /// For the leader of another shard. It may be dropped: the shard repeats it until it is heard.
    Note { to: ShardId, note: Note },
    /// Write an object of this size to the object store and delete it, then call
    /// [`on_store_tested`](crate::Shard::on_store_tested).
    TestStore { bytes: u32 },
    /// For the operator's log.
    Evicted { session: SessionId, label: String, reason: EvictionReason },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EvictionReason {
    Unresponsive,
    Silent,
    Operator,
    Overstepped(String),
}

impl fmt::Display for EvictionReason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unresponsive => {
                f.write_str("another client needed its rights, and it did not answer in time")
            }
            Self::Silent => f.write_str("it was silent for the whole reconnect window"),
            Self::Operator => f.write_str("an operator asked for it"),
            Self::Overstepped(how) => write!(f, "it overstepped its rights: {how}"),
        }
    }
}

/// What applying an entry gives the leader to act on.
#[derive(Debug)]
pub(crate) enum Notice {
    /// For whichever connection the session is on, if any.
    Reply(SessionId, Reply),
    /// Output that needs no routing.
    Direct(Output),
    Attached {
        conn: ConnId,
        session: SessionId,
        sent: Instant,
        saved: Seq,
    },
    Saved {
        session: SessionId,
        through: Seq,
    },
    /// The answer to a question about space, which only the leader can complete.
    Usage {
        session: SessionId,
        id: QueryId,
        saved: Seq,
        used: Usage,
    },
    Fenced(SessionId),
    Ended(SessionId),
}

/// Collects notices on the leader. On a follower it spares the work of building them.
#[derive(Default)]
pub(crate) struct Notices(Option<Vec<Notice>>);

impl Notices {
    pub(crate) fn collecting() -> Notices {
        Notices(Some(Vec::new()))
    }

    pub(crate) fn are_wanted(&self) -> bool {
        self.0.is_some()
    }

    pub(crate) fn push(&mut self, notice: impl FnOnce() -> Notice) {
        if let Some(notices) = &mut self.0 {
            notices.push(notice());
        }
    }

    pub(crate) fn into_vec(self) -> Vec<Notice> {
        self.0.unwrap_or_default()
    }
}

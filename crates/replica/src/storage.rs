//! What a replica asks of its disk, and what it gets back.
//!
//! A disk holds, for each shard, one checkpoint, the log entries after it, and a [`Standing`].
//! Log writes take effect in order, each whole or not at all. So do jobs, apart from those that only read.
//! The two orders are independent.

use bytes::Bytes;
use deputy_proto::ServerId;
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Checkpoint, Header};
use crate::entry::{Entry, Payload, Position};
use crate::machine::Machine;
use crate::membership::Membership;

/// The little that a replica remembers besides its log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub term: u64,
    pub vote: Option<ServerId>,
    /// The latest entry known to be committed. After damage, the log may not reach it.
    pub commit: Position,
    /// The latest membership known to be committed. The log may not reach that either.
    pub members: Membership,
    /// False from when the disk is found blank or damaged until the replica has caught up.
    pub is_intact: bool,
}

/// Numbers a replica's log writes, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteId(pub u64);

/// A change to the log, to be synced and then confirmed with [`Replica::on_logged`](crate::Replica::on_logged).
#[derive(Clone, Debug, Default)]
pub struct LogWrite {
    pub id: WriteId,
    pub(crate) standing: Standing,
    /// Discard every entry first.
    pub(crate) clear: bool,
    /// These replace whatever the log has from the first of them on.
    pub(crate) entries: Vec<Entry>,
    /// Discard the entries up to and including this index.
    pub(crate) trim: Option<u64>,
}

impl LogWrite {
    /// The first write of a new shard. It is the same on every founder, and so counts as committed.
    pub(crate) fn founding(placement: Vec<ServerId>) -> LogWrite {
        let position = Position { term: 1, index: 1 };
        let members = Membership::founding(placement);
        let entries = vec![Entry { position, payload: Payload::Members(Box::new(members.clone())) }];
        let standing = Standing { term: 1, vote: None, commit: position, members, is_intact: true };
        LogWrite { standing, entries, ..LogWrite::default() }
    }
}

/// What could be read from a disk. Whatever was damaged is simply missing.
pub struct Stored<M: Machine> {
    pub(crate) standing: Standing,
    pub(crate) checkpoint: Option<Checkpoint<M>>,
    /// Consecutive entries. Those before the checkpoint's own may be left out.
    pub(crate) entries: Vec<Entry>,
}

/// Slow work for the disk, whose outcome goes to [`Replica::on_finished`](crate::Replica::on_finished).
pub struct Job<M: Machine>(pub(crate) Task<M>);

pub(crate) enum Task<M: Machine> {
    /// Replace the checkpoint.
    Save {
        header: Header,
        snapshot: M::Snapshot,
    },
    /// Put these bytes into the incoming checkpoint.
    Receive {
        offset: u64,
        bytes: Bytes,
    },
    /// Read the incoming checkpoint and, if it is whole and is the one named, make it the checkpoint.
    Install {
        position: Position,
        bytes: u64,
    },
    DiscardIncoming,
    DiscardCheckpoint,
    ReadChunk {
        to: ServerId,
        checkpoint: Position,
        offset: u64,
        len: u32,
    },
    /// Read the entries from `first` to `last`.
    ReadLog {
        to: ServerId,
        first: u64,
        last: u64,
    },
}

impl<M: Machine> Job<M> {
    /// Whether the job changes nothing, and so need not wait for those before it.
    pub(crate) fn only_reads(&self) -> bool {
        matches!(self.0, Task::ReadChunk { .. } | Task::ReadLog { .. })
    }
}

/// The outcome of a [`Job`].
pub struct Finished<M: Machine>(pub(crate) Outcome<M>);

/// `None` or `false` means that the job failed, and left the checkpoint and the log as they were.
pub(crate) enum Outcome<M: Machine> {
    Saved { position: Position, bytes: Option<u64> },
    Received { is_written: bool },
    Installed(Option<Checkpoint<M>>),
    Discarded,
    Chunk { to: ServerId, checkpoint: Position, offset: u64, bytes: Option<Bytes> },
    Entries { to: ServerId, first: u64, entries: Option<Vec<Entry>> },
}

//! What shards ask each other before one of them takes a batch that it can't judge alone. None of it is logged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Ino, SessionId, ShardId, TxnId};

/// What a participant has prepared.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Vote {
    /// One for each [`Record::Part`](crate::Record::Part).
    pub parts: Vec<PartDigest>,
    /// The last parent of each directory that it makes, brings or moves.
    pub parents: BTreeMap<Ino, Ino>,
    pub moved: BTreeSet<Ino>,
}

/// One shard's part of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartDigest {
    /// A cryptographic hash, since a client chooses what goes into it.
    pub change: [u8; 16],
    /// How many effects the change has, and a bit for each that is this shard's.
    pub effects: u8,
    pub taken: u8,
}

/// No two questions of a shard have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QuestionId {
    /// Whose batch is being vetted.
    pub session: SessionId,
    pub leader: u64,
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Question {
    /// What has the receiver prepared for this transaction?
    Vote(TxnId),
    /// What is above these directories, other than by the asker's own transaction?
    Above { dirs: Arc<[Ino]>, asker: TxnId },
    /// Has the receiver, which coordinates this transaction, begun to look above the directories that it moves?
    HasBegun(TxnId),
}

/// It was true at some moment after its question was asked.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Finding {
    Vote(Option<Arc<Vote>>),
    /// For some of the directories at least, and for as many above them as the sender has.
    Above(Arc<[(Ino, Ancestry)]>),
    HasBegun(bool),
}

/// What a shard knows of what is just above a directory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ancestry {
    /// The directory has been relocated to that shard.
    Moved(ShardId),
    Parents {
        /// Unless it has yet to be made or to arrive, or is gone.
        present: Option<Ino>,
        /// Those that batches would give it. A prepared batch comes with its transaction, which may not have begun.
        intended: Vec<(Ino, Option<TxnId>)>,
    },
}

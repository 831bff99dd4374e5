//! How a client describes the work that it has lost.

use std::collections::BTreeSet;

use deputy_proto::{ShardId, Timestamp};

use super::error::FsError;

/// Numbers a client's losses, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LossId(pub u64);

/// What was lost at one time.
#[derive(Clone, Debug)]
pub struct Loss {
    pub cause: LossCause,
    /// When the client learnt of it.
    pub at: Timestamp,
    pub changes: u64,
    /// On how many files it lost locks.
    pub locks: u64,
    /// Some of the paths that were changed or locked, from the root.
    pub paths: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LossCause {
    Eviction {
        shard: ShardId,
        /// False if the shard could not say how much it had saved.
        is_certain: bool,
        was_waiting_for_store: bool,
    },
    /// Stores through a mapping could not be written back, for this reason.
    WriteBack(FsError),
    /// A direct read has landed in a page that a mapping no longer had, and stores have overtaken it.
    LateRead,
    /// The shard has gone back in time, to before changes that it had confirmed. Nobody knows how many.
    GivenUp { shard: ShardId },
    /// The servers and the store have been restored together. Every call fails from then on, so this can't be accepted.
    Restore,
}

/// The losses that have not been accepted.
#[derive(Clone, Debug, Default)]
pub struct Losses {
    /// What to pass to `AcceptLoss`.
    pub latest: LossId,
    pub count: u64,
    pub changes: u64,
    /// The first few.
    pub described: Vec<Loss>,
    /// Whether an earlier client's loss is open too. The other fields leave it out.
    pub is_inherited: bool,
    /// Whose work they may have been, unless it may have been anybody's.
    pub users: Option<BTreeSet<u32>>,
}

impl Losses {
    /// Further losses are only counted.
    pub const MAX_DESCRIBED: usize = 64;

    pub fn is_open(&self) -> bool {
        self.count > 0 || self.is_inherited
    }

    /// Whether every change and every sync by that user fails.
    pub fn stop(&self, uid: u32) -> bool {
        self.is_open() && self.users.as_ref().is_none_or(|users| users.contains(&uid))
    }
}

/// What would be lost if the client crashed now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stakes {
    /// It has answered changes that are not saved.
    pub has_unsaved_changes: bool,
    /// Programs hold locks, or have files open that they may have mapped for writing.
    pub has_claims: bool,
    /// It has a loss that has not been accepted.
    pub has_loss: bool,
}

//! How a client describes the work that it has lost.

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
}

impl Losses {
    /// Further losses are only counted.
    pub const MAX_DESCRIBED: usize = 64;

    /// Whether every change and every sync fails.
    pub fn is_open(&self) -> bool {
        self.count > 0 || self.is_inherited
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

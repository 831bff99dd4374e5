//! How a client describes the unsaved changes that it lost when a session was evicted.

use deputy_proto::{ShardId, Timestamp};

/// Numbers a client's losses, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LossId(pub u64);

/// What was lost with one session.
#[derive(Clone, Debug)]
pub struct Loss {
    pub shard: ShardId,
    /// When the client learnt of it.
    pub at: Timestamp,
    pub records: u64,
    /// Some of the paths that were changed, from the root.
    pub paths: Vec<String>,
    /// False if the shard could not say how much it had saved.
    pub is_certain: bool,
    pub was_waiting_for_store: bool,
}

/// The losses that have been neither accepted nor removed.
#[derive(Clone, Debug, Default)]
pub struct Losses {
    /// What to pass to `AcceptLoss`.
    pub latest: LossId,
    pub count: u64,
    pub records: u64,
    /// The first few.
    pub described: Vec<Loss>,
    /// Whether the loss that the client started with is open too. The other fields leave it out.
    pub is_inherited: bool,
}

impl Losses {
    /// Further losses are only counted.
    pub const MAX_DESCRIBED: usize = 64;
}

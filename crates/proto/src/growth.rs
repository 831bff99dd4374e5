//! Adding shards: how many there are, and what a new one must be told before it serves.

use serde::{Deserialize, Serialize};

use crate::{Principal, Retired};

pub const MAX_SHARDS: u16 = 1024;

/// How many shards have reached each step of being added. None of the three ever falls, and each is at least the next.
///
/// The first shard takes each step, once every shard has logged the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardCount {
    /// Servers run replicas of so many, and a transaction may name them.
    pub known: u16,
    /// No shared pack is collected without a census of so many. Only these open sessions.
    pub counted: u16,
    /// Directories are sent to so many.
    pub open: u16,
}

impl ShardCount {
    pub fn all_open(shards: u16) -> ShardCount {
        ShardCount { known: shards, counted: shards, open: shards }
    }

    pub fn is_settled(self) -> bool {
        self.open == self.known
    }

    #[must_use]
    pub fn join(self, other: ShardCount) -> ShardCount {
        ShardCount {
            known: self.known.max(other.known),
            counted: self.counted.max(other.counted),
            open: self.open.max(other.open),
        }
    }
}

/// What every shard was told before a new one existed, as the first shard has it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Inheritance {
    pub retired: Retired,
    pub revoked: Vec<Principal>,
}

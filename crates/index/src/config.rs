//! Which partition of the index this is, and its times.

use std::time::Duration;

use deputy_proto::{Chunk, ShardId, partition_of, partitions};

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub partition: ShardId,
    /// In the cluster.
    pub shards: u16,
    /// For how long a shared pack may be of little use before it is withdrawn.
    pub grace: Duration,
    /// For how long a dead or stalled uploader may keep others waiting.
    pub patience: Duration,
}

impl Config {
    pub(crate) fn partitions(&self) -> u16 {
        partitions(self.shards)
    }

    /// Whether clients ask this partition about `chunk`. Packs of format 6 have those of all partitions.
    pub(crate) fn owns(&self, chunk: &Chunk) -> bool {
        partition_of(chunk.len, self.shards) == self.partition
    }
}

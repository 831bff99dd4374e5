//! What a replica is told when it starts.

use std::time::Duration;

use deputy_proto::{ServerId, ShardId};

#[derive(Clone, Debug)]
pub struct Config {
    pub shard: ShardId,
    pub server: ServerId,
    /// Every server of the cluster: whom to ask about the shard when the disk doesn't say.
    pub servers: Vec<ServerId>,
    /// Must differ at every start, because peers tell one incarnation of a replica from the next by it.
    pub seed: u64,
    pub limits: Limits,
}

/// Sizes and speeds. Safety depends on none but the last two, and replicas need not agree.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The unit of every timer. A leader is suspected after 16 to 24 silent ticks.
    pub tick: Duration,
    /// No checkpoint is due until it would free this much of the disk.
    pub checkpoint_after_bytes: u64,
    /// However large the state is, one is due before the log is larger than this. A start reads all of it into memory.
    pub max_log_bytes: u64,
    /// Applied entries stay in memory up to this size. Older ones are read back for a follower that needs them.
    pub cached_log_bytes: u64,
    /// A follower refuses entries while it has this much left to write or apply. Nor is a larger state kept while a fetched one is read.
    pub backlog_bytes: u64,
    /// An append carries up to this much, or one larger entry.
    pub append_bytes: u64,
    /// The size of the pieces in which a checkpoint travels.
    pub chunk_bytes: u32,
    /// After an override, the store must have shown it for so long before the shard serves. Others read that sooner.
    pub notice_ticks: u64,
    /// A leader serves for this long after it began to read the store.
    pub store_lease: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            tick: Duration::from_millis(50),
            checkpoint_after_bytes: 64 << 20,
            max_log_bytes: u64::MAX,
            cached_log_bytes: 16 << 20,
            backlog_bytes: 128 << 20,
            append_bytes: 1 << 20,
            chunk_bytes: 1 << 20,
            notice_ticks: 300,
            store_lease: Duration::from_secs(45),
        }
    }
}

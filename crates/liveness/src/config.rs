//! The two times that an operator sets, and those that follow from them.

use std::time::Duration;

use deputy_proto::ShardId;

/// How many times a holder's requests can pass through the queues of an overloaded server before its patience is over.
pub(crate) const LAPS_PER_PATIENCE: u32 = 5;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The shard whose sessions are judged.
    pub shard: ShardId,
    pub shards: u16,
    /// The longest that a reader should wait for holders.
    pub recall_timeout: Duration,
    /// How long a silent session lasts if nobody needs what it holds.
    pub reconnect_window: Duration,
}

impl Config {
    /// How long a holder may show no progress on a recall. Two in turn fit in the recall timeout, with their evictions.
    /// Leases are a tenth shorter.
    pub fn patience(&self) -> Duration {
        self.recall_timeout * 11 / 25
    }

    /// A holder that has been silent for this long gets no more time. The rest of the recall timeout is for evicting it.
    pub(crate) fn longest_silence(&self) -> Duration {
        self.recall_timeout * 9 / 10
    }

    /// The most that one lap through the server's queues counts for on the lease clock.
    pub(crate) fn longest_lap(&self) -> Duration {
        self.patience() / LAPS_PER_PATIENCE
    }

    /// How often a client renews a whole lease.
    pub(crate) fn renewal_interval(&self) -> Duration {
        self.recall_timeout * 9 / 50
    }

    /// One that has not done so for this long has missed its turn.
    pub(crate) fn overdue_after(&self) -> Duration {
        self.recall_timeout * 6 / 25
    }

    /// A client that is being served speaks well within this time, to renew its lease.
    pub(crate) fn longest_renewal_gap(&self) -> Duration {
        self.recall_timeout * 3 / 10
    }
}

#[cfg(test)]
impl Config {
    pub(crate) const FOR_TESTS: Config = Config {
        shard: ShardId(0),
        shards: 2,
        recall_timeout: Duration::from_secs(5),
        reconnect_window: Duration::from_secs(300),
    };
}

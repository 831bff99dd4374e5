//! A shard's settings. Replicas must agree on `id` and `shards`; the times are the leader's to choose.

use std::time::Duration;

use deputy_proto::ShardId;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub id: ShardId,
    pub shards: u16,
    /// How long a holder has to answer a recall. Leases are a tenth shorter.
    pub recall_timeout: Duration,
    /// How long a silent session lasts if nobody needs what it holds.
    pub reconnect_window: Duration,
}

//! What a server tells the balancer.

use std::time::Duration;

use deputy_proto::{ServerId, ShardId};
use deputy_replica::{Membership, Replica};
use deputy_shard::{Load, Shard};
use serde::{Deserialize, Serialize};

/// A newcomer must have room for so many times the shard.
const ROOM_FACTOR: u64 = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The part of the processor time that it wanted which it got, in percent.
    pub speed: u8,
    /// By how much its trees may grow.
    pub room_bytes: u64,
    /// The generation of its roster.
    pub roster: u64,
    /// Those that it leads.
    pub shards: Vec<ShardReport>,
    /// Those that it can't join, since it keeps a copy which an override has passed over. It is sent beside the rest.
    #[serde(skip)]
    pub barred_from: Vec<ShardId>,
    /// For how much of the time each of its replicas' threads ran or waited for a processor. It too is sent beside the rest.
    #[serde(skip)]
    pub busy_percent: Vec<(ShardId, u8)>,
}

impl Report {
    /// Whether its server, which is none of that shard's, could become one.
    pub(crate) fn can_take(&self, shard: &ShardReport) -> bool {
        self.room_bytes > ROOM_FACTOR * shard.bytes && !self.barred_from.contains(&shard.shard)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardReport {
    pub shard: ShardId,
    pub leader: ServerId,
    pub term: u64,
    pub members: Membership,
    /// The followers that its leader hears.
    pub answering: Vec<ServerId>,
    /// Those that are [fit to lead](deputy_replica::FollowerStatus::is_fit_to_lead).
    pub fit: Vec<ServerId>,
    pub is_disk_lagging: bool,
    /// What a replica takes in memory.
    pub bytes: u64,
    pub load: Load,
}

impl ShardReport {
    /// `None` unless `replica` serves as leader. `elapsed` is the time since the last call.
    pub fn take(replica: &mut Replica<Shard>, elapsed: Duration) -> Option<ShardReport> {
        let load = replica.machine_mut().take_load(elapsed)?;
        let status = Some(replica.status()).filter(|status| status.waiting.is_none())?;
        let (shard, followers) = (replica.machine(), status.followers.iter());
        Some(ShardReport {
            shard: status.shard,
            leader: status.leader?,
            term: status.term,
            answering: followers.clone().filter(|it| it.is_answering).map(|it| it.server).collect(),
            fit: followers.filter(|it| it.is_fit_to_lead).map(|it| it.server).collect(),
            members: status.membership,
            is_disk_lagging: replica.is_disk_lagging(),
            bytes: shard.namespace().usage().tree_bytes + shard.resident_bytes(),
            load,
        })
    }
}

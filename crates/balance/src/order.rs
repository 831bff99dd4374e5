//! What the balancer asks of a shard's leader.

use deputy_proto::{Ino, ServerId, ShardId};
use deputy_replica::Replica;
use deputy_shard::Shard;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// The balancer's own server does this, as a client. A mount that did would be evicted if it fell silent meanwhile.
    Relocate { dir: Ino, home: ShardId },
    /// Void unless the membership still has this `version`.
    Place { version: u64, placement: Vec<ServerId> },
    /// Clients are to move new trees to other shards for a while. From format 11 on.
    Spare,
}

impl Order {
    /// One that can't be carried out is dropped. The next reports show that.
    pub fn carry_out(self, replica: &mut Replica<Shard>) {
        match self {
            Order::Place { version, placement } if replica.status().membership.version == version => {
                if placement.last().copied() == replica.status().leader {
                    replica.machine_mut().on_relieved();
                }
                _ = replica.place(placement)
            }
            Order::Spare => replica.machine_mut().on_spared(),
            Order::Place { .. } | Order::Relocate { .. } => {}
        }
    }
}

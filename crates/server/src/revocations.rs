//! The certificates that this server's replicas know to be revoked, for requests that no shard sees.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, RwLock};

use deputy_proto::{Principal, ShardId};
use deputy_replica::Status;
use deputy_replica_host::Handle;
use deputy_shard::Shard;

/// By the shards of which it has a copy.
#[derive(Default)]
pub(crate) struct Revocations(RwLock<BTreeMap<ShardId, BTreeSet<Principal>>>);

impl Revocations {
    /// A server that has no copy of any shard can't tell, and leaves such requests to the others.
    pub(crate) fn is_cleared(&self, who: Principal) -> bool {
        let shards = self.0.read().unwrap();
        !shards.is_empty() && shards.values().all(|revoked| !revoked.contains(&who))
    }

    /// Call it now and then for each replica, with its `status`.
    pub(crate) fn follow(self: &Arc<Revocations>, replica: &Handle<Shard>, status: &Status) {
        let (own, shard) = (self.clone(), status.shard);
        if status.applied_index > 0 {
            replica.with_at_leisure(move |replica| {
                let revoked = replica.machine().revoked();
                if own.0.read().unwrap().get(&shard) != Some(revoked) {
                    own.0.write().unwrap().insert(shard, revoked.clone());
                }
            });
        } else if self.0.read().unwrap().contains_key(&shard) {
            self.0.write().unwrap().remove(&shard);
        }
    }
}

//! The certificates that this server knows to be revoked: from its replicas, for requests that no shard sees, and from the operator's list.
//!
//! A restore may have taken the shards back to before a listed revocation. So each leader logs those again, and until its replica has shut
//! them out this server passes it none of their requests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, RwLock};

use deputy_proto::{Principal, ShardId};
use deputy_replica::Status;
use deputy_replica_host::Handle;
use deputy_shard::Shard;

pub(crate) struct Revocations {
    /// As of this server's start.
    listed: BTreeSet<Principal>,
    /// By the shards of which it has a copy.
    known: RwLock<BTreeMap<ShardId, Known>>,
}

struct Known {
    revoked: BTreeSet<Principal>,
    /// Whether all that are listed are among them, and have no session left.
    heeds_list: bool,
}

impl Revocations {
    pub(crate) fn new(listed: BTreeSet<Principal>) -> Revocations {
        Revocations { listed, known: RwLock::default() }
    }

    /// A server that has no copy of any shard can't tell, and leaves such requests to the others.
    pub(crate) fn is_cleared(&self, who: Principal) -> bool {
        let shards = self.known.read().unwrap();
        !self.listed.contains(&who)
            && !shards.is_empty()
            && shards.values().all(|it| !it.revoked.contains(&who))
    }

    /// `None` unless `who` is listed.
    pub(crate) fn bar_for(self: &Arc<Revocations>, who: Principal) -> Option<Bar> {
        self.listed.contains(&who).then(|| Bar(self.clone()))
    }

    /// Call it now and then for each replica, with its `status`.
    pub(crate) fn follow(self: &Arc<Revocations>, replica: &Handle<Shard>, status: &Status) {
        let (own, shard) = (self.clone(), status.shard);
        if status.applied_index > 0 {
            replica.with_at_leisure(move |replica| {
                let missed =
                    Vec::from_iter(own.listed.iter().filter(|&&who| !replica.machine().has_shut_out(who)));
                missed.iter().for_each(|&&who| _ = replica.machine_mut().revoke(who));
                let (revoked, heeds_list) = (replica.machine().revoked(), missed.is_empty());
                let is_current = |it: &Known| it.revoked == *revoked && it.heeds_list == heeds_list;
                if !own.known.read().unwrap().get(&shard).is_some_and(is_current) {
                    own.known.write().unwrap().insert(shard, Known { revoked: revoked.clone(), heeds_list });
                }
            });
        } else if self.known.read().unwrap().contains_key(&shard) {
            self.known.write().unwrap().remove(&shard);
        }
    }
}

/// Keeps a listed certificate from the replicas that might let it in.
pub(crate) struct Bar(Arc<Revocations>);

impl Bar {
    pub(crate) fn keeps_from(&self, shard: ShardId) -> bool {
        !self.0.known.read().unwrap().get(&shard).is_some_and(|it| it.heeds_list)
    }
}

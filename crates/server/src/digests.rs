//! What `comparison` has found, for `status`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;

use deputy_proto::ShardId;
use deputy_shard::AuditId;

/// A replica that was busy may have missed one.
const DIGESTS_KEPT: usize = 4;

/// The latest digests of each replica, newest first.
#[derive(Default)]
pub(crate) struct Digests(Mutex<BTreeMap<ShardId, VecDeque<(AuditId, u64)>>>);

impl Digests {
    pub(crate) fn of(&self, shard: ShardId) -> Vec<(AuditId, u64)> {
        self.0.lock().unwrap().get(&shard).into_iter().flatten().copied().collect()
    }

    pub(crate) fn add(&self, shard: ShardId, id: AuditId, digest: u64) {
        let mut all = self.0.lock().unwrap();
        let digests = all.entry(shard).or_default();
        digests.push_front((id, digest));
        digests.truncate(DIGESTS_KEPT);
    }
}

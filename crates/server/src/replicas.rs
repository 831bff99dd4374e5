//! This server's replica of each shard. The list only grows, and is read without a lock.

use std::ops::Index;
use std::sync::{Arc, OnceLock};

use deputy_proto::MAX_SHARDS;
use deputy_replica_host::Handle;
use deputy_shard::Shard;

#[derive(Clone)]
pub(crate) struct Replicas(Arc<[OnceLock<Handle<Shard>>]>);

impl Default for Replicas {
    fn default() -> Replicas {
        Replicas((0..MAX_SHARDS).map(|_| OnceLock::new()).collect())
    }
}

impl Replicas {
    /// Only one thread at a time may add to it.
    pub(crate) fn push(&self, replica: Handle<Shard>) {
        self.0[usize::from(self.len())].get_or_init(|| replica);
    }

    pub(crate) fn len(&self) -> u16 {
        self.0.partition_point(|slot| slot.get().is_some()) as u16
    }

    pub(crate) fn get(&self, shard: usize) -> Option<&Handle<Shard>> {
        self.0.get(shard)?.get()
    }

    pub(crate) fn to_vec(&self) -> Vec<Handle<Shard>> {
        self.iter().cloned().collect()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Handle<Shard>> {
        self.0.iter().map_while(OnceLock::get)
    }
}

/// A replica's threads run a moment before it is listed, so this waits for that.
impl Index<usize> for Replicas {
    type Output = Handle<Shard>;

    fn index(&self, shard: usize) -> &Handle<Shard> {
        self.0[shard].wait()
    }
}

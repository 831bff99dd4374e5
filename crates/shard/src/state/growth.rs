//! How many shards the cluster has, as far as this one has logged. `leader/growth.rs` has the steps by which that rises.

use deputy_proto::{MAX_SHARDS, ServerId, ShardCount, ShardId};
use serde::{Deserialize, Serialize};

use super::State;

/// Only a cluster that has grown has this. [`ShardCount::known`] is `State::shards`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Growth {
    counted: u16,
    open: u16,
    /// On the first shard: the first members of each shard that is not counted yet.
    founders: Vec<(ShardId, Vec<ServerId>)>,
}

impl State {
    pub(crate) fn shard_count(&self) -> ShardCount {
        match self.growth {
            Some(Growth { counted, open, .. }) => ShardCount { known: self.shards, counted, open },
            None => ShardCount::all_open(self.shards),
        }
    }

    /// Until then it opens no session.
    pub(crate) fn is_counted(&self) -> bool {
        self.id.0 < self.shard_count().counted
    }

    pub(crate) fn founders(&self) -> &[(ShardId, Vec<ServerId>)] {
        self.growth.as_ref().map_or(&[], |growth| &growth.founders)
    }

    /// Whether so many `more` can be added, of which the first gets the id `first`. A repeat can't.
    pub(crate) fn can_add_shards(&self, first: ShardId, more: usize) -> bool {
        self.id == ShardId(0)
            && self.shard_count() == ShardCount::all_open(first.0)
            && more <= MAX_SHARDS.saturating_sub(first.0).into()
    }

    pub(super) fn add_shards(&mut self, first: ShardId, placements: Vec<Vec<ServerId>>) {
        if self.can_add_shards(first, placements.len()) {
            self.shards += placements.len() as u16;
            let founders = (first.0..).map(ShardId).zip(placements).collect();
            self.growth = Some(Growth { counted: first.0, open: first.0, founders });
        }
    }

    pub(super) fn count_shards(&mut self, count: ShardCount) {
        let ShardCount { known, counted, open } = self.shard_count().join(count);
        let founders = self.founders().iter().filter(|(shard, _)| shard.0 >= counted).cloned().collect();
        (self.shards, self.growth) = (known, Some(Growth { counted, open, founders }));
    }
}

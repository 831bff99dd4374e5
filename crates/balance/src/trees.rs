//! Which shards should get no new trees, so that their leaders have time for the shared directories that can't leave them.

use std::collections::BTreeMap;

use deputy_proto::{BUSY_SHARD_TIME, ShardId, probe};

use crate::ROUND;
use crate::order::Order;
use crate::threads::Threads;
use crate::view::View;

/// A leader's thread must be busy for this share of the time, and so many times as much as the median one.
const BUSY: f64 = 0.6;
const OVER_MEDIAN: f64 = 1.5;
/// At most one shard in so many is spared, since the others must then keep its share of the files.
const SHARDS_PER_SPARED: usize = 6;
/// An order is repeated before clients forget it.
const REPEAT_ROUNDS: u64 = BUSY_SHARD_TIME.as_secs() / ROUND.as_secs() * 2 / 3;

#[derive(Default)]
pub(crate) struct Trees {
    /// For how many more rounds.
    spared: BTreeMap<ShardId, u64>,
}

impl Trees {
    pub(crate) fn plan(&mut self, view: &View, threads: &Threads) -> Vec<(ShardId, Order)> {
        self.spared.retain(|_, rounds| {
            *rounds -= 1;
            *rounds > 0
        });
        let mut shards = Vec::from_iter(view.shards.iter().map(|it| (threads.of_leader(it), it.shard)));
        shards.sort_by(|one, other| other.0.total_cmp(&one.0));
        let least = BUSY.max(OVER_MEDIAN * shards[shards.len() / 2].0);
        let places =
            shards.len() / SHARDS_PER_SPARED - self.spared.len().min(shards.len() / SHARDS_PER_SPARED);
        let busy =
            shards.into_iter().filter(|(busy, shard)| *busy >= least && !self.spared.contains_key(shard));
        let chosen = Vec::from_iter(busy.take(places).map(|(_, shard)| shard));
        let spare = |shard| {
            probe::reached("balancer: spared a busy shard new trees");
            self.spared.insert(shard, REPEAT_ROUNDS);
            (shard, Order::Spare)
        };
        chosen.into_iter().map(spare).collect()
    }
}

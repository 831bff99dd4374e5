//! Which directories should leave a hot shard, and for where.

use deputy_proto::ShardId;

use crate::order::Order;
use crate::view::View;

/// Each stops its directory's writers for a moment.
const MOVES_AT_ONCE: usize = 16;
/// By then the reports show what the last moves have done.
const PAUSE_ROUNDS: u32 = 2;

#[derive(Default)]
pub(crate) struct Directories {
    pauses_for: u32,
}

impl Directories {
    pub(crate) fn plan(&mut self, view: &View) -> Vec<(ShardId, Order)> {
        if let Some(left) = self.pauses_for.checked_sub(1) {
            self.pauses_for = left;
            return Vec::new();
        }
        let mut queries = Vec::from_iter(view.shards.iter().map(|shard| shard.load.queries));
        let mean = queries.iter().sum::<u64>() / queries.len() as u64;
        let hot = view.config.busy_queries.max(mean + mean / 4);
        let movable = view
            .shards
            .iter()
            .flat_map(|it| it.load.movable.iter().map(|&(dir, rate)| (rate, it.shard, dir)));
        let (mut movable, mut orders) = (Vec::from_iter(movable), Vec::new());
        movable.sort_unstable();
        while let Some((rate, shard, dir)) = movable.pop().filter(|_| orders.len() < MOVES_AT_ONCE) {
            let from = usize::from(shard.0);
            let to = (0..queries.len())
                .min_by_key(|&it| queries[it] + view.shards[it].load.searches)
                .expect("there are shards");
            if queries[from] > hot && queries[to] + rate <= queries[from] * 4 / 5 {
                (queries[from], queries[to]) = (queries[from] - rate, queries[to] + rate);
                orders.push((shard, Order::Relocate { dir, home: view.shards[to].shard }));
                self.pauses_for = PAUSE_ROUNDS;
            }
        }
        orders
    }
}

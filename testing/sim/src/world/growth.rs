//! Adding shards: the operator's command, and what a server's growth thread does.
//!
//! Calls to found a shard never stop here, and come at any moment. So replicas get them on wiped and restored disks too.

use deputy_proto::{ServerId, ShardCount, ShardId};

use super::{Event, World, trace};
use crate::time::{any_span, millis, secs};

impl World {
    /// Asks once, as an operator, for so many `more` shards on any servers.
    pub fn add_shards(&mut self, more: u16) {
        let Some(leader) = self.leader(ShardId(0)) else { return };
        let mut servers = self.servers();
        let placements = Vec::from_iter((0..more).map(|_| {
            self.rng.shuffle(&mut servers);
            servers.iter().copied().take(3).collect::<Vec<ServerId>>()
        }));
        trace!(self, "FAULT add shards on {placements:?}");
        let first = ShardId(self.shards().len() as u16);
        self.with_shard(leader, ShardId(0), |shard, _| shard.add_shards(first, placements));
        if self.founders.is_none() {
            self.founders = Some(Vec::new());
            self.agenda.after(millis(1), Event::Grow);
        }
    }

    /// Whether every shard has a leader, and has logged that all are open.
    pub fn are_all_shards_open(&self) -> bool {
        let all = ShardCount::all_open(self.shards().len() as u16);
        self.shards().all(|it| self.leader(it).is_some() && self.shard(it).shard_count() == all)
    }

    /// Like any other fault, an addition is over before a drill begins.
    pub(crate) fn await_additions(&mut self) {
        if self.founders.is_some() {
            self.run_for(secs(1));
            self.await_that("all shards were open", World::are_all_shards_open);
        }
    }

    pub(super) fn grow(&mut self) {
        let pause = millis(20) + any_span(&mut self.rng, millis(200));
        self.agenda.after(pause, Event::Grow);
        if self.leader(ShardId(0)).is_some() {
            for (shard, placement) in self.shard(ShardId(0)).founders().to_vec() {
                if usize::from(shard.0) == self.shards().len() {
                    self.founders.get_or_insert_default().push(placement);
                    self.servers().into_iter().for_each(|server| self.add_replica(server, shard));
                }
            }
        }
        let server = ServerId(self.rng.u32(..self.settings.servers));
        if !self.is_running(server) {
            return;
        }
        for (shard, placement) in (self.settings.shards..).zip(self.founders.clone().unwrap_or_default()) {
            self.with_replica(server, ShardId(shard), |replica| replica.found(placement));
        }
        let marked = self.with_keeper(server, |keeper, _, _| {
            keeper.read_soon();
            keeper.marked_shards()
        });
        if marked > self.settings.shards {
            self.shards().for_each(|it| self.with_shard(server, it, |it, _| it.set_marked_shards(marked)));
        }
    }
}

//! The operator's override.

use deputy_proto::{ServerId, ShardId};
use deputy_replica::{Mark, Order, Override, Position, Refusal, Servers, Survey};

use super::{World, trace};
use crate::time::secs;

struct ShardServers<'a>(&'a mut World, ShardId);

impl Servers for ShardServers<'_> {
    type Error = Refusal;

    fn survey(&mut self) -> Survey {
        let status = |server| (server, self.0.replica(server, self.1).map(|replica| replica.status()));
        self.0.servers().into_iter().map(status).collect()
    }

    fn record(&mut self, server: ServerId, known: Mark, kept: Position) -> Result<Mark, Refusal> {
        let answer = self.0.with_keeper(server, |keeper, _, _| keeper.record_override(self.1, known, kept));
        self.0.await_that("the override was recorded", |_| answer.borrow().is_some());
        Ok(answer.take().flatten().expect("the store takes it"))
    }

    fn order(&mut self, server: ServerId, order: Order) -> Result<bool, Refusal> {
        Ok(self.0.with_replica(server, self.1, |replica| replica.obey(order)))
    }
}

impl World {
    /// Does what `deputy override` does to each shard that waits, and returns how many those were. Panics if it is refused.
    pub fn override_without(&mut self, stopped: &[ServerId]) -> usize {
        trace!(self, "FAULT override without {stopped:?}");
        let shards = self.shards();
        let asked = Override { from: None, stopped: stopped.to_vec() };
        let is_overridden = |shard: &ShardId| match asked.run(&mut ShardServers(self, *shard)) {
            Err(Refusal::NotWaiting) => false,
            outcome => outcome.map(|_| true).expect("the override is taken"),
        };
        shards.into_iter().filter(is_overridden).count()
    }

    /// Tells each shard whose saved changes an override has given up that the tree is repaired, and returns how many those were.
    pub fn end_setbacks(&mut self) -> usize {
        let setback = |shard| Some((self.leader(shard)?, shard, self.shard(shard).status().unrepaired?));
        let setbacks = Vec::from_iter(self.shards().filter_map(setback));
        for &(leader, shard, era) in &setbacks {
            self.with_shard(leader, shard, |shard, _| shard.on_repaired(era));
        }
        setbacks.len()
    }

    /// With every disk current, one server is lost for good and the others restart. So nothing may be lost with it.
    pub fn lose_a_server_and_override(&mut self, lost: ServerId) {
        self.heal();
        self.run_for(secs(10));
        self.servers().into_iter().for_each(|server| self.crash(server));
        self.servers().into_iter().filter(|server| *server != lost).for_each(|server| self.restart(server));
        self.run_for(secs(5));
        self.override_without(&[lost]);
        self.run_for(secs(20));
        let leaderless = self.shards().into_iter().find(|&shard| self.leader(shard).is_none());
        assert_eq!(leaderless, None, "the override has not revived it:{}", self.describe_replicas());
    }
}

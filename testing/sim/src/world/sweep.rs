//! The product's round of collection, on a replica and the simulated store. Each of its writes may land late.

use std::cell::RefCell;
use std::convert::Infallible;
use std::sync::Arc;

use deputy_collector::{Census, Reach, Round, ShardSnapshot, Shelves, Source, delete_dead_packs};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Moment, PackHolds, PackId, Reference, Retired, ServerId, ShardId, Stock};
use deputy_shard::Survey;
use deputy_store::{Key, Listing, TempFile};

use super::World;
use super::sharing::Step;

#[derive(Clone, Copy)]
struct Collector<'a, 'w> {
    world: &'a RefCell<&'w mut World>,
    server: ServerId,
    shard: ShardId,
    may_pause: bool,
}

impl World {
    /// One round on each shard's leader, with no pause.
    pub fn sweep_all(&mut self) {
        for (leader, shard) in Vec::from_iter(self.shards().filter_map(|it| Some((self.leader(it)?, it)))) {
            self.sweep(leader, shard, false);
        }
    }

    /// Has the first shard's leader retire `packs`, as its index would.
    pub fn retire(&mut self, packs: Retired) {
        let leader = self.leader(ShardId(0)).expect("it has a leader");
        self.with_shard(leader, ShardId(0), |shard, _| shard.retire(packs));
    }

    /// It compacts every settled pack, however little that saves.
    pub(super) fn sweep(&mut self, server: ServerId, shard: ShardId, may_pause: bool) {
        if self.replica(server, shard).is_none() || self.paused.contains_key(&server.into()) {
            return;
        }
        let reach =
            if may_pause && self.now().as_millis().is_multiple_of(2) { Reach::Shrunk } else { Reach::All };
        let mut tally = std::mem::take(self.tally(server, shard));
        let world = RefCell::new(self);
        let collector = Collector { world: &world, server, shard, may_pause };
        let (mut store, mut source) = (collector, collector);
        let Ok(settled) =
            delete_dead_packs(shard, &mut store, (&mut source, &mut tally), reach, &mut Round::default());
        *world.borrow_mut().tally(server, shard) = tally;
        for (pack, settled) in settled.into_iter().flatten() {
            world.borrow_mut().rewrite(pack, &settled.live, may_pause);
        }
    }
}

impl Collector<'_, '_> {
    fn take_step(self, step: Step) {
        self.world.borrow_mut().take_step(step, self.may_pause);
    }
}

impl Shelves for Collector<'_, '_> {
    type Error = Infallible;

    fn list(&mut self, dir: ShardId) -> Result<Listing, Infallible> {
        let objects = self.world.borrow().store.listing(|pack| pack.shard == dir);
        Ok(Listing { objects, temp_files: Vec::new() })
    }

    fn delete(&mut self, _: ShardId, keys: Vec<Key>, _: Vec<TempFile>) -> Result<(), Infallible> {
        keys.into_iter().for_each(|key| self.take_step(Step::Delete(vec![key])));
        Ok(())
    }

    fn census(&mut self, shard: ShardId) -> Result<Option<Census>, Infallible> {
        Ok(self.world.borrow().store.census(shard))
    }

    fn replace_census(&mut self, shard: ShardId, new: Option<&Census>) -> Result<(), Infallible> {
        self.take_step(Step::Publish(shard, new.cloned()));
        Ok(())
    }
}

impl Source for Collector<'_, '_> {
    fn is_leading(&mut self) -> bool {
        true
    }

    fn snapshot(&mut self) -> Option<impl ShardSnapshot> {
        let mut world = self.world.borrow_mut();
        let survey = world.with_shard(self.server, self.shard, |shard, _| shard.survey());
        let is_forgetful = probe::planted(Bug::CollectWithoutAddedShards);
        let shards = if is_forgetful { world.settings.shards } else { survey.counted_shards() };
        Some(View(survey, shards))
    }

    /// No history is given up here, so all count as one era.
    fn era_of(&mut self, _: ShardId) -> u64 {
        0
    }

    fn retire(&mut self, packs: &Retired) {
        self.world.borrow_mut().with_shard(self.server, self.shard, |shard, _| shard.retire(packs.clone()));
    }

    fn take_stock(&mut self, stock: Vec<Stock>) {
        self.world.borrow_mut().with_shard(self.server, self.shard, |shard, _| shard.take_stock(&stock));
    }

    fn has_loans(&mut self) -> bool {
        self.world.borrow_mut().with_shard(self.server, self.shard, |shard, _| shard.has_loans())
    }

    /// A round can't wait here. So it gets the holds of a replica that is as far as any has ever been.
    fn end_holds(&mut self, ended: PackHolds) -> Option<Arc<PackHolds>> {
        let mut world = self.world.borrow_mut();
        if !ended.is_empty() {
            world.with_shard(self.server, self.shard, |shard, _| shard.end_holds(ended, 0));
        }
        let latest = world.oracle.moments.get(&self.shard).copied().unwrap_or_default();
        let replicas = world.servers().into_iter().filter_map(|it| world.replica(it, self.shard));
        Some(replicas.map(|it| it.machine()).find(|it| it.position().1 >= latest)?.holds().clone())
    }
}

/// With how many shards count.
struct View(Survey, u16);

impl ShardSnapshot for View {
    fn term(&self) -> u64 {
        0
    }

    fn may_yet_claim(&self, pack: PackId) -> bool {
        self.0.may_yet_claim(pack)
    }

    fn retired(&self) -> &Retired {
        self.0.retired()
    }

    fn shards(&self) -> u16 {
        self.1
    }

    fn is_whole(&self) -> bool {
        self.0.is_whole()
    }

    fn references(&self) -> impl Iterator<Item = Reference> {
        self.0.references()
    }

    fn holds(&self) -> Arc<PackHolds> {
        self.0.holds().clone()
    }

    fn loan_horizon(&self) -> Option<Moment> {
        self.0.loan_horizon()
    }
}

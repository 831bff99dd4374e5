//! What the times of the shards' threads show: how busy each leader is, and what the same work costs on each server.
//!
//! Workers wait for one shared name after another, so they all end up queueing at whichever leader's thread is full.

use std::collections::BTreeMap;

use deputy_proto::{ServerId, ShardId};

use crate::report::ShardReport;
use crate::view::View;

/// A round's figures have this weight in the running means.
const WEIGHT: f64 = 0.25;
/// Followers that are busy for less of a core than this in all say nothing of their server.
const LEAST_WORK: f64 = 0.1;
/// No server's cost is taken to differ from the usual by more than this factor.
const MAX_FACTOR: f64 = 3.0;

#[derive(Default)]
pub(crate) struct Threads {
    /// The share of the time for which each replica's thread has lately run, or waited for a processor.
    busy: BTreeMap<(ShardId, ServerId), f64>,
    leaders: BTreeMap<ShardId, ServerId>,
    costs: BTreeMap<ServerId, f64>,
}

impl Threads {
    pub(crate) fn note(&mut self, view: &View) {
        let leaders = BTreeMap::from_iter(view.shards.iter().map(|it| (it.shard, it.leader)));
        let mut busy = BTreeMap::new();
        for (&server, report) in &view.running {
            for &(shard, percent) in &report.busy_percent {
                // What a thread did under another leader says nothing of its work now.
                let has_same_role = self.leaders.get(&shard) == leaders.get(&shard);
                let (latest, earlier) = (f64::from(percent) / 100.0, self.busy.get(&(shard, server)));
                let earlier = earlier.copied().filter(|_| has_same_role).unwrap_or(0.0);
                busy.insert((shard, server), earlier + WEIGHT * (latest - earlier));
            }
        }
        (self.busy, self.leaders) = (busy, leaders);
        let weighed = view.running.keys().filter_map(|&server| Some((server, self.weigh(view, server)?)));
        // Each estimate rests on the others', so they would swing about each other if each took its whole step.
        let costs =
            Vec::from_iter(weighed.map(|(server, cost)| (server, (cost * self.cost_on(server)).sqrt())));
        let usual = (costs.iter().map(|(_, cost)| cost.ln()).sum::<f64>() / costs.len() as f64).exp();
        let relative =
            |(server, cost): (_, f64)| (server, (cost / usual).clamp(1.0 / MAX_FACTOR, MAX_FACTOR));
        self.costs = costs.into_iter().map(relative).collect();
    }

    /// A shard's followers all do the same work, so their times compare their servers.
    fn weigh(&self, view: &View, server: ServerId) -> Option<f64> {
        let (mut own, mut usual) = (0.0, 0.0);
        for shard in view.shards.iter().filter(|it| it.answering.contains(&server)) {
            let busy = |follower: ServerId| self.busy.get(&(shard.shard, follower));
            for &peer in shard.answering.iter().filter(|it| **it != server) {
                if let Some((ours, theirs)) = busy(server).zip(busy(peer)) {
                    (own, usual) = (own + ours, usual + theirs / self.cost_on(peer));
                }
            }
        }
        (own.min(usual) >= LEAST_WORK).then(|| own / usual)
    }

    /// The share of the time for which the leader of `shard` is busy.
    pub(crate) fn of_leader(&self, shard: &ShardReport) -> f64 {
        self.busy.get(&(shard.shard, shard.leader)).copied().unwrap_or(0.0)
    }

    /// How long work takes on `server`, over the time that it takes on a usual one.
    pub(crate) fn cost_on(&self, server: ServerId) -> f64 {
        self.costs.get(&server).copied().unwrap_or(1.0)
    }
}

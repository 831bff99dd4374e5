//! Which replica should leave the fullest server, and for where. A cluster is full as soon as one of its servers is.

use std::collections::BTreeMap;

use deputy_proto::{ServerId, ShardId};

use crate::report::ShardReport;
use crate::view::View;

/// Nothing is copied for a server that is less full than this.
const FULL_ENOUGH: f64 = 0.3;
/// After a move, both of its servers are at most this share as full as the fullest was.
const GAIN: f64 = 0.9;
/// Jobs' trees come and go, so a move must have been worth it for so many rounds in a row. An operator who empties a server
/// keeps some shard moving, and so is never crossed.
const STEADY_ROUNDS: u32 = 60;

#[derive(Default)]
pub(crate) struct Spreading {
    uneven_for: u32,
}

impl Spreading {
    /// A new placement.
    pub(crate) fn plan(&mut self, view: &View) -> Option<(ShardId, Vec<ServerId>)> {
        let is_calm = view.silent.is_empty() && !view.shards.iter().any(|shard| view.is_moving(shard));
        let best = best_move(view).filter(|_| is_calm);
        self.uneven_for = if best.is_some() { (self.uneven_for + 1) % STEADY_ROUNDS } else { 0 };
        best.filter(|_| self.uneven_for == 0)
    }
}

/// The move that leaves the fuller of its two servers emptiest. A leader's replica stays, so that no client notices.
fn best_move(view: &View) -> Option<(ShardId, Vec<ServerId>)> {
    let mut held = BTreeMap::from_iter(view.running.keys().map(|&server| (server, 0)));
    for shard in &view.shards {
        shard
            .members
            .placement
            .iter()
            .for_each(|&server| _ = held.entry(server).and_modify(|it| *it += shard.bytes));
    }
    let fullness = |server: ServerId, bytes: u64| {
        bytes as f64 / (held[&server].saturating_add(view.running[&server].room_bytes)).max(1) as f64
    };
    let (fullest, before) =
        held.iter().map(|(&it, &bytes)| (it, fullness(it, bytes))).max_by(|a, b| a.1.total_cmp(&b.1))?;
    let follows = |shard: &&&ShardReport| {
        shard.leader != fullest && shard.members.placement.iter().skip(1).any(|&it| it == fullest)
    };
    let moves = view.shards.iter().filter(follows).flat_map(|&shard| {
        let able = view.running.iter().filter(move |(server, report)| {
            !shard.members.placement.contains(server) && report.can_take(shard)
        });
        able.map(move |(&newcomer, _)| (shard, newcomer))
    });
    let after = |&(shard, newcomer): &(&ShardReport, ServerId)| {
        fullness(newcomer, held[&newcomer] + shard.bytes).max(fullness(fullest, held[&fullest] - shard.bytes))
    };
    let best = moves.min_by(|a, b| after(a).total_cmp(&after(b)));
    let (shard, newcomer) = best.filter(|it| before >= FULL_ENOUGH && after(it) <= GAIN * before)?;
    let staying = shard.members.placement.iter().copied().filter(|&server| server != fullest);
    Some((shard.shard, staying.chain([newcomer]).collect()))
}

//! Which replica of a server that is gone should be replaced next, and where.
//!
//! The newcomer takes that server's place in the placement which the shard's log has. So the number of replicas never changes, and
//! no setting can cut it. The shard does the rest, as for an operator who replaces a server.

use deputy_proto::{ServerId, ShardId, probe};

use crate::ROUND;
use crate::report::ShardReport;
use crate::view::View;

/// More silent servers than one in so many are probably a partition, and the rest may not hold their shards.
const MANY: usize = 3;

/// A new placement.
pub(crate) fn plan(view: &View) -> Option<(ShardId, Vec<ServerId>)> {
    let are_many_silent = are_many(view.silent.len(), view.running.len() + view.silent.len());
    if are_many_silent || view.shards.iter().any(|shard| view.is_moving(shard)) {
        return None;
    }
    view.shards.iter().find_map(|shard| {
        let placement = shard.members.placement.iter().copied();
        let gone = placement.clone().find(|server| is_gone(view, shard, server))?;
        let newcomer = newcomer(view, shard)?;
        probe::reached("balancer: began to replace a replica");
        Some((shard.shard, placement.filter(|&server| server != gone).chain([newcomer]).collect()))
    })
}

pub(crate) fn are_many(silent: usize, all: usize) -> bool {
    MANY * silent > all
}

fn is_gone(view: &View, shard: &ShardReport, server: &ServerId) -> bool {
    view.silent.get(server).is_some_and(|&rounds| ROUND * rounds >= view.config.replace_after)
        && !shard.answering.contains(server)
}

/// Of the servers that have room, the one with fewest replicas.
fn newcomer(view: &View, shard: &ShardReport) -> Option<ServerId> {
    let able = view
        .running
        .iter()
        .filter(|(server, report)| !shard.members.placement.contains(server) && report.can_take(shard));
    let held =
        |server: &ServerId| view.shards.iter().filter(|it| it.members.placement.contains(server)).count();
    able.map(|(&server, _)| server).min_by_key(held)
}

//! Which replica of a server that is gone should be replaced next, and where.
//!
//! The newcomer is first added at the end of the placement. Once it votes, the placement is cut back to its size. Each
//! step reads where things stand, so any balancer can take the next.

use deputy_proto::{ServerId, ShardId, probe};

use crate::ROUND;
use crate::report::ShardReport;
use crate::view::View;

/// A newcomer must have room for so many times the shard.
const ROOM_FACTOR: u64 = 2;
/// More silent servers than one in so many are probably a partition, and the rest may not hold their shards.
const MANY: usize = 3;

/// A new placement.
pub(crate) fn plan(view: &View) -> Option<(ShardId, Vec<ServerId>)> {
    if let Some(shard) = view.shards.iter().find(|it| it.members.placement.len() > view.config.replicas) {
        return Some((shard.shard, finish(view, shard)?));
    }
    let are_many_silent = MANY * view.silent.len() > view.running.len() + view.silent.len();
    if are_many_silent || view.shards.iter().any(|shard| view.is_moving(shard)) {
        return None;
    }
    let mut bereft =
        view.shards.iter().filter(|it| it.members.placement.iter().any(|server| is_gone(view, it, server)));
    let (shard, newcomer) = bereft.find_map(|shard| Some((shard, newcomer(view, shard)?)))?;
    probe::reached("balancer: began to replace a replica");
    Some((shard.shard, [&shard.members.placement[..], &[newcomer]].concat()))
}

/// If the server that was gone has come back meanwhile, or the newcomer is gone too, it is the newcomer that leaves.
fn finish(view: &View, shard: &ShardReport) -> Option<Vec<ServerId>> {
    let (members, replicas) = (&shard.members, view.config.replicas);
    let is_well = |server: &ServerId| {
        members.voters.contains(server) && (shard.answering.contains(server) || *server == shard.leader)
    };
    let well = Vec::from_iter(members.placement.iter().copied().filter(is_well).take(replicas));
    if well.len() == replicas {
        return Some(well);
    }
    let (kept, added) = members.placement.split_at(replicas);
    // A second server that has failed meanwhile has a turn of its own.
    if let Some(gone) = kept.iter().find(|server| is_gone(view, shard, server))
        && added.iter().all(is_well)
    {
        return Some(members.placement.iter().copied().filter(|server| server != gone).collect());
    }
    added.iter().all(|server| is_gone(view, shard, server)).then(|| kept.to_vec())
}

fn is_gone(view: &View, shard: &ShardReport, server: &ServerId) -> bool {
    view.silent.get(server).is_some_and(|&rounds| ROUND * rounds >= view.config.replace_after)
        && !shard.answering.contains(server)
}

/// Of the servers that have room, the one with fewest replicas.
fn newcomer(view: &View, shard: &ShardReport) -> Option<ServerId> {
    let able = view.running.iter().filter(|(server, report)| {
        !shard.members.placement.contains(server) && report.room_bytes > ROOM_FACTOR * shard.bytes
    });
    let held =
        |server: &ServerId| view.shards.iter().filter(|it| it.members.placement.contains(server)).count();
    able.map(|(&server, _)| server).min_by_key(held)
}

//! Gathering a server's status.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use deputy_admin::{ServerStatus, ShardStatus};
use deputy_proto::INDEX_SHARD;
use deputy_replica::{Role, Waiting};
use deputy_shard::AuditId;
use rustix::time::{ClockId, clock_gettime};

use crate::capacity::resident_bytes;
use crate::shared::Shared;

/// A shard that takes longer is reported without its own figures: status matters most when something is stuck.
const SHARD_PATIENCE: Duration = Duration::from_millis(500);

pub(crate) fn gather(shared: &Shared) -> ServerStatus {
    let deadline = Instant::now() + SHARD_PATIENCE;
    let ask = |shard: &deputy_replica_host::Handle<deputy_shard::Shard>| {
        let (answer, answered) = mpsc::channel();
        shard.with(move |replica| {
            let core = replica.machine();
            drop(answer.send((replica.status(), Some(core.status()), core.obstacles(), replica.digests())))
        });
        answered
    };
    let pending: Vec<_> = shared.shards.iter().map(ask).collect();
    let shards =
        shared.shards.iter().zip(pending).zip(&shared.damaged_packs).map(|((shard, answered), damaged)| {
            let answer = answered.recv_timeout(deadline.saturating_duration_since(Instant::now()));
            let (mut replica, mut core, obstacles, digests) =
                answer.unwrap_or_else(|_| (shard.status(), None, Vec::new(), Vec::new()));
            if let Some(core) = core.as_mut().filter(|_| replica.shard == INDEX_SHARD) {
                core.index = shared.index.counts();
            }
            let stamps = shared.marks.stamps();
            if !stamps.may_hear_peers()
                && !stamps.has_gone_back()
                && matches!(replica.waiting, Some(Waiting::Peers { .. }))
            {
                replica.waiting = Some(Waiting::Store);
            }
            let digests = digests.into_iter().map(|(mark, digest)| (AuditId(mark), digest)).collect();
            ShardStatus {
                digests,
                replica,
                core,
                obstacles,
                damaged_packs: damaged.count() as u64,
                full: shard.is_full(),
            }
        });
    let counters = &shared.counters;
    ServerStatus {
        id: shared.id,
        shards: shards.collect(),
        version: deputy_net::Version::ours().name,
        uptime: shared.started.elapsed(),
        cpu: clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default(),
        resident_bytes: resident_bytes().unwrap_or_default(),
        room: shared.capacity.room(),
        connections: shared.budget.connections() as u64,
        max_connections: shared.budget.max_connections() as u64,
        buffered_bytes: shared.budget.bytes() as u64,
        refusals: counters.refusals.load(Relaxed),
        client_traffic: counters.client_traffic.get(),
        peer_traffic: counters.peer_traffic.get(),
        store_requests: deputy_store::requests_made(),
        dropped_peer_messages: counters.dropped_peer_messages.load(Relaxed),
        store_failure: shared.marks.failure(),
        has_store_gone_back: shared.marks.stamps().has_gone_back(),
        twin: shared.twins.twin(),
        refused_node: counters.refused_node(),
        roster: shared.membership.roster(),
    }
}

pub(crate) fn problems(shared: &Shared) -> Vec<String> {
    let problem = |replica: deputy_replica::Status| match (replica.role, replica.waiting) {
        (Role::Spare, _) | (Role::Leader | Role::Follower, None) => None,
        (_, Some(waiting)) => Some(format!("shard {}: {waiting}", replica.shard)),
        (role, None) => Some(format!("shard {}: {role}", replica.shard)),
    };
    let unrepaired =
        gather(shared).shards.into_iter().filter(|it| it.core.is_some_and(|core| core.unrepaired.is_some()));
    let shut = unrepaired
        .map(|it| format!("shard {}: it lets no mount in until the tree is repaired", it.replica.shard));
    shared.shards.iter().map(|shard| shard.status()).filter_map(problem).chain(shut).collect()
}

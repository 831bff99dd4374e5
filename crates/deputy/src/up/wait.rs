//! Waiting until every node serves, but not for what only a person can mend.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use deputy_admin::Admin;
use deputy_cluster::{Cluster, Store};
use deputy_local::{Condition, Node};
use deputy_proto::ServerId;
use deputy_replica::{Role, Waiting};

use super::launch::Launcher;
use crate::health::{self, Health};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// What each look at a paused server costs. One that is only slow is asked again.
const ANSWER_TIME: Duration = Duration::from_secs(1);
/// Long enough for an election, and for the servers that were just started to find each other.
const STUCK_AFTER: Duration = Duration::from_secs(8);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// Long enough for a second attempt to transfer a lead.
const SETTLING_TIME: Duration = Duration::from_secs(15);

/// A paused server is not waited for, so long as the shards can serve without it.
pub(super) fn until_all_serve(launcher: &mut Launcher, timeout: Duration) -> Result<()> {
    let mut admin = Admin::new(launcher.cluster)?.with_timeout(ANSWER_TIME);
    let start = Instant::now();
    let (mut last_hope, mut last_word) = (start, start);
    loop {
        // A node that was told to stop just before we came may have gone only now.
        launcher.start_dead_nodes()?;
        let health = Health::assess(launcher.cluster, &admin.cluster_status());
        launcher.check_on_children()?;
        let paused = paused_servers(launcher)?;
        let mounts = launcher.unready_mounts()?;

        let all_answer = health.servers.iter().all(|server| server.up || paused.contains(&server.id));
        let all_caught_up = health.replicas().all(|replica| replica.caught_up || replica.role.is_none());
        if all_answer && all_caught_up && health.available && mounts.is_empty() {
            paused
                .iter()
                .for_each(|id| eprintln!("deputy: server-{id} is paused; the others serve without it"));
            return Ok(());
        }

        if !all_answer
            || !mounts.is_empty()
            || may_recover_by_itself(&health, &paused, &launcher.cluster.store)
        {
            last_hope = Instant::now();
        }
        let reasons = || explain(&health, &paused, &mounts);
        if last_hope.elapsed() > STUCK_AFTER || start.elapsed() > timeout {
            bail!("not every node serves:{}", reasons());
        }
        if last_word.elapsed() > PROGRESS_INTERVAL {
            eprintln!("deputy: still waiting:{}", reasons());
            last_word = Instant::now();
        }
        sleep(POLL_INTERVAL);
    }
}

/// A server that starts late may lose a shard's first election, and is then given the lead a moment later. Whatever is
/// run or measured on a new cluster should not meet that change. The cluster serves, so it is no error if none comes.
pub(super) fn until_leads_settle(cluster: &Cluster) -> Result<()> {
    let mut admin = Admin::new(cluster)?.with_timeout(ANSWER_TIME);
    let start = Instant::now();
    loop {
        let statuses = admin.cluster_status();
        let is_settled = |shard| {
            let leader = statuses.leader(shard);
            leader.is_some_and(|(server, it)| it.replica.membership.placement.first() == Some(&server))
        };
        let is_whole = statuses.answers().count() == statuses.servers.len();
        if is_whole && statuses.shards().all(is_settled) || start.elapsed() > SETTLING_TIME {
            return Ok(());
        }
        sleep(POLL_INTERVAL);
    }
}

fn paused_servers(launcher: &Launcher) -> Result<Vec<ServerId>> {
    let mut paused = Vec::new();
    for id in launcher.cluster.server_ids() {
        if launcher.layout.process(Node::Server(id.0)).condition()? == Condition::Paused {
            paused.push(id);
        }
    }
    Ok(paused)
}

fn may_recover_by_itself(health: &Health, paused: &[ServerId], store: &Store) -> bool {
    let mut processes = health.servers.iter().flat_map(|server| &server.process);
    if processes.any(|it| it.twin == Some(deputy_admin::Twin::MayRun)) {
        return true;
    }
    health.replicas().filter(|replica| !replica.caught_up).any(|replica| {
        match (replica.role, &replica.waiting) {
            (None, _) => false,
            (_, Some(Waiting::Peers { silent })) => !silent.iter().any(|server| paused.contains(server)),
            (_, Some(Waiting::Notice | Waiting::Majority)) => true,
            // A service may still be starting.
            (_, Some(Waiting::Store | Waiting::Era(_) | Waiting::StoreLease)) => {
                matches!(store, Store::S3 { .. })
            }
            (Some(Role::Candidate), _) | (_, Some(Waiting::Election)) => paused.is_empty(),
            (_, Some(waiting)) => health::advice(waiting).is_none(),
            (_, None) => true,
        }
    })
}

fn explain(health: &Health, paused: &[ServerId], mounts: &[Node]) -> String {
    let paused = paused.iter().map(|id| format!("server-{id} is paused; SIGCONT would wake it"));
    let mounts = mounts
        .iter()
        .map(|mount| format!("{mount} has not mounted yet, or was unmounted and is still in use"));
    let reasons = paused.chain(health.problems.iter().map(ToString::to_string)).chain(mounts);
    reasons.flat_map(|reason| ["\n  ".to_owned(), reason]).collect()
}

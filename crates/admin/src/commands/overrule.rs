//! `deputy override`: lets replicas start although they have not heard from all their peers.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use deputy_cluster::ClusterOption;
use deputy_proto::{ServerId, ShardId};
use deputy_replica::{Role, Status, Waiting};

use crate::{Admin, AdminError, Call, ClusterStatus};

const GREETING_TIME: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const ELECTION_TIME: Duration = Duration::from_secs(8);
const PATIENCE: Duration = Duration::from_secs(60);
/// A server records an override with several calls to the store. One that dies meanwhile is missed by its heartbeats.
const RECORDING_TIME: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub cluster: ClusterOption,
    /// Only this shard [default: every shard that waits]
    #[arg(long)]
    pub shard: Option<u16>,
    // Gains a shard that serves again though later work may exist; nothing to measure. Off since that work is then lost
    // for good. Turn it on only when the disks that `status` waits for will never return. See
    // journal/bug-restored-disks-go-back-in-time.md.
    /// Go ahead. If a disk of the servers that answer is empty or an old copy, saved changes may be lost
    #[arg(long)]
    pub accept_data_loss: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let only = args.shard.map(ShardId);
    if let Some(shard) = only.filter(|shard| shard.0 >= cluster.shards) {
        bail!(AdminError::NoSuchShard(shard));
    }
    let mut admin = Admin::new(&cluster)?;
    let statuses = once_acquainted(&mut admin);
    let mut waiting = Vec::new();
    // Where there is a leader, a replica that waits will catch up by itself.
    let stuck = |&shard: &ShardId| only.is_none_or(|only| only == shard) && statuses.leader(shard).is_none();
    for shard in cluster.shard_ids().filter(stuck) {
        for server in statuses.answers() {
            if let Some(status) = server.shards.get(usize::from(shard.0))
                && let Some(reason) = &status.replica.waiting
            {
                println!("Shard {shard} on server {}: {reason}", server.id);
                waiting.extend(reason.can_be_overridden().then_some((server.id, shard)));
            }
        }
    }
    ensure!(!waiting.is_empty(), "no shard waits for anything that an override can end");
    for shard in BTreeSet::from_iter(waiting.iter().map(|(_, shard)| *shard)) {
        let replicas =
            statuses.answers().filter_map(|it| Some((it.id, &it.shards.get(usize::from(shard.0))?.replica)));
        if let Some((server, has, others_have)) = better_copy_outside(replicas) {
            bail!(
                "nothing was done. Shard {shard} has left server {server}, whose copy reaches entry {has}. Its members \
                 reach only entry {others_have}, and an override would go on without the rest. Restore a member's disk \
                 that has as much. To give the rest up, stop server {server}, keep its disk, and run this again with \
                 --shard {shard}"
            );
        }
    }
    ensure!(
        args.accept_data_loss,
        "nothing was done. The safe way is to start the missing servers. Going on without them loses nothing if \
         the disks of the others are intact and current; otherwise it may lose saved changes. To go on, add \
         --accept-data-loss"
    );
    let mut admin = admin.with_timeout(RECORDING_TIME);
    for &(server, shard) in &waiting {
        admin.call::<bool>(server, &Call::Override(shard))?;
    }
    println!(
        "Told {} replicas to go on. Any servers that this passes over are given time to stop: 15 s, with the usual recall timeout.",
        waiting.len()
    );
    let (shards, patience) = (waiting.iter().map(|(_, shard)| *shard), PATIENCE + cluster.recall_timeout / 2);
    match await_leaders(&mut Admin::new(&cluster)?, shards, patience) {
        true => println!("The shards serve."),
        false => println!("Not every shard serves yet. `deputy status` says why."),
    }
    Ok(())
}

/// A replica that has yet to hear from one that runs may take its own log for the best, and so end all sessions. Those that
/// can't reach each other are not waited for long.
fn once_acquainted(admin: &mut Admin) -> ClusterStatus {
    let began = Instant::now();
    loop {
        let statuses = admin.cluster_status();
        let runs = |server: &ServerId| matches!(statuses.servers.get(server), Some(Ok(_)));
        let mut reasons = statuses.answers().flat_map(|it| &it.shards).map(|it| &it.replica.waiting);
        let lacks_news =
            reasons.any(|it| matches!(it, Some(Waiting::Peers { silent }) if silent.iter().any(runs)));
        drop(reasons);
        if !lacks_news || began.elapsed() > GREETING_TIME {
            return statuses;
        }
        sleep(POLL_INTERVAL);
    }
}

/// A server that the shard has left, and whose log is longer than any member's, with the ends of both.
fn better_copy_outside<'a>(
    replicas: impl Iterator<Item = (ServerId, &'a Status)>,
) -> Option<(ServerId, u64, u64)> {
    let (spares, members): (Vec<_>, Vec<_>) = replicas.partition(|(_, it)| it.role == Role::Spare);
    let best = members.iter().map(|(_, it)| it.last_index).max().unwrap_or_default();
    let (server, spare) = spares.into_iter().max_by_key(|(_, it)| it.last_index)?;
    (spare.last_index > best).then_some((server, spare.last_index, best))
}

/// What is given up is settled only when the `shards` serve. Returns whether they do.
fn await_leaders(
    admin: &mut Admin,
    shards: impl Iterator<Item = ShardId> + Clone,
    patience: Duration,
) -> bool {
    let (start, mut last_hope) = (Instant::now(), Instant::now());
    loop {
        let is_late = last_hope.elapsed() > ELECTION_TIME || start.elapsed() > patience;
        let statuses = admin.cluster_status();
        let all_serve = shards.clone().all(|shard| statuses.leader(shard).is_some());
        if all_serve || is_late {
            return all_serve;
        }
        let mut replicas = statuses.answers().flat_map(|server| &server.shards);
        if replicas.any(|it| it.replica.waiting == Some(Waiting::Notice)) {
            last_hope = Instant::now();
        }
        sleep(POLL_INTERVAL);
    }
}

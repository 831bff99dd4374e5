//! `deputy add-shards`: chooses servers for new shards, has the first shard log them, and waits. The cluster does the rest.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use deputy_cluster::ClusterOption;
use deputy_proto::{MAX_SHARDS, ServerId, ShardCount, ShardId};

use crate::{Admin, AdminError, ClusterStatus, LeaderCall};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub cluster: ClusterOption,
    /// How many to add. Those of an earlier command that do not serve yet count among them
    #[arg(value_name = "N", value_parser = clap::value_parser!(u16).range(1..), required_unless_present = "up_to")]
    pub more: Option<u16>,
    /// Add as many as it takes to have this many in all. That is safe to repeat at any time
    #[arg(long, value_name = "TOTAL", conflicts_with = "more")]
    pub up_to: Option<u16>,
}

pub fn run(Args { cluster, more, up_to }: Args) -> Result<()> {
    let cluster = cluster.load()?;
    let mut admin = Admin::new(&cluster)?;
    let mut statuses = admin.cluster_status();
    let before = serving_count(&statuses).context("nothing was added")?.open;
    let total = up_to.unwrap_or(before.saturating_add(more.unwrap_or(0))).max(before);
    ensure!(
        total <= MAX_SHARDS,
        "nothing was added: a cluster has at most {MAX_SHARDS} shards, and this one has {before}"
    );
    let mut said = String::new();
    // Servers may have heard of some that an override has since taken out of the first shard's log.
    let wanted = |statuses: &ClusterStatus| total.max(statuses.shards().len() as u16);
    while let Some(line) = obstacle(&statuses, wanted(&statuses)) {
        if let Ok(count) = serving_count(&statuses)
            && count.is_settled()
            && count.known < wanted(&statuses)
        {
            let placements = place(&statuses, count.known, wanted(&statuses), cluster.replicas.into())?;
            let call = LeaderCall::AddShards { first: ShardId(count.known), placements };
            admin.call_leader::<()>(ShardId(0), call)?;
        } else if line != said {
            eprintln!("{line}");
            said = line;
        }
        thread::sleep(POLL_INTERVAL);
        statuses = admin.cluster_status();
    }
    println!("The cluster has {} shards. No cluster.toml needs to change.", wanted(&statuses));
    Ok(())
}

fn count_at(statuses: &ClusterStatus, shard: ShardId) -> Option<ShardCount> {
    let replicas = statuses.answers().filter_map(|server| server.shards.get(usize::from(shard.0))?.core);
    replicas.map(|core| core.shards).reduce(ShardCount::join)
}

/// An override leaves its shard without a leader, from before it begins until it has ended.
fn serving_count(statuses: &ClusterStatus) -> Result<ShardCount> {
    let count = count_at(statuses, ShardId(0)).ok_or(AdminError::NoLeader(ShardId(0)))?;
    let leaderless = (0..count.open).map(ShardId).find(|&shard| statuses.leader(shard).is_none());
    leaderless
        .map_or(Ok(count), |shard| Err(AdminError::NoLeader(shard)))
        .context("shards are added only while all serve, and so not during an override")
}

/// The placements of the shards from `first` up to `total`. One that some server has founded already keeps its own.
fn place(statuses: &ClusterStatus, first: u16, total: u16, replicas: usize) -> Result<Vec<Vec<ServerId>>> {
    let marks = statuses.answers().filter_map(|server| Some(server.shards.first()?.replica.known));
    if marks.map(|mark| mark.overrides).max() > Some(0) {
        for (server, answer) in &statuses.servers {
            ensure!(
                answer.is_ok(),
                "nothing was added: server {server} does not answer, and may have founded shards that an override has \
                 given up. Start it, or remove it with `deputy remove-server`"
            );
        }
    }
    let mut room = statuses.room();
    room.retain(|_, bytes| *bytes > 0);
    ensure!(
        room.len() >= replicas,
        "nothing was added: a shard needs {replicas} servers, and only {} answer and have room",
        room.len()
    );
    Ok(statuses.placements(total, &room, replicas).split_off(first.into()))
}

/// `None` once every shard has logged that `total` are open, and so tells its clients.
fn obstacle(statuses: &ClusterStatus, total: u16) -> Option<String> {
    let mut shards = (0..total).map(ShardId);
    if let Some(shard) = shards.clone().find(|&shard| statuses.leader(shard).is_none()) {
        return Some(format!(
            "Waiting for shard {shard} to have a leader. If this lasts, `deputy status` says why"
        ));
    }
    let is_behind = shards.any(|shard| count_at(statuses, shard).is_none_or(|count| count.open < total));
    is_behind.then(|| "Waiting until the object store and every shard know of the new ones".to_owned())
}

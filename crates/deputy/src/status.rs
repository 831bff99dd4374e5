//! `deputy status`: the cluster at a glance.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use deputy_admin::{Admin, AdminError, Call, Room};
use deputy_cluster::{Cluster, ClusterOption};
use tabwriter::TabWriter;

use crate::health::{Health, ReplicaHealth};

const LARGEST_TREES: usize = 10;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    // Gains output for scripts; nothing to measure. Off since people read the default. Turn it on in a script. No
    // journal entry.
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// How long to wait for each server, and for the object store
    #[arg(long, value_name = "TIME", default_value = "3s", value_parser = crate::parse_timeout)]
    timeout: Duration,
    // Gains a verdict on the servers alone; nothing to measure. Off since a cluster without its store is not healthy.
    // Turn it on where the store is out of reach by design. No journal entry.
    /// Don't try the object store, which this machine cannot reach
    #[arg(long)]
    no_store: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let cluster = args.cluster.load()?;
    let mut admin = Admin::new(&cluster)?.with_timeout(args.timeout);
    let statuses = admin.cluster_status();
    admin.sign_old_roster(&cluster, &statuses);
    let mut health = Health::assess(&cluster, &statuses);
    if statuses.answers().filter_map(|it| it.room).any(|room| room.is_nearly_full()) {
        let led = health.shards.iter().filter(|it| it.leader.is_some()).map(|it| it.id);
        health.largest_trees = admin.largest_trees(led, LARGEST_TREES);
    }
    let mut failures =
        BTreeMap::from_iter(statuses.answers().filter_map(|it| Some((it.id, it.store_failure.clone()?))));
    if !args.no_store {
        match probe_store(&cluster, args.timeout) {
            Err(error) => {
                let advice = "Writes and syncs wait, and lose nothing, until it is back. \
                              If only this machine cannot reach it, use --no-store";
                health.report(error.to_string(), None, advice);
            }
            // A store that is full may still take the servers' own small objects, and an idle cluster writes none.
            Ok(()) if failures.is_empty() => failures.extend(statuses.answers().next().and_then(|server| {
                let answer =
                    admin.with_timeout(2 * args.timeout).call(server.id, &Call::TestStore(args.timeout));
                Some((server.id, failure_of_test(answer, args.timeout)?))
            })),
            Ok(()) => {}
        }
    }
    for (server, error) in failures {
        let advice =
            "If it is full or read-only, syncs of new contents wait, and lose nothing, until that is mended";
        health.report(format!("server {server} cannot write to the store: {error}"), None, advice);
    }

    let mut out = io::stdout().lock();
    if args.json {
        writeln!(out, "{}", serde_json::to_string(&health)?)?;
    } else {
        print(&health, &mut out)?;
        print_largest_trees(&health, &mut out)?;
    }
    ensure!(health.healthy, "the cluster is not healthy");
    Ok(())
}

fn print_largest_trees(health: &Health, out: &mut impl Write) -> io::Result<()> {
    if !health.largest_trees.is_empty() {
        writeln!(out, "\nThe cluster is nearly full. The largest trees of quotas and jobs:")?;
    }
    health.largest_trees.iter().try_for_each(|tree| {
        writeln!(out, "{:>12} files in {}", tree.files, tree.path.replace(char::is_control, "?"))
    })
}

/// A stalled store would keep us for ever, so the probe has a thread that can be left behind.
fn probe_store(cluster: &Cluster, timeout: Duration) -> Result<()> {
    let (cluster, (sender, result)) = (cluster.clone(), mpsc::sync_channel(1));
    thread::Builder::new()
        .spawn(move || sender.send(deputy_store::Store::open(&cluster).and_then(|it| it.probe())))?;
    let result = result.recv_timeout(timeout);
    Ok(result.map_err(|_| anyhow::anyhow!("the object store has not answered in {timeout:?}"))??)
}

/// `None` only if the server has said that the store has passed.
fn failure_of_test(answer: Result<bool, AdminError>, timeout: Duration) -> Option<String> {
    match answer {
        Ok(true) => None,
        Ok(false) => Some(format!("it has not taken an object of a pack's size in {timeout:?}")),
        Err(error) => Some(format!("its test did not end ({error})")),
    }
}

pub(crate) fn verdict(health: &Health) -> &'static str {
    match (health.healthy, health.available) {
        (true, _) => "healthy",
        (false, true) => "DEGRADED, though every shard serves",
        (false, false) => "UNAVAILABLE, at least in part",
    }
}

fn print(health: &Health, out: &mut impl Write) -> io::Result<()> {
    writeln!(out, "Cluster {} is {}.", health.cluster, verdict(health))?;
    for problem in &health.problems {
        writeln!(out, "\n  ! {problem}\n    {}.", problem.advice)?;
    }
    for shard in &health.shards {
        if shard.load.is_some_and(|load| load.keeps_packs) {
            let what = "keeps old packs for the disks that an override passed over. To free them: deputy release-packs";
            writeln!(out, "\n  Shard {} {what}", shard.id)?;
        }
        if let Some(count) = shard.load.map(|load| load.setbacks).filter(|count| *count > 0) {
            let what = "has gone back in time: mounts have known of a past that it has lost";
            writeln!(out, "\n  Shard {} {what} ({count} times).", shard.id)?;
        }
    }

    let mut table = TabWriter::new(out);
    writeln!(table, "\nSERVER\tADDRESS\tUP FOR\tLEADS\tCLIENTS\tMEMORY\tFULL\tVERSION")?;
    for server in &health.servers {
        write!(table, "{}\t{}\t", server.id, server.address)?;
        let Some(process) = &server.process else {
            writeln!(table, "down\t-\t-\t-\t-\t-")?;
            continue;
        };
        let uptime = humantime::format_duration(Duration::from_secs(process.uptime_seconds));
        let leads = health.shards.iter().filter(|shard| shard.leader == Some(server.id)).count();
        let memory = ByteSize(process.resident_bytes);
        let full = process.room.map_or("-".to_owned(), |room| format!("{}%", percent_full(room)));
        writeln!(table, "{uptime}\t{leads}\t{}\t{memory}\t{full}\t{}", process.connections, process.version)?;
    }

    writeln!(
        table,
        "\nSHARD\tLEADER\tLAG\tSESSIONS\tBACKLOG\tWAITING\tINODES\tCONTENTS\tEVICTIONS\tREPLICAS"
    )?;
    for shard in &health.shards {
        let leader = shard.leader.map_or("none".to_owned(), |server| server.to_string());
        let lag = shard.replicas.iter().map(|replica| replica.lag).max().unwrap_or(0);
        write!(table, "{}\t{leader}\t{lag}\t", shard.id)?;
        match shard.load {
            Some(load) => {
                let (backlog, contents) = (ByteSize(load.queued_bytes), ByteSize(load.bytes));
                write!(table, "{}\t{backlog}\t{}\t", load.sessions, load.waiting)?;
                write!(table, "{}\t{contents}\t{}\t", load.inodes, load.evictions)?;
            }
            None => write!(table, "{}", "-\t".repeat(6))?,
        }
        writeln!(table, "{}", shard.replicas.iter().map(describe).collect::<Vec<_>>().join(" "))?;
    }
    table.flush()
}

/// 100 only when there is no room at all.
fn percent_full(room: Room) -> u64 {
    if room.is_full() { 100 } else { 100 * room.tree_bytes / room.tree_bytes.saturating_add(room.bytes()) }
}

fn describe(replica: &ReplicaHealth) -> String {
    match replica.role {
        Some(_) if replica.caught_up => replica.server.to_string(),
        Some(role) => format!("{}({role})", replica.server),
        None => format!("{}(down)", replica.server),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_test_of_the_store_whose_server_dies_has_not_passed() {
        let answers = [Ok(true), Ok(false), Err(AdminError::Silent(deputy_proto::ServerId(0)))];
        assert_eq!(answers.map(|it| failure_of_test(it, Duration::ZERO).is_some()), [false, true, true]);
    }
}

//! `deputy down`: stops what `deputy up` started, whatever state it is in, and keeps the data.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use deputy_cluster::Cluster;
use deputy_local::{Condition, Layout, Node, Signal, mountpoint};

/// A killed process only has to free its memory and finish the disk writes that it had begun.
const TIME_TO_DIE: Duration = Duration::from_secs(60);
/// Some init processes look for dead children only every two seconds, and some never do.
const TIME_TO_REAP: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The directory that `deputy up` was given
    dir: PathBuf,
    /// How long the mounts may take to save what is pending, before they are killed
    #[arg(long, value_name = "TIME", default_value = "20s", value_parser = crate::parse_timeout)]
    timeout: Duration,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let layout = Layout::new(&args.dir)?;
    let _lock = layout.lock()?;
    let nodes = layout.started_nodes();
    let file = layout.cluster_file();
    ensure!(!nodes.is_empty() || file.exists(), "there is no cluster here: {} is missing", file.display());

    let pids: Vec<_> = nodes.iter().map(|&node| layout.process(node).pid()).collect::<Result<_>>()?;
    let (mounts, servers): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| matches!(node, Node::Mount(_)));
    let stopping = Vec::from_iter(mounts.iter().copied().filter(|&mount| note_stop(&layout, mount)));
    let mut can_save = false;
    for &server in &servers {
        let process = layout.process(server);
        process.signal(Signal::CONT)?;
        can_save |= matches!(process.condition()?, Condition::Running | Condition::Paused);
    }
    let patience = if can_save { args.timeout } else { Duration::ZERO };
    let mut unsaved_jobs = Vec::new();
    for node in &mounts {
        if let (&Node::Mount(k), Ok(cluster)) = (node, Cluster::load(&file)) {
            unsaved_jobs.extend(deputy_mount::job::finish_all(cluster.id, &layout.mountpoint(k), patience));
        }
    }
    for mount in stop(&layout, &mounts, patience)? {
        eprintln!("deputy: {mount} had to be killed: what it had not saved is lost");
    }
    // A server has on disk everything that it has acknowledged, so it loses nothing by being killed.
    stop(&layout, &servers, Duration::from_secs(2))?;

    // A script may check on us with `kill -0`, which takes a zombie for a live process.
    let deadline = Instant::now() + TIME_TO_REAP.min(args.timeout);
    let is_listed = |pid| Path::new(&format!("/proc/{pid}")).exists();
    while pids.iter().flatten().any(is_listed) && Instant::now() < deadline {
        sleep(Duration::from_millis(10));
    }
    let verdict = ensure_nothing_is_lost(&layout, &stopping);
    for &node in &nodes {
        // Most have none.
        let _ = fs::remove_file(layout.stop_file(node));
        layout.process(node).forget()?;
    }
    verdict?;
    ensure!(
        unsaved_jobs.is_empty(),
        "the cluster has stopped, but these jobs may have lost work: {unsaved_jobs:?}"
    );
    Ok(())
}

/// Whether `mount` is told to stop, by this run or by one that was interrupted. Otherwise it had died before, which was loud.
fn note_stop(layout: &Layout, mount: Node) -> bool {
    let file = layout.stop_file(mount);
    let is_alive = matches!(layout.process(mount).condition(), Ok(Condition::Running | Condition::Paused));
    if is_alive
        && let Err(error) = File::create_new(&file)
        && error.kind() != ErrorKind::AlreadyExists
    {
        eprintln!("deputy: {}: {error}; if this is interrupted, a loss may go unmentioned", file.display());
    }
    is_alive || file.exists()
}

/// The mount points are bare now, and a sync there succeeds. So this is the last chance to tell.
fn ensure_nothing_is_lost(layout: &Layout, mounts: &[Node]) -> Result<()> {
    let mut losers = Vec::new();
    for &node in mounts {
        if let Node::Mount(k) = node
            && deputy_mount::has_left_work(Cluster::load(&layout.cluster_file())?.id, &layout.mountpoint(k))?
        {
            losers.push(node.to_string());
        }
    }
    ensure!(
        losers.is_empty(),
        "the cluster has stopped, but work or locks were lost on {}; after the next `up`, see `deputy loss`",
        losers.join(", ")
    );
    Ok(())
}

/// Asks `nodes` to exit, and returns those that had to be killed after `timeout`.
fn stop(layout: &Layout, nodes: &[Node], timeout: Duration) -> Result<Vec<Node>> {
    for &node in nodes {
        layout.process(node).signal(Signal::TERM)?;
        layout.process(node).signal(Signal::CONT)?;
    }
    let deadline = Instant::now() + timeout;
    let mut killed = Vec::new();
    for &node in nodes {
        let process = layout.process(node);
        if !process.wait_for_death(deadline)? {
            process.signal(Signal::KILL)?;
            killed.push(node);
        }
    }
    for &node in nodes {
        await_death(layout, node, mountpoint::clear)?;
    }
    Ok(killed)
}

/// Waits until a dead or dying node has let go of everything. `end_mount` deals with the mount that it left.
pub(crate) fn await_death(layout: &Layout, node: Node, end_mount: fn(&Path) -> Result<()>) -> Result<()> {
    // The mount goes first: one of the daemon's own threads may be waiting in it.
    if let Node::Mount(k) = node {
        end_mount(&layout.mountpoint(k))?;
    }
    let is_dead = layout.process(node).wait_for_death(Instant::now() + TIME_TO_DIE)?;
    ensure!(is_dead, "{node} was killed, but the kernel has not ended it in {TIME_TO_DIE:?}");
    Ok(())
}

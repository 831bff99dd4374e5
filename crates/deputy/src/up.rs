//! `deputy up`: a whole cluster on this machine, each node a process of its own.
//!
//! The first run makes the cluster and formats its disks. No later run formats anything, so a server that
//! has lost its disk comes back blank and learns from the others, as it would on a machine of its own.

mod launch;
mod mounts;
mod wait;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use deputy_cluster::{Cluster, Server, Store};
use deputy_local::{Layout, Node, reserve_ports};
use deputy_proto::ServerId;

use self::launch::Launcher;
use self::mounts::Mounts;
use crate::init::{self, Settings};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where the cluster keeps everything. The mounts are DIR/mnt0, DIR/mnt1...
    dir: PathBuf,
    /// Server processes [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    servers: Option<u16>,
    /// Mounts, each a client of its own. A later run may add more [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(0..=1024))]
    mounts: Option<u16>,
    // Gains a real network's delay on one machine, and no speed. Off since it only slows. Turn it on to measure; the
    // farm has 500. See journal/decisions/shards/connections.md.
    /// Microseconds to add to every round trip between a client and a server [default: 0]
    #[arg(long, value_name = "U")]
    rtt_us: Option<u32>,
    // Gains that no answered change is lost. Off for its price: one job took 132 to 154 s against 4.3 to 4.8
    // (journal/measurements/figures-of-earlier-builds.md). Turn it on to see what delegation is worth. See journal/decisions/kernel/core-placement.md.
    /// Turn delegation off: a mount answers no change until it is saved
    #[arg(long)]
    sync: bool,
    #[command(flatten)]
    settings: Settings,
    /// Give up waiting after this long, and say what is missing. The nodes keep running
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = crate::parse_timeout)]
    timeout: Duration,
    // Gains a prompt return; the time was not measured. Off since the cluster may not serve yet. Turn it on to restart
    // nodes while a shard is meant to wait. See journal/decisions/operating/local-cluster.md for `up`.
    /// Start the nodes, but don't wait for them to serve
    #[arg(long)]
    no_wait: bool,
    // Gains a cluster's files with no processes; nothing to measure. Off since most want it running. Turn it on to
    // start the nodes yourself, as on disks of their own. See journal/decisions/operating/local-cluster.md for `up`.
    /// Make the cluster, but start nothing
    #[arg(long, conflicts_with = "no_wait")]
    no_start: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    fs::create_dir_all(&args.dir).with_context(|| format!("cannot make {}", args.dir.display()))?;
    let layout = Layout::new(&args.dir)?;
    let lock = layout.lock()?;
    if !layout.cluster_file().exists() {
        create(&args, &layout)?;
    }
    let (cluster, mut mounts) = reopen(&args, &layout)?;
    mounts.grow(&layout, &cluster, args.mounts.unwrap_or(0))?;
    allow_store_beside_the_disks(&layout, &cluster)?;
    drop(lock);
    if args.no_start {
        return Ok(());
    }

    let is_first_start = cluster.servers.iter().all(|it| !layout.log(Node::Server(it.id.0)).exists());
    let mut launcher = Launcher::new(&layout, &cluster, &mounts);
    launcher.start_dead_nodes()?;
    if !args.no_wait {
        let hint = format!("Whatever runs is left running; `deputy down {}` stops it.", args.dir.display());
        wait::until_all_serve(&mut launcher, args.timeout).map_err(|error| anyhow!("{error:#}\n{hint}"))?;
        if is_first_start {
            wait::until_leads_settle(&cluster)?;
        }
    }
    for node in launcher.nodes() {
        if let Node::Mount(k) = node {
            println!("{}", layout.mountpoint(k).display());
        }
    }
    Ok(())
}

/// The disks belong to one description. So that is kept as a draft, for the next run if this one is interrupted.
fn create(args: &Args, layout: &Layout) -> Result<()> {
    let file = layout.cluster_file();
    ensure!(layout.started_nodes().is_empty(), "nodes were started here, but {} is missing", file.display());
    let draft = file.with_extension("draft");
    if !draft.exists() {
        describe(args, layout)?.save(&draft)?;
    }
    let cluster = Cluster::load(&draft)?;
    for id in cluster.server_ids() {
        deputy_server::Server::form(&cluster, &deputy_server::Settings::new(id, layout.disk(id.0)))?;
    }
    let mut mounts = Mounts::none(args.sync);
    mounts.grow(layout, &cluster, args.mounts.unwrap_or(1))?;
    mounts.save(layout)?;
    let finish = || fs::rename(&draft, &file).and_then(|()| fs::File::open(layout.root())?.sync_all());
    finish().with_context(|| format!("cannot write {}", file.display()))
}

fn describe(args: &Args, layout: &Layout) -> Result<Cluster> {
    let ports = reserve_ports(layout.root(), 2 * usize::from(args.servers.unwrap_or(3)))?;
    let servers = (0..).zip(ports.chunks(2)).map(|(id, ports)| Server {
        metrics: Some(ports[1].into()),
        ..Server::new(ServerId(id), ports[0].into())
    });
    let mut cluster = Cluster::new(layout.root().to_owned(), servers.collect());
    apply(args, &mut cluster)?;
    init::prepare(&mut cluster)?;
    Ok(cluster)
}

fn reopen(args: &Args, layout: &Layout) -> Result<(Cluster, Mounts)> {
    let cluster = Cluster::load(&layout.cluster_file())?;
    let mounts = Mounts::load(layout)?;
    let mut asked = cluster.clone();
    apply(args, &mut asked)?;
    let other_servers = args.servers.is_some_and(|count| usize::from(count) != cluster.servers.len());
    if asked != cluster || other_servers || (args.sync && !mounts.sync) {
        let dir = args.dir.display();
        eprintln!(
            "deputy: the cluster in {dir} keeps its earlier settings, which are not the ones given now"
        );
    }
    Ok((cluster, mounts))
}

/// A cluster that has been copied into a container lives in one overlay, with all its nodes.
fn allow_store_beside_the_disks(layout: &Layout, cluster: &Cluster) -> Result<()> {
    let Store::Directory { path } = cluster.resolved_store() else { return Ok(()) };
    let device = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
    if device(&path.join(cluster.id.to_string())) == device(layout.root()) {
        // The servers say what is wrong with a store.
        _ = deputy_store::Store::open(cluster)?.allow_file_system();
    }
    Ok(())
}

fn apply(args: &Args, cluster: &mut Cluster) -> Result<()> {
    if let Some(micros) = args.rtt_us {
        cluster.added_round_trip = Duration::from_micros(micros.into());
    }
    args.settings.apply(cluster)
}

//! `deputy server`.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, ensure};
use deputy_cluster::{ClusterOption, parse_size, size_in};
use deputy_net::serve_metrics;
use deputy_proto::ServerId;
use sd_notify::NotifyState;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithOrigin;
use tracing::{info, warn};

use crate::capacity::Capacity;
use crate::{Server, Settings};

const STOP_SIGNALS: [i32; 2] = [SIGTERM, SIGINT];
/// A burst of writes takes hundreds of megabytes, whatever the limit.
const MIN_MEMORY_BYTES: u64 = 1 << 30;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// Which of the cluster's servers this is
    #[arg(long, value_name = "K")]
    id: u32,
    /// Where it keeps its log and checkpoints. If empty, it catches up from the other servers
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    // Gains a cluster from blank disks; nothing to measure. Off since a blank disk may be a lost one, and must then
    // wait for the others. Turn it on for the very first start alone. See journal/bugs/operating/formed-twice.md.
    /// Form a new cluster. Give this to each of the first servers on its first start, and never again
    #[arg(long)]
    form: bool,
    /// Threads for clients' connections [default: a quarter of the cores, at most 4]
    #[arg(long, value_name = "N", env = "DEPUTY_IO_THREADS")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=64))]
    io_threads: Option<u8>,
    /// The most clients at once [default: 65536, or what the limit on open files allows]
    #[arg(long, value_name = "N")]
    max_connections: Option<usize>,
    /// Memory for requests and replies that wait in clients' connections [default: a quarter of its memory, at most 2 GiB]
    #[arg(long, value_name = "SIZE", env = "DEPUTY_BUFFER_BYTES")]
    #[arg(value_parser = size_in(16 << 20..=u64::MAX))]
    buffer_bytes: Option<u64>,
    /// The memory that it may use, 1 GiB at least; creates fail before that is reached [default: its share of RAM, or of its cgroup's limit]
    #[arg(long, value_name = "SIZE", env = "DEPUTY_MEMORY_BYTES")]
    #[arg(value_parser = size_in(64 << 20..=u64::MAX))]
    memory_bytes: Option<u64>,
    // Gains tests that fill a server's memory sooner. Off since a burst of writes then gives a needless ENOSPC. Turn it
    // on only in a test. See journal/bugs/operating/idle-threads-keep-memory.md.
    #[arg(long, hide = true, env = "DEPUTY_TEST_SMALL_MEMORY")]
    test_small_memory: bool,
    /// The disk space for its logs and checkpoints; creates fail before that is full [default: what they take, and its share of the disk's free space]
    #[arg(long, value_name = "SIZE", env = "DEPUTY_DISK_BYTES")]
    #[arg(value_parser = size_in(300 << 20..=u64::MAX))]
    disk_bytes: Option<u64>,
    /// Checkpoint a shard no sooner than its log has grown by this much
    #[arg(long, value_name = "SIZE", env = "DEPUTY_CHECKPOINT_BYTES", value_parser = parse_size)]
    checkpoint_bytes: Option<u64>,
    /// Replace the replicas of a server that has been silent for this long. Give all servers the same [default: 600]
    #[arg(long, value_name = "SECONDS", env = "DEPUTY_REPLACE_AFTER", value_parser = clap::value_parser!(u64).range(20..))]
    replace_after: Option<u64>,
    // Gains tests in which a light load moves directories and leaders. Off since such moves gain nothing. Turn it on only
    // in a test. See journal/decisions/shards/balancing.md.
    #[arg(long, hide = true, env = "DEPUTY_TEST_EAGER_BALANCER")]
    test_eager_balancer: bool,
    // Gains tests of a store's lost marks that need not hurry. Off since an old copy could then pass. Turn it on only in a
    // test. See journal/bugs/restores/store-loses-its-last-marks.md.
    #[arg(long, hide = true, env = "DEPUTY_TEST_SLOW_STORE_SYNC")]
    test_slow_store_sync: bool,
}

impl Args {
    /// The most that the server's limit can be.
    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes.unwrap_or_else(Capacity::machine_memory_bytes)
    }
}

pub fn run(args: Args, release_free_memory: fn()) -> anyhow::Result<()> {
    ensure!(
        args.test_small_memory || args.memory_bytes.is_none_or(|bytes| bytes >= MIN_MEMORY_BYTES),
        "--memory-bytes must be at least {MIN_MEMORY_BYTES} (1 GiB)"
    );
    let mut signals = SignalsInfo::<WithOrigin>::new(STOP_SIGNALS)?;
    // Starting and stopping wait for the disk. Whoever asks twice need not.
    let was_asked = Arc::new(AtomicBool::new(false));
    for signal in STOP_SIGNALS {
        flag::register_conditional_default(signal, was_asked.clone())?;
        flag::register(signal, was_asked.clone())?;
    }
    let cluster = args.cluster.load()?;
    let id = ServerId(args.id);
    let description = cluster
        .server(id)
        .with_context(|| format!("--id {id}: {} has no such server", args.cluster.path.display()))?;

    let mut settings = Settings::new(id, args.data);
    settings.io_threads = args.io_threads.map_or(settings.io_threads, usize::from);
    settings.max_connections = args.max_connections.unwrap_or(settings.max_connections);
    settings.max_buffered_bytes = args.buffer_bytes.map(|bytes| bytes as usize);
    settings.limits.checkpoint_after_bytes =
        args.checkpoint_bytes.unwrap_or(settings.limits.checkpoint_after_bytes);
    (settings.memory_bytes, settings.disk_bytes) = (args.memory_bytes, args.disk_bytes);
    settings.replace_after =
        args.replace_after.map_or(settings.replace_after, std::time::Duration::from_secs);
    settings.busy_queries = if args.test_eager_balancer { 1 } else { settings.busy_queries };
    if args.test_slow_store_sync {
        settings.store_unsynced_for = std::time::Duration::from_secs(3600);
    }
    settings.release_free_memory = release_free_memory;
    if args.form {
        Server::form(&cluster, &settings)?;
    }
    let server = Server::start(&cluster, settings)?;
    if let Some(address) = &description.metrics {
        crate::listening::socket_for(&cluster, description, address)
            .and_then(|socket| serve_metrics(socket, server.metrics(), server.problems()))
            .with_context(|| format!("cannot serve metrics on {address}"))?;
    }
    if let Err(error) = sd_notify::notify(&[NotifyState::Ready]) {
        warn!(%error, "cannot tell the service manager that this server is ready");
    }

    let signal = signals.forever().next();
    let sender = signal.as_ref().and_then(|it| Some(it.process?.pid));
    info!(signal = signal.map(|it| it.signal), sender, "stopping");
    drop(server);
    info!("stopped");
    Ok(())
}

//! How soon a great backlog is saved after every server has crashed.
//!
//! A client stops answering when its lease runs out, a few seconds into an outage, so how much it piles
//! up by then is a matter of its speed. To get a stated backlog, these sessions instead hold their
//! changes back while the servers still live, and are told to sync once the servers are dead.
//!
//! The changes come in chains whose result depends on their order, and of which none can cancel another:
//! `mkdir d`, create `d/a`, link it as `d/b`, unlink `d/a`, create `d/a` anew.

use std::num::NonZero;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, ensure};
use deputy_client::Config;
use deputy_driver::now;
use deputy_local::{Layout, Node, Signal};
use deputy_proto::{Ino, Instant, Name};
use serde::Serialize;

use crate::contents::Contents;
use crate::executor::{Session, name, wait_for_all};
use crate::fault::Fault;
use crate::report;
use crate::rounding::seconds;
use crate::servers::Work;
use crate::testbed::{Options, Testbed, Workspace, parse_seconds};

const CHAIN_CHANGES: u32 = 5;
/// Of each session's chains, another session looks into this many. It lists them all.
const INSPECTED_CHAINS: usize = 16;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    options: Options,
    /// Clients
    #[arg(long, value_name = "N", default_value = "4000")]
    sessions: NonZero<u32>,
    /// Unsaved changes that each holds
    #[arg(long, value_name = "N", default_value_t = 2500, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pending: u32,
    /// How long the servers stay dead
    #[arg(long, value_name = "S", default_value = "1", value_parser = parse_seconds)]
    seconds: Duration,
    /// The share of clients that die with the servers
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..100))]
    dead_percent: u8,
    // Gains a test of a replay that is itself cut short: 9.5 million changes took 3.0 s, with 5% of the clients dead.
    // Off since the usual figure is for one crash. Turn it on after a change to recovery. See journal/measurements/farm-speed.md.
    /// Crash again when a third of the sessions have been saved
    #[arg(long)]
    second_crash: bool,
}

#[derive(Serialize)]
struct Figures {
    sessions: usize,
    dead_sessions: usize,
    /// The living sessions' unsaved changes, counted after the servers had died.
    pending_ops: u64,
    /// From just before the servers are started until the last sync has returned.
    seconds_to_saved: f64,
    seconds_to_first_saved: f64,
    sessions_unsaved_at_second_crash: Option<usize>,
    seconds_from_second_restart: Option<f64>,
    server_changes: Option<u64>,
    server_peak_memory_mb: Vec<u64>,
}

/// What one session made.
struct Chains {
    dir: Ino,
    /// Each chain's directory, and the files that end up in it as `a` and `b`.
    made: Vec<[Ino; 3]>,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let testbed = Testbed::open(&args.options)?;
    let servers = LocalServers::find(&testbed)?;
    let sessions = args.sessions.get() as usize;
    let dead_sessions = sessions * usize::from(args.dead_percent) / 100;
    let chains = args.pending.div_ceil(CHAIN_CHANGES);
    let mut executor = testbed.executor(sessions)?;
    let workspace = Workspace::make(&testbed, &mut executor, None)?;
    let config = |id| holding_back(testbed.config(format_args!("worker {id}")), 2 * CHAIN_CHANGES * chains);
    let workers = executor.add_workers((0..sessions).map(config))?;
    let parent = workspace.dir;
    let dirs = workers
        .iter()
        .enumerate()
        .map(|(id, worker)| worker.start(move |session| settle(session, parent, id)));
    let dirs = wait_for_all(dirs)?.into_iter().collect::<Result<Vec<_>, _>>()?;

    let before = testbed.servers.read();
    let made = workers
        .iter()
        .zip(dirs)
        .map(|(worker, dir)| worker.start(move |session| Chains::make(session, dir, chains)));
    let mut made = wait_for_all(made)?.into_iter().collect::<Result<Vec<_>, _>>()?;
    let (living, dead) = workers.split_at(sessions - dead_sessions);
    made.truncate(living.len());
    servers.kill()?;
    wait_for_all(dead.iter().map(|worker| worker.start(async |session| session.die())))?;
    let pending = wait_for_all(living.iter().map(|worker| worker.start(async |session| session.counters())))?;
    let pending_ops = pending.iter().map(|counters| counters.changes - counters.saved_changes).sum();
    let wanted = living.len() as u64 * u64::from(chains * CHAIN_CHANGES);

    let unsaved = Arc::new(AtomicUsize::new(living.len()));
    let syncs = living.iter().map(|worker| {
        let unsaved = unsaved.clone();
        worker.start(async move |session| {
            session.report(session.sync().await);
            unsaved.fetch_sub(1, Ordering::Relaxed);
            session.now()
        })
    });
    let syncs: Vec<_> = syncs.collect();
    sleep(args.seconds);
    let restarted = servers.restart()?;
    let mut second = None;
    if args.second_crash {
        // Each task holds a reference, so this ends too if they are given up on.
        while 3 * unsaved.load(Ordering::Relaxed) > 2 * living.len() && Arc::strong_count(&unsaved) > 1 {
            sleep(Duration::from_millis(1));
        }
        servers.kill()?;
        second = Some((unsaved.load(Ordering::Relaxed), servers.restart()?));
    }
    let mut saved = wait_for_all(syncs)?;
    saved.sort();
    let (first_saved, all_saved) = (saved[0], saved[saved.len() - 1]);
    let server_peak_memory_mb = servers.peak_memory_mb();
    let work = testbed.servers.work_since(before);

    made.rotate_left(1);
    wait_for_all(living.iter().zip(made).map(|(worker, chains)| {
        worker.start(async move |session| session.report(chains.verify(&session).await))
    }))?;
    if !args.options.keep {
        wait_for_all(living.iter().enumerate().map(|(id, worker)| {
            worker.start(async move |session| session.clean_up(parent, &home(id)).await)
        }))?;
        // Removing the dead sessions' directories would wait out a recall timeout for each.
        if dead.is_empty() {
            workspace.remove()?;
        }
    }
    let mut mishaps = executor.shut_down()?;
    let evictable = dead_sessions as u64 * u64::from(testbed.cluster.shards);
    work.iter().for_each(|work| work.cross_check(pending_ops, evictable, &mut mishaps));
    let figures = Figures {
        sessions,
        dead_sessions,
        pending_ops,
        seconds_to_saved: seconds(all_saved.since(restarted)),
        seconds_to_first_saved: seconds(first_saved.since(restarted)),
        sessions_unsaved_at_second_crash: second.map(|(unsaved, _)| unsaved),
        seconds_from_second_restart: second.map(|(_, restarted)| seconds(all_saved.since(restarted))),
        server_changes: work.as_ref().map(Work::changes),
        server_peak_memory_mb,
    };
    report::print(figures, &mishaps, args.options.json)?;
    ensure!(
        pending_ops == wanted,
        "{pending_ops} changes were pending, not the {wanted} that were asked for"
    );
    Ok(())
}

/// Makes a client send nothing until it is told to sync, or has `records` to send. The shard's credit and window
/// would allow each of thousands of sessions only a few hundred.
fn holding_back(config: Config, records: u32) -> Config {
    let linger = Duration::from_secs(3600);
    Config {
        linger,
        batch_records: records,
        min_backlog_records: 2 * records,
        min_window_bytes: u32::MAX,
        ..config
    }
}

fn home(id: usize) -> Name {
    name(format_args!("job{id}"))
}

fn chain(number: usize) -> Name {
    name(format_args!("chain{number:06}"))
}

fn files() -> [Name; 2] {
    ["a", "b"].map(|file| name(format_args!("{file}")))
}

/// Makes a directory to work in. It lies one level down, since a first entry may move a job's directory.
async fn settle(session: Session, parent: Ino, id: usize) -> Result<Ino, Fault> {
    let home = session.mkdir(parent, &home(id)).await?;
    let dir = session.mkdir(home, &name(format_args!("chains"))).await?;
    session.sync().await.map(|()| dir)
}

impl Chains {
    async fn make(session: Session, dir: Ino, count: u32) -> Result<Chains, Fault> {
        let ([a, b], mut made) = (files(), Vec::new());
        for number in 0..count as usize {
            let subdir = session.mkdir(dir, &chain(number)).await?;
            let first = session.create(subdir, &a, Contents::EMPTY).await?;
            session.link(first, subdir, &b).await?;
            session.unlink(subdir, &a).await?;
            made.push([subdir, session.create(subdir, &a, Contents::EMPTY).await?, first]);
            session.step().await;
        }
        Ok(Chains { dir, made })
    }

    async fn verify(&self, session: &Session) -> Result<(), Fault> {
        let all: Vec<_> =
            self.made.iter().enumerate().map(|(number, made)| (chain(number), made[0])).collect();
        session.expect_listing(self.dir, &all).await?;
        for &[subdir, second, first] in self.made.iter().rev().step_by(all.len().div_ceil(INSPECTED_CHAINS)) {
            let [a, b] = files();
            session.expect_listing(subdir, &[(a, second), (b, first)]).await?;
        }
        Ok(())
    }
}

/// The server processes of a cluster from `deputy up`.
struct LocalServers {
    layout: Layout,
    nodes: Vec<Node>,
}

impl LocalServers {
    fn find(testbed: &Testbed) -> anyhow::Result<LocalServers> {
        let layout = Layout::new(&testbed.cluster.base)?;
        let nodes: Vec<_> = testbed.cluster.servers.iter().map(|server| Node::Server(server.id.0)).collect();
        for &node in &nodes {
            let is_running = layout.process(node).pid()?.is_some();
            ensure!(
                is_running,
                "{node} is not running in {}: this needs `deputy up`",
                layout.root().display()
            );
        }
        Ok(LocalServers { layout, nodes })
    }

    fn kill(&self) -> anyhow::Result<()> {
        let deadline = std::time::Instant::now() + Duration::from_secs(60);
        self.nodes.iter().try_for_each(|&node| self.layout.process(node).signal(Signal::KILL))?;
        for &node in &self.nodes {
            ensure!(self.layout.process(node).wait_for_death(deadline)?, "{node} does not die");
        }
        Ok(())
    }

    /// Returns when it began, without waiting for the servers to serve.
    fn restart(&self) -> anyhow::Result<Instant> {
        let began = now().instant;
        let mut up = Command::new(std::env::current_exe()?);
        up.arg("up").arg(self.layout.root()).arg("--no-wait").stdout(Stdio::null());
        let status = up.status().context("cannot run `deputy up`")?;
        ensure!(status.success(), "`deputy up {}` failed", self.layout.root().display());
        Ok(began)
    }

    fn peak_memory_mb(&self) -> Vec<u64> {
        let peak = |&node: &Node| {
            let process = procfs::process::Process::new(self.layout.process(node).pid().ok()??).ok()?;
            Some(process.status().ok()?.vmhwm? * 1024 / 1_000_000)
        };
        self.nodes.iter().filter_map(peak).collect()
    }
}

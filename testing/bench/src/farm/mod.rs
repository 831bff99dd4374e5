//! The build farm: every session runs one job after another, while a few more read samples of their trees back.

mod inspect;
mod job;
mod measurement;
mod phases;
mod projects;
mod scratch;
mod separate;
mod storage;
mod workers;
mod zipf;

use std::mem;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use anyhow::ensure;
use async_channel::{Receiver, Sender};
use deputy_driver::now;
use deputy_packs::{DEFAULT_CACHE_BYTES, Packs};
use deputy_proto::{Ino, Instant, Name};
use deputy_store::Store;
use signal_hook::consts::SIGUSR1;

use self::inspect::Sample;
use self::job::Builder;
use self::measurement::Measurement;
pub(crate) use self::measurement::{MergeArgs, merge};
use self::projects::{Filling, Projects};
use self::scratch::ScratchDirs;
use self::separate::Separate;
use self::storage::Gauge;
use crate::contents::Seed;
use crate::executor::{Pending, Session, name, wait_for_all};
use crate::fault::Fault;
use crate::testbed::{Options, Testbed, Workspace, parse_seconds};

const SESSIONS_PER_INSPECTOR: usize = 32;
/// How long after the end of a farm of many processes the first of them reads the servers' counters.
const STRAGGLERS: Duration = Duration::from_secs(10);
/// The workers have one cache of contents between them. Each adds a mount's share to it, up to this many.
const MAX_CACHE_SHARES: usize = 16;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    options: Options,
    /// Workers, each a client of its own
    #[arg(long, value_name = "N", default_value = "256")]
    sessions: NonZero<u32>,
    /// When this time is up, or at SIGUSR1, every worker stops where it is and syncs
    #[arg(long, value_name = "S", default_value = "10", value_parser = parse_seconds)]
    seconds: Duration,
    /// Files in a source tree; the farm's full size is 200000
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    files: u32,
    // Gains a figure for names alone: 1.2 million changes a second against 450,000. Off since the farm's job has
    // contents. Turn it on to measure the shards without the store. See journal/measurements/cost-of-the-fixes.md.
    /// Leave every file empty
    #[arg(long)]
    empty: bool,
    // Gains the worst case for storing contents once: 89,000 to 94,000 changes a second (journal/measurements/figures-of-earlier-builds.md). Off
    // since the farm's jobs share their sources. Turn it on to measure uploads. See journal/decisions/testing/farm-contents.md.
    /// Give every job sources that no other job has
    #[arg(long, conflicts_with = "empty")]
    no_repeats: bool,
    // Gains a test of spreading, and no speed: 729,000 changes a second with empty files (journal/measurements/figures-of-earlier-builds.md). Off
    // since the farm's workers make their own directories. Turn it on after a change to placement. See
    // journal/decisions/shards/spreading-over-shards.md.
    /// Have one session make every job's directory
    #[arg(long)]
    scheduler: bool,
    // Gains the time for a set amount of work, and no speed. Off since a real farm's workers are not in step. Turn it on to
    // see the long tail. See journal/measurements/where-the-time-goes.md.
    /// Have every worker run just one whole job; --seconds is then a time limit
    #[arg(long)]
    once: bool,
    // Gains a short run that meets what a long one does, and no speed. Off since the farm's projects get a revision
    // every ten seconds. Turn it on to test the index. See journal/decisions/contents/index-under-a-whole-farm.md.
    /// Have the projects change this many times as fast
    #[arg(long, value_name = "N", default_value = "1")]
    ageing: NonZero<u16>,
    // Gains a short run with the waits of a long one, and no speed. Off since a real farm's workers start cold. Turn it on
    // to time names. See journal/decisions/shards/waits-for-shared-names.md.
    /// Have each worker use every scratch directory once before the start
    #[arg(long, requires = "start_at")]
    warm: bool,
    /// The most changes that one worker makes in a second
    #[arg(long, value_name = "N")]
    rate: Option<NonZero<u32>>,
    /// The share of changes that go to scratch directories
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = clap::value_parser!(u8).range(..=90))]
    scratch_percent: u8,
    /// Scratch directories; the k-th is used 1/k as often as the first
    #[arg(long, value_name = "N", default_value = "64")]
    scratch_dirs: NonZero<u16>,
    /// Start at this Unix time, as one of several processes in the same farm; implies --keep
    #[arg(long, value_name = "TIME", value_parser = parse_seconds)]
    start_at: Option<Duration>,
    /// The number of this process's first worker; processes must not overlap
    #[arg(long, value_name = "N", default_value_t = 0, requires = "start_at")]
    first_session: u32,
}

/// What every worker knows.
struct Farm {
    seed: u64,
    projects: Projects,
    filling: Filling,
    /// The parent of every job's directory.
    jobs: Ino,
    scratch: Arc<ScratchDirs>,
    once: bool,
    ageing: u32,
    rate: Option<NonZero<u32>>,
    start: Instant,
    end: Instant,
    is_cut_short: Arc<AtomicBool>,
    scheduler: Option<Sender<Command>>,
    inspectors: Sender<Sample>,
}

impl Farm {
    fn has_ended(&self, now: Instant) -> bool {
        now >= self.end || self.is_cut_short.load(Relaxed)
    }
}

/// A job's name, and where to send the number of its new directory.
type Command = (Name, Sender<Result<Ino, Fault>>);

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let is_cut_short = Arc::<AtomicBool>::default();
    signal_hook::flag::register(SIGUSR1, is_cut_short.clone())?;
    let testbed = Testbed::open(&args.options)?;
    let sessions = args.sessions.get() as usize;
    let ids = (0..u64::from(args.sessions.get())).map(|index| u64::from(args.first_session) + index);
    let inspector_count = sessions.div_ceil(SESSIONS_PER_INSPECTOR);
    let packs =
        Packs::keeping_all(testbed.store.clone(), DEFAULT_CACHE_BYTES * sessions.min(MAX_CACHE_SHARES));
    // One mount's share of uploads at a time would be a limit that no real farm has.
    let sibling = || Ok(packs.sibling(Store::open_as(&testbed.cluster, &testbed.credentials)?));
    let mut executor = testbed.executor_with(sessions + inspector_count, sibling)?;
    // One thread with a cache of its own, so that what the inspectors read comes from the store.
    let mut inspectorate = testbed.executor(1)?;
    let filling = match args {
        Args { empty: true, .. } => Filling::Empty,
        Args { no_repeats: true, .. } => Filling::NoRepeats,
        _ => Filling::Revisions,
    };
    let workspace = Workspace::make(&testbed, &mut executor, args.start_at.map(|time| time.as_secs()))?;
    let jobs = workspace.dir(name(format_args!("jobs")))?;
    let scratch = (0..args.scratch_dirs.get()).map(|rank| name(format_args!("scratch{rank}")));
    let scratch = ScratchDirs::new(workspace.dirs(scratch.collect())?, args.scratch_percent, filling);
    // With a process for each worker, idle sessions for the workspace and the inspectors would triple the leases that servers renew.
    let is_keeper_needed = args.start_at.is_none() || args.scheduler;
    if !is_keeper_needed {
        workspace.owner.start(Session::leave).wait()?;
    }
    let seed = args.options.seed;
    let run = args.start_at.map_or_else(Seed::fresh, |time| Seed(time.as_secs()));
    let projects = Projects::new(Seed(seed), run, args.files as usize, filling);
    let mut configs = ids.clone().map(|id| testbed.config(format_args!("worker {id}")));
    let has_separate = args.first_session == 0 && !args.empty;
    let separate = has_separate.then(|| Separate::new(testbed.store.clone())).transpose()?;
    let mut workers = executor.add_workers(configs.by_ref().take(sessions - usize::from(has_separate)))?;
    if let Some((separate, config)) = separate.as_ref().zip(configs.next()) {
        workers.push(executor.add_last_worker(testbed.pool(separate.packs.clone())?, config)?);
    }
    let inspectors = inspectorate.add_idle_workers((0..inspector_count).map(|_| testbed.config("inspector")));

    let (samples, sampled) = async_channel::bounded(inspector_count);
    let (mailbox, ordered) = async_channel::bounded(sessions);
    let scratch = Arc::new(scratch);
    if args.warm {
        wait_for_all(workers.iter().zip(ids.clone()).map(|(worker, id)| {
            let scratch = scratch.clone();
            worker.start(move |it| async move { it.report(scratch.warm_up(&it, id).await) })
        }))?;
    }
    let start = wait_for_start(args.start_at)?;
    let before = (args.first_session == 0).then(|| testbed.servers.read()).flatten();
    let start = start.unwrap_or_else(|| now().instant);
    let farm = Arc::new(Farm {
        seed,
        projects,
        filling,
        jobs,
        scratch,
        once: args.once,
        ageing: args.ageing.get().into(),
        rate: args.rate,
        start,
        end: start + args.seconds,
        is_cut_short,
        scheduler: args.scheduler.then(|| mailbox.clone()),
        inspectors: samples,
    });
    executor.begin(start)?;
    let gauge =
        (args.first_session == 0).then(|| Gauge::start(testbed.store.clone(), &testbed.cluster, start));
    let scheduling =
        is_keeper_needed.then(|| workspace.owner.start(move |session| schedule(session, jobs, ordered)));
    let inspecting = inspectors.iter().map(|inspector| {
        let sampled = sampled.clone();
        inspector.start(move |session| inspect::serve(session, jobs, sampled))
    });
    let inspecting: Vec<_> = inspecting.collect();
    let mut worker_results = wait_for_all(workers.iter().zip(ids).map(|(worker, id)| {
        let farm = farm.clone();
        worker.start(move |session| Builder::new(session, farm, id).work())
    }))?;
    mailbox.close();
    sampled.close();
    scheduling.map(Pending::wait).transpose()?;
    let elapsed = now().instant.since(start);

    let mut measurement = Measurement::new(sessions, elapsed, executor.tally()?, packs.counters());
    separate.iter().for_each(|separate| measurement.add_separate_worker(separate.packs.counters()));
    measurement.projects = (seed, args.files as usize);
    measurement.store = gauge.map(Gauge::finish).unwrap_or_default();
    for worker_result in &mut worker_results {
        measurement.counts.merge(&worker_result.counts);
        measurement.jobs.push(mem::take(&mut worker_result.progress));
        measurement.stints.push(mem::take(&mut worker_result.stint));
    }
    wait_for_all(inspecting)?;
    if args.start_at.is_some() && before.is_some() {
        let is_over =
            || args.once && workers[0].run(async move |it| it.list(jobs).await).is_ok_and(|it| it.is_empty());
        while !farm.has_ended(now().instant) && !is_over() {
            sleep(farm.end.since(now().instant).min(STRAGGLERS));
        }
        sleep(STRAGGLERS.min((farm.end + STRAGGLERS).since(now().instant)));
    }
    measurement.work = testbed.servers.work_since(before);
    if !args.options.keep && args.start_at.is_none() {
        let leftovers = workers.iter().zip(worker_results);
        wait_for_all(leftovers.map(|(worker, worker_result)| {
            worker.start(move |session| worker_result.clean_up(session, jobs))
        }))?;
        workspace.remove()?;
    }
    measurement.mishaps = executor.shut_down()?;
    measurement.mishaps.merge(inspectorate.shut_down()?);
    measurement.print(args.start_at.is_some(), args.options.json)
}

/// The instant of `start_at`. Returns a little before it, to leave time for reading the servers' counters.
fn wait_for_start(start_at: Option<Duration>) -> anyhow::Result<Option<Instant>> {
    const LEAD: Duration = Duration::from_secs(3);
    let Some(start_at) = start_at else { return Ok(None) };
    let now = now();
    let wall = Duration::from_nanos(now.wall.0.cast_unsigned());
    ensure!(wall < start_at, "--start-at passed {:.1?} before the sessions were ready", wall - start_at);
    sleep((start_at - wall).saturating_sub(LEAD));
    Ok(Some(now.instant + (start_at - wall)))
}

async fn schedule(session: Session, jobs: Ino, mailbox: Receiver<Command>) {
    while let Ok((name, worker)) = mailbox.recv().await {
        let made = session.mkdir(jobs, &name).await;
        if made.is_err() {
            // The worker reports the fault. This accepts a loss, if that is what it was.
            session.report(session.sync().await);
        }
        worker.send(made).await.ok();
        session.step().await;
    }
    session.report(session.sync().await);
}

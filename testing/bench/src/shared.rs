//! Many writers in one directory: half with prefixes of their own, half with random names.
//!
//! Afterwards another session lists the directory, which must hold exactly the files that the writers
//! believe in. A second, shorter measurement compares writers with prefixes to writers who share nothing, and to writers
//! whose directory is listed without a break.

use std::num::NonZero;
use std::time::Duration;

use deputy_driver::now;
use deputy_proto::{Ino, Instant};
use fastrand::Rng;
use serde::Serialize;

use crate::churn::{Churn, Naming};
use crate::executor::{Session, Worker, name, wait_for_all};
use crate::fault::Fault;
use crate::latency::Latencies;
use crate::report::{self, Throughput};
use crate::rounding::{rate, ratio};
use crate::testbed::{Options, Testbed, Workspace, parse_seconds};

/// Files that each writer keeps.
const LIVE_FILES: usize = 8;
/// A writer looks up what it has made and removed once in this many files.
const FILES_PER_CHECK: u64 = 512;
const SYNC_INTERVAL: Duration = Duration::from_secs(2);
const NEIGHBOURS: usize = 64;
const LONGEST_COMPARISON: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    options: Options,
    /// Writers, each a client of its own
    #[arg(long, value_name = "N", default_value = "256")]
    sessions: NonZero<u32>,
    /// When this time is up, every writer syncs
    #[arg(long, value_name = "S", default_value = "10", value_parser = parse_seconds)]
    seconds: Duration,
    // Gains the figure for names that no prefix covers: 128,000 changes a second. Off since it leaves rights to
    // prefixes untried. Turn it on to measure early grants. See journal/decisions/rights/early-grants.md.
    /// Give all writers random names
    #[arg(long)]
    random: bool,
}

#[derive(Serialize)]
struct Figures {
    sessions: usize,
    #[serde(flatten)]
    throughput: Throughput,
    prefixed: Group,
    random: Group,
    neighbours: Neighbours,
}

#[derive(Serialize)]
struct Group {
    sessions: usize,
    saved_changes_per_s: u64,
    slowest_session_changes_per_s: u64,
    change_p99_ms: Option<f64>,
    change_max_ms: Option<f64>,
    blocking_round_trips_per_change: f64,
}

/// The same writers with prefixes, in a directory each and then all in one.
///
/// One directory is on one shard, while private ones spread over all. Writers who never pause are as fast
/// as their shards, so the cost of sharing as such shows only beside private directories on one shard.
#[derive(Serialize)]
struct Neighbours {
    apart: Group,
    apart_on_one_shard: Group,
    together: Group,
    together_and_listed: Group,
    listings_per_s: u64,
    share_kept_when_listed: f64,
    /// The lowest ratio, over all writers, of the rate in one directory to that in a directory each.
    least_share_kept: f64,
    least_share_kept_on_one_shard: f64,
}

/// One writer's part in a measurement.
struct WriterResult {
    churn: Churn,
    saved_changes: u64,
    blocking_round_trips: u64,
    latencies: Latencies,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let testbed = Testbed::open(&args.options)?;
    let sessions = args.sessions.get() as usize;
    let mut executor = testbed.executor(sessions)?;
    let workspace = Workspace::make(&testbed, &mut executor, None)?;
    let dir = workspace.dir(name(format_args!("everybody")))?;
    let writers =
        executor.add_workers((0..sessions).map(|id| testbed.config(format_args!("writer {id}"))))?;
    let (mut rng, prefixed) =
        (Rng::with_seed(args.options.seed), if args.random { 0 } else { sessions.div_ceil(2) });
    let naming = |id| if id < prefixed { Naming::Prefixed(id) } else { Naming::Random(rng.fork()) };
    let churns = (0..sessions).map(naming).map(|naming| Churn::new(dir, naming, LIVE_FILES));

    let before = testbed.servers.read();
    executor.begin(now().instant)?;
    let (writer_results, elapsed) = measure(&writers, churns, args.seconds)?;
    let tally = executor.tally()?;
    let work = testbed.servers.work_since(before);
    let (prefixed, random) = writer_results.split_at(prefixed);
    let (prefixed, random) = (Group::new(prefixed, elapsed), Group::new(random, elapsed));
    verify(&workspace, dir, &writer_results)?;
    if !args.options.keep {
        clean_up(&writers, writer_results)?;
    }

    let neighbours = &writers[..sessions.min(NEIGHBOURS)];
    let lister = executor.add_worker(testbed.config("lister"))?;
    let neighbours = compare(&workspace, neighbours, &lister, args.seconds.min(LONGEST_COMPARISON))?;
    if !args.options.keep {
        workspace.remove()?;
    }
    let mut mishaps = executor.shut_down()?;
    work.iter().for_each(|work| work.cross_check(tally.saved_changes, 0, &mut mishaps));
    let throughput = Throughput::new(&tally, elapsed, work.as_ref());
    report::print(Figures { sessions, throughput, prefixed, random, neighbours }, &mishaps, args.options.json)
}

fn compare(
    workspace: &Workspace,
    writers: &[Worker],
    lister: &Worker,
    span: Duration,
) -> anyhow::Result<Neighbours> {
    let count = writers.len();
    let homes = move || (0..count).map(|id| name(format_args!("writer{id}")));
    let (parent, common) =
        (workspace.dir(name(format_args!("apart")))?, workspace.dir(name(format_args!("together")))?);
    // A directory that is not empty when it is handed over stays on its parent's shard.
    let on_one_shard = workspace.owner.run(async move |session| {
        let mut dirs = Vec::new();
        for home in homes() {
            dirs.push(session.mkdir(parent, &home).await?);
            session.mkdir(dirs[dirs.len() - 1], &home).await?;
        }
        session.sync().await.map(|()| dirs)
    })?;
    let trial = |dirs: Vec<Ino>| -> anyhow::Result<(Group, Vec<u64>)> {
        let churn = |(id, &dir)| Churn::new(dir, Naming::Prefixed(id), LIVE_FILES);
        let (writer_results, elapsed) = measure(writers, dirs.iter().enumerate().map(churn), span)?;
        if dirs[0] == common {
            verify(workspace, common, &writer_results)?;
        }
        let rates =
            writer_results.iter().map(|writer_result| rate(writer_result.saved_changes, elapsed)).collect();
        let group = Group::new(&writer_results, elapsed);
        clean_up(writers, writer_results).map(|()| (group, rates))
    };
    let (apart, rates_apart) = trial(workspace.dirs(homes().collect())?)?;
    let (apart_on_one_shard, rates_on_one_shard) = trial(on_one_shard)?;
    let (together, rates_together) = trial(vec![common; count])?;
    let end = now().instant + span;
    let listings = lister.start(async move |session| session.report(list_until(&session, common, end).await));
    let (together_and_listed, _) = trial(vec![common; count])?;
    let listings_per_s = rate(listings.wait()?.unwrap_or(0), span);
    let share_kept_when_listed =
        ratio(together_and_listed.saved_changes_per_s as f64, together.saved_changes_per_s as f64);
    let least_share = |rates: &[u64]| {
        let shares = rates_together.iter().zip(rates).map(|(&kept, &had)| ratio(kept as f64, had as f64));
        shares.fold(f64::INFINITY, f64::min)
    };
    Ok(Neighbours {
        apart,
        apart_on_one_shard,
        together,
        together_and_listed,
        listings_per_s,
        share_kept_when_listed,
        least_share_kept: least_share(&rates_apart),
        least_share_kept_on_one_shard: least_share(&rates_on_one_shard),
    })
}

async fn list_until(session: &Session, dir: Ino, end: Instant) -> Result<u64, Fault> {
    let mut listings = 0;
    while session.now() < end {
        session.list(dir).await?;
        session.give_way().await;
        listings += 1;
    }
    Ok(listings)
}

fn measure(
    writers: &[Worker],
    churns: impl Iterator<Item = Churn>,
    span: Duration,
) -> anyhow::Result<(Vec<WriterResult>, Duration)> {
    let start = now().instant;
    let writer_results =
        wait_for_all(writers.iter().zip(churns).enumerate().map(|(index, (writer, churn))| {
            let first_sync = start + SYNC_INTERVAL.mul_f64((index + 1) as f64 / writers.len() as f64);
            writer.start(move |session| WriterResult::run(session, churn, first_sync, start + span))
        }))?;
    Ok((writer_results, now().instant.since(start)))
}

fn verify(workspace: &Workspace, dir: Ino, writer_results: &[WriterResult]) -> anyhow::Result<()> {
    let mut expected: Vec<_> =
        writer_results.iter().flat_map(|writer_result| writer_result.churn.live.iter().cloned()).collect();
    expected.sort();
    let check = async move |session: Session| session.report(session.expect_listing(dir, &expected).await);
    workspace.owner.start(check).wait().map(drop)
}

fn clean_up(writers: &[Worker], writer_results: Vec<WriterResult>) -> anyhow::Result<()> {
    let tasks = writers.iter().zip(writer_results);
    wait_for_all(
        tasks.map(|(writer, writer_result)| writer.start(|session| writer_result.churn.clean_up(session))),
    )
    .map(drop)
}

impl WriterResult {
    async fn run(session: Session, churn: Churn, first_sync: Instant, end: Instant) -> WriterResult {
        let mut writer_result = WriterResult {
            churn,
            saved_changes: 0,
            blocking_round_trips: 0,
            latencies: Latencies::default(),
        };
        let round_trips = session.counters().blocking_round_trips;
        if let Err(fault) = writer_result.write(&session, first_sync, end).await {
            session.give_up(fault).await;
        }
        writer_result.blocking_round_trips = session.counters().blocking_round_trips - round_trips;
        writer_result
    }

    async fn write(&mut self, session: &Session, mut sync_at: Instant, end: Instant) -> Result<(), Fault> {
        loop {
            session.step().await;
            let began = session.recently();
            if began >= sync_at.min(end) {
                session.sync().await?;
                self.saved_changes = self.churn.changes();
                if session.recently() >= end {
                    return Ok(());
                }
                sync_at = session.recently() + SYNC_INTERVAL;
                continue;
            }
            let removed = self.churn.change(session).await?;
            self.latencies.record(session.now().since(began));
            if let Some(removed) = removed.filter(|_| self.churn.created.is_multiple_of(FILES_PER_CHECK)) {
                let (kept, ino) = &self.churn.live[0];
                session.expect_entry(self.churn.dir, kept, *ino).await?;
                session.expect_absent(self.churn.dir, &removed).await?;
            }
        }
    }
}

impl Group {
    fn new(writer_results: &[WriterResult], elapsed: Duration) -> Group {
        let mut latencies = Latencies::default();
        writer_results.iter().for_each(|writer_result| latencies.merge(&writer_result.latencies));
        let changes = || writer_results.iter().map(|writer_result| writer_result.saved_changes);
        let round_trips: u64 =
            writer_results.iter().map(|writer_result| writer_result.blocking_round_trips).sum();
        Group {
            sessions: writer_results.len(),
            saved_changes_per_s: rate(changes().sum(), elapsed),
            slowest_session_changes_per_s: rate(changes().min().unwrap_or(0), elapsed),
            change_p99_ms: latencies.quantile_ms(0.99),
            change_max_ms: latencies.max_ms(),
            blocking_round_trips_per_change: ratio(round_trips as f64, changes().sum::<u64>() as f64),
        }
    }
}

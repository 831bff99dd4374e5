//! Readers meet writers.

mod busy;
mod listing;
mod trees;

use std::num::NonZero;
use std::time::Duration;

use clap::ValueEnum;
use serde::Serialize;

use crate::report;
use crate::testbed::{Options, Testbed, Workspace, parse_seconds};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    options: Options,
    /// Creates that the holder has not sent when the reader lists its directory
    #[arg(long, value_name = "N", default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    unflushed: u32,
    /// How many such listings to time
    #[arg(long, value_name = "N", default_value = "100")]
    rounds: NonZero<u32>,
    /// Further cases to measure
    #[arg(long, value_name = "CASES", value_delimiter = ',', default_value = "busy", num_args = 0..)]
    also: Vec<Case>,
    /// How long the `busy` case lasts
    #[arg(long, value_name = "S", default_value = "6", value_parser = parse_seconds)]
    seconds: Duration,
    /// Readers in the `readers` case
    #[arg(long, value_name = "N", default_value = "100")]
    sessions: NonZero<u32>,
    /// Files in the tree that they read. If there are over 1,000, they are empty
    #[arg(long, value_name = "N", default_value_t = 1000)]
    files: usize,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Case {
    /// A writer alone, then beside a reader that lists, then one that stats, without a break
    Busy,
    /// A listing of a directory whose holder has died
    Dead,
    /// Many sessions read one tree again and again, then it changes
    Readers,
    /// One session reads, and then removes, trees that another has just written
    Handover,
}

#[derive(Serialize)]
struct Figures {
    #[serde(flatten)]
    listings: listing::Listings,
    busy: Option<busy::Busy>,
    dead_holder_wait_ms: Option<u128>,
    readers: Option<trees::Readers>,
    handover: Option<trees::Handover>,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let testbed = Testbed::open(&args.options)?;
    let wants = |case| args.also.contains(&case);
    let readers = if wants(Case::Readers) { args.sessions.get() as usize } else { 0 };
    let executor = &mut testbed.executor(readers + 2)?;
    let workspace = Workspace::make(&testbed, executor, None)?;
    let seed = args.options.seed;

    let before = testbed.servers.read();
    let figures = Figures {
        listings: listing::measure(&testbed, executor, &workspace, args.unflushed, args.rounds.get())?,
        busy: wants(Case::Busy)
            .then(|| busy::measure(&testbed, executor, &workspace, args.seconds))
            .transpose()?,
        dead_holder_wait_ms: wants(Case::Dead)
            .then(|| listing::outlast_dead_holder(&testbed, executor, &workspace))
            .transpose()?
            .map(|wait| wait.as_millis()),
        readers: (readers > 0)
            .then(|| trees::share(&testbed, executor, &workspace, seed, readers, args.files))
            .transpose()?,
        handover: wants(Case::Handover)
            .then(|| trees::hand_over(&testbed, executor, &workspace, seed))
            .transpose()?,
    };
    let work = testbed.servers.work_since(before);
    if !args.options.keep {
        workspace.remove()?;
    }
    let mut mishaps = executor.shut_down()?;
    let dead_sessions = u64::from(wants(Case::Dead)) * u64::from(testbed.cluster.shards);
    work.iter().for_each(|work| work.cross_check(0, dead_sessions, &mut mishaps));
    report::print(figures, &mishaps, args.options.json)
}

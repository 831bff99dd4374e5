//! What it costs when real mounts want the same thing at the same time.

mod races;
mod unsent;
mod watched;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::ValueEnum;
use deputy_cluster::ClusterOption;
use serde_json::{Map, Value, to_value};

use crate::report;
use crate::servers::Servers;
use crate::tally::Mishaps;
use crate::testbed::parse_seconds;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Mounts of one file system
    #[arg(value_name = "MOUNTPOINT", required = true, num_args = 2..)]
    mounts: Vec<PathBuf>,
    /// For each measurement
    #[arg(long, value_name = "S", default_value = "3", value_parser = parse_seconds)]
    seconds: Duration,
    /// Run only these
    #[arg(long, value_name = "CASE,...", value_delimiter = ',')]
    only: Vec<Case>,
    /// How many listings unsent_creates times
    #[arg(long, value_name = "N", default_value_t = 100)]
    rounds: u32,
    #[command(flatten)]
    cluster: ClusterOption,
    // Gains output for scripts; nothing to measure. Off since people read the default. Turn it on in a script. No
    // journal entry.
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
#[value(rename_all = "snake_case")]
enum Case {
    ExclusiveCreate,
    ExclusiveCreateAfterCalm,
    RmdirAgainstCreate,
    PublishDirectory,
    LockFile,
    Flock,
    WatchedWriter,
    /// Runs only if it is named. It needs --cluster, and a first mount with DEPUTY_HOLD_RECORDS=60000
    UnsentCreates,
}

/// Fails at the first wrong answer. Leaves its files behind, since removing them would disturb the next case.
pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let mut figures = Map::<String, Value>::new();
    let usual =
        || Case::value_variants().iter().copied().filter(|&case| case != Case::UnsentCreates).collect();
    for case in if args.only.is_empty() { usual() } else { args.only.clone() } {
        let name = case.to_possible_value().expect("none is hidden").get_name().to_owned();
        let own = format!("{name}-{:08x}", fastrand::u32(..));
        let dirs = Vec::from_iter(args.mounts.iter().map(|mount| mount.join(&own)));
        fs::create_dir(&dirs[0]).with_context(|| format!("cannot make {}", dirs[0].display()))?;
        let measure = || match case {
            Case::ExclusiveCreate => anyhow::Ok(to_value(races::exclusive_create(&dirs, args.seconds)?)?),
            Case::ExclusiveCreateAfterCalm => {
                Ok(to_value(races::exclusive_create_after_calm(&dirs, args.seconds)?)?)
            }
            Case::RmdirAgainstCreate => Ok(to_value(races::rmdir_against_create(&dirs, args.seconds)?)?),
            Case::PublishDirectory => Ok(to_value(races::publish_directory(&dirs, args.seconds)?)?),
            Case::LockFile => Ok(to_value(races::lock_file(&dirs, args.seconds)?)?),
            Case::Flock => Ok(to_value(races::flock(&dirs, args.seconds)?)?),
            Case::WatchedWriter => Ok(to_value(watched::measure(&dirs, args.seconds)?)?),
            Case::UnsentCreates => {
                Ok(to_value(unsent::measure(&dirs, &Servers::new(&args.cluster.load()?), args.rounds)?)?)
            }
        };
        figures.insert(name.clone(), measure().context(name)?);
    }
    report::print(figures, &Mishaps::default(), args.json)
}

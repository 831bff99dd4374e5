//! The command line.

use std::path::PathBuf;

use anyhow::ensure;

use crate::judge::{History, judge};
use crate::load::{RecordArgs, record};
use crate::record::{MILLISECOND, read_faults};
use crate::test_run::{self, RunArgs};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    part: Option<Part>,
    #[command(flatten)]
    test_run: RunArgs,
}

#[derive(clap::Subcommand)]
enum Part {
    /// Only put load on an existing mount, and record every call and answer
    Record(RecordArgs),
    /// Only hold the records of a run against the promises
    Judge(JudgeArgs),
}

#[derive(clap::Args)]
struct JudgeArgs {
    /// The records of all workers that shared a directory, or directories that contain them
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// The most by which any two workers' clocks differed
    #[arg(long, value_name = "MS", default_value_t = 0)]
    uncertainty_ms: u16,
    /// The faults that were injected, one JSON object a line (see docs/PROMISES.md)
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Instead of judging, print every call that mentions this name or inode number
    #[arg(long, value_name = "TEXT")]
    show: Option<String>,
}

/// `prepare_for_mounts` sees to it that `syncfs` reaches the mounts of a whole run, on any kernel.
pub fn run(args: Args, prepare_for_mounts: fn() -> std::io::Result<()>) -> anyhow::Result<()> {
    match args.part {
        Some(Part::Record(args)) => record(args),
        Some(Part::Judge(args)) => judge_records(&args),
        None => test_run::run(&args.test_run, prepare_for_mounts),
    }
}

fn judge_records(args: &JudgeArgs) -> anyhow::Result<()> {
    let faults = args.faults.as_deref().map(read_faults).transpose()?;
    let history = History::read(&args.records, i64::from(args.uncertainty_ms) * MILLISECOND, 0)?;
    if let Some(text) = &args.show {
        return Ok(history.show(text, &mut std::io::stdout().lock())?);
    }
    let verdict = judge(&history, faults.as_deref());
    println!("{verdict}");
    ensure!(verdict.violations() == 0, "a promise was broken");
    ensure!(
        verdict.is_complete(),
        "some records are unfinished: their calls hang, or their recorder was killed"
    );
    Ok(verdict.ensure_no_open_miss()?)
}

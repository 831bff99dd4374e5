//! `deputy bench`: thousands of real client cores on real sockets, with every answer checked.
//!
//! A change counts once a sync by its own session has returned. A rate is those changes over the time
//! from the first session's start to the last one's final sync, so no warm-up or drain is left out, and
//! the count can be held against the servers' own. Connecting and cleaning up lie outside that window.

mod churn;
mod contents;
mod deaths;
mod executor;
mod farm;
mod fault;
mod fights;
mod latency;
mod numbers;
mod recall;
mod replay;
mod report;
mod rounding;
mod servers;
mod shared;
mod sharing;
mod source;
mod tally;
mod testbed;
mod waits;

use clap::Subcommand;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(Subcommand)]
enum Benchmark {
    /// Run a build farm's jobs: unpack a tree, sync, build, remove the tree, sync
    Farm(farm::Args),
    /// Create and remove files in one directory from every session
    Shared(shared::Args),
    /// Time common kinds of work through three real mounts
    Sharing(sharing::Args),
    /// Have real mounts race for names, and watch each other's writing
    Fights(fights::Args),
    /// List a directory that another client is writing
    Recall(recall::Args),
    /// Count idle sessions' packets, without and with the deaths of other clients that readers wait for
    Deaths(deaths::Args),
    /// Kill and restart every server of a local cluster while sessions hold unsaved changes
    Replay(replay::Args),
    /// Add up the JSON reports of several processes that ran one farm
    Merge(farm::MergeArgs),
}

/// Prints the report, then fails if any answer was wrong, any call failed, or any session was evicted.
pub fn run(args: Args) -> anyhow::Result<()> {
    match args.benchmark {
        Benchmark::Farm(args) => farm::run(&args),
        Benchmark::Shared(args) => shared::run(&args),
        Benchmark::Sharing(args) => sharing::run(&args),
        Benchmark::Fights(args) => fights::run(&args),
        Benchmark::Recall(args) => recall::run(&args),
        Benchmark::Deaths(args) => deaths::run(&args),
        Benchmark::Replay(args) => replay::run(&args),
        Benchmark::Merge(args) => farm::merge(&args),
    }
}

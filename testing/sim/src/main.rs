//! Runs a range of seeds, and prints which failed and how often each rare path was reached.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates whole Deputy clusters under faults, and checks every answer.
///
/// To see all that happens in one seed, run it alone with DEPUTY_SIM_TRACE=1.
///
/// The exit status is 1 if a seed failed, and 3 if the only failures were calls that waited out three holders in turn.
#[derive(Parser)]
struct Args {
    /// The first seed. Those from 500000000 to 999999999 have homes, and those from 1000000000000 on have quotas.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    // Gains more runs through the kernel's model in the same time; how many was not measured. Off since the other seeds
    // test more of the cores. Turn it on after a change to the mount's caches. See journal/decisions/testing/kernel-model.md.
    /// Count only the seeds whose programs go through the model of the kernel.
    #[arg(long)]
    mounts: bool,
    /// Print a hash of every packet and its time, for each seed. Two builds that behave alike print the same.
    #[arg(long)]
    fingerprints: bool,
    /// Defaults to the number of cores.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

fn main() -> ExitCode {
    let Args { first, count, mounts, fingerprints, threads } = Args::parse();
    let threads = threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let seeds = (first..=u64::MAX).filter(|&seed| !mounts || deputy_sim::has_mounts(seed));
    let summary = deputy_sim::run_seeds(seeds.take(count as usize), threads);
    for (seed, fingerprint) in summary.fingerprints.iter().filter(|_| fingerprints) {
        println!("seed {seed} has the fingerprint {fingerprint:016x}");
    }
    println!("{:>9} {:>12}  path", "seeds", "times");
    for (path, (seeds, times)) in &summary.reached {
        println!("{seeds:>9} {times:>12}  {path}");
    }
    for (seed, story) in &summary.failures {
        println!("seed {seed}: {story}");
    }
    println!("{}", summary.describe_open_misses());
    println!("{} of {count} seeds failed", summary.failures.len());
    match (summary.failures.len(), summary.open_misses.len()) {
        (0, 0) => ExitCode::SUCCESS,
        (0, _) => ExitCode::from(3),
        _ => ExitCode::FAILURE,
    }
}

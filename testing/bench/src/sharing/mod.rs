//! What one step of each common kind of work costs, through three real mounts.
//!
//! Each pattern has a budget of round trips. One or more is about what a synchronous server would need, and less is what
//! delegation should give. They are best counted on a slow network: `deputy up DIR --mounts 3 --rtt-us 10000`.

mod across;
mod alone;
mod in_turn;
mod steps;
mod together;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::builder::PossibleValuesParser;
use serde::Serialize;
use serde_json::{Map, to_value};

use self::steps::Scene;
use crate::report;
use crate::rounding::ratio;
use crate::tally::Mishaps;
use crate::testbed::parse_seconds;

/// A budget allows this for the servers' work in each round trip, and this for the kernel's in each step.
const PER_ROUND_TRIP: Duration = Duration::from_millis(2);
const PER_STEP: Duration = Duration::from_micros(300);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Three mounts of one file system
    #[arg(value_name = "MOUNTPOINT", required = true, num_args = 3)]
    mounts: Vec<PathBuf>,
    /// The most for each pattern, besides setting it up
    #[arg(long, value_name = "S", default_value = "3", value_parser = parse_seconds)]
    seconds: Duration,
    /// The round trip to the servers, to hold each pattern against its budget
    #[arg(long, value_name = "U")]
    rtt_us: Option<u32>,
    /// Run only these
    #[arg(long, value_name = "PATTERN,...", value_delimiter = ',')]
    #[arg(value_parser = PossibleValuesParser::new(PATTERNS.iter().map(|pattern| pattern.name)))]
    only: Vec<String>,
    // Gains output for scripts; nothing to measure. Off since people read the default. Turn it on in a script. No
    // journal entry.
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

struct Pattern {
    name: &'static str,
    round_trips: f64,
    /// Returns the time of a step, or fails at a wrong answer.
    run: fn(&Scene) -> Result<Duration>,
}

macro_rules! pattern {
    ($module:ident::$name:ident, $round_trips:expr) => {
        Pattern { name: stringify!($name), round_trips: $round_trips, run: $module::$name }
    };
}

const PATTERNS: &[Pattern] = &[
    pattern!(alone::private_temp_file, 0.0),
    pattern!(alone::append_and_fsync, 1.0),
    pattern!(alone::lock_own_file, 0.0),
    pattern!(alone::free_space, 0.05),
    pattern!(together::shared_temp_file, 1.0),
    pattern!(together::remove_own_later, 0.05),
    pattern!(together::publish, 1.0),
    pattern!(together::move_from_scratch, 1.5),
    pattern!(in_turn::change_after_scan, 0.05),
    pattern!(in_turn::remove_after_glance, 0.05),
    pattern!(in_turn::stat_by_name, 0.05),
    pattern!(in_turn::read_at_random, 0.1),
    pattern!(in_turn::link_tree, 0.5),
    pattern!(in_turn::job_directory, 6.0),
    pattern!(in_turn::ping_pong, 5.0),
    pattern!(across::link_across_shards, 0.05),
    pattern!(across::move_across_shards, 0.05),
    pattern!(across::publish_across_shards, 1.5),
];

#[derive(Serialize)]
struct Figures {
    step_ms: f64,
    budget_ms: Option<f64>,
    is_within_budget: Option<bool>,
}

/// Leaves its files behind, since removing them would disturb the next pattern.
pub(crate) fn run(args: &Args) -> Result<()> {
    let mut report = Map::new();
    for pattern in
        PATTERNS.iter().filter(|it| args.only.is_empty() || args.only.iter().any(|name| name == it.name))
    {
        let own = format!("{}-{}", pattern.name, steps::word());
        let scene = Scene { dirs: [0, 1, 2].map(|mount| args.mounts[mount].join(&own)), limit: args.seconds };
        fs::create_dir(&scene.dirs[0]).with_context(|| format!("cannot make {}", scene.dirs[0].display()))?;
        let step = (pattern.run)(&scene).context(pattern.name)?;
        let round_trip = args.rtt_us.map(|micros| Duration::from_micros(micros.into()));
        let budget = round_trip
            .map(|round_trip| (round_trip + PER_ROUND_TRIP).mul_f64(pattern.round_trips) + PER_STEP);
        let millis = |span: Duration| ratio(span.as_secs_f64(), 1e-3);
        let is_within_budget = budget.map(|budget| step <= budget);
        let figures = Figures { step_ms: millis(step), budget_ms: budget.map(millis), is_within_budget };
        report.insert(pattern.name.into(), to_value(figures)?);
    }
    report::print(report, &Mishaps::default(), args.json)
}

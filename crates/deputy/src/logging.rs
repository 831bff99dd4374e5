//! Structured logs, on standard error.

mod queue;

use std::io::{self, IsTerminal};

use anyhow::Context;
use rustix::fs::{FileType, fstat};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

use self::queue::Queue;
pub(crate) use self::queue::drain;

/// Libraries speak only when something is wrong. The log engine warns of corruption after every ordinary crash.
const DEFAULT_FILTER: &str = "warn,deputy=info,fuser=error,raft_engine=error";
const QUIET_FILTER: &str = "warn,fuser=error";

#[derive(clap::Args)]
#[group(id = "logging")]
#[command(next_help_heading = "Logging")]
pub(crate) struct Args {
    /// What to log: a level, or a list of module=level
    #[arg(long, global = true, env = "DEPUTY_LOG", value_name = "FILTER", default_value = DEFAULT_FILTER)]
    log: String,
    // Gains logs that a program can parse; nothing to measure. Off since people read the default. Turn it on where logs
    // are collected. No journal entry.
    /// Log one JSON object a line
    #[arg(long, global = true, env = "DEPUTY_LOG_JSON")]
    log_json: bool,
}

impl Args {
    /// The options for a process that shares its standard error with a job.
    pub(crate) fn beside_a_job(&self) -> Vec<&str> {
        let filter = if self.log == DEFAULT_FILTER { QUIET_FILTER } else { &self.log };
        ["--log", filter].into_iter().chain(self.log_json.then_some("--log-json")).collect()
    }
}

/// A file has no reader to wait for, and should have the last lines before a crash.
pub(crate) fn goes_to_a_file() -> bool {
    fstat(io::stderr()).is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode).is_file())
}

/// Unless the process `may_wait` for its standard error, it must call [`drain`] at its end.
pub(crate) fn start(args: &Args, may_wait: bool) -> anyhow::Result<()> {
    let writer = if may_wait {
        BoxMakeWriter::new(io::stderr)
    } else {
        let queue = Queue::start()?;
        BoxMakeWriter::new(move || queue.clone())
    };
    let filter = EnvFilter::try_new(&args.log).with_context(|| format!("--log {}", args.log))?;
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer)
        // It would report a failed write in the same place, and panic.
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal());
    if args.log_json {
        logs.json().flatten_event(true).init();
    } else {
        logs.init();
    }
    Ok(())
}

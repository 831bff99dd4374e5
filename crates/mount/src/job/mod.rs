//! `deputy run` and `deputy job`: a job on a mount of its own, in a mount namespace of its own.
//!
//! A job's *keeper* opens its [`workspace`]: it makes the namespace, and starts the mount's [`daemon`]. That [takes the place](graft) of the
//! machine's mount, whose options and environment it copies. It [claims](claim) the job's directory, and serves it by a second connection,
//! which the worker sees through [`public_mounts`]. Each of the two ends the job's [`processes`] if the other dies.
//!
//! Each [`step`] is started and [supervised](supervisor) by its caller's own process, which the keeper [admits](steps). Root's `deputy run` is
//! the keeper of its own one step. Any other [`keeper`] is a process by itself.
//!
//! Where the kernel keeps `syncfs` from FUSE, the daemon and the steps run under a [`listener`]'s filter.
//! A step of another user gets a [`terminal`] of its own.

mod badge;
mod cache;
mod claim;
mod command;
pub mod daemon;
mod elsewhere;
mod figures;
mod finish;
mod graft;
mod inherited;
mod keep;
pub mod keeper;
mod keys;
mod listener;
mod messages;
mod namespace;
mod processes;
mod public_mounts;
mod receipt;
mod sandbox;
mod seccomp;
mod step;
mod steps;
mod strays;
mod supervisor;
mod terminal;
mod user;
mod whereabouts;
mod workplace;
mod workspace;

use std::ffi::OsString;
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};

use self::command::Launch;
pub use self::finish::finish_all;
pub use self::namespace::prepare_for_mounts;
use self::step::Step;
pub use self::supervisor::FAILURE;
use self::supervisor::say;
use self::user::is_privileged;
use self::whereabouts::Whereabouts;
use self::workspace::{JobOptions, Plan};
use crate::control::bulk::paths::either_form;
use crate::workspaces::Verdict;

#[derive(clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    options: JobOptions,
    /// How long what COMMAND leaves running has between SIGTERM and SIGKILL [default: 2s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    grace: Option<Duration>,
    /// The program and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

#[derive(clap::Subcommand)]
pub enum JobCommand {
    /// Claim a directory for a job, and return
    ///
    /// Where the kernel passes syncfs on, every program on this machine can then write there. Elsewhere only the job's steps can.
    /// The exit status is 1 if the job is refused.
    Start(JobOptions),
    /// Run one step of a job, in its directory
    ///
    /// What COMMAND leaves running goes on until the job is finished. Its work is not known to be saved before then.
    ///
    /// The exit status is COMMAND's, or 128 and the number of the signal that killed it. It is 125 if the job has lost work, or the
    /// step could not start; 126 if COMMAND cannot be run, and 127 if it is not found.
    Exec {
        /// The job's directory
        #[arg(value_parser = either_form::<OsString>())]
        dir: OsString,
        /// The program and its arguments
        #[arg(last = true, required = true)]
        command: Vec<OsString>,
    },
    /// End a job's steps, save everybody's work in its directory, and end its claim
    ///
    /// The exit status is 0 only if all is saved. It is 125 if work was lost, and 1 for any other failure.
    Finish(finish::Args),
}

/// Call before any thread is started. The job's other processes get the options in `logging`.
pub fn run(args: RunArgs, logging: &[&str]) -> ExitCode {
    status(if is_privileged() { run_as_keeper(args, logging) } else { run_as_step(args) })
}

/// Likewise.
pub fn obey(command: JobCommand, logging: &[&str]) -> Result<ExitCode> {
    match command {
        JobCommand::Start(options) => keeper::start(options, false, logging).map(|_| ExitCode::SUCCESS),
        JobCommand::Exec { dir, command } => Ok(status(step::exec(dir.as_ref(), &command))),
        JobCommand::Finish(args) => finish::run(&args),
    }
}

fn status(outcome: Result<u8>) -> ExitCode {
    ExitCode::from(outcome.unwrap_or_else(|error| {
        say(format_args!("{error:#}"));
        FAILURE
    }))
}

fn run_as_keeper(RunArgs { options, grace, command }: RunArgs, logging: &[&str]) -> Result<u8> {
    let inherited = inherited::descriptors()?;
    let plan = Plan::for_root(options)?;
    let launch = Launch::for_root(&command, plan.user.clone(), &plan.mount, &inherited)?;
    let mut workspace = plan.open(&inherited, false, logging)?;
    let status = workspace.run(launch, grace)?;
    conclude(status, workspace.finish(status != 0))
}

fn run_as_step(RunArgs { options, grace, command }: RunArgs) -> Result<u8> {
    let (inherited, dir) = (inherited::descriptors()?, options.dir.clone());
    let keeper = keeper::start(options, true, &[])?;
    let step = Whereabouts::of(dir.as_ref()).and_then(|it| Step::join(&it, &command, &inherited));
    let (mut step, status) =
        match step.with_context(|| dir.display().to_string()).and_then(|it| it.run(grace)) {
            Ok(begun) => begun,
            Err(error) => return finish::ask(&keeper, true).map_err(Into::into).and(Err(error)),
        };
    step.announce_end_of_job();
    let status = step.end().map_or_else(|error| (say(format_args!("{error:#}")), FAILURE).1, |()| status);
    conclude(
        status,
        step.leave_and(move || finish::ask(&keeper, status != 0).context(finish::KEEPER_HAS_DIED))?,
    )
}

fn conclude(status: u8, Verdict { loss, unpublished, log }: Verdict) -> Result<u8> {
    let _ = io::stderr().write_all(log.as_bytes());
    loss.or(unpublished).map_or(Ok(status), |failure| Err(anyhow!(failure)))
}

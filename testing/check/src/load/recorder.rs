//! `deputy check record`: starts one mount's actors, each as a process of its own.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use rustix::process::{self, Signal};

use super::actor::Acting;
use super::calls::Calls;
use crate::record::{Actor, Clock, Role, SECOND, Time, Worker, Writer};

pub(crate) const ROUND: i64 = 15 * SECOND;

/// What all workers of one run must agree on.
#[derive(Clone, clap::Args)]
pub(crate) struct Plan {
    /// How many mounts share this directory (more than about 16 only fight)
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=32))]
    pub workers: u16,
    /// When the load begins, in seconds since 1970; it also names the run's directory
    #[arg(long)]
    pub start: u32,
    /// How long the load lasts
    #[arg(long, default_value_t = 60)]
    pub seconds: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Calls a second by each of a mount's three processes, at most
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// The socket on which the injector listens for cues
    #[arg(long, hide = true)]
    pub cues: Option<String>,
    /// From the monotonic clock to the records' times, in nanoseconds
    #[arg(long, hide = true, default_value_t = Clock::from_wall_clock().offset)]
    pub clock_offset: i64,
}

impl Plan {
    pub(crate) fn start(&self) -> Time {
        Time(i64::from(self.start) * SECOND)
    }

    pub(crate) fn end(&self) -> Time {
        self.start() + i64::from(self.seconds) * SECOND
    }

    pub(crate) fn last_round(&self) -> u32 {
        ((self.end() - self.start() - 1) / ROUND) as u32
    }

    /// The processes that run on a mount while the load lasts.
    pub(crate) fn roles(&self, worker: Worker) -> &'static [Role] {
        use Role::*;
        match self.workers >= 2 && worker.0 % self.workers < 2 {
            true => &[Builder, Sharer, Visitor, Prober, Onlooker],
            false => &[Builder, Sharer, Visitor],
        }
    }

    fn base(&self, dir: &Path) -> PathBuf {
        dir.join(format!("check-{}", self.start))
    }

    /// Makes the run's directory and saves it, so that actors can tell a live mount by finding it.
    pub(crate) fn prepare(&self, dir: &Path) -> anyhow::Result<()> {
        let base = self.base(dir);
        fs::create_dir_all(&base)
            .and_then(|()| Ok(rustix::fs::syncfs(File::open(&base)?)?))
            .with_context(|| format!("cannot make {}", base.display()))
    }
}

#[derive(clap::Args)]
pub(crate) struct RecordArgs {
    /// A directory on the mount; the same one for all workers
    dir: PathBuf,
    /// A directory for the records, not on the mount
    #[arg(long)]
    out: PathBuf,
    /// This mount's number; the numbers of those that share a directory are consecutive
    #[arg(long)]
    worker: u16,
    #[command(flatten)]
    plan: Plan,
    /// Be this one process, and start no others
    #[arg(long, hide = true)]
    role: Option<Role>,
}

pub(crate) fn record(args: RecordArgs) -> anyhow::Result<()> {
    let RecordArgs { dir, out, worker, plan, role } = args;
    let worker = Worker(worker);
    if let Some(role) = role {
        return act(Actor { worker, role }, plan, &dir, &out);
    }
    fs::create_dir_all(&out).with_context(|| format!("cannot make {}", out.display()))?;
    plan.prepare(&dir)?;
    for roles in [plan.roles(worker), &[Role::Auditor]] {
        let actors = roles.iter().map(|&role| start_actor(Actor { worker, role }, &plan, &dir, &out));
        for mut child in actors.collect::<io::Result<Vec<_>>>().context("cannot start the load")? {
            ensure!(child.wait()?.success(), "the load on {} failed", dir.display());
        }
    }
    Ok(())
}

/// The actor ends with the calling thread.
pub(crate) fn start_actor(actor: Actor, plan: &Plan, dir: &Path, out: &Path) -> io::Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["check", "record"]).arg(dir).arg("--out").arg(out).stdin(Stdio::null());
    let role = actor.role.to_possible_value().map(|value| value.get_name().to_owned());
    for (option, value) in [
        ("--worker", Some(actor.worker.0.to_string())),
        ("--role", role),
        ("--workers", Some(plan.workers.to_string())),
        ("--start", Some(plan.start.to_string())),
        ("--seconds", Some(plan.seconds.to_string())),
        ("--seed", Some(plan.seed.to_string())),
        ("--rate", Some(plan.rate.to_string())),
        ("--clock-offset", Some(plan.clock_offset.to_string())),
        ("--cues", plan.cues.clone()),
    ] {
        command.args(value.iter().flat_map(|value| [option, value]));
    }
    command.spawn()
}

fn act(actor: Actor, plan: Plan, dir: &Path, out: &Path) -> anyhow::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    // Jobs must not use up each other's errors, whether they share a process session or not.
    match actor.worker.0 % 2 {
        0 => process::setsid().map(drop).context("cannot start a process session")?,
        _ => process::setpgid(None, None).context("cannot start a process group")?,
    }
    let writer = Writer::create(&actor.record_in(out), actor)?;
    let base = plan.base(dir);
    let calls = Calls::new(writer, actor.number(), Clock { offset: plan.clock_offset });
    Acting::new(actor, plan, base, calls)?.run()
}

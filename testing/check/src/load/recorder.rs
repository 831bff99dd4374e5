//! `deputy check record`: starts one mount's actors, each as a process of its own.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use rustix::process::{self, Signal};

use super::actor::Acting;
use super::calls::Calls;
use super::plan::Plan;
use super::shift::Shift;
use crate::record::{Actor, Clock, Role, Worker, Writer};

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
    Acting::new(actor, plan, base, calls, Shift::open(out, actor.worker)?)?.run()
}

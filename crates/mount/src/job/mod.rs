//! `deputy run`: a job on a mount of its own, in a mount namespace of its own.
//!
//! The command's process makes the namespace, starts the mount's [`daemon`], and then [supervises](supervisor) the job. The daemon
//! [takes the place](graft) of the machine's mount, whose options it copies. Where the kernel keeps `syncfs` from FUSE, both it
//! and the job run under the [`listener`]'s filter. Each of the two ends the job's [`processes`] if the other dies.
//! The job itself gets a copy of the namespace, so that what it mounts hides neither the store nor `/proc` from them.

pub mod daemon;
mod graft;
mod link;
mod listener;
mod processes;
mod supervisor;
mod user;
mod workplace;

use std::ffi::OsString;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use rustix::mount::{MountPropagationFlags, mount_change};
use rustix::process::{Signal, fchdir, getpid, getppid, set_parent_process_death_signal};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use self::supervisor::{FAILURE, Supervisor, say};
use self::user::User;
use self::workplace::{Destination, inherited_files};
use crate::kernel::{choose_transport, has_own_mount_namespace};

#[derive(clap::Args)]
pub struct Args {
    /// Where the command starts: a directory on a mount, which is made if it is missing
    dir: PathBuf,
    /// Run the command as this user, by name or number, who then owns a new DIR
    #[arg(long, value_parser = User::find)]
    user: Option<User>,
    /// The program and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

/// Call before any thread is started. `daemon` runs [`daemon::run`], with the arguments that are added to it.
pub fn run(args: Args, daemon: Command) -> ExitCode {
    ExitCode::from(supervise(&args, daemon).unwrap_or_else(|error| {
        say(format_args!("{error:#}"));
        FAILURE
    }))
}

fn supervise(args: &Args, mut daemon: Command) -> Result<u8> {
    let destination = Destination::find(&args.dir, args.user.is_some());
    let destination = destination.with_context(|| args.dir.display().to_string())?;
    let inherited = inherited_files()?;
    enter_namespace().context("cannot make a mount namespace, which takes root")?;
    std::env::set_current_dir("/")?;
    // Inside another job, that one's listener serves this mount too.
    if choose_transport(true).deafness.is_some()
        && let Err(error) = listener::start()
    {
        say(format_args!("cannot install a seccomp filter for syncfs: {error}"));
    }
    daemon.arg(&destination.existing).arg(&destination.dir);
    let (mut supervisor, device) = Supervisor::start(daemon)?;
    let workplace = match destination.make(device, args.user.as_ref(), inherited) {
        Ok(workplace) => workplace,
        Err(error) => {
            supervisor.dismiss_daemon();
            return Err(error.context(args.dir.display().to_string()));
        }
    };
    let mut command = command(args, workplace.dir().try_clone_to_owned()?);
    command.env("PWD", &destination.dir);
    supervisor.run(command, workplace)
}

/// Has `syncfs` reach the mounts that this process makes from now on, as in a job. Call on the main thread.
pub fn prepare_for_mounts() -> io::Result<()> {
    if choose_transport(has_own_mount_namespace()).deafness.is_none() {
        return Ok(());
    }
    enter_namespace().and_then(|()| listener::start())
}

/// The machine's mounts propagate in, and none goes out.
#[allow(unsafe_code)]
fn enter_namespace() -> io::Result<()> {
    // SAFETY: the table of descriptors stays shared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
    Ok(mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?)
}

#[allow(unsafe_code)]
fn command(args: &Args, dir: OwnedFd) -> Command {
    let mut command = Command::new(&args.command[0]);
    command.args(&args.command[1..]).envs(args.user.iter().flat_map(User::environment));
    let (user, supervisor) = (args.user.clone(), getpid());
    let prepare = move || {
        fchdir(&dir)?;
        // SAFETY: the table of descriptors is left alone.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
        user.iter().try_for_each(User::assume)?;
        // Only now, since a change of user cancels it.
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(supervisor) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    };
    // SAFETY: it makes only system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(prepare) };
    command
}

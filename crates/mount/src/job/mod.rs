//! `deputy run`: a job on a mount of its own, in a mount namespace of its own.
//!
//! The command's process makes the namespace, starts the mount's [`daemon`], and then [supervises](supervisor) the job. The daemon
//! [takes the place](graft) of the machine's mount, whose options and environment it copies. Where the kernel keeps `syncfs` from FUSE, both it
//! and the job run under the [`listener`]'s filter. Each of the two ends the job's [`processes`] if the other dies.
//! The job itself gets a copy of the namespace, so that what it mounts hides neither the store nor `/proc` from them.
//! That of another user also gets a [`terminal`] of its own.
//! A job's directory is [claimed](claim), and served by a second connection of the same daemon.

mod claim;
pub mod daemon;
mod elsewhere;
mod graft;
mod inherited;
mod keep;
mod keys;
mod link;
mod listener;
mod processes;
mod receipt;
mod seccomp;
mod supervisor;
mod terminal;
mod user;
mod workplace;

use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use deputy_cluster::ClusterId;
use rustix::mount::{MountPropagationFlags, mount_change};
use rustix::process::{fchdir, getpid};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use self::elsewhere::Elsewhere;
use self::keep::{Keep, Wish};
use self::seccomp::Filter;
pub use self::supervisor::FAILURE;
use self::supervisor::{Supervisor, say};
use self::terminal::Session;
use self::user::User;
use self::workplace::{Destination, parent_if_empty};
use crate::control::{self, Request};
use crate::kernel::{choose_transport, has_own_mount_namespace};
use crate::options::{Limits, Options};
use crate::visits::JobName;
use crate::visits::notes::Interest;

#[derive(clap::Args)]
pub struct Args {
    /// Where the command starts: a directory on a mount, which is made if it is missing
    dir: PathBuf,
    /// Run the command as this user, by name or number, who then owns a new DIR
    #[arg(long)]
    user: Option<String>,
    #[command(flatten)]
    limits: crate::limits::LimitArgs,
    /// Have the cluster remove DIR this long after the job's end or eviction, as in 90min or 2h; `none` cancels that
    ///
    /// DIR must be missing, empty or kept already. Without this option, a DIR that is kept stays so, and its time begins anew.
    #[arg(long, value_name = "TIME", value_parser = Keep::parse)]
    keep: Option<Keep>,
    /// End another job's claim on DIR. If that job still runs, it fails
    #[arg(long)]
    force: bool,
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
    let inherited = inherited::descriptors()?;
    let find_user = |name| User::find(name).with_context(|| format!("--user {name}"));
    let user = args.user.as_deref().map(find_user).transpose()?;
    let destination = Destination::find(&args.dir, user.is_some());
    let destination = destination.with_context(|| args.dir.display().to_string())?;
    let (_, options): (ClusterId, Options) = control::ask(&destination.existing, &Request::ShowOptions)?;
    let terminal = match user.as_ref().filter(|user| user.is_another()) {
        Some(user) => {
            terminal::prepare(&inherited, user.uid).context("cannot give the job a terminal of its own")?
        }
        None => None,
    };
    let (terminal, session) = terminal.unzip();
    let command_in = command(&args.command, user.clone(), session, &options)?;
    options.environment.limits.grant().context("cannot take the limits of the machine's mount")?;
    // How it logs is for the job to say.
    let is_for_log = |name: &OsString| name.as_encoded_bytes().starts_with(b"DEPUTY_LOG");
    daemon.env_clear().envs(options.environment.variables.into_iter().filter(|(name, _)| !is_for_log(name)));
    let name = JobName::assume()?;
    let _interest = Interest::declare(name).context("cannot keep track of the job's work on other mounts")?;
    let elsewhere = Elsewhere::begin(name, &inherited)?;
    enter_namespace().context("cannot make a mount namespace, which takes root")?;
    std::env::set_current_dir("/")?;
    // Inside another job, that one's listener serves this mount too.
    if choose_transport(true).deafness.is_some()
        && let Err(error) = listener::start()
    {
        say(format_args!("cannot install a seccomp filter for syncfs: {error}"));
    }
    daemon.arg(&destination.existing).arg(&destination.dir).args(args.limits.words());
    let (mut supervisor, device) = Supervisor::start(daemon)?;
    let claim = |dir: OwnedFd| {
        let empty_in = args.keep.map(|_| parent_if_empty(dir.as_fd())).transpose()?.flatten();
        let wish = Wish { keep: args.keep, empty_in };
        let claimed = supervisor.claim(graft::inode(dir.as_fd())?, args.force, wish)?;
        destination.enter(dir, claimed, elsewhere)
    };
    let workplace = match destination.make(device, user.as_ref()).and_then(claim) {
        Ok(workplace) => workplace,
        Err(error) => {
            supervisor.dismiss_daemon();
            return Err(error.context(args.dir.display().to_string()));
        }
    };
    let mut command = command_in(workplace.dir().try_clone_to_owned()?);
    command.env("PWD", &destination.dir);
    supervisor.run(command, terminal, workplace)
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

/// Returns what makes the command, given its directory. It gets the limits that this process has now.
#[allow(unsafe_code)]
fn command(
    words: &[OsString],
    user: Option<User>,
    session: Option<Session>,
    options: &Options,
) -> Result<impl FnOnce(OwnedFd) -> Command + use<>> {
    let mut command = Command::new(&words[0]);
    let mut filter = None;
    if user.as_ref().is_some_and(User::is_another) {
        keys::variables(options)?.into_iter().for_each(|name| _ = command.env_remove(name));
        filter = Some(Filter::against_typing().context("cannot keep the job from typing into the terminal")?);
    }
    command.args(&words[1..]).envs(user.iter().flat_map(User::environment));
    let (limits, supervisor) = (Limits::own(), getpid());
    let prepare = move |dir: &OwnedFd| {
        let parent = session.as_ref().map_or(Ok(supervisor), |it| it.begin(supervisor))?;
        // First, so that it moves along into the new namespace. No rename or link crosses from one to the other.
        fchdir(dir)?;
        // SAFETY: the table of descriptors is left alone.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
        filter.iter().try_for_each(|filter| filter.install(0).map(drop))?;
        limits.impose()?;
        user.iter().try_for_each(User::assume)?;
        processes::die_with(parent)
    };
    Ok(move |dir| {
        // SAFETY: it makes only system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(move || prepare(&dir)) };
        command
    })
}

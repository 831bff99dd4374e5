//! A job's keeper as a process by itself. Root's `deputy job start` starts one, and the machine's mount does for any other user.
//!
//! Its standard input is a [`link`] to that caller. For a user it trusts only the link's credentials and the descriptors that it is sent.

use std::fs::{self, File};
use std::io::{self, Seek};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::fs::{CWD, MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use rustix::mount::MountFlags;
use rustix::process::{getpid, setsid};
use serde::{Deserialize, Serialize};

use super::badge::Badge;
use super::cache::MAX_CACHES;
use super::graft::find;
use super::messages::Request;
use super::sandbox::{Sandbox, Sight};
use super::user::{User, is_privileged};
use super::workplace::Destination;
use super::workspace::{Guest, JobOptions, Plan, Workspace};
use crate::control::bulk::daemon::Shown;
use crate::kernel::{DeviceNumber, Inside, MountEntry, MountNamespace, Peer, Purpose};
use crate::visits::JobName;
use crate::workspaces::own_program;
use crate::{control, link};

/// How long the caller has to send its order, and to take an answer.
const TURN: Duration = Duration::from_secs(30);
/// Later lines are dropped.
const MAX_LOG_BYTES: u64 = 64 << 10;
/// For a message from the caller. JSON takes four bytes for each of a path.
const MAX_MESSAGE_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
pub struct Args {
    /// The mount point of the machine's mount, if that has started this for a user
    #[arg(long)]
    mount: Option<PathBuf>,
}

/// A user's brings descriptors of the job's directory, of the user's mount namespace, and of the directory that has each cache.
#[derive(Serialize, Deserialize)]
struct Start {
    options: JobOptions,
    /// The caller finishes the job over this link, and its death does too.
    is_tied: bool,
}

/// Returns the link to a new keeper, once that has claimed the job's directory.
pub(super) fn start(options: JobOptions, is_tied: bool, logging: &[&str]) -> Result<UnixStream> {
    let name = options.dir.display().to_string();
    let (keeper, descriptors) = match is_privileged() {
        true => (spawn(logging)?, Vec::new()),
        false => ask_for_keeper(&options).with_context(|| name.clone())?,
    };
    let hear = || {
        let (answer, _): (Result<(), String>, _) = link::receive_with(&keeper)
            .context("the job's keeper has not answered; is the machine's mount of an older version?")?;
        answer.map_err(|refusal| anyhow!(refusal))
    };
    hear().context(name)?;
    link::send_with(
        &keeper,
        &Start { options, is_tied },
        &Vec::from_iter(descriptors.iter().map(AsFd::as_fd)),
    )?;
    hear().map(|()| keeper)
}

fn spawn(logging: &[&str]) -> Result<UnixStream> {
    let ((link, its_end), mut keeper) = (UnixStream::pair()?, own_program());
    keeper.arg("job-keeper").args(logging).stdin(OwnedFd::from(its_end)).stdout(Stdio::null());
    // It outlives this process, and so is reaped by another.
    keeper.spawn().map(drop).context("cannot start the job's keeper")?;
    Ok(link)
}

/// The kernel resolves the user's path, and makes the directory, with that user's permissions.
fn ask_for_keeper(options: &JobOptions) -> Result<(UnixStream, Vec<OwnedFd>)> {
    options.ensure_fit_for(rustix::process::geteuid())?;
    let Destination { dir, existing } = Destination::find(options.dir.as_ref(), false)?;
    let device = DeviceNumber::at(&existing)?;
    match fs::create_dir_all(&dir) {
        // It may be a public mount, and a dead one.
        Err(error) if find(CWD, &dir).is_err() => return Err(error.into()),
        _ => {}
    }
    let mut descriptors = vec![find(CWD, &dir)?, MountNamespace::own()?.0];
    for cache in options.cache.iter().take(MAX_CACHES) {
        let open = || {
            let parent = Destination::find(cache.parent.as_ref(), false)?.dir;
            fs::create_dir_all(&parent)?;
            anyhow::Ok(find(CWD, &parent)?)
        };
        descriptors.push(open().with_context(|| format!("--cache {}", cache.src().display()))?);
    }
    Ok((control::open_link(device, &control::Request::StartJob)?, descriptors))
}

/// Call before any thread is started.
#[allow(unsafe_code)]
pub fn run(args: Args, logging: &[&str]) -> Result<()> {
    // SAFETY: this process has opened none itself.
    unsafe { close_fds::close_open_fds(3, &[]) };
    setsid()?;
    let (log, caller) = (capture_log()?, UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?));
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    caller.set_write_timeout(Some(TURN))?;
    link::send(&caller, &Ok::<_, String>(()));
    let (Start { options, is_tied }, descriptors) =
        link::receive_from_user(&caller, MAX_MESSAGE_BYTES, Some(TURN))?;
    let plan = match &args.mount {
        None => Plan::for_root(options),
        Some(mountpoint) => {
            let name = options.dir.display().to_string();
            plan_for_user(options, descriptors, &caller, mountpoint).context(name)
        }
    };
    let mut workspace = match plan.and_then(|it| it.open(&[], !is_tied, logging)) {
        Ok(workspace) => workspace,
        Err(error) => {
            let said = format!("{error:#}\n{}", read_log(&log).replace("deputy: ", ""));
            link::send(&caller, &Err::<(), _>(said.trim_end()));
            return Ok(());
        }
    };
    let is_wanted = link::send_with(&caller, &Ok::<_, String>(()), &[]).is_ok();
    if is_tied {
        heed(caller, &workspace)?;
    } else {
        drop(caller);
    }
    if !is_wanted {
        workspace.disown();
    }
    let has_failed = !is_wanted || workspace.await_finish();
    workspace.finish_with_log(has_failed, || read_log(&log));
    Ok(())
}

fn heed(caller: UnixStream, workspace: &Workspace) -> Result<()> {
    let (link, finish) = (caller.try_clone()?, workspace.finisher(caller));
    let request = move || link::receive_from_user(&link, MAX_MESSAGE_BYTES, None);
    let wait = move || finish(!matches!(request(), Ok((Request::Finish { has_failed: false }, _))));
    Ok(thread::Builder::new().name("caller".into()).spawn(wait).map(drop)?)
}

fn plan_for_user(
    mut options: JobOptions,
    descriptors: Vec<OwnedFd>,
    caller: &UnixStream,
    mountpoint: &Path,
) -> Result<Plan> {
    let peer = Peer::of(caller)?;
    options.ensure_fit_for(peer.uid)?;
    let user = User::of_peer(caller, peer)?;
    let outer = peer.pid.map(|it| JobName::around(it.as_raw_pid().cast_unsigned())).transpose();
    if let Some(outer) = outer.context("cannot tell whether this is inside another job")?.flatten() {
        Badge::of_inner_job(outer).wear()?;
    }
    let mut descriptors = descriptors.into_iter();
    let mut next = || descriptors.next().context("it has come without a directory");
    let (dir, namespace) = (next()?, MountNamespace(next()?));
    let table = namespace.visit(Inside::table)?;
    let home = MountEntry::of(mountpoint)?
        .filter(|it| it.is_for(Purpose::Machine))
        .context("the mount has left its place")?;
    // Returns its path in this namespace too.
    let locate = |descriptor: OwnedFd| {
        let sight = Sight::of(descriptor.as_fd(), &namespace, &table)?;
        let shown = Shown::by(descriptor, &table, getpid())?;
        ensure!(!shown.mount.is_for(Purpose::Claim), "another job has claimed it, or has yet to be finished");
        ensure!(shown.mount.device == home.device, "it is not on this mount");
        ensure!(!shown.mount.flags.contains(MountFlags::RDONLY), "the file system is mounted read-only");
        let below = shown
            .path
            .as_deref()
            .and_then(|it| it.strip_prefix(&home.root).ok())
            .context("its path can't be found")?;
        let path = PathBuf::from_iter(home.mountpoint.components().chain(below.components()));
        Ok((shown, path, sight))
    };
    let (shown, dir, sight) = locate(dir)?;
    let (path, machines) = (shown.path.unwrap_or_default(), (MountNamespace::own()?, dir.clone()));
    let sandbox = sight.map(|sight| Sandbox { sight, path, machines });
    sandbox.iter().try_for_each(Sandbox::ensure_nothing_is_uncovered)?;
    let mut cache_parents = Vec::new();
    for cache in &mut options.cache {
        let (shown, parent, sight) =
            locate(next()?).with_context(|| format!("--cache {}", cache.src().display()))?;
        cache.parent = parent.into();
        cache.ensure_bare(sight.as_ref())?;
        cache_parents.push((shown.ino.0, sight));
    }
    let guest = Guest { ino: shown.ino.0, namespace, sandbox, cache_parents };
    // The user may put a symbolic link into any longer path.
    Plan::for_guest(options, Destination { existing: home.mountpoint, dir }, user, guest)
}

/// Nobody is there to read the standard error, so it is kept for whoever finishes the job.
fn capture_log() -> io::Result<File> {
    let log = File::from(memfd_create("deputy-log", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    // A limit on the size of files would kill this process.
    if rustix::process::getrlimit(rustix::process::Resource::Fsize)
        .current
        .is_none_or(|it| it >= MAX_LOG_BYTES)
    {
        log.set_len(MAX_LOG_BYTES)?;
    }
    fcntl_add_seals(&log, SealFlags::GROW)?;
    rustix::stdio::dup2_stderr(&log)?;
    Ok(log)
}

fn read_log(mut log: &File) -> String {
    let mut text = vec![0; log.stream_position().unwrap_or(0) as usize];
    log.read_exact_at(&mut text, 0).map_or(String::new(), |()| String::from_utf8_lossy(&text).into_owned())
}

//! What a machine's mount does for the jobs on it.
//!
//! It starts a keeper for a user who is not root, and removes the [public mounts](PublicMount) of a job that has died. A job is found by its [`Record`].

mod guard;
mod public_mount;
mod record;

use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use deputy_cluster::ClusterId;
use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;
use rustix::process::Uid;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::guard::guard;
pub(crate) use self::public_mount::PublicMount;
pub(crate) use self::record::{Entry, Record, Start, Verdict};
use crate::kernel::{MountNamespace, Seclusion, Transport, pid_namespace};
use crate::link;

/// One person can have thousands of user ids.
const MAX_JOBS_OF_ALL_USERS: usize = 256;
/// A keeper may still be ending when its job has been finished.
const TIME_TO_END: Duration = Duration::from_secs(1);

/// What a mount tells anybody who is about to start or join a job on it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Worker {
    /// Stands for the cluster and the mount point of the machine's mount, and so outlasts its restarts.
    pub(crate) key: u64,
    /// On which the kernel itself has been proved to pass `syncfs` on.
    pub(crate) proven: Option<Transport>,
}

impl Worker {
    /// `mountpoint` must be resolved.
    pub(crate) fn key_of(cluster: ClusterId, mountpoint: &Path) -> u64 {
        xxh3_64(format!("{cluster}{}", mountpoint.display()).as_bytes())
    }
}

/// From a job's keeper, once it has asked to be watched.
#[derive(Serialize, Deserialize)]
pub(crate) enum Notice {
    /// It brings the descriptors of a [`PublicMount`].
    Shown,
    /// Somebody has heard the job's verdict.
    Finished,
}

#[derive(Default)]
struct Watched {
    public_mounts: Vec<PublicMount>,
    has_died: bool,
}

#[derive(Default)]
pub(crate) struct Workspaces {
    /// By the inode number of the job's directory.
    watched: Mutex<FxHashMap<u64, Arc<Mutex<Watched>>>>,
    /// A user for each keeper that this mount has started, and that still runs.
    users: Arc<(Mutex<Vec<Uid>>, Condvar)>,
}

impl Workspaces {
    /// Hands `stream` to a new keeper, which checks all else. `mountpoint` is this mount's.
    pub(crate) fn start_keeper(
        &self,
        stream: &UnixStream,
        user: Uid,
        mountpoint: &Path,
        most_of_one: usize,
    ) -> Result<()> {
        let (mut users, has_room) = (self.users.0.lock(), |users: &[Uid]| {
            users.iter().filter(|&&it| it == user).count() < most_of_one
        });
        if most_of_one > 0 {
            self.users.1.wait_while_for(&mut users, |it| !has_room(it), TIME_TO_END);
        }
        ensure!(
            has_room(&users),
            "a user may have {most_of_one} jobs on this mount at a time; see its --jobs-per-user"
        );
        ensure!(
            users.len() < MAX_JOBS_OF_ALL_USERS.max(most_of_one),
            "users have too many jobs on this mount already"
        );
        let mut command = own_program();
        command.args(["job-keeper", "--mount"]).arg(mountpoint).current_dir("/");
        command.stdin(OwnedFd::from(stream.try_clone()?)).stdout(Stdio::null());
        let mut keeper = command.spawn().context("cannot start the job's keeper")?;
        users.push(user);
        let all = Arc::clone(&self.users);
        let await_end = move || {
            let _ = keeper.wait();
            let mut users = all.0.lock();
            users.iter().position(|&it| it == user).map(|index| users.swap_remove(index));
            all.1.notify_all();
        };
        Ok(thread::Builder::new().name("keeper".into()).spawn(await_end).map(drop)?)
    }

    /// Returns when the keeper on `stream` has ended. If its job `must_be_finished` and is not, its public mounts stay and give errors,
    /// since a sync would succeed on the directory below.
    pub(crate) fn watch(
        &self,
        stream: &UnixStream,
        (worker, dir): (u64, u64),
        must_be_finished: bool,
    ) -> Result<()> {
        self.forget(dir);
        let watched = Arc::<Mutex<Watched>>::default();
        self.watched.lock().insert(dir, Arc::clone(&watched));
        stream.set_read_timeout(None)?;
        link::send_with(stream, &pid_namespace()?, &[MountNamespace::own()?.0.as_fd()])?;
        let mut must_stay = must_be_finished;
        while let Ok((notice, descriptors)) = link::receive_with(stream) {
            match (notice, <[OwnedFd; 2]>::try_from(descriptors)) {
                (Notice::Shown, Ok([mount, namespace])) => {
                    watched
                        .lock()
                        .public_mounts
                        .push(PublicMount { mount, namespace: MountNamespace(namespace) });
                }
                (Notice::Shown, Err(_)) => {}
                (Notice::Finished, _) => must_stay = false,
            }
        }
        watched.lock().has_died = true;
        let any = watched.lock().public_mounts.first().and_then(|it| it.try_clone().ok());
        if !must_stay {
            close(&watched);
            Record::of(worker, dir).remove_if_abandoned();
        }
        any.inspect(PublicMount::empty_if_dead);
        if must_stay {
            tracing::warn!(dir, "a job has ended, and awaits `deputy job finish`");
        }
        // The removal of a directory takes its public mounts along.
        self.watched.lock().retain(|_, it| {
            let it = it.lock();
            !it.has_died || it.public_mounts.iter().any(PublicMount::is_open)
        });
        Ok(())
    }

    /// Removes the public mounts of the job in `dir`.
    pub(crate) fn forget(&self, dir: u64) {
        let watched = self.watched.lock().remove(&dir);
        watched.inspect(|it| close(it));
    }
}

fn close(watched: &Mutex<Watched>) {
    let public_mounts = std::mem::take(&mut watched.lock().public_mounts);
    PublicMount::close_all(&public_mounts, Seclusion::begin);
}

/// Keeps a view of this mount secluded until the keeper on `stream` has done with it, or has died.
pub(crate) fn seclude_for(stream: &UnixStream) -> Result<()> {
    stream.set_read_timeout(None)?;
    link::send_with(stream, &(), &[])?;
    let ((), descriptors) = link::receive_with(stream)?;
    let [namespace, top] =
        <[OwnedFd; 2]>::try_from(descriptors).ok().context("it has come without a mount")?;
    let seclusion = Seclusion::begin(&MountNamespace(namespace), top.as_fd());
    link::send(stream, &seclusion.as_ref().map(|it| it.propagation).map_err(|error| format!("{error:#}")));
    link::receive::<()>(stream)?.for_each(drop);
    Ok(())
}

/// This very build, even if its file has been replaced.
pub(crate) fn own_program() -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("deputy");
    command
}

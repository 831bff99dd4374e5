//! How commands reach a running mount: one JSON request and one reply, on a Unix socket named for its device.
//!
//! An ioctl would need a descriptor, and the kernel opens none before it has fresh attributes, which wait for
//! the servers. This works while they are down. Only the commands in [`bulk`] and those for jobs go on talking.

pub(crate) mod bulk;
pub(crate) mod identity;
mod listener;
pub mod loss;
mod turns;

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::listener::{Profile, serve};
use crate::kernel::DeviceNumber;
use crate::link;
use crate::visits::writers::Side;

pub(crate) const SOCKETS: &str = "/run/deputy-mounts";
/// A mount that is running answers at once.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);
const NO_ANSWER: &str = "the mount does not answer; is its process paused?";

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered with a [`LossReport`](crate::loss::report::LossReport).
    ShowLoss,
    /// `seen` is a report's `latest`.
    AcceptLoss {
        seen: u64,
    },
    /// Answered with the cluster, directory and options that it was started with.
    ShowTerms,
    /// Answered with the cluster's id and its [`Options`](crate::options::Options).
    ShowOptions,
    /// Answered with whether it is a job's own.
    IsForJob,
    Bulk(bulk::Order),
    /// From root.
    BulkFor(bulk::Ids, bulk::Order),
    /// From root. The cluster is to remove `dir`, which has `name` in `parent`, as it does a kept tree of `user`.
    Expire {
        dir: u64,
        parent: u64,
        name: Vec<u8>,
        keep: Duration,
        user: u32,
    },
    /// Answered with a [`Worker`](crate::workspaces::Worker).
    ShowWorker,
    /// For a user who is not root. The stream becomes a [`link`](crate::link) to a new keeper.
    StartJob,
    /// From the keeper of the job in the directory with this number. The stream becomes a link.
    WatchJob {
        dir: u64,
        must_be_finished: bool,
    },
    /// From a keeper, which is about to mount or unmount on a view of this mount. The stream becomes a link.
    Seclude,
    /// From a job's daemon. The stream becomes a link, on which that sends its [`Figures`](crate::metrics::Figures).
    CountJob,
    /// From a job's daemon, which keeps the stream open.
    GuardJob {
        connections: [DeviceNumber; 2],
    },
    /// Answered with the inode number that the directory of a job had, if the asker's was started at this path from the root.
    FindJob {
        path: OsString,
    },
    /// From a job that can't end its claim itself. Answered once that is saved, and goes on if nobody waits for that.
    EndClaim(deputy_proto::Volume),
    /// From another mount of this worker, before a removal there. Answered once all earlier work is saved.
    Save,
    /// For a job whose keeper has ended. Answered with its [`Verdict`](crate::workspaces::Verdict), if there is such a job.
    FinishJob {
        dir: u64,
    },
    /// Answered with the [`Identity`](identity::Identity) of its cluster.
    ShowIdentity,
    /// From a command that is about to report the loss of the job in that directory, or that there is no job. Answered with whether its
    /// own job or session had unsaved work there.
    HearOfLoss {
        /// `None` if that has gone.
        dir: Option<u64>,
    },
}

/// Asks the mount that `path` is on.
pub(crate) fn ask<T: DeserializeOwned>(path: &Path, request: &Request) -> Result<T> {
    exchange(connect(path)?, request, Some(PATIENCE))
}

/// For the requests after which the stream is a link.
pub(crate) fn open_link(device: DeviceNumber, request: &Request) -> Result<UnixStream> {
    let mut stream = UnixStream::connect(socket_of(device)).context("the machine's mount is not running")?;
    stream.write_all(&serde_json::to_vec(request)?)?;
    Ok(stream)
}

pub(crate) fn ask_device<T: DeserializeOwned>(device: DeviceNumber, request: &Request) -> Result<T> {
    ask_within(device, request, PATIENCE)
}

pub(crate) fn ask_within<T: DeserializeOwned>(
    device: DeviceNumber,
    request: &Request,
    patience: Duration,
) -> Result<T> {
    exchange(
        UnixStream::connect(socket_of(device)).context("its mount is not running")?,
        request,
        Some(patience),
    )
}

fn connect(path: &Path) -> Result<UnixStream> {
    let socket = socket_of(DeviceNumber::at(path).with_context(|| path.display().to_string())?);
    match UnixStream::connect(&socket) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused) => {
            bail!(
                "{} is not on a running Deputy mount: nothing listens at {}",
                path.display(),
                socket.display()
            )
        }
        stream => stream.with_context(|| socket.display().to_string()),
    }
}

fn exchange<T: DeserializeOwned>(
    mut stream: UnixStream,
    request: &Request,
    patience: Option<Duration>,
) -> Result<T> {
    stream.set_read_timeout(patience)?;
    stream.write_all(&serde_json::to_vec(request)?)?;
    read_reply(stream)?.map_err(|refusal| anyhow!(refusal))
}

/// The inner error is the mount's refusal.
fn read_reply<T: DeserializeOwned>(mut stream: impl Read) -> Result<Result<T, String>> {
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply).context(NO_ANSWER)?;
    serde_json::from_slice(&reply).context("cannot read the mount's answer")
}

/// Returns once the mount with `device` has saved all its earlier work.
fn have_saved(device: DeviceNumber) -> Result<()> {
    exchange::<serde::de::IgnoredAny>(UnixStream::connect(socket_of(device))?, &Request::Save, None).map(drop)
}

/// Whether the daemon of the mount that `path` is on lives. It may be paused: this never waits.
pub fn has_daemon(path: &Path) -> bool {
    DeviceNumber::at(path).is_ok_and(|device| link::has_listener(&socket_of(device)))
}

/// The mount with `device`, as one side of a move.
pub(crate) fn side(device: DeviceNumber, worker: u64, dir: u64) -> Side {
    // It lasts as long as a sync.
    Side::new(worker, dir, socket_of(device), |stream| exchange(stream, &Request::Save, None))
}

fn socket_of(device: DeviceNumber) -> PathBuf {
    Path::new(SOCKETS).join(device.to_string())
}

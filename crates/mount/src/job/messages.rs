//! What the processes of a job tell each other over a [`link`](crate::link).

use std::ffi::OsString;

use serde::{Deserialize, Serialize};

use super::keep::Wish;
use super::user::User;
use crate::kernel::DeviceNumber;
use crate::limits::LimitArgs;
use crate::options::Options;
use crate::visits::JobName;

/// From the daemon to the keeper, and from the keeper to a step.
#[derive(Serialize, Deserialize)]
pub(super) enum News {
    /// The mount is in place. The second time, the claimed directory's is.
    Ready(Mounted),
    Loss,
    /// The daemon takes no more calls.
    Left {
        is_saved: bool,
    },
    /// The job is being finished, so the step must end.
    End,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Mounted {
    pub(super) device: DeviceNumber,
    /// Whether the kernel itself brings it everybody's `syncfs`.
    pub(super) hears_all: bool,
    /// Whether nobody's arrives, so that it saves each change at once.
    pub(super) is_deaf: bool,
    /// That which it serves.
    pub(super) claim: Option<deputy_proto::Volume>,
}

/// From the keeper to the daemon.
#[derive(Serialize, Deserialize)]
pub(super) enum Order {
    Claim(Claim),
    /// No process of the job is left.
    Leave,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Claim {
    /// The inode number of the job's directory, which exists.
    pub(super) dir: u64,
    pub(super) force: bool,
    pub(super) wish: Wish,
    pub(super) limits: LimitArgs,
    /// Whose rights it is made with, unless root has started the job.
    pub(super) user: Option<User>,
}

/// The first message on a job's socket.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// It brings the caller's descriptors of the job's directory, its root directory and its mount namespace. Answered with an [`Admission`].
    Exec { is_privileged: bool },
    /// Answered with a [`Verdict`](crate::workspaces::Verdict).
    Finish { has_failed: bool },
    /// From a step's supervisor. It brings descriptors of processes below that, which it may not signal. The stream ends once that is done.
    Signal { number: i32 },
    /// From a user's `deputy run`, whose command has ended. The stream ends once the inner jobs that still run count for the verdict.
    AdoptInnerJobs,
}

/// The step first enters the namespaces whose descriptors come with this: a user namespace if there are two, and a mount namespace.
#[derive(Serialize, Deserialize)]
pub(super) struct Admission {
    pub(super) name: JobName,
    /// For its [`Badge`](super::badge::Badge). A keeper of an older version gives none.
    pub(super) step: Option<u32>,
    /// The job's directory in that mount namespace.
    pub(super) dir: OsString,
    pub(super) claimed: Mounted,
    /// For root alone: whom the step runs as, and the options of the job's mount.
    pub(super) for_root: Option<(Option<User>, Options)>,
}

/// From a step: some of its work is not known to be saved, for this reason. It sends `None` once all its processes have gone.
#[derive(Serialize, Deserialize)]
pub(super) struct Unsaved(pub(super) String);

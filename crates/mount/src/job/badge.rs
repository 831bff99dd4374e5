//! What shows that a process is a job's, once it has no supervisor above it.
//!
//! It is the soft limit `RLIMIT_LOCKS`, which the kernel has not heeded since Linux 2.4. A process inherits it whatever becomes of its
//! parent, session, user, environment and namespaces, and a sidecar has no way to come by it. Anybody can forge one.
//!
//! A hard limit can be in its way, and a process can set that limit itself. So a step has its badge in its environment too.

use std::{fs, io};

use rustix::io::Errno;
use rustix::process::{Pid, Resource, Rlimit, setrlimit};

use crate::visits::JobName;

/// No limit that is meant as one has this bit.
const SIGN: u64 = 1 << 62;
const STEP_BITS: u32 = 30;
const VARIABLE: &str = "DEPUTY_STEP";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Badge {
    job: u32,
    /// Steps count from 1.
    step: u32,
}

impl Badge {
    pub(super) fn of_step(job: JobName, step: u32) -> Badge {
        Badge { job: job.number(), step: step % (1 << STEP_BITS) }
    }

    /// For the keeper and the daemon of a user's job that has been started inside `job`. They are children of the machine's mount.
    pub(super) fn of_inner_job(job: JobName) -> Badge {
        Badge::of_step(job, 0)
    }

    pub(super) fn is_of(self, job: JobName) -> bool {
        self.job == job.number()
    }

    /// Its name and value in a step's environment.
    pub(super) fn variable(self) -> (&'static str, String) {
        (VARIABLE, format!("{}-{}", self.job, self.step))
    }

    /// Gives it to this process, unless a hard limit is in the way. It neither allocates nor locks.
    pub(super) fn wear(self) -> io::Result<()> {
        let current = Some(SIGN | u64::from(self.job) << STEP_BITS | u64::from(self.step));
        match setrlimit(Resource::Locks, Rlimit { current, maximum: None }) {
            Err(Errno::PERM) => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    /// `None` if `process` has none, or has gone.
    pub(super) fn worn_by(process: Pid) -> io::Result<Option<Badge>> {
        let limit = match soft_limit(process) {
            Err(error) if matches!(error.raw_os_error(), Some(libc::ESRCH | libc::ENOENT)) => {
                return Ok(None);
            }
            limit => limit?.filter(|it| it >> 62 == 1),
        };
        Ok(limit.map(|it| Badge { job: (it >> STEP_BITS) as u32, step: (it % (1 << STEP_BITS)) as u32 }))
    }
}

#[allow(unsafe_code)]
fn soft_limit(process: Pid) -> io::Result<Option<u64>> {
    let mut limit = libc::rlimit64 { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the call writes one `rlimit64`.
    if unsafe { libc::prlimit64(process.as_raw_pid(), libc::RLIMIT_LOCKS, std::ptr::null(), &raw mut limit) }
        == 0
    {
        return Ok(Some(limit.rlim_cur));
    }
    // For another user's that takes `CAP_SYS_RESOURCE`. This is slower.
    let limits = fs::read_to_string(format!("/proc/{process}/limits"))?;
    Ok(limits
        .lines()
        .find_map(|it| it.strip_prefix("Max file locks")?.split_whitespace().next()?.parse().ok()))
}

//! The jobs that a thread belongs to.

use std::ffi::CString;
use std::hash::{BuildHasher, RandomState};
use std::{fmt, fs, io};

const PREFIX: &str = "deputy:";
/// An ancestor may end while it is looked for. Its children have another parent by then.
const ATTEMPTS: usize = 8;
const MAX_ANCESTORS: usize = 256;

/// The name of a supervisor's process. Unlike an id it is the same in every namespace, and is not used again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct JobName(u32);

impl JobName {
    /// Gives this process a new one. Call on the main thread.
    pub(crate) fn assume() -> io::Result<JobName> {
        let name = JobName(RandomState::new().hash_one(()) as u32);
        rustix::thread::set_name(&CString::new(name.to_string())?)?;
        Ok(name)
    }

    pub(super) fn parse(text: &str) -> Option<JobName> {
        u32::from_str_radix(text.strip_prefix(PREFIX)?, 16).ok().map(JobName)
    }

    pub(super) fn number(self) -> u32 {
        self.0
    }
}

impl fmt::Display for JobName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{:08x}", self.0)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Job {
    pub(super) name: JobName,
    supervisor: u32,
    /// Whether root has started it. A user can give any name to a setuid program.
    pub(super) is_certain: bool,
}

impl Job {
    /// For one that this process belongs to. Filters are inherited, and none can be removed.
    pub(super) fn has_all_our_filters(self) -> bool {
        let [its, ours] = [self.supervisor, std::process::id()].map(|it| Status::of(it).ok()?.filters);
        its.is_some() && its == ours
    }

    pub(super) fn is_known_to_be_over(self) -> bool {
        match Status::of(self.supervisor) {
            Ok(status) => status.job != Some(self),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
    }
}

/// From the innermost.
pub(super) fn jobs_of(thread: u32) -> io::Result<Vec<Job>> {
    (1..ATTEMPTS).fold(climb(thread), |jobs, _| jobs.or_else(|_| climb(thread)))
}

fn climb(mut thread: u32) -> io::Result<Vec<Job>> {
    let mut jobs = Vec::new();
    for _ in 0..MAX_ANCESTORS {
        let Status { job, parent, .. } = Status::of(thread)?;
        jobs.extend(job);
        if parent == 0 {
            return Ok(jobs);
        }
        thread = parent;
    }
    Err(io::Error::other("the process has too many ancestors"))
}

struct Status {
    /// The one that it supervises.
    job: Option<Job>,
    parent: u32,
    filters: Option<u32>,
}

impl Status {
    /// Not from `stat`, which waits for an `exec`, and that may wait for the mount.
    fn of(thread: u32) -> io::Result<Status> {
        let text = fs::read(format!("/proc/{thread}/status"))?;
        Status::parse(&String::from_utf8_lossy(&text)).ok_or(io::ErrorKind::InvalidData.into())
    }

    /// The kernel escapes a line break in a name. Anybody can take a name, so only root's count.
    fn parse(text: &str) -> Option<Status> {
        let field = |key| text.lines().find_map(|line| line.strip_prefix(key)?.split('\t').next());
        let mut uids = text.lines().find_map(|line| line.strip_prefix("Uid:\t"))?.split('\t');
        let (real, effective) = (uids.next()?, uids.next()?);
        let name = JobName::parse(field("Name:\t")?).filter(|_| real == "0" || effective == "0");
        // It is 0, as is the parent, once the process has been reaped.
        let supervisor = field("Tgid:\t")?.parse().ok().filter(|&id| id != 0)?;
        Some(Status {
            job: name.map(|name| Job { name, supervisor, is_certain: real == "0" }),
            parent: field("PPid:\t")?.parse().ok()?,
            filters: field("Seccomp_filters:\t").and_then(|count| count.parse().ok()),
        })
    }
}

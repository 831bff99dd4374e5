//! The jobs that a thread belongs to.

use std::ffi::CString;
use std::hash::{BuildHasher, RandomState};
use std::{fmt, fs, io};

use serde::{Deserialize, Serialize};

/// For the [notes](super::notes), and the marks of jobs whose steps a user supervises. Only root can look into it.
pub(super) const DIR: &str = "/run/deputy-mounts/visits";
const PREFIX: &str = "deputy:";
/// An ancestor may end while it is looked for. Its children have another parent by then.
const ATTEMPTS: usize = 8;
const MAX_ANCESTORS: usize = 256;

/// The name of the processes that supervise a job and its steps. Unlike an id it is the same in every namespace, and is not used again.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct JobName(u32);

impl JobName {
    pub(crate) fn draw() -> JobName {
        JobName(RandomState::new().hash_one(()) as u32)
    }

    /// Gives it to this process. Call on the main thread.
    pub(crate) fn assume(self) -> io::Result<()> {
        Ok(rustix::thread::set_name(&CString::new(self.to_string())?)?)
    }

    /// Whether this process is below one that has it.
    pub(crate) fn is_inherited(self) -> bool {
        let has_it = |it: u32| Status::of(it).ok().map(|status| (status.name == Some(self), status.parent));
        let own = has_it(std::process::id());
        std::iter::successors(own, |&(_, parent)| has_it(parent)).take(MAX_ANCESTORS).any(|(has, _)| has)
    }

    /// That of the innermost job that `process` is known to belong to.
    pub(crate) fn around(process: u32) -> io::Result<Option<JobName>> {
        Ok(lineage_of(process)?.0.iter().find(|it| it.is_certain).map(|it| it.name))
    }

    /// The file that lets a process of `user` bear it.
    pub(super) fn mark(self, user: impl fmt::Display) -> String {
        format!("{DIR}/{self}.user-{user}")
    }

    pub(crate) fn parse(text: &str) -> Option<JobName> {
        u32::from_str_radix(text.strip_prefix(PREFIX)?, 16).ok().map(JobName)
    }

    pub(crate) fn number(self) -> u32 {
        self.0
    }
}

impl fmt::Display for JobName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{:08x}", self.0)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Job {
    pub(super) name: JobName,
    supervisor: u32,
    /// Whether root has started it, or has left it a mark. A user can give any name to a setuid program.
    pub(super) is_certain: bool,
}

/// Each of its steps has another supervisor.
impl PartialEq for Job {
    fn eq(&self, other: &Job) -> bool {
        self.name == other.name
    }
}

impl Job {
    /// For one that this process belongs to. Filters are inherited, and none can be removed.
    pub(super) fn has_all_our_filters(self) -> bool {
        let [its, ours] = [self.supervisor, std::process::id()].map(|it| Status::of(it).ok()?.filters);
        its.is_some() && its == ours
    }
}

/// Its jobs, from the innermost, and its session.
pub(super) fn lineage_of(thread: u32) -> io::Result<(Vec<Job>, u32)> {
    (1..ATTEMPTS).fold(climb(thread), |jobs, _| jobs.or_else(|_| climb(thread)))
}

fn climb(mut thread: u32) -> io::Result<(Vec<Job>, u32)> {
    let (mut jobs, mut own_session) = (Vec::new(), None);
    for _ in 0..MAX_ANCESTORS {
        let Status { job, parent, session, .. } = Status::of(thread)?;
        let session = *own_session.get_or_insert(session);
        jobs.extend(job);
        if parent == 0 {
            return Ok((jobs, session));
        }
        thread = parent;
    }
    Err(io::Error::other("the process has too many ancestors"))
}

struct Status {
    /// The one that it supervises.
    job: Option<Job>,
    /// The one that it calls itself, rightly or not.
    name: Option<JobName>,
    parent: u32,
    session: u32,
    filters: Option<u32>,
}

impl Status {
    /// Not from `stat`, which waits for an `exec`, and that may wait for the mount.
    fn of(thread: u32) -> io::Result<Status> {
        let text = fs::read(format!("/proc/{thread}/status"))?;
        Status::parse(&String::from_utf8_lossy(&text)).ok_or(io::ErrorKind::InvalidData.into())
    }

    /// The kernel escapes a line break in a name. Anybody can take a name, so only root's count, and those with a mark.
    fn parse(text: &str) -> Option<Status> {
        let field = |key| text.lines().find_map(|line| line.strip_prefix(key)?.split('\t').next());
        let mut uids = text.lines().find_map(|line| line.strip_prefix("Uid:\t"))?.split('\t');
        let (real, effective) = (uids.next()?, uids.next()?);
        let name = JobName::parse(field("Name:\t")?);
        let is_certain = real == "0" || name.is_some_and(|it| fs::exists(it.mark(real)).unwrap_or(false));
        // It is 0, as is the parent, once the process has been reaped.
        let supervisor = field("Tgid:\t")?.parse().ok().filter(|&id| id != 0)?;
        Some(Status {
            job: name.filter(|_| is_certain || effective == "0").map(|name| Job {
                name,
                supervisor,
                is_certain,
            }),
            name,
            parent: field("PPid:\t")?.parse().ok()?,
            // A kernel without PID namespaces does not show it, and all are then taken for one.
            session: field("NSsid:\t").and_then(|id| id.parse().ok()).unwrap_or(0),
            filters: field("Seccomp_filters:\t").and_then(|count| count.parse().ok()),
        })
    }
}

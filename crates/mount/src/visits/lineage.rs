//! The jobs that a thread belongs to, and the writer.

use std::ffi::CString;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::Read;
use std::num::NonZeroU64;
use std::ops::ControlFlow::{Break, Continue};
use std::{fmt, fs, io};

use deputy_client::WriterId;
use rustix::fs::fstat;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use serde::{Deserialize, Serialize};

/// For the [notes](super::notes), and the marks of jobs whose steps a user supervises. Only root can look into it.
pub(super) const DIR: &str = "/run/deputy-mounts/visits";
const PREFIX: &str = "deputy:";
/// An ancestor may end while it is looked for. Its children have another parent by then.
const ATTEMPTS: usize = 8;
const MAX_ANCESTORS: usize = 256;
/// They may give their command a session of its own, which counts as their caller's. So `cp` and `sudo rm` have one writer.
const USER_SWITCHERS: [&str; 4] = ["sudo", "su", "runuser", "doas"];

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

/// The processes whose changes and removals are kept in order: those of a job, or else of a session.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Writer {
    Job(JobName),
    Session(u32),
    /// One run of `mv`, whose changes count for its session too. Only that is kept in order between two of the machine's mounts, since it
    /// removes nothing but what it has copied. It goes by a number that no later process gets.
    Move(u32),
}

impl Writer {
    const JOB: u64 = 1 << 32;
    const SESSION: u64 = 2 << 32;
    const MOVE_PREFIX: &str = "mv-";

    /// `None` unless `thread` runs `mv`. It never blocks.
    pub(super) fn move_by(thread: u32) -> Option<Writer> {
        let mut name = [0; 4];
        let len = File::open(format!("/proc/{thread}/comm")).and_then(|mut it| it.read(&mut name)).ok()?;
        (name[..len] == *b"mv\n").then(|| Writer::possible_move_by(thread))?
    }

    /// The one that `thread` is once it runs `mv`, since its number outlasts `exec`. `None` unless it leads its process.
    pub(super) fn possible_move_by(thread: u32) -> Option<Writer> {
        let process = Pid::from_raw(thread.cast_signed())?;
        let number = pidfd_open(process, PidfdFlags::empty()).and_then(fstat).ok()?.st_ino;
        Some(Writer::Move(number as u32))
    }

    pub(super) fn of(thread: u32) -> io::Result<Writer> {
        lineage_of(thread).map(|(jobs, session)| Writer::among(&jobs, session))
    }

    /// For a thread's [lineage](lineage_of).
    pub(super) fn among(jobs: &[Job], session: u32) -> Writer {
        jobs.first().map_or(Writer::Session(session), |job| Writer::Job(job.name))
    }

    pub(super) fn parse(text: &str) -> Option<Writer> {
        match text.strip_prefix(Writer::MOVE_PREFIX) {
            Some(number) => number.parse().ok().map(Writer::Move),
            None => JobName::parse(text).map(Writer::Job).or_else(|| text.parse().ok().map(Writer::Session)),
        }
    }

    /// A process in one of its jobs counts too, and so does one that can't be looked at.
    pub(super) fn has(self, process: u32) -> bool {
        let has = lineage_of(process).map(|(jobs, session)| match self {
            Writer::Session(own) => own == session,
            Writer::Job(own) => jobs.iter().any(|job| job.name == own),
            Writer::Move(_) => Writer::move_by(process) == Some(self),
        });
        has.unwrap_or_else(|_| fs::exists(format!("/proc/{process}")).unwrap_or(true))
    }

    /// All processes. A session's leader comes first, which spares most looks at the others.
    pub(super) fn candidates(self) -> io::Result<Vec<u32>> {
        let entries = fs::read_dir("/proc")?.collect::<io::Result<Vec<_>>>()?;
        let mut all = Vec::from_iter(entries.iter().filter_map(|it| it.file_name().to_str()?.parse().ok()));
        all.sort_by_key(|&it| self != Writer::Session(it));
        Ok(all)
    }
}

impl fmt::Display for Writer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Writer::Job(name) => name.fmt(f),
            Writer::Session(id) => id.fmt(f),
            Writer::Move(number) => write!(f, "{}{number}", Writer::MOVE_PREFIX),
        }
    }
}

impl From<Writer> for WriterId {
    fn from(writer: Writer) -> WriterId {
        let number = match writer {
            Writer::Job(name) => Writer::JOB | u64::from(name.0),
            Writer::Session(id) => Writer::SESSION | u64::from(id),
            Writer::Move(_) => unreachable!("a client core knows it by its session"),
        };
        WriterId(NonZeroU64::new(number).expect("it has its kind's bit"))
    }
}

impl From<WriterId> for Writer {
    fn from(WriterId(number): WriterId) -> Writer {
        let id = number.get() as u32;
        if number.get() & Writer::JOB == 0 { Writer::Session(id) } else { Writer::Job(JobName(id)) }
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
    let all = climb(thread)?;
    // The first process above a session is the parent of its leader.
    let follow = |session, it: &Status| {
        if it.session == session || it.switches_users { Continue(it.session) } else { Break(session) }
    };
    let (Continue(session) | Break(session)) = all.iter().try_fold(all[0].session, follow);
    Ok((all.iter().filter_map(|it| it.job).collect(), session))
}

/// Its process, and then each that is above that.
pub(super) fn ancestry(thread: u32) -> io::Result<Vec<u32>> {
    Ok(climb(thread)?.iter().map(|it| it.process).collect())
}

fn climb(thread: u32) -> io::Result<Vec<Status>> {
    let attempt = || {
        let mut all = vec![Status::of(thread)?];
        while let Some(parent) = all.last().map(|it| it.parent).filter(|&it| it != 0) {
            if all.len() == MAX_ANCESTORS {
                return Err(io::Error::other("the process has too many ancestors"));
            }
            all.push(Status::of(parent)?);
        }
        Ok(all)
    };
    (1..ATTEMPTS).fold(attempt(), |all, _| all.or_else(|_| attempt()))
}

struct Status {
    /// The one that it supervises.
    job: Option<Job>,
    /// The one that it calls itself, rightly or not.
    name: Option<JobName>,
    switches_users: bool,
    process: u32,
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
            switches_users: USER_SWITCHERS.contains(&field("Name:\t")?),
            process: supervisor,
            parent: field("PPid:\t")?.parse().ok()?,
            // A kernel without PID namespaces does not show it, and all are then taken for one.
            session: field("NSsid:\t").and_then(|id| id.parse().ok()).unwrap_or(0),
            filters: field("Seccomp_filters:\t").and_then(|count| count.parse().ok()),
        })
    }
}

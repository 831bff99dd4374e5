//! A note says that a job has changed or locked something on a mount that is not its own. It is a file, so that it outlives that mount.
//!
//! It is named for the job, its [`Stake`] and the mount's tag, and is empty unless the mount has lost such a thing since.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use parking_lot::Mutex;
use rustix::process::Uid;

use super::lineage::{DIR, Job, JobName};
use crate::kernel::Tag;

/// What a job has on another mount.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Stake {
    /// It must save that mount, and shares all its losses.
    Changes,
    /// It shares only later losses of locks, so a reader neither waits nor fails for a stranger's work.
    Locks,
}

impl Stake {
    fn start_of_name(self, job: JobName) -> String {
        match self {
            Stake::Changes => format!("{job}."),
            Stake::Locks => format!("{job}.locks."),
        }
    }
}

/// Those that one mount has left.
pub(crate) struct Notes {
    tag: OnceLock<Tag>,
    left: Mutex<Vec<Left>>,
    /// How many the mount has lost in its life.
    lost_locks: Box<dyn Fn() -> u64 + Send + Sync>,
}

struct Left {
    job: Job,
    stake: Stake,
    file: File,
    /// By the time that it was left.
    lost_locks: u64,
    /// The job has been seen to have a lock that is lost.
    has_lost_lock: bool,
}

impl Left {
    /// A hole needs no room.
    fn mark(&self) -> io::Result<()> {
        self.file.set_len(1)
    }
}

impl Notes {
    pub(crate) fn new(lost_locks: impl Fn() -> u64 + Send + Sync + 'static) -> Notes {
        Notes { tag: OnceLock::new(), left: Mutex::default(), lost_locks: Box::new(lost_locks) }
    }

    /// Call before the first request.
    pub(crate) fn sign_as(&self, tag: Tag) {
        self.tag.get_or_init(|| tag);
    }

    /// Fails if the job may not find it, as one that has another `/run`.
    pub(super) fn leave(&self, job: Job, stake: Stake) -> io::Result<()> {
        let (lost_locks, mut left) = ((self.lost_locks)(), self.left.lock());
        if left.iter().all(|note| (note.job, note.stake) != (job, stake)) {
            let interests = Interests::open()?;
            if !job.is_certain || !interests.has(job.name)? {
                return Err(ErrorKind::NotFound.into());
            }
            left.extract_if(.., |note| interests.lacks(note.job.name)).for_each(|over| self.remove(&over));
            make_dir()?;
            let file = File::options().append(true).create(true).open(self.path(job, stake))?;
            left.push(Left { job, stake, file, lost_locks, has_lost_lock: false });
        }
        Ok(())
    }

    /// The loss may have been accepted by the time that those jobs save.
    pub(crate) fn report_loss(&self) {
        for note in self.left.lock().iter().filter(|note| note.stake == Stake::Changes) {
            note.mark().unwrap_or_else(|error| tracing::error!(%error, "cannot tell a job of the loss"));
        }
    }

    /// One of `job`'s own, which may be older than its note.
    pub(super) fn report_lost_lock(&self, job: Job) {
        let mut left = self.left.lock();
        left.iter_mut()
            .filter(|it| (it.job, it.stake) == (job, Stake::Locks))
            .for_each(|it| it.has_lost_lock = true);
    }

    /// No job takes its locks for sound before it has had this done.
    pub(crate) fn report_lost_locks(&self) -> io::Result<()> {
        let (lost_locks, left) = ((self.lost_locks)(), self.left.lock());
        left.iter()
            .filter(|it| it.stake == Stake::Locks && (it.has_lost_lock || it.lost_locks < lost_locks))
            .try_for_each(Left::mark)
    }

    /// For a mount that has saved everything, and takes no more calls.
    pub(crate) fn withdraw(&self) {
        if self.report_lost_locks().is_ok() {
            let mut left = self.left.lock();
            let settled = left.extract_if(.., |note| note.file.metadata().is_ok_and(|it| it.len() == 0));
            settled.for_each(|note| self.remove(&note));
        }
    }

    fn remove(&self, note: &Left) {
        // A job may have done so.
        let _ = fs::remove_file(self.path(note.job, note.stake));
    }

    fn path(&self, job: Job, stake: Stake) -> PathBuf {
        format!("{DIR}/{}{}", stake.start_of_name(job.name), self.tag.wait()).into()
    }
}

fn make_dir() -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(DIR)
}

/// One as its job finds it.
pub(crate) struct Note {
    pub(crate) mount: Tag,
    path: PathBuf,
}

#[derive(PartialEq, Eq)]
pub(crate) enum Fate {
    Open,
    Saved,
    Lost,
}

impl Note {
    pub(crate) fn all_for(job: JobName, stake: Stake) -> io::Result<Vec<Note>> {
        let entries = match fs::read_dir(DIR) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        let start = stake.start_of_name(job);
        let note = |entry: fs::DirEntry| {
            let mount = Tag::parse(entry.file_name().to_str()?.strip_prefix(&start)?)?;
            Some(Note { mount, path: entry.path() })
        };
        Ok(entries.into_iter().filter_map(note).collect())
    }

    /// What has become of the job's stake, as far as the mount has said.
    pub(crate) fn fate(&self) -> io::Result<Fate> {
        match fs::metadata(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Fate::Saved),
            note => Ok(if note?.len() == 0 { Fate::Open } else { Fate::Lost }),
        }
    }
}

/// A job needs its notes for as long as it has this. Dropping it removes all that no job needs, a killed one's too.
///
/// It is a lock on one byte of the directory above them, which ends with its process, and shows in every namespace.
pub(crate) struct Interest(Interests, JobName);

impl Interest {
    /// Call before the job changes anything.
    pub(crate) fn declare(job: JobName) -> io::Result<Interest> {
        let interests = Interests::open()?;
        interests.lock(libc::F_OFD_SETLK, libc::F_RDLCK, job)?;
        Ok(Interest(interests, job))
    }

    /// Has mounts take a process of `user` that bears the job's name for one of its supervisors.
    pub(crate) fn extend_to(&self, user: Uid) -> io::Result<()> {
        make_dir().and_then(|()| File::create(self.1.mark(user.as_raw()))).map(drop)
    }
}

struct Interests(File);

impl Interests {
    fn open() -> io::Result<Interests> {
        File::open(Path::new(DIR).parent().expect("it has one")).map(Interests)
    }

    fn has(&self, job: JobName) -> io::Result<bool> {
        Ok(self.lock(libc::F_OFD_GETLK, libc::F_WRLCK, job)? != libc::F_UNLCK)
    }

    fn lacks(&self, job: JobName) -> bool {
        self.has(job).is_ok_and(|has| !has)
    }

    /// Returns the kind of lock that `command` has found.
    #[allow(unsafe_code)]
    fn lock(&self, command: i32, kind: i32, job: JobName) -> io::Result<i32> {
        let (l_type, l_whence) = (kind as i16, libc::SEEK_SET as i16);
        let mut lock = libc::flock { l_type, l_whence, l_start: job.number().into(), l_len: 1, l_pid: 0 };
        // SAFETY: these commands read and write one `flock`.
        nix::Error::result(unsafe { libc::fcntl(self.0.as_raw_fd(), command, &raw mut lock) })?;
        Ok(lock.l_type.into())
    }
}

impl Drop for Interest {
    fn drop(&mut self) {
        let is_over = |job| job == self.1 || self.0.lacks(job);
        let job_of = |note: &fs::DirEntry| JobName::parse(note.file_name().to_str()?.split_once('.')?.0);
        for note in fs::read_dir(DIR).into_iter().flatten().flatten() {
            if job_of(&note).is_some_and(is_over) {
                // Its mount, or another job, may have done so.
                let _ = fs::remove_file(note.path());
            }
        }
    }
}

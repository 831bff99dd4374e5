//! A note says that a job has changed or locked something on a mount that is not its own. It is a file, so that it outlives that mount.
//!
//! It is named for the job and the mount's tag, and is empty unless the mount has lost work since.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use parking_lot::Mutex;

use super::lineage::{Job, JobName};
use crate::kernel::Tag;

const DIR: &str = "/run/deputy-mounts/visits";

/// Those that one mount has left.
#[derive(Default)]
pub(crate) struct Notes {
    tag: OnceLock<Tag>,
    left: Mutex<Vec<(Job, File)>>,
}

impl Notes {
    /// Call before the first request.
    pub(crate) fn sign_as(&self, tag: Tag) {
        self.tag.get_or_init(|| tag);
    }

    /// Fails if the job may not find it, as one that has another `/run`.
    pub(super) fn leave(&self, job: Job) -> io::Result<()> {
        let mut left = self.left.lock();
        if left.iter().all(|(noted, _)| *noted != job) {
            if !job.is_certain || !Interests::open()?.has(job.name)? {
                return Err(ErrorKind::NotFound.into());
            }
            left.extract_if(.., |(noted, _)| noted.is_known_to_be_over())
                .for_each(|(over, _)| self.remove(over));
            DirBuilder::new().recursive(true).mode(0o700).create(DIR)?;
            left.push((job, File::options().append(true).create(true).open(self.path(job))?));
        }
        Ok(())
    }

    /// The loss may have been accepted by the time that those jobs save. A hole needs no room.
    pub(crate) fn report_loss(&self) {
        for (_, note) in self.left.lock().iter() {
            note.set_len(1).unwrap_or_else(|error| tracing::error!(%error, "cannot tell a job of the loss"));
        }
    }

    /// For a mount that has saved everything, and takes no more changes.
    pub(crate) fn withdraw(&self) {
        let mut left = self.left.lock();
        let settled = left.extract_if(.., |(_, note)| note.metadata().is_ok_and(|it| it.len() == 0));
        settled.for_each(|(job, _)| self.remove(job));
    }

    fn remove(&self, job: Job) {
        // A job may have done so.
        let _ = fs::remove_file(self.path(job));
    }

    fn path(&self, job: Job) -> PathBuf {
        format!("{DIR}/{}.{}", job.name, self.tag.wait()).into()
    }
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
    pub(crate) fn all_for(job: JobName) -> io::Result<Vec<Note>> {
        let entries = match fs::read_dir(DIR) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        let start = format!("{job}.");
        let note = |entry: fs::DirEntry| {
            let mount = Tag::parse(entry.file_name().to_str()?.strip_prefix(&start)?)?;
            Some(Note { mount, path: entry.path() })
        };
        Ok(entries.into_iter().filter_map(note).collect())
    }

    /// What has become of the job's changes, as far as the mount has said.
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
}

struct Interests(File);

impl Interests {
    fn open() -> io::Result<Interests> {
        File::open(Path::new(DIR).parent().expect("it has one")).map(Interests)
    }

    fn has(&self, job: JobName) -> io::Result<bool> {
        Ok(self.lock(libc::F_OFD_GETLK, libc::F_WRLCK, job)? != libc::F_UNLCK)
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
        let is_over = |job| job == self.1 || self.0.has(job).is_ok_and(|has| !has);
        let job_of = |note: &fs::DirEntry| JobName::parse(note.file_name().to_str()?.split_once('.')?.0);
        for note in fs::read_dir(DIR).into_iter().flatten().flatten() {
            if job_of(&note).is_some_and(is_over) {
                // Its mount, or another job, may have done so.
                let _ = fs::remove_file(note.path());
            }
        }
    }
}

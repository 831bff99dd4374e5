//! How a job on this worker is found from its directory: by a socket, on which its keeper listens.
//!
//! The socket belongs to the job's user. A file of root's beside it has a line for the job's [`Start`], and later one for its [`Verdict`].

use std::ffi::{OsStr, OsString};
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, chown};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::process::Uid;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const DIR: &str = "/run/deputy-mounts/jobs";

/// What has become of a job's work.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Verdict {
    /// Why some of it is lost, or is not known to be saved.
    pub(crate) loss: Option<String>,
    /// Why a cache was not published, though all is saved.
    pub(crate) unpublished: Option<String>,
    /// What the job's mount has had to say.
    pub(crate) log: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Start {
    /// Where the job's directory was then, from the root of the file system.
    pub(crate) path: OsString,
    /// The absolute path that root gave for it.
    pub(crate) spelling: Option<OsString>,
    /// The record stays until somebody has heard the verdict.
    pub(crate) must_be_finished: bool,
}

#[derive(Clone)]
pub(crate) struct Record {
    pub(crate) dir: u64,
    socket: PathBuf,
    file: PathBuf,
}

impl Record {
    /// `worker` is a [`Worker`](super::Worker)'s key, and `dir` an inode number.
    pub(crate) fn of(worker: u64, dir: u64) -> Record {
        let [socket, file] = ["socket", "json"].map(|it| format!("{DIR}/{worker:016x}-{dir}.{it}").into());
        Record { dir, socket, file }
    }

    pub(crate) fn all_of(worker: u64) -> io::Result<Vec<Record>> {
        let start = format!("{worker:016x}-");
        let dir = |entry: fs::DirEntry| {
            entry.file_name().to_str()?.strip_prefix(&start)?.strip_suffix(".json")?.parse().ok()
        };
        let entries = match fs::read_dir(DIR) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        Ok(entries.into_iter().filter_map(dir).map(|dir| Record::of(worker, dir)).collect())
    }

    /// One of `asker`'s that was started at `path`, which leads from the root of the file system. Only root can look.
    pub(crate) fn started_at(worker: u64, path: &OsStr, asker: Uid) -> Result<Option<Record>> {
        let is_it = |it: &Record| {
            it.belongs_to(asker)
                && it.start().ok().flatten().is_some_and(|start| Path::new(&start.path) == path)
        };
        Ok(Record::all_of(worker)?.into_iter().find(is_it))
    }

    fn belongs_to(&self, asker: Uid) -> bool {
        asker.is_root() || fs::metadata(&self.socket).is_ok_and(|it| it.uid() == asker.as_raw())
    }

    /// `None` if no keeper listens.
    pub(crate) fn connect(&self) -> Result<Option<UnixStream>> {
        match UnixStream::connect(&self.socket) {
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused) => Ok(None),
            Err(it) if it.kind() == ErrorKind::PermissionDenied => anyhow::bail!(Record::NOT_YOURS),
            stream => stream.map(Some).with_context(|| self.socket.display().to_string()),
        }
    }

    pub(crate) const NOT_YOURS: &str = "only the job's user or root may run its steps or finish it";

    /// Whether a job has ended here, and nobody has heard how.
    pub(crate) fn awaits_finish(&self) -> Result<bool> {
        Ok(self.connect()?.is_none() && self.start()?.is_some_and(|it| it.must_be_finished))
    }

    /// Only root can read it.
    pub(crate) fn start(&self) -> Result<Option<Start>> {
        self.line(0).with_context(|| format!("cannot read {}", self.file.display()))
    }

    fn line<T: DeserializeOwned>(&self, index: usize) -> io::Result<Option<T>> {
        match fs::read_to_string(&self.file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            text => Ok(text?.lines().nth(index).map(serde_json::from_str).transpose()?),
        }
    }

    /// Unless it is known not to.
    pub(crate) fn exists(&self) -> bool {
        self.socket.try_exists().unwrap_or(true)
    }

    /// Takes the place of any earlier job's. Call under the claim.
    pub(crate) fn enter(self, user: Uid, start: &Start) -> io::Result<(Entry, UnixListener)> {
        DirBuilder::new().recursive(true).mode(0o755).create(DIR)?;
        fs::set_permissions(DIR, Permissions::from_mode(0o755))?;
        let _lock = lock()?;
        self.remove();
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&self.file)?;
        file.write_all((serde_json::to_string(start)? + "\n").as_bytes())?;
        let listener = UnixListener::bind(&self.socket)?;
        fs::set_permissions(&self.socket, Permissions::from_mode(0o600))?;
        // Without `CAP_CHOWN` only root can join the job.
        let _ = chown(&self.socket, Some(user.as_raw()), None);
        let socket = fs::metadata(&self.socket)?.ino();
        Ok((Entry { record: self, socket, file, _listener: listener.try_clone()? }, listener))
    }

    /// The verdict on a job whose keeper has ended, if `asker` may hear it. It is given only once.
    pub(crate) fn take_verdict(&self, asker: Uid) -> Result<Option<Verdict>> {
        if !self.file.try_exists()? {
            return Ok(None);
        }
        let _lock = lock()?;
        ensure!(self.belongs_to(asker), Record::NOT_YOURS);
        ensure!(self.connect()?.is_none(), "another job has started there meanwhile");
        // A record that can't be read tells of no save.
        let (has_started, verdict) = (!matches!(self.start(), Ok(None)), self.line(1).ok().flatten());
        self.remove();
        let loss = Some("the job's keeper has died, and its work is not known to be saved".into());
        Ok(has_started.then(|| verdict.unwrap_or(Verdict { loss, ..Verdict::default() })))
    }

    /// For a job that need not be finished, once its keeper has died.
    pub(super) fn remove_if_abandoned(&self) {
        if let Ok(_lock) = lock()
            && matches!(self.connect(), Ok(None))
            && matches!(self.start(), Ok(Some(Start { must_be_finished: false, .. })))
        {
            self.remove();
        }
    }

    fn remove(&self) {
        // Either may be missing.
        let _ = (fs::remove_file(&self.file), fs::remove_file(&self.socket));
    }
}

/// For every change to a record. Only root can take it.
fn lock() -> io::Result<File> {
    let file = File::options().append(true).create(true).mode(0o600).open(format!("{DIR}/.lock"))?;
    file.lock().map(|()| file)
}

/// A record as its job's keeper has it. A later job may have taken its place.
pub(crate) struct Entry {
    record: Record,
    /// Its inode number, which is not used again while the listener lives.
    socket: u64,
    _listener: UnixListener,
    file: File,
}

impl Entry {
    /// For whoever asks after the keeper has ended.
    pub(crate) fn leave_verdict(&self, verdict: &Verdict) {
        // Without it the work counts as lost.
        let _ = serde_json::to_vec(verdict).map(|line| (&self.file).write_all(&line));
    }

    pub(crate) fn remove(&self) {
        if let Ok(_lock) = lock()
            && fs::metadata(&self.record.socket).is_ok_and(|it| it.ino() == self.socket)
        {
            self.record.remove();
        }
    }
}

//! Which of a worker's mounts have unsaved changes by whom.
//!
//! The machine's mount and the jobs' directories on it are the *sides* between which `mv` copies. Before a side takes a change, it
//! links its control socket into a directory that is named for the [`Writer`]. The link goes once that writer's changes are saved.
//! So one listing tells another side whom to ask for a save, and the link of a side that has died tells it that work is lost.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{fmt, process};

use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;

use super::lineage::JobName;
use crate::workspaces::Record;

const DIR: &str = "/run/deputy-mounts/writers";
/// A further writer's changes are saved at once.
const MAX_WRITERS: usize = 4096;
/// Another side may remove an empty directory at any time.
const ATTEMPTS: usize = 8;

/// The processes whose changes and removals are kept in order: those of a job, or else of a session.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Writer {
    Job(JobName),
    Session(u32),
}

impl Writer {
    fn parse(text: &str) -> Option<Writer> {
        JobName::parse(text).map(Writer::Job).or_else(|| text.parse().ok().map(Writer::Session))
    }
}

impl fmt::Display for Writer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Writer::Job(name) => name.fmt(f),
            Writer::Session(id) => id.fmt(f),
        }
    }
}

pub(crate) struct Side {
    /// A [`Worker`](crate::workspaces::Worker)'s key.
    pub(crate) worker: u64,
    /// The inode number of a job's directory, or [`Side::MACHINE`].
    pub(crate) dir: u64,
    pub(crate) socket: PathBuf,
    /// Has the side at the other end save its work.
    pub(crate) ask_to_save: fn(UnixStream) -> anyhow::Result<()>,
}

impl Side {
    pub(crate) const MACHINE: u64 = 0;

    fn root(&self) -> PathBuf {
        format!("{DIR}/{:016x}", self.worker).into()
    }

    fn link(&self, writer: Writer) -> PathBuf {
        self.root().join(format!("{writer}/{}.{}", self.dir, process::id()))
    }

    fn make_link(&self, writer: Writer) -> io::Result<()> {
        let link = self.link(writer);
        let make = || {
            DirBuilder::new().recursive(true).mode(0o700).create(link.parent().expect("it has one"))?;
            fs::hard_link(&self.socket, &link)
        };
        (1..ATTEMPTS).fold(make(), |made, _| made.or_else(|_| make()))
    }

    fn links_of(&self, writer: Writer) -> io::Result<Vec<Link>> {
        let entries = match fs::read_dir(self.root().join(writer.to_string())) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        let link = |entry: fs::DirEntry| {
            let dir = entry.file_name().to_str()?.split_once('.')?.0.parse().ok()?;
            Some(Link { worker: self.worker, dir, path: entry.path() })
        };
        Ok(entries.into_iter().filter_map(link).collect())
    }
}

/// One as another side finds it.
pub(crate) struct Link {
    worker: u64,
    dir: u64,
    pub(crate) path: PathBuf,
}

impl Link {
    /// For one whose side does not answer: whether that has saved the changes, or is a job whose loss has been reported.
    pub(crate) fn is_settled(&self) -> bool {
        !self.path.exists() || self.dir != Side::MACHINE && !Record::of(self.worker, self.dir).exists()
    }
}

/// Its directories go too if they are empty.
fn remove(link: &Path) {
    let _ = fs::remove_file(link);
    let _ = link.ancestors().skip(1).take(2).try_for_each(fs::remove_dir);
}

/// Those of one mount.
#[derive(Default)]
pub(crate) struct Writers {
    side: OnceLock<Side>,
    state: Mutex<State>,
    has_some: Condvar,
}

#[derive(Default)]
struct State {
    linked: FxHashMap<Writer, Changes>,
    /// How many changes have ended.
    ended: u64,
}

#[derive(Default)]
struct Changes {
    under_way: u32,
    /// The count of all changes, as of this writer's last.
    last_ended: u64,
}

/// A change that is under way.
pub(crate) struct Change<'a>(&'a Writers, Writer);

impl Drop for Change<'_> {
    fn drop(&mut self) {
        let State { linked, ended } = &mut *self.0.state.lock();
        *ended += 1;
        let changes = linked.get_mut(&self.1).expect("its link stays");
        *changes = Changes { under_way: changes.under_way - 1, last_ended: *ended };
    }
}

impl Writers {
    /// Call before the first change. It takes over the links of earlier mounts in its place, as it does their loss.
    pub(crate) fn become_side(&self, side: Side) -> io::Result<()> {
        let side = self.side.get_or_init(|| side);
        let entries = fs::read_dir(side.root()).into_iter().flatten().flatten();
        for writer in entries.filter_map(|it| Writer::parse(it.file_name().to_str()?)) {
            for link in side.links_of(writer)? {
                if link.path == side.link(writer) {
                    // An earlier process had this id.
                    remove(&link.path);
                    self.begin_change(writer)?;
                } else if link.dir == side.dir {
                    self.begin_change(writer)?;
                    remove(&link.path);
                } else if link.is_settled() && !crate::link::has_listener(&link.path) {
                    remove(&link.path);
                }
            }
        }
        Ok(())
    }

    pub(crate) fn side(&self) -> Option<&Side> {
        self.side.get()
    }

    /// If it fails, the change must be saved before it is answered.
    pub(crate) fn begin_change(&self, writer: Writer) -> io::Result<Option<Change<'_>>> {
        let Some(side) = self.side() else { return Ok(None) };
        let linked = &mut self.state.lock().linked;
        if !linked.contains_key(&writer) {
            if linked.len() >= MAX_WRITERS {
                return Err(ErrorKind::QuotaExceeded.into());
            }
            side.make_link(writer)?;
            self.has_some.notify_one();
        }
        linked.entry(writer).or_default().under_way += 1;
        Ok(Some(Change(self, writer)))
    }

    /// The other sides that may have unsaved changes by `writer`.
    pub(crate) fn elsewhere(&self, writer: Writer) -> io::Result<Vec<Link>> {
        let Some(side) = self.side() else { return Ok(Vec::new()) };
        Ok(side.links_of(writer)?.into_iter().filter(|it| it.dir != side.dir).collect())
    }

    /// `save` must succeed only if all changes that have ended before its call are saved.
    pub(crate) fn settle<E>(&self, save: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
        let ended = self.state.lock().ended;
        save()?;
        let linked = &mut self.state.lock().linked;
        let saved = linked.extract_if(|_, it| it.under_way == 0 && it.last_ended <= ended);
        saved.for_each(|(writer, _)| remove(&self.side.wait().link(writer)));
        Ok(())
    }

    /// Waits until there is one.
    pub(crate) fn await_any(&self) {
        self.has_some.wait_while(&mut self.state.lock(), |it| it.linked.is_empty());
    }

    pub(crate) fn are_many(&self) -> bool {
        self.state.lock().linked.len() >= MAX_WRITERS / 4
    }
}

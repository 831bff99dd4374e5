//! Which of a worker's mounts have unsaved changes by whom.
//!
//! The machine's mount and the jobs' connections are the *sides* between which `mv` copies. Before a side takes a change, it makes a
//! [`Link`] for the [`Writer`]. The link goes once that writer's changes are saved, and it has no file open that it may have mapped.
//! So one listing tells another side whom to ask for a save, and the link of a side that has died tells it that work is lost.

use std::fs::{self, DirBuilder};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;

use super::lineage::Writer;
use super::links::{self, Link};

const DIR: &str = "/run/deputy-mounts/writers";
/// A further writer's changes are saved at once. Those with open files don't count, since the limits on descriptors bound them.
const MAX_WRITERS: usize = 4096;
/// Another side may remove an empty directory at any time.
const ATTEMPTS: usize = 8;

pub(crate) struct Side {
    /// The inode number of a job's directory, or [`Side::MACHINE`].
    pub(crate) dir: u64,
    /// Has the side at the other end save its work.
    pub(crate) ask_to_save: fn(UnixStream) -> anyhow::Result<()>,
    socket: PathBuf,
    /// Where all the links of its worker are.
    root: PathBuf,
    /// That of each of its links. No other side has ever had it.
    name: String,
}

impl Side {
    pub(crate) const MACHINE: u64 = links::MACHINE;

    /// `worker` is a [`Worker`](crate::workspaces::Worker)'s key.
    pub(crate) fn new(
        worker: u64,
        dir: u64,
        socket: PathBuf,
        ask_to_save: fn(UnixStream) -> anyhow::Result<()>,
    ) -> Side {
        let name = format!("{dir}.{:016x}", RandomState::new().hash_one(()));
        Side { dir, ask_to_save, socket, root: format!("{DIR}/{worker:016x}").into(), name }
    }

    fn link(&self, writer: Writer) -> PathBuf {
        self.root.join(format!("{writer}/{}", self.name))
    }

    fn make_link(&self, writer: Writer) -> io::Result<()> {
        let link = self.link(writer);
        let make = || {
            DirBuilder::new().recursive(true).mode(0o700).create(link.parent().expect("it has one"))?;
            fs::hard_link(&self.socket, &link)
        };
        (1..ATTEMPTS).fold(make(), |made, _| made.or_else(|_| make()))
    }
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
    /// How many of those have no change under way.
    idle: usize,
    /// How many changes have ended.
    ended: u64,
    /// A write-back has come too late for the mount's last save.
    has_refused_stores: bool,
}

#[derive(Default)]
struct Changes {
    under_way: u32,
    /// The count of all changes, as of this writer's last.
    last_ended: u64,
}

/// A change that is under way. So is an open file that may get stores through a mapping.
pub(crate) struct Change<'a>(&'a Writers, Writer);

impl Drop for Change<'_> {
    fn drop(&mut self) {
        let State { linked, idle, ended, .. } = &mut *self.0.state.lock();
        *ended += 1;
        let changes = linked.get_mut(&self.1).expect("its link stays");
        *changes = Changes { under_way: changes.under_way - 1, last_ended: *ended };
        *idle += usize::from(changes.under_way == 0);
    }
}

/// A point in the order in which one mount's changes end.
#[derive(Clone, Copy, Default)]
pub(crate) struct Moment(u64);

impl Writers {
    /// Call before the first change. A machine's mount takes over the links of earlier mounts in its place, as it does their loss.
    pub(crate) fn become_side(&self, side: Side) -> io::Result<()> {
        let side = self.side.get_or_init(|| side);
        if side.dir == Side::MACHINE {
            for link in Link::all(&side.root, None)?.into_iter().filter(|it| it.dir == side.dir) {
                self.link(link.writer, usize::MAX)?;
                links::remove(&link.path);
            }
        }
        Ok(())
    }

    pub(crate) fn side(&self) -> Option<&Side> {
        self.side.get()
    }

    /// If it fails, the change must be saved before it is answered.
    pub(crate) fn begin_change(&self, writer: Writer) -> io::Result<Option<Change<'_>>> {
        self.link(writer, MAX_WRITERS)
    }

    /// For a file that is opened so that it can be mapped for writing. If it fails, so must that.
    pub(crate) fn begin_stores(&self, writer: Option<Writer>) -> io::Result<Option<Change<'_>>> {
        match writer {
            Some(writer) => self.link(writer, usize::MAX),
            None if self.side().is_none() => Ok(None),
            None => Err(io::Error::other("its job and its session can't be found out")),
        }
    }

    fn link(&self, writer: Writer, most_idle: usize) -> io::Result<Option<Change<'_>>> {
        let Some(side) = self.side() else { return Ok(None) };
        let State { linked, idle, .. } = &mut *self.state.lock();
        match linked.get(&writer) {
            Some(changes) => *idle -= usize::from(changes.under_way == 0),
            None if *idle >= most_idle => return Err(ErrorKind::QuotaExceeded.into()),
            None => side.make_link(writer).map(|()| _ = self.has_some.notify_one())?,
        }
        linked.entry(writer).or_default().under_way += 1;
        Ok(Some(Change(self, writer)))
    }

    /// The other sides that may have unsaved changes by `writer`. One that is not known may be any. A job's may be on any of the machine's mounts.
    /// So may those of a session's `remover`, if that thread runs `mv`.
    pub(crate) fn elsewhere(&self, writer: Option<Writer>, remover: Option<u32>) -> io::Result<Vec<Link>> {
        let Some(side) = self.side() else { return Ok(Vec::new()) };
        let mut links = Link::all(&side.root, writer)?;
        let has_some = links.iter().any(|it| it.dir == side.dir && it.path.ends_with(&side.name));
        links.retain(|it| it.dir != side.dir);
        links.extend(match (writer, remover) {
            (Some(Writer::Job(_)), _) => Link::beside(&side.root, || writer, has_some)?,
            (_, Some(thread)) => Link::beside(&side.root, || Writer::move_by(thread), has_some)?,
            _ => Vec::new(),
        });
        Ok(links)
    }

    pub(crate) fn now(&self) -> Moment {
        Moment(self.state.lock().ended)
    }

    /// `save` must succeed only if all changes that have ended before its call are saved.
    pub(crate) fn settle<E>(&self, save: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
        let Moment(ended) = self.now();
        save()?;
        let State { linked, idle, .. } = &mut *self.state.lock();
        for (writer, _) in linked.extract_if(|_, it| it.under_way == 0 && it.last_ended <= ended) {
            *idle -= 1;
            links::remove(&self.side.wait().link(writer));
        }
        Ok(())
    }

    /// The same for the end of a job's connection. Once `leave` has succeeded, no file that is still open takes another store.
    pub(crate) fn conclude<E>(&self, leave: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
        leave()?;
        let state = self.state.lock();
        let settled = state.linked.iter().filter(|(_, it)| it.under_way == 0 || !state.has_refused_stores);
        settled.for_each(|(&writer, _)| links::remove(&self.side.wait().link(writer)));
        Ok(())
    }

    pub(crate) fn note_refused_stores(&self) {
        self.state.lock().has_refused_stores = true;
    }

    /// Waits until there is one, but for no longer than `patience`.
    pub(crate) fn await_any(&self, patience: Duration) {
        self.has_some.wait_while_for(&mut self.state.lock(), |it| it.linked.is_empty(), patience);
    }

    pub(crate) fn are_many(&self) -> bool {
        self.state.lock().idle >= MAX_WRITERS / 4
    }

    /// Whether one that has a link has changed nothing since `then`.
    pub(crate) fn is_any_idle_since(&self, then: Moment) -> bool {
        self.state.lock().linked.values().any(|it| it.under_way == 0 && it.last_ended <= then.0)
    }

    /// See [`links::hear`].
    pub(crate) fn hear_of_loss(&self, dir: Option<u64>, process: u32) -> io::Result<bool> {
        self.side().map_or(Ok(false), |side| links::hear(&side.root, dir, process))
    }

    /// It is left to the machine's mount, which sees all of the worker's processes.
    pub(crate) fn sweep(&self) -> io::Result<()> {
        self.side().filter(|it| it.dir == Side::MACHINE).map_or(Ok(()), |side| links::sweep(&side.root))
    }
}

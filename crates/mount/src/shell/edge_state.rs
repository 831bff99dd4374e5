//! What a connection keeps for moves across its edges. The rule is in `edge.rs`.

use std::fs::File;
use std::io::{self, Read};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use deputy_client::{CallId, Handle, WriterId};
use deputy_filesystem::{Errno, Result};
use deputy_kernel_cache::{NodeId, Tid};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tracing::warn;

use super::tasks::SharedWork;
use crate::link;
use crate::visits::Writer;
use crate::visits::links::Link;
use crate::visits::writers::{Change, Writers};

#[derive(Default)]
pub(super) struct Edge {
    pub(super) writers: OnceLock<&'static Writers>,
    /// The open files that may be mapped for writing.
    storers: Mutex<FxHashMap<Handle, (NodeId, Storer)>>,
    /// The files whose locks are held by calls that wait for another side, each with whether that call is a truncation.
    locked: Mutex<FxHashMap<CallId, (Vec<NodeId>, bool)>>,
    /// The sides that are being asked to save, by the inode numbers of their sockets.
    peers: Mutex<FxHashMap<u64, Weak<Peer>>>,
}

/// Whoever has opened a file so that it can be mapped for writing.
pub(super) struct Storer {
    pub(super) writer: Option<WriterId>,
    pub(super) _link: Option<Change<'static>>,
}

/// It gets one request at a time, however many calls wait for it.
pub(super) struct Peer {
    /// It outlasts the link by which it was found.
    socket: File,
    pub(super) saves: Arc<SharedWork<Outcome>>,
    /// Each tells whether it [`is_silent`](Peer::is_silent).
    pub(super) probes: Arc<SharedWork<bool>>,
}

/// What has come of asking a side to save, and why.
#[derive(Clone)]
pub(super) enum Outcome {
    Saved,
    /// It has lost work, or has ended.
    Unsaved(String),
    Unasked(String),
}

impl Peer {
    /// It waits while that side's queue is full.
    pub(super) fn connect(&self) -> io::Result<UnixStream> {
        UnixStream::connect(self.path())
    }

    /// Whether its process is stopped, as far as `patience` shows. One that runs refuses an empty request at once, whatever it waits for.
    pub(super) fn is_silent(&self, patience: Duration) -> bool {
        let answer = link::connect_at_once(&self.path()).and_then(|mut stream| {
            stream.set_read_timeout(Some(patience))?;
            stream.shutdown(Shutdown::Write)?;
            stream.read(&mut [0])
        });
        answer.is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
    }

    fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.socket.as_raw_fd()).into()
    }
}

/// While it lasts, no save waits for a call's locks.
pub(super) struct NotedLocks<'a>(&'a Edge, CallId);

impl Drop for NotedLocks<'_> {
    fn drop(&mut self) {
        self.0.locked.lock().remove(&self.1);
    }
}

impl Edge {
    /// Call before `id` asks another side for anything. So of two calls that ask each other's sides, one at least is not waited for.
    pub(super) fn note_locks(&self, id: CallId, files: Vec<NodeId>, is_truncation: bool) -> NotedLocks<'_> {
        self.locked.lock().insert(id, (files, is_truncation));
        NotedLocks(self, id)
    }

    pub(super) fn opened(&self, handle: Handle, node: NodeId, storer: Option<Storer>) {
        storer.into_iter().for_each(|storer| _ = self.storers.lock().insert(handle, (node, storer)));
    }

    /// Call once its last stores have reached the client core.
    pub(super) fn released(&self, handle: Handle) {
        self.storers.lock().remove(&handle);
    }

    /// Parts `nodes` into those whose locks a save may wait for, and those whose locks it must not. It leaves out the files that are being
    /// truncated, whose pages can't be written back before that has ended.
    pub(super) fn part_by_locks(&self, mut nodes: FxHashSet<NodeId>) -> [FxHashSet<NodeId>; 2] {
        let mut locked = FxHashSet::default();
        for (own, is_truncation) in self.locked.lock().values() {
            locked.extend(own.iter().filter(|it| nodes.remove(it) && !is_truncation));
        }
        [nodes, locked]
    }

    /// The files that `writer` may have mapped for writing. One that is not known may be any.
    pub(super) fn files_of(&self, writer: Option<WriterId>) -> FxHashSet<NodeId> {
        let is_own = |it: &Storer| writer.zip(it.writer).is_none_or(|(ours, its)| ours == its);
        self.storers.lock().values().filter_map(|(node, storer)| is_own(storer).then_some(*node)).collect()
    }

    pub(super) fn links(&self, writer: Option<WriterId>) -> Result<Vec<Link>> {
        self.links_with(writer, None)
    }

    /// The same, and those on the machine's other mounts if the `remover` runs `mv`.
    pub(super) fn links_with(&self, writer: Option<WriterId>, remover: Option<Tid>) -> Result<Vec<Link>> {
        let (writer, remover) = (writer.map(Writer::from), remover.map(|it| it.0));
        let links = self.writers.get().map_or(Ok(Vec::new()), |it| it.elsewhere(writer, remover));
        links
            .inspect_err(|error| warn!(%error, "cannot tell who has work across a job's edge"))
            .or(Err(Errno::IO))
    }

    pub(super) fn peer(&self, link: &Link) -> io::Result<Arc<Peer>> {
        let socket = File::options().read(true).custom_flags(libc::O_PATH).open(&link.path)?;
        let (key, mut peers) = (socket.metadata()?.ino(), self.peers.lock());
        peers.retain(|_, it| it.strong_count() > 0);
        Ok(peers.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let peer = Arc::new(Peer { socket, saves: Arc::default(), probes: Arc::default() });
            peers.insert(key, Arc::downgrade(&peer));
            peer
        }))
    }
}

//! What the kernel has been told, and the events that bear on it.

use deputy_client::{FsError, Handle, PurgeId};
use deputy_proto::probe::Defence;
use deputy_proto::{Ino, Instant, Place};
use rustc_hash::FxHashMap;

use crate::dir_replies::DirReplies;
use crate::inodes::Inodes;
use crate::invalidation::{Invalidation, Queue};
use crate::moves::{Moves, Progress};
use crate::names::Names;
use crate::nodes::{Nodes, Occupants};
use crate::request::{CallKind, Dentry, KERNEL_TTL, NodeId, Request, SLACK, Tid};
use crate::size::Truncate;

/// After any input, and before the next, send an attribute invalidation for each node that
/// [`poll_stale_attributes`](Self::poll_stale_attributes) gives, and have a thread take the
/// [`next_invalidation`](Self::next_invalidation) if there is one.
#[derive(Default)]
pub struct KernelCache {
    pub(crate) inodes: Inodes,
    pub(crate) dir_replies: DirReplies,
    pub(crate) names: Names,
    pub(crate) nodes: Nodes,
    pub(crate) moves: Moves,
    pub(crate) queue: Queue,
    pub(crate) truncates: FxHashMap<Ino, Truncate>,
    /// Each thread's latest reply. A thread waits for each reply, so it has cached all earlier ones.
    pub(crate) last_replies: FxHashMap<Tid, Cacheable>,
    /// What the client core answered up to this time may have been purged since.
    pub(crate) last_purge: Option<Instant>,
    pub(crate) stale_attributes: Vec<NodeId>,
    purges: u64,
    next_sweep: Instant,
}

/// The inodes of which one reply said something that may be cached.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cacheable {
    /// The directory of a dentry.
    pub(crate) parent: Option<Ino>,
    pub(crate) attributes: Option<Ino>,
    pub(crate) until: Instant,
    /// When it was made, until the kernel has taken it.
    pub(crate) unsent: Option<Instant>,
}

impl Cacheable {
    pub(crate) fn inodes(self) -> impl Iterator<Item = Ino> {
        self.parent.into_iter().chain(self.attributes)
    }
}

/// An `rmdir` in progress: the nodes that the kernel may take to be removed by it.
pub struct Rmdir(Vec<NodeId>);

/// A rename in progress.
pub struct Rename {
    pub(crate) from: Dentry,
    pub(crate) to: Dentry,
    pub(crate) source: Occupants,
    /// The directory that it would replace.
    target: Option<NodeId>,
    thread: Tid,
}

impl KernelCache {
    pub fn ino(&self, node: NodeId) -> Ino {
        self.nodes.ino(node)
    }

    pub fn place(&self, dentry: &Dentry) -> Place {
        Place { dir: self.ino(dentry.parent), name: dentry.name.clone() }
    }

    /// How many inodes the kernel has.
    pub fn inodes(&self) -> usize {
        self.inodes.len()
    }

    /// How many purges have begun.
    pub fn purges(&self) -> u64 {
        self.purges
    }

    /// Whether the kernel must be kept from using the dentries under `node`.
    pub fn has_stale_names(&self, now: Instant, node: NodeId) -> bool {
        let dir = self.ino(node);
        let is_late = |reply: &Cacheable| {
            reply.parent == Some(dir) && reply.unsent.is_some_and(|made| now.since(made) > SLACK)
        };
        self.nodes.is_stale(node, now)
            || self.names.may_be_stale(dir, now)
            || self.last_replies.values().any(is_late)
    }

    /// The client core has ended a call, which was about `node` if that may be a directory. To be told before the kernel is.
    pub fn call_ended(
        &mut self,
        now: Instant,
        request: Request,
        node: Option<NodeId>,
        kind: CallKind,
        error: Option<FsError>,
    ) {
        let progress = match kind {
            _ if error == Some(FsError::Stale) => Progress::Stale,
            CallKind::PathWalk => Progress::Walking,
            CallKind::Change | CallKind::Other => Progress::Arrived,
        };
        self.moves.call_ended(&mut self.nodes, request, node, progress);
        if let Some(node) = node.filter(|_| kind == CallKind::Change) {
            self.changed_through(now, node, request.thread);
        }
    }

    /// Keeps a change through one node of a directory from being hidden by another thread's reply, or by the caches of its other nodes.
    fn changed_through(&mut self, now: Instant, node: NodeId, thread: Tid) {
        if self.dir_replies.changed(now, self.ino(node), thread) {
            self.stale_attributes.push(node);
        }
        self.invalidate_aliases(now, node);
    }

    fn invalidate_aliases(&mut self, now: Instant, node: NodeId) {
        if !self.nodes.has_aliases() || !Defence::InvalidateAliases.is_on() {
            return;
        }
        let Some((ino, stale)) = self.nodes.changed_through(node, now) else { return };
        // Like a purge, it may overtake a reply.
        (self.last_purge, self.purges) = (Some(now), self.purges + 1);
        if !stale.is_empty() {
            self.stale_attributes.extend(stale);
            self.queue.push(ino, None);
        }
    }

    pub fn begin_rmdir(&self, dentry: &Dentry) -> Rmdir {
        Rmdir(self.nodes.occupants(dentry).nodes)
    }

    /// To be told before the kernel is.
    pub fn rmdir_succeeded(&mut self, now: Instant, rmdir: Rmdir) {
        for node in rmdir.0 {
            self.invalidate_aliases(now, node);
            self.nodes.retire(node);
        }
    }

    /// Refuses a rename whose two lookups may have found one directory, through two nodes. After a success the kernel
    /// would take that directory for removed.
    pub fn begin_rename(
        &mut self,
        now: Instant,
        request: Request,
        from: Dentry,
        to: Dentry,
    ) -> Result<Rename, FsError> {
        let source = self.nodes.occupants(&from);
        // The kernel always looks a rename's target up, and last.
        let target = self.moves.last_found(request.thread).filter(|&node| self.nodes.may_be_at(node, &to));
        let refusal = target.and_then(|target| match source.latest {
            // With its lookups done again, it sees that there is nothing to do.
            _ if self.place(&from) == self.place(&to) => Some(FsError::Stale),
            Some(moved) if moved != self.ino(target) => None,
            // The source has been seen gone since it was looked up.
            _ => Some(FsError::NotFound),
        });
        if let Some(error) = refusal {
            self.call_ended(now, request, None, CallKind::Other, refusal);
            return Err(error);
        }
        self.moves.begin_rename(&from, &to);
        self.nodes.cached_until(to.parent, now + KERNEL_TTL);
        self.names.begin_rename(self.ino(to.parent), to.name.clone());
        Ok(Rename { from, to, source, target, thread: request.thread })
    }

    /// To be told before the kernel is. A rename that has succeeded comes back, for [`Reply::renamed`](crate::Reply::renamed).
    pub fn end_rename(&mut self, now: Instant, rename: Rename, has_succeeded: bool) -> Option<Rename> {
        for &node in rename.source.nodes.iter().chain(&rename.target).chain([&rename.to.parent]) {
            self.changed_through(now, node, rename.thread);
        }
        if !has_succeeded {
            self.unlist(&rename);
            return None;
        }
        rename.target.into_iter().for_each(|node| self.nodes.retire(node));
        Some(rename)
    }

    pub(crate) fn unlist(&mut self, Rename { from, to, .. }: &Rename) {
        self.moves.end_rename(from, to);
        self.names.end_rename(self.ino(to.parent), &to.name);
    }

    /// A read, or the getattr before one, has come through `handle`, so its `open` has finished dropping pages.
    pub fn handle_used(&mut self, ino: Ino, handle: Handle) {
        self.inodes.read_through(ino, handle);
    }

    /// Undoes [`Reply::open_reader`](crate::Reply::open_reader).
    pub fn close_reader(&mut self, ino: Ino, handle: Handle) {
        self.inodes.close_reader(ino, handle);
    }

    /// The kernel copied the bytes into its pages before it sent the write, and does not take them out again.
    pub fn write_failed(&mut self, ino: Ino) {
        if Defence::DistrustFailedWrites.is_on() {
            self.inodes.spoil_pages(ino);
        }
    }

    /// `FUSE_FORGET`. Returns the inode, if those were the kernel's last references to it.
    pub fn forget(&mut self, node: NodeId, lookups: u64) -> Option<Ino> {
        let ino = self.ino(node);
        self.nodes.forget(node, lookups);
        self.inodes.forget(ino, lookups).then_some(ino)
    }

    /// A session has been evicted. All timeouts ran out with its lease, so only open files need care.
    pub fn evicted(&mut self) {
        if Defence::AskAfterEviction.is_on() {
            self.inodes.evicted();
        }
    }

    /// The client core is about to give up a right on `ino`.
    pub fn purge(&mut self, now: Instant, id: PurgeId, ino: Ino) {
        (self.last_purge, self.purges) = (Some(now), self.purges + 1);
        self.queue.push(ino, Some(id));
    }

    pub fn poll_stale_attributes(&mut self) -> Option<NodeId> {
        self.stale_attributes.pop()
    }

    pub fn has_invalidation(&self) -> bool {
        self.queue.has_ready()
    }

    pub fn next_invalidation(&mut self, now: Instant) -> Option<Invalidation> {
        let (ino, purges) = self.queue.start()?;
        let is_recipient =
            |reply: &Cacheable| reply.inodes().any(|of| of == ino) && Defence::AwaitRecipients.is_on();
        let recipients = self.last_replies.iter().filter(|(_, reply)| is_recipient(reply));
        Some(Invalidation {
            ino,
            recipients: recipients.map(|(&thread, _)| thread).collect(),
            purges,
            nodes: self.nodes.begin_invalidation(ino),
            names: self.names.take(ino, now),
            to_drop: self.inodes.begin_invalidation(now, ino),
        })
    }

    pub fn invalidated(&mut self, now: Instant, done: Invalidation) {
        done.nodes.iter().for_each(|&(node, until)| self.nodes.end_invalidation(node, until));
        self.inodes.end_invalidation(now, done.ino, done.to_drop);
        self.queue.finish(done.ino);
    }

    /// Now and then, drops the notes of whatever has timed out.
    pub(crate) fn sweep(&mut self, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + KERNEL_TTL;
            self.names.sweep(now);
            self.inodes.sweep(now);
            self.moves.sweep(now);
            self.dir_replies.sweep(now);
            self.sweep_truncates(now);
            self.last_replies.retain(|_, reply| reply.until > now || reply.unsent.is_some());
        }
    }
}

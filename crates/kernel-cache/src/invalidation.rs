//! Making the kernel forget one inode's attributes and dentries.
//!
//! Expiring a dentry takes its directory's lock, which a program may hold while it waits for the mount. So nothing may
//! depend on an invalidation alone: whatever waits for one also ends when the timeouts have run out.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use deputy_client::PurgeId;
use deputy_proto::probe::Defence;
use deputy_proto::{Ino, Instant, Name};
use rustc_hash::FxHashMap;

use crate::recipients::{Recipient, Serial};
use crate::request::NodeId;

/// One job, to be done in this order: wait for the `recipients`, withdraw the timeouts of the
/// `trusted` nodes, expire the [`entries`](Self::entries), tell the client core that the `purges`
/// are done, and hand it back to [`invalidated`](crate::KernelCache::invalidated).
#[derive(Debug)]
pub struct Invalidation {
    pub ino: Ino,
    /// Filing their replies would undo it.
    pub recipients: Vec<Recipient>,
    pub purges: Vec<PurgeId>,
    /// The nodes whose attributes may have a timeout, if a right is to go.
    pub trusted: Vec<NodeId>,
    /// Each node of the inode, and until when the kernel could use what it had been told of it.
    pub(crate) nodes: Vec<(NodeId, Instant)>,
    pub(crate) names: Vec<Name>,
    pub(crate) serial: Serial,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notification<'a> {
    /// `FUSE_NOTIFY_INVAL_ENTRY` with `FUSE_EXPIRE_ONLY`: removing a dentry would detach whatever is mounted on it.
    ExpireEntry(NodeId, &'a Name),
    /// `FUSE_NOTIFY_INVAL_INODE` for no range. It never blocks.
    Attributes(NodeId),
    /// The same for the whole file. It waits for pages that are being read.
    AttributesAndPages(NodeId),
}

impl Invalidation {
    pub fn entries(&self) -> impl Iterator<Item = Notification<'_>> {
        let nodes = self.nodes.iter().filter(|_| Defence::InvalidateNames.is_on());
        nodes.flat_map(|&(node, _)| self.names.iter().map(move |name| Notification::ExpireEntry(node, name)))
    }
}

/// Invalidations of one inode run one after another, so no purge is reported done while an earlier one is blocked.
#[derive(Default)]
pub(crate) struct Queue {
    /// For each inode that is ready or running: the purges that its next invalidation completes, if it needs one.
    jobs: FxHashMap<Ino, Option<Vec<PurgeId>>>,
    ready: VecDeque<Ino>,
}

impl Queue {
    pub(crate) fn push(&mut self, ino: Ino, purge: Option<PurgeId>) {
        let job = self.jobs.entry(ino).or_insert_with(|| {
            self.ready.push_back(ino);
            None
        });
        job.get_or_insert_default().extend(purge);
    }

    pub(crate) fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub(crate) fn start(&mut self) -> Option<(Ino, Vec<PurgeId>)> {
        let ino = self.ready.pop_front()?;
        Some((ino, self.jobs.get_mut(&ino)?.take()?))
    }

    pub(crate) fn finish(&mut self, ino: Ino) {
        match self.jobs.entry(ino) {
            Entry::Occupied(job) if job.get().is_none() => drop(job.remove()),
            _ => self.ready.push_back(ino),
        }
    }
}

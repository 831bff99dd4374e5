//! Making the kernel forget one inode's dentries, attributes and pages.
//!
//! Invalidating a dentry takes its directory's lock, which a program may hold while it waits for the mount. So no
//! request may wait for an invalidation, and each runs on a thread of its own.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use deputy_client::PurgeId;
use deputy_proto::probe::Defence;
use deputy_proto::{Ino, Instant, Name};
use rustc_hash::FxHashMap;

use crate::inodes::ToDrop;
use crate::request::{NodeId, Tid};

/// One job, to be done in this order: wait for the `recipients`, send the [`notifications`](Self::notifications),
/// tell the client core that the `purges` are done, and hand it back to [`invalidated`](crate::KernelCache::invalidated).
#[derive(Debug)]
pub struct Invalidation {
    pub ino: Ino,
    /// Threads that have been sent a reply about the inode, and may not have put it into the kernel's cache yet.
    pub recipients: Vec<Tid>,
    pub purges: Vec<PurgeId>,
    /// Each node of the inode, and until when the kernel could use what it had been told of it.
    pub(crate) nodes: Vec<(NodeId, Instant)>,
    pub(crate) names: Vec<Name>,
    pub(crate) to_drop: ToDrop,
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
    pub fn notifications(&mut self) -> impl Iterator<Item = Notification<'_>> {
        self.names.sort_unstable();
        self.names.dedup();
        let Invalidation { nodes, names, to_drop, .. } = &*self;
        let inodes =
            nodes.iter().filter(|_| Defence::InvalidateInodes.is_on()).filter_map(|&(node, _)| match to_drop
                .pages
            {
                Some(_) => Some(Notification::AttributesAndPages(node)),
                None => to_drop.attributes.then_some(Notification::Attributes(node)),
            });
        let nodes = nodes.iter().filter(|_| Defence::InvalidateNames.is_on());
        // The dentries come last. They can block until the attributes have changed, and it is too late to touch those.
        inodes.chain(
            nodes.flat_map(|&(node, _)| names.iter().map(move |name| Notification::ExpireEntry(node, name))),
        )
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

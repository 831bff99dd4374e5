//! Choosing the timeouts of one reply, and noting what it tells the kernel.

use std::time::Duration;

use deputy_client::{Found, Handle, Stat};
use deputy_proto::probe::Defence;
use deputy_proto::{Instant, Kind};

use crate::cache::{Cacheable, KernelCache, Rename};
use crate::inodes::Caching;
use crate::request::{Dentry, KERNEL_TTL, NodeId, Request, SLACK, Tid};
use crate::size::Truncate;

/// A reply in the making. Call the methods for what it says, then [`finish`](Self::finish) and send it.
#[must_use]
pub struct Reply<'a> {
    cache: &'a mut KernelCache,
    request: Request,
    now: Instant,
    may_be_cached: bool,
    cacheable: Cacheable,
}

/// A reply on its way to the kernel, for [`KernelCache::sent`].
#[must_use]
pub struct Sending {
    thread: Tid,
    made: Instant,
    cacheable: Cacheable,
}

/// FUSE's reply to a lookup, or to a call that makes a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub node: NodeId,
    pub entry_timeout: Duration,
    pub attr_timeout: Duration,
}

/// The reply to the getattr that the kernel sends before a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BeforeRead {
    pub attr_timeout: Duration,
    /// The reply must show an mtime that the kernel has not seen, on which it drops its pages. The true one may not
    /// do, since a writer can set it back. No program sees this one: it has no timeout, so `stat` asks again.
    pub must_alter_mtime: bool,
}

impl KernelCache {
    pub fn reply(&mut self, now: Instant, request: Request) -> Reply<'_> {
        self.sweep(now);
        let is_overtaken = self.last_purge >= Some(request.began) && Defence::NoTimeoutAfterPurge.is_on();
        // An invalidation could not wait for a thread that we can't see.
        let may_be_cached = !is_overtaken && request.thread.is_visible();
        Reply { cache: self, request, now, may_be_cached, cacheable: Cacheable::default() }
    }

    /// When the reply was made that `thread` has yet to be sent.
    pub fn unsent_reply(&self, thread: Tid) -> Option<Instant> {
        self.last_replies.get(&thread)?.unsent
    }

    /// `now` must be read after the kernel has taken the reply.
    pub fn sent(&mut self, now: Instant, Sending { thread, made, cacheable }: Sending) {
        if let Some(last) = self.last_replies.get_mut(&thread).filter(|last| last.unsent == Some(made)) {
            (last.until, last.unsent) = (now + KERNEL_TTL, None);
        }
        if now.since(made) > SLACK && Defence::RetractLateReplies.is_on() {
            // Invalidating a dentry here could deadlock. But a dentry is useless without its directory's attributes.
            cacheable.parent.into_iter().for_each(|dir| self.names.mark_stale(dir, now + KERNEL_TTL));
            self.stale_attributes.extend(cacheable.inodes().flat_map(|ino| self.nodes.of(ino)));
            // That misses an inode which the kernel has yet to make, and a reply which it never discards.
            if let Some(ino) = cacheable.attributes {
                self.inodes.replied_late(now, ino);
                self.queue.push(ino, None);
            }
        }
    }
}

impl Reply<'_> {
    /// Whether a lookup under `parent` must be put to the client core again, because this mount has since renamed a
    /// directory into or out of it. The kernel revalidates a dentry without a lock, so that can happen, and the old
    /// answer would have us note the directory in the place that it has left.
    pub fn must_look_again(&self, parent: NodeId) -> bool {
        self.cache.nodes.has_rename_since(parent, self.request.began) && Defence::LookAgainAfterRename.is_on()
    }

    pub fn entry(&mut self, dentry: Dentry, found: &Found) -> Entry {
        let (KernelCache { inodes, nodes, moves, .. }, stat) = (&mut *self.cache, &found.stat);
        inodes.looked_up(stat.ino);
        let dir = (stat.attr.kind == Kind::Dir).then(|| moves.choose(nodes, self.request, stat.ino, &dentry));
        nodes.looked_up(&dentry, dir);
        moves.looked_up(self.request, dir);
        let node = dir.unwrap_or(NodeId::of(stat.ino));
        Entry {
            node,
            attr_timeout: self.attributes(node, stat),
            entry_timeout: self.dentry(dentry, found.ttl),
        }
    }

    /// `ttl` is the client core's.
    pub fn negative_entry(&mut self, dentry: Dentry, ttl: Duration) -> Duration {
        self.cache.nodes.looked_up(&dentry, None);
        self.cache.moves.looked_up(self.request, None);
        self.dentry(dentry, ttl)
    }

    /// The kernel will move the dentry, and its timeout with it, whatever the reply says.
    pub fn renamed(&mut self, rename: Rename) {
        self.cache.unlist(&rename);
        self.cache.nodes.renamed(&rename.source, &rename.from, &rename.to, self.now);
        if Defence::ListRenamedNames.is_on() {
            self.list(rename.to);
        }
    }

    /// `None` if the reply must wait while the node [has stale names](KernelCache::has_stale_names), and be made anew.
    /// The kernel uses no dentry before it has checked the permissions of its directory.
    pub fn getattr(&mut self, node: NodeId, stat: &Stat) -> Option<Duration> {
        let must_wait =
            self.cache.has_stale_names(self.now, node) && Defence::HoldGetattrOverStaleNames.is_on();
        (!must_wait).then(|| self.attributes(node, stat))
    }

    /// The read may be served from cached pages. If a refresh was not possible, this is the last chance to have them dropped.
    pub fn getattr_before_read(&mut self, stat: &Stat) -> BeforeRead {
        let attr_timeout = self.attributes(NodeId::of(stat.ino), stat);
        let must_alter_mtime = self.cache.inodes.has_stale_pages(stat.ino) && Defence::AlterMtime.is_on();
        BeforeRead { attr_timeout, must_alter_mtime }
    }

    /// The kernel takes these attributes whatever has come between. Returns their timeout, or `None` if the reply must
    /// wait while the file's size [is being raised](KernelCache::is_being_raised).
    pub fn setattr(&mut self, node: NodeId, stat: &Stat, is_truncate: bool) -> Option<Duration> {
        if is_truncate && self.cache.is_being_raised(stat.ino) {
            return None;
        }
        if Defence::DistrustPagesAfterSetattr.is_on() {
            self.cache.inodes.distrust_written_pages(stat.ino);
        }
        let had_true_size = self.cache.inodes.has_true_size(stat);
        let timeout = self.attributes(node, stat);
        self.cache.inodes.attributes_set(stat.ino, is_truncate);
        if is_truncate && had_true_size {
            self.cache.truncates.remove(&stat.ino);
        } else if is_truncate {
            self.cache.truncates.insert(stat.ino, Truncate::Answered(self.request.thread, self.now));
        }
        Some(timeout)
    }

    /// For any other reply with attributes. Returns their timeout.
    pub fn attributes(&mut self, node: NodeId, stat: &Stat) -> Duration {
        let (KernelCache { inodes, names, nodes, dir_replies, .. }, now) = (&mut *self.cache, self.now);
        let is_dir = stat.attr.kind == Kind::Dir;
        let is_withheld = names.may_be_stale(stat.ino, now)
            || inodes.may_discard(stat.ino, self.request.began)
            || is_dir && !nodes.describe(node, now, now + KERNEL_TTL)
            || is_dir && dir_replies.has_changed_since(stat.ino, self.request.began);
        let timeout = if is_withheld { Duration::ZERO } else { self.timeout(stat.ttl) };
        if !timeout.is_zero() {
            self.cacheable.attributes = Some(stat.ino);
            if is_dir {
                self.cache.nodes.cached_until(node, now + KERNEL_TTL);
                self.cache.dir_replies.sent(now, stat.ino, self.request.thread);
            }
        }
        match self.cache.inodes.describe(now, stat, timeout) {
            Caching::Allowed => return timeout,
            Caching::Refused => {}
            Caching::NeedsInvalidation => self.cache.queue.push(stat.ino, None),
        }
        Duration::ZERO
    }

    /// A descriptor that can read has been opened. Returns whether the kernel may keep the pages that it has.
    pub fn open_reader(&mut self, stat: &Stat, handle: Handle) -> bool {
        self.cache.inodes.open_reader(stat, handle) || !Defence::DropPagesAtOpen.is_on()
    }

    pub fn finish(self) -> Sending {
        let cacheable = Cacheable { until: self.now + KERNEL_TTL, unsent: Some(self.now), ..self.cacheable };
        self.cache.last_replies.insert(self.request.thread, cacheable);
        Sending { thread: self.request.thread, made: self.now, cacheable }
    }

    fn dentry(&mut self, dentry: Dentry, ttl: Duration) -> Duration {
        let may_cache = self.cache.nodes.may_cache(dentry.parent, self.now);
        let timeout = if may_cache { self.timeout(ttl) } else { Duration::ZERO };
        if !timeout.is_zero() {
            self.list(dentry);
        }
        timeout
    }

    fn list(&mut self, dentry: Dentry) {
        let (dir, until) = (self.cache.ino(dentry.parent), self.now + KERNEL_TTL);
        self.cache.nodes.cached_until(dentry.parent, until);
        self.cache.names.add(dir, dentry.name, until);
        self.cacheable.parent = Some(dir);
    }

    /// What is left of the client core's `ttl`, which may have begun as early as the request did.
    fn timeout(&self, ttl: Duration) -> Duration {
        let spent = self.now.since(self.request.began) + SLACK;
        let spent = if Defence::ShortenTimeouts.is_on() { spent } else { Duration::ZERO };
        if self.may_be_cached { ttl.min(KERNEL_TTL).saturating_sub(spent) } else { Duration::ZERO }
    }
}

//! What the kernel may cache, and for how long.
//!
//! Attributes and names go to the kernel with a time to live, and each node remembers when the last of those
//! expires. No TTL outlasts the lease. A right is released only once all that the kernel was told under it has
//! expired or been *purged*.

use std::time::Duration;

use deputy_proto::{Ino, Instant, Kind, Mode, Place};

use super::Cache;
use super::node::Node;
use crate::api::{Event, PurgeId, Stat};
use crate::runtime::Runtime;

/// The kernel starts counting a little after the core does, and in coarse steps.
const MARGIN: Duration = Duration::from_millis(100);
/// What a directory that has only just been fetched gets.
const MIN_DIR_TTL: Duration = Duration::from_millis(10);

impl Cache {
    pub(crate) fn has_kernel(&self) -> bool {
        self.kernel_ttl.is_some()
    }

    /// The attributes of a node that is held whole. Their TTL ends before the time that `limit` gives.
    pub(crate) fn stat_for_kernel(
        &mut self,
        ino: Ino,
        now: Instant,
        limit: impl FnOnce(&Node) -> Instant,
    ) -> Stat {
        let max_ttl = self.kernel_ttl;
        let node = self.node_mut(ino);
        let ttl = ttl(node, max_ttl, now, limit);
        if !ttl.is_zero() {
            node.kernel_expiry = node.kernel_expiry.max(now + ttl + MARGIN);
        }
        Stat {
            ino,
            attr: node.attr,
            holes: node.holes(),
            acl: node.xattrs.acl_digest(),
            ttl,
            version: node.version,
        }
    }

    /// The TTL of a held name, which points to an inode of kind `found` or to nothing.
    pub(crate) fn name_ttl_for_kernel(
        &mut self,
        place: &Place,
        found: Option<Kind>,
        now: Instant,
        limit: impl FnOnce(&Node) -> Instant,
    ) -> Duration {
        let max_ttl @ Some(_) = self.kernel_ttl else { return Duration::ZERO };
        let node = self.node_mut(place.dir);
        let (ttl, is_split) = (ttl(node, max_ttl, now, limit), node.whole.is_none());
        if ttl.is_zero() || is_split && node.dir().is_some_and(|dir| now < dir.uncached_until) {
            return Duration::ZERO;
        }
        let expiry = now + ttl + MARGIN;
        if is_split && let Some(right) = node.dir_mut().and_then(|dir| dir.right_on_mut(&place.name)) {
            // A single name that is held for writing will soon go back, and should need no purge then.
            if right.mode == Mode::Write && right.range.is_for_one_name() && found != Some(Kind::Dir) {
                return Duration::ZERO;
            }
            right.kernel_expiry = right.kernel_expiry.max(expiry);
        }
        node.kernel_expiry = node.kernel_expiry.max(expiry);
        ttl
    }

    /// In a rename the kernel moves its dentry, and the rest of its TTL with it.
    pub(crate) fn carry_ttl(&mut self, rt: &mut Runtime, from: &Place, to: &Place) {
        let now = rt.now();
        let Some(expiry) = self.get(from.dir).map(Node::kernel_expiry).filter(|&expiry| expiry > now) else {
            return;
        };
        let Some(node) = self.get_mut(to.dir) else { return };
        node.kernel_expiry = node.kernel_expiry.max(expiry);
        if let Some(right) = node.dir_mut().and_then(|dir| dir.right_on_mut(&to.name)) {
            right.kernel_expiry = right.kernel_expiry.max(expiry);
        }
        if node.is_purging {
            // The purge may have missed this name, so the recall must start another. And the next rename must not
            // bring a fresh TTL.
            self.purges.remove(&to.dir);
            self.note_contended(from.dir, now);
            rt.set_timer(now);
        }
    }

    /// Another client has taken a name in the directory.
    pub(crate) fn note_fight(&mut self, dir: Ino, now: Instant) {
        self.dir_mut(dir).into_iter().for_each(|dir| dir.note_fight(now));
    }

    /// Shortens the directory's TTLs for a while.
    pub(crate) fn note_contended(&mut self, dir: Ino, now: Instant) {
        if let Some(dir) = self.dir_mut(dir) {
            dir.uncontended_since = now;
        }
    }

    /// Asks the kernel to drop what it has of `ino`, and gives it nothing more to cache until `end_purge`.
    pub(crate) fn begin_purge(&mut self, rt: &mut Runtime, ino: Ino) {
        self.node_mut(ino).is_purging = true;
        self.purges.entry(ino).or_insert_with(|| {
            self.last_purge += 1;
            let id = PurgeId { ino, serial: self.last_purge };
            rt.emit(Event::Purge { id, ino });
            id
        });
    }

    pub(crate) fn on_barred(&mut self, id: PurgeId) {
        self.dir_mut(id.ino).into_iter().for_each(|dir| dir.barred_by = Some(id));
    }

    /// Whether rights on `ino` may go before the purge that is in progress has ended.
    pub(crate) fn is_barred(&self, ino: Ino) -> bool {
        self.purges.get(&ino).is_some_and(|&id| self[ino].dir().is_some_and(|dir| dir.barred_by == Some(id)))
    }

    /// Returns false if the purge no longer covers all that the kernel has been told.
    pub(crate) fn on_purged(&mut self, id: PurgeId) -> bool {
        if self.purges.get(&id.ino) != Some(&id) {
            return false;
        }
        self.purges.remove(&id.ino);
        let node = self.node_mut(id.ino);
        node.kernel_expiry = Instant::default();
        for right in node.dir_mut().into_iter().flat_map(|dir| &mut dir.name_rights) {
            right.kernel_expiry = Instant::default();
        }
        true
    }

    /// The kernel has no such inode any more. If it has no name either, no reply can be about to give it one.
    pub(crate) fn on_forgotten(&mut self, ino: Ino) {
        if self.is_orphan(ino) {
            self.node_mut(ino).kernel_expiry = Instant::default();
        }
    }

    pub(crate) fn has_purges_in_progress(&self) -> bool {
        !self.purges.is_empty()
    }

    /// Lets the kernel cache `ino` again, now that a recall has been acknowledged.
    pub(crate) fn end_purge(&mut self, ino: Ino, now: Instant) {
        self.purges.remove(&ino);
        if self.get_mut(ino).is_some_and(|node| std::mem::take(&mut node.is_purging)) {
            self.note_contended(ino, now);
        }
    }
}

/// A right on `ino` is going, under which the kernel could cache until `expiry`.
pub(super) fn note_released(rt: &mut Runtime, ino: Ino, expiry: Instant) {
    if expiry != Instant::default() {
        rt.emit(Event::Released { ino });
    }
}

fn ttl(node: &Node, max: Option<Duration>, now: Instant, limit: impl FnOnce(&Node) -> Instant) -> Duration {
    let Some(max) = max.filter(|_| !node.is_purging) else { return Duration::ZERO };
    let ttl = node.dir().map_or(max, |dir| {
        // A purge of names can block in the kernel, and then a recall waits for them to expire. The longer a
        // directory has gone without contention, the less likely that is.
        let ttl = (now.since(dir.uncontended_since) / 2).max(MIN_DIR_TTL);
        // Without the right to write, any change here must first wait for a grant, and blocks purges meanwhile.
        // That could add to another client's wait for an eviction.
        ttl.min(if node.holds(Mode::Write) { max } else { max * 3 / 5 })
    });
    ttl.min(limit(node).since(now + MARGIN))
}

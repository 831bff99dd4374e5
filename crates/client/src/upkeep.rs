//! Giving back, unasked, what is no longer used. It keeps the cache bounded, and lets a directory that
//! was shared for a while be granted whole again.

use std::time::Duration;

use deputy_proto::probe;
use deputy_proto::{Ino, Instant};

use crate::Client;
use crate::dir::Part;

const UPKEEP_INTERVAL: Duration = Duration::from_millis(250);
/// A right on names goes back after this long unused.
const PART_IDLE: Duration = Duration::from_secs(2);
/// A prefix that is still in use in other directories stays this long. Nobody else wants it.
const PREFIX_IDLE: Duration = Duration::from_secs(20);
/// An inode without a name goes back after this long, when the front cache should have forgotten it.
const ORPHAN_IDLE: Duration = Duration::from_secs(10);
/// With more parts than this in one directory, the older half goes back at once.
const MANY_PARTS: usize = 32;

impl Client {
    pub(crate) fn keep_house(&mut self) {
        let now = self.now.instant;
        if self.is_closing || self.sessions.iter().all(|session| session.id.is_none()) {
            return;
        }
        if now >= self.upkeep_at {
            self.upkeep_at = now + UPKEEP_INTERVAL;
            self.habits.forget_unused(now);
            let is_due = |(&dir, due): (&Ino, &mut Instant)| {
                (*due <= now).then(|| {
                    *due = now + PART_IDLE / 2;
                    dir
                })
            };
            for dir in self.split_dirs.iter_mut().filter_map(is_due).collect::<Vec<_>>() {
                self.release_idle_parts(dir);
            }
            let is_stale =
                |ino: &Ino| now.since(self.nodes[ino].used_at) >= ORPHAN_IDLE && self.may_release(*ino);
            for ino in self.orphans.iter().copied().filter(is_stale).collect::<Vec<_>>() {
                self.drop_orphan(ino);
            }
            if self.cached_at_most > self.config.cache_items {
                self.shrink_cache();
            }
        }
        self.wake_at(self.upkeep_at);
    }

    /// Whether no call is at work on `ino`.
    fn is_unwanted(&self, ino: Ino) -> bool {
        let wants = |op: &crate::waiting::Op| op.cx.claims.contains(&ino) || op.cx.lacks == Some(ino);
        !self.in_txn.contains(&ino) && !self.waiting.iter().any(wants)
    }

    fn may_release(&self, ino: Ino) -> bool {
        let node = &self.nodes[&ino];
        node.exposed_until <= self.now.instant
            && self.session(node.home).stream.is_ready(node.dirty)
            && !self.handles.is_open(ino)
            && self.is_unwanted(ino)
    }

    fn release_idle_parts(&mut self, ino: Ino) {
        let now = self.now.instant;
        let node = &self.nodes[&ino];
        let (shard, parts) = (node.home, node.dir().map_or(&[][..], |dir| &dir.parts));
        let is_in_use = |part: &Part| {
            let elsewhere =
                || self.habits.last_use(&part.range).filter(|_| now.since(part.used_at) < PREFIX_IDLE);
            part.exposed_until > now
                || !self.session(shard).stream.is_ready(part.dirty)
                || now.since(part.used_at) < PART_IDLE
                || elsewhere().is_some_and(|at| now.since(at) < PART_IDLE)
        };
        let idle: Vec<bool> = parts.iter().map(|part| !is_in_use(part)).collect();
        if parts.is_empty() {
            self.split_dirs.remove(&ino);
        } else if node.whole.is_none() && !idle.contains(&false) {
            if self.may_release(ino) {
                self.release(ino);
            }
        } else if !self.in_txn.contains(&ino) {
            let mut idle = idle.into_iter();
            self.release_parts(ino, |_| idle.next() == Some(true));
        }
        self.freeze_if_full(shard);
    }

    /// Keeps a client that takes one name after another from piling them up. Call when it has a new one.
    pub(crate) fn shed_parts(&mut self, ino: Ino) {
        let now = self.now.instant;
        let Some((shard, dir)) = self.nodes.get(&ino).and_then(|node| Some((node.home, node.dir()?))) else {
            return;
        };
        if dir.parts.len() > MANY_PARTS && !self.in_txn.contains(&ino) {
            let mut used: Vec<Instant> = dir.parts.iter().map(|part| part.used_at).collect();
            let (_, &mut median, _) = used.select_nth_unstable(MANY_PARTS / 2);
            self.release_parts(ino, |part| {
                part.used_at < median && part.exposed_until <= now && part.range.is_single()
            });
            self.freeze_if_full(shard);
        }
    }

    /// Releases the least recently used nodes, until there is room for a while.
    fn shrink_cache(&mut self) {
        let mut total: usize = self.nodes.values().map(|node| node.weight()).sum();
        let target = self.config.cache_items - self.config.cache_items / 8;
        if total > target {
            probe::reached("shrank the cache");
            let mut by_age: Vec<(Instant, Ino)> =
                self.nodes.iter().map(|(&ino, node)| (node.used_at, ino)).collect();
            by_age.sort_unstable();
            for (_, ino) in by_age {
                if total > target && self.may_release(ino) {
                    let (shard, weight) = (self.nodes[&ino].home, self.nodes[&ino].weight());
                    total -= weight;
                    self.release(ino);
                    self.freeze_if_full(shard);
                }
            }
        }
        self.cached_at_most = total;
        self.nodes.shrink_to(2 * self.nodes.len());
    }
}

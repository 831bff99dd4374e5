//! What the cache in front of the core has been told, and for how long it may believe it.
//!
//! No answer outlives the lease, and no right goes back while an answer under it may still be believed.

use std::time::Duration;

use deputy_proto::{Ino, Instant, Kind, Mode, Place};

use crate::node::Node;
use crate::waiting::Op;
use crate::{Client, Event, Now, PurgeId, Stat};

/// The front cache starts counting a little after the core does, and in coarse steps.
const MARGIN: Duration = Duration::from_millis(100);
/// What a directory that has only just been fetched gets.
const MIN_DIR_TTL: Duration = Duration::from_millis(10);
const PURGE_BATCHING: Duration = Duration::from_millis(2);

impl Client {
    /// The front cache has dropped everything that the purge covered.
    pub fn on_purged(&mut self, now: Now, id: PurgeId) {
        self.now = now;
        if self.purges.get(&id.ino) != Some(&id) {
            return;
        }
        self.purges.remove(&id.ino);
        let node = self.node_mut(id.ino);
        node.exposed_until = Instant::default();
        for part in node.dir_mut().into_iter().flat_map(|dir| &mut dir.parts) {
            part.exposed_until = Instant::default();
        }
        // One recall can cause thousands of purges, and is not worth a look after each.
        if self.purges.is_empty() { self.hand_over() } else { self.wake_at(now.instant + PURGE_BATCHING) }
    }

    /// A call that is stuck in a directory blocks purges there. Its program's next call will probably be stuck too.
    pub(crate) fn note_stuck(&mut self, op: &Op) {
        let now = self.now.instant;
        for dir in op.stuck_in(now) {
            if let Some(dir) = self.nodes.get_mut(&dir).and_then(|node| node.dir_mut()) {
                dir.undisturbed_since = now;
            }
        }
    }

    fn ttl(&self, ino: Ino, node: &Node) -> Duration {
        let Some(longest) = self.config.front_cache.filter(|_| !node.is_chilled) else {
            return Duration::ZERO;
        };
        let now = self.now.instant;
        // A purge of names can block, and then a handover waits for them to expire. The longer a directory
        // has been left alone, the less likely that is.
        let earned = match node.dir() {
            None => longest,
            Some(_) if self.waiting.iter().any(|op| op.stuck_in(now).any(|dir| dir == ino)) => Duration::ZERO,
            Some(dir) => {
                let earned = (now.since(dir.undisturbed_since) / 2).max(MIN_DIR_TTL);
                // Any change here must first ask, and may block a purge. That can add to the wait for an eviction.
                if node.holds(Mode::Write) { earned } else { earned.min(longest * 3 / 5) }
            }
        };
        longest.min(earned).min(self.session(node.home).lease_until.since(now + MARGIN))
    }

    /// The attributes of a node that is held whole, for the caller to pass on.
    pub(crate) fn expose_attr(&mut self, ino: Ino) -> Stat {
        let (now, node) = (self.now.instant, &self.nodes[&ino]);
        let stat = Stat { ino, attr: node.attr, ttl: self.ttl(ino, node), version: node.version };
        if !stat.ttl.is_zero() {
            let node = self.node_mut(ino);
            node.exposed_until = node.exposed_until.max(now + stat.ttl + MARGIN);
        }
        stat
    }

    /// How long the caller may believe a held name, which points to an inode of kind `found` or to nothing.
    pub(crate) fn expose_name(&mut self, place: &Place, found: Option<Kind>) -> Duration {
        if self.config.front_cache.is_none() {
            return Duration::ZERO;
        }
        let ttl = self.ttl(place.dir, &self.nodes[&place.dir]);
        let until = self.now.instant + ttl + MARGIN;
        let node = self.node_mut(place.dir);
        let is_whole = node.whole.is_some();
        match node.dir_mut().and_then(|dir| dir.part_mut(&place.name)).filter(|_| !is_whole) {
            _ if ttl.is_zero() => return ttl,
            // A single name that is held for writing will soon go back, and should need no purge then.
            Some(part) if part.mode == Mode::Write && part.range.is_single() && found != Some(Kind::Dir) => {
                return Duration::ZERO;
            }
            Some(part) => part.exposed_until = part.exposed_until.max(until),
            None => {}
        }
        node.exposed_until = node.exposed_until.max(until);
        ttl
    }

    /// A rename carries the front cache's belief in the old name over to the new one.
    pub(crate) fn carry_exposure(&mut self, from: &Place, to: &Place) {
        let now = self.now.instant;
        let Some(until) =
            self.nodes.get(&from.dir).map(|node| node.exposed_until).filter(|&until| until > now)
        else {
            return;
        };
        let Some(node) = self.nodes.get_mut(&to.dir) else { return };
        node.exposed_until = node.exposed_until.max(until);
        if let Some(part) = node.dir_mut().and_then(|dir| dir.part_mut(&to.name)) {
            part.exposed_until = part.exposed_until.max(until);
        }
        if node.is_chilled {
            // The purge may have missed this name. And the next rename must not bring a fresh one.
            self.purges.remove(&to.dir);
            self.node_mut(from.dir).dir_mut().expect("names are in directories").undisturbed_since = now;
            self.wake_at(now);
        }
    }

    /// Lets answers about a node be cached again, now that a recall has been dealt with.
    pub(crate) fn end_purge(&mut self, ino: Ino) {
        self.purges.remove(&ino);
        if let Some(node) = self.nodes.get_mut(&ino).filter(|node| node.is_chilled) {
            node.is_chilled = false;
            node.dir_mut().into_iter().for_each(|dir| dir.undisturbed_since = self.now.instant);
        }
    }

    /// Stops answers about a node from being cached, and has those that are cached dropped.
    pub(crate) fn purge(&mut self, ino: Ino) {
        self.node_mut(ino).is_chilled = true;
        if !self.purges.contains_key(&ino) {
            let id = PurgeId { ino, serial: self.fresh_number() };
            self.purges.insert(ino, id);
            self.events.push_back(Event::Purge { id, ino });
        }
    }
}

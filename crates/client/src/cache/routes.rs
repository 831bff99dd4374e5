//! Noticing when a [`Route`](crate::Route) that has been checked may no longer hold.
//!
//! Any right on a directory keeps other clients from moving it or changing its permissions. So a route holds until this client gives
//! up all its rights on one of the directories, or makes such a change itself. Each of those begins a new *epoch*.

use std::sync::Arc;

use deputy_proto::{Ino, Place};

use super::Cache;
use super::node::Node;
use crate::runtime::{Runtime, Wait};

impl Cache {
    pub(crate) fn route_epoch(&self) -> u64 {
        self.route_epoch
    }

    /// Notes that a route goes to the cached `dir` by its held name at `place`. It must keep what this returns.
    pub(crate) fn note_hop(&mut self, place: &Place, dir: Ino) -> Option<Arc<()>> {
        let reached = self.dir_mut(dir)?;
        reached.is_on_route = true;
        reached.name.get_or_insert_with(|| place.name.clone());
        let searched = self.dir_mut(place.dir)?;
        searched.is_on_route = true;
        Some(Arc::clone(searched.searchers.get_or_insert_default()))
    }

    /// Whether `dir` has been found at `place`, and has been held and left there since.
    pub(crate) fn is_known_at(&self, place: &Place, dir: Ino) -> bool {
        let node = self.get(dir).filter(|node| node.parent == Some(place.dir) && node.attr.nlink > 0);
        node.and_then(Node::dir).is_some_and(|it| it.name.as_ref() == Some(&place.name))
    }

    /// Call when this client has changed the mode, the owners or the ACL of `ino`.
    pub(crate) fn note_new_permissions(&mut self, rt: &mut Runtime, ino: Ino) {
        // A command gives a directory its mode once it has done with all below, so that seldom matters to any route.
        let searchers = self[ino].dir().and_then(|dir| dir.searchers.as_ref());
        if searchers.is_some_and(|it| Arc::strong_count(it) > 1) {
            self.begin_route_epoch(rt);
        }
    }

    pub(super) fn begin_route_epoch(&mut self, rt: &mut Runtime) {
        self.route_epoch += 1;
        rt.waiters_mut().wake(Wait::Route);
    }
}

impl Node {
    /// A directory that has been removed was empty. So it can only be a route's last, which is checked every time.
    pub(super) fn is_on_route(&self) -> bool {
        self.dir().is_some_and(|dir| dir.is_on_route) && self.attr.nlink > 0
    }
}

//! The cycles for which the kernel refuses a rename without asking.
//!
//! It gives `EINVAL` if it has the new parent below the source, and `ENOTEMPTY` if it has the old parent below the target. A path
//! that starts from a descriptor has not led through the names in between, and another mount may have moved one of those away.
//! Then the source or the target gets a new node, which has nothing below it, and the client core decides. That would detach what is
//! mounted there, so then the rename is refused instead.

use deputy_proto::{Ino, Instant};

use crate::cache::KernelCache;
use crate::request::{Dentry, NodeId, Request, Tid};

/// A directory that a rename has looked up, and that the kernel has above the rename's other parent.
pub struct Cycle {
    above: NodeId,
    /// Otherwise it is the source.
    pub is_target: bool,
    /// The names that lead down from it, and the directory that the kernel has under each.
    pub steps: Vec<(Dentry, Ino)>,
}

impl KernelCache {
    /// For a lookup that has found `dir` at `dentry`. Only a rename looks a name up where it has not just been checked: see `pairs.rs`.
    pub fn cycles(&self, thread: Tid, dentry: &Dentry, dir: Ino) -> Vec<Cycle> {
        let other_parent = match (self.pairs.source(thread, dentry), self.gates.latest(thread)) {
            (Some(source), _) => source.dentry.parent,
            (None, Some(checked)) if checked != dentry.parent => checked,
            (None, _) => return Vec::new(),
        };
        let is_target = self.pairs.source(thread, dentry).is_some();
        let cycle = |above| {
            let steps = self.nodes.steps_between(above, other_parent);
            Some(Cycle { above, is_target, steps }).filter(|cycle| !cycle.steps.is_empty())
        };
        // The reply may bring a node from another name, with all that is below it.
        let occupants = self.nodes.occupants(dentry).nodes;
        let elsewhere = self.nodes.of(dir).filter(|node| !occupants.contains(node));
        occupants.iter().copied().chain(elsewhere).filter_map(cycle).collect()
    }

    /// One of its steps is no longer true.
    pub fn break_cycle(&mut self, cycle: &Cycle) {
        self.nodes.retire(cycle.above);
    }

    /// The same, for a source that must keep its dentry. An error would drop that too, so it goes to the lookup of the new name.
    pub fn bar_rename(&mut self, now: Instant, thread: Tid) {
        self.pairs.bar(now, thread);
    }

    /// Whether this is that lookup, which must get `ESTALE`.
    pub fn refuses_target(&mut self, request: Request, dentry: &Dentry) -> bool {
        self.pairs.is_barred(request.thread, dentry).then(|| self.refuse(request)).is_some()
    }
}

//! The cycles for which the kernel refuses a rename without asking.
//!
//! It gives `EINVAL` if it has the new parent below the source, and `ENOTEMPTY` if it has the old parent below the target. A path
//! that starts from a descriptor has not led through the names in between, and another mount may have moved one of those away.
//!
//! So those names are checked at the end of the rename's second path, before it takes its locks, and the kernel is led to where
//! each directory is now. If it has not followed by the time of the rename's lookups, the source or the target gets a new node,
//! which has nothing below it. That would detach what is mounted there, so then the rename is refused instead.

use deputy_proto::{Ino, Instant, Place};

use crate::cache::KernelCache;
use crate::pairs::Source;
use crate::recipients::Recipient;
use crate::request::{Dentry, NodeId, Request, Tid};
use crate::walks::Walk;

/// A directory that a rename has looked up, and that the kernel has above the rename's other parent.
pub struct Cycle {
    above: NodeId,
    /// Otherwise it is the source.
    pub is_target: bool,
    /// The names that lead down from it, and the directory that the kernel has under each.
    pub steps: Vec<(Dentry, Ino)>,
}

impl KernelCache {
    /// For each getattr of a directory. If that ends a rename's second path, returns the names that neither path has led through
    /// and by which the kernel may see a cycle, with the directory that it has under each.
    pub fn unwalked_steps(&mut self, request: Request, dir: NodeId) -> Vec<(Dentry, Ino)> {
        let (nodes, (latest, earlier)) = (&self.nodes, self.walks.enter(request, dir));
        let has_locks =
            |(source, parent): (&Source, NodeId)| [source.dentry.parent, parent, source.node].contains(&dir);
        if earlier.is_empty() || self.pairs.both(request.thread).is_some_and(has_locks) {
            return Vec::new();
        }
        let between = |upper: Walk, lower: Walk| {
            let steps = (upper.end != lower.start).then(|| nodes.steps_between(upper.end, lower.start));
            // The rename itself looks the first one up.
            steps.into_iter().flatten().filter(move |(step, _)| step.parent != upper.end)
        };
        earlier.iter().flat_map(|&other| between(other, latest).chain(between(latest, other))).collect()
    }

    /// The thread has been seen to be in another system call than a rename.
    pub fn forget_earlier_walks(&mut self, thread: Tid) {
        self.walks.forget_earlier(thread);
    }

    /// The node of that directory which follows moves.
    pub fn primary_node(&self, dir: Ino) -> NodeId {
        self.nodes.of(dir).last().unwrap_or(NodeId::of(dir))
    }

    /// The replies that must be filed before that node may move.
    pub fn placing(&self, dir: Ino) -> Vec<Recipient> {
        self.recipients.placing(self.primary_node(dir))
    }

    /// The names by which the kernel may reach `dir` from the root, and the directory under each.
    pub fn steps_to(&self, dir: Ino) -> Vec<(Dentry, Ino)> {
        self.nodes.steps_between(NodeId::of(Ino::ROOT), self.primary_node(dir))
    }

    /// Where the kernel was last told that the directory is.
    pub fn last_place(&self, dir: Ino) -> Option<Place> {
        Some(self.place(self.nodes.location(self.primary_node(dir))?.dentries().last()?))
    }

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
    pub fn bar_rename(&mut self, now: Instant, thread: Tid, cycle: &Cycle) {
        self.pairs.bar(now, thread, cycle.above);
    }

    /// Whether this is that lookup, which must get `ESTALE`.
    pub fn refuses_target(&mut self, request: Request, dentry: &Dentry) -> bool {
        self.pairs.is_barred(request.thread, dentry).then(|| self.refuse(request)).is_some()
    }
}

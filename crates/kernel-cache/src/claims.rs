//! The directories above a claim, on a job's other connection.
//!
//! The claim is mounted below one dentry of each, so a second node would lead past it. They are always given the node that the
//! kernel has, and the call fails if that can't be moved.

use deputy_proto::{Ino, Place};

use crate::cache::KernelCache;
use crate::recipients::Recipient;
use crate::request::{Dentry, NodeId};

impl KernelCache {
    pub fn mount_claim_on(&mut self, dir: Ino) {
        self.claimed_dir = Some(dir);
    }

    /// The node of `dir` that the claim is mounted on or below.
    pub fn node_above_claim(&self, dir: Ino) -> Option<NodeId> {
        let above = self.nodes.ancestors(self.primary_node(self.claimed_dir?));
        self.nodes.of(dir).find(|node| above.contains(node))
    }

    /// The replies at which the kernel moves that node.
    pub fn moving(&self, dir: Ino) -> Vec<Recipient> {
        let node = self.node_above_claim(dir);
        self.recipients.moving(|it| Some(it) == node)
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
}

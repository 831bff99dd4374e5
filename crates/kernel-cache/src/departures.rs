//! The old names of the directories that this mount renames.
//!
//! The kernel revalidates a dentry without its directory's lock. Before Linux 7.3, any answer but the same node has it drop
//! that dentry, though a rename is moving it or has just done so. That detaches all that is mounted below, and breaks `getcwd`.
//! So a revalidation of the old name is given the same node. Its caller found the dentry there before the rename returned.
//!
//! Before 6.14 a request's name is copied from the dentry only when the mount reads it, at the length that it had. A longer new
//! name then lacks its end, and the request is refused unread. So such a rename *shuts* its old parent: getattrs are held until it is filed.

use deputy_proto::{Ino, Name};
use rustc_hash::FxHashMap;

use crate::nodes::{Nodes, Occupants};
use crate::request::{Dentry, NodeId};

/// The latest for each old parent.
#[derive(Default)]
pub(crate) struct Departures(FxHashMap<NodeId, Departure>);

#[derive(Clone)]
pub struct Departure {
    pub from: Dentry,
    to: Name,
    /// Whether the kernel has since been given anything under the new name in the old parent, as by a rename within that.
    is_new_name_given: bool,
    pub node: NodeId,
    pub ino: Ino,
    /// Until it is, the rename has the directory's lock, so every lookup there is a revalidation.
    pub is_answered: bool,
    is_shut: bool,
}

impl Departures {
    pub(crate) fn begin(&mut self, nodes: &Nodes, source: &Occupants, from: &Dentry, to: &Dentry) {
        let Some(ino) = source.latest else { return };
        if let Some(&node) = source.nodes.iter().rfind(|&&node| nodes.ino(node) == ino) {
            let departure = Departure {
                from: from.clone(),
                to: to.name.clone(),
                is_new_name_given: false,
                node,
                ino,
                is_answered: false,
                is_shut: false,
            };
            self.0.insert(from.parent, departure);
        }
    }

    /// Returns whether the rename needs that.
    pub(crate) fn shut(&mut self, from: &Dentry) -> bool {
        self.0.get_mut(&from.parent).filter(|departure| !departure.is_answered).is_some_and(|departure| {
            departure.is_shut = departure.to.len() > from.name.len();
            departure.is_shut
        })
    }

    pub(crate) fn shutting(&self, parent: NodeId) -> Option<&Departure> {
        self.0.get(&parent).filter(|departure| departure.is_shut)
    }

    /// The rename is about to be answered.
    pub(crate) fn end(&mut self, from: &Dentry, has_succeeded: bool) {
        match self.0.get_mut(&from.parent).filter(|departure| !departure.is_answered) {
            Some(departure) if has_succeeded => departure.is_answered = true,
            Some(_) => self.forget(from.parent),
            None => {}
        }
    }

    /// The kernel is being given something at `dentry`.
    pub(crate) fn give(&mut self, dentry: &Dentry) {
        if let Some(departure) = self.0.get_mut(&dentry.parent) {
            departure.is_new_name_given |= departure.to == dentry.name;
        }
    }

    /// The old parent may come with the new name. That stands for the old one only if it can't be meant as it is.
    pub(crate) fn at(&self, nodes: &Nodes, dentry: &Dentry) -> Option<&Departure> {
        let departure = self.0.get(&dentry.parent)?;
        let is_back = nodes.location(departure.node)?.dentries().any(|at| *at == departure.from);
        let is_garbled = departure.is_answered && !departure.is_new_name_given && dentry.name == departure.to;
        let is_named = dentry.name == departure.from.name || is_garbled;
        (is_named && !(departure.is_answered && is_back)).then_some(departure)
    }

    pub(crate) fn forget(&mut self, parent: NodeId) {
        self.0.remove(&parent);
    }
}

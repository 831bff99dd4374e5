//! Which node to give the kernel for a directory that is not where the kernel has it.
//!
//! Given the node that it has, the kernel moves it, so that `..`, `getcwd` and all that is cached below
//! follow. But that fails with `ELOOP` if it has the directory above the new parent. And it only *tries*
//! for the mount's rename lock and the old parent's; if either is taken, it starts the system call over, and
//! the second failure is `ESTALE`. Given a node that it does not have, it can't fail.
//!
//! So each system call gets one try at a move, and new nodes from then on. We are not told how a try went.
//! But it comes with no timeout for the attributes, so a thread that got through asks about that node next.

use std::time::Duration;

use deputy_proto::{Ino, Instant};
use fuser::INodeNo;
use rustc_hash::FxHashMap;

use super::nodes::{Nodes, Spot};
use super::{SLACK, Ticket};
use crate::task::Task;

/// A thread that has been silent for this long has gone. One that starts over may wait for locks first.
const SILENCE: Duration = Duration::from_secs(600);
/// Between looking its target up and asking us, a rename only checks permissions.
const TARGET_MEMORY: Duration = Duration::from_secs(30);

/// What the end of a call says about the system call behind it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    /// It may have more of a path to follow.
    Walking,
    /// It has followed its paths, and will not start over.
    Arrived,
    /// It gets `ESTALE` from us, and starts over.
    Stale,
}

#[derive(Default)]
pub(super) struct Moves {
    /// Threads whose system call may have had its try, and when each was last heard from.
    watched: FxHashMap<Task, (Watch, Instant)>,
    /// The directory that each thread has just looked up. For a rename, that is the target.
    found: FxHashMap<Task, (INodeNo, Instant)>,
    /// Renames between directories that are under way. One holds the lock, and may move any ancestor.
    pub(super) renames: u32,
}

enum Watch {
    Trying(Move),
    /// It seems to have got through. But the node was in use, so a second walk may have led through its old place.
    Doubting(Move, Instant),
    StartingOver,
}

struct Move {
    node: INodeNo,
    from: Option<Spot>,
    to: Spot,
    was_in_use: bool,
}

impl Moves {
    /// The node for `ino`, which a call has found at `spot`.
    pub(super) fn choose(&mut self, nodes: &mut Nodes, ticket: Ticket, ino: Ino, spot: &Spot) -> INodeNo {
        self.reconsider(nodes, ticket, spot);
        // Within one parent the kernel moves a node without locks.
        let is_here = |&id: &INodeNo| {
            let is_under = |other: &Spot| other.dir == spot.dir;
            nodes.get(id).is_some_and(|node| node.home.iter().chain(&node.heading).all(is_under))
        };
        let here = nodes.of(ino).filter(is_here).find(|&id| nodes.usable(id).is_some());
        if let Some(node) = here {
            nodes.place(node, Some(spot.clone()), None);
            return node;
        }
        let foremost = nodes.of(ino).last();
        foremost
            .and_then(|node| self.try_move(nodes, ticket, node, spot))
            .unwrap_or_else(|| nodes.add(ino, spot))
    }

    fn try_move(&mut self, nodes: &mut Nodes, ticket: Ticket, id: INodeNo, to: &Spot) -> Option<INodeNo> {
        let node = nodes.usable(id)?;
        let has_had_its_try = matches!(self.watched.get(&ticket.task), Some((Watch::StartingOver, _)));
        let may_try = ticket.task.is_visible()
            && !has_had_its_try
            && self.renames == 0
            // Tries for different parents could take effect in either order.
            && node.heading.as_ref().is_none_or(|heading| heading.dir == to.dir)
            // A node that has been left behind must not draw its subdirectories back to it.
            && nodes.is_foremost(to.dir)
            && !nodes.may_be_within(to.dir, id);
        if !may_try {
            return None;
        }
        let (from, was_in_use) = (node.home.clone(), node.used_until > ticket.issued);
        nodes.place(id, from.clone(), Some(to.clone()));
        let watch = Watch::Trying(Move { node: id, from, to: to.clone(), was_in_use });
        self.watched.insert(ticket.task, (watch, ticket.issued));
        Some(id)
    }

    /// A thread that asks again so soon for what it seemed to have got may not have got it.
    fn reconsider(&mut self, nodes: &mut Nodes, ticket: Ticket, spot: &Spot) {
        if let Some((watch, _)) = self.watched.get_mut(&ticket.task)
            && let Watch::Doubting(tried, until) = watch
            && tried.to == *spot
            && ticket.issued < *until
        {
            if nodes
                .get(tried.node)
                .is_some_and(|node| node.home.as_ref() == Some(spot) && node.heading.is_none())
            {
                nodes.place(tried.node, tried.from.take(), Some(spot.clone()));
            }
            *watch = Watch::StartingOver;
        }
    }

    /// The thread is told of this directory under some name, or of none.
    pub(super) fn answered(&mut self, ticket: Ticket, dir: Option<INodeNo>) {
        match dir {
            Some(dir) => self.found.insert(ticket.task, (dir, ticket.issued)),
            None => self.found.remove(&ticket.task),
        };
    }

    pub(super) fn last_found(&self, task: Task) -> Option<INodeNo> {
        self.found.get(&task).map(|&(dir, _)| dir)
    }

    /// A call about `about` has ended, and is yet to be answered.
    pub(super) fn heard(
        &mut self,
        nodes: &mut Nodes,
        ticket: Ticket,
        about: Option<INodeNo>,
        progress: Progress,
    ) {
        let watch = match self.watched.remove(&ticket.task) {
            Some((Watch::Trying(tried), _)) if about == Some(tried.node) => {
                if nodes.get(tried.node).is_some_and(|node| node.heading.as_ref() == Some(&tried.to)) {
                    nodes.place(tried.node, Some(tried.to.clone()), None);
                }
                tried.was_in_use.then(|| Watch::Doubting(tried, ticket.issued + SLACK))
            }
            Some((Watch::Trying(_), _)) => Some(Watch::StartingOver),
            other => other.map(|(watch, _)| watch),
        };
        let watch = match progress {
            Progress::Walking => watch,
            Progress::Arrived => None,
            Progress::Stale => Some(Watch::StartingOver),
        };
        self.watched.extend(watch.map(|watch| (ticket.task, (watch, ticket.issued))));
    }

    pub(super) fn sweep(&mut self, now: Instant) {
        self.found.retain(|_, (_, asked)| now.since(*asked) < TARGET_MEMORY);
        self.watched.retain(|_, (_, heard)| now.since(*heard) < SILENCE);
    }
}

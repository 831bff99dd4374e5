//! Which node to give the kernel for a directory that is not where the kernel has it.
//!
//! Given the node that it has, the kernel moves it, so that `..`, `getcwd` and all that is cached below
//! follow. But that fails with `ELOOP` if it has the directory above the new parent. And it only *tries*
//! for the mount's rename lock and the old parent's; if either is taken, it starts the system call over, and
//! the second failure is `ESTALE`. Given a node that it does not have, it can't fail.
//!
//! So each system call gets one try at a move, and new nodes from then on. We are not told how a try went.
//! But attributes have no timeout, so a thread that got through asks about that node next.
//!
//! After an `rmdir`, or a rename onto a directory, the kernel marks the node that it looked up as removed, and never again
//! finds anything in it. So the call must not succeed if another mount has since moved that directory away. It
//! is then made to start over, and is given a *decoy* for its target: a new node, which nobody else is told of.
//! A `rename` must keep its second pass for that, so it gets no try at a move. Under its own locks, most would fail anyway.
//! Nor does any other call that makes a name: an `open` needs its second pass if it loses the race for that name, and the others
//! do not start over at all if its lookup fails. Nor does a call that can't be read, since it may be one of those.

use std::time::Duration;

use deputy_proto::probe::Defence;
use deputy_proto::{Ino, Instant, Name};
use rustc_hash::FxHashMap;

use crate::nodes::Nodes;
use crate::request::{Dentry, NodeId, Request, SILENCE, Tid};

/// How soon a system call that starts over is taken to ask again.
const SECOND_WALK: Duration = Duration::from_millis(250);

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
pub(crate) struct Moves {
    /// Threads whose system call may have had its try, and when each was last heard from.
    attempts: FxHashMap<Tid, (Attempt, Instant)>,
    /// The directory that each thread has just looked up. For a rename, that is the target.
    found: FxHashMap<Tid, (Dentry, Chosen, Instant)>,
    /// The new name of each rename that is starting over. Its path may lead to another directory the second time.
    decoys: FxHashMap<Tid, (Name, Instant)>,
    /// Renames between directories that are under way. One holds the lock, and may move any ancestor.
    renames: u32,
    /// The new name of each directory that a rename under way is moving. That rename has the name's parent locked.
    arrivals: Vec<(Dentry, Ino)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Chosen {
    pub(crate) node: NodeId,
    pub(crate) is_decoy: bool,
}

/// How a thread's one try at a move stands.
enum Attempt {
    Sent(Move),
    /// It seems to have got through. But the node was in use, so a second walk may have led through its old place.
    Unconfirmed(Move, Instant),
    StartingOver,
}

struct Move {
    node: NodeId,
    from: Option<Dentry>,
    to: Dentry,
    was_in_use: bool,
}

impl Moves {
    /// The node for `ino`, which a call has found at `dentry`.
    pub(crate) fn choose(
        &mut self,
        nodes: &mut Nodes,
        request: Request,
        ino: Ino,
        dentry: &Dentry,
        may_move: impl Fn(&Nodes, NodeId) -> bool,
    ) -> Chosen {
        if self.gets_decoy(request.thread, dentry) {
            return Chosen { node: nodes.add_decoy(ino, dentry), is_decoy: true };
        }
        Chosen { node: self.choose_real(nodes, request, ino, dentry, may_move), is_decoy: false }
    }

    /// For a directory that must have no other node than `id`.
    pub(crate) fn insist(&mut self, nodes: &mut Nodes, request: Request, id: NodeId, to: &Dentry) -> Chosen {
        let from = nodes.location(id).and_then(|it| it.dentries().filter(|&at| at != to).last().cloned());
        if from.is_some() {
            nodes.place(id, from.clone(), Some(to.clone()));
            let attempt = Attempt::Sent(Move { node: id, from, to: to.clone(), was_in_use: false });
            self.attempts.insert(request.thread, (attempt, request.began));
        }
        Chosen { node: id, is_decoy: false }
    }

    /// Whether the thread is given a decoy under this name, whichever of its paths leads there now.
    pub(crate) fn gets_decoy(&self, thread: Tid, dentry: &Dentry) -> bool {
        self.decoys.get(&thread).is_some_and(|(name, _)| *name == dentry.name)
    }

    fn choose_real(
        &mut self,
        nodes: &mut Nodes,
        request: Request,
        ino: Ino,
        dentry: &Dentry,
        may_move: impl Fn(&Nodes, NodeId) -> bool,
    ) -> NodeId {
        self.reconsider(nodes, request, dentry);
        // Within one parent the kernel moves a node without locks.
        let is_here = |&id: &NodeId| {
            nodes
                .location(id)
                .is_some_and(|location| location.dentries().all(|at| at.parent == dentry.parent))
        };
        let newest = nodes.newest_at(dentry).filter(|&id| nodes.ino(id) == ino);
        let here = newest.into_iter().chain(nodes.of(ino)).filter(is_here).find(|&id| nodes.is_usable(id));
        if let Some(node) = here {
            // It keeps its old name for as long as the reply is not filed, and a rename that has found it there moves it.
            let old = nodes.location(node).and_then(|it| it.dentries().find(|&at| at != dentry).cloned());
            let (at, moving_to) =
                if old.is_some() { (old, Some(dentry.clone())) } else { (Some(dentry.clone()), None) };
            nodes.place(node, at, moving_to);
            return node;
        }
        let primary = nodes.of(ino).last().filter(|&node| may_move(nodes, node));
        primary
            .and_then(|node| self.try_move(nodes, request, node, dentry))
            .unwrap_or_else(|| nodes.add(ino, dentry))
    }

    fn try_move(&mut self, nodes: &mut Nodes, request: Request, id: NodeId, to: &Dentry) -> Option<NodeId> {
        let node = nodes.location(id).filter(|_| nodes.is_usable(id))?;
        let has_had_its_try = self.is_starting_over(request.thread);
        let may_try = request.thread.is_visible()
            && !(has_had_its_try && Defence::OneMovePerSystemCall.is_on())
            && (self.renames == 0 || !Defence::NoMoveDuringRename.is_on())
            // Tries for different parents could take effect in either order.
            && node.moving_to.is_none_or(|moving_to| moving_to.parent == to.parent)
            // A node that has been left behind must not draw its subdirectories back to it.
            && nodes.is_primary(to.parent)
            && !(nodes.may_be_within(to.parent, id) && Defence::NoMoveIntoItself.is_on());
        if !may_try {
            return None;
        }
        let (from, was_in_use) = (node.at.cloned(), node.used_until > request.began);
        nodes.place(id, from.clone(), Some(to.clone()));
        let attempt = Attempt::Sent(Move { node: id, from, to: to.clone(), was_in_use });
        self.attempts.insert(request.thread, (attempt, request.began));
        Some(id)
    }

    /// A thread that asks again so soon for what it seemed to have got may not have got it.
    fn reconsider(&mut self, nodes: &mut Nodes, request: Request, dentry: &Dentry) {
        if let Some((attempt, _)) = self.attempts.get_mut(&request.thread)
            && let Attempt::Unconfirmed(tried, until) = attempt
            && tried.to == *dentry
            && request.began < *until
        {
            if nodes
                .location(tried.node)
                .is_some_and(|node| node.at == Some(dentry) && node.moving_to.is_none())
            {
                nodes.place(tried.node, tried.from.take(), Some(dentry.clone()));
            }
            *attempt = Attempt::StartingOver;
        }
    }

    /// The thread is told of this directory under some name, or of none.
    pub(crate) fn looked_up(&mut self, request: Request, dentry: &Dentry, dir: Option<Chosen>) {
        match dir {
            Some(dir) => self.found.insert(request.thread, (dentry.clone(), dir, request.began)),
            None => self.found.remove(&request.thread),
        };
    }

    /// The directory that the thread's latest lookup found, if that was of `dentry`.
    pub(crate) fn found_at(&self, thread: Tid, dentry: &Dentry) -> Option<Chosen> {
        self.found.get(&thread).filter(|(at, ..)| at == dentry && thread.is_visible()).map(|&(_, dir, _)| dir)
    }

    pub(crate) fn is_starting_over(&self, thread: Tid) -> bool {
        matches!(self.attempts.get(&thread), Some((Attempt::StartingOver, _)))
    }

    /// The thread's rename onto `target` is about to get `ESTALE`.
    pub(crate) fn want_decoy(&mut self, request: Request, target: Name) {
        if request.thread.is_visible() && Defence::DecoyTargets.is_on() {
            self.decoys.insert(request.thread, (target, request.began));
        }
    }

    pub(crate) fn begin_rename(&mut self, from: &Dentry, to: &Dentry, dir: Option<Ino>) {
        self.arrivals.extend(dir.map(|dir| (to.clone(), dir)));
        self.renames += u32::from(from.parent != to.parent);
    }

    pub(crate) fn end_rename(&mut self, from: &Dentry, to: &Dentry) {
        self.arrivals.retain(|(at, _)| at != to);
        self.renames -= u32::from(from.parent != to.parent);
    }

    pub(crate) fn is_arriving(&self, ino: Ino, dentry: &Dentry) -> bool {
        self.arrivals.iter().any(|(at, dir)| *dir == ino && at == dentry)
    }

    /// A call about `about` has ended, and is yet to be answered.
    pub(crate) fn call_ended(
        &mut self,
        nodes: &mut Nodes,
        request: Request,
        about: Option<NodeId>,
        progress: Progress,
    ) {
        self.confirm_new_name(nodes, request.thread, about);
        let attempt = match self.attempts.remove(&request.thread) {
            Some((Attempt::Sent(tried), _)) if about == Some(tried.node) => {
                if nodes.location(tried.node).is_some_and(|node| node.moving_to == Some(&tried.to)) {
                    nodes.place(tried.node, Some(tried.to.clone()), None);
                }
                tried.was_in_use.then(|| Attempt::Unconfirmed(tried, request.began + SECOND_WALK))
            }
            Some((Attempt::Sent(_), _)) => Some(Attempt::StartingOver),
            other => other.map(|(attempt, _)| attempt),
        };
        let attempt = match progress {
            Progress::Walking => attempt,
            Progress::Arrived => {
                self.decoys.remove(&request.thread);
                None
            }
            Progress::Stale => Some(Attempt::StartingOver),
        };
        self.attempts.extend(attempt.map(|attempt| (request.thread, (attempt, request.began))));
    }

    /// A thread that asks about the node which it has just looked up has filed that reply. Within one parent, that has moved it.
    fn confirm_new_name(&self, nodes: &mut Nodes, thread: Tid, about: Option<NodeId>) {
        if let Some((dentry, Chosen { node, .. }, _)) =
            self.found.get(&thread).filter(|_| thread.is_visible())
            && about == Some(*node)
            && nodes.location(*node).is_some_and(|it| {
                it.moving_to == Some(dentry) && it.at.is_some_and(|at| at.parent == dentry.parent)
            })
        {
            nodes.place(*node, Some(dentry.clone()), None);
        }
    }

    pub(crate) fn sweep(&mut self, now: Instant) {
        self.found.retain(|_, (.., asked)| now.since(*asked) < SILENCE);
        self.decoys.retain(|_, (_, asked)| now.since(*asked) < SILENCE);
        self.attempts.retain(|_, (_, seen)| now.since(*seen) < SILENCE);
    }
}

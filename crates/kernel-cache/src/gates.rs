//! The owners, mode and ACL by which the kernel has last checked each thread.
//!
//! Attributes have no timeout, so a thread asks for an inode's just before the kernel lets it search, open or read that inode.
//! If they still stand when the call is carried out, so does the kernel's verdict. That may rest on credentials that `/proc`
//! does not show: below an overlay, a thread has those of whoever mounted it.

use deputy_client::{Call, Gate, Stat};
use deputy_proto::{Ino, Instant};
use rustc_hash::FxHashMap;

use crate::request::{NodeId, Request, SILENCE, Tid};

/// A rename is checked at both parents, and then at a directory that it moves.
const MAX_GATES: usize = 3;

#[derive(Default)]
pub(crate) struct Gates(FxHashMap<Tid, Checks>);

#[derive(Default)]
struct Checks {
    /// The latest first.
    gates: Vec<(Ino, Gate)>,
    /// Through which the latest was asked for.
    node: Option<NodeId>,
    asked: Instant,
    /// Those of the latest inode at that time, unless the thread has made a change since, and so ended its checks.
    revisions: Option<Revisions>,
}

/// How often each part of an inode's [`Gate`] has been seen to change. They wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Revisions {
    pub(crate) modes: u16,
    pub(crate) owners: u16,
    pub(crate) acls: u16,
}

impl Revisions {
    pub(crate) fn count(&mut self, old: Gate, new: Gate) {
        self.modes = self.modes.wrapping_add((old.perm != new.perm).into());
        self.owners = self.owners.wrapping_add(((old.uid, old.gid) != (new.uid, new.gid)).into());
        self.acls = self.acls.wrapping_add((old.acl != new.acl).into());
    }
}

impl Gates {
    /// Callers without an id can't be told apart, so one could vouch for another.
    pub(crate) fn told(&mut self, request: Request, about: NodeId, stat: &Stat, counted: Revisions) {
        if request.thread.is_visible() {
            let Checks { gates, node, asked, revisions } = self.0.entry(request.thread).or_default();
            gates.retain(|&(ino, _)| ino != stat.ino);
            gates.truncate(MAX_GATES - 1);
            gates.insert(0, (stat.ino, Gate::new(&stat.attr, stat.acl)));
            (*node, *asked, *revisions) = (Some(about), request.began, Some(counted));
        }
    }

    pub(crate) fn revisions(&self, thread: Tid, ino: Ino) -> Option<Revisions> {
        self.passed(thread, ino).and(self.0.get(&thread)?.revisions)
    }

    pub(crate) fn has_changed(&mut self, thread: Tid) {
        self.0.entry(thread).and_modify(|it| it.revisions = None);
    }

    pub(crate) fn passed(&self, thread: Tid, ino: Ino) -> Option<Gate> {
        self.of(thread).first().filter(|&&(told, _)| told == ino).map(|&(_, gate)| gate)
    }

    /// The node at which the thread has been checked last.
    pub(crate) fn latest(&self, thread: Tid) -> Option<NodeId> {
        self.0.get(&thread)?.node
    }

    /// A call does not name the directory that it moves, but that is the last to be checked.
    pub(crate) fn checked(&self, thread: Tid, call: &Call) -> Vec<Gate> {
        let gates = self.of(thread);
        let inodes = match *call {
            Call::Lookup { ref place }
            | Call::Make { ref place, .. }
            | Call::Create { ref place, .. }
            | Call::Unlink { ref place }
            | Call::Rmdir { ref place, .. } => vec![place.dir],
            Call::Open { ino, .. }
            | Call::GetXattrs { ino }
            | Call::ChangeXattr { ino, .. }
            | Call::SetAttr { ino, .. } => vec![ino],
            Call::Link { ino, ref place } => vec![ino, place.dir],
            Call::Rename { ref from, ref to, .. } => {
                [from.dir, to.dir].into_iter().chain(gates.first().map(|&(last, _)| last)).collect()
            }
            _ => Vec::new(),
        };
        gates.iter().filter(|(ino, _)| inodes.contains(ino)).map(|&(_, gate)| gate).collect()
    }

    fn of(&self, thread: Tid) -> &[(Ino, Gate)] {
        self.0.get(&thread).map_or(&[], |it| &it.gates)
    }

    pub(crate) fn sweep(&mut self, now: Instant) {
        self.0.retain(|_, it| now.since(it.asked) < SILENCE);
    }
}

//! The two lookups of a rename, from which the kernel may decide it without asking.
//!
//! If both find one inode, it reports success and does nothing. If only one finds a directory, it refuses. Its locks keep
//! this mount's changes from coming between the two, but not another's, which may have made that very rename. So such a target
//! is shown only if the source is seen to have stood still. Otherwise it is *hidden*: told that the new name is free, the
//! kernel sends the rename, and the client core decides it at one moment. An exchange needs a target, and is given a stand-in.
//!
//! A lookup does not say what it is for. But attributes have no timeout, so the kernel asks for a directory's before it
//! follows a path through it. Only a rename looks up two names with no getattr between them.

use deputy_client::Stat;
use deputy_proto::{Instant, Kind};
use rustc_hash::FxHashMap;

use crate::request::{Dentry, NodeId, Request, SILENCE, Tid};

/// What a rename has found under its old name.
#[derive(Clone, Debug)]
pub struct Source {
    pub dentry: Dentry,
    pub(crate) node: NodeId,
    pub stat: Stat,
}

impl Source {
    pub(crate) fn is(&self, other: &Stat) -> bool {
        self.stat.ino == other.ino
    }

    pub(crate) fn lets_kernel_decide(&self, target: &Stat) -> bool {
        self.is(target) || (self.stat.attr.kind == Kind::Dir) != (target.attr.kind == Kind::Dir)
    }

    /// Whether both were under their names at once, if a lookup of the old name after the target's has found `again`.
    /// The name alone would not show a move there and back.
    pub fn stood_beside(&self, target: &Stat, again: &Stat) -> bool {
        let is_possible = !self.is(target) || target.attr.kind != Kind::Dir && target.attr.nlink > 1;
        is_possible && self.is(again) && again.attr.ctime == self.stat.attr.ctime
    }
}

#[derive(Default)]
pub(crate) struct Pairs {
    /// What each thread has found first since its last getattr, and when.
    firsts: FxHashMap<Tid, (Source, Instant)>,
    /// The source of each thread whose latest lookup was a rename's second, and the directory that that lookup was in.
    sources: FxHashMap<Tid, (Source, NodeId, Instant)>,
    /// The threads whose renames are to be refused at their second lookups.
    barred: FxHashMap<Tid, Instant>,
}

impl Pairs {
    /// If a lookup of `dentry` is a rename's second. The kernel may ask twice about either name.
    pub(crate) fn source(&self, thread: Tid, dentry: &Dentry) -> Option<&Source> {
        self.firsts.get(&thread).map(|(source, _)| source).filter(|source| source.dentry != *dentry)
    }

    pub(crate) fn looked_up(&mut self, request: Request, dentry: &Dentry, found: Option<(NodeId, &Stat)>) {
        if !request.thread.is_visible() {
            return;
        }
        if let Some(source) = self.source(request.thread, dentry).cloned() {
            self.sources.insert(request.thread, (source, dentry.parent, request.began));
            return;
        }
        self.sources.remove(&request.thread);
        match found.map(|(node, &stat)| Source { dentry: dentry.clone(), node, stat }) {
            Some(source) => self.firsts.insert(request.thread, (source, request.began)),
            None => self.firsts.remove(&request.thread),
        };
    }

    /// The source and its new parent, if the thread has looked up both names of a rename.
    pub(crate) fn both(&self, thread: Tid) -> Option<(&Source, NodeId)> {
        self.sources.get(&thread).map(|(source, parent, _)| (source, *parent))
    }

    pub(crate) fn bar(&mut self, now: Instant, thread: Tid) {
        self.barred.insert(thread, now);
    }

    pub(crate) fn is_barred(&self, thread: Tid, dentry: &Dentry) -> bool {
        self.barred.contains_key(&thread) && self.source(thread, dentry).is_some()
    }

    pub(crate) fn arrived(&mut self, thread: Tid) {
        self.sources.remove(&thread);
    }

    pub(crate) fn asked_for_attributes(&mut self, thread: Tid) {
        self.firsts.remove(&thread);
        self.barred.remove(&thread);
    }

    pub(crate) fn sweep(&mut self, now: Instant) {
        self.firsts.retain(|_, (_, asked)| now.since(*asked) < SILENCE);
        self.barred.retain(|_, asked| now.since(*asked) < SILENCE);
        self.sources.retain(|_, (.., asked)| now.since(*asked) < SILENCE);
    }
}

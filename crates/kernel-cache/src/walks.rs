//! The paths that each thread has lately followed to a directory, as far as its requests show them.
//!
//! A path asks for the attributes of each directory that it leads through. So a getattr of one that the thread has not just
//! looked up begins a new walk: from the top, a descriptor, a working directory or `..`. Nothing shows where a system call ends.

use deputy_proto::{Instant, Kind};
use rustc_hash::FxHashMap;

use crate::request::{NodeId, Request, SILENCE, Tid};

/// Each `..` in a path counts as one.
const MAX_EARLIER: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Walk {
    pub(crate) start: NodeId,
    pub(crate) end: NodeId,
}

#[derive(Default)]
pub(crate) struct Walks(FxHashMap<Tid, Walker>);

#[derive(Default)]
struct Walker {
    /// Those that have ended at a directory.
    earlier: Vec<Walk>,
    latest: Option<Walk>,
    /// It has looked up the end of that, and has yet to ask for its attributes.
    is_entering: bool,
    asked: Instant,
}

impl Walks {
    /// For a getattr of a directory. Returns the walk that has come to it, and the earlier ones.
    pub(crate) fn enter(&mut self, request: Request, dir: NodeId) -> (Walk, &[Walk]) {
        let walker = self.0.entry(request.thread).or_default();
        let is_entering = std::mem::take(&mut walker.is_entering);
        let ended = walker.latest.take_if(|walk| !is_entering || walk.end != dir);
        if let Some(ended) = ended {
            walker.earlier.retain(|&walk| walk != ended);
            walker.earlier.truncate(MAX_EARLIER - 1);
            walker.earlier.insert(0, ended);
        }
        walker.asked = request.began;
        (*walker.latest.get_or_insert(Walk { start: dir, end: dir }), &walker.earlier)
    }

    pub(crate) fn looked_up(&mut self, thread: Tid, found: Option<(NodeId, Kind)>) {
        let Some(walker) = self.0.get_mut(&thread) else { return };
        match (found, &mut walker.latest) {
            (Some((dir, Kind::Dir)), Some(walk)) => (walk.end, walker.is_entering) = (dir, true),
            (Some((_, Kind::Dir | Kind::Symlink)), _) => walker.is_entering = true,
            _ => {
                walker.latest = None;
                walker.earlier.clear();
            }
        }
    }

    /// They were no part of the thread's present system call.
    pub(crate) fn forget_earlier(&mut self, thread: Tid) {
        self.0.get_mut(&thread).into_iter().for_each(|walker| walker.earlier.clear());
    }

    pub(crate) fn sweep(&mut self, now: Instant) {
        self.0.retain(|_, walker| now.since(walker.asked) < SILENCE && walker.latest.is_some());
    }
}

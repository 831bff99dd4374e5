//! What this client knows of claims, besides what their top directories say.

use std::collections::{BTreeMap, VecDeque};

use deputy_proto::{Ino, Instant, LockFamily, Seq, Volume, Xattrs};
use rustc_hash::FxHashSet;

use super::Cache;
use crate::api::Handle;

/// The most volumes whose end is remembered.
const MAX_ENDED: usize = 1 << 12;

#[derive(Default)]
pub(crate) struct Claims {
    /// From when it is recorded.
    pub(crate) own: Option<Volume>,
    /// While that is being made.
    pub(crate) walk: Option<Box<Walk>>,
    ended: FxHashSet<Volume>,
}

impl Claims {
    pub(crate) fn has_ended(&self, volume: Volume) -> bool {
        self.ended.contains(&volume)
    }

    pub(crate) fn note_ended(&mut self, volume: Volume) {
        if self.ended.len() >= MAX_ENDED {
            self.ended.clear();
        }
        self.ended.insert(volume);
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Step {
    /// It changes nothing, so that a claim which is refused has failed nobody's call.
    #[default]
    Survey,
    Stamp(Volume),
}

/// One pass over a tree that is being claimed, level by level.
#[derive(Default)]
pub(crate) struct Walk {
    pub(crate) step: Step,
    /// The client's count when it began. An eviction takes unsaved stamps with it.
    pub(crate) evictions: u64,
    /// Each inode that is still to be visited, with the directory in which it was found.
    pub(crate) queue: VecDeque<(Ino, Ino)>,
    /// The files with names that have not been found yet, and how many those are.
    pub(crate) links: BTreeMap<Ino, u32>,
    /// The locks that others may have, and a descriptor for testing the last.
    pub(crate) locks: Vec<(Ino, LockFamily)>,
    pub(crate) handle: Option<Handle>,
}

impl Walk {
    pub(crate) fn new(step: Step, top: Ino, evictions: u64) -> Walk {
        Walk { step, evictions, queue: [(top, top)].into(), ..Walk::default() }
    }
}

impl Cache {
    pub(crate) fn claims(&mut self) -> &mut Claims {
        &mut self.claims
    }

    /// Batch `seq` reports it.
    pub(crate) fn stamp(&mut self, ino: Ino, volume: Volume, seq: Seq) {
        let node = self.node_mut(ino);
        node.volume = Some(volume);
        node.note_dependent(seq);
    }

    /// Batch `seq` reports it.
    pub(crate) fn set_hidden(&mut self, dir: Ino, xattrs: Xattrs, seq: Seq, now: Instant) {
        let node = self.node_mut(dir);
        node.xattrs = xattrs;
        node.note_changed(seq, None, now);
    }
}

//! What this client knows of claims, besides what their top directories say.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use deputy_proto::{Ino, Instant, LockFamily, Seq, ShardId, Volume, Xattrs};
use rustc_hash::FxHashSet;

use super::Cache;
use crate::api::Handle;

/// The most volumes whose end is remembered.
const MAX_ENDED: usize = 1 << 12;
/// A call that has yet to end its claim by then waits anew.
const REVOCATIONS_KEPT: Duration = Duration::from_secs(600);

/// What the claim of a job's other client allows this one.
#[derive(Clone, Copy, Default)]
pub(crate) enum Fence {
    #[default]
    None,
    OpenUntil(deputy_proto::Instant),
    Closed,
}

#[derive(Default)]
pub(crate) struct Claims {
    pub(crate) fence: Fence,
    /// From when it is recorded.
    pub(crate) own: Option<Volume>,
    /// While that is being made.
    pub(crate) walk: Option<Box<Walk>>,
    /// The tops of the sealed trees of which the kernel may keep something. Their rights go only behind a purge.
    kept: BTreeSet<Ino>,
    ended: FxHashSet<Volume>,
    /// When the claims that this client waits to end were first known to be revoked.
    revoked: BTreeMap<Volume, Instant>,
}

impl Claims {
    pub(crate) fn has_ended(&self, volume: Volume) -> bool {
        self.ended.contains(&volume)
    }

    /// An override may have brought their tops back.
    pub(crate) fn forget_ends(&mut self) {
        self.ended.clear();
        self.revoked.clear();
    }

    pub(crate) fn first_seen_revoked(&mut self, claim: Volume, now: Instant) -> Instant {
        if !self.revoked.contains_key(&claim) {
            self.revoked.retain(|_, &mut then| now.since(then) < REVOCATIONS_KEPT);
        }
        *self.revoked.entry(claim).or_insert(now)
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
    /// The last batch for each shard when all had been visited. Other calls may go on adding to those.
    pub(crate) last_batches: Option<Vec<(ShardId, Seq)>>,
    /// Present if it is for a seal.
    pub(crate) sealer: Option<Sealer>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Sealer {
    Root,
    User(u32),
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

    pub(crate) fn keep_sealed(&mut self, top: Ino) {
        self.claims.kept.insert(top);
    }

    /// Call once the kernel keeps nothing of that tree.
    pub(crate) fn stop_keeping_sealed(&mut self, top: Ino) {
        self.claims.kept.remove(&top);
    }

    pub(crate) fn is_kept_sealed(&self, top: Ino) -> bool {
        self.claims.kept.contains(&top)
    }

    pub(crate) fn kept_seals(&self) -> impl Iterator<Item = Ino> {
        self.claims.kept.iter().copied()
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

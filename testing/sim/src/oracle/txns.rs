//! Which batches apply all or none, and what the loss of one takes with it.

use std::collections::{BTreeMap, BTreeSet};

use deputy_proto::{Ino, PackId, Seq};

use super::broken;
use super::history::{Change, Stream, stream_of};

#[derive(Default)]
pub(super) struct Txns {
    /// Those that have not committed. No two share a batch.
    open: Vec<BTreeSet<PackId>>,
    /// The directories that they relocate, each with the batches at its origin and at its new home.
    relocations: Vec<(Ino, PackId, PackId)>,
    prepared: BTreeSet<PackId>,
    aborted: BTreeSet<PackId>,
    /// The participants of the transactions that each stream has committed.
    participants: BTreeMap<Stream, BTreeSet<Stream>>,
}

/// For some streams, the first batch that is part of a transaction which its client may give up.
#[derive(Default)]
pub(super) struct Cuts(BTreeMap<Stream, Seq>);

impl Cuts {
    pub(super) fn drop_batch(&self, batch: PackId) -> bool {
        self.0.get(&stream_of(batch)).is_some_and(|&first| first <= batch.batch)
    }

    pub(super) fn affect(&self, stream: Stream) -> bool {
        self.0.contains_key(&stream)
    }
}

impl Txns {
    pub(super) fn join(&mut self, batches: [PackId; 2]) {
        let touched = self.open.extract_if(.., |txn| batches.iter().any(|it| txn.contains(it)));
        let joined = touched.flatten().chain(batches).collect();
        self.open.push(joined);
    }

    pub(super) fn relocate(&mut self, dir: Ino, from: PackId, to: PackId) {
        self.join([from, to]);
        self.relocations.push((dir, from, to));
    }

    /// Whether `change` is made to a directory at a new home that it never reaches, since a batch `is_lost`.
    pub(super) fn strands(&self, change: &Change, is_lost: impl Fn(PackId) -> bool) -> bool {
        self.relocations.iter().any(|&(dir, from, to)| {
            is_lost(from)
                && change.batches().any(|it| stream_of(it) == stream_of(to) && it > to)
                && (change.print.dirs.contains(&dir) || change.print.subjects().any(|it| it == dir))
        })
    }

    pub(super) fn prepare(&mut self, batch: PackId) {
        self.prepared.insert(batch);
    }

    /// Returns whether that is news.
    pub(super) fn abort(&mut self, batch: PackId) -> bool {
        self.aborted.insert(batch)
    }

    /// Whether its shard keeps `batch` whatever becomes of the session.
    pub(super) fn is_prepared(&self, batch: PackId) -> bool {
        self.prepared.contains(&batch) && !self.aborted.contains(&batch)
    }

    /// `batch` has been applied. Returns the batches that are saved by that.
    pub(super) fn commit(&mut self, batch: PackId) -> BTreeSet<PackId> {
        let Some(txn) = self.open.extract_if(.., |txn| txn.contains(&batch)).next() else {
            return [batch].into();
        };
        self.relocations.retain(|(_, from, _)| !txn.contains(from));
        for &other in txn.iter().filter(|&&it| it != batch) {
            if !self.is_prepared(other) {
                broken!(
                    Prefix,
                    "{batch:?} was applied, though {other:?} of its transaction was not prepared"
                );
            }
            self.participants.entry(stream_of(batch)).or_default().insert(stream_of(other));
        }
        txn
    }

    pub(super) fn participants_of(&self, coordinator: Stream) -> impl Iterator<Item = Stream> {
        self.participants.get(&coordinator).into_iter().flatten().copied()
    }

    /// A transaction may be given up if any of its batches `is_in_vain`, or follows such a transaction in its stream.
    pub(super) fn cuts(&self, is_in_vain: impl Fn(PackId) -> bool) -> Cuts {
        let (mut cuts, mut left) = (Cuts::default(), Vec::from_iter(&self.open));
        while let Some(index) =
            left.iter().position(|txn| txn.iter().any(|&it| is_in_vain(it) || cuts.drop_batch(it)))
        {
            for &batch in left.swap_remove(index) {
                let first = cuts.0.entry(stream_of(batch)).or_insert(batch.batch);
                *first = batch.batch.min(*first);
            }
        }
        cuts
    }
}

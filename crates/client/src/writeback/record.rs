//! Making a change in the cache and recording it in the open batch. The caller holds every right that it takes.

use std::iter::once;
use std::ops::Range;

use bytes::Bytes;
use deputy_proto::probe::{self, Witness};
use deputy_proto::{
    Amount, Change, Edits, Ino, Kind, MAX_CHUNK_BYTES, Place, Record, Settings, ShardId, Target, Timestamp,
    Xattrs,
};

use super::Writeback;
use crate::api::CallId;
use crate::cache::Node;
use crate::runtime::Wait;

/// An inode to create, and its first name.
pub(crate) struct Creation<'a> {
    pub(crate) place: &'a Place,
    /// When the name appears.
    pub(crate) time: Timestamp,
    pub(crate) kind: Kind,
    pub(crate) settings: Settings,
    pub(crate) xattrs: Xattrs,
    /// Empty unless it is a symlink.
    pub(crate) link: Bytes,
}

impl Writeback<'_> {
    /// `shard` is the home of the directory, and must have an inode number left.
    #[inline]
    pub(crate) fn create(&mut self, call: CallId, shard: ShardId, creation: Creation<'_>) -> Ino {
        let Creation { place, time, kind, settings, xattrs, link } = creation;
        let target = Target { ino: self.sessions[shard].take_number(), kind };
        let stream = self.append(shard);
        let (seq, slot) = (stream.open_seq(), stream.open_batch().next_slot());
        self.cache.insert_new(self.rt.now(), target, &settings, &link, place.dir, (shard, seq, slot));
        self.cache.insert_entry(self.rt, place, target, time, seq);
        let record =
            Record::Create { place: place.clone(), target, time, settings, edits: Edits::new(), link };
        self.append(shard).push(record);
        if !xattrs.is_empty() {
            let node = self.cache.node_mut(target.ino);
            node.set_xattrs(xattrs);
            let modification = node.note_modified(target.ino, seq, 0..0, self.rt.now());
            self.append(shard).open_batch().note_modified(modification);
        }
        self.note_work(call, shard, Some(target.ino), true);
        target.ino
    }

    #[inline]
    pub(crate) fn flush_if_ripe(&mut self, shard: ShardId) {
        if self.stream(shard).is_batch_ripe(self.rt.now()) {
            self.flush(shard);
        }
    }

    /// For a change whose inodes all live on `shard`.
    #[inline]
    pub(crate) fn change(&mut self, call: CallId, shard: ShardId, change: Change) {
        let stream = self.append(shard);
        let (seq, slot) = (stream.open_seq(), stream.open_batch().next_slot());
        self.cache.apply(self.rt, &change, shard, seq, Some(slot));
        self.note_moved(&change);
        self.append(shard).push(Record::Change(change));
        self.note_work(call, shard, None, true);
    }

    /// The part of applying a rename that concerns no one shard.
    pub(super) fn note_moved(&mut self, change: &Change) {
        change.named().for_each(|(to, target)| self.note_place(to, target));
    }

    /// Notes that `target` has been found or put at `place`.
    #[inline]
    pub(crate) fn note_place(&mut self, place: &Place, target: Target) {
        self.cache.note_place(place, target);
        if self.handles.may_have_stores()
            && let Some(mapped) = self.handles.mapped(target.ino)
        {
            mapped.seen_in = Some(place.dir);
        }
    }

    /// Writes `data`, whose end must be a valid size. If the open batch is ripe, it ends where a chunk does, and so
    /// possibly within this write, unless that `is_atomic`.
    pub(crate) fn write(
        &mut self,
        call: CallId,
        ino: Ino,
        mut offset: u64,
        mut data: Bytes,
        is_atomic: bool,
    ) {
        let shard = self.cache[ino].home();
        if self.stream(shard).is_batch_ripe(self.rt.now()) {
            let continues = self.stream(shard).unfinished_chunk() == Some((ino, offset));
            let rest_of_chunk = (offset.next_multiple_of(MAX_CHUNK_BYTES.into()) - offset) as usize;
            let goes_beyond = data.len() > rest_of_chunk;
            if !continues || goes_beyond && is_atomic {
                self.flush(shard);
            } else if goes_beyond {
                self.put(call, ino, offset, data.split_to(rest_of_chunk));
                offset += rest_of_chunk as u64;
            }
        }
        self.put(call, ino, offset, data)
    }

    /// Writes each part at its offset, all in one batch.
    pub(crate) fn write_parts(&mut self, call: CallId, ino: Ino, parts: &[(u64, Bytes)]) {
        let shard = self.cache[ino].home();
        self.flush_if_ripe(shard);
        let written = parts.iter().map(|(offset, data)| *offset..offset + data.len() as u64);
        self.record_edit(call, ino, written, |node, time| {
            parts.iter().for_each(|(offset, data)| node.write(*offset, data.clone(), time))
        })
    }

    fn put(&mut self, call: CallId, ino: Ino, offset: u64, data: Bytes) {
        let written = offset..offset + data.len() as u64;
        self.record_edit(call, ino, once(written), |node, time| node.write(offset, data, time))
    }

    /// Changes a node's attributes or contents with `edit`, which writes no bytes.
    #[inline]
    pub(crate) fn modify(&mut self, call: CallId, ino: Ino, edit: impl FnOnce(&mut Node, Timestamp)) {
        self.record_edit(call, ino, once(0..0), edit)
    }

    #[inline]
    pub(super) fn record_edit(
        &mut self,
        call: CallId,
        ino: Ino,
        written: impl Iterator<Item = Range<u64>>,
        edit: impl FnOnce(&mut Node, Timestamp),
    ) {
        let node = self.cache.node_mut(ino);
        let counted = node.is_charged().then(|| Amount::of(node.attr()));
        edit(node, self.rt.wall_time());
        let shard = node.home();
        let stream = self.sessions[shard].append(self.rt);
        for range in written {
            let modification = node.note_modified(ino, stream.open_seq(), range, self.rt.now());
            stream.open_batch().note_modified(modification);
        }
        if let Some(within) = node.within().filter(|_| node.is_remote()) {
            self.sessions.note_remote_change(self.rt, shard, within);
        }
        counted.into_iter().for_each(|before| self.recount(ino, before));
        self.rt.waiters_mut().wake_inode(ino);
        self.note_work(call, shard, None, false);
        self.flush_if_full(shard);
    }

    #[inline]
    pub(super) fn note_work(
        &mut self,
        call: CallId,
        shard: ShardId,
        made: Option<Ino>,
        changes_namespace: bool,
    ) {
        probe::witness(|| Witness::Recorded { call: call.0, made, batch: self.sessions[shard].open_pack() });
        self.rt.counters_mut().changes += u64::from(changes_namespace);
        let work_count = self.sessions.count_work();
        self.append(shard).note_work(work_count, changes_namespace);
        if self.stream(shard).unfinished_chunk().is_none() {
            // A write that waits for room may have spared this batch, and can seal it now.
            self.rt.waiters_mut().wake(Wait::Ready);
        }
    }
}

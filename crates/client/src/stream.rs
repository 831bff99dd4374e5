//! The numbered batches of one session, from the open one to the last that is not yet saved.

use std::collections::VecDeque;

use bytes::Bytes;
use deputy_proto::{Batch, Ino, Instant, Record, Request, Seq, Span, encode_into};

use crate::handbacks::{Handbacks, Releases};

#[derive(Default)]
pub(crate) struct Stream {
    /// Every batch up to here is saved. `frozen` holds those that follow, and then comes `open`.
    pub(crate) saved: Seq,
    frozen: VecDeque<Frozen>,
    pub(crate) open: Open,
    pub(crate) handbacks: Handbacks,
    /// How many of `frozen` have been sent since the last welcome.
    sent: usize,
    frozen_records: usize,
    frozen_wire_bytes: usize,
    /// Bytes of packs that are not durable yet.
    uploading_bytes: usize,
    /// The backlog, in records, that the shard allows.
    pub(crate) credit: u32,
    /// The backlog, in bytes, up to which it may add to the tree. `None` until the shard has said.
    pub(crate) window: Option<u32>,

    /// The last batch with something that a program did.
    pub(crate) last_work: Seq,
    /// How many things programs had done by then, in all streams.
    pub(crate) work_done: u64,
    /// Recalls answered since a program last did anything.
    pub(crate) idle_answers: u32,
    pub(crate) last_dir_move: Seq,
}

/// The batch that still takes records. They may be amended until it is frozen.
#[derive(Default)]
pub(crate) struct Open {
    pub(crate) records: Vec<Record>,
    /// Inodes whose attributes and contents go into records at the last moment, once for all their changes.
    pub(crate) modified: Vec<Ino>,
    /// The bytes of the pack so far, from files that have already been put into records.
    pub(crate) pack_parts: Vec<Bytes>,
    pub(crate) pack_len: u32,
    /// Bytes written, whether or not they are still there to ship.
    pub(crate) written_bytes: usize,
    /// At least what the records will take on the wire.
    pub(crate) wire_bytes: usize,
    /// When it has lingered enough. `None` while it is empty.
    pub(crate) due: Option<Instant>,
    pub(crate) summary: Summary,
}

/// What must be known about a batch without decoding it.
#[derive(Default)]
pub(crate) struct Summary {
    pub(crate) changes: u64,
    /// The directories of the files that it modifies; `None` for a file whose directories are not known.
    pub(crate) parents: Vec<Option<Ino>>,
    /// The directories whose own attributes it changes.
    pub(crate) dirs: Vec<Ino>,
    pub(crate) releases: Releases,
}

struct Frozen {
    records: Bytes,
    count: usize,
    wire_bytes: usize,
    /// The size of its pack and when the upload began, until the pack is durable.
    uploading: Option<(usize, Instant)>,
    summary: Summary,
}

impl Open {
    pub(crate) fn len(&self) -> usize {
        self.records.len() + self.modified.len()
    }
}

impl Stream {
    /// The number of the open batch.
    pub(crate) fn open_seq(&self) -> Seq {
        Seq(self.saved.0 + self.frozen.len() as u64 + 1)
    }

    pub(crate) fn unsaved_records(&self) -> usize {
        self.frozen_records + self.open.len()
    }

    pub(crate) fn unsaved_wire_bytes(&self) -> usize {
        self.frozen_wire_bytes + self.open.wire_bytes
    }

    pub(crate) fn unshipped_bytes(&self) -> usize {
        self.uploading_bytes + self.open.written_bytes
    }

    /// The size of the first pack that is not durable yet, and when its upload began.
    pub(crate) fn oldest_upload(&self) -> Option<(usize, Instant)> {
        self.frozen.iter().skip(self.sent).find_map(|batch| batch.uploading)
    }

    /// The last batch that is *ready*: it is frozen, and neither it nor any before it waits for the object store.
    pub(crate) fn ready_through(&self) -> Seq {
        let unsent = self.frozen.iter().skip(self.sent).take_while(|batch| batch.uploading.is_none()).count();
        Seq(self.saved.0 + (self.sent + unsent) as u64)
    }

    pub(crate) fn is_ready(&self, seq: Seq) -> bool {
        seq <= self.saved || seq <= self.ready_through()
    }

    /// The records of the frozen batches that are not ready.
    pub(crate) fn held_up_records(&self) -> impl Iterator<Item = Record> {
        let held_up = self.frozen.iter().skip((self.ready_through().0 - self.saved.0) as usize);
        held_up.flat_map(|batch| deputy_proto::decode::<Vec<Record>>(&batch.records).expect("encoded here"))
    }

    /// Numbers the open batch, whose `modified` must all be in records by now. Returns its pack's bytes.
    pub(crate) fn freeze(&mut self, now: Instant) -> Vec<Bytes> {
        let Open { records, pack_parts, pack_len, wire_bytes, summary, .. } = std::mem::take(&mut self.open);
        let mut encoded = Vec::with_capacity(wire_bytes);
        encode_into(&records, &mut encoded);
        let uploading = (pack_len > 0).then_some((pack_len as usize, now));
        self.uploading_bytes += pack_len as usize;
        self.frozen_records += records.len();
        self.frozen_wire_bytes += wire_bytes;
        self.frozen.push_back(Frozen {
            records: encoded.into(),
            count: records.len(),
            wire_bytes,
            uploading,
            summary,
        });
        pack_parts
    }

    pub(crate) fn on_uploaded(&mut self, batch: Seq) {
        let frozen =
            batch.0.checked_sub(self.saved.0 + 1).and_then(|index| self.frozen.get_mut(index as usize));
        if let Some((bytes, _)) = frozen.and_then(|frozen| frozen.uploading.take()) {
            self.uploading_bytes -= bytes;
        }
    }

    pub(crate) fn next_to_send(&mut self) -> Option<Request> {
        let last_sent = Seq(self.saved.0 + self.sent as u64);
        if let Some(handback) = self.handbacks.next_to_send(last_sent) {
            return Some(Request::Handback(handback));
        }
        let records = self.frozen.get(self.sent).filter(|batch| batch.uploading.is_none())?.records.clone();
        self.sent += 1;
        Some(Request::Batch(Batch { seq: last_sent.next(), records }))
    }

    /// Starts sending from the first unsaved batch again. Returns whether any will be sent twice.
    pub(crate) fn rewind(&mut self) -> bool {
        self.handbacks.rewind();
        std::mem::take(&mut self.sent) > 0
    }

    /// Only for a planted bug.
    pub(crate) fn swap_first_batches(&mut self) {
        if self.frozen.len() >= 2 && self.uploading_bytes == 0 {
            self.frozen.swap(0, 1);
        }
    }

    /// Drops the batches that the shard has saved, and returns how many changes were in them.
    pub(crate) fn confirm(&mut self, through: Seq) -> u64 {
        let mut changes = 0;
        while let Some(batch) = self.frozen.pop_front_if(|_| self.saved < through) {
            (self.saved, self.sent) = (self.saved.next(), self.sent.saturating_sub(1));
            self.frozen_records -= batch.count;
            self.frozen_wire_bytes -= batch.wire_bytes;
            changes += batch.summary.changes;
        }
        changes
    }

    /// The summaries of the unsaved batches, newest first.
    fn unsaved(&self) -> impl Iterator<Item = (Seq, &Summary)> {
        let summaries =
            [&self.open.summary].into_iter().chain(self.frozen.iter().rev().map(|batch| &batch.summary));
        (0..=self.open_seq().0).rev().map(Seq).zip(summaries)
    }

    /// The last unsaved batch that gives up any of `span`.
    pub(crate) fn releasing_batch(&self, ino: Ino, span: &Span) -> Option<Seq> {
        self.unsaved().find(|(_, batch)| batch.releases.overlap(ino, span)).map(|(seq, _)| seq)
    }

    /// What is given up in either lane. Until the shard has saved that, whatever it says about those rights may be
    /// out of date, and any that it grants is about to be taken away.
    pub(crate) fn unsaved_releases(&self) -> impl Iterator<Item = &Releases> {
        self.unsaved().map(|(_, batch)| &batch.releases).chain(self.handbacks.unsaved_releases())
    }

    /// Everything unsaved, oldest first.
    pub(crate) fn into_unsaved(self) -> impl Iterator<Item = (Vec<Record>, Summary)> {
        let decoded =
            |batch: Frozen| (deputy_proto::decode(&batch.records).expect("encoded here"), batch.summary);
        self.frozen.into_iter().map(decoded).chain([(self.open.records, self.open.summary)])
    }
}

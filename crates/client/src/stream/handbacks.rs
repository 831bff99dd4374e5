//! A session's second lane: its numbered handbacks, from the oldest unsaved one to the open one.
//!
//! A handback is sent after every batch that was ready when it was sealed, and before all others. So it waits
//! for no upload, and a replay repeats the original order.

use std::collections::VecDeque;

use bytes::Bytes;
use deputy_proto::{Batch, Handback, Ino, Record, Seq, Span, encode};

use super::releases::Releases;

/// A handback is sealed at this many records.
const MAX_RECORDS: usize = 1024;

#[derive(Default)]
pub(super) struct Handbacks {
    /// Every handback up to here is saved. `sealed` holds those that follow, and then comes `open`.
    saved: Seq,
    sealed: VecDeque<Sealed>,
    /// How many of `sealed` have been sent since the last welcome.
    sent: usize,
    open: Vec<Record>,
    open_releases: Releases,
    last_recall_ack: Seq,
    last_unlock: Seq,
}

struct Sealed {
    /// The batch that it follows.
    after: Seq,
    records: Bytes,
    releases: Releases,
}

impl Handbacks {
    fn open_seq(&self) -> Seq {
        Seq(self.saved.0 + self.sealed.len() as u64 + 1)
    }

    pub(super) fn push(&mut self, record: Record) {
        debug_assert!(record.only_gives_back());
        match record {
            Record::RecallAck { .. } => self.last_recall_ack = self.open_seq(),
            // It answers every open recall of its directory.
            Record::Narrow { .. } => {
                self.last_recall_ack = self.open_seq();
                self.open_releases.add_record(&record);
            }
            Record::Unlock { .. } | Record::Lock { .. } | Record::EndCustody { .. } => {
                self.last_unlock = self.open_seq()
            }
            _ => self.open_releases.add_record(&record),
        }
        self.open.push(record);
    }

    /// Notes a right that the open handback gives up, though no record in it names that right.
    pub(super) fn note_release(&mut self, ino: Ino, span: &Span) {
        self.open_releases.add(ino, span);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty() && self.sealed.is_empty()
    }

    pub(super) fn is_full(&self) -> bool {
        self.open.len() >= MAX_RECORDS
    }

    /// Whether it must be sealed even in the middle of an operation, so that it stays far below what a shard refuses.
    pub(super) fn is_overfull(&self) -> bool {
        self.open.len() >= 2 * MAX_RECORDS
    }

    /// Seals the open handback, unless it is empty. Batches up to `after` are ready.
    pub(super) fn seal(&mut self, after: Seq) {
        if !self.open.is_empty() {
            let records = encode(&std::mem::take(&mut self.open)).into();
            self.sealed.push_back(Sealed {
                after,
                records,
                releases: std::mem::take(&mut self.open_releases),
            });
        }
    }

    /// The next one, if it follows no batch later than `batches_sent`.
    pub(super) fn next_to_send(&mut self, batches_sent: Seq) -> Option<Handback> {
        let Sealed { after, records, .. } =
            self.sealed.get(self.sent).filter(|it| it.after <= batches_sent)?;
        self.sent += 1;
        let batch = Batch { seq: Seq(self.saved.0 + self.sent as u64), records: records.clone() };
        Some(Handback { after: *after, batch })
    }

    /// Whether any that is unsaved follows a batch later than this one.
    pub(super) fn follow_more_than(&self, batch: Seq) -> bool {
        self.sealed.iter().any(|sealed| sealed.after > batch)
    }

    /// Starts sending from the first unsaved one again.
    pub(super) fn rewind(&mut self) {
        self.sent = 0;
    }

    pub(super) fn confirm(&mut self, through: Seq) {
        while self.sealed.pop_front_if(|_| self.saved < through).is_some() {
            (self.saved, self.sent) = (self.saved.next(), self.sent.saturating_sub(1));
        }
    }

    pub(super) fn has_unsaved_recall_ack(&self) -> bool {
        self.last_recall_ack > self.saved
    }

    pub(super) fn last_unlock(&self) -> Seq {
        self.last_unlock
    }

    pub(super) fn saved(&self) -> Seq {
        self.saved
    }

    pub(super) fn unsaved_releases(&self) -> impl Iterator<Item = &Releases> {
        self.sealed.iter().map(|sealed| &sealed.releases).chain([&self.open_releases])
    }
}

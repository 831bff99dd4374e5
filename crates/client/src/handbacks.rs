//! A session's second lane: the numbered handbacks, from the open one to the last that is not yet saved.
//!
//! A handback is sent after every batch that could be sent when it was closed, and before all others. So it waits
//! for no upload, and a replay has the order of the first time.

use std::collections::VecDeque;

use bytes::Bytes;
use deputy_proto::{Batch, Handback, Ino, NameRange, Record, Seq, Span, encode};

/// A handback closes at this many records.
const MAX_RECORDS: usize = 1024;

/// The rights that a batch or a handback gives up.
#[derive(Default)]
pub(crate) struct Releases {
    whole: Vec<Ino>,
    names: Vec<(Ino, NameRange)>,
}

impl Releases {
    pub(crate) fn add(&mut self, ino: Ino, span: &Span) {
        match span {
            Span::Whole => self.whole.push(ino),
            Span::Names(range) => self.names.push((ino, range.clone())),
        }
    }

    pub(crate) fn overlap(&self, ino: Ino, span: &Span) -> bool {
        let overlaps = |(dir, range): &(Ino, NameRange)| {
            *dir == ino && !matches!(span, Span::Names(names) if !names.overlaps(range))
        };
        self.whole.contains(&ino) || self.names.iter().any(overlaps)
    }

    pub(crate) fn inodes(&self) -> impl Iterator<Item = Ino> {
        self.whole.iter().copied().chain(self.names.iter().map(|&(dir, _)| dir))
    }
}

#[derive(Default)]
pub(crate) struct Handbacks {
    /// Every handback up to here is saved. `closed` holds those that follow, and then comes `open`.
    saved: Seq,
    closed: VecDeque<Closed>,
    /// How many of `closed` have been sent since the last welcome.
    sent: usize,
    open: Vec<Record>,
    open_releases: Releases,
    last_answer: Seq,
    last_unlock: Seq,
}

struct Closed {
    after: Seq,
    records: Bytes,
    releases: Releases,
}

impl Handbacks {
    fn open_seq(&self) -> Seq {
        Seq(self.saved.0 + self.closed.len() as u64 + 1)
    }

    pub(crate) fn push(&mut self, record: Record) {
        debug_assert!(record.only_gives_back());
        match record {
            Record::RecallAck { .. } => self.last_answer = self.open_seq(),
            Record::Unlock { .. } => self.last_unlock = self.open_seq(),
            _ => {}
        }
        self.open.push(record);
    }

    /// What the open handback gives up.
    pub(crate) fn open_releases(&mut self) -> &mut Releases {
        &mut self.open_releases
    }

    pub(crate) fn is_full(&self) -> bool {
        self.open.len() >= MAX_RECORDS
    }

    /// Closes the open handback, if it has anything. Batches up to `after` can be sent.
    pub(crate) fn close(&mut self, after: Seq) {
        if !self.open.is_empty() {
            let records = encode(&std::mem::take(&mut self.open)).into();
            self.closed.push_back(Closed {
                after,
                records,
                releases: std::mem::take(&mut self.open_releases),
            });
        }
    }

    /// The next one, if its turn comes now that batches up to `batches_sent` have gone.
    pub(crate) fn next_to_send(&mut self, batches_sent: Seq) -> Option<Handback> {
        let Closed { after, records, .. } =
            self.closed.get(self.sent).filter(|it| it.after <= batches_sent)?;
        self.sent += 1;
        let batch = Batch { seq: Seq(self.saved.0 + self.sent as u64), records: records.clone() };
        Some(Handback { after: *after, batch })
    }

    /// Starts sending from the first unsaved one again.
    pub(crate) fn rewind(&mut self) {
        self.sent = 0;
    }

    pub(crate) fn confirm(&mut self, through: Seq) {
        while self.closed.pop_front_if(|_| self.saved < through).is_some() {
            (self.saved, self.sent) = (self.saved.next(), self.sent.saturating_sub(1));
        }
    }

    pub(crate) fn has_unsaved_answer(&self) -> bool {
        self.last_answer > self.saved
    }

    pub(crate) fn has_unsaved_unlock(&self) -> bool {
        self.last_unlock > self.saved
    }

    pub(crate) fn unsaved_releases(&self) -> impl Iterator<Item = &Releases> {
        self.closed.iter().map(|closed| &closed.releases).chain([&self.open_releases])
    }
}

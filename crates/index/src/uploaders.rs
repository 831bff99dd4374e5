//! The batches that have claimed chunks, and for how long others wait for them.
//!
//! A claim passes on if its uploader falls silent, or is *stalled*: much slower than the store is for this server, which
//! writes an object to find out. On a store that is slow for all it lasts, since a second upload would only add to the load.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{Instant, PackId, probe};

/// An upload's time is reckoned from this share of its size, since the store may be overloaded.
const TEST_SHARE: u32 = 8;
const MAX_TEST_BYTES: u32 = 1 << 20;
/// A batch beyond these is not waited for.
const MAX_UPLOADERS: usize = 1 << 17;

pub(crate) struct Uploaders {
    /// A patience, less the time that those who wait need to ask again.
    grace: Duration,
    /// By the batch's own pack.
    all: BTreeMap<PackId, Uploader>,
    /// Those that have kept somebody waiting for long, and are in no test yet.
    suspects: Vec<PackId>,
    test: Option<Test>,
    swept_at: Instant,
}

struct Uploader {
    /// When it first claimed a chunk, or last offered any.
    since: Instant,
    heard_at: Instant,
    /// Zero until it has said.
    bytes: u32,
    is_suspect: bool,
    stalled_at: Option<Instant>,
}

impl Uploader {
    fn new(now: Instant) -> Uploader {
        Uploader { since: now, heard_at: now, bytes: 0, is_suspect: false, stalled_at: None }
    }
}

struct Test {
    number: u64,
    began: Instant,
    bytes: u32,
    suspects: Vec<PackId>,
}

impl Uploaders {
    pub(crate) fn new(patience: Duration) -> Uploaders {
        let (all, suspects, test, swept_at) = Default::default();
        Uploaders { grace: patience * 3 / 4, all, suspects, test, swept_at }
    }

    pub(crate) fn on_claimed(&mut self, now: Instant, batch: PackId) {
        let has_room = self.all.len() < MAX_UPLOADERS;
        match self.all.get_mut(&batch) {
            Some(uploader) if now < uploader.heard_at + self.grace => uploader.heard_at = now,
            _ if has_room => _ = self.all.insert(batch, Uploader::new(now)),
            _ => {}
        }
    }

    /// One of its uploads has ended, so any other starts afresh.
    pub(crate) fn on_offered(&mut self, now: Instant, batch: PackId) {
        self.all.entry(batch).and_modify(|uploader| *uploader = Uploader::new(now));
    }

    pub(crate) fn on_heard(&mut self, now: Instant, batch: PackId, bytes: u32) {
        if let Some(uploader) = self.all.get_mut(&batch) {
            (uploader.heard_at, uploader.bytes) = (now, bytes);
        }
    }

    /// Whether to have another wait for the chunks that `batch` has claimed.
    pub(crate) fn is_worth_waiting_for(&mut self, now: Instant, batch: PackId) -> bool {
        let Some(uploader) = self.all.get_mut(&batch).filter(|it| now < it.heard_at + self.grace) else {
            return false;
        };
        if uploader.stalled_at.is_some_and(|at| at <= now) {
            probe::reached("passed on the claim of a stalled uploader");
            return false;
        }
        if uploader.bytes > 0 && !uploader.is_suspect && now.since(uploader.since) >= self.grace * 2 / 3 {
            uploader.is_suspect = true;
            self.suspects.push(batch);
        }
        true
    }

    /// The size of the object to write, if a test is due.
    pub(crate) fn start_test(&mut self, now: Instant, number: u64) -> Option<u32> {
        if self.test.is_some() {
            return None;
        }
        let suspects = std::mem::take(&mut self.suspects);
        let bytes = suspects
            .iter()
            .filter_map(|it| Some(self.all.get(it)?.bytes))
            .max()?
            .div_ceil(TEST_SHARE)
            .clamp(1, MAX_TEST_BYTES);
        self.test = Some(Test { number, began: now, bytes, suspects });
        Some(bytes)
    }

    /// A test that has failed counts like any other: a server that can't write can't copy, so waiting is of no use.
    pub(crate) fn on_tested(&mut self, now: Instant, number: u64) {
        let Some(test) = self.test.take_if(|test| test.number == number) else { return };
        for batch in test.suspects {
            if let Some(uploader) = self.all.get_mut(&batch).filter(|it| it.is_suspect) {
                let allowed =
                    now.since(test.began).saturating_mul(1 + uploader.bytes.div_ceil(test.bytes).min(32));
                uploader.stalled_at = Some(uploader.since + allowed.max(self.grace));
            }
        }
    }

    pub(crate) fn forget_the_silent(&mut self, now: Instant) {
        if now.since(self.swept_at) >= self.grace {
            self.swept_at = now;
            self.all.retain(|_, uploader| now < uploader.heard_at + self.grace);
            self.suspects.retain(|batch| self.all.contains_key(batch));
        }
    }
}

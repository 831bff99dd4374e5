//! Stamping changes with the *tick* that the kernel stamps local files with, where that lags behind the present.
//!
//! Only that very time is in order with a local file made just before, and with one made just after. But a directory must not show one
//! mtime for two states. So its changes share a tick only while nobody can have seen it. Any other is stamped *ahead*, and its
//! caller must be kept waiting until the tick has passed that.

use deputy_proto::{Ino, Seq, Timestamp};
use rustc_hash::FxHashMap;

use crate::api::CallId;

#[derive(Default)]
pub struct Ticks {
    /// `None` if changes get the precise time.
    latest: Option<Timestamp>,
    /// The directories that got that time first in this batch, and have not been shown since.
    unshown: FxHashMap<Ino, Seq>,
    ahead: FxHashMap<CallId, Timestamp>,
}

impl Ticks {
    /// Before each input, or never.
    pub fn set(&mut self, tick: Timestamp) {
        if self.latest.replace(tick) != Some(tick) {
            self.unshown.clear();
            self.ahead.retain(|_, stamp| Ticks::is_worth_waiting_for(*stamp, tick));
        }
    }

    /// A stamp that is more than two of the longest ticks ahead follows that of a faster clock.
    pub fn is_worth_waiting_for(stamp: Timestamp, tick: Timestamp) -> bool {
        (1..=20_000_000).contains(&stamp.0.saturating_sub(tick.0))
    }

    /// Before a program is told this directory's times.
    pub fn show(&mut self, dir: Ino) {
        self.unshown.remove(&dir);
    }

    /// Whether that would make a difference.
    pub fn is_unshown(&self, dir: Ino) -> bool {
        self.unshown.contains_key(&dir)
    }

    /// The stamp that the tick must reach before this call returns.
    pub fn take_stamp_ahead(&mut self, call: CallId) -> Option<Timestamp> {
        self.ahead.remove(&call)
    }

    pub(crate) fn latest(&self) -> Option<Timestamp> {
        self.latest
    }

    /// `dir` gets the latest tick for the first time.
    pub(crate) fn note_first(&mut self, dir: Ino, open_batch: Seq) {
        self.unshown.extend(self.latest.map(|_| (dir, open_batch)));
    }

    /// Other clients may see whatever is in an earlier batch.
    pub(crate) fn may_repeat(&self, dir: Ino, open_batch: Seq) -> bool {
        self.unshown.get(&dir) == Some(&open_batch)
    }

    pub(crate) fn note_ahead(&mut self, call: CallId, stamp: Timestamp) {
        self.ahead.extend(self.latest.map(|_| (call, stamp)));
    }
}

//! How many sealed bytes may be on their way to the object store: about what it takes in a second.
//!
//! Whatever is on its way is ahead of the next sync or recall, so this bounds their wait. Writers wait for room. Batches
//! shrink with the window, so that room comes a little at a time.
//!
//! But a store may be slow from too many requests, and smaller batches would then only make more. So they keep an *economical* size, an eighth of a full one,
//! unless the store is very slow.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::Instant;

use crate::api::Config;

/// A last batch comes on top of the window, and a sync waits for both.
const TARGET: Duration = Duration::from_millis(700);
/// After this long with no upload, a large window says nothing of the store.
const BELIEVED_FOR: Duration = Duration::from_secs(5);
const BATCHES_PER_WINDOW: usize = 4;
/// A batch shrinks below its economical size only if that would take longer than this.
const LONGEST_UPLOAD: Duration = Duration::from_secs(2);
/// More uploads than a window has, so that all that ended during one are known.
const REMEMBERED_UPLOADS: usize = 64;

pub(super) struct Pace {
    window: usize,
    believed_until: Instant,
    full_batch_bytes: usize,
    /// What the store has lately taken in [`LONGEST_UPLOAD`].
    affordable_bytes: usize,
    /// When each ended, and its size.
    recent: VecDeque<(Instant, u32)>,
}

impl Pace {
    pub(super) fn new(config: &Config) -> Pace {
        let (window, full_batch_bytes) = (usize::MAX, config.batch_bytes);
        let (believed_until, affordable_bytes, recent) = Default::default();
        Pace { window, believed_until, full_batch_bytes, affordable_bytes, recent }
    }

    /// Whether writers must wait while so many bytes are sealed. An economical batch takes its room out of the window.
    pub(super) fn is_full(&self, now: Instant, sealed_bytes: usize) -> bool {
        let excess = self.batch_bytes() - self.share_of_window();
        sealed_bytes > 0 && sealed_bytes + excess >= self.window(now)
    }

    fn window(&self, now: Instant) -> usize {
        if now < self.believed_until { self.window } else { self.window.min(2 * self.full_batch_bytes) }
    }

    pub(super) fn batch_bytes(&self) -> usize {
        self.share_of_window().max(self.affordable_bytes.min(self.full_batch_bytes / 8))
    }

    fn share_of_window(&self) -> usize {
        (self.window / BATCHES_PER_WINDOW).clamp(self.smallest_batch_bytes(), self.full_batch_bytes)
    }

    /// Below this, objects would cost a slow store more than their bytes do.
    fn smallest_batch_bytes(&self) -> usize {
        self.full_batch_bytes.div_ceil(64)
    }

    /// An upload that began `since` then has ended.
    pub(super) fn on_uploaded(&mut self, now: Instant, since: Instant, bytes: u32) {
        self.recent.truncate(REMEMBERED_UPLOADS - 1);
        self.recent.push_front((now, bytes));
        let meanwhile = self.recent.iter().filter(|&&(at, _)| at > since || at == now);
        let (taken, took) = (meanwhile.map(|&(_, bytes)| f64::from(bytes)).sum::<f64>(), now.since(since));
        let taken_in = |time: Duration| (taken * time.div_duration_f64(took)) as usize;
        self.affordable_bytes = taken_in(LONGEST_UPLOAD);
        // Otherwise any split of the store among its clients would last. The same little more for each evens it out.
        let window = taken_in(TARGET).saturating_add(self.smallest_batch_bytes());
        // A quick upload may have had the store to itself for a moment, so the window follows it only by steps.
        let grown = window.clamp(self.window(now), self.window(now).saturating_add(bytes as usize / 4));
        self.window = if took > TARGET { window } else { grown };
        self.believed_until = now + BELIEVED_FOR;
    }

    /// So many bytes have been found, and need no upload. A client that finds them all would otherwise never speed up again.
    pub(super) fn on_spared(&mut self, bytes: usize) {
        self.window = self.window.saturating_add(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;

    /// The size of a batch after fifty uploads in turn, where one of so many bytes `takes` so many milliseconds.
    fn settled_batch_bytes(takes: impl Fn(usize) -> u64) -> usize {
        let (mut pace, mut now) = (Pace::new(&Config { batch_bytes: 8 << 20, ..config() }), 0);
        for _ in 0..50 {
            let (bytes, since) = (pace.batch_bytes(), now);
            now += takes(bytes);
            pace.on_uploaded(ms(now), ms(since), bytes as u32);
        }
        pace.batch_bytes()
    }

    #[test]
    fn batches_keep_a_megabyte_where_any_upload_takes_a_second_and_a_half() {
        assert_eq!(settled_batch_bytes(|_| 1500), 1 << 20);
    }

    #[test]
    fn batches_shrink_to_what_a_narrow_link_carries_in_two_seconds() {
        assert!((190_000..=210_000).contains(&settled_batch_bytes(|bytes| bytes as u64 / 100)));
    }
}

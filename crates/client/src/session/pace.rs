//! How many sealed bytes may be on their way to the object store: about what it takes in a second.
//!
//! Whatever is on its way is ahead of the next sync or recall, so this bounds their wait. Writers wait for room. Batches
//! shrink with the window, so that room comes a little at a time.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::Instant;

use crate::api::Config;

/// A last batch comes on top of the window, and a sync waits for both.
const TARGET: Duration = Duration::from_millis(700);
/// After this long with no upload, a large window says nothing of the store.
const BELIEVED_FOR: Duration = Duration::from_secs(5);
const BATCHES_PER_WINDOW: usize = 4;
/// More uploads than a window has, so that all that ended during one are known.
const REMEMBERED_UPLOADS: usize = 64;

pub(super) struct Pace {
    window: usize,
    believed_until: Instant,
    full_batch_bytes: usize,
    /// When each ended, and its size.
    recent: VecDeque<(Instant, u32)>,
}

impl Pace {
    pub(super) fn new(config: &Config) -> Pace {
        let (window, full_batch_bytes) = (usize::MAX, config.batch_bytes);
        Pace { window, believed_until: Instant::default(), full_batch_bytes, recent: VecDeque::new() }
    }

    pub(super) fn window(&self, now: Instant) -> usize {
        if now < self.believed_until { self.window } else { self.window.min(2 * self.full_batch_bytes) }
    }

    pub(super) fn batch_bytes(&self) -> usize {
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
        let estimate = (taken * TARGET.as_secs_f64() / took.as_secs_f64()) as usize;
        // Otherwise any split of the store among its clients would last. The same little more for each evens it out.
        let window = estimate.saturating_add(self.smallest_batch_bytes());
        // A quick upload may have had the store to itself, and so proves only that it can take at least that.
        self.window = if took > TARGET { window } else { window.max(self.window(now)) };
        self.believed_until = now + BELIEVED_FOR;
    }

    /// So many bytes have been found, and need no upload. A client that finds them all would otherwise never speed up again.
    pub(super) fn on_spared(&mut self, bytes: usize) {
        self.window = self.window.saturating_add(bytes);
    }
}

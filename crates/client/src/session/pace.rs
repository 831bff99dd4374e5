//! How many sealed bytes may be on their way to the object store: about what it takes in a second.
//!
//! Whatever is on its way is ahead of the next sync or recall, so this bounds their wait. Writers wait for room. Batches
//! shrink with the window, so that room comes a little at a time.
//!
//! But a store may be slow from too many requests, and smaller batches would then only make more. So they keep an *economical* size, an eighth of a full one,
//! unless uploads are very slow. Those shrink further if that makes them quicker, and otherwise grow.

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
    /// A batch is at least this large, however small the window is.
    economical_bytes: usize,
    /// The latest is first.
    recent: VecDeque<Upload>,
}

#[derive(Clone, Copy)]
struct Upload {
    ended: Instant,
    bytes: u32,
    took: Duration,
    /// Its bytes, and those of the other uploads that ended meanwhile.
    taken: f64,
}

impl Upload {
    fn taken_in(&self, time: Duration) -> usize {
        (self.taken * time.div_duration_f64(self.took)) as usize
    }

    /// Whether the times of the two grow at least as the square root of their sizes. Below that, the larger gains more in
    /// throughput than it loses in delay. `None` if their sizes are too alike to tell.
    fn depends_on_size(&self, other: &Upload) -> Option<bool> {
        let (sizes, times) = (self.taken / other.taken, self.took.div_duration_f64(other.took));
        (sizes.max(sizes.recip()) >= 1.5).then(|| times.ln() / sizes.ln() >= 0.5)
    }
}

impl Pace {
    pub(super) fn new(config: &Config) -> Pace {
        let (window, full_batch_bytes) = (usize::MAX, config.batch_bytes);
        let (believed_until, economical_bytes, recent) = Default::default();
        Pace { window, believed_until, full_batch_bytes, economical_bytes, recent }
    }

    /// Whether writers must wait while so many bytes are sealed. An economical batch takes its room out of the window.
    pub(super) fn is_full(&self, now: Instant, sealed_bytes: usize) -> bool {
        let excess = self.batch_bytes() - self.share_of_window();
        sealed_bytes > 0 && sealed_bytes + excess >= self.window(now)
    }

    fn window(&self, now: Instant) -> usize {
        if now < self.believed_until { self.window } else { self.window.min(2 * self.full_batch_bytes) }
    }

    /// By its latest upload, or zero if that was too long ago. Unlike the window, this does not grow with bytes that are found.
    pub(super) fn taken_in_a_second(&self, now: Instant) -> usize {
        let latest = self.recent.front().filter(|_| now < self.believed_until);
        latest.map_or(0, |upload| upload.taken_in(Duration::from_secs(1)))
    }

    pub(super) fn batch_bytes(&self) -> usize {
        self.share_of_window().max(self.economical_bytes)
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
        let meanwhile = self.recent.iter().filter(|it| it.ended > since || it.ended == now);
        let taken = meanwhile.map(|it| it.bytes).chain([bytes]).map(f64::from).sum();
        let upload = Upload { ended: now, bytes, took: now.since(since), taken };
        self.economical_bytes = self.economical_after(&upload);
        self.recent.push_front(upload);
        // Otherwise any split of the store among its clients would last. The same little more for each evens it out.
        let window = upload.taken_in(TARGET).saturating_add(self.smallest_batch_bytes());
        // A quick upload may have had the store to itself for a moment, so the window follows it only by steps.
        let grown = window.clamp(self.window(now), self.window(now).saturating_add(bytes as usize / 4));
        self.window = if upload.took > TARGET { window } else { grown };
        self.believed_until = now + BELIEVED_FOR;
    }

    fn economical_after(&self, upload: &Upload) -> usize {
        let affordable = upload.taken_in(LONGEST_UPLOAD).min(self.full_batch_bytes / 8);
        if upload.took <= LONGEST_UPLOAD {
            return affordable;
        }
        // Only slow uploads tell why uploads are slow.
        let mut slow = self.recent.iter().take_while(|it| it.took > LONGEST_UPLOAD);
        let can_shrink = upload.bytes as usize > 2 * self.smallest_batch_bytes();
        match slow.find_map(|earlier| upload.depends_on_size(earlier)) {
            None if can_shrink => affordable,
            // Times are noisy, so one comparison undoes only one step of growth.
            Some(true) => affordable.max(self.batch_bytes() / 2),
            None | Some(false) => (2 * self.batch_bytes()).min(self.full_batch_bytes),
        }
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

    /// The MB a second and the mean seconds of an upload, in ten minutes of 4,000 clients that each have one on its way.
    /// The store takes so many requests a second in turn, and then shares so many MB a second equally. Times vary by a third.
    fn crowd(requests: f64, megabytes: f64) -> (u64, f64) {
        const CLIENTS: f64 = 4000.0;
        let (mut pace, mut rng) =
            (Pace::new(&Config { batch_bytes: 8 << 20, ..config() }), fastrand::Rng::with_seed(1));
        let (mut now, mut total, mut uploads) = (0, 0, 0);
        while now < 600_000 {
            let (bytes, since) = (pace.batch_bytes(), now);
            let seconds = CLIENTS * (1.0 / requests).max(bytes as f64 / 1e6 / megabytes);
            now += (seconds * (667.0 + 667.0 * rng.f64())) as u64;
            pace.on_uploaded(ms(now), ms(since), bytes as u32);
            (total, uploads) = (total + bytes as u64, uploads + 1);
        }
        (total * CLIENTS as u64 / now / 1000, now as f64 / 1e3 / f64::from(uploads))
    }

    #[test]
    fn only_a_recent_upload_tells_what_the_store_takes() {
        let mut pace = Pace::new(&config());
        assert_eq!(pace.taken_in_a_second(ms(0)), 0);
        pace.on_uploaded(ms(250), ms(0), 1 << 20);
        pace.on_spared(64 << 20);
        assert_eq!([5249, 5250].map(|now| pace.taken_in_a_second(ms(now))), [4 << 20, 0]);
    }

    #[test]
    fn a_store_that_is_short_of_requests_gets_large_batches() {
        let (megabytes, _) = crowd(450.0, 2000.0);
        assert!(megabytes > 1000, "{megabytes}");
    }

    #[test]
    fn a_store_that_is_short_of_bandwidth_gets_small_batches() {
        let (_, seconds) = crowd(100_000.0, 200.0);
        assert!(seconds < 5.0, "{seconds}");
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

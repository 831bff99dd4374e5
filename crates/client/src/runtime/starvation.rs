//! For how long this client has lately had to wait for a processor, or been paused. It can tell by its timer being late.
//!
//! What it waits for is then slow through no fault of the store's or another shard's, so it reports only the rest of the wait.
//! Nor is it a server's fault that a welcome has not been read yet.

use std::time::Duration;

use deputy_proto::{Instant, Progress};

/// A timer that is less late than this shows nothing.
const JITTER: Duration = Duration::from_millis(50);
/// With a holder's patience, this fits in the default recall timeout.
const MOST: Duration = Duration::from_millis(2400);
/// It is forgotten once the timer has been punctual for this long.
const MEMORY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Starvation {
    total: Duration,
    seen_at: Instant,
}

impl Starvation {
    /// The client runs `now`, and last did so at `before`. Its timer was `due` then.
    #[inline]
    pub(super) fn note(&mut self, before: Instant, due: Instant, now: Instant) {
        if now > due + JITTER {
            let from = due.max(before);
            (self.total, self.seen_at) = ((self.at(from) + now.since(from)).min(MOST), now);
        }
    }

    pub(super) fn discount(&self, now: Instant, mut progress: Progress) -> Progress {
        if let Progress::Uploading { age, .. } | Progress::AwaitingShard { age, .. } = &mut progress {
            *age = age.saturating_sub(self.at(now));
        }
        progress
    }

    pub(super) fn at(&self, time: Instant) -> Duration {
        if time.since(self.seen_at) < MEMORY { self.total } else { Duration::ZERO }
    }
}

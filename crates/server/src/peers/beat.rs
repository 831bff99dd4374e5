//! How long a link to another server lets frames gather between two writes.
//!
//! Each write is a packet, and brings an acknowledgement. A server that replicates to and from many others would spend
//! half its packets so. While many of its links are busy, each of those therefore writes on a *beat*. A few programs that
//! wait for each commit keep only a few links busy, and lose nothing.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A link is busy if it carried so many appends and their answers in the last `WINDOW`.
const BUSY: usize = 8;
const WINDOW: Duration = Duration::from_millis(250);
/// With fewer busy links there is no beat.
const MANY_LINKS: u32 = 8;
/// So a server makes at most 4,000 such writes a second, however many others there are. Each commit waits for two beats at most.
const BEAT_PER_LINK: Duration = Duration::from_micros(250);

/// How many of a server's links are busy.
#[derive(Clone, Default)]
pub(super) struct BusyLinks(Arc<AtomicU32>);

pub(super) struct Beat {
    links: BusyLinks,
    is_busy: bool,
    since: Instant,
    appends: usize,
}

impl Beat {
    pub(super) fn new(links: &BusyLinks, now: Instant) -> Beat {
        Beat { links: links.clone(), is_busy: false, since: now, appends: 0 }
    }

    /// The link writes so many `appends` and answers to them. Returns when it may write again.
    pub(super) fn on_write(&mut self, now: Instant, appends: usize) -> Instant {
        self.appends += appends;
        if now >= self.since + WINDOW {
            self.set_busy(self.appends >= BUSY);
            (self.since, self.appends) = (now, 0);
        }
        let links = self.links.0.load(Relaxed);
        if self.is_busy && links >= MANY_LINKS { now + BEAT_PER_LINK * links } else { now }
    }

    fn set_busy(&mut self, is_busy: bool) {
        match (std::mem::replace(&mut self.is_busy, is_busy), is_busy) {
            (false, true) => _ = self.links.0.fetch_add(1, Relaxed),
            (true, false) => _ = self.links.0.fetch_sub(1, Relaxed),
            _ => {}
        }
    }
}

impl Drop for Beat {
    fn drop(&mut self) {
        self.set_busy(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_link_among_many_has_a_beat() {
        let (links, start) = (BusyLinks::default(), Instant::now());
        let mut beats = Vec::from_iter((0..9).map(|_| Beat::new(&links, start)));
        let now = start + WINDOW;
        let pauses = Vec::from_iter(beats[..8].iter_mut().map(|beat| beat.on_write(now, BUSY) - now));
        assert_eq!((pauses[6], pauses[7]), (Duration::ZERO, 8 * BEAT_PER_LINK));
        assert_eq!(beats[8].on_write(now, BUSY - 1), now);
        beats.remove(0);
        assert_eq!(beats[0].on_write(now, 1), now, "a link that has ended is not busy");
    }
}

//! Whether a copy's notes go to the index by way of another server too.
//!
//! That doubles the index's work, so silence is no reason for it: the index may only be slow. A silent index gets two *pings*, which
//! it answers at once and in kind. The link counts as dead if only the one with a detour is answered, and until a direct one is.

use std::time::Duration;

use deputy_proto::{Instant, probe};

/// It pings an index that has owed an answer for so long and has said nothing, and no more often.
const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(500);
/// The direct answer may come so much later than the other.
const MAX_LAG: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Route {
    heard_at: Instant,
    pinged_at: Instant,
    last_ping: u64,
    /// The latest ping that has been answered directly.
    last_direct: u64,
    link: Link,
}

#[derive(Default)]
enum Link {
    #[default]
    Alive,
    /// This `ping` has been answered by its detour alone.
    Suspect { ping: u64, since: Instant },
    /// No later ping than that has been answered directly.
    Dead { ping: u64 },
}

impl Route {
    pub(crate) fn takes_detour(&self) -> bool {
        matches!(self.link, Link::Dead { .. })
    }

    pub(crate) fn on_heard(&mut self, now: Instant) {
        self.heard_at = now;
    }

    /// The index has moved, and this server may not know yet where to.
    pub(crate) fn distrust(&mut self) {
        self.link = Link::Dead { ping: self.last_ping };
    }

    /// Whether to ping an index that has `owed` an answer since then.
    pub(crate) fn is_ping_due(&self, now: Instant, owed: Instant) -> bool {
        now.since(self.pinged_at) >= SUSPICIOUS_SILENCE
            && (self.takes_detour() || now.since(owed.max(self.heard_at)) >= SUSPICIOUS_SILENCE)
    }

    /// Their numbers rise.
    pub(crate) fn on_ping(&mut self, now: Instant, number: u64) {
        (self.pinged_at, self.last_ping) = (now, number);
    }

    pub(crate) fn on_pong(&mut self, now: Instant, number: u64, took_detour: bool) {
        if !took_detour {
            self.last_direct = self.last_direct.max(number);
        }
        match self.link {
            Link::Alive if self.last_direct < number => {
                self.link = Link::Suspect { ping: number, since: now }
            }
            Link::Suspect { ping, .. } if ping <= self.last_direct => self.link = Link::Alive,
            Link::Dead { ping } if ping < self.last_direct => self.link = Link::Alive,
            _ => {}
        }
    }

    /// Returns true once, when the link turns out to be dead.
    pub(crate) fn has_just_died(&mut self, now: Instant) -> bool {
        let has_died = matches!(self.link, Link::Suspect { since, .. } if now.since(since) >= MAX_LAG);
        if has_died {
            probe::reached("a copy of the index found its link to the index dead");
            self.distrust();
        }
        has_died
    }
}

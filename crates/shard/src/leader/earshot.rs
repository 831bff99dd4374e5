//! Whether clients can be heard at all. If none can, a holder's silence says nothing about that holder.
//!
//! A *lull* is a spell in which nobody is heard. From here, a network that has failed looks the same as clients that have all
//! died. Only its end tells them apart: if a client comes back, it was an outage, and the others need time to come back too.

use std::time::Duration;

use deputy_proto::Instant;

use crate::config::Config;

/// How long after the first client the others may take to come back from an outage.
const RETURNING: Duration = Duration::from_secs(2);

pub(super) struct Earshot {
    longest_gap: Duration,
    heard_at: Instant,
    /// The end of the latest outage, with the time for returning. It may be still to come.
    outage_end: Instant,
    /// Since when the network is known to have worked. It is never before `outage_end`.
    working_since: Instant,
}

impl Earshot {
    pub(super) fn new(now: Instant, config: &Config) -> Earshot {
        let longest_gap = config.longest_renewal_gap();
        Earshot { longest_gap, heard_at: now, outage_end: Instant::default(), working_since: now }
    }

    /// A client that already had a session has been heard.
    pub(super) fn on_client(&mut self, now: Instant) {
        if self.is_lull(now) {
            (self.outage_end, self.working_since) = (now + RETURNING, now + RETURNING);
        }
        self.heard_at = now;
    }

    /// One that had no reason to speak before has been heard. It has been `in_touch_for` so long with other shards.
    pub(super) fn on_newcomer(&mut self, now: Instant, in_touch_for: Duration) {
        if self.is_lull(now) {
            self.working_since = self.working_since.max(now.before(in_touch_for));
        }
        self.heard_at = now;
    }

    pub(super) fn is_lull(&self, now: Instant) -> bool {
        now.since(self.heard_at) > self.longest_gap
    }

    /// When anybody was last heard.
    pub(super) fn heard_at(&self) -> Instant {
        self.heard_at
    }

    pub(super) fn outage_end(&self) -> Instant {
        self.outage_end
    }

    pub(super) fn working_since(&self) -> Instant {
        self.working_since
    }
}

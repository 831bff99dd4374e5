//! Whether clients can be heard at all. If none can, a holder's silence says nothing about that holder.
//!
//! A *lull* is a spell in which nobody is heard. From here, a network that has failed looks the same as clients that have all
//! died. Only its end tells them apart: if a client comes back, it was an outage, and the others need time to come back too.

use std::time::Duration;

use deputy_proto::Instant;

use crate::config::Config;
use crate::timer::{Timer, TimerTable};

pub(crate) struct Earshot {
    longest_gap: Duration,
    heard_at: Instant,
    /// Since when the network is known to have worked. After an outage that is the end of [`Timer::Returning`], which may be still to come.
    working_since: Instant,
}

impl Earshot {
    pub(crate) fn new(now: Instant, config: &Config) -> Earshot {
        let longest_gap = config.longest_renewal_gap();
        Earshot { longest_gap, heard_at: now, working_since: now }
    }

    /// A client that already had a session has been heard.
    pub(crate) fn on_client(&mut self, now: Instant, timers: &mut TimerTable) {
        if self.is_lull(now) {
            self.working_since = timers.start(Timer::Returning, now);
        }
        self.heard_at = now;
    }

    /// One that had no reason to speak before has been heard. It has been `in_touch_for` so long with other shards.
    pub(crate) fn on_newcomer(&mut self, now: Instant, in_touch_for: Duration) {
        if self.is_lull(now) {
            self.working_since = self.working_since.max(now.before(in_touch_for));
        }
        self.heard_at = now;
    }

    pub(crate) fn is_lull(&self, now: Instant) -> bool {
        now.since(self.heard_at) > self.longest_gap
    }

    /// When anybody was last heard.
    pub(crate) fn heard_at(&self) -> Instant {
        self.heard_at
    }

    pub(crate) fn working_since(&self) -> Instant {
        self.working_since
    }
}

//! Whether clients can be heard at all. If none can, a holder's silence says nothing about that holder.
//!
//! A *lull* is a spell in which nobody is heard. From here, a network that has failed looks the same as clients that have all
//! died. Only its end tells them apart: if a client comes back, it was an outage, and the others need time to come back too.
//! It is no lull if all are quiet, and none has been missed.

use std::collections::BTreeSet;
use std::time::Duration;

use deputy_proto::{ConnId, Instant};

use crate::config::Config;
use crate::timer::{Timer, TimerTable};

pub(crate) struct Earshot {
    /// The connections of the clients with which servers move directories, and remove expired trees. Those get through when no mount does.
    errands: BTreeSet<ConnId>,
    longest_gap: Duration,
    heard_at: Instant,
    /// When anybody was last heard, or nobody was expected to be.
    well_at: Instant,
    /// Whether a session has become overdue since anybody was heard.
    has_missed: bool,
    /// Since when the network is known to have worked. After an outage that is the end of [`Timer::Returning`], which may be still to come.
    working_since: Instant,
}

impl Earshot {
    pub(crate) fn new(now: Instant, config: &Config) -> Earshot {
        let longest_gap = config.longest_renewal_gap();
        Earshot {
            errands: BTreeSet::new(),
            longest_gap,
            heard_at: now,
            well_at: now,
            has_missed: false,
            working_since: now,
        }
    }

    pub(crate) fn on_label(&mut self, conn: ConnId, label: &str) {
        if label.starts_with("server-") && matches!(label.split_once(':'), Some((_, "move" | "expiry"))) {
            self.errands.insert(conn);
        }
    }

    pub(crate) fn on_disconnect(&mut self, conn: ConnId) {
        self.errands.remove(&conn);
    }

    /// Whether to hear from it shows that mounts can be heard.
    pub(crate) fn is_witness(&self, conn: ConnId) -> bool {
        !self.errands.contains(&conn)
    }

    /// A client that already had a session has been heard.
    pub(crate) fn on_client(&mut self, now: Instant, timers: &mut TimerTable) {
        if self.is_lull(now) {
            self.working_since = timers.start(Timer::Returning, now);
        }
        self.hear(now);
    }

    /// One that had no reason to speak before has been heard. It has been `in_touch_for` so long with other shards.
    pub(crate) fn on_newcomer(&mut self, now: Instant, in_touch_for: Duration) {
        if self.is_lull(now) {
            self.working_since = self.working_since.max(now.before(in_touch_for));
        }
        self.hear(now);
    }

    /// A quiet client has been out of touch, so the others may have been too.
    pub(crate) fn on_outage_over(&mut self, now: Instant, timers: &mut TimerTable) {
        self.well_at = self.heard_at;
        self.on_client(now, timers);
    }

    fn hear(&mut self, now: Instant) {
        (self.heard_at, self.well_at, self.has_missed) = (now, now, false);
    }

    pub(crate) fn on_missed(&mut self) {
        self.has_missed = true;
    }

    /// Nobody is expected to speak.
    pub(crate) fn excuse(&mut self, now: Instant) {
        if !self.has_missed {
            self.well_at = now;
        }
    }

    pub(crate) fn hears_any(&self, now: Instant) -> bool {
        now.since(self.heard_at) <= self.longest_gap
    }

    pub(crate) fn is_lull(&self, now: Instant) -> bool {
        now.since(self.well_at) > self.longest_gap
    }

    /// When anybody was last heard.
    pub(crate) fn heard_at(&self) -> Instant {
        self.heard_at
    }

    pub(crate) fn working_since(&self) -> Instant {
        self.working_since
    }
}

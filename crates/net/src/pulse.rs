//! Finding dead connections: a machine that lost its power or its network says nothing, and nor does TCP.
//!
//! Each end visits each link once a second, and sends a heartbeat if it has sent nothing since the last visit.
//! Heartbeats are not answers, so a server that has stopped reading still proves that it lives. Silence is
//! counted in visits and not in seconds, so a process that was itself paused blames nobody.

use std::iter::StepBy;
use std::ops::Range;
use std::time::{Duration, Instant};

pub(crate) const VISIT_INTERVAL: Duration = Duration::from_secs(1);
/// A live link is silent for at most two visits.
const MAX_SILENT_VISITS: u8 = 6;

#[derive(Default)]
pub(crate) struct Pulse {
    spoke: bool,
    silent_visits: u8,
}

impl Pulse {
    pub(crate) fn heard(&mut self) {
        self.silent_visits = 0;
    }

    pub(crate) fn spoke(&mut self) {
        self.spoke = true;
    }

    /// Counts a visit, and says whether a heartbeat is due.
    pub(crate) fn visit(&mut self) -> bool {
        self.silent_visits = self.silent_visits.saturating_add(1);
        !std::mem::take(&mut self.spoke)
    }

    pub(crate) fn is_dead(&self) -> bool {
        self.silent_visits > MAX_SILENT_VISITS
    }
}

/// The schedule of visits to a table of links: a slice at a time, so that heartbeats don't leave in one burst.
pub struct Rounds {
    due: Instant,
    slice: usize,
}

impl Rounds {
    const SLICES: usize = 10;

    pub fn new(now: Instant) -> Rounds {
        Rounds { due: now, slice: 0 }
    }

    pub fn due(&self) -> Instant {
        self.due
    }

    /// Which of `slots` places to visit now, if any.
    pub fn take(&mut self, now: Instant, slots: usize) -> StepBy<Range<usize>> {
        if now < self.due {
            return (0..0).step_by(1);
        }
        self.due = now + VISIT_INTERVAL / Self::SLICES as u32;
        self.slice = (self.slice + 1) % Self::SLICES;
        (self.slice..slots).step_by(Self::SLICES)
    }
}

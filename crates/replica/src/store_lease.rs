//! A leader serves only within a *store lease*: for so long after it began a reading of the object store that showed no rival history.
//!
//! An override that may have passed over a running majority outwaits that, so two histories never serve at once.
//! The lease goes by the clock and not by ticks, since it must run out while a replica is frozen.

use std::time::Duration;

use deputy_proto::Instant;

use crate::era::{Mark, overrides};

/// Any client can write a mark, and should not hold up an override for longer than a true one could.
const LONGEST: Duration = Duration::from_secs(3600);
/// A replica that was frozen for this long may have been started elsewhere from its disk, which outwaits nothing.
const FREEZE: Duration = Duration::from_secs(2);
/// So it waits this long for a new reading, though its lease holds.
const THAW_TICKS: u64 = 60;

/// When every lease that `mark` allows has ended, on clocks that run within a tenth of the same speed.
pub fn outlasting(mark: Mark) -> Duration {
    mark.store_lease.min(LONGEST) * 11 / 10
}

pub(crate) struct StoreLease {
    setting: Duration,
    now: Instant,
    /// When the latest whole reading began, and what it showed.
    reading: Option<(Instant, Mark)>,
    /// When the last freeze ended, and the tick until which that counts.
    thaw: (Instant, u64),
}

impl StoreLease {
    pub(crate) fn new(now: Instant, setting: Duration) -> StoreLease {
        StoreLease { setting, now, reading: None, thaw: (now, 0) }
    }

    /// The tick that follows `tick` is so `late`.
    pub(crate) fn set_time(&mut self, now: Instant, tick: u64, late: Duration) {
        self.now = now;
        if late > FREEZE {
            // One that keeps stalling must not wait for ever.
            self.thaw = (now, if self.is_thawing(tick) { self.thaw.1 } else { tick + THAW_TICKS });
        }
    }

    pub(crate) fn on_reading(&mut self, began: Instant, mark: Mark) {
        self.reading = Some((began, mark.join(self.reading.unwrap_or_default().1)));
    }

    /// Whether a leader of `term` may serve, once it has thawed.
    pub(crate) fn holds(&self, term: u64) -> bool {
        self.reading.is_some_and(|(_, mark)| overrides(mark.commit.term) <= overrides(term))
            && !self.is_past(100)
    }

    /// Then it is not worth handing over to.
    pub(crate) fn is_nearly_over(&self) -> bool {
        self.is_past(90)
    }

    pub(crate) fn is_reading_due(&self, tick: u64) -> bool {
        self.is_past(25) || self.is_thawing(tick)
    }

    /// Whether so many `percent` of the lease has passed.
    fn is_past(&self, percent: u32) -> bool {
        self.reading.is_none_or(|(began, mark)| {
            // An override outwaits only what the store knows of.
            let length = self.setting.min(mark.allowed_store_lease());
            self.now.since(began) >= length * percent / 100
        })
    }

    pub(crate) fn is_thawing(&self, tick: u64) -> bool {
        tick < self.thaw.1 && self.reading.is_none_or(|(began, _)| began < self.thaw.0)
    }
}

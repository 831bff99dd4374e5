//! A replica that was frozen may have slept through the notice of an override. So it reads the store before it leads on.
//!
//! Its [mandate](crate::mandate) is not enough where servers that were frozen with it could renew that.
//! The wait is short, since the shard must also go on while the store is away.

use std::time::Duration;

/// A notice leaves this much room, beside the time between two readings and a lease.
const FREEZE: Duration = Duration::from_secs(2);
/// The first may have begun before the freeze.
const READINGS: u32 = 2;
const PATIENCE_TICKS: u64 = 60;

#[derive(Default)]
pub(crate) struct Thaw {
    readings_due: u32,
    until: u64,
}

impl Thaw {
    /// The tick that follows `tick` is so `late`.
    pub(crate) fn on_lateness(&mut self, tick: u64, late: Duration) {
        if late > FREEZE {
            // One that keeps stalling must not wait for ever.
            let until = if self.awaits_store(tick) { self.until } else { tick + PATIENCE_TICKS };
            *self = Thaw { readings_due: READINGS, until };
        }
    }

    pub(crate) fn on_reading(&mut self) {
        self.readings_due = self.readings_due.saturating_sub(1);
    }

    pub(crate) fn awaits_store(&self, tick: u64) -> bool {
        self.readings_due > 0 && tick < self.until
    }
}

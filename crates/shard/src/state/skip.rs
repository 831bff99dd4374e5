//! How many ids a new era skips: the same number for each era by which it is later. The store sees that no two starts share one.

use std::time::Duration;

/// Format 6 counted in time, and this much was an era.
const ERA_MILLIS: u64 = 1 << 22;

#[derive(Clone, Copy)]
pub(super) struct Skip {
    millis: u64,
}

impl Skip {
    pub(super) fn eras(eras: u64) -> Skip {
        Skip { millis: eras.saturating_mul(ERA_MILLIS) }
    }

    /// With what format 6 added for the time that a shard was down. Only the replay of such a log has any.
    pub(super) fn and_format_6_downtime(self, downtime: Duration) -> Skip {
        const MONTH_MILLIS: u64 = 30 * 24 * 3600 * 1000;
        let down = u64::try_from(downtime.as_millis()).unwrap_or(u64::MAX);
        let counted = down.min(MONTH_MILLIS) + (down / 256).min(MONTH_MILLIS);
        Skip { millis: self.millis.saturating_add(counted) }
    }

    /// How many of a kind of which an era has so many.
    pub(super) fn of(self, per_era: u64) -> u64 {
        let count = u128::from(self.millis) * u128::from(per_era) / u128::from(ERA_MILLIS);
        count.try_into().unwrap_or(u64::MAX)
    }
}

//! How long the leases of past leaders may last.
//!
//! An operator may change the recall timeout between two leaders, so a new one can't go by its own.

use std::time::Duration;

use deputy_proto::Instant;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct LeaseBound {
    /// The latest leader's.
    patience: Duration,
    /// When the leases of the leaders before it have all run out.
    earlier_until: Instant,
}

impl LeaseBound {
    /// When every lease given up to `now` has run out.
    pub(super) fn at(&self, now: Instant) -> Instant {
        self.earlier_until.max(now + self.patience)
    }

    pub(super) fn on_new_leader(&mut self, now: Instant, patience: Duration) {
        (self.patience, self.earlier_until) = (patience, self.at(now));
    }
}

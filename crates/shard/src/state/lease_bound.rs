//! How long the leases of past leaders may last.
//!
//! An operator may change the recall timeout between two leaders, so a new one can't go by its own.

use std::time::Duration;

use deputy_proto::Instant;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct LeaseBound {
    /// The latest leader's.
    recall_timeout: Duration,
    /// When the leases of the leaders before it have all run out.
    earlier_until: Instant,
    /// What the latest entry said.
    limit: Option<Instant>,
}

impl LeaseBound {
    /// When every lease given up to `now` has run out.
    pub(super) fn at(&self, now: Instant) -> Instant {
        self.earlier_until.max(now + self.recall_timeout)
    }

    pub(super) fn limit(&self) -> Option<Instant> {
        self.limit
    }

    pub(super) fn set_limit(&mut self, limit: Option<Instant>) {
        self.limit = limit;
    }

    pub(super) fn on_new_leader(&mut self, now: Instant, recall_timeout: Duration) {
        (self.recall_timeout, self.earlier_until) = (recall_timeout, self.at(now));
    }
}

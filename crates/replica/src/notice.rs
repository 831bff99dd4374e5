//! After an override, a shard serves only when any servers that were passed over have had time to stop.
//!
//! Those may be a running majority that this side can't reach. They stop when the store shows them a commit of the new
//! history, which they look for now and then. Until then they confirm changes, and the two sides would both serve.

use crate::era::{Mark, overrides};

#[derive(Default)]
pub(crate) struct Notice {
    /// The store is known to show a commit after so many overrides,
    overrides: u64,
    /// since this tick.
    since: u64,
}

impl Notice {
    pub(crate) fn on_mark(&mut self, tick: u64, mark: Mark) {
        if overrides(mark.commit.term) > self.overrides {
            *self = Notice { overrides: overrides(mark.commit.term), since: tick };
        }
    }

    /// For how many ticks the store has shown the override that led to `term`.
    pub(crate) fn age(&self, tick: u64, term: u64) -> u64 {
        if self.overrides >= overrides(term) { tick - self.since } else { 0 }
    }
}

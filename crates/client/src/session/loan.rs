//! The [loan](deputy_proto::PackHolds) under which a session's copies point into other files' packs.

use std::time::Duration;

use deputy_proto::{Answer, Instant, Moment, PackId, QueryId};
use rustc_hash::FxHashMap;

/// No pack that is held under an open loan can be collected, nor any under a later one. So it ends when it has been idle for so long.
const IDLE: Duration = Duration::from_secs(2);
const LONGEST: Duration = Duration::from_secs(60);

pub(crate) struct Loan {
    pub(crate) id: Moment,
    began: Instant,
    pub(crate) used_at: Instant,
    pub(crate) holds: FxHashMap<PackId, PackHold>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum PackHold {
    /// That query may have been cancelled since.
    Asked(QueryId),
    Logged,
    /// The keeper has too many.
    Refused,
}

impl Loan {
    pub(crate) fn new(id: Moment, now: Instant) -> Loan {
        Loan { id, began: now, used_at: now, holds: FxHashMap::default() }
    }

    pub(crate) fn ends_at(&self) -> Instant {
        (self.used_at + IDLE).min(self.began + LONGEST)
    }

    pub(crate) fn on_answer(&mut self, now: Instant, packs: &[PackId], answer: &Answer) {
        let hold = if *answer == Answer::Held { PackHold::Logged } else { PackHold::Refused };
        self.holds.extend(packs.iter().map(|&pack| (pack, hold)));
        self.used_at = now;
    }
}

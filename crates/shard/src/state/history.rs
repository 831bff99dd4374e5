//! Which moments and sessions are part of this shard's past.
//!
//! Each new era skips whatever a lost end of the log could have issued. So a client that knows of something that was
//! skipped has seen a history that was given up.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use deputy_proto::{Instant, Moment, SessionId, Timestamp};
use serde::{Deserialize, Serialize};

use super::skip::Skip;

const MOMENTS_PER_ERA: u64 = 1 << 40;
const MAX_GAPS: usize = 1024;
/// An override goes further than this past the ids that have been reached, and a cold start not so far.
pub(super) const COLD_ERAS: u64 = 32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct History {
    era: u64,
    now: Moment,
    /// Only for format 6: the date, less the log's time, which stands still while no leader runs.
    origin: Option<Timestamp>,
    /// By so many eras, the ids that format 6 skipped for downtime have run ahead of `era`.
    ahead: u64,
    /// What the latest eras skipped.
    gaps: VecDeque<(RangeInclusive<Moment>, RangeInclusive<SessionId>)>,
}

impl History {
    pub(super) fn era(&self) -> u64 {
        self.era
    }

    pub(super) fn now(&self) -> Moment {
        self.now
    }

    /// The first that has the entry which is being applied.
    pub(super) fn next_moment(&self) -> Moment {
        Moment(self.now.0.saturating_add(1))
    }

    pub(super) fn on_entry_applied(&mut self) {
        self.now = self.next_moment();
    }

    /// It is `date` or later at the log's `time`. Returns how much time that shows the log to have missed.
    pub(super) fn note_date(&mut self, date: Timestamp, time: Instant) -> Duration {
        let new = Timestamp(date.0.saturating_sub_unsigned(time.0));
        let old = self.origin.unwrap_or(new);
        self.origin = Some(new.max(old));
        Duration::from_nanos(new.max(old).0.abs_diff(old.0))
    }

    /// What to skip for an era that is so many `eras` later. An override has counted what was skipped for earlier
    /// downtime among those, and to skip that again each time would soon use the ids up.
    pub(super) fn skip(&mut self, mut eras: u64, downtime: Duration) -> Skip {
        if eras > self.ahead + COLD_ERAS {
            eras -= std::mem::take(&mut self.ahead);
        }
        self.ahead += Skip::eras(0).and_format_6_downtime(downtime).of(1);
        Skip::eras(eras).and_format_6_downtime(downtime)
    }

    pub(super) fn enter(&mut self, era: u64, skip: Skip, skipped: RangeInclusive<SessionId>) {
        let first = self.next_moment();
        self.now.0 = self.now.0.saturating_add(skip.of(MOMENTS_PER_ERA));
        self.era = era;
        self.gaps.push_front((first..=self.now, skipped));
        self.gaps.truncate(MAX_GAPS);
    }

    pub(super) fn lacks_moment(&self, moment: Moment) -> bool {
        moment > self.now || self.gaps.iter().any(|(moments, _)| moments.contains(&moment))
    }

    pub(super) fn has_skipped(&self, session: SessionId) -> bool {
        self.gaps.iter().any(|(_, sessions)| sessions.contains(&session))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its batches use the numbers that followed.
    #[test]
    fn a_log_of_format_6_skips_what_it_skipped_then() {
        let (mut history, day) = (History::default(), Duration::from_secs(24 * 3600));
        assert_eq!(history.skip(1, day).of(1 << 32), 93_114_167_296);
        assert_eq!(history.skip(84, Duration::ZERO).of(1), 64, "an override takes the day off again");
    }
}

//! The earliest of this process's stamps that is as good as its last.
//!
//! A store that has a stamp has all that it had confirmed before that was written. If files have come to need nothing more
//! of it since, a store with that stamp lacks only marks, which a running server can write again.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::probe::{Guard, lacks};
use deputy_proto::{Instant, Moment, Stamp};

/// A power cut takes back nothing that the store has had for longer. One that lacks that is an old copy.
pub const UNSYNCED_FOR: Duration = Duration::from_secs(5);

/// This changes whenever files come to need another object.
#[derive(PartialEq)]
pub(crate) struct Needs {
    /// Of each of this server's replicas.
    pub(crate) last_uploads: Vec<Moment>,
    pub(crate) endorsements: u8,
}

#[derive(Default)]
pub(super) struct Fallback {
    needs: Option<Needs>,
    /// Those that were begun since the needs last changed, and when each was confirmed.
    written: VecDeque<(Stamp, Instant)>,
}

impl Fallback {
    /// No marks may be being written.
    pub(super) fn on_needs(&mut self, needs: Needs) {
        if self.needs.as_ref() != Some(&needs) && !lacks(Guard::FallbackKeepsUploads) {
            *self = Fallback { needs: Some(needs), ..Fallback::default() };
        }
    }

    pub(super) fn on_written(&mut self, stamp: Stamp, now: Instant) {
        self.written.push_back((stamp, now));
    }

    /// A look that began `now` has found all of them.
    pub(super) fn on_found(&mut self, now: Instant, unsynced_for: Duration) {
        while self.written.get(1).is_some_and(|&(_, at)| now.since(at) > unsynced_for) {
            self.written.pop_front();
        }
    }

    pub(super) fn stamp(&self) -> Option<Stamp> {
        self.written.front().map(|&(stamp, _)| stamp)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn needs(last_upload: u64) -> Needs {
        Needs { last_uploads: vec![Moment(7), Moment(last_upload)], endorsements: 0 }
    }

    #[test]
    fn no_stamp_will_do_that_is_older_than_an_object_that_files_need() {
        for later in [needs(2), Needs { endorsements: 1, ..needs(1) }] {
            let (mut fallback, now) = (Fallback::default(), Instant::default());
            for number in 1..3 {
                fallback.on_needs(needs(1));
                fallback.on_written(Stamp::Spent(number), now);
            }
            assert_eq!(fallback.stamp(), Some(Stamp::Spent(1)));
            fallback.on_needs(later);
            assert_eq!(fallback.stamp(), None);
            fallback.on_written(Stamp::Spent(3), now);
            assert_eq!(fallback.stamp(), Some(Stamp::Spent(3)));
        }
    }

    #[test]
    fn nor_will_one_whose_successor_the_store_has_had_for_over_five_seconds() {
        let (mut fallback, began) = (Fallback::default(), Instant::default());
        let at = |second| began + Duration::from_secs(second);
        (0..4).for_each(|second| fallback.on_written(Stamp::Spent(second), at(second)));
        for (second, oldest) in [(6, 0), (7, 1), (8, 2), (3600, 3)] {
            fallback.on_found(at(second), UNSYNCED_FOR);
            assert_eq!(fallback.stamp(), Some(Stamp::Spent(oldest)));
        }
    }
}

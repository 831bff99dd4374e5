//! Whether the object store is up, as this server sees it.
//!
//! A holder that can't answer a recall until an upload ends is not to blame if the store is down, or as slow, for
//! everybody. So while a holder says that it is uploading, the leader has its host write an object of the same size.

use std::time::Duration;

use deputy_proto::Instant;

/// A store that takes this long over one write is slow.
pub(crate) const SLOW_WRITE: Duration = Duration::from_secs(1);
/// One that has not answered in this long is down, unless it was nearly as slow before.
const STALLED_WRITE: Duration = Duration::from_millis(2500);
/// The pause between two tests, in which a client tries again too.
const TEST_INTERVAL: Duration = Duration::from_millis(700);
const BELIEVED_FOR: Duration = Duration::from_millis(2800);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StoreHealth {
    /// The upload in question should have ended by now.
    Up,
    /// It works, but our own write took so long that the upload may well be under way still.
    Slow,
    Down,
    Unknown,
}

#[derive(Default)]
pub(crate) struct StoreWatch {
    /// When the test that is under way began.
    testing_since: Option<Instant>,
    latest: Option<Test>,
}

#[derive(Clone, Copy)]
struct Test {
    ended: Instant,
    took: Duration,
    /// How many in a row have succeeded. One is not enough, since the store may only just have come back.
    successes: u8,
}

impl StoreWatch {
    /// Whether to begin a test now. If so, [`on_tested`](Self::on_tested) must follow.
    pub(crate) fn begin_test(&mut self, now: Instant) -> bool {
        let is_due = self.testing_since.is_none()
            && self.latest.is_none_or(|test| now.since(test.ended) >= TEST_INTERVAL);
        self.testing_since = self.testing_since.or(is_due.then_some(now));
        is_due
    }

    pub(crate) fn on_tested(&mut self, now: Instant, has_succeeded: bool) {
        if let Some(began) = self.testing_since.take() {
            let took = now.since(began);
            // One that took much longer than the last may have sat out an outage.
            let before = self.latest_at(began).filter(|test| took < SLOW_WRITE.max(2 * test.took));
            let successes =
                if has_succeeded { before.map_or(0, |test| test.successes).saturating_add(1) } else { 0 };
            self.latest = Some(Test { ended: now, took, successes });
        }
    }

    /// What to make of an upload that has been under way for `age`.
    pub(crate) fn health(&self, now: Instant, age: Duration) -> StoreHealth {
        let began = self.testing_since.unwrap_or(now);
        let (latest, testing_for) = (self.latest_at(began), now.since(began));
        let usual = latest.filter(|test| test.successes > 0).map_or(Duration::ZERO, |test| test.took);
        match latest {
            _ if testing_for >= STALLED_WRITE.max(2 * usual) => StoreHealth::Down,
            Some(Test { successes: 0, .. }) => StoreHealth::Down,
            Some(_) if usual >= SLOW_WRITE && age < 2 * usual => StoreHealth::Slow,
            Some(Test { successes: 2.., .. }) if testing_for < SLOW_WRITE.max(2 * usual) => StoreHealth::Up,
            _ => StoreHealth::Unknown,
        }
    }

    /// For how long an upload counts as under way whatever the store's health. A quick store makes that shorter.
    pub(crate) fn allowance(&self, now: Instant) -> Duration {
        self.latest_at(now).map_or(SLOW_WRITE, |test| (2 * test.took).clamp(SLOW_WRITE / 2, SLOW_WRITE))
    }

    fn latest_at(&self, time: Instant) -> Option<Test> {
        self.latest.filter(|test| time.since(test.ended) < BELIEVED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::StoreHealth::*;
    use super::*;

    const AGE: Duration = Duration::from_secs(10);

    fn at(millis: u64) -> Instant {
        Instant(0) + Duration::from_millis(millis)
    }

    #[test]
    fn a_store_is_up_once_two_writes_have_succeeded() {
        let mut watch = StoreWatch::default();
        assert!(watch.begin_test(at(0)) && !watch.begin_test(at(900)));
        assert_eq!([2400, 2500].map(|now| watch.health(at(now), AGE)), [Unknown, Down]);
        watch.on_tested(at(2600), false);
        assert_eq!(watch.health(at(2600), AGE), Down);
        assert!(!watch.begin_test(at(2700)) && watch.begin_test(at(3300)));
        watch.on_tested(at(3310), true);
        assert!(watch.health(at(3310), AGE) == Unknown && watch.begin_test(at(4010)));
        watch.on_tested(at(4020), true);
        assert_eq!([4020, 7000].map(|now| watch.health(at(now), AGE)), [Up, Unknown]);
    }

    #[test]
    fn a_slow_store_excuses_only_an_upload_that_is_not_much_slower() {
        let mut watch = StoreWatch::default();
        for began in [0, 3000] {
            assert!(watch.begin_test(at(began)));
            watch.on_tested(at(began + 2000), true);
        }
        assert_eq!([3, 4].map(|age| watch.health(at(5000), Duration::from_secs(age))), [Slow, Up]);
    }
}

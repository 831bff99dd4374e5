//! Whether the object store is up, as this server sees it.
//!
//! A holder that can't answer a recall until an upload ends is not to blame if the store is down for everybody. So
//! while a holder says that it is uploading, the leader has its host write an object of the same size.

use std::time::Duration;

use deputy_proto::Instant;

/// A store that takes longer than this over one write is as good as down.
pub(crate) const SLOW_WRITE: Duration = Duration::from_secs(1);
/// The pause between two tests, in which a client tries again too. A result is believed for four times as long.
const TEST_INTERVAL: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StoreHealth {
    Up,
    Down,
    Unknown,
}

#[derive(Default)]
pub(crate) struct StoreWatch {
    /// When the test that is under way began.
    testing_since: Option<Instant>,
    /// When the latest one ended, and what it showed.
    latest: Option<(Instant, StoreHealth)>,
    /// Whether it succeeded promptly. The store is up once two have in a row, since it may only just have come back.
    has_passed: bool,
}

impl StoreWatch {
    /// Whether to begin a test now. If so, [`on_tested`](Self::on_tested) must follow.
    pub(crate) fn begin_test(&mut self, now: Instant) -> bool {
        let is_due =
            self.testing_since.is_none() && self.latest.is_none_or(|(at, _)| now.since(at) >= TEST_INTERVAL);
        self.testing_since = self.testing_since.or(is_due.then_some(now));
        is_due
    }

    pub(crate) fn on_tested(&mut self, now: Instant, has_succeeded: bool) {
        if let Some(began) = self.testing_since.take() {
            let passes = has_succeeded && now.since(began) < SLOW_WRITE;
            let has_passed =
                self.has_passed && self.latest.is_some_and(|(at, _)| began.since(at) < 4 * TEST_INTERVAL);
            let health = match (has_passed, passes) {
                (true, true) => StoreHealth::Up,
                (false, true) => StoreHealth::Unknown,
                (_, false) => StoreHealth::Down,
            };
            (self.latest, self.has_passed) = (Some((now, health)), passes);
        }
    }

    pub(crate) fn health(&self, now: Instant) -> StoreHealth {
        match self.latest {
            _ if self.testing_since.is_some_and(|began| now.since(began) >= SLOW_WRITE) => StoreHealth::Down,
            Some((at, health)) if now.since(at) < 4 * TEST_INTERVAL => health,
            _ => StoreHealth::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_is_up_only_while_writes_succeed_promptly() {
        let at = |millis| Instant(0) + Duration::from_millis(millis);
        let mut watch = StoreWatch::default();
        assert!(watch.begin_test(at(0)) && !watch.begin_test(at(900)));
        assert_eq!([900, 1000].map(|now| watch.health(at(now))), [StoreHealth::Unknown, StoreHealth::Down]);
        watch.on_tested(at(1500), true);
        assert_eq!(watch.health(at(1500)), StoreHealth::Down);
        assert!(!watch.begin_test(at(1600)) && watch.begin_test(at(2200)));
        watch.on_tested(at(2210), true);
        assert!(watch.health(at(2210)) == StoreHealth::Unknown && watch.begin_test(at(3000)));
        watch.on_tested(at(3010), true);
        assert_eq!([3010, 6000].map(|now| watch.health(at(now))), [StoreHealth::Up, StoreHealth::Unknown]);
    }
}

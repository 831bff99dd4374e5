//! Whose fault it is that an upload is slow, as this server sees it.
//!
//! While a recall waits for a slow upload, the leader has its host write objects of the same size. One that began
//! later than the upload and ends sooner has *overtaken* it. That tells three cases apart:
//!
//! - Nothing overtakes it. The store is down, slow or saturated for everybody. The holder gets more time, and sends
//!   nothing twice.
//! - Something does. Every store answers a few calls very late, so the holder is told to send its pack again.
//! - That keeps happening. The holder alone lacks the store, and keeps its session only by sending its packs through the leader.
//!
//! A store may never answer what it was sent during an outage, as Garage does when it is full. So while all tests are stuck, *scouts*
//! of growing size look for the outage's end. If they reach the upload's size, there is another test.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use deputy_proto::{Instant, SessionId};

use crate::output::StoreTest;

/// A write that has taken this long is slow.
pub(crate) const SLOW_WRITE: Duration = Duration::from_millis(250);
/// The least by which an upload must have begun before a test. It is well under that, since reports of its age jitter.
const HEAD_START: Duration = Duration::from_millis(125);
/// A store that takes this long over its first test is down.
const STALLED_WRITE: Duration = Duration::from_millis(2500);
const TEST_INTERVAL: Duration = Duration::from_millis(300);
/// How many tests must overtake an upload before its holder is blamed. So many may also be under way at once.
const WITNESSES: usize = 3;
/// The first scout's size, and how much larger each next one is.
const SCOUT_BYTES: u32 = 16 << 10;
const GROWTH: u32 = 4;
/// For how long a holder's report counts, and a failed test.
const BELIEVED_FOR: Duration = Duration::from_secs(2);
/// So that no claim of a client's overflows a sum.
const MAX_AGE: Duration = Duration::from_secs(1 << 20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Blame {
    /// Our own writes do no better.
    StoreIsSlow,
    /// The upload may yet end, or one of its repeats.
    Undecided,
    Overtaken,
}

#[derive(Default)]
pub(crate) struct StoreWatch {
    /// The longest that a reader should wait for one upload.
    longest_wait: Duration,
    /// What each holder is waiting for.
    uploads: BTreeMap<SessionId, Upload>,
    /// Oldest first.
    under_way: Vec<StoreTest>,
    next_test_at: Instant,
    /// The latest tests since the store was last down, in the order in which they ended, and how long each took.
    passed: VecDeque<(StoreTest, Duration)>,
    /// When the latest test failed, if it did.
    failed_at: Option<Instant>,
    /// When a test last passed while the store counted as down.
    recovered_at: Option<Instant>,
    scouting: Scouting,
}

#[derive(Default)]
struct Scouting {
    latest: Option<StoreTest>,
    /// It has passed quickly, so the next may be this large.
    next_bytes: Option<u32>,
}

impl Scouting {
    fn tick(&mut self, now: Instant, last_test: StoreTest) -> Option<StoreTest> {
        let last = self.latest.map_or(last_test.began, |scout| scout.began.max(last_test.began));
        let bytes = self.next_bytes.take().or((now.since(last) >= STALLED_WRITE).then_some(SCOUT_BYTES))?;
        Some(*self.latest.insert(StoreTest { began: now, bytes }))
    }

    /// Scouts grow only while the next would not stall on a store that is merely slow. So none pile up there.
    fn on_tested(&mut self, now: Instant, test: StoreTest, has_passed: bool) {
        if has_passed && self.latest == Some(test) && now.since(test.began) * GROWTH < STALLED_WRITE {
            self.next_bytes = Some(test.bytes.saturating_mul(GROWTH));
        }
    }
}

struct Upload {
    bytes: u32,
    reported_at: Instant,
    /// As of then.
    age: Duration,
}

impl Upload {
    /// Whether it had been under way for `span` at `time`.
    fn had_lasted(&self, span: Duration, time: Instant) -> bool {
        time + self.age >= self.reported_at + span
    }

    /// If `test` passes. A store that is nearly full may take a smaller object.
    fn is_overtaken_by(&self, test: &StoreTest) -> bool {
        self.had_lasted(HEAD_START, test.began) && test.bytes >= self.bytes
    }
}

impl StoreWatch {
    pub(crate) fn new(longest_wait: Duration) -> StoreWatch {
        StoreWatch { longest_wait, ..StoreWatch::default() }
    }

    /// `holder` says that a recall waits for an upload of `bytes`, which has been under way for `age`.
    pub(crate) fn note_upload(&mut self, now: Instant, holder: SessionId, age: Duration, bytes: u32) {
        self.uploads.insert(holder, Upload { bytes, reported_at: now, age: age.min(MAX_AGE) });
    }

    pub(crate) fn forget(&mut self, holder: SessionId) {
        self.uploads.remove(&holder);
    }

    /// Returns a test to begin, for which [`on_tested`](Self::on_tested) must follow.
    pub(crate) fn tick(&mut self, now: Instant) -> Option<StoreTest> {
        self.uploads.retain(|_, upload| now.since(upload.reported_at) < BELIEVED_FOR);
        if self.uploads.is_empty() && self.under_way.is_empty() {
            self.passed.clear();
        }
        if now < self.next_test_at {
            return None;
        }
        let slow = self.uploads.values().filter(|upload| upload.had_lasted(SLOW_WRITE, now));
        let test = StoreTest { began: now, bytes: slow.map(|upload| upload.bytes).max()? };
        if self.under_way.len() >= WITNESSES
            && self.scouting.next_bytes.take_if(|bytes| *bytes >= test.bytes).is_none()
        {
            return self.scouting.tick(now, *self.under_way.last()?);
        }
        self.next_test_at = now + TEST_INTERVAL;
        self.under_way.push(test);
        Some(test)
    }

    /// Returns the holders that `test` has overtaken, each with the age of the uploads that it should repeat.
    pub(crate) fn on_tested(
        &mut self,
        now: Instant,
        test: StoreTest,
        has_passed: bool,
    ) -> Vec<(SessionId, Duration)> {
        self.scouting.on_tested(now, test, has_passed);
        let Some(index) = self.under_way.iter().position(|&it| it == test) else { return Vec::new() };
        if !has_passed || self.is_down(now) {
            self.passed.clear();
            self.recovered_at = has_passed.then_some(now);
        }
        self.under_way.remove(index);
        self.scouting = Scouting::default();
        self.failed_at = (!has_passed).then_some(now);
        if !has_passed {
            return Vec::new();
        }
        let took = now.since(test.began);
        self.passed.push_back((test, took));
        self.passed.drain(..self.passed.len().saturating_sub(WITNESSES));
        let overtaken = self.uploads.iter().filter(|(_, upload)| upload.is_overtaken_by(&test));
        overtaken.map(|(&holder, _)| (holder, took + HEAD_START)).collect()
    }

    /// `None` unless `holder` is waiting for an upload.
    pub(crate) fn blame(&self, now: Instant, holder: SessionId) -> Option<Blame> {
        let upload = self.uploads.get(&holder)?;
        Some(match self.passed.iter().filter(|(test, _)| upload.is_overtaken_by(test)).count() {
            _ if self.is_down(now) => Blame::StoreIsSlow,
            0 if self.stuck_for(now) >= SLOW_WRITE => Blame::StoreIsSlow,
            // An upload's age includes the outage. Its holder gets all its patience from the end of that.
            _ if self.recovered_at.is_some_and(|at| now.since(at) < self.longest_wait / 2) => {
                Blame::Undecided
            }
            WITNESSES if upload.had_lasted(self.allowance(now), now) => Blame::Overtaken,
            _ => Blame::Undecided,
        })
    }

    pub(crate) fn is_down(&self, now: Instant) -> bool {
        let slowest = self.passed.iter().map(|&(_, took)| took).max();
        let stall = slowest.map_or(STALLED_WRITE, |took| self.longest_wait.max(2 * took));
        self.failed_at.is_some_and(|at| now.since(at) < BELIEVED_FOR) || self.stuck_for(now) >= stall
    }

    /// The age of the oldest test that is under way, and that no later one has overtaken.
    fn stuck_for(&self, now: Instant) -> Duration {
        let is_leading = |test: &&StoreTest| self.passed.iter().all(|(other, _)| other.began < test.began);
        self.under_way.iter().find(is_leading).map_or(Duration::ZERO, |test| now.since(test.began))
    }

    /// For how long an overtaken upload is still not its holder's fault. A store's times vary widely, so that is many
    /// times the usual. It is cut short for a reader's sake only if the store itself could serve that reader in time.
    fn allowance(&self, now: Instant) -> Duration {
        // Those under way count, or the quick ones would speak for all.
        let so_far = self.under_way.iter().map(|test| now.since(test.began));
        let mut times = Vec::from_iter(self.passed.iter().map(|&(_, took)| took).chain(so_far));
        times.sort();
        // The longest may have met the tail.
        let [.., usual, longest] = times[..] else { return Duration::ZERO };
        if longest < self.longest_wait { (4 * usual).min(self.longest_wait) } else { 4 * usual }
    }
}

#[cfg(test)]
mod tests {
    use super::Blame::*;
    use super::*;

    const HOLDER: SessionId = SessionId(1);

    /// Follows an upload that begins at zero and never ends, for 10 s. A test that begins at some millisecond ends at
    /// the one that `store` gives, and may fail. Returns when the blame changed, and when repeats were asked for.
    fn follow(store: impl Fn(u64) -> (u64, bool)) -> (Vec<(u64, Blame)>, Vec<u64>) {
        let (mut watch, mut tests, mut blames, mut repeats) =
            (StoreWatch::new(Duration::from_millis(4400)), vec![], vec![], vec![]);
        for millis in (0..10_000).step_by(50) {
            let age = Duration::from_millis(millis);
            let now = Instant(0) + age;
            watch.note_upload(now, HOLDER, age, 100);
            for (test, (_, has_passed)) in tests.extract_if(.., |(_, (end, _))| *end <= millis) {
                repeats.extend(watch.on_tested(now, test, has_passed).iter().map(|_| millis));
            }
            tests.extend(watch.tick(now).map(|test| (test, store(millis))));
            blames.push((millis, watch.blame(now, HOLDER).unwrap()));
        }
        blames.dedup_by_key(|&mut (_, blame)| blame);
        (blames, repeats)
    }

    #[test]
    fn on_a_quick_store_a_holder_is_asked_to_repeat_before_it_is_blamed() {
        let (blames, repeats) = follow(|began| (began + 50, true));
        assert_eq!(blames, [(0, Undecided), (900, Overtaken)]);
        assert_eq!(repeats[..3], [300, 600, 900]);
    }

    #[test]
    fn one_late_test_does_not_make_the_store_look_down() {
        let (blames, _) = follow(|began| (began + if began == 250 { 6000 } else { 50 }, true));
        assert_eq!(blames, [(0, Undecided), (500, StoreIsSlow), (600, Undecided), (1200, Overtaken)]);
    }

    #[test]
    fn on_a_slow_store_one_repeat_has_time_to_end() {
        let (blames, repeats) = follow(|began| (began + 2000, true));
        assert_eq!(blames, [(0, Undecided), (500, StoreIsSlow), (2250, Undecided), (4400, Overtaken)]);
        assert_eq!(repeats[0], 2250);
    }

    #[test]
    fn a_store_that_hangs_or_fails_blames_nobody_and_is_sent_nothing_twice() {
        for store in [|_| (u64::MAX, true), |began| (began + 250, false)] {
            assert_eq!(follow(store), (vec![(0, Undecided), (500, StoreIsSlow)], vec![]));
        }
    }

    #[test]
    fn a_store_that_hangs_after_two_tests_is_down() {
        let (blames, _) = follow(|began| (if began < 800 { began + 50 } else { u64::MAX }, true));
        assert_eq!(blames, [(0, Undecided), (5250, StoreIsSlow)]);
    }

    #[test]
    fn tests_that_sat_out_an_outage_blame_nobody() {
        let (blames, _) = follow(|began| (began.max(6000) + 50, true));
        assert_eq!(blames[1..], [(500, StoreIsSlow), (6050, Undecided), (8250, Overtaken)]);
    }

    #[test]
    fn a_holder_soon_repeats_what_the_store_has_left_unanswered_since_an_outage() {
        for end in [1000, 3000, 6000] {
            let (blames, repeats) = follow(|began| (if began < end { u64::MAX } else { began + 50 }, true));
            assert!(repeats.first().is_some_and(|first| (end..end + 2700).contains(first)), "{repeats:?}");
            let blamed = blames.iter().find(|&&(_, blame)| blame == Overtaken);
            assert!(blamed.is_none_or(|&(at, _)| at >= repeats[2]), "{blames:?}");
        }
    }

    /// Follows an upload of 8 MiB for a minute. `store` gives the millisecond at which a test passes. Returns when a repeat was first
    /// asked for, and the most tests that were under way.
    fn follow_large(store: impl Fn(u64, u64) -> u64) -> (Option<u64>, usize) {
        let (mut watch, mut tests, mut repeat, mut most) = (StoreWatch::default(), vec![], None, 0);
        for millis in (0..60_000).step_by(50) {
            let age = Duration::from_millis(millis);
            let now = Instant(0) + age;
            watch.note_upload(now, HOLDER, age, 8 << 20);
            for (test, _) in tests.extract_if(.., |(_, end)| *end <= millis) {
                repeat = repeat.or(watch.on_tested(now, test, true).first().map(|_| millis));
            }
            tests.extend(watch.tick(now).map(|test| (test, store(millis, test.bytes.into()))));
            most = most.max(tests.len());
        }
        (repeat, most)
    }

    #[test]
    fn a_store_that_had_room_only_for_small_objects_is_soon_seen_to_have_more() {
        let (repeat, _) = follow_large(
            |began, bytes| if began < 15_000 && bytes > 150_000 { u64::MAX } else { began + 50 },
        );
        assert!(repeat.is_some_and(|at| (15_000..18_000).contains(&at)), "{repeat:?}");
    }

    #[test]
    fn scouts_do_not_pile_up_on_a_store_that_is_only_slow() {
        for bytes_a_millisecond in [10, 100, 1000] {
            assert_eq!(follow_large(|began, bytes| began + bytes / bytes_a_millisecond).1, WITNESSES + 1);
        }
    }

    #[test]
    fn a_smaller_object_overtakes_nothing() {
        let (mut watch, now) = (StoreWatch::default(), Instant(0) + STALLED_WRITE);
        watch.note_upload(now, HOLDER, STALLED_WRITE, 1);
        let test = watch.tick(now).unwrap();
        watch.note_upload(now, HOLDER.next(), STALLED_WRITE, 2);
        assert_eq!(watch.on_tested(now, test, true), [(HOLDER, HEAD_START)]);
    }
}

//! Whether a client is far from its home. If so it keeps pinging both that and its standby.
//!
//! It then has a connection to the standby when it needs one, and a silent home shows as answers that come from the standby alone.
//! So it leaves that home in one round trip, where a near client takes four or five.
//!
//! Those pings would add to an overload. Queues make round trips long too, but only distance makes them steady.

use std::time::Duration;

use deputy_proto::Instant;

const FAR: Duration = Duration::from_millis(250);
/// So many long round trips in a row show distance, if each is within this part of the one before.
const STEADY_PINGS: u8 = 3;
const JITTER_PART: u32 = 32;
/// A client is no longer taken to be far once a round trip is shorter than those by this part.
const NEARER_PART: u32 = 8;
/// The time between two pings: once it is far, and while only leaders' answers are slow.
const INTERVALS: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(1));
/// After so many unsteady answers in a row the cause is load, and the second of those intervals is this long.
const IN_VAIN: (u8, Duration) = (3, Duration::from_secs(8));
/// The standby has answered throughout if no gap was longer. So a pause of the client, or of all servers, blames no home.
const LONGEST_GAP: Duration = Duration::from_millis(350);
/// It sends none to a home that has been silent for this long.
pub(super) const LONGEST_SILENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct FarHome {
    round_trip: Duration,
    steady_pings: u8,
    unsteady_pings: u8,
    pinged_at: Instant,
    /// The standby's first and last answers since the home's latest.
    standby_alone: Option<(Instant, Instant)>,
}

impl FarHome {
    pub(super) fn is_far(&self) -> bool {
        self.steady_pings == STEADY_PINGS
    }

    /// `round_trip` is that of a leader's answer, which may be slow for other reasons. The home has been silent for so long.
    pub(super) fn pings_at(&self, round_trip: Duration, silence: Duration) -> Option<Instant> {
        let interval = match self.is_far() {
            true => INTERVALS.0,
            false if self.unsteady_pings >= IN_VAIN.0 => IN_VAIN.1,
            false => INTERVALS.1,
        };
        let is_needed = (self.is_far() || round_trip >= FAR) && silence < LONGEST_SILENCE;
        is_needed.then_some(self.pinged_at + interval)
    }

    pub(super) fn on_pinged(&mut self, now: Instant) {
        if now.since(std::mem::replace(&mut self.pinged_at, now)) >= 2 * IN_VAIN.1 {
            self.unsteady_pings = 0;
        }
    }

    /// Any server has answered a ping, which `took` so long.
    pub(super) fn on_answer(&mut self, took: Duration) {
        if !self.is_far() || took < self.round_trip - self.round_trip / NEARER_PART {
            let is_steady = took >= FAR && took.abs_diff(self.round_trip) <= took / JITTER_PART;
            // The first long one may be the beginning of a distance.
            let may_be_far = is_steady || took >= FAR && self.round_trip < FAR;
            self.unsteady_pings = if may_be_far { 0 } else { self.unsteady_pings.saturating_add(1) };
            (self.round_trip, self.steady_pings) = (took, if is_steady { self.steady_pings + 1 } else { 1 });
        }
    }

    pub(super) fn on_home_heard(&mut self) {
        self.standby_alone = None;
    }

    /// Returns for how long it alone has been answering.
    pub(super) fn on_standby_heard(&mut self, now: Instant) -> Duration {
        let unbroken = self.standby_alone.filter(|&(_, last)| now.since(last) <= LONGEST_GAP);
        now.since(self.standby_alone.insert((unbroken.map_or(now, |(first, _)| first), now)).0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_far_after(round_trips: &[u64]) -> bool {
        let mut distance = FarHome::default();
        round_trips.iter().for_each(|&it| distance.on_answer(Duration::from_millis(it)));
        distance.is_far()
    }

    #[test]
    fn only_long_and_steady_round_trips_show_distance_and_only_a_shorter_one_ends_it() {
        assert!(is_far_after(&[1, 800, 810, 795]) && is_far_after(&[800, 810, 795, 3000, 790]));
        assert!(!is_far_after(&[800, 810]) && !is_far_after(&[200; 9]));
        assert!(!is_far_after(&[400, 450, 520, 480, 700]) && !is_far_after(&[800, 810, 795, 600]));
    }

    #[test]
    fn a_client_whose_leaders_are_only_slow_soon_pings_seldom() {
        let seconds_to_next = |round_trips: &[u64]| {
            let mut distance = FarHome::default();
            round_trips.iter().for_each(|&it| distance.on_answer(Duration::from_millis(it)));
            distance.pings_at(FAR, Duration::ZERO).unwrap().since(Instant::default()).as_secs()
        };
        let pings: [&[u64]; 4] = [&[9, 30], &[9, 30, 12], &[400, 450, 520, 480], &[9, 30, 12, 800]];
        assert_eq!(pings.map(seconds_to_next), [1, 8, 8, 1]);
    }
}

//! Finding dead connections: a machine that lost its power or its network says nothing, and nor does TCP.
//!
//! Each end visits each link once a second, and sends a heartbeat if it has sent nothing since the last visit.
//! Heartbeats are not answers, so a server that has stopped reading still proves that it lives. Silence is
//! counted in visits and not in seconds, so a process that was itself paused blames nobody.

use std::time::{Duration, Instant};

pub(crate) const VISIT_INTERVAL: Duration = Duration::from_secs(1);
/// A live link is silent for at most two visits.
const MAX_SILENT_VISITS: u8 = 6;

#[derive(Default)]
pub(crate) struct Pulse {
    spoke: bool,
    silent_visits: u8,
}

impl Pulse {
    pub(crate) fn heard(&mut self) {
        self.silent_visits = 0;
    }

    pub(crate) fn spoke(&mut self) {
        self.spoke = true;
    }

    /// Counts a visit, and says whether a heartbeat is due.
    pub(crate) fn visit(&mut self) -> bool {
        self.silent_visits = self.silent_visits.saturating_add(1);
        !std::mem::take(&mut self.spoke)
    }

    pub(crate) fn is_dead(&self) -> bool {
        self.silent_visits > MAX_SILENT_VISITS
    }
}

/// The schedule of visits to a table of links: a slice at a time, so that heartbeats don't leave in one burst.
pub struct Rounds {
    due: Instant,
    slice: usize,
}

impl Rounds {
    const SLICES: usize = 10;

    pub fn new(now: Instant) -> Rounds {
        Rounds { due: now, slice: 0 }
    }

    pub fn due(&self) -> Instant {
        self.due
    }

    /// Which of `slots` places to visit now, if any.
    ///
    /// A loop whose turns are slow makes up for the slices that it missed, or its heartbeats would come too late.
    /// But it visits no place twice.
    pub fn take(&mut self, now: Instant, slots: usize) -> impl Iterator<Item = usize> + use<> {
        let (first, mut count) = (self.slice, 0);
        while self.due <= now && count < Self::SLICES {
            self.due += VISIT_INTERVAL / Self::SLICES as u32;
            count += 1;
        }
        if self.due <= now {
            self.due = now + VISIT_INTERVAL / Self::SLICES as u32;
        }
        self.slice = (first + count) % Self::SLICES;
        (first..first + count).flat_map(move |slice| (slice % Self::SLICES..slots).step_by(Self::SLICES))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often each of 25 places is visited in `turns` turns that are `gap_ms` apart.
    fn visits(gap_ms: u64, turns: u64) -> [u32; 25] {
        let (start, mut counts) = (Instant::now(), [0; 25]);
        let mut rounds = Rounds::new(start + Duration::from_millis(1));
        for turn in 1..=turns {
            let now = start + Duration::from_millis(turn * gap_ms);
            rounds.take(now, counts.len()).for_each(|slot| counts[slot] += 1);
        }
        counts
    }

    #[test]
    fn each_place_is_visited_once_a_second_in_quick_turns_and_in_slow_ones() {
        assert_eq!(visits(1, 7000), [7; 25]);
        assert_eq!(visits(700, 10), [7; 25]);
    }

    #[test]
    fn a_pause_of_any_length_counts_as_one_visit() {
        assert_eq!(visits(60_000, 2), [2; 25]);
    }
}

//! A client's budget for dialling afresh.
//!
//! A new connection helps when a cut has ended. Under random loss it only replaces one that worked, at the price of a
//! handshake, greetings and replays, and those cause more loss. A client that still hears some server is not cut off,
//! so it may doubt only a few routes at a time.

use std::time::{Duration, Instant};

/// A client that has heard no server for this long may doubt every route.
const CUT_OFF: Duration = Duration::from_secs(1);
/// Any other begins to doubt at most `ROUTES` in each such time.
const PERIOD: Duration = Duration::from_secs(3);
const ROUTES: usize = 2;

#[derive(Default)]
pub(super) struct Budget {
    heard_at: Option<Instant>,
    spent_at: [Option<Instant>; ROUTES],
}

impl Budget {
    pub(super) fn on_heard(&mut self, now: Instant) {
        self.heard_at = Some(now);
    }

    /// Returns whether the client may begin to dial beside one more connection that loses packets.
    pub(super) fn spend(&mut self, now: Instant) -> bool {
        let is_past = |at: Option<Instant>, span| at.is_none_or(|at| now >= at + span);
        is_past(self.heard_at, CUT_OFF)
            || self.spent_at.iter_mut().find(|at| is_past(**at, PERIOD)).map(|at| *at = Some(now)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_doubts_few_routes_until_it_hears_no_server() {
        let (mut budget, start) = (Budget::default(), Instant::now());
        let doubted = [(0, 100), (1000, 1100), (3000, 3100), (3000, 4000)].map(|(heard, now)| {
            budget.on_heard(start + Duration::from_millis(heard));
            (0..12).filter(|_| budget.spend(start + Duration::from_millis(now))).count()
        });
        assert_eq!(doubted, [2, 0, 2, 12]);
    }
}

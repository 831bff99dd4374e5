//! Notices the requests that the kernel has taken back.
//!
//! It does so if their caller is killed before the mount has read them, and says nothing. But it numbers its requests in
//! turn, so each leaves a gap. So does any that the mount has read and not counted, which errs on the safe side.

use std::collections::VecDeque;

use parking_lot::Mutex;

/// The odd numbers are for interrupts.
const STEP: u64 = 2;

#[derive(Default)]
pub(super) struct Gaps(Mutex<State>);

#[derive(Default)]
struct State {
    /// Every request up to this one has been read, or never will be.
    reached: u64,
    /// The forgets beyond that, in order.
    ahead: VecDeque<u64>,
    latest_gap: u64,
}

impl Gaps {
    /// In the order in which they are read. It does no harm to count one again.
    pub(super) fn count(&self, request: u64) {
        let mut state = self.0.lock();
        if request > state.reached {
            let mut before = request.saturating_sub(STEP);
            let passed = state.ahead.partition_point(|&it| it < request);
            for forget in state.ahead.drain(..passed).rev() {
                before -= if forget == before { STEP } else { 0 };
            }
            if before > state.reached {
                state.latest_gap = before;
            }
            state.reached = request;
        }
    }

    /// A forget gets its number only as it is read, and so may pass requests that wait.
    pub(super) fn count_forget(&self, request: u64) {
        let mut state = self.0.lock();
        if request == state.reached + STEP {
            state.reached = request;
        } else if request > state.ahead.back().copied().unwrap_or(0).max(state.reached) {
            state.ahead.push_back(request);
        }
    }

    /// Has a request that was read count as one that was taken back.
    pub(super) fn doubt(&self, request: u64) {
        let mut state = self.0.lock();
        state.latest_gap = state.latest_gap.max(request);
    }

    pub(super) fn has_one_since(&self, request: u64) -> bool {
        self.0.lock().latest_gap > request
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Forgets are negative.
    fn latest_gap(requests: &[i64]) -> u64 {
        let gaps = Gaps::default();
        for &request in requests {
            let count = if request < 0 { Gaps::count_forget } else { Gaps::count };
            count(&gaps, request.unsigned_abs());
        }
        (0..).find(|&request| !gaps.has_one_since(request)).unwrap()
    }

    #[test]
    fn only_a_number_that_never_comes_is_a_gap() {
        assert_eq!(latest_gap(&[2, 2, 4, -6, -6, 8]), 0);
        assert_eq!(latest_gap(&[2, -8, -8, -10, 4, 6, -14, 12, 16]), 0);
        assert_eq!(latest_gap(&[2, 6, 8]), 4);
        assert_eq!(latest_gap(&[2, -6, -8, 10]), 4);
        assert_eq!(latest_gap(&[2, -4, -8, 12]), 10);
        assert_eq!(latest_gap(&[2, -8, 4, 10]), 6);
    }
}

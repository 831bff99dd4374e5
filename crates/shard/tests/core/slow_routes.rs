//! Recalls and answers that TCP holds up.

use std::time::Duration;

use deputy_shard::ConnId;

use crate::rig::{Rig, SECOND};

const STEP: Duration = Duration::from_millis(100);

/// For how long a holder lasts that is asked after this much silence, if its route is reported at these steps.
/// That includes a step for hearing a witness.
fn lasts(silence: Duration, reported_at: &[u32]) -> Duration {
    let mut rig = Rig::new();
    let [holder, waiter] = [rig.join(), rig.join()];
    rig.take_root(holder);
    rig.wait(silence, &[waiter]);
    rig.take_root(waiter);
    let is_evicted_after = |step: &u32| {
        rig.wait(STEP, &[]);
        if reported_at.contains(step) {
            rig.shard.on_slow_route(ConnId(holder as u64));
        }
        rig.shard.status().evictions > 0
    };
    STEP * (1..100).find(is_evicted_after).unwrap()
}

#[test]
fn patience_starts_again_when_a_slow_route_is_seen_to_work() {
    assert_eq!([lasts(SECOND, &[]), lasts(SECOND, &[13])], [23 * STEP, 36 * STEP]);
}

#[test]
fn a_slow_route_keeps_no_holder_beyond_the_recall_timeout() {
    assert_eq!(lasts(Duration::ZERO, &[10, 20, 30, 40]), 51 * STEP);
}

#[test]
fn a_slow_route_does_not_help_a_holder_that_has_long_been_silent() {
    assert_eq!(lasts(3 * SECOND, &[10, 20, 30]), 33 * STEP);
}

//! Recalls and answers that TCP holds up.

use std::time::Duration;

use deputy_proto::{Ino, Intent, Mode};
use deputy_shard::{ConnId, Shard};

use crate::rig::{Rig, SECOND};

const STEP: Duration = Duration::from_millis(100);

/// For how long a holder lasts that is asked after this much silence, if its route is reported at these steps.
/// That includes a step for hearing a witness.
fn lasts(silence: Duration, reported_at: &[u32]) -> Duration {
    lasts_with(Shard::on_slow_route, silence, reported_at)
}

fn lasts_with(report: fn(&mut Shard, ConnId), silence: Duration, reported_at: &[u32]) -> Duration {
    let mut rig = Rig::new();
    let [holder, waiter] = [rig.join(), rig.join()];
    rig.take_root(holder);
    rig.wait(silence, &[waiter]);
    rig.take_root(waiter);
    let is_evicted_after = |step: &u32| {
        rig.wait(STEP, &[]);
        if reported_at.contains(step) {
            report(&mut rig.shard, ConnId(holder as u64));
        }
        rig.shard.status().evictions > 0
    };
    STEP * (1..400).find(is_evicted_after).unwrap()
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

#[test]
fn a_receipt_gives_a_holder_its_patience_from_the_first_renewal_that_it_missed() {
    let lasted =
        [Duration::ZERO, 2 * SECOND].map(|silence| lasts_with(Shard::on_receipt, silence, &[15, 25]));
    assert_eq!(lasted, [32 * STEP, 23 * STEP]);
}

/// A large grant takes eight round trips of 1.4 s, and the recall is behind it.
#[test]
fn patience_begins_when_the_backlog_on_a_route_has_been_carried() {
    let round_trips = Vec::from_iter((0..8).map(|it| 1 + 14 * it));
    for silence in [Duration::ZERO, 4 * SECOND] {
        assert_eq!(lasts_with(Shard::on_backlog, silence, &round_trips), (99 + 23) * STEP);
    }
}

#[test]
fn a_backlog_that_never_ends_keeps_a_holder_for_six_timeouts() {
    assert_eq!(lasts_with(Shard::on_backlog, Duration::ZERO, &Vec::from_iter(0..400)), 301 * STEP);
}

#[test]
fn a_leader_that_is_found_slow_spares_a_holder_until_it_has_been_silent_for_nearly_a_recall_timeout() {
    let lasts = |silence| lasts_with(|shard, _| shard.on_relieved(), silence, &[13]);
    assert_eq!([Duration::ZERO, SECOND, 3 * SECOND].map(lasts), [46 * STEP, 36 * STEP, 16 * STEP]);
}

/// How long a reader takes to get past two holders. The second dies as it is asked.
fn wait_behind_two_holders(is_found_slow: bool) -> Duration {
    let mut rig = Rig::new();
    let [maker, first, second, reader] = [(); 4].map(|()| rig.join());
    rig.take_root(maker);
    let file = rig.create(maker, "file");
    rig.leave(maker);
    rig.take_root(first);
    rig.ask(second, file, Intent::Whole(Mode::Write));
    if is_found_slow {
        rig.shard.on_relieved();
    }
    let began = rig.now;
    for (evictions, ino, alive) in [(1, Ino::ROOT, &[second][..]), (2, file, &[])] {
        rig.ask(reader, ino, Intent::Whole(Mode::Write));
        while rig.shard.status().evictions < evictions {
            assert!(rig.now.since(began) < 30 * SECOND);
            rig.wait(STEP, alive);
        }
    }
    rig.now.since(began)
}

#[test]
#[should_panic(expected = "known issue: a slow leader spares dead holders")]
fn two_dead_holders_fit_in_the_recall_timeout_of_a_leader_that_has_just_been_found_slow() {
    assert!(wait_behind_two_holders(false) <= 5 * SECOND);
    assert!(wait_behind_two_holders(true) <= 5 * SECOND, "known issue: a slow leader spares dead holders");
}

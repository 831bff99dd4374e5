//! Holders beside a crowd that comes back to a new leader.

use std::time::Duration;

use crate::rig::{Rig, SECOND};

const STEP: Duration = Duration::from_millis(100);
const HOLDER: usize = 0;
const WAITER: usize = 1;

/// A leader of `era` takes over, and at once the waiter wants what the silent holder has.
fn take_over(rig: &mut Rig, era: u64) {
    rig.shard.lead(rig.now, era);
    rig.commit();
    rig.greet(WAITER);
    rig.take_root(WAITER);
}

/// After that, ten other clients come back at each of so many `steps`.
fn after_returns(era: u64, steps: usize) -> Rig {
    returning_to(Rig::new(), era, steps)
}

fn returning_to(mut rig: Rig, era: u64, steps: usize) -> Rig {
    let clients = Vec::from_iter((0..2 + 10 * steps).map(|_| rig.join()));
    rig.take_root(HOLDER);
    take_over(&mut rig, era);
    for ten in clients[2..].chunks(10) {
        ten.iter().for_each(|&client| rig.greet(client));
        rig.wait(STEP, &[]);
    }
    rig
}

fn time_until_eviction(rig: &mut Rig) -> Duration {
    let start = rig.now;
    while rig.shard.status().evictions == 0 {
        assert!(rig.now.since(start) < 30 * SECOND);
        rig.wait(STEP, &[]);
    }
    rig.now.since(start)
}

#[test]
fn patience_begins_five_seconds_after_a_crowd_has_come_back_from_a_cold_start() {
    assert_eq!(time_until_eviction(&mut after_returns(1, 50)), 79 * STEP);
}

#[test]
fn a_few_clients_that_come_back_from_a_cold_start_gain_a_dead_holder_nothing() {
    assert_eq!([0, 1].map(|era| time_until_eviction(&mut after_returns(era, 5))), [33 * STEP; 2]);
}

#[test]
fn a_crowd_that_follows_an_ordinary_election_gains_a_dead_holder_nothing() {
    assert_eq!(time_until_eviction(&mut after_returns(0, 20)), 18 * STEP);
}

#[test]
fn a_crowd_that_goes_on_for_over_fifteen_seconds_after_a_cold_start_gains_a_dead_holder_no_more() {
    assert_eq!(time_until_eviction(&mut after_returns(1, 170)), 52 * STEP);
}

#[test]
fn a_holder_has_all_its_time_to_find_a_leader_that_takes_over_in_a_storm() {
    let mut rig = after_returns(1, 50);
    take_over(&mut rig, 1);
    assert_eq!(time_until_eviction(&mut rig), 38 * STEP);
}

#[test]
fn a_second_leader_spares_holders_while_a_crowd_comes_unless_the_cold_start_is_long_past() {
    for (pause, steps) in [(SECOND, 79), (20 * SECOND, 18)] {
        let mut rig = Rig::new();
        rig.shard.lead(rig.now, 1);
        rig.wait(pause, &[]);
        assert_eq!(time_until_eviction(&mut returning_to(rig, 1, 20)), steps * STEP);
    }
}

#[test]
#[should_panic(expected = "known issue: a storm spares dead holders")]
fn a_dead_holder_goes_within_the_recall_timeout_while_a_crowd_comes_back_from_a_cold_start() {
    let cost_in = |era| 20 * STEP + time_until_eviction(&mut after_returns(era, 20));
    assert!(cost_in(0) <= 5 * SECOND);
    assert!(cost_in(1) <= 5 * SECOND, "known issue: a storm spares dead holders");
}

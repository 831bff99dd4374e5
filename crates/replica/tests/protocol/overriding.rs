//! What an override refuses, which copy it takes, and when the shard then serves.

use deputy_proto::ServerId;
use deputy_replica::{Choice, MemoryDisk, Order, Override, Position, Refusal, Waiting};

use crate::cluster::{Cluster, ids};
use crate::eras::{back_up, restore};
use crate::operator::Operator;

/// Server 0 has twenty numbers more than server 1 has, and server 2 is gone. Returns how many server 1 has.
fn with_an_older_and_a_newer_copy(servers: usize) -> (Cluster, usize) {
    let mut cluster = Cluster::of(servers);
    cluster.save(10);
    cluster.settle();
    cluster.run_ms(1000);
    let (old, kept) = (cluster.servers[1].disk.clone(), cluster.history.len());
    cluster.save(20);
    cluster.run_ms(1000);
    cluster.crash(2);
    cluster.start(0);
    cluster.start_with(1, old);
    cluster.run_ms(5000);
    (cluster, kept)
}

fn without_2(from: Option<u32>) -> Override {
    Override { from: from.map(ServerId), stopped: ids(&[2]) }
}

#[test]
fn an_override_passes_over_only_servers_that_are_named_as_stopped() {
    let (mut cluster, _) = with_an_older_and_a_newer_copy(4);
    let stored = cluster.store;
    let mut refusal = |answering: &[usize], stopped: &[usize]| {
        cluster.try_override(answering, &Override { from: None, stopped: ids(stopped) }).unwrap_err()
    };
    assert_eq!(refusal(&[0, 1, 3], &[]), Refusal::NotNamed(ids(&[2])));
    // The disks that answer may be too old to know that the shard has moved to it.
    assert_eq!(refusal(&[0, 1], &[2]), Refusal::NotNamed(ids(&[3])));
    assert_eq!(refusal(&[0, 1, 3], &[1, 2]), Refusal::NotStopped(ServerId(1)));
    assert_eq!(refusal(&[0], &[1, 2, 3]), Refusal::TooFew { needed: 2, able: ids(&[0]) });
    assert_eq!(cluster.store, stored);
    cluster.start(2);
    cluster.save(10);
}

#[test]
fn an_override_during_a_replacement_needs_no_more_servers_than_at_other_times() {
    let mut cluster = Cluster::of(4);
    cluster.crash(2);
    cluster.run_ms(20_000);
    cluster.replica(0).place(ids(&[0, 1, 3])).unwrap();
    cluster.save(10);
    cluster.crash(1);
    cluster.start(0);
    cluster.run_ms(5000);
    let asked = Override { from: None, stopped: ids(&[1, 2]) };
    cluster.try_override(&[0, 3], &asked).unwrap();
    cluster.save(10);
}

#[test]
fn an_override_takes_the_most_complete_copy() {
    let (mut cluster, _) = with_an_older_and_a_newer_copy(3);
    let choice = cluster.try_override(&[0, 1], &without_2(None)).unwrap();
    assert_eq!(choice.from, ServerId(0));
    cluster.save(10);
    cluster.settle();
    assert_eq!(cluster.replica(0).machine().setbacks, 0);
}

#[test]
fn an_override_from_a_lesser_copy_keeps_the_disk_that_has_more() {
    let (mut cluster, _) = with_an_older_and_a_newer_copy(3);
    let refusal = Refusal::TooFew { needed: 2, able: ids(&[1]) };
    assert_eq!(cluster.try_override(&[0, 1], &without_2(Some(1))), Err(refusal));

    let (mut cluster, kept) = with_an_older_and_a_newer_copy(4);
    assert_eq!(cluster.try_override(&[0, 1, 3], &without_2(Some(3))), Err(Refusal::NoCopyOn(ServerId(3))));
    let last = cluster.status(0).last();
    cluster.history.truncate(kept);
    cluster.give_up(0);
    cluster.try_override(&[0, 1, 3], &without_2(Some(1))).unwrap();
    cluster.save(3000);
    assert_eq!(cluster.replica(1).machine().setbacks, 1);
    assert_eq!((cluster.status(0).waiting, cluster.status(0).last()), (Some(Waiting::Diverged), last));
}

#[test]
fn the_chosen_copy_serves_only_once_most_of_the_placement_has_caught_up() {
    let (mut cluster, _) = with_an_older_and_a_newer_copy(3);
    cluster.start_with(1, MemoryDisk::blank());
    cluster.run_ms(1000);
    cluster.servers[1].is_log_stalled = true;
    cluster.override_all(&[0, 1]);
    cluster.run_ms(20_000);
    assert_eq!((cluster.leader(), cluster.status(0).waiting), (None, Some(Waiting::Majority)));
    cluster.crash(1);
    cluster.run_ms(5000);
    assert_eq!(cluster.status(0).waiting, Some(Waiting::Voter { silent: ServerId(1) }));
    cluster.servers[1].is_log_stalled = false;
    cluster.start(1);
    cluster.save(10);
    cluster.settle();
}

/// They would be a majority by the membership that they have applied.
#[test]
fn an_override_that_is_broken_off_after_the_fence_elects_nobody_until_it_is_given_again() {
    let mut cluster = Cluster::of(3);
    cluster.save(10);
    let mark = cluster.status(0).known.after_override(Position::default());
    (0..3).for_each(|number| assert!(cluster.replica(number).obey(Order::Fence(mark))));
    cluster.run_ms(20_000);
    assert!((0..3).all(|number| cluster.status(number).waiting == Some(Waiting::Unfinished)));
    cluster.override_all(&[0, 1, 2]);
    cluster.save(10);
    cluster.settle();
}

#[test]
fn an_override_is_finished_though_the_chosen_server_crashes_before_its_disk_has_the_order() {
    let mut cluster = Cluster::of(3);
    cluster.save(10);
    let mark = cluster.status(0).known.after_override(Position::default());
    (0..3).for_each(|number| assert!(cluster.replica(number).obey(Order::Fence(mark))));
    cluster.run_ms(20_000);
    let choice = cluster.override_among(&[0, 1, 2]).unwrap();
    cluster.start(choice.from.0 as usize);
    cluster.run_ms(20_000);
    assert_eq!(cluster.leader(), None);
    let longer = Choice { last: Position { index: choice.last.index + 1, ..choice.last }, ..choice.clone() };
    assert!(!cluster.finish_override(&[0, 1, 2], &longer), "that copy is gone");
    assert!(cluster.finish_override(&[0, 1, 2], &choice));
    cluster.save(10);
    cluster.settle();
}

/// Three voters would have a quorum of two.
#[test]
fn after_an_override_with_three_of_five_a_change_is_still_saved_on_three_disks() {
    let mut cluster = Cluster::of(5);
    cluster.replica(0).place(ids(&[0, 1, 2, 3, 4])).unwrap();
    cluster.until("there are five voters", |cluster| cluster.status(0).membership.voters.len() == 5);
    (0..5).for_each(|number| cluster.crash(number));
    (0..3).for_each(|number| cluster.start(number));
    cluster.run_ms(5000);
    cluster.go_on_with(&[0, 1, 2]);
    cluster.settle();
    let leader = cluster.leader().unwrap();
    cluster.servers[(leader + 1) % 3].is_log_stalled = true;
    cluster.submit(leader);
    cluster.run_ms(500);
    assert!(cluster.confirmed.is_empty());
    cluster.servers[(leader + 1) % 3].is_log_stalled = false;
    cluster.until("it is confirmed", |cluster| cluster.confirmed.len() == 1);
}

/// The command dies after any number of its orders. A server then restarts, and the one that was stopped may return.
#[test]
fn an_override_that_is_broken_off_at_any_step_loses_nothing_and_can_be_given_again() {
    let steps = (0..4).flat_map(|orders| [0, 5, 20, 100, 400].map(|millis| (orders, millis)));
    for ((orders, millis), variant) in steps.flat_map(|step| (0..4).map(move |variant| (step, variant))) {
        let (mut cluster, _) = with_an_older_and_a_newer_copy(3);
        let mut operator = Operator::new(&mut cluster, &[0, 1]);
        operator.orders_left = orders;
        without_2(None).run(&mut operator).unwrap();
        cluster.run_ms(millis);
        cluster.start(variant % 2);
        (variant >= 2).then(|| cluster.start(2));
        cluster.run_ms(10_000);
        if cluster.leader().is_none() {
            cluster.override_all(&Vec::from_iter(0..2 + variant / 2));
        }
        cluster.save(10);
        cluster.start(2);
        cluster.settle();
    }
}

/// Each has read the store before the other's write, and has fenced and chosen before the other goes on.
#[test]
fn of_two_overrides_at_once_from_different_copies_only_one_goes_on() {
    let mut cluster = Cluster::of(3);
    cluster.save(10);
    cluster.settle();
    cluster.crash(2);
    (0..2).for_each(|number| cluster.start(number));
    cluster.run_ms(5000);
    let (stored, surveyed) = (cluster.store.unwrap(), [0, 1]);
    let mut operator = Operator::new(&mut cluster, &surveyed);
    operator.readings = ids(&surveyed).into_iter().map(|server| (server, stored)).collect();
    operator.orders_left = 0;
    (0..2).for_each(|from| drop(without_2(Some(from)).run(&mut operator).unwrap()));
    let (fences, rest): (Vec<_>, Vec<_>) =
        operator.held.into_iter().partition(|(_, order)| matches!(order, Order::Fence(_)));
    let mut obey = |(server, order): (ServerId, Order)| cluster.replica(server.0 as usize).obey(order);
    fences.into_iter().for_each(|fence| _ = obey(fence));
    assert_eq!(rest.into_iter().map(obey).filter(|is_taken| *is_taken).count(), 1);
    cluster.save(10);
    cluster.settle();
}

/// Server 0 runs on with the short history of an earlier override. The chosen copy is the long one that this gave up.
#[test]
fn an_override_from_another_history_sends_no_checkpoint_over_the_disk_that_it_passes_over() {
    for millis in (0..500).step_by(50) {
        let mut cluster = Cluster::of(4);
        let old = back_up(&mut cluster, &[0, 2]);
        cluster.save(3000);
        cluster.settle();
        let long = cluster.history.clone();
        restore(&mut cluster, &old);
        cluster.go_on_with(&[0, 2]);
        cluster.save(10);
        cluster.settle();
        cluster.write_marks();
        cluster.crash(2);
        [1, 3].into_iter().for_each(|number| cluster.start(number));
        (0..2).for_each(|number| cluster.give_up(number));
        cluster.run_ms(10_000 + millis);
        let numbers = cluster.replica(0).machine().numbers.clone();
        cluster.try_override(&[0, 1, 3], &without_2(Some(1))).unwrap();
        (cluster.history, cluster.servers[1].given_up_after) = (long, None);
        cluster.save(10);
        cluster.run_ms(5000);
        assert_eq!(cluster.status(0).waiting, Some(Waiting::Diverged));
        assert_eq!(cluster.replica(0).machine().numbers, numbers);
    }
}

/// Server 0 is chosen, and dies before another has caught up. The next override goes on without it.
#[test]
fn a_copy_whose_override_never_served_is_given_up_only_if_the_next_has_all_its_changes() {
    for more in [0, 20] {
        let mut cluster = Cluster::of(3);
        let old = back_up(&mut cluster, &[1, 2]);
        cluster.save(more);
        cluster.settle();
        restore(&mut cluster, &old[..1].to_vec());
        cluster.start(0);
        cluster.run_ms(5000);
        cluster.isolate(0);
        assert_eq!(cluster.override_among(&[0, 1]).unwrap().from, ServerId(0));
        cluster.run_ms(2000);
        let numbers = cluster.replica(0).machine().numbers.clone();
        cluster.cut.clear();
        restore(&mut cluster, &old);
        cluster.go_on_with(&[1, 2]);
        cluster.save(10);

        cluster.start(0);
        (more > 0).then(|| cluster.give_up(0));
        cluster.run_ms(10_000);
        assert_eq!(cluster.status(0).waiting, (more > 0).then_some(Waiting::Diverged));
        assert!(cluster.replica(0).machine().numbers.starts_with(&numbers));
    }
}

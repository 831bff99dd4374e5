//! No disk and no override takes a shard back in time unnoticed.

use std::time::Duration;

use deputy_proto::ServerId;
use deputy_replica::{Limits, Machine, MemoryDisk, Override, Refusal, Replica, Role, Waiting};

use crate::cluster::{Cluster, ids};
use crate::ledger::Ledger;

type Disks = Vec<(usize, MemoryDisk<Ledger>)>;

pub(crate) fn back_up(cluster: &mut Cluster, numbers: &[usize]) -> Disks {
    cluster.save(10);
    cluster.settle();
    numbers.iter().map(|&number| (number, cluster.servers[number].disk.clone())).collect()
}

/// Only the servers that have these `disks` run afterwards.
pub(crate) fn restore(cluster: &mut Cluster, disks: &Disks) {
    (0..cluster.servers.len()).for_each(|number| cluster.crash(number));
    disks.iter().for_each(|(number, disk)| cluster.start_with(*number, disk.clone()));
    cluster.run_ms(5000);
}

fn era(cluster: &mut Cluster) -> u64 {
    cluster.replica(cluster.leader().unwrap()).machine().era
}

pub(crate) fn move_to(cluster: &mut Cluster, placement: &[usize]) {
    cluster.replica(cluster.leader().unwrap()).place(ids(placement)).unwrap();
    cluster.until("it has moved", |cluster| {
        let members = cluster.leader().map(|leader| cluster.status(leader).membership);
        members.is_some_and(|members| members.placement == ids(placement) && members.is_settled())
    });
}

fn is_lost(cluster: &Cluster, number: usize) -> bool {
    matches!(cluster.status(number).waiting, Some(Waiting::Lost { .. }))
}

#[test]
fn disks_that_are_all_old_wait_for_what_the_store_knows_of() {
    let mut cluster = Cluster::of(3);
    let old = back_up(&mut cluster, &[0, 1, 2]);
    let (number, real) = back_up(&mut cluster, &[1]).remove(0);
    cluster.write_marks();
    restore(&mut cluster, &old);
    assert!(cluster.leader().is_none() && (0..3).all(|number| is_lost(&cluster, number)));
    cluster.start_with(number, real);
    cluster.save(10);
    cluster.settle();
}

/// The advice for marks that can't be read is an override, which would give up more than the operator was told of.
#[test]
fn old_disks_say_what_is_lost_even_if_some_marks_cannot_be_read() {
    let mut cluster = Cluster::of(3);
    let old = back_up(&mut cluster, &[0, 1, 2]);
    let (_, real) = back_up(&mut cluster, &[1]).remove(0);
    cluster.write_marks();
    let stored = cluster.store.take().unwrap();
    restore(&mut cluster, &old);
    (0..3).for_each(|number| cluster.replica(number).on_partial_mark(stored));
    assert!((0..3).all(|number| is_lost(&cluster, number)));
    cluster.start_with(1, real);
    cluster.run_ms(5000);
    assert!((0..3).all(|number| cluster.status(number).waiting == Some(Waiting::Store)));
}

/// The disks and the store are just what a power cut at the time of the backup would have left.
#[test]
#[should_panic(expected = "known issue: a backup that is newer than the last mark")]
fn disks_that_are_all_old_wait_for_what_the_store_does_not_know_of_yet() {
    let mut cluster = Cluster::of(3);
    let old = back_up(&mut cluster, &[0, 1, 2]);
    cluster.write_marks();
    cluster.save(10);
    restore(&mut cluster, &old);
    assert!(cluster.leader().is_none(), "known issue: a backup that is newer than the last mark");
}

#[test]
fn disks_from_before_a_whole_move_wait_for_the_servers_that_it_led_to() {
    let mut cluster = Cluster::of(6);
    let old = back_up(&mut cluster, &[0, 1, 2]);
    move_to(&mut cluster, &[3, 4, 5]);
    cluster.save(10);
    cluster.write_marks();
    restore(&mut cluster, &old);
    assert!(cluster.leader().is_none() && is_lost(&cluster, 0));
    (3..6).for_each(|number| cluster.start(number));
    cluster.save(10);
    cluster.settle();
}

/// The shard has moved to servers 3 to 5, which run on. Old disks of the others, cut off from them, have been overridden.
/// Returns the leader that was passed over, whose side has yet to read the store again.
fn pass_over_a_running_majority() -> (Cluster, usize) {
    let (mut cluster, leader) = restore_beside_a_running_majority(Cluster::of(6));
    cluster.go_on_with(&[0, 1, 2]);
    cluster.write_marks();
    (cluster, leader)
}

fn restore_beside_a_running_majority(mut cluster: Cluster) -> (Cluster, usize) {
    let old = back_up(&mut cluster, &[0, 1, 2]);
    move_to(&mut cluster, &[3, 4, 5]);
    cluster.save(10);
    cluster.settle();
    cluster.write_marks();
    let leader = cluster.leader().unwrap();
    cluster.cut.extend((0..3).flat_map(|old| (3..6).flat_map(move |new| [(old, new), (new, old)])));
    old.into_iter().for_each(|(number, disk)| cluster.start_with(number, disk));
    cluster.run_ms(5000);
    (3..6).for_each(|number| cluster.servers[number].given_up_after = Some(u64::MAX));
    (cluster, leader)
}

fn confirms_a_number(cluster: &mut Cluster, leader: usize) -> bool {
    cluster.submit(leader);
    cluster.run_ms(1000);
    cluster.replica(leader).machine_mut().poll_output().is_some()
}

#[test]
fn a_running_majority_that_was_passed_over_confirms_nothing_once_it_has_read_the_store() {
    let (mut cluster, leader) = pass_over_a_running_majority();
    let stored = cluster.store.unwrap();
    (3..6).for_each(|number| cluster.replica(number).on_mark(stored));
    cluster.run_ms(5000);
    assert!((3..6).all(|number| is_lost(&cluster, number)) && !confirms_a_number(&mut cluster, leader));
}

/// The same, where all wait and read as servers do. The override has just been given, `millis` later than it could be.
fn override_beside_a_running_majority(millis: u64) -> (Cluster, usize) {
    let (mut cluster, leader) = restore_beside_a_running_majority(Cluster::giving_notice(6));
    cluster.run_ms(millis);
    cluster.override_all(&[0, 1, 2]);
    (cluster, leader)
}

fn serves(cluster: &Cluster, numbers: std::ops::Range<usize>) -> bool {
    cluster.running().any(|(number, replica)| numbers.contains(&number) && replica.is_leading())
}

#[test]
fn a_running_majority_that_was_passed_over_confirms_nothing_from_the_override_on() {
    for millis in (0..10_000).step_by(1000) {
        let (mut cluster, leader) = override_beside_a_running_majority(millis);
        cluster.until("they go on", |cluster| serves(cluster, 0..3));
        assert!(!serves(&cluster, 3..6) && !confirms_a_number(&mut cluster, leader));
    }
}

#[test]
fn the_notice_of_an_override_begins_when_the_store_has_been_told_and_no_restart_cuts_it_short() {
    let (mut cluster, _) = override_beside_a_running_majority(0);
    let stored = cluster.store.take();
    cluster.run_ms(30_000);
    assert!((0..3).any(|number| cluster.status(number).waiting == Some(Waiting::Notice)));
    (cluster.store, cluster.limits.checkpoint_after_bytes) = (stored, 0);
    for _ in 0..2 {
        (0..3).for_each(|number| cluster.start(number));
        cluster.run_ms(4000);
        assert!(!serves(&cluster, 0..3));
    }
    cluster.until("they go on", |cluster| serves(cluster, 0..3));
    assert!(!serves(&cluster, 3..6));
}

#[test]
fn the_first_leader_after_an_override_is_told_if_that_gave_something_up() {
    for gives_up in [false, true] {
        let mut cluster = Cluster::of(3);
        cluster.give_notice();
        let old = back_up(&mut cluster, &[0, 1]);
        cluster.save(if gives_up { 10 } else { 0 });
        cluster.write_marks();
        restore(&mut cluster, &old);
        cluster.go_on_with(&[0, 1]);
        let setbacks = |cluster: &mut Cluster| cluster.replica(cluster.leader().unwrap()).machine().setbacks;
        assert_eq!(setbacks(&mut cluster), usize::from(gives_up));
        let current = back_up(&mut cluster, &[0, 1]);
        restore(&mut cluster, &current);
        cluster.go_on_with(&[0, 1]);
        assert_eq!(setbacks(&mut cluster), 0);
    }
}

/// The recall timeout has been lowered. Either the backup or the store knows what it was.
#[test]
fn the_notice_of_an_override_outlasts_the_longer_leases_of_earlier_leaders() {
    for is_in_backup in [true, false] {
        let mut cluster = Cluster::of(3);
        let give_long_leases = |cluster: &mut Cluster| {
            (0..3).for_each(|it| cluster.replica(it).machine_mut().longest_lease = Duration::from_secs(30))
        };
        cluster.give_notice();
        let old = back_up(&mut cluster, &[0, 1, 2]);
        cluster.save(10);
        (!is_in_backup).then(|| give_long_leases(&mut cluster));
        cluster.write_marks();
        restore(&mut cluster, &old);
        is_in_backup.then(|| give_long_leases(&mut cluster));
        cluster.override_all(&[0, 1, 2]);
        let took = cluster.until("they go on", |cluster| serves(cluster, 0..3));
        assert!(took.as_secs() >= 40, "{took:?}");
    }
}

#[test]
fn only_the_first_leader_after_an_override_gives_notice() {
    let mut cluster = Cluster::of(3);
    cluster.give_notice();
    let current = back_up(&mut cluster, &[0, 1]);
    restore(&mut cluster, &current);
    cluster.go_on_with(&[0, 1]);
    cluster.save(10);
    (0..3).for_each(|number| cluster.start(number));
    assert!(cluster.until("one leads", |cluster| cluster.leader().is_some()).as_secs() < 3);
}

/// It slept through the wait. A reading that it had begun before may still come first, and show nothing.
#[test]
fn a_majority_that_was_passed_over_while_it_was_frozen_confirms_nothing_when_it_thaws() {
    let (mut cluster, leader) = override_beside_a_running_majority(0);
    let (began, early) = (cluster.now, cluster.store.unwrap());
    (3..6).for_each(|number| cluster.servers[number].is_paused = true);
    cluster.until("they go on", |cluster| serves(cluster, 0..3));
    (3..6).for_each(|number| cluster.servers[number].is_paused = false);
    let stored = cluster.store.take();
    assert!(!confirms_a_number(&mut cluster, leader));
    (3..6).for_each(|number| cluster.replica(number).on_reading(began, early));
    assert!(!confirms_a_number(&mut cluster, leader));
    cluster.store = stored;
    assert!(!confirms_a_number(&mut cluster, leader));
    cluster.run_ms(5000);
    assert!((3..6).all(|number| is_lost(&cluster, number)) && !confirms_a_number(&mut cluster, leader));
}

/// Its virtual machines have slept with all their clocks, so for them no time has passed.
#[test]
#[should_panic(expected = "known issue: a majority whose clocks were paused confirms")]
fn a_majority_that_was_passed_over_while_its_clocks_were_paused_confirms_nothing() {
    let (mut cluster, leader) = restore_beside_a_running_majority(Cluster::giving_notice(6));
    let (paused_at, early) = (cluster.now, cluster.store.unwrap());
    (3..6).for_each(|number| cluster.replica(number).on_reading(paused_at, early));
    (3..6).for_each(|number| cluster.servers[number].is_paused = true);
    cluster.override_all(&[0, 1, 2]);
    cluster.until("they go on", |cluster| serves(cluster, 0..3));
    (0..6).for_each(|number| cluster.servers[number].is_paused = number < 3);
    cluster.now = paused_at;
    assert!(
        !confirms_a_number(&mut cluster, leader),
        "known issue: a majority whose clocks were paused confirms"
    );
}

#[test]
fn a_thawed_leader_goes_on_as_soon_as_it_has_read_the_store_or_else_in_three_seconds() {
    for (store, limit_ms) in [(Some(Default::default()), 100), (None, 3100)] {
        let mut cluster = Cluster::of(3);
        let leader = cluster.leader().unwrap();
        cluster.servers.iter_mut().for_each(|server| server.is_paused = true);
        cluster.run_ms(20_000);
        cluster.servers.iter_mut().for_each(|server| server.is_paused = false);
        cluster.store = store;
        cluster.submit(leader);
        cluster.run_ms(limit_ms);
        assert_eq!((cluster.confirmed.len(), cluster.leader()), (1, Some(leader)));
    }
}

/// The majority has the usual lease. Those who pass it over have been given a shorter one.
#[test]
fn an_override_outwaits_the_store_lease_of_a_running_majority_that_has_lost_the_store() {
    let mut cluster = Cluster::of(6);
    cluster.give_notice();
    let (mut cluster, leader) = restore_beside_a_running_majority(cluster);
    (3..6).for_each(|number| cluster.servers[number].reaches_store = false);
    cluster.override_all(&[0, 1, 2]);
    cluster.run_ms(Limits::default().store_lease.as_secs() * 1000 - 20_000);
    assert!(confirms_a_number(&mut cluster, leader) && !serves(&cluster, 0..3));
    cluster.run_ms(20_000);
    assert!(!confirms_a_number(&mut cluster, leader) && !serves(&cluster, 0..3));
    cluster.until("they go on", |cluster| serves(cluster, 0..3));
}

#[test]
fn an_override_that_leaves_no_majority_behind_outwaits_no_store_lease() {
    let mut cluster = Cluster::of(3);
    cluster.give_notice();
    let current = back_up(&mut cluster, &[0, 1]);
    restore(&mut cluster, &current);
    cluster.override_all(&[0, 1]);
    assert!(cluster.until("they go on", |cluster| serves(cluster, 0..2)).as_secs() <= 16);
}

#[test]
fn a_leader_whose_store_lease_has_lapsed_waits_and_goes_on_once_it_has_read_the_whole_store() {
    let mut cluster = Cluster::giving_notice(3);
    let (leader, began, stored) = (cluster.leader().unwrap(), cluster.now, cluster.store.take().unwrap());
    cluster.run_ms(20_000);
    cluster.submit(leader);
    cluster.replica(leader).on_partial_mark(stored);
    cluster.replica(leader).on_reading(began, stored);
    cluster.run_ms(5000);
    assert_eq!((cluster.confirmed.len(), cluster.status(leader).waiting), (0, Some(Waiting::StoreLease)));
    cluster.store = Some(stored);
    cluster.run_ms(100);
    assert_eq!((cluster.confirmed.len(), cluster.leader()), (1, Some(leader)));
}

#[test]
fn a_raised_store_lease_counts_only_once_the_store_knows_of_it() {
    let mut cluster = Cluster::giving_notice(3);
    cluster.write_marks();
    cluster.limits.store_lease *= 10;
    (0..3).for_each(|number| cluster.start(number));
    cluster.settle();
    for waiting in [Some(Waiting::StoreLease), None] {
        let stored = cluster.store.take();
        cluster.run_ms(21_000);
        assert_eq!(cluster.status(cluster.leader().unwrap()).waiting, waiting);
        cluster.store = stored;
        cluster.write_marks();
        cluster.run_ms(1000);
    }
}

#[test]
fn a_leader_that_alone_has_lost_the_store_hands_over_when_its_lease_lapses() {
    let mut cluster = Cluster::giving_notice(3);
    assert_eq!(cluster.leader(), Some(0));
    cluster.servers[0].reaches_store = false;
    cluster.run_ms(22_000);
    let term = cluster.status(1).term;
    cluster.run_ms(20_000);
    cluster.save(10);
    assert_eq!((cluster.leader(), cluster.status(1).term), (Some(1), term));
}

#[test]
fn no_override_passes_over_a_running_majority_that_is_not_named_as_stopped() {
    let (mut cluster, leader) = restore_beside_a_running_majority(Cluster::of(6));
    (3..6).for_each(|number| cluster.servers[number].reaches_store = false);
    let refusal = Refusal::NotNamed(ids(&[3, 4, 5]));
    assert_eq!(cluster.try_override(&[0, 1, 2], &Override::default()), Err(refusal));
    cluster.run_ms(30_000);
    assert!(!serves(&cluster, 0..3) && confirms_a_number(&mut cluster, leader));
}

#[test]
fn a_majority_that_was_passed_over_and_cannot_read_the_store_confirms_nothing_from_the_override_on() {
    for (millis, is_frozen) in (0..10_000).step_by(1000).flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, leader) = restore_beside_a_running_majority(Cluster::giving_notice(6));
        cluster.run_ms(millis);
        cluster.override_all(&[0, 1, 2]);
        for server in &mut cluster.servers[3..] {
            (server.reaches_store, server.is_paused) = (false, is_frozen);
        }
        cluster.until("they go on", |cluster| serves(cluster, 0..3));
        cluster.servers.iter_mut().for_each(|server| server.is_paused = false);
        assert!((0..10).all(|_| !confirms_a_number(&mut cluster, leader)), "{millis} {is_frozen}");
    }
}

fn restore_beside_most_servers() -> (Cluster, usize) {
    let mut cluster = Cluster::giving_notice(7);
    cluster.cut.extend((0..3).flat_map(|old| [(old, 6), (6, old)]));
    restore_beside_a_running_majority(cluster)
}

/// Four servers of seven see only that three others and the store are away.
#[test]
fn most_servers_confirm_nothing_without_the_store_if_a_few_have_falsely_named_them_as_stopped() {
    let (mut cluster, leader) = restore_beside_most_servers();
    cluster.servers[3..].iter_mut().for_each(|server| server.reaches_store = false);
    cluster.override_all(&[0, 1, 2]);
    cluster.until("they go on", |cluster| serves(cluster, 0..3));
    assert!(!confirms_a_number(&mut cluster, leader), "both sides confirm");
}

#[test]
fn most_servers_confirm_nothing_when_they_thaw_if_a_few_have_passed_them_over_meanwhile() {
    let (mut cluster, leader) = restore_beside_most_servers();
    cluster.servers[3..].iter_mut().for_each(|server| server.is_paused = true);
    cluster.override_all(&[0, 1, 2]);
    cluster.until("they go on", |cluster| serves(cluster, 0..3));
    cluster.servers.iter_mut().for_each(|server| server.is_paused = false);
    let stored = cluster.store.take();
    assert!(!confirms_a_number(&mut cluster, leader), "both sides confirm");
    cluster.store = stored;
    cluster.run_ms(5000);
    assert!((3..6).all(|number| is_lost(&cluster, number)) && !confirms_a_number(&mut cluster, leader));
}

#[test]
fn a_leader_needs_no_store_within_its_lease_while_most_servers_are_up() {
    for (servers, down) in [(3, &[0][..]), (3, &[2]), (5, &[0, 4]), (7, &[1, 5, 6])] {
        let mut cluster = Cluster::seeded(servers, 0);
        // A reading may be a quarter of that old.
        cluster.limits.store_lease = Duration::from_secs(100);
        (0..servers).for_each(|number| cluster.start(number));
        cluster.settle();
        cluster.write_marks();
        cluster.run_ms(30_000);
        cluster.store = None;
        down.iter().for_each(|&number| cluster.crash(number));
        for _ in 0..60 {
            cluster.run_ms(1000);
            cluster.leader().into_iter().for_each(|leader| assert_eq!(cluster.status(leader).waiting, None));
        }
        cluster.save(10);
    }
}

#[test]
fn one_bad_disk_heals_without_the_store_and_a_cold_start_waits_for_it() {
    let mut cluster = Cluster::of(3);
    let (_, old) = back_up(&mut cluster, &[0]).remove(0);
    let stored = cluster.store.take();
    for disk in [old, MemoryDisk::blank()] {
        cluster.save(10);
        cluster.start_with(0, disk);
        cluster.save(10);
        cluster.settle();
    }
    assert_eq!(era(&mut cluster), 0);
    (0..3).for_each(|number| cluster.start(number));
    cluster.run_ms(5000);
    assert_eq!((cluster.leader(), cluster.status(0).waiting), (None, Some(Waiting::Store)));
    cluster.store = stored;
    cluster.save(10);
}

#[test]
fn each_cold_start_begins_one_era() {
    let mut cluster = Cluster::of(3);
    for expected in 1..4 {
        (0..3).for_each(|number| cluster.start(number));
        cluster.save(10);
        assert_eq!(era(&mut cluster), expected);
    }
}

#[test]
fn two_overrides_from_one_backup_begin_different_eras() {
    let mut cluster = Cluster::of(3);
    let old = back_up(&mut cluster, &[0, 1]);
    let eras = [(); 2].map(|()| {
        restore(&mut cluster, &old);
        cluster.go_on_with(&[0, 1]);
        era(&mut cluster)
    });
    assert!(eras[0] < eras[1], "{eras:?}");
}

#[test]
fn the_memberships_of_a_history_that_was_given_up_count_for_nothing() {
    for returns_at_once in [false, true] {
        let mut cluster = Cluster::of(5);
        let old = back_up(&mut cluster, &[0, 1]);
        move_to(&mut cluster, &[2, 3, 4]);
        cluster.save(10);
        restore(&mut cluster, &old);
        if returns_at_once {
            cluster.override_all(&[0, 1]);
            (2..5).for_each(|number| cluster.isolate(number));
            cluster.cut.retain(|&(from, to)| from.min(to) >= 2);
            cluster.history = cluster.replica(0).machine().numbers.clone();
        } else {
            cluster.go_on_with(&[0, 1]);
            cluster.save(10);
            cluster.write_marks();
        }
        for number in 2..5 {
            cluster.start(number);
            cluster.give_up(number);
        }
        cluster.run_ms(10_000);
        cluster.save(10);
        assert!(cluster.leader() < Some(2));
        assert_eq!(cluster.status(0).membership.placement, ids(&[0, 1, 2]));
        assert_eq!(cluster.status(2).waiting, Some(Waiting::Diverged));
        assert!(cluster.status(3).role == Role::Spare && cluster.status(3).last_index > 0);
    }
}

/// A collector goes by this to tell which censuses count.
#[test]
fn a_spare_learns_of_a_new_era_from_the_members_or_from_the_store() {
    let mut cluster = Cluster::of(5);
    let old = back_up(&mut cluster, &[0, 1]);
    let given_up = cluster.replica(0).applied().term;
    restore(&mut cluster, &old);
    cluster.isolate(4);
    (3..5).for_each(|number| cluster.start(number));
    cluster.go_on_with(&[0, 1]);
    cluster.run_ms(3000);
    cluster.write_marks();
    let stored = cluster.store.unwrap();
    cluster.replica(4).on_mark(stored);
    let term = cluster.replica(0).applied().term;
    assert!((3..5).all(|number| (given_up + 1..=term).contains(&cluster.status(number).era())));
}

#[test]
fn a_disk_that_was_passed_over_is_not_replaced_by_a_checkpoint() {
    let mut cluster = Cluster::of(3);
    let old = back_up(&mut cluster, &[0, 1]);
    cluster.save(10);
    cluster.run_ms(1000);
    restore(&mut cluster, &old);
    cluster.go_on_with(&[0, 1]);
    cluster.save(3000);
    cluster.write_marks();
    let bytes = cluster.servers[2].disk.bytes();
    for _ in 0..2 {
        cluster.start(2);
        cluster.give_up(2);
        cluster.run_ms(5000);
        assert_eq!(cluster.status(2).waiting, Some(Waiting::Diverged));
    }
    assert_eq!(cluster.servers[2].disk.bytes(), bytes);
}

/// Server 2 has a saved entry that it does not know to be committed, and an override gives that up. Returns whether it keeps
/// the entry when it is back, after so many `later` ones. It may have been running all the while, out of everybody's reach.
fn keeps_its_tail(later: usize, was_running: bool) -> bool {
    let mut cluster = Cluster::of(3);
    let old = back_up(&mut cluster, &[0, 1]);
    let kept = cluster.status(0).last_index;
    cluster.crash(1);
    cluster.save(1);
    cluster.write_marks();
    let process = cluster.servers[2].replica.take();
    restore(&mut cluster, &old);
    cluster.go_on_with(&[0, 1]);
    cluster.save(later);
    cluster.start(2);
    if was_running {
        cluster.servers[2].replica = process;
    }
    cluster.give_up(2);
    cluster.servers[2].reaches_store = false;
    let last = cluster.status(2).last();
    assert!(cluster.status(2).commit_index <= kept && kept < last.index);
    cluster.run_ms(5000);
    (cluster.status(2).waiting, cluster.status(2).last()) == (Some(Waiting::Diverged), last)
}

#[test]
fn a_disk_that_was_passed_over_keeps_saved_entries_that_it_did_not_know_to_be_committed() {
    for later in [0, 3000] {
        assert!(keeps_its_tail(later, false) && keeps_its_tail(later, true));
    }
}

#[test]
fn a_server_that_was_only_behind_catches_up_across_an_override() {
    let mut cluster = Cluster::of(3);
    cluster.save(10);
    cluster.crash(2);
    let current = back_up(&mut cluster, &[0, 1]);
    restore(&mut cluster, &current);
    cluster.go_on_with(&[0, 1]);
    cluster.save(3000);
    cluster.start(2);
    cluster.settle();
}

#[test]
fn a_server_that_thaws_after_a_stand_in_has_had_its_id_starts_again() {
    let mut cluster = Cluster::of(3);
    let frozen = freeze(&mut cluster);
    cluster.settle();
    assert_thaws_and_waits(&mut cluster, frozen, 1);
}

/// Server 1 has never known the frozen incarnation, so to it that is the newest.
#[test]
fn a_thawed_server_starts_again_beside_a_server_that_has_restarted_since() {
    let mut cluster = Cluster::of(3);
    let frozen = freeze(&mut cluster);
    cluster.settle();
    cluster.start(1);
    cluster.settle();
    assert_thaws_and_waits(&mut cluster, frozen, 1);
}

/// Servers 0 and 2 die, and the process that had the id of 2 before thaws beside `peer`, which lacks what they saved.
fn assert_thaws_and_waits(
    cluster: &mut Cluster,
    frozen: (Option<Replica<Ledger>>, MemoryDisk<Ledger>),
    peer: usize,
) {
    cluster.isolate(peer);
    cluster.save(10);
    [0, 2].into_iter().for_each(|number| cluster.crash(number));
    (cluster.servers[2].replica, cluster.servers[2].disk) = frozen;
    cluster.cut.clear();
    cluster.run_ms(10_000);
    assert_eq!(cluster.leader(), None);
    assert_eq!(cluster.status(2).waiting, Some(Waiting::Peers { silent: vec![ServerId(0)] }));
    cluster.start(0);
    cluster.save(10);
    cluster.settle();
}

fn freeze(cluster: &mut Cluster) -> (Option<Replica<Ledger>>, MemoryDisk<Ledger>) {
    cluster.save(10);
    cluster.settle();
    cluster.run_ms(1000);
    let frozen = (cluster.servers[2].replica.take(), cluster.servers[2].disk.clone());
    cluster.start_with(2, MemoryDisk::blank());
    frozen
}

#[test]
fn a_thawed_server_starts_again_beside_a_server_that_answered_the_stand_in_and_heard_no_more() {
    let mut cluster = Cluster::of(3);
    let frozen = freeze(&mut cluster);
    cluster.run_ms(5);
    cluster.cut.insert((2, 1));
    cluster.settle();
    assert_thaws_and_waits(&mut cluster, frozen, 1);
}

#[test]
fn a_thawed_server_starts_again_beside_a_server_that_was_added_later_and_never_met_the_stand_in() {
    let mut cluster = Cluster::of(4);
    cluster.crash(3);
    let frozen = freeze(&mut cluster);
    cluster.settle();
    cluster.cut.extend([(2, 3), (3, 2)]);
    cluster.start(3);
    move_to(&mut cluster, &[0, 2, 3]);
    cluster.settle();
    cluster.crash(1);
    assert_thaws_and_waits(&mut cluster, frozen, 3);
}

/// Servers 1 and 3 answer the stand-in, restart, and get the reports of the other two before those have met it.
#[test]
#[should_panic(expected = "known issue: a thawed server votes")]
fn a_thawed_server_starts_again_beside_a_server_that_has_heard_nothing_of_the_stand_in() {
    let mut cluster = Cluster::of(5);
    move_to(&mut cluster, &[0, 1, 2, 3, 4]);
    let frozen = freeze(&mut cluster);
    cluster.isolate(2);
    [1, 3].into_iter().for_each(|it| cluster.cut.retain(|&pair| pair != (2, it) && pair != (it, 2)));
    cluster.run_ms(10);
    cluster.isolate(2);
    [1, 3].into_iter().for_each(|number| cluster.start(number));
    cluster.run_ms(300);
    cluster.cut.clear();
    [1, 3].into_iter().for_each(|number| cluster.isolate(number));
    cluster.run_ms(5000);
    assert_eq!(cluster.status(2).waiting, None);
    cluster.save(10);
    [0, 2, 4].into_iter().for_each(|number| cluster.crash(number));
    (cluster.servers[2].replica, cluster.servers[2].disk) = frozen;
    (1..4).for_each(|number| cluster.give_up(number));
    cluster.cut.clear();
    cluster.run_ms(10_000);
    assert_eq!(cluster.leader(), None, "known issue: a thawed server votes");
}

/// The store knows nothing, as when it has long been full, so the old disks go on by themselves.
fn go_back_unnoticed(cluster: &mut Cluster, old: &Disks) {
    cluster.run_ms(1000);
    restore(cluster, old);
    cluster.history = cluster.replica(cluster.leader().unwrap()).machine().numbers.clone();
}

#[test]
fn a_disk_that_a_cold_start_passed_over_is_not_replaced_by_a_checkpoint() {
    let mut cluster = Cluster::of(3);
    let old = back_up(&mut cluster, &[0, 1, 2]);
    cluster.save(10);
    cluster.run_ms(1000);
    let real = cluster.servers[2].disk.clone();
    go_back_unnoticed(&mut cluster, &old);
    cluster.save(3000);
    cluster.servers[2].disk = real.clone();
    for _ in 0..2 {
        cluster.start(2);
        cluster.give_up(2);
        cluster.run_ms(5000);
        assert_eq!(cluster.status(2).waiting, Some(Waiting::Diverged));
    }
    assert_eq!(cluster.servers[2].disk.bytes(), real.bytes());
}

#[test]
fn a_disk_that_a_cold_start_passed_over_is_not_erased_because_the_old_disks_have_never_heard_of_it() {
    let mut cluster = Cluster::of(6);
    let old = back_up(&mut cluster, &[0, 1, 2]);
    move_to(&mut cluster, &[3, 4, 5]);
    cluster.save(10);
    go_back_unnoticed(&mut cluster, &old);
    for number in 3..6 {
        cluster.start(number);
        cluster.give_up(number);
        cluster.run_ms(5000);
        assert!(cluster.status(number).last_index > 0, "server {number} has erased what was saved");
        assert_eq!(cluster.status(number).waiting, Some(Waiting::Diverged));
    }
}

#[test]
fn a_server_that_was_only_behind_still_leaves_across_a_cold_start() {
    let mut cluster = Cluster::of(4);
    cluster.save(10);
    cluster.crash(2);
    move_to(&mut cluster, &[0, 1, 3]);
    cluster.settle();
    [0, 1, 3].into_iter().for_each(|number| cluster.start(number));
    cluster.save(10);
    cluster.start(2);
    cluster.until("it has erased its copy", |cluster| cluster.status(2).last_index == 0);
    cluster.settle();
}

/// A backup of a stopped cluster is started from once before it is ever restored. The store takes no mark, only eras.
#[test]
fn two_cold_starts_from_one_backup_begin_different_eras() {
    let mut cluster = Cluster::of(3);
    let old = back_up(&mut cluster, &[0, 1, 2]);
    let mut eras = Vec::new();
    for is_restored in [true, true, false, true] {
        if is_restored {
            restore(&mut cluster, &old);
        } else {
            (0..3).for_each(|number| cluster.start(number));
            cluster.run_ms(5000);
        }
        eras.push(era(&mut cluster));
    }
    assert!(eras.is_sorted_by(|one, next| one < next), "{eras:?}");
}

#[test]
fn a_cold_start_serves_only_once_the_store_has_recorded_its_era() {
    let mut cluster = Cluster::of(3);
    let current = back_up(&mut cluster, &[0, 1, 2]);
    cluster.records_eras = false;
    restore(&mut cluster, &current);
    cluster.run_ms(30_000);
    assert_eq!((cluster.leader(), cluster.status(0).waiting), (None, Some(Waiting::Era(1))));
    cluster.records_eras = true;
    cluster.save(10);
    assert_eq!(era(&mut cluster), cluster.store.unwrap().begun);
}

#[test]
fn a_cold_start_that_waits_for_a_server_needs_no_store_when_that_returns() {
    let mut cluster = Cluster::of(3);
    cluster.crash(2);
    let current = back_up(&mut cluster, &[0, 1]);
    restore(&mut cluster, &current);
    let stored = cluster.store.take().unwrap();
    cluster.start(2);
    cluster.save(10);
    assert!((1..=stored.begun).contains(&era(&mut cluster)));
}

//! Servers that come back with less than they left with.

use std::time::Duration;

use deputy_proto::{ServerId, decode};
use deputy_replica::{MemoryDisk, Refusal, Role, Waiting};

use crate::cluster::{Cluster, ids};
use crate::ledger::Ledger;

fn waits_for(servers: &[usize]) -> Option<Waiting> {
    Some(Waiting::Peers { silent: ids(servers) })
}

/// Saves numbers on servers 0 and 1 only, pauses 0, and returns the disk that 1 had before.
fn save_without_2_and_pause_0(cluster: &mut Cluster, count: usize) -> MemoryDisk<Ledger> {
    cluster.save(20);
    cluster.settle();
    cluster.crash(2);
    let old = cluster.servers[1].disk.clone();
    cluster.save(count);
    cluster.servers[0].is_paused = true;
    old
}

#[test]
fn every_kind_of_damage_heals_under_load_on_any_server() {
    type Harm = fn(&mut MemoryDisk<Ledger>, MemoryDisk<Ledger>);
    let harms: [Harm; 4] = [
        |disk, _| *disk = MemoryDisk::blank(),
        |disk, old| *disk = old,
        |disk, _| disk.tear_log(7),
        |disk, _| disk.damage_checkpoint(),
    ];
    let mut cluster = Cluster::of(3);
    cluster.is_loaded = true;
    for (harm, victim) in harms.into_iter().flat_map(|harm| (0..3).map(move |victim| (harm, victim))) {
        let old = cluster.servers[victim].disk.clone();
        cluster.save(600);
        harm(&mut cluster.servers[victim].disk, old);
        cluster.start(victim);
        cluster.until("it has caught up", |cluster| cluster.status(victim).role != Role::Recovering);
        cluster.settle();
    }
}

#[test]
fn a_restarted_follower_rejoins_at_once_and_disturbs_nobody() {
    let mut cluster = Cluster::of(3);
    cluster.is_loaded = true;
    cluster.save(50);
    let term = cluster.status(0).term;
    cluster.start(2);
    assert!(
        cluster.until("it follows", |cluster| cluster.status(2).role == Role::Follower)
            < Duration::from_millis(300)
    );
    assert_eq!(cluster.status(0).term, term);
}

#[test]
fn the_hard_case_waits_for_the_only_server_that_knows() {
    for count in [10, 2000] {
        let mut cluster = Cluster::of(3);
        let old = save_without_2_and_pause_0(&mut cluster, count);
        cluster.start_with(1, old);
        cluster.start(2);
        cluster.is_loaded = true;
        cluster.run_ms(20_000);
        assert_eq!(cluster.leader(), None);
        assert_eq!(
            (cluster.status(1).waiting, cluster.status(2).waiting),
            (waits_for(&[0]), waits_for(&[0]))
        );
        cluster.servers[0].is_paused = false;
        cluster.save(10);
        cluster.settle();
    }
}

#[test]
fn having_heard_of_a_better_log_a_replica_does_not_go_on_without_it() {
    let mut cluster = Cluster::of(3);
    cluster.isolate(2);
    let old = cluster.servers[1].disk.clone();
    cluster.save(10);
    cluster.crash(0);
    cluster.cut.clear();
    cluster.start_with(1, old);
    // Server 0 answers the survey, but cannot write, and so cannot be elected.
    cluster.servers[0].is_log_stalled = true;
    cluster.start(0);
    cluster.until("1 has heard", |cluster| {
        matches!(cluster.status(1).waiting, Some(Waiting::CatchingUp { .. }))
    });
    cluster.crash(0);
    cluster.run_ms(20_000);
    assert_eq!(cluster.leader(), None);
    cluster.servers[0].is_log_stalled = false;
    cluster.start(0);
    cluster.settle();
}

#[test]
fn what_a_lost_disk_acknowledged_does_not_count_towards_a_commit() {
    let mut cluster = Cluster::of(3);
    cluster.servers[0].is_log_stalled = true;
    cluster.servers[2].is_log_stalled = true;
    cluster.submit(0);
    cluster.until("1 has acknowledged", |cluster| {
        cluster.status(0).followers[0].matched_index == cluster.status(0).last_index
            && cluster.status(0).last_index > 2
    });
    cluster.servers[1].is_log_stalled = true;
    cluster.start_with(1, MemoryDisk::blank());
    cluster.run_ms(50);
    cluster.servers[0].is_log_stalled = false;
    cluster.run_ms(2000);
    assert!(cluster.confirmed.is_empty(), "only the leader holds it");
    cluster.servers[1].is_log_stalled = false;
    cluster.until("it is confirmed", |cluster| cluster.confirmed.len() == 1);
}

#[test]
fn a_replica_that_forgot_an_election_does_not_help_the_deposed_leader() {
    let mut cluster = Cluster::of(3);
    let old = cluster.servers[2].disk.clone();
    cluster.isolate(0);
    cluster.servers[0].is_paused = true;
    cluster.save(10);
    assert_eq!(cluster.leader(), Some(1));
    cluster.start_with(2, old);
    cluster.until("2 has heard from 1", |cluster| cluster.status(2).waiting == waits_for(&[0]));

    cluster.cut.clear();
    cluster.isolate(1);
    cluster.run_ms(20);
    cluster.servers[0].is_paused = false;
    cluster.submit(0);
    cluster.run_ms(5000);
    assert_eq!(cluster.leader(), None);
    cluster.cut.clear();
    cluster.settle();
}

#[test]
fn messages_meant_for_an_earlier_incarnation_are_ignored() {
    let mut cluster = Cluster::of(3);
    cluster.isolate(0);
    (0..16).for_each(|_| cluster.submit(0));
    cluster.until("it has a successor", |cluster| cluster.leader() == Some(1));
    let with_doomed_entries = cluster.servers[0].disk.clone();
    cluster.submit(1);
    cluster.cut.clear();
    cluster.recording = Some(Vec::new());
    cluster.settle();
    cluster.run_ms(200);

    // These heartbeats call an index committed at which the old disk has another entry.
    let recording = cluster.recording.take().unwrap();
    cluster.start_with(0, with_doomed_entries);
    cluster.until("it has heard", |cluster| {
        matches!(cluster.status(0).waiting, Some(Waiting::CatchingUp { .. }))
    });
    for (from, _, bytes) in recording.into_iter().rev().filter(|(_, to, _)| *to == 0) {
        cluster.replica(0).on_message(ServerId(from as u32), decode(&bytes).unwrap());
    }
    cluster.settle();
}

#[test]
fn with_one_server_dead_a_restart_waits_until_the_operator_overrides() {
    let mut cluster = Cluster::of(3);
    cluster.save(100);
    cluster.crash(2);
    cluster.save(100);
    assert_eq!(cluster.override_among(&[0, 1]), Err(Refusal::NotWaiting));
    (0..2).for_each(|number| cluster.start(number));
    cluster.run_ms(10_000);
    assert_eq!((cluster.leader(), cluster.status(0).waiting), (None, waits_for(&[2])));
    cluster.override_all(&[0, 1]);
    cluster.save(100);
    cluster.start(2);
    cluster.settle();
}

#[test]
fn a_server_whose_changes_were_given_up_stands_aside() {
    for count in [10, 2000] {
        let mut cluster = Cluster::of(3);
        let old = save_without_2_and_pause_0(&mut cluster, count);
        cluster.start_with(1, old);
        cluster.start(2);
        cluster.run_ms(1000);
        cluster.override_all(&[1, 2]);
        cluster.until("they go on", |cluster| cluster.leader().is_some());
        let leader = cluster.leader().unwrap();
        cluster.history = cluster.replica(leader).machine().numbers.clone();
        assert!(cluster.replica(leader).machine().era > cluster.replica(0).machine().era);
        cluster.give_up(0);
        cluster.save(100);

        cluster.servers[0].is_paused = false;
        cluster.is_loaded = true;
        cluster.until("0 notices", |cluster| cluster.status(0).waiting == Some(Waiting::Diverged));
        cluster.save(100);
        cluster.start_with(0, MemoryDisk::blank());
        cluster.settle();
    }
}

#[test]
fn a_server_whose_changes_were_given_up_keeps_them_when_the_shard_moves_away() {
    let mut cluster = Cluster::of(4);
    let old = save_without_2_and_pause_0(&mut cluster, 10);
    cluster.start_with(1, old);
    cluster.start(2);
    cluster.run_ms(1000);
    cluster.override_all(&[1, 2]);
    cluster.until("they go on", |cluster| cluster.leader().is_some());
    let leader = cluster.leader().unwrap();
    cluster.history = cluster.replica(leader).machine().numbers.clone();
    cluster.give_up(0);
    cluster.servers[0].is_paused = false;
    cluster.until("0 notices", |cluster| cluster.status(0).waiting == Some(Waiting::Diverged));

    let bytes = cluster.servers[0].disk.bytes();
    cluster.replica(leader).place(ids(&[1, 2, 3])).unwrap();
    cluster.until("0 has left", |cluster| !cluster.status(1).membership.contains(ServerId(0)));
    cluster.run_ms(1000);
    // It asks for a report only from a peer that has restarted.
    cluster.start(1);
    cluster.run_ms(5000);
    assert!(!cluster.status(0).membership.contains(ServerId(0)));
    cluster.start(0);
    cluster.give_up(0);
    cluster.run_ms(5000);
    assert_eq!(cluster.servers[0].disk.bytes(), bytes);
}

#[test]
fn a_shard_does_not_go_back_in_time_when_it_knows_of_a_loss() {
    let mut cluster = Cluster::of(3);
    save_without_2_and_pause_0(&mut cluster, 2000);
    (0..2).for_each(|number| cluster.servers[number].disk.damage_checkpoint());
    (0..3).for_each(|number| cluster.start(number));
    cluster.run_ms(10_000);
    assert_eq!(cluster.leader(), None);
    assert!((0..3).all(|number| cluster.status(number).waiting == Some(Waiting::Damaged)));
}

#[test]
fn a_shard_does_not_go_back_in_time_when_disks_that_look_whole_know_of_a_loss() {
    let mut cluster = Cluster::of(3);
    save_without_2_and_pause_0(&mut cluster, 100);
    (0..2).for_each(|number| cluster.servers[number].disk.tear_log(60));
    (0..3).for_each(|number| cluster.start(number));
    cluster.run_ms(10_000);
    assert_eq!(cluster.leader(), None);
    assert!((0..3).all(|number| matches!(cluster.status(number).waiting, Some(Waiting::Lost { .. }))));
}

/// The third server has restarted, or has only been cut off.
#[test]
fn two_empty_disks_wait_until_one_that_they_replaced_is_back() {
    for has_restarted in [true, false] {
        let mut cluster = Cluster::of(3);
        cluster.isolate(2);
        cluster.save(10);
        let real = cluster.servers[1].disk.clone();
        (0..2).for_each(|number| cluster.start_with(number, MemoryDisk::blank()));
        has_restarted.then(|| cluster.start(2));
        cluster.run_ms(100);
        cluster.cut.clear();
        cluster.run_ms(20_000);
        assert_eq!((cluster.leader(), cluster.status(0).waiting), (None, Some(Waiting::Damaged)));
        cluster.start_with(1, real);
        cluster.save(10);
        cluster.settle();
    }
}

#[test]
fn a_sole_replica_with_a_damaged_checkpoint_waits_and_keeps_its_log() {
    let mut cluster = Cluster::of(1);
    cluster.save(1000);
    cluster.servers[0].disk.damage_checkpoint();
    let bytes = cluster.servers[0].disk.bytes();
    cluster.start(0);
    cluster.run_ms(10_000);
    assert_eq!(cluster.status(0).waiting, Some(Waiting::Damaged));
    assert_eq!(cluster.servers[0].disk.bytes(), bytes);
}

#[test]
fn a_replica_that_cannot_apply_an_entry_stops_there_and_the_others_go_on() {
    for broken in 0..2 {
        let mut cluster = Cluster::of(3);
        cluster.save(10);
        cluster.settle();
        let before = cluster.status(broken);
        cluster.replica(broken).machine_mut().is_broken = true;
        cluster.save(2000);
        let after = cluster.status(broken);
        let stopped = Waiting::Stopped { index: before.applied_index + 1, why: "broken".into() };
        assert_eq!((after.role, after.waiting), (Role::Stopped, Some(stopped)));
        assert_eq!(
            (after.applied_index, after.checkpoint_index),
            (before.applied_index, before.checkpoint_index)
        );
        cluster.until("it knows the leader", |it| it.status(broken).leader == it.status(2).leader);

        cluster.start(2);
        cluster.save(10);
        cluster.start(broken);
        cluster.settle();
    }
}

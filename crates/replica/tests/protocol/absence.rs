//! A voter that stays away loses its vote, so that the other two may restart without it.

use deputy_proto::ServerId;
use deputy_replica::{MemoryDisk, Waiting};

use crate::cluster::{Cluster, ids};
use crate::ledger::Ledger;

/// Kills `dead` under load, and returns the disks as they were then.
fn half_a_minute_without(cluster: &mut Cluster, dead: usize) -> Vec<MemoryDisk<Ledger>> {
    cluster.save(50);
    let disks = cluster.servers.iter().map(|server| server.disk.clone()).collect();
    cluster.crash(dead);
    cluster.run_ms(30_000);
    cluster.save(50);
    disks
}

fn await_three_voters(cluster: &mut Cluster) {
    cluster.until("all three vote", |cluster| {
        (0..3).all(|number| cluster.status(number).membership.voters.len() == 3)
    });
}

fn waits_for(servers: &[usize]) -> Option<Waiting> {
    Some(Waiting::Peers { silent: ids(servers) })
}

#[test]
fn either_survivor_restarts_with_any_disk_and_the_dead_one_rejoins() {
    for (dead, restarted) in [(0, 1), (0, 2), (2, 0), (2, 1)] {
        let mut cluster = Cluster::of(3);
        let old = half_a_minute_without(&mut cluster, dead).remove(restarted);
        for disk in [cluster.servers[restarted].disk.clone(), old, MemoryDisk::blank()] {
            cluster.start_with(restarted, disk);
            cluster.save(50);
            cluster.settle();
        }
        cluster.start(dead);
        await_three_voters(&mut cluster);
        cluster.crash(restarted);
        cluster.save(50);
    }
}

/// Nothing leads for a long time, and each of `waiters` says that this is for want of `awaited`.
fn assert_waits(cluster: &mut Cluster, waiters: [usize; 2], awaited: usize) {
    for _ in 0..500 {
        cluster.run_ms(100);
        assert_eq!(cluster.leader(), None);
    }
    waiters.into_iter().for_each(|waiter| assert_eq!(cluster.status(waiter).waiting, waits_for(&[awaited])));
}

/// Their disks are current, but they can't know that.
#[test]
fn both_survivors_that_restart_at_once_wait_for_the_third_or_an_override() {
    for is_overridden in [false, true] {
        let mut cluster = Cluster::of(3);
        half_a_minute_without(&mut cluster, 2);
        (0..2).for_each(|number| cluster.start(number));
        assert_waits(&mut cluster, [0, 1], 2);
        if is_overridden {
            assert!((0..2).all(|number| cluster.replica(number).proceed_anyway()));
        } else {
            cluster.start(2);
        }
        cluster.save(50);
        cluster.settle();
    }
}

#[test]
fn changes_of_leader_do_not_put_off_the_demotion() {
    let mut cluster = Cluster::of(3);
    cluster.crash(2);
    for turn in 1..=10 {
        cluster.run_ms(3000);
        cluster.leader().map(|leader| cluster.replica(leader).place(ids(&[turn % 2, 1 - turn % 2, 2])));
    }
    cluster.start(1);
    cluster.save(50);
}

#[test]
fn disks_that_remember_three_voters_wait_for_the_only_server_that_knows() {
    let mut cluster = Cluster::of(3);
    let old = half_a_minute_without(&mut cluster, 2).remove(1);
    cluster.servers[0].is_paused = true;
    cluster.start_with(1, old);
    cluster.start(2);
    cluster.run_ms(50_000);
    assert_eq!((cluster.leader(), cluster.status(1).waiting), (None, waits_for(&[0])));
    cluster.servers[0].is_paused = false;
    cluster.settle();
}

/// Returns disks from when 0 and 1 were the only voters. Since then 2 has rejoined, and more has been saved.
fn disks_of_a_former_pair(cluster: &mut Cluster) -> [MemoryDisk<Ledger>; 2] {
    half_a_minute_without(cluster, 2);
    let disks = [0, 1].map(|number| cluster.servers[number].disk.clone());
    cluster.start(2);
    await_three_voters(cluster);
    disks
}

#[test]
fn a_disk_that_remembers_two_voters_waits_for_the_third_that_has_rejoined() {
    let mut cluster = Cluster::of(3);
    let [_, old] = disks_of_a_former_pair(&mut cluster);
    cluster.isolate(0);
    cluster.save(50);
    cluster.servers[2].is_paused = true;
    cluster.start_with(1, old);
    cluster.cut.clear();
    cluster.run_ms(50_000);
    assert_eq!((cluster.leader(), cluster.status(1).waiting), (None, waits_for(&[2])));
    cluster.servers[2].is_paused = false;
    cluster.settle();
}

/// The second may be restored at any moment of the first one's start.
#[test]
fn two_disks_that_remember_two_voters_wait_for_the_third() {
    for (servers, first, gap_ms) in product([3, 5], [0, 1], [0, 5, 10, 20, 50, 500, 20_000]) {
        let mut cluster = Cluster::of(servers);
        let disks = disks_of_a_former_pair(&mut cluster);
        cluster.save(50);
        cluster.settle();
        cluster.servers[2].is_paused = true;
        cluster.start_with(first, disks[first].clone());
        cluster.run_ms(gap_ms);
        cluster.start_with(1 - first, disks[1 - first].clone());
        assert_waits(&mut cluster, [0, 1], 2);
        cluster.servers[2].is_paused = false;
        cluster.save(50);
        cluster.settle();
    }
}

fn product<const N: usize>(a: [usize; 2], b: [usize; 2], c: [u64; N]) -> Vec<(usize, usize, u64)> {
    a.into_iter().flat_map(|a| b.into_iter().flat_map(move |b| c.map(|c| (a, b, c)))).collect()
}

#[test]
fn a_disk_from_before_the_demotion_and_one_from_after_it_wait_for_the_third() {
    let mut cluster = Cluster::of(3);
    let before = cluster.servers[0].disk.clone();
    let [_, after] = disks_of_a_former_pair(&mut cluster);
    cluster.save(50);
    cluster.settle();
    cluster.servers[2].is_paused = true;
    cluster.start_with(0, before);
    cluster.start_with(1, after);
    assert_waits(&mut cluster, [0, 1], 2);
    cluster.servers[2].is_paused = false;
    cluster.settle();
}

/// Server 1 vouches for server 0, and tells it of an entry that it does not know to be committed. Then it forgets too.
#[test]
fn a_voter_that_has_not_caught_up_vouches_for_nobody() {
    let mut cluster = Cluster::of(3);
    half_a_minute_without(&mut cluster, 2);
    cluster.settle();
    cluster.run_ms(1000);
    let [first, second] = [0, 1].map(|number| cluster.servers[number].disk.clone());
    let confirmed = cluster.confirmed.len();
    cluster.submit(0);
    cluster.until("it is confirmed", |cluster| cluster.confirmed.len() > confirmed);
    cluster.servers[1].is_log_stalled = true;
    cluster.start_with(0, first);
    cluster.until("0 has heard", |it| matches!(it.status(0).waiting, Some(Waiting::CatchingUp { .. })));
    assert!(cluster.status(1).commit_index < cluster.status(1).last_index);
    cluster.servers[1].is_log_stalled = false;
    cluster.start_with(1, second);
    assert_waits(&mut cluster, [0, 1], 2);
}

/// Server 2 is cut off before the move and hears nothing of it. The move is done whether or not it loses its vote first.
#[test]
fn disks_from_the_start_of_a_move_wait_for_the_server_that_it_led_to() {
    for absence_ms in [0, 30_000] {
        let mut cluster = Cluster::of(5);
        [2, 3].into_iter().for_each(|number| cluster.isolate(number));
        cluster.run_ms(absence_ms);
        cluster.replica(0).place(ids(&[0, 1, 3])).unwrap();
        cluster.save(50);
        let disks = [0, 1].map(|number| cluster.servers[number].disk.clone());
        cluster.cut.clear();
        cluster.isolate(2);
        cluster.until("3 has its place", |cluster| cluster.status(0).membership.is_settled());
        cluster.save(50);
        cluster.run_ms(1000);
        (3..5).for_each(|number| cluster.servers[number].is_paused = true);
        disks.into_iter().enumerate().for_each(|(number, disk)| cluster.start_with(number, disk));
        cluster.run_ms(5);
        cluster.cut.clear();
        assert_waits(&mut cluster, [0, 1], 3);
        cluster.servers[3].is_paused = false;
        cluster.save(50);
        cluster.settle();
    }
}

#[test]
fn a_blank_disk_and_one_that_nobody_vouches_for_wait_for_the_third() {
    let mut cluster = Cluster::of(3);
    let [old, _] = disks_of_a_former_pair(&mut cluster);
    cluster.save(50);
    cluster.settle();
    cluster.servers[2].is_paused = true;
    cluster.start_with(0, old);
    cluster.start_with(1, MemoryDisk::blank());
    cluster.run_ms(50_000);
    assert_eq!((cluster.leader(), cluster.status(0).waiting), (None, waits_for(&[2])));
    cluster.servers[2].is_paused = false;
    cluster.settle();
}

/// If it did, and the leader then lost its disk, the only copy of that entry would be on a server without a vote.
#[test]
fn a_voter_that_comes_back_does_not_help_to_commit_its_own_demotion() {
    let mut cluster = Cluster::of(3);
    cluster.isolate(2);
    let last = cluster.status(0).last_index;
    cluster.until("the demotion is proposed", |cluster| cluster.status(0).last_index > last);
    cluster.cut.clear();
    cluster.isolate(1);
    cluster.servers[1].is_log_stalled = true;
    cluster.run_ms(500);
    cluster.start(1);
    cluster.start_with(0, MemoryDisk::blank());
    cluster.servers[1].is_log_stalled = false;
    cluster.cut.clear();
    cluster.save(50);
}

/// If it did, and the leader then lost its disk, the best log would be on a server that does not know that it may be elected.
#[test]
fn a_learner_hears_of_its_promotion_only_once_that_is_committed() {
    let mut cluster = Cluster::of(3);
    half_a_minute_without(&mut cluster, 2);
    cluster.settle();
    let last = cluster.status(0).last_index;
    cluster.start(2);
    cluster.servers[1].is_log_stalled = true;
    cluster.until("the promotion is proposed", |cluster| cluster.status(0).last_index > last);
    cluster.run_ms(100);
    cluster.isolate(1);
    cluster.servers[1].is_log_stalled = false;
    cluster.submit(0);
    cluster.run_ms(100);
    cluster.start_with(0, MemoryDisk::blank());
    cluster.run_ms(100);
    cluster.cut.clear();
    cluster.save(50);
}

#[test]
fn a_demoted_server_is_replaced() {
    let mut cluster = Cluster::of(4);
    half_a_minute_without(&mut cluster, 2);
    cluster.replica(0).place(ids(&[0, 1, 3])).unwrap();
    cluster.until("3 has its place", |cluster| {
        let members = cluster.status(0).membership;
        members.is_settled() && !members.contains(ServerId(2))
    });
}

//! A voter that stays away loses its vote, so that the other two may restart without it.

use std::collections::BTreeSet;
use std::time::Duration;

use deputy_proto::ServerId;
use deputy_replica::{MemoryDisk, Override, Refusal, Waiting};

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
            cluster.override_all(&[0, 1]);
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

/// Does what `deputy override` does, and checks that the two servers then save what they do on both their disks.
fn override_and_go_on(cluster: &mut Cluster, left: [usize; 2], gone: usize) {
    cluster.run_ms(10_000);
    assert_eq!(cluster.leader(), None);
    let names_it = |&number: &usize| {
        cluster
            .status(number)
            .waiting
            .is_some_and(|it| it.to_string().contains(&format!("must hear from server {gone}")))
    };
    assert!(left.iter().any(names_it), "{:?}", left.map(|number| cluster.status(number).waiting));
    cluster.override_all(&left);
    let leader = {
        cluster.until("it has a leader", |cluster| cluster.leader().is_some());
        cluster.leader().unwrap()
    };
    let (follower, confirmed) = (left[0] + left[1] - leader, cluster.confirmed.len());
    cluster.servers[follower].is_log_stalled = true;
    cluster.submit(leader);
    cluster.run_ms(500);
    assert_eq!(cluster.confirmed.len(), confirmed);
    cluster.servers[follower].is_log_stalled = false;
    cluster.save(50);
    cluster.until("the two are the voters", |cluster| {
        let are_voters =
            |voters: Vec<ServerId>| voters.len() == 2 && ids(&left).iter().all(|it| voters.contains(it));
        left.iter().all(|&number| are_voters(cluster.status(number).membership.voters))
    });
    cluster.settle();
    for number in left {
        cluster.start(number);
        cluster.save(50);
        cluster.settle();
    }
}

#[test]
fn an_override_goes_on_with_one_of_two_voters_and_the_learner() {
    for (gone, variant) in (0..2).flat_map(|gone| (0..4).map(move |variant| (gone, variant))) {
        let (mut cluster, left) = (Cluster::of(3), [1 - gone, 2]);
        half_a_minute_without(&mut cluster, 2);
        cluster.crash(gone);
        match variant {
            1 => cluster.start(left[0]),
            2 => cluster.servers[2].disk = MemoryDisk::blank(),
            3 if gone == 1 => cluster.replica(0).place(ids(&[1, 0, 2])).unwrap(),
            _ => {}
        }
        cluster.start(2);
        override_and_go_on(&mut cluster, left, gone);
    }
}

/// The learner may have come back in time to get entries that the other voter lacks, or to be proposed as a voter.
#[test]
fn an_override_ends_the_wait_whenever_the_leader_dies_while_a_learner_returns() {
    let mut overrides = 0;
    for (millis, is_cut) in (0..40).flat_map(|step| [(step * 20, false), (step * 20, true)]) {
        let mut cluster = Cluster::of(3);
        half_a_minute_without(&mut cluster, 2);
        cluster.start(2);
        cluster.run_ms(millis / 2);
        cluster.cut.extend(is_cut.then_some((0, 1)));
        cluster.submit(0);
        cluster.run_ms(millis / 2);
        cluster.crash(0);
        cluster.run_ms(10_000);
        if cluster.leader().is_none() {
            overrides += 1;
            override_and_go_on(&mut cluster, [1, 2], 0);
        }
    }
    assert!(overrides > 10, "{overrides}");
}

#[test]
fn one_of_two_voters_that_returns_ends_the_wait_with_or_without_an_override() {
    for override_millis in [None, Some(0), Some(100), Some(300), Some(5000)] {
        let mut cluster = Cluster::of(3);
        half_a_minute_without(&mut cluster, 2);
        cluster.isolate(0);
        cluster.start(2);
        cluster.is_loaded = true;
        cluster.run_ms(30_000);
        assert_eq!(cluster.status(1).waiting, Some(Waiting::Voter { silent: ServerId(0) }));
        if let Some(millis) = override_millis {
            cluster.override_all(&[1, 2]);
            cluster.run_ms(millis);
        }
        cluster.cut.clear();
        cluster.save(50);
        await_three_voters(&mut cluster);
        cluster.settle();
    }
}

#[test]
fn a_voter_whose_floor_died_with_the_leader_says_so_and_can_be_overridden() {
    let mut cluster = Cluster::of(3);
    cluster.save(50);
    cluster.settle();
    (1..3).for_each(|number| cluster.servers[number].is_log_stalled = true);
    cluster.cut.extend([(0, 1), (0, 2)]);
    cluster.submit(0);
    cluster.run_ms(2000);
    cluster.crash(1);
    cluster.cut.clear();
    (1..3).for_each(|number| cluster.servers[number].is_log_stalled = false);
    cluster.start(1);
    cluster.until("it has joined", |it| matches!(it.status(1).waiting, Some(Waiting::CatchingUp { .. })));
    cluster.crash(0);
    override_and_go_on(&mut cluster, [1, 2], 0);
}

/// The operator is as hasty as can be: the silent voter may only be cut off, and come back at any moment.
#[test]
fn an_override_beside_a_current_voter_loses_nothing_whatever_else_happens() {
    let mut overrides = 0;
    // In the last, the chosen server crashes at once.
    for seed in (0..90).chain([168]) {
        let mut cluster = Cluster::seeded(3, seed);
        if seed >= 60 {
            cluster.give_notice();
            (0..3).for_each(|number| cluster.start(number));
        }
        cluster.settle();
        cluster.mischief = 0.02;
        for _ in 0..3 {
            let (learner, absent) = (cluster.rng.usize(..3), cluster.rng.usize(1..3));
            let absent = (learner + absent) % 3;
            cluster.isolate(learner);
            cluster.run_ms(20_000);
            cluster.is_loaded = true;
            cluster.cut.clear();
            let millis = cluster.rng.u64(..600);
            cluster.run_ms(millis);
            cluster.isolate(absent);
            cluster.run_ms(6000);
            let voter = 3 - learner - absent;
            let mut choice = None;
            if matches!(cluster.status(voter).waiting, Some(Waiting::Voter { .. })) {
                overrides += 1;
                choice = Some(cluster.override_among(&[voter, learner]).unwrap());
            }
            let millis = cluster.rng.u64(..1500);
            cluster.run_ms(millis);
            cluster.cut.clear();
            let (victim, millis) = (cluster.rng.usize(..3), cluster.rng.u64(..4000));
            if cluster.rng.bool() {
                cluster.isolate(victim)
            } else {
                cluster.start(victim)
            }
            cluster.run_ms(millis);
            cluster.cut.clear();
            let (confirmed, late) = (cluster.confirmed.len(), cluster.now + Duration::from_secs(30));
            cluster.until("it is late", |it| it.confirmed.len() >= confirmed + 20 || it.now >= late);
            if let Some(choice) = choice.filter(|_| cluster.now >= late) {
                cluster.finish_override(&[0, 1, 2], &choice);
            }
            let took = cluster.until("the numbers are saved", |it| it.confirmed.len() >= confirmed + 20);
            assert!(took <= Duration::from_secs(30), "seed {seed}");
            cluster.is_loaded = false;
            await_three_voters(&mut cluster);
            cluster.settle();
        }
    }
    assert!(overrides > 45, "{overrides}");
}

/// The two were the only voters once, so the one that still believes that would vouch for the other.
#[test]
fn a_leader_that_an_override_passed_over_cannot_go_on_with_an_old_disk_of_the_other_voter() {
    for is_store_late in [false, true] {
        let mut cluster = Cluster::of(3);
        half_a_minute_without(&mut cluster, 2);
        cluster.settle();
        let (old, frozen) = (cluster.servers[1].disk.clone(), cluster.servers[0].replica.take());
        cluster.start(2);
        cluster.run_ms(10_000);
        cluster.go_on_with(&[1, 2]);
        cluster.until("the learner has a vote", |it| it.status(2).membership.voters.contains(&ServerId(2)));
        cluster.save(10);
        cluster.write_marks();
        cluster.crash(2);
        cluster.start_with(1, old);
        (cluster.servers[0].replica, cluster.is_loaded) = (frozen, true);
        // Or it would learn of the override as it thaws.
        cluster.servers[0].reaches_store = false;
        if is_store_late {
            let stored = cluster.store.take();
            cluster.run_ms(10_000);
            assert_eq!((cluster.leader(), cluster.status(1).waiting), (None, Some(Waiting::Store)));
            cluster.store = stored;
        }
        cluster.run_ms(10_000);
        assert_eq!(cluster.leader(), None);
        assert!(matches!(cluster.status(1).waiting, Some(Waiting::Lost { .. })));
        cluster.servers[0].reaches_store = true;
        cluster.start(2);
        cluster.save(10);
        cluster.settle();
    }
}

/// Five replicas, of which the `absent` have been down for long enough to lose whatever votes they will.
fn five_without(absent: &[usize]) -> Cluster {
    let mut cluster = Cluster::of(5);
    cluster.replica(0).place(ids(&[0, 1, 2, 3, 4])).unwrap();
    cluster.until("there are five voters", |cluster| cluster.status(0).membership.voters.len() == 5);
    for &number in absent {
        cluster.save(10);
        cluster.crash(number);
        cluster.run_ms(20_000);
    }
    cluster
}

fn cut_off(cluster: &mut Cluster, side: &[usize]) {
    side.iter().for_each(|&number| cluster.isolate(number));
    cluster.cut.retain(|(from, to)| side.contains(from) != side.contains(to));
}

/// An operator on each side of a partition takes the other side for stopped. Returns how many of them go ahead.
fn override_each_side(cluster: &mut Cluster) -> usize {
    let running = Vec::from_iter(cluster.running().map(|(number, _)| number));
    let (near, far): (Vec<_>, Vec<_>) =
        running.iter().partition(|it| !cluster.cut.contains(&(running[0], **it)));
    [near, far].iter().filter(|side| cluster.override_among(side).is_ok()).count()
}

/// Returns how many lead at once afterwards. The cluster fails by itself if they save different numbers.
fn override_all(cluster: &mut Cluster) -> usize {
    cluster.run_ms(10_000);
    override_each_side(cluster);
    cluster.is_loaded = true;
    cluster.run_ms(5000 + cluster.limits.notice_ticks * 50);
    if cluster.store.is_some_and(|mark| mark.unfenced > 0) {
        cluster.run_ms(cluster.limits.store_lease.as_secs() * 1100);
    }
    cluster.is_loaded = false;
    cluster.running().filter(|(_, replica)| replica.is_leading()).count()
}

#[test]
fn an_override_brings_back_any_three_of_five_after_two_were_long_away() {
    for (one, other) in (0..5).flat_map(|one| (0..one).map(move |other| (one, other))) {
        let mut cluster = five_without(&[3, 4]);
        cluster.save(10);
        (3..5).for_each(|number| cluster.start(number));
        [one, other].into_iter().for_each(|number| cluster.crash(number));
        assert_eq!(override_all(&mut cluster), 1, "without {one} and {other}");
        cluster.save(10);
        cluster.settle();
        [one, other].into_iter().for_each(|number| cluster.start(number));
        cluster.until("all five vote", |cluster| cluster.status(0).membership.voters.len() == 5);
        cluster.settle();
    }
}

#[test]
fn overrides_on_both_sides_of_a_partition_of_five_give_one_leader() {
    for (one, other) in (0..5).flat_map(|one| (0..one).map(move |other| (one, other))) {
        let mut cluster = five_without(&[4, 3, 2]);
        cut_off(&mut cluster, &[one, other]);
        (2..5).for_each(|number| cluster.start(number));
        assert_eq!(override_all(&mut cluster), 1, "with {one} and {other} apart");
        cluster.cut.clear();
        cluster.save(10);
        cluster.settle();
    }
}

/// A move has brought two voters a second learner. Voter 0 and `learner` are then cut off from the others.
fn split_with_a_learner_on_each_side(mut cluster: Cluster, learner: usize) -> Cluster {
    cluster.crash(3);
    half_a_minute_without(&mut cluster, 2);
    cluster.replica(0).place(ids(&[0, 2, 3])).unwrap();
    cluster.until("there are two learners", |cluster| cluster.status(1).membership.learners.len() == 2);
    cut_off(&mut cluster, &[0, learner]);
    (2..4).for_each(|number| cluster.start(number));
    cluster
}

#[test]
fn either_voter_goes_on_with_either_learner_but_only_once_the_other_two_are_named_as_stopped() {
    for (learner, is_near) in [(2, true), (2, false), (3, true), (3, false)] {
        let mut cluster = split_with_a_learner_on_each_side(Cluster::of(4), learner);
        let (near, far) = ([0, learner], [1, 5 - learner]);
        cluster.run_ms(10_000);
        for (side, other) in [(near, far), (far, near)] {
            assert_eq!(
                cluster.try_override(&side, &Override::default()),
                Err(Refusal::NotNamed(ids(&other)))
            );
        }
        let stopped = if is_near { far } else { near };
        stopped.into_iter().for_each(|number| cluster.crash(number));
        assert_eq!(override_all(&mut cluster), 1);
        stopped.into_iter().for_each(|number| cluster.start(number));
        cluster.save(10);
        cluster.cut.clear();
        cluster.save(10);
        cluster.settle();
    }
}

#[test]
fn the_notice_leaves_one_leader_if_each_side_of_a_partition_falsely_names_the_other_as_stopped() {
    for learner in [2, 3] {
        let mut cluster = split_with_a_learner_on_each_side(Cluster::giving_notice(4), learner);
        assert_eq!(override_all(&mut cluster), 1);
        cluster.cut.clear();
        cluster.save(10);
    }
}

/// The first side serves, loses the store, and is then taken for stopped by the other.
#[test]
fn overrides_that_falsely_name_each_other_as_stopped_give_one_leader_without_the_store() {
    for learner in [2, 3] {
        let mut cluster = split_with_a_learner_on_each_side(Cluster::giving_notice(4), learner);
        let (near, far) = ([0, learner], [1, 5 - learner]);
        cluster.run_ms(10_000);
        cluster.go_on_with(&near);
        near.into_iter().for_each(|number| cluster.servers[number].reaches_store = false);
        cluster.override_all(&far);
        cluster.until("they go on", |it| {
            it.running().any(|(number, it)| far.contains(&number) && it.is_leading())
        });
        let has_lapsed = |number| cluster.status(number).waiting == Some(Waiting::StoreLease);
        assert_eq!(
            cluster.running().filter(|&(number, it)| it.is_leading() && !has_lapsed(number)).count(),
            1
        );
        // Numbers go to every server, and the cluster fails by itself if two leaders save different ones.
        cluster.checks_only_leaders = true;
        cluster.save(100);
        cluster.cut.clear();
        cluster.save(10);
    }
}

/// Partitions five servers four times under load, each time within 0.3 s of what `operate` has done about the last.
/// That is given the two that are apart, and says whether it has overridden. `recover` follows the last healing.
fn partition_five(operate: impl Fn(&mut Cluster, &[usize]) -> bool, recover: impl Fn(&mut Cluster)) {
    let mut overrides = 0;
    for seed in 0..30 {
        let (mut cluster, mut order) = (five_without(&[]), [0, 1, 2, 3, 4]);
        (cluster.rng, cluster.mischief) = (fastrand::Rng::with_seed(seed), 0.02);
        cluster.rng.shuffle(&mut order);
        cluster.isolate(order[0]);
        cluster.run_ms(20_000);
        cluster.is_loaded = true;
        cluster.cut.clear();
        for turn in 0..4 {
            let millis = cluster.rng.u64(..300);
            cluster.run_ms(millis);
            cluster.cut.clear();
            cluster.rng.shuffle(&mut order);
            cut_off(&mut cluster, &order[..2]);
            if turn == 2 {
                cluster.start(order[2]);
            }
            cluster.run_ms(5000);
            overrides += u64::from(operate(&mut cluster, &order[..2]));
        }
        cluster.cut.clear();
        recover(&mut cluster);
        cluster.save(20);
        cluster.is_loaded = false;
        cluster.until("all five vote", |it| (0..5).all(|n| it.status(n).membership.voters.len() == 5));
        cluster.settle();
        let kept = BTreeSet::from_iter(&cluster.history);
        assert!(cluster.confirmed.iter().all(|number| kept.contains(number)), "seed {seed}");
    }
    assert!(overrides > 15, "{overrides}");
}

/// Those who are named as stopped are only cut off.
#[test]
fn overrides_among_five_lose_nothing_and_leave_nobody_aside_if_each_finishes() {
    let operate = |cluster: &mut Cluster, _: &[usize]| {
        let is_overridden = override_each_side(cluster) > 0;
        cluster.until("it serves", |cluster| !is_overridden || cluster.leader().is_some());
        is_overridden
    };
    partition_five(operate, |_| ());
}

/// Follows the manual: overrides again if that is asked for, and gives an empty disk to a server that stands aside.
fn recover_by_hand(cluster: &mut Cluster) {
    for _ in 0..5 {
        cluster.run_ms(10_000);
        match (0..5).find(|&number| cluster.status(number).waiting == Some(Waiting::Diverged)) {
            Some(number) => cluster.start_with(number, MemoryDisk::blank()),
            None => _ = cluster.override_among(&[0, 1, 2, 3, 4]),
        }
    }
}

/// Those who are named as stopped are stopped for that moment, or only cut off.
#[test]
fn overrides_among_five_lose_nothing_that_was_confirmed_however_they_are_interrupted() {
    for is_truthful in [true, false] {
        let operate = |cluster: &mut Cluster, apart: &[usize]| {
            cluster.checks_only_leaders = true;
            let stopped = if is_truthful { apart } else { &[] };
            stopped.iter().for_each(|&number| cluster.crash(number));
            let is_overridden = override_each_side(cluster) > 0;
            stopped.iter().for_each(|&number| cluster.start(number));
            is_overridden
        };
        partition_five(operate, recover_by_hand);
    }
}

/// A copy that was chosen has taken its whole log for committed, and the next override may pass it over.
/// `check` is given each server that stands aside at the end.
fn interrupt_overrides_among_five(check: impl Fn(&mut Cluster, usize)) {
    let operate = |cluster: &mut Cluster, _: &[usize]| {
        cluster.checks_only_leaders = true;
        override_each_side(cluster) > 0
    };
    partition_five(operate, |cluster| {
        cluster.run_ms(10_000);
        for number in 0..5 {
            if cluster.status(number).waiting == Some(Waiting::Diverged) {
                check(cluster, number);
            }
        }
        recover_by_hand(cluster);
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn interrupted_overrides_among_five_leave_nobody_aside() {
    interrupt_overrides_among_five(|_, number| panic!("known issue: server {number} stands aside"));
}

#[test]
fn interrupted_overrides_among_five_leave_aside_only_copies_with_a_change_that_the_shard_lacks() {
    interrupt_overrides_among_five(|cluster, number| {
        let numbers = cluster.replica(number).machine().numbers.clone();
        assert!(!cluster.history.starts_with(&numbers), "server {number} stands aside for nothing");
    });
}

/// The leader runs only for a moment in each 100 ms, which is two ticks.
#[test]
fn a_leader_whose_ticks_come_late_demotes_on_time() {
    let mut cluster = Cluster::of(3);
    cluster.run_ms(2000);
    cluster.crash(2);
    let since = cluster.now;
    while cluster.status(0).membership.voters.len() == 3 {
        for (is_paused, millis) in [(true, 95), (false, 5)] {
            cluster.servers[0].is_paused = is_paused;
            cluster.run_ms(millis);
        }
    }
    let millis = cluster.now.since(since).as_millis();
    assert!((14_800..15_600).contains(&millis), "{millis} ms");
}

#[test]
fn a_leaders_own_stall_makes_no_voter_absent() {
    let mut cluster = Cluster::of(3);
    cluster.run_ms(2000);
    cluster.servers.iter_mut().for_each(|server| server.is_paused = true);
    cluster.run_ms(60_000);
    (0..2).for_each(|number| cluster.servers[number].is_paused = false);
    cluster.run_ms(14_000);
    assert_eq!(cluster.status(0).membership.voters.len(), 3);
}

/// With the longer load, the entry that undoes the demotion is many appends behind that.
#[test]
fn a_voter_that_returns_while_its_demotion_waits_for_a_stalled_disk_keeps_its_vote() {
    for (is_restarted, numbers) in [(false, 0), (true, 0), (true, 300)] {
        let mut cluster = Cluster::of(3);
        cluster.isolate(2);
        cluster.run_ms(13_500);
        cluster.servers[1].is_log_stalled = true;
        cluster.run_ms(4000);
        assert_eq!(cluster.status(0).last_index, cluster.status(0).commit_index + 1, "no demotion waits");
        for _ in 0..numbers {
            cluster.submit(0);
            cluster.run_ms(1);
        }
        cluster.cut.clear();
        is_restarted.then(|| cluster.start(2));
        cluster.save(400);
        assert_eq!(cluster.status(0).membership.voters.len(), 3);
        cluster.servers[1].is_log_stalled = false;
        cluster.settle();
    }
}

#[test]
#[should_panic(expected = "known issue: a promotion needs both voters")]
fn a_server_that_returns_after_its_demotion_takes_the_place_of_a_voter_whose_disk_has_stalled() {
    let mut cluster = Cluster::of(3);
    half_a_minute_without(&mut cluster, 2);
    let follower = 1 - cluster.leader().unwrap();
    cluster.servers[follower].is_log_stalled = true;
    cluster.start(2);
    cluster.is_loaded = true;
    cluster.run_ms(5000);
    let before = cluster.confirmed.len();
    cluster.run_ms(60_000);
    let has_gone_on = cluster.confirmed.len() > before;
    cluster.servers[follower].is_log_stalled = false;
    cluster.save(10);
    assert!(has_gone_on, "known issue: a promotion needs both voters");
}

#[test]
fn a_server_with_a_slow_disk_gets_its_vote_back_under_load() {
    let mut cluster = Cluster::of(3);
    half_a_minute_without(&mut cluster, 2);
    cluster.servers[2].sync_time = std::time::Duration::from_millis(400);
    cluster.start(2);
    for _ in 0..400 {
        cluster.submit(0);
        cluster.run_ms(50);
    }
    assert_eq!(cluster.status(0).membership.voters.len(), 3);
}

#[test]
fn entries_that_only_a_stalled_disk_was_given_do_not_keep_the_others_from_electing() {
    let mut cluster = Cluster::of(3);
    (0..3).for_each(|number| cluster.servers[number].is_log_stalled = true);
    cluster.submit(0);
    cluster.run_ms(100);
    for number in 0..2 {
        cluster.start(number);
        cluster.servers[number].is_log_stalled = false;
    }
    assert!(cluster.status(2).last_index > cluster.status(0).last_index);
    cluster.save(10);
}

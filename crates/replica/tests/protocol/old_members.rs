//! An override where the best log is older than the membership, or is not a voter's.

use deputy_replica::{MemoryDisk, Override};

use crate::cluster::{Cluster, ids};
use crate::eras::move_to;
use crate::operator::Operator;

const ORDERS: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

/// Does what `deputy override` does, with a pause after each server. All answer, and these are fenced `first`.
fn override_in_turn(cluster: &mut Cluster, first: &[usize], pause_ms: u64) {
    cluster.run_ms(5000);
    assert_eq!(cluster.leader(), None);
    let others = (0..cluster.servers.len()).filter(|number| !first.contains(number));
    let numbers = Vec::from_iter(first.iter().copied().chain(others));
    let mut operator = Operator::new(cluster, &numbers);
    operator.pause_ms = pause_ms;
    Override::default().run(&mut operator).unwrap();
}

/// The shard has the first `kept` numbers, and ends up whole on `placement`.
fn assert_goes_on(cluster: &mut Cluster, kept: usize, placement: &[usize]) {
    cluster.history.truncate(kept);
    cluster.until("one leads", |cluster| cluster.leader().is_some());
    let numbers = cluster.replica(cluster.leader().unwrap()).machine().numbers.len();
    assert!(numbers >= kept, "only {numbers} of {kept} numbers are left");
    cluster.save(10);
    cluster.until("all vote", |cluster| {
        let members = cluster.leader().map(|leader| cluster.status(leader).membership).unwrap_or_default();
        members.is_settled() && members.placement == ids(placement)
    });
    cluster.settle();
}

fn save_everywhere(cluster: &mut Cluster) -> usize {
    cluster.save(10);
    cluster.settle();
    cluster.run_ms(1000);
    cluster.history.len()
}

#[test]
fn the_log_of_a_server_that_had_lost_its_vote_is_not_passed_over() {
    for (order, variant) in ORDERS.into_iter().flat_map(|order| (0..16).map(move |it| (order, it))) {
        let [has_backup, keeps_running, has_heard, is_slow] = [1, 2, 4, 8].map(|bit| variant & bit != 0);
        let mut cluster = Cluster::of(4);
        save_everywhere(&mut cluster);
        let backup = if has_backup { cluster.servers[2].disk.clone() } else { MemoryDisk::blank() };
        let mut kept = save_everywhere(&mut cluster);
        cluster.isolate(0);
        cluster.run_ms(20_000);
        cluster.save(10);
        if has_heard {
            // Its log has its demotion too, and it has yet to get its vote back.
            let last = cluster.status(1).commit_index;
            cluster.cut.clear();
            cluster.until("it has caught up", |cluster| cluster.status(0).applied_index >= last);
            kept = cluster.replica(0).machine().numbers.len();
        }
        assert_eq!(cluster.status(3).membership.learners, ids(&[0]));
        cluster.write_marks();
        cluster.start_with(1, MemoryDisk::blank());
        cluster.start_with(2, backup);
        if !keeps_running {
            cluster.start(0);
        }
        cluster.cut.clear();
        cluster.history.truncate(kept);
        override_in_turn(&mut cluster, &order, if is_slow { 2000 } else { 0 });
        assert_goes_on(&mut cluster, kept, &[0, 1, 2]);
    }
}

/// The shard has moved to servers 0, 4 and 5, whose disks are then lost. Server `restored` has a backup from before.
fn restore_from_before_a_move(seed: u64, restored: usize) -> (Cluster, usize) {
    let mut cluster = Cluster::seeded(6, seed);
    let kept = save_everywhere(&mut cluster);
    let backup = cluster.servers[restored].disk.clone();
    move_to(&mut cluster, &[0, 4, 5]);
    save_everywhere(&mut cluster);
    cluster.write_marks();
    [0, 4, 5].into_iter().for_each(|number| cluster.start_with(number, MemoryDisk::blank()));
    cluster.start_with(restored, backup);
    cluster.history.truncate(kept);
    (cluster, kept)
}

#[test]
fn a_backup_from_before_a_move_goes_on_with_the_servers_that_it_led_to() {
    for (order, pause_ms) in ORDERS.into_iter().flat_map(|order| [(order, 0), (order, 2000)]) {
        let (mut cluster, kept) = restore_from_before_a_move(0, 0);
        override_in_turn(&mut cluster, &order.map(|at| [0, 4, 5][at]), pause_ms);
        assert_goes_on(&mut cluster, kept, &[0, 4, 5]);
    }
}

#[test]
fn a_backup_from_before_a_move_goes_on_whoever_restarts_during_the_override() {
    for seed in 0..60 {
        let (mut cluster, kept) = restore_from_before_a_move(seed, 0);
        override_in_turn(&mut cluster, &[0, 4, 5], 0);
        cluster.run_ms(seed / 3 * 25);
        cluster.start([0, 4, 5][seed as usize % 3]);
        cluster.run_ms(5000);
        if cluster.leader().is_none() {
            override_in_turn(&mut cluster, &[0, 4, 5], 0);
        }
        assert_goes_on(&mut cluster, kept, &[0, 4, 5]);
    }
}

/// Most of the servers that the backups name take part, so those could go on by themselves.
#[test]
fn a_blank_newcomer_is_not_left_waiting() {
    for order in ORDERS {
        let mut cluster = Cluster::of(4);
        let kept = save_everywhere(&mut cluster);
        let backups = [0, 1].map(|number| cluster.servers[number].disk.clone());
        move_to(&mut cluster, &[0, 1, 3]);
        save_everywhere(&mut cluster);
        cluster.write_marks();
        backups.into_iter().enumerate().for_each(|(number, disk)| cluster.start_with(number, disk));
        cluster.start_with(3, MemoryDisk::blank());
        cluster.history.truncate(kept);
        override_in_turn(&mut cluster, &order.map(|at| [0, 1, 3][at]), 0);
        assert_goes_on(&mut cluster, kept, &[0, 1, 3]);
    }
}

#[test]
fn a_server_that_has_left_keeps_its_backup_while_the_voters_have_less() {
    let (mut cluster, _) = restore_from_before_a_move(0, 1);
    cluster.run_ms(20_000);
    assert!(cluster.status(1).last_index > 0 && cluster.leader().is_none());
}

#[test]
fn an_override_goes_on_with_the_backup_of_a_server_that_has_left() {
    let (mut cluster, kept) = restore_from_before_a_move(0, 1);
    override_in_turn(&mut cluster, &[0, 1, 4, 5], 5000);
    assert_goes_on(&mut cluster, kept, &[0, 4, 5]);
}

//! Moving a shard between servers, under load.

use deputy_proto::ServerId;
use deputy_replica::{PlaceError, Role};

use crate::cluster::{Cluster, ids};
use crate::eras::{back_up, restore};

fn loaded(servers: usize) -> Cluster {
    let mut cluster = Cluster::of(servers);
    cluster.is_loaded = true;
    cluster.save(1000);
    cluster
}

fn await_placement(cluster: &mut Cluster, placement: &[usize]) {
    cluster.until("the shard has moved", |cluster| {
        let members = cluster.leader().map(|leader| cluster.status(leader).membership).unwrap_or_default();
        members.placement == ids(placement) && members.is_settled() && cluster.leader() == Some(placement[0])
    });
}

fn move_to(cluster: &mut Cluster, placement: &[usize]) {
    let leader = cluster.leader().unwrap();
    cluster.replica(leader).place(ids(placement)).unwrap();
    await_placement(cluster, placement);
}

#[test]
fn a_dead_server_is_replaced_and_no_longer_waited_for() {
    let mut cluster = loaded(4);
    cluster.crash(2);
    move_to(&mut cluster, &[0, 1, 3]);
    cluster.run_ms(200);
    [0, 1, 3].into_iter().for_each(|number| cluster.start(number));
    cluster.save(100);

    cluster.start(2);
    cluster.settle();
    cluster.until("its data is gone", |cluster| cluster.servers[2].disk.bytes() == 0);
}

#[test]
fn a_shard_moves_to_other_servers_altogether_and_back() {
    let mut cluster = loaded(6);
    let old = cluster.servers[0].disk.clone();
    move_to(&mut cluster, &[3, 4, 5]);
    cluster.start_with(0, old);
    cluster.until("0 knows better", |cluster| cluster.status(0).role == Role::Spare);
    cluster.until("spares know the leader", |cluster| {
        (0..3).all(|n| cluster.status(n).leader == Some(ServerId(3)))
    });
    move_to(&mut cluster, &[2, 1, 0]);
    cluster.settle();
}

#[test]
fn a_leader_that_is_costly_to_move_keeps_the_lead_after_a_fault_and_obeys_a_new_placement() {
    let mut cluster = loaded(3);
    [1, 2].into_iter().for_each(|number| cluster.replica(number).machine_mut().is_costly_to_move = true);
    cluster.crash(0);
    cluster.until("1 leads", |cluster| cluster.leader() == Some(1));
    let term = cluster.status(1).term;
    cluster.start(0);
    await_placement(&mut cluster, &[1, 0, 2]);
    cluster.run_ms(10_000);
    assert_eq!((cluster.leader(), cluster.status(1).term), (Some(1), term));
    move_to(&mut cluster, &[0, 1, 2]);
}

#[test]
fn a_move_outlives_the_leader_that_began_it() {
    let mut cluster = loaded(4);
    cluster.isolate(3);
    cluster.replica(0).place(ids(&[1, 2, 3])).unwrap();
    cluster.until("3 is a learner", |cluster| cluster.status(1).membership.contains(ServerId(3)));
    cluster.crash(0);
    cluster.cut.clear();
    await_placement(&mut cluster, &[1, 2, 3]);
}

#[test]
fn a_shard_shrinks_to_one_replica_and_grows_again() {
    let mut cluster = loaded(3);
    move_to(&mut cluster, &[1]);
    cluster.replica(1).place(ids(&[2, 0, 1])).unwrap();
    cluster.run_ms(1000);
    cluster.write_marks();
    await_placement(&mut cluster, &[2, 0, 1]);
    cluster.settle();
}

#[test]
fn a_sole_voter_stays_alone_until_the_store_would_stop_its_older_disks() {
    let mut cluster = Cluster::of(3);
    move_to(&mut cluster, &[1]);
    let old = back_up(&mut cluster, &[1]);
    cluster.write_marks();
    cluster.replica(1).place(ids(&[2, 0, 1])).unwrap();
    cluster.run_ms(20_000);
    cluster.save(10);
    assert_eq!(cluster.status(1).membership.voters, ids(&[1]));

    cluster.write_marks();
    await_placement(&mut cluster, &[2, 0, 1]);
    restore(&mut cluster, &old);
    assert_eq!(cluster.leader(), None);
}

#[test]
fn only_a_leader_takes_a_placement_and_only_a_possible_one() {
    let mut cluster = Cluster::of(4);
    assert_eq!(cluster.replica(1).place(ids(&[1, 2, 3])), Err(PlaceError::NotLeader));
    assert_eq!(cluster.replica(0).place(ids(&[])), Err(PlaceError::Invalid));
    assert_eq!(cluster.replica(0).place(ids(&[1, 1, 2])), Err(PlaceError::Invalid));
    assert_eq!(cluster.replica(0).place(ids(&[1, 2, 3])), Ok(()));
    assert_eq!(cluster.replica(0).place(ids(&[0, 2, 3])), Err(PlaceError::Busy));
}

#[test]
fn spares_keep_track_of_a_shard_without_all_asking_all() {
    const SERVERS: usize = 24;
    let mut cluster = Cluster::of(SERVERS);
    cluster.recording = Some(Vec::new());
    cluster.run_ms(10_000);
    let messages = cluster.recording.take().unwrap();
    let between_spares = messages.iter().filter(|(from, to, _)| *from > 2 && *to > 2).count();
    assert!(between_spares < 10 * 6 * SERVERS, "{between_spares} messages in 10 s");

    cluster.isolate(3);
    cluster.is_loaded = true;
    move_to(&mut cluster, &[20, 21, 22]);
    (0..3).for_each(|number| cluster.crash(number));
    cluster.cut.clear();
    cluster.until("3 finds the shard again", |cluster| cluster.status(3).leader == Some(ServerId(20)));
}

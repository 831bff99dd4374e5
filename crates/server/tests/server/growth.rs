//! Added shards, beside twins, old copies of the store, and restores.

use std::thread::sleep;
use std::time::Duration;

use deputy_admin::{LeaderCall, Twin};
use deputy_net::{BlockingLink, Purpose};
use deputy_proto::Site;
use deputy_proto::{ClusterIdentity, ServerId, ShardId};
use deputy_replica::Status;

use crate::harness::{FIRST, PATIENCE, ROOT_SHARD, TestCluster, eventually};
use crate::marks::servers_store;
use crate::restores::{ALL, LAST, await_all, shell, start_without_the_store, work, work_and_stop};

const ADDED: ShardId = ShardId(1);
const SPARE: ServerId = ServerId(3);
/// The founders are called several times in this.
const CALLS: Duration = Duration::from_secs(2);

fn added_on(cluster: &TestCluster, id: ServerId) -> Option<Status> {
    Some(cluster.status(id).shards.get(usize::from(ADDED.0))?.replica.clone())
}

/// Returns once each of its servers runs a replica of it.
fn order_a_shard(cluster: &TestCluster, placement: &[ServerId]) {
    eventually("its servers have heard of it", || {
        let call = LeaderCall::AddShards { first: ADDED, placements: vec![placement.to_vec()] };
        _ = cluster.admin().call_leader::<()>(ROOT_SHARD, call);
        placement.iter().all(|&id| added_on(cluster, id).is_some()).then_some(())
    });
}

/// Its leader then has a store lease, and the store has its mark.
fn await_its_opening(cluster: &TestCluster) {
    eventually("the added shard is open", || {
        let statuses = cluster.admin().cluster_status();
        let (_, leader) = statuses.leader(ADDED)?;
        (leader.replica.waiting.is_none() && leader.core?.shards.open == 2).then_some(())
    });
}

fn add_a_shard(cluster: &TestCluster) {
    order_a_shard(cluster, &ALL);
    await_its_opening(cluster);
}

/// The last of four servers holds no shard, and has found the beacon of another machine. It would outwait the store lease.
fn with_a_spare_that_may_have_a_twin() -> TestCluster {
    let mut cluster = TestCluster::described(4, 1, |_| ());
    servers_store(&cluster).add_beacon(SPARE, Site::default()).unwrap();
    cluster.description.server_ids().into_iter().for_each(|id| cluster.found(id));
    eventually("it has found that", || (cluster.status(SPARE).twin == Some(Twin::MayRun)).then_some(()));
    cluster
}

#[test]
fn a_server_that_joins_only_an_added_shard_has_the_right_to_its_id() {
    let cluster = with_a_spare_that_may_have_a_twin();
    add_a_shard(&cluster);
    assert_eq!(cluster.status(SPARE).twin, Some(Twin::MayRun));
    eventually("the others have vouched for it", || {
        _ = cluster.admin().call_leader::<()>(ADDED, LeaderCall::Place(vec![ALL[0], ALL[1], SPARE]));
        cluster.status(SPARE).twin.is_none().then_some(())
    });
}

#[test]
fn a_server_that_may_have_a_twin_founds_no_shard() {
    let mut cluster = with_a_spare_that_may_have_a_twin();
    order_a_shard(&cluster, &[SPARE]);
    eventually("it has read the marks", || added_on(&cluster, SPARE)?.mark);
    sleep(CALLS);
    assert_eq!(added_on(&cluster, SPARE).unwrap().last_index, 0);

    cluster.stop(SPARE);
    let store = servers_store(&cluster);
    store.delete_beacons(&store.beacons(&[SPARE]).unwrap()).unwrap();
    cluster.restart(SPARE);
    await_its_opening(&cluster);
}

#[test]
fn no_shard_is_founded_beside_an_old_copy_of_the_store() {
    let mut cluster = TestCluster::start(3, 1);
    work_and_stop(&mut cluster);
    cluster.snapshot("store", "old");
    // A server falls back only to a stamp that it has written since its start.
    ALL.into_iter().for_each(|id| cluster.restart(id));
    (0..2).for_each(|_| work(&cluster));
    shell(&cluster, "mv -T store right; mv -T old store");
    eventually("all object to it", || {
        ALL.iter().all(|&id| cluster.status(id).has_store_gone_back).then_some(())
    });
    order_a_shard(&cluster, &ALL);
    sleep(CALLS);
    assert_eq!(ALL.map(|id| added_on(&cluster, id).unwrap().last_index), [0; 3]);

    shell(&cluster, "mv -T store old; mv -T right store");
    await_its_opening(&cluster);
}

#[test]
fn a_server_that_lacks_the_store_is_vouched_for_with_its_added_shard() {
    let mut cluster = TestCluster::start(3, 1);
    add_a_shard(&cluster);
    work_and_stop(&mut cluster);
    ALL[..2].iter().for_each(|id| cluster.restart(*id));
    start_without_the_store(&mut cluster, LAST);
    await_all(&cluster);
    eventually("it takes part in that too", || {
        added_on(&cluster, LAST).filter(|it| it.waiting.is_none())?.leader
    });
}

#[test]
fn a_disk_that_a_restore_from_before_an_addition_has_missed_brings_no_shard_back() {
    let mut cluster = TestCluster::start(3, 1);
    work_and_stop(&mut cluster);
    shell(&cluster, "mkdir backup; cp -a server-? backup");
    cluster.snapshot("store", "restored");
    ALL.into_iter().for_each(|id| cluster.restart(id));
    add_a_shard(&cluster);
    work_and_stop(&mut cluster);
    shell(&cluster, "rm -r server-[01]; mv backup/server-[01] .");
    cluster.description.store = deputy_cluster::Store::Directory { path: "restored".into() };
    ALL[..2].iter().for_each(|id| cluster.restart(*id));
    start_without_the_store(&mut cluster, LAST);
    eventually("it has missed the store for a while", || cluster.status(LAST).store_failure);
    assert_eq!(ALL.map(|id| added_on(&cluster, id).is_some()), [false, false, true]);
    assert_eq!(cluster.status(LAST).shards[0].replica.leader, None);

    cluster.stop(LAST);
    shell(&cluster, "rm -r server-2; mv backup/server-2 .");
    cluster.restart(LAST);
    await_all(&cluster);
    assert_eq!(cluster.admin().audit(false, PATIENCE).unwrap().violations, []);
    add_a_shard(&cluster);
}

#[test]
fn a_cluster_that_has_grown_is_still_known_by_the_shards_that_it_was_founded_with() {
    let mut cluster = TestCluster::start(3, 1);
    add_a_shard(&cluster);
    cluster.stop(FIRST);
    cluster.restart(FIRST);
    let is_admitted = |shards| {
        let client =
            cluster.client.clone().in_cluster(ClusterIdentity { shards, ..cluster.client.cluster() });
        BlockingLink::dial(&client, FIRST, &cluster.address(FIRST), Purpose::Sessions, PATIENCE).is_ok()
    };
    assert_eq!([1, 2].map(is_admitted), [true, false]);
}

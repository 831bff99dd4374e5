//! Servers that have taken the ids of others, which may only be cut off.

use std::time::{Duration, Instant};

use deputy_admin::commands::overrule;
use deputy_packs::Store;
use deputy_proto::ServerId;

use crate::harness::{PATIENCE, ROOT_SHARD, TestCluster, eventually};

const ALL: [ServerId; 3] = [ServerId(0), ServerId(1), ServerId(2)];

/// It has served, and is stopped. All servers but the first have new addresses.
fn moved_with_a_lease_of(store_lease: Duration) -> TestCluster {
    let mut cluster = TestCluster::described(3, 1, |settings| settings.stop_patience = PATIENCE);
    cluster.description.store_lease = store_lease;
    ALL.into_iter().for_each(|id| cluster.found(id));
    cluster.admin().audit(false, PATIENCE).unwrap();
    let store = Store::open(&cluster.description).unwrap();
    for id in ALL {
        eventually("it has its beacons", || (store.beacons(id).unwrap().len() == 2).then_some(()));
        cluster.stop(id);
    }
    (1..3).for_each(|k| cluster.description.servers[k].address = cluster.free_address());
    // The old value counts.
    cluster.description.store_lease = Duration::from_secs(10);
    cluster.description.save(&cluster.option.path).unwrap();
    cluster
}

#[test]
fn a_majority_that_is_started_elsewhere_outwaits_the_store_lease() {
    let lease = Duration::from_secs(20);
    let (mut cluster, began) = (moved_with_a_lease_of(lease), Instant::now());
    ALL.into_iter().for_each(|id| cluster.restart(id));
    eventually("it serves", || cluster.admin().cluster_status().leader(ROOT_SHARD).map(drop));
    assert!(began.elapsed() > lease);
}

/// The one that it stands in for and the one that is named as stopped could go on together.
#[test]
fn an_override_with_a_blank_server_elsewhere_outwaits_the_store_lease() {
    let lease = Duration::from_secs(36);
    let (mut cluster, began) = (moved_with_a_lease_of(lease), Instant::now());
    std::fs::remove_dir_all(cluster.settings(ALL[1]).data).unwrap();
    ALL[..2].iter().for_each(|id| cluster.restart(*id));
    let (option, stopped) = (cluster.option.clone(), vec![2]);
    overrule::run(overrule::Args {
        cluster: option,
        shard: None,
        from: None,
        stopped,
        accept_data_loss: true,
    })
    .unwrap();
    eventually("it serves", || cluster.admin().cluster_status().leader(ROOT_SHARD).map(drop));
    assert!(began.elapsed() > lease);
}

//! Servers that have taken the ids of others, which may only be cut off.

use std::time::{Duration, Instant};

use deputy_admin::commands::overrule;
use deputy_proto::ServerId;
use deputy_server::Server;
use deputy_store::Store;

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
        eventually("it has its beacons", || (store.beacons(&[id]).unwrap().len() == 2).then_some(()));
        cluster.stop(id);
    }
    (1..3).for_each(|k| cluster.description.servers[k].address = cluster.free_address());
    // The old value counts.
    cluster.description.store_lease = Duration::from_secs(10);
    cluster.description.save(&cluster.option.path).unwrap();
    cluster
}

fn override_without_the_last(cluster: &TestCluster) -> anyhow::Result<()> {
    let (cluster, stopped) = (cluster.option.clone(), vec![2]);
    overrule::run(overrule::Args { cluster, shard: None, from: None, stopped, accept_data_loss: true })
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
    override_without_the_last(&cluster).unwrap();
    eventually("it serves", || cluster.admin().cluster_status().leader(ROOT_SHARD).map(drop));
    assert!(began.elapsed() > lease);
}

#[test]
fn no_override_counts_on_a_server_that_has_not_looked_for_its_twin() {
    let mut cluster = moved_with_a_lease_of(Duration::from_secs(20));
    cluster.restart(ALL[0]);
    let store = deputy_cluster::Store::Directory { path: "unmounted".into() };
    let description = deputy_cluster::Cluster { store, ..cluster.description.clone() };
    let _stand_in = Server::start(&description, cluster.settings(ALL[1])).unwrap();
    let complaint = override_without_the_last(&cluster).unwrap_err().to_string();
    assert!(complaint.contains("server 1"), "{complaint}");
}

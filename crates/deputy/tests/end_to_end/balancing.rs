//! The cluster moves leaders and replicas with no operator.

use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use deputy_admin::Admin;
use deputy_cluster::Cluster;
use deputy_local::Node::Server;
use deputy_proto::{ServerId, ShardId};

use crate::harness::{TestCluster, bash, eventually, succeed, under_load};

#[test]
fn a_server_that_runs_for_a_twentieth_of_the_time_loses_its_leads_and_evicts_nobody() {
    let cluster = TestCluster::up("--shards 3 --mounts 2 --no-start");
    cluster.set_environment_of_servers("DEPUTY_TEST_EAGER_BALANCER=true\n");
    cluster.revive();
    let shards = || cluster.status()["shards"].as_array().unwrap().clone();
    eventually("server 1 leads a shard", || shards().iter().any(|shard| shard["leader"] == 1));
    let step = |thread| match thread {
        0 | 1 => drop(bash(&cluster.mount(thread as u32), "rm $(mktemp -p .)")),
        _ => {
            cluster.pause(&[Server(1)]);
            sleep(Duration::from_millis(380));
            cluster.resume(&[Server(1)]);
            sleep(Duration::from_millis(20));
        }
    };
    under_load(3, step, || {
        eventually("the balancer has acted", || {
            (0..3).any(|k| cluster.log(Server(k)).contains("order=Place"))
        });
        eventually("server 1 leads no shard", || {
            shards().iter().all(|it| it["leader"] == 0 || it["leader"] == 2)
        });
    });
    assert!(shards().iter().all(|shard| shard["evictions"] == 0));
}

#[test]
fn the_replicas_of_a_server_that_stays_away_are_replaced() {
    let cluster = TestCluster::up("--servers 4 --shards 2 --no-start");
    cluster.set_environment_of_servers("DEPUTY_REPLACE_AFTER=20\n");
    cluster.revive();
    bash(&cluster.mount(0), "echo saved >file; sync -f .");
    cluster.kill(&[Server(0)]);
    sleep(Duration::from_secs(20));
    eventually("only its silence is left to report", || {
        cluster.status()["problems"].as_array().unwrap().len() == 1
    });
    cluster.kill(&[Server(1)]);
    assert_eq!(bash(&cluster.mount(0), "echo more >>file; sync -f .; cat file").trim(), "saved\nmore");
}

/// Each server has a description from a time when the cluster kept fewer.
#[test]
fn a_server_that_stays_away_is_replaced_with_as_many_replicas_as_the_log_has() {
    let cluster = TestCluster::up("--servers 4 --shards 1 --mounts 0");
    cluster.kill(&cluster.servers());
    Cluster { replicas: 1, ..cluster.description() }.save(&cluster.layout.cluster_file()).unwrap();
    cluster.set_environment_of_servers("DEPUTY_REPLACE_AFTER=20\n");
    cluster.revive();
    cluster.kill(&[Server(0)]);
    let mut admin = Admin::new(&cluster.description()).unwrap();
    sleep(Duration::from_secs(20));
    eventually("the fourth has taken its place", || {
        admin.cluster_status().leader(ShardId(0)).is_some_and(|(_, shard)| {
            let members = &shard.replica.membership;
            assert_eq!(members.placement.len(), 3, "{members:?}");
            members.is_settled() && !members.contains(ServerId(0))
        })
    });
}

#[test]
fn init_chooses_the_number_of_shards_by_that_of_servers() {
    for (servers, shards) in [(3, 8), (16, 32)] {
        let dir = tempfile::tempdir().unwrap();
        let addresses = Vec::from_iter((0..servers).map(|number| format!("127.0.0.1:{}", 7400 + number)));
        let mut init = Command::new(env!("CARGO_BIN_EXE_deputy"));
        init.arg("init").arg(dir.path()).arg("--store").arg(dir.path().join("store"));
        succeed(init.args(["--server", &addresses.join(",")]));
        assert_eq!(Cluster::load(&dir.path().join("cluster.toml")).unwrap().shards, shards);
    }
}

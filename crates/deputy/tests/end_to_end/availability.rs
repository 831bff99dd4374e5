//! Failures that leave the shards a working majority, so that they must go on serving without an operator.

use std::fs;
use std::os::unix::fs::symlink;
use std::thread::{self, sleep};
use std::time::Duration;

use deputy_local::Node::{self, Mount, Server};

use crate::harness::{TestCluster, bash, eventually, fail, list, succeed, syncfs};
use crate::relay::Route;
use crate::tree::Tree;

/// Two mounts, which reach server 0 through the relay. Servers and operators reach it directly.
fn with_server_0_behind_a_relay() -> (TestCluster, Route) {
    let cluster = TestCluster::up("--mounts 2 --shards 1 --no-start");
    let mut description = cluster.description();
    let relay = Route::default();
    description.servers[0].address = relay.to(description.servers[0].address.to_string()).into();
    bash(cluster.layout.root(), "mkdir -p nodes; ln -s ../credentials ../store nodes");
    (0..2).for_each(|k| description.save(&cluster.layout.own_cluster_file(Mount(k))).unwrap());
    (cluster, relay)
}

fn await_health_with_server_0_leading(cluster: &TestCluster) {
    eventually("the cluster is healthy, and server 0 leads", || {
        let status = cluster.status();
        status["healthy"] == true && status["shards"][0]["leader"] == 0
    });
}

fn assert_nobody_was_evicted(cluster: &TestCluster) {
    for server in cluster.servers() {
        assert_eq!(cluster.metric(server, "deputy_shard_evictions_total"), 0.0);
    }
}

fn save(cluster: &TestCluster, name: &str) -> Tree {
    let tree = Tree::new(name, 100);
    tree.unpack_in(&cluster.mount(0));
    syncfs(&cluster.mount(0)).unwrap();
    tree
}

#[test]
fn a_leader_that_no_mount_reaches_hands_over_until_they_reach_it_again() {
    let (cluster, relay) = with_server_0_behind_a_relay();
    cluster.revive();
    await_health_with_server_0_leading(&cluster);
    bash(cluster.layout.root(), "ls mnt1; mkdir mnt0/d; sync -f mnt0");

    relay.set_cut(true);
    fs::write(cluster.mount(0).join("d/unsaved"), "kept").unwrap();
    assert_eq!(bash(cluster.layout.root(), "timeout -s KILL 60 cat mnt1/d/unsaved"), "kept");
    syncfs(&cluster.mount(0)).unwrap();
    let elections_won = || cluster.metric(Server(0), "deputy_shard_elections_won_total");
    let before = elections_won();
    for _ in 0..15 {
        let status = fail(&mut cluster.command("status"));
        assert!(status.contains("clients cannot reach server 0"), "{status}");
        sleep(Duration::from_secs(1));
    }
    assert_eq!(elections_won(), before, "leadership swung back");

    relay.set_cut(false);
    await_health_with_server_0_leading(&cluster);
    assert_eq!(list(&cluster.mount(1).join("d")), ["unsaved"]);
    assert_nobody_was_evicted(&cluster);
}

#[test]
fn a_mount_that_is_cut_off_from_the_leader_is_served_though_another_is_not_cut_off() {
    let (cluster, relay) = with_server_0_behind_a_relay();
    fs::remove_file(cluster.layout.own_cluster_file(Mount(1))).unwrap();
    cluster.revive();
    await_health_with_server_0_leading(&cluster);
    bash(cluster.layout.root(), "ls mnt0; mkdir mnt1/d; touch mnt1/d/f; sync -f mnt1");

    relay.set_cut(true);
    assert_eq!(bash(cluster.layout.root(), "timeout -s KILL 60 ls mnt0/d"), "f\n");
    relay.set_cut(false);
    await_health_with_server_0_leading(&cluster);
    assert_nobody_was_evicted(&cluster);
}

#[test]
fn a_mount_that_has_never_reached_the_leader_is_served() {
    let (cluster, relay) = with_server_0_behind_a_relay();
    relay.set_cut(true);
    cluster.revive();
    bash(cluster.layout.root(), "timeout -s KILL 60 sh -c 'echo saved > mnt0/f; sync -f mnt0'");
}

#[test]
fn with_a_server_gone_for_half_a_minute_the_others_may_restart_in_turn() {
    let cluster = TestCluster::up("--mounts 2 --shards 3");
    let mut trees = vec![save(&cluster, "first")];
    cluster.pause(&[Server(1)]);
    cluster.snapshot("server-1", "old-disk");
    cluster.resume(&[Server(1)]);
    cluster.kill(&[Server(2)]);
    sleep(Duration::from_secs(30));
    let status = fail(&mut cluster.command("status"));
    assert!(status.contains("server 2 has no vote"), "{status}");

    // `up` would start server 2 as well.
    let start = |node: Node| {
        let Server(k) = node else { unreachable!() };
        let mut server = cluster.command(&format!("server --id {k}"));
        server.arg("--data").arg(cluster.layout.disk(k));
        cluster.start(node, server);
    };
    for (server, harm) in
        [(Server(0), ""), (Server(1), "rm -r server-1; mv old-disk server-1"), (Server(0), "rm -r server-0")]
    {
        cluster.kill(&[server]);
        bash(cluster.layout.root(), harm);
        start(server);
        eventually("the shards serve", || cluster.status()["available"] == true);
        trees.push(save(&cluster, &format!("tree{}", trees.len())));
    }

    cluster.kill(&[Server(0), Server(1)]);
    [Server(0), Server(1)].into_iter().for_each(start);
    sleep(Duration::from_secs(10));
    eventually("both wait", || fail(&mut cluster.command("status")).contains("must hear from server 2"));
    assert_eq!(cluster.status()["available"], false);
    cluster.revive();
    trees.push(save(&cluster, "last"));
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
    succeed(&mut cluster.command("fsck"));
    cluster.kill(&[Server(0)]);
    trees.iter().for_each(|tree| tree.check_in(&cluster.mount(1)));
}

/// Preloaded into a server, this adds two seconds to each sync for as long as the file `SLOW_FLAG` exists.
const SLOW_SYNCS: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int fd) {
    if (access(getenv("SLOW_FLAG"), F_OK) == 0) sleep(2);
    return syscall(call, fd);
}
int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
"#;

/// Its servers sync slowly while `scratch/flag` exists.
fn with_slow_syncs(options: &str) -> TestCluster {
    let cluster = TestCluster::up(&format!("{options} --no-start"));
    let scratch = cluster.scratch();
    fs::write(scratch.join("slow.c"), SLOW_SYNCS).unwrap();
    bash(&scratch, "cc -shared -fPIC -o slow.so slow.c");
    let environment = format!("LD_PRELOAD={0}/slow.so\nSLOW_FLAG={0}/flag\n", scratch.display());
    cluster.set_environment_of_servers(&environment);
    cluster.revive();
    cluster
}

#[test]
fn an_override_waits_for_a_slow_store() {
    let cluster = with_slow_syncs("--mounts 1 --shards 1");
    let root = cluster.layout.root();
    bash(root, "mkdir mnt0/d; sync -f mnt0");
    cluster.kill(&cluster.layout.started_nodes());
    bash(root, "rm -r server-1 server-2");
    fail(&mut cluster.up_command());
    bash(root, "touch scratch/flag");
    succeed(&mut cluster.command("override --accept-data-loss"));
    bash(root, "rm scratch/flag");
    eventually("the shard serves", || cluster.status()["available"] == true);
}

#[test]
fn disks_that_take_two_seconds_to_sync_elect_a_leader_that_serves() {
    let cluster = with_slow_syncs("--mounts 2 --shards 2");
    bash(cluster.layout.root(), "mkdir mnt0/d; sync -f mnt0; touch scratch/flag; echo kept > mnt0/d/unsaved");

    cluster.kill(&cluster.servers());
    cluster.revive();
    assert!(cluster.log(Server(0)).contains("the disk is slow to sync"));
    let work = "timeout -s KILL 300 sh -ec 'cat mnt1/d/unsaved; echo new > mnt1/d/new; sync -f mnt1 mnt0'";
    assert_eq!(bash(cluster.layout.root(), work), "kept\n");
    assert_eq!(list(&cluster.mount(0).join("d")), ["new", "unsaved"]);
    assert_nobody_was_evicted(&cluster);
}

#[test]
fn a_batch_that_takes_seconds_to_reach_the_followers_is_saved() {
    let (cluster, route) = (TestCluster::up("--mounts 1 --shards 1 --no-start"), Route::default());
    let mut description = cluster.description();
    for server in &mut description.servers {
        server.listen = Some(server.address.clone());
        server.address = route.to(server.address.to_string()).into();
    }
    bash(cluster.layout.root(), "mkdir -p nodes; ln -s ../credentials ../store nodes");
    (0..3).for_each(|k| description.save(&cluster.layout.own_cluster_file(Server(k))).unwrap());
    cluster.revive();
    let mount = cluster.mount(0);
    bash(&mount, "mkdir d; touch d/first; sync -f .");

    route.set_bytes_per_second(600_000);
    (0..1000).for_each(|n| symlink("t".repeat(4000), mount.join(format!("d/{n}"))).unwrap());
    let sync = thread::spawn(move || syncfs(&mount));
    eventually("it is saved", || sync.is_finished());
    sync.join().unwrap().unwrap();
    assert_nobody_was_evicted(&cluster);
}

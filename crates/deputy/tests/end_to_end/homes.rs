//! In a cluster of six servers or more, a mount talks to one. That server may fail, and the mount loses nothing.

use std::fs::{self, File};
use std::process::Command;

use deputy_local::Node::{self, Mount, Server};

use crate::harness::{NO_TIMEOUTS, TestCluster, bash, eventually, list, succeed, syncfs};
use crate::revocation::assert_cannot_mount;

/// Mount 1 has written in twelve directories, which spread over the shards.
fn cluster() -> TestCluster {
    let cluster = TestCluster::up(&format!("--servers 6 --shards 6 --mounts 2 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "mkdir d{1..12}; sync -f .");
    write(&cluster, "first");
    cluster
}

fn write(cluster: &TestCluster, word: &str) {
    bash(&cluster.mount(1), &format!("for dir in d{{1..12}}; do echo {word} >>$dir/log; done"));
}

/// Saves mount 1's work, and has mount 0 read it.
fn assert_written(cluster: &TestCluster, words: &[&str]) {
    for mount in [1, 0] {
        syncfs(&cluster.mount(mount)).unwrap();
        assert_eq!(cluster.metric(Mount(mount), "deputy_mount_evictions_total"), 0.0);
    }
    let dirs = list(&cluster.mount(0));
    assert_eq!(dirs.len(), 12);
    for dir in dirs {
        let log = fs::read_to_string(cluster.mount(0).join(dir).join("log")).unwrap();
        assert_eq!(Vec::from_iter(log.lines()), words);
    }
}

/// Waits until `mount` is connected to one server alone, and returns that.
fn home_of(cluster: &TestCluster, mount: u32) -> Node {
    let process = format!("pid={},", cluster.layout.process(Mount(mount)).pid().unwrap().unwrap());
    let mut connected = Vec::new();
    eventually("the mount has one connection", || {
        let sockets = succeed(Command::new("ss").args(["-Htnp", "state", "established"]));
        let own = sockets.lines().filter(|line| line.contains(&process));
        let peers = Vec::from_iter(own.filter_map(|line| line.split_whitespace().nth(3)));
        let servers = cluster.description().servers.into_iter();
        connected = servers.filter(|it| peers.contains(&&*it.address.to_string())).map(|it| it.id).collect();
        connected.len() == 1
    });
    Server(connected[0].0)
}

#[test]
fn a_mount_keeps_its_work_when_its_home_is_killed() {
    let cluster = cluster();
    let home = home_of(&cluster, 1);
    write(&cluster, "before");
    cluster.kill(&[home]);
    write(&cluster, "after");
    assert_written(&cluster, &["first", "before", "after"]);
}

#[test]
fn a_home_that_wakes_with_a_mounts_old_requests_repeats_none_of_its_changes() {
    let cluster = cluster();
    let home = home_of(&cluster, 1);
    cluster.pause(&[home]);
    write(&cluster, "paused");
    syncfs(&cluster.mount(1)).unwrap();
    write(&cluster, "moved");
    cluster.resume(&[home]);
    write(&cluster, "woken");
    assert_written(&cluster, &["first", "paused", "moved", "woken"]);
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn shards_know_a_mount_by_its_own_certificate_and_not_by_its_homes() {
    // A revocation outwaits the lease.
    let cluster = TestCluster::up("--servers 6 --shards 2 --mounts 2");
    bash(&cluster.mount(1), "mkdir job; touch job/saved; sync -f .");
    let _open = File::open(cluster.mount(1).join("job/saved")).unwrap();
    home_of(&cluster, 1);
    assert!(succeed(&mut cluster.command("who /job/saved")).contains("certificate mount-1"));
    succeed(&mut cluster.command("revoke mount-1"));
    assert_cannot_mount(&cluster, 2, "mount-1");
    bash(&cluster.mount(0), "touch other; sync -f .");
}

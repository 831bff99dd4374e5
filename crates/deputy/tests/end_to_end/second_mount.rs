//! A mount point that is in use is mounted again.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use deputy_local::{Condition, Node};

use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, bash, eventually, fail, list, succeed};

/// Starts `deputy mount` as each of `nodes`, all at once, and returns those that serve.
fn mount_as(cluster: &TestCluster, nodes: &[u32], path: &Path) -> Vec<Node> {
    let mut nodes = Vec::from_iter(nodes.iter().map(|&k| Node::Mount(k)));
    for &node in &nodes {
        let mut command = cluster.command("mount");
        command.arg(path);
        cluster.start(node, command);
    }
    let serves = |&node: &Node| cluster.log(node).contains("mounted path");
    let has_ended = |&node: &Node| cluster.layout.process(node).condition().unwrap() == Condition::Dead;
    eventually("each serves or ends", || nodes.iter().all(|node| serves(node) || has_ended(node)));
    for node in nodes.iter().filter(|node| !serves(node)) {
        assert!(cluster.log(*node).contains("is mounted already"), "{}", cluster.log(*node));
    }
    nodes.retain(serves);
    nodes
}

#[test]
fn a_live_mount_is_not_covered_even_while_it_is_paused() {
    let cluster = TestCluster::up(NO_TIMEOUTS);
    let link = cluster.scratch().join("link");
    symlink(cluster.mount(0), &link).unwrap();
    assert_eq!(mount_as(&cluster, &[1], &link), []);
    cluster.pause(&[Node::Mount(0)]);
    assert_eq!(mount_as(&cluster, &[2], &cluster.mount(0)), []);
    cluster.resume(&[Node::Mount(0)]);
    bash(&cluster.mount(0), "echo saved >file; sync -f .");
}

#[test]
fn of_mounts_that_start_together_only_one_serves() {
    let cluster = TestCluster::up(NO_TIMEOUTS);
    assert_eq!(mount_as(&cluster, &[1, 2, 3, 4], &bare(&cluster)).len(), 1);
}

fn bare(cluster: &TestCluster) -> PathBuf {
    fs::create_dir(cluster.mount(1)).unwrap();
    cluster.mount(1)
}

/// A container's volume is such a bind mount.
#[test]
fn a_bind_mount_of_something_else_is_covered_and_so_is_a_directory_inside_a_mount() {
    let cluster = TestCluster::up(NO_TIMEOUTS);
    let (volume, inner) = (bare(&cluster), cluster.mount(0).join("inner"));
    fs::create_dir(&inner).unwrap();
    succeed(Command::new("mount").arg("--bind").arg(cluster.scratch()).arg(&volume));
    let serving = [(1, &volume), (2, &inner)].map(|(k, path)| mount_as(&cluster, &[k], path).len());
    for path in [&inner, &volume, &volume] {
        succeed(Command::new("umount").arg("--lazy").arg(path));
    }
    assert_eq!(serving, [1, 1]);
}

#[test]
fn the_helper_of_fstab_succeeds_only_for_what_is_mounted() {
    let (cluster, other) = (TestCluster::up(NO_TIMEOUTS), TestCluster::up("--no-start"));
    bash(&cluster.mount(0), "mkdir dir");
    let helper = cluster.scratch().join("mount.deputy");
    symlink(DEPUTY, &helper).unwrap();
    let mount = |of: &TestCluster, options: &str| {
        let mut command = Command::new(&helper);
        command.arg(of.layout.cluster_file()).arg(cluster.mount(0)).args(["-o", options]);
        command
    };
    succeed(&mut mount(&cluster, "rw,subdir=/,label=any"));
    for (of, options) in [(&cluster, "ro"), (&cluster, "subdir=dir"), (&cluster, "sync"), (&other, "rw")] {
        assert!(fail(&mut mount(of, options)).contains("is mounted already, as"));
    }
    assert_eq!(list(&cluster.mount(0)), ["dir"]);
}

//! What `syncfs` promises, however it reaches the mount. `scripts/test-old-kernel` runs these where it comes as a flush.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use deputy_local::{Condition, Node, Signal};
use rustix::mm::ProtFlags;
use rustix::process::{Pid, kill_process};

use crate::harness::{TestCluster, accept_loss, eventually, succeed, syncfs, under_load};
use crate::loss::{cluster_with, lose, without_store};
use crate::open_files::{Mapping, open_both_ways};

const MOUNT: Node = Node::Mount(0);
const CALLERS: usize = 8;

/// A mount that saves every change would pass for nothing.
fn delegating_cluster() -> TestCluster {
    let cluster = cluster_with("mkdir p");
    assert!(cluster.log(MOUNT).contains("synchronous=false"));
    cluster
}

/// Descriptors on which `syncfs` has succeeded.
fn hold(mount: &Path) -> Vec<File> {
    let files = Vec::from_iter((0..CALLERS).map(|_| File::open(mount).unwrap()));
    files.iter().for_each(|file| rustix::fs::syncfs(file).unwrap());
    files
}

fn assert_all_fail_again_and_again(files: &[File]) {
    thread::scope(|scope| {
        for file in files {
            scope.spawn(move || (0..50).for_each(|n| assert!(rustix::fs::syncfs(file).is_err(), "call {n}")));
        }
    });
}

/// The mount's keeper, on a kernel that needs one.
fn keeper(cluster: &TestCluster) -> Option<Pid> {
    let daemon = cluster.layout.process(MOUNT).pid().unwrap().unwrap();
    let children = fs::read_to_string(format!("/proc/{daemon}/task/{daemon}/children"));
    cluster.log(MOUNT).contains("transport=Flush").then(|| {
        let children = children.unwrap();
        let mut pids = children.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().unwrap()));
        pids.rfind(|&pid| is_keeper(pid)).unwrap()
    })
}

fn is_keeper(pid: Pid) -> bool {
    fs::read(format!("/proc/{}/cmdline", pid.as_raw_pid())).is_ok_and(|words| words == b"deputy\0keeper\0")
}

#[test]
fn what_any_of_many_callers_was_confirmed_survives_the_mount() {
    let cluster = delegating_cluster();
    let mount = cluster.mount(0);
    let (files, next, confirmed) = (hold(&mount), AtomicUsize::new(0), Mutex::new(Vec::new()));
    let job = |caller: usize| {
        let name = format!("p/{}", next.fetch_add(1, SeqCst));
        if fs::write(mount.join(&name), &name).is_ok() && rustix::fs::syncfs(&files[caller]).is_ok() {
            confirmed.lock().unwrap().push(name);
        }
    };
    under_load(CALLERS, job, || {
        eventually("many are confirmed", || confirmed.lock().unwrap().len() >= 200);
        cluster.kill(&[MOUNT]);
    });
    for name in confirmed.into_inner().unwrap() {
        assert_eq!(fs::read_to_string(cluster.mount(1).join(&name)).ok(), Some(name));
    }
}

#[test]
fn stores_through_mappings_are_saved() {
    let cluster = delegating_cluster();
    let names = Vec::from_iter((0..200).map(|n| format!("p/{n}")));
    let map = |name| {
        fs::write(cluster.mount(0).join(name), [0; 8192]).unwrap();
        Mapping::new(&open_both_ways(&cluster.mount(0).join(name)), ProtFlags::WRITE).unwrap()
    };
    let mappings = Vec::from_iter(names.iter().map(map));
    syncfs(&cluster.mount(0)).unwrap();
    mappings.iter().for_each(|mapping| mapping.store(0, 1));
    syncfs(&cluster.mount(0)).unwrap();
    cluster.kill(&[MOUNT]);
    for name in &names {
        assert_eq!(fs::read(cluster.mount(1).join(name)).unwrap()[0], 1, "{name}");
    }
}

#[test]
fn every_caller_is_told_of_a_loss_until_it_is_accepted() {
    let cluster = delegating_cluster();
    let files = hold(&cluster.mount(0));
    lose(&cluster, 0, "echo lost >p/f");
    assert_all_fail_again_and_again(&files);
    accept_loss(&cluster.mount(0));
    syncfs(&cluster.mount(0)).unwrap();
}

#[test]
fn every_caller_fails_for_as_long_as_a_dead_mount_is_there() {
    let cluster = delegating_cluster();
    let (mount, keeper) = (cluster.mount(0), keeper(&cluster));
    keeper.into_iter().for_each(|keeper| kill_process(keeper, Signal::TERM).unwrap());
    let files = hold(&mount);
    without_store(&cluster, || {
        fs::write(mount.join("p/f"), "lost").unwrap();
        cluster.kill(&[MOUNT]);
    });
    assert_all_fail_again_and_again(&files);
    succeed(Command::new("umount").arg("--lazy").arg(&mount));
    assert_all_fail_again_and_again(&files);
    drop(files);
    eventually("nothing is left", || !keeper.is_some_and(is_keeper));
}

#[test]
fn a_mount_whose_keeper_is_killed_saves_and_ends() {
    let cluster = delegating_cluster();
    let Some(keeper) = keeper(&cluster) else { return };
    fs::write(cluster.mount(0).join("p/f"), "saved").unwrap();
    kill_process(keeper, Signal::KILL).unwrap();
    eventually("it has ended", || cluster.layout.process(MOUNT).condition().unwrap() == Condition::Dead);
    assert_eq!(fs::read_to_string(cluster.mount(1).join("p/f")).unwrap(), "saved");
}

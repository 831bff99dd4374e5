//! After a loss a mount is read-only until that is accepted, whoever has been told of it.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{fs, io};

use deputy_local::{Condition, Node, Signal};
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use rustix::io::Errno;

use crate::harness::{
    DEPUTY, TestCluster, accept_loss, bash, eventually, fail, fsync, list, loss, succeed, syncfs,
};

/// Runs `script` in mount `k` while the store is away, and has that mount evicted before the store is back.
pub(crate) fn lose(cluster: &TestCluster, k: u32, script: &str) {
    let (store, away) = (cluster.layout.root().join("store"), cluster.layout.root().join("store.away"));
    fs::rename(&store, &away).unwrap();
    bash(&cluster.mount(k), script);
    succeed(&mut cluster.command(&format!("evict --label mount-{k}")));
    eventually("the mount has heard", || cluster.log(Node::Mount(k)).contains("unsaved changes are lost"));
    fs::rename(&away, &store).unwrap();
}

fn cluster_with(script: &str) -> TestCluster {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    bash(&cluster.mount(0), &format!("{script}; sync -f ."));
    cluster
}

#[track_caller]
pub(crate) fn assert_lost<T>(result: io::Result<T>) {
    assert_eq!(result.err().as_ref().and_then(Errno::from_io_error), Some(Errno::IO));
}

#[test]
fn one_job_does_not_use_up_the_error_of_another() {
    let cluster = cluster_with("mkdir a b c; echo saved >c/f");
    let mount = cluster.mount(0);
    lose(&cluster, 0, "echo a >a/f; echo b >b/f");
    bash(&mount, "for dir in a b b c; do if sync -f $dir || setsid -w sync -f $dir; then exit 1; fi; done");
    assert!(list(&cluster.mount(1).join("b")).is_empty());
    for dir in ["a", "b", "a", "."] {
        assert_lost(fsync(&mount.join(dir)));
    }
    assert_lost(fsync(&mount.join("c/f")));
    assert_eq!(bash(&mount, "ls c; flock c/f cat c/f"), "f\nsaved\n");

    assert!(cluster.metric(Node::Mount(0), "deputy_mount_lost_records") >= 2.0);
    assert!(cluster.log(Node::Mount(0)).contains(&format!("deputy loss {}", mount.display())));
    assert_eq!(succeed(&mut loss(&cluster.mount(1))), "Nothing is lost.\n");
    accept_loss(&mount);
    bash(&mount, "echo again >b/f; sync b/f b; sync -f a");
    assert_eq!(cluster.metric(Node::Mount(0), "deputy_mount_lost_records"), 0.0);
}

#[test]
fn a_job_that_lost_a_part_has_no_way_to_say_that_it_is_done() {
    let cluster = cluster_with("mkdir -p p/status p/sub p/empty shared; echo running >p/state; touch p/LOCK");
    let mount = cluster.mount(0);
    // Both mounts use this directory, a name at a time.
    for name in 0..6 {
        bash(&cluster.mount(name % 2), &format!("touch shared/{name}; sync shared"));
    }
    let tree = || bash(&cluster.mount(1), "find . -printf '%p %m %s\\n' | sort");
    let before = tree();
    lose(&cluster, 0, "echo 1 >p/sub/part1; echo 1 >shared/part");
    let signals = [
        "mkdir p/DONE",
        "echo >p/status/DONE",
        "echo >p/DONE",
        "echo >shared/DONE",
        "ln -s x p/DONE",
        "ln p/state shared/DONE",
        "mv p published",
        "mv shared/0 shared/DONE",
        "rm p/LOCK",
        "rmdir p/empty",
        "echo done >p/state",
        "echo done >>p/state",
        "chmod 400 p/state",
        "chmod 700 p",
        "sync p/state",
        "sync p/status",
    ];
    // The second time, another job's syncfs has failed.
    for _ in 0..2 {
        signals.iter().for_each(|script| assert_refused(&mount, script));
        assert_lost(syncfs(&mount));
    }
    assert_eq!(tree(), before);
    accept_loss(&mount);
    bash(&mount, "rm -r p; sync -f .");
}

#[track_caller]
fn assert_refused(dir: &Path, script: &str) {
    let said = fail(Command::new("bash").args(["-c", script]).current_dir(dir));
    assert!(said.contains("Input/output"), "{script}: {said}");
}

/// Has mount 0 evicted, and waits until it has heard.
fn evict(cluster: &TestCluster) {
    let evictions = || cluster.metric(Node::Mount(0), "deputy_mount_evictions_total");
    let before = evictions();
    succeed(&mut cluster.command("evict --label mount-0"));
    eventually("the mount has heard", || evictions() > before);
}

#[test]
fn a_lost_lock_is_a_loss_and_an_eviction_that_lost_nothing_is_none() {
    let cluster = cluster_with("mkdir p; touch p/LOCK");
    let mount = cluster.mount(0);
    let file = File::options().write(true).open(mount.join("p/LOCK")).unwrap();
    let set_lock = |kind| {
        let bytes = libc::flock { l_type: kind as i16, l_whence: 0, l_start: 5, l_len: 10, l_pid: 0 };
        fcntl(&file, FcntlArg::F_OFD_SETLK(&bytes)).unwrap();
    };
    set_lock(libc::F_WRLCK);
    set_lock(libc::F_UNLCK);
    evict(&cluster);
    bash(&mount, "touch p/first p/LOCK; sync -f .");
    file.sync_all().unwrap();

    set_lock(libc::F_WRLCK);
    evict(&cluster);
    assert_refused(&mount, "touch p/DONE");
    assert_lost(syncfs(&mount));
    assert!(accept_loss(&mount).contains(&mount.join("p/LOCK").display().to_string()));
    bash(&mount, "touch p/DONE; sync -f .");
}

#[test]
fn the_command_needs_no_server_and_only_root_may_accept() {
    let cluster = cluster_with("mkdir a");
    let mount = cluster.mount(0);
    lose(&cluster, 0, "echo a >a/f");
    cluster.kill(&cluster.servers());
    // Until nothing that the kernel has cached can answer for the servers.
    std::thread::sleep(cluster.description().recall_timeout);

    let lost = mount.join("a/f").display().to_string();
    let said = fail(&mut loss(&mount));
    assert!([&lost, "shard 0 evicted", "--accept"].iter().all(|words| said.contains(words)), "{said}");
    let json = loss(&mount).arg("--json").output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&json.stdout).unwrap();
    assert_eq!((json.status.code(), &report["losses"][0]["paths"][0]), (Some(1), &lost.clone().into()));

    let copy = cluster.scratch().join("deputy");
    fs::copy(DEPUTY, &copy).unwrap();
    bash(cluster.layout.root(), "chmod 755 . scratch");
    let said = fail(Command::new(copy).args(["loss", "--accept"]).arg(&mount).uid(65534).gid(65534));
    assert!(said.contains("only root") && said.contains("has lost") && !said.contains(&lost), "{said}");

    assert!(accept_loss(&mount).contains(&lost));
    succeed(&mut loss(&mount));
    assert!(fail(&mut loss(&cluster.scratch())).contains("not on a running Deputy mount"));
}

#[test]
fn a_loss_outlives_its_mount_until_it_is_accepted() {
    let cluster = cluster_with("mkdir p q");
    let mount = cluster.mount(0);
    let restart = |signal| {
        cluster.signal(&[Node::Mount(0)], signal, Condition::Dead);
        cluster.up_command().output().map(|up| String::from_utf8(up.stderr).unwrap()).unwrap()
    };
    lose(&cluster, 0, "echo 1 >p/part1");
    for signal in [Signal::KILL, Signal::TERM, Signal::KILL] {
        let said = restart(signal);
        assert_refused(&mount, "echo >p/DONE");
        assert_lost(syncfs(&mount));
        assert!(said.contains("deputy loss"), "{said}");
        assert!(fail(&mut loss(&mount)).contains(&mount.join("p/part1").display().to_string()));
    }
    assert!(list(&cluster.mount(1).join("p")).is_empty());
    accept_loss(&mount);
    // A call that has waited is answered after the mount has noted what came before.
    bash(&mount, "echo 1 >p/part1; sync -f .");
    restart(Signal::KILL);
    syncfs(&mount).unwrap();
}

#[test]
fn the_mount_after_a_crash_says_so_and_can_count_it_as_a_loss() {
    let cluster = cluster_with("mkdir p");
    let (mount, node) = (cluster.mount(0), Node::Mount(0));
    for (signal, is_crash) in [(Signal::KILL, true), (Signal::TERM, false)] {
        cluster.signal(&[node], signal, Condition::Dead);
        let said = String::from_utf8(cluster.up_command().output().unwrap().stderr).unwrap();
        assert_eq!(said.contains("ended without saving"), is_crash, "{said}");
        syncfs(&mount).unwrap();
    }

    fs::write(mount.join("p/part1"), "1").unwrap();
    cluster.kill(&[node]);
    let mut command = cluster.command("mount --loss-after-crash");
    command.arg(&mount);
    cluster.start(node, command);
    eventually("it is mounted", || cluster.log(node).contains("mounted"));
    assert_refused(&mount, "echo >p/DONE");
    assert_lost(syncfs(&mount));
    assert!(accept_loss(&mount).contains("ended without saving"));
    bash(&mount, "echo 1 >p/part1; sync -f .");
}

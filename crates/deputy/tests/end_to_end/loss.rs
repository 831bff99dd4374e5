//! After a loss a mount is read-only until that is accepted, whoever has been told of it.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io};

use deputy_local::{Condition, Node, Signal};
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use rustix::io::Errno;
use rustix::mm::ProtFlags;

use crate::harness::{
    DEPUTY, TestCluster, accept_loss, bash, eventually, fail, fsync, list, loss, succeed, syncfs,
};
use crate::open_files::{Mapping, open_both_ways};
use crate::permissions::as_user;

/// Nothing with contents can be saved meanwhile.
pub(crate) fn without_store<T>(cluster: &TestCluster, body: impl FnOnce() -> T) -> T {
    assert_eq!(cluster.description().small_write_bytes, 0, "small writes need no store");
    let (store, away) = (cluster.layout.root().join("store"), cluster.layout.root().join("store.away"));
    fs::rename(&store, &away).unwrap();
    let result = body();
    fs::rename(&away, &store).unwrap();
    result
}

/// Runs `script` in mount `k` while the store is away, and has that mount evicted before the store is back.
/// A new name needs no store, so it is sure to be lost only if a write has come before it.
pub(crate) fn lose(cluster: &TestCluster, k: u32, script: &str) {
    without_store(cluster, || {
        bash(&cluster.mount(k), script);
        succeed(&mut cluster.command(&format!("evict --label mount-{k}")));
        eventually("the mount has heard", || {
            cluster.log(Node::Mount(k)).contains("unsaved changes are lost")
        });
    });
}

pub(crate) fn cluster_with(script: &str) -> TestCluster {
    let cluster = TestCluster::up_uploading_all("--mounts 2 --shards 1");
    bash(&cluster.mount(0), &format!("{script}; sync -f ."));
    cluster
}

#[track_caller]
pub(crate) fn assert_lost<T>(result: io::Result<T>) {
    assert_eq!(result.err().as_ref().and_then(Errno::from_io_error), Some(Errno::IO));
}

/// Before Linux 6.18 the kernel answers `syncfs` itself outside a job. Mount 0 has then said so, and is synchronous.
#[track_caller]
pub(crate) fn assert_syncs_fail(cluster: &TestCluster, mount: &Path) {
    assert_lost(fsync(mount));
    if !cluster.log(Node::Mount(0)).contains("so it runs synchronously") {
        assert_lost(syncfs(mount));
    }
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
    lose(&cluster, 0, "echo halfway 1<>p/state; echo 1 >p/sub/part1; echo 1 >shared/part");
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
pub(crate) fn assert_refused(dir: &Path, script: &str) {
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
    assert_syncs_fail(&cluster, &mount);
    assert!(accept_loss(&mount).contains(&mount.join("p/LOCK").display().to_string()));
    bash(&mount, "touch p/DONE; sync -f .");
}

#[test]
fn the_command_needs_no_server_and_only_root_may_accept() {
    let cluster = cluster_with("mkdir a");
    let mount = cluster.mount(0);
    lose(&cluster, 0, "echo a >a/f");
    cluster.kill(&cluster.servers());
    // Until nothing that the mount has cached can answer for the servers.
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
fn a_user_with_silent_connections_does_not_keep_root_from_accepting() {
    let cluster = cluster_with("true");
    let mount = cluster.mount(0);
    let device = fs::metadata(&mount).unwrap().dev();
    let socket = format!("/run/deputy-mounts/{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    lose(&cluster, 0, "echo lost >f");
    let _silent = as_user(|| Vec::from_iter((0..100).map(|_| UnixStream::connect(&socket).unwrap())));
    accept_loss(&mount);
}

#[test]
fn a_loss_outlives_its_mount_until_it_is_accepted() {
    let cluster = cluster_with("mkdir p q; touch dam");
    let mount = cluster.mount(0);
    let restart = |signal| {
        cluster.signal(&[Node::Mount(0)], signal, Condition::Dead);
        cluster.up_command().output().map(|up| String::from_utf8(up.stderr).unwrap()).unwrap()
    };
    lose(&cluster, 0, "echo 1 1<>dam; echo 1 >p/part1");
    for signal in [Signal::KILL, Signal::TERM, Signal::KILL] {
        let said = restart(signal);
        assert_refused(&mount, "echo >p/DONE");
        assert_lost(syncfs(&mount));
        assert!(said.contains("deputy loss"), "{said}");
        assert!(fail(&mut loss(&mount)).contains(&mount.join("p/part1").display().to_string()));
    }
    assert!(list(&cluster.mount(1).join("p")).is_empty());
    accept_loss(&mount);
    bash(&mount, "echo 1 >p/part1; sync -f .");
    restart(Signal::KILL);
    syncfs(&mount).unwrap();
}

/// A job has unmapped a file, and was not told that its stores were refused.
#[track_caller]
pub(crate) fn assert_stores_are_lost(mount: &Path, file: &Path) {
    for _ in 0..3 {
        assert_lost(syncfs(mount));
    }
    assert_lost(fs::remove_file(file));
    let said = accept_loss(mount);
    assert!(said.contains("stores through a mapping"), "{said}");
    syncfs(mount).unwrap();
}

/// Mount 0 stores into the file `name`, after it was evicted and mount 1 has written there. It is stopped, or it would drop the page.
///
/// False if that could not be set up: the kernel may write the page back between the store's fault and the store, which then waits for the mount.
#[must_use]
fn store_into_a_stale_page(cluster: &TestCluster, name: &str) -> bool {
    let mapping = Mapping::new(&open_both_ways(&cluster.mount(0).join(name)), ProtFlags::WRITE).unwrap();
    mapping.store(0, 1);
    mapping.sync().unwrap();
    mapping.pause_with_first_page(cluster);
    let mut theirs = File::options().write(true).open(cluster.mount(1).join(name)).unwrap();
    theirs.write_all(b"theirs").and_then(|()| theirs.sync_all()).unwrap();
    let wchan = format!("/proc/self/task/{}/wchan", rustix::thread::gettid().as_raw_pid());
    let waits =
        || ["writeback", "folio_wait"].iter().any(|it| fs::read_to_string(&wchan).unwrap().contains(it));
    let is_stored = AtomicBool::new(false);
    let is_set_up = std::thread::scope(|scope| {
        let waker = scope.spawn(|| {
            eventually("the store is made, or waits", || is_stored.load(Ordering::SeqCst) || waits());
            let is_set_up = is_stored.load(Ordering::SeqCst);
            cluster.resume(&[Node::Mount(0)]);
            is_set_up
        });
        mapping.store(1, 2);
        is_stored.store(true, Ordering::SeqCst);
        waker.join().unwrap()
    });
    if is_set_up {
        assert_eq!(mapping.sync(), Err(Errno::IO));
    }
    is_set_up
}

#[test]
fn stores_that_are_refused_after_an_eviction_are_a_loss() {
    eventually("both stores have been made on a stopped mount", || {
        let cluster = cluster_with("head -c 8192 /dev/zero | tee f >g");
        let mount = cluster.mount(0);
        if !store_into_a_stale_page(&cluster, "f") {
            return false;
        }
        assert_stores_are_lost(&mount, &mount.join("f"));

        // The kernel keeps an error of its own for the next syncfs. Accepting leaves none for an innocent job.
        if !store_into_a_stale_page(&cluster, "g") {
            return false;
        }
        assert!(accept_loss(&mount).contains("stores through a mapping"));
        syncfs(&mount).unwrap();
        true
    });
}

/// The script that the operator's guide gives for `--on-loss`.
fn recipe() -> String {
    let guide = include_str!("../../../../docs/RECOVERY.md");
    let lines = guide.lines().skip_while(|line| *line != "    #!/bin/sh");
    lines.map_while(|line| Some(format!("{}\n", line.strip_prefix("    ")?))).collect()
}

/// A cgroup below the test's own, until it is dropped.
pub(crate) struct Cgroup(pub(crate) PathBuf);

impl Cgroup {
    pub(crate) fn new() -> Cgroup {
        let script = "echo -n $(findmnt -fnt cgroup2 -o TARGET)$(sed -n 's/^0:://p' /proc/self/cgroup)";
        let path = Path::new(&bash("/".as_ref(), script)).join(format!("deputy-test-{}", std::process::id()));
        fs::create_dir(&path).unwrap();
        Cgroup(path)
    }

    /// Starts a script that has no file open on any mount, and waits until it prints a line.
    fn start(&self, script: &str) -> Child {
        let script = format!("echo $$ >{}/cgroup.procs; {script}", self.0.display());
        let mut bash = Command::new("bash");
        let mut job = bash.args(["-ec", &script]).current_dir("/").stdout(Stdio::piped()).spawn().unwrap();
        job.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        job
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        let _ = fs::write(self.0.join("cgroup.kill"), "1");
        eventually("the cgroup is empty", || fs::remove_dir(&self.0).is_ok());
    }
}

#[test]
fn the_recipe_for_on_loss_kills_a_job_that_sleeps_through_the_loss_and_then_accepts() {
    let cluster = cluster_with("mkdir p; touch dam");
    let (mount, node, jobs) = (cluster.mount(0), Node::Mount(0), Cgroup::new());
    let agent = cluster.scratch().join("stop-jobs");
    fs::write(&agent, recipe()).unwrap();
    let crash = |cgroup: &Path| {
        cluster.kill(&[node]);
        let mut command = cluster.command("mount --label mount-0");
        command.arg(&mount).arg("--on-loss").arg(format!("sh {} {}", agent.display(), cgroup.display()));
        let path = std::env::var("PATH").unwrap();
        command.env("PATH", format!("{}:{path}", Path::new(DEPUTY).parent().unwrap().display()));
        cluster.start(node, command);
        eventually("it is mounted", || cluster.log(node).contains("mounted path="));
    };
    crash(&jobs.0);

    let evict = || {
        let runs = || cluster.log(node).matches("running the command of --on-loss").count();
        let before = runs();
        succeed(&mut cluster.command("evict --label mount-0"));
        eventually("the agent has been started", || runs() > before);
    };
    let without_agent = || {
        // If the jobs can't be stopped, nothing is accepted.
        crash(&jobs.0.join("misspelt"));
        eventually("the agent has failed", || cluster.log(node).contains("--on-loss has failed"));
        assert_lost(syncfs(&mount));
        crash(&jobs.0);
    };
    let mishaps: [&dyn Fn(); 3] = [&evict, &evict, &without_agent];
    for (round, mishap) in mishaps.into_iter().enumerate() {
        // It wakes as soon as the mount takes changes again, and has seen no error.
        let p = mount.join("p").display().to_string();
        let script = format!(
            "echo 1 1<>{p}/../dam; echo 1 >{p}/part1; echo started
             while '{DEPUTY}' loss {p} &>/dev/null; do :; done
             until '{DEPUTY}' loss {p} &>/dev/null; do :; done
             touch {p}/DONE; sync -f {p}"
        );
        let mut job = without_store(&cluster, || {
            let job = jobs.start(&script);
            mishap();
            job
        });
        assert_eq!(job.wait().unwrap().signal(), Some(Signal::KILL.as_raw()), "round {round}");
        eventually("the loss is accepted", || loss(&mount).output().unwrap().status.success());
        // As the guide says, no job starts while the agent runs. It has yet to take the error that the kernel has kept.
        eventually("the agent has ended", || {
            let log = cluster.log(node);
            log.matches("running the command of").count() == log.matches("--on-loss has ").count()
        });
        bash(&mount, "touch next-job; sync -f .");
        assert!(list(&cluster.mount(1).join("p")).is_empty());
    }
}

//! What `syncfs` promises, however it reaches the mount. `scripts/test-old-kernel` runs these where it comes through a job's listener.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use deputy_local::Node;
use rustix::mm::ProtFlags;
use rustix::process::Pid;

use crate::harness::{
    Cover, DEPUTY, NO_TIMEOUTS, TestCluster, accept_loss, bash, eventually, list, succeed, syncfs, under_load,
};
use crate::loss::{cluster_with, lose, without_store};
use crate::mapped_pages::control;
use crate::open_files::{Mapping, open_both_ways};
use crate::page_cache::has_shared_mappings;
use crate::read_buffers::has_thread_in;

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

/// They all share one open file, which the kernel tells of each error only once.
fn hold_one(mount: &Path) -> Vec<File> {
    let file = File::open(mount).unwrap();
    Vec::from_iter((0..CALLERS).map(|_| file.try_clone().unwrap()))
}

fn assert_all_fail_again_and_again(files: &[File]) {
    thread::scope(|scope| {
        for file in files {
            scope.spawn(move || (0..50).for_each(|n| assert!(rustix::fs::syncfs(file).is_err(), "call {n}")));
        }
    });
}

pub(crate) fn await_child(parent: Pid, is_wanted: impl Fn(Pid) -> bool) -> Pid {
    let line = format!("\nPPid:\t{}\n", parent.as_raw_pid());
    let mut child = None;
    eventually("the process is there", || {
        let mut all =
            list(Path::new("/proc")).into_iter().filter_map(|name| Pid::from_raw(name.parse().ok()?));
        child = all.find(|&pid| read_proc(pid, "status").contains(&line) && is_wanted(pid));
        child.is_some()
    });
    child.unwrap()
}

pub(crate) fn is_running(pid: Pid) -> bool {
    read_proc(pid, "status").contains("VmSize")
}

fn read_proc(pid: Pid, file: &str) -> String {
    fs::read_to_string(format!("/proc/{}/{file}", pid.as_raw_pid())).unwrap_or_default()
}

#[test]
fn what_any_of_many_callers_was_confirmed_survives_the_mount() {
    let cluster = delegating_cluster();
    let mount = cluster.mount(0);
    let (files, next, confirmed) = (hold(&mount), AtomicUsize::new(0), Mutex::new(Vec::new()));
    let failures = AtomicUsize::new(0);
    let job = |caller: usize| {
        let name = format!("p/{}", next.fetch_add(1, SeqCst));
        if fs::write(mount.join(&name), &name).is_ok() && rustix::fs::syncfs(&files[caller]).is_ok() {
            confirmed.lock().unwrap().push(name);
        } else {
            failures.fetch_add(1, SeqCst);
        }
    };
    under_load(CALLERS, job, || {
        eventually("many are confirmed", || confirmed.lock().unwrap().len() >= 200);
        assert_eq!(failures.load(SeqCst), 0);
        cluster.kill(&[MOUNT]);
    });
    for name in confirmed.into_inner().unwrap() {
        assert_eq!(fs::read_to_string(cluster.mount(1).join(&name)).ok(), Some(name));
    }
}

#[test]
fn stores_through_mappings_are_saved() {
    assert_stores_are_saved(&delegating_cluster(), 200);
}

/// The kernel's own write-back gives way once so many requests are under way. A large mapping gets there by itself.
#[test]
fn stores_are_saved_when_the_kernel_finds_the_mount_congested() {
    let cluster = delegating_cluster();
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("p/f"));
    fs::write(&here, [0; 8192]).unwrap();
    let file = open_both_ways(&here);
    let mapping = Mapping::new(&file, ProtFlags::WRITE).unwrap();
    control(&cluster.mount(0), "congestion_threshold").write_all(b"0").unwrap();
    mapping.store(0, 1);
    rustix::fs::syncfs(&file).unwrap();
    assert_eq!(fs::read(&there).unwrap()[0], 1);

    // Now the mount can't reach the file by its path.
    let _cover = Cover::new(cluster.mount(0), "ro");
    mapping.store(0, 2);
    rustix::fs::syncfs(&file).unwrap();
    assert_eq!(fs::read(&there).unwrap()[0], 2);
}

#[test]
fn stores_are_saved_by_fsync_of_a_directory_while_they_are_mapped() {
    assert_directory_saves_stores(|_, mapping| mapping);
}

/// An old kernel's `munmap` does not wait for the write-backs, and those wait for the other mount's right.
#[test]
fn stores_are_saved_by_fsync_of_a_directory_just_after_munmap() {
    assert_directory_saves_stores(|cluster, mapping| {
        fs::metadata(cluster.mount(1).join("p/f")).unwrap();
        drop(mapping);
    });
}

#[test]
fn stores_are_saved_by_fsync_of_a_directory_on_a_covered_mount() {
    assert_directory_saves_stores(|cluster, mapping| (mapping, Cover::new(cluster.mount(0), "ro")));
}

/// The kernel keeps the write-back until the truncation is over, and that waits for the paused reader.
#[test]
fn stores_are_saved_by_fsync_of_a_directory_while_their_file_is_being_extended() {
    let cluster = TestCluster::up(&format!("--mounts 3 --shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "mkdir p; head -c 8192 /dev/zero >p/f; sync -f .");
    let [here, watched, there] = [0, 1, 2].map(|mount| cluster.mount(mount).join("p/f"));
    let (dir, file) = (File::open(cluster.mount(0).join("p")).unwrap(), open_both_ways(&here));
    let (mapping, _watcher) = (Mapping::new(&file, ProtFlags::WRITE).unwrap(), File::open(watched).unwrap());
    let daemon = cluster.layout.process(MOUNT).pid().unwrap().unwrap();
    assert_eq!(mapping.load(0), 0);
    cluster.pause_every_thread(Node::Mount(1));
    thread::scope(|scope| {
        scope.spawn(|| file.set_len(12288).unwrap());
        eventually("the truncation is saved", || fs::metadata(&there).unwrap().len() == 12288);
        mapping.store(0, 1);
        let sync = scope.spawn(|| dir.sync_all().map(|()| fs::read(&there).unwrap()[0]));
        let waits = [&["sync_file_range", "folio_wait"][..], &["chown"]];
        eventually("it has ended or waits", || {
            sync.is_finished() || waits.iter().any(|it| has_thread_in(daemon, it))
        });
        cluster.resume(&[Node::Mount(1)]);
        assert_eq!(sync.join().unwrap().unwrap(), 1);
    });
}

/// What `first` returns is kept until the mount has been killed.
fn assert_directory_saves_stores<T>(first: impl FnOnce(&TestCluster, Mapping) -> T) {
    let cluster = delegating_cluster();
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("p/f"));
    fs::write(&here, [0; 8192]).unwrap();
    let dir = File::open(cluster.mount(0).join("p")).unwrap();
    let mapping = Mapping::new(&open_both_ways(&here), ProtFlags::WRITE).unwrap();
    mapping.store(0, 1);
    let _kept = first(&cluster, mapping);
    dir.sync_all().unwrap();
    cluster.kill(&[MOUNT]);
    assert_eq!(fs::read(there).unwrap()[0], 1);
}

fn assert_stores_are_saved(cluster: &TestCluster, files: u32) {
    let names = Vec::from_iter((0..files).map(|n| format!("p/{n}")));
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
    let mount = cluster.mount(0);
    let files = hold(&mount);
    without_store(&cluster, || {
        fs::write(mount.join("p/f"), "lost").unwrap();
        cluster.kill(&[MOUNT]);
    });
    assert_all_fail_again_and_again(&files);
    succeed(Command::new("umount").arg("--lazy").arg(&mount));
    assert_all_fail_again_and_again(&files);
}

#[test]
fn calls_that_overlap_on_one_open_file_are_all_told_of_a_loss() {
    let cluster = delegating_cluster();
    let files = hold_one(&cluster.mount(0));
    lose(&cluster, 0, "echo lost >p/f");
    assert_all_fail_again_and_again(&files);
}

/// Prints what becomes of a shared mapping for writing, uses the file in the ways that must go on working, and
/// prints what a shared mapping for reading shows.
const MAPPER: &str = "
import errno, mmap, os, sys
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.write(file, b'old')
try: mmap.mmap(file, 3); print('mapped')
except OSError as error: print(errno.errorcode[error.errno])
assert os.pread(file, 3, 0) == mmap.mmap(file, 3, access=mmap.ACCESS_COPY)[:] == b'old'
try: print(mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 3, access=mmap.ACCESS_READ)[:].decode())
except OSError as error: print(errno.errorcode[error.errno])";

/// Returns what the Python `program` prints.
fn on_a_mount_without_syncfs(cluster: &TestCluster, program: &str) -> String {
    let script = r#"
        mount --bind /dev/null /dev/loop-control
        mkdir strict && touch strict.log
        "$0" mount strict --cluster cluster.toml --credentials credentials/mount-0.pem 2>strict.log &
        until grep -q ' mounted ' strict.log; do kill -0 $!; sleep 0.1; done
        python3 -c "$1" strict/f || echo failed
        # The kernel reports a last close in the background, and a mount that is stopped under a mapping fails.
        mkdir control; mount -t fusectl none control; waiting=control/$(stat -c %Ld strict)/waiting
        while (($(<$waiting))); do sleep 0.01; done
        sync strict; kill $!
        wait $! || { cat strict.log; false; }"#;
    let mut unshare = Command::new("unshare");
    unshare.args(["--mount", "bash", "-ec", script, DEPUTY, program]);
    succeed(unshare.current_dir(cluster.layout.root()))
}

#[test]
fn a_mount_that_syncfs_does_not_reach_refuses_stores_through_mappings() {
    let cluster = TestCluster::up("--shards 1");
    let printed = on_a_mount_without_syncfs(&cluster, MAPPER);
    let log = fs::read_to_string(cluster.layout.root().join("strict.log")).unwrap();
    let is_silent = log.contains("syncfs does not reach this mount");
    let for_writing = if is_silent { "ENODEV" } else { "mapped" };
    let for_reading = if has_shared_mappings() { "old" } else { "ENODEV" };
    assert_eq!(printed, format!("{for_writing}\n{for_reading}\n"));
}

/// Such a mount reads through the page cache. The file never has a zero.
#[test]
fn a_read_beside_a_truncation_gives_no_zeros_on_a_mount_that_syncfs_does_not_reach() {
    const PROGRAM: &str = "
import os, random, sys, time
file, end = os.open('strict/f', os.O_WRONLY | os.O_CREAT), time.time() + 6
for _ in range(3):
    if os.fork() == 0:
        reader, reads, wrong, failed = os.open('strict/f', os.O_RDONLY), 0, 0, 0
        while time.time() < end:
            reads += 1
            try: wrong += 0 in os.pread(reader, 1 << 20, 0)
            except OSError: failed += 1
        os.write(1, f'{reads} reads, {wrong} with zeros, {failed} failed; '.encode())
        os._exit(0)
while time.time() < end:
    os.pwrite(file, b'x' * 100000, 0)
    time.sleep(random.random() / 1000)
    os.ftruncate(file, random.randrange(100000))
for _ in range(3): os.wait()";
    let cluster = TestCluster::up("--shards 1");
    let printed = on_a_mount_without_syncfs(&cluster, PROGRAM);
    println!("{printed}");
    assert_eq!(printed.matches(" 0 with zeros").count(), 3);
}

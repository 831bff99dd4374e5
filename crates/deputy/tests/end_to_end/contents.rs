//! The life of file contents in a directory store: collection, damage, and a store that is away or full.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use deputy_local::Node;
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags};

use crate::harness::{Cover, TestCluster, bash, eventually, fail, fsync, list, succeed, syncfs, under_load};
use crate::store_files::{objects, pack_of};
use crate::tree::{Tree, contents};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

fn store(cluster: &TestCluster) -> PathBuf {
    cluster.layout.root().join("store")
}

fn packs(cluster: &TestCluster) -> Vec<PathBuf> {
    objects(cluster).into_keys().collect()
}

fn stored_bytes(cluster: &TestCluster) -> usize {
    packs(cluster).iter().flat_map(fs::metadata).map(|pack| pack.len() as usize).sum()
}

fn retries(cluster: &TestCluster, mount: u32) -> f64 {
    cluster.metric(Node::Mount(mount), "deputy_mount_store_retries_total")
}

/// A directory for mount 0, and a path to it that passes through no other. A mount that waits for the store
/// can give up no right, so this one must not pick up any that the rest of the test needs.
fn enter_job(cluster: &TestCluster) -> (File, PathBuf) {
    fs::create_dir(cluster.mount(0).join("job")).unwrap();
    let dir = File::open(cluster.mount(0).join("job")).unwrap();
    let path = format!("/proc/{}/fd/{}", std::process::id(), dir.as_raw_fd());
    (dir, path.into())
}

#[track_caller]
fn check(path: &Path, length: usize, seed: u64) {
    assert!(fs::read(path).unwrap() == contents(length, seed), "{path:?} has the wrong bytes");
}

#[test]
fn the_store_shrinks_to_what_is_needed_through_crashes_and_keeps_what_is_open() {
    const ROUNDS: u64 = 6;
    const FILES: u64 = 400;
    const LENGTH: usize = 30 * KIB;
    let cluster = TestCluster::up_uploading_all("--shards 2 --mounts 3");
    let path = |mount, n: u64| cluster.mount(mount).join(format!("job{}/{n}", n / FILES));
    let is_kept = |n: &u64| n.is_multiple_of(20);

    fs::write(cluster.mount(0).join("open"), contents(MIB, 1)).unwrap();
    syncfs(&cluster.mount(0)).unwrap();
    let mut open = File::open(cluster.mount(1).join("open")).unwrap();
    fs::remove_file(cluster.mount(0).join("open")).unwrap();

    thread::scope(|scope| {
        let load = scope.spawn(|| {
            for round in 0..ROUNDS {
                let files = round * FILES..(round + 1) * FILES;
                fs::create_dir(path(0, files.start).parent().unwrap()).unwrap();
                files.clone().for_each(|n| fs::write(path(0, n), contents(LENGTH, n)).unwrap());
                syncfs(&cluster.mount(0)).unwrap();
                files.filter(|n| !is_kept(n)).for_each(|n| fs::remove_file(path(0, n)).unwrap());
                cluster.kill(&[Node::Server(round as u32 % 3)]);
                cluster.revive();
            }
            syncfs(&cluster.mount(0)).unwrap();
        });
        while !load.is_finished() {
            succeed(&mut cluster.command("fsck --timeout 3m"));
        }
    });
    let kept_bytes = (0..ROUNDS * FILES).filter(is_kept).count() * LENGTH + MIB;
    eventually("the packs are compacted", || stored_bytes(&cluster) < 2 * kept_bytes);

    (0..ROUNDS * FILES).filter(is_kept).for_each(|n| check(&path(2, n), LENGTH, n));
    (0..ROUNDS).for_each(|round| fs::remove_dir_all(path(2, round * FILES).parent().unwrap()).unwrap());
    eventually("only the open file is left", || stored_bytes(&cluster) < MIB + 64 * KIB);
    let mut bytes = Vec::new();
    open.read_to_end(&mut bytes).unwrap();
    assert!(bytes == contents(MIB, 1));
    succeed(&mut cluster.command("fsck"));
    drop(open);
    eventually("the store is empty", || packs(&cluster).is_empty());
}

#[test]
fn a_pack_waits_for_its_replay_but_not_for_a_dead_client() {
    let cluster = TestCluster::up_uploading_all("--mounts 3 --recall-timeout 30s --reconnect-window 30s");
    // Each has its file open before the servers go, and gets its input after.
    let mut writers = [0, 1].map(|k| {
        let file = File::create(cluster.mount(k).join(format!("file{k}"))).unwrap();
        file.sync_all().unwrap();
        let mut dd = Command::new("dd");
        dd.args(["conv=fsync", "status=none"]).stdin(Stdio::piped()).stdout(file).stderr(Stdio::null());
        dd.spawn().unwrap()
    });
    cluster.kill(&cluster.servers());
    writers.iter_mut().for_each(|dd| dd.stdin.take().unwrap().write_all(&contents(100 * KIB, 2)).unwrap());
    eventually("both packs are uploaded", || stored_bytes(&cluster) > 200 * KIB);
    cluster.kill(&[Node::Mount(0)]);
    cluster.pause(&[Node::Mount(1)]);
    cluster.revive();

    // No file points into the first batch's pack, so its going shows that the collector has been round.
    let garbage = pack_of(&packs(&cluster)[0]).with_file_name("1-1");
    fs::write(&garbage, "").unwrap();
    eventually("the garbage is collected", || !garbage.exists());
    assert!(stored_bytes(&cluster) > 200 * KIB);
    cluster.resume(&[Node::Mount(1)]);
    assert_eq!(writers.map(|mut dd| dd.wait().unwrap().success()), [false, true]);
    check(&cluster.mount(2).join("file1"), 100 * KIB, 2);

    eventually("the dead client's pack is collected", || stored_bytes(&cluster) < 200 * KIB);
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_damaged_or_missing_pack_gives_eio_for_its_own_bytes_and_fsck_names_the_file() {
    let cluster = TestCluster::up_uploading_all("--mounts 2");
    // Their contents differ, or they would share a pack.
    let [damaged, missing, _] = [("damaged", 4), ("missing", 5), ("sound", 6)].map(|(name, seed)| {
        let before = packs(&cluster);
        fs::write(cluster.mount(0).join(name), contents(100 * KIB, seed)).unwrap();
        syncfs(&cluster.mount(0)).unwrap();
        let new = packs(&cluster).into_iter().filter(|pack| !before.contains(pack));
        new.max_by_key(|pack| pack.metadata().unwrap().len()).unwrap()
    });
    let original = fs::read(&damaged).unwrap();
    let middle = original.len() / 2;
    File::options()
        .write(true)
        .open(&damaged)
        .unwrap()
        .write_all_at(&[!original[middle]], middle as u64)
        .unwrap();
    fs::remove_file(missing).unwrap();

    for name in ["damaged", "missing"] {
        let error = fs::read(cluster.mount(1).join(name)).unwrap_err();
        assert_eq!(Errno::from_io_error(&error), Some(Errno::IO), "{name}");
    }
    check(&cluster.mount(1).join("sound"), 100 * KIB, 6);
    assert!(cluster.log(Node::Mount(1)).contains("a pack is damaged"));
    let named = |report: String| ["/damaged: ", "/missing: ", "/sound: "].map(|path| report.contains(path));
    assert_eq!(named(fail(&mut cluster.command("fsck"))), [true, true, false]);
    assert_eq!(named(fail(&mut cluster.command("fsck --quick"))), [false, true, false]);

    fs::write(damaged, original).unwrap();
    fs::remove_file(cluster.mount(1).join("missing")).unwrap();
    check(&cluster.mount(1).join("damaged"), 100 * KIB, 4);
    eventually("fsck is content", || cluster.command("fsck").output().unwrap().status.success());
}

#[test]
fn a_store_that_is_away_for_longer_than_any_timeout_fails_nobody() {
    let cluster = TestCluster::up_uploading_all("--mounts 3 --recall-timeout 3s --reconnect-window 3s");
    let (old, new) = (Tree::new("old", 1000), Tree::new("new", 3000));
    let (_open, job) = enter_job(&cluster);
    old.unpack_in(&cluster.mount(2));
    syncfs(&cluster.mount(2)).unwrap();

    thread::scope(|scope| {
        let cover = Cover::new(store(&cluster), "ro");
        let reader = scope.spawn(|| old.check_in(&cluster.mount(1)));
        let writer = scope.spawn(|| {
            new.unpack_in(&job);
            syncfs(&job).unwrap();
        });
        eventually("both have met the outage", || retries(&cluster, 0).min(retries(&cluster, 1)) > 0.0);
        let intruder = scope.spawn(|| list(&cluster.mount(2).join("job/new")));
        thread::sleep(3 * cluster.description().reconnect_window);
        assert!(!reader.is_finished() && !writer.is_finished() && !intruder.is_finished());
        assert!(fail(&mut cluster.command("fsck")).contains("could not be completed"));
        drop(cover);
    });
    new.check_in(&cluster.mount(1).join("job"));
    (0..3).for_each(|k| assert_eq!(cluster.metric(Node::Mount(k), "deputy_mount_evictions_total"), 0.0));
}

#[test]
fn what_is_saved_can_be_used_while_the_store_is_away_and_a_write_is_pending() {
    let cluster = TestCluster::up_uploading_all("--mounts 3");
    bash(&cluster.mount(0), "mkdir -p d/sub; echo old > d/old; touch d/doomed; ln -s old d/link; sync -f .");
    let cover = Cover::new(store(&cluster), "ro");
    bash(&cluster.mount(0), "echo pending > d/new");
    thread::scope(|scope| {
        let waiting = scope.spawn(|| fs::read_to_string(cluster.mount(2).join("d/new")).unwrap());
        let seen =
            bash(&cluster.mount(1), "stat -c %s d/old; readlink d/link; ls -A d/sub; test ! -e d/absent");
        assert_eq!(seen, "4\nold\n");
        bash(&cluster.mount(1), "rm d/doomed; touch d/other; chmod 600 d/old; sync -f .");
        thread::sleep(2 * cluster.description().recall_timeout);
        assert!(!waiting.is_finished());
        drop(cover);
        assert_eq!(waiting.join().unwrap(), "pending\n");
    });
    assert_eq!(list(&cluster.mount(0).join("d")), ["link", "new", "old", "other", "sub"]);
    (0..3).for_each(|k| assert_eq!(cluster.metric(Node::Mount(k), "deputy_mount_evictions_total"), 0.0));
}

#[test]
fn a_write_that_is_refused_does_not_stay_in_the_kernels_pages() {
    let cluster = TestCluster::up_uploading_all("--mounts 2 --recall-timeout 40s");
    let [ours, theirs] = [0, 1].map(|k| cluster.mount(k).join("file"));
    fs::write(&theirs, "old bytes").unwrap();

    syncfs(&cluster.mount(1)).unwrap();
    // Pages are cached only once the writer has been idle for long enough to share the file.
    thread::sleep(Duration::from_secs(2));
    let file = fs::File::options().read(true).write(true).open(&ours).unwrap();
    assert_eq!(fs::read(&ours).unwrap(), b"old bytes");
    // Opening took the right to write. This takes it away again.
    assert_eq!(fs::read(&theirs).unwrap(), b"old bytes");

    // The write waits for the other mount, and is refused when its program is killed.
    cluster.pause(&[Node::Mount(1)]);
    let mut writer = Command::new("printf").arg("new").stdout(file.try_clone().unwrap()).spawn().unwrap();
    eventually("the write waits", || cluster.metric(Node::Mount(0), "deputy_mount_waiting_calls") > 0.0);
    writer.kill().unwrap();
    writer.wait().unwrap();
    cluster.resume(&[Node::Mount(1)]);
    assert_eq!(std::io::read_to_string(&file).unwrap(), "old bytes");
    assert_eq!(fs::read(&ours).unwrap(), b"old bytes");
}

#[test]
fn a_full_store_makes_writers_wait_until_another_mount_makes_room() {
    let cluster = TestCluster::empty();
    let _small = Cover::new(store(&cluster), "size=48m");
    succeed(cluster.up_command().args(["--mounts", "3"]));
    let (_open, job) = enter_job(&cluster);
    fs::write(cluster.mount(2).join("ballast"), contents(32 * MIB, 5)).unwrap();
    fs::write(cluster.mount(2).join("saved"), contents(MIB, 6)).unwrap();
    syncfs(&cluster.mount(2)).unwrap();

    let writer = thread::spawn(move || {
        (0..24).for_each(|n| fs::write(job.join(n.to_string()), contents(MIB, n)).unwrap());
        syncfs(&job).unwrap();
    });
    eventually("the store is full", || cluster.log(Node::Mount(0)).contains("No space left on device"));
    check(&cluster.mount(1).join("saved"), MIB, 6);
    assert!(!writer.is_finished());
    fs::remove_file(cluster.mount(2).join("ballast")).unwrap();
    writer.join().unwrap();
    (0..24).for_each(|n| check(&cluster.mount(1).join(format!("job/{n}")), MIB, n));
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_tree_of_small_files_is_read_a_megabyte_at_a_time() {
    let cluster = TestCluster::up_uploading_all("--mounts 2");
    let tree = Tree::new("tree", 10_000);
    tree.unpack_in(&cluster.mount(0));
    syncfs(&cluster.mount(0)).unwrap();
    tree.check_in(&cluster.mount(1));
    let chunks: u64 =
        packs(&cluster).iter().map(|pack| pack.metadata().unwrap().len().div_ceil(MIB as u64)).sum();
    let fetches = cluster.metric(Node::Mount(1), "deputy_mount_blocking_fetches_total");
    assert!(fetches <= chunks as f64, "{fetches} fetches for {chunks} chunks");
}

/// It used to be looked for before and after each write, which could go to what covered it in between.
#[test]
fn a_store_that_is_mounted_over_again_and_again_loses_nothing() {
    const FILES: u64 = 100;
    let cluster = TestCluster::up_uploading_all("--mounts 2");
    let flicker = |_| {
        rustix::mount::mount("none", store(&cluster), "tmpfs", MountFlags::empty(), None).unwrap();
        thread::sleep(Duration::from_micros(20));
        rustix::mount::unmount(store(&cluster), UnmountFlags::DETACH).unwrap();
        thread::sleep(Duration::from_micros(300));
    };
    let path = |mount, n: u64| cluster.mount(mount).join(n.to_string());
    under_load(1, flicker, || {
        for n in 0..FILES {
            fs::write(path(0, n), contents(64 * KIB, n)).and_then(|()| fsync(&path(0, n))).unwrap();
        }
        (0..FILES).for_each(|n| check(&path(1, n), 64 * KIB, n));
    });
    assert!(retries(&cluster, 0) > 0.0, "no write met the cover");
    succeed(&mut cluster.command("fsck"));
}

/// Preloaded into a mount, this holds up the first `fsync` of a file after `hang` has appeared in the directory
/// `FLAGS`. It renames that to `hung`, and waits until it is removed.
const ONE_LATE_SYNC: &str = r#"
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    struct stat file;
    int flags = open(getenv("FLAGS"), O_DIRECTORY);
    if (fstat(fd, &file) == 0 && S_ISREG(file.st_mode) && renameat(flags, "hang", flags, "hung") == 0)
        while (faccessat(flags, "hung", F_OK, 0) == 0) usleep(10000);
    close(flags);
    return syscall(SYS_fsync, fd);
}
"#;

#[test]
fn an_upload_that_hangs_is_sent_again_and_may_land_after_its_pack_is_compacted() {
    let cluster = TestCluster::up_uploading_all("--mounts 2 --shards 1 --no-start");
    let (scratch, environment) = (cluster.scratch(), cluster.layout.environment_file(Node::Mount(0)));
    fs::write(scratch.join("late.c"), ONE_LATE_SYNC).unwrap();
    bash(&scratch, "cc -shared -fPIC -o late.so late.c");
    fs::create_dir_all(environment.parent().unwrap()).unwrap();
    fs::write(environment, format!("LD_PRELOAD={0}/late.so\nFLAGS={0}\n", scratch.display())).unwrap();
    cluster.revive();
    let [written, read] = [0, 1].map(|mount| cluster.mount(mount).join("f"));
    fs::write(scratch.join("hang"), "").unwrap();
    File::create(&written).unwrap().write_all(&contents(MIB, 1)).unwrap();
    eventually("the upload hangs", || scratch.join("hung").exists());

    check(&read, MIB, 1);
    syncfs(&cluster.mount(0)).unwrap();

    let is_whole = |pack: &PathBuf| fs::metadata(pack).is_ok_and(|it| it.len() > MIB as u64);
    File::options().write(true).open(&written).unwrap().set_len(KIB as u64).unwrap();
    eventually("only the first write is whole", || {
        packs(&cluster).iter().filter(|it| is_whole(it)).count() == 1
    });
    fs::remove_file(scratch.join("hung")).unwrap();
    eventually("it has landed, and is compacted in its turn", || stored_bytes(&cluster) < 64 * KIB);
    assert!(fs::read(read).unwrap() == contents(MIB, 1)[..KIB]);
    succeed(&mut cluster.command("fsck"));
}

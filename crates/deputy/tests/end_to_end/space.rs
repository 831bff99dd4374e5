//! Runaway jobs on servers with little memory or disk.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use deputy_local::Node;
use rustix::fs::statvfs;
use rustix::io::Errno;
use rustix::mm::ProtFlags;

use crate::harness::{
    Cover, DEPUTY, NO_TIMEOUTS, TestCluster, bash, eventually, fail, list, succeed, syncfs,
};
use crate::loss::assert_stores_are_lost;
use crate::open_files::{Mapping, open_both_ways};
use crate::tree::{Tree, contents};

/// It leads neither of the two shards.
pub(crate) const SMALL: u32 = 2;
const OPTIONS: &str = "--mounts 3 --shards 2 --no-start";
/// Several times what the small server can hold.
const TOO_MANY: usize = 150_000;

#[track_caller]
pub(crate) fn assert_no_space<T: std::fmt::Debug>(outcome: io::Result<T>) {
    assert_eq!(Errno::from_io_error(&outcome.unwrap_err()), Some(Errno::NOSPC));
}

/// Makes one of the largest inodes that there are. They don't compress.
fn make_long_symlink(dir: &Path, n: usize) -> io::Result<()> {
    let target: String = contents(4000, n as u64).iter().map(|byte| char::from(b'0' + byte % 64)).collect();
    symlink(target, dir.join(n.to_string()))
}

/// Returns how many it took to fail.
fn run_away(dir: &Path, from: usize) -> usize {
    let make = |n: usize| make_long_symlink(dir, n).err().map(|error| (n, error));
    let (made, error) = (from..TOO_MANY).find_map(make).expect("it was never stopped");
    assert_no_space(Err::<(), _>(error));
    made
}

fn is_full(mount: &Path) -> bool {
    let space = statvfs(mount).unwrap();
    assert_eq!(space.f_bavail == 0, space.f_ffree == 0);
    space.f_ffree == 0
}

/// Each shard's leader hears of a shortage by itself, and `df` shows it from the first. So it is the create
/// that is waited for, and `df` must agree at once.
pub(crate) fn await_refusal(dir: &Path) {
    let probe = dir.join("probe");
    eventually("creates fail", || File::create(&probe).map(|_| fs::remove_file(&probe).unwrap()).is_err());
    assert!(is_full(dir));
}

/// Two jobs fill the cluster. Nothing is lost, what takes no room works, and removing their files ends it.
fn fill_and_empty(cluster: &TestCluster, resource: &str) {
    let [a, b, bystander] = [0, 1, 2].map(|k| cluster.mount(k));
    let saved = Tree::new("saved", 100);
    saved.unpack_in(&bystander);
    bash(&bystander, "mkdir a b idle; echo words >idle/file; sync -f .");
    let mut open = File::options().append(true).open(bystander.join("idle/file")).unwrap();
    assert!(!is_full(&a));

    let (jobs, mut made) = ([a.join("a"), b.join("b")], [0, 0]);
    // The end of a checkpoint may bring back some memory.
    eventually("the cluster stays full", || {
        made = thread::scope(|scope| {
            let jobs = [0, 1].map(|k| (&jobs[k], made[k]));
            jobs.map(|(dir, from)| scope.spawn(move || run_away(dir, from))).map(|job| job.join().unwrap())
        });
        jobs.iter().for_each(|job| syncfs(job).unwrap());
        let room = &cluster.status()["servers"][SMALL as usize]["room"];
        let [tree, limit] =
            [&room["tree_bytes"], &room["memory"]["limit_bytes"]].map(|it| it.as_u64().unwrap());
        room["disk"]["room_bytes"] == 0 || tree >= limit / 100 * 60
    });
    assert_eq!(["a", "b"].map(|job| list(&bystander.join(job)).len()), made);
    assert!(made[0] + made[1] > 5000, "{made:?}");

    let idle = bystander.join("idle");
    await_refusal(&idle);
    let status = fail(&mut cluster.command("status"));
    assert!(status.contains(&format!("server {SMALL} is short of {resource}")), "{status}");
    assert_eq!(status.matches("is short of").count(), 1, "{status}");
    assert_eq!(cluster.metric(Node::Server(SMALL), "deputy_server_room_bytes"), 0.0);
    assert_no_space(File::create(idle.join("new")));
    assert_no_space(fs::create_dir(idle.join("new")));
    assert_no_space(fs::hard_link(idle.join("file"), idle.join("new")));
    assert_no_space(open.write(b"more"));
    bash(&idle, "chmod 600 file; truncate -s 4 file; mv file kept; sync -f .");
    saved.check_in(&a);

    bash(&a, "rm -r a b; sync -f .");
    eventually("there is room again", || File::create(idle.join("new")).is_ok());
    eventually("most of it is back", || statvfs(&a).unwrap().f_ffree > 50_000);
    open.write_all(b"!").and_then(|()| open.sync_all()).unwrap();
    assert_eq!(fs::read(b.join("idle/kept")).unwrap(), b"word!");
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
    assert!(cluster.led_status()["shards"].as_array().unwrap().iter().all(|shard| shard["evictions"] == 0));
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_follower_that_is_short_of_memory_stops_creates_and_stays_within_its_limit() {
    const LIMIT_KIB: u64 = 600 << 10;
    let cluster = TestCluster::up(OPTIONS);
    let file = cluster.layout.environment_file(Node::Server(SMALL));
    fs::create_dir_all(file.parent().unwrap()).unwrap();
    fs::write(file, format!("DEPUTY_TEST_SMALL_MEMORY=true\nDEPUTY_MEMORY_BYTES={}\n", LIMIT_KIB << 10))
        .unwrap();
    cluster.revive();

    fill_and_empty(&cluster, "memory");
    let script = format!("awk '/VmHWM/ {{print $2}}' /proc/$(<run/server-{SMALL}.pid)/status");
    let peak_kib: u64 = bash(cluster.layout.root(), &script).trim().parse().unwrap();
    assert!(peak_kib < LIMIT_KIB, "{peak_kib}");
}

/// With them, the buffers of a light farm take three times as much, and fill it.
#[test]
fn a_server_with_little_memory_does_without_huge_pages() {
    let cluster = TestCluster::up("--mounts 0 --shards 1 --no-start");
    cluster.set_environment_of_servers(&format!("DEPUTY_MEMORY_BYTES={}\n", 1 << 30));
    cluster.revive();
    let script = "awk '/THP_enabled/ {print $2}' /proc/$(<run/server-0.pid)/status";
    assert_eq!(bash(cluster.layout.root(), script).trim(), "0");
}

#[test]
fn a_server_is_not_full_of_small_files_until_they_take_half_of_its_memory() {
    const LIMIT: u64 = 512 << 20;
    let cluster = TestCluster::up("--servers 1 --replicas 1 --mounts 0 --shards 4 --no-start");
    cluster
        .set_environment_of_servers(&format!("DEPUTY_TEST_SMALL_MEMORY=true\nDEPUTY_MEMORY_BYTES={LIMIT}\n"));
    cluster.revive();
    let mut job = cluster
        .command("bench farm --empty --sessions 8 --files 2000000 --seconds 300 --scratch-percent 0 --keep");
    let mut job = job.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let trees_when_full = || {
        let log = cluster.log(Node::Server(0));
        log.split_once("this server is full")?.1.split_once("tree_bytes: ")?.1.split(',').next()?.parse().ok()
    };
    while trees_when_full().is_none() && job.try_wait().unwrap().is_none() {
        thread::sleep(std::time::Duration::from_millis(100));
    }
    job.kill().and_then(|()| job.wait()).unwrap();
    assert!(trees_when_full() >= Some(LIMIT / 2), "{:?}", trees_when_full());
}

#[test]
#[should_panic(expected = "known issue: remove-server asks for no room")]
fn remove_server_gives_no_server_a_shard_that_is_larger_than_its_memory() {
    const LIMIT: usize = 64 << 20;
    let cluster = TestCluster::up(&format!("--servers 2 --replicas 1 --shards 1 --no-start {NO_TIMEOUTS}"));
    let file = cluster.layout.environment_file(Node::Server(1));
    fs::create_dir_all(file.parent().unwrap()).unwrap();
    fs::write(file, format!("DEPUTY_TEST_SMALL_MEMORY=true\nDEPUTY_MEMORY_BYTES={LIMIT}\n")).unwrap();
    cluster.revive();
    let keeper = || cluster.led_status()["shards"][0]["replicas"][0]["server"].clone();
    assert_eq!(keeper(), 0);
    for number in 0..=LIMIT / 4000 {
        symlink(format!("{number:04000}"), cluster.mount(0).join(number.to_string())).unwrap();
    }
    syncfs(&cluster.mount(0)).unwrap();
    cluster.command("remove-server 0").output().unwrap();
    assert_eq!(keeper(), 0, "known issue: remove-server asks for no room");
}

#[test]
fn a_server_refuses_a_memory_limit_under_one_gibibyte() {
    let cluster = TestCluster::up("--mounts 0 --shards 1");
    let mut server = cluster.command("server");
    server.args(["--id", "0", "--memory-bytes", "1073741823", "--data"]).arg(cluster.scratch().join("disk"));
    assert!(fail(&mut server).contains("1 GiB"));
}

fn with_a_small_disk() -> (TestCluster, Cover) {
    with_a_disk_of("512m", OPTIONS)
}

pub(crate) fn with_a_disk_of(size: &str, options: &str) -> (TestCluster, Cover) {
    let cluster = TestCluster::up(&format!("--servers 3 {options}"));
    let (disk, blank) = (cluster.layout.disk(SMALL), cluster.scratch().join("disk"));
    fs::rename(&disk, &blank).unwrap();
    let small = Cover::new(disk.clone(), &format!("size={size}"));
    bash(&blank, &format!("cp -a . {}", disk.display()));
    cluster.revive();
    (cluster, small)
}

#[test]
fn a_follower_that_is_short_of_disk_stops_creates_and_can_still_write_checkpoints() {
    let (cluster, small) = with_a_small_disk();
    fill_and_empty(&cluster, "disk");
    let log = cluster.log(Node::Server(SMALL));
    assert!(cluster.metric(Node::Server(SMALL), "deputy_shard_checkpoints_saved_total") > 0.0);
    assert!(!log.contains("the disk is full") && !log.contains("disk work failed"), "{log}");
    drop(small);
}

#[test]
fn stores_through_a_mapping_that_find_the_servers_full_are_a_loss() {
    let (cluster, small) = with_a_small_disk();
    let (mount, filler) = (cluster.mount(0), cluster.layout.disk(SMALL).join("filler"));
    bash(&mount, "head -c 8192 /dev/zero >f; sync -f .");
    let mapping = Mapping::new(&open_both_ways(&mount.join("f")), ProtFlags::WRITE).unwrap();
    assert_no_space(io::copy(&mut io::repeat(1), &mut File::create(&filler).unwrap()));
    await_refusal(&mount);
    mapping.store(0, 1);
    drop(mapping);
    assert_stores_are_lost(&mount, &mount.join("f"));
    drop(small);
}

#[test]
fn a_disk_that_something_else_fills_stops_creates_until_that_is_removed() {
    let (cluster, small) = with_a_small_disk();
    let (mount, filler) = (cluster.mount(0), cluster.layout.disk(SMALL).join("filler"));
    bash(&mount, "touch old; sync -f .");
    assert_no_space(io::copy(&mut io::repeat(1), &mut File::create(&filler).unwrap()));
    await_refusal(&mount);
    assert_no_space(File::create(mount.join("new")));
    bash(&mount, "rm old; sync -f .");

    fs::remove_file(filler).unwrap();
    eventually("there is room again", || File::create(mount.join("new")).is_ok());
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
    drop(small);
}

fn used_bytes(disk: &Path) -> u64 {
    let space = statvfs(disk).unwrap();
    (space.f_blocks - space.f_bfree) * space.f_frsize
}

/// So little that a server must count its disk as full, whatever it holds.
const SCANT_BYTES: u64 = 56 << 20;

/// The checkpoint is large, and the logs were sized for the disk as it was at the start. Neither may outlast the files.
fn remove_files_from_a_disk_that_stays_full_but_for(mut free_bytes: u64) {
    let (cluster, disk) = with_a_disk_of("16g", "--mounts 2 --shards 8 --no-start");
    let (mount, data) = (cluster.mount(0), cluster.layout.disk(SMALL));
    // Idle shards' entries lie in the oldest of the log's files.
    bash(&mount, "for n in {1..400}; do mkdir -p job$n; sync -f .; done");
    bash(&cluster.mount(1), "for n in {1..400}; do touch job$n/f; sync -f .; done");
    fs::create_dir(mount.join("d")).unwrap();
    (0..100_000).for_each(|n| make_long_symlink(&mount.join("d"), n).unwrap());
    syncfs(&mount).unwrap();
    let checkpoint_bytes = || cluster.metric(Node::Server(SMALL), "deputy_shard_checkpoint_bytes");
    eventually("there is a large checkpoint", || checkpoint_bytes() > 100e6);

    // To the server, a disk that shrinks is one that something else fills.
    // With the logs that it can do without, that much may still be room enough. Then less is left.
    let (mut size, mut next) = (0, Instant::now());
    eventually("the disk is full", || {
        if Instant::now() >= next {
            size = used_bytes(&data) + free_bytes;
            succeed(Command::new("mount").args(["-o", &format!("remount,size={size}")]).arg(&data));
            eprintln!("{free_bytes} of {size} bytes are free");
            (free_bytes, next) =
                (SCANT_BYTES.max(free_bytes / 3 * 2), Instant::now() + Duration::from_secs(10));
        }
        is_full(&mount)
    });
    await_refusal(&mount);

    bash(&mount, "rm -r d; sync -f .");
    eventually("there is room again", || File::create(mount.join("new")).is_ok());
    eventually("the server has given back its space", || used_bytes(&data) < size / 100 * 55);
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
    drop(disk);
}

#[test]
fn a_disk_that_stays_nearly_full_has_room_again_once_the_files_are_removed() {
    remove_files_from_a_disk_that_stays_full_but_for(400 << 20);
}

#[test]
fn a_disk_that_is_too_full_for_a_large_checkpoint_has_room_again_once_the_files_are_removed() {
    remove_files_from_a_disk_that_stays_full_but_for(SCANT_BYTES);
}

#[test]
fn status_names_the_largest_trees_of_quotas_and_jobs_once_the_cluster_is_nearly_full() {
    let (cluster, small) = with_a_small_disk();
    let (root, deputy) = (cluster.mount(0), format!("'{DEPUTY}'"));
    bash(&root, &format!("{deputy} run job -- touch a b c; mkdir team; {deputy} quota team --files none"));
    bash(&root, "touch team/{1..9}; sync -f .");
    assert_eq!(cluster.status()["largest_trees"], serde_json::json!([]));

    let filler = cluster.layout.disk(SMALL).join("filler");
    assert_no_space(io::copy(&mut io::repeat(1), &mut File::create(filler).unwrap()));
    let expected = serde_json::json!([{"path": "/team", "files": 9}, {"path": "/job", "files": 3}]);
    eventually("status names the trees", || cluster.status()["largest_trees"] == expected);
    await_refusal(&root.join("team"));
    bash(&root, &format!("{deputy} quota team --files 1000000 --bytes 1T"));
    drop(small);
}

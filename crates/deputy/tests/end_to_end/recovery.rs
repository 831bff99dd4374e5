//! A server that returns with a worse disk than it had catches up before it votes or answers.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use deputy_local::Condition;
use deputy_local::Node::{Mount, Server};
use deputy_proto::ServerId;
use deputy_store::Store;

use crate::harness::{
    Cover, DEPUTY, TestCluster, accept_loss, bash, eventually, fail, list, loss, succeed, syncfs,
};
use crate::shards::{directories_on_two_shards, inode};
use crate::tree::Tree;

fn save(cluster: &TestCluster, name: &str, files: usize) -> Tree {
    let tree = Tree::new(name, files);
    tree.unpack_in(&cluster.mount(0));
    syncfs(&cluster.mount(0)).unwrap();
    tree
}

/// Returns a function that puts the copy in the disk's place.
fn copy_disk(cluster: &TestCluster, server: u32) -> impl FnOnce(&Path) + use<> {
    let copy = cluster.scratch().join("old-disk");
    cluster.kill(&[Server(server)]);
    succeed(Command::new("cp").arg("-a").arg(cluster.layout.disk(server)).arg(&copy));
    cluster.revive();
    |disk| {
        fs::remove_dir_all(disk).unwrap();
        fs::rename(copy, disk).unwrap();
    }
}

/// The file of the log that was written last, and the length of what is in it.
fn end_of_log(disk: &Path) -> (File, u64) {
    let files = fs::read_dir(disk.join("log")).unwrap().map(|file| file.unwrap().path());
    let newest: PathBuf =
        files.filter(|path| path.extension().is_some_and(|it| it == "raftlog")).max().unwrap();
    let written = fs::read(&newest).unwrap().iter().rposition(|&byte| byte != 0).unwrap();
    (File::options().write(true).open(newest).unwrap(), written as u64 + 1)
}

/// Harms the disk of server 1. Then the others lose theirs altogether, so the trees can only have come from what
/// server 1 recovered. Nobody can know that it has everything, so that takes an override.
fn survives<Harm: FnOnce(&Path)>(prepare: impl FnOnce(&TestCluster) -> Harm) {
    let cluster = TestCluster::up_with_short_logs("--mounts 2 --shards 2");
    let first = save(&cluster, "first", 1500);
    let harm = prepare(&cluster);
    let second = save(&cluster, "second", 1500);
    eventually("server 1 has a checkpoint", || cluster.layout.disk(1).join("checkpoints/0").exists());

    cluster.kill(&[Server(1), Mount(0)]);
    harm(&cluster.layout.disk(1));
    cluster.revive();
    succeed(&mut cluster.command("fsck"));

    cluster.kill(&cluster.servers());
    for other in [0, 2] {
        fs::remove_dir_all(cluster.layout.disk(other)).unwrap();
    }
    let complaint = fail(&mut cluster.up_command());
    assert!(complaint.contains("most copies of this shard are blank or damaged"), "{complaint}");
    succeed(&mut cluster.command("override --accept-data-loss"));
    cluster.revive();
    first.check_in(&cluster.mount(1));
    second.check_in(&cluster.mount(1));
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_server_recovers_from_an_empty_disk() {
    survives(|_| |disk: &Path| drop(bash(disk, "rm -r ./*")));
}

#[test]
fn a_server_recovers_from_an_old_copy_of_its_disk() {
    survives(|cluster| copy_disk(cluster, 1));
}

#[test]
fn a_server_recovers_from_a_torn_log() {
    survives(|_| {
        |disk: &Path| {
            let (log, length) = end_of_log(disk);
            log.set_len(length - length / 5).unwrap();
        }
    });
}

#[test]
fn a_server_recovers_from_a_log_damaged_in_the_middle() {
    survives(|_| {
        |disk: &Path| {
            let (log, length) = end_of_log(disk);
            log.write_all_at(&[0x55; 512], length / 2).unwrap();
        }
    });
}

/// Builds of format 7 could set whole logs aside, and begin empty ones.
#[test]
fn the_guides_step_gets_back_logs_that_were_set_aside() {
    let guide = include_str!("../../../../docs/RECOVERY.md");
    let section = guide.lines().skip_while(|line| *line != "### A log that was set aside");
    let commands = section.skip_while(|line| !line.starts_with("    ")).take_while(|line| !line.is_empty());
    let step = Vec::from_iter(commands).join("\n");

    let cluster = TestCluster::up("--mounts 2");
    let tree = save(&cluster, "tree", 200);
    let on_each_disk = |script: &str| [0, 1, 2].map(|server| bash(&cluster.layout.disk(server), script));
    cluster.kill(&[Mount(0), Mount(1), Server(0), Server(1), Server(2)]);
    on_each_disk("mv log log.damaged");
    fail(&mut cluster.up_command());
    assert_eq!(cluster.status()["available"], false);

    cluster.kill(&cluster.servers());
    let newer = on_each_disk("cat log/* | cksum");
    on_each_disk(&step);
    cluster.revive();
    tree.check_in(&cluster.mount(1));
    assert_eq!(on_each_disk("test -d log.damaged; cat log.newer.*/* | cksum"), newer);
}

#[test]
fn a_server_recovers_from_a_damaged_checkpoint() {
    survives(|_| {
        |disk: &Path| {
            let path = disk.join("checkpoints/0");
            let mut bytes = fs::read(&path).unwrap();
            let middle = bytes.len() / 2;
            bytes[middle] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    });
}

/// Servers 1 and 2 are a majority, and neither has the tree. Plain Raft would elect one of them.
#[test]
fn a_majority_that_has_forgotten_a_tree_waits_for_the_server_that_has_it() {
    let cluster = TestCluster::up("--mounts 2");
    let put_back = copy_disk(&cluster, 1);
    cluster.kill(&[Server(2)]);
    let tree = save(&cluster, "tree", 500);

    cluster.pause(&[Server(0)]);
    cluster.kill(&[Server(1), Mount(0)]);
    put_back(&cluster.layout.disk(1));
    let mut listing = Command::new("ls").arg(cluster.mount(1)).stdout(Stdio::piped()).spawn().unwrap();
    let complaint = fail(&mut cluster.up_command());
    assert!(complaint.contains("server-0 is paused"), "{complaint}");
    let status = fail(&mut cluster.command("status"));
    assert!(status.contains("UNAVAILABLE") && status.contains("must hear from server 0"), "{status}");
    assert_eq!(listing.try_wait().unwrap(), None, "a listing was answered");

    cluster.resume(&[Server(0)]);
    assert_eq!(listing.wait_with_output().unwrap().stdout, b"tree\n");
    tree.check_in(&cluster.mount(1));
    cluster.revive();
    succeed(&mut cluster.command("fsck"));
}

/// Backs up servers 0 and 1 while server 2 has no vote, and saves the file `saved` once it has one again. Then pauses
/// server 2, and starts the others from their backups. Returns the file's inode number.
fn restore_both_former_voters(cluster: &TestCluster) -> u64 {
    let (root, pair) = (cluster.layout.root(), [Server(0), Server(1)]);
    let has_lost_its_vote = || {
        let problems = cluster.status()["problems"].as_array().unwrap().clone();
        problems.iter().any(|problem| problem["what"].as_str().unwrap().contains("server 2 has no vote"))
    };
    cluster.pause(&[Server(2)]);
    eventually("server 2 has lost its vote", has_lost_its_vote);
    bash(root, "mkdir mnt0/d; sync -f mnt0");
    cluster.pause(&pair);
    cluster.snapshot("server-0", "backup-0");
    cluster.snapshot("server-1", "backup-1");
    cluster.resume(&cluster.servers());
    eventually("server 2 has rejoined", || cluster.status()["healthy"] == true);

    bash(root, "echo kept > mnt0/d/saved; sync -f mnt0");
    let ino = fs::metadata(root.join("mnt0/d/saved")).unwrap().ino();
    eventually("server 2 has applied it", || cluster.status()["shards"][0]["replicas"][2]["lag"] == 0);
    cluster.pause(&[Server(2)]);
    cluster.kill(&[Server(0), Server(1), Mount(0)]);
    bash(root, "rm -r server-0 server-1; mv backup-0 server-0; mv backup-1 server-1");
    let complaint = fail(&mut cluster.up_command());
    assert!(complaint.contains("server-2 is paused"), "{complaint}");
    ino
}

#[test]
fn two_voters_that_are_both_restored_wait_for_the_third_server() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let ino = restore_both_former_voters(&cluster);
    let mut job = Command::new("sh");
    job.args(["-ec", "touch mnt1/d/other; sync -f mnt1; cat mnt1/d/saved"]);
    let mut job = job.current_dir(cluster.layout.root()).stdout(Stdio::piped()).spawn().unwrap();
    sleep(Duration::from_secs(10));
    let status = fail(&mut cluster.command("status"));
    assert!(status.contains("UNAVAILABLE") && status.contains("must hear from server 2"), "{status}");
    assert_eq!(job.try_wait().unwrap(), None, "a call was answered");

    cluster.resume(&[Server(2)]);
    assert_eq!(job.wait_with_output().unwrap().stdout, b"kept\n");
    let number_of = |name| fs::metadata(cluster.mount(1).join("d").join(name)).unwrap().ino();
    assert!(number_of("saved") == ino && number_of("other") != ino);
    cluster.revive();
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_disk_that_an_override_passed_over_is_to_be_kept_and_its_numbers_are_not_reused() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let ino = restore_both_former_voters(&cluster);
    succeed(&mut cluster.command("override --stopped 2 --accept-data-loss"));
    let numbers = bash(cluster.layout.root(), "touch mnt1/d/{1..100}; sync -f mnt1; stat -c %i mnt1/d/*");
    assert!(numbers.lines().all(|number| number.parse::<u64>().unwrap() > ino), "{numbers}");

    cluster.resume(&[Server(2)]);
    eventually("server 2 notices", || cluster.status()["shards"][0]["replicas"][2]["waiting"] == "diverged");
    let status = fail(&mut cluster.command("status"));
    assert!(status.contains("Keep its disk"), "{status}");
    assert!(!["blank", "empty", "aside"].iter().any(|word| status.contains(word)), "{status}");
}

/// Backs up every disk, and then each mount saves a file. Returns the files' numbers.
fn save_after_a_backup(cluster: &TestCluster) -> String {
    let root = cluster.layout.root();
    bash(root, "mkdir mnt0/a mnt0/b; echo early > mnt0/a/early; sync -f mnt0");
    cluster.pause(&cluster.servers());
    for dir in cluster.servers().iter().map(ToString::to_string).chain(["store".into()]) {
        cluster.snapshot(&dir, &format!("backup/{dir}"));
    }
    cluster.resume(&cluster.servers());
    bash(root, "echo 0 > mnt0/a/saved; sync -f mnt0; echo 1 > mnt1/b/saved; sync -f mnt1");
    bash(root, "stat -c %i mnt0/a/saved mnt1/b/saved")
}

fn store_of(cluster: &TestCluster) -> Store {
    Store::open(&cluster.description()).unwrap()
}

/// Waits until the marks of `server` have all that is saved, as its second write from now does. `prod` makes the log grow.
fn await_marks(cluster: &TestCluster, server: u32, prod: impl Fn()) {
    let store = store_of(cluster);
    let newest = || {
        let names = store.marks(ServerId(u32::MAX)).unwrap().into_iter().map(|(name, _)| name);
        names.filter(|name| name.server().0 == server).max()
    };
    for _ in 0..3 {
        let before = newest();
        prod();
        eventually("the server has written its marks", || newest() != before);
    }
}

fn assert_mounts_report_the_loss(cluster: &TestCluster, old_numbers: &str) {
    for mount in [0, 1].map(|k| cluster.mount(k)) {
        eventually("the mount has a loss", || !loss(&mount).output().unwrap().status.success());
        assert!(syncfs(&mount).is_err());
        assert!(accept_loss(&mount).contains("has gone back in time"));
    }
    assert!(succeed(&mut cluster.command("status")).contains("Shard 0 has gone back in time"));
    assert_eq!(list(&cluster.mount(0).join("a")), ["early"]);
    assert!(list(&cluster.mount(1).join("b")).is_empty());
    let script = "touch mnt0/a/{1..2500} mnt1/b/{1..2500}; sync -f mnt0 mnt1; stat -c %i mnt0/a/* mnt1/b/*";
    let numbers = bash(cluster.layout.root(), script);
    assert!(numbers.lines().all(|new| old_numbers.lines().all(|old| old != new)));
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn disks_that_are_all_restored_wait_for_an_override_and_then_the_mounts_report_their_loss() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let (root, numbers) = (cluster.layout.root(), save_after_a_backup(&cluster));
    await_marks(&cluster, 0, || drop(bash(root, "touch mnt0/a/saved; sync -f mnt0")));
    cluster.kill(&cluster.servers());
    bash(root, "rm -r server-?; mv backup/server-? .");
    let complaint = fail(&mut cluster.up_command());
    assert!(complaint.contains("was saved, but no voter holds it"), "{complaint}");
    succeed(&mut cluster.command("override --accept-data-loss"));
    cluster.revive();
    assert_mounts_report_the_loss(&cluster, &numbers);
}

/// The store is as it would be if the backup were under a second old.
#[test]
fn a_loss_that_only_mounts_know_of_stops_no_shard_and_repeats_no_number() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let numbers = save_after_a_backup(&cluster);
    cluster.kill(&cluster.servers());
    bash(cluster.layout.root(), "rm -r server-? store; mv backup/* .");
    cluster.revive();
    assert_mounts_report_the_loss(&cluster, &numbers);
}

#[test]
fn one_empty_disk_heals_without_the_store() {
    let cluster = TestCluster::up("--mounts 1");
    let _away = Cover::new(cluster.layout.root().join("store"), "ro");
    cluster.kill(&[Server(1)]);
    fs::remove_dir_all(cluster.layout.disk(1)).unwrap();
    cluster.revive();
    cluster.kill(&[Server(0)]);
    bash(&cluster.mount(0), "mkdir d; sync -f .");
}

#[test]
fn after_a_power_cut_the_shards_serve_although_the_store_is_full() {
    let cluster = TestCluster::empty();
    let store = cluster.layout.root().join("store");
    let _small = Cover::new(store.clone(), "size=16m");
    succeed(cluster.up_command().args(["--mounts", "2"]));
    let tree = save(&cluster, "tree", 50);
    cluster.kill(&cluster.servers());
    fs::write(store.join("filler"), vec![1; 16 << 20]).unwrap_err();
    for turn in 0..2 {
        cluster.revive();
        bash(&cluster.mount(0), &format!("mkdir d{turn}; sync -f ."));
        tree.check_in(&cluster.mount(1));
        cluster.kill(&cluster.servers());
    }
    cluster.revive();
}

#[test]
fn one_backup_that_is_started_twice_beside_a_full_store_repeats_no_number() {
    let cluster = TestCluster::empty();
    let (root, store) = (cluster.layout.root(), cluster.layout.root().join("store"));
    let _small = Cover::new(store.clone(), "size=1m");
    succeed(cluster.up_command().args(["--mounts", "1", "--shards", "1"]));
    bash(root, "mkdir mnt0/d; sync -f mnt0");
    eventually("there are tickets", || store_of(&cluster).tickets().unwrap().end > 8);
    cluster.kill(&cluster.servers());
    cluster.kill(&[Mount(0)]);
    bash(root, "mkdir backup; cp -a server-? backup; find store -name '*#*' -delete");
    fs::write(store.join("filler"), vec![1; 1 << 20]).unwrap_err();
    assert_two_starts_issue_different_numbers(&cluster);
    // A store that has no room for a byte still takes an empty ticket.
    store_of(&cluster).delete_tickets_below(store_of(&cluster).tickets().unwrap().end - 1).unwrap();
    assert_two_starts_issue_different_numbers(&cluster);
}

fn assert_two_starts_issue_different_numbers(cluster: &TestCluster) {
    let root = cluster.layout.root();
    let numbers = [(); 2].map(|()| {
        cluster.revive();
        let number = bash(root, "mkdir mnt0/new; sync -f mnt0; stat -c %i mnt0/new");
        cluster.kill(&cluster.servers());
        cluster.kill(&[Mount(0)]);
        bash(root, "rm -r server-?; cp -a backup/* .");
        number
    });
    assert_ne!(numbers[0], numbers[1]);
}

/// Runs, and has a backup of its servers and store from before this start.
fn cluster_with_a_whole_backup() -> TestCluster {
    let cluster = TestCluster::up("--mounts 2 --servers 1 --shards 1");
    succeed(Command::new(DEPUTY).arg("down").arg(cluster.layout.root()));
    bash(cluster.layout.root(), "mkdir backup; cp -a server-0 store backup");
    cluster.revive();
    cluster
}

fn restore_servers_and_store(cluster: &TestCluster) {
    cluster.kill(&cluster.servers());
    bash(cluster.layout.root(), r#"mv server-0 store "$(mktemp -d -p .)"; cp -a backup/* ."#);
    cluster.revive();
}

/// Or a late upload of the first history would pass for the second's pack.
#[test]
fn no_pack_gets_a_name_again_after_servers_and_store_are_restored_together() {
    let cluster = cluster_with_a_whole_backup();
    let names = [(); 2].map(|()| {
        let save = "head -c 300000 /dev/urandom >mnt0/file; sync -f mnt0";
        bash(cluster.layout.root(), save);
        succeed(Command::new(DEPUTY).arg("down").arg(cluster.layout.root()));
        let names = bash(cluster.layout.root(), "ls store/*/0 | grep -Eo '^[1-9][0-9]*-[0-9]+' | uniq");
        restore_servers_and_store(&cluster);
        names
    });
    assert!(names.iter().all(|it| !it.is_empty()));
    assert!(names[0].lines().all(|name| names[1].lines().all(|it| it != name)), "{names:?}");
}

#[test]
fn a_mount_whose_session_id_another_has_got_after_a_restore_fails_and_leaves_that_one_alone() {
    let cluster = cluster_with_a_whole_backup();
    bash(&cluster.mount(0), "mkdir lost; sync -f .");
    cluster.pause(&[Mount(0)]);
    restore_servers_and_store(&cluster);
    bash(&cluster.mount(1), "mkdir new; sync -f .");
    cluster.resume(&[Mount(0)]);
    let said = || String::from_utf8(loss(&cluster.mount(0)).output().unwrap().stdout).unwrap();
    eventually("it knows", || said().contains("restored from a backup"));
    assert!(fs::read_dir(cluster.mount(0)).and_then(|it| it.collect::<Result<Vec<_>, _>>()).is_err());
    bash(&cluster.mount(1), "mkdir newer; sync -f .");
    assert_eq!(list(&cluster.mount(1)), ["new", "newer"]);
}

#[test]
fn a_cold_start_waits_while_the_store_can_only_be_read() {
    let cluster = TestCluster::empty();
    let root = cluster.layout.root();
    let _own = Cover::new(root.join("store"), "size=1m");
    succeed(cluster.up_command().args(["--mounts", "1", "--shards", "1"]));
    bash(root, "mkdir mnt0/d; sync -f mnt0");
    cluster.kill(&cluster.servers());
    cluster.kill(&[Mount(0)]);
    bash(root, "mount -o remount,ro store");
    let complaint = fail(&mut cluster.up_command());
    assert!(complaint.contains("must record that in the object store"), "{complaint}");
    bash(root, "mount -o remount,rw store");
    cluster.revive();
    bash(root, "mkdir mnt0/d/new; sync -f mnt0");
}

/// Whatever room a deletion makes, another user of the store has taken by the next start.
#[test]
#[should_panic(expected = "known issue: a store that takes not even an empty object")]
fn a_cold_start_serves_beside_a_store_that_takes_no_object_once_the_tickets_are_spent() {
    let cluster = TestCluster::empty();
    let root = cluster.layout.root();
    let _small = Cover::new(root.join("store"), "nr_inodes=200");
    succeed(cluster.up_command().args(["--mounts", "0", "--shards", "1"]));
    eventually("there are tickets", || store_of(&cluster).tickets().unwrap().end > 8);
    cluster.kill(&cluster.servers());
    store_of(&cluster).delete_tickets_below(store_of(&cluster).tickets().unwrap().end - 1).unwrap();
    bash(root, "find store -name '*#*' -delete; ! touch store/filler{1..200} 2>/dev/null");
    let output = cluster.up_command().output().unwrap();
    let waits = String::from_utf8_lossy(&output.stderr).contains("must record that in the object store");
    assert!(!waits, "known issue: a store that takes not even an empty object");
}

#[test]
fn a_cluster_that_lost_every_disk_is_not_formed_anew() {
    let cluster = TestCluster::up("--mounts 0");
    cluster.kill(&cluster.servers());
    bash(cluster.layout.root(), "rm -r server-*");
    let complaint = fail(&mut cluster.up_command());
    assert!(complaint.contains("its disk is blank"), "{complaint}");
}

#[test]
fn the_operator_can_go_on_without_a_server_that_is_gone() {
    let cluster = TestCluster::up("--mounts 2");
    let tree = save(&cluster, "tree", 200);
    cluster.pause(&[Server(0)]);
    cluster.kill(&[Server(1), Server(2), Mount(0)]);
    fail(&mut cluster.up_command());

    assert!(fail(&mut cluster.command("override --stopped 0")).contains("nothing was done"));
    assert!(fail(&mut cluster.command("override --accept-data-loss")).contains("add --stopped 0"));
    assert_eq!(cluster.status()["available"], false);
    succeed(&mut cluster.command("override --stopped 0 --accept-data-loss"));
    tree.check_in(&cluster.mount(1));
}

#[test]
fn calls_wait_once_the_store_lease_has_lapsed_and_go_on_with_nobody_evicted() {
    let cluster = TestCluster::up("--mounts 2 --shards 1 --store-lease 5s");
    let root = cluster.layout.root();
    bash(root, "mkdir mnt0/d; touch mnt0/d/saved; sync -f mnt0; mv store away; touch mnt0/d/later");
    eventually("the lease has lapsed", || {
        let status = cluster.status();
        status["available"] == false && status["problems"].to_string().contains("must read the object store")
    });
    let mut job = Command::new("sh");
    job.args(["-ec", "touch mnt1/d/other; sync -f mnt1"]);
    let mut job = job.current_dir(root).spawn().unwrap();
    sleep(Duration::from_secs(6));
    assert_eq!(job.try_wait().unwrap(), None, "a change was confirmed, or failed");

    bash(root, "mv -T away store");
    assert!(job.wait().unwrap().success());
    syncfs(&cluster.mount(0)).unwrap();
    assert_eq!(list(&cluster.mount(0).join("d")), ["later", "other", "saved"]);
}

/// Detaches these file systems when dropped.
struct Mounted(Vec<PathBuf>);

impl Drop for Mounted {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").args(&self.0).status();
    }
}

/// The disk is a sparse image on a file system that fills up. So it takes writes, and fails only to sync them.
#[test]
fn a_server_whose_sync_fails_stops_and_the_others_go_on() {
    let cluster = TestCluster::up("--mounts 2");
    let (root, backing) = (cluster.layout.root(), cluster.layout.root().join("backing"));
    cluster.kill(&[Server(0)]);
    let _mounted = Mounted(vec![cluster.layout.disk(0), backing.clone()]);
    bash(root, "mkdir backing; mount -t tmpfs -o size=48m none backing; truncate -s 512m backing/image");
    bash(root, "mkfs.ext4 -q backing/image; mount -o loop backing/image server-0");
    cluster.revive();
    let first = save(&cluster, "first", 200);

    fs::write(backing.join("filler"), vec![1; 48 << 20]).unwrap_err();
    let second = save(&cluster, "second", 2000);
    let server = cluster.layout.process(Server(0));
    eventually("server 0 has stopped", || server.condition().unwrap() == Condition::Dead);
    assert!(cluster.log(Server(0)).contains("stopping, because the disk has failed"));
    first.check_in(&cluster.mount(1));
    second.check_in(&cluster.mount(1));
}

/// Each shard has a server of its own, and only one goes back.
#[test]
fn a_name_can_be_removed_after_an_override_has_given_up_its_inode() {
    let cluster = TestCluster::up("--servers 2 --replicas 1 --shards 2 --mounts 2");
    let (root, [lost, kept]) = (cluster.layout.root(), directories_on_two_shards(&cluster));
    bash(root, &format!("touch mnt1/{lost}/early; sync -f mnt0 mnt1"));
    let shard = deputy_proto::Ino(inode(&cluster.mount(1).join(&lost).join("early"))).origin().0;
    let server = cluster.led_status()["shards"][usize::from(shard)]["leader"].as_u64().unwrap() as u32;
    let put_back = copy_disk(&cluster, server);
    bash(
        &cluster.mount(1),
        &format!(
            "cd {lost}; touch file; mkdir dir; ln -s file link; mv file dir link ../{kept}; ln ../{kept}/{{file,twin}}; sync -f ."
        ),
    );
    await_marks(&cluster, server, || {
        drop(bash(&cluster.mount(1), &format!("touch {lost}/early; sync -f .")))
    });
    cluster.kill(&[Server(server), Mount(0), Mount(1)]);
    put_back(&cluster.layout.disk(server));
    assert!(fail(&mut cluster.up_command()).contains("was saved, but no voter holds it"));
    let report = succeed(&mut cluster.command("override --accept-data-loss"));
    assert!(
        report.contains(&format!("Repaired: /{kept}/twin")) && report.contains("which does not exist"),
        "{report}"
    );
    cluster.revive();
    bash(&cluster.mount(0), &format!("ls -lR {kept}; rm -r {kept}; sync -f ."));
    assert!(!list(&cluster.mount(1)).contains(&kept));
    succeed(&mut cluster.command("fsck"));
}

/// The override can't repair, since the other shard is down. The file then has its old name and its new one, and one link.
#[test]
fn no_name_that_an_override_has_left_can_be_removed_before_the_repair() {
    let cluster = TestCluster::up("--servers 2 --replicas 1 --shards 2 --mounts 2 --store-lease 10s");
    let (root, [old, new]) = (cluster.layout.root(), directories_on_two_shards(&cluster));
    bash(
        root,
        &format!(
            "echo precious >mnt1/{new}/file; mv mnt1/{new}/file mnt1/{old}; touch mnt1/{old}/early; sync -f mnt0 mnt1"
        ),
    );
    let shard = deputy_proto::Ino(inode(&cluster.mount(1).join(&old).join("early"))).origin().0;
    let server = cluster.led_status()["shards"][usize::from(shard)]["leader"].as_u64().unwrap() as u32;
    let put_back = copy_disk(&cluster, server);
    bash(&cluster.mount(1), &format!("mv {old}/file {new}; sync -f ."));
    await_marks(&cluster, server, || drop(bash(&cluster.mount(1), &format!("touch {old}/early; sync -f ."))));
    cluster.kill(&[Server(server), Mount(1)]);
    put_back(&cluster.layout.disk(server));
    assert!(fail(&mut cluster.up_command()).contains("was saved, but no voter holds it"));
    let other = 1 - server;
    cluster.kill(&[Server(other)]);
    let said = succeed(
        &mut cluster.command(&format!("override --shard {shard} --stopped {other} --accept-data-loss")),
    );
    assert!(said.contains("run `deputy fsck --repair`"), "{said}");

    let awaits_repair =
        |status: &serde_json::Value| status["problems"].to_string().contains("is not repaired yet");
    eventually("the shard has logged its setback", || awaits_repair(&cluster.status()));

    // That outlasts a restart.
    cluster.kill(&[Server(server)]);
    succeed(cluster.up_command().arg("--no-wait"));
    eventually("only the repair is lacking", || {
        let status = cluster.status();
        assert!(!awaits_repair(&status) || status["available"] == false);
        awaits_repair(&status) && !status["problems"].to_string().contains("no leader")
    });
    let script =
        format!("until {DEPUTY} loss mnt0 --accept && rm mnt0/{old}/file; do sleep 0.1; done; sync -f mnt0");
    let mut removal = Command::new("sh").args(["-c", &script]).current_dir(root).spawn().unwrap();
    sleep(Duration::from_secs(3));
    assert_eq!(removal.try_wait().unwrap(), None);
    assert!(fail(&mut cluster.command("fsck --quick")).contains("Run with --repair"));

    assert!(succeed(&mut cluster.command("fsck --repair")).contains("Repaired: "));
    assert!(removal.wait().unwrap().success());
    assert_eq!(bash(root, &format!("stat -c %h mnt0/{new}/file; cat mnt0/{new}/file")), "1\nprecious\n");
    succeed(&mut cluster.command("fsck"));
}

/// `inner` is moved out of `outer`, and that into it. They are on different shards, and one of those forgets both moves.
#[test]
fn an_override_that_gives_up_half_of_two_moves_leaves_no_cycle_of_parents() {
    let cluster = TestCluster::up("--servers 2 --replicas 1 --shards 2 --mounts 2");
    let (mount, mut dirs) = (cluster.mount(1), directories_on_two_shards(&cluster));
    dirs.iter().for_each(|dir| drop(bash(&mount, &format!("touch {dir}/early"))));
    dirs.sort_by_key(|dir| deputy_proto::Ino(inode(&mount.join(dir).join("early"))).origin());
    let [outer, inner] = dirs;
    bash(&mount, &format!("mkdir {inner}/twice; mv {inner} {outer}; sync -f . ../mnt0"));
    let server = cluster.led_status()["shards"][1]["leader"].as_u64().unwrap() as u32;
    let put_back = copy_disk(&cluster, server);
    bash(&mount, &format!("mv {outer}/{inner} inner; mv inner/twice .; mv {outer} inner; sync -f ."));
    await_marks(&cluster, server, || drop(bash(&mount, "touch inner/early; sync -f .")));
    cluster.kill(&[Server(server), Mount(0), Mount(1)]);
    put_back(&cluster.layout.disk(server));
    fail(&mut cluster.up_command());
    let said = succeed(&mut cluster.command("override --accept-data-loss"));
    cluster.revive();

    bash(&mount, "mkdir new; mv new inner; mv inner renamed; sync -f .");
    assert_eq!(list(&cluster.mount(0).join("renamed")), ["early", "new", "twice"]);
    assert!(!list(&cluster.mount(0)).contains(&"twice".into()));
    assert!(said.contains("Repaired: /inner") && said.contains(": /twice"), "{said}");
}

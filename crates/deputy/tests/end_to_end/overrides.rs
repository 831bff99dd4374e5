//! Server 2 is stopped, the others are restored from a backup, and the operator overrides. What is saved afterwards stays.

use std::collections::BTreeSet;
use std::fs;
use std::thread::sleep;
use std::time::Duration;

use deputy_admin::{Admin, Call, ServerStatus};
use deputy_cluster::Cluster;
use deputy_local::Node::{Mount, Server};
use deputy_proto::ServerId;

use crate::backups::{await_new_stamps, server};
use crate::harness::{PATIENCE, TestCluster, accept_loss, bash, eventually, list, loss, succeed, syncfs};
use crate::shared_packs::shared_bytes;

pub(crate) fn start(cluster: &TestCluster, servers: &[u32]) {
    servers.iter().for_each(|&id| cluster.start_server(id, "--checkpoint-bytes 20000"));
}

pub(crate) fn await_status(cluster: &TestCluster, words: &str) {
    let status = || cluster.command("status").output().unwrap().stdout;
    eventually(words, || String::from_utf8_lossy(&status()).contains(words));
}

fn back_up(cluster: &TestCluster) {
    cluster.back_up(&[Server(0), Server(1)]);
}

/// Returns when mount 0 saves again, whatever it has lost.
fn restore_and_override(cluster: &TestCluster, stopped: &str) {
    cluster.kill(&[Server(0), Server(1)]);
    bash(cluster.layout.root(), "rm -r server-0 server-1; cp -a backup/* .");
    start(cluster, &[0, 1]);
    await_status(cluster, "must hear from server");
    override_until_it_serves(cluster, &format!("--stopped {stopped}"));
    eventually("the mount saves again", || {
        loss(&cluster.mount(0)).arg("--accept").output().unwrap();
        bash(&cluster.mount(0), "touch . */. && sync -f . && echo saved || true").contains("saved")
    });
}

/// As [`TestCluster::admit`], with a short log on the newcomer.
pub(crate) fn admit(cluster: &TestCluster, command: &str, id: u32) {
    let admission = cluster.announce(command, id);
    start(cluster, &[id]);
    admission.finish();
}

/// Each file in `d` has 100,000 bytes, and begins with its name. Returns their inode numbers.
fn save(cluster: &TestCluster, mount: u32, prefix: &str) -> BTreeSet<String> {
    let script = format!(
        "mkdir -p d; cd d; for f in {prefix}{{1..3}}; do (echo $f; head -c 100000 /dev/urandom) > $f; done
         sync -f .; stat -c %i {prefix}*"
    );
    bash(&cluster.mount(mount), &script).lines().map(String::from).collect()
}

#[test]
fn two_overrides_from_one_backup_repeat_no_number_and_no_mount_reads_an_earlier_pack() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let mut numbers = save(&cluster, 0, "early");
    cluster.kill(&[Server(2)]);
    back_up(&cluster);
    for prefix in ["given-up", "first", "second"] {
        if prefix != "given-up" {
            restore_and_override(&cluster, "2");
            eventually("mount 1 is back", || {
                list(&cluster.mount(1).join("d")) == ["early1", "early2", "early3"]
            });
        }
        assert!(save(&cluster, 0, prefix).into_iter().all(|number| numbers.insert(number)), "{prefix}");
        bash(cluster.layout.root(), "diff -r mnt0/d mnt1/d");
    }
    succeed(&mut cluster.command("fsck"));
}

/// Its membership has the higher version, and the new history is longer than its own and trimmed.
#[test]
fn a_server_that_was_passed_over_keeps_its_disk_and_can_be_replaced() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    save(&cluster, 0, "early");
    back_up(&cluster);
    for _ in 0..2 {
        cluster.kill(&[Server(2)]);
        await_status(&cluster, "server 2 has no vote");
        cluster.revive();
        eventually("it has its vote again", || cluster.status()["healthy"] == true);
    }
    save(&cluster, 0, "given-up");
    cluster.await_replication();
    eventually("server 2 has applied it", || cluster.status()["shards"][0]["replicas"][2]["lag"] == 0);
    let end_of_its_log = || {
        let mut admin = Admin::new(&cluster.description()).unwrap().with_timeout(PATIENCE);
        admin.call::<ServerStatus>(ServerId(2), &Call::Status).unwrap().shards[0].replica.last()
    };
    let given_up = end_of_its_log();
    cluster.kill(&[Server(2)]);
    restore_and_override(&cluster, "2");
    bash(&cluster.mount(0), "for n in {1..400}; do head -c 5000 /dev/urandom > d/new$n; sync -f .; done");
    eventually("there is a checkpoint", || cluster.layout.disk(0).join("checkpoints/0").exists());
    sleep(Duration::from_secs(6));

    start(&cluster, &[2]);
    await_status(&cluster, "gone on without");
    sleep(Duration::from_secs(3));
    let kept = end_of_its_log();
    assert!(kept.term == given_up.term && kept >= given_up, "{kept:?} {given_up:?}");
    cluster.kill(&[Server(2)]);
    admit(&cluster, "replace-server 2", 3);
    assert_eq!(list(&cluster.mount(1).join("d")).len(), 403);
}

/// In their history, some shard has left both of the restored servers.
#[test]
fn servers_that_were_passed_over_have_no_shard_erased_when_they_return() {
    let cluster = TestCluster::up("--mounts 2 --shards 8 --store-lease 10s");
    bash(
        cluster.layout.root(),
        "mkdir mnt1/d{1..40}; sync -f mnt1; for d in mnt0/*; do touch $d/early; done; sync -f mnt0",
    );
    back_up(&cluster);
    (3..5).for_each(|id| admit(&cluster, "add-server", id));
    cluster.kill(&[2, 3, 4].map(Server));
    restore_and_override(&cluster, "2,3,4");
    bash(&cluster.mount(0), "for d in *; do touch $d/after; done; sync -f .");
    start(&cluster, &[2, 3, 4]);
    sleep(Duration::from_secs(12));
    assert_eq!(cluster.led_status()["available"], true);
    assert!((1..=40).all(|n| list(&cluster.mount(1).join(format!("d{n}"))) == ["after", "early"]));
}

/// The backup has every change that a program made. It knows neither that the pack has holes, nor its new name.
#[test]
fn no_file_points_into_the_holes_of_a_shared_pack_whose_compaction_an_override_gave_up() {
    let cluster = TestCluster::up("--mounts 2 --shards 1 --no-start");
    let hasty = Cluster { shared_pack_grace: Duration::from_secs(6), ..cluster.description() };
    hasty.save(&cluster.layout.cluster_file()).unwrap();
    cluster.revive();
    let (root, source) = (cluster.layout.root(), cluster.scratch().join("tree"));
    fs::create_dir(&source).unwrap();
    bash(&source, "for n in {0..7}; do head -c 100000 /dev/urandom > $n; done");
    let job = |name| bash(root, &format!("cp -r {} mnt0/{name}; sync -f mnt0; sleep 1", source.display()));
    job("a");
    job("b");
    eventually("the tree is shared", || shared_bytes(&cluster) >= 800_000);
    job("c");
    bash(&cluster.mount(0), "rm -r a b c/[1-7]; sync -f .");
    back_up(&cluster);
    assert!(shared_bytes(&cluster) >= 800_000);
    eventually("the pack is compacted", || shared_bytes(&cluster) < 400_000);
    cluster.kill(&[Server(2)]);
    restore_and_override(&cluster, "2");
    succeed(&mut cluster.command("release-packs"));

    sleep(Duration::from_secs(3));
    job("new");
    succeed(&mut cluster.command("fsck"));
    job("newer");
    // Long enough for the collector to delete what it takes for garbage.
    sleep(3 * hasty.shared_pack_grace);
    let compare = "cmp 0 $MOUNT/c/0; diff -r . $MOUNT/new; diff -r . $MOUNT/newer";
    bash(&source, &format!("MOUNT={}; {compare}", cluster.mount(1).display()));
    succeed(&mut cluster.command("fsck"));
}

/// No disk is restored here.
#[test]
fn a_voter_and_a_server_without_a_vote_go_on_when_the_other_voter_is_gone() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    save(&cluster, 0, "early");
    cluster.kill(&[Server(2)]);
    await_status(&cluster, "server 2 has no vote");
    sleep(Duration::from_secs(1));
    cluster.kill(&[Server(1)]);
    start(&cluster, &[2]);
    await_status(&cluster, "must hear from server 1");
    succeed(&mut cluster.command("override --stopped 1 --accept-data-loss"));
    admit(&cluster, "replace-server 1", 3);
    save(&cluster, 0, "after");
    assert_eq!(list(&cluster.mount(1).join("d")).len(), 6);
}

pub(crate) fn override_until_it_serves(cluster: &TestCluster, options: &str) {
    eventually("every shard serves", || {
        _ = cluster.command(&format!("override {options} --accept-data-loss")).output();
        cluster.status()["available"] == true
    });
}

#[test]
fn the_packs_of_files_that_were_given_up_stay_until_they_are_released() {
    let cluster = TestCluster::up_uploading_all("--mounts 1 --shards 1");
    let is_stored =
        |words| !bash(cluster.layout.root(), &format!("grep -rls {words} store || true")).is_empty();
    bash(&cluster.mount(0), "mkdir d; echo in-both >old; sync -f .");
    cluster.kill(&[Server(2)]);
    back_up(&cluster);
    bash(&cluster.mount(0), "echo given-up >lost; sync -f .");
    restore_and_override(&cluster, "2");
    cluster.kill(&[Mount(0)]);
    // Its disk is from before the backup, so it catches up.
    cluster.revive();
    loss(&cluster.mount(0)).arg("--accept").output().unwrap();
    bash(&cluster.mount(0), "rm old; echo short-lived >new; sync -f .; rm new; sync -f .");
    eventually("the collector has been at work", || !is_stored("short-lived"));
    assert!(is_stored("given-up") && is_stored("in-both"));
    await_status(&cluster, "keeps old packs");
    succeed(&mut cluster.command("release-packs"));
    eventually("they are collected", || !is_stored("in-both"));
}

#[test]
fn a_mount_whose_session_had_ended_hears_that_its_saved_work_was_given_up() {
    let cluster = TestCluster::up("--mounts 1 --shards 1");
    cluster.kill(&[Server(2)]);
    back_up(&cluster);
    save(&cluster, 0, "given-up");
    succeed(&mut cluster.command("evict --label mount-0"));
    eventually("the mount knows", || cluster.log(Mount(0)).contains("evicted"));
    cluster.kill(&[Server(0), Server(1)]);
    bash(cluster.layout.root(), "rm -r server-0 server-1; cp -a backup/* .");
    start(&cluster, &[0, 1]);
    override_until_it_serves(&cluster, "--stopped 2");
    eventually("the mount has a loss", || cluster.metric(Mount(0), "deputy_mount_lost_records") > 0.0);
}

#[test]
fn a_server_that_returns_with_a_roster_that_was_given_up_shuts_nobody_out() {
    let cluster = TestCluster::up("--mounts 0 --shards 1 --store-lease 10s");
    let root = cluster.layout.root();
    back_up(&cluster);
    bash(root, "cp cluster.toml backup");
    admit(&cluster, "replace-server 1", 3);
    cluster.kill(&cluster.servers());
    bash(root, "rm -r server-0 server-1; mv cluster.toml later.toml; cp -a backup/* .");
    start(&cluster, &[0, 1]);
    override_until_it_serves(&cluster, "--stopped 2,3");

    cluster.start(Server(3), server(&cluster, 3, "later.toml", "server-"));
    let servers =
        || Vec::from_iter(Admin::new(&cluster.description()).unwrap().cluster_status().servers.into_keys());
    // It brings its roster after each refusal.
    eventually("it has called many times", || {
        assert_eq!(servers(), [0, 1, 2].map(ServerId));
        cluster.metric(Server(0), "deputy_server_refusals_total") > 10.0
    });
}

#[test]
fn the_backup_of_a_server_that_has_been_replaced_can_be_gone_on_with() {
    let cluster = TestCluster::up("--mounts 1 --shards 1");
    let root = cluster.layout.root();
    save(&cluster, 0, "early");
    cluster.await_replication();
    eventually("server 0 has applied it", || cluster.status()["shards"][0]["replicas"][0]["lag"] == 0);
    back_up(&cluster);
    bash(root, "cp cluster.toml backup");
    admit(&cluster, "replace-server 0", 3);
    cluster.kill(&cluster.servers());
    // The roster outlives the shard, as it would on a server that holds other shards.
    bash(root, "rm -r server-0 server-[123]/{log,checkpoints}; cp -a backup/{server-0,cluster.toml} .");
    start(&cluster, &[0, 1, 2]);
    override_until_it_serves(&cluster, "--from 0 --stopped 3");
    assert_eq!(list(&cluster.mount(0).join("d")), ["early1", "early2", "early3"]);
}

#[test]
fn a_second_override_that_goes_further_back_is_another_loss() {
    let cluster = TestCluster::up("--servers 1 --mounts 1 --shards 1");
    let root = cluster.layout.root();
    for backup in ["older", "newer", "newest"] {
        bash(root, &format!("mkdir mnt0/{backup}; sync -f mnt0"));
        cluster.pause_every_thread(Server(0));
        cluster.snapshot("server-0", backup);
        cluster.resume(&[Server(0)]);
    }
    await_new_stamps(&cluster);
    for backup in ["newer", "older"] {
        cluster.kill(&[Server(0)]);
        bash(root, &format!("rm -r server-0; mv {backup} server-0"));
        start(&cluster, &[0]);
        override_until_it_serves(&cluster, "");
        eventually("the mount has a loss", || cluster.metric(Mount(0), "deputy_mount_lost_records") > 0.0);
        accept_loss(&cluster.mount(0));
    }
}

/// The first gives up all of the mount's second session, and the second a part of its first.
#[test]
fn so_is_one_that_gives_up_work_of_an_earlier_session() {
    let cluster = TestCluster::up("--servers 1 --mounts 1 --shards 1");
    let (root, mount) = (cluster.layout.root(), cluster.mount(0));
    for backup in ["older", "newer"] {
        bash(root, &format!("mkdir mnt0/{backup}; sync -f mnt0"));
        cluster.pause_every_thread(Server(0));
        cluster.snapshot("server-0", backup);
        cluster.resume(&[Server(0)]);
    }
    succeed(&mut cluster.command("evict --label mount-0"));
    eventually("the mount has heard", || cluster.log(Mount(0)).contains("evicted"));
    bash(root, "mkdir mnt0/newest; sync -f mnt0");
    await_new_stamps(&cluster);
    let go_back_to = |backup: &str| {
        cluster.kill(&[Server(0)]);
        bash(root, &format!("rm -r server-0; mv {backup} server-0"));
        start(&cluster, &[0]);
        override_until_it_serves(&cluster, "");
    };
    let has_a_loss = || cluster.metric(Mount(0), "deputy_mount_lost_records") > 0.0;
    go_back_to("newer");
    eventually("the mount has a loss", has_a_loss);
    accept_loss(&mount);
    assert_eq!(list(&mount), ["newer", "older"]);
    go_back_to("older");
    eventually("the mount has met the shard", || has_a_loss() || list(&mount) == ["older"]);
    assert!(syncfs(&mount).is_err());
}

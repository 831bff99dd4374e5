//! An override or a restore leaves no seal, revocation, claim, expiry or added shard half undone.

use std::collections::BTreeSet;
use std::fs;
use std::io::Read;
use std::process::{Child, Command, Stdio};

use deputy_admin::{Admin, LeaderCall};
use deputy_cluster::Cluster;
use deputy_local::Node::{self, Mount, Server};
use deputy_proto::{Format, Ino, ShardId};
use rustix::io::Errno;

use crate::backups::await_new_stamps;
use crate::harness::{DEPUTY, TestCluster, bash, eventually, loss, succeed, syncfs};
use crate::overrides::{await_status, override_until_it_serves, start};
use crate::revocation::assert_cannot_mount;

/// Two servers, each with the only replica of one shard. Also returns the server of `shard`.
fn one_shard_each(shard: usize) -> (TestCluster, u32) {
    let cluster = TestCluster::up("--servers 2 --shards 2 --mounts 3 --no-start");
    Cluster { replicas: 1, ..cluster.description() }.save(&cluster.layout.cluster_file()).unwrap();
    bash(cluster.layout.root(), "rm -r server-0 server-1");
    [0, 1].into_iter().for_each(|id| cluster.start_server(id, "--form"));
    cluster.led_status();
    cluster.revive();
    let leaders =
        [0, 1].map(|shard| cluster.led_status()["shards"][shard]["leader"].as_u64().unwrap() as u32);
    assert_ne!(leaders[0], leaders[1]);
    (cluster, leaders[shard])
}

fn shard_of(cluster: &TestCluster, path: &str) -> ShardId {
    let mut admin = Admin::new(&cluster.description()).unwrap();
    let ino = admin.resolve(path.as_ref()).unwrap();
    admin.holders(ino).unwrap().0
}

/// A new directory on that shard, whose name begins with `prefix`. It has the file `first`.
fn dir_on(cluster: &TestCluster, shard: u16, prefix: &str) -> String {
    let make = |number| {
        let path = format!("{prefix}{number}");
        bash(
            cluster.layout.root(),
            &format!("mkdir mnt1/{path}; echo >mnt0/{path}/first; sync -f mnt0 mnt1"),
        );
        path
    };
    (0..200).map(make).find(|path| shard_of(cluster, path) == ShardId(shard)).expect("some go there")
}

/// Leaves that server waiting for an override, with the disk that was backed up.
fn take_back(cluster: &TestCluster, server: u32) {
    // It leaves its last marks as it stops.
    stop(cluster, &[Server(server)]);
    bash(cluster.layout.root(), &format!("rm -r server-{server}; cp -a backup/server-{server} ."));
    start(cluster, &[server]);
}

/// As an operator does whose list of revocations is on another machine.
fn revoke_from_elsewhere(cluster: &TestCluster, name: &str) {
    succeed(&mut cluster.command(&format!("revoke {name} --force")));
    bash(&cluster.description().credentials_dir(), "rm -r revoked");
}

fn stop(cluster: &TestCluster, nodes: &[Node]) {
    cluster.signal(nodes, deputy_local::Signal::TERM, deputy_local::Condition::Dead);
}

#[test]
fn a_shard_that_goes_back_gets_its_part_of_a_seal_and_the_other_shards_revocations_again() {
    let (cluster, victim) = one_shard_each(1);
    let tools = dir_on(&cluster, 0, "tools");
    let part = dir_on(&cluster, 1, &format!("{tools}/part"));
    cluster.back_up(&[Server(victim)]);
    bash(cluster.layout.root(), &format!("{DEPUTY} seal mnt0/{tools}"));
    revoke_from_elsewhere(&cluster, "mount-2");
    succeed(&mut cluster.command("fsck"));
    stop(&cluster, &[Mount(0), Mount(1), Mount(2)]);
    take_back(&cluster, victim);
    // Unless the first shard's collector records it again, only that shard is left to tell of the revocation.
    bash(cluster.layout.root(), "rm -rf store/*/shared/0-131072s.tries || true");

    await_status(&cluster, "deputy override");
    let said = succeed(&mut cluster.command("override --accept-data-loss"));
    assert!(
        said.contains(&format!("Repaired: /{tools}: inode")) && said.contains("shard 1 would let it in"),
        "{said}"
    );
    succeed(&mut cluster.command("fsck"));
    cluster.up_command().arg("--no-wait").output().unwrap();
    eventually("a mount serves", || cluster.mount(0).join(&part).exists());
    for name in ["first", "new"] {
        let refusal = fs::write(cluster.mount(0).join(&part).join(name), "changed").unwrap_err();
        assert_eq!(Errno::from_io_error(&refusal), Some(Errno::ROFS));
    }
}

/// It gives up the revocation of `mount-0` on the only shard, which has yet to have a leader again.
fn after_an_interrupted_override() -> TestCluster {
    let cluster = TestCluster::up("--servers 1 --shards 1 --mounts 1");
    cluster.back_up(&[Server(0)]);
    revoke_from_elsewhere(&cluster, "mount-0");
    take_back(&cluster, 0);
    await_status(&cluster, "deputy override");
    let mut first = cluster.command("override --accept-data-loss").stdout(Stdio::null()).spawn().unwrap();
    await_status(&cluster, "shown the override");
    first.kill().and_then(|()| first.wait()).unwrap();
    cluster
}

#[test]
fn a_revocation_outlasts_an_override_of_every_shard_that_is_interrupted_and_run_again() {
    let cluster = after_an_interrupted_override();
    assert!(succeed(&mut cluster.command("override --accept-data-loss")).contains("The shards serve."));
    assert_cannot_mount(&cluster, 1, "mount-0");
}

/// One shard on each server. That of shard 0 is backed up in format 10, with a kept tree. Then the upgrade is finished,
/// `mount-0` is revoked, and an override goes on with that backup. Returns what the override has said too.
fn back_to_before_an_upgrade(servers: u32) -> (TestCluster, String) {
    let options = format!("--servers {servers} --shards {servers} --replicas 1 --mounts 2 --no-start");
    let cluster = TestCluster::up(&options);
    for id in 0..servers {
        deputy_replica_host::mark_format(&cluster.layout.disk(id), Format::V10).unwrap();
    }
    cluster.revive();
    let victim = cluster.led_status()["shards"][0]["leader"].as_u64().unwrap() as u32;
    let job = dir_on(&cluster, 0, "job");
    bash(&cluster.mount(0), &format!("rm {job}/first; {DEPUTY} run {job} --keep 1h -- true"));
    cluster.back_up(&[Server(victim)]);
    assert!(succeed(&mut cluster.command("upgrade --finish")).contains("now uses format"));
    stop(&cluster, &[Mount(0), Mount(1)]);
    revoke_from_elsewhere(&cluster, "mount-0");
    take_back(&cluster, victim);
    await_status(&cluster, "deputy override");
    let said = succeed(&mut cluster.command("override --accept-data-loss"));
    (cluster, said)
}

#[test]
fn a_shard_that_goes_back_to_before_an_upgrade_follows_it_again_and_is_repaired() {
    let (cluster, said) = back_to_before_an_upgrade(2);
    assert!(said.contains("shard 0 would let it in") && said.contains("it was to be removed"), "{said}");
    assert!(succeed(&mut cluster.command("upgrade")).contains("nothing to finish"));
}

#[test]
fn a_revocation_outlasts_an_override_of_every_shard_to_before_an_upgrade() {
    assert_cannot_mount(&back_to_before_an_upgrade(1).0, 2, "mount-0");
}

#[test]
fn a_shard_that_awaits_its_repair_says_so_to_monitoring() {
    let cluster = after_an_interrupted_override();
    let url = format!("http://{}/health", cluster.metrics_address(Server(0)));
    let health = || succeed(Command::new("curl").args(["-isS", "--noproxy", "*", &url]));
    let is_unrepaired = || cluster.metrics(Server(0)).contains("deputy_shard_is_unrepaired{shard=\"0\"} 1");
    eventually("both pages say so", || is_unrepaired() && health().contains("until the tree is repaired"));
    succeed(&mut cluster.command("fsck --repair"));
    eventually("neither does", || !is_unrepaired() && health().contains(" 200 "));
}

#[test]
fn what_is_in_lost_and_found_has_no_claim_and_does_not_expire() {
    let (cluster, victim) = one_shard_each(0);
    cluster.back_up(&[Server(victim)]);
    let team = dir_on(&cluster, 1, "team");
    let job = dir_on(&cluster, 1, &format!("{team}/job"));
    bash(
        cluster.layout.root(),
        &format!("rm mnt0/{job}/first; {DEPUTY} job start mnt0/{job} --keep 1h >/dev/null 2>&1"),
    );
    assert!(succeed(&mut cluster.command("jobs")).contains(&job));
    take_back(&cluster, victim);
    override_until_it_serves(&cluster, "");

    assert!(succeed(&mut cluster.command("jobs")).contains("no such job"));
    let mut admin = Admin::new(&cluster.description()).unwrap();
    assert_eq!(admin.call_leader::<Vec<Ino>>(ShardId(1), LeaderCall::Expiring).unwrap(), []);
    loss(&cluster.mount(2)).arg("--accept").output().unwrap();
    bash(
        &cluster.mount(2),
        &format!("touch $(echo lost+found.*/*/{})/new; sync -f .", &job[team.len() + 1..]),
    );
}

#[test]
fn an_expiry_that_an_override_brings_back_removes_nothing() {
    let cluster = TestCluster::up("--servers 1 --shards 1 --mounts 1");
    bash(cluster.layout.root(), &format!("{DEPUTY} run mnt0/job --keep 1h -- touch result"));
    cluster.back_up(&[Server(0)]);
    bash(&cluster.mount(0), "mv job rescued; sync -f .");
    stop(&cluster, &[Mount(0)]);
    take_back(&cluster, 0);
    await_status(&cluster, "deputy override");
    let said = succeed(&mut cluster.command("override --accept-data-loss"));
    assert!(said.contains("/job: it was to be removed"), "{said}");
    let mut admin = Admin::new(&cluster.description()).unwrap();
    assert_eq!(admin.call_leader::<Vec<Ino>>(ShardId(0), LeaderCall::Expiring).unwrap(), []);
}

#[test]
fn a_tree_on_an_intact_shard_stays_only_if_it_reaches_into_one_that_goes_back() {
    let (cluster, victim) = one_shard_each(0);
    let [job, apart] = ["job", "apart"].map(|prefix| {
        let dir = dir_on(&cluster, 1, prefix);
        bash(&cluster.mount(0), &format!("rm {dir}/first; {DEPUTY} run {dir} --keep 1h -- true"));
        dir
    });
    let out = dir_on(&cluster, 0, &format!("{job}/out"));
    let result = dir_on(&cluster, 0, &format!("{out}/result"));
    cluster.back_up(&[Server(victim)]);
    bash(&cluster.mount(0), &format!("mv {result} rescued; sync -f ."));
    stop(&cluster, &[Mount(0), Mount(1), Mount(2)]);
    take_back(&cluster, victim);
    await_status(&cluster, "deputy override");
    let said = succeed(&mut cluster.command("override --accept-data-loss"));

    assert!(said.contains(&format!("/{job}: it was to be removed")), "{said}");
    let mut admin = Admin::new(&cluster.description()).unwrap();
    assert!(admin.resolve(result.as_ref()).is_ok(), "the rescue has been given up");
    let apart = admin.resolve(apart.as_ref()).unwrap();
    assert_eq!(admin.call_leader::<Vec<Ino>>(ShardId(1), LeaderCall::Expiring).unwrap(), [apart]);
}

#[test]
fn a_repair_that_begins_before_an_overridden_shard_has_a_leader_opens_it() {
    let cluster = after_an_interrupted_override();
    succeed(&mut cluster.command("fsck --repair --timeout 3m"));
    assert!(cluster.led_status()["shards"][0]["unrepaired"].is_null());
}

/// A running cluster of one shard is backed up, and is given a second. The program has a file there open on `mnt2`.
///
/// The test itself must have none open, since each of its children would wait for a paused mount to close that.
fn with_a_file_on_a_shard_that_the_backup_lacks() -> (TestCluster, Child) {
    let cluster = TestCluster::up("--servers 1 --shards 1 --mounts 3");
    await_new_stamps(&cluster);
    cluster.pause_every_thread(Server(0));
    ["server-0", "store"].iter().for_each(|dir| cluster.snapshot(dir, &format!("backup/{dir}")));
    cluster.resume(&[Server(0)]);
    succeed(&mut cluster.command("add-shards --up-to 2"));
    let file = cluster.mount(2).join(dir_on(&cluster, 1, "lost")).join("first");
    let mut reader = Command::new("sh");
    reader.args(["-c", r#"exec 3<"$0"; echo; read _; cat <&3"#]).arg(file);
    let mut reader = reader.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    reader.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    (cluster, reader)
}

fn restore_all(cluster: &TestCluster) {
    stop(cluster, &[Mount(0), Mount(1)]);
    cluster.kill(&[Server(0)]);
    bash(
        cluster.layout.root(),
        "rm -r server-0 store/*; cp -a backup/server-0 .; cp -a backup/store/* store",
    );
    start(cluster, &[0]);
    cluster.led_status();
}

fn assert_disowned(cluster: &TestCluster, mut reader: Child) {
    let said = || String::from_utf8(loss(&cluster.mount(2)).output().unwrap().stdout).unwrap();
    eventually("the old mount knows", || said().contains("restored from a backup"));
    assert!(!reader.wait().unwrap().success() && syncfs(&cluster.mount(2)).is_err());
}

#[test]
fn a_mount_that_outlives_a_restore_from_before_a_shard_was_added_fails_and_does_not_wait_for_that() {
    let (cluster, reader) = with_a_file_on_a_shard_that_the_backup_lacks();
    restore_all(&cluster);
    assert_disowned(&cluster, reader);
    assert!(rustix::fs::statvfs(cluster.mount(2)).is_err());
}

#[test]
fn a_mount_that_sleeps_until_that_shard_has_been_added_again_fails_too() {
    let (cluster, reader) = with_a_file_on_a_shard_that_the_backup_lacks();
    cluster.pause(&[Mount(2)]);
    restore_all(&cluster);
    succeed(&mut cluster.command("add-shards --up-to 2"));
    cluster.resume(&[Mount(2)]);
    assert_disowned(&cluster, reader);
}

#[test]
fn a_mount_that_outlives_a_restore_from_before_the_first_start_fails() {
    let cluster = TestCluster::up("--servers 1 --shards 1 --mounts 3 --no-start");
    bash(cluster.layout.root(), "mkdir backup; cp -a server-0 store backup");
    cluster.revive();
    bash(&cluster.mount(2), "echo lost >file; sync -f .");
    restore_all(&cluster);
    let said = || String::from_utf8(loss(&cluster.mount(2)).output().unwrap().stdout).unwrap();
    eventually("the old mount knows", || said().contains("restored from a backup"));
}

/// An upload of the first life may land at any time.
#[test]
#[should_panic(expected = "known issue: a pack's name comes twice")]
fn no_pack_has_the_name_of_one_from_before_a_restore_to_before_the_first_start() {
    let cluster = TestCluster::up_uploading_all("--servers 1 --shards 1 --mounts 2 --no-start");
    bash(cluster.layout.root(), "mkdir backup; cp -a server-0 store backup");
    let packs_of_a_life = || {
        cluster.revive();
        // Either mount may have the first session, and chance decides on the numbers of a few batches.
        (0..2)
            .for_each(|k| _ = bash(&cluster.mount(k), "for n in {1..20}; do echo $$ $n >$n; sync $n; done"));
        let packs = BTreeSet::from_iter(crate::store_files::objects(&cluster).into_keys());
        BTreeSet::from_iter(packs.into_iter().filter(|it| it.parent().unwrap().ends_with("0")))
    };
    let first = packs_of_a_life();
    restore_all(&cluster);
    let second = packs_of_a_life();
    assert!(!first.is_empty() && !second.is_empty());
    assert!(first.is_disjoint(&second), "known issue: a pack's name comes twice: {first:?}, {second:?}");
}

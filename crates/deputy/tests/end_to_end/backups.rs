//! Copies of disks and of the store, used on purpose or by mistake.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use deputy_cluster::Cluster;
use deputy_local::Node::{Mount, Server};
use deputy_local::reserve_ports;
use deputy_proto::{ServerId, Stamp, decode_next};
use deputy_store::Store;

use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, bash, eventually, fail, list, loss, succeed, syncfs};
use crate::overrides::{admit, start};
use crate::revocation::is_shut_out;

/// What `status` prints for the cluster that `file` describes, healthy or not.
fn status_of(cluster: &TestCluster, file: &str) -> String {
    bash(cluster.layout.root(), &format!("{DEPUTY} status --cluster {file} || true"))
}

/// What runs server `k` of the cluster that `file` describes, on the disk `{disks}K`.
pub(crate) fn server(cluster: &TestCluster, k: u32, file: &str, disks: &str) -> Command {
    let (root, mut server) = (cluster.layout.root(), Command::new(DEPUTY));
    server.args(["server", "--id", &k.to_string(), "--data"]).arg(root.join(format!("{disks}{k}")));
    server.arg("--cluster").arg(root.join(file));
    server
}

/// Writes `description` to `file`, with other addresses, and starts its servers on the disks `{disks}K`.
fn start_elsewhere(cluster: &TestCluster, mut description: Cluster, file: &str, disks: &str) {
    let root = cluster.layout.root();
    for server in &mut description.servers {
        *server = deputy_cluster::Server::new(server.id, reserve_ports(root, 1).unwrap()[0].into());
    }
    description.save(&root.join(file)).unwrap();
    for ServerId(k) in description.server_ids() {
        cluster.start(Server(100 + k), server(cluster, k, file, disks));
    }
}

fn await_beacons(cluster: &TestCluster) {
    let store = Store::open(&cluster.description()).unwrap();
    for server in cluster.description().server_ids() {
        eventually("the server has its beacons", || store.beacons(&[server]).unwrap().len() == 2);
    }
}

/// Waits until the disk of each server names marks that were written after this call.
pub(crate) fn await_new_stamps(cluster: &TestCluster) {
    let stamps = || {
        cluster
            .description()
            .servers
            .into_iter()
            .map(|it| fs::read(cluster.layout.disk(it.id.0).join("stamp")).ok())
            .map(|bytes| decode_next::<Option<Stamp>>(&mut &bytes?[..]).ok()?)
    };
    // The first two may have been under way.
    for _ in 0..3 {
        let before = Vec::from_iter(stamps());
        eventually("every stamp has changed", || {
            bash(&cluster.mount(0), "touch prod; sync -f .");
            stamps().zip(&before).all(|(now, before)| now.is_some() && now != *before)
        });
    }
}

/// Has the first mount write and sync `result`, and returns once it has found that it can't.
fn start_a_save_that_must_wait(cluster: &TestCluster) -> Child {
    let retries = || cluster.metric(Mount(0), "deputy_mount_store_retries_total");
    let (before, script) = (retries(), "echo saved >mnt0/result && sync mnt0/result");
    let mut saver =
        Command::new("sh").args(["-c", script]).current_dir(cluster.layout.root()).spawn().unwrap();
    eventually("the upload fails or ends", || retries() > before || saver.try_wait().unwrap().is_some());
    assert_eq!(saver.try_wait().unwrap(), None, "an old copy of the store has taken a synced file");
    saver
}

#[test]
fn a_backup_that_is_started_beside_the_live_cluster_serves_nothing_and_cannot_be_overridden() {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 0 --shards 1 {NO_TIMEOUTS}"));
    let root = cluster.layout.root();
    await_beacons(&cluster);
    cluster.back_up(&cluster.servers());
    start_elsewhere(&cluster, cluster.description(), "trial.toml", "backup/server-");
    eventually("every copy has found its twin", || {
        let status = status_of(&cluster, "trial.toml");
        assert!(status.contains("UNAVAILABLE"), "{status}");
        status.matches("also runs elsewhere").count() == 3
    });
    let mut overrule = Command::new(DEPUTY);
    overrule.args(["override", "--accept-data-loss", "--cluster"]).arg(root.join("trial.toml"));
    assert!(fail(&mut overrule).contains("may also be running elsewhere"));

    succeed(cluster.up_command().args(["--mounts", "2"]));
    assert_eq!(bash(root, "echo saved >mnt0/file; sync -f mnt0; cat mnt1/file"), "saved\n");
    eventually("the live cluster is healthy", || cluster.status()["healthy"] == true);
}

/// To the servers, a reboot is the same as the start of their clones.
#[test]
fn a_cold_start_in_a_new_boot_outwaits_the_usual_store_lease_which_leaves_it_under_a_minute() {
    let cluster = TestCluster::empty();
    let root = cluster.layout.root();
    succeed(cluster.up_command().env_remove("DEPUTY_STORE_LEASE").args(["--mounts", "0", "--shards", "1"]));
    let lease = cluster.description().store_lease;
    assert!(lease * 11 / 10 < Duration::from_secs(50));
    await_beacons(&cluster);
    cluster.kill(&cluster.servers());

    let (began, mut reboot) = (Instant::now(), Command::new("unshare"));
    let script =
        r#"cat /proc/sys/kernel/random/uuid >boot; mount --bind boot /proc/sys/kernel/random/boot_id; "$@""#;
    reboot.args(["--mount", "sh", "-ec", script, "sh", DEPUTY]).args(cluster.up_command().get_args());
    succeed(reboot.current_dir(root));
    assert!(began.elapsed() > lease, "it served after {:?}", began.elapsed());
}

#[test]
fn a_mount_that_still_has_the_old_place_of_a_copied_store_saves_nothing_there() {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let root = cluster.layout.root();
    bash(root, "echo early >mnt0/early; sync -f mnt0");
    await_new_stamps(&cluster);
    cluster.kill(&[cluster.servers(), vec![Mount(1)]].concat());
    cluster.snapshot("store", "new-store");
    bash(root, r#"sed -i 's/"store"/"new-store"/' cluster.toml"#);
    cluster.revive();

    let mut saver = start_a_save_that_must_wait(&cluster);
    bash(root, "mv store old-store; ln -s new-store store");
    assert!(saver.wait().unwrap().success());
    assert_eq!(bash(root, "cat mnt1/result"), "saved\n");
}

/// A cluster, and in `copy` its store as it was before the file `late` was saved.
fn with_an_old_copy_of_the_store() -> TestCluster {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let root = cluster.layout.root();
    // By then the store has every kind of object that servers write.
    await_new_stamps(&cluster);
    bash(root, "echo early >mnt0/early; sync -f mnt0");
    cluster.snapshot("store", "copy");
    bash(root, "echo late >mnt0/late; sync -f mnt0");
    await_new_stamps(&cluster);
    cluster
}

pub(crate) fn await_the_news_that_the_store_has_gone_back(cluster: &TestCluster) {
    eventually("every server says so", || {
        status_of(cluster, "cluster.toml").matches("has gone back").count() == cluster.servers().len()
    });
}

pub(crate) fn accept_the_store(cluster: &TestCluster) {
    eventually("the cluster is healthy", || {
        // It passes over a server that is slow to answer.
        cluster.command("accept-store --accept-data-loss").output().unwrap();
        cluster.status()["healthy"] == true
    });
}

#[test]
fn an_old_copy_in_the_place_of_the_store_counts_as_away_until_the_store_is_back() {
    let cluster = with_an_old_copy_of_the_store();
    let root = cluster.layout.root();
    bash(root, "mv store real; mv copy store");
    let mut saver = start_a_save_that_must_wait(&cluster);
    await_the_news_that_the_store_has_gone_back(&cluster);
    assert_eq!(saver.try_wait().unwrap(), None);

    bash(root, "mv store copy; mv real store");
    assert!(saver.wait().unwrap().success());
    assert_eq!(bash(root, "cat mnt1/{late,result}"), "late\nsaved\n");
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
}

#[test]
fn servers_that_start_beside_an_old_copy_of_the_store_wait_until_it_is_accepted() {
    let cluster = with_an_old_copy_of_the_store();
    let root = cluster.layout.root();
    assert!(fail(&mut cluster.command("accept-store --accept-data-loss")).contains("no server says"));
    cluster.kill(&cluster.servers());
    bash(root, "mv store lost; mv copy store");
    succeed(cluster.up_command().arg("--no-wait"));
    await_the_news_that_the_store_has_gone_back(&cluster);
    assert!(fail(&mut cluster.command("accept-store")).contains("nothing was done"));
    assert_eq!(cluster.status()["available"], false);

    accept_the_store(&cluster);
    assert_eq!(bash(root, "echo new >mnt0/new; sync -f mnt0; cat mnt1/{early,new}"), "early\nnew\n");
    assert!(fail(&mut cluster.command("fsck")).contains("/late"));
}

/// As a power cut would, takes back the last that the store has got: a save of so many `bytes`, and each server's marks of that.
fn after_the_store_has_lost_a_save_of(bytes: u32) -> TestCluster {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 --no-start {NO_TIMEOUTS}"));
    cluster.set_environment_of_servers("DEPUTY_TEST_SLOW_STORE_SYNC=true");
    cluster.revive();
    let (root, servers) = (cluster.layout.root(), cluster.servers());
    await_new_stamps(&cluster);
    cluster.pause(&servers);
    cluster.snapshot("store", "copy");
    cluster.resume(&servers);
    bash(root, &format!("head -c {bytes} /dev/urandom >data; cp data mnt0/late; sync mnt0/late"));
    await_new_stamps(&cluster);
    cluster.pause(&servers);
    bash(root, "mv store lost; mv copy store");
    cluster.resume(&servers);
    cluster
}

#[test]
fn a_store_that_has_lost_only_the_last_marks_needs_no_operator_then_or_at_the_next_cold_start() {
    let cluster = after_the_store_has_lost_a_save_of(2000);
    await_new_stamps(&cluster);
    cluster.kill(&cluster.servers());
    cluster.revive();
    bash(
        cluster.layout.root(),
        "cmp data mnt1/late; head -c 1M /dev/urandom >data; cp data mnt0/new; sync mnt0/new; cmp data mnt1/new",
    );
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_store_that_has_lost_a_pack_with_the_last_marks_stays_refused() {
    let cluster = after_the_store_has_lost_a_save_of(200_000);
    await_the_news_that_the_store_has_gone_back(&cluster);
    // Much longer than a server takes to fall back.
    std::thread::sleep(Duration::from_secs(6));
    await_the_news_that_the_store_has_gone_back(&cluster);
    bash(cluster.layout.root(), "mv store copy; mv lost store; cmp data mnt1/late");
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
}

const BACK_UP: &str = "mkdir /backup/K";
const PUT_BACK: &str = "cp -a /backup/K";

fn restore_by_the_guide(cluster: &TestCluster) {
    follow_the_guide(cluster, "mkdir /aside");
    follow_the_guide(cluster, PUT_BACK);
}

fn follow_the_guide(cluster: &TestCluster, first: &str) {
    steps_of_the_guide(cluster, first).iter().for_each(|step| drop(bash(cluster.layout.root(), step)));
}

/// The lines that begin with `first`, as scripts that run them for each server where they name one.
fn steps_of_the_guide(cluster: &TestCluster, first: &str) -> Vec<String> {
    let id = format!("/{}", cluster.description().id);
    let guide = include_str!("../../../../docs/RECOVERY.md");
    let lines = guide.lines().skip_while(|line| !line.starts_with(&format!("    {first}")));
    let steps = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    assert!(!steps.is_empty());
    let script = |step: &str| {
        let places = [
            ("/var/lib/deputy/K", "server-$K"),
            ("/K", "/$K"),
            ("/ID", &id),
            (" /aside", " aside"),
            (" /backup", " backup"),
            (" /trial", " trial"),
            ("/srv/", ""),
            ("/etc/deputy", "."),
        ];
        let step = places.iter().fold(step.to_owned(), |step, (from, to)| step.replace(from, to));
        assert!(!step.contains(" /"), "{step}");
        let servers = if step.contains("$K") { "0 1 2" } else { "any" };
        format!("for K in {servers}; do {{ {step}\n}} || exit; done")
    };
    steps.into_iter().map(script).collect()
}

/// A cluster that has been backed up with the file `early`, and has started again.
fn backed_up() -> TestCluster {
    backed_up_after("", ":")
}

fn backed_up_after(options: &str, script: &str) -> TestCluster {
    let cluster = TestCluster::empty();
    succeed(
        cluster
            .up_command()
            .args("--mounts 2 --shards 1 --small-write-bytes 0".split(' '))
            .args(options.split_whitespace()),
    );
    bash(cluster.layout.root(), &format!("echo early >mnt0/early; {DEPUTY} down .; mkdir backup; {script}"));
    follow_the_guide(&cluster, BACK_UP);
    cluster.revive();
    cluster
}

#[test]
fn the_guides_backup_follows_links_and_its_restore_spares_another_cluster_in_the_store() {
    let cluster = backed_up_after(
        "",
        "for it in store/* store server-0; do mv $it moved-${it##*/}; ln -s $PWD/moved-${it##*/} $it; done",
    );
    let root = cluster.layout.root();
    bash(
        root,
        &format!("echo late >mnt0/late; {DEPUTY} down .; mkdir store/other; echo theirs >store/other/pack"),
    );
    restore_by_the_guide(&cluster);
    bash(root, "rm -r aside backup");
    cluster.revive();
    assert_eq!(bash(root, "cat mnt1/* store/other/pack"), "early\ntheirs\n");
}

#[test]
fn a_worker_that_was_revoked_after_a_backup_stays_out_after_its_restore() {
    let cluster = backed_up();
    succeed(&mut cluster.command("revoke mount-1 --force"));
    eventually("it is shut out", || is_shut_out(&cluster, 1));
    cluster.kill(&[cluster.servers(), vec![Mount(0), Mount(1)]].concat());
    restore_by_the_guide(&cluster);
    succeed(cluster.up_command().arg("--no-wait"));
    let reads = || fs::read(cluster.mount(1).join("early")).is_ok();
    eventually("it has had an answer", || reads() || is_shut_out(&cluster, 1));
    assert!(is_shut_out(&cluster, 1));
    eventually("the other worker is served", || fs::read(cluster.mount(0).join("early")).is_ok());
}

#[test]
fn fsck_brings_the_operators_revocations_to_restored_servers_that_lack_their_list() {
    let cluster = backed_up();
    succeed(&mut cluster.command("revoke mount-1 --force"));
    cluster.kill(&[cluster.servers(), vec![Mount(0), Mount(1)]].concat());
    restore_by_the_guide(&cluster);
    let credentials = cluster.description().credentials_dir();
    bash(&credentials, "mv revoked elsewhere");
    cluster.revive();
    assert!(!is_shut_out(&cluster, 1));
    bash(&credentials, "mv elsewhere revoked");
    assert!(fail(&mut cluster.command("fsck")).contains("would let it in"));
    succeed(&mut cluster.command("fsck --repair"));
    eventually("it is shut out", || is_shut_out(&cluster, 1));
}

#[test]
fn the_guides_backup_has_the_credentials_of_a_cluster_that_was_started_afresh() {
    let cluster = TestCluster::empty();
    let root = cluster.layout.root();
    let init = format!("{DEPUTY} init . --server 127.0.0.1:7400 --store $PWD/store");
    bash(root, &format!("mkdir backup; {init}; mv cluster.toml first.toml; {init}"));
    let credentials = cluster.description().credentials_dir();
    assert_ne!(credentials.file_name().unwrap(), "credentials");
    bash(root, &steps_of_the_guide(&cluster, BACK_UP)[2]);
    let copy = Cluster::load(&root.join("backup/cluster.toml")).unwrap().credentials_dir();
    assert!(copy.starts_with(root.join("backup")));
    succeed(Command::new("diff").arg("-r").arg(credentials).arg(copy));
}

#[test]
fn the_guides_backup_is_not_merged_into_an_earlier_one() {
    let cluster = backed_up();
    let root = cluster.layout.root();
    bash(root, &format!("echo late >mnt0/late; {DEPUTY} down .; cp -a backup first"));
    for copy in &steps_of_the_guide(&cluster, BACK_UP)[..2] {
        fail(Command::new("bash").args(["-c", copy]).current_dir(root));
    }
    bash(root, "diff -r first backup");
}

#[test]
fn a_backup_that_is_tried_as_the_guide_says_serves_and_leaves_the_live_cluster_alone() {
    let cluster = backed_up_after("--store-lease 10s", ":");
    let root = cluster.layout.root();
    follow_the_guide(&cluster, "mkdir /trial");
    let store = deputy_cluster::Store::Directory { path: root.join("trial/store") };
    let trial = Cluster { store, ..Cluster::load(&root.join("trial/cluster.toml")).unwrap() };
    start_elsewhere(&cluster, trial, "trial/cluster.toml", "trial/");
    eventually("the trial is healthy", || status_of(&cluster, "trial/cluster.toml").contains("is healthy"));
    assert!(bash(root, &format!("{DEPUTY} fsck --cluster trial/cluster.toml")).contains("1 packs"));
    assert_eq!(bash(root, "echo late >mnt0/late; sync -f mnt0; cat mnt1/{early,late}"), "early\nlate\n");
    eventually("the live cluster is healthy", || cluster.status()["healthy"] == true);
}

#[test]
fn a_mount_that_outlives_a_restore_of_disks_and_store_fails_until_it_is_mounted_again() {
    let cluster = backed_up();
    let root = cluster.layout.root();
    // A start takes up to an era for each server. The one after the restore must not get past these.
    for _ in 0..5 {
        cluster.kill(&cluster.servers());
        cluster.revive();
    }
    assert_eq!(bash(root, "echo lost >mnt0/lost; sync -f mnt0; cat mnt1/lost"), "lost\n");
    let packs = || bash(root, "cd store/*/0; grep -lE 'lost|new' *");
    let (lost, lost_packs) = (File::open(cluster.mount(1).join("lost")).unwrap(), packs());
    cluster.kill(&[cluster.servers(), vec![Mount(0)]].concat());
    restore_by_the_guide(&cluster);
    succeed(cluster.up_command().arg("--no-wait"));

    let said = || String::from_utf8(loss(&cluster.mount(1)).output().unwrap().stdout).unwrap();
    eventually("the old mount knows", || said().contains("restored from a backup"));
    eventually("the new one serves", || cluster.mount(0).join("early").exists());
    bash(root, "echo new >mnt0/new; sync -f mnt0");
    assert_ne!(packs(), lost_packs);
    assert!(lost.read_at(&mut [0; 9], 0).is_err() && fs::read(cluster.mount(1).join("new")).is_err());
    assert!(syncfs(&cluster.mount(1)).is_err());
    fail(loss(&cluster.mount(1)).arg("--accept"));
    drop(lost);
    cluster.signal(&[Mount(1)], deputy_local::Signal::TERM, deputy_local::Condition::Dead);
    cluster.revive();
    assert_eq!(bash(root, "cat mnt1/*"), "early\nnew\n");
}

#[test]
fn status_shows_the_address_that_it_has_dialled_though_the_roster_has_another() {
    let cluster = TestCluster::up("--shards 1");
    admit(&cluster, "replace-server 2", 3);
    let listed = cluster.description().servers[0].address.to_string();
    let dialled = listed.replace("127.0.0.1", "localhost");
    assert_ne!(dialled, listed);
    bash(cluster.layout.root(), &format!("sed 's/{listed}/{dialled}/' cluster.toml >trial.toml"));
    let said = status_of(&cluster, "trial.toml");
    assert!(said.contains(&dialled) && !said.contains("no answer"), "{said}");
}

#[test]
fn a_server_that_outlives_a_restore_of_the_others_and_the_store_takes_no_part() {
    let cluster = backed_up();
    let root = cluster.layout.root();
    admit(&cluster, "replace-server 2", 3);
    await_new_stamps(&cluster);
    bash(root, &format!("{DEPUTY} down .; cp cluster.toml later.toml"));
    restore_by_the_guide(&cluster);
    start(&cluster, &[0, 1, 2]);
    cluster.start(Server(3), server(&cluster, 3, "later.toml", "server-"));
    eventually("it knows", || {
        status_of(&cluster, "later.toml").contains("the store of server 3 has gone back")
    });
    cluster.revive();
    assert_eq!(list(&cluster.mount(0)), ["early"]);
    assert_eq!(cluster.status()["servers"][2]["id"], 2);
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
}

#[test]
fn a_server_that_is_frozen_through_a_restore_of_the_others_and_the_store_takes_no_part() {
    let cluster = backed_up();
    admit(&cluster, "replace-server 2", 3);
    await_new_stamps(&cluster);
    cluster.kill(&[Server(0), Server(1), Server(2)]);
    // No write of its marks may be under way, or it would land in the restored store.
    let root = cluster.layout.root();
    bash(root, "cp cluster.toml later.toml; mv store store.away");
    eventually("it misses the store", || {
        status_of(&cluster, "later.toml").contains("deputy-store is missing")
    });
    cluster.pause(&[Server(3)]);
    bash(root, "mkdir store; rm -r server-[012]/*");
    follow_the_guide(&cluster, PUT_BACK);
    start(&cluster, &[0, 1, 2]);
    eventually("the shards serve", || cluster.status()["available"] == true);
    cluster.resume(&[Server(3)]);
    eventually("it knows", || cluster.log(Server(3)).contains("the object store has gone back"));
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(cluster.status()["servers"][2]["id"], 2);
}

#[test]
fn frozen_servers_whose_copies_have_gone_on_elsewhere_stop_when_they_thaw() {
    let cluster = TestCluster::up("--mounts 0 --servers 1 --shards 1 --store-lease 10s");
    await_beacons(&cluster);
    cluster.pause_every_thread(Server(0));
    cluster.snapshot("server-0", "backup/server-0");
    start_elsewhere(&cluster, cluster.description(), "moved.toml", "backup/server-");
    let is_copy_healthy = || status_of(&cluster, "moved.toml").contains("is healthy");
    eventually("the copy serves", is_copy_healthy);
    cluster.resume(&[Server(0)]);
    eventually("the first has stopped", || status_of(&cluster, "cluster.toml").contains("no voter holds it"));
    cluster.kill(&[Server(0)]);
    eventually("the copy is healthy", is_copy_healthy);
}

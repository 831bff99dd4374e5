//! A disk whose server can't reach the store takes part only if it is from the history that the others have.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use deputy_admin::LeaderCall;
use deputy_admin::commands::overrule;
use deputy_admin::commands::store::{self, AcceptArgs};
use deputy_cluster::{Cluster, Store};
use deputy_proto::{ServerId, Stamp, decode_next};
use deputy_replica::{Status, Waiting, era_start};
use deputy_server::Server;

use crate::harness::{PATIENCE, ROOT_SHARD, TestCluster, eventually};

pub(crate) const ALL: [ServerId; 3] = [ServerId(0), ServerId(1), LAST];
pub(crate) const LAST: ServerId = ServerId(2);

pub(crate) fn shell(cluster: &TestCluster, script: &str) {
    let mut shell = Command::new("sh");
    assert!(shell.args(["-ec", script]).current_dir(&cluster.description.base).status().unwrap().success());
}

fn replica(cluster: &TestCluster, id: ServerId) -> Status {
    cluster.status(id).shards[0].replica.clone()
}

pub(crate) fn await_all(cluster: &TestCluster) {
    let is_well = |it: Status| it.waiting.is_none() && it.leader.is_some();
    eventually("all take part", || ALL.iter().all(|id| is_well(replica(cluster, *id))).then_some(()));
}

/// The server's own, and those that it has borrowed.
fn stamps_on_disk(cluster: &TestCluster, id: ServerId) -> (Option<Stamp>, Vec<Stamp>) {
    let bytes = fs::read(cluster.settings(id).data.join("stamp")).unwrap_or_default();
    decode_next(&mut &bytes[..]).unwrap_or_default()
}

/// Has audits add to the log until every disk has a new stamp.
pub(crate) fn work(cluster: &TestCluster) {
    await_all(cluster);
    let stamps = || ALL.map(|id| stamps_on_disk(cluster, id).0);
    let before = stamps();
    eventually("every stamp has changed", || {
        cluster.admin().audit(false, PATIENCE).unwrap();
        stamps().iter().zip(&before).all(|(now, before)| now.is_some() && now != before).then_some(())
    });
}

pub(crate) fn work_and_stop(cluster: &mut TestCluster) {
    work(cluster);
    ALL.into_iter().for_each(|id| cluster.stop(id));
}

pub(crate) fn start_without_the_store(cluster: &mut TestCluster, id: ServerId) {
    let store = Store::Directory { path: "unmounted".into() };
    let description = Cluster { store, ..cluster.description.clone() };
    cluster.running.insert(id, Server::start(&description, cluster.settings(id)).unwrap());
}

/// All has been restored, and has worked since. The last server is down, and has its disk from the lost time again, which has more eras.
fn after_a_restore_that_missed_a_disk() -> TestCluster {
    let mut cluster = TestCluster::start(3, 1);
    let run = |cluster: &mut TestCluster| {
        ALL.into_iter().for_each(|id| cluster.restart(id));
        work_and_stop(cluster);
    };
    work_and_stop(&mut cluster);
    shell(&cluster, "mkdir backup; cp -a server-? backup");
    cluster.snapshot("store", "restored");
    (0..2).for_each(|_| run(&mut cluster));
    shell(&cluster, "mkdir lost; mv server-? lost; mv backup/* .");
    cluster.description.store = Store::Directory { path: "restored".into() };
    run(&mut cluster);
    shell(&cluster, "rm -r server-2; mv lost/server-2 .");
    ALL[..2].iter().for_each(|id| cluster.restart(*id));
    cluster
}

fn assert_the_others_go_on(cluster: &mut TestCluster) {
    cluster.stop(LAST);
    shell(cluster, "rm -rf aside; mv server-2 aside");
    cluster.restart(LAST);
    await_all(cluster);
    assert_eq!(cluster.admin().audit(false, PATIENCE).unwrap().violations, []);
}

/// It returns while the others make a cold start, and again while they serve.
#[test]
fn a_disk_from_a_time_that_a_restore_gave_up_takes_no_part_though_its_server_lacks_the_store() {
    let mut cluster = after_a_restore_that_missed_a_disk();
    for _ in 0..2 {
        start_without_the_store(&mut cluster, LAST);
        eventually("it has missed the store for a while", || cluster.status(LAST).store_failure);
        let status = replica(&cluster, LAST);
        assert_eq!((status.leader, status.waiting), (None, Some(Waiting::Store)));
        assert_the_others_go_on(&mut cluster);
        cluster.stop(LAST);
        shell(&cluster, "rm -r server-2; mv aside server-2");
    }
}

/// The servers ran on after the backup, so the lost time has no era of its own. The restored ones wait for the last, which is down.
fn after_a_restore_from_snapshots_that_missed_a_disk() -> TestCluster {
    let mut cluster = TestCluster::start(3, 1);
    work(&cluster);
    eventually("all is copied while the log stands still", || {
        let committed = replica(&cluster, LAST).commit_index;
        shell(&cluster, "rm -rf backup restored");
        ["server-0", "server-1"].iter().for_each(|it| cluster.snapshot(it, &format!("backup/{it}")));
        cluster.snapshot("store", "restored");
        ALL.iter().all(|id| replica(&cluster, *id).last_index == committed).then_some(())
    });
    // A disk's next stamp may have been in the store already.
    work(&cluster);
    work_and_stop(&mut cluster);
    shell(&cluster, "rm -r server-[01]; mv backup/* .");
    cluster.description.store = Store::Directory { path: "restored".into() };
    ALL[..2].iter().for_each(|id| cluster.restart(*id));
    cluster
}

#[test]
fn a_disk_that_a_restore_from_snapshots_missed_takes_no_part_though_its_server_lacks_the_store() {
    let mut cluster = after_a_restore_from_snapshots_that_missed_a_disk();
    start_without_the_store(&mut cluster, LAST);
    eventually("it has missed the store for a while", || cluster.status(LAST).store_failure);
    assert_the_others_go_on(&mut cluster);
}

#[test]
fn accepting_the_store_lets_in_no_disk_from_a_time_that_a_restore_gave_up() {
    let mut cluster = after_a_restore_that_missed_a_disk();
    cluster.restart(LAST);
    assert_the_others_go_on(&mut cluster);
    cluster.stop(LAST);
    shell(&cluster, "rm -r server-2; mv aside server-2");
    assert_accepting_keeps_it_out(cluster);
}

#[test]
fn accepting_the_store_lets_in_no_disk_from_a_lost_time_while_the_others_wait_for_it() {
    assert_accepting_keeps_it_out(after_a_restore_that_missed_a_disk());
}

#[test]
fn accepting_the_store_lets_in_no_disk_that_a_restore_from_snapshots_missed() {
    assert_accepting_keeps_it_out(after_a_restore_from_snapshots_that_missed_a_disk());
}

#[test]
fn no_override_goes_on_with_a_disk_that_a_restore_has_missed() {
    let mut cluster = after_a_restore_from_snapshots_that_missed_a_disk();
    cluster.restart(LAST);
    eventually("it objects to the store, and has the longest log", || {
        let [first, second, last] = ALL.map(|id| replica(&cluster, id).last_index);
        (cluster.status(LAST).has_store_gone_back && first.min(second) > 0 && last > first.max(second))
            .then_some(())
    });
    let (option, stopped) = (cluster.option.clone(), Vec::new());
    let args = overrule::Args { cluster: option, shard: None, from: None, stopped, accept_data_loss: true };
    let complaint = overrule::run(args).unwrap_err().to_string();
    assert!(complaint.contains("may have missed a restore"), "{complaint}");
    assert_the_others_go_on(&mut cluster);
}

fn assert_accepting_keeps_it_out(mut cluster: TestCluster) {
    cluster.restart(LAST);
    eventually("all have loaded", || {
        ALL.iter().all(|id| replica(&cluster, *id).last_index > 0).then_some(())
    });
    eventually("it objects to the store", || cluster.status(LAST).has_store_gone_back.then_some(()));
    let outcome = store::accept(AcceptArgs { cluster: cluster.option.clone(), accept_data_loss: true });
    let complaint = outcome.unwrap_err().to_string();
    assert!(complaint.contains("empty disk"), "{complaint}");
    assert_the_others_go_on(&mut cluster);
}

#[test]
fn a_server_that_lacks_the_store_holds_up_no_cold_start_if_its_disk_is_right() {
    let mut cluster = TestCluster::start(3, 1);
    work_and_stop(&mut cluster);
    ALL.into_iter().for_each(|id| cluster.restart(id));
    work_and_stop(&mut cluster);
    ALL[..2].iter().for_each(|id| cluster.restart(*id));
    start_without_the_store(&mut cluster, LAST);
    await_all(&cluster);
}

/// It has no era's name to show, and its members outrank the true ones.
#[test]
fn a_disk_from_a_lost_time_whose_checkpoint_is_damaged_tells_the_others_nothing_of_that_time() {
    let mut cluster = TestCluster::start_with(3, 1, |settings| settings.limits.checkpoint_after_bytes = 1);
    work_and_stop(&mut cluster);
    shell(&cluster, "mkdir backup; mv server-? backup");
    cluster.snapshot("store", "old-store");
    // A cold start takes one era or two.
    let mut lost_disks = BTreeMap::new();
    let lost = (0..).find_map(|time| {
        shell(&cluster, &format!("cp -a backup/* .; cp -a old-store store-{time}"));
        cluster.description.store = Store::Directory { path: format!("store-{time}").into() };
        ALL.into_iter().for_each(|id| cluster.restart(id));
        work(&cluster);
        lost_disks.insert(era_start(replica(&cluster, LAST).term), time).or_else(|| {
            let placement = vec![ALL[0], LAST, ALL[1]];
            eventually("it has a new placement, and has trimmed its log", || {
                _ = cluster.admin().call_leader::<()>(ROOT_SHARD, LeaderCall::Place(placement.clone()));
                work(&cluster);
                let status = replica(&cluster, LAST);
                (status.membership.placement == placement && status.checkpoint_index > 0).then_some(())
            });
            work_and_stop(&mut cluster);
            shell(&cluster, &format!("mkdir lost-{time}; mv server-? lost-{time}"));
            None
        })
    });
    cluster.stop(LAST);
    shell(
        &cluster,
        &format!("rm -r server-2; mv lost-{}/server-2 .; echo rot >server-2/checkpoints/0", lost.unwrap()),
    );

    start_without_the_store(&mut cluster, LAST);
    eventually("it has caught up", || {
        assert_eq!(replica(&cluster, ALL[0]).membership.placement, ALL);
        let status = replica(&cluster, LAST);
        (status.waiting.is_none() && status.leader.is_some() && status.membership.placement == ALL)
            .then_some(())
    });
    assert!(replica(&cluster, LAST).counters.checkpoints_fetched > 0);
}

#[test]
fn a_disk_that_caught_up_without_the_store_takes_no_part_after_a_restore_has_missed_it() {
    let mut cluster = TestCluster::start(3, 1);
    work_and_stop(&mut cluster);
    shell(&cluster, "mkdir backup; cp -a server-[01] backup");
    cluster.snapshot("store", "restored");
    ALL.into_iter().for_each(|id| cluster.restart(id));
    work(&cluster);
    cluster.stop(LAST);
    shell(&cluster, "rm -r server-2");
    start_without_the_store(&mut cluster, LAST);
    await_all(&cluster);
    eventually("it has borrowed a stamp", || stamps_on_disk(&cluster, LAST).1.pop());
    ALL.into_iter().for_each(|id| cluster.stop(id));

    shell(&cluster, "rm -r server-[01]; mv backup/* .");
    cluster.description.store = Store::Directory { path: "restored".into() };
    ALL.into_iter().for_each(|id| cluster.restart(id));
    eventually("it objects to the store", || cluster.status(LAST).has_store_gone_back.then_some(()));
    assert_the_others_go_on(&mut cluster);
}

#[test]
fn a_disk_that_a_restore_missed_takes_no_part_though_its_stamps_are_damaged_or_one_is_missing() {
    for harm in [
        "rm stamp",
        "echo rot >stamp",
        "rm -f log/stamp",
        "echo rot >log/stamp",
        "rm stamp; echo rot >log/stamp",
        "echo rot | tee stamp >log/stamp",
        "rm stamp log/stamp",
    ] {
        let mut cluster = after_a_restore_from_snapshots_that_missed_a_disk();
        shell(&cluster, &format!("cd server-2; {harm}"));
        cluster.restart(LAST);
        eventually("it objects to the store", || {
            assert_eq!(replica(&cluster, LAST).leader, None, "it has joined after `{harm}`");
            cluster.status(LAST).has_store_gone_back.then_some(())
        });
        assert_the_others_go_on(&mut cluster);
    }
}

/// As after a crash in the first moments on a new disk.
#[test]
fn an_empty_disk_without_stamps_catches_up() {
    let mut cluster = TestCluster::start(3, 1);
    work_and_stop(&mut cluster);
    shell(&cluster, "rm -r server-2");
    cluster.restart(LAST);
    cluster.stop(LAST);
    shell(&cluster, "cd server-2; rm stamp log/stamp");
    ALL.into_iter().for_each(|id| cluster.restart(id));
    await_all(&cluster);
}

#[test]
fn a_right_disk_mends_one_damaged_stamp_by_itself_and_two_once_the_store_is_accepted() {
    for servers in [1, 3] {
        let (mut cluster, id) = (TestCluster::start(servers, 1), ALL[0]);
        let await_service = |cluster: &TestCluster| {
            eventually("it takes part", || replica(cluster, id).leader);
            eventually("it has both stamps", || {
                let read = |name| fs::read(cluster.settings(id).data.join(name)).ok();
                cluster.admin().audit(false, PATIENCE).unwrap();
                stamps_on_disk(cluster, id).0.filter(|_| read("stamp") == read("log/stamp"))
            });
        };
        for harm in ["rm stamp", "echo rot >log/stamp", "echo rot | tee stamp >log/stamp"] {
            await_service(&cluster);
            cluster.stop(id);
            shell(&cluster, &format!("cd server-0; {harm}"));
            cluster.restart(id);
        }
        eventually("it objects to the store", || cluster.status(id).has_store_gone_back.then_some(()));
        eventually("it has loaded", || (replica(&cluster, id).last_index > 0).then_some(()));
        store::accept(AcceptArgs { cluster: cluster.option.clone(), accept_data_loss: true }).unwrap();
        await_service(&cluster);
    }
}

/// It reads the store through a view of it that takes no writes.
#[test]
fn a_disk_whose_server_could_only_read_the_store_takes_no_part_after_a_restore_has_missed_it() {
    struct View(PathBuf);
    impl Drop for View {
        fn drop(&mut self) {
            _ = Command::new("umount").arg("-l").arg(&self.0).status();
        }
    }

    let mut cluster = TestCluster::start(3, 1);
    work_and_stop(&mut cluster);
    shell(&cluster, "mkdir backup view; cp -a server-[01] backup");
    cluster.snapshot("store", "restored");
    let (old_stamp, _) = stamps_on_disk(&cluster, LAST);
    let view = View(cluster.description.base.join("view"));
    shell(&cluster, "mount --bind -o ro store view");
    ALL[..2].iter().for_each(|id| cluster.restart(*id));
    let description =
        Cluster { store: Store::Directory { path: "view".into() }, ..cluster.description.clone() };
    cluster.running.insert(LAST, Server::start(&description, cluster.settings(LAST)).unwrap());
    await_all(&cluster);
    let restored = Cluster { store: Store::Directory { path: "restored".into() }, ..description };
    let old_store = deputy_store::Store::open(&restored).unwrap();
    eventually("it has borrowed a stamp of the lost time", || {
        cluster.admin().audit(false, PATIENCE).unwrap();
        old_store.has_stamps(&stamps_on_disk(&cluster, LAST).1).unwrap().contains(&false).then_some(())
    });
    ALL.into_iter().for_each(|id| cluster.stop(id));
    assert_eq!(stamps_on_disk(&cluster, LAST).0, old_stamp);
    drop(view);

    shell(&cluster, "rm -r server-[01]; mv backup/* .");
    cluster.description = restored;
    ALL.into_iter().for_each(|id| cluster.restart(id));
    eventually("it objects to the store", || cluster.status(LAST).has_store_gone_back.then_some(()));
    assert_the_others_go_on(&mut cluster);
}

//! Audits of live servers, whose memory a test has damaged. `deputy-fsck` tests every kind of damage to a tree.

use std::fs;
use std::sync::mpsc;
use std::time::Duration;

use deputy_admin::commands::fsck;
use deputy_admin::{AdminError, Findings, LeaderCall, Progress};
use deputy_fsck::Violation;
use deputy_namespace::Namespace;
use deputy_packs::Packs;
use deputy_proto::{
    Answer, Batch, Edit, Extent, Ino, Instant, Moment, PackId, Query, Record, Resident, Seq, ServerId,
    SessionId, ShardId, decode, encode,
};
use deputy_replica::Waiting;
use deputy_server::Server;
use deputy_shard::{Config, Headroom, Policy, Shard};
use deputy_store::Store;
use parking_lot::Mutex;

use crate::harness::{FIRST, PATIENCE, ROOT_SHARD, TestCluster, eventually};
use crate::wire::Writer;

fn audit(cluster: &TestCluster) -> Findings {
    cluster.admin().audit(true, PATIENCE).unwrap()
}

fn run_fsck(cluster: &TestCluster, repair: bool) -> anyhow::Result<()> {
    fsck::run(fsck::Args {
        cluster: cluster.option.clone(),
        quick: false,
        repair,
        timeout: PATIENCE,
        json: false,
    })
}

/// Swaps a replica's core for one with a changed tree. The shard must be idle, and the replica up to date.
fn damage(cluster: &TestCluster, server: ServerId, edit: impl FnOnce(&mut Namespace) + Send + 'static) {
    let deputy_cluster::Cluster { shards, recall_timeout, reconnect_window, .. } = cluster.description;
    let (done, finished) = mpsc::channel();
    cluster.running[&server].shards()[0].with(move |replica| {
        let mut snapshot = replica.machine().snapshot();
        edit(snapshot.namespace_mut());
        let mut core = Shard::restore(
            Config { id: ROOT_SHARD, shards, recall_timeout, reconnect_window, policy: Default::default() },
            snapshot,
        );
        if replica.is_leading() {
            core.lead(Instant::default(), 0);
        }
        *replica.machine_mut() = core;
        done.send(()).unwrap();
    });
    finished.recv().unwrap();
}

#[test]
fn a_replica_that_differs_is_named_and_then_the_damage_itself() {
    let cluster = TestCluster::start(3, 2);
    let lost = Writer::open(&cluster).mkdir(Ino::ROOT, "lost");
    let sound = audit(&cluster);
    assert_eq!((sound.inodes, sound.entries, sound.replicas, &sound.violations[..]), (2, 1, 6, &[][..]));
    run_fsck(&cluster, false).unwrap();

    damage(&cluster, ServerId(2), move |tree| tree.remove(lost));
    let differs = Violation::ReplicasDiffer { shard: ROOT_SHARD, one: FIRST, other: ServerId(2) };
    assert_eq!(audit(&cluster).violations, [differs]);
    assert_eq!(run_fsck(&cluster, false).unwrap_err().to_string(), "violations found: 1");

    [ServerId(1), FIRST]
        .into_iter()
        .for_each(|server| damage(&cluster, server, move |tree| tree.remove(lost)));
    assert!(matches!(&audit(&cluster).violations[..], [Violation::Dangling(entry)] if entry.ino == lost));
}

#[test]
fn replicas_are_compared_at_one_index_while_the_log_moves() {
    let cluster = TestCluster::start(3, 1);
    let mut writer = Writer::open(&cluster);
    std::thread::scope(|scope| {
        let audits = scope.spawn(|| Vec::from_iter((0..20).map(|_| audit(&cluster))));
        for name in (0..40_000).take_while(|_| !audits.is_finished()) {
            writer.mkdir(Ino::ROOT, &name.to_string());
        }
        let audits = audits.join().unwrap();
        assert!(audits.iter().all(|it| it.violations.is_empty() && it.replicas == 3), "{audits:?}");
        assert!(audits[0].inodes < audits[19].inodes);
    });
}

#[test]
fn a_replica_that_is_down_is_reported_and_is_no_violation() {
    let mut cluster = TestCluster::start(3, 1);
    assert_eq!(audit(&cluster).replicas, 3);
    cluster.stop(FIRST);
    let findings = audit(&cluster);
    assert_eq!((findings.replicas, findings.absent.len(), findings.violations.len()), (2, 1, 0));
}

#[test]
fn packs_are_judged_though_the_leader_stops_once_the_tree_is_checked() {
    let cluster = TestCluster::start(3, 1);
    let (mut writer, mut admin) = (Writer::open(&cluster), cluster.admin());
    let packs = Packs::new(Store::open(&cluster.description).unwrap(), 0);
    for (name, uploaded) in [("whole", Some("contents")), ("short", Some("con")), ("missing", None)] {
        let batch = writer.batch_of(Ino::ROOT, &[name.into()], Some(8));
        if let Some(bytes) = uploaded {
            let (done, is_done) = mpsc::channel();
            let pack = PackId { shard: ROOT_SHARD, session: writer.session, batch: batch.seq };
            packs.upload(pack, vec![bytes.into()], false, move || done.send(()).unwrap());
            is_done.recv().unwrap();
        }
        writer.save(batch);
    }
    let state = Mutex::new((cluster, Vec::new()));
    let tell = |progress: Progress| {
        let (cluster, told) = &mut *state.lock();
        if told.is_empty() {
            let leader = || Some(cluster.admin().cluster_status().leader(ROOT_SHARD)?.0);
            cluster.stop(eventually("the shard has a leader", leader));
        }
        told.push((progress.read, progress.all));
    };
    let findings = admin.audit_telling(true, PATIENCE, &tell).unwrap();
    let mut victims = Vec::from_iter(findings.victims.iter().map(|it| it.name.to_string()));
    victims.sort();
    assert_eq!((findings.packs, findings.violations.len()), (3, 2), "{findings:?}");
    assert_eq!(victims, ["missing", "short"]);
    assert_eq!(state.lock().1, [(0, 3), (3, 3)]);
}

#[test]
fn a_file_whose_bundle_is_missing_is_reported_with_that_bundles_name() {
    let cluster = TestCluster::start(1, 1);
    let mut writer = Writer::open(&cluster);
    for name in 0..Policy::default().bundle_from_packs {
        let pack =
            PackId { shard: ROOT_SHARD, session: writer.session, batch: writer.saved.next() }.resident();
        let edit = Edit::Point(Extent { offset: 0, len: 8, pack, pack_offset: 0 });
        let batch = writer.batch_with(Ino::ROOT, &[name.to_string()], Some(edit));
        let mut records: Vec<Record> = decode(&batch.records).unwrap();
        records.insert(0, Record::Resident(Resident { pack, offset: 0, bytes: "contents".into() }));
        writer.save(Batch { records: encode(&records).into(), ..batch });
    }
    let bundle = eventually("there is a bundle", || {
        let (done, found) = mpsc::channel();
        cluster.running[&FIRST].shards()[0].with(move |replica| {
            replica.machine_mut().set_headroom(Headroom { resident_bytes: 0, ..Headroom::UNLIMITED });
            done.send(replica.machine().snapshot().extents().find(|it| it.pack.is_bundle())).unwrap();
        });
        Some(found.recv().unwrap()?.pack)
    });
    assert_eq!(audit(&cluster).violations, []);

    let deputy_cluster::Store::Directory { path } = cluster.description.resolved_store() else { panic!() };
    fs::remove_file(path.join(format!("{}/{bundle}", cluster.description.id))).unwrap();
    let reports = Vec::from_iter(audit(&cluster).violations.iter().map(Violation::to_string));
    let names_it = |report: &String| report.contains(&format!("from pack {bundle}:"));
    assert!(!reports.is_empty() && reports.iter().all(names_it), "{reports:?}");
}

/// A client that has a loan, and has yet to send its clone of a pack of shard 1. It has asked for no hold, which leaves the keeper as an
/// override that gave up the hold would.
fn unsaved_clone(cluster: &TestCluster) -> (Writer, Moment, Batch) {
    let mut writer = Writer::open(cluster);
    let Answer::Loan(loan) = writer.wire.ask(Query::Loan) else { panic!("no loan") };
    let borrow = Edit::Borrow(Extent { offset: 0, len: 8, pack: lent(1), pack_offset: 0 });
    let batch = writer.batch_with(Ino::ROOT, &["copy".into()], Some(borrow));
    (writer, loan, batch)
}

fn lent(batch: u64) -> PackId {
    PackId { shard: ShardId(1), session: SessionId(1), batch: Seq(batch) }
}

#[test]
fn a_keeper_gets_back_the_holds_that_clones_on_other_shards_need_once_those_are_saved() {
    let cluster = TestCluster::start(1, 2);
    let (mut writer, loan, batch) = unsaved_clone(&cluster);
    let restore = |timeout| cluster.admin().with_timeout(PATIENCE).restore_all_holds(timeout);
    audit(&cluster);
    let refusal = restore(Duration::ZERO).unwrap_err();
    assert!(matches!(refusal, AdminError::UnsavedClone(ROOT_SHARD, it) if it == writer.session), "{refusal}");

    let end =
        Batch { seq: batch.seq.next(), records: encode(&vec![Record::EndLoans { through: loan }]).into() };
    [batch, end].into_iter().for_each(|batch| writer.save(batch));
    restore(PATIENCE).unwrap();
    let is_held = |batch| {
        let call = LeaderCall::RestoreHolds([((lent(batch), ROOT_SHARD), loan)].into());
        cluster.admin().with_timeout(PATIENCE).call_leader::<bool>(ShardId(1), call).unwrap()
    };
    assert_eq!([1, 2].map(is_held), [true, false]);
}

#[test]
fn fsck_finds_a_clone_that_has_no_hold_and_a_repair_gives_it_one() {
    let cluster = TestCluster::start(1, 2);
    let (mut writer, _, batch) = unsaved_clone(&cluster);
    writer.save(batch);
    let unheld = Violation::Unheld { pack: lent(1), borrower: ROOT_SHARD };
    assert!(audit(&cluster).violations.contains(&unheld));
    // The pack itself is missing, which nothing mends.
    assert_eq!(run_fsck(&cluster, true).unwrap_err().to_string(), "violations found: 1");
    assert!(!audit(&cluster).violations.contains(&unheld));
}

#[test]
fn a_cluster_that_has_stored_files_is_not_formed_again() {
    let mut cluster = TestCluster::start(1, 1);
    cluster.stop(FIRST);
    let (done, uploaded) = mpsc::channel();
    let packs = Packs::new(Store::open(&cluster.description).unwrap(), 0);
    let pack = PackId { shard: ROOT_SHARD, session: SessionId(1), batch: Seq(1) };
    packs.upload(pack, vec!["contents".into()], false, move || done.send(()).unwrap());
    uploaded.recv().unwrap();

    let settings = cluster.settings(FIRST);
    fs::remove_dir_all(&settings.data).unwrap();
    Server::form(&cluster.description, &settings).unwrap();
    assert!(!settings.data.exists());
}

/// Its first start on the blank disk has left files there, and the store has no pack.
#[test]
fn a_cluster_that_has_served_is_not_formed_again() {
    let mut cluster = TestCluster::start(1, 1);
    let (settings, store) = (cluster.settings(FIRST), Store::open(&cluster.description).unwrap());
    let marks = || store.marks(ServerId(1)).unwrap();
    let before = marks();
    cluster.stop(FIRST);
    cluster.restart(FIRST);
    audit(&cluster);
    eventually("the server has written its marks", || (marks() != before).then_some(()));
    cluster.stop(FIRST);
    fs::remove_dir_all(&settings.data).unwrap();
    cluster.restart(FIRST);
    cluster.stop(FIRST);
    Server::form(&cluster.description, &settings).unwrap();

    let server = Server::start(&cluster.description, settings).unwrap();
    let (answer, answered) = mpsc::channel();
    server.shards()[0].with(move |replica| answer.send(replica.status().last_index).unwrap());
    assert_eq!(answered.recv().unwrap(), 0);
}

/// It would work out other first memberships than the real ones.
#[test]
fn a_server_that_was_added_later_is_never_formed() {
    let cluster = TestCluster::start(1, 1);
    let (mut grown, newcomer) = (cluster.description.clone(), ServerId(1));
    grown.servers.push(deputy_cluster::Server { id: newcomer, ..grown.servers[0].clone() });
    let authority = deputy_net::Authority::load(&grown.authority_file()).unwrap();
    authority
        .issue(deputy_net::Role::Server(newcomer))
        .unwrap()
        .save(&grown.server_credentials(newcomer))
        .unwrap();
    Server::form(&grown, &cluster.settings(newcomer)).unwrap();
    assert!(!cluster.settings(newcomer).data.exists());
}

#[test]
fn replicas_are_compared_by_themselves_and_the_one_that_differs_is_named_and_stops() {
    let cluster = TestCluster::start_with(3, 1, |settings| settings.compare_interval = PATIENCE / 200);
    let dir = Writer::open(&cluster).mkdir(Ino::ROOT, "dir");
    let status = || cluster.admin().cluster_status();
    eventually("all have digests", || {
        status().answers().all(|it| it.shards[0].digests.len() > 1).then_some(())
    });
    assert!(status().differences(ROOT_SHARD).is_empty());

    damage(&cluster, ServerId(2), move |tree| tree.postdate(dir));
    let pairs = [[FIRST, ServerId(2)], [ServerId(1), ServerId(2)]];
    eventually("the difference shows", || (status().differences(ROOT_SHARD) == pairs).then_some(()));
    let has_stopped =
        |server| cluster.running[&server].shards()[0].status().waiting == Some(Waiting::Differs);
    eventually("it stops", || has_stopped(ServerId(2)).then_some(()));
    assert!(!has_stopped(FIRST) && !has_stopped(ServerId(1)));
}

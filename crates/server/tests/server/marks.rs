//! What the store says of the cluster's past keeps no healthy shard from serving.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::symlink;
use std::thread::sleep;
use std::time::Duration;

use deputy_admin::commands::overrule;
use deputy_net::Credentials;
use deputy_proto::{Ino, ServerId, ShardId, encode};
use deputy_replica::{Mark, Position, Role, Waiting};
use deputy_server::Server;
use deputy_store::{MarksWriter, Store};

use crate::harness::{FIRST, PATIENCE, ROOT_SHARD, TestCluster, eventually};
use crate::wire::Writer;

fn await_leader(cluster: &TestCluster, shard: ShardId) {
    let leads = |id: &ServerId| cluster.status(*id).shards[usize::from(shard.0)].replica.role == Role::Leader;
    eventually("the shard has a leader", || cluster.running.keys().copied().find(leads));
}

pub(crate) fn servers_store(TestCluster { description, .. }: &TestCluster) -> Store {
    let credentials = Credentials::load(&description.server_credentials(FIRST), description.identity());
    Store::open_as(description, &credentials.unwrap()).unwrap()
}

#[test]
fn marks_that_a_client_has_written_stop_no_shard() {
    let mut cluster = TestCluster::start(1, 1);
    await_leader(&cluster, ROOT_SHARD);
    cluster.stop(FIRST);
    let ahead = Mark { commit: Position { term: 900, index: 9000 }, ..Mark::default() };
    let record = (Vec::<ServerId>::new(), BTreeMap::from([(ROOT_SHARD, ahead)]), 0u64);
    let store = Store::open_as(&cluster.description, &cluster.client).unwrap();
    for (server, store) in [(1, store), (2, Store::open(&cluster.description).unwrap())] {
        MarksWriter::new(store, ServerId(server)).write(encode(&record).into()).unwrap();
    }
    cluster.restart(FIRST);
    let mark = eventually("it has read the marks", || cluster.status(FIRST).shards[0].replica.mark);
    assert!(mark.commit.index < ahead.commit.index, "{mark:?}");
    await_leader(&cluster, ROOT_SHARD);
}

#[test]
fn founders_may_be_formed_while_the_shards_of_the_first_already_serve() {
    let mut cluster = TestCluster::described(5, 5, |_| ());
    let store = servers_store(&cluster);
    let marks = || store.marks(ServerId(9)).unwrap();
    (0..3).for_each(|id| cluster.found(ServerId(id)));
    // With five shards, an object that has marks is much longer than a list of founders.
    eventually("a shard has served", || {
        marks().iter().find(|(_, it)| it.as_ref().unwrap().len() > 20).map(drop)
    });
    for id in (3..5).map(ServerId) {
        cluster.found(id);
        assert!(marks().iter().any(|(name, _)| name.server() == id), "server {id} was not formed");
    }
    (0..5).for_each(|shard| await_leader(&cluster, ShardId(shard)));
}

/// A write may hang for a minute, and would hold up the ticket that its cold start needs.
#[test]
fn a_server_that_only_waits_for_its_peers_writes_nothing() {
    let mut cluster = TestCluster::described(3, 1, |_| ());
    let store = servers_store(&cluster);
    Server::form(&cluster.description, &cluster.settings(FIRST)).unwrap();
    let served = Mark { commit: Position { term: 1, index: 9 }, ..Mark::default() };
    let record = (Vec::<ServerId>::new(), BTreeMap::from([(ROOT_SHARD, served)]), 0u64);
    MarksWriter::new(store.clone(), ServerId(1)).write(encode(&record).into()).unwrap();
    cluster.restart(FIRST);
    eventually("it has read the marks", || {
        cluster.status(FIRST).shards[0].replica.mark.filter(Mark::has_served)
    });
    sleep(Duration::from_secs(1));
    assert_eq!(store.tickets(), Ok(0..0));
}

/// No override could get past these: it would run out of terms, or of ids.
#[test]
fn marks_that_no_shard_can_have_reached_are_ignored() {
    let mut cluster = TestCluster::start(1, 1);
    let store = servers_store(&cluster);
    await_leader(&cluster, ROOT_SHARD);
    cluster.stop(FIRST);
    let at = |term| Mark { commit: Position { term, index: 9 }, ..Mark::default() };
    let forged = [
        at(u64::MAX),
        at(65_535_000_000),
        Mark { era: 65_535, ..Mark::default() },
        Mark { overrides: u64::MAX, ..Mark::default() },
    ];
    for (server, mark) in (1..).map(ServerId).zip(forged) {
        let record = (Vec::<ServerId>::new(), BTreeMap::from([(ROOT_SHARD, mark)]), 0u64);
        MarksWriter::new(store.clone(), server).write(encode(&record).into()).unwrap();
    }
    MarksWriter::new(store, FIRST).write("damaged".into()).unwrap();
    cluster.restart(FIRST);
    let mark = eventually("it has read the marks", || cluster.status(FIRST).shards[0].replica.mark);
    assert!(mark.era < 10 && mark.overrides == 0, "{mark:?}");
    await_leader(&cluster, ROOT_SHARD);
}

/// Puts a file that not even root may read among the marks of `server`. It is the newest, since an older one is not waited for.
fn spoil(cluster: &TestCluster, server: u32) {
    let deputy_cluster::Store::Directory { path } = cluster.description.resolved_store() else {
        unreachable!()
    };
    let marks = path.join(cluster.description.id.to_string()).join("marks");
    symlink("/proc/sys/vm/drop_caches", marks.join("link")).unwrap();
    fs::rename(marks.join("link"), marks.join(format!("2-{}", 9 << 32 | u64::from(server)))).unwrap();
}

#[test]
fn an_override_ends_the_wait_for_marks_that_cannot_be_read() {
    // The second is a server that is long gone.
    for owner in [0, 7] {
        let mut cluster = TestCluster::described(1, 1, |_| ());
        Server::form(&cluster.description, &cluster.settings(FIRST)).unwrap();
        spoil(&cluster, owner);
        cluster.restart(FIRST);
        let replica = || cluster.status(FIRST).shards[0].replica.clone();
        eventually("it has read the rest", || replica().mark);
        assert_eq!(replica().waiting, Some(Waiting::Store));
        let args = overrule::Args {
            cluster: cluster.option.clone(),
            shard: None,
            from: None,
            stopped: Vec::new(),
            accept_data_loss: true,
        };
        overrule::run(args).unwrap();
        await_leader(&cluster, ROOT_SHARD);
        cluster.stop(FIRST);
        cluster.restart(FIRST);
        await_leader(&cluster, ROOT_SHARD);
    }
}

#[test]
fn a_short_store_lease_has_the_store_read_more_often_than_every_ten_seconds() {
    let mut cluster = TestCluster::described(1, 1, |_| ());
    cluster.description.store_lease = Duration::from_secs(5);
    cluster.found(FIRST);
    let (mut writer, mut begun) = (MarksWriter::new(servers_store(&cluster), ServerId(1)), 0);
    let mut await_reading = || {
        begun += 1;
        let record =
            (Vec::<ServerId>::new(), BTreeMap::from([(ROOT_SHARD, Mark { begun, ..Mark::default() })]), 0u64);
        writer.write(encode(&record).into()).unwrap();
        eventually("it has read that", || {
            cluster.status(FIRST).shards[0].replica.mark.filter(|it| it.begun == begun)
        });
    };
    eventually("one reading soon follows another", || {
        let began = std::time::Instant::now();
        (0..2).for_each(|_| await_reading());
        (began.elapsed() < Duration::from_secs(8)).then_some(())
    });
}

/// Marks have just been written, so the next are not due before the stop.
#[test]
fn a_disk_from_the_last_moment_before_a_clean_stop_waits_for_what_was_saved_since() {
    let mut cluster = TestCluster::start_with(1, 1, |settings| settings.stop_patience = PATIENCE);
    let (disk, mut writer) = (cluster.settings(FIRST).data, Writer::open(&cluster));
    let (backup, store) = (disk.with_extension("backup"), Store::open(&cluster.description).unwrap());
    let newest = || store.marks(ServerId(9)).unwrap().pop().map(|(name, _)| name);
    let before = newest();
    writer.mkdir(Ino::ROOT, "backed up");
    eventually("it has written marks", || (newest() != before).then_some(()));
    deputy_local::snapshot(&disk, &backup).unwrap();
    writer.mkdir(Ino::ROOT, "saved since");
    cluster.stop(FIRST);

    fs::remove_dir_all(&disk).and_then(|()| fs::rename(backup, disk)).unwrap();
    cluster.restart(FIRST);
    let replica = eventually("it has made up its mind", || {
        Some(cluster.status(FIRST).shards[0].replica.clone())
            .filter(|it| it.role == Role::Leader || matches!(it.waiting, Some(Waiting::Lost { .. })))
    });
    assert_eq!(replica.role, Role::Recovering);
}

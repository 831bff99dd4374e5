//! What an operator can see and do.

use std::path::Path;

use deputy_admin::commands::{evict, overrule};
use deputy_admin::{AdminError, Holder};
use deputy_proto::{Ino, Mode, Reply, ServerId, ShardId, Span};

use crate::harness::{FIRST, ROOT_SHARD, TestCluster, eventually};
use crate::wire::{Wire, Writer};

#[test]
fn a_path_leads_to_its_holder_and_back() {
    let cluster = TestCluster::start(3, 2);
    let mut writer = Writer::open(&cluster);
    let jobs = writer.mkdir(Ino::ROOT, "jobs");
    let job = writer.mkdir(jobs, "17");

    let mut admin = cluster.admin();
    assert_eq!(admin.resolve(Path::new("/jobs/./17/../17")).unwrap(), job);
    assert_eq!(admin.path_of(ROOT_SHARD, job).unwrap(), "/jobs/17");
    assert_eq!(admin.path_of(ROOT_SHARD, Ino::ROOT).unwrap(), "/");
    let holder = Holder {
        session: writer.session,
        label: "tester".into(),
        certificate: format!("{:032x}", cluster.client.principal().0),
        mode: Mode::Write,
        span: Span::Whole,
    };
    assert_eq!(admin.holders(job).unwrap(), (ROOT_SHARD, vec![holder]));
    assert!(matches!(admin.resolve(Path::new("/jobs/18")), Err(AdminError::NoSuchPath(_))));
    assert!(matches!(admin.sessions(ShardId(2)), Err(AdminError::NoSuchShard(_))));
}

#[test]
fn an_evicted_session_hears_of_it_and_keeps_what_it_saved() {
    let cluster = TestCluster::start(3, 1);
    let mut writer = Writer::open(&cluster);
    writer.mkdir(Ino::ROOT, "kept");
    let evict = |label: &str| {
        evict::run(evict::Args {
            cluster: cluster.option.clone(),
            session: None,
            label: Some(label.into()),
            worker: None,
            end_claims: false,
        })
    };
    assert!(evict("nobody").is_err());
    evict("tester").unwrap();
    let saved = writer
        .wire
        .expect(|_, reply| if let Reply::Ended { saved, .. } = reply { Some(*saved) } else { None });
    assert_eq!(saved, Some(writer.saved));
    let kept = cluster.admin().resolve(Path::new("kept")).unwrap();
    assert_eq!(cluster.admin().holders(kept).unwrap().1, []);
}

#[test]
fn a_server_that_keeps_no_replica_points_to_the_leader() {
    let cluster = TestCluster::start(5, 1);
    Writer::open(&cluster);
    let statuses = cluster.admin().cluster_status();
    let (leader, status) = statuses.leader(ROOT_SHARD).unwrap();
    let is_spare = |id: &ServerId| !status.replica.membership.placement.contains(id);
    let spare = cluster.description.server_ids().into_iter().find(is_spare).unwrap();
    let mut wire = Wire::connect(&cluster, spare, &cluster.client);
    eventually("it names the leader", || {
        wire.say_hello(ROOT_SHARD, None);
        let reply = wire.expect(|_, reply| Some(reply.clone()));
        matches!(reply, Reply::NotLeader { leader: Some(named), .. } if named == leader).then_some(())
    });
}

#[test]
fn a_shard_that_waits_for_a_dead_server_says_so_and_can_be_overruled() {
    let mut cluster = TestCluster::start(3, 1);
    let mut writer = Writer::open(&cluster);
    writer.mkdir(Ino::ROOT, "saved");
    eventually("every replica has it", || {
        let statuses = cluster.admin().cluster_status();
        statuses
            .answers()
            .all(|server| server.shards[0].core.is_some_and(|core| core.changes == 1))
            .then_some(())
    });
    cluster.running.clear();
    [0, 1].into_iter().for_each(|id| cluster.restart(ServerId(id)));
    eventually("both say that they wait", || {
        let statuses = cluster.admin().cluster_status();
        assert!(statuses.leader(ROOT_SHARD).is_none());
        assert!(
            statuses.servers[&ServerId(2)]
                .as_ref()
                .unwrap_err()
                .to_string()
                .contains(&cluster.address(ServerId(2)))
        );
        statuses
            .answers()
            .all(|server| {
                server.shards[0].core.is_some()
                    && server.shards[0].replica.waiting.as_ref().is_some_and(|why| why.can_be_overridden())
            })
            .then_some(())
    });

    let overrule = |stopped: &[u32], accept_data_loss| {
        let (cluster, stopped) = (cluster.option.clone(), stopped.to_vec());
        overrule::run(overrule::Args { cluster, shard: None, from: None, stopped, accept_data_loss })
    };
    assert!(overrule(&[], true).unwrap_err().to_string().contains("add --stopped 2"));
    assert!(overrule(&[2], false).unwrap_err().to_string().contains("--accept-data-loss"));
    overrule(&[2], true).unwrap();
    writer.resume(&cluster);
    writer.mkdir(Ino::ROOT, "more");
}

#[test]
fn metrics_follow_the_work() {
    let cluster = TestCluster::start(1, 2);
    Writer::open(&cluster).mkdir(Ino::ROOT, "one");
    let page = cluster.running[&FIRST].metrics()();
    for line in [
        "deputy_shard_changes_total{shard=\"0\"} 1",
        "deputy_shard_changes_total{shard=\"1\"} 0",
        "deputy_shard_is_leader{shard=\"0\"} 1",
        "# TYPE deputy_shard_changes_total counter",
    ] {
        assert!(page.lines().any(|each| each == line), "{line} is not in\n{page}");
    }
}

//! A committed entry that can't be applied stops its own replica, loudly, and no other.

use std::error::Error;

use deputy_cluster::Cluster;
use deputy_local::Node::Server;
use deputy_proto::{Batch, Instant, Principal, Request, Seq, ServerId, ShardId};
use deputy_replica::{Limits, Machine, PeerMessage, Role, ShardInput};
use deputy_replica_host::{Handle, Host, Identity, Sink};
use deputy_shard::{Config, ConnId, Shard};

use crate::harness::{TestCluster, bash, eventually, fail};

/// Stands for a faulty build: it accepts any entry, and proposes the one that it was given.
struct Vandal(Option<Vec<u8>>);

impl Machine for Vandal {
    type Config = Option<Vec<u8>>;
    type Snapshot = ();
    type Input = ();
    type Output = ();

    fn new(entry: Self::Config) -> Vandal {
        Vandal(entry)
    }
    fn restore(entry: Self::Config, (): ()) -> Vandal {
        Vandal(entry)
    }
    fn snapshot(&self) {}
    fn to_chunks((): &()) -> impl Iterator<Item = Vec<u8>> {
        std::iter::empty()
    }
    fn from_chunks(_: impl Iterator<Item = Vec<u8>>) -> Result<(), String> {
        Ok(())
    }
    fn lead(&mut self, _: Instant, _: u64) {}
    fn follow(&mut self, _: Option<ServerId>) {}
    fn tick(&mut self, _: Instant) {}
    fn propose(&mut self, _: Instant) -> Option<Vec<u8>> {
        self.0.take()
    }
    fn apply(&mut self, _: Instant, _: &[u8]) -> Result<(), Box<dyn Error>> {
        Ok(())
    }
    fn on_input(&mut self, _: Instant, (): ()) {}
    fn is_full(&self) -> bool {
        false
    }
    fn poll_output(&mut self) -> Option<()> {
        None
    }
}

struct Nowhere;

impl<M: Machine> Sink<M> for Nowhere {
    fn send(&mut self, _: ServerId, _: PeerMessage) {}
    fn output(&mut self, _: M::Output) {}
    fn flush(&mut self) {}
    fn has_room(&mut self) {}
}

/// Runs another program on the disk of a cluster's only server.
fn host<M: Machine>(cluster: &TestCluster, config: impl Fn(ShardId) -> M::Config) -> Host<M> {
    let (description, server) = (cluster.description(), ServerId(0));
    let identity = Identity { cluster: description.id.as_u128(), server, shards: description.shards };
    let (disk, limits) = (cluster.layout.disk(0), Limits::default());
    let host = Host::start(&disk, identity, vec![server], limits, config, |_| Box::new(Nowhere)).unwrap();
    host.handles().iter().for_each(|handle| handle.with(|replica| replica.do_without_a_store()));
    host
}

/// Waits until `shard` leads and has applied its whole log, which must be longer than `index`. Returns its new length.
fn await_commit<M: Machine>(shard: &Handle<M>, index: u64) -> u64 {
    eventually("it is committed", || {
        let status = shard.status();
        status.role == Role::Leader && status.applied_index == status.last_index && status.last_index > index
    });
    shard.status().last_index
}

/// Commits nonsense to shard 1. Returns its index.
fn commit_nonsense(cluster: &TestCluster) -> u64 {
    let host = host::<Vandal>(cluster, |shard| (shard == ShardId(1)).then(|| vec![0xff; 64]));
    await_commit(&host.handles()[1], 0)
}

#[test]
fn the_other_shards_of_the_same_server_go_on() {
    let cluster = TestCluster::up("--servers 1 --shards 2");
    bash(&cluster.mount(0), "echo before > f; sync f");
    cluster.kill(&[Server(0)]);
    let complaint = format!("entry {} cannot be applied", commit_nonsense(&cluster));

    assert!(fail(&mut cluster.up_command()).contains(&complaint));
    let status = fail(&mut cluster.command("status"));
    assert!(
        status.contains("UNAVAILABLE") && status.contains(&format!("shard 1: server 0: {complaint}")),
        "{status}"
    );
    assert!(cluster.log(Server(0)).lines().any(|line| line.contains("ERROR") && line.contains(&complaint)));
    assert!(cluster.metrics(Server(0)).contains("deputy_shard_is_stopped{shard=\"1\"} 1"));
    assert_eq!(bash(&cluster.mount(0), "echo after >> f; sync f; cat f"), "before\nafter\n");
}

fn bare_shards(cluster: &TestCluster) -> Host<Shard> {
    let Cluster { shards, recall_timeout, reconnect_window, .. } = cluster.description();
    let policy = Default::default();
    host(cluster, |id| Config { id, shards, recall_timeout, reconnect_window, policy })
}

/// No later entry has the leader's verdict on that batch, so nobody can have been told that it is saved.
#[test]
fn a_log_that_ends_in_a_refused_batch_needs_no_operator_after_a_crash() {
    let cluster = TestCluster::up("--servers 1 --shards 1 --mounts 0");
    cluster.kill(&[Server(0)]);
    let host = bare_shards(&cluster);
    let shard = &host.handles()[0];
    let mut index = await_commit(shard, 0);
    for request in [
        Request::Hello {
            sent: Instant::default(),
            resume: None,
            opening: None,
            label: String::new(),
            seen: Default::default(),
            in_touch_for: Default::default(),
        },
        Request::Batch(Batch { seq: Seq(1), records: vec![0xff; 64].into() }),
    ] {
        shard.submit([ShardInput::Request { conn: ConnId(0), who: Principal(0), request }], 0);
        index = await_commit(shard, index);
    }
    drop(host);
    cluster.revive();
}

//! A committed entry that can't be applied stops its own replica, loudly, and no other.

use std::error::Error;

use deputy_local::Node::Server;
use deputy_proto::{Instant, ServerId, ShardId};
use deputy_replica::{Limits, Machine, PeerMessage, Role};
use deputy_replica_host::{Host, Identity, Sink};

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

impl Sink<Vandal> for Nowhere {
    fn send(&mut self, _: ServerId, _: PeerMessage) {}
    fn output(&mut self, (): ()) {}
    fn flush(&mut self) {}
    fn has_room(&mut self) {}
}

/// Commits nonsense to shard 1 on the disk of a cluster's only server. Returns its index.
fn commit_nonsense(cluster: &TestCluster) -> u64 {
    let (description, server) = (cluster.description(), ServerId(0));
    let identity = Identity { cluster: description.id.as_u128(), server, shards: description.shards };
    let entry = |shard| (shard == ShardId(1)).then(|| vec![0xff; 64]);
    let (disk, limits) = (cluster.layout.disk(0), Limits::default());
    let host =
        Host::<Vandal>::start(&disk, identity, vec![server], limits, entry, |_| Box::new(Nowhere)).unwrap();
    let status = || host.handles()[1].status();
    eventually("it is committed", || {
        let status = status();
        status.role == Role::Leader && status.applied_index == status.last_index
    });
    status().last_index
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

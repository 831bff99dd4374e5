//! Full shards, greedy clients and idle strangers cost bounded memory, and leave the rest served.

use std::io::Read;
use std::net::TcpStream;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use deputy_net::{BlockingLink, ClientKey, DialEvent, Dialer, LinkError, Purpose, ToServer};
use deputy_proto::{
    Batch, Ino, Instant, Intent, MAX_REQUEST_BYTES, Query, QueryId, Refusal, Reply, Request, Seq, ShardId,
    encode,
};

use crate::harness::{FIRST, PATIENCE, ROOT_SHARD, TestCluster, eventually};
use crate::wire::{Wire, Writer};

const OTHER_SHARD: ShardId = ShardId(1);
const BUDGET: usize = 4 * MAX_REQUEST_BYTES;

/// Holds up `shard`'s thread until the result is dropped.
fn stall(cluster: &TestCluster, shard: ShardId) -> mpsc::Sender<()> {
    let (hold, held) = mpsc::channel();
    cluster.running[&FIRST].shards()[usize::from(shard.0)].with(move |_| _ = held.recv());
    hold
}

/// A repeat of a saved batch, which a shard has to queue and log like any other before it drops it.
fn ballast() -> Request {
    Request::Batch(Batch { seq: Seq(0), records: vec![0; 1 << 20].into() })
}

#[test]
fn a_full_shard_pushes_back_keeps_order_and_lets_the_other_shard_renew() {
    let cluster = TestCluster::start(1, 2);
    let mut writer = Writer::open(&cluster);
    eventually("the other shard serves", || writer.wire.hello(OTHER_SHARD, None));
    let mut flooder = Wire::connect(&cluster, FIRST, &cluster.client);
    flooder.hello(ROOT_SHARD, None).unwrap();

    let hold = stall(&cluster, ROOT_SHARD);
    let flood = thread::spawn(move || (0..200).for_each(|_| flooder.send(ROOT_SHARD, ballast())));
    eventually("the flood is held back", || {
        writer.wire.0.keep_alive().unwrap();
        let status = cluster.status(FIRST);
        (status.shards[0].full && status.buffered_bytes >= 2 * MAX_REQUEST_BYTES as u64).then_some(())
    });
    for seq in 1..=100 {
        let batch = Batch { seq: Seq(seq), ..writer.batch(Ino::ROOT, &[seq.to_string()]) };
        writer.wire.send(ROOT_SHARD, Request::Batch(batch));
        writer.wire.send(
            OTHER_SHARD,
            Request::Renew {
                sent: Instant(seq),
                progress: deputy_proto::Progress::Done,
                distance: deputy_proto::Distance::Near,
            },
        );
        writer
            .wire
            .expect(|_, reply| matches!(reply, Reply::Renewed { sent, .. } if sent.0 == seq).then_some(()));
    }
    let status = cluster.status(FIRST);
    assert!(status.buffered_bytes < 3 * MAX_REQUEST_BYTES as u64, "{}", status.buffered_bytes);
    assert!(status.client_traffic.received_bytes < 100 << 20 && !flood.is_finished());

    drop(hold);
    writer.wire.expect(|_, reply| matches!(reply, Reply::Saved { through: Seq(100), .. }).then_some(()));
    flood.join().unwrap();
}

#[test]
fn a_client_that_is_held_back_for_long_is_not_taken_for_dead_and_raft_goes_on() {
    let cluster = TestCluster::start(3, 4);
    let (stuck, lively) = (ShardId(0), ShardId(3));
    let mut wire = Wire::connect(&cluster, FIRST, &cluster.client);
    eventually("the first server leads the lively shard", || wire.hello(lively, None));
    let mut flooder = Wire::connect(&cluster, FIRST, &cluster.client);

    let hold = stall(&cluster, stuck);
    let flood = thread::spawn(move || (0..100).for_each(|_| flooder.send(stuck, ballast())));
    // Each renewal takes a round of Raft. Together they outlast the silence that ends a connection.
    for round in 0..100 {
        wire.send(
            lively,
            Request::Renew {
                sent: Instant(round),
                progress: deputy_proto::Progress::Done,
                distance: deputy_proto::Distance::Near,
            },
        );
        wire.expect(|_, reply| matches!(reply, Reply::Renewed { .. }).then_some(()));
        thread::sleep(Duration::from_millis(100));
    }
    assert!(!flood.is_finished());
    drop(hold);
    flood.join().unwrap();
}

#[test]
fn the_wait_of_requests_that_are_held_back_is_known_for_their_shard_alone() {
    let cluster = TestCluster::start(1, 2);
    let mut flooder = Wire::connect(&cluster, FIRST, &cluster.client);
    eventually("the shard serves", || flooder.hello(ROOT_SHARD, None));
    let is_long = |shard| cluster.running[&FIRST].wait_ahead_of(shard) >= Duration::from_secs(1);

    let hold = stall(&cluster, ROOT_SHARD);
    let flood = thread::spawn(move || (0..100).for_each(|_| flooder.send(ROOT_SHARD, ballast())));
    eventually("they have waited", || (is_long(ROOT_SHARD) && !is_long(OTHER_SHARD)).then_some(()));
    drop(hold);
    flood.join().unwrap();
    eventually("none waits any more", || (!is_long(ROOT_SHARD)).then_some(()));
}

#[test]
fn unfinished_frames_cannot_outgrow_the_budget() {
    let cluster = TestCluster::start_with(1, 1, |settings| settings.max_buffered_bytes = Some(BUDGET));
    let mut writer = Writer::open(&cluster);
    let unfinished =
        [&(MAX_REQUEST_BYTES as u32).to_le_bytes(), &vec![1; MAX_REQUEST_BYTES - 1][..]].concat();
    let mut hogs = Vec::new();
    for round in 0..20 {
        hogs.push(Wire::connect(&cluster, FIRST, &cluster.client));
        hogs[round].send_raw(&unfinished);
        writer.mkdir(Ino::ROOT, &round.to_string());
    }
    eventually("all but four have been refused", || {
        let status = cluster.status(FIRST);
        assert!(status.buffered_bytes < (BUDGET + MAX_REQUEST_BYTES) as u64);
        (status.refusals >= 16).then_some(())
    });
}

#[test]
fn a_client_that_asks_and_never_reads_is_dropped() {
    let mut cluster = TestCluster::described(1, 1, |settings| settings.max_buffered_bytes = Some(BUDGET));
    // After about a recall timeout, all but a few queries are sent back as stalled, and those can't fill the buffers.
    cluster.description.recall_timeout = 2 * PATIENCE;
    cluster.found(FIRST);
    let mut writer = Writer::open(&cluster);
    let names: Vec<_> = (0..4000).map(|n| format!("{n:0250}")).collect();
    let batch = writer.batch(Ino::ROOT, &names);
    writer.save(batch);
    for id in 2..200 {
        let query = Query::Right {
            ino: Ino::ROOT,
            intent: Intent::List,
            also: Vec::new(),
            prefetch: 0,
            call_age: Default::default(),
        };
        let request = Request::Query { id: QueryId(id), query };
        if writer.wire.0.send(&ToServer { shard: ROOT_SHARD, request }).is_err() {
            break;
        }
    }
    eventually("it is refused and gone", || {
        // It claims to have read everything, or the shard would send it too little for that.
        writer.wire.0.send(&ToServer { shard: ROOT_SHARD, request: Request::Bookmark(u64::MAX) }).ok();
        let status = cluster.status(FIRST);
        assert!(status.buffered_bytes < (BUDGET + MAX_REQUEST_BYTES) as u64);
        (status.refusals == 1 && status.connections == 0).then_some(())
    });
    writer.resume(&cluster);
}

#[test]
fn one_client_too_many_is_told_so_and_gets_in_later() {
    let cluster = TestCluster::start_with(1, 1, |settings| settings.max_connections = 2);
    let dial =
        || BlockingLink::dial(&cluster.client, FIRST, &cluster.address(FIRST), Purpose::Sessions, PATIENCE);
    let (first, _second) = (dial().unwrap(), dial().unwrap());
    assert!(matches!(dial(), Err(LinkError::Refused(Refusal::Limit(_)))));
    assert_eq!(cluster.status(FIRST).connections, 2, "an operator is always let in");
    drop(first);
    eventually("there is room again", || dial().ok());
}

#[test]
fn silent_strangers_and_silent_clients_are_shown_out() {
    let cluster = TestCluster::start(1, 1);
    let strangers: Vec<_> = (0..200).map(|_| TcpStream::connect(cluster.address(FIRST)).unwrap()).collect();
    let mut writer = Writer::open(&cluster);
    for mut stranger in strangers {
        stranger.set_read_timeout(Some(PATIENCE)).unwrap();
        assert_eq!(stranger.read(&mut [0]).unwrap(), 0);
    }
    eventually("the shard knows that the writer has gone", || {
        (!cluster.admin().sessions(ROOT_SHARD).unwrap()[0].connected).then_some(())
    });
    writer.resume(&cluster);
}

#[test]
fn a_crowd_that_calls_at_once_gets_its_own_replies() {
    const CLIENTS: u32 = 200;
    let cluster = TestCluster::start(1, 1);
    Writer::open(&cluster);
    let addresses = [(FIRST, cluster.address(FIRST))].into();
    let mut dialer = Dialer::new(&cluster.client, addresses, Duration::ZERO).unwrap();
    for client in 0..CLIENTS {
        let hello = Request::Hello {
            sent: Instant(client.into()),
            resume: None,
            opening: None,
            label: String::new(),
            seen: Default::default(),
            in_touch_for: Default::default(),
        };
        dialer.send(ClientKey(client), FIRST, ROOT_SHARD, &hello);
    }
    let mut saved = 0;
    eventually("each has saved a batch", || {
        dialer.turn(None).unwrap();
        while let Some(event) = dialer.poll_event() {
            if let DialEvent::Store(_) = event {
                continue;
            }
            let DialEvent::Reply { client, reply, .. } = event else { panic!("{event:?}") };
            match reply {
                Reply::Welcome { sent, .. } => {
                    assert_eq!(sent.0, u64::from(client.0));
                    let empty = Batch { seq: Seq(1), records: encode::<[u8]>(&[]).into() };
                    dialer.send(client, FIRST, ROOT_SHARD, &Request::Batch(empty));
                }
                Reply::Saved { through, .. } => saved += through.0,
                other => panic!("{other:?}"),
            }
        }
        (saved == u64::from(CLIENTS)).then_some(())
    });
}

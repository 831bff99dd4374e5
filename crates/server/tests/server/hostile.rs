//! A malformed, oversized or out-of-order message gets a clear error and ends that connection. No server
//! crashes, and nothing is lost.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use deputy_net::{BlockingLink, GreetingReply, Link, LinkError, MAX_GREETING_BYTES, Outbox, ToServer};
use deputy_proto::{
    Answer, Batch, Format, Ino, Instant, MAX_REQUEST_BYTES, Query, Refusal, Request, Seq, ShardId, Space,
    encode,
};

use crate::harness::{FIRST, PATIENCE, ROOT_SHARD, TestCluster, eventually};
use crate::wire::{Wire, Writer};

const RENEW: Request = Request::Renew {
    sent: Instant(0),
    progress: deputy_proto::Progress::Done,
    distance: deputy_proto::Distance::Near,
};

fn framed(payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_le_bytes(), payload].concat()
}

/// The refusal that `offend` earns in the middle of a session's work, which must then go on unharmed.
fn refusal_for(offend: impl FnOnce(&mut Writer)) -> Refusal {
    let cluster = TestCluster::start(3, 1);
    let mut writer = Writer::open(&cluster);
    let before = writer.mkdir(Ino::ROOT, "before");
    offend(&mut writer);
    let refusal = writer.wire.refusal();
    writer.resume(&cluster);
    let after = writer.mkdir(Ino::ROOT, "after");

    let mut admin = cluster.admin();
    assert_eq!(admin.resolve(Path::new("/before")).unwrap(), before);
    assert_eq!(admin.resolve(Path::new("/after")).unwrap(), after);
    eventually("all three replicas have both changes and no others", || {
        let statuses = admin.cluster_status();
        let whole =
            statuses.answers().filter(|server| server.shards[0].core.is_some_and(|core| core.changes == 2));
        (whole.count() == 3).then_some(())
    });
    refusal
}

#[test]
fn a_frame_that_is_no_request() {
    let refusal = refusal_for(|writer| writer.wire.send_raw(&framed(&[0, 99, 1, 2, 3])));
    assert!(matches!(refusal, Refusal::Malformed(_)), "{refusal}");
}

#[test]
fn a_request_with_bytes_after_it_and_a_good_batch_behind_it() {
    let refusal = refusal_for(|writer| {
        let bad = [encode(&ToServer { shard: ROOT_SHARD, request: RENEW }), vec![7]].concat();
        let request = Request::Batch(writer.batch(Ino::ROOT, &["too-late".into()]));
        writer
            .wire
            .send_raw(&[framed(&bad), framed(&encode(&ToServer { shard: ROOT_SHARD, request }))].concat());
    });
    assert_eq!(refusal.to_string(), "malformed message: 1 stray bytes after the end");
}

#[test]
fn a_batch_whose_records_are_nonsense() {
    let refusal = refusal_for(|writer| {
        let batch = Batch { seq: writer.saved.next(), records: vec![0xff; 40].into() };
        writer.wire.send(ROOT_SHARD, Request::Batch(batch));
    });
    assert!(matches!(refusal, Refusal::Malformed(_)), "{refusal}");
}

#[test]
fn a_header_that_announces_four_gigabytes() {
    let refusal = refusal_for(|writer| writer.wire.send_raw(&u32::MAX.to_le_bytes()));
    assert!(matches!(refusal, Refusal::Oversized { bytes: 0xffff_ffff, .. }), "{refusal}");
}

#[test]
fn an_oversized_batch_sent_in_full_still_hears_why() {
    let refusal = refusal_for(|writer| {
        let batch = Batch { seq: writer.saved.next(), records: vec![0; 4 * MAX_REQUEST_BYTES].into() };
        writer.wire.send(ROOT_SHARD, Request::Batch(batch));
    });
    assert!(matches!(refusal, Refusal::Oversized { .. }), "{refusal}");
}

#[test]
fn a_gap_in_the_stream() {
    let refusal = refusal_for(|writer| {
        let batch = Batch { seq: Seq(3), ..writer.batch(Ino::ROOT, &["early".into()]) };
        writer.wire.send(ROOT_SHARD, Request::Batch(batch));
    });
    assert_eq!(refusal, Refusal::OutOfOrder { got: Seq(3), expected: Seq(2) });
}

#[test]
fn a_shard_that_does_not_exist() {
    assert_eq!(refusal_for(|writer| writer.wire.send(ShardId(1), RENEW)), Refusal::NoSuchShard(ShardId(1)));
}

#[test]
fn a_bad_greeting_is_refused_with_the_reason() {
    let cluster = TestCluster::start(1, 1);
    let verdict = |bytes: &[u8]| {
        let link = Link::dial_ungreeted(&cluster.client, FIRST, cluster.address(FIRST).parse().unwrap());
        let (mut link, mut outbox) = (BlockingLink::new(link.unwrap()), Outbox::default());
        outbox.push_framed(bytes);
        link.send_all(outbox).unwrap();
        match link.receive_with(MAX_GREETING_BYTES, PATIENCE, GreetingReply::read) {
            Err(LinkError::Refused(refusal)) => refusal,
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(
        verdict(&framed(b"deputy\x63\x00 and more")),
        Refusal::Version { theirs: 99, ours: Format::NEWEST.number() }
    );
    assert!(cluster.status(FIRST).refused_node.unwrap().contains("format 99"));
    assert!(matches!(verdict(&framed(b"hello")), Refusal::Malformed(_)));
    assert!(matches!(verdict(&framed(&[0; 5000])), Refusal::Oversized { .. }));
}

#[test]
fn a_caller_without_tls_is_hung_up_on() {
    let cluster = TestCluster::start(1, 1);
    let mut socket = TcpStream::connect(cluster.address(FIRST)).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    let mut alert = Vec::new();
    socket.read_to_end(&mut alert).unwrap();
    assert!(alert.len() < 16);
    assert_eq!(cluster.status(FIRST).refusals, 1);
}

#[test]
fn mangled_requests_from_a_thousand_connections_do_not_disturb_a_writer() {
    let cluster = TestCluster::start(1, 2);
    let mut writer = Writer::open(&cluster);
    let stranger = cluster.issue(deputy_net::Role::Client);
    let mut random = fastrand::Rng::with_seed(1);
    for round in 0..1000 {
        let mut wire = Wire::connect(&cluster, FIRST, &stranger);
        wire.hello(ROOT_SHARD, None).unwrap();
        let batch = Batch { seq: Seq(1), ..writer.batch(Ino::ROOT, &["a".into(), "b".into()]) };
        let mut bytes = framed(&encode(&ToServer { shard: ROOT_SHARD, request: Request::Batch(batch) }));
        for _ in 0..random.usize(1..4) {
            let place = random.usize(..bytes.len());
            bytes[place] = random.u8(..);
        }
        wire.send_raw(&bytes);
        if round % 10 == 0 {
            writer.wire.0.keep_alive().unwrap();
            writer.mkdir(Ino::ROOT, &round.to_string());
        }
    }
    eventually("only the writer is connected", || {
        writer.wire.0.keep_alive().unwrap();
        (cluster.status(FIRST).connections == 1).then_some(())
    });
    writer.resume(&cluster);
    let status = cluster.status(FIRST);
    assert_eq!((status.shards[0].core.unwrap().changes, status.buffered_bytes), (100, 0));
}

#[test]
fn a_client_that_creates_though_a_follower_is_full_is_refused_and_keeps_its_session() {
    let cluster =
        TestCluster::start_with(3, 1, |settings| settings.disk_bytes = (settings.id.0 == 2).then_some(0));
    let mut first = Writer::open(&cluster);
    eventually("the leader knows", || {
        matches!(first.wire.ask(Query::Space), Answer::Space(Space { room_bytes: 0, .. })).then_some(())
    });
    first.wire.send(ROOT_SHARD, Request::Goodbye { session: first.session, unused: Vec::new() });

    let mut writer = Writer::open(&cluster);
    let batch = writer.batch(Ino::ROOT, &["new".to_owned()]);
    writer.wire.send(ROOT_SHARD, Request::Batch(batch));
    assert_eq!(writer.wire.refusal(), Refusal::Limit("the servers are full".into()));
    writer.resume(&cluster);
}

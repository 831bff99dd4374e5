use deputy_proto::{Batch, Seq};

use super::*;

const MOUNT: ConnId = ConnId(7);
const SHARD: ShardId = ShardId(0);
const OLD: ServerId = ServerId(1);
const NEW: ServerId = ServerId(2);

/// The mount has greeted `OLD`, which leads the first shard. `NEW` leads the second.
fn home() -> Home {
    let mut home = Home::new(ServerId(0), (0..3).map(ServerId).collect());
    home.on_connect(MOUNT, Principal(1), 10);
    for (server, shard) in [(OLD, 0), (NEW, 1)] {
        home.on_bulletin(server, &Bulletin::of(&[(shard, 1)]));
        home.on_frame(Instant(0), server, ToHome::Beat, &[]);
    }
    send(&mut home, SHARD, hello(1));
    assert_eq!(said(&mut home), ["to 1: hello"]);
    home
}

fn hello(sent: u64) -> Request {
    let (resume, opening, label, in_touch_for, seen) = Default::default();
    Request::Hello { sent: Instant(sent), resume, opening, label, in_touch_for, seen }
}

fn batch(bytes: usize) -> Request {
    Request::Batch(Batch { seq: Seq(1), records: vec![0; bytes].into() })
}

fn send(home: &mut Home, shard: ShardId, request: Request) {
    home.on_request(Instant(0), MOUNT, &encode(&(shard, request))).unwrap();
}

fn reply(home: &mut Home, from: ServerId, text: &str) {
    home.on_frame(
        Instant(0),
        from,
        ToHome::Reply { mount: MOUNT, kind: ReplyKind::ForSession(SHARD) },
        text.as_bytes(),
    );
}

/// The requests and replies that have come out.
fn said(home: &mut Home) -> Vec<String> {
    let describe = |output| match output {
        Output::ToLeader { server, header: ToLeader::Request { .. }, body, .. } => {
            let is_hello = matches!(decode(&body), Ok((ShardId(_), Request::Hello { .. })));
            Some(format!("to {}: {}", server.0, if is_hello { "hello" } else { "request" }))
        }
        Output::ToMount { message: Message::Forwarded { frame: text, .. }, .. } => {
            String::from_utf8(text).ok()
        }
        Output::ToMount { message: Message::Own(_, reply), .. } => Some(match *reply {
            Reply::NotLeader { hello: Some(Instant(sent)), .. } => format!("greet again after {sent}"),
            Reply::AtHome { reaches_leader, .. } => format!("reaches the leader: {reaches_leader}"),
            other => format!("{other:?}"),
        }),
        _ => None,
    };
    std::iter::from_fn(|| home.poll_output()).filter_map(describe).collect()
}

#[test]
fn a_mount_hears_nothing_of_the_old_leader_once_it_has_been_told_to_greet_again() {
    let home = &mut home();
    reply(home, OLD, "early");
    home.on_bulletin(NEW, &Bulletin::of(&[(0, 2), (1, 1)]));
    send(home, SHARD, batch(1));
    reply(home, OLD, "late");
    send(home, SHARD, hello(2));
    reply(home, OLD, "later");
    reply(home, NEW, "welcome");
    assert_eq!(said(home), ["early", "greet again after 1", "to 2: hello", "welcome"]);
}

#[test]
fn a_hello_that_finds_no_leader_is_answered_only_when_there_is_one() {
    let home = &mut home();
    home.on_bulletin(OLD, &Bulletin::of(&[]));
    send(home, SHARD, hello(2));
    send(home, SHARD, Request::PingHome { sent: Instant(0) });
    assert_eq!(said(home), ["greet again after 1", "reaches the leader: false"]);
    home.on_bulletin(NEW, &Bulletin::of(&[(0, 2)]));
    assert_eq!(said(home), ["greet again after 2"]);
}

#[test]
fn nothing_follows_a_request_that_was_dropped_and_other_shards_go_on() {
    let losses: [fn(&mut Home); 3] = [
        |home| home.on_frame(Instant(0), OLD, ToHome::Closed { mount: MOUNT }, &[]),
        |home| {
            home.set_clogged(OLD, true);
            send(home, SHARD, batch(SHORT_REQUEST_BYTES));
            home.set_clogged(OLD, false);
        },
        |home| {
            home.on_trunk_lost(OLD);
            home.tick(Instant(0));
            home.on_frame(Instant(0), OLD, ToHome::Beat, &[]);
        },
    ];
    for lose in losses {
        let home = &mut home();
        send(home, ShardId(1), hello(1));
        assert_eq!(said(home), ["to 2: hello"]);
        lose(home);
        [SHARD, ShardId(1)].into_iter().for_each(|shard| send(home, shard, batch(1)));
        send(home, SHARD, hello(2));
        assert_eq!(said(home), ["greet again after 1", "to 2: request", "to 1: hello"]);
    }
}

#[test]
fn a_request_that_is_malformed_or_for_no_possible_shard_is_refused() {
    let refusal = |frame: &[u8]| home().on_request(Instant(0), MOUNT, frame).unwrap_err();
    assert!(matches!(refusal(&[0, 0xff]), Refusal::Malformed(_)));
    assert_eq!(refusal(&encode(&(MAX_SHARDS, Request::Ping))), Refusal::NoSuchShard(ShardId(MAX_SHARDS)));
}

#[test]
fn what_a_mount_says_that_it_is_waiting_for_is_kept_in_neither_direction() {
    let home = &mut home();
    send(home, SHARD, batch(1));
    send(home, SHARD, Request::Attend(Attendance::Waiting));
    let urgency = |output| if let Output::ToLeader { urgency, .. } = output { Some(urgency) } else { None };
    let urgencies = Vec::from_iter(std::iter::from_fn(|| home.poll_output()).filter_map(urgency));
    assert!(matches!(urgencies[..], [Urgency::Soon, Urgency::Now]));
    let progress = ReplyKind::Progress(SHARD);
    assert_eq!([progress, progress.awaited()].map(ReplyKind::can_wait), [true, false]);
}

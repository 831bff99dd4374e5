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

/// Of the requests that have come out.
fn urgencies(home: &mut Home) -> Vec<Urgency> {
    let urgency = |output| match output {
        Output::ToLeader { header: ToLeader::Request { .. }, urgency, .. } => Some(urgency),
        _ => None,
    };
    std::iter::from_fn(|| home.poll_output()).filter_map(urgency).collect()
}

fn reply_of_kind(home: &mut Home, kind: ReplyKind, text: &str) {
    home.on_frame(Instant(0), OLD, ToHome::Reply { mount: MOUNT, kind }, text.as_bytes());
}

#[test]
fn a_batch_in_the_packet_of_a_routine_renewal_waits_with_it_and_they_are_answered_together() {
    for is_marked in [false, true] {
        let (home, sent) = (&mut home(), Instant(5));
        [Request::RoutineRenew { sent }, batch(1)].into_iter().for_each(|it| send(home, SHARD, it));
        assert_eq!(urgencies(home), [Urgency::NextTick; 2]);
        reply_of_kind(home, ReplyKind::Renewed { shard: SHARD, sent }, "renewed");
        assert_eq!(said(home), [""; 0]);
        if is_marked {
            send(home, SHARD, Request::Attend(Attendance::Waiting));
            assert_eq!(said(home), ["renewed", "to 1: request"]);
        }
        reply_of_kind(home, ReplyKind::Progress(SHARD), "saved");
        assert_eq!(said(home), ["renewed", "saved"][usize::from(is_marked)..]);
    }
}

#[test]
fn a_batch_that_comes_later_than_a_routine_renewal_does_not_wait_for_the_tick() {
    let home = &mut home();
    send(home, SHARD, Request::RoutineRenew { sent: Instant(5) });
    home.on_request(Instant(0) + SAME_PACKET, MOUNT, &encode(&(SHARD, batch(1)))).unwrap();
    assert_eq!(urgencies(home), [Urgency::NextTick, Urgency::Soon]);
}

#[test]
fn urgent_renewals_wait_for_the_tick_while_they_are_a_crowd_unless_they_report_on_a_recall() {
    let home = &mut home();
    let mut at_once = |count, progress| {
        home.tick(Instant(0));
        let renewal = Request::Renew { sent: Instant(0), progress, distance: deputy_proto::Distance::Near };
        (0..count).for_each(|_| send(home, SHARD, renewal.clone()));
        urgencies(home).iter().filter(|&&it| it == Urgency::Now).count()
    };
    assert_eq!(
        [100, 100, 1, 1, 100].map(|count| at_once(count, Progress::Done)),
        [URGENT_RENEWALS, 0, 0, 1, URGENT_RENEWALS]
    );
    assert_eq!(at_once(100, Progress::Uploading { age: Duration::ZERO, bytes: 1 }), 100);
}

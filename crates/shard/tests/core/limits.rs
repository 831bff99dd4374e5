//! What a hostile client can leave behind in the replicated state.

use std::collections::VecDeque;

use deputy_proto::{
    Answer, Body, Change, Edit, Ino, Intent, Kind, Lock, LockFamily, LockOwner, LockPurpose, MAX_NAME_BYTES,
    MAX_QUERIES, Mode, Name, NameRange, Place, Portion, QueryId, Record, Refusal, Removal, Reply, Request,
    SessionId, Settings, ShardId, Span, Target, Timestamp, TxnId,
};
use deputy_shard::Snapshot;

use crate::rig::{Rig, SECOND, config, create, place};

#[test]
fn a_name_that_only_a_bound_may_be_cannot_spoil_the_checkpoint() {
    let name = NameRange::only(&Name::new(&[b'x'; MAX_NAME_BYTES]).unwrap()).end;
    let range = NameRange { start: name.clone(), end: name.clone() };
    for intent in [
        Intent::Change { name: name.clone(), range },
        Intent::Lookup { name, creating: None, opening: false, taking: false },
    ] {
        let mut rig = Rig::new();
        let (holder, hostile, other) = (rig.join(), rig.join(), rig.join());
        // A fight, so that the root goes out name by name.
        rig.take_root(holder);
        rig.take_root(other);
        rig.wait(5 * SECOND, &[hostile, other]);
        rig.stream(other, vec![Record::Release { ino: Ino::ROOT, span: Span::Whole }]);
        let reply = rig.ask(hostile, Ino::ROOT, intent);
        rig.restart(config(5 * SECOND));
        assert!(is_over_a_limit(reply));
    }
}

/// The worst order for a plain array. With one, applying this took every replica over a minute.
#[test]
fn a_batch_may_cut_a_file_into_any_number_of_extents() {
    const EXTENTS: u32 = 500_000;
    let mut rig = Rig::new();
    let client = rig.join();
    rig.take_root(client);
    let ino = rig.create(client, "file");
    let settings =
        Settings { size: EXTENTS.into(), ..rig.shard.namespace().get(ino).unwrap().attr.settings() };
    let edits =
        (0..EXTENTS).rev().map(|at| Edit::Put { offset: at.into(), len: 1, pack_offset: 0 }).collect();
    rig.stream(client, vec![Record::Update { ino, settings, edits }]);

    let digest = rig.shard.snapshot().digest();
    assert_eq!(Snapshot::from_chunks(rig.shard.snapshot().chunks()).unwrap().digest(), digest);
    assert!(rig.shard.snapshot().extents().map(|extent| extent.offset).eq(0..EXTENTS.into()));
}

/// A change of which no part is this shard's.
pub(crate) fn change_elsewhere() -> Record {
    let elsewhere = Ino::first_of(ShardId(1));
    let change = Change::Unlink {
        place: Place { dir: elsewhere, name: Name::new(b"x").unwrap() },
        removed: Removal { target: Target { ino: elsewhere.next(), kind: Kind::File }, retained: false },
        time: Timestamp::default(),
    };
    Record::Part(change, Portion(0))
}

#[test]
fn decisions_that_nobody_confirms_are_bounded_and_repeated_a_few_at_a_time() {
    const EACH: u64 = 100_000;
    let mut rig = Rig::new();
    let client = rig.join();
    let send = |_| rig.stream(client, vec![Record::Commit { participants: vec![ShardId(1)] }]);
    assert!((0..20 * EACH).map(send).any(is_over_a_limit));
    rig.notes = 0;
    rig.wait(SECOND / 4, &[]);
    assert!((1..EACH as usize).contains(&rig.notes), "{}", rig.notes);

    // The session is unharmed, and goes on with anything else.
    rig.greet(client);
    rig.take_root(client);
    rig.create(client, "file");
}

#[test]
fn transactions_that_outlive_their_sessions_are_bounded() {
    let mut rig = Rig::new();
    let change = change_elsewhere();
    let abandon = |session| {
        let txn = TxnId { coordinator: ShardId(1), session: SessionId(session), batch: Default::default() };
        let parts = std::iter::repeat_n(change.clone(), 8192);
        let client = rig.join();
        let reply = rig.stream(client, parts.chain([Record::Prepare { txn }]).collect());
        rig.leave(client);
        reply
    };
    assert!((0..2000).map(abandon).any(is_over_a_limit));
}

/// A client has one limit for the queries of all its sessions.
#[test]
fn fewer_queries_wait_out_an_outage_once_shards_have_been_added() {
    let [few_shards, many_shards] = [0, deputy_proto::MAX_SHARDS - 2].map(|added| {
        let mut rig = Rig::new();
        let (holder, reader) = (rig.join(), rig.join());
        rig.shard.add_shards(ShardId(2), vec![vec![deputy_proto::ServerId(0)]; added.into()]);
        rig.take_root(holder);
        assert_eq!(rig.shard.shard_count().known, added + 2);
        (0..8).for_each(|_| drop(rig.ask(reader, Ino::ROOT, Intent::Stat)));
        (0..80).for_each(|_| rig.wait(SECOND / 4, &[holder, reader]));
        rig.shard.status().waiting
    });
    assert_eq!((few_shards, many_shards), (8, 1));
}

#[test]
fn flushes_do_not_pile_up_behind_a_holder_that_is_held_up() {
    let mut rig = Rig::new();
    let (holder, reader) = (rig.join(), rig.join());
    rig.take_root(holder);
    let is_no_failure = |reply: &Reply| match reply {
        Reply::Answer { answer, .. } => *answer == deputy_proto::Answer::Stalled,
        _ => true,
    };
    for _ in 0..2 * MAX_QUERIES {
        assert!(rig.ask(reader, Ino::ROOT, Intent::Stat).iter().all(is_no_failure));
        rig.wait(SECOND / 4, &[holder, reader]);
    }
    // No query fails for the outage. Most are sent back, and each that waits has its flush. Those go when the queries do.
    assert!((1..16).contains(&rig.shard.status().open_recalls), "{:?}", rig.shard.status());
    for _ in 0..100 {
        rig.greet(reader);
        rig.ask(reader, Ino::ROOT, Intent::Stat);
        rig.wait(SECOND, &[holder, reader]);
    }
    assert!(rig.shard.status().open_recalls < 10, "{:?}", rig.shard.status());
    // The last is still owed, and the holder is evicted for it once it stops renewing.
    assert_eq!(rig.shard.status().evictions, 0);
    rig.wait(6 * SECOND, &[reader]);
    assert_eq!(rig.shard.status().evictions, 1);
}

fn is_over_a_limit(reply: Option<Reply>) -> bool {
    matches!(reply, Some(Reply::Refused(Refusal::Limit(_))))
}

/// When each unlock copied all of a file's locks, applying this took every replica several seconds.
#[test]
fn a_batch_may_unlock_any_number_of_ranges_among_many_locks() {
    let mut rig = Rig::new();
    let client = rig.join();
    let (ino, owner) = (Ino::ROOT, LockOwner { family: LockFamily::Fcntl, token: 0 });
    for at in (0..10_000).map(|number| 2 * number) {
        let lock = Lock { owner, mode: Mode::Write, first: at, last: at, pid: 0 };
        rig.send(
            client,
            Request::Query { id: QueryId(at), query: crate::locks::query(lock, LockPurpose::Try) },
        );
    }
    let unlock = |at| Record::Unlock { ino, owner, first: at, last: at };
    rig.stream(client, (19_000..149_000).rev().map(unlock).collect());
    assert_eq!(rig.shard.leftovers().locks, 9_500);
}

#[test]
fn a_session_that_has_all_the_names_that_it_may_can_still_look_one_up() {
    let mut rig = Rig::new();
    let mut strict = config(5 * SECOND);
    strict.policy.limits.name_rights_per_session = 0;
    rig.restart(strict);
    let (writer, full) = (rig.join(), rig.join());
    let change = |name: &[u8]| {
        let name = Name::new(name).unwrap();
        Intent::Change { range: NameRange::only(&name), name }
    };
    // The writer keeps one name, so that the root goes out name by name.
    rig.take_root(writer);
    let (all, kept) = (NameRange::all(), NameRange::only(&Name::new(b"z").unwrap()));
    let rest = Span::Names(NameRange { start: all.start, end: kept.start });
    let narrow = Record::Narrow { dir: Ino::ROOT, ctime: Timestamp::default() };
    rig.stream(writer, vec![narrow, Record::Release { ino: Ino::ROOT, span: rest }]);

    let name = Name::new(b"a").unwrap();
    let lookup = Intent::Lookup { name, creating: None, opening: true, taking: false };
    let answers = [change(b"a"), lookup, Intent::Stat].map(|intent| match rig.ask(full, Ino::ROOT, intent) {
        Some(Reply::Answer { answer, .. }) => answer,
        other => panic!("{other:?}"),
    });
    assert!(matches!(answers, [Answer::Exhausted, Answer::Glimpse(_), Answer::Glimpse(_)]), "{answers:?}");
}

/// The recalls of all of a server's shards wait behind each reply, so a healthy mount can miss its deadline.
#[test]
fn a_large_listing_comes_in_parts() {
    let mut rig = Rig::new();
    let (writer, lister) = (rig.join(), rig.join());
    rig.take_root(writer);
    for _ in 0..40 {
        let first = rig.numbers(writer).start.0;
        let record = |ino: u64| {
            create(place(Ino::ROOT, &format!("{ino:0255}")), Target { ino: Ino(ino), kind: Kind::File })
        };
        let reply = rig.stream(writer, (first..first + 1000).map(record).collect());
        assert!(matches!(reply, Some(Reply::Saved { .. })), "{reply:?}");
    }
    rig.leave(writer);
    let (Answer::Granted(grants), largest) = rig.ask_in_parts(lister, Ino::ROOT, Intent::List) else {
        panic!()
    };
    assert!(matches!(&grants[0].body, Body::Dir { entries, .. } if entries.len() == 40_000));
    assert!(largest < 2 << 20, "{largest}");
}

#[test]
fn a_listing_does_not_go_by_a_flush_from_before_its_parts() {
    let mut rig = Rig::new();
    let [writer, lister, first, second] = [(); 4].map(|()| rig.join());
    rig.take_root(writer);
    let numbers = [(); 5].map(|()| rig.numbers(writer).start.0);
    rig.ask(lister, Ino::ROOT, Intent::List);
    let Some(Reply::Recall(flush)) = rig.replies(writer).last().cloned() else { panic!() };
    // The directory turns out to be large, and its writer to be done.
    let record = |ino: u64| {
        create(place(Ino::ROOT, &format!("{ino:0255}")), Target { ino: Ino(ino), kind: Kind::File })
    };
    let mut records = Vec::from_iter(numbers.into_iter().flat_map(|first| first..first + 1000).map(record));
    records.push(Record::Release { ino: Ino::ROOT, span: Span::Whole });
    records.push(Record::RecallAck { recall: flush.id, is_complete: true });
    rig.stream(writer, records);
    for (client, name) in [(first, b"a"), (second, b"b")] {
        let name = Name::new(name).unwrap();
        let reply = rig.ask(client, Ino::ROOT, Intent::Change { range: NameRange::only(&name), name });
        assert!(matches!(reply, Some(Reply::Answer { answer: Answer::Granted(_), .. })));
    }
    let mut parts = 0;
    while let [Reply::Part { .. }] = rig.replies(lister) {
        parts += 1;
        rig.send(lister, Request::NextPart { ino: Ino::ROOT, query: QueryId(0), parts });
    }
    assert!(parts > 1 && rig.replies(lister).is_empty());
    assert!([first, second].iter().all(|&it| matches!(rig.replies(it).last(), Some(Reply::Recall(_)))));
}

#[test]
fn what_is_read_ahead_is_small_whatever_its_symlinks_hold() {
    let mut rig = Rig::new();
    let (writer, reader) = (rig.join(), rig.join());
    rig.take_root(writer);
    for _ in 0..3 {
        let first = rig.numbers(writer).start.0;
        let record = |ino: u64| {
            let target = Target { ino: Ino(ino), kind: Kind::Symlink };
            let mut record = create(place(Ino::ROOT, &ino.to_string()), target);
            if let Record::Create { link, settings, .. } = &mut record {
                (*link, settings.size) = (vec![b'x'; 4000].into(), 4000);
            }
            record
        };
        let reply = rig.stream(writer, (first..first + 1000).map(record).collect());
        assert!(matches!(reply, Some(Reply::Saved { .. })), "{reply:?}");
    }
    rig.leave(writer);
    let (also, call_age) = Default::default();
    let query =
        deputy_proto::Query::Right { ino: Ino::ROOT, intent: Intent::List, also, prefetch: 4000, call_age };
    let reply = rig.send(reader, Request::Query { id: QueryId(0), query }).unwrap();
    assert!(matches!(&reply, Reply::Answer { answer: Answer::Granted(grants), .. } if grants.len() > 100));
    assert!(deputy_proto::encode(&reply).len() < 4 << 20);
}

/// Recalls would wait behind them all. And each query keeps a snapshot, whatever is removed, until its client has taken that.
#[test]
fn many_large_queries_of_one_session_take_turns() {
    let mut rig = Rig::new();
    let (writer, lister) = (rig.join(), rig.join());
    rig.take_root(writer);
    let first = rig.numbers(writer).start.0;
    let record = |ino: u64| {
        create(place(Ino::ROOT, &format!("{ino:0255}")), Target { ino: Ino(ino), kind: Kind::File })
    };
    rig.stream(writer, (first..first + 1000).map(record).collect());
    rig.leave(writer);
    rig.returns_bookmarks = false;
    let ask = |id| {
        let (also, prefetch, call_age) = Default::default();
        let query =
            deputy_proto::Query::Right { ino: Ino::ROOT, intent: Intent::List, also, prefetch, call_age };
        rig.send(lister, Request::Query { id: QueryId(id), query });
        rig.replies(lister).to_vec()
    };
    let mut unread = VecDeque::from_iter((0..MAX_QUERIES as u64).flat_map(ask));
    let (mut parts, mut answers) = ([0; MAX_QUERIES], 0);
    while let Some(reply) = unread.pop_front() {
        let request = match reply {
            Reply::Bookmark(read) => Request::Bookmark(read),
            Reply::Part { query, .. } => {
                parts[query.0 as usize] += 1;
                Request::NextPart { ino: Ino::ROOT, query, parts: parts[query.0 as usize] }
            }
            _ => {
                answers += 1;
                continue;
            }
        };
        let bytes = deputy_proto::encode(&unread).len();
        assert!(bytes < 4 << 20, "{bytes}");
        rig.send(lister, request);
        unread.extend(rig.replies(lister).iter().cloned());
    }
    assert_eq!(answers, MAX_QUERIES);
}

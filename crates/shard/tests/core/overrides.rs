//! An operator gives up the end of the log.

use deputy_proto::{
    Answer, Ino, Instant, Kind, Lock, LockFamily, LockOwner, LockPurpose, Mode, Moment, PackId, Query,
    QueryId, Record, Reply, Request, Seen, Seq, SessionId, ShardId, Timestamp, TxnId,
};
use deputy_shard::{Repair, Shard, Snapshot};

use crate::locks::query;
use crate::rig::{Rig, SECOND, config, create, place};

#[test]
fn nothing_that_the_lost_entries_issued_is_issued_again() {
    let mut rig = Rig::new();
    let old = rig.shard.snapshot();
    let work = |rig: &mut Rig| {
        let client = rig.join();
        rig.take_root(client);
        let made = (rig.create(client, "file"), rig.shard.sessions()[0].id);
        rig.leave(client);
        made
    };
    let (lost_ino, _) = work(&mut rig);
    let given_up = rig.shard.snapshot();

    rig.shard = Shard::restore(config(5 * SECOND), old);
    rig.shard.lead(Instant::default(), 1);
    let (ino, session) = work(&mut rig);
    assert_ne!(ino, lost_ino);
    // Or a server that woke with the lost entries would collect the new file's contents.
    assert!(given_up.may_yet_claim(PackId { shard: ShardId(0), session, batch: Seq(1) }));
}

/// What is issued when a backup that was taken at second 0 is started at `second` by the clock, in `era`.
fn issued_from_one_backup(second: i64, era: u64) -> Vec<(Ino, SessionId)> {
    let (mut rig, mut config) = (Rig::new(), config(5 * SECOND));
    let client = rig.join();
    rig.leave(client);
    config.policy.started = Timestamp(second.saturating_mul(1_000_000_000));
    rig.shard = Shard::restore(config, rig.shard.snapshot());
    rig.shard.lead(Instant::default(), era);
    let work = |name| {
        let client = rig.join();
        rig.take_root(client);
        let made = (rig.create(client, name), rig.shard.sessions()[0].id);
        rig.leave(client);
        made
    };
    ["a", "b", "c"].map(work).into()
}

#[test]
fn a_later_era_from_the_same_backup_issues_later_ids_whatever_the_clock_says() {
    for (first, second) in [(10, 11), (-20, -10), (i64::MAX, 0)] {
        let (last, next) =
            (*issued_from_one_backup(first, 1).last().unwrap(), issued_from_one_backup(second, 2)[0]);
        assert!(last.0 < next.0 && last.1 < next.1, "{last:?} {next:?}");
    }
}

#[test]
fn no_clock_takes_any_ids() {
    assert_eq!(issued_from_one_backup(i64::MAX, 1), issued_from_one_backup(0, 1));
}

/// Whether a session is welcome again that only the lost entries had ended. Others may have had its locks since.
fn is_revived(is_loss_known: bool) -> bool {
    let mut rig = Rig::new();
    let client = rig.join();
    let (old, session) = (rig.shard.snapshot(), rig.shard.sessions()[0].id);
    rig.shard = Shard::restore(config(5 * SECOND), old);
    rig.shard.lead(Instant::default(), 1);
    if is_loss_known {
        rig.shard.on_setback();
    }
    let (sent, label, in_touch_for, seen) = Default::default();
    let reply = rig.send(
        client,
        Request::Hello { sent, resume: Some(session), opening: None, label, in_touch_for, seen },
    );
    assert_eq!(matches!(reply, Some(Reply::Ended { .. })), rig.shard.sessions().is_empty());
    !rig.shard.sessions().is_empty()
}

#[test]
fn no_session_opens_after_a_setback_until_that_very_one_is_repaired() {
    let mut rig = Rig::new();
    let client = rig.join();
    let mut opens_after = |step: &dyn Fn(&mut Shard)| {
        step(&mut rig.shard);
        rig.commit();
        let (sent, label, in_touch_for, seen) = Default::default();
        rig.send(client, Request::Hello { sent, resume: None, opening: None, label, in_touch_for, seen });
        !rig.shard.sessions().is_empty()
    };
    let restart = |shard: &mut Shard, era| {
        let snapshot = deputy_shard::Snapshot::from_chunks(shard.snapshot().chunks()).unwrap();
        *shard = Shard::restore(config(5 * SECOND), snapshot);
        shard.lead(Instant::default(), era);
    };
    for era in [64, 128] {
        assert!(!opens_after(&|shard| {
            restart(shard, era);
            shard.on_setback();
        }));
    }
    assert!(!opens_after(&|shard| restart(shard, 129)));
    assert!(!opens_after(&|shard| _ = shard.on_repaired(64)));
    assert!(opens_after(&|shard| _ = shard.on_repaired(128)));
}

#[test]
fn no_session_outlives_entries_that_were_given_up() {
    assert!(!is_revived(true));
}

#[test]
#[should_panic(expected = "known issue: a loss that no mark shows revives a session")]
fn no_session_outlives_entries_that_were_lost_unnoticed() {
    assert!(!is_revived(false), "known issue: a loss that no mark shows revives a session");
}

#[test]
fn a_clients_word_of_lost_entries_ends_no_other_clients_session() {
    for has_seen_more in [false, true] {
        let mut rig = Rig::new();
        let lock = |rig: &mut Rig, client: usize| {
            let (owner, at) = (LockOwner { family: LockFamily::Fcntl, token: 0 }, client as u64);
            let query =
                query(Lock { owner, mode: Mode::Write, first: at, last: at, pid: 0 }, LockPurpose::Try);
            let reply = rig.send(client, Request::Query { id: QueryId(0), query });
            assert!(matches!(reply, Some(Reply::Answer { answer: Answer::Conflict(None), .. })));
        };
        let [holder, bystander, witness] = [(); 3].map(|()| rig.join());
        lock(&mut rig, holder);
        let (kept, old) = (moment(&mut rig, witness), rig.shard.snapshot());
        let answered = if has_seen_more { moment(&mut rig, witness) } else { kept };
        rig.shard = Shard::restore(config(5 * SECOND), old);
        rig.shard.lead(Instant::default(), 1);
        let newcomer = rig.join();
        lock(&mut rig, newcomer);

        let (sent, label, in_touch_for) = Default::default();
        let (resume, seen) = (Some(rig.session(witness)), Seen { answered, ..Seen::default() });
        rig.send(witness, Request::Hello { sent, resume, opening: None, label, in_touch_for, seen });
        let is_live = |client| rig.shard.sessions().iter().any(|it| it.id == rig.session(client));
        assert_eq!([holder, bystander, newcomer].map(is_live), [true; 3]);
    }
}

fn moment(rig: &mut Rig, client: usize) -> Moment {
    match rig.send(client, Request::Query { id: QueryId(0), query: Query::Numbers { ranges: 1 } }) {
        Some(Reply::Answer { at, .. }) => at,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_client_that_has_seen_more_than_the_shard_is_told_so() {
    let (first, second) = (SessionId(1), SessionId(2));
    // Whether it is told that its work is lost, and whether it is welcome.
    let outcome = |resume, seen: &dyn Fn(Moment, Moment) -> Seen| {
        let mut rig = Rig::new();
        let client = rig.join();
        rig.take_root(client);
        rig.create(client, "file");
        let (kept, old) = (moment(&mut rig, client), rig.shard.snapshot());
        let seen = seen(kept, moment(&mut rig, client));
        rig.shard = Shard::restore(config(5 * SECOND), old);
        rig.shard.lead(Instant::default(), 1);
        let (sent, label, in_touch_for) = Default::default();
        rig.send(client, Request::Hello { sent, resume, opening: None, label, in_touch_for, seen });
        let has = |is_it: fn(&Reply) -> bool| rig.replies(client).iter().any(is_it);
        let told =
            (has(|it| matches!(it, Reply::GivenUp { .. })), has(|it| matches!(it, Reply::Welcome { .. })));
        assert_eq!(rig.shard.status().setbacks, u64::from(told != (false, true)));
        told
    };
    let work = |session, batch| Seen { work: Some((session, Seq(batch))), ..Seen::default() };
    assert_eq!(outcome(Some(first), &|kept, _| Seen { answered: kept, ..work(first, 1) }), (false, true));
    assert_eq!(outcome(Some(first), &|_, lost| Seen { answered: lost, ..work(first, 1) }), (false, false));
    assert_eq!(outcome(Some(first), &|_, _| Seen { handed_back: Seq(1), ..work(first, 1) }), (false, false));
    assert_eq!(outcome(Some(first), &|_, _| work(first, 2)), (true, false));
    assert_eq!(outcome(Some(second), &|_, _| work(second, 1)), (true, false));
    // The history that was lost may have been in this era too, or in a later one.
    let unborn = SessionId(1 << 20);
    assert_eq!(outcome(Some(unborn), &|_, _| work(unborn, 1)), (true, false));
    assert_eq!(outcome(None, &|_, _| work(first, 2)), (true, true));
}

/// The coordinator may commit on that promise, and the client would take its batch for saved.
#[test]
fn a_client_is_told_if_the_shard_has_lost_a_batch_that_it_had_prepared() {
    for is_lost in [false, true] {
        let mut rig = Rig::new();
        let client = rig.join();
        let before = rig.shard.snapshot();
        let txn = TxnId { coordinator: ShardId(1), session: SessionId(1), batch: Seq(1) };
        let Some(Reply::Prepared { at, .. }) = rig.stream(client, vec![Record::Prepare { txn }]) else {
            panic!("not prepared")
        };
        let old = if is_lost { before } else { rig.shard.snapshot() };
        rig.shard = Shard::restore(config(5 * SECOND), old);
        rig.shard.lead(Instant::default(), 1);
        let (sent, label, in_touch_for) = Default::default();
        let seen = Seen { prepared: Some((txn.session, at)), ..Seen::default() };
        rig.send(
            client,
            Request::Hello { sent, resume: Some(txn.session), opening: None, label, in_touch_for, seen },
        );
        let replies = rig.replies(client);
        assert_eq!(replies.iter().any(|it| matches!(it, Reply::GivenUp { .. })), is_lost);
        assert_eq!(replies.iter().any(|it| matches!(it, Reply::Welcome { era: 1, .. })), !is_lost);
    }
}

/// `fsck` decides from an earlier moment, so a repair may name anything by the time that it is applied.
#[test]
fn a_repair_replaces_no_inode_and_takes_no_number_that_may_yet_be_used() {
    let mut rig = Rig::new();
    let client = rig.join();
    rig.take_root(client);
    let (file, granted) = (rig.create(client, "file"), rig.numbers(client));
    let repair = |rig: &mut Rig, ino| {
        let attr = |rig: &Rig| rig.shard.snapshot().namespace().get(ino).map(|inode| format!("{inode:?}"));
        let before = attr(rig);
        rig.shard.repair(Repair::Blank { ino, kind: Kind::File, names: 1, parent: Ino::ROOT });
        rig.shard.repair(Repair::Forward { dir: ino, home: ShardId(1) });
        rig.commit();
        assert_eq!(rig.shard.snapshot().namespace().forward(ino), None);
        attr(rig) != before
    };
    let ungranted = Ino(granted.end.0 + 1000);
    assert_eq!([Ino::ROOT, file, granted.start, ungranted].map(|ino| repair(&mut rig, ino)), [false; 4]);

    rig.shard = Shard::restore(config(5 * SECOND), rig.shard.snapshot());
    rig.shard.lead(Instant::default(), 1);
    rig.join();
    assert!(repair(&mut rig, ungranted), "the new era has skipped it");
}

#[test]
fn a_repair_ends_the_session_of_a_dead_mount_that_has_its_number_but_not_that_of_a_live_one() {
    let mut rig = Rig::new();
    let client = rig.join();
    rig.take_root(client);
    let ino = rig.numbers(client).start;
    let is_repaired = |rig: &mut Rig, busy: &[usize]| {
        for _ in 0..10 {
            rig.shard.repair(Repair::Blank { ino, kind: Kind::File, names: 1, parent: Ino::ROOT });
            rig.wait(SECOND, busy);
        }
        rig.shard.snapshot().namespace().get(ino).is_some()
    };
    assert!(!is_repaired(&mut rig, &[client]));
    assert_eq!(rig.shard.sessions().len(), 1);
    rig.restart(config(5 * SECOND));
    assert!(is_repaired(&mut rig, &[]));
}

#[test]
fn a_client_is_told_of_work_that_was_given_up_though_its_tombstone_has_been_crowded_out() {
    let (mut rig, mut config) = (Rig::new(), config(5 * SECOND));
    let [client, _, _] = [(); 3].map(|()| rig.join());
    config.policy.limits.tombstones = 1;
    rig.shard = Shard::restore(config, rig.shard.snapshot());
    rig.shard.lead(Instant::default(), 64);
    rig.shard.on_setback();
    let (session, (sent, label, in_touch_for)) = (SessionId(1), Default::default());
    let seen = Seen { work: Some((session, Seq(1))), ..Seen::default() };
    rig.send(
        client,
        Request::Hello { sent, resume: Some(session), opening: None, label, in_touch_for, seen },
    );
    let has = |is_it: fn(&Reply) -> bool| rig.replies(client).iter().any(is_it);
    assert!(has(|it| matches!(it, Reply::Ended { saved: None, .. })), "it has a tombstone");
    assert!(has(|it| matches!(it, Reply::GivenUp { .. })));
}

#[test]
fn an_override_keeps_no_pack_that_a_surviving_session_saves_afterwards() {
    let mut rig = Rig::new();
    let client = rig.join();
    rig.take_root(client);
    let next =
        |rig: &Rig| PackId { shard: ShardId(0), session: rig.session(client), batch: rig.next_batch(client) };
    let old = next(&rig);
    rig.create(client, "old");
    rig.shard = Shard::restore(config(5 * SECOND), rig.shard.snapshot());
    rig.shard.lead(Instant::default(), 64);
    rig.greet(client);
    let new = next(&rig);
    rig.create(client, "new");
    let (stored, perhaps_given_up) =
        (Snapshot::from_chunks(rig.shard.snapshot().chunks()).unwrap(), next(&rig));
    assert_eq!([old, new, perhaps_given_up].map(|it| stored.keeps_for_override(it)), [true, false, true]);
}

#[test]
fn a_repair_changes_a_directory_only_once_its_holder_has_lost_it() {
    let mut rig = Rig::new();
    let (holder, other) = (rig.join(), rig.join());
    rig.take_root(holder);
    let dir = rig.numbers(holder).start;
    rig.stream(
        holder,
        vec![create(place(Ino::ROOT, "dir"), deputy_proto::Target { ino: dir, kind: Kind::Dir })],
    );
    let parent = |rig: &Rig| rig.shard.namespace().get(dir).unwrap().dir().unwrap().parent;
    rig.shard.repair(Repair::Parent { dir, from: Ino::ROOT, to: Ino(99) });
    rig.commit();
    assert!(matches!(rig.replies(holder).last(), Some(Reply::Recall(recall)) if recall.ino == dir));
    assert_eq!(parent(&rig), Ino::ROOT);
    rig.wait(6 * SECOND, &[other]);
    assert_eq!(parent(&rig), Ino(99));
}

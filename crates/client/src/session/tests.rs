use std::time::Duration;

use deputy_proto::{Moment, PackId, RecallId, RecallKind, SessionId, Span};

use super::*;
use crate::fixtures::*;

const LEASE: Duration = Duration::from_secs(5);

fn sent(rt: &mut Runtime) -> Vec<(u32, Request)> {
    let request = |event| match event {
        Event::Send { server, request, .. } => (server.0, request),
        other => panic!("{other:?}"),
    };
    std::iter::from_fn(|| next_event(rt)).map(request).collect()
}

fn welcome_in(term: u64, sent: Instant, saved: Seq) -> Reply {
    Reply::Welcome { sent, session: SessionId(1), saved, lease: LEASE, term, era: 0 }
}

fn redirect(leader: Option<u32>, hello: Option<Instant>) -> Reply {
    Reply::NotLeader { leader: leader.map(ServerId), hello }
}

fn welcome(sessions: &mut Sessions, rt: &mut Runtime, saved: u64) {
    let [(server, Request::Hello { sent, .. })] = sent(rt)[..] else { panic!("no hello") };
    let reply = welcome_in(1, sent, Seq(saved));
    assert!(matches!(sessions.on_reply(rt, ServerId(server), SHARD, reply), Some(Inbound::Welcome)));
}

fn attached() -> (Sessions, Runtime) {
    let (mut sessions, mut rt) = (Sessions::new(&config()), Runtime::default());
    rt.set_now(at(0));
    assert_eq!(sessions.ensure_attached(&mut rt, SHARD), Err(Wait::Attach(SHARD).into()));
    welcome(&mut sessions, &mut rt, 0);
    (sessions, rt)
}

#[test]
fn a_new_leader_gets_the_batches_that_it_has_not_saved() {
    let (sessions, rt) = &mut attached();
    for _ in 0..2 {
        sessions[SHARD].append(rt).push(update(FILE));
        sessions[SHARD].flush(rt);
    }
    assert_eq!(sent(rt).len(), 2);

    sessions.on_reply(rt, ServerId(0), SHARD, redirect(Some(2), None));
    sessions.poll(rt, SHARD, Progress::Done);
    welcome(sessions, rt, 1);
    assert!(matches!(&sent(rt)[..], [(2, Request::Batch(batch))] if batch.seq == Seq(2)));
}

#[test]
fn a_client_that_has_had_no_processor_does_not_void_the_welcome_that_it_has_yet_to_read() {
    for (pause, repeats_at) in [(0, 2000), (1600, 3300)] {
        let (sessions, rt) = &mut attached();
        sessions.on_reply(rt, ServerId(0), SHARD, redirect(Some(1), None));
        let mut hellos = Vec::new();
        for now in (0..4000).step_by(10).filter(|now| !(1..pause).contains(now)) {
            rt.set_now(at(now));
            rt.on_timer();
            sessions.poll(rt, SHARD, Progress::Done);
            for (server, request) in sent(rt) {
                match (server, request) {
                    (1, Request::Hello { .. }) => hellos.push(now),
                    (_, Request::Hello { sent, .. }) => {
                        sessions.on_reply(rt, ServerId(server), SHARD, redirect(Some(1), Some(sent)));
                    }
                    _ => {}
                }
            }
        }
        assert!(hellos[0] == 0 && (repeats_at..repeats_at + 400).contains(&hellos[1]), "{hellos:?}");
    }
}

#[test]
fn a_client_that_has_left_its_leader_still_goes_where_that_sends_it() {
    let (sessions, rt) = &mut attached();
    for (leader, greeted) in [(None, 1), (Some(2), 2)] {
        sessions.on_reply(rt, ServerId(0), SHARD, redirect(leader, None));
        sessions.poll(rt, SHARD, Progress::Done);
        assert!(matches!(sent(rt)[..], [(server, Request::Hello { .. })] if server == greeted));
    }
}

/// The leader steps down, and leads again by the time that the hello arrives. Meanwhile it has refused a renewal or an older hello.
#[test]
fn a_far_client_that_hears_an_old_refusal_does_not_void_its_welcome() {
    for refused in [None, Some(ms(0))] {
        let (sessions, rt) = &mut attached();
        let mut hellos = Vec::new();
        for now in (10..1300).step_by(10) {
            rt.set_now(at(now));
            if [10, 700].contains(&now) {
                sessions.on_reply(rt, ServerId(0), SHARD, redirect(Some(0), refused));
            }
            sessions.poll(rt, SHARD, Progress::Done);
            hellos.extend(sent(rt).into_iter().filter(|(server, _)| *server == 0));
        }
        let Some(&(_, Request::Hello { sent, .. })) = hellos.first() else { panic!("no hello") };
        let inbound = sessions.on_reply(rt, ServerId(0), SHARD, welcome_in(2, sent, Seq(0)));
        assert!(matches!(inbound, Some(Inbound::Welcome)), "{hellos:?}");
    }
}

/// Only what it sends is lost.
#[test]
fn a_client_is_stranded_by_a_leader_that_goes_on_asking_and_never_answers() {
    let (sessions, rt) = &mut attached();
    sessions[SHARD].append(rt).push(update(FILE));
    sessions[SHARD].flush(rt);
    let mut said_at = Vec::new();
    for now in (0..6000).step_by(10) {
        rt.set_now(at(now));
        if now % 900 == 0 {
            let (id, span, kind) = (RecallId(now), Span::Whole, RecallKind::Flush);
            let recall = Recall {
                id,
                ino: FILE,
                span,
                kind,
                also: Vec::new(),
                with_target: false,
                is_for_times: false,
            };
            sessions.on_reply(rt, ServerId(0), SHARD, Reply::Recall(recall.into()));
        }
        sessions.poll(rt, SHARD, Progress::Done);
        for (server, request) in sent(rt) {
            match request {
                Request::Hello { sent, .. } => {
                    assert_ne!(server, 0, "it stays with a leader that is alive");
                    sessions.on_reply(rt, ServerId(server), SHARD, redirect(Some(0), Some(sent)));
                }
                Request::Stranded => said_at.push(now),
                _ => {}
            }
        }
    }
    assert!(said_at.len() > 10 && said_at[0] < 1100, "{said_at:?}");
    assert!(said_at.windows(2).all(|pair| pair[1] - pair[0] < 500), "{said_at:?}");
}

/// It has greeted the next leader, and then the old one, whose welcome is slow on its way.
#[test]
fn a_late_welcome_does_not_take_a_client_back_to_a_deposed_leader() {
    let (sessions, rt) = &mut attached();
    let [to_new, to_old] = [(0, 1), (1, 0)].map(|(server, leader)| {
        sessions.on_reply(rt, ServerId(server), SHARD, redirect(Some(leader), None));
        sessions.poll(rt, SHARD, Progress::Done);
        let [(_, Request::Hello { sent, .. })] = sent(rt)[..] else { panic!("no hello") };
        sent
    });
    sessions.on_reply(rt, ServerId(1), SHARD, welcome_in(2, to_new, Seq(0)));
    sessions.on_reply(rt, ServerId(0), SHARD, welcome_in(1, to_old, Seq(0)));
    assert!(sessions[SHARD].link.is_using(ServerId(1)));

    // Only an override, or disks from a backup, can make a new hello meet a lower term. That must not shut the client out.
    sessions.on_reply(rt, ServerId(1), SHARD, redirect(Some(0), None));
    sessions.poll(rt, SHARD, Progress::Done);
    welcome(sessions, rt, 0);
}

#[test]
fn only_the_attached_server_can_confirm_a_batch() {
    let (sessions, rt) = &mut attached();
    sessions[SHARD].append(rt).push(update(FILE));
    sessions[SHARD].flush(rt);
    for (server, saved) in [(1, 0), (0, 1)] {
        sessions.on_reply(
            rt,
            ServerId(server),
            SHARD,
            Reply::Saved { through: Seq(1), credit: 9, window: 9, is_overfull: false },
        );
        assert_eq!(sessions[SHARD].stream().saved(), Seq(saved));
    }
}

#[test]
fn after_a_pause_a_batch_stays_open_until_the_shard_has_answered() {
    let (sessions, rt) = &mut attached();
    sessions[SHARD].append(rt).push(update(FILE));
    assert_eq!(rt.deadline(), Some(ms(100)));
    rt.set_now(at(100));
    assert!(!sessions.poll(rt, SHARD, Progress::Done));
    assert!(matches!(sent(rt)[..], [(0, Request::Renew { .. })]));

    sessions.on_reply(rt, ServerId(0), SHARD, Reply::Renewed { sent: ms(100), lease: LEASE });
    assert!(sessions.poll(rt, SHARD, Progress::Done));
}

#[test]
fn a_goodbye_ends_the_lease_at_once() {
    let (sessions, rt) = &mut attached();
    assert_eq!(sessions[SHARD].ensure_lease(ms(1)), Ok(()));
    sessions.close(rt);
    assert_eq!(sessions[SHARD].ensure_lease(ms(1)), Err(Wait::Lease(SHARD).into()));
}

fn upload_a_batch(sessions: &mut Sessions, rt: &mut Runtime) -> PackId {
    let (pack, stream) = (sessions[SHARD].open_pack(), sessions[SHARD].append(rt));
    stream.push(update(FILE));
    stream.open_batch().pack_mut().append("data".into());
    sessions[SHARD].flush(rt);
    assert_eq!(outgoing(rt), ["upload 4"]);
    pack
}

fn resume_in(era: u64, sessions: &mut Sessions, rt: &mut Runtime) {
    let old = sessions[SHARD].link.server();
    sessions.on_reply(rt, old, SHARD, redirect(Some((old.0 + 2) % 3), None));
    sessions.poll(rt, SHARD, Progress::Done);
    let [(server, Request::Hello { sent, .. })] = sent(rt)[..] else { panic!("no hello") };
    let (session, saved, lease) = (SessionId(1), Seq(0), LEASE);
    let welcome = Reply::Welcome { sent, session, saved, lease, term: 2, era };
    sessions.on_reply(rt, ServerId(server), SHARD, welcome);
}

#[test]
fn a_loan_is_asked_for_again_after_a_welcome_though_its_call_is_gone() {
    let (sessions, rt) = &mut attached();
    sessions.query(rt, SHARD, Ticket::default(), Query::Loan);
    sent(rt);
    resume_in(0, sessions, rt);
    assert!(matches!(&sent(rt)[..], [(_, Request::Query { query: Query::Loan, .. })]));
}

/// The shard may have ended the session, collected the pack, and then gone back in time.
#[test]
fn a_batch_goes_to_a_new_era_only_when_its_pack_has_been_uploaded_again() {
    for (era, first_step) in [(0, "batch Update"), (1, "upload 4")] {
        let (sessions, rt) = &mut attached();
        let pack = upload_a_batch(sessions, rt);
        sessions.on_uploaded(rt, pack);
        assert_eq!(outgoing(rt), ["batch Update"]);
        resume_in(era, sessions, rt);
        assert_eq!(outgoing(rt), [first_step]);
        sessions.on_uploaded(rt, pack);
        assert_eq!(outgoing(rt).len() as u64, era);
    }
}

#[test]
fn an_upload_from_before_an_era_does_not_count_though_it_is_answered_after() {
    let (sessions, rt) = &mut attached();
    let pack = upload_a_batch(sessions, rt);
    resume_in(1, sessions, rt);
    for next_step in ["upload 4", "batch Update"] {
        sessions.on_uploaded(rt, pack);
        assert_eq!(outgoing(rt), [next_step]);
    }
}

/// Or a power cut would leave it, and the handbacks that follow it, waiting for a full store.
#[test]
fn a_pack_that_the_store_has_confirmed_need_only_be_found_in_a_new_era() {
    let (sessions, rt) = &mut attached();
    let pack = upload_a_batch(sessions, rt);
    sessions.on_uploaded(rt, pack);
    assert_eq!(outgoing(rt), ["batch Update"]);
    resume_in(1, sessions, rt);
    assert!(matches!(next_event(rt), Some(Event::Upload { was_stored: true, .. })));
}

/// The era that is gone may have shelved their pack, under the key of its first try.
#[test]
fn each_leader_after_a_new_era_hears_which_resident_bytes_were_sent_before() {
    let (sessions, rt) =
        (&mut Sessions::new(&Config { max_resident_bytes: 9, ..config() }), &mut Runtime::default());
    rt.set_now(at(0));
    _ = sessions.ensure_attached(rt, SHARD);
    welcome(sessions, rt, 0);
    let stream = sessions[SHARD].append(rt);
    stream.push(update(FILE));
    stream.open_batch().pack_mut().append("data".into());
    sessions[SHARD].flush(rt);
    assert_eq!(outgoing(rt), ["batch Resident Update"]);
    resume_in(0, sessions, rt);
    assert_eq!(outgoing(rt), ["batch Resident Update"]);
    for millis in [500, 1000] {
        rt.set_now(at(millis));
        resume_in(1, sessions, rt);
        assert!(matches!(sent(rt)[..], [(_, Request::SentBefore(Seq(1))), (_, Request::Batch(_))]));
    }
}

#[test]
fn bytes_that_are_kept_for_one_shard_hold_up_writes_to_that_alone() {
    let (sessions, rt) = &mut attached();
    sessions.max_dirty_bytes = 4;
    let pack = upload_a_batch(sessions, rt);
    sessions.on_uploaded(rt, pack);
    assert_eq!([0, 1].map(|it| sessions.has_too_many_dirty_bytes(ms(0), ShardId(it))), [true, false]);
    sessions.on_reply(
        rt,
        ServerId(0),
        SHARD,
        Reply::Saved { through: Seq(1), credit: 9, window: 9, is_overfull: false },
    );
    assert!(!sessions.has_too_many_dirty_bytes(ms(0), SHARD));
}

#[test]
fn a_promise_that_the_shard_has_forgotten_is_a_loss_even_after_its_session() {
    let (sessions, rt) = &mut attached();
    let (session, at) = (SessionId(1), Moment(7));
    sessions.on_reply(rt, ServerId(0), SHARD, Reply::Prepared { batch: Seq(1), at });
    sessions.remove(rt, SHARD);
    _ = sessions.ensure_attached(rt, SHARD);
    let [(_, Request::Hello { seen, .. })] = sent(rt)[..] else { panic!("no hello") };
    assert_eq!(seen.prepared, Some((session, at)));
    let mut is_news = || sessions.on_reply(rt, ServerId(0), SHARD, Reply::GivenUp { session }).is_some();
    assert_eq!([is_news(), is_news()], [true, false]);
}

#[test]
fn calls_fail_only_for_as_long_as_most_servers_refuse_this_builds_format() {
    let (sessions, rt) = (&mut Sessions::new(&config()), &mut Runtime::default());
    let refusal = Reply::Refused(Refusal::Version { theirs: 7, ours: 9 });
    let fails = [(0, refusal.clone()), (0, refusal.clone()), (1, refusal), (0, Reply::Pong)].map(
        |(server, reply)| {
            sessions.on_reply(rt, ServerId(server), SHARD, reply);
            sessions.ensure_attached(rt, SHARD) == Err(FsError::WrongVersion.into())
        },
    );
    assert_eq!(fails, [false, false, true, false]);
}

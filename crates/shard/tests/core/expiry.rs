//! Sessions that fall silent, or behind, while nobody needs them.

use std::time::Duration;

use deputy_proto::{
    Answer, Distance, Ino, Instant, Intent, Principal, Progress, Query, QueryId, Reply, Request,
};
use deputy_shard::{Config, ConnId, Output, Shard};

use crate::rig::{Rig, SECOND, config};

/// How many sessions are left once the reconnect window has passed, and how many evictions were counted.
fn after_a_silence(mut rig: Rig) -> (u64, u64) {
    rig.wait(60 * SECOND, &[]);
    let status = rig.shard.status();
    assert_eq!(rig.warnings, status.evictions);
    (status.sessions, status.evictions)
}

#[test]
fn the_end_of_a_session_that_was_never_used_is_no_eviction() {
    let mut rig = Rig::new();
    rig.join();
    assert_eq!(after_a_silence(rig), (0, 0));
}

/// It may have removed, renamed or written under its right, none of which takes an inode number.
#[test]
fn the_end_of_a_holder_that_has_sent_no_change_is_an_eviction() {
    let mut rig = Rig::new();
    let holder = rig.join();
    rig.take_root(holder);
    assert_eq!(after_a_silence(rig), (0, 1));
}

fn with_an_hours_window() -> Rig {
    let mut rig = Rig::new();
    rig.restart(Config { reconnect_window: 3600 * SECOND, ..config(5 * SECOND) });
    rig
}

#[test]
fn only_a_session_that_has_been_used_gets_the_whole_window() {
    let mut rig = with_an_hours_window();
    let [holder, _unused] = [rig.join(), rig.join()];
    rig.take_root(holder);
    for (wait, left) in [(60, 1), (3500, 1), (60, 0)] {
        rig.wait(wait * SECOND, &[]);
        assert_eq!(rig.shard.status().sessions, left);
    }
}

#[test]
fn the_sessions_of_dead_mounts_do_not_use_up_their_certificates_allowance() {
    let mut rig = with_an_hours_window();
    rig.shares_a_certificate = true;
    for _ in 0..3 {
        for _ in 0..24_000 {
            let client = rig.join();
            rig.send(client, Request::Query { id: QueryId(1), query: Query::Numbers { ranges: 1 } });
        }
        rig.wait(60 * SECOND, &[]);
    }
    assert_eq!(rig.shard.status().sessions, 24_000);
}

#[test]
fn a_client_whose_answers_come_late_gets_no_lease_unless_the_shard_is_to_blame() {
    let mut rig = Rig::new();
    let client = rig.join();
    rig.wait(6 * SECOND, &[]);
    assert!(rig.renew_late(client, SECOND / 100).is_zero());
    assert!(rig.renew_late(client, 2 * SECOND) > SECOND * 19 / 10);
}

/// How long a listing waits, to the next tenth of a second, for a holder that goes on renewing, and always reports `progress`.
fn wait_for_a_holder_that_reports(progress: Progress) -> Duration {
    let (mut rig, step) = (Rig::new(), SECOND / 10);
    let [holder, reader] = [rig.join(), rig.join()];
    rig.take_root(holder);
    rig.ask(reader, Ino::ROOT, Intent::List);
    let steps = (1..100).find(|_| {
        rig.send(holder, Request::Renew { sent: Instant(0), progress, distance: Distance::Near });
        rig.wait(step, &[]);
        rig.replies(reader)
            .iter()
            .any(|reply| matches!(reply, Reply::Answer { answer: Answer::Granted(_), .. }))
    });
    step * steps.expect("the holder is evicted")
}

#[test]
fn a_renewal_is_no_sign_of_progress_by_itself() {
    assert_eq!(wait_for_a_holder_that_reports(Progress::Done), Duration::from_millis(2300));
}

#[test]
fn a_holder_that_is_always_about_to_answer_gets_one_recall_timeout() {
    assert_eq!(wait_for_a_holder_that_reports(Progress::Answering), Duration::from_millis(5100));
}

/// A client repeats only a hello that has been turned away, since a repeat voids the first.
#[test]
fn a_refusal_names_the_hello_that_it_turns_away() {
    let (now, conn) = (Instant::default(), ConnId(0));
    let hello = |sent| {
        let (resume, label, in_touch_for, seen) = Default::default();
        Request::Hello { sent: Instant(sent), resume, opening: None, label, in_touch_for, seen }
    };
    let say = |shard: &mut Shard, sent| {
        for request in [hello(sent), Request::Restate(Vec::new())] {
            shard.on_request(now, conn, Principal(0), request);
        }
    };
    let mut shard = Shard::new(config(5 * SECOND));
    say(&mut shard, 1);
    shard.lead(now, 0);
    say(&mut shard, 2);
    shard.follow(None);
    let turned_away = std::iter::from_fn(|| shard.poll_output()).filter_map(|output| match output {
        Output::Reply { reply: Reply::NotLeader { hello, .. }, .. } => Some(hello),
        _ => None,
    });
    assert_eq!(Vec::from_iter(turned_away), [Some(Instant(1)), None, None, Some(Instant(2))]);
}

#[test]
fn a_repeated_hello_finds_its_session_after_a_checkpoint_and_leaves_one_that_is_in_use_alone() {
    let mut rig = Rig::new();
    let client = rig.join();
    rig.leave(client);
    let (sent, resume, label, in_touch_for, seen) = Default::default();
    let hello =
        Request::Hello { sent, resume, opening: Some(deputy_proto::Opening(7)), label, in_touch_for, seen };
    let greet = |rig: &mut Rig| match rig.send(client, hello.clone()) {
        Some(Reply::Welcome { session, .. }) => Some(session),
        _ => None,
    };
    let first = greet(&mut rig);
    rig.restart(config(5 * SECOND));
    assert!(first.is_some() && greet(&mut rig) == first);
    rig.take_root(client);
    assert_eq!((greet(&mut rig), rig.shard.sessions().len()), (None, 1));
}

//! Renewals and batches that wait for the next heartbeat, so that a crowd of them costs few entries.

use deputy_proto::{Attendance, Distance, Ino, Intent, Mode, Principal, Progress, Reply, Request, Seq};
use deputy_shard::ConnId;

use crate::rig::Rig;

/// Returns how many entries the requests make, one after another.
fn entries_for(rig: &mut Rig, client: usize, requests: Vec<Request>) -> usize {
    let before = rig.log.len();
    requests.into_iter().for_each(|request| drop(rig.send(client, request)));
    rig.log.len() - before
}

fn trickle(rig: &mut Rig, client: usize) -> usize {
    let requests =
        vec![Request::RoutineRenew { sent: rig.now }, Request::for_batch(rig.next_batch(client), &[])];
    entries_for(rig, client, requests)
}

/// Returns how many entries it makes.
fn beat(rig: &mut Rig) -> usize {
    let before = rig.log.len();
    rig.shard.on_heartbeat();
    if rig.shard.begin_confirmation(rig.now) {
        rig.shard.on_confirmed(rig.now);
    }
    rig.commit();
    rig.log.len() - before
}

/// Whether the client's first batch after those of the [`crowd`] is.
fn is_saved(rig: &Rig, client: usize) -> bool {
    rig.next_batch(client) > Seq(2)
}

/// Its ten clients have each sent a trickle before the last heartbeat.
fn crowd() -> Rig {
    let mut rig = Rig::new();
    for _ in 0..10 {
        let client = rig.join();
        assert_eq!(trickle(&mut rig, client), 2);
    }
    beat(&mut rig);
    rig
}

#[test]
fn the_trickles_of_a_crowd_share_two_entries_and_a_lone_one_waits_for_nothing() {
    let rig = &mut crowd();
    assert!((0..10).all(|client| trickle(rig, client) == 0 && !is_saved(rig, client)));
    assert_eq!(beat(rig), 2);
    assert!((0..10).all(|client| is_saved(rig, client)));
    for _ in 0..3 {
        beat(rig);
        assert_eq!(trickle(rig, 0), 2);
    }
}

#[test]
fn nothing_from_its_own_connection_passes_a_trickle_and_other_connections_do_not_hurry_it() {
    let rig = &mut crowd();
    assert_eq!((trickle(rig, 0), trickle(rig, 1), trickle(rig, 2)), (0, 0, 0));
    assert_eq!(entries_for(rig, 0, vec![Request::Attend(Attendance::Waiting)]), 2);
    assert_eq!([0, 1, 2].map(|client| is_saved(rig, client)), [true, false, false]);

    let (first, second) = (rig.next_batch(1), rig.next_batch(1).next());
    rig.send(1, Request::for_batch(second, &[]));
    assert!(rig.next_batch(1) > second, "{first:?} and {second:?} are not both saved: {:?}", rig.replies(1));

    let before = rig.log.len();
    rig.shard.on_disconnect(ConnId(2));
    rig.commit();
    assert_eq!(rig.log.len() - before, 2);
}

#[test]
fn a_batch_is_no_trickle_once_its_renewal_has_been_answered_or_if_its_sender_has_a_recall() {
    let rig = &mut crowd();
    rig.send(0, Request::RoutineRenew { sent: rig.now });
    rig.shard.mark(deputy_shard::AuditId(1), deputy_shard::Mark::Compare);
    rig.commit();
    assert!(matches!(rig.replies(0), [Reply::Renewed { .. }, ..]));
    rig.stream(0, Vec::new());
    assert!(is_saved(rig, 0));

    rig.take_root(1);
    rig.ask(2, Ino::ROOT, Intent::Whole(Mode::Read));
    assert!(trickle(rig, 1) > 0 && is_saved(rig, 1));
}

#[test]
fn a_leader_that_resigns_drops_its_trickles_and_tells_their_senders() {
    let rig = &mut crowd();
    assert_eq!(trickle(rig, 0), 0);
    rig.shard.follow(None);
    rig.commit();
    assert!(matches!(rig.replies(0), [Reply::NotLeader { .. }]));
    rig.shard.lead(rig.now, 0);
    beat(rig);
    assert!(matches!(rig.replies(0), [Reply::NotLeader { .. }]));
}

#[test]
fn a_crowds_urgent_renewals_make_no_entries_but_that_of_a_holder_with_a_recall_does() {
    let rig = &mut crowd();
    rig.take_root(0);
    let renewal = Request::Renew { sent: rig.now, progress: Progress::Done, distance: Distance::Near };
    let renew_all =
        |rig: &mut Rig| (1..10).map(|it| entries_for(rig, it, vec![renewal.clone()])).sum::<usize>();
    assert_eq!((renew_all(rig), beat(rig), renew_all(rig)), (9, 0, 0));
    assert!((1..10).all(|client| rig.replies(client).is_empty()), "a lease without a proof");
    assert_eq!(beat(rig), 0);
    assert!((1..10).all(|client| matches!(rig.replies(client), [Reply::Renewed { .. }, ..])));

    rig.ask(1, Ino::ROOT, Intent::Whole(Mode::Read));
    rig.shard.on_request(rig.now, ConnId(0), Principal(0), renewal.clone());
    assert!(rig.shard.propose(rig.now).is_some());
}

//! Requests that wait in the server, on their way to the shard or to its log.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{
    Answer, Batch, Distance, Ino, Instant, Intent, Note, Principal, Progress, Reply, Request, Seq, ServerId,
    ShardId,
};
use deputy_shard::ConnId;

use crate::rig::{Rig, SECOND, TICK, config};

const HOLDER: usize = 0;
const OTHER_SHARD: ShardId = ShardId(1);

/// One client holds the root, and another has just asked for it.
fn recalled() -> Rig {
    let mut rig = Rig::new();
    let [holder, waiter] = [rig.join(), rig.join()];
    rig.take_root(holder);
    rig.take_root(waiter);
    rig
}

/// Does `each_tick` with the time that has passed, until somebody is evicted. Returns when that was, if within `limit`.
fn eviction(
    rig: &mut Rig,
    limit: Duration,
    mut each_tick: impl FnMut(&mut Rig, Duration),
) -> Option<Duration> {
    (0..).map(|ticks| ticks * TICK).take_while(|&passed| passed < limit).find(|&passed| {
        each_tick(rig, passed);
        rig.wait(TICK, &[]);
        rig.shard.status().evictions > 0
    })
}

fn report(rig: &mut Rig, progress: Progress) {
    rig.send(HOLDER, Request::Renew { sent: rig.now(), progress, distance: Distance::Near });
}

#[test]
fn a_silent_holder_has_time_for_five_passes_through_the_queues_and_is_gone_after_a_few_more() {
    // The longest is a stall too, after which clients get time to come back.
    for (wait, most) in [(SECOND / 2, 8), (2 * SECOND, 8), (6 * SECOND, 14)] {
        let at = eviction(&mut recalled(), most * wait, |rig, _| rig.shard.set_queue_wait(wait));
        assert!(at > Some(5 * wait), "{at:?} behind a queue of {wait:?}");
    }
}

#[test]
fn a_short_queue_delays_a_verdict_only_by_its_length() {
    let [without, with] = [Duration::ZERO, 4 * TICK]
        .map(|wait| eviction(&mut recalled(), 3 * SECOND, |rig, _| rig.shard.set_queue_wait(wait)).unwrap());
    assert_eq!(with - without, 4 * TICK);
}

#[test]
fn a_holder_has_most_of_its_patience_left_when_a_request_that_was_stuck_for_long_is_read() {
    let stuck_for = 30 * SECOND;
    let at = eviction(&mut recalled(), stuck_for + 5 * SECOND, |rig, passed| {
        rig.shard.set_queue_wait(if passed < stuck_for { passed + TICK } else { Duration::ZERO })
    });
    assert!(at > Some(stuck_for + SECOND), "{at:?}");
}

#[test]
fn the_same_goes_for_commands_that_wait_for_room_in_the_log() {
    let mut rig = recalled();
    let busy = rig.join();
    // About a hundred entries of them, which take five seconds.
    for _ in 0..24_000 {
        let repeat = Request::Batch(Batch { seq: Seq(0), records: vec![0; 1000].into() });
        rig.shard.on_request(rig.now(), ConnId(busy as u64), Principal(busy as u128), repeat);
    }
    rig.entries_at_a_time = 1;
    let at = eviction(&mut rig, 10 * SECOND, |_, _| {});
    assert!(at > Some(6 * SECOND), "{at:?}");
}

#[test]
fn a_client_that_never_stops_flooding_the_log_does_not_keep_a_dead_holder() {
    let mut rig = recalled();
    let busy = rig.join();
    rig.entries_at_a_time = 1;
    // A full intake has 128 of these.
    let pass = 128 * TICK;
    let at = eviction(&mut rig, 14 * pass, |rig, _| {
        rig.log.clear();
        while !rig.shard.is_full() {
            let repeat = Request::Batch(Batch { seq: Seq(0), records: vec![0; 1 << 18].into() });
            rig.shard.on_request(rig.now(), ConnId(busy as u64), Principal(busy as u128), repeat);
        }
    });
    assert!(at > Some(5 * pass), "{at:?}");
}

#[test]
fn a_long_queue_does_not_make_a_slow_store_look_quick() {
    let (mut rig, mut under_way, usual) = (recalled(), VecDeque::new(), 10 * SECOND);
    let at = eviction(&mut rig, 4 * usual, |rig, age| {
        rig.shard.set_queue_wait(2 * SECOND);
        report(rig, Progress::Uploading { age, bytes: 1 });
        under_way.extend(rig.store_tests.drain(..).map(|test| (age + usual, test)));
        if let Some((_, test)) = under_way.pop_front_if(|(ends, _)| *ends <= age) {
            rig.shard.on_store_tested(rig.now(), test, true);
        }
    });
    assert_eq!(at, None);
}

#[test]
fn a_holder_that_waits_for_an_overloaded_shard_gets_five_passes_through_its_queues_and_no_more() {
    let wait = 2 * SECOND;
    let mut other = Rig::new();
    other.shard.set_queue_wait(wait);
    other.shard.on_note(other.now(), OTHER_SHARD, Note::Ping);
    other.commit();
    let at = eviction(&mut recalled(), 5 * wait + 4 * SECOND, |rig, age| {
        report(rig, Progress::AwaitingShard { shard: OTHER_SHARD, age });
        other
            .last_note
            .clone()
            .into_iter()
            .for_each(|answer| rig.shard.on_note(rig.now(), OTHER_SHARD, answer));
    });
    assert!(at > Some(5 * wait), "{at:?}");
}

#[test]
fn clients_are_told_to_bear_with_a_long_queue() {
    for (wait, is_told) in [(4 * TICK, false), (SECOND, true)] {
        let mut rig = recalled();
        rig.shard.set_queue_wait(wait);
        rig.wait(SECOND, &[]);
        assert_eq!(rig.replies(HOLDER).contains(&Reply::Delayed), is_told);
    }
}

#[test]
fn a_client_whose_answers_are_late_because_they_queue_keeps_its_lease() {
    for (wait, has_lease) in [(Duration::ZERO, false), (2 * SECOND, true)] {
        let mut rig = Rig::new();
        let client = rig.join();
        rig.wait(3 * SECOND, &[]);
        rig.shard.set_queue_wait(wait);
        assert_eq!(!rig.renew_late(client, Duration::ZERO).is_zero(), has_lease);
    }
}

#[test]
fn clients_whose_requests_queue_move_no_leader() {
    let mut rig = Rig::new();
    for (wait, is_out_of_reach) in [(SECOND, false), (Duration::ZERO, true)] {
        rig.shard.set_queue_wait(wait);
        rig.wait(2 * SECOND, &[]);
        assert_eq!(rig.shard.is_out_of_reach(rig.now(), 100), is_out_of_reach);
    }
}

/// A leader that has settled, and then has so many `arrivals` in each tick for three seconds.
fn joined_by(arrivals: usize) -> Rig {
    let mut rig = Rig::new();
    rig.wait(2 * SECOND, &[]);
    for _ in 0..60 {
        (0..arrivals).for_each(|_| _ = rig.join());
        rig.wait(TICK, &[]);
    }
    rig
}

#[test]
fn clients_that_wait_for_their_handshakes_behind_a_crowd_move_no_leader_until_that_has_stopped_coming() {
    let mut rig = joined_by(10);
    let moves = |rig: &mut Rig| {
        [rig.shard.is_out_of_reach(rig.now(), 2000), rig.shard.is_outdone_by(rig.now(), ServerId(1), 2000)]
    };
    assert_eq!(moves(&mut rig), [false; 2]);
    rig.wait(3 * SECOND / 2, &[]);
    assert_eq!(moves(&mut rig), [true; 2]);
}

#[test]
fn neither_a_trickle_of_newcomers_nor_a_small_crowd_keeps_a_leader_that_most_cannot_reach() {
    for (arrivals, stranded) in [(1, 100), (10, 4000)] {
        let mut rig = joined_by(arrivals);
        assert!(rig.shard.is_out_of_reach(rig.now(), stranded));
    }
}

#[test]
fn a_crowd_that_never_stops_coming_keeps_an_unreachable_leader_for_twenty_seconds_only() {
    let mut rig = joined_by(4);
    let seen = [15, 3].map(|seconds| {
        for _ in 0..20 * seconds {
            for _ in 0..4 {
                let passer_by = rig.join();
                rig.leave(passer_by);
                rig.shard.on_disconnect(ConnId(passer_by as u64));
            }
            rig.wait(TICK, &[]);
        }
        rig.shard.is_out_of_reach(rig.now(), 100)
    });
    assert_eq!(seen, [false, true]);
}

#[test]
fn no_lease_outlasts_its_holder_however_the_queues_and_leaders_come_and_go() {
    for pattern in 1..200u32 {
        let (mut rig, mut trusted_until) = (recalled(), Instant::default());
        let at = eviction(&mut rig, 120 * SECOND, |rig, passed| {
            let tick = passed.div_duration_f32(TICK).round() as u32;
            rig.shard.set_queue_wait(tick / (1 + pattern % 11) * pattern % 23 * TICK);
            if tick == pattern % 97 && pattern % 2 == 0 {
                rig.restart(config(5 * SECOND));
                rig.greet(HOLDER);
                rig.greet(1);
                rig.take_root(1);
            }
            if tick < pattern {
                report(rig, Progress::Done);
            }
            for reply in rig.replies(HOLDER) {
                if let Reply::Renewed { sent, lease } | Reply::Welcome { sent, lease, .. } = *reply
                    && !lease.is_zero()
                {
                    trusted_until = trusted_until.max(sent + lease * 10 / 9);
                }
            }
        });
        assert!(at.is_some() && trusted_until <= rig.now(), "{pattern}: {at:?}, {trusted_until:?}");
    }
}

/// How long a leader stays whose queues take `wait`. One client is served, and a hundred are not.
fn stay_of_a_hidden_leader(wait: Duration) -> Duration {
    let mut rig = Rig::new();
    rig.join();
    let ticks = (0..60 * 20).find(|_| {
        rig.shard.set_queue_wait(wait);
        report(&mut rig, Progress::Done);
        rig.wait(TICK, &[]);
        rig.shard.is_out_of_reach(rig.now(), 100) || rig.shard.is_outdone_by(rig.now(), ServerId(1), 100)
    });
    ticks.expect("it stays for good") * TICK
}

#[test]
fn a_leader_that_most_cannot_reach_goes_though_the_rest_keep_it_busy() {
    assert!(stay_of_a_hidden_leader(2 * TICK) < 3 * SECOND);
    assert!(stay_of_a_hidden_leader(4 * TICK) < 21 * SECOND);
}

/// Such a queue strands nobody: clients wait a second before they say so.
#[test]
#[should_panic(expected = "known issue: a short queue keeps an unreachable leader")]
fn a_hidden_leader_that_is_a_little_busy_goes_within_three_seconds() {
    assert!(
        stay_of_a_hidden_leader(4 * TICK) < 3 * SECOND,
        "known issue: a short queue keeps an unreachable leader"
    );
}

/// The server reports a wait that grows with the clock, and that worker's clients are stranded. A new leader would do too.
#[test]
fn a_worker_that_blocks_for_good_does_not_keep_a_dead_holder() {
    let mut gives_way = false;
    let at = eviction(&mut recalled(), 600 * SECOND, |rig, passed| {
        rig.shard.set_queue_wait(passed + TICK);
        gives_way |= rig.shard.is_out_of_reach(rig.now(), 100);
    });
    assert!(at.is_some() || gives_way);
}

#[test]
#[should_panic(expected = "known issue: long queues keep a dead holder")]
fn a_dead_holder_is_evicted_within_five_seconds_behind_queues_of_two() {
    let at = eviction(&mut recalled(), 20 * SECOND, |rig, _| rig.shard.set_queue_wait(2 * SECOND));
    assert!(at.unwrap() <= 5 * SECOND, "known issue: long queues keep a dead holder");
}

/// The holder is one of a hundred clients that can't reach the leader, whose queues take `wait`.
fn is_evicted_before_the_handover(wait: Duration) -> bool {
    let mut gives_way = false;
    let at = eviction(&mut recalled(), 60 * SECOND, |rig, _| {
        rig.shard.set_queue_wait(wait);
        gives_way |= rig.shard.is_out_of_reach(rig.now(), 100);
    });
    at.is_some() && !gives_way
}

#[test]
#[should_panic(expected = "known issue: a busy leader evicts those that can't reach it")]
fn a_hidden_leader_that_is_a_little_busy_evicts_nobody() {
    assert!(!is_evicted_before_the_handover(2 * TICK));
    assert!(
        !is_evicted_before_the_handover(4 * TICK),
        "known issue: a busy leader evicts those that can't reach it"
    );
}

/// Each would otherwise get it in turn, and lose it to the next by a recall.
#[test]
fn writers_that_wait_for_names_with_one_prefix_are_all_served_at_once() {
    let mut rig = Rig::new();
    let holder = rig.join();
    rig.take_root(holder);
    let writers = ["tmp.a", "tmp.b", "tmp.c"].map(|name| {
        let (writer, name) = (rig.join(), deputy_proto::Name::new(name.as_bytes()).unwrap());
        let range = deputy_proto::NameRange::sharing_prefix(&name, "tmp.".len());
        rig.ask(writer, Ino::ROOT, Intent::Change { name, range });
        writer
    });
    rig.create(holder, "first");
    rig.leave(holder);
    for writer in writers {
        let last = rig.replies(writer).last();
        assert!(matches!(last, Some(Reply::Answer { answer: Answer::Granted(_), .. })), "{last:?}");
    }
}

#[test]
fn a_client_whose_renewals_are_being_answered_is_not_told_of_the_queue_too_unless_it_has_a_recall() {
    let mut rig = recalled();
    let renewing = rig.join();
    rig.shard.set_queue_wait(SECOND);
    let mut told = [false; 2];
    for _ in 0..2 {
        [HOLDER, renewing]
            .into_iter()
            .for_each(|it| drop(rig.send(it, Request::RoutineRenew { sent: rig.now() })));
        rig.wait(18 * TICK, &[]);
        told[0] |= rig.replies(HOLDER).contains(&Reply::Delayed);
        told[1] |= rig.replies(renewing).contains(&Reply::Delayed);
    }
    assert_eq!(told, [true, false]);
}

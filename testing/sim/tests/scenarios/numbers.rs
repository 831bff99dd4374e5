//! Traps 14 to 21: inode numbers and orphaned contents. The oracle fails any run that shows a number twice.

use bytes::Bytes;
use deputy_proto::{
    Batch, Ino, Instant, Intent, Kind, Mode, Principal, Query, Record, Refusal, Reply, Request, Seq, Target,
    encode,
};
use deputy_shard::{ConnId, Output, Shard};
use deputy_sim::{millis, place};

use super::*;

#[test]
fn trap_14_a_range_granted_during_replay_repeats_no_replayed_number() {
    let (mut world, a, b) = cluster();
    must(&mut world, b, async |fs| fs.mkdir("e").await);
    pause_servers(&mut world);
    let first = world.spawn(a, async |fs| touch_many(&fs, "d/f", 5000).await);
    world.run_for(secs(1));
    restart_servers(&mut world);
    must(&mut world, b, async |fs| touch_many(&fs, "e/f", 5000).await);
    world.join(first).unwrap();
    world.audit();
}

/// A new client's first create needs a range. Every server dies at each step of that.
fn crash_during_a_grant(settings: &Settings) {
    for moment in every_moment().chain(every_moment().map(|moment| moment + millis(9))) {
        let (mut world, a, b) = cluster_with(settings.clone(), |_| ());
        let first = world.spawn(b, async |fs| fs.touch("b").await);
        world.run_for(moment);
        world.isolate(b);
        restart_servers(&mut world);
        let late = world.add_client();
        must(&mut world, late, async |fs| touch_many(&fs, "late", 3).await);
        must(&mut world, a, async |fs| fs.touch("a").await);
        readmit(&mut world, b);
        assert!(matches!(world.join(first), Ok(_) | Err(FsError::Lost)));
        world.audit();
    }
}

#[test]
fn trap_15_a_checkpoint_in_the_middle_of_a_grant_frees_no_number() {
    crash_during_a_grant(&Settings::default().checkpointing_constantly());
}

#[test]
fn trap_16_a_range_is_durable_before_it_is_sent() {
    crash_during_a_grant(&Settings { disk_sync: millis(3), ..Settings::default() });
}

#[test]
fn trap_17_processes_that_meet_at_a_refill_get_distinct_numbers() {
    let (mut world, a, _) = cluster_with(Settings { latency: millis(20), ..Settings::default() }, |_| ());
    let start =
        |process| world.spawn(a, async move |fs| touch_many(&fs, &format!("d/{process}-"), 400).await);
    for task in (0..32).map(start).collect::<Vec<_>>() {
        world.join(task).unwrap();
    }
    assert_eq!(ls(&mut world, a, "d").len(), 32 * 400 + 1);
}

/// No correct client does this, so the test speaks to a shard itself.
#[test]
fn trap_18_a_create_with_a_number_outside_the_range_is_refused() {
    let (now, conn, id) = (Instant(0), ConnId(0), deputy_proto::QueryId(1));
    let mut shard = Shard::new(deputy_shard::Config {
        id: ShardId(0),
        shards: 1,
        recall_timeout: secs(5),
        reconnect_window: secs(45),
        policy: Default::default(),
    });
    shard.lead(now, 0);
    let mut send = |request| {
        shard.on_request(now, conn, Principal(0), request);
        while let Some(entry) = shard.propose(now) {
            shard.apply(now, &entry).unwrap();
        }
        Vec::from_iter(std::iter::from_fn(|| shard.poll_output()))
    };
    send(Request::Hello {
        sent: now,
        resume: None,
        opening: None,
        label: String::new(),
        seen: Default::default(),
        in_touch_for: Default::default(),
    });
    send(Request::Query {
        id,
        query: Query::Right {
            ino: Ino::ROOT,
            intent: Intent::Whole(Mode::Write),
            also: vec![],
            prefetch: 0,
            call_age: Default::default(),
        },
    });
    send(Request::Query { id: id.next(), query: Query::Numbers { ranges: 1 } });
    let (time, edits, link) = Default::default();
    let settings =
        deputy_proto::Settings { perm: 0, uid: 0, gid: 0, size: 0, atime: time, mtime: time, ctime: time };
    let target = Target { ino: Ino(5000), kind: Kind::File };
    let create = Record::Create { place: place(Ino::ROOT, "f"), target, time, settings, edits, link };
    let outputs = send(Request::Batch(Batch { seq: Seq(1), records: Bytes::from(encode(&vec![create])) }));
    let is_refusal = |why: &str| why.contains("5000");
    assert!(
        matches!(&outputs[0], Output::Reply { reply: Reply::Refused(Refusal::Overstepped(why)), .. } if is_refusal(why))
    );
    assert_eq!(shard.status().inodes, 1);
}

#[test]
fn trap_19_a_number_shown_by_an_evicted_client_never_appears_again() {
    for comes_back in [false, true] {
        let (mut world, a, b) = cluster();
        let (shown, _) = lose(&mut world, (a, b), async |fs| fs.touch("d/shown").await);
        if comes_back {
            assert_eq!(syncfs(&mut world, a), LOST);
            world.unmount(a);
        } else {
            world.crash_client(a);
        }
        for number in 0..3000 {
            assert_ne!(must(&mut world, b, async move |fs| fs.touch(&format!("d/{number}")).await), shown);
        }
        world.audit();
    }
}

#[test]
fn trap_20_an_orphaned_pack_is_collected_but_not_while_a_replay_could_claim_it() {
    for dies in [false, true] {
        let (mut world, a, b) = cluster();
        world.isolate(a);
        must(&mut world, a, async |fs| fs.put("d/f", "orphan").await);
        world.run_for(secs(1));
        restart_servers(&mut world);
        world.run_for(secs(30));
        assert_eq!(world.packs(), 2);
        if dies {
            world.crash_client(a);
            world.run_for(secs(40));
            assert_eq!(world.packs(), 1);
        } else {
            readmit(&mut world, a);
            assert_eq!(syncfs(&mut world, a), Ok(()));
            assert_eq!(must(&mut world, b, async |fs| fs.cat("d/f").await), "orphan");
        }
        world.audit();
    }
}

#[test]
fn trap_21_a_burst_of_creates_never_waits_for_a_refill() {
    let (mut world, a, _) = cluster();
    let before = world.counters(a).blocking_round_trips;
    must(&mut world, a, async |fs| touch_many(&fs, "d/f", 20_000).await);
    assert_eq!(world.counters(a).blocking_round_trips, before);
}

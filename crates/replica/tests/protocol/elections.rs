//! Who leads, how soon, and what does not unseat a leader.

use std::time::Duration;

use deputy_proto::{ServerId, decode};
use deputy_replica::{MemoryDisk, PeerMessage, Role, Waiting};

use crate::cluster::Cluster;

#[test]
fn one_two_or_three_servers_replicate_and_restart() {
    for count in 1..=3 {
        let mut cluster = Cluster::of(count);
        assert_eq!(cluster.leader(), Some(0));
        cluster.save(1000);
        (0..count).for_each(|number| cluster.start(number));
        cluster.save(10);
        cluster.settle();
    }
}

#[test]
fn blank_disks_never_form_a_cluster() {
    let mut cluster = Cluster::seeded(3, 0);
    (0..3).for_each(|number| cluster.start_with(number, MemoryDisk::blank()));
    cluster.run_ms(10_000);
    assert!((0..3).all(|number| cluster.status(number).waiting == Some(Waiting::Unformed)));
}

#[test]
fn nothing_is_confirmed_before_a_majority_has_synced_it() {
    let mut cluster = Cluster::of(3);
    (1..3).for_each(|number| cluster.servers[number].is_log_stalled = true);
    cluster.submit(0);
    cluster.run_ms(2000);
    assert!(cluster.confirmed.is_empty());
    cluster.servers[2].is_log_stalled = false;
    cluster.until("it is confirmed", |cluster| cluster.confirmed.len() == 1);
}

#[test]
fn a_leader_sends_entries_before_it_has_synced_them() {
    let mut cluster = Cluster::of(3);
    let before = cluster.status(1).last_index;
    cluster.servers[0].is_log_stalled = true;
    cluster.submit(0);
    cluster.run_ms(20);
    assert_eq!(cluster.status(1).last_index, before + 1);
}

#[test]
fn a_silent_leader_is_succeeded_and_later_takes_its_place_again() {
    let mut cluster = Cluster::of(3);
    cluster.crash(0);
    assert!(
        cluster.until("it has a successor", |cluster| cluster.leader().is_some())
            < Duration::from_millis(1200)
    );
    cluster.is_loaded = true;
    cluster.start(0);
    cluster.until("it leads again", |cluster| cluster.leader() == Some(0));
}

#[test]
fn a_closed_link_hastens_the_election() {
    let mut cluster = Cluster::of(3);
    cluster.crash(0);
    (1..3).for_each(|number| cluster.replica(number).on_peer_lost(ServerId(0)));
    assert!(
        cluster.until("it has a successor", |cluster| cluster.leader().is_some())
            < Duration::from_millis(200)
    );
}

#[test]
fn a_healthy_leader_is_not_unseated() {
    let mut cluster = Cluster::of(3);
    cluster.is_loaded = true;
    let term = cluster.status(0).term;

    cluster.replica(1).on_peer_lost(ServerId(0));
    cluster.isolate(1);
    cluster.run_ms(5000);
    cluster.cut.clear();
    cluster.settle();

    (0..3).for_each(|number| cluster.servers[number].is_log_stalled = true);
    cluster.run_ms(10_000);
    (0..3).for_each(|number| cluster.servers[number].is_log_stalled = false);
    cluster.settle();

    (0..3).for_each(|number| cluster.servers[number].is_paused = true);
    cluster.run_ms(10_000);
    (0..3).for_each(|number| cluster.servers[number].is_paused = false);

    cluster.save(100);
    assert_eq!((cluster.leader(), cluster.status(0).term), (Some(0), term));
}

#[test]
fn a_leader_that_is_cut_off_steps_down() {
    let mut cluster = Cluster::of(3);
    cluster.isolate(0);
    cluster.run_ms(1500);
    assert_ne!(cluster.status(0).role, Role::Leader);
    assert_eq!(cluster.status(0).waiting, Some(Waiting::Election));
}

#[test]
fn a_leader_whose_disk_stalls_transfers_leadership() {
    let mut cluster = Cluster::of(3);
    cluster.servers[0].is_log_stalled = true;
    cluster.save(1000);
    assert_eq!(cluster.leader(), Some(1));
    assert_eq!(cluster.status(0).waiting, Some(Waiting::Disk));
    let backlog = cluster.status(0).log_bytes;
    assert!(backlog < 2 * cluster.limits.backlog_bytes, "{backlog} bytes wait for the stalled disk");
    cluster.servers[0].is_log_stalled = false;
    cluster.settle();
}

#[test]
fn a_slow_sync_that_is_over_does_not_put_that_off() {
    let mut cluster = Cluster::of(3);
    cluster.is_loaded = true;
    cluster.run_ms(2000);
    for (is_stalled, ms) in [(true, 4000), (false, 1000)] {
        (1..3).for_each(|number| cluster.servers[number].is_log_stalled = is_stalled);
        cluster.run_ms(ms);
    }
    assert_eq!(cluster.leader(), Some(0));
    cluster.servers[0].is_log_stalled = true;
    let took = cluster.until("it has a successor", |cluster| cluster.leader().is_some_and(|it| it != 0));
    assert!(took < Duration::from_secs(4), "{took:?}");
}

#[test]
fn a_server_whose_disk_is_full_wins_no_election() {
    for (full, restarted) in [(0, 0..3), (1, 0..3), (1, 0..1), (2, 0..1)] {
        let mut cluster = Cluster::of(3);
        cluster.run_ms(2000);
        cluster.servers[full].is_log_stalled = true;
        if restarted == (0..1) {
            (1..3).for_each(|number| cluster.replica(number).on_peer_lost(ServerId(0)));
        }
        restarted.for_each(|number| cluster.start(number));
        let took = cluster.until("it has a leader", |cluster| {
            assert_ne!(cluster.status(full).leader, Some(ServerId(full as u32)));
            cluster.leader().is_some()
        });
        assert!(took < Duration::from_secs(3), "{took:?}");
        cluster.save(100);
        cluster.servers[full].is_log_stalled = false;
        cluster.settle();
    }
}

#[test]
fn a_leader_whose_disk_fills_just_after_its_vote_hands_over() {
    let mut cluster = Cluster::of(3);
    (0..3).for_each(|number| cluster.start(number));
    cluster.until("it has won", |cluster| cluster.status(0).leader == Some(ServerId(0)));
    cluster.servers[0].is_log_stalled = true;
    cluster.save(100);
    assert_eq!(cluster.leader(), Some(1));
}

#[test]
fn an_idle_shard_goes_back_to_a_leader_that_caught_up_by_a_checkpoint_alone() {
    let mut cluster = Cluster::of(3);
    cluster.crash(0);
    cluster.until("it has a successor", |cluster| cluster.leader() == Some(1));
    while cluster.status(1).checkpoint_index < cluster.status(1).last_index {
        cluster.submit(1);
        cluster.run_ms(200);
    }
    cluster.run_ms(10_000);
    cluster.start(0);
    cluster.until("it leads again", |cluster| cluster.leader() == Some(0));
    assert_eq!(cluster.status(0).counters.checkpoints_fetched, 1);
}

#[test]
fn disks_that_take_two_seconds_to_sync_elect_a_leader_and_keep_it() {
    for (slow, dead) in
        [0..3, 0..2, 1..3].into_iter().flat_map(|slow| [(slow.clone(), None), (slow, Some(0))])
    {
        let mut cluster = Cluster::of(3);
        slow.for_each(|number| cluster.servers[number].sync_time = Duration::from_secs(2));
        match dead {
            Some(number) => cluster.crash(number),
            None => (0..3).for_each(|number| cluster.start(number)),
        }
        let took = cluster.until("it has a leader", |cluster| cluster.leader().is_some());
        assert!(took < Duration::from_secs(15), "{took:?}");
        cluster.is_loaded = true;
        cluster.run_ms(20_000);
        let term = cluster.status(1).term;
        cluster.save(100);
        assert_eq!(cluster.status(1).term, term);
    }
}

/// Each disk syncs for 1.5 s in every 5, so a leader that stayed would have every number confirmed within 5 s.
#[test]
fn disks_that_stall_in_turn_leave_the_shard_a_leader() {
    // For how many tenths of a second, in the second half of a minute, it had a leader. And whether that confirmed anything.
    let service = |tenths_apart: usize| {
        let mut cluster = Cluster::of(3);
        cluster.is_loaded = true;
        cluster.run_ms(2000);
        let (mut led, mut confirmed) = (0, 0);
        for tenth in 0..600 {
            for (number, server) in cluster.servers.iter_mut().enumerate() {
                server.is_log_stalled = (tenth + number * tenths_apart) % 50 < 35;
            }
            if tenth == 300 {
                (led, confirmed) = (0, cluster.confirmed.len());
            }
            cluster.run_ms(100);
            led += usize::from(cluster.leader().is_some());
        }
        let has_confirmed = cluster.confirmed.len() > confirmed;
        cluster.servers.iter_mut().for_each(|server| server.is_log_stalled = false);
        cluster.settle();
        (led, has_confirmed)
    };
    assert_eq!(service(0), (300, true));
    for tenths_apart in 1..50 {
        let (led, has_confirmed) = service(tenths_apart);
        assert!(led >= 150 && has_confirmed, "{tenths_apart}: {led}");
    }
}

/// Nothing whole comes from server 0, though bytes do. Returns for how many of `seconds` it goes on leading.
fn seconds_led_over_slow_links(was_another_slow: bool, seconds: u64) -> u64 {
    let mut cluster = Cluster::of(3);
    cluster.save(10);
    if was_another_slow {
        cluster.replica(1).on_peer_congested(ServerId(2));
        cluster.replica(2).on_peer_congested(ServerId(1));
    }
    cluster.cut.extend([(0, 1), (0, 2)]);
    let mut fifths = 0;
    while fifths < 5 * seconds && cluster.leader() == Some(0) {
        (1..3).for_each(|number| cluster.replica(number).on_peer_congested(ServerId(0)));
        cluster.run_ms(200);
        fifths += 1;
    }
    fifths / 5
}

#[test]
fn a_leader_stays_while_its_entries_are_arriving_if_another_would_be_as_slow() {
    assert_eq!(seconds_led_over_slow_links(true, 20), 20);
}

#[test]
fn it_goes_if_only_its_own_links_are_slow_or_if_what_arrives_is_never_for_this_shard() {
    assert!(seconds_led_over_slow_links(false, 20) <= 1);
    assert!(seconds_led_over_slow_links(true, 50) <= 32);
}

#[test]
fn a_probe_is_not_repeated_over_a_slow_link_for_each_heartbeat_that_is_answered_before_it() {
    let mut cluster = Cluster::of(3);
    cluster.save(10);
    cluster.settle();
    [1, 0].into_iter().for_each(|from| cluster.replica(2).on_peer_congested(ServerId(from)));
    cluster.cut.insert((0, 2));
    cluster.save(10);
    cluster.run_ms(50);
    cluster.cut.clear();
    cluster.recording = Some(Vec::new());
    let probes = |cluster: &Cluster| {
        let sent = cluster.recording.iter().flatten().filter(|(_, to, _)| *to == 2);
        let sent = sent.map(|(_, _, bytes)| format!("{:?}", decode::<PeerMessage>(bytes).unwrap()));
        sent.filter(|message| message.contains("entries: [Entry")).count()
    };
    cluster.until("it is sent entries", |cluster| probes(cluster) > 0);
    cluster.servers[2].is_log_stalled = true;
    cluster.run_ms(2500);
    assert_eq!(probes(&cluster), 1);
    // It may have been lost after all.
    cluster.run_ms(2500);
    assert_eq!(probes(&cluster), 2);
    cluster.servers[2].is_log_stalled = false;
    cluster.settle();
}

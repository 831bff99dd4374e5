//! Checkpoints, trimming, and followers that have fallen behind.

use deputy_replica::{MemoryDisk, Waiting};

use crate::cluster::Cluster;

#[test]
fn the_log_stays_in_proportion_to_the_state_even_with_a_follower_dead() {
    let mut cluster = Cluster::of(3);
    cluster.crash(2);
    for _ in 0..100 {
        cluster.save(100);
        for number in 0..2 {
            let status = cluster.status(number);
            let allowed = 7 * status.checkpoint_bytes.max(cluster.limits.checkpoint_after_bytes);
            assert!(
                status.log_bytes < allowed && cluster.servers[number].disk.bytes() < allowed,
                "{status:?}"
            );
        }
    }
}

#[test]
fn a_slow_checkpoint_does_not_pause_the_shard() {
    let mut cluster = Cluster::of(3);
    (0..3).for_each(|number| cluster.servers[number].are_jobs_stalled = true);
    cluster.save(2000);
    assert_eq!(cluster.status(0).checkpoint_index, 0);
}

#[test]
fn a_follower_not_far_behind_is_served_from_the_log_on_disk() {
    let mut cluster = Cluster::of(3);
    cluster.crash(2);
    cluster.save(200);
    cluster.servers[0].are_jobs_stalled = true;
    cluster.start(2);
    cluster.run_ms(1000);
    assert!(
        matches!(cluster.status(2).waiting, Some(Waiting::CatchingUp { .. })),
        "the entries were still in memory"
    );
    cluster.servers[0].are_jobs_stalled = false;
    cluster.settle();
    assert_eq!(cluster.status(2).counters.checkpoints_fetched, 0);
}

#[test]
fn a_checkpoint_arrives_over_a_bad_network_while_the_load_goes_on() {
    let mut cluster = Cluster::of(3);
    cluster.save(5000);
    (cluster.is_loaded, cluster.mischief) = (true, 0.05);
    cluster.start_with(2, MemoryDisk::blank());
    cluster.until("it is fetched", |cluster| cluster.status(2).counters.checkpoints_fetched > 0);
    cluster.settle();
}

#[test]
fn a_fetch_goes_on_where_it_was_after_its_link_has_stalled_for_seconds() {
    let fetched = |cluster: &Cluster| match cluster.status(2).waiting {
        Some(Waiting::Fetching { bytes, .. }) => Some(bytes),
        _ => None,
    };
    let mut cluster = Cluster::of(3);
    cluster.save(5000);
    cluster.start_with(2, MemoryDisk::blank());
    let mut so_far = Some(0);
    for _ in 0..3 {
        cluster.until("more has come", |cluster| fetched(cluster) > so_far);
        so_far = fetched(&cluster);
        cluster.isolate(2);
        cluster.run_ms(2000);
        cluster.cut.clear();
        cluster.until("it goes on", |cluster| {
            assert!(fetched(cluster) >= so_far, "it has started over");
            fetched(cluster) > so_far
        });
    }
    cluster.settle();
    assert_eq!(cluster.status(2).counters.checkpoints_fetched, 1);
}

#[test]
fn a_leader_replaces_a_checkpoint_that_has_rotted() {
    let mut cluster = Cluster::of(3);
    cluster.save(1000);
    cluster.run_ms(500);
    cluster.servers[0].disk.damage_checkpoint();
    let saved = cluster.status(0).counters.checkpoints_saved;
    cluster.start_with(2, MemoryDisk::blank());
    cluster.settle();
    assert_eq!(cluster.status(0).counters.checkpoints_saved, saved + 1);
}

#[test]
fn a_crash_between_installing_a_checkpoint_and_clearing_the_log_is_harmless() {
    let mut cluster = Cluster::of(3);
    cluster.save(20);
    cluster.crash(2);
    cluster.save(3000);
    cluster.start(2);
    cluster
        .until("it fetches", |cluster| matches!(cluster.status(2).waiting, Some(Waiting::Fetching { .. })));
    cluster.servers[2].is_log_stalled = true;
    cluster.until("it has installed", |cluster| cluster.status(2).counters.checkpoints_fetched == 1);
    cluster.servers[2].is_log_stalled = false;
    cluster.start(2);
    cluster.settle();
    assert_eq!(cluster.status(2).counters.checkpoints_fetched, 0);
}

#[test]
fn a_leader_that_is_short_of_disk_keeps_no_longer_log_for_a_follower_that_fetches_slowly() {
    let longest_log = |is_disk_short| {
        let mut cluster = Cluster::of(3);
        cluster.save(1000);
        cluster.replica(0).set_disk_short(is_disk_short);
        cluster.start_with(2, MemoryDisk::blank());
        cluster.servers[2].are_jobs_stalled = true;
        let mut longest = 0;
        for _ in 0..100 {
            cluster.save(100);
            let status = cluster.status(0);
            let usual = status.checkpoint_bytes.max(cluster.limits.checkpoint_after_bytes);
            longest = longest.max(status.log_bytes / usual);
        }
        cluster.servers[2].are_jobs_stalled = false;
        cluster.settle();
        longest
    };
    assert!(longest_log(false) >= 4);
    assert!(longest_log(true) <= 2);
}

#[test]
fn a_large_state_is_dropped_before_a_fetched_one_is_read_unless_that_is_damaged() {
    let mut cluster = Cluster::of(3);
    cluster.save(10);
    cluster.settle();
    cluster.isolate(2);
    cluster.save(3000);
    let limits = deputy_replica::Limits { max_log_bytes: 1 << 20, ..cluster.limits };
    cluster.replica(2).set_log_sizes(limits);
    cluster.replica(2).machine_mut().size = 2 << 20;
    cluster.run_ms(6000);
    cluster.servers[0].disk.damage_checkpoint();
    let saved = cluster.status(0).counters.checkpoints_saved;
    cluster.cut.clear();
    cluster.until("it holds nothing", |it| {
        it.running().any(|(_, replica)| replica.machine().numbers.is_empty())
    });
    assert_eq!(cluster.status(0).counters.checkpoints_saved, saved + 1, "the damaged one is still offered");
    cluster.settle();
}

/// The fetched one may have grown to all that the server allows.
#[test]
fn a_state_that_is_smaller_than_a_full_log_is_dropped_before_a_fetched_one_is_read() {
    let mut cluster = Cluster::of(3);
    cluster.save(10);
    cluster.settle();
    cluster.isolate(2);
    cluster.save(3000);
    cluster.replica(2).machine_mut().size = 2 * cluster.limits.backlog_bytes;
    cluster.run_ms(6000);
    cluster.cut.clear();
    cluster.until("it holds nothing", |it| it.running().any(|(_, it)| it.machine().numbers.is_empty()));
    cluster.settle();
}

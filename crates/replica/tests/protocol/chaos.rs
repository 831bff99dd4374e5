//! Random faults under load. `DEPUTY_REPLICA_SEEDS=N` runs more seeds than the usual few.

use deputy_proto::ServerId;
use deputy_replica::{MemoryDisk, Override, Refusal, Role, Stored, Waiting};

use crate::cluster::{Cluster, ids};
use crate::ledger::Ledger;

const SERVERS: usize = 5;

/// The longest time between two faults.
const QUICK_MS: u64 = 2500;
/// The same, such that voters are often absent for long enough to be demoted.
const SLOW_MS: u64 = 25_000;

fn run(seed: u64, longest_ms: u64) -> Vec<u64> {
    let mut cluster = Cluster::seeded(SERVERS, seed);
    let mut old_disks: Vec<_> = cluster.servers.iter().map(|server| server.disk.clone()).collect();
    // No design survives the loss of a second disk before the first is made good.
    let mut harmed: Option<usize> = None;
    cluster.mischief = [0.0, 0.01, 0.1][cluster.rng.usize(..3)];
    cluster.is_loaded = true;
    for _ in 0..120 {
        harmed.take_if(|number| is_made_good(&cluster, *number));
        let (number, other) = (cluster.rng.usize(..SERVERS), cluster.rng.usize(..SERVERS));
        match cluster.rng.u32(..20) {
            0 => cluster.crash(number),
            1 | 2 => cluster.start(number),
            3 => (0..SERVERS).for_each(|number| cluster.start(number)),
            4 => cluster.servers[number].is_paused = true,
            5 => cluster.servers[number].is_log_stalled = true,
            6 => cluster.servers[number].are_jobs_stalled = true,
            7 => cluster.isolate(number),
            8 => drop(cluster.cut.insert((number, other))),
            9 => old_disks[number] = cluster.servers[number].disk.clone(),
            10..=12 if *harmed.get_or_insert(number) == number => {
                let disk = &mut cluster.servers[number].disk;
                match cluster.rng.u32(..4) {
                    0 => *disk = MemoryDisk::blank(),
                    1 => *disk = old_disks[number].clone(),
                    2 => disk.tear_log(cluster.rng.usize(1..50)),
                    _ => disk.damage_checkpoint(),
                }
                cluster.start(number);
            }
            13 | 14 => place_anywhere(&mut cluster),
            _ => heal(&mut cluster),
        }
        let millis = [10, 100, longest_ms][cluster.rng.usize(..3)];
        let millis = cluster.rng.u64(..millis);
        cluster.run_ms(millis);
    }
    heal(&mut cluster);
    cluster.mischief = 0.0;
    cluster.save(50);
    cluster.until("every move has ended", |cluster| {
        cluster.leader().is_some_and(|leader| cluster.status(leader).membership.is_settled())
    });
    cluster.settle();
    cluster.history
}

/// Any number of disks go bad at once. The shard may then wait for good, but never goes on without something.
fn run_with_marks(seed: u64, longest_ms: u64) -> Vec<u64> {
    let mut cluster = Cluster::seeded(SERVERS, seed);
    let mut old_disks: Vec<_> = cluster.servers.iter().map(|server| server.disk.clone()).collect();
    cluster.mischief = [0.0, 0.01, 0.1][cluster.rng.usize(..3)];
    (cluster.is_loaded, cluster.is_always_marked) = (true, true);
    for _ in 0..60 {
        let (number, other) = (cluster.rng.usize(..SERVERS), cluster.rng.usize(..SERVERS));
        match cluster.rng.u32(..20) {
            0 => cluster.crash(number),
            1 => cluster.start(number),
            2 => cluster.servers[number].is_paused = true,
            3 | 4 => cluster.isolate(number),
            5 => drop(cluster.cut.insert((number, other))),
            6..=8 => old_disks[number] = cluster.servers[number].disk.clone(),
            9..=11 => cluster.start_with(number, old_disks[number].clone()),
            12 => cluster.start_with(number, MemoryDisk::blank()),
            13 => [number, other].into_iter().for_each(|it| cluster.start_with(it, old_disks[it].clone())),
            14 | 15 => place_anywhere(&mut cluster),
            _ => heal(&mut cluster),
        }
        let millis = [10, 100, longest_ms][cluster.rng.usize(..3)];
        let millis = cluster.rng.u64(..millis);
        cluster.run_ms(millis);
    }
    cluster.history
}

/// Servers go down for long, and a hasty operator overrides whenever that is taken, truthfully naming those that are down.
/// No disk is harmed. So nothing may be lost if a running server has the best log.
fn run_with_overrides(seed: u64, longest_ms: u64) -> Vec<u64> {
    let mut cluster = Cluster::seeded(SERVERS, seed);
    cluster.mischief = [0.0, 0.01, 0.1][cluster.rng.usize(..3)];
    (cluster.is_loaded, cluster.is_always_marked) = (true, true);
    for _ in 0..80 {
        let (number, other) = (cluster.rng.usize(..SERVERS), cluster.rng.usize(..SERVERS));
        match cluster.rng.u32(..20) {
            0..=3 => cluster.crash(number),
            4..=6 => cluster.start(number),
            7 => cluster.servers[number].is_log_stalled = true,
            8 => cluster.isolate(number),
            9 => drop(cluster.cut.insert((number, other))),
            10 | 11 => place_anywhere(&mut cluster),
            12..=17 => override_if_harmless(&mut cluster),
            _ => heal(&mut cluster),
        }
        let millis = [10, 100, longest_ms][cluster.rng.usize(..3)];
        let millis = cluster.rng.u64(..millis);
        cluster.run_ms(millis);
    }
    heal(&mut cluster);
    cluster.mischief = 0.0;
    cluster.run_ms(10_000);
    override_if_harmless(&mut cluster);
    cluster.save(50);
    cluster.history
}

/// Disks go bad, and the operator goes on with any copy. The shard then keeps all that this copy had applied, and
/// every server either follows it or stands aside.
fn run_with_losses(seed: u64, longest_ms: u64) -> Vec<u64> {
    let mut cluster = Cluster::seeded(SERVERS, seed);
    let mut old_disks: Vec<_> = cluster.servers.iter().map(|server| server.disk.clone()).collect();
    cluster.is_always_marked = true;
    for _ in 0..4 {
        for _ in 0..4 {
            let (number, count) = (cluster.rng.usize(..SERVERS), cluster.rng.usize(1..400));
            cluster.save(count);
            old_disks[number] = cluster.servers[number].disk.clone();
            place_anywhere(&mut cluster);
            let millis = cluster.rng.u64(..longest_ms);
            cluster.run_ms(millis);
        }
        (0..SERVERS).for_each(|number| cluster.crash(number));
        cluster.run_ms(1000);
        // Each has a history of its own until one is chosen.
        for (number, old) in old_disks.iter().enumerate() {
            let disks = [MemoryDisk::blank(), old.clone(), old.clone(), cluster.servers[number].disk.clone()];
            let disk = cluster.rng.choice(disks).unwrap();
            cluster.start_with(number, disk);
            cluster.give_up(number);
        }
        cluster.run_ms(5000);
        let (all, from) = (Vec::from_iter(0..SERVERS), cluster.rng.u32(..2 * SERVERS as u32));
        let asked = Override { from: (from < SERVERS as u32).then_some(ServerId(from)), stopped: Vec::new() };
        let outcome = cluster.try_override(&all, &asked).or_else(|_| cluster.override_among(&all));
        let kept = match outcome {
            Ok(choice) => cluster.replica(choice.from.0 as usize).machine().numbers.clone(),
            Err(_) if all.iter().all(|&number| cluster.status(number).last_index == 0) => break,
            Err(refusal) => {
                assert_eq!(refusal, Refusal::NotWaiting);
                cluster.history.clone()
            }
        };
        cluster.until("it serves", |cluster| cluster.leader().is_some());
        cluster.history = cluster.replica(cluster.leader().unwrap()).machine().numbers.clone();
        assert!(cluster.history.starts_with(&kept));
        cluster.run_ms(5000);
        // Those that have kept another history get an empty disk, as does every backup.
        for number in 0..SERVERS {
            let numbers = cluster.replica(number).machine().numbers.clone();
            let status = cluster.status(number);
            if status.role == Role::Spare || status.waiting == Some(Waiting::Diverged) {
                cluster.start_with(number, MemoryDisk::blank());
            } else {
                assert_eq!(numbers, cluster.history, "server {number} follows with another history");
                cluster.servers[number].given_up_after = None;
            }
        }
        old_disks.fill(MemoryDisk::blank());
    }
    cluster.history
}

/// Unless a server that is down has a better log than any that runs.
fn override_if_harmless(cluster: &mut Cluster) {
    let running = Vec::from_iter(cluster.running().map(|(number, _)| number));
    let best = running.iter().map(|&number| cluster.status(number).last()).max();
    let mut stored = cluster.servers.iter().map(|server| server.disk.load());
    let is_better = |disk: Stored<Ledger>| {
        let base = disk.checkpoint.map(|it| it.header.position);
        disk.entries.last().map(|it| it.position).max(base).max(Some(disk.state.commit)) > best
    };
    if !stored.any(is_better) {
        _ = cluster.override_among(&running);
    }
}

fn place_anywhere(cluster: &mut Cluster) {
    let mut placement: Vec<_> = (0..SERVERS).collect();
    cluster.rng.shuffle(&mut placement);
    cluster.leader().map(|leader| cluster.replica(leader).place(ids(&placement[..3])));
}

fn is_made_good(cluster: &Cluster, number: usize) -> bool {
    let is_leaders_view = |status: &deputy_replica::Status| {
        cluster.leader().is_some_and(|leader| cluster.status(leader).membership == status.membership)
    };
    let status = cluster.servers[number].replica.as_ref().map(|replica| replica.status());
    status.is_some_and(|status| status.role != Role::Recovering && is_leaders_view(&status))
}

fn heal(cluster: &mut Cluster) {
    cluster.cut.clear();
    for number in 0..SERVERS {
        let server = &mut cluster.servers[number];
        (server.is_paused, server.is_log_stalled, server.are_jobs_stalled) = (false, false, false);
        if server.replica.is_none() {
            cluster.start(number);
        }
    }
}

#[test]
fn nothing_applied_is_ever_lost_and_the_shard_always_recovers() {
    run_seeds(run, 100, QUICK_MS);
}

#[test]
fn nothing_is_lost_while_voters_are_demoted_and_promoted() {
    run_seeds(run, 20, SLOW_MS);
}

#[test]
fn no_number_of_old_disks_loses_what_the_store_knows_of() {
    run_seeds(run_with_marks, 100, QUICK_MS);
}

#[test]
fn no_override_loses_anything_if_the_best_log_is_on_a_running_server() {
    run_seeds(run_with_overrides, 100, 3 * QUICK_MS);
}

#[test]
fn an_override_from_any_copy_among_old_and_blank_disks_keeps_that_copy_and_mixes_no_histories() {
    run_seeds(run_with_losses, 60, QUICK_MS);
}

fn run_seeds(run: fn(u64, u64) -> Vec<u64>, usual_count: u64, longest_ms: u64) {
    let seeds: u64 =
        std::env::var("DEPUTY_REPLICA_SEEDS").map_or(usual_count, |count| count.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let failures_from = |first: usize| {
        let mine = (first as u64..seeds).step_by(threads);
        mine.filter(|&seed| {
            std::panic::catch_unwind(|| run(seed, longest_ms))
                .inspect_err(|_| eprintln!("seed {seed}"))
                .is_err()
        })
        .collect::<Vec<_>>()
    };
    let failed: Vec<u64> = std::thread::scope(|scope| {
        let runs: Vec<_> = (0..threads).map(|first| scope.spawn(move || failures_from(first))).collect();
        runs.into_iter().flat_map(|run| run.join().unwrap()).collect()
    });
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn a_learner_with_the_best_log_blocks_no_election() {
    run(64, QUICK_MS);
}

#[test]
fn a_membership_that_is_being_overwritten_is_not_taken_for_committed() {
    run(3463, QUICK_MS);
}

#[test]
fn a_promotion_that_only_another_learner_holds_blocks_no_election() {
    run(1464, SLOW_MS);
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run(1, QUICK_MS), run(1, QUICK_MS));
}

//! Many mounts that each change little. Their batches share entries, and nobody who waits for one is the slower for that.

use deputy_client::NewInode;
use deputy_proto::probe;
use deputy_proto::{Ino, Name, Place};
use deputy_sim::millis;

use super::*;

const MOUNTS: usize = 60;
const SHARD: ShardId = ShardId(0);

async fn make_file(fs: &Fs, dir: Ino, name: String) -> FsResult<()> {
    fs.make(Place { dir, name: Name::new(name.as_bytes()).unwrap() }, NewInode::File).await.map(drop)
}

/// Each mount makes two files a second in a directory of its own, for twelve seconds. Four of those have passed.
fn crowd(has_homes: bool) -> (World, Vec<(ClientId, Ino)>) {
    let mut world = World::new(0, Settings { has_homes, ..Settings::default() });
    let mut mounts = Vec::new();
    for nth in 0..MOUNTS {
        let mount = world.add_client();
        let dir = must(&mut world, mount, async move |fs| {
            let dir = fs.mkdir(&format!("d{nth}")).await?;
            fs.syncfs().await.map(|()| dir)
        });
        world.run_for(millis(13));
        mounts.push((mount, dir));
    }
    for &(mount, dir) in &mounts {
        world.spawn(mount, async move |fs| {
            for number in 0..24 {
                make_file(&fs, dir, format!("n{number}")).await.unwrap();
                fs.sleep(millis(500)).await;
            }
        });
        world.run_for(millis(15));
    }
    world.run_for(secs(3));
    (world, mounts)
}

fn entries(world: &World) -> u64 {
    world.replica(world.leader(SHARD).unwrap(), SHARD).unwrap().status().applied_index
}

fn finish(mut world: World, mounts: &[(ClientId, Ino)]) {
    world.run_for(secs(14));
    for &(mount, _) in mounts {
        assert_eq!((world.counters(mount).unsaved_records, world.counters(mount).evictions), (0, 0));
    }
    world.audit();
}

#[test]
fn the_batches_of_a_crowd_take_two_entries_for_each_heartbeat() {
    for has_homes in [false, true] {
        let (mut world, mounts) = crowd(has_homes);
        let before = entries(&world);
        world.run_for(secs(5));
        let made = entries(&world) - before;
        assert!((50..=150).contains(&made), "{made} entries in 50 heartbeats, with homes: {has_homes}");
        finish(world, &mounts);
    }
}

#[test]
fn neither_a_sync_nor_a_reader_waits_for_a_batch_that_is_being_kept() {
    for (has_homes, is_read) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, mounts) = crowd(has_homes);
        let reader = world.add_client();
        must(&mut world, reader, async |fs| fs.stat("d0").await);
        probe::take_reached();
        for (nth, &(mount, _)) in mounts.iter().enumerate().skip(1).take(4) {
            let sent = world.requests_from(mount);
            world.await_that("a trickle", |world| world.requests_from(mount) > sent);
            let began = world.now();
            match is_read {
                true => must(&mut world, reader, async move |fs| fs.ls(&format!("d{nth}")).await.map(drop)),
                false => syncfs(&mut world, mount).unwrap(),
            }
            assert!(world.now() - began < millis(30), "{:?}, with homes: {has_homes}", world.now() - began);
        }
        assert!(probe::take_reached().iter().any(|(path, _)| *path == "hurried a trickle"));
        finish(world, &mounts);
    }
}

#[test]
fn batches_that_a_leader_was_keeping_when_it_failed_go_to_the_next() {
    for (has_homes, is_crash) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, mounts) = crowd(has_homes);
        let leader = world.leader(SHARD).unwrap();
        probe::take_reached();
        world.await_that("a kept batch", |_| {
            probe::take_reached().iter().any(|(path, _)| *path == "kept a trickle for the next heartbeat")
        });
        if is_crash {
            world.crash(leader)
        } else {
            world.pause(leader)
        }
        world.run_for(secs(4));
        if is_crash {
            world.restart(leader)
        } else {
            world.resume(leader)
        }
        finish(world, &mounts);
    }
}

#[test]
fn a_busy_mount_renews_hardly_more_often_than_an_idle_one() {
    for has_homes in [false, true] {
        let (mut world, mount, _) = cluster_with(Settings { has_homes, ..Settings::default() }, |config| {
            config.space_lifetime = Duration::ZERO
        });
        let (requests, queries) = (world.requests_from(mount), world.counters(mount).queries);
        must(&mut world, mount, async |fs| {
            for _ in 0..360 {
                fs.call(Call::StatFs).await?;
                fs.sleep(millis(50)).await;
            }
            Ok(())
        });
        let queries = world.counters(mount).queries - queries;
        let others = world.requests_from(mount) - requests - queries;
        assert!(queries >= 360 && (20..=28).contains(&others), "{others} requests beside {queries} queries");
    }
}

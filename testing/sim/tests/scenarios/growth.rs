//! Shards are added while clients work, and while anything fails.

use std::panic::catch_unwind;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{PackId, Retired};
use deputy_sim::{Damage, millis};

use super::*;

fn grow(world: &mut World, more: u16) {
    let total = world.shards().len() + usize::from(more);
    while !world.run_until(secs(1), |world| world.shards().len() == total) {
        world.add_shards(more);
    }
    world.await_that("all shards were open", World::are_all_shards_open);
}

/// Saves a file on shard 1, and returns its path.
fn save_on_the_new_shard(world: &mut World, clients: (ClientId, ClientId), contents: Vec<u8>) -> String {
    let path = remote_dir(world, clients) + "/saved";
    let written = path.clone();
    must(world, clients.0, async move |fs| fs.put(&written, contents).await.and(fs.syncfs().await));
    path
}

fn read_afresh(world: &mut World, path: String) -> Vec<u8> {
    let newcomer = world.add_client();
    must(world, newcomer, async move |fs| fs.cat(&path).await).to_vec()
}

#[test]
fn clients_that_were_quiet_or_come_later_use_an_added_shard() {
    let (mut world, a, b) = cluster();
    world.run_for(secs(10));
    grow(&mut world, 2);
    let path = save_on_the_new_shard(&mut world, (b, a), "new".into());
    assert_eq!((read_afresh(&mut world, path), evictions(&mut world)), ("new".into(), 0));
    world.audit();
}

#[test]
fn a_new_clients_statfs_asks_each_of_many_added_shards() {
    let (mut world, ..) = cluster();
    grow(&mut world, 39);
    let newcomer = world.add_client();
    must(&mut world, newcomer, async |fs| fs.call(Call::StatFs).await);
    assert!(world.shards().all(|shard| world.shard(shard).status().queries > 0));
}

#[test]
fn a_client_that_was_cut_off_during_an_addition_can_use_a_number_from_the_new_shard() {
    let (mut world, a, b) = cluster();
    let absent = world.add_client();
    must(&mut world, absent, async |fs| fs.call(Call::StatFs).await);
    world.isolate(absent);
    grow(&mut world, 1);
    let path = save_on_the_new_shard(&mut world, (b, a), "new".into());
    let ino = must(&mut world, b, async move |fs| fs.stat(&path).await).ino;
    world.run_for(secs(3));
    readmit(&mut world, absent);
    must(&mut world, absent, async move |fs| fs.close(fs.open(ino).await?).await);
    world.audit();
}

#[test]
fn an_addition_outlasts_crashes_and_a_lost_disk_at_any_step() {
    for step in 0..160 {
        let (mut world, a, b) = cluster_with(Settings { servers: 4, ..sharded(1) }, |_| ());
        world.add_shards(2);
        world.run_for(millis(12) * step);
        let server = world.servers()[step as usize / 2 % 4];
        if step % 2 == 0 {
            restart_servers(&mut world);
        } else {
            world.crash(server);
            world.damage_disk(server, Damage::Wiped);
            world.run_for(secs(1));
            world.restart(server);
        }
        world.run_for(secs(5));
        let lacking = 3 - world.shards().len() as u16;
        grow(&mut world, lacking);
        save_on_the_new_shard(&mut world, (b, a), "new".into());
        assert_eq!(evictions(&mut world), 0);
        world.audit();
    }
}

/// A drill begins only when all shards are open.
#[test]
fn every_shard_serves_in_time_though_a_server_is_hidden_from_clients_during_an_addition() {
    for step in 0..54 {
        let (mut world, a, b) = cluster();
        world.add_shards(2);
        world.run_for(millis(25) * step);
        let server = world.servers()[step as usize % 3];
        let (outward, inward) = [(true, true), (true, false), (false, true)][step as usize / 3 % 3];
        for client in [a, b] {
            outward.then(|| world.cut(client, server));
            inward.then(|| world.cut(server, client));
        }
        for _ in 0..20 {
            let calls = [a, b].map(|client| world.spawn(client, async |fs| fs.call(Call::StatFs).await));
            assert!(world.run_until(secs(5), |_| calls.iter().all(|call| call.is_done())), "step {step}");
            world.run_for(millis(300));
        }
        assert_eq!((world.are_all_shards_open(), evictions(&mut world)), (true, 0), "step {step}");
    }
}

#[test]
fn an_added_shard_outlasts_one_lost_disk_though_a_founder_crashed_as_it_was_founded() {
    for step in 0..300 {
        let (mut world, ..) = cluster();
        let [dead, wiped] = [step, step + 1].map(|it| world.servers()[it as usize % 3]);
        world.add_shards(1);
        world.run_for(millis(3) * step);
        world.crash(dead);
        world.run_for(secs(5));
        if world.shards().len() == 2 && world.are_all_shards_open() {
            world.crash(wiped);
            world.damage_disk(wiped, Damage::Wiped);
            [dead, wiped].into_iter().for_each(|server| world.restart(server));
            world.run_for(secs(30));
            assert!(world.leader(ShardId(0)).is_some());
            assert!(world.leader(ShardId(1)).is_some(), "an open shard waits for an override");
        }
    }
}

#[test]
fn an_added_shard_that_has_served_is_never_founded_again() {
    for wiped in [2, 3] {
        let (mut world, a, b) = cluster();
        grow(&mut world, 1);
        save_on_the_new_shard(&mut world, (b, a), "new".into());
        world.servers().into_iter().for_each(|server| world.crash(server));
        world.servers().into_iter().take(wiped).for_each(|server| world.damage_disk(server, Damage::Wiped));
        probe::take_reached();
        restart_servers(&mut world);
        world.run_for(secs(30));
        assert!(!probe::take_reached().contains_key("replica: founded an added shard"));
        assert_eq!(world.leader(ShardId(1)), None);
    }
}

#[test]
fn an_addition_that_waits_for_a_dead_founder_holds_up_no_client() {
    let (mut world, a, b) = cluster();
    let dead = world.servers()[2];
    world.crash(dead);
    world.add_shards(3);
    world.run_for(secs(10));
    assert_eq!((world.shards().len(), world.leader(ShardId(1))), (4, None));
    for number in 0..10 {
        must(&mut world, a, async move |fs| fs.mkdir(&format!("job{number}")).await);
        must(&mut world, b, async move |fs| fs.touch(&format!("job{number}/f")).await.and(fs.syncfs().await));
    }
    world.restart(dead);
    world.audit();
}

#[test]
fn an_added_shard_inherits_revocations_and_retirements_before_it_is_counted() {
    let (mut world, _, b) = cluster();
    let retired = Retired::all_before(PackId::shared(0, 7), []);
    world.retire(retired.clone());
    world.revoke(b, ShardId(0));
    world.add_shards(1);
    world.await_that("it was counted", |world| {
        world.leader(ShardId(1)).is_some() && world.shard(ShardId(1)).shard_count().counted == 2
    });
    assert_eq!(*world.shard(ShardId(1)).snapshot().retired(), retired);
    assert!(world.revoke(b, ShardId(1)), "it had not taken effect there");
}

fn keep_a_shared_pack_only_on_an_added_shard() {
    let settings = Settings { shared_pack_grace: secs(1), ..sharded(1) };
    let (mut world, a, b) = cluster_with(settings, |config| config.write_linger = millis(1));
    let contents = || vec![7; 5000];
    for path in ["d/one", "d/two", "d/three"] {
        must(&mut world, a, async move |fs| fs.put(path, contents()).await.and(fs.syncfs().await));
        world.run_for(millis(100));
    }
    grow(&mut world, 1);
    let path = save_on_the_new_shard(&mut world, (b, a), contents());
    assert_eq!(world.counters(b).found_bytes, 5000);
    for path in ["d/one", "d/two", "d/three"] {
        must(&mut world, a, async move |fs| fs.unlink(path).await.and(fs.syncfs().await));
    }
    world.run_for(secs(60));
    assert!(read_afresh(&mut world, path) == contents());
    world.audit();
}

#[test]
fn a_shared_pack_stays_that_only_an_added_shard_names() {
    keep_a_shared_pack_only_on_an_added_shard();
    probe::plant(Some(Bug::CollectWithoutAddedShards));
    let story = catch_unwind(keep_a_shared_pack_only_on_an_added_shard).expect_err("the bug went unnoticed");
    assert!(story.downcast::<String>().unwrap().starts_with("Saved:"));
}

#[test]
#[should_panic(expected = "known issue: a running job stays on its shard")]
fn an_added_shard_takes_a_part_of_a_running_jobs_new_directories() {
    let (mut world, job, other) = cluster();
    let build = |world: &mut World, stage: &'static str| {
        must(world, job, async move |fs| {
            let mut homes = Vec::new();
            for dir in (0..50).map(|number| format!("d/job/{stage}{number}")) {
                fs.mkdir(&dir).await.and(touch_many(&fs, &format!("{dir}/"), 20).await)?;
                fs.sleep(millis(200)).await;
                homes.push(fs.touch(&format!("{dir}/last")).await?.origin());
            }
            fs.syncfs().await.and(Ok(homes))
        })
    };
    must(&mut world, job, async |fs| fs.mkdir("d/job").await);
    build(&mut world, "early");
    grow(&mut world, 1);
    save_on_the_new_shard(&mut world, (job, other), "a new job's".into());
    assert!(build(&mut world, "late").contains(&ShardId(1)), "known issue: a running job stays on its shard");
}

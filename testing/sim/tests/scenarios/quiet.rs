//! A mount renews only the leases that it has a use for, and loses nothing by that.

use deputy_proto::probe::{self, Bug};
use deputy_sim::millis;

use super::transactions::two_trees;
use super::*;

const FAR: ShardId = ShardId(1);

/// The first client holds `far`, with the file `f`, and has long left that shard alone.
fn idle_holder() -> (World, ClientId, ClientId) {
    let (mut world, a, b) = two_trees(Settings::default().latency);
    must(&mut world, a, async |fs| {
        fs.touch("far/f").await.and(fs.open(fs.stat("d/n0").await?.ino).await)?;
        fs.syncfs().await
    });
    world.run_for(secs(48));
    (world, a, b)
}

/// The same, but the second has taken all that. The first is quiet there, and an open file keeps it renewing on the other shard.
fn quiet_client() -> (World, ClientId, ClientId) {
    let (mut world, a, b) = idle_holder();
    must(&mut world, b, async |fs| {
        fs.unlink("far/f").await.and(fs.rename("far", "moved").await).and(fs.rename("moved", "far").await)?;
        fs.touch("far/f").await.and(fs.syncfs().await)
    });
    assert_eq!(leases_renewed(&mut world, a), 1);
    (world, a, b)
}

/// How many an idle `client` goes on renewing.
fn leases_renewed(world: &mut World, client: ClientId) -> u64 {
    world.run_for(secs(30));
    let before = world.requests_from(client);
    world.run_for(secs(18));
    (world.requests_from(client) - before + 10) / 20
}

fn timed_listing(world: &mut World, client: ClientId) -> (Vec<String>, Duration) {
    let began = world.now();
    (ls(world, client, "far"), world.now() - began)
}

#[test]
fn a_quiet_session_outlasts_the_reconnect_window() {
    let (mut world, a, _) = quiet_client();
    world.run_for(world.settings().reconnect_window + secs(10));
    assert_eq!((ls(&mut world, a, "far"), evictions(&mut world)), (vec!["f".to_owned()], 0));
    world.audit();
}

#[test]
fn an_idle_holder_outlasts_the_reconnect_window_with_its_rights() {
    let (mut world, a, _) = idle_holder();
    world.run_for(world.settings().reconnect_window + secs(10));
    let before = world.counters(a).queries;
    must(&mut world, a, async |fs| fs.unlink("far/f").await.and(fs.syncfs().await));
    assert_eq!((world.counters(a).queries, evictions(&mut world)), (before, 0));
    world.audit();
}

#[test]
fn idle_mounts_add_nothing_to_the_log() {
    let (mut world, a, _) = cluster();
    leases_renewed(&mut world, a);
    let before = world.shard(ShardId(0)).snapshot().digest();
    assert_eq!(leases_renewed(&mut world, a), 1);
    assert_eq!(world.shard(ShardId(0)).snapshot().digest(), before);
    world.audit();
}

#[test]
fn an_idle_holder_answers_a_recall_at_once_and_then_sees_the_change() {
    let (mut world, a, b) = idle_holder();
    let began = world.now();
    must(&mut world, b, async |fs| fs.rename("far/f", "far/g").await);
    assert!(world.now() - began < millis(100));
    assert_eq!((ls(&mut world, a, "far"), evictions(&mut world)), (vec!["g".to_owned()], 0));
    world.audit();
}

#[test]
fn an_idle_holder_that_was_cut_off_and_evicted_shows_nothing_old() {
    let (mut world, a, b) = idle_holder();
    let leader = world.leader(FAR).unwrap();
    world.cut(leader, a);
    must(&mut world, b, async |fs| fs.rename("far/f", "far/g").await);
    let listing = world.spawn(a, async |fs| fs.ls("far").await);
    world.run_for(millis(200));
    world.heal();
    assert_eq!((world.join(listing).unwrap(), syncfs(&mut world, a)), (vec!["g".to_owned()], Ok(())));
    world.audit();
}

#[test]
fn a_lock_or_unsaved_work_keeps_its_lease_renewed() {
    for is_lock in [true, false] {
        let (mut world, a, _) = quiet_client();
        world.set_store_stalled(!is_lock);
        must(&mut world, a, async move |fs| match is_lock {
            true => {
                fs.call(flock(fs.open(fs.stat("far/f").await?.ino).await?, Mode::Write, true)).await.map(drop)
            }
            false => fs.put("far/large", vec![7; 100_000]).await.map(drop),
        });
        assert!(leases_renewed(&mut world, a) >= 2);
        world.heal();
        assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));
        world.audit();
    }
}

fn evictions_after_a_power_cut() -> u64 {
    let (mut world, _, b) = quiet_client();
    world.cut_power(world.leader(FAR).unwrap());
    let (names, took) = timed_listing(&mut world, b);
    assert!(names == ["f"] && took < secs(6), "{names:?} after {took:?}");
    world.run_for(world.settings().reconnect_window + secs(10));
    evictions(&mut world)
}

#[test]
fn a_quiet_client_hears_through_another_shard_that_its_leader_has_lost_its_power() {
    assert_eq!(evictions_after_a_power_cut(), 0);
    probe::plant(Some(Bug::HideElection));
    assert!(std::panic::catch_unwind(evictions_after_a_power_cut).ok() != Some(0));
}

#[test]
fn an_idle_holder_that_has_long_been_frozen_costs_a_reader_no_patience() {
    let (mut world, a, b) = idle_holder();
    let far = must(&mut world, a, async |fs| fs.stat("far").await).ino;
    world.run_for(secs(30));
    world.pause(a);
    world.run_for(secs(20));
    let began = world.now();
    must(&mut world, b, async move |fs| fs.call(Call::Unlink { place: deputy_sim::place(far, "f") }).await);
    assert!(world.now() - began < millis(200));
    world.audit();
}

#[test]
fn calls_under_a_right_that_has_long_been_unused_go_on_at_the_start_of_an_outage() {
    let (mut world, a, _) = idle_holder();
    world.servers().into_iter().for_each(|server| world.cut_power(server));
    world.run_for(millis(500));
    let call = world.spawn(a, async |fs| fs.rename("far/f", "far/g").await);
    let began = world.now();
    assert_eq!(world.join(call).map(drop), Ok(()));
    assert!(world.now() - began < millis(10));
    world.audit();
}

#[test]
fn an_idle_holder_has_its_whole_patience() {
    let (mut world, a, b) = idle_holder();
    world.pause(a);
    let listing = world.spawn(b, async |fs| fs.ls("far").await);
    world.run_for(secs(2));
    world.resume(a);
    assert_eq!((world.join(listing).unwrap().len(), evictions(&mut world)), (1, 0));
    world.audit();
}

#[test]
fn quiet_clients_outnumber_one_that_cannot_reach_their_leader() {
    let (mut world, a, b) = quiet_client();
    let quiet = Vec::from_iter((0..3).map(|_| world.add_client()).chain([a]));
    for &client in &quiet {
        must(&mut world, client, async |fs| {
            fs.call(Call::StatFs).await.and(fs.open(fs.stat("d/n1").await?.ino).await)
        });
    }
    world.run_for(secs(30));
    let leader = world.leader(FAR).unwrap();
    for server in world.servers().into_iter().skip(3).filter(|&it| it != leader) {
        quiet.iter().for_each(|&client| world.cut(client, server));
    }
    world.cut(b, leader);
    world.spawn(b, async |fs| fs.call(Call::StatFs).await);
    assert!(!world.run_until(secs(4), |world| world.leader(FAR) != Some(leader)));
    world.audit();
}

/// The client has asked four shards for their space, and done nothing else.
fn after_df() -> (World, ClientId) {
    let mut world = World::new(0, sharded(4));
    let client = world.add_client();
    must(&mut world, client, async |fs| fs.call(Call::StatFs).await);
    assert_eq!(sessions(&world), 4);
    (world, client)
}

fn sessions(world: &World) -> u64 {
    world.shards().map(|shard| world.shard(shard).status().sessions).sum()
}

#[test]
fn sessions_that_hold_nothing_end_after_a_minute_and_that_is_no_eviction() {
    let (mut world, client) = after_df();
    world.run_for(secs(55));
    assert_eq!(sessions(&world), 4);
    world.run_for(secs(15));
    assert!(sessions(&world) <= 2, "only the first shard's and the sentry stay");
    must(&mut world, client, async |fs| fs.call(Call::StatFs).await);
    assert_eq!((sessions(&world), world.counters(client).evictions, evictions(&mut world)), (4, 0, 0));
    world.audit();
}

#[test]
fn a_session_that_has_saved_work_stays_to_hear_if_that_is_given_up() {
    let (mut world, ..) = quiet_client();
    let before = sessions(&world);
    world.run_for(secs(90));
    assert_eq!(sessions(&world), before);
    world.audit();
}

#[test]
fn a_change_that_meets_the_goodbye_of_its_session_is_not_lost() {
    for moment in every_moment().step_by(4) {
        let (mut world, a, b) = cluster_with(sharded(4), |_| ());
        let dirs = [1, 2].map(|shard| dir_on(&mut world, (a, b), ShardId(shard), &format!("on{shard}-")));
        let late = world.add_client_with(|config| config.quiet_after = millis(100));
        must(&mut world, late, async |fs| fs.call(Call::StatFs).await);
        probe::take_reached();
        world.await_that("a session ended", |_| {
            probe::take_reached().contains_key("ended a session that had long been quiet")
        });
        world.run_for(moment);
        must(&mut world, late, async move |fs| {
            for dir in dirs {
                fs.put(&format!("{dir}/late"), "late").await?;
            }
            fs.syncfs().await
        });
        assert_eq!((world.counters(late).evictions, evictions(&mut world)), (0, 0));
        world.audit();
    }
}

/// How many leases a mount goes on renewing that has saved a file on each of so many `shards`, and is idle.
fn leases_of_an_idle_holder(shards: u16) -> u64 {
    let (mut world, a, b) = cluster_with(sharded(shards), |_| ());
    (0..shards).for_each(|shard| _ = dir_on(&mut world, (a, b), ShardId(shard), &format!("on{shard}-")));
    assert_eq!(syncfs(&mut world, a), Ok(()));
    leases_renewed(&mut world, a)
}

#[test]
#[should_panic(expected = "known issue: a lease for each shard")]
fn an_idle_holder_renews_no_more_leases_than_there_are_servers() {
    assert!(leases_of_an_idle_holder(2) <= 3);
    assert!(leases_of_an_idle_holder(9) <= 3, "known issue: a lease for each shard");
}

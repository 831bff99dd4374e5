//! Faults that home servers make worse. A scenario that is expected to fail first holds without its trigger.

use deputy_sim::Node;

use super::homes::{farm, newcomer};
use super::*;

const SHARD: ShardId = ShardId(0);

fn members(world: &World) -> Vec<ServerId> {
    world.replica(world.leader(SHARD).unwrap(), SHARD).unwrap().status().membership.placement
}

/// A leader of nine servers loses its routes to all but its followers. Returns how many of 16 holders a reader then has evicted.
fn evictions_behind_a_hidden_leader(has_homes: bool) -> u64 {
    let mut farm = Farm::with(Settings { servers: 9, has_homes, ..sharded(1) }, 16, Duration::ZERO);
    let world = &mut farm.world;
    let (leader, members) = (world.leader(SHARD).unwrap(), members(world));
    let reader = newcomer(world, |home| !has_homes || home != leader && members.contains(&home));
    farm.holders.iter().zip(&farm.dirs).for_each(|(&holder, &dir)| work(world, holder, dir, "unsaved"));
    let others = world.servers().into_iter().filter(|it| !members.contains(it)).map(Node::from);
    for node in others.chain(world.clients().into_iter().map(Node::from)) {
        world.cut(leader, node);
        world.cut(node, leader);
    }
    let listings =
        Vec::from_iter(farm.dirs.iter().map(|&dir| world.spawn(reader, async move |fs| fs.list(dir).await)));
    listings.into_iter().for_each(|listing| _ = world.join(listing).unwrap());
    world.heal();
    evictions(world)
}

#[test]
#[should_panic(expected = "known issue: a hidden leader behind homes")]
fn a_leader_that_only_its_followers_reach_evicts_no_mount_that_has_a_home() {
    assert_eq!(evictions_behind_a_hidden_leader(false), 0);
    assert_eq!(evictions_behind_a_hidden_leader(true), 0, "known issue: a hidden leader behind homes");
}

/// The first four servers that `mount` would have as its home. It is back at the first of them afterwards.
fn first_choices(world: &mut World, mount: ClientId) -> Vec<ServerId> {
    let mut choices = Vec::new();
    let home_without = |world: &mut World, struck: &[ServerId]| {
        world.tell_of_servers(mount, world.servers().into_iter().filter(|it| !struck.contains(it)).collect());
        must(world, mount, async |fs| fs.stat("d0").await);
        world.run_for(secs(30));
        let [home] = world.connections_of(mount)[..] else { panic!("it has no one home") };
        assert!(!struck.contains(&home));
        home
    };
    for _ in 0..4 {
        choices.push(home_without(world, &choices));
    }
    assert_eq!(home_without(world, &[]), choices[0]);
    choices
}

/// Four of twelve servers lose their power: a holder's home, and three more that have no replica and `are_next` in its choice, or are not.
fn walk_after_a_rack_has_failed(beat: Duration, are_next: bool) {
    let mut farm = Farm::with(Settings { servers: 12, has_homes: true, ..sharded(1) }, 1, Duration::ZERO);
    let (members, world) = (members(&farm.world), &mut farm.world);
    let (holder, mut rack) = loop {
        let mount = newcomer(world, |home| !members.contains(&home));
        let choices = first_choices(world, mount);
        if choices.iter().all(|it| !members.contains(it)) {
            break (mount, choices);
        }
        world.unmount(mount);
    };
    if !are_next {
        let others = world.servers().into_iter().filter(|it| !members.contains(it) && !rack.contains(it));
        rack = [rack[0]].into_iter().chain(others).take(4).collect();
    }
    (farm.reader, farm.holders) = (newcomer(world, |home| members.contains(&home)), vec![holder]);
    work(world, holder, farm.dirs[0], "saved too");
    assert_eq!(syncfs(world, holder), Ok(()));
    world.run_for(beat);
    work(world, holder, farm.dirs[0], "unsaved");
    rack.into_iter().for_each(|server| world.cut_power(server));
    farm.walk_within(RECALL_TIMEOUT).assert_unharmed(0);
}

#[test]
#[should_panic(expected = "known issue: a rack of silent homes")]
fn a_holder_outlives_the_loss_of_its_first_four_choices_of_a_home() {
    beats().step_by(5).for_each(|beat| walk_after_a_rack_has_failed(beat, false));
    let is_evicted = beats().any(|beat| evicts_a_healthy_mount(|| walk_after_a_rack_has_failed(beat, true)));
    assert!(!is_evicted, "known issue: a rack of silent homes");
}

/// The holder's timers fire a little late, as on a busy worker.
fn walk_after_a_home_has_hung(beat: Duration, round_trip: Duration) {
    let (mut farm, home) = farm(Duration::ZERO);
    let (holder, world) = (farm.holders[0], &mut farm.world);
    farm.reader = newcomer(world, |its_home| its_home != home);
    world.require_handshakes();
    world.set_distance(holder, round_trip);
    world.set_timer_lag(holder, millis(80));
    world.run_for(secs(10) + beat);
    assert_eq!(world.connections_of(holder), [home]);
    world.pause(home);
    farm.walk_within(RECALL_TIMEOUT).assert_unharmed(0);
}

#[test]
#[should_panic(expected = "known issue: a hung home of a mount that is nearly far")]
fn a_holder_that_is_nearly_a_quarter_of_a_second_away_outlives_a_home_that_hangs() {
    let moments = || (0..20).map(|step| millis(50) * step);
    moments().step_by(4).for_each(|beat| walk_after_a_home_has_hung(beat, millis(20)));
    let is_evicted =
        moments().any(|beat| evicts_a_healthy_mount(|| walk_after_a_home_has_hung(beat, millis(240))));
    assert!(!is_evicted, "known issue: a hung home of a mount that is nearly far");
}

/// The leader of shard 1 takes over shard 0. Returns whether a mount then saves a directory there within half a minute.
fn saves_after_an_election(is_firewalled: bool) -> bool {
    let mut farm = Farm::with(Settings { servers: 6, has_homes: true, ..sharded(2) }, 1, Duration::ZERO);
    let world = &mut farm.world;
    let members = members(world);
    let successor = members[1];
    assert_eq!(world.leader(ShardId(1)), Some(successor));
    let mount = newcomer(world, |home| !members.contains(&home));
    if is_firewalled {
        world.firewall(successor, world.connections_of(mount)[0]);
    }
    world.run_for(secs(10));
    must(world, mount, async |fs| fs.mkdir("before").await.and(fs.syncfs().await));
    world.rotate_leader(SHARD);
    world.await_that("the lead had moved", |world| world.leader(SHARD) == Some(successor));
    let saving = world.spawn(mount, async |fs| fs.mkdir("after").await.and(fs.syncfs().await));
    let is_in_time = world.run_until(secs(30), |_| saving.is_done());
    world.heal();
    assert_eq!(world.join(saving), Ok(()));
    is_in_time
}

#[test]
#[should_panic(expected = "known issue: a home that misses a new leader")]
fn a_mount_finds_a_new_leader_that_its_home_has_not_heard_of() {
    assert!(saves_after_an_election(false));
    assert!(saves_after_an_election(true), "known issue: a home that misses a new leader");
}

/// Two mounts wait for a lock in turn. Returns whether the first of them gets it, if its home has died meanwhile or another server has.
fn is_first_waiter_served(loses_its_home: bool) -> bool {
    let (mut world, holder, _) = cluster_with(Settings { servers: 6, has_homes: true, ..sharded(1) }, |_| ());
    let members = members(&world);
    let [first, second] =
        [false, true].map(|is_member| newcomer(&mut world, |home| members.contains(&home) == is_member));
    let file = must(&mut world, holder, async |fs| lock_old(&fs, Mode::Write).await);
    let waits = [first, second].map(|waiter| {
        let wait = world.spawn(waiter, async |fs| lock_old(&fs, Mode::Write).await.unwrap());
        world.run_for(secs(1));
        wait
    });
    world.run_for(secs(60));
    let home = world.connections_of(first)[0];
    let is_victim = |it: &ServerId| !members.contains(it) && (*it == home) == loses_its_home;
    world.crash(world.servers().into_iter().find(is_victim).unwrap());
    world.run_for(secs(5));
    must(&mut world, holder, async move |fs| fs.close(file).await);
    world.await_that("the lock was passed on", |_| waits.iter().any(Task::is_done));
    waits[0].is_done()
}

#[test]

fn a_waiter_for_a_lock_keeps_its_place_when_its_home_dies() {
    assert!(is_first_waiter_served(false));
    assert!(is_first_waiter_served(true));
}

//! Homes that fail. The oracle excuses an eviction while a server is in trouble, so each scenario counts them itself.

use deputy_proto::probe;

use super::*;

const SHARD: ShardId = ShardId(0);

/// Two holders with unsaved work on a shard that the first three of six servers have. The first holder's home is none of those.
pub(super) fn farm(beat: Duration) -> (Farm, ServerId) {
    let mut farm = Farm::with(Settings { servers: 6, has_homes: true, ..sharded(1) }, 6, beat);
    let home_of = |&holder: &ClientId| farm.world.connections_of(holder)[0];
    let apart = farm.holders.iter().position(|it| home_of(it).0 >= 3).expect("one of six has such a home");
    let home = home_of(&farm.holders[apart]);
    let other = farm.holders.iter().position(|it| home_of(it) != home).expect("not all have one home");
    (farm.holders, farm.dirs) =
        [apart, other].into_iter().map(|nth| (farm.holders[nth], farm.dirs[nth])).unzip();
    for nth in 0..2 {
        work(&mut farm.world, farm.holders[nth], farm.dirs[nth], "unsaved");
    }
    (farm, home)
}

/// A mount that has just greeted the shard, through a home that `suits`.
pub(super) fn newcomer(world: &mut World, suits: impl Fn(ServerId) -> bool) -> ClientId {
    loop {
        let mount = world.add_client();
        must(world, mount, async |fs| fs.call(Call::StatFs).await);
        if suits(world.connections_of(mount)[0]) {
            return mount;
        }
    }
}

fn has_reached(path: &str) -> bool {
    probe::take_reached().into_iter().any(|(reached, _)| reached == path)
}

#[test]
fn a_mount_that_uses_many_servers_shards_has_one_connection() {
    for (has_homes, connections) in [(false, 6), (true, 1)] {
        let mut farm = Farm::with(Settings { servers: 6, has_homes, ..sharded(6) }, 6, Duration::ZERO);
        let walk = farm.walk();
        farm.world.join(walk.task);
        farm.world.run_for(secs(10));
        assert_eq!(farm.world.connections_of(farm.reader).len(), connections);
        farm.assert_unharmed(0);
    }
}

#[test]
fn a_dead_holder_costs_one_patience_through_homes_too() {
    for beat in beats() {
        let (mut farm, _) = farm(beat);
        farm.world.crash_client(farm.holders[0]);
        farm.walk_within(ONE_HOLDER).assert_unharmed(1);
    }
}

#[test]
fn a_home_that_is_killed_costs_a_reader_a_moment() {
    for beat in beats() {
        let (mut farm, home) = farm(beat);
        farm.world.crash(home);
        farm.walk_within(millis(200)).assert_unharmed(0);
    }
}

#[test]
fn a_home_that_hangs_or_loses_its_power_costs_a_reader_under_two_seconds() {
    for (beat, hangs) in beats().flat_map(|beat| [(beat, true), (beat, false)]) {
        let (mut farm, home) = farm(beat);
        if hangs {
            farm.world.pause(home)
        } else {
            farm.world.cut_power(home)
        }
        farm.walk_within(secs(2)).assert_unharmed(0);
        assert!(has_reached("left a silent home"));
    }
}

/// The holder then needs as long to find out that its home has gone. The two together are far over a patience.
#[test]
fn a_home_that_hangs_uses_up_none_of_a_paused_holders_patience() {
    for beat in beats() {
        let (mut farm, home) = farm(beat);
        farm.world.pause(farm.holders[0]);
        farm.world.pause(home);
        let walk = farm.walk();
        farm.world.run_for(millis(1900));
        farm.world.resume(farm.holders[0]);
        farm.end_within(walk, RECALL_TIMEOUT).assert_unharmed(0);
    }
}

#[test]
fn a_holder_that_dies_with_its_home_goes_within_the_recall_timeout() {
    for (beat, hangs) in beats().flat_map(|beat| [(beat, true), (beat, false)]) {
        let (mut farm, home) = farm(beat);
        if hangs {
            farm.world.pause(home)
        } else {
            farm.world.crash(home)
        }
        farm.world.crash_client(farm.holders[0]);
        farm.walk_within(if hangs { millis(3100) } else { ONE_HOLDER }).assert_unharmed(1);
    }
}

#[test]
fn a_holder_that_is_cut_off_from_its_home_alone_keeps_its_work() {
    for (beat, ways) in beats().flat_map(|beat| [1, 2, 3].map(|ways| (beat, ways))) {
        let (mut farm, home) = farm(beat);
        let holder = farm.holders[0];
        (ways & 1 > 0).then(|| farm.world.cut(holder, home));
        (ways & 2 > 0).then(|| farm.world.cut(home, holder));
        farm.walk_within(secs(2)).assert_unharmed(0);
    }
}

#[test]
fn a_home_that_is_cut_off_from_the_leader_lends_its_mounts_to_another_and_gets_them_back() {
    for (beat, is_holder_cut_too) in beats().flat_map(|beat| [(beat, false), (beat, true)]) {
        let (mut farm, home) = farm(beat);
        let (holder, leader) = (farm.holders[0], farm.world.leader(SHARD).unwrap());
        farm.world.cut(home, leader);
        farm.world.cut(leader, home);
        is_holder_cut_too.then(|| farm.world.cut(holder, leader));
        let mut farm = farm.walk_within(if is_holder_cut_too { millis(2300) } else { millis(1300) });
        assert!(has_reached("moved one shard to another home"));
        farm.world.heal();
        farm.world.run_for(secs(30));
        assert_eq!(farm.world.connections_of(holder), [home]);
        farm.assert_unharmed(0);
    }
}

/// It has a batch in its sockets, and the hello with which the mount came back from a broken connection.
#[test]
fn a_home_that_wakes_with_old_frames_takes_no_session_back() {
    for beat in beats() {
        let (mut farm, home) = farm(beat);
        let (holder, dir) = (farm.holders[0], farm.dirs[0]);
        farm.world.reset_connections(holder);
        farm.world.pause(home);
        assert_eq!(syncfs(&mut farm.world, holder), Ok(()));
        probe::take_reached();
        work(&mut farm.world, holder, dir, "later");
        farm.world.resume(home);
        farm.world.run_for(millis(50));
        assert!(has_reached("ignored a hello that a later one had overtaken"));
        farm.walk_within(millis(200)).assert_unharmed(0);
    }
}

/// It has the hello with which the mount would have opened its session.
#[test]
fn nor_does_one_that_wakes_with_a_first_hello() {
    let (mut farm, _) = farm(Duration::ZERO);
    let (leader, world) = (farm.world.leader(SHARD), &mut farm.world);
    let (mount, task) = loop {
        let mount = world.add_client();
        let task = world.spawn(mount, async |fs| fs.call(Call::StatFs).await);
        world.run_for(Duration::ZERO);
        if world.connections_of(mount).first().copied() != leader {
            break (mount, task);
        }
    };
    let home = world.connections_of(mount)[0];
    world.pause(home);
    world.join(task).unwrap();
    probe::take_reached();
    world.resume(home);
    world.run_for(millis(50));
    assert!(has_reached("ignored a hello that a later one had overtaken"));
    let began = world.now();
    must(world, mount, async |fs| fs.stat("nothing").await.map(drop).or(Ok(())));
    assert!(world.now() - began < millis(100));
    farm.assert_unharmed(0);
}

/// As after its removal. It goes on referring the mount to others.
#[test]
fn a_mount_ends_its_connection_to_a_former_home_that_hears_no_other_server() {
    let (mut farm, home) = farm(Duration::ZERO);
    let (holder, others) = (farm.holders[0], farm.world.servers().into_iter().filter(|&it| it != home));
    others.clone().for_each(|other| farm.world.cut(other, home));
    farm.world.run_for(secs(3));
    farm.world.tell_of_servers(holder, others.collect());
    farm.world.run_for(secs(7));
    assert!(!farm.world.connections_of(holder).contains(&home));
    farm.assert_unharmed(0);
}

/// Servers that start later have no leader yet either.
#[test]
fn mounts_spread_over_restarted_servers_before_there_is_a_leader() {
    let (mut farm, home) = farm(Duration::ZERO);
    let (holder, servers) = (farm.holders[0], farm.world.servers());
    servers.iter().for_each(|&server| farm.world.crash(server));
    farm.world.restart(servers[0]);
    farm.world.run_for(secs(2));
    farm.world.restart(home);
    farm.world.run_for(millis(1100));
    assert!(has_reached("went back to the first choice of home") && farm.world.leader(SHARD).is_none());
    farm.world.run_for(secs(6));
    assert!(farm.world.connections_of(holder).contains(&home));
    farm.assert_unharmed(0);
}

#[test]
fn a_server_whose_packets_are_late_loses_its_mounts_and_its_leads_within_five_seconds() {
    for slow in (0..6).map(ServerId) {
        let settings = Settings { servers: 6, has_homes: true, ..sharded(6) }.balancing_eagerly();
        let mut farm = Farm::with(settings, 24, Duration::ZERO);
        let mut names = (0..).map(|number| format!("n{number}"));
        let mut work_for = |farm: &mut Farm, span| {
            let end = farm.world.now() + span;
            while farm.world.now() < end {
                for ((&holder, &dir), name) in farm.holders.iter().zip(&farm.dirs).zip(&mut names) {
                    let file = deputy_client::NewInode::File;
                    farm.world.spawn(holder, async move |fs| fs.make(place(dir, name), file).await.unwrap());
                }
                farm.world.run_for(millis(100));
            }
        };
        let leads = |farm: &Farm| farm.world.shards().any(|it| farm.world.leader(it) == Some(slow));
        let hosts = |farm: &Farm| farm.holders.iter().any(|&it| farm.world.connections_of(it) == [slow]);
        work_for(&mut farm, secs(5));
        assert!(leads(&farm) && hosts(&farm));
        farm.world.set_lag(slow, millis(25));
        work_for(&mut farm, secs(5));
        assert!(!leads(&farm) && !hosts(&farm), "{slow} {} {}", leads(&farm), hosts(&farm));
        work_for(&mut farm, secs(30));
        assert!(!leads(&farm) && !hosts(&farm));
        farm.world.set_lag(slow, Duration::ZERO);
        farm.world.run_for(secs(90));
        assert!(hosts(&farm));
        farm.assert_unharmed(0);
    }
}

#[test]
fn the_first_server_to_come_back_does_not_keep_every_mount() {
    let (mut farm, _) = farm(Duration::ZERO);
    let homes = |farm: &Farm| Vec::from_iter(farm.holders.iter().map(|&it| farm.world.connections_of(it)));
    let (before, servers) = (homes(&farm), farm.world.servers());
    let first = *servers.iter().find(|it| !before.concat().contains(it)).unwrap();
    servers.iter().for_each(|&server| farm.world.crash(server));
    farm.world.restart(first);
    farm.world.run_for(secs(3));
    assert!(homes(&farm).iter().all(|it| it.contains(&first)));
    farm.world.heal();
    farm.world.run_for(secs(45));
    assert_eq!(homes(&farm), before);
    farm.assert_unharmed(0);
}

#[test]
fn statfs_opens_no_session_with_each_of_many_shards_and_waits_for_none_that_is_down() {
    let mut farm = Farm::with(Settings { servers: 6, has_homes: true, ..sharded(12) }, 12, Duration::ZERO);
    let (world, reader) = (&mut farm.world, farm.reader);
    let inodes = |world: &mut World, client| match must(world, client, async |fs| fs.call(Call::StatFs).await)
    {
        deputy_client::Done::Space(space) => space.used.inodes,
        other => panic!("{other:?}"),
    };
    let sessions = |world: &World| world.shards().map(|it| world.shard(it).sessions().len()).sum::<usize>();
    let all = world.shards().map(|it| world.shard(it).namespace().usage().inodes).sum::<u64>();
    let before = sessions(world);
    assert_eq!((inodes(world, reader), sessions(world)), (all, before + 1));

    let (holder, dir) = (farm.holders[5], farm.dirs[5]);
    assert_eq!(inodes(world, holder), all);
    work(world, holder, dir, "more");
    assert_eq!((syncfs(world, holder), inodes(world, holder)), (Ok(()), all + 1));
    world.run_for(secs(1));
    assert_eq!(inodes(world, reader), all + 1);

    [3, 4].into_iter().for_each(|server| world.crash(ServerId(server)));
    world.run_for(secs(3));
    assert_eq!((world.leader(ShardId(3)), inodes(world, reader)), (None, all + 1));
    farm.assert_unharmed(0);
}

/// No leader has to move for it, so it does not matter how busy that is.
#[test]
fn a_holder_that_is_cut_off_from_its_leader_notices_nothing() {
    let (mut farm, _) = farm(Duration::ZERO);
    let (holder, leader) = (farm.holders[0], farm.world.leader(SHARD).unwrap());
    farm.world.cut(holder, leader);
    farm.world.cut(leader, holder);
    farm.world.run_for(secs(5));
    assert_eq!(farm.world.leader(SHARD), Some(leader));
    farm.walk_within(millis(200)).assert_unharmed(0);
}

#[test]
fn a_holder_that_has_become_far_away_outlives_a_home_that_hangs() {
    for (beat, round_trip) in beats().flat_map(|beat| [200, 400, 800, 1400].map(|it| (beat, millis(it)))) {
        let (mut farm, home) = farm(beat);
        farm.world.set_distance(farm.holders[0], round_trip);
        farm.world.run_for(secs(5));
        farm.world.pause(home);
        farm.walk_within(RECALL_TIMEOUT).assert_unharmed(0);
    }
}

/// The recalls that keep coming make the route seem alive, while no acknowledgement gets through.
#[test]
fn a_holder_goes_elsewhere_if_its_home_is_not_heard_by_the_leader_or_does_not_hear_it() {
    for (beat, is_trunk_cut) in beats().flat_map(|beat| [(beat, true), (beat, false)]) {
        let (mut farm, home) = farm(beat);
        let (holder, dir, leader) = (farm.holders[0], farm.dirs[0], farm.world.leader(SHARD).unwrap());
        let files = must(&mut farm.world, holder, async move |fs| {
            let mut files = Vec::new();
            for name in ["1", "2", "3", "4", "5", "6"] {
                files.push(fs.make(place(dir, name), deputy_client::NewInode::File).await?);
            }
            fs.syncfs().await.map(|()| files)
        });
        if is_trunk_cut {
            farm.world.cut(home, leader)
        } else {
            farm.world.cut(holder, home)
        }
        let walk = farm.walk();
        for ino in files {
            let other = farm.world.add_client_with(|config| config.has_home = false);
            farm.world.spawn(other, async move |fs| fs.call(Call::GetAttr { ino }).await);
            farm.world.run_for(millis(300));
        }
        assert!(walk.task.is_done());
        farm.assert_unharmed(0);
    }
}

/// The second dies at any time until the first has been evicted. Returns whether the reader always had its answers in time.
fn outwait_two_holders_and_a_home(is_readers_home: bool) -> bool {
    let mut cases = beats().flat_map(|beat| {
        [1500, 2200]
            .map(|it| (beat, millis(it)))
            .into_iter()
            .chain(is_readers_home.then_some((beat, millis(2900))))
    });
    cases.all(|(beat, gap)| {
        let (mut farm, home) = farm(beat);
        farm.reader = newcomer(&mut farm.world, |its_home| (its_home == home) == is_readers_home);
        farm.world.pause(home);
        farm.world.crash_client(farm.holders[0]);
        let walk = farm.walk();
        farm.world.run_for(gap);
        farm.world.crash_client(farm.holders[1]);
        farm.ends_in_time(walk, millis(5500), 2)
    })
}

#[test]
fn two_holders_that_die_in_turn_and_a_home_that_hangs_fit_in_the_recall_timeout() {
    assert!(outwait_two_holders_and_a_home(false));
}

/// The reader takes 0.75 s to leave it, before any recall begins.
#[test]
#[should_panic(expected = "known issue: two dead holders and the reader's home")]
fn so_do_two_dead_holders_and_the_readers_own_home() {
    assert!(outwait_two_holders_and_a_home(true), "known issue: two dead holders and the reader's home");
}

/// The holder has yet to find out when it stops, and no shard can tell it from a dead one.
#[test]
#[should_panic(expected = "known issue: a pause just after the home has hung")]
fn a_holder_that_pauses_just_after_its_home_has_hung_keeps_its_work() {
    let pause_for = |pause| {
        for beat in beats() {
            let (mut farm, home) = farm(beat);
            let holder = farm.holders[0];
            farm.reader = newcomer(&mut farm.world, |its_home| its_home != home);
            farm.world.pause(home);
            let walk = farm.walk();
            farm.world.run_for(millis(700));
            farm.world.pause(holder);
            farm.world.run_for(pause);
            farm.world.resume(holder);
            farm.end_within(walk, RECALL_TIMEOUT).assert_unharmed(0);
        }
    };
    [500, 1000, 1500].map(millis).into_iter().for_each(pause_for);
    if let Err(story) = std::panic::catch_unwind(|| pause_for(millis(1990))) {
        let story = story.downcast::<String>().unwrap();
        assert!(story.contains("was healthy, and shard 0 evicted it"), "{story}");
        panic!("known issue: a pause just after the home has hung");
    }
}

/// As when a rack loses its power.
#[test]
fn holders_that_die_together_with_a_home_fit_in_the_recall_timeout() {
    for beat in beats() {
        let (mut farm, home) = farm(beat);
        farm.world.cut_power(home);
        farm.holders.clone().into_iter().for_each(|holder| farm.world.crash_client(holder));
        farm.walk_within(RECALL_TIMEOUT).assert_unharmed(2);
    }
}

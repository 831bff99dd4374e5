//! The balancer moves directories, leaders and replicas while clients work.

use deputy_client::NewInode;
use deputy_proto::{Ino, ServerId};
use deputy_sim::{millis, place};

use super::*;

/// Six directories on one shard, each with the file `kept`, and three clients.
fn scratch_dirs(settings: Settings) -> (World, [ClientId; 3], Vec<Ino>) {
    let (mut world, a, b) = cluster_with(settings.balancing_eagerly(), |_| ());
    let dirs = must(&mut world, a, async |fs| {
        let mut dirs = Vec::new();
        for number in 0..6 {
            dirs.push(fs.mkdir(&format!("d/{number}")).await?);
            fs.touch(&format!("d/{number}/kept")).await?;
        }
        fs.syncfs().await.and(Ok(dirs))
    });
    let c = world.add_client();
    (world, [a, b, c], dirs)
}

/// Each client keeps making files in each directory, and twice as many in the first.
fn churn(world: &mut World, clients: &[ClientId], span: Duration) {
    let end = world.now() + span;
    while world.now() < end {
        for (&client, dir) in clients.iter().flat_map(|client| [0, 0, 1, 2, 3, 4, 5].map(|dir| (client, dir)))
        {
            let name = deputy_proto::stable_hash(
                format!("{:?} {client:?} {}", world.now(), world.fingerprint()).as_bytes(),
            );
            must(world, client, async move |fs| {
                let path = format!("d/{dir}/{name:x}");
                fs.touch(&path).await.and(fs.unlink(&path).await)
            });
        }
        world.run_for(millis(100));
    }
}

fn homes(world: &mut World, dirs: &[Ino]) -> Vec<u16> {
    dirs.iter()
        .map(|&dir| world.shard(dir.origin()).namespace().forward(dir).unwrap_or(dir.origin()).0)
        .collect()
}

#[test]
fn shared_directories_leave_a_hot_shard_and_then_stay_where_they_are() {
    let (mut world, clients, dirs) = scratch_dirs(sharded(3));
    let hot = dirs[0].origin().0;
    assert_eq!(homes(&mut world, &dirs), [hot; 6]);
    churn(&mut world, &clients, secs(15));
    let spread = homes(&mut world, &dirs);
    assert!((0..3).all(|shard| spread.contains(&shard)) && spread[0] == hot, "{spread:?}");
    churn(&mut world, &clients, secs(15));
    assert_eq!((homes(&mut world, &dirs), evictions(&mut world)), (spread, 0));
    world.audit();
}

#[test]
fn empty_directories_spread_as_well_under_a_crowd_as_under_one_writer() {
    let homes_after = |writers: usize| {
        let (mut world, maker, _) = cluster_with(sharded(4), |_| ());
        let dirs = Vec::from_iter(
            (0..8).map(|dir| must(&mut world, maker, async move |fs| fs.mkdir(&format!("d/{dir}")).await)),
        );
        world.unmount(maker);
        for dir in 0..8 {
            let tasks = Vec::from_iter((0..writers).map(|number| {
                let writer = world.add_client();
                world.spawn(writer, async move |fs| fs.touch(&format!("d/{dir}/{number}")).await)
            }));
            tasks.into_iter().for_each(|task| _ = world.join(task).unwrap());
        }
        world.run_for(secs(3));
        world.audit();
        homes(&mut world, &dirs)
    };
    let alone = homes_after(1);
    assert!(alone.iter().any(|&home| home != alone[0]), "{alone:?}");
    assert_eq!(homes_after(3), alone);
}

#[test]
fn among_many_shards_a_directory_that_another_made_avoids_that_of_the_index() {
    let (mut world, maker, writer) = cluster_with(sharded(24), |_| ());
    for dir in 0..12 {
        let ino = must(&mut world, maker, async move |fs| fs.mkdir(&format!("d/{dir}")).await);
        must(&mut world, writer, async move |fs| {
            fs.touch(&format!("d/{dir}/first")).await.and(fs.syncfs().await)
        });
        world.run_for(secs(1));
        assert_ne!(homes(&mut world, &[ino]), [deputy_proto::INDEX_SHARD.0]);
    }
}

/// Two clients make a shard hot. Once they have for `heating`, a third with unsaved changes in every directory is paused, and they take a `rest`.
fn outlast_a_hot_spell(heating: Duration, rest: Duration) {
    let (mut world, [writer, b, c], dirs) = scratch_dirs(sharded(2));
    must(&mut world, writer, async |fs| {
        for dir in 0..6 {
            fs.chmod(&format!("d/{dir}/kept"), 0o600).await?;
        }
        fs.syncfs().await
    });
    churn(&mut world, &[b, c], heating);
    for dir in 0..6 {
        must(&mut world, writer, async move |fs| fs.chmod(&format!("d/{dir}/kept"), 0o640).await);
    }
    world.pause(writer);
    world.run_for(rest);
    churn(&mut world, &[b, c], secs(10));
    world.resume(writer);
    let saved = world.run(writer, async |fs| fs.syncfs().await);
    assert_eq!((saved, evictions(&mut world)), (Ok(()), 0), "a move has evicted it");

    churn(&mut world, &[b, c], secs(30));
    assert_ne!(homes(&mut world, &dirs), [dirs[0].origin().0; 6]);
    world.audit();
}

#[test]
fn a_directory_does_not_move_until_its_silent_writer_is_back() {
    outlast_a_hot_spell(millis(200), secs(3));
}

#[test]
fn a_move_does_not_evict_a_writer_that_has_only_just_fallen_silent() {
    (1..6).for_each(|halves| outlast_a_hot_spell(millis(500) * halves, Duration::ZERO));
}

#[test]
fn a_move_is_called_off_rather_than_evict_a_holder_that_is_away() {
    let (mut world, [away, b, c], _) = scratch_dirs(sharded(2));
    must(&mut world, away, async |fs| {
        for dir in 0..6 {
            let file = fs.open(fs.stat(&format!("d/{dir}/kept")).await?.ino).await?;
            fs.append(file, "unsaved").await?;
        }
        Ok(())
    });
    for (client, name) in [(b, "b"), (away, "x-away"), (b, "c"), (away, "x-away2")] {
        for dir in 0..6 {
            must(&mut world, client, async move |fs| fs.touch(&format!("d/{dir}/{name}")).await);
        }
    }
    churn(&mut world, &[b, c], millis(200));
    must(&mut world, away, async |fs| fs.touch("d/1/x-away3").await);
    world.pause(away);
    churn(&mut world, &[b, c], secs(20));
    world.heal();
    assert_eq!((syncfs(&mut world, away), evictions(&mut world)), (Ok(()), 0));
    world.audit();
}

/// It has held the file since before the move. Afterwards it writes, signals, and dies.
#[test]
fn the_writer_of_a_file_keeps_its_order_after_others_have_moved_the_directory() {
    let (mut world, [writer, b, c], dirs) = scratch_dirs(sharded(2));
    churn(&mut world, &[b, c], secs(10));
    let moved = homes(&mut world, &dirs).iter().position(|&home| home != dirs[0].origin().0).unwrap();
    world.set_store_stalled(true);
    must(&mut world, writer, async move |fs| {
        let file = fs.open(fs.stat(&format!("d/{moved}/kept")).await?.ino).await?;
        fs.append(file, "result").await.and(fs.touch(&format!("d/{moved}/DONE")).await)
    });
    world.run_for(secs(2));
    world.crash_client(writer);
    world.heal();
    assert_eq!(must(&mut world, b, async move |fs| fs.ls(&format!("d/{moved}")).await), ["kept"]);
    world.audit();
}

#[test]
fn a_slow_server_loses_its_leads_and_does_not_get_them_back_by_looking_well() {
    let (mut world, clients, _) = scratch_dirs(sharded(4));
    let leads_any = |world: &World| world.shards().any(|shard| world.leader(shard) == Some(ServerId(0)));
    churn(&mut world, &clients, secs(10));
    assert!(leads_any(&world));
    for speed in [20, 100] {
        world.set_speed(ServerId(0), speed);
        churn(&mut world, &clients, secs(if speed < 100 { 10 } else { 40 }));
        assert!(!leads_any(&world), "{speed}");
    }
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

#[test]
fn a_server_whose_disk_alone_is_slow_loses_its_leads_within_eight_seconds() {
    for (lag, slow, is_kept) in [(200, 0..1, false), (450, 0..1, false), (30, 0..1, true), (450, 0..3, true)]
    {
        let (mut world, clients, dirs) = scratch_dirs(sharded(1));
        let mut names = (0..).map(|number| format!("n{number}"));
        let mut work_for = |world: &mut World, tenths| {
            for name in names.by_ref().take(tenths) {
                for (client, &dir) in clients.into_iter().zip(&dirs) {
                    let place = place(dir, name.clone());
                    world.spawn(client, async |fs| {
                        fs.make(place, NewInode::File).await.and(fs.syncfs().await).unwrap()
                    });
                }
                world.run_for(millis(100));
            }
            world.leader(ShardId(0)) == Some(ServerId(0))
        };
        assert!(work_for(&mut world, 50));
        slow.for_each(|server| world.set_disk_lag(ServerId(server), millis(lag)));
        assert_eq!([80, 200].map(|tenths| work_for(&mut world, tenths)), [is_kept; 2], "{lag} ms");
        assert_nobody_is_evicted(world);
    }
}

#[test]
fn a_second_server_can_be_lost_once_the_first_has_been_replaced_unasked() {
    let (mut world, clients, _) = scratch_dirs(Settings { servers: 4, ..sharded(4) });
    world.crash(ServerId(1));
    churn(&mut world, &clients, secs(30));
    world.crash(ServerId(2));
    churn(&mut world, &clients, secs(5));
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

/// Two clients have made a shard hot, and the balancer is about to move some of its directories. The first client is idle.
fn about_to_move() -> (World, [ClientId; 3], Vec<Ino>) {
    let (mut world, clients, dirs) = scratch_dirs(sharded(2));
    while world.moves_ordered() == 0 {
        let next_round = secs(world.now().as_secs() + 1);
        let left = next_round - world.now();
        churn(&mut world, &clients[1..], left / 2);
        world.run_for(next_round.saturating_sub(world.now()));
    }
    (world, clients, dirs)
}

#[track_caller]
fn assert_nobody_is_evicted(mut world: World) {
    world.heal();
    for client in world.clients() {
        assert_eq!((syncfs(&mut world, client), world.counters(client).evictions), (Ok(()), 0));
    }
    world.audit();
}

#[test]
fn a_writer_that_falls_silent_at_any_moment_of_a_move_keeps_its_session() {
    for moment in every_moment().step_by(3) {
        let (mut world, [away, b, c], dirs) = about_to_move();
        for dir in dirs {
            world.spawn(away, async move |fs| fs.make(place(dir, "x-away"), NewInode::File).await);
        }
        world.run_for(2 * moment);
        world.pause(away);
        churn(&mut world, &[b, c], secs(6));
        assert_nobody_is_evicted(world);
    }
}

#[test]
fn a_new_leader_evicts_no_silent_holder_for_a_move_that_its_predecessor_began() {
    let (mut world, [away, b, c], dirs) = scratch_dirs(sharded(2));
    let (shard, mut touches) = (dirs[0].origin(), 0..);
    for dir in 0..dirs.len() {
        must(&mut world, b, async move |fs| fs.touch(&format!("d/{dir}/own")).await);
    }
    while world.moves_ordered() == 0 {
        world.resume(away);
        churn(&mut world, &[b, c], millis(100));
        for (dir, number) in dirs.iter().copied().zip(&mut touches) {
            must(&mut world, away, async move |fs| {
                fs.make(place(dir, format!("x{number}")), NewInode::File).await
            });
        }
        world.pause(away);
        world.run_for(millis(300));
    }
    let remove = |dir| world.spawn(b, async move |fs| fs.unlink(&format!("d/{dir}/own")).await.unwrap());
    let calls = Vec::from_iter((0..dirs.len()).map(remove));
    world.run_for(millis(100));
    let leader = world.leader(shard).unwrap();
    world.rotate_leader(shard);
    world.await_that("another server led", |it| it.leader(shard).is_some_and(|new| new != leader));
    calls.into_iter().for_each(|call| world.join(call));
    world.run_for(secs(10));
    assert_nobody_is_evicted(world);
}

#[test]
fn a_server_that_dies_at_any_moment_of_its_moves_costs_no_mount_its_session() {
    for moment in every_moment().step_by(3) {
        let (mut world, clients, _) = about_to_move();
        world.run_for(2 * moment);
        world.crash(world.leader(ShardId(0)).unwrap());
        churn(&mut world, &clients, secs(6));
        assert_nobody_is_evicted(world);
    }
}

fn voters(world: &World, shard: ShardId) -> Vec<ServerId> {
    let leader = world.leader(shard).and_then(|leader| world.replica(leader, shard));
    leader.map(|leader| leader.status().membership.voters).unwrap_or_default()
}

/// Whether every shard has three voters again, and none of them is `dead`, within twelve times the balancer's patience.
fn is_replaced(world: &mut World, dead: ServerId) -> bool {
    world.crash(dead);
    (0..60).any(|_| {
        world.run_for(secs(1));
        world.shards().map(|shard| voters(world, shard)).all(|it| it.len() == 3 && !it.contains(&dead))
    })
}

/// Of seven servers, the one with fewest replicas has a disk that lags so, and one that shares no shard with it dies.
fn is_replaced_beside_a_disk(lag: Duration) -> bool {
    let (mut world, ..) = cluster_with(Settings { servers: 7, ..sharded(2) }.balancing_eagerly(), |_| ());
    world.run_for(secs(5));
    let all = [0, 1].map(|shard| voters(&world, ShardId(shard))).concat();
    let emptiest = world.servers().into_iter().find(|it| !all.contains(it)).unwrap();
    world.set_disk_lag(emptiest, lag);
    is_replaced(&mut world, all[2])
}

#[test]
#[should_panic(expected = "known issue: a hung disk stops replacements")]
fn a_dead_server_is_replaced_though_the_emptiest_has_a_hung_disk() {
    assert!(is_replaced_beside_a_disk(Duration::ZERO));
    assert!(is_replaced_beside_a_disk(secs(3600)), "known issue: a hung disk stops replacements");
}

/// Each leader's disk begins to lag as it takes the lead, and recovers as it loses that.
#[test]
#[should_panic(expected = "known issue: the balancer forgets slow servers")]
fn disks_that_lag_in_turn_do_not_pass_the_first_shards_lead_round() {
    let moves_of = |shard: ShardId| {
        let (mut world, a, b) = cluster_with(sharded(shard.0 + 1).balancing_eagerly(), |_| ());
        let dir = dir_on(&mut world, (a, b), shard, "busy");
        let mut leaders = Vec::new();
        for number in 0..900 {
            let leader = world.leader(shard).filter(|it| leaders.last() != Some(it));
            leaders.extend(leader);
            for server in world.servers().into_iter().filter(|_| leader.is_some()) {
                world.set_disk_lag(server, if Some(server) == leader { millis(200) } else { Duration::ZERO });
            }
            let path = format!("{dir}/{number}");
            world.spawn(a, async move |fs| fs.touch(&path).await.and(fs.syncfs().await).unwrap());
            world.run_for(millis(100));
        }
        leaders.len() - 1
    };
    assert_eq!(moves_of(ShardId(1)), 1);
    assert!(moves_of(ShardId(0)) <= 2, "known issue: the balancer forgets slow servers");
}

#[test]
fn new_trees_pass_a_busy_shard_over_until_it_has_time_again() {
    let (mut world, maker, old) = cluster_with(sharded(6).balancing_eagerly(), |_| ());
    let mut numbers = 0..;
    // Each is a directory that another client has made, and `client` then writes in.
    let mut homes_of_trees = |world: &mut World, client: &mut dyn FnMut(&mut World) -> ClientId| {
        let plant = |number: u32| {
            let dir = must(world, maker, async move |fs| fs.mkdir(&format!("d/{number}")).await);
            let client = client(world);
            must(world, client, async move |fs| {
                fs.touch(&format!("d/{number}/f")).await.and(fs.syncfs().await)
            });
            dir
        };
        let dirs = Vec::from_iter(numbers.by_ref().take(40).map(plant));
        std::collections::BTreeSet::from_iter(homes(world, &dirs))
    };
    let (all, others) = ((0..6).collect(), [0, 1, 2, 3, 5].into());
    assert_eq!(homes_of_trees(&mut world, &mut |_| old), all);

    world.set_busy_shards(vec![deputy_proto::ShardId(4)]);
    world.run_for(secs(45));
    assert_eq!(homes_of_trees(&mut world, &mut |_| old), others);
    assert_eq!(homes_of_trees(&mut world, &mut World::add_client), others, "a job has a new mount");

    world.set_busy_shards(Vec::new());
    world.run_for(secs(40));
    assert_eq!((homes_of_trees(&mut world, &mut |_| old), evictions(&mut world)), (all, 0));
    world.audit();
}

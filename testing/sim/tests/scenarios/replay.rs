//! Traps 22 to 30: resending after a failure.

use deputy_proto::Reply;
use deputy_sim::millis;

use super::*;

#[test]
fn trap_22_a_resent_create_does_not_run_again() {
    let (mut world, a, b) = cluster_with(Settings::default().checkpointing_constantly(), |_| ());
    world.drop_replies(a, Some(|reply| matches!(reply, Reply::Saved { .. })));
    must(&mut world, a, async |fs| fs.touch("d/f").await);
    world.run_for(millis(500));
    world.isolate(a);
    restart_servers(&mut world);
    must(&mut world, b, async |fs| fs.unlink("d/f").await.and(fs.syncfs().await));
    restart_servers(&mut world);
    world.drop_replies(a, None);
    readmit(&mut world, a);
    assert_eq!(syncfs(&mut world, a), Ok(()));
    assert_eq!(ls(&mut world, a, "d"), ["old"]);
    world.audit();
}

#[test]
fn trap_23_nothing_after_a_lost_operation_applies() {
    let (mut world, a, b) = cluster();
    world.isolate(a);
    must(&mut world, a, async |fs| fs.touch("d/first").await);
    world.run_for(secs(10));
    let later = world.spawn(a, async |fs| fs.touch("d/second").await);
    world.run_for(secs(50));
    readmit(&mut world, a);
    assert_eq!(world.join(later), Err(FsError::Lost));
    assert_eq!(ls(&mut world, b, "d"), ["old"]);
    world.audit();
}

#[test]
fn trap_24_no_work_rests_on_what_only_another_client_could_replay() {
    for moment in every_moment().map(|moment| moment * 3) {
        let (mut world, a, b) = cluster();
        must(&mut world, a, async |fs| fs.mkdir("d/new").await);
        let creator = world.spawn(b, async |fs| fs.touch("d/new/f").await);
        world.run_for(moment);
        world.crash_client(a);
        restart_servers(&mut world);
        let made = world.join(creator);
        assert_eq!(syncfs(&mut world, b), Ok(()));
        assert_eq!(world.run(b, async |fs| fs.stat("d/new/f").await).map(|stat| stat.ino), made);
        world.audit();
    }
}

#[test]
fn trap_25_an_rmdir_on_one_shard_waits_for_unlinks_on_another() {
    for (moment, client_dies) in every_moment().flat_map(|moment| [(moment, false), (moment, true)]) {
        let (mut world, a, b) = cluster_with(sharded(2), |_| ());
        let dir = remote_dir(&mut world, (a, b));
        let remover =
            world.spawn(a, async move |fs| fs.unlink(&format!("{dir}/f")).await.and(fs.rmdir(&dir).await));
        world.run_for(moment);
        let leader = world.leader(ShardId(1)).unwrap();
        world.crash(leader);
        if client_dies {
            world.crash_client(a);
        } else {
            assert_eq!(world.join(remover), Ok(()));
        }
        world.audit();
    }
}

#[test]
fn trap_26_recovery_ends_though_a_replay_is_repeated_or_cut_short() {
    for moment in every_moment() {
        let (mut world, a, b) = cluster_with(Settings::default(), |config| config.batch_records = 1);
        pause_servers(&mut world);
        must(&mut world, a, async |fs| touch_many(&fs, "d/f", 20).await);
        restart_servers(&mut world);
        for _ in 0..2 {
            world.await_that("the client was back", |world| {
                world.leader(ShardId(0)).is_some()
                    && world.shard(ShardId(0)).sessions().iter().any(|it| it.connected)
            });
            world.run_for(moment / 4);
            world.reset_connections(a);
            world.run_for(millis(1));
        }
        world.crash_client(a);
        must(&mut world, b, async |fs| fs.touch("d/after").await);
        world.audit();
    }
}

#[test]
fn trap_27_no_reader_sees_a_replay_half_done() {
    let (mut world, a, b) = cluster_with(Settings::default(), |config| config.batch_records = 1);
    pause_servers(&mut world);
    must(&mut world, a, async |fs| touch_many(&fs, "d/f", 50).await);
    world.set_lag(a, millis(300));
    let reader = world.spawn(b, async |fs| fs.ls("d").await);
    restart_servers(&mut world);
    assert_eq!(world.join(reader).unwrap().len(), 51);
    world.audit();
}

#[test]
fn trap_28_a_sessions_state_does_not_grow_with_its_history() {
    let (mut world, a, _) = cluster_with(Settings::default(), |config| config.synchronous = true);
    let mut size_after = |changes| {
        for _ in 0..changes {
            must(&mut world, a, async |fs| fs.touch("d/f").await.and(fs.unlink("d/f").await));
        }
        world.run_for(secs(30));
        world.shard(ShardId(0)).snapshot().chunks().map(|chunk| chunk.len()).sum::<usize>()
    };
    // Counters take another byte now and then.
    let (early, late) = (size_after(200), size_after(3000));
    assert!(late < early + 32, "{early} bytes became {late}");
    world.audit();
}

#[test]
fn trap_29_an_eviction_outlives_a_restart() {
    let (mut world, a, b) = cluster();
    world.isolate(a);
    must(&mut world, a, async |fs| fs.unlink("d/old").await);
    must(&mut world, b, async |fs| fs.put("d/new", "new").await.and(fs.rename("d/new", "d/old").await));
    assert_eq!(syncfs(&mut world, b), Ok(()));
    restart_servers(&mut world);
    readmit(&mut world, a);
    assert_eq!(syncfs(&mut world, a), LOST);
    assert_eq!(must(&mut world, a, async |fs| fs.cat("d/old").await), "new");
    world.audit();
}

#[test]
fn trap_30_a_crowd_replays_through_a_second_crash_and_the_dead_delay_nobody() {
    let mut world = World::new(0, sharded(2));
    let clients: Vec<_> = (0..200).map(|_| world.add_client()).collect();
    for &client in &clients {
        let dir = format!("job{}", client.0);
        must(&mut world, client, async move |fs| {
            fs.mkdir(&dir).await.and(fs.touch(&format!("{dir}/first")).await)
        });
    }
    let dirs = Vec::from_iter(
        clients
            .iter()
            .map(|&id| must(&mut world, id, async move |fs| fs.stat(&format!("job{}", id.0)).await)),
    );
    pause_servers(&mut world);
    for (&client, dir) in clients.iter().zip(dirs) {
        world.spawn(client, async move |fs| {
            for name in 0..50 {
                fs.make(deputy_sim::place(dir.ino, name.to_string()), deputy_client::NewInode::File)
                    .await
                    .unwrap();
            }
        });
    }
    world.run_for(millis(200));
    let (dead, live) = clients.split_at(10);
    dead.iter().for_each(|&client| world.crash_client(client));
    restart_servers(&mut world);
    world.await_that("the replay had begun", |world| world.counters(live[0]).unsaved_records == 0);
    restart_servers(&mut world);
    let began = world.now();
    live.iter().for_each(|&client| assert_eq!(syncfs(&mut world, client), Ok(())));
    assert!(world.now() - began < secs(5));
    assert_eq!(evictions(&mut world), 0);
}

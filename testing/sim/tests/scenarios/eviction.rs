//! Traps 31 to 35: who is evicted, and how they hear of it.

use deputy_proto::probe;
use deputy_sim::millis;

use super::*;

#[test]
fn trap_31_a_loss_is_reported_by_the_file_its_directory_and_syncfs() {
    let (mut world, a, b) = cluster_with(Settings::default(), |config| config.cache_items = 16);
    must(&mut world, b, async |fs| fs.mkdir("filler").await.and(touch_many(&fs, "filler/f", 100).await));
    must(&mut world, a, async |fs| {
        fs.chmod("d", 0o777).await.and(fs.chmod("d/old", 0o666).await).and(fs.syncfs().await)
    });
    let (kept, listing) = lose(&mut world, (a, b), async |fs| {
        let closed = fs.open(fs.stat("d/old").await?.ino).await?;
        fs.append(closed, "more").await.and(fs.close(closed).await)?;
        fs.create(fs.locate("d/open").await?, true).await
    });
    assert_eq!(listing, ["old"]);
    must(&mut world, a, async move |fs| {
        for name in fs.ls("filler").await? {
            fs.stat(&format!("filler/{name}")).await?;
        }
        assert_eq!((fs.fsync(kept).await, fs.fsync(kept).await, fs.close(kept).await), (LOST, LOST, LOST));
        let reopened = fs.open(fs.stat("d/old").await?.ino).await?;
        assert_eq!(fs.fsync(reopened).await, LOST);
        assert_eq!((fs.fsync_dir("d").await, fs.fsync_dir("d").await), (LOST, LOST));
        fs.close(reopened).await
    });
    let bystander = world.spawn_as(a, 7, async |fs| (fs.syncfs().await, fs.syncfs().await));
    assert_eq!(world.join(bystander), (LOST, LOST));
    assert_eq!(syncfs(&mut world, a), LOST);
    must(&mut world, a, async |fs| {
        fs.accept_loss().await.and(fs.fsync_dir("d").await).and(fs.syncfs().await)
    });
    world.audit();
}

#[test]
fn trap_32_a_create_that_was_sent_but_never_answered_fails_visibly() {
    let (mut world, a, b) = cluster();
    world.isolate(a);
    must(&mut world, a, async |fs| fs.touch("d/f").await);
    let sync = world.spawn(a, async |fs| fs.syncfs().await);
    assert_eq!(ls(&mut world, b, "d"), ["old"]);
    // The batch is still in the old connection, and now arrives.
    world.reconnect(a);
    assert_eq!(world.join(sync), LOST);
    assert_eq!(ls(&mut world, a, "d"), ["old"]);
    world.audit();
}

#[test]
fn trap_33_syncing_a_new_file_saves_its_name() {
    let (mut world, a, b) = cluster();
    must(&mut world, a, async |fs| {
        fs.mkdir("d/new").await?;
        let file = fs.create(fs.locate("d/new/f").await?, true).await?;
        fs.append(file, "data").await.and(fs.fsync(file).await)
    });
    world.crash_client(a);
    restart_servers(&mut world);
    assert_eq!(must(&mut world, b, async |fs| fs.cat("d/new/f").await), "data");
    world.audit();
}

#[test]
fn trap_34_a_client_that_wakes_past_its_lease_answers_nothing_stale() {
    // Somewhere in this range, the pause falls between a renewal and its reply.
    for delay in (0..40).map(|step| millis(50) * step) {
        let (mut world, a, b) = cluster_with(Settings::default(), |config| config.has_kernel = true);
        world.set_lag(a, millis(100));
        world.run_for(delay);
        must(&mut world, a, async |fs| fs.stat("d/old").await);
        world.pause(a);
        must(&mut world, b, async |fs| fs.unlink("d/old").await);
        let lookup = world.spawn(a, async |fs| fs.stat("d/old").await.map(drop));
        world.resume(a);
        assert_eq!(world.join(lookup), Err(FsError::NotFound));
        world.audit();
    }
}

#[test]
fn trap_35_a_stalled_server_evicts_nobody_when_it_resumes() {
    for (stall, stalls_all) in [(secs(6), true), (secs(120), true), (secs(6), false), (secs(120), false)] {
        let (mut world, a, b) = cluster();
        must(&mut world, a, async |fs| fs.touch("d/f").await);
        let reader = world.spawn(b, async |fs| fs.ls("d").await);
        let leader = world.leader(ShardId(0)).unwrap();
        world.await_that("a recall was open", |world| world.shard(ShardId(0)).status().open_recalls > 0);
        if stalls_all {
            pause_servers(&mut world)
        } else {
            world.pause(leader)
        }
        world.run_for(stall);
        world.heal();
        assert_eq!(world.join(reader).unwrap(), ["f", "old"]);
        assert_eq!(evictions(&mut world), 0);
        world.audit();
    }
}

#[test]
fn a_directory_that_is_known_reports_a_lost_write_even_after_a_syncfs_has() {
    let (mut world, a, b) = cluster();
    world.isolate(a);
    must(&mut world, a, async |fs| {
        let file = fs.open(fs.stat("d/old").await?.ino).await?;
        fs.append(file, "more").await.and(fs.close(file).await)
    });
    assert_eq!(must(&mut world, b, async |fs| fs.cat("d/old").await), "old");
    readmit(&mut world, a);
    assert_eq!(syncfs(&mut world, a), LOST);
    assert_eq!(world.run(a, async |fs| (fs.fsync_dir("d").await, fs.fsync_dir("d").await)), (LOST, LOST));
    world.audit();
}

#[test]
fn a_silent_writer_is_not_evicted_for_lookups_of_names_that_it_does_not_hold() {
    let (mut world, a, b) = cluster();
    let reader = world.add_client();
    must(&mut world, a, async |fs| fs.mkdir("own").await);
    for round in 0..3 {
        must(&mut world, a, async move |fs| fs.touch(&format!("d/a{round}")).await.and(fs.save().await));
        must(&mut world, b, async move |fs| fs.touch(&format!("d/b{round}")).await.and(fs.save().await));
    }
    must(&mut world, reader, async |fs| fs.stat("d").await);
    must(&mut world, a, async |fs| fs.touch("d/a3").await.and(fs.save().await));
    must(&mut world, b, async |fs| fs.touch("d/b3").await.and(fs.save().await));
    world.isolate(a);
    must(&mut world, a, async |fs| fs.touch("own/result").await);
    must(&mut world, reader, async |fs| {
        for number in 0..12 {
            fs.stat(&format!("d/header{number}")).await.unwrap_err();
        }
        Ok(())
    });
    assert!(
        probe::take_reached().contains_key("prompted the writers of a directory for a reader of many names")
    );
    world.run_for(millis(10_000));
    world.reconnect(a);
    assert_eq!(syncfs(&mut world, a), Ok(()));
    world.audit();
}

#[test]
fn an_open_file_outlives_its_name_after_an_eviction_that_lost_nothing() {
    let (mut world, a, b) = cluster();
    let file = must(&mut world, a, async |fs| open_old(&fs).await);
    lose(&mut world, (a, b), async |_| Ok(()));
    must(&mut world, b, async |fs| fs.unlink("d/old").await.and(fs.syncfs().await));
    world.run_for(secs(15));
    assert_eq!(must(&mut world, a, async move |fs| fs.read(file).await), "old");
    must(&mut world, a, async move |fs| fs.close(file).await);
    world.audit();
}

#[test]
fn an_open_directory_that_its_mount_has_removed_outlasts_an_eviction() {
    use_removed_directory_after(|world, [remover, _], _| world.evict(remover, ShardId(0)));
}

#[test]
fn an_open_directory_that_its_mount_has_removed_outlasts_another_mounts_change_of_it() {
    use_removed_directory_after(|world, [_, other], ino| {
        let set = deputy_client::SetAttr { perm: Some(0o777), ..Default::default() };
        must(world, other, async move |fs| fs.call(Call::SetAttr { ino, handle: None, set }).await);
    });
}

#[test]
fn an_open_directory_that_its_mount_has_removed_outlasts_a_full_cache() {
    use_removed_directory_after(|world, [remover, _], _| {
        for number in 0..200 {
            must(world, remover, async move |fs| fs.touch(&format!("d/{number}")).await);
        }
        world.run_for(secs(5));
        assert!(probe::take_reached().contains_key("shrank the cache"));
    });
}

fn use_removed_directory_after(trouble: fn(&mut World, [ClientId; 2], deputy_proto::Ino)) {
    let (mut world, a, b) =
        cluster_with(Settings::default(), |config| (config.has_kernel, config.cache_items) = (true, 100));
    must(&mut world, a, async |fs| fs.mkdir("d/removed").await.and(fs.syncfs().await));
    let [_, ino] = [b, a].map(|client| {
        must(&mut world, client, async |fs| {
            let dir = fs.stat("d/removed").await?.ino;
            fs.call(Call::OpenDir { dir }).await.and(Ok(dir))
        })
    });
    must(&mut world, a, async |fs| fs.rmdir("d/removed").await.and(fs.syncfs().await));
    let stat_later = |world: &mut World| {
        world.run_for(secs(35));
        world.run(a, async move |fs| fs.call(Call::GetAttr { ino }).await.map(drop))
    };
    assert_eq!(stat_later(&mut world), Ok(()));
    trouble(&mut world, [a, b], ino);
    assert_eq!(stat_later(&mut world), Ok(()));
}

/// The shard can't tell that mount from a dead one, whose files must not be kept for ever.
#[test]
#[should_panic(expected = "known issue: a removed file does not wait for an evicted mount")]
fn so_does_one_that_is_removed_long_before_its_evicted_mount_is_back() {
    let (mut world, a, b) = cluster();
    let file = must(&mut world, a, async |fs| open_old(&fs).await);
    world.isolate(a);
    must(&mut world, b, async |fs| fs.unlink("d/old").await.and(fs.syncfs().await));
    world.run_for(secs(15));
    readmit(&mut world, a);
    world.run_for(secs(10));
    let before = world.counters(a).queries;
    world.run_for(secs(10));
    assert_eq!(world.counters(a).queries, before, "it does not go on asking for the file");
    let read = world.run(a, async move |fs| fs.read(file).await);
    assert_ne!(read, Err(FsError::Stale), "known issue: a removed file does not wait for an evicted mount");
    assert_eq!(read.unwrap(), "old");
}

#[test]
fn a_servers_own_mover_or_remover_is_no_witness_against_mounts_that_are_all_cut_off() {
    for (label, evicted) in [("server-0:move", 0), ("server-0:expiry", 0), ("another mount", 1)] {
        let (mut world, a, b) = cluster();
        [a, b].into_iter().for_each(|mount| world.isolate(mount));
        must(&mut world, a, async |fs| fs.touch("d/unsaved").await);
        let asker = world.add_client_with(|config| config.label = label.into());
        let listing = world.spawn(asker, async |fs| fs.ls("d").await);
        world.run_for(secs(4));
        [a, b].into_iter().for_each(|mount| readmit(&mut world, mount));
        world.join(listing).unwrap();
        assert_eq!(evictions(&mut world), evicted, "{label}");
    }
}

#[test]
fn a_holder_that_seeks_many_shards_after_a_power_cut_is_back_in_time_for_its_open_recall() {
    for step in 0..4 {
        let (mut world, a, b) = cluster_with(Settings { servers: 9, ..sharded(48) }, |_| ());
        for mount in [a, b] {
            must(&mut world, mount, async |fs| fs.call(Call::StatFs).await);
        }
        must(&mut world, a, async |fs| fs.touch("d/unsaved").await);
        world.isolate(a);
        let listing = world.spawn(b, async |fs| fs.ls("d").await);
        world.run_for(millis(500));
        world.servers().into_iter().for_each(|server| world.cut_power(server));
        world.run_for(secs(5) + millis(200) * step);
        world.servers().into_iter().for_each(|server| world.restart(server));
        [a, b].into_iter().for_each(|mount| readmit(&mut world, mount));
        assert!(world.run_until(secs(5), |_| listing.is_done()));
        assert_eq!((world.join(listing).unwrap().len(), evictions(&mut world)), (2, 0));
    }
}

//! Bugs that a seed has found, each cut down to a script, since a seed's story changes with the code.

use deputy_client::{NewInode, SetAttr, Victim, op};
use deputy_proto::{Reply, ServerId};
use deputy_sim::{Signal, millis, place};

use super::*;

#[test]
fn an_interrupt_that_crosses_a_query_about_a_lock_is_not_forgotten() {
    let (mut world, a, b) = cluster();
    must(&mut world, a, async |fs| lock_old(&fs, Mode::Write).await);
    for patience in every_moment() {
        let waited = world.run(b, async move |fs| {
            fs.call_within(patience, Signal::Interrupt, flock(open_old(&fs).await?, Mode::Write, true)).await
        });
        assert_eq!(waited.map(drop), Err(FsError::Interrupted));
    }
}

#[test]
fn a_lock_is_not_downgraded_before_what_was_written_under_it_is_saved() {
    let (mut world, a, b) = cluster_with(Settings::default(), |config| config.linger = secs(3));
    // The two have met at this lock, so it is the shard that keeps it.
    for client in [a, b] {
        must(&mut world, client, async |fs| fs.close(lock_old(&fs, Mode::Write).await?).await);
    }
    must(&mut world, a, async |fs| {
        let file = lock_old(&fs, Mode::Write).await?;
        fs.append(file, "er").await?;
        fs.call(flock(file, Mode::Read, true)).await
    });
    world.crash_client(a);
    assert_eq!(must(&mut world, b, async |fs| fs.read(lock_old(&fs, Mode::Read).await?).await), "older");
    world.audit();
}

#[test]
fn fsync_and_close_report_a_lock_that_was_lost_unbeknown() {
    for closes in [false, true] {
        let (mut world, a, b) = cluster();
        let file = must(&mut world, a, async |fs| lock_old(&fs, Mode::Write).await);
        world.isolate(a);
        must(&mut world, b, async |fs| lock_old(&fs, Mode::Write).await);
        let end =
            world.spawn(a, async move |fs| if closes { fs.close(file).await } else { fs.fsync(file).await });
        world.run_for(secs(1));
        world.reconnect(a);
        assert_eq!(world.join(end), LOST);
    }
}

/// Where a directory goes depends on its number, so scripts that need a relocation try several.
fn with_each_number(script: impl Fn(&mut World, ClientId, ClientId) -> bool) {
    let try_after = |skipped| {
        let (mut world, a, b) = cluster_with(sharded(2), |config| config.linger = secs(3));
        for client in [a, b] {
            must(&mut world, client, async move |fs| {
                touch_many(&fs, &format!("pad{}-", client.0), skipped).await
            });
            must(&mut world, client, async |fs| fs.call(Call::StatFs).await);
        }
        let was_relocated = script(&mut world, a, b);
        world.audit();
        was_relocated
    };
    assert!((1..12).map(try_after).filter(|&was_relocated| was_relocated).count() > 0);
}

#[test]
fn a_directory_that_is_lost_while_it_relocates_takes_its_first_entry_with_it() {
    with_each_number(|world, a, b| {
        let dir = must(world, a, async |fs| fs.mkdir("d/new").await);
        // An earlier move fetches inode numbers, and the failure fetches the directory.
        remote_dir(world, (b, a));
        assert_eq!(world.run(b, async |fs| fs.unlink("d/new/absent").await), Err(FsError::NotFound));
        must(world, b, async |fs| fs.stat("d/new").await.and(fs.syncfs().await));
        world.isolate(b);
        let file = must(world, b, async move |fs| fs.make(place(dir, "f"), NewInode::File).await);
        assert!(ls(world, a, "d/new").is_empty());
        readmit(world, b);
        assert_eq!(syncfs(world, b), LOST);
        assert!(ls(world, b, "d/new").is_empty());
        file.origin() == ShardId(1)
    });
}

#[test]
fn a_participant_commits_though_another_of_the_directories_has_moved_to_it() {
    with_each_number(|world, a, b| {
        let remote = remote_dir(world, (a, b));
        must(world, a, async |fs| fs.mkdir("d/from").await);
        must(world, a, async move |fs| fs.rename(&remote, "d/from/moved").await);
        assert_eq!(syncfs(world, a), Ok(()));
        world.lose_decisions_for(a);
        must(world, a, async |fs| fs.rename("d/from/moved", "d/moved").await);
        must(world, b, async |fs| fs.touch("d/from/f").await).origin() == ShardId(1)
    });
}

#[test]
fn a_participant_commits_though_the_clients_rights_have_been_cleared_away() {
    for moment in every_moment().map(|moment| moment * 3) {
        let (mut world, a, b) = cluster_with(sharded(2), |_| ());
        let remote = remote_dir(&mut world, (a, b));
        // After a fight, each gets only its own names.
        for (round, client) in [b, a, b, a].into_iter().enumerate() {
            let path = format!("{remote}/{round}");
            must(&mut world, client, async move |fs| fs.touch(&path).await);
        }
        world.lose_decisions_for(a);
        let target = format!("{remote}/moved");
        world.spawn(a, async move |fs| fs.rename("d/old", &target).await);
        world.run_for(moment);
        world.crash_client(a);
        world.spawn(b, async move |fs| fs.ls(&remote).await);
        world.run_for(secs(7));
        world.audit();
    }
}

#[test]
fn a_file_that_another_has_looked_up_keeps_its_last_write_when_removed() {
    // A pause of the leader puts the acknowledgement of the flush and the create that follows it into one log entry.
    let (mut world, a, b) = cluster_with(Settings::default(), |config| config.batch_records = 3);
    let name = must(&mut world, b, async |fs| fs.locate("d/f").await);
    must(&mut world, a, async |fs| fs.touch("d/busy").await);
    world.pause(a);
    let lookup = world.spawn(b, async |fs| fs.lookup(name).await);
    world.run_for(millis(20));
    let leader = world.leader(ShardId(0)).unwrap();
    world.pause(leader);
    world.resume(a);
    world.run_for(millis(5));
    must(&mut world, a, async |fs| fs.touch("d/f").await.and(touch_many(&fs, "d/pad", 2).await));
    world.run_for(millis(5));
    world.resume(leader);
    let file = world.join(lookup).unwrap().ino;
    must(&mut world, a, async move |fs| {
        let handle = fs.open(file).await?;
        fs.append(handle, "last").await.and(fs.close(handle).await)?;
        fs.unlink("d/f").await
    });
    assert_eq!(must(&mut world, b, async move |fs| fs.read(fs.open(file).await?).await), "last");
    world.audit();
}

#[test]
fn a_listing_lacks_none_of_the_listers_changes_while_showing_a_later_one() {
    let (mut world, a, b) = cluster_with(Settings::default(), |config| config.linger = secs(3));
    let rival = world.add_client();
    for round in 0..8 {
        must(&mut world, a, async move |fs| fs.touch(&format!("d/a-{round}")).await.and(fs.save().await));
        must(&mut world, b, async move |fs| fs.touch(&format!("d/b-{round}")).await);
    }
    let dir = must(&mut world, a, async |fs| fs.stat("d").await).ino;
    world.drop_replies(a, Some(|reply| matches!(reply, Reply::Recall(_))));
    world.isolate(a);
    let listing = world.spawn(a, async move |fs| fs.list(dir).await);
    world.run_for(millis(1));
    must(&mut world, a, async move |fs| fs.make(place(dir, "a-early"), NewInode::File).await);
    must(&mut world, b, async |fs| fs.touch("d/b-late").await);
    world.unmount(b);
    // The query arrives to find its asker the only writer, and another query ahead of it.
    world.spawn(rival, async move |fs| fs.call(Call::Unlink { place: place(dir, "a-7") }).await);
    world.run_for(millis(50));
    world.reconnect(a);
    world.run_for(millis(500));
    world.drop_replies(a, None);
    world.reset_connections(a);
    assert!(world.join(listing).unwrap().iter().any(|(name, _)| *name == place(dir, "a-early")));
    world.audit();
}

#[test]
fn the_directory_of_a_file_that_a_create_truncated_reports_its_loss() {
    let (mut world, b, a) = cluster();
    let old = must(&mut world, a, async |fs| fs.locate("d/old").await);
    let truncate = Call::Create {
        place: old,
        perm: 0o666,
        exclusive: false,
        truncate: true,
        mode: deputy_proto::OpenMode::WRITE,
    };
    must(&mut world, a, async |fs| fs.call(truncate).await);
    world.isolate(a);
    assert_eq!(must(&mut world, b, async |fs| fs.cat("d/old").await), "old");
    readmit(&mut world, a);
    assert_eq!(syncfs(&mut world, a), LOST);
    assert_eq!(world.run(a, async |fs| fs.fsync_dir("d").await), LOST);
    world.audit();
}

#[test]
fn readers_do_not_keep_a_call_from_gathering_its_rights() {
    let (mut world, a, b) = cluster_with(Settings { latency: millis(15), ..Settings::default() }, |_| ());
    let inner = must(&mut world, b, async |fs| fs.mkdir("d/inner").await);
    let outer = must(&mut world, b, async |fs| fs.stat("d").await).ino;
    for dir in [inner, outer] {
        world.spawn(b, async move |fs| {
            while fs.list(dir).await.is_ok() {
                fs.sleep(millis(5)).await;
            }
        });
    }
    let began = world.now();
    must(&mut world, a, async |fs| fs.rmdir("d/inner").await);
    assert!(world.now() - began < secs(1));
}

#[test]
fn renames_in_one_directory_do_not_wait_in_a_ring() {
    for seed in 0..10 {
        let mut world = World::new(seed, Settings::default());
        let first = world.add_client();
        must(&mut world, first, async |fs| fs.mkdir("d").await.and(fs.touch("d/0").await));
        for index in 0..8 {
            let client = world.add_client();
            world.spawn(client, async move |fs| {
                for round in index..index + 20 {
                    let _ = fs.rename(&format!("d/{}", round % 3), &format!("d/{}", round % 4)).await;
                    fs.chmod("d", 0o700).await.unwrap();
                }
            });
        }
        world.audit();
    }
}

#[test]
fn a_client_finds_the_leader_in_time_among_servers_that_hang() {
    for outage in (10..30).map(secs) {
        let (mut world, _, _) = cluster_with(Settings { servers: 7, ..Settings::default() }, |_| ());
        pause_servers(&mut world);
        world.run_for(outage);
        world.servers().into_iter().take(2).for_each(|server| world.resume(server));
        world.run_for(secs(2));
        let newcomer = world.add_client();
        assert_eq!(ls(&mut world, newcomer, "d"), ["old"]);
        assert_eq!(evictions(&mut world), 0);
    }
}

/// Two workers put a file in each of 4,000 directories, which they make themselves or one scheduler does.
#[test]
fn no_shard_gets_much_more_than_its_share_of_job_directories() {
    const JOBS: u64 = 4000;
    const AT_ONCE: u64 = 16;
    for has_scheduler in [false, true] {
        let (mut world, scheduler, _) = cluster_with(sharded(8), |_| ());
        let (workers, mut files) = ([world.add_client(), world.add_client()], [0; 8]);
        let worker = |job: u64| workers[job as usize % 2];
        for jobs in (0..JOBS).step_by(AT_ONCE as usize).map(|first| first..first + AT_ONCE) {
            let make = |job| {
                let maker = if has_scheduler { scheduler } else { worker(job) };
                world.spawn(maker, async move |fs| fs.mkdir(&format!("d/job{job}")).await.unwrap())
            };
            Vec::from_iter(jobs.clone().map(make)).into_iter().for_each(|it| _ = world.join(it));
            let fill =
                |job| world.spawn(worker(job), async move |fs| fs.touch(&format!("d/job{job}/f")).await);
            for task in Vec::from_iter(jobs.map(fill)) {
                files[usize::from(world.join(task).unwrap().origin().0)] += 1;
            }
        }
        assert!(files.iter().all(|&count| 10 * 8 * count <= 13 * JOBS), "{files:?}");
    }
}

#[test]
fn a_worker_that_is_left_alone_with_the_shared_parent_goes_on_spreading_its_jobs() {
    let (mut world, a, b) = cluster_with(sharded(4), |_| ());
    let relocated = |world: &mut World, client, jobs: std::ops::Range<u32>| {
        let has_moved = |job: &u32| {
            let path = format!("d/job{job}");
            let dir = must(world, client, async move |fs| {
                let dir = fs.mkdir(&path).await?;
                fs.touch(&format!("{path}/first")).await.and(Ok(dir))
            });
            world.run_for(millis(200));
            world.shard(dir.origin()).namespace().forward(dir).is_some()
        };
        jobs.filter(has_moved).count()
    };
    for (job, client) in (0..).zip([b, a, b, a, b, a]) {
        relocated(&mut world, client, job..job + 1);
    }
    world.run_for(secs(10));
    assert!(relocated(&mut world, a, 100..120) >= 10);
    // In the end the directory is the worker's own, and a mkdir in it waits for nobody.
    world.run_for(secs(60));
    assert!(relocated(&mut world, a, 200..220) <= 1);
    world.audit();
}

#[test]
fn a_call_that_needs_several_busy_rights_queues_only_once() {
    let mut world = World::new(0, Settings { latency: millis(15), ..Settings::default() });
    let mover = world.add_client();
    // Each right that the rename needs comes earlier, in the order of holding on, than the last.
    let mut make = |path: &'static str| must(&mut world, mover, async move |fs| fs.mkdir(path).await);
    let dirs = ["moved", "replaced", "to", "from"].map(&mut make);
    must(&mut world, mover, async |fs| {
        fs.rename("moved", "from/d").await.and(fs.rename("replaced", "to/d").await)
    });
    assert_eq!(syncfs(&mut world, mover), Ok(()));
    for ino in dirs.repeat(12) {
        let (client, set) = (world.add_client(), SetAttr { perm: Some(0o777), ..SetAttr::default() });
        world.spawn(client, async move |fs| {
            while fs.call(Call::SetAttr { ino, handle: None, set }).await.is_ok() {
                fs.sleep(millis(50)).await;
            }
        });
    }
    world.run_for(secs(1));
    let rename = Call::Rename { from: place(dirs[3], "d"), to: place(dirs[2], "d"), victim: Victim::Any };
    must(&mut world, mover, async |fs| fs.call(rename).await);
}

#[test]
fn the_old_parent_of_a_directory_that_has_left_makes_no_cycle() {
    with_each_number(|world, a, b| {
        assert_eq!(world.run(b, async |fs| fs.unlink("d/absent").await), Err(FsError::NotFound));
        world.lose_notes(|note| matches!(note, deputy_proto::Note::Finished { .. }));
        let file = must(world, b, async |fs| fs.mkdir("d/new").await.and(fs.touch("d/new/f").await));
        assert_eq!(syncfs(world, b), Ok(()));
        world.isolate(b);
        ls(world, a, "d");
        readmit(world, b);
        let has_left = file.origin() == ShardId(1);
        if has_left {
            must(world, b, async |fs| fs.rename("d/new", "new").await.and(fs.rename("d", "new/d").await));
        }
        has_left
    });
}

#[test]
fn statfs_counts_each_shard_once_though_a_session_ends_meanwhile() {
    let (mut world, a, b) = cluster_with(sharded(2), |config| config.space_lifetime = secs(0));
    let count = async |fs: Fs| fs.call(op::StatFs {}).await.unwrap().used.inodes;
    assert_eq!(world.run(a, count), 3);
    assert_eq!(world.run(b, count), 3);
    // Shard 0 has answered and shard 1 has not, when the session with shard 0 ends.
    let slow = world.leader(ShardId(1)).unwrap();
    assert_ne!(Some(slow), world.leader(ShardId(0)));
    world.evict(b, ShardId(0));
    for _ in 0..8 {
        world.set_lag(slow, millis(400));
        let counting = world.spawn(b, count);
        assert_eq!(world.join(counting), 3);
    }
    assert_eq!(evictions(&mut world), 1);
}

/// Seed 28683 at cac6971. The reader waited out the renamer on one shard, and then again on the other.
#[test]
fn a_paused_renamer_costs_one_wait_while_the_other_shard_changes_leaders() {
    for (moment, is_leaving) in every_moment().flat_map(|moment| [(moment, false), (moment, true)]) {
        let (mut world, a, b) = cluster_with(sharded(2), |_| ());
        let mut ends = [format!("{}/moving", remote_dir(&mut world, (a, b))), "d/moving".into()];
        ends.rotate_left(is_leaving.into());
        let ([from, to], [source, _]) = (ends.clone(), ends);
        must(&mut world, a, async move |fs| fs.touch(&source).await.and(fs.syncfs().await));
        world.run_for(secs(10));
        world.spawn(a, async move |fs| fs.rename(&from, &to).await);
        world.run_for(moment);
        world.pause(a);
        let (began, lookup) = (world.now(), world.spawn(b, async |fs| fs.stat("d/moving").await));
        while !world.run_until(secs(2), |_| lookup.is_done()) {
            world.rotate_leader(ShardId(1));
        }
        assert!(world.now() - began <= secs(5), "{moment:?}: it took {:?}", world.now() - began);
    }
}

/// Seed 20379 at cac6971. The holder gave up on the leader, and was recalled while it tried the other servers.
#[test]
fn a_holder_that_is_looking_for_a_leader_which_had_only_paused_is_not_evicted() {
    for pause in (8..24).map(|step| millis(100) * step) {
        let (mut world, dead, reader) = cluster_with(Settings { servers: 5, ..Settings::default() }, |_| ());
        let holder = world.add_client();
        must(&mut world, holder, async |fs| fs.mkdir("d/e").await.and(fs.put("d/e/f", "kept").await));
        world.run_for(secs(5));
        must(&mut world, dead, async |fs| fs.chmod("d", 0o700).await);
        world.crash_client(dead);
        let listing = world.spawn(reader, async |fs| fs.ls("d/e").await);
        world.run_for(secs(2));
        // Two of the five that the holder tries stay silent.
        pause_servers(&mut world);
        world.run_for(pause);
        (0..3).for_each(|server| world.resume(ServerId(server)));
        assert_eq!((world.join(listing).unwrap(), syncfs(&mut world, holder)), (vec!["f".into()], Ok(())));
        assert_eq!(world.counters(holder).evictions, 0, "{pause:?}");
    }
}

/// Seed 2695 at e9cbb66. Each rename asked again as soon as it had lost the name, and went ahead for being older.
#[test]
fn renames_that_wait_for_the_store_and_fight_over_a_name_do_not_keep_its_directory_from_being_listed() {
    let (mut world, stuck, reader) = cluster();
    let renamers = [world.add_client(), world.add_client()];
    must(&mut world, stuck, async |fs| {
        fs.mkdir("e").await.and(fs.rename("d/old", "e/old").await).and(fs.syncfs().await)
    });
    world.set_store_stalled(true);
    must(&mut world, stuck, async |fs| fs.append(fs.open(fs.stat("e/old").await?.ino).await?, "stuck").await);
    for (renamer, to) in renamers.into_iter().zip(["d/x", "d/y"]) {
        world.spawn(renamer, async move |fs| fs.rename("e/old", to).await);
    }
    world.run_for(secs(5));
    let listing = world.spawn(reader, async |fs| fs.ls("e").await);
    assert!(world.run_until(secs(1), |_| listing.is_done()), "it waits behind the renames");
}

//! Nobody fails for another's trouble, and no reader waits longer than the recall timeout for a failed holder.

use deputy_proto::{Ino, ServerId};
use deputy_sim::{Task, millis, place};

use super::*;

/// How long a program takes that has to succeed.
#[track_caller]
fn time<T: 'static>(
    world: &mut World,
    client: ClientId,
    program: impl AsyncFnOnce(Fs) -> FsResult<T> + 'static,
) -> Duration {
    let began = world.now();
    must(world, client, program);
    world.now() - began
}

#[test]
fn what_is_saved_stays_within_reach_while_the_store_is_away() {
    for has_kernel in [false, true] {
        let (mut world, a, b) = cluster_with(Settings::default(), |config| config.has_kernel = has_kernel);
        must(&mut world, a, async |fs| {
            fs.mkdir("d/sub").await?;
            fs.put("d/sub/deep", "deep").await?;
            fs.put("d/doomed", "doomed").await?;
            fs.syncfs().await
        });
        world.set_store_stalled(true);
        must(&mut world, a, async |fs| {
            fs.put("d/new", "stuck").await.and(touch_many(&fs, "d/n", 5000).await)
        });
        let stuck = world.spawn(b, async |fs| fs.cat("d/new").await);
        world.run_for(secs(1));

        let reading = time(&mut world, b, async |fs| {
            assert_eq!(fs.cat("d/old").await?, "old");
            assert_eq!(fs.stat("d/absent").await.err(), Some(FsError::NotFound));
            assert_eq!(fs.ls("d/sub").await?, ["deep"]);
            fs.cat("d/sub/deep").await
        });
        assert!(reading < millis(200), "{reading:?}");
        let changing = time(&mut world, b, async |fs| {
            fs.unlink("d/doomed").await?;
            fs.touch("d/other").await?;
            fs.chmod("d/old", 0o600).await?;
            fs.syncfs().await
        });
        assert!(changing < millis(200), "{changing:?}");
        assert!(
            time(&mut world, a, async |fs| fs.touch("d/more").await.and(fs.cat("d/old").await)) < millis(200)
        );

        world.run_for(secs(60));
        assert!(!stuck.is_done());
        world.heal();
        assert_eq!((world.join(stuck).unwrap(), evictions(&mut world)), ("stuck".into(), 0));
        world.audit();
    }
}

#[test]
fn a_holder_that_alone_cannot_reach_the_store_is_evicted_on_time() {
    let (mut world, a, b) = cluster();
    world.set_cut_from_store(a, true);
    must(&mut world, a, async |fs| fs.put("d/f", "stuck").await);
    assert!(time(&mut world, b, async |fs| fs.ls("d").await) < millis(5200));
    assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (LOST, 1));
    world.audit();
}

#[test]
fn new_leaders_do_not_restart_the_recall_timeout() {
    let (mut world, a, b) = cluster();
    world.crash_client(a);
    let (began, listing) = (world.now(), world.spawn(b, async |fs| fs.ls("d").await));
    while !world.run_until(secs(1), |_| listing.is_done()) {
        assert!(world.now() - began < secs(6));
        world.rotate_leader(ShardId(0));
    }
    assert_eq!(world.join(listing).unwrap(), ["old"]);
    world.audit();
}

/// Strikes at every step of a rename from shard 0 to shard 1, with `fault`. Then `check` gets the reader, the
/// directory that the file is leaving and the one that it goes to. The rename must be whole in the end,
/// or else, after an eviction, be undone and reported.
fn during_a_rename_across_shards(
    fault: impl Fn(&mut World, ClientId),
    check: impl Fn(&mut World, ClientId, Ino, Ino),
) {
    for moment in every_moment() {
        let (mut world, a, b) = cluster_with(Settings { servers: 6, ..sharded(2) }, |_| ());
        world.place(ShardId(1), [3, 4, 5].map(ServerId).into());
        let remote = remote_dir(&mut world, (a, b));
        let target = format!("{remote}/moved");
        // The reader learns where that directory has gone.
        let to = must(&mut world, b, async move |fs| fs.stat(&remote).await).ino;
        must(&mut world, a, async move |fs| fs.make(place(to, "g"), deputy_client::NewInode::File).await);
        let from = must(&mut world, a, async |fs| fs.touch("d/stays").await.and(fs.stat("d").await)).ino;
        world.run_for(secs(10));
        must(&mut world, a, async |fs| fs.chmod("d", 0o700).await.and(fs.chmod("d/old", 0o600).await));
        assert_eq!(syncfs(&mut world, a), Ok(()));

        let rename = world.spawn(a, async move |fs| fs.rename("d/old", &target).await);
        world.run_for(moment);
        fault(&mut world, a);
        check(&mut world, b, from, to);
        world.heal();
        assert_eq!(world.join(rename), Ok(()));
        let is_saved = syncfs(&mut world, a).is_ok();
        let [left, arrived] = [(from, 1), (to, 2)]
            .map(|(dir, others)| must(&mut world, b, async move |fs| fs.list(dir).await).len() - others);
        assert_eq!((left, arrived), if is_saved { (0, 1) } else { (1, 0) }, "{moment:?}");
        assert!(is_saved || evictions(&mut world) > 0);
        world.audit();
    }
}

#[test]
fn an_outage_of_one_shard_in_the_middle_of_a_rename_fails_nobody() {
    for (down, stays) in [([0, 1, 2], "f"), ([3, 4, 5], "stays")] {
        during_a_rename_across_shards(
            |world, _| down.into_iter().for_each(|server| world.pause(ServerId(server))),
            |world, reader, from, to| {
                let place = place(if stays == "f" { to } else { from }, stays);
                assert!(time(world, reader, async move |fs| fs.lookup(place).await) < secs(2));
                let listings = [from, to].map(|dir| world.spawn(reader, async move |fs| fs.list(dir).await));
                world.run_for(secs(20));
                world.heal();
                assert!(listings.into_iter().all(|listing| world.join(listing).is_ok()));
                assert_eq!(evictions(world), 0);
            },
        );
    }
}

#[test]
fn a_renamer_that_alone_cannot_reach_one_shard_holds_nobody_up_for_long() {
    for away in [[0, 1, 2], [3, 4, 5]] {
        during_a_rename_across_shards(
            |world, renamer| away.into_iter().for_each(|server| world.cut(renamer, ServerId(server))),
            |world, reader, from, to| {
                let began = world.now();
                let listings = [from, to].map(|dir| world.spawn(reader, async move |fs| fs.list(dir).await));
                assert!(listings.into_iter().all(|listing| world.join(listing).is_ok()));
                assert!(world.now() - began < secs(6), "the reader took {:?}", world.now() - began);
            },
        );
    }
}

#[test]
fn the_second_holder_to_fail_holds_nobody_up_once_it_is_back() {
    for has_kernel in [false, true] {
        let (mut world, a, b) = cluster_with(sharded(2), |config| config.has_kernel = has_kernel);
        let reader = world.add_client();
        let remote = remote_dir(&mut world, (b, a));
        let dir = must(&mut world, b, async move |fs| fs.stat(&remote).await).ino;
        let make = move |name| {
            async move |fs: Fs| fs.make(deputy_sim::place(dir, name), deputy_client::NewInode::File).await
        };
        world.run_for(secs(10));
        must(&mut world, a, async |fs| fs.chmod("d", 0o700).await.and(fs.syncfs().await));
        world.crash_client(a);
        let listing = world.spawn(reader, async move |fs| fs.ls("d").await.and(fs.list(dir).await));
        world.run_for(secs(2));
        must(&mut world, b, make("first"));
        world.isolate(b);
        world.join(listing).unwrap();

        readmit(&mut world, b);
        let back = world.now();
        must(&mut world, reader, make("rival"));
        assert_eq!(syncfs(&mut world, b), LOST);
        must(&mut world, b, async move |fs| fs.list(dir).await);
        assert!(world.now() - back < secs(2), "it took {:?}", world.now() - back);
        world.audit();
    }
}

#[test]
fn a_rename_across_shards_hides_nothing_while_the_store_is_away() {
    let mut earlier_renames = 0;
    for (moment, is_leaving) in every_moment().flat_map(|moment| [(moment, false), (moment, true)]) {
        let (mut world, a, b) = cluster_with(sharded(2), |_| ());
        let mut ends = [format!("{}/moving", remote_dir(&mut world, (a, b))), "d/moving".into()];
        ends.rotate_left(is_leaving.into());
        world.run_for(secs(10));
        let ([from, to], [source, target]) = (ends.clone(), ends);
        let dir = must(&mut world, a, async move |fs| {
            let dir = fs.touch(&source).await.and(fs.mkdir("d/e").await)?;
            fs.put("d/e/old", "old").await.and(fs.syncfs().await).map(|()| dir)
        });
        world.set_store_stalled(true);
        let rename = world.spawn(a, async move |fs| fs.rename(&from, &to).await);
        world.run_for(moment);
        let comes_first = rename.is_done();
        world.spawn(a, async move |fs| fs.append(fs.create(place(dir, "new"), true).await?, "stuck").await);
        world.run_for(secs(2));
        assert!(time(&mut world, b, async move |fs| fs.lookup(place(dir, "old")).await) < millis(200));
        if comes_first {
            earlier_renames += 1;
            assert!(time(&mut world, b, async move |fs| fs.stat(&target).await) < millis(200));
        }
        world.heal();
        assert_eq!((world.join(rename), evictions(&mut world)), (Ok(()), 0));
        assert_eq!(syncfs(&mut world, a), Ok(()));
        world.audit();
    }
    assert!(earlier_renames >= every_moment().count(), "{earlier_renames}");
}

#[test]
fn thousands_of_saved_files_can_be_removed_while_the_store_is_away() {
    let (mut world, a, b) = cluster();
    must(&mut world, a, async |fs| touch_many(&fs, "d/n", 5000).await.and(fs.syncfs().await));
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| fs.put("d/new", "stuck").await);
    for number in 0..5000 {
        let rm = world.spawn(b, async move |fs| fs.unlink(&format!("d/n{number}")).await);
        assert!(world.run_until(secs(1), |_| rm.is_done()), "stuck at {number}");
    }
    world.heal();
    assert_eq!(ls(&mut world, b, "d"), ["new", "old"]);
    world.audit();
}

/// What the holder of a lock does once it has written under it.
#[derive(Clone, Copy, Debug)]
enum Then {
    Unlock,
    Close,
    Downgrade,
    Sync,
}

/// A cluster whose first client locks `d/old` on shard 0, meets `fault`, writes a file on `shard`, and `then` goes on.
/// Also returns that client, and the other one's wait for the lock.
fn wait_for_a_writers_lock(
    shard: usize,
    then: Then,
    fault: impl Fn(&mut World, ClientId),
) -> (World, ClientId, Task<FsResult<()>>) {
    let (mut world, a, b) = cluster_with(Settings { servers: 6, ..sharded(2) }, |_| ());
    world.place(ShardId(1), [3, 4, 5].map(ServerId).into());
    let path = ["d/old".into(), format!("{}/f", remote_dir(&mut world, (a, b)))][shard].clone();
    world.run_for(secs(10));
    let theirs = must(&mut world, b, async |fs| open_old(&fs).await);
    let (handle, data) = must(&mut world, a, async move |fs| {
        let data = fs.open(fs.stat(&path).await?.ino).await?;
        fs.append(data, "saved").await.and(fs.syncfs().await)?;
        Ok((lock_old(&fs, Mode::Write).await?, data))
    });
    fault(&mut world, a);
    must(&mut world, a, async move |fs| fs.append(data, "stuck").await);
    world.spawn(a, async move |fs| match then {
        Then::Unlock => {
            fs.call(Call::Unlock { handle, owner: LOCKER, first: 0, last: u64::MAX }).await.map(drop)
        }
        Then::Close if shard == 0 => fs.close(data).await.and(fs.close(handle).await),
        Then::Close => fs.close(handle).await,
        Then::Downgrade => fs.call(flock(handle, Mode::Read, true)).await.map(drop),
        Then::Sync => fs.syncfs().await,
    });
    let waiter = world.spawn(b, async move |fs| fs.call(flock(theirs, Mode::Read, true)).await.map(drop));
    (world, a, waiter)
}

/// Of the store, and of shard 1.
const OUTAGES: [fn(&mut World, ClientId); 2] =
    [|world, _| world.set_store_stalled(true), |world, _| (3..6).for_each(|it| world.pause(ServerId(it)))];

#[test]
fn what_was_written_under_a_lock_on_any_shard_is_saved_before_the_lock_moves() {
    let [store_outage, shard_outage] = OUTAGES;
    for (shard, outage) in [(0, store_outage), (1, store_outage), (1, shard_outage)] {
        for then in [Then::Unlock, Then::Close, Then::Downgrade] {
            let (mut world, _, waiter) = wait_for_a_writers_lock(shard, then, outage);
            assert!(!world.run_until(secs(30), |_| waiter.is_done()), "{then:?} overtook shard {shard}");
            world.heal();
            assert_eq!((world.join(waiter), evictions(&mut world)), (Ok(()), 0));
            world.audit();
        }
    }
}

#[test]
fn the_lock_of_a_mount_that_alone_lacks_the_store_is_free_on_time() {
    for shard in [0, 1] {
        for then in [Then::Unlock, Then::Close, Then::Downgrade, Then::Sync] {
            let (mut world, _, waiter) =
                wait_for_a_writers_lock(shard, then, |world, holder| world.set_cut_from_store(holder, true));
            assert!(world.run_until(millis(5500), |_| waiter.is_done()), "{then:?}, shard {shard}");
            world.heal();
            assert_eq!(world.join(waiter), Ok(()));
            world.audit();
        }
    }
}

/// The store is away, and the first client has written `d/new`.
fn stuck_writer() -> (World, ClientId, ClientId) {
    let (mut world, a, b) = cluster();
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| fs.put("d/new", "stuck").await);
    (world, a, b)
}

#[test]
fn leaders_that_pause_in_turn_evict_nobody_while_the_store_is_away() {
    for moment in (0..20).map(|step| millis(100) * step) {
        let (mut world, _, b) = stuck_writer();
        let _listing = world.spawn(b, async |fs| fs.ls("d").await);
        world.run_for(secs(10) + moment);
        for _ in 0..6 {
            let Some(leader) = world.leader(ShardId(0)) else { continue };
            world.pause(leader);
            world.run_for(secs(1) + moment);
            world.resume(leader);
            world.run_for(millis(300));
        }
        world.run_for(secs(20));
        assert_eq!(evictions(&mut world), 0, "{moment:?}");
    }
}

#[test]
fn a_holder_that_alone_lacks_a_slow_store_is_evicted_on_time() {
    for moment in (0..20).map(|step| millis(7) * step) {
        let (mut world, a, b) = cluster_with(Settings { upload: secs(2), ..Settings::default() }, |_| ());
        world.run_for(moment);
        world.set_cut_from_store(a, true);
        // The leader's test of the store would otherwise take anything up to 4 s, and the reader waits for that.
        world.script_store([secs(2); 50]);
        must(&mut world, a, async |fs| fs.put("d/f", "stuck").await);
        let waited = time(&mut world, b, async |fs| fs.ls("d").await.map(|names| assert_eq!(names, ["old"])));
        assert!(waited < secs(5), "{waited:?}");
    }
}

#[test]
fn a_waiting_listing_does_not_keep_saved_files_from_being_removed() {
    let (mut world, _, b) = stuck_writer();
    let _listing = world.spawn(b, async |fs| fs.ls("d").await);
    world.run_for(secs(2));
    let c = world.add_client();
    let rm = world.spawn(c, async |fs| fs.unlink("d/old").await);
    assert!(world.run_until(secs(120), |_| rm.is_done()), "still waiting");
}

#[test]
fn a_waiting_chmod_does_not_keep_saved_files_from_being_removed() {
    let (mut world, _, b) = stuck_writer();
    let _chmod = world.spawn(b, async |fs| fs.chmod("d", 0o777).await);
    world.run_for(secs(2));
    let c = world.add_client();
    let rm = world.spawn(c, async |fs| fs.unlink("d/old").await);
    assert!(world.run_until(secs(120), |_| rm.is_done()), "still waiting");
}

#[test]
fn a_close_does_not_succeed_once_another_mount_has_missed_the_file() {
    let (mut world, a, reader) = cluster_with(sharded(2), |_| ());
    let b = world.add_client();
    let remote = remote_dir(&mut world, (b, a));
    let (from, path) = (remote.clone(), format!("d/{remote}"));
    let to = path.clone();
    must(&mut world, a, async move |fs| fs.rename(&from, &to).await.and(fs.syncfs().await));
    world.run_for(secs(10));
    let to = path.clone();
    let dir = must(&mut world, b, async move |fs| {
        fs.chmod(&to, 0o755).await.and(fs.touch(&format!("{to}/g")).await).and(fs.syncfs().await)?;
        Ok(fs.stat(&to).await?.ino)
    });
    must(&mut world, a, async |fs| fs.chmod("d", 0o700).await);
    world.crash_client(a);
    let listing = world.spawn(reader, async move |fs| fs.ls(&path).await);
    world.run_for(secs(2));
    world.isolate(b);
    let handle = must(&mut world, b, async move |fs| fs.create(place(dir, "out"), true).await);
    assert_eq!(world.join(listing).unwrap(), ["f", "g"]);
    let closing = world.spawn(b, async move |fs| fs.append(handle, "x").await.and(fs.close(handle).await));
    world.run_for(millis(100));
    readmit(&mut world, b);
    assert_eq!(world.join(closing), LOST);
}

#[test]
fn the_lock_of_a_mount_that_alone_cannot_reach_the_other_shard_is_free_on_time() {
    for then in [Then::Unlock, Then::Close, Then::Downgrade, Then::Sync] {
        let cut = |world: &mut World, holder| (3..6).for_each(|it| world.cut(holder, ServerId(it)));
        let (mut world, _, waiter) = wait_for_a_writers_lock(1, then, cut);
        assert!(world.run_until(millis(5500), |_| waiter.is_done()), "{then:?}");
        world.heal();
        assert_eq!(world.join(waiter), Ok(()));
        world.audit();
    }
}

#[test]
fn new_leaders_evict_no_lock_holder_that_waits_for_an_outage() {
    for (outage, term) in OUTAGES.into_iter().flat_map(|it| [(it, millis(400)), (it, secs(2))]) {
        let (mut world, _, waiter) = wait_for_a_writers_lock(1, Then::Unlock, outage);
        for _ in 0..30 {
            assert!(!world.run_until(term, |_| waiter.is_done()), "{term:?}");
            world.rotate_leader(ShardId(0));
        }
        world.heal();
        assert_eq!((world.join(waiter), evictions(&mut world)), (Ok(()), 0));
        world.audit();
    }
}

#[test]
fn holders_that_lose_the_store_in_turn_share_one_recall_timeout() {
    let (mut world, a, reader) = cluster();
    // Its upload begins only when the reader gets to it.
    let b = world.add_client_with(|config| config.linger = secs(60));
    let dir = must(&mut world, b, async |fs| {
        let dir = fs.mkdir("d/e").await?;
        fs.put("d/e/f", "saved").await.and(fs.syncfs().await).map(|()| dir)
    });
    world.run_for(secs(5));
    [a, b].into_iter().for_each(|holder| world.set_cut_from_store(holder, true));
    must(&mut world, a, async |fs| fs.put("d/new", "stuck").await.and(fs.chmod("d", 0o700).await));
    let (began, listing) = (world.now(), world.spawn(reader, async |fs| fs.ls("d/e").await));
    must(&mut world, b, async move |fs| fs.append(fs.create(place(dir, "new"), true).await?, "stuck").await);
    assert_eq!(world.join(listing).unwrap(), ["f"]);
    assert!(world.now() - began < secs(5), "the reader took {:?}", world.now() - began);
}

#[test]
fn two_holders_that_are_cut_off_in_turn_fit_in_the_recall_timeout_and_the_second_hears_of_its_loss() {
    let (mut world, a, reader) = cluster();
    let b = world.add_client();
    let dir = must(&mut world, b, async |fs| {
        let dir = fs.mkdir("d/e").await?;
        fs.put("d/e/f", "saved").await.and(fs.syncfs().await).map(|()| dir)
    });
    world.run_for(secs(5));
    must(&mut world, a, async |fs| fs.chmod("d", 0o700).await);
    world.isolate(a);
    let (began, listing) = (world.now(), world.spawn(reader, async |fs| fs.ls("d/e").await));
    world.run_for(secs(2));
    world.isolate(b);
    let make = move |name| async move |fs: Fs| fs.make(place(dir, name), deputy_client::NewInode::File).await;
    must(&mut world, b, make("lost"));

    assert_eq!(world.join(listing).unwrap(), ["f"]);
    assert!(world.now() - began < secs(5), "the reader took {:?}", world.now() - began);
    // A kernel makes readers wait behind a writer, so it must not have a whole lease to wait out either.
    assert!(time(&mut world, reader, make("rival")) < millis(500));
    readmit(&mut world, b);
    assert_eq!(syncfs(&mut world, b), LOST);
    world.audit();
}

#[test]
fn a_holder_that_comes_back_just_in_time_and_a_dead_one_fit_in_the_recall_timeout() {
    let (mut world, a, reader) = cluster();
    let b = world.add_client();
    must(&mut world, b, async |fs| fs.mkdir("d/e").await.and(fs.touch("d/e/f").await).and(fs.syncfs().await));
    world.run_for(secs(5));
    must(&mut world, a, async |fs| fs.chmod("d", 0o700).await);
    world.pause(a);
    let (began, listing) = (world.now(), world.spawn(reader, async |fs| fs.ls("d/e").await));
    world.run_for(secs(2));
    world.crash_client(b);
    world.resume(a);
    assert_eq!(world.join(listing).unwrap(), ["f"]);
    assert!(world.now() - began < secs(5), "it took {:?}", world.now() - began);
    assert_eq!((syncfs(&mut world, a), world.counters(a).evictions), (Ok(()), 0));
}

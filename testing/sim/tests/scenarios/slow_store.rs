//! A slow upload is not its holder's failure, unless the leader's own writes keep overtaking it and its repeats.

use deputy_client::{NewInode, SetAttr};
use deputy_proto::OpenMode;
use deputy_sim::{Task, millis, place};

use super::*;

const QUICK: Duration = millis(5);
const LATE: Duration = secs(6);

/// The first client writes `d/new`, and the second reads it at once. Returns for how long that waited.
fn read_a_new_file(world: &mut World, (writer, reader): (ClientId, ClientId)) -> Duration {
    must(world, writer, async |fs| fs.put("d/new", "new").await);
    let began = world.now();
    assert_eq!(must(world, reader, async |fs| fs.cat("d/new").await), "new");
    world.now() - began
}

#[test]
fn a_long_tail_costs_a_reader_little_whichever_writes_it_hits() {
    // The upload comes first. Then the leader's tests and the repeats take turns.
    for (late, limit) in
        [(&[0][..], 500), (&[0, 1], 900), (&[0, 2], 900), (&[0, 1, 3], 1300), (&[0, 2, 4], 1300)]
    {
        let (mut world, a, b) = cluster();
        world.script_store((0..8).map(|nth| if late.contains(&nth) { LATE } else { QUICK }));
        let waited = read_a_new_file(&mut world, (a, b));
        assert!(waited < millis(limit), "{late:?}: {waited:?}");
        assert_eq!(evictions(&mut world), 0);
        world.audit();
    }
}

#[test]
fn the_holder_of_a_wanted_lock_repeats_an_upload_to_any_shard() {
    let (mut world, a, b) = cluster_with(sharded(2), |_| ());
    let path = format!("{}/new", remote_dir(&mut world, (a, b)));
    let theirs = must(&mut world, b, async |fs| open_old(&fs).await);
    world.run_for(secs(10));
    world.script_store([LATE]);
    must(&mut world, a, async move |fs| {
        let locked = lock_old(&fs, Mode::Write).await?;
        fs.put(&path, "under the lock").await.and(fs.close(locked).await)
    });
    let waiter = world.spawn(b, async move |fs| fs.call(flock(theirs, Mode::Write, true)).await);
    assert!(world.run_until(secs(1), |_| waiter.is_done()));
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

#[test]
fn a_first_write_that_lands_after_its_pack_was_collected_is_collected_again() {
    let (mut world, a, b) = cluster();
    world.script_store([secs(60)]);
    read_a_new_file(&mut world, (a, b));
    must(&mut world, b, async |fs| fs.unlink("d/new").await.and(fs.syncfs().await));
    for packs in [1, 2, 1] {
        world.await_that(&format!("the store had {packs} packs"), |world| world.packs() == packs);
    }
    world.audit();
}

#[test]
fn a_store_that_is_slow_for_everybody_evicts_nobody_and_gets_nothing_twice() {
    for each_write in [millis(300), secs(1), secs(2), secs(4)] {
        let (mut world, a, b) = cluster();
        world.script_store([each_write; 100]);
        let waited = read_a_new_file(&mut world, (a, b));
        assert!(waited < each_write + millis(100), "{each_write:?}: {waited:?}");
        assert_eq!((evictions(&mut world), world.repeated_uploads()), (0, 0));
    }
}

#[test]
fn a_late_write_to_a_store_that_takes_two_seconds_is_repeated_in_time() {
    let (mut world, a, b) = cluster();
    world.script_store([secs(60)].into_iter().chain([secs(2); 100]));
    let waited = read_a_new_file(&mut world, (a, b));
    assert!(waited < secs(5), "{waited:?}");
    assert_eq!(evictions(&mut world), 0);
}

#[test]
fn a_holder_that_alone_lacks_a_store_that_takes_two_seconds_goes_within_the_recall_timeout() {
    let (mut world, a, b) = cluster();
    world.script_store([secs(2); 100]);
    world.set_cut_from_store(a, true);
    must(&mut world, a, async |fs| fs.put("d/f", "stuck").await);
    let listing = world.spawn(b, async |fs| fs.ls("d").await);
    assert!(world.run_until(secs(5), |_| listing.is_done()));
    assert_eq!(world.join(listing).unwrap(), ["old"]);
}

#[test]
fn a_store_whose_writes_take_anything_from_half_a_second_to_four_evicts_nobody() {
    for seed in 0..100 {
        let ((mut world, a, b), mut rng) = (cluster(), fastrand::Rng::with_seed(seed));
        world.script_store((0..100).map(|_| millis(rng.u64(500..4000))));
        assert!(read_a_new_file(&mut world, (a, b)) < secs(5));
        assert_eq!(evictions(&mut world), 0, "seed {seed}");
    }
}

#[test]
fn a_rename_that_is_stuck_behind_a_later_upload_hides_no_saved_directory() {
    let (mut world, a, b) = cluster_with(sharded(2), |_| ());
    let remote = remote_dir(&mut world, (a, b));
    let source = remote.clone();
    let (moved, file) = must(&mut world, a, async move |fs| {
        let moved = fs.stat(&remote).await?.ino;
        let file = fs.create(fs.locate(&format!("{remote}/log")).await?, true).await?;
        fs.syncfs().await.map(|()| (moved, file))
    });
    world.run_for(secs(10));
    // The rename follows the first upload, and the second must not join it.
    world.script_store([millis(100)].into_iter().chain([secs(60); 100]));
    must(&mut world, a, async move |fs| fs.append(file, "first").await);
    let rename = world.spawn(a, async move |fs| fs.rename(&source, "d/moved").await);
    world.run_for(millis(50));
    must(&mut world, a, async move |fs| fs.append(file, "second").await);
    world.run_for(secs(1));

    let listing = world.spawn(b, async move |fs| fs.list(moved).await);
    assert!(world.run_until(secs(1), |_| listing.is_done()));
    assert_eq!(world.join(rename), Ok(()));
}

#[test]
fn a_commit_that_is_stuck_behind_a_later_upload_hides_no_saved_directory_from_its_own_mount() {
    for moment in every_moment() {
        let (mut world, a, b) = cluster_with(sharded(2), |_| ());
        let remote = remote_dir(&mut world, (a, b));
        let source = format!("{remote}/f");
        let log = must(&mut world, a, async move |fs| {
            let log = fs.create(fs.locate(&format!("{remote}/log")).await?, true).await?;
            fs.syncfs().await.map(|()| log)
        });
        world.set_store_stalled(true);
        world.spawn(a, async move |fs| fs.rename(&source, "d/moved").await);
        world.run_for(2 * moment);
        world.spawn(a, async move |fs| fs.append(log, "stuck").await);
        world.run_for(secs(1));
        let stat = world.spawn(a, async |fs| fs.stat("d").await);
        assert!(world.run_until(secs(3), |_| stat.is_done()), "{moment:?}");
    }
}

/// The first client moves a file from shard 1 into `d`. After `delay` it writes to a file on the shard of `busy`,
/// which is either of those directories, and goes on doing so `every` so often.
fn rename_beside_a_writer(
    world: &mut World,
    a: ClientId,
    (remote, busy): (&str, &str),
    (delay, every): (Duration, Duration),
) -> Task<FsResult<()>> {
    let (source, log) = (format!("{remote}/f"), format!("{busy}/log"));
    let log = must(world, a, async move |fs| fs.open_in(OpenMode::WRITE, fs.stat(&log).await?.ino).await).0;
    let changes = world.counters(a).changes;
    let rename = world.spawn(a, async move |fs| fs.rename(&source, "d/moved").await);
    // It would have to follow an earlier write.
    world.await_that("the rename was made", |world| world.counters(a).changes > changes);
    world.spawn(a, async move |fs| {
        fs.sleep(delay).await;
        for _ in 0..100 {
            fs.append(log, "later").await?;
            fs.sleep(every).await;
        }
        fs.close(log).await
    });
    rename
}

/// Each has a saved file `log`, which the first client holds.
fn two_logs(world: &mut World, (a, b): (ClientId, ClientId)) -> String {
    let remote = remote_dir(world, (a, b));
    let log = format!("{remote}/log");
    must(world, a, async move |fs| {
        fs.put(&log, "saved").await.and(fs.put("d/log", "saved").await).and(fs.syncfs().await)
    });
    remote
}

#[test]
fn a_step_that_is_stuck_behind_a_later_upload_keeps_nobody_from_what_is_saved() {
    for (moment, is_coordinator_busy) in every_moment().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, a, b) = cluster_with(sharded(2), |_| ());
        let remote = two_logs(&mut world, (a, b));
        world.set_store_stalled(true);
        let busy = if is_coordinator_busy { &remote } else { "d" };
        let rename = rename_beside_a_writer(&mut world, a, (&remote, busy), (moment, secs(1)));
        world.run_for(millis(20));
        let readers = [a, b].map(|client| {
            let paths = [format!("{remote}/f"), "d/moved".into()];
            world.spawn(client, async move |fs| fs.cat(&paths[0]).await.or(fs.cat(&paths[1]).await))
        });
        assert!(world.run_until(secs(3), |_| readers.iter().all(|it| it.is_done())), "{moment:?} in {busy}");
        world.set_store_stalled(false);
        assert_eq!(world.join(rename), Ok(()));
        world.audit();
    }
}

#[test]
fn a_mount_that_always_has_a_slow_upload_gets_a_rename_across_shards_through() {
    let (mut world, a, b) = cluster_with(sharded(2), |_| ());
    let remote = two_logs(&mut world, (a, b));
    let dir = must(&mut world, a, async |fs| fs.stat("d").await).ino;
    world.script_store([millis(1500); 200]);
    let rename = rename_beside_a_writer(&mut world, a, (&remote, &remote), (millis(1), millis(300)));
    assert_eq!(world.join(rename), Ok(()));
    let is_saved = |world: &World| {
        let entries = world.shard(dir.origin()).namespace().get(dir).and_then(|it| it.dir());
        entries.is_some_and(|it| it.entries.get(b"moved").is_some())
    };
    assert!(!is_saved(&world) && world.run_until(secs(15), is_saved));
}

#[test]
fn a_directory_that_has_moved_to_another_shard_is_found_while_the_store_is_away() {
    // Without any notes, a move does not get as far as its commit.
    for (moment, may_commit) in every_moment().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, a, b) = cluster_with(sharded(2), |_| ());
        remote_dir(&mut world, (a, b));
        let (log, _) =
            must(&mut world, a, async |fs| fs.open_in(OpenMode::WRITE, fs.stat("d/old").await?.ino).await);
        world.run_for(secs(5));
        let dirs = must(&mut world, b, async |fs| {
            fs.touch("d/first").await?;
            Ok([
                fs.mkdir("d/p").await?,
                fs.mkdir("d/q").await?,
                fs.mkdir("d/r").await?,
                fs.mkdir("d/s").await?,
            ])
        });
        world.run_for(secs(5));
        world.set_store_stalled(true);
        if may_commit {
            world.lose_decisions_for(a)
        } else {
            world.set_notes_lost(true)
        }
        // The first entry moves a directory, if its hash says so. The write gets ahead of the outcome.
        for dir in dirs {
            world.spawn(a, async move |fs| fs.make(place(dir, "first"), NewInode::File).await);
        }
        world.run_for(2 * moment);
        world.spawn(a, async move |fs| fs.append(log, "stuck").await);
        world.run_for(millis(20));
        let lookups = dirs.map(|dir| world.spawn(b, async move |fs| fs.lookup(place(dir, "absent")).await));
        world.run_for(millis(20));
        world.set_notes_lost(false);
        assert!(world.run_until(secs(3), |_| lookups.iter().all(|it| it.is_done())), "{moment:?}");
    }
}

/// Everything is a thousandth of its usual size. Each writer would have a batch taken every four seconds.
#[test]
fn a_store_that_is_too_slow_paces_its_writers_and_syncs_and_readers_wait_a_second_or_two() {
    let (mut world, a, b) = cluster_with(Settings::default(), |config| {
        (config.batch_bytes, config.max_backlog_bytes, config.min_shared_bytes) =
            (8 << 10, 128 << 10, usize::MAX);
    });
    let reader = world.add_client();
    world.throttle_store(4 << 10);
    for (client, dir) in [(a, "a"), (b, "b")] {
        must(&mut world, client, async move |fs| fs.mkdir(dir).await.and(fs.syncfs().await));
        world.spawn(client, async move |fs| {
            for number in 0..1000 {
                fs.put(&format!("{dir}/{number}"), vec![number as u8; 200]).await.unwrap();
            }
        });
    }
    world.run_for(secs(20));
    let began = (world.now(), world.counters(a).changes);
    for _ in 0..8 {
        let changes = world.counters(a).changes;
        world.run_for(secs(1));
        assert!(world.counters(a).changes > changes, "a writer stood still for a second");
        let sync = world.spawn(a, async |fs| fs.syncfs().await.unwrap());
        assert!(world.run_until(secs(2), |_| sync.is_done()));
        let listing = world.spawn(reader, async |fs| fs.ls("b").await.unwrap());
        assert!(world.run_until(secs(2), |_| listing.is_done()));
    }
    let rate = (200 * (world.counters(a).changes - began.1)) as f64 / (world.now() - began.0).as_secs_f64();
    assert!(rate > 1000.0, "its share is 2,048 bytes a second, and it got {rate}");
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

/// If the store takes no pack because it is full, only a removal that is saved could make room.
#[test]
#[should_panic(expected = "known issue: a removal waits behind its own mount's upload")]
fn a_removal_in_another_directory_is_saved_while_an_earlier_upload_finds_no_room() {
    let (mut world, a, b) = cluster();
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| fs.put("stuck", "bytes").await.and(fs.unlink("d/old").await));
    let listing = world.spawn(b, async |fs| fs.ls("d").await);
    let is_saved = world.run_until(secs(10), |_| listing.is_done());
    world.heal();
    assert!(world.join(listing).unwrap().is_empty());
    world.audit();
    assert!(is_saved, "known issue: a removal waits behind its own mount's upload");
}

/// Whether the oracle objects that the writer of a file is evicted for another's `chmod`. Any other objection is passed on.
fn evicts_the_writer(slow_down: impl FnOnce(&mut World)) -> bool {
    let (mut world, a, b) = cluster();
    slow_down(&mut world);
    evicts_a_healthy_mount(|| {
        let ino = must(&mut world, a, async |fs| {
            let file = open_old(&fs).await?;
            fs.append(file, vec![1; 3000]).await.and(fs.close(file).await).and(fs.stat("d/old").await)
        })
        .ino;
        let set = SetAttr { perm: Some(0o600), ..SetAttr::default() };
        must(&mut world, b, async move |fs| fs.call(Call::SetAttr { ino, handle: None, set }).await);
        assert_eq!(evictions(&mut world), 0);
    })
}

/// The throttle holds up only clients' uploads, and one client has any. Its pack takes 1.5 s, and then 3 s.
#[test]
fn a_mount_whose_own_link_needs_three_seconds_for_a_pack_is_not_evicted() {
    assert!(!evicts_the_writer(|world| world.throttle_store(2000)));
    assert!(!evicts_the_writer(|world| world.throttle_store(1000)));
}

#[test]
fn a_store_whose_writes_take_anything_from_one_second_to_eight_evicts_nobody() {
    let evicts = |seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        evicts_the_writer(|world| {
            // This tells the oracle that a change may wait for longer. The script overrides the tail itself.
            world.set_store_tail(true);
            world.script_store((0..100).map(|_| millis(rng.u64(1000..8000))));
        })
    };
    assert_eq!((0..300).position(evicts), None);
}

#[test]
fn a_mount_whose_requests_to_the_store_hang_saves_through_its_leader_though_that_ones_first_write_hangs_too()
{
    // One of these is the leader's write of the pack.
    for late in 0..10 {
        let (mut world, a, b) = cluster();
        world.set_unanswered_by_store(a, true);
        world.script_store((0..10).map(|nth| if nth == late { secs(60) } else { QUICK }));
        let waited = read_a_new_file(&mut world, (a, b));
        assert!(waited < secs(2), "{late}: {waited:?}");
        assert_eq!(evictions(&mut world), 0);
        world.set_unanswered_by_store(a, false);
        world.audit();
    }
}

/// The first client's requests to the store hang, with a backlog of so many `packs`, of which the store takes each from the leader in 0.2 s.
/// Returns for how long a listing waits, and whether it has every file.
fn list_behind_a_backlog(packs: usize) -> (Duration, bool) {
    list_behind_a_backlog_after(packs, |_| ())
}

fn list_behind_a_backlog_after(packs: usize, fault: impl FnOnce(&mut World)) -> (Duration, bool) {
    let (mut world, a, b) = cluster_with(Settings::default(), |config| config.min_shared_bytes = usize::MAX);
    world.set_unanswered_by_store(a, true);
    for number in 0..packs {
        must(&mut world, a, async move |fs| fs.put(&format!("d/{number}"), "bytes").await);
        world.run_for(secs(4));
    }
    world.script_store([millis(200); 2000]);
    fault(&mut world);
    let began = world.now();
    let names = ls(&mut world, b, "d");
    (world.now() - began, names.len() == packs + 1)
}

#[test]
fn a_mount_is_not_evicted_while_its_backlog_is_relayed_for_longer_than_its_patience() {
    let (waited, has_all) = list_behind_a_backlog(22);
    assert!(has_all && (secs(3)..secs(5)).contains(&waited), "{waited:?}");
}

#[test]
#[should_panic(expected = "known issue: the backlog outlasts a reader's wait")]
fn a_mount_whose_backlog_takes_over_five_seconds_by_any_way_is_not_evicted() {
    let is_evicted = evicts_a_healthy_mount(|| assert!(list_behind_a_backlog(40).1));
    assert!(!is_evicted, "known issue: the backlog outlasts a reader's wait");
}

#[test]
#[should_panic(expected = "known issue: the backlog goes at a slow server's pace")]
fn a_reader_waits_under_five_seconds_for_a_backlog_that_goes_through_a_slow_server() {
    let slow_down =
        |world: &mut World| world.servers().into_iter().for_each(|it| world.set_disk_lag(it, millis(200)));
    let [(short, _), (long, has_all)] = [1, 22].map(|packs| list_behind_a_backlog_after(packs, slow_down));
    assert!(short < secs(5) && has_all, "{short:?}");
    assert!(long < secs(5), "known issue: the backlog goes at a slow server's pace");
}

/// A store may never answer the upload that found it full, and the request takes a minute to time out. Later ones get through.
#[test]
#[should_panic(expected = "known issue: a sync outwaits a full store")]
fn a_sync_that_nobody_else_waits_for_ends_soon_after_a_full_store_has_room() {
    let (mut world, a, b) = cluster();
    world.script_store([secs(60)]);
    let sync = world.spawn(a, async |fs| fs.put("d/new", "bytes").await.and(fs.syncfs().await));
    let is_in_time = world.run_until(secs(4), |_| sync.is_done());
    // A reader does end the wait.
    assert_eq!(ls(&mut world, b, "d"), ["new", "old"]);
    assert_eq!((world.join(sync), evictions(&mut world)), (Ok(()), 0));
    world.audit();
    assert!(is_in_time, "known issue: a sync outwaits a full store");
}

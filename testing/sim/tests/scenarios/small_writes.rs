//! Small writes are kept by their shard, and reach the object store later or never.

use std::panic::catch_unwind;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Place, Reply};
use deputy_sim::{millis, place};

use super::*;

fn small_writes() -> Settings {
    Settings { max_resident_bytes: 32 << 10, upload: millis(20), ..Settings::default() }
}

fn line(number: usize) -> String {
    format!("{number:99}\n")
}

async fn append_lines(fs: &Fs, lines: usize, pause: Duration) -> FsResult<()> {
    let log = open_old(fs).await?;
    for number in 0..lines {
        fs.append(log, line(number)).await.and(fs.fsync(log).await)?;
        fs.sleep(pause).await;
    }
    fs.close(log).await
}

async fn write_at(fs: &Fs, handle: Handle, offset: u64, data: Vec<u8>) -> FsResult<()> {
    let position = deputy_client::Position::At(offset);
    fs.call(Call::Write { handle, position, data: data.into() }).await.map(drop)
}

fn check_lines(world: &mut World, client: ClientId, lines: usize) {
    let expected = String::from_iter(["old".into()].into_iter().chain((0..lines).map(line)));
    assert!(must(world, client, async |fs| fs.cat("d/old").await) == expected);
}

fn times_reached(path: &str) -> u64 {
    probe::take_reached().get(path).copied().unwrap_or(0)
}

#[test]
fn a_small_sync_waits_for_no_upload_and_many_make_one_extent_and_one_object() {
    let (mut world, a, b) = cluster_with(small_writes(), |_| ());
    let began = world.now();
    must(&mut world, a, async |fs| append_lines(&fs, 100, Duration::ZERO).await);
    assert!(world.now() < began + 100 * millis(5), "the store is 20 ms away");
    check_lines(&mut world, b, 100);
    assert_eq!((world.packs(), world.shard(ShardId(0)).snapshot().extents().count()), (0, 1));
    world.run_for(secs(30));
    assert_eq!(world.packs(), 1);
    [a, b].into_iter().for_each(|client| check_lines(&mut world, client, 100));
    world.audit();
}

/// That measure is what makes a checkpoint due when the last one has much that is gone.
#[test]
fn a_shard_whose_resident_packs_are_shelved_is_smaller() {
    let (mut world, a, _) = cluster_with(small_writes(), |_| ());
    let size = |world: &World| deputy_replica::Machine::size(world.shard(ShardId(0)));
    must(&mut world, a, async |fs| append_lines(&fs, 100, Duration::ZERO).await);
    let with_packs = size(&world);
    world.run_for(secs(30));
    assert!(size(&world) + 10_000 < with_packs);
}

#[test]
fn bytes_that_are_removed_in_time_never_reach_the_store() {
    let (mut world, a, _) = cluster_with(small_writes(), |_| ());
    must(&mut world, a, async |fs| fs.unlink("d/old").await.and(fs.syncfs().await));
    world.run_for(secs(30));
    assert_eq!(
        (world.shard(ShardId(0)).leftovers().resident_packs, times_reached("shelved a resident pack")),
        (0, 0)
    );
    world.audit();
}

#[test]
fn small_files_outlive_their_neighbours_in_a_pack() {
    let (mut world, a, b) = cluster_with(small_writes(), |_| ());
    let text = |file: usize| line(file).repeat([1, 7, 41, 130, 3][file % 5]);
    for file in 0..40 {
        must(&mut world, a, async move |fs| {
            fs.put(&format!("d/{file}"), text(file)).await.and(fs.syncfs().await)?;
            if file % 3 > 0 { fs.unlink(&format!("d/{file}")).await.and(fs.syncfs().await) } else { Ok(()) }
        });
        world.run_for(millis(300));
    }
    world.run_for(secs(30));
    assert_eq!(world.shard(ShardId(0)).leftovers().resident_packs, 0);
    for file in (0..40).step_by(3) {
        assert!(must(&mut world, b, async move |fs| fs.cat(&format!("d/{file}")).await) == text(file));
    }
    world.audit();
}

/// Each file has a pack of its own, and two parts. The first is due to be shelved after 1,015 s.
fn bundle_files(files: usize) -> (World, ClientId, ClientId) {
    let mut settings = Settings { shelve_after: secs(1000), ..small_writes() };
    settings.policy.bundle_from_packs = 4;
    let (mut world, a, b) = cluster_with(settings, |_| ());
    must(&mut world, a, async |fs| fs.unlink("d/old").await.and(fs.syncfs().await));
    for file in 0..files {
        must(&mut world, a, async move |fs| {
            fs.put(&format!("d/{file}"), line(file)).await.and(fs.syncfs().await)?;
            let handle = fs.open(fs.stat(&format!("d/{file}")).await?.ino).await?;
            fs.append(handle, line(file).repeat(50)).await.and(fs.fsync(handle).await)?;
            fs.close(handle).await
        });
        world.run_for(secs(11));
    }
    // The log's time closes the last packs.
    world.run_for(secs(10));
    must(&mut world, a, async |fs| fs.mkdir("later").await.and(fs.syncfs().await));
    (world, a, b)
}

fn check_bundled(world: &mut World, client: ClientId, files: impl Iterator<Item = usize>) {
    for file in files {
        assert!(
            must(world, client, async move |fs| fs.cat(&format!("d/{file}")).await) == line(file).repeat(51)
        );
    }
}

#[test]
fn many_small_packs_make_one_object_which_goes_with_its_last_file_though_the_shard_is_idle() {
    let (mut world, a, b) = bundle_files(12);
    world.run_for(secs(1000));
    assert_eq!((world.packs(), world.shard(ShardId(0)).leftovers().resident_packs), (1, 0));
    check_bundled(&mut world, b, 0..12);
    for (files, packs) in [(0..11, 1), (11..12, 0)] {
        restart_servers(&mut world);
        check_bundled(&mut world, a, files.start..12);
        for file in files {
            must(&mut world, a, async move |fs| fs.unlink(&format!("d/{file}")).await.and(fs.syncfs().await));
        }
        for _ in 0..6 {
            world.run_for(secs(10));
            world.sweep_all();
        }
        assert_eq!(world.packs(), packs);
    }
    world.audit();
}

#[test]
fn a_bundle_that_the_store_has_not_confirmed_takes_no_files_bytes_and_is_collected() {
    let (mut world, _, b) = bundle_files(6);
    world.run_for(secs(930));
    world.set_store_stalled(true);
    world.run_for(secs(20));
    assert_eq!(world.shard(ShardId(0)).leftovers().resident_packs, 6);
    world.heal();
    world.run_for(secs(100));
    assert!(times_reached("failed to shelve a bundle") > 0);
    check_bundled(&mut world, b, 0..6);
    world.audit();
    assert_eq!(world.packs(), 1);
}

/// An override may have taken the shard back to when it had the pack, and more of it than the store has.
#[test]
fn a_client_asks_a_new_leader_again_whether_a_pack_is_shelved() {
    let (mut world, _, b) = cluster_with(small_writes(), |_| ());
    world.run_for(secs(30));
    let questions = |world: &mut World| {
        probe::take_reached();
        check_lines(world, b, 0);
        times_reached("planned a read that lacks resident bytes")
    };
    assert_eq!([questions(&mut world), questions(&mut world)], [1, 0]);
    world.rotate_leader(ShardId(0));
    world.run_for(secs(5));
    assert_eq!(questions(&mut world), 1);
}

#[test]
fn a_follower_is_not_starved_by_a_busy_writer() {
    let (mut world, a, b) = cluster_with(small_writes(), |_| ());
    let writer = world.spawn(a, async |fs| append_lines(&fs, 300, Duration::ZERO).await);
    let mut reads = 0;
    while !writer.is_done() {
        must(&mut world, b, async |fs| fs.cat("d/old").await);
        reads += 1;
    }
    assert!(reads > 50, "{reads}");
    world.audit();
}

#[test]
fn the_second_job_uploads_small_files_so_that_the_third_finds_them() {
    let (mut world, a, b) = cluster_with(small_writes(), |_| ());
    for (job, client) in [a, b, a].into_iter().enumerate() {
        assert_eq!(world.counters(client).found_bytes, 0);
        must(&mut world, client, async move |fs| {
            fs.put(&format!("d/{job}"), vec![7; 5000]).await.and(fs.syncfs().await)
        });
        world.run_for(millis(200));
    }
    assert_eq!(world.counters(a).found_bytes, 5000);
    world.audit();
}

#[test]
fn a_batch_that_finds_its_pack_closed_or_shelved_is_uploaded() {
    for pause in [16, 30] {
        let (mut world, a, b) = cluster_with(small_writes(), |config| config.batch_records = 1);
        let log = must(&mut world, a, async |fs| open_old(&fs).await);
        world.isolate(a);
        must(&mut world, a, async move |fs| fs.append(log, line(0)).await.and(fs.append(log, line(1)).await));
        world.run_for(secs(pause));
        readmit(&mut world, a);
        assert_eq!(syncfs(&mut world, a), Ok(()));
        assert!(times_reached("bounced a batch") > 0);
        [a, b].into_iter().for_each(|client| check_lines(&mut world, client, 2));
        world.audit();
    }
}

/// A log grows for 40 s, through the closing and shelving of several packs.
fn lose_a_server_while_logging(seed: u64) {
    let settings = Settings { shelve_after: Duration::ZERO, upload: millis(100), ..small_writes() };
    let (mut world, a, b) = cluster_with(settings.checkpointing_constantly(), |_| ());
    let writer = world.spawn(a, async |fs| append_lines(&fs, 200, millis(200)).await);
    world.run_for(millis(14_900 + 10 * seed));
    let server = world.leader(ShardId(0)).unwrap();
    world.set_store_stalled(seed.is_multiple_of(4));
    if seed.is_multiple_of(2) {
        world.crash(server)
    } else {
        world.pause(server)
    }
    world.run_for(secs(8));
    world.heal();
    assert_eq!(world.join(writer), Ok(()));
    check_lines(&mut world, b, 200);
    world.audit();
}

#[test]
fn a_leader_may_die_or_pause_at_any_step_of_shelving() {
    (0..40).for_each(lose_a_server_while_logging);
}

#[test]
fn shelving_a_pack_that_can_still_grow_is_caught() {
    probe::plant(Some(Bug::ShelveOpenPack));
    let story = catch_unwind(|| {
        let settings = Settings { shelve_after: Duration::ZERO, ..small_writes() };
        let (mut world, a, b) = cluster_with(settings, |_| ());
        must(&mut world, a, async |fs| append_lines(&fs, 100, Duration::ZERO).await);
        check_lines(&mut world, b, 100);
    });
    assert!(story.unwrap_err().downcast::<String>().unwrap().starts_with("Saved:"));
}

/// The batch with `d/small` is about to bounce, and the next one waits for the store. The holder hears the recall for `call`
/// and then the bounce, with no turn for its timers in between.
fn recall_just_before_a_bounce(call: fn(Place) -> Call) {
    // Only a distant client takes a batch for ready that may bounce.
    // With the longest lag, no timer has it answer before the bounce has come.
    for (distance, lag) in [(0, 50), (300, 650), (300, 900)] {
        recall_before_a_bounce_at(millis(distance), millis(lag), call);
    }
}

fn recall_before_a_bounce_at(distance: Duration, timer_lag: Duration, call: fn(Place) -> Call) {
    let (mut world, a, b) = cluster_with(Settings { max_resident_bytes: 12, ..small_writes() }, |_| ());
    // A slow upload leaves it with a right on all names.
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| fs.put("d/first", line(0)).await);
    let dir = must(&mut world, b, async |fs| fs.stat("d/old").await.and(fs.stat("d").await)).ino;
    world.set_store_stalled(false);
    must(&mut world, a, async |fs| fs.save().await);

    world.isolate(a);
    world.set_store_stalled(true);
    for (name, bytes) in [("small", "small".into()), ("sole", line(1))] {
        must(&mut world, a, async move |fs| fs.append(fs.create(place(dir, name), true).await?, bytes).await);
        world.spawn(a, async |fs| fs.save().await);
        world.run_for(millis(200));
    }
    world.run_for(secs(16));
    world.drop_replies(a, Some(|reply| matches!(reply, Reply::Bounced { .. })));
    readmit(&mut world, a);
    world.run_for(secs(3));

    world.isolate(a);
    world.reset_connections(a);
    world.drop_replies(a, None);
    let rival = world.spawn(b, async move |fs| fs.call(call(place(dir, "small"))).await);
    world.run_for(millis(100));
    world.set_timer_lag(a, timer_lag);
    world.set_distance(a, distance);
    world.reconnect(a);
    assert!(!world.run_until(secs(1) + 4 * distance, |_| rival.is_done()));
    world.heal();
    world.join(rival).unwrap();
    assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));
    world.audit();
}

#[test]
pub(super) fn a_flush_is_not_acknowledged_ahead_of_a_batch_that_bounces() {
    recall_just_before_a_bounce(|place| Call::Lookup { place });
}

#[test]
fn a_name_is_not_given_up_ahead_of_a_batch_that_bounces() {
    recall_just_before_a_bounce(|place| Call::Unlink { place });
}

/// Each reader gets more of the body than it asked for, and then finds that it lacks the new header.
#[test]
fn readers_that_both_lack_resident_bytes_do_not_wake_each_other() {
    let (mut world, a, _) = cluster_with(small_writes(), |_| ());
    let file = must(&mut world, a, async |fs| {
        let file = open_old(&fs).await?;
        for part in 0..10 {
            fs.append(file, vec![part; 30_000]).await.and(fs.fsync(file).await)?;
        }
        // These keep the headers out of what comes with the body.
        for part in 10..13 {
            fs.put(&format!("d/{part}"), vec![part; 30_000]).await.and(fs.syncfs().await)?;
        }
        Ok(file)
    });
    for (round, moment) in (0..).zip(every_moment()) {
        let writer = world.spawn(a, async move |fs| {
            write_at(&fs, file, 0, vec![round; 100]).await.and(fs.fsync(file).await)
        });
        world.run_for(moment);
        let before = world.counters(a).retries;
        let readers = [(); 3].map(|()| world.spawn(a, async move |fs| fs.read(file).await));
        assert_eq!(world.join(writer), Ok(()));
        readers.into_iter().for_each(|reader| assert_eq!(world.join(reader).unwrap().len(), 300_003));
        assert!(world.counters(a).retries - before < 50);
    }
    world.audit();
}

#[test]
fn a_read_of_more_pieces_than_one_query_holds_is_not_planned_again_for_each() {
    let (mut world, a, b) = cluster_with(small_writes(), |_| ());
    let pieces = 2 * deputy_proto::MAX_RESIDENT_READ.1 as u64 + 10;
    must(&mut world, a, async move |fs| {
        let file = open_old(&fs).await?;
        for piece in 0..pieces {
            write_at(&fs, file, 2 * piece, vec![1]).await?;
        }
        fs.fsync(file).await.and(fs.close(file).await)
    });
    probe::take_reached();
    let read = must(&mut world, b, async |fs| fs.cat("d/old").await);
    assert_eq!(
        (read.len() as u64, times_reached("planned a read that lacks resident bytes")),
        (2 * pieces - 1, 1)
    );
}

#[test]
fn a_small_sync_of_bytes_that_the_index_wants_needs_no_store() {
    let (mut world, a, b) = cluster_with(small_writes(), |_| ());
    world.set_store_stalled(true);
    for job in 0..20 {
        let sync = world.spawn(a, async move |fs| {
            fs.put(&format!("d/{job}"), vec![job / 2; 5000]).await.and(fs.syncfs().await)
        });
        assert!(world.run_until(millis(100), |_| sync.is_done()), "job {job} waits for the store");
    }
    assert_eq!(ls(&mut world, b, "d").len(), 21);
    world.heal();
    world.audit();
}

/// It still takes itself for near, so its acknowledgement waits a whole round trip for the batch to be saved.
#[test]
fn a_holder_of_a_small_write_that_is_suddenly_far_away_keeps_it() {
    for (beat, far) in (0..10).flat_map(|step| [1000, 1450].map(|it| (millis(97) * step, millis(it)))) {
        for notice in [0, 400, 900].map(millis) {
            let (mut world, a, b) = cluster_with(small_writes(), |_| ());
            let file = must(&mut world, a, async |fs| open_old(&fs).await);
            let ino = must(&mut world, b, async |fs| fs.stat("d/old").await).ino;
            must(&mut world, a, async move |fs| fs.append(file, "saved").await.and(fs.syncfs().await));
            world.run_for(secs(3) + beat);
            world.set_distance(a, far);
            world.run_for(notice);
            must(&mut world, a, async move |fs| fs.append(file, "small").await);
            let began = world.now();
            must(&mut world, b, async move |fs| fs.call(Call::GetAttr { ino }).await);
            assert!(world.now() - began < secs(4), "{beat:?} {far:?} {notice:?}");
            assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));
            world.audit();
        }
    }
}

/// Each commit takes long, and the acknowledgement needs two.
#[test]
fn a_holder_of_a_small_write_is_not_blamed_for_slow_commits_or_a_short_pause() {
    for (moment, (lag, pause)) in
        (0..12).flat_map(|step| [(0, 1900), (225, 0), (225, 1900)].map(|it| (step, it)))
    {
        let (mut world, a, b) = cluster_with(small_writes(), |_| ());
        let file = must(&mut world, a, async |fs| open_old(&fs).await);
        let ino = must(&mut world, b, async |fs| fs.stat("d/old").await).ino;
        must(&mut world, a, async move |fs| fs.append(file, "saved").await.and(fs.syncfs().await));
        world.set_distance(a, millis(200));
        world.run_for(secs(3) + millis(83) * moment);
        let leader = world.leader(ShardId(0));
        for server in world.servers().into_iter().filter(|&it| Some(it) != leader) {
            world.set_lag(server, millis(lag));
        }
        must(&mut world, a, async move |fs| fs.append(file, "small").await);
        let stat = world.spawn(b, async move |fs| fs.call(Call::GetAttr { ino }).await);
        world.run_for(millis(30) * moment);
        world.pause(a);
        world.run_for(millis(pause));
        world.resume(a);
        world.join(stat).unwrap();
        world.heal();
        assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0), "{lag} {pause} {moment}");
    }
}

#[test]
fn a_saved_file_can_be_read_after_a_bounce_while_the_store_is_away() {
    assert!(is_read_in_time_after_a_bounce(Duration::ZERO));
}

#[test]
#[should_panic(expected = "known issue: a far mount's bounce holds up readers of saved files")]
fn a_saved_file_can_be_read_after_a_far_mounts_bounce_while_the_store_is_away() {
    let is_in_time = is_read_in_time_after_a_bounce(millis(300));
    assert!(is_in_time, "known issue: a far mount's bounce holds up readers of saved files");
}

/// The recall comes when a batch has been sent that has nothing to do with it, and that then bounces.
fn is_read_in_time_after_a_bounce(distance: Duration) -> bool {
    let (mut world, a, b) = cluster_with(small_writes(), |_| ());
    let ino = must(&mut world, b, async |fs| fs.stat("d/old").await).ino;
    must(&mut world, a, async |fs| {
        fs.chmod("d/old", 0o666).await.and(fs.put("d/log", "old").await).and(fs.syncfs().await)
    });
    world.isolate(a);
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| fs.put("d/small", "small").await);
    world.spawn(a, async |fs| fs.syncfs().await);
    world.run_for(secs(16));
    world.drop_replies(a, Some(|reply| matches!(reply, Reply::Bounced { .. })));
    world.set_distance(a, distance);
    readmit(&mut world, a);
    world.run_for(secs(3));
    let stat = world.spawn(b, async move |fs| fs.call(Call::GetAttr { ino }).await);
    world.run_for(millis(10) + distance);
    world.drop_replies(a, None);
    world.reset_connections(a);
    let is_in_time = world.run_until(secs(5), |_| stat.is_done());
    world.heal();
    world.join(stat).unwrap();
    assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));
    world.audit();
    is_in_time
}

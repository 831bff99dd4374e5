//! A client looks for its bytes in the cluster. That may cost a little time or an upload, and nothing else.

use deputy_client::{Position, SetAttr};
use deputy_proto::{INDEX_SHARD, OpenMode, Reply};
use deputy_sim::{millis, place};

use super::*;

const BYTES: usize = 5000;

fn source() -> Vec<u8> {
    vec![7; BYTES]
}

/// The source is in a shared pack.
fn known_source(settings: Settings) -> (World, ClientId, ClientId) {
    let (mut world, a, b) = cluster_with(settings, |_| ());
    for path in ["d/first", "d/second"] {
        must(&mut world, a, async move |fs| fs.put(path, source()).await.and(fs.syncfs().await));
    }
    world.run_for(secs(1));
    (world, a, b)
}

fn time_of(world: &mut World, work: impl FnOnce(&mut World)) -> Duration {
    let start = world.now();
    work(world);
    world.now() - start
}

fn is_found(reply: &Reply) -> bool {
    matches!(reply, Reply::Found { .. })
}

#[test]
fn known_bytes_need_no_store_and_writing_them_waits_for_nothing() {
    let (mut world, a, b) = known_source(Settings::default());
    let before = world.counters(a);
    world.set_cut_from_store(a, true);
    must(&mut world, a, async |fs| fs.put("d/third", source()).await);
    assert_eq!(world.counters(a).blocking_round_trips, before.blocking_round_trips);
    assert_eq!(syncfs(&mut world, a), Ok(()));
    assert_eq!(world.counters(a).found_bytes - before.found_bytes, BYTES as u64);
    world.heal();
    for client in [a, b] {
        assert!(must(&mut world, client, async |fs| fs.cat("d/third").await) == source());
    }
    world.audit();
}

#[test]
fn a_silent_index_costs_a_sync_a_second_and_a_reader_a_quarter() {
    let (mut world, a, b) = known_source(Settings::default());
    world.drop_replies(a, Some(is_found));
    must(&mut world, a, async |fs| fs.put("d/synced", source()).await);
    assert!(time_of(&mut world, |world| syncfs(world, a).unwrap()) < millis(1050));
    must(&mut world, a, async |fs| fs.put("d/read", source()).await);
    let read = |world: &mut World| assert!(must(world, b, async |fs| fs.cat("d/read").await) == source());
    assert!(time_of(&mut world, read) < millis(300));
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

/// Too much for a resident pack.
fn large_source() -> Vec<u8> {
    vec![8; 100_000]
}

/// The first client has written known bytes, many of them, and has not synced.
fn large_known_write() -> (World, ClientId, ClientId) {
    large_known_write_in(Settings::default())
}

fn large_known_write_in(settings: Settings) -> (World, ClientId, ClientId) {
    let (mut world, a, b) = cluster_with(settings, |_| ());
    for path in ["d/first", "d/second"] {
        must(&mut world, a, async move |fs| fs.put(path, large_source()).await.and(fs.syncfs().await));
    }
    world.run_for(secs(10));
    must(&mut world, a, async |fs| fs.put("d/third", large_source()).await);
    (world, a, b)
}

#[test]
fn a_writer_goes_on_while_two_batches_that_are_mostly_found_wait_for_anothers_upload() {
    let (mut world, a, b) = cluster_with(Settings::default(), |config| config.batch_bytes = 110_000);
    for path in ["d/first", "d/second"] {
        must(&mut world, a, async move |fs| fs.put(path, large_source()).await.and(fs.syncfs().await));
    }
    must(&mut world, b, async |fs| fs.mkdir("b").await.and(fs.syncfs().await));
    world.run_for(secs(10));
    world.set_cut_from_store(b, true);
    world.spawn(b, async |fs| {
        for number in 0..3 {
            fs.put(&format!("b/{number}"), vec![number; 20_000]).await?;
        }
        fs.syncfs().await
    });
    for number in 0..3 {
        world.run_for(millis(100));
        let writer = world.spawn(a, async move |fs| {
            fs.put(&format!("d/known{number}"), large_source()).await.unwrap();
            fs.put(&format!("d/coming{number}"), vec![number; 20_000]).await.unwrap();
        });
        assert!(world.run_until(millis(50), |_| writer.is_done()), "batch {number}");
    }
    world.heal();
    assert_eq!(syncfs(&mut world, a), Ok(()));
    world.audit();
}

#[test]
fn a_large_batch_is_not_stored_again_because_the_store_or_the_index_is_slow_for_a_moment() {
    for is_paused in [false, true] {
        let (mut world, a, _) = large_known_write();
        let (before, index) = (world.counters(a).found_bytes, world.leader(INDEX_SHARD).unwrap());
        if is_paused {
            world.servers().into_iter().for_each(|server| world.pause(server));
        } else {
            world.script_store([secs(3)]);
        }
        let sync = world.spawn(a, async |fs| fs.syncfs().await);
        world.run_for(millis(1200));
        world.heal();
        assert_eq!((world.join(sync), world.leader(INDEX_SHARD)), (Ok(()), Some(index)));
        assert_eq!(world.counters(a).found_bytes - before, large_source().len() as u64, "{is_paused}");
        world.audit();
    }
}

/// At each moment from well before the question to after its answer. Then once more, as when a stalled disk is back.
#[test]
fn a_large_batch_is_not_stored_again_because_the_index_gets_a_new_leader() {
    for (is_crash, is_sync_first) in [(false, false), (false, true), (true, false), (true, true)] {
        for gap in [0, 1, 2, 3, 5, 8, 12, 20, 30, 50, 100, 200, 400, 800, 1200].map(millis) {
            let (mut world, a, _) = large_known_write();
            let (before, index) = (world.counters(a).found_bytes, world.leader(INDEX_SHARD).unwrap());
            let depose = |world: &mut World| match is_crash {
                true => world.crash(index),
                false => world.rotate_leader(INDEX_SHARD),
            };
            if !is_sync_first {
                depose(&mut world);
                world.run_for(gap);
            }
            let sync = world.spawn(a, async |fs| fs.syncfs().await);
            if is_sync_first {
                world.run_for(gap);
                depose(&mut world);
            }
            assert_eq!(world.join(sync), Ok(()));
            world
                .await_that("another leads", |world| world.leader(INDEX_SHARD).is_some_and(|it| it != index));
            must(&mut world, a, async |fs| fs.put("d/fourth", large_source()).await.and(fs.syncfs().await));
            let found = world.counters(a).found_bytes - before;
            assert_eq!(found, 2 * large_source().len() as u64, "{is_crash} {is_sync_first} {gap:?}");
            assert_eq!(world.shared_packs().len(), 1);
            world.heal();
            world.audit();
        }
    }
}

#[test]
fn a_large_batch_waits_for_no_answer_that_is_lost_and_keeps_no_reader_waiting() {
    let (mut world, a, _) = large_known_write();
    world.drop_replies(a, Some(is_found));
    let sync = world.spawn(a, async |fs| fs.syncfs().await);
    world.run_for(millis(100));
    let before = world.counters(a);
    assert!(before.unsaved_bytes > 0);
    world.drop_replies(a, None);
    world.reset_connections(a);
    assert!(time_of(&mut world, |world| world.join(sync).unwrap()) < secs(1));
    assert_eq!(world.counters(a).found_bytes - before.found_bytes, large_source().len() as u64);

    let (mut world, a, b) = large_known_write();
    world.drop_replies(a, Some(is_found));
    let sync = world.spawn(a, async |fs| fs.syncfs().await);
    world.run_for(secs(3));
    let read =
        |world: &mut World| assert!(must(world, b, async |fs| fs.cat("d/third").await) == large_source());
    assert!(time_of(&mut world, read) < millis(300));
    assert_eq!((world.join(sync), evictions(&mut world)), (Ok(()), 0));

    let (mut world, a, _) = large_known_write();
    world.drop_replies(a, Some(is_found));
    assert!(time_of(&mut world, |world| syncfs(world, a).unwrap()) < millis(10_050));
    world.audit();
}

/// Nobody recalls anything, so only the listing itself can end the search.
#[test]
fn a_large_batch_keeps_no_listing_of_its_own_mount_waiting_for_the_index() {
    let (mut world, a, b) = large_known_write();
    for (writer, path) in [(a, "d/a1"), (b, "d/b1"), (a, "d/a2"), (b, "d/b2")] {
        must(&mut world, writer, async move |fs| fs.touch(path).await.and(fs.save().await));
    }
    world.drop_replies(a, Some(is_found));
    must(&mut world, a, async |fs| fs.put("d/a3", large_source()).await);
    let waited = time_of(&mut world, |world| assert_eq!(ls(world, a, "d").len(), 9));
    assert!(waited < millis(300), "{waited:?}");
    world.audit();
}

#[test]
fn a_client_that_is_cut_off_from_the_index_saves_on_other_shards() {
    let (mut world, a, b) = known_source(sharded(2));
    let dir = remote_dir(&mut world, (a, b));
    let dir = must(&mut world, a, async move |fs| fs.syncfs().await.and(fs.stat(&dir).await)).ino;
    let index = world.leader(INDEX_SHARD).unwrap();
    assert_ne!(Some(index), world.leader(ShardId(1)));
    world.cut(a, index);
    let save = async move |fs: Fs| {
        let file = fs.create(place(dir, "new"), true).await?;
        fs.append(file, source()).await.and(fs.fsync(file).await).and(fs.close(file).await)
    };
    assert!(time_of(&mut world, |world| must(world, a, save)) < millis(1050));
    world.heal();
    world.audit();
}

#[test]
fn a_sync_or_a_reader_ends_the_wait_for_an_upload_that_never_comes() {
    for is_sync in [true, false] {
        let (mut world, a, b) = cluster();
        let stuck = world.add_client();
        must(&mut world, stuck, async |fs| fs.mkdir("e").await.and(fs.syncfs().await));
        must(&mut world, a, async |fs| fs.touch("d/mine").await.and(fs.syncfs().await));
        world.set_cut_from_store(stuck, true);
        must(&mut world, stuck, async |fs| fs.put("e/source", source()).await);
        world.run_for(millis(100));
        must(&mut world, a, async |fs| fs.put("d/source", source()).await);
        world.run_for(millis(3500));
        assert!(world.counters(a).unsaved_bytes > 0, "it is waiting for the other's upload");
        let end_wait = |world: &mut World| match is_sync {
            true => syncfs(world, a).unwrap(),
            false => assert!(must(world, b, async |fs| fs.cat("d/source").await) == source()),
        };
        assert!(time_of(&mut world, end_wait) < millis(50));
        world.heal();
        world.audit();
    }
}

#[test]
fn a_file_that_is_removed_within_seconds_is_never_sent_and_others_go_unasked() {
    let (mut world, a, _) = cluster();
    let before = world.stored_bytes();
    must(&mut world, a, async |fs| {
        fs.put("d/temporary", source()).await?;
        fs.sleep(millis(2500)).await;
        fs.put("d/kept", "kept").await.and(fs.unlink("d/temporary").await)
    });
    world.run_for(millis(550));
    assert_eq!((world.counters(a).unsaved_records, world.stored_bytes() - before), (0, 4));
    world.audit();
}

#[test]
fn one_temporary_file_after_another_makes_no_object_and_is_saved_all_the_same() {
    let (mut world, a, _) = cluster();
    let before = world.counters(a);
    must(&mut world, a, async |fs| {
        for _ in 0..50 {
            fs.put("d/temporary", source()).await?;
            fs.sleep(secs(2)).await;
            fs.unlink("d/temporary").await?;
            fs.sleep(millis(300)).await;
        }
        Ok(())
    });
    let after = world.counters(a);
    assert_eq!(after.hashed_bytes, before.hashed_bytes);
    assert!(after.changes - after.saved_changes <= 4);
    world.audit();
}

/// Its pages would seem out of date if the client still took the file to be in the batch's own pack.
#[test]
fn a_mapped_file_whose_bytes_were_found_is_not_stale_when_its_right_comes_back() {
    let (mut world, a, b) = known_source(Settings::default());
    let found_before = world.counters(a).found_bytes;
    let ino = must(&mut world, a, async |fs| fs.touch("d/mapped").await);
    assert_eq!(syncfs(&mut world, a), Ok(()));
    let mapped = must(&mut world, a, async move |fs| {
        let (handle, _) = fs.open_in(OpenMode::MAP_WRITE, ino).await?;
        fs.call(Call::Write { handle, position: Position::At(0), data: source().into() })
            .await
            .and(Ok(handle))
    });
    // By number, since a lookup would have the batch saved before the right goes.
    let set = SetAttr { perm: Some(0o600), ..SetAttr::default() };
    must(&mut world, b, async move |fs| fs.call(Call::SetAttr { ino, handle: None, set }).await);
    assert_eq!(syncfs(&mut world, a), Ok(()));
    assert_eq!(world.counters(a).found_bytes - found_before, BYTES as u64);
    must(&mut world, a, async move |fs| {
        fs.call(Call::Write { handle: mapped, position: Position::Mapped(0), data: "store".into() }).await?;
        fs.close(mapped).await
    });
    world.audit();
}

const INDEX_FAULTS: usize = 6;

/// Runs until `is_done`, while `client` can get no answer from the index, or a new one leads again and again.
fn trouble_the_index(world: &mut World, client: ClientId, fault: usize, is_done: impl Fn() -> bool) {
    for round in 0..100 {
        match (fault, round, world.leader(INDEX_SHARD)) {
            (0, 0, Some(index)) => world.cut(client, index),
            (1, 0, Some(index)) => world.pause(index),
            (2, 0, Some(index)) => world.crash(index),
            (3 | 4, _, Some(_)) => world.rotate_leader(INDEX_SHARD),
            (5, 1.., _) => world.reset_connections(client),
            _ => {}
        }
        if round == 0 && fault >= 4 {
            world.drop_replies(client, Some(is_found));
        }
        if world.run_until(millis(1300), |_| is_done()) {
            return;
        }
    }
}

#[test]
fn a_large_batch_on_another_shard_keeps_nobody_waiting_for_the_index() {
    for (fault, wish, notice) in (0..INDEX_FAULTS)
        .flat_map(|fault| (0..7).flat_map(move |wish| [0, 3200].map(|it| (fault, wish, millis(it)))))
    {
        let (mut world, a, b) = large_known_write_in(sharded(2));
        let dir = remote_dir(&mut world, (a, b));
        let dir = must(&mut world, a, async move |fs| fs.syncfs().await.and(fs.stat(&dir).await)).ino;
        assert_eq!(syncfs(&mut world, b), Ok(()));
        let file = must(&mut world, a, async move |fs| {
            let file = fs.create(place(dir, "new"), true).await?;
            fs.call(flock(file, Mode::Write, true)).await.and(fs.syncfs().await).and(Ok(file))
        });
        let ino = must(&mut world, b, async move |fs| fs.lookup(place(dir, "new")).await).ino;
        let other = must(&mut world, b, async move |fs| fs.open(ino).await);
        must(&mut world, a, async move |fs| fs.append(file, "x").await.and(fs.syncfs().await));
        let writer = world.spawn(a, async move |fs| {
            fs.append(file, large_source()).await?;
            if wish == 6 { fs.fsync(file).await.and(fs.close(file).await) } else { fs.close(file).await }
        });
        let waiter = world.spawn(b, async move |fs| {
            fs.sleep(millis(5) + notice).await;
            match wish {
                0 => fs.call(Call::GetAttr { ino }).await.map(drop),
                1 => fs.read(other).await.map(drop),
                2 => fs.list(dir).await.map(drop),
                3 => fs.call(Call::Unlink { place: place(dir, "new") }).await.map(drop),
                4 => fs.append(other, "more").await,
                _ => fs.call(flock(other, Mode::Write, true)).await.map(drop),
            }
        });
        let began = world.now();
        trouble_the_index(&mut world, a, fault, || waiter.is_done());
        let waited = (world.now() - began).saturating_sub(notice);
        trouble_the_index(&mut world, a, if fault < 3 { INDEX_FAULTS } else { fault }, || writer.is_done());
        let all = world.now() - began;
        assert!(waited < millis(500) && all < secs(10), "{fault} {wish} {notice:?} {waited:?} {all:?}");
        world.heal();
        assert_eq!((world.join(waiter), world.join(writer)), (Ok(()), Ok(())));
        assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0), "{fault} {wish} {notice:?}");
    }
}

#[test]
fn a_large_batch_asks_again_for_ten_seconds_in_all() {
    for fault in [4, 5] {
        let (mut world, a, _) = large_known_write();
        let sync = world.spawn(a, async |fs| fs.syncfs().await);
        let waited = time_of(&mut world, |world| trouble_the_index(world, a, fault, || sync.is_done()));
        assert!(waited < millis(10_500), "{fault} {waited:?}");
    }
}

/// Some chunks are shared, some are coming and some are new, so that each question is shorter than the last.
#[test]
fn answers_to_a_repeated_question_point_no_file_at_other_bytes() {
    let text = |file: usize| vec![b'a' + file as u8; 20_000];
    for (seed, is_stalled) in (0..40).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut rng, (mut world, a, b)) = (fastrand::Rng::with_seed(seed), cluster());
        let mut write = |world: &mut World, client, dir: &'static str, mut files: Vec<usize>| {
            rng.shuffle(&mut files);
            must(world, client, async move |fs| {
                fs.mkdir(dir).await?;
                for file in files {
                    fs.put(&format!("{dir}/{file}"), text(file)).await?;
                }
                Ok(())
            })
        };
        for dir in ["first", "second"] {
            write(&mut world, a, dir, vec![0, 1, 2]);
            assert_eq!(syncfs(&mut world, a), Ok(()));
        }
        must(&mut world, b, async |fs| fs.mkdir("b").await.and(fs.syncfs().await));
        world.set_cut_from_store(b, is_stalled);
        write(&mut world, b, "b/third", vec![3, 4, 5]);
        write(&mut world, a, "d/fourth", (0..9).collect());
        world.script_store([millis(rng.u64(..1500))]);
        world.set_distance(a, millis(rng.u64(..200)));
        world.run_for(millis(rng.u64(2700..3100)));
        for _ in 0..6 {
            match rng.u8(..4) {
                0 if world.leader(INDEX_SHARD).is_some() => world.rotate_leader(INDEX_SHARD),
                1 => world.set_lag(deputy_proto::ServerId(rng.u32(..3)), millis(rng.u64(..400))),
                _ => world.reset_connections(a),
            }
            world.run_for(millis(rng.u64(..400)));
        }
        world.heal();
        assert_eq!(syncfs(&mut world, a), Ok(()));
        for file in 0..9 {
            assert!(
                must(&mut world, b, async move |fs| fs.cat(&format!("d/fourth/{file}")).await) == text(file)
            );
        }
    }
    let reached = deputy_proto::probe::take_reached();
    assert!(
        ["asked a new index again", "waited for somebody else's upload"]
            .iter()
            .all(|it| reached.contains_key(it)),
        "{reached:?}"
    );
}

/// The client claims three files of so many `bytes`, and is slow to upload them.
fn claim_three_files(world: &mut World, client: ClientId, bytes: usize) {
    must(world, client, async |fs| fs.mkdir("claimed").await.and(fs.syncfs().await));
    world.run_for(secs(10));
    world.set_cut_from_store(client, true);
    world.spawn(client, async move |fs| {
        for number in 0..3 {
            fs.put(&format!("claimed/{number}"), vec![number; bytes]).await?;
        }
        fs.syncfs().await
    });
}

#[test]
fn a_writer_goes_on_while_two_whole_batches_wait_for_anothers_upload() {
    let (mut world, a, _) = cluster_with(Settings::default(), |config| config.batch_bytes = 100_000);
    let uploader = world.add_client();
    claim_three_files(&mut world, uploader, 100_000);
    for number in 0..3 {
        world.run_for(millis(400));
        let writer = world
            .spawn(a, async move |fs| fs.put(&format!("d/{number}"), vec![number; 100_000]).await.unwrap());
        assert!(world.run_until(millis(50), |_| writer.is_done()), "batch {number}");
    }
    world.heal();
    assert_eq!(syncfs(&mut world, a), Ok(()));
    world.audit();
}

#[test]
fn a_batch_before_a_move_across_shards_asks_the_index_rarely_while_nobody_waits() {
    let (mut world, a, b) = cluster_with(sharded(2), |_| ());
    let remote = remote_dir(&mut world, (a, b));
    claim_three_files(&mut world, b, 100_000);
    world.run_for(millis(100));
    must(&mut world, a, async move |fs| {
        fs.put("d/coming", vec![0; 100_000]).await?;
        fs.rename(&format!("{remote}/f"), "d/moved").await
    });
    world.run_for(millis(300));
    assert_eq!(world.counters(a).hashed_bytes / 100_000, 1);
    let before = world.requests_from(a);
    world.run_for(millis(800));
    let requests = world.requests_from(a) - before;
    assert!(requests <= 4, "{requests} requests, with the renewals of two leases");
    world.heal();
    assert_eq!(syncfs(&mut world, a), Ok(()));
    world.audit();
}

//! Bytes are stored once, whoever lies, pauses or dies at whatever step. Collectors pause at random in every run.

use std::panic::catch_unwind;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{INDEX_SHARD, SHARING_WINDOW};
use deputy_sim::millis;

use super::*;

const FILE_BYTES: usize = 5000;

fn contents(number: u8) -> Vec<u8> {
    vec![number; FILE_BYTES]
}

/// Writes the same three files, whichever `dir` it is, and does not sync.
async fn unpack(fs: &Fs, dir: &str) -> FsResult<()> {
    for number in 0..3 {
        fs.put(&format!("{dir}/{number}"), contents(number)).await?;
    }
    Ok(())
}

async fn read_back(fs: &Fs, dir: &str) -> FsResult<()> {
    for number in 0..3 {
        assert!(fs.cat(&format!("{dir}/{number}")).await? == contents(number));
    }
    Ok(())
}

/// A job that removes what it has unpacked. It leaves time for that to be shared.
fn pass_through(world: &mut World, client: ClientId) {
    must(world, client, async |fs| {
        unpack(&fs, "d").await.and(fs.syncfs().await)?;
        fs.sleep(millis(100)).await;
        for number in 0..3 {
            fs.unlink(&format!("d/{number}")).await?;
        }
        fs.syncfs().await
    });
}

/// The files are in a shared pack that nobody uses. The second client has a directory on shard 1 to unpack them in.
fn about_to_retire(seed: u64, lies: u32) -> (World, ClientId, ClientId, String) {
    let mut world = World::new(seed, Settings { shared_pack_grace: secs(1), lies, ..sharded(2) });
    let [a, b] = [(); 2].map(|()| world.add_client_with(|config| config.write_linger = millis(1)));
    must(&mut world, a, async |fs| fs.mkdir("d").await.and(fs.put("d/old", vec![9; FILE_BYTES]).await));
    let dir = remote_dir(&mut world, (b, a));
    (0..2).for_each(|_| pass_through(&mut world, a));
    (world, a, b, dir)
}

fn finish(mut world: World, clients: [ClientId; 2], dir: String) {
    assert_eq!(syncfs(&mut world, clients[0]), Ok(()));
    world.run_for(secs(20));
    for client in clients {
        let dir = dir.clone();
        must(&mut world, client, async move |fs| read_back(&fs, &dir).await);
    }
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

/// Returns as the client begins to sync.
fn start_unpacking(world: &mut World, client: ClientId, dir: &str) {
    let dir = dir.to_owned();
    must(world, client, async move |fs| unpack(&fs, &dir).await);
    world.spawn(client, async |fs| fs.syncfs().await.unwrap());
}

fn times_reached(path: &str) -> u64 {
    probe::take_reached().get(path).copied().unwrap_or(0)
}

#[test]
fn the_third_job_stores_nothing_though_the_first_two_are_gone() {
    let (mut world, a, b, dir) = about_to_retire(0, 0);
    let (shared, before) = (world.shared_packs(), world.stored_bytes());
    start_unpacking(&mut world, b, &dir);
    assert_eq!(syncfs(&mut world, b), Ok(()));
    assert!(world.stored_bytes() <= before);
    world.run_for(secs(60));
    assert_eq!((shared.len(), world.shared_packs()), (1, shared));
    finish(world, [b, a], dir);
}

#[test]
fn a_new_leader_finds_what_the_last_one_shared() {
    let (mut world, a, b, dir) = about_to_retire(0, 0);
    start_unpacking(&mut world, b, &dir);
    assert_eq!(syncfs(&mut world, b), Ok(()));
    restart_servers(&mut world);
    world.run_for(secs(20));
    let before = world.stored_bytes();
    must(&mut world, a, async |fs| unpack(&fs, "d").await.and(fs.syncfs().await));
    assert_eq!(world.stored_bytes(), before);
    finish(world, [b, a], dir);
}

#[test]
fn the_second_job_has_the_tree_shared_though_the_index_has_a_new_leader_since_the_first() {
    let mut world = World::new(0, sharded(2));
    let [a, b] = [(); 2].map(|()| world.add_client());
    let dir = remote_dir(&mut world, (b, a));
    must(&mut world, a, async |fs| {
        fs.mkdir("d").await?;
        unpack(&fs, "d").await.and(fs.syncfs().await)
    });
    restart_servers(&mut world);
    world.run_for(secs(20));
    start_unpacking(&mut world, b, &dir);
    world.run_for(secs(20));
    assert_eq!(world.shared_packs().len(), 1);
    finish(world, [b, a], dir);
}

#[test]
fn damage_that_nobody_reads_is_found_and_the_next_job_mends_it() {
    let (mut world, a, b, dir) = about_to_retire(0, 0);
    let [pack] = world.shared_packs()[..] else { panic!("there should be one") };
    start_unpacking(&mut world, b, &dir);
    assert_eq!(syncfs(&mut world, b), Ok(()));
    world.damage(pack);
    world.run_for(secs(70));
    let found_bytes = world.counters(a).found_bytes;
    must(&mut world, a, async |fs| unpack(&fs, "d").await.and(fs.syncfs().await));
    assert_eq!(world.counters(a).found_bytes, found_bytes);
    finish(world, [b, a], dir);
    assert_eq!(times_reached("mended a shared pack"), 1);
}

#[test]
fn jobs_that_start_together_upload_once() {
    let mut world = World::new(0, sharded(2));
    let clients = [(); 8].map(|()| world.add_client());
    let dir = |client: ClientId| format!("job{}", client.0);
    for client in clients {
        must(&mut world, client, async move |fs| fs.mkdir(&dir(client)).await.and(fs.syncfs().await));
    }
    for client in clients {
        world.spawn(client, async move |fs| unpack(&fs, &dir(client)).await.unwrap());
    }
    world.run_for(secs(30));
    assert_eq!(world.packs(), 2, "the first job's, and its copy");
    world.audit();
}

#[test]
fn retirement_passes_a_client_that_is_paused_at_any_moment() {
    // Only a pause while the index's answer is on its way can end in a bounce, so those moments are tried more closely too.
    for (seed, moment) in (0..).zip(every_moment().chain(every_moment().map(|it| it / 10))) {
        let (mut world, a, b, dir) = about_to_retire(seed, 0);
        start_unpacking(&mut world, b, &dir);
        world.run_for(moment / 2);
        world.pause(b);
        world.run_for(secs(30));
        world.resume(b);
        finish(world, [b, a], dir);
    }
    assert!(times_reached("bounced a batch") > 0);
}

/// A batch is on its way to shard 1 for `span`.
fn delay_a_batch(seed: u64, span: Duration) {
    let (mut world, a, b, dir) = about_to_retire(seed, 0);
    start_unpacking(&mut world, b, &dir);
    world.await_that("the bytes were found", |world| world.counters(b).found_bytes > 0);
    world.isolate(b);
    world.run_for(span);
    world.reconnect(b);
    finish(world, [b, a], dir);
}

fn delay_batches_until_every_step() {
    let bounces = |&seed: &u64| {
        delay_a_batch(seed, secs(1) + millis(25 * seed));
        times_reached("bounced a batch") > 0
    };
    assert!(
        (1..120).contains(&(0..120).filter(bounces).count()),
        "some should be in time, and some too late"
    );
}

#[test]
fn a_batch_may_arrive_at_any_step_of_retirement() {
    delay_batches_until_every_step();
}

/// Seed 10005153. The recall has been answered by then, but the answer can't pass the batch.
#[test]
fn the_late_upload_of_a_batch_that_has_bounced_is_repeated_for_a_reader() {
    let (mut world, a, b, dir) = about_to_retire(0, 0);
    start_unpacking(&mut world, b, &dir);
    world.await_that("the bytes were found", |world| world.counters(b).found_bytes > 0);
    world.isolate(b);
    world.run_for(millis(3800));
    world.script_store([secs(6)]);
    let path = dir.clone();
    let reader = world.spawn(a, async move |fs| read_back(&fs, &path).await);
    world.run_for(millis(100));
    readmit(&mut world, b);
    assert!(world.run_until(secs(2), |_| reader.is_done()));
    assert!(times_reached("bounced a batch") > 0);
    finish(world, [b, a], dir);
}

/// Seed 1000006226 at bdf1f425. A recall waits for twelve batches, and their pack was retired while the holder was cut off.
#[test]
fn small_batches_that_point_into_a_retired_pack_cost_a_distant_holder_one_bounce() {
    let (mut world, a, _, dir) = about_to_retire(0, 0);
    let holder = world.add_client_with(|it| (it.write_linger, it.batch_records) = (millis(1), 1));
    let path = dir.clone();
    let files = must(&mut world, holder, async move |fs| {
        let mut files = Vec::new();
        for number in 0..12 {
            files.push(fs.create(fs.locate(&format!("{path}/{number}")).await?, true).await?);
        }
        fs.syncfs().await.and(Ok(files))
    });
    // All answers reach it before its first batch reaches the shard.
    world.set_distance(holder, millis(100));
    must(&mut world, holder, async move |fs| {
        for (number, file) in files.into_iter().enumerate().rev() {
            fs.append(file, contents(number as u8 % 3)).await?;
        }
        Ok(())
    });
    world.spawn(holder, async |fs| fs.syncfs().await);
    world.await_that("the bytes were found", |it| it.counters(holder).found_bytes == 12 * FILE_BYTES as u64);
    world.isolate(holder);
    for _ in 0..19 {
        world.sweep_all();
        world.run_for(millis(200));
    }
    world.set_distance(holder, millis(900));
    readmit(&mut world, holder);
    world.await_that("a batch bounced", |_| times_reached("uploaded a batch that had bounced") > 0);
    let path = dir.clone();
    must(&mut world, a, async move |fs| read_back(&fs, &path).await);
    assert_eq!((times_reached("uploaded a batch that had bounced"), evictions(&mut world)), (0, 0));
    finish(world, [holder, a], dir);
}

/// It answers the recall by narrowing its right, and that can't pass an earlier handback, which follows the batch.
#[test]
fn a_holder_whose_batch_has_bounced_is_not_evicted_while_the_store_is_away() {
    let (mut world, a, b, dir) = about_to_retire(0, 0);
    let (path, name) = (format!("{dir}/f"), dir.clone());
    let listed = must(&mut world, b, async move |fs| fs.stat(&name).await).ino;
    let (ino, pinned) = must(&mut world, b, async move |fs| {
        let ino = fs.stat(&path).await?.ino;
        Ok((ino, fs.open(ino).await?))
    });
    must(&mut world, a, async move |fs| {
        fs.close(fs.open_in(deputy_proto::OpenMode::WRITE, ino).await?.0).await
    });
    start_unpacking(&mut world, b, &dir);
    world.await_that("the bytes were found", |world| world.counters(b).found_bytes > 0);
    world.isolate(b);
    must(&mut world, b, async move |fs| fs.close(pinned).await);
    // The rounds that come at random may not retire the pack in this time.
    for _ in 0..19 {
        world.sweep_all();
        world.run_for(millis(200));
    }
    world.set_store_stalled(true);
    readmit(&mut world, b);
    world.run_for(secs(3));
    assert!(times_reached("bounced a batch") > 0);
    let reader = world.spawn(a, async move |fs| fs.list(listed).await.map(drop));
    world.run_for(secs(10));
    world.set_store_stalled(false);
    assert_eq!(world.join(reader), Ok(()));
    finish(world, [b, a], dir);
}

#[test]
fn any_server_may_die_at_any_step_of_sharing_and_retirement() {
    for seed in 0..120 {
        let (mut world, a, b, dir) = about_to_retire(seed, 0);
        let server = world.servers()[seed as usize % 3];
        world.run_for(millis(30 * seed));
        start_unpacking(&mut world, b, &dir);
        world.run_for(every_moment().nth(seed as usize % 60).unwrap());
        world.crash(server);
        world.run_for(secs(3));
        world.restart(server);
        finish(world, [b, a], dir);
    }
}

fn lie_before_every_question() {
    for seed in 0..10 {
        let (mut world, a, b, dir) = about_to_retire(seed, 100);
        let path = dir.clone();
        must(&mut world, b, async move |fs| unpack(&fs, &path).await);
        world.run_for(secs(3));
        finish(world, [b, a], dir);
    }
}

#[test]
fn a_lie_about_a_hash_costs_only_time() {
    lie_before_every_question();
    assert!(times_reached("sim: a client lied about a hash") > 0);
}

/// The store stalls at each moment of the second job, so that a copy lands unconfirmed, and a new leader lists it.
fn lose_the_receipt_of_a_copy() {
    for (seed, moment) in (0..3).flat_map(|seed| (0..40).map(move |step| (seed, millis(1) / 2 * step))) {
        let mut world = World::new(seed, Settings { shared_pack_grace: secs(180), ..sharded(1) });
        let [a, b, c] = [(); 3].map(|()| world.add_client());
        for (client, dir) in [(b, "second"), (c, "third"), (a, "first")] {
            must(&mut world, client, async move |fs| fs.mkdir(dir).await.and(fs.syncfs().await));
        }
        must(&mut world, a, async |fs| unpack(&fs, "first").await.and(fs.syncfs().await));
        start_unpacking(&mut world, b, "second");
        world.run_for(moment);
        world.set_store_stalled(true);
        world.run_for(millis(100));
        world.servers().into_iter().for_each(|server| world.crash(server));
        world.set_store_stalled(false);
        restart_servers(&mut world);
        world.run_for(secs(10));
        must(&mut world, c, async |fs| unpack(&fs, "third").await.and(fs.syncfs().await));
        finish(world, [c, b], "third".into());
    }
}

#[test]
fn no_file_rests_on_a_shared_pack_that_the_store_never_confirmed() {
    lose_the_receipt_of_a_copy();
    assert!(times_reached("passed over a shared pack that was never confirmed") > 0);
}

#[test]
fn each_planted_bug_is_caught() {
    let cases: [(Bug, fn(), &str); 6] = [
        (Bug::TrustOldRead, let_a_pack_rot_before_a_job, "Saved:"),
        (Bug::IgnoreRollCall, lose_or_replace_a_pack_before_a_job, "Saved:"),
        (Bug::ShareUnconfirmedPack, lose_the_receipt_of_a_copy, "Saved:"),
        (Bug::TrustOfferedHash, lie_before_every_question, "Fresh:"),
        (Bug::PointIntoRetiredPack, delay_batches_until_every_step, "Saved:"),
        (Bug::CollectBeforeAllRetire, delay_batches_until_every_step, "Saved:"),
    ];
    for (bug, scenario, promise) in cases {
        probe::plant(Some(bug));
        let Err(story) = catch_unwind(scenario) else { panic!("{bug:?} went unnoticed") };
        let story = story.downcast::<String>().unwrap();
        assert!(story.starts_with(promise), "{bug:?}: {story}");
    }
}

/// Nobody has read the pack since, and no scrub is due.
fn lose_or_replace_a_pack_before_a_job() {
    for is_lost in [true, false] {
        let (mut world, a, b, dir) = about_to_retire(0, 0);
        let [pack] = world.shared_packs()[..] else { panic!("there should be one") };
        world.damage(pack);
        if is_lost {
            world.lose(pack)
        } else {
            world.replace(pack)
        }
        start_unpacking(&mut world, b, &dir);
        assert_eq!(syncfs(&mut world, b), Ok(()));
        let path = dir.clone();
        must(&mut world, a, async move |fs| read_back(&fs, &path).await);
        finish(world, [b, a], dir);
    }
}

#[test]
fn a_sync_does_not_rely_on_a_shared_pack_that_the_store_has_lost_or_replaced() {
    lose_or_replace_a_pack_before_a_job();
}

/// A file keeps it from retirement. Nobody has asked for it since it was last read, so no scrub is due, and listings show no change.
fn let_a_pack_rot_before_a_job() {
    let (mut world, a, b, dir) = about_to_retire(0, 0);
    must(&mut world, a, async |fs| unpack(&fs, "d").await.and(fs.syncfs().await));
    world.run_for(secs(70));
    let [pack] = world.shared_packs()[..] else { panic!("there should be one") };
    world.damage(pack);
    let (checkups, found_bytes) = (world.checkups(), world.counters(b).found_bytes);
    world.run_for(SHARING_WINDOW);
    assert_eq!(world.checkups(), checkups);
    start_unpacking(&mut world, b, &dir);
    assert_eq!(syncfs(&mut world, b), Ok(()));
    assert_eq!(world.counters(b).found_bytes, found_bytes);
    let path = dir.clone();
    must(&mut world, a, async move |fs| read_back(&fs, &path).await);
    finish(world, [b, a], dir);
}

#[test]
fn a_sync_does_not_rely_on_a_shared_pack_that_has_been_damaged_for_the_whole_window() {
    let_a_pack_rot_before_a_job();
}

#[test]
fn a_read_of_a_shared_pack_ages_while_the_servers_are_paused() {
    let mut world = World::new(0, Settings { servers: 1, shared_pack_grace: secs(180), ..sharded(1) });
    let client = world.add_client();
    let job = |world: &mut World, dir: &'static str| {
        must(world, client, async move |fs| {
            fs.mkdir(dir).await?;
            unpack(&fs, dir).await.and(fs.syncfs().await)
        });
        world.run_for(secs(1));
    };
    ["first", "second"].into_iter().for_each(|dir| job(&mut world, dir));
    let (server, before) = (world.leader(INDEX_SHARD).unwrap(), world.counters(client).found_bytes);
    world.pause(server);
    world.run_for(2 * SHARING_WINDOW);
    world.resume(server);
    job(&mut world, "third");
    assert_eq!((world.checkups(), world.counters(client).found_bytes - before), (1, 3 * FILE_BYTES as u64));
}

#[test]
fn jobs_upload_nothing_for_longer_than_the_window_and_their_pack_is_read_once_a_minute() {
    let (mut world, a, b, dir) = about_to_retire(0, 0);
    start_unpacking(&mut world, b, &dir);
    assert_eq!(syncfs(&mut world, b), Ok(()));
    let (checkups, found_bytes) = (world.checkups(), world.counters(a).found_bytes);
    for _ in 0..60 {
        pass_through(&mut world, a);
        world.run_for(SHARING_WINDOW / 50);
    }
    assert_eq!(world.counters(a).found_bytes - found_bytes, 60 * 3 * FILE_BYTES as u64);
    assert!(world.checkups() - checkups <= 7);
    finish(world, [b, a], dir);
}

#[test]
fn a_batch_that_finds_only_some_of_its_bytes_waits_for_its_remainder() {
    let (mut world, a, b, dir) = about_to_retire(0, 0);
    let (path, found_before) = (dir.clone(), world.counters(b).found_bytes);
    world.set_cut_from_store(b, true);
    let sync = world.spawn(b, async move |fs| {
        unpack(&fs, &path).await?;
        fs.put(&format!("{path}/new"), vec![7; 40_000]).await.and(fs.syncfs().await)
    });
    assert!(!world.run_until(millis(500), |_| sync.is_done()));
    assert_eq!(world.counters(b).found_bytes - found_before, 3 * FILE_BYTES as u64);
    world.heal();
    assert_eq!(world.join(sync), Ok(()));
    finish(world, [b, a], dir);
}

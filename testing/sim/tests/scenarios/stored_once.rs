//! Each chunk is uploaded once however slow the store is, and nobody waits for long on an uploader that has failed.

use std::collections::BTreeSet;

use deputy_proto::probe;
use deputy_sim::millis;

use super::*;

const FILES: u8 = 24;

fn text(file: u8) -> Vec<u8> {
    vec![file; 40_000 + usize::from(file)]
}

fn tree_bytes() -> usize {
    (0..FILES).map(|file| text(file).len()).sum()
}

/// Each client has a directory of its own.
fn farm(seed: u64, clients: usize) -> (World, Vec<ClientId>) {
    let mut world = World::new(seed, Settings { shared_pack_grace: secs(180), ..sharded(3) });
    let clients = Vec::from_iter((0..clients).map(|_| world.add_client()));
    for &client in &clients {
        must(&mut world, client, async move |fs| {
            fs.mkdir(&format!("job{}", client.0)).await.and(fs.syncfs().await)
        });
    }
    (world, clients)
}

async fn unpack(fs: Fs, client: ClientId, files: impl IntoIterator<Item = u8>) -> FsResult<()> {
    for file in files {
        fs.put(&format!("job{}/{file}", client.0), text(file)).await?;
    }
    fs.syncfs().await
}

fn assert_is_whole(world: &mut World, reader: ClientId, writer: ClientId) {
    for file in 0..FILES {
        assert!(
            must(world, reader, async move |fs| fs.cat(&format!("job{}/{file}", writer.0)).await)
                == text(file)
        );
    }
}

/// Jobs have different parts of the tree. So each has claims that others wait for.
#[test]
fn jobs_that_sync_together_on_a_slow_store_upload_each_chunk_once_and_wait_in_no_circle() {
    for (seed, seconds) in (0..4).flat_map(|seed| [1, 8, 40].map(|it| (seed, it))) {
        let ((mut world, clients), mut rng) = (farm(seed, 8), fastrand::Rng::with_seed(seed));
        world.overload_store(tree_bytes() as u32 / seconds);
        let (began, mut distinct) = (world.now(), BTreeSet::new());
        let jobs = Vec::from_iter(clients.iter().map(|&client| {
            let files = Vec::from_iter((0..FILES).filter(|_| rng.bool()));
            distinct.extend(files.clone());
            world.spawn(client, async move |fs| unpack(fs, client, files).await)
        }));
        jobs.into_iter().for_each(|job| assert_eq!(world.join(job), Ok(())));
        let (new, took) = (distinct.into_iter().map(|it| text(it).len()).sum::<usize>(), world.now() - began);
        assert!(
            world.uploaded_bytes() <= new * 11 / 10,
            "{seed} {seconds}: {} of {new}",
            world.uploaded_bytes()
        );
        assert!(took < secs(2 * u64::from(seconds) + 1), "{seed} {seconds}: {took:?}");
        assert_eq!(evictions(&mut world), 0);
        world.audit();
    }
    assert!(probe::take_reached().contains_key("uploaded an advance"));
}

/// An era's name is a hash. It is in no order, and fills the high bits of the batches of each session that opens in it.
#[test]
fn jobs_upload_advances_after_each_of_many_cold_starts_and_nobody_is_evicted() {
    let ((mut world, mut clients), mut names) = (farm(0, 1), Vec::new());
    for start in 0..8 {
        restart_servers(&mut world);
        let newcomers = [world.add_client(), world.add_client()];
        for client in newcomers {
            must(&mut world, client, async move |fs| fs.mkdir(&format!("job{}", client.0)).await);
        }
        clients.extend(newcomers);
        clients.iter().for_each(|&client| syncfs(&mut world, client).unwrap());
        world.overload_store(tree_bytes() as u32);
        probe::take_reached();
        // All have the same new file, and one of their own.
        let jobs = Vec::from_iter(newcomers.into_iter().chain([clients[0]]).map(|client| {
            world.spawn(client, async move |fs| {
                fs.put(&format!("job{}/same{start}", client.0), vec![start; 400_000]).await?;
                let own = [start, client.0 as u8 + 100].repeat(50_000);
                fs.put(&format!("job{}/own{start}", client.0), own).await.and(fs.syncfs().await)
            })
        }));
        jobs.into_iter().for_each(|job| assert_eq!(world.join(job), Ok(())));
        assert!(probe::take_reached().contains_key("uploaded an advance"), "start {start}");
        let first = world.shard(ShardId(0));
        names.push(first.name_of_era(first.era()));
    }
    assert!(!names.is_sorted() && names.iter().any(|name| name >> 58 > 0), "{names:?}");
    assert_eq!(evictions(&mut world), 0);
    assert!(clients.iter().all(|&client| world.counters(client).evictions == 0));
    world.audit();
}

#[test]
fn a_dead_or_stalled_uploader_holds_up_a_sync_for_no_longer_than_a_patience() {
    for (is_dead, notice) in
        [false, true].into_iter().flat_map(|it| [20, 700, 5000].map(|ms| (it, millis(ms))))
    {
        let (mut world, clients) = farm(0, 2);
        let (failing, healthy) = (clients[0], clients[1]);
        world.set_cut_from_store(failing, true);
        world.spawn(failing, async move |fs| unpack(fs, failing, 0..FILES).await);
        world.await_that("it has sealed its batch", |world| world.counters(failing).hashed_bytes > 0);
        world.run_for(notice);
        must(&mut world, healthy, async move |fs| fs.touch(&format!("job{}/first", healthy.0)).await);
        if is_dead {
            world.pause(failing);
        }
        let began = world.now();
        must(&mut world, healthy, async move |fs| unpack(fs, healthy, 0..FILES).await);
        let took = world.now() - began;
        assert!(took < millis(2200), "{is_dead} {notice:?} {took:?}");
        assert!(!is_dead || notice + took > millis(1500), "it has not waited for the claim to end");
        world.heal();
        assert_is_whole(&mut world, failing, healthy);
        world.audit();
    }
}

#[test]
fn the_servers_read_no_shared_pack_for_a_job_and_its_packs_go_with_their_last_file() {
    let (mut world, clients) = farm(0, 6);
    for &client in &clients {
        must(&mut world, client, async move |fs| unpack(fs, client, 0..FILES).await);
        if client == clients[2] {
            // The index's new leader reads its pack once.
            assert_eq!(world.checkups(), 0);
            world.shards().for_each(|shard| world.rotate_leader(shard));
        }
        world.run_for(secs(2));
    }
    assert_eq!((world.uploaded_bytes(), world.checkups()), (tree_bytes(), 1));
    assert_eq!(world.shared_packs().len(), 1);
    world.run_for(secs(300));
    assert_is_whole(&mut world, clients[0], clients[5]);
    for &client in &clients {
        must(&mut world, client, async move |fs| {
            for file in 0..FILES {
                fs.unlink(&format!("job{}/{file}", client.0)).await?;
            }
            fs.syncfs().await
        });
    }
    world.run_for(secs(300));
    assert_eq!(world.shared_packs(), []);
    world.audit();
}

#[test]
fn a_pack_that_was_replaced_by_a_sound_copy_is_read_once_and_shared_again() {
    let (mut world, clients) = farm(0, 4);
    for &client in &clients {
        if client == clients[2] {
            world.shared_packs().into_iter().for_each(|pack| world.replace(pack));
        }
        must(&mut world, client, async move |fs| unpack(fs, client, 0..FILES).await);
    }
    assert_eq!((world.uploaded_bytes(), world.checkups()), (tree_bytes(), 1));
    world.audit();
}

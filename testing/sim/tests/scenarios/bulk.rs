//! Rights move in bulk: work over many files that nobody is using asks few questions, and takes nothing that is in use.

use deputy_sim::millis;
use fastrand::Rng;

use super::*;

const DIRS: usize = 50;
const FILES: usize = 2000;
/// A fiftieth of a question for each file.
const FEW: u64 = FILES as u64 / 50;

fn paths() -> Vec<String> {
    (0..FILES).map(|file| format!("d/{:02}/{file:04}", file * DIRS / FILES)).collect()
}

fn shuffled(seed: u64) -> Vec<String> {
    let mut paths = paths();
    Rng::with_seed(seed).shuffle(&mut paths);
    paths
}

/// One client makes the directories. If another fills them, they go to other shards.
fn make_tree(world: &mut World, (maker, filler): (ClientId, ClientId), files: Vec<String>) {
    must(world, maker, async |fs| {
        for dir in 0..DIRS {
            fs.mkdir(&format!("d/{dir:02}")).await?;
        }
        Ok(())
    });
    pass(world, filler, files, async |fs, path| fs.touch(path).await.map(drop));
    syncfs(world, filler).unwrap();
    world.run_for(secs(2));
}

async fn for_each(fs: Fs, paths: Vec<String>, step: impl AsyncFn(&Fs, &str) -> FsResult<()>) -> FsResult<()> {
    for path in paths {
        step(&fs, &path).await?;
    }
    Ok(())
}

/// Returns how many questions it took.
fn pass(
    world: &mut World,
    client: ClientId,
    paths: Vec<String>,
    step: impl AsyncFn(&Fs, &str) -> FsResult<()> + 'static,
) -> u64 {
    let before = world.counters(client).queries;
    must(world, client, async |fs| for_each(fs, paths, step).await);
    world.counters(client).queries - before
}

async fn stat(fs: &Fs, path: &str) -> FsResult<()> {
    fs.stat(path).await.map(drop)
}

async fn chmod(fs: &Fs, path: &str) -> FsResult<()> {
    fs.chmod(path, 0o600).await
}

async fn unlink(fs: &Fs, path: &str) -> FsResult<()> {
    fs.unlink(path).await
}

fn with_kernel(config: &mut Config) {
    config.has_kernel = true;
}

#[test]
fn a_tree_passes_to_and_fro_in_bulk_in_any_order() {
    for order in [|_| paths(), |_| paths().into_iter().rev().collect(), shuffled] {
        let (mut world, a, b) = cluster_with(Settings::default(), with_kernel);
        make_tree(&mut world, (a, a), paths());
        let asked = [
            pass(&mut world, b, order(1), stat),
            pass(&mut world, a, order(2), chmod),
            pass(&mut world, b, order(3), stat),
            pass(&mut world, a, order(4), unlink),
        ];
        assert!(asked.iter().all(|&it| it <= FEW), "{asked:?}");
        world.audit();
    }
}

#[test]
fn a_tree_that_is_spread_over_shards_costs_a_few_more_questions_for_each() {
    let (mut world, a, b) = cluster_with(sharded(4), with_kernel);
    make_tree(&mut world, (b, a), paths());
    let asked = [pass(&mut world, b, shuffled(1), stat), pass(&mut world, b, shuffled(2), unlink)];
    assert!(asked.iter().all(|&it| it <= 2 * FEW), "{asked:?}");
    world.audit();
}

#[test]
fn a_tree_that_many_have_read_is_removed_with_few_recalls_to_each() {
    let (mut world, a, _) = cluster();
    make_tree(&mut world, (a, a), paths());
    let readers = [(); 6].map(|()| world.add_client());
    readers.into_iter().for_each(|reader| _ = pass(&mut world, reader, paths(), stat));
    world.run_for(secs(1));
    pass(&mut world, a, paths(), unlink);
    let recalls = readers.map(|reader| world.counters(reader).recalls);
    assert!(recalls.iter().all(|&it| it <= 2 * FEW), "{recalls:?}");
}

#[test]
fn a_directory_too_large_to_be_granted_whole_is_emptied_with_few_questions() {
    for makers_cache in [10 * FILES, 10] {
        let mut settings = Settings::default();
        settings.policy.max_entries_unasked = 8;
        let (mut world, _, remover) = cluster_with(settings, with_kernel);
        let maker = world.add_client_with(|config| config.cache_items = makers_cache);
        let files = Vec::from_iter((0..FILES).map(|file| format!("d/{file:04}")));
        pass(&mut world, maker, files.clone(), async |fs, path| fs.touch(path).await.map(drop));
        syncfs(&mut world, maker).unwrap();
        world.run_for(secs(2));
        let asked = pass(&mut world, remover, files, unlink);
        assert!(asked <= 2 * FEW, "{asked}");
        world.audit();
    }
}

/// So few bytes stay with the shard, and never reach the store.
#[test]
fn tiny_files_are_read_in_bulk() {
    let settings = Settings { max_resident_bytes: 32 << 10, ..Settings::default() };
    let (mut world, a, b) = cluster_with(settings, |_| ());
    make_tree(&mut world, (a, a), Vec::new());
    pass(&mut world, a, paths(), async |fs, path| fs.put(path, path.to_owned()).await);
    syncfs(&mut world, a).unwrap();
    world.run_for(secs(1));
    let asked = pass(&mut world, b, shuffled(1), async |fs, path| fs.cat(path).await.map(drop));
    assert!(asked <= FEW, "{asked}");
}

#[test]
fn a_look_at_one_file_takes_nothing_else_from_its_maker() {
    let (mut world, a, b) = cluster();
    make_tree(&mut world, (a, a), paths());
    let others = paths().split_off(1);
    for _ in 0..50 {
        pass(&mut world, b, paths()[..1].to_vec(), stat);
        pass(&mut world, a, paths()[..1].to_vec(), chmod);
        world.run_for(secs(2));
    }
    assert_eq!(pass(&mut world, a, others, chmod), 0);
}

/// Each is slow enough for most of its files to be idle at any time.
#[test]
fn two_clients_that_keep_to_their_own_files_in_one_tree_stop_asking() {
    for second_writes in [false, true] {
        let (mut world, a, b) = cluster();
        let c = world.add_client();
        make_tree(&mut world, (a, a), paths());
        let mut round = || {
            let before = [b, c].map(|client| world.counters(client).queries);
            let tasks = [(b, 0, true), (c, 1, second_writes)].map(|(client, half, writes)| {
                let own = paths().into_iter().skip(half).step_by(2).take(200).collect();
                let step = async move |fs: &Fs, path: &str| {
                    fs.sleep(millis(10)).await;
                    if writes { chmod(fs, path).await } else { stat(fs, path).await }
                };
                world.spawn(client, async move |fs| for_each(fs, own, step).await)
            });
            tasks.into_iter().for_each(|task| world.join(task).unwrap());
            [b, c].map(|client| world.counters(client).queries) != before
        };
        assert_eq!([(); 4].map(|()| round())[2..], [false, false]);
    }
}

#[test]
fn a_writer_that_keeps_going_over_its_files_loses_few_to_a_reader() {
    let (mut world, a, b) = cluster();
    make_tree(&mut world, (a, a), paths());
    let reader = world.spawn(b, async |fs| {
        let slowly = async |fs: &Fs, path: &str| {
            fs.sleep(millis(2)).await;
            stat(fs, path).await
        };
        for_each(fs, [shuffled(1), shuffled(2)].concat(), slowly).await
    });
    let mut asked = Vec::new();
    while !reader.is_done() {
        asked.push(pass(&mut world, a, paths(), async |fs, path| {
            fs.sleep(Duration::from_micros(200)).await;
            chmod(fs, path).await
        }));
    }
    assert!(asked.len() > 10 && asked.iter().sum::<u64>() <= 2 * FEW, "{asked:?}");
}

#[test]
fn two_clients_get_their_own_files_in_a_shared_directory_back_together() {
    [false, true].into_iter().for_each(remove_own_files);
}

fn remove_own_files(is_scanned: bool) {
    let (mut world, a, b) = cluster();
    let [_, asked] = [false, true].map(|removes| {
        let before = world.counters(a).queries + world.counters(b).queries;
        let step = async move |fs: &Fs, path: &str| {
            fs.sleep(millis(1)).await;
            if removes {
                stat(fs, path).await.and(unlink(fs, path).await)
            } else {
                fs.touch(path).await.map(drop)
            }
        };
        let tasks = [(a, 1), (b, 2)].map(|(client, seed)| {
            let mut rng = Rng::with_seed(seed);
            let own = (0..500).map(|_| format!("d/{:016x}", rng.u64(..))).collect();
            world.spawn(client, async move |fs| for_each(fs, own, step).await)
        });
        tasks.into_iter().for_each(|task| world.join(task).unwrap());
        if is_scanned && !removes {
            let all = Vec::from_iter(ls(&mut world, a, "d").into_iter().map(|name| format!("d/{name}")));
            let asked = [a, b].map(|client| pass(&mut world, client, all.clone(), stat));
            assert!(asked.iter().all(|&it| it <= 100), "{asked:?} questions to look at 1,000 files");
        }
        world.run_for(secs(10));
        world.counters(a).queries + world.counters(b).queries - before
    });
    assert!(asked <= 50, "{asked} questions for 1,000 files");
    world.audit();
}

async fn work(fs: Fs, job: u32) -> FsResult<()> {
    fs.put(&format!("d/{job}/result"), "done").await
}

async fn collect(fs: Fs, job: u32) -> FsResult<()> {
    let (dir, result) = (format!("d/{job}"), format!("d/{job}/result"));
    assert_eq!(fs.cat(&result).await?, "done");
    fs.unlink(&result).await.and(fs.rmdir(&dir).await)
}

fn run_job(world: &mut World, (scheduler, worker): (ClientId, ClientId), job: u32) {
    must(world, scheduler, async move |fs| fs.mkdir(&format!("d/{job}")).await);
    must(world, worker, async move |fs| work(fs, job).await);
    must(world, scheduler, async move |fs| collect(fs, job).await);
}

#[test]
fn a_directory_that_goes_to_a_worker_and_back_costs_one_question_each_way() {
    let (mut world, a, b) = cluster_with(sharded(4), with_kernel);
    (0..3).for_each(|job| run_job(&mut world, (a, b), job));
    let before = [a, b].map(|client| world.counters(client).queries);
    (3..23).for_each(|job| run_job(&mut world, (a, b), job));
    // The scheduler also asks for the new name.
    let asked = [world.counters(a).queries - before[0], world.counters(b).queries - before[1]];
    assert!(asked[0] <= 42 && asked[1] <= 22, "{asked:?}");
    world.audit();
}

/// A directory that is held in part shows the present as its mtime, and one link.
#[test]
fn a_client_that_takes_entries_from_nobody_leaves_their_directory_whole() {
    let mut world = World::new(0, Settings::default());
    let alone = world.add_client_with(|config| config.cache_items = 1);
    must(&mut world, alone, async |fs| {
        fs.mkdir("d").await?;
        touch_many(&fs, "d/f", 4).await?;
        let dir = fs.stat("d").await?.ino;
        for file in 0..4 {
            fs.syncfs().await?;
            fs.sleep(secs(3)).await;
            let name = deputy_sim::place(dir, format!("f{file}"));
            fs.lookup(name.clone()).await?;
            fs.call(Call::Unlink { place: name }).await?;
            assert_eq!(fs.call(deputy_client::op::GetAttr { ino: dir }).await?.attr.nlink, 2);
        }
        Ok(())
    });
}

#[test]
fn a_listing_that_waits_only_for_its_own_client_leaves_the_directory_whole() {
    let mut world = World::new(0, Settings::default());
    let alone = world.add_client_with(|config| config.cache_items = 1);
    let dir = must(&mut world, alone, async |fs| {
        let dir = fs.mkdir("d").await?;
        fs.touch("d/old").await?;
        fs.syncfs().await?;
        Ok(dir)
    });
    world.run_for(secs(3));
    let create = move |name: &'static str| {
        async move |fs: Fs| fs.close(fs.create(deputy_sim::place(dir, name), true).await?).await
    };
    // The leader reads both queries before it proposes the grant.
    let leader = world.leader(ShardId(0)).unwrap();
    world.pause(leader);
    let creating = world.spawn(alone, create("first"));
    let listing = world.spawn(alone, async move |fs| fs.list(dir).await);
    world.run_for(millis(5));
    world.resume(leader);
    world.join(creating).unwrap();
    world.join(listing).unwrap();
    syncfs(&mut world, alone).unwrap();
    // Long enough for the cache to drop the directory.
    world.run_for(millis(600));
    must(&mut world, alone, create("second"));
    let stat =
        must(&mut world, alone, async move |fs| fs.call(deputy_client::op::GetAttr { ino: dir }).await);
    assert_eq!(stat.attr.nlink, 2);
}

#[test]
fn a_result_that_is_being_taken_is_kept_or_loudly_lost_whatever_fails() {
    for (delay, is_election) in every_moment().step_by(3).flat_map(|delay| [(delay, false), (delay, true)]) {
        let (mut world, a, b) = cluster_with(Settings::default(), with_kernel);
        (0..3).for_each(|job| run_job(&mut world, (a, b), job));
        must(&mut world, a, async |fs| fs.mkdir("d/3").await);
        must(&mut world, b, async |fs| work(fs, 3).await);
        let collector = world.spawn(a, async |fs| collect(fs, 3).await);
        world.run_for(delay);
        if is_election {
            restart_servers(&mut world)
        } else {
            world.isolate(b)
        }
        let collected = world.join(collector);
        readmit(&mut world, b);
        let saved = syncfs(&mut world, b);
        assert!(
            collected.is_ok() || (collected, saved, is_election) == (Err(FsError::NotFound), LOST, false)
        );
        world.audit();
    }
}

/// The oracle judges each answer.
#[test]
fn a_new_leader_or_an_eviction_in_the_middle_of_a_handover_costs_only_time() {
    let faults: [fn(&mut World, ClientId); 4] = [
        |world, _| world.rotate_leader(ShardId(0)),
        |world, _| restart_servers(world),
        |world, holder| world.evict(holder, ShardId(0)),
        |world, holder| world.isolate(holder),
    ];
    for (fault, questions) in faults.into_iter().flat_map(|fault| [2, 4].map(|it| (fault, it))) {
        for delay in [0, 300, 600, 1500].map(Duration::from_micros) {
            let (mut world, a, b) = cluster_with(Settings::default(), with_kernel);
            let some = || Vec::from_iter(paths().into_iter().step_by(5));
            make_tree(&mut world, (a, a), some());
            pass(&mut world, b, some(), stat);
            world.run_for(millis(150));
            let before = world.counters(a).queries;
            let writer = world.spawn(a, async move |fs| for_each(fs, some(), chmod).await);
            world.await_that("the writer had asked", |world| world.counters(a).queries >= before + questions);
            world.run_for(delay);
            fault(&mut world, b);
            assert_eq!(world.join(writer), Ok(()));
            readmit(&mut world, b);
            pass(&mut world, b, some(), stat);
            assert_eq!(syncfs(&mut world, a), Ok(()));
            world.audit();
        }
    }
}

/// `rm` sorts what it has listed before it begins.
#[test]
fn a_directory_that_fits_in_no_cache_and_is_not_sent_unasked_is_emptied_with_few_questions() {
    let mut settings = Settings::default();
    settings.policy.max_entries_unasked = 1000;
    let (mut world, a, _) = cluster_with(settings, |_| ());
    let files = |count| Vec::from_iter((0..count).map(|file| format!("d/00/{file:05}")));
    make_tree(&mut world, (a, a), files(20_000));
    let remover = world.add_client_with(|config| config.cache_items = 10_000);
    assert_eq!(ls(&mut world, remover, "d/00").len(), 20_000);
    world.run_for(secs(1));
    let asked = pass(&mut world, remover, files(FILES), async |fs, path| {
        stat(fs, path).await.and(unlink(fs, path).await)
    });
    assert!(asked <= 5 * FEW, "{asked} questions for {FILES} files");
}

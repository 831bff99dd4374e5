//! Scripted interleavings. The oracle judges every answer here too, and each script ends in an audit.
//!
//! Those named `trap_NN` are the mistakes of earlier file systems that `docs/TRAPS.md` lists.

mod across_shards;
mod availability;
mod balancing;
mod builds;
mod bulk;
mod claims;
mod clones;
mod custody;
mod dir_times;
mod early_grants;
mod edges;
mod eviction;
mod expiry;
mod fights;
mod found;
mod greetings;
mod growth;
mod index_copies;
mod judges;
mod limits;
mod lock_threads;
mod locks;
mod loss;
mod narrow_paths;
mod numbers;
mod open_modes;
mod ordering;
mod outages;
mod overload;
mod owners;
mod parts;
mod patience;
mod quiet;
mod quotas;
mod rearranging;
mod recall;
mod relay;
mod replay;
mod rivals;
mod routes;
mod seals;
mod searches;
mod shared_packs;
mod silent_readers;
mod slow_store;
mod small_writes;
mod space;
mod spreading;
mod stored_once;
mod tickets;
mod transactions;
mod trickles;
mod upgrades;
mod waits;
mod wakeups;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use deputy_client::{Call, Config, FsError, Handle};
use deputy_proto::{Lock, LockFamily, LockOwner, Mode, ShardId};
use deputy_sim::{ClientId, Fs, FsResult, Settings, World, secs};

/// A cluster and two clients. The first holds the directory `d`, which is saved and has the file `old`.
fn cluster() -> (World, ClientId, ClientId) {
    cluster_with(Settings::default(), |_| ())
}

fn cluster_with(settings: Settings, adjust: impl Fn(&mut Config)) -> (World, ClientId, ClientId) {
    let mut world = World::new(0, settings);
    let (a, b) = (world.add_client_with(&adjust), world.add_client_with(&adjust));
    must(&mut world, a, async |fs| {
        fs.mkdir("d").await?;
        fs.put("d/old", "old").await?;
        fs.syncfs().await
    });
    (world, a, b)
}

fn sharded(shards: u16) -> Settings {
    Settings { shards, ..Settings::default() }
}

/// Runs a program that has to succeed.
#[track_caller]
fn must<T: 'static>(
    world: &mut World,
    client: ClientId,
    program: impl AsyncFnOnce(Fs) -> FsResult<T> + 'static,
) -> T {
    world.run(client, program).unwrap()
}

fn ls(world: &mut World, client: ClientId, path: &'static str) -> Vec<String> {
    must(world, client, async move |fs| fs.ls(path).await)
}

fn syncfs(world: &mut World, client: ClientId) -> FsResult<()> {
    world.run(client, async |fs| fs.syncfs().await)
}

async fn touch_many(fs: &Fs, prefix: &str, count: usize) -> FsResult<()> {
    for number in 0..count {
        fs.touch(&format!("{prefix}{number}")).await?;
    }
    Ok(())
}

const LOCKER: LockOwner = LockOwner { family: LockFamily::Flock, token: 0 };

fn flock(handle: Handle, mode: Mode, wait: bool) -> Call {
    Call::Lock { handle, lock: Lock { owner: LOCKER, mode, first: 0, last: u64::MAX, pid: 1 }, wait }
}

async fn open_old(fs: &Fs) -> FsResult<Handle> {
    fs.open(fs.stat("d/old").await?.ino).await
}

async fn lock_old(fs: &Fs, mode: Mode) -> FsResult<Handle> {
    let file = open_old(fs).await?;
    fs.call(flock(file, mode, true)).await.and(Ok(file))
}

fn pause_servers(world: &mut World) {
    world.servers().into_iter().for_each(|server| world.pause(server));
}

/// Kills every server at once, and starts them again.
fn restart_servers(world: &mut World) {
    world.servers().into_iter().for_each(|server| world.crash(server));
    world.servers().into_iter().for_each(|server| world.restart(server));
}

/// Loses all that `client` tried to send while it was cut off, and lets it back.
fn readmit(world: &mut World, client: ClientId) {
    world.reset_connections(client);
    world.reconnect(client);
}

fn evictions(world: &mut World) -> u64 {
    let shards: Vec<ShardId> = world.shards().collect();
    let are_led = |world: &World| shards.iter().all(|&id| world.leader(id).is_some());
    world.await_that("every shard had a leader", are_led);
    world.run_for(secs(1));
    world.await_that("every shard had a leader again", are_led);
    shards.iter().map(|&id| world.shard(id).status().evictions).sum()
}

/// Whether the oracle ends `scenario` with an objection that has these `words`. Any other failure is passed on.
fn is_objected_to(words: &str, scenario: impl FnOnce()) -> bool {
    let Err(panic) = catch_unwind(AssertUnwindSafe(scenario)) else { return false };
    panic.downcast_ref::<String>().is_some_and(|it| it.contains(words)) || resume_unwind(panic)
}

fn evicts_a_healthy_mount(scenario: impl FnOnce()) -> bool {
    is_objected_to("was healthy, and shard", scenario)
}

/// Has `holder` evicted with `work` done but unsaved, by `rival` listing `d`. Returns that listing.
fn lose<T: 'static>(
    world: &mut World,
    (holder, rival): (ClientId, ClientId),
    work: impl AsyncFnOnce(Fs) -> FsResult<T> + 'static,
) -> (T, Vec<String>) {
    world.isolate(holder);
    let result = must(world, holder, work);
    let listing = ls(world, rival, "d");
    readmit(world, holder);
    (result, listing)
}

/// Moments close enough together to fall between any two steps of a few round trips.
fn every_moment() -> impl Iterator<Item = Duration> {
    (0..60).map(|step| Duration::from_micros(150) * step)
}

const LOST: FsResult<()> = Err(FsError::Lost);

/// Makes a directory in the root whose entries are on shard 1, with the file `f` in it. Returns its name.
fn remote_dir(world: &mut World, clients: (ClientId, ClientId)) -> String {
    dir_on(world, clients, ShardId(1), "remote")
}

fn dir_on(world: &mut World, (user, maker): (ClientId, ClientId), shard: ShardId, prefix: &str) -> String {
    let is_remote = |dir: &String| {
        let (name, file) = (dir.clone(), format!("{dir}/f"));
        must(world, maker, async move |fs| fs.mkdir(&name).await);
        must(world, user, async move |fs| fs.touch(&file).await).origin() == shard
    };
    (0..100).map(|number| format!("{prefix}{number}")).find(is_remote).expect("directories spread")
}

/// Has the first page of `d/old` read, in the one way that reserves nothing.
async fn fill_through_a_reader(fs: &Fs) -> FsResult<()> {
    let (handle, _) = fs.open_in(deputy_proto::OpenMode::MAP_READ, fs.stat("d/old").await?.ino).await?;
    fs.call(Call::Read { handle, offset: 0, len: 3, fills_pages: true }).await.and(fs.close(handle).await)
}

/// Opens `d/old` for stores, and has its first page read.
async fn reserve_old(fs: &Fs) -> FsResult<deputy_client::Handle> {
    let (handle, _) = fs.open_in(deputy_proto::OpenMode::MAP_WRITE, fs.stat("d/old").await?.ino).await?;
    fs.call(Call::Read { handle, offset: 0, len: 3, fills_pages: true }).await.and(Ok(handle))
}

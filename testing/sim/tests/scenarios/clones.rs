//! Copies that share their bytes outlive their originals, whatever the collectors see and when. Those pause at random in every run.

use std::panic::catch_unwind;

use deputy_client::{SetAttr, Shared, op};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, PackId, Retired};
use deputy_sim::millis;

use super::*;

/// Several blocks, so that compaction can keep some and drop others.
fn contents(number: usize) -> Vec<u8> {
    Vec::from_iter((0..9000).map(|at| (at / 100 + number) as u8))
}

async fn clone(fs: &Fs, from: &str, to: &str) -> FsResult<Option<Ino>> {
    let (original, place) = (fs.stat(from).await?, fs.locate(to).await?);
    let set = SetAttr { perm: Some(0o666), ..SetAttr::default() }.into();
    fs.call(op::CloneFile { original: original.ino, attr: original.attr.into(), place, set }).await
}

async fn share(
    fs: &Fs,
    (from, offset): (&str, u64),
    (to, to_offset): (&str, u64),
    len: u64,
) -> FsResult<Shared> {
    let from = fs.open(fs.stat(from).await?.ino).await?;
    let shared = async {
        let to = fs.create(fs.locate(to).await?, false).await?;
        let shared = fs.call(op::Share { from, offset, to, to_offset, len }).await;
        fs.close(to).await.and(shared)
    };
    let shared = shared.await;
    fs.close(from).await.and(shared)
}

/// Two clients, and a directory on each of three shards. The first has the files `0` to `3`, in one pack.
fn three_shards(seed: u64, adjust: impl Fn(&mut Config)) -> (World, [ClientId; 2], [String; 3]) {
    let settings = Settings { shared_pack_grace: secs(1), max_resident_bytes: 0, ..sharded(3) };
    let mut world = World::new(seed, settings);
    let [a, b] = [(); 2].map(|()| world.add_client_with(&adjust));
    let dirs = [1, 2, 0].map(|shard| dir_on(&mut world, (b, a), ShardId(shard), &format!("on{shard}-")));
    fill(&mut world, a, &dirs[0]);
    (world, [a, b], dirs)
}

fn fill(world: &mut World, client: ClientId, dir: &str) {
    let dir = dir.to_owned();
    must(world, client, async move |fs| {
        for number in 0..4 {
            fs.put(&format!("{dir}/{number}"), contents(number)).await?;
        }
        fs.syncfs().await
    });
}

fn empty(world: &mut World, client: ClientId, dir: &str) {
    let dir = dir.to_owned();
    must(world, client, async move |fs| {
        for name in fs.ls(&dir).await? {
            fs.unlink(&format!("{dir}/{name}")).await?;
        }
        fs.syncfs().await
    });
}

fn clone_first(world: &mut World, client: ClientId, from: &str, to: &str) {
    let (from, to) = (format!("{from}/0"), format!("{to}/0"));
    assert!(must(world, client, async move |fs| clone(&fs, &from, &to).await).is_some());
}

fn assert_has_first(world: &mut World, dir: &str) {
    let (path, reader) = (format!("{dir}/0"), world.add_client());
    assert!(must(world, reader, async move |fs| fs.cat(&path).await) == contents(0));
}

#[test]
fn a_clone_uploads_nothing_and_keeps_only_its_own_blocks_once_the_originals_have_gone() {
    for to in 0..3 {
        let (mut world, [a, b], mut dirs) = three_shards(0, |_| ());
        let (from, uploaded, stored) = (dirs[0].clone(), world.uploaded_bytes(), world.stored_bytes());
        dirs[0] = dir_on(&mut world, (b, a), ShardId(1), "beside");
        clone_first(&mut world, b, &from, &dirs[to]);
        assert_eq!(syncfs(&mut world, b), Ok(()));
        empty(&mut world, a, &from);
        world.run_for(secs(40));
        assert_has_first(&mut world, &dirs[to]);
        assert_eq!(world.uploaded_bytes(), uploaded);
        assert!((1..stored / 2).contains(&world.stored_bytes()), "{} of {stored}", world.stored_bytes());
        empty(&mut world, a, &dirs[to]);
        world.run_for(secs(40));
        assert_eq!((world.stored_bytes(), world.shard(ShardId(1)).holds().len()), (0, 0));
        world.audit();
    }
}

/// The copy's batch lingers, while the original goes and all collectors make many rounds.
fn clone_is_saved_long_after_its_original_has_gone(seed: u64) {
    let (mut world, [a, b], [from, to, _]) = three_shards(seed, |config| config.linger = secs(30));
    clone_first(&mut world, b, &from, &to);
    empty(&mut world, a, &from);
    world.run_for(secs(20));
    assert_eq!(syncfs(&mut world, b), Ok(()));
    world.run_for(secs(20));
    assert_has_first(&mut world, &to);
    world.audit();
}

#[test]
fn an_unsaved_clone_keeps_its_bytes_from_the_collectors() {
    (0..5).for_each(clone_is_saved_long_after_its_original_has_gone);
}

#[test]
fn a_collector_that_ignores_holds_or_open_loans_is_caught() {
    for bug in [Bug::IgnorePackHolds, Bug::SettleOpenLoans] {
        probe::plant(Some(bug));
        let caught = catch_unwind(|| (0..5).for_each(clone_is_saved_long_after_its_original_has_gone));
        probe::plant(None);
        let story = caught.unwrap_err().downcast::<String>().unwrap();
        assert!(story.starts_with("Saved"), "{bug:?}: {story}");
    }
}

#[test]
fn bytes_that_clones_pass_from_shard_to_shard_stay_though_their_shared_pack_is_retired() {
    for seed in 0..5 {
        let (mut world, [a, b], dirs) = three_shards(seed, |_| ());
        for _ in 0..2 {
            world.run_for(millis(200));
            empty(&mut world, a, &dirs[0]);
            fill(&mut world, a, &dirs[0]);
        }
        let extents = Vec::from_iter(world.shard(ShardId(1)).snapshot().extents());
        assert!(extents.iter().all(|it| it.pack.is_shared()), "{extents:?}");
        let PackId { session, batch, .. } = extents[0].pack;
        world.retire(Retired::all_before(PackId::shared(session.0 + 1, batch.0), []));
        world.run_for(secs(10));
        for step in 0..7 {
            let (from, to) = (&dirs[step % 3], &dirs[(step + 1) % 3]);
            clone_first(&mut world, b, from, to);
            empty(&mut world, a, from);
            world.run_for(millis(700) * step as u32);
        }
        world.run_for(secs(20));
        assert_has_first(&mut world, &dirs[1]);
        empty(&mut world, a, &dirs[1]);
        world.audit();
    }
}

#[test]
fn the_holds_of_a_client_that_dies_before_it_saves_end_with_its_session() {
    let (mut world, [a, b], [from, to, _]) = three_shards(0, |config| config.linger = secs(30));
    clone_first(&mut world, b, &from, &to);
    world.crash_client(b);
    empty(&mut world, a, &from);
    empty(&mut world, a, &to);
    world.run_for(secs(40));
    assert_eq!((world.stored_bytes(), world.shard(ShardId(1)).holds().len()), (0, 0));
    world.audit();
}

/// A mount clones a file, and dies at once or leaves. Another then clones other files into that shard, and all are removed.
fn bytes_left_after_a_cloner(dies: bool) -> u64 {
    let mut world = World::new(0, Settings { reconnect_window: secs(3600), ..Settings::default() });
    let [cloner, other] = [(); 2].map(|()| world.add_client());
    must(&mut world, cloner, async |fs| {
        fs.mkdir("own").await.and(fs.put("own/f", "few bytes").await).and(fs.syncfs().await)
    });
    must(&mut world, other, async |fs| {
        fs.mkdir("from").await.and(fs.mkdir("to").await).and(fs.syncfs().await)
    });
    assert!(must(&mut world, cloner, async |fs| clone(&fs, "own/f", "own/copy").await).is_some());
    if dies {
        world.crash_client(cloner)
    } else {
        world.unmount(cloner)
    }
    fill(&mut world, other, "from");
    clone_first(&mut world, other, "from", "to");
    ["from", "to"].into_iter().for_each(|dir| empty(&mut world, other, dir));
    world.run_for(secs(120));
    world.stored_bytes()
}

#[test]
#[should_panic(expected = "known issue: a dead cloner keeps others' room")]
fn a_mount_that_dies_just_after_a_clone_keeps_no_room_of_later_clones() {
    assert!(bytes_left_after_a_cloner(false) < 100);
    assert!(bytes_left_after_a_cloner(true) < 100, "known issue: a dead cloner keeps others' room");
}

#[test]
fn a_clone_survives_a_restart_of_all_servers_before_it_is_saved() {
    let (mut world, [a, b], [from, to, _]) = three_shards(0, |config| config.linger = secs(30));
    clone_first(&mut world, b, &from, &to);
    restart_servers(&mut world);
    empty(&mut world, a, &from);
    assert_eq!(syncfs(&mut world, b), Ok(()));
    world.run_for(secs(20));
    assert_has_first(&mut world, &to);
    world.audit();
}

#[test]
fn bytes_that_are_not_saved_are_not_shared_and_those_before_them_are() {
    let (mut world, [a, _], [from, to, _]) = three_shards(0, |_| ());
    must(&mut world, a, async move |fs| {
        let (from, to) = (format!("{from}/0"), format!("{to}/copy"));
        fs.append(fs.open(fs.stat(&from).await?.ino).await?, "more").await?;
        assert_eq!(clone(&fs, &from, &to).await?, None);
        assert_eq!(share(&fs, (&from, 10), (&to, 3), u64::MAX).await?, Shared::AtMost(8990));
        assert_eq!(share(&fs, (&from, 10), (&to, 3), 8990).await?, Shared::Copied(8990));
        assert_eq!(share(&fs, (&from, 9000), (&to, 3), 4).await?, Shared::AtMost(0));
        assert_eq!(share(&fs, (&from, 9004), (&to, 3), 4).await?, Shared::Copied(0));
        assert!(fs.cat(&to).await? == [&[0; 3], &contents(0)[10..]].concat());
        Ok(())
    });
    world.audit();
}

/// The oracle judges each read, and the audit what is left in the store.
async fn shuffle(fs: Fs, dirs: [String; 3], seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    for _ in 0..150 {
        let [from, to] = [(); 2].map(|()| format!("{}/{}", dirs[rng.usize(..3)], rng.u8(..3)));
        let outcome = match rng.u8(..20) {
            0..2 => fs.put(&to, contents(rng.usize(..3))).await,
            2..8 => clone(&fs, &from, &to).await.map(drop),
            8..11 => {
                share(&fs, (&from, rng.u64(..6000)), (&to, rng.u64(..6000)), rng.u64(1..9000)).await.map(drop)
            }
            11..14 => fs.unlink(&to).await,
            14 => fs.rename(&from, &to).await,
            15 => fs.syncfs().await,
            16 => {
                fs.sleep(millis(rng.u64(..4000))).await;
                Ok(())
            }
            _ => fs.cat(&from).await.map(drop),
        };
        if outcome == LOST {
            let _ = fs.accept_loss().await;
        }
    }
}

#[test]
fn clones_of_clones_keep_their_bytes_through_removals_and_faults() {
    let seeds = std::env::var("CLONE_SEEDS").map_or(20, |it| it.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let (mut world, clients, dirs) = three_shards(seed, |_| ());
        let tasks = [0, 1].map(|nth| {
            let dirs = dirs.clone();
            world.spawn(clients[nth], async move |fs| shuffle(fs, dirs, 2 * seed + nth as u64).await)
        });
        let mut rng = fastrand::Rng::with_seed(seed);
        for _ in 0..4 {
            let (server, client) = (world.servers()[rng.usize(..3)], clients[rng.usize(..2)]);
            world.run_for(millis(rng.u64(..3000)));
            match rng.bool() {
                true => world.crash(server),
                false => world.isolate(client),
            }
            world.run_for(millis(rng.u64(..5000)));
            world.heal();
        }
        tasks.into_iter().for_each(|task| world.join(task));
        assert!(clients.iter().any(|&it| world.counters(it).borrowed_bytes > 0));
        world.audit();
    }
}

/// As `cat f f` does, which would otherwise double the extents each time.
#[test]
fn many_short_extents_are_not_shared() {
    let (mut world, a, _) = cluster();
    let outcomes = must(&mut world, a, async |fs| {
        let mut outcomes = Vec::new();
        for len in (0..6).map(|doublings| 3 << doublings) {
            outcomes.push(share(&fs, ("d/old", 0), ("d/old", len), len).await?);
        }
        Ok(outcomes)
    });
    let shared = [3, 6, 12, 24, 48].map(Shared::Copied);
    assert_eq!(outcomes, [&shared[..], &[Shared::AtMost(0)]].concat());
    world.audit();
}

//! Changes that span shards are answered at once, share their commits, and are saved or lost whole.

use deputy_proto::ServerId;
use deputy_sim::millis;

use super::*;

const FILES: usize = 300;
const SERVERS: [[ServerId; 3]; 2] =
    [[ServerId(0), ServerId(1), ServerId(2)], [ServerId(3), ServerId(4), ServerId(5)]];

/// `d` is on one shard and has the files `n0` and so on. `far` is on another, which shares no server with it. The first
/// client holds them all.
fn two_trees(latency: Duration) -> (World, ClientId, ClientId) {
    let (mut world, a, b) = cluster_with(Settings { servers: 6, latency, ..sharded(2) }, |_| ());
    world.place(ShardId(1), SERVERS[1].into());
    let remote = remote_dir(&mut world, (a, b));
    world.run_for(secs(10));
    must(&mut world, a, async move |fs| {
        fs.rename(&remote, "far").await.and(fs.unlink("far/f").await).and(fs.unlink("d/old").await)?;
        touch_many(&fs, "d/n", FILES).await.and(fs.syncfs().await)
    });
    (world, a, b)
}

/// Moves every file, with a change of its own on each shard in between.
async fn move_all(fs: &Fs, pause: Duration) -> FsResult<()> {
    for n in 0..FILES {
        fs.put("d/temp", "bytes").await.and(fs.unlink("d/temp").await)?;
        fs.rename(&format!("d/n{n}"), &format!("far/n{n}")).await?;
        fs.mkdir("far/temp").await.and(fs.rmdir("far/temp").await)?;
        fs.sleep(pause).await;
    }
    Ok(())
}

/// How many files have moved. They must be the first ones, and each must be in one place.
fn moved(world: &mut World, reader: ClientId) -> usize {
    let [left, arrived] = ["d", "far"].map(|dir| {
        let names = ls(world, reader, dir).into_iter();
        let mut numbers =
            Vec::from_iter(names.filter_map(|name| name.strip_prefix('n')?.parse::<usize>().ok()));
        numbers.sort();
        numbers
    });
    assert!(arrived.iter().chain(&left).copied().eq(0..FILES), "{arrived:?} and {left:?}");
    arrived.len()
}

#[test]
fn hundreds_of_changes_across_shards_are_saved_in_a_few_round_trips() {
    let (mut world, a, b) = two_trees(millis(5));
    let began = world.now();
    must(&mut world, a, async |fs| {
        move_all(&fs, Duration::ZERO).await?;
        for n in 0..FILES {
            fs.link(&format!("far/n{n}"), &format!("d/link{n}")).await?;
            fs.unlink(&format!("d/link{n}")).await?;
        }
        fs.syncfs().await
    });
    assert!(world.now() - began < millis(300), "it took {:?}", world.now() - began);
    assert_eq!(moved(&mut world, b), FILES);
    world.audit();
}

/// Strikes at one moment after another in a run of moves, and then has `check` look at the world.
fn during_moves(
    fault: impl Fn(&mut World, ClientId, ShardId),
    check: impl Fn(&mut World, ClientId, ClientId),
) {
    for (moment, shard) in every_moment().step_by(2).flat_map(|it| [(it, ShardId(0)), (it, ShardId(1))]) {
        let (mut world, a, b) = two_trees(Settings::default().latency);
        let mover = world.spawn(a, async |fs| move_all(&fs, Duration::from_micros(50)).await);
        world.run_for(moment);
        fault(&mut world, a, shard);
        check(&mut world, a, b);
        world.heal();
        world.run_until(secs(10), |_| mover.is_done());
        moved(&mut world, b);
        world.audit();
    }
}

#[test]
fn an_election_in_a_run_of_moves_loses_none() {
    during_moves(
        |world, _, shard| world.leader(shard).into_iter().for_each(|leader| world.crash(leader)),
        |world, a, b| {
            world.run_for(secs(10));
            assert_eq!((syncfs(world, a), moved(world, b), evictions(world)), (Ok(()), FILES, 0));
        },
    );
}

#[test]
fn a_mount_that_dies_in_a_run_of_moves_leaves_a_prefix_and_costs_one_wait() {
    during_moves(
        |world, a, _| world.crash_client(a),
        |world, _, b| {
            let began = world.now();
            moved(world, b);
            assert!(world.now() - began < secs(3), "it took {:?}", world.now() - began);
        },
    );
}

#[test]
fn an_eviction_from_either_shard_in_a_run_of_moves_is_loud_and_leaves_a_prefix() {
    during_moves(
        |world, a, shard| SERVERS[usize::from(shard.0)].into_iter().for_each(|server| world.cut(a, server)),
        |world, a, b| {
            world.run_for(millis(100));
            let seen = moved(world, b);
            world.heal();
            assert!(seen < FILES);
            assert_eq!((syncfs(world, a), moved(world, a)), (LOST, seen));
        },
    );
}

#[test]
fn a_reader_beside_a_run_of_moves_aborts_none_and_waits_only_briefly() {
    let (mut world, a, b) = two_trees(millis(5));
    let mover = world.spawn(a, async |fs| move_all(&fs, millis(5)).await.and(fs.syncfs().await));
    while !mover.is_done() {
        let listing = world.spawn(b, async |fs| fs.ls("far").await);
        assert!(world.run_until(millis(400), |_| listing.is_done()));
        world.run_for(millis(20));
    }
    assert_eq!((world.join(mover), moved(&mut world, b), evictions(&mut world)), (Ok(()), FILES, 0));
    world.audit();
}

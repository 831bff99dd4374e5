//! Servers are replaced one at a time under load, and the shards then log a later format.

use std::cell::Cell;
use std::rc::Rc;

use deputy_proto::Format;
use deputy_sim::millis;

use super::*;

fn roll(world: &mut World) {
    for server in world.servers() {
        world.crash(server);
        world.run_for(millis(300));
        world.restart(server);
        world.run_for(secs(4));
    }
}

fn formats(world: &mut World) -> Vec<Format> {
    world.await_that("every shard had a leader", |world| world.shards().all(|it| world.leader(it).is_some()));
    world.shards().map(|shard| world.shard(shard).format()).collect()
}

#[test]
fn a_rolling_upgrade_under_moves_across_shards_loses_nothing_and_evicts_nobody() {
    for (seed, settings) in (0..).zip([sharded(2), sharded(2).checkpointing_constantly()]) {
        let mut world = World::new(seed, Settings { varies_policy: true, ..settings });
        let (mover, reader) = (world.add_client(), world.add_client());
        let (dir, is_over) = (remote_dir(&mut world, (mover, reader)), Rc::new(Cell::new(false)));
        let (target, stop) = (dir.clone(), is_over.clone());
        let moves = world.spawn(mover, async move |fs| {
            let mut count = 0;
            while !stop.get() {
                fs.put("new", "bytes").await?;
                fs.rename("new", &format!("{target}/{count}")).await.and(fs.syncfs().await)?;
                fs.sleep(millis(50)).await;
                count += 1;
            }
            FsResult::Ok(count)
        });
        roll(&mut world);
        assert_eq!(formats(&mut world), [Format::NEWEST; 2]);
        for (shard, expected) in [(1, [Format::NEWEST, Format::Next]), (0, [Format::Next; 2])] {
            world.upgrade(ShardId(shard), Format::Next);
            world.run_for(secs(1));
            roll(&mut world);
            assert_eq!(formats(&mut world), expected);
        }
        is_over.set(true);
        let count = world.join(moves).unwrap();
        assert!(count > 100);
        assert_eq!(must(&mut world, reader, async move |fs| fs.ls(&dir).await).len(), count + 1);
        assert_eq!(evictions(&mut world), 0);
        world.audit();
    }
}

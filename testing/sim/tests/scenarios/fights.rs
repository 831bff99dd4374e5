//! What is fought over costs a bounded number of recalls, and no wait for a timer.

use deputy_client::Call;
use deputy_proto::ShardId;
use deputy_sim::{World, millis, secs};

use super::{cluster, must};

fn recalls(world: &World) -> u64 {
    world.shard(ShardId(0)).status().recalls
}

#[test]
fn a_file_that_is_replaced_and_read_in_turn_draws_one_round_of_recalls_each_way() {
    let (mut world, a, b) = cluster();
    for round in 0..10 {
        let before = [a, b].map(|client| world.counters(client).blocking_round_trips);
        must(&mut world, a, async |fs| {
            fs.put("d/new", "text").await.and(fs.rename("d/new", "d/state").await)
        });
        must(&mut world, b, async |fs| fs.cat("d/state").await);
        let after = [a, b].map(|client| world.counters(client).blocking_round_trips);
        assert!(
            round < 4 || after == before.map(|count| count + 1),
            "round {round}: {before:?} to {after:?}"
        );
    }
    world.audit();
}

#[test]
fn a_writer_that_is_watched_is_not_asked_for_each_stat_of_its_directory() {
    let (mut world, a, b) = cluster();
    let dir = must(&mut world, a, async |fs| fs.stat("d").await).ino;
    let asked = world.counters(a).queries;
    let before = recalls(&world);
    for number in 0..20 {
        must(&mut world, a, async move |fs| fs.touch(&format!("d/{number}")).await);
        must(&mut world, b, async move |fs| fs.call(Call::GetAttr { ino: dir }).await);
    }
    assert_eq!((recalls(&world) - before, world.counters(a).queries - asked), (2, 0));
    world.audit();
}

#[test]
fn a_writer_that_always_has_an_upload_under_way_shares_its_directory_too() {
    let (mut world, a, b) = cluster();
    let dir = must(&mut world, a, async |fs| fs.stat("d").await).ino;
    world.script_store([millis(20); 100]);
    let writer = world.spawn(a, async |fs| {
        for number in 0..200 {
            fs.put(&format!("d/{number}"), vec![b'x'; 5000]).await.unwrap();
            fs.sleep(millis(2)).await;
        }
    });
    world.run_for(millis(10));
    let before = recalls(&world);
    (0..10).for_each(|_| _ = must(&mut world, b, async move |fs| fs.call(Call::GetAttr { ino: dir }).await));
    assert_eq!(recalls(&world) - before, 1);
    world.join(writer);
    world.audit();
}

#[test]
fn listings_without_a_break_leave_several_writers_half_their_time() {
    let changes = [false, true].map(|is_listed| {
        let (mut world, _, reader) = cluster();
        let writers = [(); 4].map(|()| world.add_client());
        for (number, writer) in writers.into_iter().enumerate() {
            world.spawn(writer, async move |fs| {
                for file in 0..2000 {
                    let path = format!("d/w{number}-{file}");
                    fs.touch(&path).await.and(fs.unlink(&path).await).unwrap();
                    fs.sleep(millis(1) / 2).await;
                }
            });
        }
        world.run_for(millis(300));
        let lister = is_listed.then(|| {
            world.spawn(reader, async |fs| {
                for _ in 0..200 {
                    fs.ls("d").await.unwrap();
                }
            })
        });
        let count = |world: &World| writers.iter().map(|&it| world.counters(it).changes).sum::<u64>();
        let before = count(&world);
        world.run_for(secs(1) / 2);
        let changes = count(&world) - before;
        assert!(lister.is_none_or(|it| !it.is_done()));
        world.run_for(secs(5));
        world.audit();
        changes
    });
    assert!(2 * changes[1] > changes[0], "{changes:?}");
}

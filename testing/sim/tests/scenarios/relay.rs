//! A mount that lacks the store sends its packs through a server.

use deputy_sim::millis;

use super::*;

/// So many new clients, each with a saved directory that is named by its number.
fn writers(world: &mut World, count: usize) -> Vec<(usize, ClientId)> {
    let writer = |number: usize| {
        let client = world.add_client();
        must(world, client, async move |fs| fs.mkdir(&number.to_string()).await.and(fs.syncfs().await));
        (number, client)
    };
    (0..count).map(writer).collect()
}

/// Each writes a file, and `reader` reads them all at once.
fn write_and_read(world: &mut World, writers: &[(usize, ClientId)], reader: ClientId) {
    for &(number, writer) in writers {
        must(world, writer, async move |fs| fs.put(&format!("{number}/f"), number.to_string()).await);
    }
    let read =
        |&(number, _): &(usize, _)| world.spawn(reader, async move |fs| fs.cat(&format!("{number}/f")).await);
    for (number, read) in Vec::from_iter(writers.iter().map(read)).into_iter().enumerate() {
        assert_eq!(world.join(read).unwrap(), number.to_string());
    }
    assert_eq!(evictions(world), 0);
}

#[test]
fn forty_mounts_without_the_store_send_their_packs_through_a_leader_and_lose_nothing() {
    let (mut world, reader, _) = cluster();
    let writers = writers(&mut world, 40);
    world.script_store([millis(500); 1000]);
    writers.iter().for_each(|&(_, writer)| world.set_unanswered_by_store(writer, true));
    write_and_read(&mut world, &writers, reader);
    world.heal();
    world.audit();
}

#[test]
fn a_store_that_is_slow_for_twenty_holders_gets_no_pack_twice() {
    let (mut world, reader, _) = cluster();
    let writers = writers(&mut world, 20);
    world.script_store([secs(2); 1000]);
    write_and_read(&mut world, &writers, reader);
    assert_eq!(world.repeated_uploads(), 0);
}

#[test]
fn an_upload_is_relayed_only_once_a_reader_waits() {
    let (mut world, a, b) = cluster();
    world.set_unanswered_by_store(a, true);
    must(&mut world, a, async |fs| fs.put("d/f", "bytes").await);
    world.run_for(secs(20));
    assert_eq!(world.repeated_uploads(), 0);
    let listing = world.spawn(b, async |fs| assert_eq!(fs.ls("d").await.unwrap(), ["f", "old"]));
    assert!(world.run_until(millis(1200), |_| listing.is_done()));
}

#[test]
fn a_server_that_dies_at_any_step_of_relaying_loses_nothing() {
    for step in 0..20 {
        let (mut world, a, b) = cluster();
        world.script_store([millis(100); 100]);
        world.set_unanswered_by_store(a, true);
        must(&mut world, a, async |fs| fs.put("d/f", "bytes").await);
        let read = world.spawn(b, async |fs| fs.cat("d/f").await);
        world.run_for(millis(240 + 7 * step));
        let leader = world.leader(ShardId(0)).unwrap();
        world.cut_power(leader);
        assert_eq!(world.join(read).unwrap(), "bytes");
        assert_eq!(syncfs(&mut world, a), Ok(()));
        world.heal();
        world.audit();
    }
}

//! The times of a directory that several clients change. Their clocks are hours apart.

use deputy_proto::Attr;

use super::*;

fn attr(world: &mut World, client: ClientId) -> Attr {
    must(world, client, async |fs| fs.stat("d").await).attr
}

/// Has each client make directories in `d` in turn, which splits it.
fn share(world: &mut World, clients: [ClientId; 2]) {
    for number in 0..6 {
        must(world, clients[number % 2], async move |fs| fs.mkdir(&format!("d/{number}")).await);
    }
}

#[test]
fn every_change_alters_the_mtime_whoever_has_the_slower_clock() {
    for pause in [Duration::ZERO, secs(30)] {
        let (mut world, a, b) = cluster();
        for (round, (writer, reader)) in [(a, b), (b, a)].into_iter().cycle().take(8).enumerate() {
            let before = attr(&mut world, reader).mtime;
            must(&mut world, writer, async move |fs| fs.touch(&format!("d/{round}")).await);
            world.run_for(pause);
            assert!(attr(&mut world, reader).mtime.0.abs_diff(before.0) >= 1000, "round {round}");
        }
        world.audit();
    }
}

#[test]
fn a_shared_directory_is_shown_without_a_query() {
    let (mut world, a, b) = cluster();
    share(&mut world, [a, b]);
    assert_eq!(attr(&mut world, b).nlink, 1);
    let asks = world.counters(b).queries;
    (0..100).for_each(|_| _ = attr(&mut world, b));
    assert_eq!(world.counters(b).queries, asks);
    world.audit();
}

#[test]
fn true_times_come_back_to_a_client_that_never_stops_using_the_directory() {
    let (mut world, a, b) = cluster();
    share(&mut world, [a, b]);
    let walker = world.add_client();
    for _ in 0..50 {
        must(&mut world, walker, async |fs| fs.stat("d/0").await.and(fs.stat("d").await));
        world.run_for(deputy_sim::millis(100));
    }
    let seen = attr(&mut world, walker);
    assert_eq!((seen.nlink, seen, seen), (8, attr(&mut world, a), attr(&mut world, b)));
    world.audit();
}

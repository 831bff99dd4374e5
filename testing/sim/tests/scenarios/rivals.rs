//! What a call keeps while it waits for something else, and other mounts want what it has.

use deputy_client::{NewInode, SetAttr, Victim};
use deputy_proto::{Ino, OpenMode, Place};
use deputy_sim::{Task, millis, place};

use super::*;

fn start(world: &mut World, client: ClientId, call: Call) -> Task<FsResult<()>> {
    world.spawn(client, async move |fs| fs.call(call).await.map(drop))
}

fn chmod(ino: Ino) -> Call {
    Call::SetAttr { ino, handle: None, set: SetAttr { perm: Some(0o777), ..SetAttr::default() } }
}

fn touch(place: Place) -> Call {
    Call::Make { place, perm: 0o666, inode: NewInode::File }
}

/// Adds a mount that has made `call`, and is then so far away that its rights take `round_trip` to get.
fn add_distant_holder(world: &mut World, call: Call, round_trip: Duration) {
    let holder = world.add_client();
    must(world, holder, async move |fs| fs.call(call).await.and(fs.syncfs().await));
    world.set_distance(holder, round_trip);
}

/// Makes the directory `e`, and returns it with one file that is numbered before it and one after.
fn directory_between_files(world: &mut World, client: ClientId) -> (Ino, Ino, Ino) {
    must(world, client, async |fs| {
        let (before, dir) = (fs.stat("d/old").await?.ino, fs.mkdir("d/e").await?);
        let after = fs.touch("d/e/after").await?;
        assert!(before < dir && dir < after);
        fs.syncfs().await.map(|()| (before, dir, after))
    })
}

#[test]
fn a_call_keeps_its_name_against_a_younger_one_whatever_it_waits_for() {
    for waits_for_an_earlier_inode in [false, true] {
        let (mut world, a, b) = cluster();
        let (before, dir, after) = directory_between_files(&mut world, a);
        let ino = if waits_for_an_earlier_inode { before } else { after };
        add_distant_holder(&mut world, chmod(ino), millis(600));
        let older = start(&mut world, a, Call::Link { ino, place: place(dir, "x") });
        world.run_for(millis(300));
        let younger = start(&mut world, b, touch(place(dir, "x")));
        assert_eq!([older, younger].map(|it| world.join(it)), [Ok(()), Err(FsError::Exists)]);
        world.audit();
    }
}

#[test]
fn a_call_gives_its_name_up_to_an_older_one() {
    let (mut world, a, b) = cluster();
    let (_, dir, after) = directory_between_files(&mut world, a);
    let (from, to) = (place(Ino::ROOT, "source"), place(dir, "x"));
    must(&mut world, b, async |fs| fs.touch("source").await.and(fs.syncfs().await));
    add_distant_holder(&mut world, chmod(Ino::ROOT), millis(600));
    add_distant_holder(&mut world, chmod(after), millis(330));
    let older = start(&mut world, b, Call::Rename { from, to, victim: Victim::None });
    world.run_for(millis(400));
    let younger = start(&mut world, a, Call::Link { ino: after, place: place(dir, "x") });
    assert_eq!([older, younger].map(|it| world.join(it)), [Ok(()), Err(FsError::Exists)]);
    world.audit();
}

#[test]
fn a_call_does_not_wait_on_a_younger_ones_query() {
    let (mut world, a, b) = cluster();
    let (_, dir, after) = directory_between_files(&mut world, a);
    add_distant_holder(&mut world, chmod(dir), millis(300));
    add_distant_holder(&mut world, chmod(after), millis(600));
    must(&mut world, b, async |fs| fs.stat("d").await);
    // It can't ask for the file before it knows the name.
    let older = start(&mut world, b, Call::Unlink { place: place(dir, "after") });
    world.run_for(millis(100));
    start(&mut world, b, chmod(after));
    world.run_for(millis(100));
    let before = world.counters(b).blocking_round_trips;
    assert_eq!(world.join(older), Ok(()));
    assert_eq!(world.counters(b).blocking_round_trips - before, 1);
}

/// How many queries `call` takes, if a rival makes its own call a moment after it has begun.
fn queries_beside(world: &mut World, (client, call): (ClientId, Call), rival: (ClientId, Call)) -> u64 {
    let before = world.counters(client).queries;
    let task = start(world, client, call);
    world.run_for(millis(100));
    start(world, rival.0, rival.1);
    assert_eq!(world.join(task), Ok(()));
    world.counters(client).queries - before
}

#[test]
fn a_lookup_that_waits_for_an_inode_does_not_ask_for_its_name_again() {
    let (mut world, a, b) = cluster();
    let (_, dir, after) = directory_between_files(&mut world, a);
    world.run_for(secs(5));
    must(&mut world, b, async move |fs| fs.list(dir).await);
    add_distant_holder(&mut world, chmod(after), millis(300));
    let name = place(dir, "after");
    assert_eq!(queries_beside(&mut world, (b, Call::Lookup { place: name.clone() }), (a, touch(name))), 1);
    world.audit();
}

#[test]
fn an_open_keeps_its_file_while_it_asks_whether_that_is_still_mapped() {
    let (mut world, a, b) = cluster();
    let ino = must(&mut world, a, async |fs| fs.stat("d/old").await).ino;
    let mapper = world.add_client();
    must(&mut world, mapper, async |fs| reserve_old(&fs).await);
    must(&mut world, b, async move |fs| fs.call(chmod(ino)).await);
    world.set_distance(mapper, millis(300));
    let open = Call::Open { ino, mode: OpenMode::MAP_READ };
    assert_eq!(queries_beside(&mut world, (b, open), (a, chmod(ino))), 1);
}

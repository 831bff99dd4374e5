//! Servers that run out of room while clients have calls answered and unsaved.

use deputy_proto::Reply;
use deputy_shard::Headroom;

use super::*;

const SOME: Headroom = Headroom { room_bytes: 1, reserve_bytes: 1 << 20, ..Headroom::UNLIMITED };
const NONE: Headroom = Headroom { room_bytes: 0, ..SOME };

#[test]
fn what_was_answered_before_the_refusal_arrived_is_saved_even_by_the_next_leader() {
    for has_new_leader in [false, true] {
        let (mut world, a, b) = cluster();
        world.set_headroom(SOME);
        must(&mut world, a, async |fs| fs.touch("d/first").await.and(fs.syncfs().await));
        // Nothing leaves the client, which goes on as far as its window lets it.
        world.set_store_stalled(true);
        let job = world.spawn(a, async |fs| {
            for number in 0.. {
                match fs.put(&format!("d/{number:0200}"), "x").await {
                    Err(FsError::NoSpace) => return number,
                    outcome => outcome.unwrap(),
                }
            }
            unreachable!()
        });
        world.run_for(secs(2));
        world.set_headroom(NONE);
        if has_new_leader {
            let leader = world.leader(ShardId(0)).unwrap();
            world.crash(leader);
            world.run_for(secs(3));
            world.restart(leader);
            world.set_headroom(NONE);
        }
        let made: usize = world.join(job);
        assert!(made > 100, "{made}");
        world.set_store_stalled(false);
        syncfs(&mut world, a).unwrap();

        assert!(ls(&mut world, b, "d").len() >= made + 2);
        assert_eq!(world.run(b, async |fs| fs.mkdir("d/new").await.map(drop)), Err(FsError::NoSpace));
        must(&mut world, b, async |fs| fs.unlink("d/old").await.and(fs.syncfs().await));
        world.set_headroom(SOME);
        world.run_for(secs(1));
        must(&mut world, b, async |fs| fs.mkdir("d/new").await);
        assert_eq!(evictions(&mut world), 0);
        world.audit();
    }
}

#[test]
fn a_full_shard_lets_attributes_grow_by_half_of_its_reserve_and_can_still_be_emptied() {
    const FULL: Headroom = Headroom { reserve_bytes: 2000, ..NONE };
    let (mut world, a, _) = cluster();
    let path = |number: usize| format!("d/{number}");
    for number in 0..1000 {
        must(&mut world, a, async move |fs| fs.touch(&path(number)).await);
    }
    syncfs(&mut world, a).unwrap();
    let bytes = |world: &mut World| world.shard(ShardId(0)).namespace().attribute_bytes();
    let when_full = bytes(&mut world);
    // Each file gets a mode of its own, so that no page finds a better model.
    let refused = (0..1000).find(|&number| {
        world.set_headroom(FULL);
        world.run(a, async move |fs| fs.chmod(&path(number), number as u16).await.and(fs.syncfs().await))
            == Err(FsError::NoSpace)
    });
    let grown = bytes(&mut world) - when_full;
    assert!(refused > Some(50) && (1000..1100).contains(&grown), "{refused:?}, {grown}");

    assert_eq!(world.run(a, async |fs| fs.rename("d/999", "d/x").await), Err(FsError::NoSpace));
    must(&mut world, a, async |fs| fs.chmod("d", 0o700).await.and(fs.rename("d/999", "d/998").await));
    for number in 0..100 {
        must(&mut world, a, async move |fs| fs.unlink(&path(number)).await.and(fs.syncfs().await));
    }
    world.set_headroom(FULL);
    world.run_for(secs(1));
    must(&mut world, a, async |fs| fs.chmod("d/998", 0o600).await.and(fs.syncfs().await));
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

#[test]
#[should_panic(expected = "known issue: creates count as changes of attributes")]
fn a_replica_that_has_caught_up_with_a_full_shard_lets_attributes_change() {
    const FULL: Headroom = Headroom { reserve_bytes: 2000, ..NONE };
    let (mut world, a, _) = cluster();
    let leader = world.leader(ShardId(0)).unwrap();
    let mut placement = Vec::from_iter(world.servers());
    placement.sort_by_key(|&server| server == leader);
    let late = placement[0];
    world.crash(late);
    for number in 0..200 {
        must(&mut world, a, async move |fs| fs.touch(&format!("d/{number}")).await);
    }
    syncfs(&mut world, a).unwrap();
    world.restart(late);
    world.set_headroom(FULL);
    world.run_for(secs(5));
    world.place(ShardId(0), placement);
    world.run_for(secs(5));
    assert_eq!(world.leader(ShardId(0)), Some(late));

    world.set_headroom(FULL);
    world.run_for(secs(1));
    let outcome = world.run(a, async |fs| fs.chmod("d/old", 0o600).await.map(drop));
    assert_eq!(outcome, Ok(()), "known issue: creates count as changes of attributes");
}

#[test]
fn a_large_directory_that_is_due_to_move_as_the_servers_fill_up_stops_nothing() {
    const FILES: u32 = 1500;
    for job in 0..4 {
        let mut world = World::new(0, sharded(2));
        world.run_for(secs(3));
        world.set_headroom(SOME);
        let [a, b] = [(); 2].map(|()| world.add_client_with(|config| config.busy_entries = FILES));
        must(&mut world, a, async |fs| fs.mkdir("d").await.and(fs.touch("d/old").await));
        remote_dir(&mut world, (b, a));
        // The top that follows a short-lived one stays until it is busy.
        must(&mut world, a, async move |fs| fs.mkdir("d/brief").await);
        must(&mut world, b, async |fs| fs.touch("d/brief/f").await);
        must(&mut world, a, async move |fs| {
            fs.unlink("d/brief/f").await.and(fs.rmdir("d/brief").await)?;
            touch_many(&fs, "d/other", job).await.and(fs.mkdir("d/busy").await)
        });
        must(&mut world, b, async |fs| {
            touch_many(&fs, &format!("d/busy/{:0250}", 0), FILES as usize).await.and(fs.syncfs().await)
        });

        world.drop_replies(b, Some(|reply| matches!(reply, Reply::Saved { window: 0, .. })));
        world.set_headroom(NONE);
        must(&mut world, b, async |fs| fs.touch("d/busy/last").await);
        world.drop_replies(b, None);
        world.reset_connections(b);
        must(&mut world, b, async |fs| fs.unlink("d/old").await.and(fs.syncfs().await));
        assert_eq!(evictions(&mut world), 0);
    }
}

#[test]
fn statfs_shows_what_its_own_client_has_saved_at_once_and_the_rest_within_a_second() {
    let (mut world, a, b) = cluster();
    let count = async |fs: Fs| fs.call(deputy_client::op::StatFs {}).await.unwrap().used.inodes;
    assert_eq!([a, b].map(|client| world.run(client, count)), [3, 3]);
    let queries = world.counters(b).queries;
    must(&mut world, a, async |fs| fs.touch("d/new").await.and(fs.syncfs().await));
    assert_eq!([a, b].map(|client| world.run(client, count)), [4, 3]);
    assert_eq!(world.counters(b).queries, queries);
    world.run_for(secs(1));
    assert_eq!(world.run(b, count), 4);
}

/// How many seconds a removed file keeps its room after another client's last close, which comes `held` after the removal.
fn seconds_until_its_room_is_back(held: Duration) -> u32 {
    let (mut world, a, b) = cluster_with(Settings::default(), |config| config.has_kernel = true);
    let count = async |fs: Fs| fs.call(deputy_client::op::StatFs {}).await.unwrap().used.inodes;
    let file = must(&mut world, b, async |fs| fs.open(fs.stat("d/old").await?.ino).await);
    must(&mut world, a, async |fs| fs.unlink("d/old").await.and(fs.syncfs().await));
    world.run_for(held);
    assert_eq!(world.run(a, count), 3);
    must(&mut world, b, async move |fs| fs.close(file).await);
    let is_back = |_: &u32| {
        world.run_for(secs(1));
        world.run(a, count) == 2
    };
    (1..=22).find(is_back).expect("it comes back")
}

#[test]
#[should_panic(expected = "known issue: room comes back late")]
fn a_removed_file_gives_its_room_back_ten_seconds_after_another_mounts_last_close() {
    let seconds = Vec::from_iter((1..=15).map(|held| seconds_until_its_room_is_back(secs(held))));
    assert!(seconds.iter().all(|&it| it <= 12), "known issue: room comes back late: {seconds:?}");
}

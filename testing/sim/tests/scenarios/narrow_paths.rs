//! Healthy mounts whose bytes move slowly, though the leader's own writes are quick. Each scenario first holds without its trigger.

use deputy_client::NewInode;
use deputy_proto::ServerId;
use deputy_sim::{millis, place};

use super::*;

/// Sizes are a thousandth of the usual: so many idle mounts share 200 Mbit/s, and each writes 20 MiB. Another lists their directories.
fn list_behind_a_burst(writers: usize) {
    let (mut world, reader, _) = cluster();
    let writers = Vec::from_iter((0..writers).map(|number| {
        let writer = world.add_client_with(|config| {
            (config.batch_bytes, config.max_backlog_bytes) = (8 << 10, 128 << 10);
            config.min_shared_bytes = usize::MAX;
        });
        let dir = must(&mut world, writer, async move |fs| fs.mkdir(&number.to_string()).await);
        assert_eq!(syncfs(&mut world, writer), Ok(()));
        (writer, dir)
    }));
    world.run_for(secs(5));
    world.throttle_link(25_000);
    for (number, &(writer, _)) in writers.iter().enumerate() {
        world.spawn(writer, async move |fs| {
            for file in 0..20 {
                fs.put(&format!("{number}/{file}"), vec![file; 1 << 10]).await.unwrap();
            }
        });
    }
    world.run_for(millis(200));
    let listings = Vec::from_iter(
        writers.iter().map(|&(_, dir)| world.spawn(reader, async move |fs| fs.list(dir).await)),
    );
    listings.into_iter().for_each(|listing| assert!(!world.join(listing).unwrap().is_empty()));
    assert_eq!(evictions(&mut world), 0);
}

#[test]
#[should_panic(expected = "known issue: a burst behind one link")]
fn a_burst_of_sixteen_writers_behind_one_link_evicts_none() {
    list_behind_a_burst(1);
    assert!(!evicts_a_healthy_mount(|| list_behind_a_burst(16)), "known issue: a burst behind one link");
}

/// A mount writes a file on shard 1 under a lock of shard 0, which another then wants. Writes to the `slow` prefixes take 3 s.
fn hand_a_lock_over(slow: &[u16]) {
    let (mut world, a, b) = cluster_with(sharded(2), |_| ());
    let path = format!("{}/new", remote_dir(&mut world, (a, b)));
    let theirs = must(&mut world, b, async |fs| open_old(&fs).await);
    world.run_for(secs(10));
    slow.iter().for_each(|&shard| world.set_prefix_lag(ShardId(shard), secs(3)));
    must(&mut world, a, async move |fs| {
        let locked = lock_old(&fs, Mode::Write).await?;
        fs.put(&path, "under the lock").await.and(fs.close(locked).await)
    });
    let began = world.now();
    must(&mut world, b, async move |fs| fs.call(flock(theirs, Mode::Write, true)).await);
    assert!(world.now() - began > secs(2), "the lock did not wait for the file");
    assert_eq!(evictions(&mut world), 0);
}

#[test]
#[should_panic(expected = "known issue: one slow prefix")]
fn one_slow_prefix_of_the_store_evicts_no_holder_on_another_shard() {
    hand_a_lock_over(&[0, 1]);
    assert!(!evicts_a_healthy_mount(|| hand_a_lock_over(&[1])), "known issue: one slow prefix");
}

/// A mount without the store has packs on shard 1 that take over 3 s to relay. A rename follows them, in a directory that is then listed.
fn list_behind_relays(is_on_their_shard: bool) {
    let (mut world, a, b) = cluster_with(sharded(2), |config| config.min_shared_bytes = usize::MAX);
    let remote = remote_dir(&mut world, (a, b));
    let listed = if is_on_their_shard { remote.clone() } else { "d".into() };
    let (from, to) = (format!("{listed}/from"), format!("{listed}/to"));
    let made = from.clone();
    must(&mut world, a, async move |fs| fs.mkdir(&made).await.and(fs.syncfs().await));
    world.set_unanswered_by_store(a, true);
    for number in 0..20 {
        let path = format!("{remote}/{number}");
        must(&mut world, a, async move |fs| fs.put(&path, "bytes").await);
        world.run_for(secs(4));
    }
    world.script_store([millis(200); 2000]);
    must(&mut world, a, async move |fs| fs.rename(&from, &to).await);
    let began = world.now();
    assert!(must(&mut world, b, async move |fs| fs.ls(&listed).await).contains(&"to".into()));
    assert!(world.now() - began > secs(3), "the listing did not wait for the packs");
    assert_eq!(evictions(&mut world), 0);
}

#[test]
#[should_panic(expected = "known issue: relays for another shard")]
fn relays_for_another_shard_earn_a_holder_as_much_time() {
    list_behind_relays(true);
    assert!(!evicts_a_healthy_mount(|| list_behind_relays(false)), "known issue: relays for another shard");
}

/// A mount with 4 Mbit/s makes symbolic links whose targets have so many bytes, and another lists them.
fn list_links(target_bytes: usize) {
    let (mut world, a, b) = cluster();
    let dir = must(&mut world, a, async |fs| fs.stat("d").await).ino;
    world.set_bandwidth(a, 500_000);
    must(&mut world, a, async move |fs| {
        for number in 0..500 {
            fs.make(place(dir, number.to_string()), NewInode::Symlink(vec![b'x'; target_bytes].into()))
                .await?;
        }
        Ok(())
    });
    assert_eq!((ls(&mut world, b, "d").len(), evictions(&mut world)), (501, 0));
}

#[test]
#[should_panic(expected = "known issue: a large batch on a narrow link")]
fn a_mount_is_not_evicted_while_a_batch_of_large_records_crawls_to_its_leader() {
    list_links(200);
    assert!(!evicts_a_healthy_mount(|| list_links(4000)), "known issue: a large batch on a narrow link");
}

/// Whether a listing ends within half a minute, behind a mount that lacks the store. That refuses one server's packs too.
fn is_relayed_past(refused: fn(&World) -> ServerId) -> bool {
    let (mut world, a, b) = cluster();
    world.set_unanswered_by_store(a, true);
    world.refuse_packs_of(refused(&world));
    must(&mut world, a, async |fs| fs.put("d/new", "bytes").await);
    let listing = world.spawn(b, async |fs| fs.ls("d").await);
    let is_in_time = world.run_until(secs(30), |_| listing.is_done());
    world.heal();
    assert_eq!((world.join(listing).unwrap(), evictions(&mut world)), (vec!["new".into(), "old".into()], 0));
    is_in_time
}

#[test]
#[should_panic(expected = "known issue: a leader that can't relay stays")]
fn a_leader_whose_packs_the_store_refuses_gives_way_to_one_that_can_relay() {
    assert!(is_relayed_past(|world| ServerId((world.leader(ShardId(0)).unwrap().0 + 1) % 3)));
    let is_relayed = is_relayed_past(|world| world.leader(ShardId(0)).unwrap());
    assert!(is_relayed, "known issue: a leader that can't relay stays");
}

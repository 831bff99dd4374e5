//! The two ways in which a job publishes keep their order, whichever shards its files are on.

use deputy_client::SetAttr;
use deputy_proto::ServerId;
use deputy_sim::{Task, millis};

use super::*;

const NEAR: ShardId = ShardId(0);
const FAR: ShardId = ShardId(1);
const FAR_SERVERS: [ServerId; 3] = [ServerId(3), ServerId(4), ServerId(5)];

/// All of `d` is on the near shard, but for `d/p/moved`, `d/p/linked` and the contents of `d/p/out`, which are on the
/// far one. The shards share no server. Everything is saved, and held by the first client.
fn job() -> (World, ClientId, ClientId) {
    let (mut world, a, b) = cluster_with(Settings { servers: 6, ..sharded(2) }, |_| ());
    world.place(FAR, FAR_SERVERS.into());
    must(&mut world, a, async |fs| fs.mkdir("d/p").await.and(fs.mkdir("d/q").await));
    let remote = remote_dir(&mut world, (a, b));
    world.run_for(secs(10));
    must(&mut world, a, async move |fs| {
        fs.rename(&remote, "d/p/out").await?;
        for path in ["d/p/native", "d/q/native", "d/p/out/moved", "d/p/out/linked"] {
            fs.put(path, "old").await?;
        }
        fs.rename("d/p/out/moved", "d/p/moved").await?;
        fs.link("d/p/out/linked", "d/p/linked").await?;
        let shard = async |path| fs.stat(path).await.map(|stat| stat.ino.origin());
        assert_eq!([shard("d/p/native").await?, shard("d/p/moved").await?], [NEAR, FAR]);
        fs.chmod("d", 0o777).await.and(fs.syncfs().await)
    });
    (world, a, b)
}

async fn append(fs: &Fs, path: &str) -> FsResult<()> {
    let file = fs.open(fs.stat(path).await?.ino).await?;
    fs.append(file, "+new").await.and(fs.close(file).await)
}

#[derive(Clone, Copy, Debug)]
enum Signal {
    Create,
    Mkdir,
    Remove,
    Chmod,
    RenameDirectory,
}

impl Signal {
    async fn give(self, fs: &Fs) -> FsResult<()> {
        match self {
            Signal::Create => fs.touch("d/p/DONE").await.map(drop),
            Signal::Mkdir => fs.mkdir("d/p/DONE").await.map(drop),
            Signal::Remove => fs.unlink("d/p/native").await,
            Signal::Chmod => fs.chmod("d/p/native", 0o400).await,
            Signal::RenameDirectory => fs.rename("d/p", "d/final").await,
        }
    }

    async fn is_seen(self, fs: Fs) -> bool {
        match self {
            Signal::Create | Signal::Mkdir => fs.stat("d/p/DONE").await.is_ok(),
            Signal::Remove => fs.stat("d/p/native").await.is_err(),
            Signal::Chmod => fs.stat("d/p/native").await.unwrap().attr.perm == 0o400,
            Signal::RenameDirectory => fs.stat("d/final").await.is_ok(),
        }
    }
}

/// Each file on the far shard, with each signal that must follow a change to it.
fn cases() -> impl Iterator<Item = (&'static str, Signal)> {
    use Signal::*;
    let in_directory = |file| [Create, Mkdir, Remove, Chmod, RenameDirectory].map(|signal| (file, signal));
    let files = ["d/p/moved", "d/p/linked", "d/p/out/linked"];
    files.into_iter().flat_map(in_directory).chain([("d/p/out/f", RenameDirectory)])
}

/// Changes `file` and gives the signal, neither of which may wait.
fn publish(world: &mut World, client: ClientId, (file, signal): (&'static str, Signal)) {
    let before = world.counters(client).blocking_round_trips;
    must(world, client, async move |fs| append(&fs, file).await.and(signal.give(&fs).await));
    assert_eq!(world.counters(client).blocking_round_trips, before, "{file}, {signal:?}");
}

fn is_seen(world: &mut World, client: ClientId, signal: Signal) -> bool {
    world.run(client, async move |fs| signal.is_seen(fs).await)
}

fn pause_far_shard(world: &mut World) {
    FAR_SERVERS.into_iter().for_each(|server| world.pause(server));
}

#[test]
fn a_crash_leaves_no_signal_without_what_came_before_it() {
    for case @ (_, signal) in cases() {
        let (mut world, a, b) = job();
        world.set_store_stalled(true);
        publish(&mut world, a, case);
        world.run_for(secs(3));
        world.crash_client(a);
        world.heal();
        assert!(!is_seen(&mut world, b, signal), "{case:?}");
        world.audit();
    }
}

#[test]
fn a_signal_is_lost_with_what_came_before_it_and_earlier_work_is_not() {
    for case @ (_, signal) in cases() {
        let (mut world, a, b) = job();
        world.set_store_stalled(true);
        must(&mut world, a, async |fs| append(&fs, "d/q/native").await);
        publish(&mut world, a, case);
        world.evict(a, FAR);
        world.run_for(secs(10));
        world.heal();
        assert_eq!(syncfs(&mut world, a), LOST);
        assert!(!is_seen(&mut world, a, signal) && !is_seen(&mut world, b, signal), "{case:?}");
        assert_eq!(must(&mut world, b, async |fs| fs.cat("d/q/native").await), "old+new");
        world.audit();
    }
}

#[test]
fn a_loss_cannot_be_accepted_before_all_that_it_takes_with_it_is_known() {
    let (mut world, a, _) = job();
    world.set_store_stalled(true);
    publish(&mut world, a, ("d/p/moved", Signal::Create));
    world.evict(a, FAR);
    world.await_that("the client had heard", |world| world.counters(a).evictions > 0);
    world.heal();
    let accept = |world: &mut World| world.run(a, async |fs| fs.accept_loss().await);
    assert_eq!(accept(&mut world), LOST);
    world.await_that("the other session had ended too", |world| world.counters(a).evictions > 1);
    assert_eq!(accept(&mut world), Ok(()));
    must(&mut world, a, async |fs| fs.touch("d/p/DONE").await.and(fs.syncfs().await));
    world.audit();
}

#[test]
fn closing_a_file_fails_if_its_write_follows_a_loss_on_another_shard() {
    for has_heard in [true, false] {
        let (mut world, a, _) = job();
        world.set_store_stalled(true);
        let file = must(&mut world, a, async |fs| {
            let file = fs.open(fs.stat("d/p/moved").await?.ino).await?;
            append(&fs, "d/p/native").await.and(fs.append(file, "+new").await).and(Ok(file))
        });
        if !has_heard {
            (0..3).for_each(|server| world.cut(ServerId(server), a));
        }
        world.evict(a, NEAR);
        world.await_that("it was evicted", |world| world.shard(NEAR).status().evictions > 0);
        world.run_for(millis(20));
        let close = world.spawn(a, async move |fs| fs.close(file).await);
        world.run_for(millis(20));
        world.reconnect(a);
        assert_eq!(world.join(close), LOST, "{has_heard}");
        world.heal();
        world.audit();
    }
}

#[test]
fn waiting_for_the_store_or_for_a_shard_that_is_down_evicts_nobody() {
    for outage in [|world: &mut World| world.set_store_stalled(true), pause_far_shard] {
        for signal in [Signal::Create, Signal::Chmod, Signal::RenameDirectory] {
            let (mut world, a, b) = job();
            outage(&mut world);
            publish(&mut world, a, ("d/p/moved", signal));
            let reader = world.spawn(b, async move |fs| signal.is_seen(fs).await);
            for _ in 0..4 {
                assert!(!world.run_until(secs(7), |_| reader.is_done()), "{signal:?}");
                world.rotate_leader(NEAR);
            }
            world.heal();
            assert_eq!((world.join(reader), evictions(&mut world)), (true, 0));
            world.audit();
        }
    }
}

#[test]
fn waiting_for_a_shard_with_slow_disks_evicts_nobody() {
    let (mut world, a, b) = job();
    FAR_SERVERS.into_iter().for_each(|server| world.set_disk_lag(server, secs(2)));
    must(&mut world, a, async |fs| {
        append(&fs, "d/p/moved").await.and(append(&fs, "d/p/native").await)?;
        append(&fs, "d/p/moved").await.and(fs.touch("d/p/DONE").await)
    });
    assert!(is_seen(&mut world, b, Signal::Create));
    world.heal();
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

/// The first client renames a directory while a change below it waits for the store. Returns the other's listing, which waits too.
fn rename_above_a_stuck_change_on_a_third_shard() -> (World, ClientId, Task<FsResult<Vec<String>>>) {
    let (mut world, a, b) = cluster_with(sharded(3), |_| ());
    let mut homes = [None, None, None];
    for dir in (0..40).map(|number| format!("dir{number}")) {
        let (name, file) = (dir.clone(), format!("{dir}/f"));
        must(&mut world, b, async move |fs| fs.mkdir(&name).await);
        let shard = must(&mut world, a, async move |fs| fs.touch(&file).await).origin();
        homes[usize::from(shard.0)] = Some(dir);
    }
    homes.rotate_left(must(&mut world, a, async |fs| fs.stat("d/old").await).ino.origin().0.into());
    let [_, Some(top), Some(below)] = homes else { panic!("directories spread") };
    must(&mut world, a, async move |fs| {
        fs.rename(&top, "d/p").await.and(fs.rename(&below, "d/p/out").await).and(fs.syncfs().await)
    });
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| fs.put("d/p/out/x", "x").await);
    must(&mut world, a, async |fs| fs.rename("d/p", "d/final").await);
    let listing = world.spawn(b, async |fs| fs.ls("d").await);
    assert!(!world.run_until(secs(10), |_| listing.is_done()));
    assert_eq!(evictions(&mut world), 0);
    (world, a, listing)
}

#[test]
fn a_rename_across_shards_follows_the_changes_below_it_on_a_third() {
    let (mut world, a, listing) = rename_above_a_stuck_change_on_a_third_shard();
    world.heal();
    assert_eq!(world.join(listing).unwrap(), ["final", "old"]);
    assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));
    world.audit();
}

#[test]
fn a_rename_across_shards_is_lost_with_the_changes_below_it_on_a_third() {
    let (mut world, a, listing) = rename_above_a_stuck_change_on_a_third_shard();
    world.crash_client(a);
    assert_eq!(world.join(listing).unwrap(), ["old", "p"]);
    world.heal();
    world.audit();
}

#[test]
fn a_mount_that_alone_cannot_save_the_earlier_change_is_evicted_on_time() {
    let cut_from_shard = |world: &mut World, a| FAR_SERVERS.into_iter().for_each(|it| world.cut(a, it));
    for fault in [cut_from_shard, |world: &mut World, a| world.set_cut_from_store(a, true)] {
        for signal in [Signal::Create, Signal::Chmod, Signal::RenameDirectory] {
            let (mut world, a, b) = job();
            fault(&mut world, a);
            publish(&mut world, a, ("d/p/moved", signal));
            let reader = world.spawn(b, async move |fs| signal.is_seen(fs).await);
            assert!(world.run_until(millis(5200), |_| reader.is_done()), "{signal:?}");
            assert!(!world.join(reader));
            world.heal();
            world.audit();
        }
    }
}

/// Just after `fault`, the second client needs a change of the first one, which follows work on the far shard.
fn outlasts(fault: impl Fn(&mut World, ServerId, [ClientId; 2])) {
    for beat in (0..20).map(|step| millis(47) * step) {
        let (mut world, a, b) = job();
        // The next server, which clients turn to first, has no replica of that shard. That slows a handover down.
        let leader = FAR_SERVERS[2];
        world.place(FAR, FAR_SERVERS.into_iter().rev().collect());
        world.await_that("the last server led", |world| world.leader(FAR) == Some(leader));
        world.run_for(secs(2));
        let ino = must(&mut world, a, async |fs| fs.stat("d/p/native").await).ino;
        world.run_for(millis(450));
        must(&mut world, b, async |fs| fs.call(Call::StatFs).await);
        world.run_for(beat);
        fault(&mut world, leader, [a, b]);
        publish(&mut world, a, ("d/p/moved", Signal::Chmod));
        must(&mut world, b, async move |fs| fs.call(Call::GetAttr { ino }).await);
        assert_eq!(evictions(&mut world), 0);
    }
}

/// Other shards hear from that leader all along, and it hands over only once it has missed the clients' renewals.
#[test]
fn a_mount_is_not_evicted_while_a_leader_that_no_client_hears_hands_over() {
    outlasts(|world, leader, clients| clients.into_iter().for_each(|client| world.cut(leader, client)));
}

#[test]
fn a_distant_mount_is_not_evicted_while_it_follows_the_other_shard_to_its_next_leader() {
    outlasts(|world, _, [a, _]| {
        world.set_distance(a, millis(1450));
        world.rotate_leader(FAR);
    });
}

#[test]
fn what_is_saved_beside_a_held_change_stays_within_reach() {
    let (mut world, a, b) = job();
    pause_far_shard(&mut world);
    publish(&mut world, a, ("d/p/moved", Signal::Create));
    let reader = world.spawn(b, async |fs| fs.unlink("d/p/native").await.and(fs.cat("d/q/native").await));
    assert!(world.run_until(secs(2), |_| reader.is_done()));
    world.heal();
    assert_eq!((world.join(reader), evictions(&mut world)), (Ok("old".into()), 0));
    world.audit();
}

#[test]
fn a_change_in_another_directory_does_not_wait() {
    for file in ["d/p/moved", "d/p/out/f"] {
        let (mut world, a, b) = job();
        pause_far_shard(&mut world);
        must(&mut world, a, async move |fs| append(&fs, file).await.and(fs.put("d/q/new", "new").await));
        let reader = world.spawn(b, async |fs| fs.cat("d/q/new").await);
        assert!(world.run_until(millis(500), |_| reader.is_done()), "{file}");
        world.heal();
        world.audit();
    }
}

#[test]
fn a_call_that_fails_ties_no_later_work_to_another_shard() {
    let (mut world, a, b) = job();
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| {
        append(&fs, "d/p/moved").await?;
        let (ino, set) = (fs.stat("d/p").await?.ino, SetAttr { size: Some(0), ..SetAttr::default() });
        assert_eq!(fs.call(Call::SetAttr { ino, handle: None, set }).await.err(), Some(FsError::IsDir));
        fs.touch("d/q/new").await
    });
    world.evict(a, FAR);
    world.run_for(secs(10));
    world.heal();
    must(&mut world, b, async |fs| fs.stat("d/q/new").await);
    world.audit();
}

/// The file's node leaves the cache and comes back with no word of where its name is.
#[test]
fn a_change_through_a_descriptor_keeps_its_order() {
    let (mut world, a, b) = job();
    let file = must(&mut world, a, async |fs| fs.open(fs.stat("d/p/out/f").await?.ino).await);
    must(&mut world, b, async |fs| fs.rename("d/p/out/f", "d/q/f").await);
    must(&mut world, a, async |fs| fs.touch("d/q/first").await.and(fs.syncfs().await));
    world.set_store_stalled(true);
    must(&mut world, a, async move |fs| fs.append(file, "new").await.and(fs.touch("d/q/DONE").await));
    world.run_for(secs(3));
    world.crash_client(a);
    assert_eq!(ls(&mut world, b, "d/q"), ["f", "first", "native"]);
    world.heal();
    world.audit();
}

/// Each write has to follow the last, so the batches form a chain, which a reader must not have to wait out.
#[test]
fn writing_to_two_shards_in_turn_neither_deadlocks_nor_piles_up() {
    let (mut world, a, b) = job();
    let writer = world.spawn(a, async |fs| {
        for _ in 0..500 {
            append(&fs, "d/p/moved").await.and(append(&fs, "d/p/native").await)?;
        }
        fs.syncfs().await
    });
    world.run_for(millis(200));
    let reader = world.spawn(b, async |fs| fs.cat("d/p/native").await);
    assert!(world.run_until(millis(200), |_| reader.is_done()) && !writer.is_done());
    assert_eq!(world.join(writer), Ok(()));
    world.audit();
}

#[test]
fn a_lost_removal_takes_with_it_the_removal_of_what_took_its_name() {
    let (mut world, a, b) = job();
    let dir = must(&mut world, a, async |fs| {
        let dir = fs.mkdir("d/p/out/e").await?;
        fs.rename("d/p/out/e", "d/q/e").await.and(fs.syncfs().await).map(|()| dir)
    });
    assert_eq!(dir.origin(), FAR);
    must(&mut world, b, async |fs| fs.ls("d").await);
    world.isolate(a);
    must(&mut world, a, async |fs| {
        fs.rmdir("d/q/e").await?;
        fs.mkdir("d/q/e").await.and(fs.rmdir("d/q/e").await)
    });
    let place = deputy_sim::place(dir, "back");
    must(&mut world, b, async |fs| fs.make(place, deputy_client::NewInode::File).await);
}

#[test]
fn there_is_no_loss_to_refuse_when_an_eviction_only_ends_a_relocation() {
    for (number, shard) in (0..8).flat_map(|number| [(number, NEAR), (number, FAR)]) {
        let (mut world, a, b) = job();
        let name = format!("fresh{number}");
        let mut dir = deputy_proto::Ino::ROOT;
        for _ in 0..=number {
            let name = format!("{name}-{dir}");
            dir = must(&mut world, b, async move |fs| fs.mkdir(&name).await);
        }
        assert_eq!(syncfs(&mut world, b), Ok(()));
        world.evict(a, shard);
        pause_far_shard(&mut world);
        let place = deputy_sim::place(dir, "first");
        world.spawn(a, async |fs| fs.make(place, deputy_client::NewInode::File).await);
        let accepting = world.spawn(a, async |fs| {
            for _ in 0..500 {
                let _ = fs.call(Call::AcceptLoss { seen: fs.losses().await.unwrap().latest }).await;
                fs.sleep(millis(10)).await;
            }
        });
        world.join(accepting);
    }
}

#[test]
fn a_lookup_does_not_show_a_directory_as_it_was_before_it_left_for_a_shard_that_is_down() {
    for number in 0..8 {
        let (mut world, a, b) = job();
        for older in 0..=number {
            must(&mut world, b, async move |fs| fs.mkdir(&format!("d/q/{older}")).await);
        }
        assert_eq!(syncfs(&mut world, b), Ok(()));
        world.run_for(secs(10));
        let path = format!("d/q/{number}");
        let place = must(&mut world, b, async move |fs| fs.locate(&path).await);
        let name = place.clone();
        let dir = must(&mut world, a, async |fs| {
            fs.chmod("d/q", 0o777).await.and(fs.touch("d/p/out/warm").await).and(fs.syncfs().await)?;
            Ok(fs.lookup(name).await?.ino)
        });
        pause_far_shard(&mut world);
        must(&mut world, a, async move |fs| {
            fs.chmod("d/q", 0o777).await?;
            fs.make(deputy_sim::place(dir, "below"), deputy_client::NewInode::Dir).await
        });
        // A lookup that has waited this long makes do with a glimpse.
        let leader = world.leader(NEAR).unwrap();
        world.run_for(millis(10));
        world.cut(a, leader);
        let lookup = world.spawn(b, async |fs| fs.lookup(place).await);
        world.run_for(millis(600));
        world.mend(a, leader);
        world.run_for(secs(1));
        world.heal();
        world.join(lookup).unwrap();
        world.audit();
    }
}

#[test]
#[should_panic(expected = "known issue: fsync waits for every shard")]
fn fsync_of_a_file_does_not_wait_for_unrelated_work_on_a_shard_that_is_away() {
    let (mut world, a, _) = job();
    let file = must(&mut world, a, async |fs| fs.open(fs.stat("d/q/native").await?.ino).await);
    pause_far_shard(&mut world);
    must(&mut world, a, async move |fs| fs.fsync(file).await.and(append(&fs, "d/p/moved").await));
    let sync = world.spawn(a, async move |fs| fs.fsync(file).await);
    let is_in_time = world.run_until(secs(5), |_| sync.is_done());
    world.heal();
    world.join(sync).unwrap();
    assert!(is_in_time, "known issue: fsync waits for every shard");
}

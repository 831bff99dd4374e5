//! Changes that span shards are answered at once, share their commits, and are saved or lost whole.

use deputy_client::NewInode;
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, Note, Place, ServerId};
use deputy_shard::Headroom;
use deputy_sim::{millis, place};

use super::*;

const FILES: usize = 300;
const SERVERS: [[ServerId; 3]; 2] =
    [[ServerId(0), ServerId(1), ServerId(2)], [ServerId(3), ServerId(4), ServerId(5)]];

/// `d` is on one shard and has the files `n0` and so on. `far` is on another, which shares no server with it. The first
/// client holds them all.
pub(super) fn two_trees(latency: Duration) -> (World, ClientId, ClientId) {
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
fn a_goodbye_in_a_run_of_moves_leaves_a_prefix() {
    during_moves(|world, a, _| world.unmount_unsaved(a), |_, _, _| ());
}

#[test]
fn servers_that_fill_up_in_a_run_of_moves_save_all_that_was_answered() {
    let full = Headroom { room_bytes: 0, reserve_bytes: 1 << 20, ..Headroom::UNLIMITED };
    during_moves(
        |world, _, shard| {
            world.set_headroom(full);
            world.leader(shard).filter(|_| shard.0 > 0).into_iter().for_each(|leader| world.crash(leader));
        },
        |world, a, _| {
            world.run_for(secs(10));
            assert_eq!((syncfs(world, a), evictions(world)), (Ok(()), 0));
            world.set_headroom(Headroom::UNLIMITED);
        },
    );
}

#[test]
fn a_loss_in_a_run_of_moves_that_is_accepted_as_soon_as_it_can_be_leaves_no_other() {
    during_moves(
        |world, a, shard| SERVERS[usize::from(shard.0)].into_iter().for_each(|server| world.cut(a, server)),
        |world, a, b| {
            world.run_for(millis(100));
            let seen = moved(world, b);
            world.heal();
            must(world, a, async |fs| {
                while !fs.losses().await?.is_open() || fs.accept_loss().await.is_err() {
                    fs.sleep(millis(1)).await;
                }
                fs.touch("d/after").await.and(fs.link("d/after", "far/after").await).and(fs.syncfs().await)
            });
            assert_eq!((moved(world, a), moved(world, b)), (seen, seen));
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

/// Runs `story` with an empty directory `inbox` on the first shard, which the first client holds. Of the several that it
/// tries, some are bound for the other shard. `story` returns the inode that the second client makes in it.
fn with_an_inbox_that_moves(story: impl Fn(&mut World, (ClientId, ClientId), Ino) -> Ino) {
    let has_moved = |&earlier: &usize| {
        let (mut world, a, b) = two_trees(Settings::default().latency);
        let inbox = must(&mut world, a, async move |fs| {
            touch_many(&fs, "d/earlier", earlier).await?;
            let inbox = fs.mkdir("d/inbox").await?;
            fs.rename("d/inbox", "inbox").await.and(fs.syncfs().await).and(Ok(inbox))
        });
        let made = story(&mut world, (a, b), inbox);
        world.audit();
        made.origin() == ShardId(1)
    };
    assert!((0..6).filter(has_moved).count() > 0);
}

fn make_in(world: &mut World, client: ClientId, dir: Ino) -> Ino {
    must(world, client, async move |fs| {
        let made = fs.make(place(dir, "new"), NewInode::File).await?;
        fs.syncfs().await.and(Ok(made))
    })
}

#[test]
pub(super) fn a_committed_rename_is_applied_though_its_source_has_come_to_the_participant_since() {
    for is_in_doubt in [false, true] {
        with_an_inbox_that_moves(|world, (a, b), inbox| {
            must(world, a, async |fs| fs.rename("d/n0", "inbox/x").await.and(fs.syncfs().await));
            world.lose_decisions_for(a);
            SERVERS[0].into_iter().for_each(|server| world.cut(a, server));
            must(world, a, async |fs| fs.rename("inbox/x", "far/x").await);
            world.await_that("it was prepared", |world| world.shard(ShardId(1)).leftovers().prepared == 1);
            world.run_for(millis(20));
            world.reconnect(a);
            SERVERS[1].into_iter().for_each(|server| world.cut(a, server));
            let made = make_in(world, b, inbox);
            if is_in_doubt {
                world.crash_client(a);
                world.evict(a, ShardId(1));
                world.run_for(secs(3));
            }
            world.heal();
            assert_eq!((ls(world, b, "far"), ls(world, b, "inbox")), (vec!["x".into()], vec!["new".into()]));
            made
        });
    }
}

/// `inbox` arrives with `sub` for its parent, before the participant has applied the move of `sub` into it.
#[test]
fn committed_renames_are_applied_though_a_directory_that_has_come_since_makes_one_look_like_a_cycle() {
    for is_in_doubt in [false, true] {
        with_an_inbox_that_moves(|world, (a, b), inbox| {
            must(world, a, async |fs| {
                fs.mkdir("far/sub").await.and(fs.rename("inbox", "d/inbox").await).and(fs.syncfs().await)
            });
            let changes = |world: &World| world.shard(ShardId(1)).status().changes;
            let before = changes(world);
            must(world, a, async |fs| {
                // While the first is under way, the rest gather in one transaction. Its coordinator is the shard of `d`.
                fs.rename("d/n0", "far/n0").await.and(fs.rename("d/n1", "far/n1").await)?;
                fs.rename("far/sub", "d/inbox/sub").await?;
                fs.rename("d/inbox/sub", "far/sub").await?;
                fs.rename("d/inbox", "far/sub/inbox").await
            });
            world.await_that("they were prepared", |world| {
                changes(world) > before && world.shard(ShardId(1)).leftovers().prepared == 1
            });
            world.lose_decisions_for(a);
            SERVERS[0].into_iter().for_each(|server| world.cut(a, server));
            world.run_for(millis(20));
            world.reconnect(a);
            SERVERS[1].into_iter().for_each(|server| world.cut(a, server));
            let made = make_in(world, b, inbox);
            if is_in_doubt {
                world.crash_client(a);
                world.evict(a, ShardId(1));
                world.run_for(secs(3));
            }
            world.heal();
            assert_eq!(ls(world, b, "far/sub/inbox"), ["new"]);
            made
        });
    }
}

#[test]
fn a_lost_link_is_no_overstep_if_it_arrives_after_its_directory() {
    with_an_inbox_that_moves(|world, (a, b), inbox| {
        must(world, a, async |fs| fs.touch("far/x").await.and(fs.syncfs().await));
        world.isolate(a);
        must(world, a, async |fs| fs.link("far/x", "inbox/x").await);
        let made = make_in(world, b, inbox);
        world.heal();
        assert_eq!((syncfs(world, a), ls(world, b, "inbox")), (LOST, vec!["new".into()]));
        made
    });
}

#[test]
fn a_dead_link_between_two_leaders_leaves_no_transaction_in_doubt() {
    for moment in every_moment().step_by(4) {
        let (mut world, a, b) = two_trees(Settings::default().latency);
        let [near, far] = [0, 1].map(|shard| world.leader(ShardId(shard)).unwrap());
        world.cut(near, far);
        world.cut(far, near);
        world.spawn(a, async |fs| move_all(&fs, Duration::from_micros(50)).await);
        world.run_for(moment);
        world.crash_client(a);
        let listings = world.spawn(b, async |fs| fs.ls("d").await.and(fs.ls("far").await));
        assert!(world.run_until(secs(5), |_| listings.is_done()), "{moment:?}");
        world.run_for(secs(1));
        assert!(world.shards().all(|shard| world.shard(shard).leftovers().notes == 0));
        world.heal();
        moved(&mut world, b);
        world.audit();
    }
}

/// Each leader reaches only its own followers, and those reach each other.
#[test]
fn leaders_that_no_one_server_links_commit_a_move_between_them() {
    let (mut world, a, _) = two_trees(Settings::default().latency);
    for shard in 0..2 {
        let leader = world.leader(ShardId(shard)).unwrap();
        for other in SERVERS[usize::from(1 - shard)] {
            world.cut(leader, other);
            world.cut(other, leader);
        }
    }
    let sync = world.spawn(a, async |fs| fs.rename("d/n0", "far/n0").await.and(fs.syncfs().await));
    let is_in_time = world.run_until(secs(10), |_| sync.is_done());
    world.heal();
    world.join(sync).unwrap();
    assert!(is_in_time);
}

/// The session with the lost change ends only once it has saved the upload before that.
/// One shard evicts the mover before it hears of the move. The mover's lease with the other is still good.
#[test]
fn a_move_that_one_shard_has_lost_is_not_shown_on_the_other() {
    for (servers, lost, kept) in [(SERVERS[1], "far", "d"), (SERVERS[0], "d", "far")] {
        let (mut world, a, b) = two_trees(Settings::default().latency);
        let dir = must(&mut world, a, async move |fs| {
            fs.rename("d/n1", "far/n1").await.and(fs.syncfs().await).and(fs.stat(kept).await)
        });
        servers.into_iter().for_each(|server| world.cut(a, server));
        must(&mut world, a, async |fs| fs.rename("d/n0", "far/n0").await);
        must(&mut world, b, async move |fs| fs.touch(&format!("{lost}/other")).await);
        assert_eq!(ls(&mut world, b, lost).contains(&"n0".into()), lost == "d");
        let lookup = world.spawn(a, async move |fs| fs.lookup(place(dir.ino, "n0")).await.map(drop));
        world.run_for(secs(1));
        world.heal();
        assert_eq!(world.join(lookup), if kept == "d" { Ok(()) } else { Err(FsError::NotFound) });
        world.audit();
    }
}

#[test]
#[should_panic(expected = "Fresh:")]
fn a_change_that_is_shown_after_its_transaction_is_lost_is_caught() {
    probe::plant(Some(Bug::ShowAbortedChanges));
    a_move_that_one_shard_has_lost_is_not_shown_on_the_other();
}

#[test]
fn a_mount_that_has_lost_a_transaction_finds_saved_names_while_the_store_is_away() {
    let (mut world, a, _) = two_trees(Settings::default().latency);
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| fs.put("d/stuck", "bytes").await.and(fs.rename("d/n0", "far/n0").await));
    world.evict(a, ShardId(1));
    world.await_that("it had heard", |world| world.counters(a).evictions > 0);
    let stat = world.spawn(a, async |fs| fs.stat("d/n1").await.and(fs.stat("d").await));
    let moved_back = world.spawn(a, async |fs| fs.stat("d/n0").await);
    // That is longer than a lease, and leaves time for another before the oracle's own limit.
    let is_in_time = world.run_until(secs(3), |_| stat.is_done());
    world.heal();
    world.join(stat).and(world.join(moved_back)).unwrap();
    assert_eq!(syncfs(&mut world, a), LOST);
    world.audit();
    assert!(is_in_time);
}

/// Seed 7614.
#[test]
fn true_times_are_shown_beside_a_lost_transaction_while_the_store_is_away() {
    let (mut world, a, _) = two_trees(Settings::default().latency);
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| fs.put("d/stuck", "bytes").await.and(fs.rename("d/n0", "far/n0").await));
    world.evict(a, ShardId(1));
    world.await_that("it had heard", |world| world.counters(a).evictions > 0);
    let links = must(&mut world, a, async |fs| fs.stat("d").await).attr.nlink;
    assert_ne!(links, 1);
}

#[test]
fn a_directory_shows_the_times_and_links_that_it_had_before_a_lost_transaction() {
    let (mut world, a, _) = two_trees(Settings::default().latency);
    world.set_store_stalled(true);
    let before = must(&mut world, a, async |fs| {
        fs.put("d/stuck", "bytes").await.and(fs.mkdir("d/kept").await)?;
        fs.sleep(secs(4)).await;
        let before = fs.stat("d").await?.attr;
        fs.rename("d/n0", "far/n0").await.and(fs.mkdir("d/lost").await).and(Ok(before))
    });
    world.evict(a, ShardId(1));
    world.await_that("it had heard", |world| world.counters(a).evictions > 0);
    assert_eq!(must(&mut world, a, async |fs| fs.stat("d").await).attr, before);
    world.heal();
    assert_eq!(syncfs(&mut world, a), LOST);
    world.audit();
}

#[test]
fn a_directory_that_its_own_mount_has_left_in_doubt_shows_its_true_times() {
    let (mut world, a, _) = two_trees(Settings::default().latency);
    let before = must(&mut world, a, async |fs| fs.stat("far").await).attr;
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| fs.put("d/stuck", "bytes").await.and(fs.rename("d/n0", "far/n0").await));
    world.run_for(secs(1));
    world.set_notes_lost(true);
    world.evict(a, ShardId(1));
    world.await_that("it had heard", |world| world.counters(a).evictions > 0);
    let stat = world.spawn(a, async |fs| fs.stat("far").await);
    world.run_for(millis(300));
    world.set_notes_lost(false);
    assert_eq!(world.join(stat).unwrap().attr, before);
    world.heal();
    assert_eq!(syncfs(&mut world, a), LOST);
    world.audit();
}

/// The oracle objects if any of these answers shows what was lost, or lacks what the other mount has done since.
#[test]
fn nothing_that_follows_a_lost_transaction_shows_while_the_store_is_away() {
    for (change, reader_acts) in (0..7).flat_map(|change| [(change, false), (change, true)]) {
        let (mut world, a, b) = two_trees(Settings::default().latency);
        must(&mut world, a, async |fs| {
            fs.mkdir("d/sub").await.and(fs.touch("d/sub/f").await).and(fs.mkdir("d/empty").await)?;
            fs.syncfs().await
        });
        world.set_store_stalled(true);
        must(&mut world, a, async move |fs| {
            fs.put("d/stuck", "bytes").await.and(fs.rename("d/n0", "far/n0").await)?;
            match change {
                0 => fs.chmod("d", 0o700).await,
                1 => fs.chmod("d/n1", 0o600).await.and(fs.unlink("d/sub/f").await),
                2 => fs.mkdir("d/new").await.and(fs.rmdir("d/empty").await),
                3 => fs.rename("d/n2", "d/n1").await,
                4 => fs.rename("d/sub", "d/empty").await,
                5 => fs.link("d/n1", "d/sub/new").await,
                _ => fs.rename("d/sub/f", "d/new").await,
            }
        });
        world.evict(a, ShardId(1));
        world.await_that("it had heard", |world| world.counters(a).evictions > 0);
        if reader_acts {
            world.spawn(b, async |fs| fs.unlink("d/n3").await.and(fs.touch("d/other").await));
            world.spawn(b, async |fs| fs.chmod("d/sub", 0o711).await);
            world.run_for(secs(1));
        }
        let paths = [
            "d",
            "d/n0",
            "d/n1",
            "d/n2",
            "d/n3",
            "d/new",
            "d/other",
            "d/empty",
            "d/sub",
            "d/sub/f",
            "d/sub/new",
        ];
        let stats = paths.map(|path| world.spawn(a, async move |fs| fs.stat(path).await));
        world.run_for(secs(2));
        world.heal();
        stats.into_iter().for_each(|stat| _ = world.join(stat));
        assert_eq!(syncfs(&mut world, a), LOST);
        world.audit();
    }
}

/// Shard 1 has prepared a batch with a pack, and the commit has been lost on its way to shard 0.
fn with_a_lost_commit() -> (World, ClientId, ClientId) {
    let (mut world, a, b) = two_trees(millis(5));
    let changes = |world: &World| [0, 1].map(|it| world.shard(ShardId(it)).status().changes);
    let before = changes(&world);
    // The first move keeps the transaction of the second open. Shard 0 has more of that, and so coordinates it.
    must(&mut world, a, async |fs| {
        fs.rename("d/n0", "far/n0").await.and(fs.rename("d/n1", "far/n1").await)?;
        touch_many(&fs, "d/more", 50).await.and(fs.put("far/large", vec![7; 100_000]).await)
    });
    world.await_that("the first move was saved", |world| changes(world) != before);
    SERVERS[0].into_iter().for_each(|server| world.cut(a, server));
    world.run_for(millis(300));
    assert_eq!(changes(&world), [before[0], before[1] + 1]);
    (world, a, b)
}

/// For all that anybody can tell, the disks are from before an eviction that aborted it, and the pack has been collected.
#[test]
fn after_a_cold_start_a_transaction_commits_only_when_its_bytes_are_sure_to_be_there() {
    let (mut world, a, b) = with_a_lost_commit();
    let before = world.shard(ShardId(0)).status().changes;
    world.set_cut_from_store(a, true);
    restart_servers(&mut world);
    readmit(&mut world, a);
    let sync = world.spawn(a, async |fs| fs.syncfs().await);
    world.run_for(secs(10));
    assert_eq!((world.shard(ShardId(0)).status().changes, sync.is_done()), (before, false));

    world.set_cut_from_store(a, false);
    assert_eq!((world.join(sync), moved(&mut world, b), evictions(&mut world)), (Ok(()), 2, 0));
    assert_eq!(must(&mut world, b, async |fs| fs.cat("far/large").await), vec![7; 100_000]);
    world.audit();
}

/// The participant may have been told to abort, and have kept its disks.
#[test]
fn nor_on_a_promise_from_before_the_coordinators_cold_start() {
    for is_evicted in [false, true] {
        let (mut world, a, b) = with_a_lost_commit();
        SERVERS[0].into_iter().for_each(|server| world.crash(server));
        if is_evicted {
            world.evict(a, ShardId(1));
            world.run_for(secs(5));
        }
        SERVERS[0].into_iter().for_each(|server| world.restart(server));
        SERVERS[0].into_iter().for_each(|server| world.mend(a, server));
        let expected = if is_evicted { (LOST, 1) } else { (Ok(()), 2) };
        assert_eq!((syncfs(&mut world, a), moved(&mut world, b)), expected);
        world.audit();
    }
}

/// The first client's last change is waiting at one shard for the other, which is down. Of the `names`, it has changed the first,
/// and merely holds the second.
fn assert_only_changed_names_wait(world: &mut World, (a, b): (ClientId, ClientId), names: [Place; 2]) {
    let [changed, other] = names.map(|name| world.spawn(b, async move |fs| fs.lookup(name).await));
    let is_in_time = world.run_until(secs(2), |_| other.is_done());
    world.run_for(secs(20));
    assert!(!changed.is_done());
    world.heal();
    world.join(changed).and(world.join(other)).unwrap();
    assert_eq!((syncfs(world, a), evictions(world)), (Ok(()), 0));
    world.audit();
    assert!(is_in_time, "another name had to wait");
}

/// Moves a file from `d` to `far`, and stops the shard that sends the first note that `is_lost`.
fn a_shard_goes_down_as_it_sends(is_lost: fn(&Note) -> bool, down: ShardId, round_trip: Duration) {
    let (mut world, a, b) = two_trees(Settings::default().latency);
    // So it need not ask the first shard where that is.
    ls(&mut world, b, "far");
    let [near, far] = must(&mut world, a, async |fs| {
        fs.touch("far/other").await.and(fs.rename("d/n1", "d/x").await).and(fs.syncfs().await)?;
        Ok([fs.stat("d").await?.ino, fs.stat("far").await?.ino])
    });
    if !round_trip.is_zero() {
        world.set_distance(a, round_trip);
        world.run_for(secs(10));
    }
    world.lose_notes(is_lost);
    must(&mut world, a, async |fs| fs.rename("d/n0", "far/n0").await);
    let names = match down {
        ShardId(0) => [place(far, "n0"), place(far, "other")],
        _ => {
            must(&mut world, a, async |fs| fs.touch("d/later").await);
            [place(near, "later"), place(near, "n2")]
        }
    };
    world.run_for(millis(50) + 3 * round_trip);
    SERVERS[usize::from(down.0)].into_iter().for_each(|server| world.pause(server));
    assert_only_changed_names_wait(&mut world, (a, b), names);
}

#[test]
fn other_names_do_not_wait_for_a_coordinator_that_goes_down_just_after_its_commit() {
    a_shard_goes_down_as_it_sends(|note| matches!(note, Note::Decided { .. }), ShardId(0), Duration::ZERO);
}

#[test]
fn other_names_of_a_distant_mount_do_not_wait_for_a_coordinator_that_goes_down() {
    a_shard_goes_down_as_it_sends(|note| matches!(note, Note::Decided { .. }), ShardId(0), millis(400));
}

#[test]
fn other_names_of_a_distant_mount_do_not_wait_for_a_participant_that_goes_down() {
    let is_vote = |note: &Note| matches!(note, Note::Prepared { .. } | Note::Finding { .. });
    a_shard_goes_down_as_it_sends(is_vote, ShardId(1), millis(400));
}

#[test]
fn other_names_do_not_wait_for_a_participant_that_goes_down_just_before_its_vote() {
    a_shard_goes_down_as_it_sends(
        |note| matches!(note, Note::Prepared { .. } | Note::Finding { .. }),
        ShardId(1),
        Duration::ZERO,
    );
}

#[test]
fn hundreds_of_calls_that_wait_for_another_shard_hold_up_no_stat_of_a_saved_file() {
    const WAITERS: usize = deputy_proto::MAX_QUERIES + 64;
    let (mut world, a, b) = two_trees(Settings::default().latency);
    let files = must(&mut world, a, async |fs| {
        let mut files = Vec::new();
        for n in 0..=WAITERS {
            files.push(fs.touch(&format!("d/f{n}")).await?);
        }
        fs.syncfs().await.and(fs.rename("d/n0", "far/n0").await).and(fs.syncfs().await).and(Ok(files))
    });
    SERVERS[1].into_iter().for_each(|server| world.pause(server));
    must(&mut world, a, async |fs| {
        fs.rename("d/n1", "far/n1").await?;
        for n in 1..=WAITERS {
            fs.chmod(&format!("d/f{n}"), 0o600).await?;
        }
        Ok(())
    });
    let stat = |world: &mut World, ino| {
        world.spawn(b, async move |fs| fs.call(deputy_client::op::GetAttr { ino }).await)
    };
    let waiting = Vec::from_iter(files[1..].iter().map(|&ino| stat(&mut world, ino)));
    world.run_for(secs(12));
    assert!(waiting.iter().all(|it| !it.is_done()));

    let of_saved = stat(&mut world, files[0]);
    assert!(world.run_until(secs(5), |_| of_saved.is_done()));
    SERVERS[1].into_iter().for_each(|server| world.resume(server));
    waiting.into_iter().for_each(|task| assert_eq!(world.join(task).unwrap().attr.perm, 0o600));
    assert_eq!(evictions(&mut world), 0);
}

#[test]
fn other_names_do_not_wait_for_a_shard_that_is_down_above_a_moved_directory() {
    let (mut world, a, b) = two_trees(Settings::default().latency);
    let [near, inner] = must(&mut world, a, async |fs| {
        let inner = fs.mkdir("d/inner").await?;
        fs.mkdir("d/sub").await.and(fs.rename("d/inner", "far/inner").await).and(fs.syncfs().await)?;
        Ok([fs.stat("d").await?.ino, inner])
    });
    SERVERS[1].into_iter().for_each(|server| world.pause(server));
    must(&mut world, a, async |fs| fs.rename("d/sub", "far/inner/sub").await);
    world.run_for(millis(50));
    assert_only_changed_names_wait(&mut world, (a, b), [place(inner, "sub"), place(near, "n2")]);
}

#[test]
fn a_leader_reports_a_change_for_as_long_as_it_waits_for_another_shard() {
    let (mut world, a, _) = two_trees(millis(1));
    let obstacles = |world: &World| Vec::from_iter(world.shards().flat_map(|it| world.shard(it).obstacles()));
    world.set_notes_lost(true);
    let sync = world.spawn(a, async |fs| fs.rename("d/n0", "far/n0").await.and(fs.syncfs().await));
    world.run_for(secs(12));
    assert!(matches!(obstacles(&world)[..], [deputy_shard::Obstacle::OtherShards { .. }, ..]));
    world.heal();
    assert_eq!((world.join(sync), evictions(&mut world), obstacles(&world)), (Ok(()), 0, Vec::new()));
}

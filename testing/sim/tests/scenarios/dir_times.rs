//! The times of a directory that several clients change. Their clocks are hours apart.

use std::cell::Cell;
use std::rc::Rc;

use deputy_client::{NewInode, SetAttr, SetTime, op};
use deputy_proto::{Attr, Timestamp};
use deputy_sim::place;

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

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

#[test]
fn every_client_shows_the_true_times_as_soon_as_the_writers_have_synced() {
    for syncs_only_the_directory in [false, true] {
        let (mut world, a, b) = cluster();
        let walker = world.add_client();
        share(&mut world, [a, b]);
        for writer in [a, b] {
            assert_eq!([walker, a, b].map(|client| attr(&mut world, client).nlink), [1; 3]);
            must(&mut world, writer, async move |fs| match syncs_only_the_directory {
                true => fs.fsync(fs.call(op::OpenDir { dir: fs.stat("d").await?.ino }).await?).await,
                false => fs.syncfs().await,
            });
        }
        let seen = attr(&mut world, walker);
        assert_eq!(seen.nlink, 8);
        assert_eq!([a, b, walker].map(|client| attr(&mut world, client)), [seen; 3]);
        world.audit();
    }
}

#[test]
fn only_the_sync_of_a_directorys_last_writer_asks_a_question() {
    let (mut world, a, b) = cluster();
    share(&mut world, [a, b]);
    let asked = [a, b].map(|writer| {
        let before = world.counters(writer).queries;
        must(&mut world, writer, async |fs| fs.syncfs().await);
        world.counters(writer).queries - before
    });
    assert_eq!((asked, attr(&mut world, a).nlink), ([0, 1], 8));
}

#[test]
fn writers_that_sync_at_the_same_moment_do_not_leave_the_directory_to_each_other() {
    let (mut world, a, b) = cluster();
    let walker = world.add_client();
    share(&mut world, [a, b]);
    assert_eq!(attr(&mut world, walker).nlink, 1);
    let syncs = [a, b].map(|writer| world.spawn(writer, async |fs| fs.syncfs().await));
    syncs.into_iter().for_each(|sync| world.join(sync).unwrap());
    assert_eq!(attr(&mut world, walker).nlink, 8);
    world.audit();
}

#[test]
fn a_watched_writer_that_has_synced_does_not_share_its_directory() {
    let (mut world, a, b) = cluster();
    world.run_for(secs(5));
    must(&mut world, a, async |fs| fs.touch("d/first").await);
    attr(&mut world, b);
    must(&mut world, a, async |fs| fs.touch("d/second").await.and(fs.syncfs().await));
    let seen = attr(&mut world, b);
    assert_eq!((seen.nlink, attr(&mut world, b)), (2, seen));
    world.audit();
}

#[test]
fn a_silent_watcher_delays_the_last_writers_sync_by_a_second_and_is_not_evicted() {
    let (mut world, a, b) = cluster();
    let walker = world.add_client();
    share(&mut world, [a, b]);
    must(&mut world, a, async |fs| fs.syncfs().await);
    assert_eq!(attr(&mut world, walker).nlink, 1);
    world.isolate(walker);
    let began = world.now();
    must(&mut world, b, async |fs| fs.syncfs().await);
    let took = world.now() - began;
    assert!((secs(1)..deputy_sim::millis(1500)).contains(&took), "{took:?}");
    world.run_for(secs(5));
    readmit(&mut world, walker);
    assert_eq!((attr(&mut world, walker).nlink, evictions(&mut world)), (8, 0));
    world.audit();
}

#[test]
fn a_client_can_learn_the_true_times_from_writers_that_have_stopped_and_not_synced() {
    let (mut world, a, b) = cluster();
    let reader = world.add_client();
    share(&mut world, [a, b]);
    assert_eq!(attr(&mut world, reader).nlink, 1);
    must(&mut world, reader, async |fs| fs.call(op::LearnTimes { dir: fs.stat("d").await?.ino }).await);
    let seen = attr(&mut world, reader);
    assert_eq!((seen.nlink, attr(&mut world, reader), attr(&mut world, a)), (8, seen, seen));
    world.audit();
}

/// The holder has shown the time of its unsaved change. The other's change is saved first, with an earlier time.
#[test]
fn the_mtime_moves_when_another_changes_a_directory_behind_a_silent_writer_of_one_name() {
    for is_swapped in [false, true] {
        let (mut world, a, b) = cluster();
        let (holder, other) = if is_swapped { (b, a) } else { (a, b) };
        let dir = must(&mut world, other, async |fs| fs.mkdir("e").await);
        let make = move |name| async move |fs: Fs| fs.make(place(dir, name), NewInode::File).await;
        for (client, name) in [(other, "w"), (holder, "x"), (other, "y"), (holder, "mine")] {
            must(&mut world, client, async |fs| fs.save().await);
            must(&mut world, client, make(name));
        }
        must(&mut world, holder, async move |fs| fs.list(dir).await);
        world.isolate(holder);
        let before = must(&mut world, holder, async move |fs| {
            fs.call(op::Unlink { place: place(dir, "mine") }).await?;
            fs.call(op::GetAttr { ino: dir }).await
        });
        must(&mut world, other, make("theirs"));
        readmit(&mut world, holder);
        world.run_for(secs(30));
        assert_eq!(evictions(&mut world), 0);
        assert_ne!(
            must(&mut world, holder, async move |fs| fs.call(op::GetAttr { ino: dir }).await).attr.mtime,
            before.attr.mtime
        );
        world.audit();
    }
}

#[test]
fn the_mtime_moves_even_if_that_writer_is_back_before_its_change_is_ready() {
    for is_swapped in [false, true] {
        let (mut world, a, b) = cluster();
        let (holder, other) = if is_swapped { (b, a) } else { (a, b) };
        let dir = must(&mut world, other, async |fs| fs.mkdir("e").await);
        let make = move |name| async move |fs: Fs| fs.make(place(dir, name), NewInode::File).await;
        for (client, name) in [(other, "w"), (holder, "x"), (other, "y"), (holder, "mine")] {
            must(&mut world, client, async |fs| fs.save().await);
            must(&mut world, client, make(name));
        }
        must(&mut world, holder, async move |fs| fs.list(dir).await);
        let log = must(&mut world, holder, async move |fs| {
            let log = fs.open_in(deputy_proto::OpenMode::WRITE, fs.stat("d/old").await?.ino).await?.0;
            fs.save().await.map(|()| log)
        });
        world.isolate(holder);
        world.set_store_stalled(true);
        let before = must(&mut world, holder, async move |fs| {
            fs.append(log, "ahead of the change").await?;
            fs.call(op::Unlink { place: place(dir, "mine") }).await?;
            fs.call(op::GetAttr { ino: dir }).await
        });
        must(&mut world, other, make("theirs"));
        readmit(&mut world, holder);
        world.run_for(secs(3));
        world.set_store_stalled(false);
        world.run_for(secs(30));
        assert_eq!(evictions(&mut world), 0);
        assert_ne!(
            must(&mut world, holder, async move |fs| fs.call(op::GetAttr { ino: dir }).await).attr.mtime,
            before.attr.mtime
        );
        world.audit();
    }
}

#[test]
fn a_slower_clock_does_not_put_a_directorys_ctime_back() {
    let (mut world, a, b) = cluster();
    for (round, (writer, other)) in [(a, b), (b, a)].into_iter().enumerate() {
        must(&mut world, writer, async move |fs| {
            fs.touch(&format!("d/{round}")).await.and(fs.syncfs().await)
        });
        world.run_for(secs(30));
        let before = attr(&mut world, other).ctime;
        must(&mut world, other, async |fs| fs.chmod("d", 0o777).await);
        assert!(attr(&mut world, other).ctime >= before);
        must(&mut world, other, async |fs| fs.rename("d", "e").await.and(fs.rename("e", "d").await));
        assert!(attr(&mut world, writer).ctime >= before);
    }
    world.audit();
}

#[test]
fn a_time_that_is_set_reads_back_however_closely_another_watches() {
    for makes_a_name_first in [false, true] {
        let (mut world, a, b) = cluster();
        world.run_for(secs(5));
        for round in 0..5 {
            let mtime = Timestamp(1000 + round);
            must(&mut world, a, async move |fs| {
                if makes_a_name_first {
                    fs.touch(&format!("d/{round}")).await?;
                }
                let set = SetAttr { mtime: Some(SetTime::At(mtime)), ..SetAttr::default() };
                fs.call(Call::SetAttr { ino: fs.stat("d").await?.ino, handle: None, set }).await
            });
            for _ in 0..2 {
                let seen = attr(&mut world, b);
                assert_eq!((seen.mtime, seen.nlink), (mtime, 2), "{makes_a_name_first}, round {round}");
            }
        }
        world.audit();
    }
}

#[test]
fn a_time_that_is_set_on_a_shared_directory_reads_back() {
    let (mut world, a, b) = cluster();
    share(&mut world, [a, b]);
    let mtime = Timestamp(1000);
    must(&mut world, a, async move |fs| {
        let set = SetAttr { mtime: Some(SetTime::At(mtime)), ..SetAttr::default() };
        fs.call(Call::SetAttr { ino: fs.stat("d").await?.ino, handle: None, set }).await
    });
    assert_eq!([a, b, b, a].map(|client| attr(&mut world, client).mtime), [mtime; 4]);
    world.audit();
}

/// Has `early` make a name that it can't save, and `late` then make one and sync. `early` is then granted all of `d`.
/// Returns whether the shard's time hides the first name, which takes a clock that is not ahead.
fn look_with_an_older_name_unsaved(world: &mut World, (early, late): (ClientId, ClientId)) -> bool {
    share(world, [early, late]);
    must(world, early, async |fs| fs.save().await);
    world.set_store_stalled(true);
    must(world, early, async |fs| fs.put("d/early", vec![1; 100_000]).await);
    must(world, late, async |fs| fs.touch("d/late").await.and(fs.syncfs().await));
    world.run_for(deputy_proto::CHANGING_FOR);
    attr(world, early);
    let queries = world.counters(early).queries;
    assert_eq!((ls(world, early, "d").len(), world.counters(early).queries), (9, queries));
    let is_hidden = attr(world, early).nlink == 1;
    world.set_store_stalled(false);
    is_hidden
}

#[test]
fn clients_agree_on_the_times_of_a_directory_that_one_got_whole_with_an_older_name_unsaved() {
    let were_hidden = [false, true].map(|is_swapped| {
        let (mut world, a, b) = cluster();
        let is_hidden = look_with_an_older_name_unsaved(&mut world, if is_swapped { (b, a) } else { (a, b) });
        [a, b].into_iter().for_each(|client| syncfs(&mut world, client).unwrap());
        let seen = attr(&mut world, a);
        assert_eq!((seen.nlink, seen), (8, attr(&mut world, b)));
        world.audit();
        is_hidden
    });
    assert!(were_hidden.contains(&true));
}

#[test]
#[should_panic(expected = "known issue: a writer that has left unheard hides the times")]
fn true_times_come_back_after_a_writer_has_saved_all_and_left_without_a_goodbye() {
    let (mut world, a, b) = cluster();
    share(&mut world, [a, b]);
    must(&mut world, a, async |fs| fs.save().await);
    world.crash_client(a);
    syncfs(&mut world, b).unwrap();
    world.run_for(secs(30));
    assert_eq!(attr(&mut world, b).nlink, 8, "known issue: a writer that has left unheard hides the times");
}

/// Two clients write in `d`, and a third makes `d/status`. Returns the links that `d` shows after the two have polled for 30 s.
fn links_after_polling(poll: impl AsyncFn(Fs, usize) + Copy + 'static) -> u32 {
    let (mut world, a, b) = cluster();
    share(&mut world, [a, b]);
    // As a kernel does, they look each name up before they make it.
    for number in 0..12 {
        must(&mut world, [a, b][number % 2], async move |fs| {
            let path = format!("d/job{}-{number}", number % 2);
            assert!(fs.stat(&path).await.is_err());
            fs.touch(&path).await
        });
    }
    let third = world.add_client();
    must(&mut world, third, async |fs| fs.touch("d/status").await.and(fs.syncfs().await));
    for _ in 0..100 {
        for (number, client) in [a, b].into_iter().enumerate() {
            world.run(client, async move |fs| poll(fs, number).await);
        }
        world.run_for(Duration::from_millis(300));
    }
    attr(&mut world, b).nlink
}

#[test]
fn true_times_come_back_while_former_writers_poll_for_an_absent_name() {
    assert_eq!(
        links_after_polling(async |fs, it| assert!(fs.stat(&format!("d/job{it}-absent")).await.is_err())),
        8
    );
}

#[test]
fn true_times_come_back_while_former_writers_poll_for_the_same_absent_name() {
    assert_eq!(links_after_polling(async |fs, _| assert!(fs.stat("d/done").await.is_err())), 8);
}

#[test]
fn true_times_come_back_while_a_former_writer_polls_the_file_of_another() {
    assert_eq!(links_after_polling(async |fs, it| assert!(it == 1 || fs.stat("d/status").await.is_ok())), 8);
}

#[test]
fn true_times_come_back_while_former_writers_poll_for_ever_new_absent_names() {
    static NEXT: AtomicU32 = AtomicU32::new(0);
    let poll = async |fs: Fs, it| {
        assert!(fs.stat(&format!("d/wait{it}-{}", NEXT.fetch_add(1, Relaxed))).await.is_err())
    };
    assert_eq!(links_after_polling(poll), 8);
}

/// Seed 151030426 at bdf1f425. The worker changes nothing in `d`, but gets the next name to write, as part of a handover.
#[test]
#[should_panic(expected = "known issue: a handover hides the times")]
fn true_times_are_shown_beside_a_worker_that_only_fills_the_subdirectories() {
    let (mut world, scheduler, other) = cluster();
    let worker = world.add_client();
    share(&mut world, [scheduler, other]);
    for slot in 0..3 {
        must(&mut world, worker, async move |fs| fs.touch(&format!("d/{slot}/f")).await);
    }
    syncfs(&mut world, scheduler).and(syncfs(&mut world, other)).unwrap();
    assert_eq!(attr(&mut world, scheduler).nlink, 8, "known issue: a handover hides the times");
}

/// Each sync also finishes the directories that its neighbours are still filling.
#[test]
fn a_directory_is_finished_by_its_writers_sync_though_other_programs_there_sync_too() {
    for seed in 0..500 {
        let mut world = World::new(seed, Settings::default());
        let (writer, reader) = (world.add_client_with(|_| ()), world.add_client_with(|_| ()));
        let mut programs = Vec::new();
        for job in 0..6 {
            let (dir, is_synced) = (format!("job{job}"), Rc::new(Cell::new(false)));
            let (made, synced) = (dir.clone(), Rc::clone(&is_synced));
            let mut rng = fastrand::Rng::with_seed(seed * 10 + job);
            let mut readers = rng.fork();
            programs.push(world.spawn(writer, async move |fs| {
                fs.mkdir(&made).await.unwrap();
                for file in 0..rng.u8(1..8) {
                    fs.sleep(Duration::from_micros(rng.u64(..20_000))).await;
                    fs.put(&format!("{made}/f{file}"), "x").await.unwrap();
                }
                fs.syncfs().await.unwrap();
                synced.set(true);
            }));
            programs.push(world.spawn(reader, async move |fs| {
                while !is_synced.get() {
                    let _ = match readers.u8(..3) {
                        0 => fs.stat(&dir).await.map(drop),
                        1 => fs.ls(&dir).await.map(drop),
                        _ => fs.cat(&format!("{dir}/f0")).await.map(drop),
                    };
                    fs.sleep(Duration::from_micros(readers.u64(..20_000))).await;
                }
                assert_eq!(fs.stat(&dir).await.unwrap().attr.nlink, 2, "{dir} in seed {seed}");
            }));
        }
        programs.into_iter().for_each(|it| world.join(it));
        assert!(world.now() < secs(1), "a sync has waited in seed {seed}");
    }
}

/// Seed 1161010839 at bdf1f425. Narrowing has raised the ctime, which the shard gives to both names as it saves them.
#[test]
fn a_narrowed_directory_shows_no_mtime_that_its_first_unsaved_name_alone_would_get() {
    let (mut world, a, b) = cluster_with(Settings::default(), |config| config.batch_bytes = 1);
    let dir = must(&mut world, a, async |fs| fs.stat("d").await).ino;
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| fs.put("d/first", "1").await.and(fs.put("d/second", "2").await));
    must(&mut world, b, async move |fs| fs.lookup(place(dir, "old")).await);
    world.run_for(deputy_proto::CHANGING_FOR);
    attr(&mut world, a);
    let queries = world.counters(a).queries;
    assert_eq!((ls(&mut world, a, "d").len(), world.counters(a).queries), (3, queries));
    assert_eq!(attr(&mut world, a).nlink, 1);
    world.audit();
}

#[test]
fn a_lookup_after_a_late_sync_takes_no_name_for_writing() {
    let policy = deputy_shard::Policy { max_entries_unasked: 1, ..Settings::default().policy };
    let (mut world, a, b) = cluster_with(Settings { policy, ..Settings::default() }, |_| ());
    for (client, name) in [(b, "d/b1"), (a, "d/a1"), (b, "d/b2"), (a, "d/a2")] {
        must(&mut world, client, async move |fs| fs.touch(name).await);
    }
    world.run_for(secs(9));
    assert_eq!([a, b].map(|client| syncfs(&mut world, client)), [Ok(()); 2]);
    assert_eq!(world.run(a, async |fs| fs.stat("d/absent").await.map(drop)), Err(FsError::NotFound));
    assert_eq!(must(&mut world, b, async |fs| fs.stat("d").await).attr.nlink, 2);
    world.audit();
}

/// The name's holder is paused, so the call is killed while its query waits.
#[test]
fn a_name_that_a_killed_call_asked_for_is_not_granted_after_the_sync() {
    for delay in every_moment().chain([deputy_sim::millis(200)]) {
        let (mut world, a, b) = cluster();
        let walker = world.add_client();
        share(&mut world, [a, b]);
        world.pause(b);
        let killed = world.run(a, async |fs| {
            let call = Call::Make { place: fs.locate("d/5").await?, perm: 0o777, inode: NewInode::Dir };
            fs.call_within(deputy_sim::millis(50), deputy_sim::Signal::Kill, call).await.map(drop)
        });
        assert_eq!(killed, Err(FsError::Interrupted));
        let sync = world.spawn(a, async |fs| fs.syncfs().await);
        world.run_for(delay);
        world.resume(b);
        assert_eq!((world.join(sync), syncfs(&mut world, b)), (Ok(()), Ok(())));
        world.run_for(deputy_sim::millis(100));
        assert_eq!(attr(&mut world, walker).nlink, 8, "{delay:?}");
        world.audit();
    }
}

//! Traps 8 to 12: getting a right back.

use std::cell::Cell;
use std::rc::Rc;

use deputy_proto::{Answer, Reply};
use deputy_sim::millis;

use super::*;

#[test]
fn trap_08_neither_a_nonstop_writer_nor_a_nonstop_reader_starves_the_other() {
    let (mut world, a, b) = cluster();
    let (stop, written) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(0)));
    let (stopped, count) = (Rc::clone(&stop), Rc::clone(&written));
    let writer = world.spawn(a, async move |fs| {
        while !stopped.get() {
            fs.touch("d/f").await.and(fs.unlink("d/f").await).unwrap();
            count.set(count.get() + 1);
        }
    });
    let began = world.now();
    for round in 0..100 {
        ls(&mut world, b, "d");
        if round % 10 == 0 {
            must(&mut world, b, async |fs| fs.touch("d/g").await.and(fs.unlink("d/g").await));
        }
    }
    assert!(world.now() - began < secs(3), "the reader took {:?}", world.now() - began);
    assert!(written.get() > 100, "the writer made {} files", written.get());
    stop.set(true);
    world.join(writer);
    world.audit();
}

/// A connection keeps its order, so the nearest thing to being overtaken is for the grant to be lost.
#[test]
fn trap_09_a_right_whose_grant_never_arrived_is_still_returned() {
    let (mut world, a, b) = cluster();
    let dir = must(&mut world, b, async |fs| fs.stat("d").await).ino;
    world.drop_replies(b, Some(|reply| matches!(reply, Reply::Answer { answer: Answer::Granted(_), .. })));
    let asker = world.spawn(b, async move |fs| fs.list(dir).await.and(fs.chmod("d", 0o700).await));
    world.run_for(millis(500));
    assert!(!asker.is_done());
    let began = world.now();
    must(&mut world, a, async |fs| fs.chmod("d", 0o750).await);
    assert!(world.now() - began < secs(1));
    world.drop_replies(b, None);
    world.reset_connections(b);
    assert_eq!((world.join(asker), evictions(&mut world)), (Ok(()), 0));
    world.audit();
}

#[test]
fn trap_10_a_holder_that_renews_but_ignores_the_recall_is_evicted_in_time() {
    let (mut world, a, b) = cluster();
    world.drop_replies(a, Some(|reply| matches!(reply, Reply::Recall(_))));
    let began = world.now();
    assert_eq!(ls(&mut world, b, "d"), ["old"]);
    assert!(world.now() - began < secs(6));
    assert_eq!(evictions(&mut world), 1);
    world.audit();
}

#[test]
fn trap_10_a_holder_that_drains_50_000_creates_is_not_evicted() {
    let (mut world, a, b) = cluster_with(Settings::default(), |config| config.linger = secs(3));
    must(&mut world, a, async |fs| touch_many(&fs, "d/f", 50_000).await);
    assert_eq!(ls(&mut world, b, "d").len(), 50_001);
    assert_eq!(evictions(&mut world), 0);
}

#[test]
fn trap_10_a_holder_that_waits_for_the_store_stays_and_the_reader_waits_too() {
    let (mut world, a, b) = cluster();
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| fs.put("d/f", "stuck").await);
    let listing = world.spawn(b, async |fs| fs.ls("d").await);
    world.run_for(secs(60));
    assert!(!listing.is_done());
    world.heal();
    assert_eq!(world.join(listing).unwrap(), ["f", "old"]);
    assert_eq!(must(&mut world, b, async |fs| fs.cat("d/f").await), "stuck");
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

#[test]
fn trap_11_pending_work_follows_a_renamed_ancestor() {
    let (mut world, a, b) = cluster_with(sharded(2), |_| ());
    let deep = must(&mut world, a, async |fs| fs.mkdir("d/e").await.and(fs.mkdir("d/e/deep").await));
    let writer = world.spawn(a, async move |fs| {
        for name in 0..2000 {
            fs.make(deputy_sim::place(deep, name.to_string()), deputy_client::NewInode::File).await.unwrap();
        }
    });
    must(&mut world, b, async |fs| {
        fs.chmod("d", 0o700).await?;
        fs.mkdir("elsewhere").await?;
        fs.rename("d/e", "elsewhere/e").await
    });
    world.join(writer);
    assert_eq!(ls(&mut world, b, "elsewhere/e/deep").len(), 2000);
    world.audit();
}

#[test]
fn trap_12_a_create_that_races_a_relocation_can_be_written_afterwards() {
    let mut relocations = 0;
    for (index, head_start) in every_moment().map(|moment| moment * 4).enumerate() {
        let (mut world, a, b) = cluster_with(sharded(4), |_| ());
        // Where a directory goes depends on its number.
        let dir = must(&mut world, a, async move |fs| {
            touch_many(&fs, "pad", index).await.and(fs.mkdir("job").await)
        });
        let mover = world.spawn(b, async |fs| fs.put("job/b", "b").await);
        world.run_for(head_start);
        must(&mut world, a, async |fs| fs.put("job/a", "a").await.and(fs.chmod("job/a", 0o600).await));
        world.join(mover).unwrap();
        assert_eq!(must(&mut world, b, async |fs| fs.stat("job/a").await).attr.perm, 0o600);
        relocations += usize::from(world.shard(dir.origin()).namespace().forward(dir).is_some());
        world.audit();
    }
    assert!(relocations > 0);
}

#[test]
fn a_listing_of_two_writers_shows_no_change_without_one_that_had_returned_before_it() {
    let (mut world, a, b) = cluster();
    let reader = world.add_client();
    for round in 0..8 {
        must(&mut world, a, async move |fs| fs.touch(&format!("d/a-{round}")).await);
        must(&mut world, b, async move |fs| fs.touch(&format!("d/b-{round}")).await);
    }
    // The second writer hears of the listing long after the first.
    world.drop_replies(b, Some(|reply| matches!(reply, Reply::Recall(_))));
    let listing = world.spawn(reader, async |fs| fs.ls("d").await.unwrap());
    world.run_for(millis(20));
    let early = world.spawn(a, async |fs| fs.touch("d/a-early").await);
    world.run_for(millis(20));
    let had_returned = early.is_done();
    must(&mut world, b, async |fs| fs.touch("d/b-late").await);
    world.drop_replies(b, None);
    world.reset_connections(b);

    let listing = world.join(listing);
    assert!(listing.contains(&"b-late".into()));
    assert_eq!(listing.contains(&"a-early".into()), had_returned);
    world.join(early).unwrap();
    world.audit();
}

#[test]
fn a_holder_that_dies_while_draining_is_waited_out_and_the_reader_gets_no_error() {
    let (mut world, a, b) = cluster();
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| fs.put("d/f", "stuck").await);
    let listing = world.spawn(b, async |fs| fs.ls("d").await);
    world.run_for(secs(2));
    world.isolate(a);
    assert_eq!(world.join(listing).unwrap(), ["old"]);
}

#[test]
fn a_holder_whose_packets_are_seconds_late_is_not_waited_for_again_and_again() {
    // Its round trips vary from 1.5 to 2.8 s, so each moment meets other ones.
    (0..20).for_each(|step| change_five_directories_of_a_late_holder(secs(20) + millis(530) * step));
}

fn change_five_directories_of_a_late_holder(late_for: Duration) {
    let (mut world, a, b) = cluster();
    const DIRS: [&str; 5] = ["p", "q", "r", "s", "t"];
    for dir in DIRS {
        must(&mut world, a, async move |fs| fs.mkdir(dir).await.and(fs.syncfs().await));
        // Its own maker goes on writing each, so none is handed over along with another.
        world.spawn(a, async move |fs| {
            while fs.chmod(dir, 0o755).await.is_ok() {
                fs.sleep(millis(50)).await;
            }
        });
    }
    world.run_for(secs(1));
    world.set_lag(a, millis(1100));
    world.run_for(late_for);
    let began = world.now();
    DIRS.into_iter().for_each(|dir| must(&mut world, b, async move |fs| fs.chmod(dir, 0o700).await));
    assert!(world.now() - began < secs(7), "the reader took {:?}", world.now() - began);
}

#[test]
fn a_holder_that_has_long_been_deaf_is_evicted_as_soon_as_it_is_needed() {
    let (mut world, a, b) = cluster();
    // Unless another client is served meanwhile, the fault may be the shard's.
    assert!(world.run(b, async |fs| fs.stat("absent").await).is_err());
    world.drop_replies(a, Some(|_| true));
    world.run_for(secs(8));
    let began = world.now();
    assert_eq!(ls(&mut world, b, "d"), ["old"]);
    assert!(world.now() - began < secs(1));
}

#[test]
fn a_deaf_holder_that_was_the_shards_only_client_costs_one_patience() {
    let (mut world, a, b) = cluster();
    world.drop_replies(a, Some(|_| true));
    world.run_for(secs(8));
    let began = world.now();
    assert_eq!(ls(&mut world, b, "d"), ["old"]);
    assert!(world.now() - began < Duration::from_millis(2500));
}

#[test]
fn a_write_to_a_contested_file_gets_its_turn_though_other_programs_keep_the_buffer_full() {
    let settings = Settings { upload: millis(50), ..Settings::default() };
    let (mut world, a, _) = cluster_with(settings, |config| config.max_backlog_bytes = 16);
    let b = world.add_client_with(|_| ());
    let (stop, written) = (Rc::new(Cell::new(false)), Rc::new([Cell::new(0), Cell::new(0)]));
    let log = must(&mut world, a, async |fs| open_old(&fs).await);
    for (index, client, path, rest) in [(0, a, "d/copy", Duration::ZERO), (1, b, "d/old", millis(1))] {
        let (stopped, written) = (Rc::clone(&stop), Rc::clone(&written));
        world.spawn(client, async move |fs| {
            let file = fs.create(fs.locate(path).await.unwrap(), false).await.unwrap();
            while !stopped.get() {
                fs.append(file, format!("{:16}", written[index].get())).await.unwrap();
                written[index].update(|count| count + 1);
                fs.sleep(rest).await;
            }
            fs.close(file).await.unwrap();
        });
    }
    world.run_for(secs(1));
    assert!(written.iter().all(|count| count.get() > 5), "{written:?}");
    for _ in 0..10 {
        let began = world.now();
        must(&mut world, a, async move |fs| fs.append(log, "line").await);
        assert!(world.now() - began < secs(1), "a write took {:?}", world.now() - began);
    }
    stop.set(true);
    must(&mut world, a, async move |fs| fs.close(log).await);
    world.audit();
}

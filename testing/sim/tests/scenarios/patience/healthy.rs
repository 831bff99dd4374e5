//! Healthy holders that were once taken for dead. The oracle objects to any eviction or forfeit here.
//!
//! The second holder is a bystander. Without one, the first one's silence would pass for an outage of the network.

use super::*;

const FAR: Duration = millis(1450);

/// Has the first holder append to its file, which it returns.
fn append(farm: &mut Farm) -> Ino {
    let saved = place(farm.dirs[0], "saved");
    must(&mut farm.world, farm.holders[0], async |fs| {
        let ino = fs.lookup(saved).await?.ino;
        let file = fs.open(ino).await?;
        fs.append(file, "more").await.and(fs.close(file).await).and(Ok(ino))
    })
}

#[test]
fn a_holder_that_is_suddenly_far_away_reports_on_a_recall_at_once() {
    for beat in beats() {
        let mut farm = Farm::new(1, 2, beat);
        let holder = farm.holders[0];
        work(&mut farm.world, holder, farm.dirs[0], "new");
        assert_eq!(syncfs(&mut farm.world, holder), Ok(()));
        farm.world.script_store([millis(1200); 100]);
        let ino = append(&mut farm);
        farm.world.set_distance(holder, FAR);
        // This recall waits for the upload. The walk's is answered at once, and that answer is overdue straight away.
        farm.world.spawn(farm.reader, async move |fs| fs.call(Call::GetAttr { ino }).await);
        let mut farm = farm.walk_within(RECALL_TIMEOUT);
        farm.world.run_for(secs(2));
        farm.assert_unharmed(0);
    }
}

#[test]
fn a_distant_holder_is_not_blamed_for_an_outage_of_the_store_that_ends_between_its_reports() {
    for (beat, outage_left) in beats().flat_map(|beat| [1600, 2000, 2400].map(|it| (beat, millis(it)))) {
        let mut farm = Farm::new(1, 2, beat);
        farm.world.set_store_stalled(true);
        work(&mut farm.world, farm.holders[0], farm.dirs[0], "stuck");
        farm.world.run_for(secs(5));
        let walk = farm.walk();
        farm.world.run_for(millis(10));
        farm.world.set_distance(farm.holders[0], FAR);
        farm.world.run_for(outage_left);
        farm.world.set_store_stalled(false);
        farm.end_within(walk, RECALL_TIMEOUT).assert_unharmed(0);
    }
}

#[test]
fn a_holder_that_waits_for_the_store_survives_a_short_cut_after_a_handover() {
    for (beat, moment) in beats().flat_map(|beat| [100, 500, 800].map(|it| (beat, millis(it)))) {
        let mut farm = Farm::new(1, 2, Duration::ZERO);
        let (holder, shard) = (farm.holders[0], ShardId(0));
        farm.world.set_store_stalled(true);
        let ino = append(&mut farm);
        farm.world.spawn(farm.reader, async move |fs| fs.open_in(OpenMode::WRITE, ino).await);
        farm.world.run_for(secs(10) + beat);
        let old = farm.world.leader(shard);
        farm.world.rotate_leader(shard);
        farm.world
            .await_that("another server led", |it| it.leader(shard).is_some_and(|new| Some(new) != old));
        farm.world.run_for(moment);
        farm.world.isolate(holder);
        farm.world.run_for(millis(1900));
        farm.assert_unharmed(0);
    }
}

/// In a long wait its reports become rare. The shard must know that by then, or it counts the silence from the last one.
#[test]
fn a_holder_that_waits_for_another_shard_survives_a_short_cut_at_any_time() {
    for waited in (0..45).map(|step| secs(4) + millis(100) * step) {
        let (world, holder) = awaiting_a_shard(Duration::ZERO, waited);
        assert_survives_a_short_cut(world, holder, waited);
    }
}

/// The shard goes by the age of the present obstacle, and not of the recall.
#[test]
fn so_does_one_that_has_waited_for_the_store_before() {
    for waited in (0..30).map(|step| secs(1) + millis(130) * step) {
        let (world, holder) = awaiting_a_shard(secs(8), waited);
        assert_survives_a_short_cut(world, holder, waited);
    }
}

#[track_caller]
fn assert_survives_a_short_cut(mut world: World, holder: ClientId, waited: Duration) {
    world.isolate(holder);
    world.run_for(millis(1600));
    world.heal();
    assert_eq!((syncfs(&mut world, holder), evictions(&mut world)), (Ok(()), 0), "{waited:?}");
    world.audit();
}

/// It gives up on the leader while that one's reply is already on its way.
#[test]
fn a_distant_holder_has_time_to_return_to_a_leader_that_was_paused() {
    for pause in (0..20).map(|step| secs(3) + millis(100) * step) {
        let mut farm = Farm::new(1, 2, Duration::ZERO).walk_within(millis(100));
        work(&mut farm.world, farm.holders[0], farm.dirs[0], "unsaved");
        farm.world.set_distance(farm.holders[0], FAR);
        farm.world.run_for(secs(3));
        pause_servers(&mut farm.world);
        farm.world.run_for(pause);
        farm.world.servers().into_iter().for_each(|server| farm.world.resume(server));
        farm.walk_within(2 * RECALL_TIMEOUT).assert_unharmed(0);
    }
}

/// TCP makes an exchange take up to three round trips while its window grows.
#[test]
fn a_few_slow_replies_do_not_mark_a_distant_holder_as_failed() {
    for (beat, spell) in beats().flat_map(|beat| [3000, 4500].map(|it| (beat, millis(it)))) {
        let mut farm = Farm::new(1, 2, beat);
        let (holder, dir) = (farm.holders[0], farm.dirs[0]);
        farm.world.spawn(holder, async move |fs| {
            for number in 0..40 {
                fs.make(place(dir, format!("w{number}")), deputy_client::NewInode::File).await.unwrap();
                fs.sleep(millis(200)).await;
            }
        });
        farm.world.set_distance(holder, millis(2600));
        farm.world.run_for(spell);
        farm.world.set_distance(holder, FAR);
        farm.world.run_for(secs(2));
        farm.walk_within(RECALL_TIMEOUT).assert_unharmed(0);
    }
}

/// Its uploads are as starved as the rest of it, so the leader's overtake them all.
#[test]
fn a_holder_that_seldom_gets_a_processor_is_not_taken_to_lack_the_store() {
    let mut farm = Farm::new(1, 2, Duration::ZERO);
    let (holder, ino) = (farm.holders[0], append(&mut farm));
    farm.world.set_cut_from_store(holder, true);
    farm.world.spawn(farm.reader, async move |fs| fs.call(Call::GetAttr { ino }).await);
    for _ in 0..8 {
        farm.world.run_for(millis(10));
        farm.world.pause(holder);
        farm.world.run_for(millis(450));
        farm.world.resume(holder);
    }
    farm.assert_unharmed(0);
}

#[test]
fn a_starved_holder_that_does_lack_the_store_still_goes_within_the_recall_timeout() {
    let mut farm = Farm::new(1, 2, Duration::ZERO);
    let (holder, ino) = (farm.holders[0], append(&mut farm));
    farm.world.set_cut_from_store(holder, true);
    let stat = farm.world.spawn(farm.reader, async move |fs| fs.call(Call::GetAttr { ino }).await);
    for _ in 0..10 {
        farm.world.run_for(millis(10));
        farm.world.pause(holder);
        farm.world.run_for(millis(490));
        farm.world.resume(holder);
    }
    assert!(stat.is_done());
}

#[test]
fn a_holder_that_came_back_while_the_leader_was_paused_is_heard_before_it_is_judged() {
    for beat in beats() {
        let mut farm = Farm::new(2, 2, beat);
        let (holder, dirs) = (farm.holders[0], farm.dirs.clone());
        dirs.iter().for_each(|&dir| work(&mut farm.world, holder, dir, "both"));
        assert_eq!(syncfs(&mut farm.world, holder), Ok(()));
        let ino = append(&mut farm);
        must(&mut farm.world, farm.reader, async |fs| fs.call(Call::StatFs).await);
        farm.world.isolate(holder);
        // The other shard gives it up.
        must(&mut farm.world, farm.reader, async move |fs| fs.list(dirs[1]).await);
        farm.world.run_for(millis(100));
        pause_servers(&mut farm.world);
        let stat = farm.world.spawn(farm.reader, async move |fs| fs.call(Call::GetAttr { ino }).await);
        farm.world.run_for(secs(3));
        farm.world.servers().into_iter().for_each(|server| farm.world.resume(server));
        farm.world.run_for(millis(5));
        farm.world.reconnect(holder);
        farm.world.join(stat).unwrap();
        assert_eq!(syncfs(&mut farm.world, holder), Ok(()));
    }
}

/// Each leader has gone by the time that the holder hears of it.
#[test]
fn a_distant_holder_that_has_reached_one_leader_has_time_to_chase_the_next_ones() {
    for (beat, tenure) in beats().flat_map(|beat| [900, 1200, 1500].map(|it| (beat, millis(it)))) {
        let mut farm = Farm::new(1, 2, beat);
        let ino = append(&mut farm);
        farm.world.set_distance(farm.holders[0], FAR);
        let open = farm.world.spawn(farm.reader, async move |fs| fs.open_in(OpenMode::WRITE, ino).await);
        farm.world.run_for(millis(100));
        for _ in 0..4 {
            let leader = farm.world.leader(ShardId(0)).unwrap();
            farm.world.crash(leader);
            farm.world.restart(leader);
            farm.world.await_that("it had a leader", |world| world.leader(ShardId(0)).is_some());
            farm.world.run_for(tenure);
        }
        farm.world.join(open).unwrap();
        farm.assert_unharmed(0);
    }
}

/// Each break takes a greeting with it. By the time that the holder hears of that, it is trying other servers.
#[test]
fn a_distant_holder_greets_a_new_leader_again_as_soon_as_their_connection_breaks() {
    for (servers, moment) in
        [3, 4].into_iter().flat_map(|it| (0..15).map(move |step| (it, millis(100) * step)))
    {
        let mut farm = Farm::with(Settings { servers, ..sharded(1) }, 2, Duration::ZERO);
        let (ino, shard) = (append(&mut farm), ShardId(0));
        farm.world.set_distance(farm.holders[0], FAR);
        let old = farm.world.leader(shard);
        farm.world.rotate_leader(shard);
        farm.world
            .await_that("another server led", |it| it.leader(shard).is_some_and(|new| Some(new) != old));
        let new = farm.world.leader(shard).unwrap();
        let open = farm.world.spawn(farm.reader, async move |fs| fs.open_in(OpenMode::WRITE, ino).await);
        for pause in [moment, millis(1520)] {
            farm.world.run_for(pause);
            farm.world.reset_connections(new);
        }
        farm.world.join(open).unwrap();
        farm.assert_unharmed(0);
    }
}

/// The patience outlasts the cut, but not the pause that TCP makes after it. So the holder must dial afresh in time.
#[test]
fn a_holder_that_is_cut_off_for_under_two_seconds_as_it_is_asked_keeps_its_work() {
    let keeps_its_work = |beat| {
        let mut farm = Farm::new(1, 1, beat);
        let holder = farm.holders[0];
        work(&mut farm.world, holder, farm.dirs[0], "unsaved");
        // The oracle samples four times a second. From this moment on, the cut passes for one of 2 s.
        let phase = farm.world.now().as_millis() as u64 % 250;
        farm.world.run_for(millis(490 - phase));
        farm.world.isolate(holder);
        let walk = farm.walk();
        farm.world.run_for(millis(1990));
        farm.world.reconnect(holder);
        syncfs(&mut farm.end_within(walk, RECALL_TIMEOUT).world, holder).is_ok()
    };
    let mut beats = (0..100).map(|step| millis(37) * step);
    assert!(beats.all(keeps_its_work));
}

/// The shard hears nothing for the pause and the round trip together, as it would of a dead holder.
#[test]
#[should_panic(expected = "known issue: distance comes out of the patience")]
fn a_distant_holder_that_pauses_for_under_two_seconds_as_it_is_asked_keeps_its_work() {
    let mut farm = Farm::new(1, 1, Duration::ZERO);
    let holder = farm.holders[0];
    work(&mut farm.world, holder, farm.dirs[0], "unsaved");
    farm.world.set_distance(holder, FAR);
    let walk = farm.walk();
    farm.world.run_for(millis(700));
    farm.world.pause(holder);
    farm.world.run_for(millis(1500));
    farm.world.resume(holder);
    let mut world = farm.end_within(walk, RECALL_TIMEOUT).world;
    let synced = syncfs(&mut world, holder);
    world.audit();
    assert!(synced.is_ok(), "known issue: distance comes out of the patience");
}

/// Its answer reaches each leader just as that stalls. However many come and go, a recall lasts one recall timeout.
#[test]
#[should_panic(expected = "known issue: a distant holder misses two leaders")]
fn a_holder_that_is_suddenly_far_away_keeps_its_work_while_two_leaders_stall_in_turn() {
    for (beat, stall) in beats().flat_map(|beat| [1400, 1500, 1600, 1700].map(|it| (beat, millis(it)))) {
        let outcome = std::panic::catch_unwind(|| {
            let mut farm = Farm::new(1, 2, beat);
            work(&mut farm.world, farm.holders[0], farm.dirs[0], "unsaved");
            farm.world.set_distance(farm.holders[0], FAR);
            let walk = farm.walk();
            farm.world.run_for(FAR);
            for _ in 0..2 {
                farm.world.await_that("it had a leader", |world| world.leader(ShardId(0)).is_some());
                let leader = farm.world.leader(ShardId(0)).unwrap();
                farm.world.pause(leader);
                farm.world.run_for(stall);
                farm.world.resume(leader);
                farm.world.run_for(millis(50));
            }
            farm.world.join(walk.task);
            farm.assert_unharmed(0);
        });
        if let Err(failure) = outcome {
            let failure = failure.downcast::<String>().unwrap();
            assert!(failure.contains("was healthy, and shard 0 evicted it"), "{failure}");
            panic!("known issue: a distant holder misses two leaders");
        }
    }
}

/// The shard hears nothing for a whole patience, as it would of a dead holder.
#[test]
#[should_panic(expected = "known issue: a starved daemon is evicted")]
fn a_holder_whose_daemon_gets_no_processor_for_three_seconds_keeps_its_work() {
    let mut farm = Farm::new(1, 2, Duration::ZERO);
    let holder = farm.holders[0];
    work(&mut farm.world, holder, farm.dirs[0], "unsaved");
    farm.world.pause(holder);
    let walk = farm.walk();
    farm.world.run_for(secs(3));
    farm.world.resume(holder);
    let mut world = farm.end_within(walk, RECALL_TIMEOUT).world;
    let synced = syncfs(&mut world, holder);
    world.audit();
    assert!(synced.is_ok(), "known issue: a starved daemon is evicted");
}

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

/// The simulator's connections are made at once. A real one takes the first holder three round trips: half of one to learn that
/// it is needed, one each for TCP and TLS, and half of one for the hello.
fn shake_hands(farm: &mut Farm, server: ServerId, meanwhile: impl FnOnce(&mut World)) {
    let (holder, began) = (farm.holders[0], farm.world.now());
    farm.world.cut(holder, server);
    meanwhile(&mut farm.world);
    farm.world.run_for(3 * FAR - (farm.world.now() - began));
    farm.world.mend(holder, server);
}

#[test]
fn a_distant_holder_keeps_its_work_if_its_leader_restarts_at_once() {
    for (beat, dead_for) in beats().flat_map(|beat| [100, 500, 1000].map(|it| (beat, millis(it)))) {
        let mut farm = Farm::new(1, 2, beat);
        let (_writers, shard) = (distant_writers(&mut farm, 0, FAR), ShardId(0));
        farm.world.set_distance(farm.holders[1], Duration::ZERO);
        farm.world.run_for(secs(4));
        let leader = farm.world.leader(shard).unwrap();
        farm.world.crash(leader);
        let walk = farm.walk();
        shake_hands(&mut farm, leader, |world| {
            world.run_for(dead_for);
            world.restart(leader);
        });
        farm.world.join(walk.task);
        farm.world.await_that("the lead was handed back", |it| it.leader(shard) == Some(leader));
        farm.assert_unharmed(0);
    }
}

/// The others reach the successor at once, and are over nine in ten.
#[test]
fn so_it_does_among_many_near_ones_if_the_lead_goes_to_a_server_that_is_new_to_it() {
    for beat in beats() {
        let mut farm = Farm::new(1, 12, beat);
        let (ino, shard) = (append(&mut farm), ShardId(0));
        farm.world.set_distance(farm.holders[0], FAR);
        farm.world.run_for(secs(4));
        let (next, reader) = (ServerId((farm.world.leader(shard).unwrap().0 + 1) % 3), farm.reader);
        shake_hands(&mut farm, next, |world| {
            world.rotate_leader(shard);
            world.run_for(4 * beat);
            world.spawn(reader, async move |fs| fs.open_in(OpenMode::WRITE, ino).await);
        });
        farm.world.await_that("the lead was handed on", |it| it.leader(shard) == Some(next));
        farm.assert_unharmed(0);
    }
}

/// Nor does the first leader leave just before its verdict, to one that would wait again.
#[test]
fn a_dead_holder_costs_no_more_if_its_leader_comes_back() {
    for dead_for in (0..20).map(|step| millis(200) * step) {
        let mut farm = Farm::new(1, 2, Duration::ZERO);
        let leader = farm.world.leader(ShardId(0)).unwrap();
        farm.world.crash_client(farm.holders[0]);
        farm.world.crash(leader);
        let walk = farm.walk();
        farm.world.run_for(dead_for);
        farm.world.restart(leader);
        farm.end_within(walk, millis(4300)).assert_unharmed(1);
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

/// The pause begins just before the recall arrives. The holder has been that far away for so long.
fn survives_a_pause(round_trip: Duration, far_for: Duration, pause: Duration) -> bool {
    let mut farm = Farm::new(1, 1, Duration::ZERO);
    let holder = farm.holders[0];
    farm.world.set_distance(holder, round_trip);
    farm.world.run_for(far_for);
    work(&mut farm.world, holder, farm.dirs[0], "unsaved");
    let walk = farm.walk();
    farm.world.run_for(round_trip / 2 - millis(50));
    farm.world.pause(holder);
    farm.world.run_for(pause);
    farm.world.resume(holder);
    let mut world = farm.end_within(walk, RECALL_TIMEOUT).world;
    let synced = syncfs(&mut world, holder);
    world.audit();
    synced.is_ok()
}

#[test]
fn a_distant_holder_that_pauses_for_under_two_seconds_as_it_is_asked_keeps_its_work() {
    assert!(survives_a_pause(FAR, Duration::ZERO, millis(1500)));
    for (round_trip, beat) in
        [millis(700), FAR].into_iter().flat_map(|it| beats().map(move |beat| (it, beat)))
    {
        assert!(survives_a_pause(round_trip, secs(4) + beat, millis(1990)), "{round_trip:?} {beat:?}");
    }
}

/// Its route is too short for a receipt to count, so the shard hears nothing for the pause and the round trip together.
#[test]
#[should_panic(expected = "known issue: distance comes out of the patience")]
fn a_holder_half_a_second_away_that_pauses_for_under_two_seconds_keeps_its_work() {
    let survives = |beat| survives_a_pause(millis(500), secs(4) + beat, millis(1990));
    assert!(beats().all(survives), "known issue: distance comes out of the patience");
}

/// The first stall begins at that `moment` of the recall.
fn assert_survives_two_stalls(beat: Duration, moment: Duration, stall: Duration) {
    stall_two_leaders(Farm::new(1, 2, beat), moment, stall);
}

fn stall_two_leaders(mut farm: Farm, moment: Duration, stall: Duration) {
    work(&mut farm.world, farm.holders[0], farm.dirs[0], "unsaved");
    farm.world.set_distance(farm.holders[0], FAR);
    let walk = farm.walk();
    farm.world.run_for(moment);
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
}

/// Its answer reaches each leader just as that stalls. But it has greeted the next one just before that led.
#[test]
fn a_holder_that_is_suddenly_far_away_keeps_its_work_while_two_leaders_stall_in_turn() {
    for (beat, stall) in beats().flat_map(|beat| [1400, 1500, 1600, 1700].map(|it| (beat, millis(it)))) {
        assert_survives_two_stalls(beat, FAR, stall);
    }
}

/// One of those is its home, which holds its hello. So no other server hears that it is looking for the leader.
#[test]
#[should_panic(expected = "known issue: a far holder's home stalls between two elections")]
fn so_does_a_suddenly_far_holder_whose_home_is_one_of_those_leaders() {
    let story = std::panic::catch_unwind(|| {
        for (beat, stall) in beats().flat_map(|beat| [1400, 1500, 1600, 1700].map(|it| (beat, millis(it)))) {
            stall_two_leaders(Farm::with(Settings { has_homes: true, ..sharded(1) }, 2, beat), FAR, stall);
        }
    });
    if let Err(story) = story {
        let story = story.downcast::<String>().unwrap();
        assert!(story.contains("was healthy, and shard 0 evicted it"), "{story}");
        panic!("known issue: a far holder's home stalls between two elections");
    }
}

#[test]
fn so_it_does_if_two_leaders_stall_earlier_or_for_longer() {
    let stalls = (0..8).map(|step| millis(1100 + 200 * step));
    let cases = stalls.flat_map(|stall| (0..8).map(move |step| (FAR - millis(200) * step, stall)));
    for (beat, (moment, stall)) in cases.flat_map(|case| beats().step_by(2).map(move |beat| (beat, case))) {
        assert_survives_two_stalls(beat, moment, stall);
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

//! What a failed holder costs a reader, and that it costs other mounts nothing.

mod beside_distance;
mod healthy;
mod home_misses;
mod homes;
mod misses;

use std::collections::BTreeSet;

use deputy_client::{SetAttr, Victim};
use deputy_proto::{Ino, OpenMode, ServerId, ShardId};
use deputy_sim::{Task, Time, millis, place};

use super::*;

const ONE_HOLDER: Duration = millis(2500);
const RECALL_TIMEOUT: Duration = secs(5);

/// Moments all through the beat of the renewals.
fn beats() -> impl Iterator<Item = Duration> + Clone {
    (0..10).map(|step| millis(97) * step)
}

/// Each holder has a directory to itself, with a saved file `f`. The reader has not used the cluster yet.
struct Farm {
    world: World,
    reader: ClientId,
    holders: Vec<ClientId>,
    dirs: Vec<Ino>,
}

struct Walk {
    task: Task<()>,
    began: Time,
}

impl Farm {
    /// Each directory is on another shard, as far as there are enough. Time has passed, and `beat` more.
    fn new(shards: u16, holders: usize, beat: Duration) -> Farm {
        Farm::with(sharded(shards), holders, beat)
    }

    fn with(settings: Settings, holders: usize, beat: Duration) -> Farm {
        let (shards, mut world) = (settings.shards, World::new(0, settings));
        let (maker, reader) = (world.add_client(), world.add_client());
        let holders = Vec::from_iter((0..holders).map(|_| world.add_client()));
        let (mut dirs, mut homes) = (Vec::new(), BTreeSet::new());
        for name in (0..).map(|number| format!("d{number}")) {
            let Some(&holder) = holders.get(dirs.len()) else { break };
            let dir = must(&mut world, maker, async move |fs| {
                let dir = fs.mkdir(&name).await?;
                fs.syncfs().await.map(|()| dir)
            });
            // This moves it. No holder has a session but with the root's shard and its own.
            let mover = world.add_client();
            let file = must(&mut world, mover, async move |fs| {
                let file = fs.make(place(dir, "f"), deputy_client::NewInode::File).await?;
                fs.syncfs().await.map(|()| file)
            });
            world.unmount(mover);
            if homes.insert(file.origin()) || homes.len() == usize::from(shards) {
                // A directory that has just changed hands is granted by names, and those go back when they are idle.
                world.run_for(secs(2));
                work(&mut world, holder, dir, "saved");
                assert_eq!(syncfs(&mut world, holder), Ok(()));
                dirs.push(dir);
            }
        }
        world.unmount(maker);
        world.run_for(secs(3) + beat);
        Farm { world, reader, holders, dirs }
    }

    /// The reader lists each directory in turn, as one call does that walks a path.
    fn walk(&mut self) -> Walk {
        let dirs = self.dirs.clone();
        let task = self.world.spawn(self.reader, async move |fs| {
            for dir in dirs {
                fs.list(dir).await.unwrap();
            }
        });
        Walk { task, began: self.world.now() }
    }

    #[track_caller]
    fn end_within(mut self, walk: Walk, limit: Duration) -> Farm {
        self.world.join(walk.task);
        let took = self.world.now() - walk.began;
        assert!(took <= limit, "the reader took {took:?}");
        self
    }

    #[track_caller]
    fn walk_within(mut self, limit: Duration) -> Farm {
        let walk = self.walk();
        self.end_within(walk, limit)
    }

    /// Every holder from `first` on has kept its sessions and its work.
    #[track_caller]
    fn assert_unharmed(mut self, first: usize) {
        self.world.heal();
        for &holder in &self.holders[first..] {
            assert_eq!((syncfs(&mut self.world, holder), self.world.counters(holder).evictions), (Ok(()), 0));
        }
        self.world.audit();
    }
}

/// Leaves an unsaved file with contents in `dir`.
fn work(world: &mut World, client: ClientId, dir: Ino, name: &'static str) {
    must(world, client, async move |fs| {
        let file = fs.create(place(dir, name), true).await?;
        fs.append(file, "work").await.and(fs.close(file).await)
    });
}

/// Returns a holder whose recall by shard 0 has `waited` for shard 1, which is down. Before that it waited `for_store`.
fn awaiting_a_shard(for_store: Duration, waited: Duration) -> (World, ClientId) {
    let (mut world, a, b) = cluster_with(Settings { servers: 6, ..sharded(2) }, |_| ());
    let far = [3, 4, 5].map(ServerId);
    world.place(ShardId(0), [0, 1, 2].map(ServerId).into());
    world.place(ShardId(1), far.into());
    let moved = format!("{}/moved", remote_dir(&mut world, (a, b)));
    world.run_for(secs(10));
    let there = moved.clone();
    must(&mut world, a, async move |fs| {
        fs.rename("d/old", &there).await.and(fs.rename(&there, "d/old").await).and(fs.syncfs().await)
    });
    if for_store.is_zero() {
        far.into_iter().for_each(|server| world.pause(server));
    } else {
        world.set_store_stalled(true);
        let stuck = format!("{moved}-stuck");
        must(&mut world, a, async move |fs| fs.put(&stuck, "work").await);
    }
    must(&mut world, a, async move |fs| fs.rename("d/old", &moved).await);
    let reader = world.spawn(b, async |fs| fs.ls("d").await);
    if !for_store.is_zero() {
        world.run_for(for_store);
        far.into_iter().for_each(|server| world.pause(server));
        world.set_store_stalled(false);
    }
    world.run_for(waited);
    assert!(!reader.is_done());
    (world, a)
}

/// Once its reports are rare, its silence begins when the next is due.
#[test]
fn a_holder_that_dies_while_it_waits_for_another_shard_costs_its_patience() {
    for (for_store, step) in [0, 8].into_iter().flat_map(|it| (0..30).map(move |step| (secs(it), step))) {
        let (mut world, holder) = awaiting_a_shard(for_store, secs(1) + millis(290) * step);
        let sessions = |world: &World| world.shard(ShardId(0)).sessions().len();
        let (before, died) = (sessions(&world), world.now());
        world.crash_client(holder);
        world.await_that("it was evicted", |world| sessions(world) < before);
        let took = world.now() - died;
        assert!(took <= ONE_HOLDER + millis(900), "{for_store:?} {step}: {took:?}");
        world.heal();
        world.audit();
    }
}

/// Its reports go on, and gain it nothing.
#[test]
fn so_does_one_that_alone_cannot_reach_that_shard_when_it_is_back() {
    for step in 0..30 {
        let (mut world, holder) = awaiting_a_shard(Duration::ZERO, secs(1) + millis(290) * step);
        let sessions = |world: &World| world.shard(ShardId(0)).sessions().len();
        let (before, back) = (sessions(&world), world.now());
        for server in [3, 4, 5].map(ServerId) {
            world.cut(holder, server);
            world.cut(server, holder);
            world.resume(server);
        }
        world.await_that("it was evicted", |world| sessions(world) < before);
        let took = world.now() - back;
        assert!(took <= RECALL_TIMEOUT, "{step}: {took:?}");
        world.heal();
        world.audit();
    }
}

#[test]
fn a_holder_that_was_dead_when_asked_costs_its_patience() {
    for (beat, dead_for) in beats().flat_map(|beat| [0, 1, 3, 20].map(|dead_for| (beat, secs(dead_for)))) {
        let mut farm = Farm::new(1, 1, beat);
        farm.world.crash_client(farm.holders[0]);
        farm.world.run_for(dead_for);
        let mut farm = farm.walk_within(ONE_HOLDER);
        assert_eq!(evictions(&mut farm.world), 1);
        farm.world.audit();
    }
}

#[test]
fn one_dead_mount_costs_one_patience_on_however_many_shards() {
    for beat in beats() {
        let mut farm = Farm::new(4, 4, beat);
        farm.dirs.iter().for_each(|&dir| work(&mut farm.world, farm.holders[0], dir, "all"));
        farm.world.crash_client(farm.holders[0]);
        farm.walk_within(ONE_HOLDER).assert_unharmed(1);
    }
}

#[test]
fn a_holder_that_has_long_been_silent_while_others_were_heard_goes_at_once() {
    let mut farm = Farm::new(1, 2, Duration::ZERO);
    farm.world.crash_client(farm.holders[0]);
    farm.world.run_for(RECALL_TIMEOUT);
    farm.walk_within(millis(50)).assert_unharmed(1);
}

#[test]
fn two_holders_that_die_in_turn_fit_in_the_recall_timeout() {
    for (shards, beat) in beats().flat_map(|beat| [(1, beat), (2, beat)]) {
        let mut farm = Farm::new(shards, 2, beat);
        farm.world.crash_client(farm.holders[0]);
        let walk = farm.walk();
        farm.world.run_for(millis(2190));
        farm.world.crash_client(farm.holders[1]);
        farm.end_within(walk, RECALL_TIMEOUT).world.audit();
    }
}

#[test]
fn any_number_that_died_together_fit_in_the_recall_timeout() {
    for (shards, dead_for) in [1, 8].into_iter().flat_map(|shards| [(shards, secs(0)), (shards, secs(20))]) {
        for beat in beats() {
            let mut farm = Farm::new(shards, 12, beat);
            farm.holders.iter().for_each(|&holder| farm.world.crash_client(holder));
            farm.world.run_for(dead_for);
            farm.walk_within(RECALL_TIMEOUT);
        }
    }
}

#[test]
fn a_dead_holder_and_an_election_fit_in_the_recall_timeout() {
    let faults: [fn(&mut World, ServerId); 2] = [World::crash, World::pause];
    for (fault, beat) in beats().flat_map(|beat| faults.map(|fault| (fault, beat))) {
        for moment in [0, 500, 1500, 2150].map(millis) {
            let mut farm = Farm::new(1, 1, beat);
            farm.world.crash_client(farm.holders[0]);
            let walk = farm.walk();
            farm.world.run_for(moment);
            let leader = farm.world.leader(ShardId(0)).unwrap();
            fault(&mut farm.world, leader);
            farm.end_within(walk, RECALL_TIMEOUT);
        }
    }
}

#[test]
fn a_holder_that_alone_lacks_a_store_with_writes_of_two_seconds_fits_in_the_recall_timeout() {
    for beat in beats() {
        let mut farm = Farm::new(1, 1, beat);
        farm.world.script_store([secs(2); 100]);
        farm.world.set_cut_from_store(farm.holders[0], true);
        work(&mut farm.world, farm.holders[0], farm.dirs[0], "stuck");
        farm.walk_within(RECALL_TIMEOUT);
    }
}

#[test]
fn a_mount_that_pauses_for_two_seconds_while_it_waits_for_the_store_survives() {
    for beat in beats() {
        let mut farm = Farm::new(1, 1, Duration::ZERO);
        farm.world.set_store_stalled(true);
        work(&mut farm.world, farm.holders[0], farm.dirs[0], "stuck");
        let _walk = farm.walk();
        farm.world.run_for(secs(10) + beat);
        farm.world.pause(farm.holders[0]);
        farm.world.run_for(secs(2));
        farm.assert_unharmed(0);
    }
}

#[test]
fn a_mount_that_pauses_for_two_seconds_just_as_it_is_asked_survives_a_neighbours_death() {
    for (shards, beat) in beats().flat_map(|beat| [(1, beat), (2, beat)]) {
        let mut farm = Farm::new(shards, 2, beat);
        farm.world.crash_client(farm.holders[0]);
        let walk = farm.walk();
        farm.world.run_for(millis(2150));
        work(&mut farm.world, farm.holders[1], farm.dirs[1], "unsaved");
        farm.world.pause(farm.holders[1]);
        farm.world.run_for(secs(2));
        farm.world.resume(farm.holders[1]);
        farm.end_within(walk, RECALL_TIMEOUT).assert_unharmed(1);
    }
}

/// Each holder from `first` on is `distance` away, and goes on writing new files.
fn distant_writers(farm: &mut Farm, first: usize, distance: Duration) -> Vec<Task<FsResult<()>>> {
    let writers = farm.holders.iter().zip(&farm.dirs).skip(first).map(|(&holder, &dir)| {
        farm.world.set_distance(holder, distance);
        farm.world.spawn(holder, async move |fs| {
            for number in 0..40 {
                let file = fs.create(place(dir, format!("w{number}")), true).await?;
                fs.append(file, "work").await.and(fs.close(file).await)?;
                fs.sleep(millis(200)).await;
            }
            fs.syncfs().await
        })
    });
    writers.collect()
}

#[test]
fn distant_writers_get_their_work_done_beside_a_reader_and_a_dead_neighbour() {
    for (distance, beat) in beats().flat_map(|beat| [1000, 1200, 1500].map(|it| (millis(it), beat))) {
        let mut farm = Farm::new(2, 4, beat);
        let writers = distant_writers(&mut farm, 1, distance);
        farm.world.crash_client(farm.holders[0]);
        let began = farm.world.now();
        while !writers.iter().all(Task::is_done) {
            assert!(farm.world.now() - began < secs(60), "writers {distance:?} away are starving");
            let walk = farm.walk();
            farm.world.join(walk.task);
            farm.world.run_for(millis(300));
        }
        assert!(writers.into_iter().all(|writer| farm.world.join(writer).is_ok()));
        farm.assert_unharmed(1);
    }
}

#[test]
fn a_distant_holder_has_time_to_find_a_new_leader() {
    let faults: [fn(&mut World, ServerId); 2] = [World::crash, World::pause];
    for (fault, beat) in beats().flat_map(|beat| faults.map(|fault| (fault, beat))) {
        for moment in [0, 300, 700].map(millis) {
            let mut farm = Farm::new(1, 1, beat);
            let _writers = distant_writers(&mut farm, 0, millis(1500));
            farm.world.run_for(secs(4));
            let walk = farm.walk();
            farm.world.run_for(moment);
            let leader = farm.world.leader(ShardId(0)).unwrap();
            fault(&mut farm.world, leader);
            farm.world.join(walk.task);
            farm.assert_unharmed(0);
        }
    }
}

#[test]
fn a_distant_holder_has_time_to_connect_again() {
    for moment in (0..15).map(|step| millis(100) * step) {
        let mut farm = Farm::new(1, 1, Duration::ZERO);
        let _writers = distant_writers(&mut farm, 0, millis(1500));
        farm.world.run_for(secs(4));
        let walk = farm.walk();
        farm.world.run_for(moment);
        farm.world.reset_connections(farm.holders[0]);
        farm.world.run_for(millis(1300));
        farm.world.reset_connections(farm.holders[0]);
        farm.world.join(walk.task);
        farm.assert_unharmed(0);
    }
}

/// Each break costs up to a round trip and a half. All must still fit in the recall timeout.
#[test]
fn a_distant_holder_outlasts_one_break_or_two_in_quick_succession() {
    for (distance, breaks) in [(millis(1500), 1), (millis(1100), 2)] {
        for moment in (0..15).map(|step| millis(100) * step) {
            let mut farm = Farm::new(1, 1, Duration::ZERO);
            let _writers = distant_writers(&mut farm, 0, distance);
            farm.world.run_for(secs(4));
            let walk = farm.walk();
            farm.world.run_for(moment);
            for _ in 0..breaks {
                farm.world.reset_connections(farm.holders[0]);
                farm.world.run_for(secs(1));
            }
            farm.world.join(walk.task);
            farm.assert_unharmed(0);
        }
    }
}

#[test]
fn nobody_is_evicted_as_the_network_returns_to_all() {
    outlast_a_blackout(false);
}

/// A mount's old home then delivers several old hellos, after the one that has gone through its new home.
#[test]
fn nor_is_anybody_who_has_a_home() {
    outlast_a_blackout(true);
}

fn outlast_a_blackout(has_homes: bool) {
    for (asks_first, beat) in beats().flat_map(|beat| [(false, beat), (true, beat)]) {
        let mut farm = Farm::with(Settings { has_homes, ..sharded(2) }, 3, beat).walk_within(millis(100));
        for (&holder, &dir) in farm.holders.iter().zip(&farm.dirs) {
            work(&mut farm.world, holder, dir, "unsaved");
            farm.world.isolate(holder);
        }
        let walk = farm.walk();
        farm.world.run_for(millis(if asks_first { 2000 } else { 0 }));
        farm.world.isolate(farm.reader);
        farm.world.run_for(secs(8));
        farm.world.reconnect(farm.reader);
        farm.world.run_for(secs(3));
        farm.world.heal();
        farm.world.join(walk.task);
        farm.assert_unharmed(0);
    }
}

#[test]
fn deaths_that_are_waited_for_cost_bystanders_no_message() {
    let [calm, deadly] = [false, true].map(|is_deadly| {
        let mut farm = Farm::new(2, 8, Duration::ZERO);
        let bystanders = farm.holders.split_off(4);
        farm.dirs.truncate(4);
        let sent = |world: &World| bystanders.iter().map(|&it| world.requests_from(it)).sum::<u64>();
        let before = sent(&farm.world);
        for (&holder, &dir) in farm.holders.iter().zip(&farm.dirs).filter(|_| is_deadly) {
            farm.world.crash_client(holder);
            farm.world.spawn(farm.reader, async move |fs| fs.list(dir).await);
            farm.world.run_for(secs(2));
        }
        farm.world.run_for(secs(if is_deadly { 10 } else { 18 }));
        sent(&farm.world) - before
    });
    assert_eq!(deadly, calm);
    // One renewal every 0.9 s, for each of at most two sessions.
    assert!(calm <= 4 * 2 * 20, "{calm}");
}

/// The first holder's patience, and the half second after which the others are asked too.
const ASKED_TOGETHER: Duration = millis(3000);

#[test]
fn a_lookup_asks_the_holders_of_the_name_and_of_the_file_together() {
    let (mut world, a, reader) = cluster();
    let b = world.add_client();
    must(&mut world, b, async |fs| fs.chmod("d/old", 0o600).await.and(fs.syncfs().await));
    let dir = must(&mut world, a, async |fs| fs.chmod("d", 0o700).await.and(fs.stat("d").await)).ino;
    [a, b].into_iter().for_each(|holder| world.crash_client(holder));
    let lookup = world.spawn(reader, async move |fs| fs.lookup(place(dir, "old")).await);
    assert!(world.run_until(ASKED_TOGETHER, |_| lookup.is_done()));
    world.audit();
}

#[test]
fn a_writer_that_queues_behind_another_asks_its_own_holders_meanwhile() {
    let (mut world, a, first) = cluster();
    let [b, second] = [(); 2].map(|()| world.add_client());
    for (holder, path) in [(a, "d/a1"), (b, "d/b1"), (a, "d/a2"), (b, "d/b2")] {
        must(&mut world, holder, async move |fs| fs.touch(path).await.and(fs.save().await));
    }
    let dir = must(&mut world, second, async |fs| fs.stat("d").await).ino;
    [a, b].into_iter().for_each(|holder| world.crash_client(holder));
    world.spawn(first, async move |fs| fs.create(place(dir, "a2"), false).await);
    world.run_for(millis(10));
    let chmod = world.spawn(second, async |fs| fs.chmod("d", 0o700).await);
    assert!(world.run_until(ASKED_TOGETHER, |_| chmod.is_done()));
    world.audit();
}

#[test]
fn the_dead_holder_of_a_lock_costs_its_patience() {
    for beat in beats() {
        let (mut world, holder, waiter) = cluster();
        let file = must(&mut world, waiter, async |fs| open_old(&fs).await);
        must(&mut world, holder, async |fs| lock_old(&fs, Mode::Write).await);
        world.run_for(beat);
        world.crash_client(holder);
        let locking = world.spawn(waiter, async move |fs| fs.call(flock(file, Mode::Write, true)).await);
        assert!(world.run_until(ONE_HOLDER, |_| locking.is_done()));
    }
}

#[test]
fn the_dead_holders_of_a_shared_lock_are_asked_together() {
    let (mut world, _, waiter) = cluster();
    let file = must(&mut world, waiter, async |fs| open_old(&fs).await);
    let holders = [(); 3].map(|()| world.add_client());
    for holder in holders {
        must(&mut world, holder, async |fs| lock_old(&fs, Mode::Read).await);
    }
    holders.into_iter().for_each(|holder| world.crash_client(holder));
    let locking = world.spawn(waiter, async move |fs| fs.call(flock(file, Mode::Write, true)).await);
    assert!(world.run_until(ASKED_TOGETHER, |_| locking.is_done()));
    world.audit();
}

#[test]
fn a_mount_that_dies_in_a_rename_across_shards_costs_one_patience() {
    for moment in every_moment() {
        let mut farm = Farm::new(2, 2, Duration::ZERO);
        let (renamer, from, to) = (farm.holders[0], farm.dirs[0], farm.dirs[1]);
        work(&mut farm.world, renamer, to, "both");
        assert_eq!(syncfs(&mut farm.world, renamer), Ok(()));
        let rename = Call::Rename { from: place(from, "saved"), to: place(to, "moved"), victim: Victim::Any };
        farm.world.spawn(renamer, async move |fs| fs.call(rename).await);
        farm.world.run_for(moment);
        farm.world.crash_client(renamer);
        farm.dirs.reverse();
        farm.walk_within(ONE_HOLDER);
    }
}

#[test]
fn writers_that_die_while_they_wait_for_a_dead_holder_are_not_waited_for_in_turn() {
    let mut farm = Farm::new(1, 1, Duration::ZERO);
    let (holder, dir) = (farm.holders[0], farm.dirs[0]);
    farm.world.crash_client(holder);
    let writer = farm.world.add_client();
    farm.world.spawn(writer, async move |fs| fs.call(Call::Unlink { place: place(dir, "saved") }).await);
    farm.world.run_for(millis(10));
    // A reader waits as long if the kernel puts it behind this call.
    let began = farm.world.now();
    let task = farm.world.spawn(farm.reader, async move |fs| {
        fs.call(Call::Unlink { place: place(dir, "saved") }).await.unwrap();
    });
    farm.world.run_for(secs(2));
    farm.world.crash_client(writer);
    farm.end_within(Walk { task, began }, ONE_HOLDER);
}

#[test]
fn readers_that_pass_a_waiting_writer_and_die_cost_it_two_turns_at_most() {
    for gap in [1000, 1500, 1700, 2000].map(millis) {
        let (mut world, _, writer) = cluster();
        let ino = must(&mut world, writer, async |fs| fs.stat("d/old").await).ino;
        let readers = Vec::from_iter((0..5).map(|_| world.add_client()));
        readers.iter().for_each(|&reader| _ = must(&mut world, reader, async |fs| fs.stat("d").await));
        world.run_for(secs(3));
        let read_and_die = |world: &mut World, reader| {
            world.spawn(reader, async move |fs| fs.open(ino).await);
            world.run_for(Duration::from_micros(100));
            world.pause(reader);
        };
        read_and_die(&mut world, readers[0]);
        world.run_for(millis(10));
        let open = world.spawn(writer, async move |fs| {
            fs.open_in(OpenMode::WRITE, ino).await.unwrap();
        });
        let began = world.now();
        for &reader in &readers[1..] {
            if !world.run_until(gap, |_| open.is_done()) {
                read_and_die(&mut world, reader);
            }
        }
        world.join(open);
        assert!(world.now() - began <= RECALL_TIMEOUT, "{gap:?}: {:?}", world.now() - began);
    }
}

#[test]
fn an_open_waits_out_a_dead_holder_and_a_dead_mounts_pin_together() {
    let (mut world, mapper, holder) = cluster();
    let opener = world.add_client();
    let ino = must(&mut world, opener, async |fs| fs.stat("d/old").await).ino;
    must(&mut world, mapper, async |fs| reserve_old(&fs).await);
    must(&mut world, holder, async |fs| fs.chmod("d/old", 0o666).await);
    [mapper, holder].into_iter().for_each(|it| world.crash_client(it));
    let open = world.spawn(opener, async move |fs| fs.open_in(OpenMode::MAP_WRITE, ino).await);
    assert!(world.run_until(ONE_HOLDER + millis(500), |_| open.is_done()));
    assert_eq!(world.join(open).unwrap().1, OpenMode::MAP_WRITE);
    world.audit();
}

#[test]
fn opens_that_wait_for_a_dead_mounts_pin_do_not_fight_over_the_file_meanwhile() {
    let mapping = OpenMode { writes: true, executes: false, maps: Some(Mode::Write) };
    let (mut world, dead, a) = cluster();
    let b = world.add_client();
    let ino = must(&mut world, dead, async |fs| fs.stat("d/old").await).ino;
    must(&mut world, dead, async move |fs| fs.open_in(mapping, ino).await);
    must(&mut world, a, async |fs| fs.chmod("d/old", 0o666).await);
    world.crash_client(dead);
    let queries = |world: &World| world.counters(a).queries + world.counters(b).queries;
    let before = queries(&world);
    let opens = [a, b].map(|client| world.spawn(client, async move |fs| fs.open_in(mapping, ino).await));
    assert!(world.run_until(ONE_HOLDER, |_| opens.iter().all(Task::is_done)));
    assert!(queries(&world) - before < 20, "{} queries", queries(&world) - before);
    world.audit();
}

/// The file has a lower number than its directory, so each opener keeps the file while it queues for the name.
#[test]
fn many_who_open_one_file_with_o_creat_all_get_through() {
    let mut world = World::new(0, sharded(1));
    let maker = world.add_client();
    let dir = must(&mut world, maker, async |fs| {
        fs.make(place(Ino::ROOT, "log"), deputy_client::NewInode::File).await?;
        let dir = fs.mkdir("d").await?;
        fs.rename("log", "d/log").await?;
        fs.syncfs().await.map(|()| dir)
    });
    let clients = [(); 14].map(|()| world.add_client());
    let openers = Vec::from_iter(clients.into_iter().flat_map(|client| [client; 2]).map(|client| {
        world.set_distance(client, millis(90));
        world.spawn(client, async move |fs| {
            let file = fs.create(place(dir, "log"), false).await?;
            fs.close(file).await
        })
    }));
    assert!(world.run_until(RECALL_TIMEOUT, |_| openers.iter().all(Task::is_done)));
    openers.into_iter().for_each(|opener| world.join(opener).unwrap());
    world.audit();
}

/// A glimpse serves only the call that asked for it.
#[test]
fn calls_that_look_at_a_distant_writers_file_together_do_not_wait_for_each_other() {
    let (mut world, writer, reader) = cluster();
    let file = must(&mut world, writer, async |fs| fs.stat("d/old").await).ino;
    must(&mut world, writer, async |fs| fs.chmod("d/old", 0o600).await);
    must(&mut world, reader, async |fs| fs.stat("d").await);
    let writing = world.spawn(writer, async |fs| {
        for _ in 0..200 {
            fs.chmod("d/old", 0o600).await.unwrap();
            fs.sleep(millis(50)).await;
        }
    });
    world.run_for(millis(200));
    world.set_distance(writer, millis(1400));
    let stats =
        [(); 6].map(|()| world.spawn(reader, async move |fs| fs.call(Call::GetAttr { ino: file }).await));
    assert!(world.run_until(ONE_HOLDER, |_| stats.iter().all(Task::is_done)));
    world.join(writing);
    world.audit();
}

/// The oracle objects if the other shard evicts it too.
#[test]
fn an_operators_eviction_in_a_rename_shortens_no_patience_on_the_other_shard() {
    let cases = every_moment().zip(beats().cycle());
    for ((moment, beat), shard) in cases.flat_map(|case| [0, 1].map(|shard| (case, ShardId(shard)))) {
        let mut farm = Farm::new(2, 2, Duration::ZERO);
        let (renamer, from, to) = (farm.holders[0], farm.dirs[0], farm.dirs[1]);
        work(&mut farm.world, renamer, to, "both");
        assert_eq!(syncfs(&mut farm.world, renamer), Ok(()));
        farm.world.run_for(beat);
        let rename = Call::Rename { from: place(from, "saved"), to: place(to, "moved"), victim: Victim::Any };
        farm.world.spawn(renamer, async move |fs| fs.call(rename).await);
        farm.world.run_for(moment);
        farm.world.isolate(renamer);
        farm.world.evict(renamer, shard);
        farm.dirs.reverse();
        let walk = farm.walk();
        farm.world.run_for(millis(1900));
        farm.world.reconnect(renamer);
        farm.end_within(walk, RECALL_TIMEOUT).world.audit();
    }
}

/// Nobody recalls anything, so no shard tests the store.
#[test]
fn a_listing_behind_its_own_mounts_upload_in_the_stores_long_tail_fits_in_the_recall_timeout() {
    let (mut world, a, b) = cluster();
    for (writer, path) in [(a, "d/a1"), (b, "d/b1"), (a, "d/a2"), (b, "d/b2")] {
        must(&mut world, writer, async move |fs| fs.touch(path).await.and(fs.save().await));
    }
    world.script_store([secs(6)]);
    must(&mut world, a, async |fs| fs.put("d/a3", "bytes").await);
    let listing = world.spawn(a, async |fs| fs.ls("d").await);
    assert!(!world.run_until(secs(1), |_| listing.is_done()));
    assert!(world.run_until(secs(3), |_| listing.is_done()));
    assert_eq!(world.join(listing).unwrap().len(), 6);
    world.audit();
}

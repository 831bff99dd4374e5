//! Readers that wait past the recall timeout. Each test checks all else, and then fails for that.

use super::*;

impl Farm {
    /// One shard, where each holder has unsaved work in its directory.
    fn at_work(holders: usize) -> Farm {
        let mut farm = Farm::new(1, holders, Duration::ZERO);
        for (&holder, &dir) in farm.holders.iter().zip(&farm.dirs) {
            work(&mut farm.world, holder, dir, "unsaved");
        }
        farm
    }

    /// Ends the walk, which must not take longer than it is known to. The holders from `first` on must be unharmed.
    /// Returns whether the reader was in time.
    #[track_caller]
    pub(super) fn ends_in_time(mut self, walk: Walk, known: Duration, first: usize) -> bool {
        assert!(!walk.task.is_done(), "its time is not known");
        let began = walk.began;
        self = self.end_within(walk, known);
        let took = self.world.now() - began;
        self.assert_unharmed(first);
        took <= RECALL_TIMEOUT
    }
}

#[test]
#[should_panic(expected = "known issue: three holders in turn")]
fn three_holders_that_die_in_turn_fit_in_the_recall_timeout() {
    let mut farm = Farm::at_work(3);
    let walk = farm.walk();
    for holder in farm.holders.clone() {
        farm.world.crash_client(holder);
        farm.world.run_for(millis(2150));
    }
    assert!(farm.ends_in_time(walk, 3 * ONE_HOLDER, 3), "known issue: three holders in turn");
}

/// It holds each of four directories, as it might those of a path. It answers every recall at once.
#[test]
#[should_panic(expected = "known issue: many round trips to a far mount")]
fn a_walk_beside_one_mount_that_is_suddenly_far_away_fits_in_the_recall_timeout() {
    let mut farm = Farm::new(4, 4, Duration::ZERO);
    farm.dirs.iter().for_each(|&dir| work(&mut farm.world, farm.holders[0], dir, "all"));
    assert_eq!(syncfs(&mut farm.world, farm.holders[0]), Ok(()));
    farm.world.set_distance(farm.holders[0], millis(1400));
    let walk = farm.walk();
    assert!(farm.ends_in_time(walk, 4 * millis(1500), 0), "known issue: many round trips to a far mount");
}

/// Two of the three servers are up throughout.
#[test]
#[should_panic(expected = "known issue: a dead holder and several elections")]
fn a_dead_holder_and_three_elections_fit_in_the_recall_timeout() {
    let mut farm = Farm::at_work(1);
    farm.world.crash_client(farm.holders[0]);
    let walk = farm.walk();
    farm.world.run_for(millis(100));
    for _ in 0..3 {
        farm.world.await_that("there was a leader", |world| world.leader(ShardId(0)).is_some());
        let leader = farm.world.leader(ShardId(0)).unwrap();
        farm.world.pause(leader);
        farm.world.run_for(secs(2));
        farm.world.resume(leader);
        farm.world.run_for(millis(100));
    }
    assert!(
        farm.ends_in_time(walk, 2 * RECALL_TIMEOUT, 1),
        "known issue: a dead holder and several elections"
    );
}

/// Only the time outside the blackout counts.
#[test]
#[should_panic(expected = "known issue: a blackout renews a dead holder's patience")]
fn a_dead_holder_and_a_blackout_fit_in_the_recall_timeout() {
    let (mut farm, blackout) = (Farm::at_work(1), secs(4));
    farm.world.crash_client(farm.holders[0]);
    let mut walk = farm.walk();
    farm.world.run_for(secs(2));
    farm.world.isolate(farm.reader);
    farm.world.run_for(blackout);
    farm.world.reconnect(farm.reader);
    walk.began += blackout;
    assert!(farm.ends_in_time(walk, secs(7), 1), "known issue: a blackout renews a dead holder's patience");
}

#[test]
#[should_panic(expected = "known issue: handovers renew the patience")]
fn a_holder_without_the_store_and_three_handovers_fit_in_the_recall_timeout() {
    let mut farm = Farm::new(1, 1, Duration::ZERO);
    farm.world.set_cut_from_store(farm.holders[0], true);
    work(&mut farm.world, farm.holders[0], farm.dirs[0], "stuck");
    let walk = farm.walk();
    for _ in 0..3 {
        farm.world.run_for(millis(1300));
        farm.world.rotate_leader(ShardId(0));
    }
    assert!(farm.ends_in_time(walk, 2 * RECALL_TIMEOUT, 1), "known issue: handovers renew the patience");
}

#[test]
#[should_panic(expected = "known issue: two dead holders and an election")]
fn two_holders_that_die_in_turn_and_an_election_fit_in_the_recall_timeout() {
    let mut farm = Farm::at_work(2);
    farm.world.crash_client(farm.holders[0]);
    let walk = farm.walk();
    farm.world.run_for(millis(2150));
    farm.world.crash_client(farm.holders[1]);
    farm.world.run_for(secs(1));
    let leader = farm.world.leader(ShardId(0)).unwrap();
    farm.world.crash(leader);
    assert!(farm.ends_in_time(walk, millis(7500), 2), "known issue: two dead holders and an election");
}

/// Each leader has gone by the time that the holder hears of it.
#[test]
#[should_panic(expected = "known issue: a far holder that chases leaders")]
fn a_far_holder_and_a_run_of_leaders_fit_in_the_recall_timeout() {
    let mut farm = Farm::at_work(1);
    farm.world.set_distance(farm.holders[0], millis(1500));
    let walk = farm.walk();
    while farm.world.now() - walk.began < secs(4) {
        farm.world.run_for(millis(600));
        let leader = farm.world.leader(ShardId(0)).unwrap();
        farm.world.crash(leader);
        farm.world.restart(leader);
        farm.world.await_that("there was a leader", |world| world.leader(ShardId(0)).is_some());
    }
    assert!(farm.ends_in_time(walk, 2 * RECALL_TIMEOUT, 0), "known issue: a far holder that chases leaders");
}

/// The leader needs three writes of its own to tell such a holder from an unlucky one.
#[test]
#[should_panic(expected = "known issue: a holder without an uneven store")]
fn a_holder_that_alone_lacks_a_slow_and_uneven_store_fits_in_the_recall_timeout() {
    let mut farm = Farm::new(1, 1, Duration::ZERO);
    farm.world.script_store([2000, 3000, 3000, 3000].into_iter().chain([2500; 100]).map(millis));
    farm.world.set_cut_from_store(farm.holders[0], true);
    work(&mut farm.world, farm.holders[0], farm.dirs[0], "stuck");
    let walk = farm.walk();
    assert!(farm.ends_in_time(walk, secs(6), 1), "known issue: a holder without an uneven store");
}

/// Nothing fails. Each of 48 mounts that are 90 ms away runs `program` on the same two directories.
/// Returns how many succeeded, and whether all were in time.
fn race_of_dozens(
    program: impl AsyncFn(Fs, [Ino; 2], usize) -> FsResult<()> + Copy + 'static,
) -> (usize, bool) {
    let mut farm = Farm::new(1, 2, Duration::ZERO);
    let dirs = [farm.dirs[0], farm.dirs[1]];
    let racers = Vec::from_iter((0..48).map(|number| {
        let client = farm.world.add_client();
        farm.world.set_distance(client, millis(90));
        farm.world.spawn(client, async move |fs| program(fs, dirs, number).await)
    }));
    let are_done = |_: &World| racers.iter().all(Task::is_done);
    let is_in_time = farm.world.run_until(RECALL_TIMEOUT, are_done);
    assert!(farm.world.run_until(3 * RECALL_TIMEOUT, are_done));
    let winners = racers.into_iter().map(|it| farm.world.join(it)).filter(Result::is_ok).count();
    farm.assert_unharmed(0);
    (winners, is_in_time)
}

#[test]
fn dozens_of_mounts_that_race_to_rename_one_file_fit_in_the_recall_timeout() {
    for (from, to) in [(0, 1), (1, 0)] {
        let claim = async move |fs: Fs, dirs: [Ino; 2], _| {
            let [from, to] = [from, to].map(|it: usize| place(dirs[it], "f"));
            fs.call(Call::Rename { from, to, victim: Victim::Any }).await.map(drop)
        };
        assert_eq!(race_of_dozens(claim), (1, true));
    }
}

/// Each needs the name and the file that it replaces, and gets them a round trip after the last has had them.
#[test]
#[should_panic(expected = "known issue: a rename among many")]
fn a_rename_among_many_that_replace_one_name_fits_in_the_recall_timeout() {
    let (winners, is_in_time) = race_of_dozens(async |fs: Fs, [here, there]: [Ino; 2], number| {
        let (from, to) = (place(here, format!("new{number}")), place(there, "f"));
        fs.make(from.clone(), deputy_client::NewInode::File).await?;
        fs.call(Call::Rename { from, to, victim: Victim::Any }).await.map(drop)
    });
    assert_eq!(winners, 48);
    assert!(is_in_time, "known issue: a rename among many");
}

/// Nothing fails. The holder's transactions are saved in turn, and each takes four commits.
#[test]
#[should_panic(expected = "known issue: a chain of moves on slow disks")]
fn a_reader_behind_moves_across_shards_on_slow_disks_fits_in_the_recall_timeout() {
    let routes: [fn(usize) -> [usize; 2]; 3] =
        [|at| [at, at + 1], |at| [at + 1, at], |at| [at, at + 1 + at / 4 % 3]];
    let are_in_time = routes.map(|route| {
        let mut farm = Farm::new(4, 8, Duration::ZERO);
        let (holder, dirs) = (farm.holders[0], farm.dirs[..4].to_vec());
        dirs.iter().for_each(|&dir| work(&mut farm.world, holder, dir, "all"));
        assert_eq!(syncfs(&mut farm.world, holder), Ok(()));
        farm.world.servers().into_iter().for_each(|server| farm.world.set_disk_lag(server, millis(400)));
        must(&mut farm.world, holder, async move |fs| {
            for number in 0..150 {
                let [from, to] = route(number).map(|at| place(dirs[at % 4], format!("moved{number}")));
                let file = fs.create(from.clone(), true).await?;
                fs.append(file, "x").await.and(fs.close(file).await)?;
                fs.call(Call::Rename { from, to, victim: Victim::Any }).await?;
                fs.sleep(millis(20)).await;
            }
            Ok(())
        });
        farm.dirs.truncate(1);
        let walk = farm.walk();
        farm.ends_in_time(walk, 3 * RECALL_TIMEOUT, 0)
    });
    assert!(are_in_time == [true; 3], "known issue: a chain of moves on slow disks");
}

//! Names that a leader grants from memory, and what becomes of them when it is replaced before it has logged them.

use std::collections::BTreeSet;

use deputy_client::{FsError, NewInode};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, Mode, ShardId};
use deputy_sim::{ClientId, Fs, FsResult, World, millis, secs};

use super::{LOST, cluster, every_moment, evictions, ls, must, readmit, restart_servers, syncfs};

const SHARD: ShardId = ShardId(0);

/// Both clients write names in `d`, and have saved them.
fn sharing() -> (World, ClientId, ClientId) {
    let (mut world, a, b) = cluster();
    for (client, path) in [(b, "d/k3"), (a, "d/9z"), (b, "d/w7"), (a, "d/e1")] {
        must(&mut world, client, async move |fs| fs.touch(path).await.and(fs.save().await));
    }
    (world, a, b)
}

async fn claim(fs: &Fs, path: &str) -> FsResult<Ino> {
    fs.make(fs.locate(path).await?, NewInode::File).await
}

#[test]
fn a_free_name_waits_for_no_disk_and_its_longer_names_for_nothing() {
    let (mut world, a, _) = sharing();
    world.servers().into_iter().for_each(|server| world.set_disk_lag(server, secs(1)));
    let (began, before) = (world.now(), world.counters(a).queries);
    must(&mut world, a, async |fs| {
        fs.put("d/x2", "text").await?;
        fs.rename("d/x2", "d/x2.done").await?;
        fs.unlink("d/x2.done").await
    });
    assert!(world.now() - began < millis(10));
    assert_eq!(world.counters(a).queries - before, 1);
    world.audit();
}

/// `a` makes a name, and is cut off for a second, in which all servers restart and `b` tries to make it too.
fn race_across_an_election() {
    race_for_x2_after_making(&["d/x2"], sharing());
}

fn race_for_x2_after_making(paths: &[&'static str], (mut world, a, b): (World, ClientId, ClientId)) {
    for &path in paths {
        must(&mut world, a, async move |fs| claim(&fs, path).await);
    }
    world.isolate(a);
    restart_servers(&mut world);
    world.await_that("there was a leader", |world| world.leader(SHARD).is_some());
    let rival = world.spawn(b, async |fs| claim(&fs, "d/x2").await);
    world.run_for(secs(1));
    readmit(&mut world, a);
    assert_eq!(world.join(rival), Err(FsError::Exists));
    assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));
    world.audit();
}

#[test]
fn a_name_that_was_never_logged_stays_with_its_maker() {
    race_across_an_election();
    assert!(probe::take_reached().contains_key("logged an early grant that was restated"));
}

#[test]
#[should_panic(expected = "Unique: a name of")]
fn a_new_leader_that_ignores_early_grants_is_caught() {
    probe::plant(Some(Bug::IgnoreEarlyGrants));
    race_across_an_election();
}

#[test]
fn a_maker_that_never_restates_its_name_is_evicted_before_another_gets_it() {
    let (mut world, a, b) = sharing();
    let first = must(&mut world, a, async |fs| claim(&fs, "d/x2").await);
    world.isolate(a);
    restart_servers(&mut world);
    // A name that exists can't be under an early grant, so this waits for nobody.
    let other = world.add_client();
    must(&mut world, other, async |fs| fs.stat("d/w7").await);
    assert_eq!(evictions(&mut world), 0);
    assert_ne!(must(&mut world, b, async |fs| claim(&fs, "d/x2").await), first);
    readmit(&mut world, a);
    assert_eq!(syncfs(&mut world, a), LOST);
    world.audit();
}

#[test]
fn a_deposed_leader_that_goes_on_granting_gives_no_name_twice() {
    for moment in every_moment().step_by(4) {
        let (mut world, a, b) = sharing();
        let leader = world.leader(SHARD).unwrap();
        let claims = [a, b].map(|client| {
            world.spawn(client, async |fs| {
                let mut won = 0;
                for number in 0..40u8 {
                    won += usize::from(
                        claim(&fs, &format!("d/{:02x}-", number.wrapping_mul(167))).await.is_ok(),
                    );
                    fs.sleep(millis(40)).await;
                }
                won
            })
        });
        world.run_for(millis(80) + moment);
        for server in world.servers().into_iter().filter(|&server| server != leader) {
            world.cut(leader, server);
            world.cut(server, leader);
        }
        world.cut(b, leader);
        world.run_for(secs(2));
        world.heal();
        assert_eq!(claims.map(|claims| world.join(claims)).iter().sum::<usize>(), 40);
        assert_eq!((ls(&mut world, a, "d").len(), evictions(&mut world)), (45, 0));
        world.audit();
    }
}

#[test]
fn a_writer_that_was_silent_before_an_election_holds_up_no_free_name_and_keeps_its_own() {
    let (mut world, a, b) = sharing();
    must(&mut world, a, async |fs| claim(&fs, "d/x2").await);
    world.isolate(a);
    world.run_for(secs(2));
    restart_servers(&mut world);
    world.await_that("there was a leader", |world| world.leader(SHARD).is_some());
    let began = world.now();
    must(&mut world, b, async |fs| claim(&fs, "d/f5").await);
    assert!(world.now() - began < secs(1));
    readmit(&mut world, a);
    assert_eq!(world.run(b, async |fs| claim(&fs, "d/x2").await), Err(FsError::Exists));
    assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));
    world.audit();
}

#[test]
fn a_writer_that_has_been_away_is_waited_for_again_once_it_has_made_names() {
    for names in [&["d/x2"][..], &["d/f5", "d/x2"]] {
        let (mut world, a, b) = sharing();
        world.pause(a);
        world.run_for(millis(1400));
        world.resume(a);
        race_for_x2_after_making(names, (world, a, b));
    }
}

#[test]
fn a_writer_that_one_leader_has_never_heard_is_waited_for_by_the_next() {
    let (mut world, a, b) = sharing();
    must(&mut world, a, async |fs| claim(&fs, "d/x2").await);
    world.isolate(a);
    restart_servers(&mut world);
    world.run_for(secs(5));
    race_for_x2_after_making(&[], (world, a, b));
}

/// The leader has taken the removal of `d/x2`. The other replicas may yet refuse that, and go on without it.
fn make_names_before_the_verdict_on_a_removal() {
    let (mut world, a, b) = sharing();
    must(&mut world, a, async |fs| claim(&fs, "d/x2").await.and(fs.save().await));
    let dir = must(&mut world, b, async |fs| fs.locate("d/x2").await).dir;
    let third = world.add_client();
    must(&mut world, third, async |fs| claim(&fs, "d/q8").await.and(fs.save().await));
    world.servers().into_iter().for_each(|server| world.set_disk_lag(server, millis(200)));
    world.spawn(a, async |fs| fs.unlink("d/x2").await.and(fs.syncfs().await));
    world.await_that("the leader had freed the name", |world| {
        let writers = world.shard(SHARD).holders(dir).into_iter().filter(|it| it.1 == Mode::Write);
        BTreeSet::from_iter(writers.map(|it| it.0)).len() == 2
    });
    let [fresh, removed] =
        ["d/f5", "d/x2"].map(|path| world.spawn(b, async move |fs| claim(&fs, path).await));
    world.run_for(millis(20));
    assert!(fresh.is_done());
    assert!(!removed.is_done(), "a name was made that other replicas may still have");
    world.join(removed).unwrap();
    world.audit();
}

#[test]
fn a_name_is_not_granted_on_the_strength_of_a_removal_that_may_yet_be_refused() {
    make_names_before_the_verdict_on_a_removal();
}

#[test]
#[should_panic(expected = "a name was made that other replicas may still have")]
fn a_leader_whose_early_grants_pass_every_verdict_is_caught() {
    probe::plant(Some(Bug::PassEveryVerdict));
    make_names_before_the_verdict_on_a_removal();
}

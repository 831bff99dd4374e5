//! Early grants for a client that has given back its names in a crowded directory.

use deputy_client::{FsError, NewInode};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Format, Ino};
use deputy_sim::millis;

use super::*;

const SHARD: ShardId = ShardId(0);

fn settings() -> Settings {
    let mut settings = Settings::default();
    settings.policy.writers_for_tickets = 1;
    settings
}

/// `a` has a ticket for `d`, and has given its names back. `b` writes names there.
fn with_a_ticket(settings: Settings) -> (World, ClientId, ClientId) {
    let (mut world, a, b) = cluster_with(settings, |_| ());
    for (client, path) in [(b, "d/k3"), (a, "d/9z"), (b, "d/w7"), (a, "d/e1")] {
        must(&mut world, client, async move |fs| fs.touch(path).await.and(fs.save().await));
    }
    assert_eq!(syncfs(&mut world, a), Ok(()));
    (world, a, b)
}

async fn claim(fs: &Fs, path: &str) -> FsResult<Ino> {
    fs.make(fs.locate(path).await?, NewInode::File).await
}

/// Returns whether that was on a ticket.
fn make(world: &mut World, client: ClientId, path: &'static str) -> bool {
    probe::take_reached();
    must(world, client, async move |fs| claim(&fs, path).await);
    probe::take_reached().contains_key("granted a name early on a ticket")
}

fn elect(world: &mut World) {
    restart_servers(world);
    world.await_that("there was a leader", |world| world.leader(SHARD).is_some());
}

/// `a` has made `d/x2` on its ticket and is cut off, and `b` has given back its names. The new leader knows of no writer in `d`.
fn with_an_unlogged_name(settings: Settings) -> (World, ClientId, ClientId) {
    let (mut world, a, b) = with_a_ticket(settings);
    let dir = must(&mut world, a, async |fs| fs.locate("d/x2").await).dir;
    assert!(make(&mut world, a, "d/x2"));
    world.isolate(a);
    elect(&mut world);
    assert_eq!(syncfs(&mut world, b), Ok(()));
    assert!(world.shard(SHARD).holders(dir).iter().all(|it| it.1 == deputy_proto::Mode::Read));
    (world, a, b)
}

/// `a` comes back while `b` runs the `program`.
fn ask_meanwhile<T: 'static>(settings: Settings, program: impl AsyncFnOnce(Fs) -> T + 'static) -> T {
    let (mut world, a, b) = with_an_unlogged_name(settings);
    let task = world.spawn(b, program);
    world.run_for(millis(500));
    readmit(&mut world, a);
    let result = world.join(task);
    assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));
    world.audit();
    result
}

#[test]
fn the_first_name_after_a_sync_waits_for_no_disk() {
    let (mut world, a, _) = with_a_ticket(settings());
    must(&mut world, a, async |fs| fs.stat("d").await);
    world.servers().into_iter().for_each(|server| world.set_disk_lag(server, secs(1)));
    let began = world.now();
    assert!(make(&mut world, a, "d/x2"));
    assert!(world.now() - began < millis(10));
    world.audit();
}

/// Seed 379 found it. To flush the one writer that the state shows is not enough.
#[test]
fn a_listing_has_a_name_whose_maker_is_not_logged_as_a_writer_yet() {
    let (mut world, a, _) = with_a_ticket(settings());
    let reader = world.add_client();
    let dir = must(&mut world, reader, async |fs| fs.locate("d/x2").await).dir;
    assert!(make(&mut world, a, "d/x2"));
    assert_eq!(must(&mut world, reader, async move |fs| fs.list(dir).await).len(), 6);
    assert!(probe::take_reached().contains_key("waited for a newcomer's early grant to be logged"));
    world.audit();
}

#[test]
fn there_are_none_among_few_writers_or_in_format_10() {
    let mut older = settings();
    older.policy.format = Format::V10;
    for settings in [Settings::default(), older] {
        let (mut world, a, _) = with_a_ticket(settings);
        assert!(!make(&mut world, a, "d/x2"));
    }
}

#[test]
fn a_name_that_was_never_logged_stays_with_its_maker() {
    for settings in [settings(), settings().checkpointing_constantly()] {
        assert_eq!(ask_meanwhile(settings, async |fs| claim(&fs, "d/x2").await), Err(FsError::Exists));
    }
}

#[test]
#[should_panic(expected = "Unique: a name of")]
fn a_new_leader_that_ignores_tickets_is_caught() {
    probe::plant(Some(Bug::IgnoreTickets));
    ask_meanwhile(settings(), async |fs| claim(&fs, "d/x2").await).ok();
}

#[test]
fn a_lookup_a_listing_and_a_stat_show_a_name_that_was_never_logged() {
    ask_meanwhile(settings(), async |fs| fs.stat("d/x2").await).unwrap();
    assert_eq!(ask_meanwhile(settings(), async |fs| fs.ls("d").await).unwrap().len(), 6);
    // The oracle judges its times.
    ask_meanwhile(settings(), async |fs| fs.stat("d").await).unwrap();
}

#[test]
fn a_second_leader_waits_for_a_holder_that_the_first_has_not_heard_though_its_ticket_has_expired() {
    let mut settings = settings();
    settings.policy.ticket_lifetime = secs(2);
    let (mut world, a, b) = with_a_ticket(settings);
    assert!(make(&mut world, a, "d/x2"));
    world.isolate(a);
    elect(&mut world);
    world.run_for(secs(5));
    // A greeting moves the log's time on.
    let other = world.add_client();
    must(&mut world, other, async |fs| fs.list(Ino::ROOT).await);
    assert_eq!(evictions(&mut world), 0);
    elect(&mut world);
    let rival = world.spawn(b, async |fs| claim(&fs, "d/x2").await);
    world.run_for(millis(500));
    readmit(&mut world, a);
    assert_eq!(world.join(rival), Err(FsError::Exists));
    world.audit();
}

#[test]
fn a_holder_that_never_restates_its_name_is_evicted_before_a_listing_lacks_it() {
    let (mut world, a, b) = with_an_unlogged_name(settings());
    must(&mut world, b, async |fs| fs.stat("d/w7").await);
    assert_eq!((ls(&mut world, b, "d").len(), evictions(&mut world)), (5, 1));
    readmit(&mut world, a);
    assert_eq!(syncfs(&mut world, a), LOST);
    world.audit();
}

#[test]
fn a_holder_is_not_waited_for_if_it_was_silent_before_the_election_or_there_was_none() {
    for has_election in [true, false] {
        let (mut world, a, b) = with_a_ticket(settings());
        world.isolate(a);
        world.run_for(secs(2));
        if has_election {
            elect(&mut world);
        }
        let began = world.now();
        make(&mut world, b, "d/f5");
        assert_eq!(ls(&mut world, b, "d").len(), 6);
        assert!(world.now() - began < secs(1));
        readmit(&mut world, a);
        assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));
        world.audit();
    }
}

#[test]
fn a_holder_that_has_met_the_new_leader_is_not_waited_for_when_it_falls_silent_later() {
    let (mut world, a, b) = with_a_ticket(settings());
    assert_eq!(syncfs(&mut world, b), Ok(()));
    elect(&mut world);
    world.run_for(secs(2));
    world.isolate(a);
    let (other, began) = (world.add_client(), world.now());
    must(&mut world, other, async |fs| fs.stat("d").await);
    assert!(world.now() - began < secs(1));
    assert_eq!(evictions(&mut world), 0);
    readmit(&mut world, a);
    world.audit();
}

#[test]
fn all_who_stat_a_directory_after_an_election_share_one_roll_call() {
    let (mut world, a, _) = with_an_unlogged_name(settings());
    let dir = world.shard(SHARD).namespace().dir(Ino::ROOT).unwrap().entries.get(b"d").unwrap().ino;
    let before = world.shard(SHARD).status().recalls;
    let stats = [(); 8].map(|()| {
        let reader = world.add_client();
        world.spawn(reader, async move |fs| fs.call(deputy_client::op::GetAttr { ino: dir }).await)
    });
    world.run_for(millis(200));
    assert!(stats.iter().all(|it| !it.is_done()));
    assert!(world.shard(SHARD).status().recalls - before <= 1);
    readmit(&mut world, a);
    stats.into_iter().for_each(|it| assert!(world.join(it).is_ok()));
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

#[test]
fn the_true_times_are_shown_after_an_election_whoever_has_a_ticket() {
    for asks_itself in [true, false] {
        let (mut world, a, b) = with_a_ticket(settings());
        assert_eq!(syncfs(&mut world, b), Ok(()));
        elect(&mut world);
        let asker = if asks_itself { a } else { world.add_client() };
        let [first, second] = [(); 2].map(|()| must(&mut world, asker, async |fs| fs.stat("d").await));
        assert_eq!(first.attr.mtime, second.attr.mtime);
        world.audit();
    }
}

/// It holds nothing on that shard, and so renews no lease there.
#[test]
fn a_holder_whose_session_is_quiet_answers_a_new_leader_at_once() {
    let mut world = World::new(0, Settings { shards: 4, ..settings() });
    let (a, b) = (world.add_client(), world.add_client());
    let dirs = ["d0", "d1", "d2", "d3", "d4", "d5"];
    for dir in dirs {
        must(&mut world, b, async move |fs| fs.mkdir(dir).await.and(fs.syncfs().await));
        for (client, name) in [(a, "k3"), (b, "9z"), (a, "w7"), (b, "e1"), (a, "p4")] {
            let path = format!("{dir}/{name}");
            must(&mut world, client, async move |fs| fs.touch(&path).await.and(fs.unlink(&path).await));
        }
    }
    assert_eq!([a, b].map(|it| syncfs(&mut world, it)), [Ok(()); 2]);
    probe::take_reached();
    world.run_for(secs(10));
    assert!(probe::take_reached().contains_key("went quiet"));
    world.shards().for_each(|shard| world.rotate_leader(shard));
    world.run_for(secs(2));
    assert!(probe::take_reached().contains_key("prompted an unheard holder of tickets"));
    let began = world.now();
    for dir in dirs {
        must(&mut world, b, async move |fs| fs.touch(&format!("{dir}/x2")).await);
    }
    assert!(world.now() - began < secs(1));
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

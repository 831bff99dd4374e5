//! The oracle's own rules, held against cases in which the verdict is known.

use std::panic::{AssertUnwindSafe, catch_unwind};

use deputy_client::{Position, op};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Lock, LockFamily, LockOwner, Mode, OpenMode};
use deputy_sim::millis;

use super::*;

/// The message of the violation that ends `script`.
#[track_caller]
fn violation(script: impl FnOnce()) -> String {
    *catch_unwind(AssertUnwindSafe(script)).expect_err("the oracle saw nothing").downcast().unwrap()
}

#[test]
fn a_saved_file_that_waits_for_the_store_is_caught() {
    let read_beside_a_stuck_write = || {
        let (mut world, a, b) = cluster();
        world.set_store_stalled(true);
        must(&mut world, a, async |fs| fs.put("d/new", "stuck").await);
        must(&mut world, b, async |fs| fs.stat("d/old").await);
    };
    read_beside_a_stuck_write();
    probe::plant(Some(Bug::AnswerBehindStore));
    let story = violation(read_beside_a_stuck_write);
    assert!(story.starts_with("Progress: ClientId(1) has waited"), "{story}");
}

/// The first handover must come within the holder's patience, which random faults seldom manage.
#[test]
fn a_recall_timeout_that_restarts_with_each_leader_is_caught() {
    let faults: [Trouble; 2] = [DIES, |world, client| world.pause(client)];
    for (fault, term) in faults.into_iter().flat_map(|fault| [(fault, secs(2)), (fault, secs(3))]) {
        let list_through_handovers = || {
            let (mut world, holder, reader) = cluster();
            // A handover waits for an absent client just after an election, and for one that has just been heard.
            world.run_for(secs(6));
            must(&mut world, holder, async |fs| fs.touch("d/new").await.and(fs.syncfs().await));
            fault(&mut world, holder);
            world.run_for(secs(2));
            let listing = world.spawn(reader, async |fs| fs.ls("d").await);
            world.run_for(millis(100));
            for _ in 0..10 {
                world.rotate_leader(ShardId(0));
                world.run_for(term);
            }
            assert_eq!(world.join(listing).unwrap(), ["new", "old"]);
        };
        probe::plant(None);
        list_through_handovers();
        probe::plant(Some(Bug::RestartRecallTimeout));
        let story = violation(list_through_handovers);
        assert!(story.starts_with("Progress: ClientId(1) has waited"), "{term:?}: {story}");
    }
}

#[test]
fn the_write_back_of_a_stale_page_is_caught() {
    assert_a_stale_page_is_caught(|_, _, _| ());
}

#[test]
fn the_write_back_of_a_page_that_has_lost_its_reservation_in_an_eviction_is_caught() {
    assert_a_stale_page_is_caught(|world, mapper, handle| {
        let fill = op::Read { handle, offset: 0, len: 64, fills_pages: true };
        must(world, mapper, async move |fs| fs.call(fill).await);
        world.isolate(mapper);
        world.evict(mapper, ShardId(0));
        world.run_for(secs(10));
    });
}

/// Random seeds come upon this less than once in 20,000.
fn assert_a_stale_page_is_caught(after_the_fill: impl Fn(&mut World, ClientId, deputy_client::Handle)) {
    let store_over_anothers_write = || {
        let (mut world, mapper, writer) = cluster();
        let open = |mode| async move |fs: Fs| fs.open_in(mode, fs.stat("d/old").await?.ino).await;
        let write = |handle, position| {
            async move |fs: Fs| fs.call(op::Write { handle, position, data: "new".into() }).await
        };
        let (handle, _) = must(&mut world, mapper, open(OpenMode::MAP_WRITE));
        must(&mut world, mapper, async |fs| fill_through_a_reader(&fs).await);
        after_the_fill(&mut world, mapper, handle);
        let (other, _) = must(&mut world, writer, open(OpenMode::WRITE));
        must(&mut world, writer, write(other, Position::At(0)));
        readmit(&mut world, mapper);
        assert_eq!(world.run(mapper, write(handle, Position::Mapped(0))), Err(FsError::StalePage));
    };
    store_over_anothers_write();
    probe::plant(Some(Bug::WriteBackStalePage));
    let story = violation(store_over_anothers_write);
    assert!(story.starts_with("Fresh: a stale page has undone"), "{story}");
}

/// Random seeds hardly ever come upon these. It is the oracle that must object, and not the script's own assertions.
#[test]
fn bugs_that_take_an_aimed_script_are_caught() {
    let scripts: [(Bug, &str, fn()); _] = [
        (
            Bug::GuessPortion,
            "Fair:",
            transactions::a_committed_rename_is_applied_though_its_source_has_come_to_the_participant_since,
        ),
        (Bug::TrustOneDisk, "Fresh:", outages::two_wiped_disks_wait_for_one_that_has_what_the_third_missed),
        (
            Bug::HandOverBeforeMove,
            "Prefix:",
            spreading::a_file_that_is_wanted_while_its_directory_moves_keeps_its_order,
        ),
        (
            Bug::PassBouncedBatch,
            "Fresh:",
            small_writes::a_flush_is_not_acknowledged_ahead_of_a_batch_that_bounces,
        ),
    ];
    for (bug, promise, script) in scripts {
        probe::plant(Some(bug));
        let story = violation(script);
        assert!(story.starts_with(promise), "{bug:?}: {story}");
    }
}

/// Linux may give a new open file the name of one whose release is still to come.
#[test]
fn a_late_release_that_ends_a_namesakes_lock_is_caught() {
    let lock_after_the_release = || {
        let (mut world, a, b) = cluster();
        let open = async |fs: Fs| fs.open(fs.stat("d/old").await?.ino).await;
        let [old, new, theirs] = [a, a, b].map(|client| must(&mut world, client, open));
        let owner = LockOwner { family: LockFamily::Flock, token: 0 };
        let lock = Lock { owner, mode: Mode::Write, first: 0, last: u64::MAX, pid: 1 };
        let take = |handle| async move |fs: Fs| fs.call(op::Lock { handle, lock, wait: false }).await;
        [old, new].into_iter().for_each(|handle| must(&mut world, a, take(handle)));
        must(&mut world, a, async move |fs| fs.close(old).await);
        assert!(world.run(b, take(theirs)).is_err());
    };
    lock_after_the_release();
    probe::plant(Some(Bug::UnlockNamesake));
    let story = violation(lock_after_the_release);
    assert!(story.starts_with("Locks:"), "{story}");
}

type Trouble = fn(&mut World, ClientId);
const CRAWLS: Trouble = |world, client| world.set_distance(client, millis(1500));
const DIES: Trouble = World::crash_client;

/// One writer holds `d/old`, others queue for it, and each then meets its trouble. Last, one more client opens the file.
/// Returns the writers too.
fn open_behind(troubles: &[Trouble], settings: Settings) -> (World, Vec<ClientId>) {
    let (mut world, _, opener) = cluster_with(settings, |_| ());
    let writers = Vec::from_iter(troubles.iter().map(|_| world.add_client()));
    let ino = must(&mut world, opener, async |fs| fs.stat("d/old").await).ino;
    for &writer in &writers {
        must(&mut world, writer, async |fs| fs.stat("d/old").await);
    }
    world.run_for(secs(10));
    let write = async move |fs: Fs| fs.open_in(OpenMode::WRITE, ino).await;
    for (&writer, trouble) in writers.iter().zip(troubles) {
        world.spawn(writer, write);
        world.run_for(millis(50));
        trouble(&mut world, writer);
    }
    must(&mut world, opener, write);
    (world, writers)
}

fn counting() -> Settings {
    Settings { counts_open_misses: true, ..Settings::default() }
}

#[test]
fn holders_that_crawl_in_turn_are_named_and_counted() {
    let (world, holders) = open_behind(&[CRAWLS; 5], counting());
    assert_eq!(Vec::from_iter(world.open_misses().map(|miss| &miss.holders)), [&holders]);
}

#[test]
fn an_open_miss_is_no_pass() {
    let story = violation(|| drop(open_behind(&[CRAWLS; 5], Settings::default())));
    assert!(story.starts_with("Progress:") && story.ends_with("in turn"), "{story}");
}

// The oracle's limit stays the same, so servers with more patience than usual break it.

#[test]
fn two_holders_in_turn_excuse_no_long_wait() {
    let patient = Settings { recall_timeout: secs(15), ..counting() };
    let story = violation(|| drop(open_behind(&[CRAWLS, DIES], patient)));
    assert!(story.starts_with("Progress:") && story.contains("has waited since"), "{story}");
}

#[test]
fn three_holders_that_died_together_excuse_no_long_wait() {
    let (mut world, first, reader) =
        cluster_with(Settings { recall_timeout: secs(15), ..counting() }, |_| ());
    let writers = [first, world.add_client(), world.add_client()];
    world.run_for(secs(10));
    for (number, &writer) in writers.iter().cycle().take(6).enumerate() {
        must(&mut world, writer, async move |fs| fs.touch(&format!("d/{number}-name")).await);
    }
    writers.into_iter().for_each(|writer| world.crash_client(writer));
    let story = violation(|| drop(ls(&mut world, reader, "d")));
    assert!(story.starts_with("Progress:") && story.contains("has waited since"), "{story}");
}

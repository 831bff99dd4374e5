//! Disks and stores are copied and restored, and nothing that was confirmed is lost in silence.

use std::panic::catch_unwind;

use deputy_proto::probe::{self, Bug, Guard};
use deputy_sim::{Episode, Promise, run_episodes};
use fastrand::Rng;
use rayon::prelude::*;

/// The story of a failure.
fn story(seed: u64, episodes: &[Episode]) -> Option<String> {
    catch_unwind(|| run_episodes(seed, episodes)).err().map(|it| *it.downcast().unwrap_or_default())
}

/// `DEPUTY_SIM_SEEDS` says how many to run.
#[test]
fn three_episodes_in_any_order_break_no_promise() {
    let seeds = std::env::var("DEPUTY_SIM_SEEDS").map_or(300, |it| it.parse().unwrap());
    let failure = |seed| {
        let mut rng = Rng::with_seed(seed).fork();
        let episodes = [(); 3].map(|()| rng.choice(Episode::ALL).unwrap());
        Some(format!("seed {seed}, {episodes:?}: {}", story(seed, &episodes)?))
    };
    let failures: Vec<_> = (0..seeds).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn the_removal_of_each_guard_is_caught() {
    let needs = [
        (Guard::Marks, Episode::OldDisks, Promise::Saved),
        (Guard::LastMarks, Episode::OldDisks, Promise::Saved),
        (Guard::WholeReading, Episode::OldDisks, Promise::Saved),
        (Guard::Tickets, Episode::FullStore, Promise::Unique),
        (Guard::OwnStamp, Episode::OldStore, Promise::Saved),
        (Guard::PeersStamps, Episode::StrayServer, Promise::Loud),
        (Guard::Borrowing, Episode::MissedDisk, Promise::Saved),
        (Guard::DamagedStamps, Episode::MissedDisk, Promise::Saved),
        (Guard::StampsRequired, Episode::MissedDisk, Promise::Saved),
        (Guard::FallbackKeepsUploads, Episode::StoreLosesPower, Promise::Saved),
        (Guard::FallbackIsRecent, Episode::OldStore, Promise::Saved),
        (Guard::Deafness, Episode::MissedDisk, Promise::Saved),
        (Guard::EraNames, Episode::MissedDisk, Promise::Saved),
        (Guard::ClaimedStamps, Episode::MissedDisk, Promise::Progress),
        (Guard::Twins, Episode::Clones, Promise::Fresh),
        (Guard::TwinsLease, Episode::Clones, Promise::Fresh),
        (Guard::TwinsAnswer, Episode::Clones, Promise::Fresh),
        (Guard::PeersTwins, Episode::Clones, Promise::Fresh),
    ];
    let is_missed = |&(guard, episode, promise): &(Guard, Episode, Promise)| {
        let is_caught = |&seed: &u64| {
            probe::plant(Some(Bug::Unguarded(guard)));
            let story = story(seed, &[episode]);
            probe::plant(None);
            story.is_some_and(|it| it.starts_with(&format!("{promise:?}:")))
                && self::story(seed, &[episode]).is_none()
        };
        (0..5000).find(is_caught).inspect(|seed| println!("{guard:?} is needed by seed {seed}")).is_none()
    };
    assert_eq!(needs.into_par_iter().filter(is_missed).collect::<Vec<_>>(), []);
}

#[test]
fn originals_whose_answers_hang_have_stopped_before_their_clones_serve() {
    let failures = (0..40).filter_map(|seed| story(seed, &[Episode::ClonesOfHungServers]));
    assert_eq!(Vec::from_iter(failures), [""; 0]);
}

#[test]
fn clones_wait_for_a_late_one_whose_original_still_serves() {
    let failures = (0..20).filter_map(|seed| story(seed, &[Episode::LateClone]));
    assert_eq!(Vec::from_iter(failures), [""; 0]);
}

#[test]
fn so_do_clones_beside_one_that_lacks_the_store() {
    let failures = (0..20).filter_map(|seed| story(seed, &[Episode::LateCloneWithoutStore]));
    assert_eq!(Vec::from_iter(failures), [""; 0]);
}

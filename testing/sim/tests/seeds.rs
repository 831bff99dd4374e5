//! Random runs. To run more, or others: `cargo run -p deputy-sim -- --first 2000 --count 100000`.

use deputy_proto::probe::{self, Bug, Defence};
use deputy_sim::{
    FIRST_SEED_WITH_QUOTAS, Promise, SCRIPTED_DEFENCES, SECOND_SERIES, SEEDS_WITH_HOMES, has_mounts,
    run_seed, run_seeds, try_seed, try_variation,
};
use rayon::iter::{ParallelBridge, ParallelIterator};

fn seeds(with_mounts: bool) -> impl Iterator<Item = u64> {
    seeds_from(0, with_mounts)
}

fn seeds_from(first: u64, with_mounts: bool) -> impl Iterator<Item = u64> {
    (first..u64::MAX).filter(move |&seed| has_mounts(seed) == with_mounts)
}

#[test]
fn two_thousand_seeds_break_no_promise() {
    assert_promises_hold(seeds(false).take(2000).chain(seeds(true).take(300)));
}

#[test]
fn seeds_whose_clients_have_homes_break_no_promise() {
    assert_promises_hold(SEEDS_WITH_HOMES.take(400));
}

#[test]
fn seeds_with_both_mounts_and_overrides_break_no_promise() {
    assert_promises_hold(seeds_from(SECOND_SERIES, true).take(50));
}

#[test]
fn seeds_that_store_to_pages_which_a_reader_filled_break_no_promise() {
    assert_promises_hold(seeds_from(SECOND_SERIES, false).take(100));
}

fn assert_promises_hold(seeds: impl Iterator<Item = u64> + Send) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get());
    let summary = run_seeds(seeds, threads);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert!(summary.open_misses.is_empty(), "{}", summary.describe_open_misses());
}

#[test]
fn a_handback_passes_no_batch_that_is_sent_again_after_a_bounce() {
    run_seed(7150);
}

#[test]
fn two_hundred_seeds_with_quotas_break_no_promise() {
    assert_promises_hold((FIRST_SEED_WITH_QUOTAS..).take(200));
}

#[test]
fn a_client_that_ignores_the_margin_of_a_quota_is_caught() {
    probe::plant(Some(Bug::IgnoreMargin));
    let is_caught = |seed| try_seed(seed).is_err_and(|story| story.contains("was carried out, though"));
    assert!((FIRST_SEED_WITH_QUOTAS..).take(2000).any(is_caught));
}

#[test]
fn a_removal_that_overtakes_work_under_another_quota_is_caught() {
    assert_caught_from(FIRST_SEED_WITH_QUOTAS, Bug::OvertakeCopy, Promise::Prefix);
}

#[test]
fn a_seed_replays_exactly() {
    let fingerprints =
        |seeds: std::ops::Range<u64>| Vec::from_iter(seeds.map(|seed| run_seed(seed).fingerprint));
    let first = fingerprints(0..20);
    assert_eq!(first, std::thread::scope(|scope| scope.spawn(|| fingerprints(0..20)).join().unwrap()));
    assert!(first[1..].iter().all(|other| *other != first[0]));
}

fn assert_caught(bug: Bug, promise: Promise) {
    assert_caught_from(0, bug, promise);
}

/// A bug may show in several ways. Some seed must blame the promise that it was planted to break.
fn assert_caught_from(first: u64, bug: Bug, promise: Promise) {
    let is_caught = |&seed: &u64| {
        probe::plant(Some(bug));
        try_seed(seed).is_err_and(|story| story.starts_with(&format!("{promise:?}:")))
    };
    let seed = seeds_from(first, false).take(2000).par_bridge().find_any(is_caught);
    println!("{bug:?} is caught by seed {}", seed.unwrap_or_else(|| panic!("no seed caught {bug:?}")));
}

#[test]
fn an_answer_before_the_sync_is_caught() {
    assert_caught(Bug::AnswerBeforeSync, Promise::Saved);
}

#[test]
fn extended_attributes_that_a_directory_leaves_behind_are_caught() {
    assert_caught(Bug::RelocateWithoutXattrs, Promise::Saved);
}

#[test]
fn a_reordered_replay_is_caught() {
    assert_caught(Bug::ReorderReplay, Promise::Prefix);
}

#[test]
fn a_change_that_overtakes_another_shards_is_caught() {
    assert_caught(Bug::OvertakeOtherShard, Promise::Prefix);
}

#[test]
fn a_commit_that_does_not_wait_for_its_participants_is_caught() {
    assert_caught(Bug::CommitUnprepared, Promise::Prefix);
}

#[test]
fn a_file_that_is_forgotten_behind_its_relocated_directory_is_caught() {
    assert_caught(Bug::ForgetFilesLeftBehind, Promise::Prefix);
}

#[test]
fn a_skipped_recall_is_caught() {
    assert_caught(Bug::SkipRecall, Promise::Fresh);
}

#[test]
fn stale_times_of_a_shared_directory_are_caught() {
    assert_caught(Bug::StaleDirTimes, Promise::Fresh);
}

#[test]
fn a_finished_directory_that_shows_the_present_is_caught() {
    assert_caught(Bug::SyncKeepsNames, Promise::Fresh);
}

#[test]
fn open_modes_that_conflict_are_caught() {
    assert_caught(Bug::IgnoreOpenModes, Promise::Fresh);
}

#[test]
fn the_write_back_of_a_stale_page_is_caught() {
    assert_caught_from(SECOND_SERIES, Bug::WriteBackStalePage, Promise::Fresh);
}

#[test]
fn a_write_back_that_undoes_its_own_clients_write_is_caught() {
    assert_caught(Bug::WriteBackOverWrite, Promise::Fresh);
}

#[test]
fn a_forfeited_right_that_is_still_used_is_caught() {
    assert_caught(Bug::KeepForfeitedRights, Promise::Fresh);
}

#[test]
fn a_lock_that_ignores_custody_is_caught() {
    assert_caught(Bug::IgnoreCustody, Promise::Locks);
}

#[test]
fn custody_that_ends_before_its_work_is_saved_is_caught() {
    assert_caught(Bug::EndCustodyEarly, Promise::Locks);
}

#[test]
fn a_swallowed_error_is_caught() {
    assert_caught(Bug::SwallowError, Promise::Loud);
}

#[test]
fn a_loss_that_is_reported_only_once_is_caught() {
    assert_caught(Bug::ReportLossOnce, Promise::Loud);
}

#[test]
fn a_removal_after_a_loss_is_caught() {
    assert_caught(Bug::RemoveAfterLoss, Promise::Loud);
}

#[test]
fn a_lost_lock_that_is_no_loss_is_caught() {
    assert_caught(Bug::ForgetLostLocks, Promise::Loud);
}

#[test]
fn a_refused_write_back_that_is_no_loss_is_caught() {
    assert_caught(Bug::ForgetRefusedStores, Promise::Loud);
}

#[test]
fn a_loss_without_cause_is_caught() {
    assert_caught(Bug::LoseAtEveryEviction, Promise::Fair);
}

#[test]
fn a_leader_that_stays_out_of_reach_is_caught() {
    assert_caught(Bug::KeepUnreachableLeader, Promise::Progress);
}

#[test]
fn a_dead_server_that_keeps_its_vote_is_caught() {
    assert_caught(Bug::KeepDeadVoter, Promise::Progress);
}

#[test]
fn a_forgotten_voter_is_caught() {
    assert_caught(Bug::ForgetSilentVoter, Promise::Fresh);
}

#[test]
fn a_forgotten_learner_is_caught() {
    assert_caught(Bug::ForgetLearner, Promise::Fresh);
}

#[test]
fn a_reused_range_is_caught() {
    assert_caught(Bug::ReuseRange, Promise::Unique);
}

#[test]
fn a_name_that_is_granted_early_twice_is_caught() {
    assert_caught(Bug::GrantEarlyTwice, Promise::Unique);
}

#[test]
fn a_replica_that_goes_by_its_own_limits_is_caught() {
    assert_caught(Bug::ApplyOwnLimits, Promise::Tidy);
}

#[test]
fn a_false_hash_that_is_believed_is_caught() {
    assert_caught(Bug::TrustOfferedHash, Promise::Fresh);
}

#[test]
fn a_pointer_into_a_retired_pack_is_caught() {
    assert_caught(Bug::PointIntoRetiredPack, Promise::Saved);
}

#[test]
fn a_collector_that_does_not_wait_for_every_shard_is_caught() {
    assert_caught(Bug::CollectBeforeAllRetire, Promise::Saved);
}

#[test]
fn shelving_a_pack_too_soon_is_caught() {
    assert_caught(Bug::ShelveOpenPack, Promise::Saved);
}

#[test]
fn shelving_under_a_key_that_an_earlier_leader_has_used_is_caught() {
    assert_caught(Bug::ShelveUnderUsedKey, Promise::Unique);
}

#[test]
fn a_collector_that_misses_an_extent_is_caught() {
    assert_caught(Bug::HideGainedExtents, Promise::Saved);
}

#[test]
fn a_sweep_that_overlooks_dead_parts_is_caught() {
    assert_caught(Bug::OverlookThinnedPacks, Promise::Tidy);
}

/// A seed whose variations need `defence` far more often than seeds do, whatever changes the luck of each. It only shortens the search.
fn likely_seed(defence: Defence) -> Option<u64> {
    use Defence::*;
    match defence {
        SettleEssentials => Some(7),
        DropBypassedPages => Some(11),
        PurgePages => Some(31),
        AwaitWatchers => Some(39),
        NoMoveWhileNaming => Some(51),
        OneMovePerSystemCall => Some(167),
        SpareMovedVictims => Some(627),
        AwaitOverwriters => Some(1083),
        SettleAppends => Some(1935),
        UpdateOvertakenAnswers => Some(1943),
        RecountLinks | HideTargets => Some(2167),
        AwaitReaders => Some(2359),
        NoMoveIntoItself | DecoyTargets => Some(10_679),
        SettlePages => Some(29_883),
        _ => None,
    }
}

/// Some run with mounts must fail without `defence`, and pass with it.
fn assert_needed(defence: Defence) {
    let fails_with = |bug, (seed, variation)| {
        probe::plant(bug);
        try_variation(seed, variation)
            .is_err_and(|story| story.starts_with("Fresh:") || story.starts_with("Loud:"))
    };
    let is_caught =
        |&run: &(u64, u64)| fails_with(Some(Bug::Without(defence)), run) && !fails_with(None, run);
    let likely = likely_seed(defence).into_iter().flat_map(|seed| (0..1000).map(move |it| (seed, it)));
    let others = seeds(true).take(20_000).map(|seed| (seed, 0));
    let run = likely.chain(others).par_bridge().find_any(is_caught);
    let (seed, variation) = run.unwrap_or_else(|| panic!("no seed needs {defence:?}"));
    println!("{defence:?} is needed by seed {seed}, in variation {variation}");
}

#[test]
fn a_mount_without_any_one_of_its_defences_is_caught() {
    Defence::ALL
        .iter()
        .copied()
        .filter(|defence| !Defence::RARELY_NEEDED.contains(defence) && !SCRIPTED_DEFENCES.contains(defence))
        .for_each(assert_needed);
}

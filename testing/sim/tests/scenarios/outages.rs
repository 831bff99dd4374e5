//! The times and outcomes that the semantics document gives for each kind of failure.

use deputy_proto::ServerId;
use deputy_sim::Damage;

use super::*;

#[test]
fn a_client_in_nobodys_way_loses_nothing_in_most_of_an_hour() {
    let (mut world, a, _) =
        cluster_with(Settings { reconnect_window: secs(3600), ..Settings::default() }, |_| ());
    must(&mut world, a, async |fs| fs.put("d/f", "unsaved").await);
    world.pause(a);
    world.run_for(secs(3500));
    world.resume(a);
    assert_eq!(syncfs(&mut world, a), Ok(()));
    world.audit();
}

#[test]
fn a_client_that_is_back_within_the_reconnect_window_loses_nothing() {
    for (absence, outcome) in [(secs(43), Ok(())), (secs(47), LOST)] {
        let (mut world, a, _) = cluster();
        must(&mut world, a, async |fs| fs.touch("d/f").await);
        world.pause(a);
        world.run_for(absence);
        world.resume(a);
        assert_eq!(syncfs(&mut world, a), outcome);
        world.audit();
    }
}

#[test]
fn an_outage_of_an_hour_loses_nothing_and_evicts_nobody() {
    let (mut world, a, b) = cluster_with(sharded(2), |_| ());
    world.servers().into_iter().for_each(|server| world.cut_power(server));
    must(&mut world, a, async |fs| fs.put("d/f", "kept").await);
    let reader = world.spawn(b, async |fs| fs.cat("d/f").await);
    world.run_for(secs(3600));
    world.heal();
    assert_eq!(world.join(reader).unwrap(), "kept");
    assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));
    world.audit();
}

#[test]
fn a_lapse_of_the_store_lease_loses_nothing_and_evicts_nobody() {
    let (mut world, a, b) = cluster_with(sharded(2), |_| ());
    world.set_store_stalled(true);
    world.run_for(deputy_replica::Limits::default().store_lease * 2 / 3);
    must(&mut world, a, async |fs| fs.touch("d/early").await);
    assert_eq!(syncfs(&mut world, a), Ok(()));
    must(&mut world, a, async |fs| fs.put("d/f", "unsaved".repeat(10_000)).await);
    world.run_for(secs(700));
    let shard = deputy_proto::ShardId(0);
    let leader = world.replica(world.leader(shard).unwrap(), shard).unwrap();
    assert_eq!(leader.status().waiting, Some(deputy_replica::Waiting::StoreLease));
    world.set_store_stalled(false);
    assert_eq!(must(&mut world, b, async |fs| fs.cat("d/f").await).len(), 70_000);
    assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));
    world.audit();
}

#[test]
fn an_override_of_current_disks_loses_nothing_and_evicts_nobody() {
    let (mut world, a, b) = cluster_with(sharded(2), |_| ());
    must(&mut world, a, async |fs| fs.put("d/f", "unsaved").await);
    world.servers().into_iter().for_each(|server| world.crash(server));
    (1..3).for_each(|server| world.restart(ServerId(server)));
    let reader = world.spawn(b, async |fs| fs.cat("d/f").await);
    world.run_for(secs(30));
    assert_eq!(world.override_without(&[ServerId(0)]), 2);
    assert_eq!(world.join(reader).unwrap(), "unsaved");
    assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));
    world.audit();
}

/// What is given up is only another client's session, since the oracle would miss any saved change.
#[test]
fn a_shard_that_an_override_has_set_back_lets_nobody_in_until_it_is_repaired() {
    for restarts in [false, true] {
        let (mut world, a, b) = cluster();
        world.crash_client(a);
        world.run_for(secs(60));
        world.servers().into_iter().for_each(|server| world.back_up_disk(server));
        assert_eq!(ls(&mut world, b, "d"), ["old"]);
        world.crash_client(b);
        world.run_for(secs(3));
        world.servers().into_iter().for_each(|server| world.crash(server));
        world.servers().into_iter().for_each(|server| world.damage_disk(server, Damage::Restored));
        world.heal();
        world.run_for(secs(10));
        assert_eq!((world.leader(ShardId(0)), world.override_without(&[])), (None, 1));
        world.await_that("the shard had a leader", |world| world.leader(ShardId(0)).is_some());
        world.run_for(secs(1));
        if restarts {
            restart_servers(&mut world);
        }

        let newcomer = world.add_client();
        let listing = world.spawn(newcomer, async |fs| fs.ls("d").await);
        world.run_for(secs(4));
        assert!(!listing.is_done());
        assert_eq!(world.end_setbacks(), 1);
        assert_eq!(world.join(listing).unwrap(), ["old"]);
    }
}

#[test]
fn a_removed_file_stays_for_as_long_as_it_is_open() {
    let (mut world, a, b) = cluster();
    let file = must(&mut world, a, async |fs| fs.open(fs.stat("d/old").await?.ino).await);
    must(&mut world, b, async |fs| fs.unlink("d/old").await);
    restart_servers(&mut world);
    world.run_for(secs(120));
    assert_eq!(
        must(&mut world, a, async move |fs| fs.append(file, "er").await.and(fs.read(file).await)),
        "older"
    );
    world.audit();
}

#[test]
fn what_only_a_paused_server_still_has_is_waited_for() {
    for damage in [Damage::Wiped, Damage::Restored] {
        let (mut world, a, b) = cluster();
        let [keeper, forgetter, laggard] = [0, 1, 2].map(ServerId);
        world.back_up_disk(forgetter);
        world.crash(laggard);
        must(&mut world, a, async |fs| fs.put("d/f", "saved").await.and(fs.syncfs().await));
        world.crash_client(a);
        world.pause(keeper);
        world.crash(forgetter);
        world.damage_disk(forgetter, damage);
        [forgetter, laggard].into_iter().for_each(|server| world.restart(server));
        let reader = world.spawn(b, async |fs| fs.cat("d/f").await);
        world.run_for(secs(60));
        assert!(!reader.is_done());
        world.resume(keeper);
        assert_eq!(world.join(reader).unwrap(), "saved");
        world.audit();
    }
}

#[test]
pub(super) fn two_wiped_disks_wait_for_one_that_has_what_the_third_missed() {
    let (mut world, a, b) = cluster();
    let (pair, laggard) = ([0, 1].map(ServerId), ServerId(2));
    world.crash(laggard);
    must(&mut world, a, async |fs| fs.put("d/f", "saved").await.and(fs.syncfs().await));
    world.crash_client(a);
    world.back_up_disk(pair[0]);
    pair.into_iter().for_each(|server| world.crash(server));
    pair.into_iter().for_each(|server| world.damage_disk(server, Damage::Wiped));
    world.servers().into_iter().for_each(|server| world.restart(server));
    let reader = world.spawn(b, async |fs| fs.cat("d/f").await);
    world.run_for(secs(4));
    let has_waited = !reader.is_done() && world.leader(deputy_proto::ShardId(0)).is_none();
    world.crash(pair[0]);
    world.damage_disk(pair[0], Damage::Restored);
    world.restart(pair[0]);
    assert_eq!(world.join(reader).unwrap(), "saved");
    world.audit();
    assert!(has_waited);
}

#[test]
fn two_voters_that_are_both_restored_wait_for_the_server_that_has_rejoined() {
    let (mut world, a, b) = cluster();
    let (pair, third) = ([0, 1].map(ServerId), ServerId(2));
    world.pause(third);
    world.run_for(secs(20));
    pair.into_iter().for_each(|server| world.back_up_disk(server));
    world.resume(third);
    world.run_for(secs(5));
    must(&mut world, a, async |fs| fs.put("d/f", "saved").await.and(fs.syncfs().await));
    world.crash_client(a);
    assert!(world.run_until(secs(1), |world| world.can_spare_disks(&pair)));
    world.pause(third);
    pair.into_iter().for_each(|server| world.crash(server));
    pair.into_iter().for_each(|server| world.damage_disk(server, Damage::Restored));
    pair.into_iter().for_each(|server| world.restart(server));
    let reader = world.spawn(b, async |fs| fs.cat("d/f").await);
    world.run_for(secs(60));
    assert!(!reader.is_done());
    world.resume(third);
    assert_eq!(world.join(reader).unwrap(), "saved");
    world.audit();
}

#[test]
fn a_client_that_cannot_learn_a_transactions_fate_says_so_and_then_sees_it() {
    let mut unknown_fates = 0;
    for moment in every_moment() {
        let (mut world, a, b) = cluster_with(Settings { forgets_evictions: true, ..sharded(2) }, |_| ());
        let remote = remote_dir(&mut world, (a, b));
        assert_eq!(syncfs(&mut world, a), Ok(()));
        let target = format!("{remote}/moved");
        let rename = world.spawn(a, async move |fs| fs.rename("d/old", &target).await.and(fs.syncfs().await));
        world.run_for(moment);
        world.isolate(a);
        let left = ls(&mut world, b, "d").len();
        readmit(&mut world, a);
        let outcome = world.join(rename);
        unknown_fates += usize::from(outcome == LOST);
        let arrived = must(&mut world, a, async move |fs| fs.ls(&remote).await).len() - 1;
        assert!(if outcome == LOST { left + arrived == 1 } else { arrived == 1 });
        world.audit();
    }
    assert!(unknown_fates > 0);
}

/// Its upload has been confirmed, but a power cut looks just like disks that have gone back to before its pack was collected.
#[test]
#[should_panic(expected = "known issue: a new era has unsaved writes read back")]
fn a_sync_of_what_has_been_uploaded_needs_no_store_after_every_server_has_restarted() {
    let [after_a_pause, after_a_restart] = [false, true].map(|restarts| {
        let (mut world, a, _) = cluster();
        pause_servers(&mut world);
        must(&mut world, a, async |fs| fs.put("d/f", "uploaded").await);
        let sync = world.spawn(a, async |fs| fs.syncfs().await);
        world.run_for(secs(2));
        world.set_cut_from_store(a, true);
        if restarts {
            restart_servers(&mut world);
        } else {
            world.servers().into_iter().for_each(|server| world.resume(server));
        }
        let is_in_time = world.run_until(secs(30), |_| sync.is_done());
        world.set_cut_from_store(a, false);
        assert_eq!(world.join(sync), Ok(()));
        world.audit();
        is_in_time
    });
    assert!(after_a_pause);
    assert!(after_a_restart, "known issue: a new era has unsaved writes read back");
}

//! Failures that leave a shard a working majority, so that it must go on serving without an operator.

use deputy_proto::ServerId;
use deputy_sim::{Damage, millis};

use super::*;

#[test]
fn a_wiped_server_is_sent_a_long_log_a_whole_window_at_a_time() {
    let usual = Settings { disk_sync: deputy_sim::millis(14), ..Settings::default() };
    let limits = deputy_replica::Limits { append_bytes: 256, cached_log_bytes: 0, ..usual.limits };
    let (mut world, a, _) = cluster_with(Settings { limits, ..usual }, |config| config.batch_records = 4);
    must(&mut world, a, async |fs| touch_many(&fs, "d/f", 4000).await.and(fs.syncfs().await));
    let leader = world.leader(ShardId(0)).unwrap();
    let others = Vec::from_iter(world.servers().into_iter().filter(|&it| it != leader));
    world.crash(others[0]);
    world.damage_disk(others[0], deputy_sim::Damage::Wiped);
    world.restart(others[0]);
    world.run_for(secs(1));
    world.pause(others[1]);
    let sync = world.spawn(a, async |fs| fs.touch("d/new").await.and(fs.syncfs().await));
    let began = world.now();
    world.join(sync).unwrap();
    assert!(world.now() - began < deputy_sim::millis(300), "{:?}", world.now() - began);
}

const SHARD: ShardId = ShardId(0);
const PREFERRED: ServerId = ServerId(0);

fn cut_both_ways(world: &mut World, client: ClientId, server: ServerId) {
    world.cut(client, server);
    world.cut(server, client);
}

/// Saves a new file, and returns how long that took.
fn time_to_save(world: &mut World, client: ClientId, name: &str) -> Duration {
    let (began, name) = (world.now(), name.to_owned());
    must(world, client, async move |fs| fs.put(&name, "saved").await.and(fs.syncfs().await));
    world.now() - began
}

fn assert_keeps_its_leader(world: &mut World, span: Duration) {
    let leader = world.leader(SHARD);
    assert!(!world.run_until(span, |world| world.leader(SHARD) != leader), "{leader:?} stopped leading");
}

#[test]
fn a_leader_that_no_client_reaches_hands_over_until_they_reach_it_again() {
    type Cut = fn(&mut World, ClientId);
    let cuts: [Cut; 3] = [
        |world, client| cut_both_ways(world, client, PREFERRED),
        |world, client| world.cut(client, PREFERRED),
        |world, client| world.cut(PREFERRED, client),
    ];
    for (cut, delay) in cuts.into_iter().flat_map(|cut| (0..10).map(move |step| (cut, millis(100) * step))) {
        let (mut world, a, b) = cluster();
        must(&mut world, b, async |fs| fs.mkdir("e").await.and(fs.syncfs().await));
        world.run_for(secs(2) + delay);
        must(&mut world, a, async |fs| fs.touch("d/unsaved").await);

        [a, b].into_iter().for_each(|client| cut(&mut world, client));
        let began = world.now();
        assert_eq!(ls(&mut world, b, "d"), ["old", "unsaved"]);
        assert!(world.now() - began < secs(3), "{:?}", world.now() - began);
        assert_keeps_its_leader(&mut world, secs(60));
        assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));

        world.heal();
        assert!(world.run_until(secs(10), |world| world.leader(SHARD) == Some(PREFERRED)));
        world.audit();
    }
}

#[test]
fn the_first_client_of_a_cluster_finds_the_one_server_that_it_reaches() {
    for (servers, reached) in [(3, 1), (3, 2), (5, 2)] {
        let mut world = World::new(0, Settings { servers, ..Settings::default() });
        world.run_for(secs(5));
        let client = world.add_client();
        let unreached = world.servers().into_iter().filter(|server| server.0 != reached);
        unreached.for_each(|server| cut_both_ways(&mut world, client, server));
        assert!(time_to_save(&mut world, client, "f") < secs(4));
        assert_keeps_its_leader(&mut world, secs(60));
        world.audit();
    }
}

#[test]
fn a_server_that_is_no_member_speaks_for_the_clients_that_it_turns_away() {
    let mut world = World::new(0, Settings { servers: 4, ..Settings::default() });
    world.run_for(secs(5));
    world.place(SHARD, [0, 2, 3].map(ServerId).into());
    world.run_for(secs(10));
    let client = world.add_client();
    [0, 2].into_iter().for_each(|server| cut_both_ways(&mut world, client, ServerId(server)));
    assert!(time_to_save(&mut world, client, "f") < secs(6));
    assert_keeps_its_leader(&mut world, secs(60));
    world.audit();
}

#[test]
fn a_client_that_has_just_been_through_an_outage_is_as_quick_to_notice() {
    let (mut world, a, _) = cluster();
    world.isolate(a);
    world.run_for(secs(20));
    readmit(&mut world, a);
    time_to_save(&mut world, a, "d/f");
    cut_both_ways(&mut world, a, PREFERRED);
    assert!(time_to_save(&mut world, a, "d/g") < secs(3));
    world.audit();
}

#[test]
fn a_lone_client_that_is_deaf_or_slow_unseats_nobody() {
    let (mut world, a, _) = cluster();
    world.set_lag(a, millis(1100));
    assert_keeps_its_leader(&mut world, secs(60));
    world.drop_replies(a, Some(|_| true));
    assert_keeps_its_leader(&mut world, secs(60));
    world.audit();
}

#[test]
fn clients_that_reach_different_servers_do_not_pull_the_leader_back_and_forth() {
    let (mut world, a, b) = cluster();
    ls(&mut world, b, "d");
    cut_both_ways(&mut world, a, PREFERRED);
    [1, 2].into_iter().for_each(|server| cut_both_ways(&mut world, b, ServerId(server)));
    assert_keeps_its_leader(&mut world, secs(60));
    world.audit();
}

#[test]
fn one_client_that_reaches_the_leader_does_not_keep_it_from_the_many_that_do_not() {
    let (mut world, a, b) = cluster();
    let near = world.add_client();
    [b, near].into_iter().for_each(|client| drop(ls(&mut world, client, "d")));
    [a, b].into_iter().for_each(|client| cut_both_ways(&mut world, client, PREFERRED));
    assert!(time_to_save(&mut world, a, "d/f") < secs(4));
    assert_keeps_its_leader(&mut world, secs(60));
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

/// A client that is cut off and has no session with the shard says nothing, so the stranded are no majority.
#[test]
fn a_few_stranded_clients_are_served_by_a_server_that_the_others_reach_too() {
    for (others, delay) in
        [1, 2, 8].into_iter().flat_map(|it| (0..10).map(move |step| (it, millis(100) * step)))
    {
        let (mut world, a, reader) = cluster();
        let bystanders = Vec::from_iter((1..others).map(|_| world.add_client()));
        bystanders.into_iter().chain([reader]).for_each(|client| drop(ls(&mut world, client, "d")));
        must(&mut world, a, async |fs| fs.mkdir("d/e").await.and(fs.touch("d/e/f").await));
        world.run_for(secs(2) + delay);
        cut_both_ways(&mut world, reader, PREFERRED);
        let listing = world.spawn(reader, async |fs| fs.ls("d/e").await);
        assert!(world.run_until(secs(3), |_| listing.is_done()), "{others} others, after {delay:?}");
        assert_keeps_its_leader(&mut world, secs(30));
        assert_eq!((world.join(listing).unwrap(), evictions(&mut world)), (vec!["f".into()], 0));

        world.heal();
        assert!(world.run_until(secs(10), |world| world.leader(SHARD) == Some(PREFERRED)));
    }
}

/// The servers that a client tries first after this leader hold no replica.
#[test]
fn a_leader_among_five_servers_gives_way_for_stranded_clients() {
    for (others, placement) in [0, 1, 4].into_iter().flat_map(|it| [(it, [2, 1, 0]), (it, [1, 3, 0])]) {
        let (mut world, a, b) = cluster_with(Settings { servers: 5, ..Settings::default() }, |_| ());
        let placement = placement.map(ServerId);
        world.place(SHARD, placement.into());
        world.run_for(secs(30));
        assert_eq!(world.leader(SHARD), Some(placement[0]));
        let bystanders = Vec::from_iter((0..others).map(|_| world.add_client()));
        bystanders.into_iter().chain([a, b]).for_each(|client| drop(ls(&mut world, client, "d")));
        cut_both_ways(&mut world, a, placement[0]);
        let took = time_to_save(&mut world, a, "d/f");
        assert!(took < secs(4), "{took:?} with {others} others on {placement:?}");
        // The placement may prefer the third voter.
        world.run_for(secs(15));
        assert_keeps_its_leader(&mut world, secs(60));
        assert_eq!(evictions(&mut world), 0);
    }
}

#[test]
fn one_stranded_client_among_many_moves_no_leader() {
    let (mut world, a, _) = cluster();
    for _ in 0..10 {
        let client = world.add_client();
        ls(&mut world, client, "d");
    }
    cut_both_ways(&mut world, a, PREFERRED);
    assert_keeps_its_leader(&mut world, secs(30));
}

#[test]
fn with_a_server_gone_for_half_a_minute_the_others_may_restart_in_turn() {
    let harms = [None, Some(Damage::Wiped), Some(Damage::Restored), Some(Damage::TornLog)];
    for (dead, harm) in (0..3).flat_map(|dead| harms.map(|harm| (dead, harm))) {
        let (mut world, a, b) = cluster();
        let [dead, first, second] = [0, 1, 2].map(|step| ServerId((dead + step) % 3));
        world.cut_power(dead);
        world.run_for(secs(30));
        for (number, restarted) in [first, second].into_iter().enumerate() {
            world.crash(restarted);
            harm.into_iter().for_each(|harm| world.damage_disk(restarted, harm));
            world.restart(restarted);
            assert!(time_to_save(&mut world, a, &format!("d/{number}")) < secs(8));
        }

        [first, second].into_iter().for_each(|server| world.crash(server));
        [first, second].into_iter().for_each(|server| world.restart(server));
        let has_leader = |world: &World| world.leader(SHARD).is_some();
        assert!(!world.run_until(secs(30), has_leader), "neither can vouch for the other");
        world.restart(dead);
        assert!(time_to_save(&mut world, a, "d/2") < secs(8));
        world.run_for(secs(10));
        world.crash(first);
        assert_eq!(ls(&mut world, b, "d"), ["0", "1", "2", "old"], "the third server votes again");
        assert_eq!(evictions(&mut world), 0);
        world.audit();
    }
}

#[test]
fn disks_that_take_two_seconds_to_sync_elect_a_leader_that_serves() {
    for (seed, slow) in (0..10).flat_map(|seed| [0..3, 0..2, 1..3].map(|slow| (seed, slow))) {
        let mut world = World::new(seed, sharded(2));
        let (a, b) = (world.add_client(), world.add_client());
        must(&mut world, a, async |fs| fs.mkdir("d").await.and(fs.put("d/unsaved", "kept").await));
        slow.for_each(|server| world.set_disk_lag(ServerId(server), secs(2)));
        restart_servers(&mut world);
        assert!(world.run_until(secs(30), |world| world.leader(SHARD).is_some()), "seed {seed}");

        assert_eq!(must(&mut world, b, async |fs| fs.cat("d/unsaved").await), "kept");
        time_to_save(&mut world, b, "d/new");
        assert_eq!(ls(&mut world, a, "d"), ["new", "unsaved"]);
        assert_eq!((syncfs(&mut world, a), evictions(&mut world)), (Ok(()), 0));
        world.audit();
    }
}

/// No disk is better than another, and each handover costs many seconds.
#[test]
fn a_leader_among_disks_that_all_take_two_seconds_to_sync_keeps_the_lead() {
    for seed in 0..20 {
        let mut world = World::new(seed, Settings::default());
        let client = world.add_client();
        world.servers().into_iter().for_each(|server| world.set_disk_lag(server, secs(2)));
        restart_servers(&mut world);
        world.spawn(client, async |fs| {
            for number in 0..100 {
                fs.touch(&format!("f{number}")).await.and(fs.syncfs().await).unwrap();
            }
        });
        world.await_that("it had a leader", |world| world.leader(SHARD).is_some());
        assert_keeps_its_leader(&mut world, secs(120));
    }
}

/// Each of those removals is a transaction, since the file has stayed on its scratch directory's shard.
#[test]
fn a_worker_removes_the_files_that_it_has_moved_in_as_fast_after_a_failover() {
    for dead in (0..3).map(ServerId) {
        let (mut world, a, b) = cluster_with(sharded(2), |_| ());
        let scratch = remote_dir(&mut world, (a, b));
        must(&mut world, a, async move |fs| {
            for number in 0..600 {
                fs.put(&format!("{scratch}/new"), "data").await?;
                fs.rename(&format!("{scratch}/new"), &format!("d/{number}")).await?;
            }
            fs.syncfs().await
        });
        let remove = |world: &mut World, numbers: std::ops::Range<usize>| {
            let began = world.now();
            must(world, a, async move |fs| {
                for number in numbers {
                    fs.unlink(&format!("d/{number}")).await?;
                }
                fs.syncfs().await
            });
            world.now() - began
        };
        let before = remove(&mut world, 0..200);
        world.cut_power(dead);
        let (during, after) = (remove(&mut world, 200..400), remove(&mut world, 400..600));
        assert!(during < secs(4) && after < before + millis(50), "{before:?} {during:?} {after:?}");
        assert_eq!(evictions(&mut world), 0);
        world.audit();
    }
}

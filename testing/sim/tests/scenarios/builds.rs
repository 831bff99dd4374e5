//! The leader confirms a batch and dies, and those who follow it run a build that refuses that batch.

use deputy_proto::ServerId;
use deputy_proto::probe::{self, Bug};

use super::*;

const SHARD: ShardId = ShardId(0);

/// Every server is down, and the end of the log holds the confirmed removal of `d/old`. Returns a client that is to read it.
fn confirm_and_crash(settings: Settings) -> (World, ClientId) {
    let (mut world, a, b) = cluster_with(settings, |_| ());
    must(&mut world, a, async |fs| fs.unlink("d/old").await.and(fs.syncfs().await));
    world.crash_client(a);
    world.servers().into_iter().for_each(|server| world.crash(server));
    (world, b)
}

#[test]
fn a_build_that_would_drop_the_last_confirmed_batch_waits_for_the_one_that_wrote_it() {
    for settings in [Settings::default(), Settings::default().checkpointing_constantly()] {
        let (mut world, reader) = confirm_and_crash(settings);
        probe::plant(Some(Bug::RefuseRemovals));
        restart_servers(&mut world);
        assert!(!world.run_until(secs(100), |world| world.leader(SHARD).is_some()));

        probe::plant(None);
        restart_servers(&mut world);
        assert!(ls(&mut world, reader, "d").is_empty());
        world.audit();
    }
}

#[test]
fn a_build_that_accepts_it_goes_on_without_the_leader() {
    let (mut world, reader) = confirm_and_crash(Settings::default());
    restart_servers(&mut world);
    assert!(world.run_until(secs(2), |world| world.leader(SHARD) == Some(ServerId(0))));
    assert!(ls(&mut world, reader, "d").is_empty());
    world.audit();
}

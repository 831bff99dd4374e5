//! However often a client has to greet, it opens one session. One whose certificate is revoked has none.

use deputy_proto::Reply;
use deputy_sim::millis;

use super::*;

#[test]
fn hellos_whose_welcomes_are_lost_open_one_session_across_leaders_and_restarts() {
    let faults: [fn(&mut World); 3] = [|_| (), |world| world.rotate_leader(ShardId(0)), restart_servers];
    for fault in faults {
        let (mut world, _, b) = cluster();
        world.drop_replies(b, Some(|reply| matches!(reply, Reply::Welcome { .. })));
        let listing = world.spawn(b, async |fs| fs.ls("d").await);
        world.run_for(secs(6));
        fault(&mut world);
        world.run_for(secs(6));
        world.drop_replies(b, None);
        assert_eq!(world.join(listing).unwrap(), ["old"]);
        assert_eq!(world.shard(ShardId(0)).sessions().len(), 2);
        world.audit();
    }
}

#[test]
fn the_next_leader_ends_the_session_of_a_certificate_that_was_just_revoked() {
    let faults: [fn(&mut World); 2] = [|world| world.rotate_leader(ShardId(0)), restart_servers];
    for fault in faults {
        let (mut world, a, b) = cluster();
        assert!(!world.revoke(a, ShardId(0)));
        world.run_for(millis(200));
        assert_eq!(world.shard(ShardId(0)).sessions().len(), 1, "its lease must run out first");
        fault(&mut world);
        world.run_for(secs(10));
        assert_eq!(world.shard(ShardId(0)).sessions().len(), 0);
        assert_eq!(world.run(b, async |fs| fs.ls("d").await).unwrap(), ["old"]);
    }
}

//! An operator gives up the end of the log.

use deputy_proto::{Instant, PackId, Seq, ShardId};
use deputy_shard::Shard;

use crate::rig::{Rig, SECOND, config};

#[test]
fn nothing_that_the_lost_entries_issued_is_issued_again() {
    let mut rig = Rig::new();
    let old = rig.shard.snapshot();
    let work = |rig: &mut Rig| {
        let client = rig.join();
        rig.take_root(client);
        let made = (rig.create(client, "file"), rig.shard.sessions()[0].id);
        rig.leave(client);
        made
    };
    let (lost_ino, _) = work(&mut rig);
    let given_up = rig.shard.snapshot();

    rig.shard = Shard::restore(config(5 * SECOND), old);
    rig.shard.lead(Instant::default(), 1);
    let (ino, session) = work(&mut rig);
    assert_ne!(ino, lost_ino);
    // Or a server that woke with the lost entries would collect the new file's contents.
    assert!(given_up.may_yet_claim(PackId { shard: ShardId(0), session, batch: Seq(1) }));
}

//! An operator changes the recall timeout.

use deputy_proto::Instant;
use deputy_shard::Shard;

use crate::rig::{Rig, SECOND, config};

#[test]
fn a_log_replays_to_the_same_state_under_a_shorter_recall_timeout() {
    let mut rig = Rig::new();
    let (dead, heir) = (rig.join(), rig.join());
    rig.take_root(dead);
    rig.take_root(heir);
    rig.wait(6 * SECOND, &[]);
    // After so long a wait, it is told to ask again.
    rig.take_root(heir);
    let saved = rig.create(heir, "saved");

    let mut restarted = Shard::new(config(SECOND));
    rig.log.iter().for_each(|entry| restarted.apply(Instant::default(), entry).unwrap());
    assert!(restarted.namespace().get(saved).is_some());
    assert_eq!(restarted.snapshot().digest(), rig.shard.snapshot().digest());
}

#[test]
fn leaders_with_a_shorter_recall_timeout_wait_out_the_leases_of_an_earlier_one() {
    for leaders in 1..=2 {
        let mut rig = Rig::new();
        let (cut_off, rival) = (rig.join(), rig.join());
        rig.take_root(cut_off);
        (0..leaders).for_each(|_| rig.restart(config(SECOND)));
        rig.greet(rival);
        rig.take_root(rival);
        rig.wait(2 * SECOND, &[]);
        assert_eq!(rig.shard.status().evictions, 0);
        rig.wait(2 * SECOND, &[]);
        assert_eq!(rig.shard.status().evictions, 1);
    }
}

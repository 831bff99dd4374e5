//! A server is lost while another is being replaced.

use crate::cluster::{Cluster, ids};

/// The newcomer may be no member yet, or a learner behind the dead one, and most of the placement may be gone.
#[test]
fn an_override_revives_a_shard_that_loses_one_of_two_voters_at_any_moment_of_a_replacement() {
    let mut overrides = 0;
    for (leaver, lost) in (0..3).flat_map(|leaver| (0..2).map(move |lost| (leaver, lost))) {
        for millis in [0, 10, 50, 100, 200, 400, 800, 3000] {
            let mut cluster = Cluster::of(4);
            cluster.save(50);
            cluster.crash(2);
            cluster.run_ms(20_000);
            let placement = Vec::from_iter((0..3).map(|it| if it == leaver { 3 } else { it }));
            cluster.replica(0).place(ids(&placement)).unwrap();
            cluster.run_ms(millis);
            cluster.crash(lost);
            cluster.run_ms(10_000);
            if cluster.leader().is_none() {
                overrides += 1;
                cluster.override_all(&[1 - lost, 3]);
            }
            cluster.save(10);
            cluster.settle();
        }
    }
    assert!(overrides > 30, "{overrides}");
}

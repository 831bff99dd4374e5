//! A replica whose machine has refused what the last leader may have taken.

use crate::cluster::Cluster;

fn after_the_leaders_death() -> Cluster {
    let mut cluster = Cluster::of(3);
    cluster.save(10);
    cluster.settle();
    cluster.crash(0);
    cluster
}

#[test]
fn one_that_alone_has_refused_something_in_the_last_entries_does_not_lead() {
    for refuser in [1, 2] {
        let mut cluster = after_the_leaders_death();
        cluster.replica(refuser).machine_mut().refusal = Some(7);
        assert!(cluster.until("one leads", |cluster| cluster.leader().is_some()).as_secs() < 3);
        assert_eq!(cluster.leader(), Some(3 - refuser));
        cluster.save(10);
        cluster.settle();
    }
}

#[test]
fn a_refusal_that_two_share_hardly_delays_the_election() {
    let [plain, refused] = [None, Some(7)].map(|refusal| {
        let mut cluster = after_the_leaders_death();
        (1..3).for_each(|number| cluster.replica(number).machine_mut().refusal = refusal);
        cluster.until("one leads", |cluster| cluster.leader().is_some()).as_millis()
    });
    assert!(refused <= plain + 100, "{plain} {refused}");
}

/// It would forget the refusal at its next start, and then lead without what the others have.
#[test]
fn a_refusal_is_saved_in_no_checkpoint_until_a_later_entry_has_checked_it() {
    let mut cluster = Cluster::of(3);
    cluster.replica(1).machine_mut().keeps_refusing = true;
    for _ in 0..100 {
        cluster.save(20);
        cluster.settle();
        cluster.run_ms(200);
        let status = cluster.status(1);
        assert!(status.checkpoint_index < status.applied_index, "{status:?}");
    }
    let saved = |number| cluster.status(number).counters.checkpoints_saved;
    assert!(saved(1) > 1 && saved(1) + 1 >= saved(2), "endless refusals have let the log grow");
}

//! A replica whose machine may have dropped what the last leader confirmed.

use deputy_replica::Waiting;

use crate::cluster::Cluster;

fn doubt(cluster: &mut Cluster, number: usize) {
    cluster.replica(number).machine_mut().doubts_until = cluster.history.len() + 1;
}

/// Server 0 has led and is dead, and the `doubters` doubt its last entry.
fn after_the_leaders_death(doubters: &[usize]) -> Cluster {
    let mut cluster = Cluster::of(3);
    cluster.save(10);
    cluster.settle();
    cluster.crash(0);
    doubters.iter().for_each(|&number| doubt(&mut cluster, number));
    cluster
}

#[test]
fn it_helps_to_elect_another_whose_first_entry_ends_the_doubt() {
    for doubter in [1, 2] {
        let mut cluster = after_the_leaders_death(&[doubter]);
        assert!(cluster.until("one leads", |cluster| cluster.leader().is_some()).as_secs() < 3);
        assert_eq!(cluster.leader(), Some(3 - doubter));
        cluster.save(10);
        cluster.settle();
    }
}

#[test]
fn one_that_alone_has_refused_something_in_the_last_entries_does_not_lead() {
    for refuser in [1, 2] {
        let mut cluster = after_the_leaders_death(&[]);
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
        let mut cluster = after_the_leaders_death(&[]);
        (1..3).for_each(|number| cluster.replica(number).machine_mut().refusal = refusal);
        cluster.until("one leads", |cluster| cluster.leader().is_some()).as_millis()
    });
    assert!(refused <= plain + 100, "{plain} {refused}");
}

#[test]
fn one_that_is_in_doubt_can_second_a_refusal() {
    let mut cluster = after_the_leaders_death(&[1]);
    (1..3).for_each(|number| cluster.replica(number).machine_mut().refusal = Some(7));
    assert!(cluster.until("one leads", |cluster| cluster.leader() == Some(2)).as_secs() < 3);
}

#[test]
fn an_override_of_a_doubt_covers_its_refusal_too() {
    let mut cluster = after_the_leaders_death(&[1, 2]);
    (1..3).for_each(|number| cluster.replica(number).machine_mut().refusal = Some(number as u64));
    cluster.run_ms(5000);
    cluster.override_all(&[1, 2]);
    cluster.save(10);
}

#[test]
fn if_all_doubt_they_wait_for_the_leader_or_an_override() {
    for is_overridden in [false, true] {
        let mut cluster = after_the_leaders_death(&[1, 2]);
        for _ in 0..1000 {
            cluster.run_ms(100);
            assert_eq!(cluster.leader(), None);
        }
        assert!((1..3).all(|number| cluster.status(number).waiting == Some(Waiting::Doubt)));
        if is_overridden {
            cluster.override_all(&[1, 2]);
        } else {
            cluster.start(0);
        }
        cluster.save(10);
        cluster.settle();
    }
}

#[test]
fn an_override_covers_no_later_doubt() {
    let mut cluster = after_the_leaders_death(&[1, 2]);
    cluster.run_ms(5000);
    cluster.override_all(&[1, 2]);
    cluster.start(0);
    cluster.save(10);
    cluster.until("0 leads again", |cluster| cluster.leader() == Some(0));
    cluster.settle();
    cluster.crash(0);
    (1..3).for_each(|number| doubt(&mut cluster, number));
    cluster.run_ms(50_000);
    assert_eq!(cluster.leader(), None);
}

#[test]
fn it_saves_no_checkpoint() {
    let mut cluster = Cluster::of(1);
    cluster.limits.checkpoint_after_bytes = u64::MAX;
    cluster.start(0);
    cluster.save(100);
    cluster.settle();
    cluster.run_ms(1000);
    cluster.limits.checkpoint_after_bytes = 1;
    cluster.start(0);
    cluster.replica(0).machine_mut().doubts_until = usize::MAX;
    cluster.run_ms(10_000);
    let status = cluster.status(0);
    assert!(status.applied_index > 100 && status.checkpoint_index == 0, "{status:?}");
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

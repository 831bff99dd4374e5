//! Replicas whose states have different digests at a mark.

use deputy_replica::Waiting;

use crate::cluster::Cluster;

fn compare(cluster: &mut Cluster, mark: u64, digests: &[u64]) {
    digests.iter().enumerate().for_each(|(number, digest)| cluster.replica(number).on_digest(mark, *digest));
    cluster.run_ms(3000);
}

fn stopped(cluster: &Cluster) -> Vec<usize> {
    let stopped = cluster.running().filter(|(_, replica)| replica.status().waiting == Some(Waiting::Differs));
    stopped.map(|(number, _)| number).collect()
}

#[test]
fn a_replica_that_differs_from_the_other_two_stops_and_they_go_on() {
    for odd in [0, 1] {
        let mut cluster = Cluster::of(3);
        compare(&mut cluster, 1, &[0, 1, 2].map(|number| u64::from(number == odd)));
        assert_eq!(stopped(&cluster), [odd]);
        let before = cluster.status(odd).applied_index;
        // It then no longer has the digest that bore the other one out.
        cluster.start(2);
        cluster.run_ms(90_000);
        cluster.save(10);
        assert_eq!((stopped(&cluster), cluster.status(odd).applied_index), (vec![odd], before));
    }
}

#[test]
fn two_replicas_that_differ_wait_for_the_digest_of_the_third() {
    let mut cluster = Cluster::of(3);
    compare(&mut cluster, 1, &[7, 8]);
    cluster.run_ms(30_000);
    cluster.replica(2).on_digest(1, 8);
    cluster.run_ms(90_000);
    assert_eq!(stopped(&cluster), [0]);
}

#[test]
fn replicas_that_all_differ_all_stop() {
    let mut cluster = Cluster::of(3);
    compare(&mut cluster, 1, &[7, 8, 9]);
    cluster.run_ms(61_000);
    assert_eq!((stopped(&cluster), cluster.leader()), (vec![0, 1, 2], None));
}

#[test]
fn a_replica_that_has_differed_is_given_leadership_back_only_when_it_has_agreed() {
    let mut cluster = Cluster::of(3);
    compare(&mut cluster, 1, &[7, 8, 8]);
    cluster.save(10);
    cluster.start(0);
    cluster.run_ms(20_000);
    let leader = cluster.leader().unwrap();
    assert!(leader != 0 && cluster.replica(leader).is_comparison_urgent());
    compare(&mut cluster, 2, &[9, 9, 9]);
    cluster.until("it leads again", |cluster| cluster.leader() == Some(0));
}

/// Every server restarts, so only its own disk can remember. It has the best log, and is the preferred leader.
#[test]
fn a_replica_that_has_differed_leads_after_no_restart_until_it_has_agreed() {
    let mut cluster = Cluster::of(3);
    compare(&mut cluster, 1, &[7, 8, 8]);
    cluster.start(0);
    cluster.save(10);
    cluster.settle();
    (0..3).for_each(|number| cluster.start(number));
    assert!(cluster.until("one leads", |cluster| cluster.leader().is_some()).as_secs() < 3);
    cluster.run_ms(60_000);
    assert_eq!(cluster.status(0).counters.elections_won, 0);
    assert!(cluster.replica(cluster.leader().unwrap()).is_comparison_urgent());

    compare(&mut cluster, 2, &[9, 9, 9]);
    (0..3).for_each(|number| cluster.start(number));
    cluster.until("it leads again", |cluster| cluster.leader() == Some(0));
}

#[test]
fn a_replica_that_has_differed_passes_on_the_entries_that_the_next_leader_needs() {
    let mut cluster = Cluster::of(3);
    compare(&mut cluster, 1, &[8, 7, 8]);
    cluster.start(1);
    cluster.settle();
    cluster.isolate(2);
    cluster.save(10);
    cluster.crash(0);
    cluster.cut.clear();
    assert!(cluster.until("one leads", |cluster| cluster.leader().is_some()).as_secs() < 4);
    assert_eq!(cluster.leader(), Some(2));
    cluster.save(10);
}

/// The balancer goes by this.
#[test]
fn a_follower_is_not_fit_to_lead_while_it_has_differed_is_short_of_disk_or_lacks_its_store_lease() {
    let unfit = |cluster: &mut Cluster, millis| {
        cluster.run_ms(millis);
        let followers = cluster.status(0).followers.into_iter();
        Vec::from_iter(followers.filter(|it| !it.is_fit_to_lead).map(|it| it.server.0))
    };
    let mut cluster = Cluster::giving_notice(3);
    assert_eq!(unfit(&mut cluster, 1000), []);
    cluster.replica(1).set_disk_short(true);
    assert_eq!(unfit(&mut cluster, 1000), [1]);
    cluster.replica(1).set_disk_short(false);
    cluster.servers[2].reaches_store = false;
    assert_eq!(unfit(&mut cluster, 19_000), [2]);
    cluster.servers[2].reaches_store = true;
    compare(&mut cluster, 1, &[8, 7, 8]);
    cluster.start(1);
    assert_eq!(unfit(&mut cluster, 5000), [1]);
    compare(&mut cluster, 2, &[9, 9, 9]);
    assert_eq!(unfit(&mut cluster, 1000), []);
}

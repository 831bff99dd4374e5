//! The birth times that `statx` shows.

use crate::harness::{DEPUTY, TestCluster, bash};

#[test]
fn a_birth_time_is_the_first_mtime_on_every_mount_whatever_times_are_set_and_after_a_restart() {
    let cluster = TestCluster::up_with_short_logs("--mounts 2 --shards 1");
    let made = bash(
        &cluster.mount(0),
        ": >plain; : >late; mkdir dir; sync -f .; : >soon; stat -c %y plain late dir soon
        touch -d 2001-01-01 late dir soon; echo more >>plain; sync -f .",
    );
    let births = || [0, 1].map(|k| bash(&cluster.mount(k), "stat -c %w plain late dir soon"));
    assert_eq!(births(), [&*made; 2]);
    bash(&cluster.mount(0), "for n in {1..20}; do touch dir/$n-{1..100}; sync -f .; done");
    cluster.kill(&cluster.layout.started_nodes());
    cluster.revive();
    assert_eq!(births(), [&*made; 2]);
}

#[test]
fn a_job_sees_birth_times_in_its_claim() {
    let cluster = TestCluster::up("");
    let job = ": >f; stat -c %y f; touch -d 2001-01-01 f; ls -l f f f >/dev/null; stat -c %w f f";
    let times = bash(&cluster.mount(0), &format!("{DEPUTY} run job -- sh -c '{job}' | uniq -c"));
    assert!(times.trim().starts_with("3 "), "{times}");
}

//! Where a job's `--cache` is not the one whole version that it began with.

use std::process::Command;
use std::time::Instant;

use deputy_local::Node;

use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, bash, eventually, list};
use crate::jobs::{Job, on_another_machine};
use crate::loss::cluster_with;

/// An `rm -rf` that is killed after its first file makes just these calls. Returns how many files the jobs get that follow `fill`.
fn files_around_a_removal(fill: &str) -> String {
    let script = format!(
        r#"
        cached() {{ "$0" run mnt0/$1 --cache mnt0/caches/deps:deps -- sh -ec "$2"; }}
        count='find deps -type f | wc -l'
        {fill}
        cached whole "$count; exit 1" || :
        rm mnt0/caches/deps/d/1; sync -f mnt0
        cached part "$count; touch deps/new"
        cached next "$count""#
    );
    on_another_machine(&cluster_with("mkdir caches"), &script)
}

#[test]
fn a_job_gets_none_of_a_published_cache_whose_removal_was_cut_short() {
    assert_eq!(
        files_around_a_removal("cached first 'mkdir deps/d; touch deps/d/1 deps/d/2 deps/3'"),
        "3\n0\n1\n"
    );
}

#[test]
#[should_panic(expected = "known issue: a part of a cache passes for a version")]
fn a_job_gets_none_of_a_cache_from_no_job_whose_removal_was_cut_short() {
    let said = files_around_a_removal("mkdir -p mnt0/caches/deps/d; touch mnt0/caches/deps/{d/1,d/2,3}");
    assert_ne!(said, "3\n2\n3\n", "known issue: a part of a cache passes for a version");
    assert_eq!(said, "3\n0\n1\n");
}

#[test]
fn a_cache_may_be_pruned_by_a_job_or_in_a_copy_and_added_to_in_place() {
    let script = r#"
        cached() { "$0" run mnt0/$1 --cache mnt0/caches/$2:deps -- sh -ec "ls deps | wc -l; $3"; }
        cached first deps 'touch deps/1 deps/2 deps/3'
        cached pruner deps 'rm deps/1'
        "$0" clone mnt0/caches/deps mnt0/caches/copy; rm mnt0/caches/copy/2
        cached copied copy true
        touch mnt0/caches/deps/4; mv mnt0/caches/deps/{2,5}
        cached last deps true"#;
    assert_eq!(on_another_machine(&cluster_with("mkdir caches"), script), "0\n3\n1\n3\n");
}

/// A paused mount holds one of the cache's files, and so holds the clone up. A slow worker is then overtaken again at each try.
#[test]
#[should_panic(expected = "known issue: a cache's old version goes under its clone")]
fn a_replaced_version_of_a_cache_stays_while_a_job_is_cloning_it() {
    let cluster = TestCluster::up(&format!("--servers 1 --mounts 3 --shards 1 {NO_TIMEOUTS}"));
    bash(
        &cluster.mount(1),
        "mkdir -p caches/deps jobs; echo old >caches/deps/version; : >caches/deps/held; sync -f .",
    );
    let start = |name: &str, script: &str| {
        let mut run = Command::new(DEPUTY);
        run.arg("run").arg(cluster.mount(0).join("jobs").join(name));
        run.arg("--cache").arg(cluster.mount(0).join("caches/deps:deps"));
        Job::start(run.args(["--", "sh", "-ec", script]))
    };
    let mut publisher = start("publisher", "echo new >deps/version; echo; read _");
    publisher.line();
    let mut bash_there = Command::new("bash");
    bash_there.args(["-ec", "exec 3>>$0; echo; read; echo unsaved >&3; echo; read"]);
    let mut holder = Job::start(bash_there.arg(cluster.mount(2).join("caches/deps/held")));
    holder.line();
    // The holder keeps nothing that a publication needs.
    bash(
        &cluster.mount(1),
        "chmod 755 . caches caches/deps; mv caches/deps caches/away; mv caches/away caches/deps; sync -f .",
    );
    holder.go_on();
    holder.line();
    cluster.pause(&[Node::Mount(2)]);
    let mut slow = start("slow", "cat deps/version; exit 1");
    let mut waits = 0;
    eventually("the clone waits for that file", || {
        waits =
            if cluster.metric(Node::Server(0), "deputy_shard_open_recalls") > 0.0 { waits + 1 } else { 0 };
        waits > 20
    });
    publisher.go_on();
    assert_eq!(publisher.end().0, Some(0));
    let began = Instant::now();
    let is_there = || list(&cluster.mount(1).join("caches")).iter().any(|it| it.starts_with(".deputy-old-"));
    eventually("its time has long passed", || !is_there() || began.elapsed().as_secs() >= 170);
    cluster.resume(&[Node::Mount(2)]);
    assert_eq!(slow.line(), "old", "known issue: a cache's old version goes under its clone");
}

//! What a job publishes is never saved without the work before it, whichever shards that is on.

use std::fs;
use std::path::PathBuf;
use std::thread::{self, sleep};
use std::time::Duration;

use deputy_local::Node;
use deputy_proto::Ino;

use crate::harness::{Cover, TestCluster, accept_loss, bash, eventually, list, succeed, syncfs};
use crate::loss::assert_lost;
use crate::shards::{directories_on_two_shards, inode};

/// A directory `p` in which `result` and the entries of `out` are on another shard. All of it is saved.
struct Job {
    cluster: TestCluster,
    /// The parent of `p`, on the mount that runs the job and on another.
    ours: PathBuf,
    theirs: PathBuf,
}

impl Job {
    fn new() -> Job {
        let cluster = TestCluster::up_uploading_all("--mounts 2 --shards 4 --recall-timeout 10s");
        let [home, away] = directories_on_two_shards(&cluster);
        let (ours, theirs) = (cluster.mount(0).join(&home), cluster.mount(1).join(&home));
        let shard_of = |path: &str| Ino(inode(&ours.join(path))).origin();
        // While the other mount's visit is recent, new directories may be sent to any shard.
        eventually("p is on the shard of its parent", || {
            bash(&ours, "rm -rf p; touch beside; mkdir p; echo running >p/status");
            shard_of("p/status") == shard_of("beside")
        });
        bash(&ours, &format!("mv ../{away} p/out; echo old >p/out/result; mv p/out/result p; sync -f ."));
        assert_ne!(shard_of("p/result"), shard_of("p/status"));
        Job { cluster, ours, theirs }
    }

    /// Runs `script` with the store away, and allows time for whatever can be saved without it.
    fn run_without_store(&self, script: &str) -> Cover {
        let cover = Cover::new(self.cluster.layout.root().join("store"), "ro");
        bash(&self.ours, script);
        sleep(Duration::from_secs(2));
        cover
    }

    /// What the other mount has in `p`'s parent once the job's mount has been killed after `script`.
    fn crash_after(script: &str) -> String {
        let job = Job::new();
        let cover = job.run_without_store(script);
        job.cluster.kill(&[Node::Mount(0)]);
        drop(cover);
        job.seen()
    }

    fn seen(&self) -> String {
        bash(&self.theirs, "find * -type f ! -name beside -printf '%p %s\\n' | sort")
    }
}

const BEFORE: &str = "p/result 4\np/status 8\n";

/// The name of `new_file` needs no store, and comes before its contents. `later_change` comes after them.
#[track_caller]
fn assert_only_its_name_may_be_saved(new_file: &str, later_change: &str) {
    let seen = Job::crash_after(&format!("echo new >{new_file}; {later_change}"));
    assert_eq!(seen.replace(&format!("{new_file} 0\n"), ""), BEFORE);
}

#[test]
fn done_is_not_saved_without_a_result_that_was_moved_in_from_another_shard() {
    assert_eq!(Job::crash_after("echo newer 1<>p/result; touch p/DONE"), BEFORE);
}

#[test]
fn a_directory_is_not_renamed_without_an_earlier_file_below_it_on_another_shard() {
    assert_only_its_name_may_be_saved("p/out/x", "mv p final");
}

#[test]
fn a_file_from_another_shard_is_not_changed_without_the_earlier_files_beside_it() {
    assert_only_its_name_may_be_saved("p/part", "truncate -s 0 p/result");
}

#[test]
fn done_is_lost_with_the_result_when_only_the_results_shard_evicts_the_mount() {
    let job = Job::new();
    let cover = job.run_without_store("echo newer 1<>p/result; touch p/DONE");
    let result = job.ours.strip_prefix(job.cluster.mount(0)).unwrap().join("p/result");
    let holders = succeed(job.cluster.command("who").arg(result));
    let session = holders.split_whitespace().skip_while(|&word| word != "session").nth(1).unwrap();
    succeed(&mut job.cluster.command(&format!("evict {session}")));
    drop(cover);
    assert_lost(syncfs(&job.ours));
    assert_eq!(job.seen(), BEFORE);
    eventually("the job's mount agrees", || !job.ours.join("p/DONE").exists());
    accept_loss(&job.cluster.mount(0));
    bash(&job.ours, "touch p/DONE; sync -f .");
}

#[test]
fn a_reader_of_done_waits_for_the_result_and_nobody_is_evicted() {
    let job = Job::new();
    let cover = job.run_without_store("echo newer 1<>p/result; touch p/DONE");
    thread::scope(|scope| {
        let reader = scope.spawn(|| list(&job.theirs.join("p")));
        sleep(2 * job.cluster.description().recall_timeout);
        assert!(!reader.is_finished());
        drop(cover);
        assert_eq!(reader.join().unwrap(), ["DONE", "out", "result", "status"]);
    });
    assert_eq!(fs::read_to_string(job.theirs.join("p/result")).unwrap(), "newer\n");
    assert_eq!(job.cluster.metric(Node::Mount(0), "deputy_mount_evictions_total"), 0.0);
}

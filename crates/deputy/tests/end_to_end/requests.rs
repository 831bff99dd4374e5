//! How many requests the kernel has to send.

use std::time::Duration;
use std::{fs, thread};

use deputy_local::Node;

use crate::coherence::shared_directory;
use crate::harness::eventually;
use crate::posix::open_cluster;

/// A slow machine may let timeouts run out, so it has any number of tries.
#[test]
fn a_listing_answers_the_stats_that_follow_it_until_another_mount_changes_the_files() {
    const FILES: u64 = 20;
    let cluster = open_cluster("--mounts 2");
    let [ours, theirs] = shared_directory(&cluster);
    (0..FILES).for_each(|name| fs::write(ours.join(name.to_string()), "x").unwrap());
    let bytes = || fs::read_dir(&ours).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum::<u64>();
    let requests = || cluster.metric(Node::Mount(0), "deputy_mount_requests_total") as u64;
    // Before Linux 6.13 it saves only the lookups.
    let is_recent = procfs::KernelVersion::current().unwrap() >= procfs::KernelVersion::new(6, 13, 0);
    eventually("a listing saves a request for each file", || {
        thread::sleep(Duration::from_millis(1300));
        let before = requests();
        assert_eq!(bytes(), FILES);
        requests() - before < if is_recent { FILES } else { 2 * FILES }
    });
    fs::write(theirs.join("0"), "xyz").unwrap();
    fs::rename(theirs.join("1"), theirs.join("2")).unwrap();
    assert!(!ours.join("1").exists());
    assert_eq!(bytes(), FILES + 1);
}

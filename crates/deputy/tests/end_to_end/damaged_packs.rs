//! What `status` says of a pack that somebody has found damaged.

use std::fs;

use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, bash, eventually, fail};
use crate::store_files::objects;

fn status_is_unhealthy_until_the_file_goes_after(find: impl Fn(&TestCluster)) {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "echo saved >file; sync -f .");
    let says_so = || cluster.status()["problems"].to_string().contains("packs are damaged or lost");
    assert!(!says_so());
    // Meanwhile no collector replaces a try.
    cluster.servers().into_iter().for_each(|server| cluster.pause_every_thread(server));
    objects(&cluster).into_keys().for_each(|path| fs::write(path, "").unwrap());
    cluster.resume(&cluster.servers());
    // A report is lost with a leader that goes before it has looked.
    eventually("status names the damage", || {
        find(&cluster);
        says_so()
    });
    bash(&cluster.mount(0), "rm file; sync -f .");
    eventually("status is healthy", || cluster.status()["healthy"] == true);
}

#[test]
fn status_is_unhealthy_once_a_reader_has_met_a_damaged_pack() {
    status_is_unhealthy_until_the_file_goes_after(|cluster| {
        assert_eq!(
            fs::read(cluster.mount(1).join("file")).unwrap_err().raw_os_error(),
            Some(rustix::io::Errno::IO.raw_os_error())
        );
    });
}

#[test]
fn status_is_unhealthy_once_fsck_has_met_a_damaged_pack() {
    status_is_unhealthy_until_the_file_goes_after(|cluster| drop(fail(&mut cluster.command("fsck"))));
}

/// `cp` without sharing would read the bytes, and fail.
#[test]
#[should_panic(expected = "known issue: a clone of a damaged file succeeds")]
fn no_clone_of_a_file_whose_pack_is_damaged_is_called_saved() {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "head -c 100000 /dev/urandom >file; sync -f .");
    let is_cloned = |copy: &str| {
        let script = format!("if {DEPUTY} clone file {copy} && sync -f .; then echo saved; fi");
        bash(&cluster.mount(1), &script).ends_with("saved\n")
    };
    assert!(is_cloned("early"));
    cluster.pause(&cluster.servers());
    objects(&cluster).into_keys().for_each(|path| fs::write(path, "").unwrap());
    cluster.resume(&cluster.servers());
    let is_saved = is_cloned("late");
    assert!(fs::read(cluster.mount(1).join("file")).is_err());
    assert!(!is_saved, "known issue: a clone of a damaged file succeeds");
}

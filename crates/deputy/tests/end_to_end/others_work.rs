//! A sync on one mount, of what another has changed.

use std::fs::{self, File};
use std::io::Write;

use deputy_local::Node::Mount;

use crate::harness::{TestCluster, bash};

/// The first mount sends no change unless something waits for it.
pub(crate) fn cluster() -> TestCluster {
    let cluster = TestCluster::up("--mounts 2 --shards 1 --no-start");
    let file = cluster.layout.environment_file(Mount(0));
    fs::create_dir_all(file.parent().unwrap()).unwrap();
    fs::write(file, "DEPUTY_HOLD_RECORDS=60000\n").unwrap();
    cluster.revive();
    bash(&cluster.mount(0), "mkdir dir; touch log; sync -f .");
    cluster
}

#[test]
fn fsync_saves_what_another_mount_has_written_to_the_file() {
    let cluster = cluster();
    let log = File::open(cluster.mount(1).join("log")).unwrap();
    let mut writer = File::options().append(true).open(cluster.mount(0).join("log")).unwrap();
    writer.write_all(b"record").unwrap();
    log.sync_all().unwrap();
    cluster.kill(&[Mount(0)]);
    assert_eq!(fs::read_to_string(cluster.mount(1).join("log")).unwrap(), "record");
}

/// Whether a name outlives the first mount, which has made it just before `sync`.
fn is_saved_by(cluster: &TestCluster, name: &str, sync: impl FnOnce()) -> bool {
    File::create(cluster.mount(0).join(name)).unwrap();
    sync();
    cluster.kill(&[Mount(0)]);
    cluster.mount(1).join(name).exists()
}

#[test]
fn fsync_of_a_directory_that_both_write_saves_another_mounts_name() {
    // A recall may happen to save it.
    for _ in 0..5 {
        let cluster = cluster();
        let dir = File::open(cluster.mount(1).join("dir")).unwrap();
        for n in 0..40 {
            File::create(cluster.mount(n % 2).join(format!("dir/{}-{n}", n % 2))).unwrap();
        }
        let sync = || dir.sync_all().unwrap();
        assert!(is_saved_by(&cluster, "dir/0-result", sync));
    }
}

#[test]
fn and_with_one_in_a_directory_that_the_other_has_to_itself() {
    let cluster = cluster();
    bash(&cluster.mount(0), "mkdir job; sync -f .");
    let dir = File::open(cluster.mount(1).join("job")).unwrap();
    assert!(is_saved_by(&cluster, "job/result", || dir.sync_all().unwrap()));
}

#[test]
fn each_of_many_fsyncs_of_a_directory_saves_its_only_writers_names() {
    let cluster = cluster();
    let dir = File::open(cluster.mount(1).join("dir")).unwrap();
    for n in 0..10 {
        File::create(cluster.mount(0).join(format!("dir/{n}"))).unwrap();
        dir.sync_all().unwrap();
    }
    cluster.kill(&[Mount(0)]);
    assert_eq!(fs::read_dir(cluster.mount(1).join("dir")).unwrap().count(), 10);
}

#[test]
fn fsync_of_a_directory_does_not_fail_for_a_dead_mounts_loss() {
    let cluster = cluster();
    let dir = File::open(cluster.mount(1).join("dir")).unwrap();
    File::create(cluster.mount(0).join("dir/unsaved")).unwrap();
    cluster.kill(&[Mount(0)]);
    dir.sync_all().unwrap();
}

//! Shutting a worker out.

use std::fs::{self, File};
use std::io::Write;

use deputy_local::Node;
use nix::libc;

use crate::harness::{DEPUTY, TestCluster, bash, eventually, fail, list, succeed, syncfs};
use crate::loss::without_store;

pub(crate) fn is_shut_out(cluster: &TestCluster, mount: u32) -> bool {
    fs::read_dir(cluster.mount(mount)).is_err_and(|error| error.raw_os_error() == Some(libc::EKEYREVOKED))
}

/// Starts a new `mount` with the credentials of this `name`.
pub(crate) fn assert_cannot_mount(cluster: &TestCluster, mount: u32, name: &str) {
    let credentials = cluster.description().credentials_dir().join(format!("{name}.pem"));
    let mut command = cluster.command("mount");
    fs::create_dir(cluster.mount(mount)).unwrap();
    command.arg(cluster.mount(mount)).arg("--credentials").arg(credentials);
    cluster.start(Node::Mount(mount), command);
    eventually("a new mount's calls fail", || is_shut_out(cluster, mount));
}

#[test]
fn a_revoked_mount_loses_its_unsaved_work_loudly_and_stays_out_after_checkpoints_and_restarts() {
    let cluster = TestCluster::up_with_short_logs("--mounts 2 --shards 2 --small-write-bytes 0");
    bash(&cluster.mount(1), "mkdir job; touch job/saved; sync -f .");
    let unsaved = without_store(&cluster, || {
        // The new name waits behind this.
        fs::write(cluster.mount(1).join("job/saved"), "work").unwrap();
        let mut unsaved = File::create(cluster.mount(1).join("job/unsaved")).unwrap();
        unsaved.write_all(b"work").unwrap();
        assert!(succeed(&mut cluster.command("who /job")).contains("certificate mount-1"));
        succeed(&mut cluster.command("revoke mount-1"));
        unsaved
    });
    assert_eq!(unsaved.sync_all().unwrap_err().raw_os_error(), Some(libc::EIO));
    eventually("its calls fail", || is_shut_out(&cluster, 1));
    assert!(syncfs(&cluster.mount(1)).is_err());
    assert_eq!(list(&cluster.mount(0).join("job")), ["saved"]);

    bash(&cluster.mount(0), "for n in {1..30}; do touch $n-{1..100}; sync -f .; done");
    cluster.kill(&cluster.servers());
    cluster.revive();
    assert_cannot_mount(&cluster, 2, "mount-1");
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_certificate_that_two_machines_use_is_revoked_only_by_force() {
    let cluster = TestCluster::up("--mounts 2 --shards 1 --no-start");
    bash(&cluster.description().credentials_dir(), "cp mount-0.pem mount-1.pem");
    cluster.revive();
    (0..2).for_each(|mount| drop(bash(&cluster.mount(mount), "touch file; sync -f .")));
    assert!(fail(&mut cluster.command("revoke mount-0")).contains("2 machines are using mount-0"));
    assert_eq!([0, 1].map(|mount| is_shut_out(&cluster, mount)), [false; 2]);
    succeed(&mut cluster.command("revoke mount-0 --force"));
    eventually("both are out", || (0..2).all(|mount| is_shut_out(&cluster, mount)));
}

#[test]
fn the_certificate_that_servers_use_is_revoked_only_by_force_and_trees_expire_again_with_a_new_one() {
    let cluster = TestCluster::up("");
    let give_servers = |name: &str| {
        let file = cluster.description().credentials_dir().join(name);
        succeed(cluster.command(&format!("issue --name {name}")).arg(&file));
        fs::rename(file, cluster.description().client_credentials()).unwrap();
    };
    give_servers("first");
    assert!(fail(&mut cluster.command("revoke first")).contains("servers 0, 1, 2 use first"));
    assert!(succeed(&mut cluster.command("revoke first --force")).contains("servers 0, 1, 2 use first"));

    bash(&cluster.mount(0), &format!("{DEPUTY} run --keep 1s job -- touch file"));
    eventually("a server says why it removes nothing", || {
        cluster.servers().into_iter().any(|it| cluster.log(it).contains("cannot remove a job's tree"))
    });
    assert_eq!(list(&cluster.mount(0)), ["job"]);
    give_servers("second");
    eventually("the tree is gone", || list(&cluster.mount(0)).is_empty());
}

#[test]
fn a_name_is_issued_once_and_a_misspelt_one_is_not_revoked() {
    let cluster = TestCluster::up("--mounts 0 --shards 1");
    succeed(cluster.command("issue --name worker7").arg(cluster.scratch().join("first.pem")));
    let again = fail(cluster.command("issue --name Worker7").arg(cluster.scratch().join("second.pem")));
    assert!(again.contains("has been issued already"), "{again}");
    assert!(fail(&mut cluster.command("revoke worker8")).contains("none was issued"));
    succeed(&mut cluster.command("revoke worker7"));
}

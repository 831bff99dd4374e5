//! A mount that an S3 service refuses, while it serves the servers.

use std::fs;
use std::process::Command;

use deputy_cluster::Cluster;
use deputy_garage::{ACCESS_KEY_ID, Garage, SECRET_ACCESS_KEY};
use deputy_local::Node;

use crate::harness::{TestCluster, eventually, succeed, syncfs};
use crate::s3::up_on;

fn set_secret(cluster: &Cluster, secret: &str) {
    let keys = format!("access_key_id = {ACCESS_KEY_ID:?}\nsecret_access_key = {secret:?}\n");
    fs::write(cluster.store_keys_file(), keys).unwrap();
}

/// Starts mount 1 with credentials of its own, and returns its description of the cluster.
fn mount_with_a_wrong_key(cluster: &TestCluster) -> Cluster {
    let shared = cluster.description();
    let own = Cluster { base: cluster.scratch(), ..shared.clone() };
    succeed(Command::new("cp").arg("-a").arg(shared.credentials_dir()).arg(own.credentials_dir()));
    set_secret(&own, &"2".repeat(64));
    let file = own.base.join("cluster.toml");
    own.save(&file).unwrap();
    fs::create_dir(cluster.mount(1)).unwrap();
    fs::create_dir(cluster.mount(0).join("d")).unwrap();
    let mut mount = Command::new(env!("CARGO_BIN_EXE_deputy"));
    mount.args(["mount", "--label", "refused-one", "--cluster"]).arg(file).arg(cluster.mount(1));
    cluster.start(Node::Mount(1), mount);
    eventually("it is mounted", || cluster.mount(1).join("d").exists());
    own
}

#[test]
fn a_mount_whose_key_is_refused_saves_its_work_through_a_server() {
    let garage = Garage::start();
    let cluster = up_on(&garage, "--mounts 1");
    mount_with_a_wrong_key(&cluster);
    let mut bytes = vec![0; 30 << 20];
    fastrand::Rng::with_seed(1).fill(&mut bytes);
    let (recalled, synced) = bytes.split_at(1_000_001);

    fs::write(cluster.mount(1).join("d/recalled"), recalled).unwrap();
    assert!(fs::read(cluster.mount(0).join("d/recalled")).unwrap() == recalled);
    fs::write(cluster.mount(1).join("d/synced"), synced).unwrap();
    syncfs(&cluster.mount(1)).unwrap();
    assert!(fs::read(cluster.mount(1).join("d/synced")).unwrap() == synced);

    cluster.kill(&cluster.servers());
    cluster.revive();
    assert!(fs::read(cluster.mount(0).join("d/synced")).unwrap() == synced);
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn status_names_a_mount_whose_key_is_refused_until_it_has_read_a_new_one() {
    let garage = Garage::start();
    let cluster = up_on(&garage, "--mounts 1");
    let own = mount_with_a_wrong_key(&cluster);
    let status = || String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap();
    eventually("status names it", || {
        status().lines().any(|it| {
            ["refused-one", "cannot use the store", "signature"].iter().all(|word| it.contains(word))
        })
    });

    set_secret(&own, SECRET_ACCESS_KEY);
    eventually("the cluster is healthy", || status().contains("is healthy"));
    fs::write(cluster.mount(0).join("d/f"), "fetched").unwrap();
    assert_eq!(fs::read_to_string(cluster.mount(1).join("d/f")).unwrap(), "fetched");
}

#[test]
fn a_revoked_mount_whose_key_is_refused_too_leaves_the_cluster_healthy() {
    let garage = Garage::start();
    let cluster = up_on(&garage, "--mounts 1");
    mount_with_a_wrong_key(&cluster);
    fs::write(cluster.mount(1).join("d/f"), "").unwrap();
    syncfs(&cluster.mount(1)).unwrap();
    let who = succeed(&mut cluster.command("who /d/f"));
    let after = who.split_once("certificate ").unwrap().1;
    let certificate = after.split(|it: char| !it.is_alphanumeric() && it != '-').next().unwrap();
    succeed(cluster.command("revoke --force").arg(certificate));
    let is_healthy = || {
        assert!(fs::write(cluster.mount(1).join("d/g"), "").is_err());
        cluster.command("status").output().unwrap().status.success()
    };
    eventually("its report has lapsed", is_healthy);
    for _ in 0..30 {
        std::thread::sleep(std::time::Duration::from_millis(200));
        assert!(is_healthy());
    }
}

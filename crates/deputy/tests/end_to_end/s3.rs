//! The job with its contents in a real S3 service.

use std::fs;
use std::thread;

use deputy_garage::{ACCESS_KEY_ID, BUCKET, Garage, REGION, SECRET_ACCESS_KEY};
use deputy_local::Node;

use crate::harness::{TestCluster, fail, succeed, syncfs};
use crate::tree::Tree;

pub(crate) fn up_on(garage: &Garage, options: &str) -> TestCluster {
    let cluster = TestCluster::empty();
    let mut up = cluster.up_command();
    up.args(options.split(' '));
    up.args(["--small-write-bytes", "0"]);
    up.args([
        "--store",
        &format!("s3://{BUCKET}"),
        "--s3-region",
        REGION,
        "--s3-endpoint",
        &garage.endpoint(),
    ]);
    succeed(up.envs([("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID), ("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)]));
    cluster
}

#[test]
fn contents_outlive_the_cluster_and_the_store_and_a_stalled_store_evicts_nobody() {
    let mut garage = Garage::of_nodes(3, 3);
    let cluster = up_on(&garage, "--mounts 2 --shards 2 --recall-timeout 3s --reconnect-window 3s");
    let tree = Tree::new("tree", 2000);
    tree.unpack_in(&cluster.mount(0));
    syncfs(&cluster.mount(0)).unwrap();

    garage.pause();
    fs::write(cluster.mount(0).join("late"), "late").unwrap();
    thread::scope(|scope| {
        let sync = scope.spawn(|| syncfs(&cluster.mount(0)));
        let status = fail(&mut cluster.command("status --timeout 5s"));
        assert!(status.contains("the object store has not answered"), "{status}");
        assert!(!sync.is_finished(), "a sync returned while the store was stalled");
        garage.resume();
        sync.join().unwrap().unwrap();
    });

    cluster.kill(&[cluster.servers(), vec![Node::Mount(0), Node::Mount(1)]].concat());
    garage.kill();
    garage.restart();
    cluster.revive();
    tree.check_in(&cluster.mount(1));
    assert_eq!(fs::read_to_string(cluster.mount(1).join("late")).unwrap(), "late");
    assert!(!cluster.layout.root().join("store").exists());
    succeed(&mut cluster.command("fsck"));
}

/// A later sync would confirm it, and it would be gone once the real bucket was back.
#[test]
fn a_write_that_no_sync_awaits_is_not_saved_in_a_bucket_that_has_just_lost_its_marker() {
    let garage = Garage::start();
    let cluster = up_on(&garage, "--mounts 2");
    let marker = format!("{}/deputy-store", cluster.description().id);
    garage.excuse(&marker);
    let request = |method: &str| {
        let mut curl = std::process::Command::new("curl");
        curl.args(["-fsS", "--noproxy", "*", "-d", "", "-X", method]);
        curl.args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-H", "content-type: text/plain"]);
        curl.args(["--aws-sigv4", &format!("aws:amz:{REGION}:s3")]);
        curl.args(["--user", &format!("{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}")]);
        succeed(curl.arg(format!("{}/{BUCKET}/{marker}", garage.endpoint())));
    };
    std::fs::write(cluster.mount(0).join("before"), "bytes").unwrap();
    syncfs(&cluster.mount(0)).unwrap();
    request("DELETE");
    std::fs::write(cluster.mount(0).join("after"), "other bytes").unwrap();
    let path = cluster.mount(1).join("after");
    let reader = std::thread::spawn(|| std::fs::read_to_string(path).unwrap());
    std::thread::sleep(std::time::Duration::from_secs(2));
    let was_saved = reader.is_finished();
    request("PUT");
    assert_eq!((was_saved, reader.join().unwrap()), (false, "other bytes".into()));
}

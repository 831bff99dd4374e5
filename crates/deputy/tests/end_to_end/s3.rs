//! The job with its contents in a real S3 service.

use std::fs;
use std::thread;

use deputy_garage::{ACCESS_KEY_ID, BUCKET, Garage, REGION, SECRET_ACCESS_KEY};
use deputy_local::Node;

use crate::harness::{TestCluster, fail, succeed, syncfs};
use crate::tree::Tree;

#[test]
fn contents_outlive_the_cluster_and_the_store_and_a_stalled_store_evicts_nobody() {
    let mut garage = Garage::of_nodes(3, 3);
    let cluster = TestCluster::empty();
    let mut up = cluster.up_command();
    up.args(["--mounts", "2", "--shards", "2", "--recall-timeout", "3s", "--reconnect-window", "3s"]);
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

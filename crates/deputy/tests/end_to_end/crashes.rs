//! What was saved survives SIGKILL, and what was not is replayed by a mount that lives.

use std::thread;

use deputy_local::Node;

use crate::harness::{TestCluster, eventually, succeed, syncfs};
use crate::tree::Tree;

#[test]
fn a_full_size_tree_survives_the_death_of_every_server_and_its_writer() {
    let cluster = TestCluster::up("--mounts 2");
    let tree = Tree::new("tree", 200_000);
    tree.unpack_in(&cluster.mount(0));
    syncfs(&cluster.mount(0)).unwrap();

    cluster.kill(&[cluster.servers(), vec![Node::Mount(0)]].concat());
    cluster.revive();
    tree.check_in(&cluster.mount(1));
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn tar_notices_nothing_when_servers_die_under_it() {
    let cluster = TestCluster::up("--mounts 2 --shards 2");
    let (servers, mount) = (cluster.servers(), cluster.mount(0));
    let mut trees = Vec::new();
    for victims in [&servers[..1], &servers[1..], &servers[..]] {
        let tree = Tree::new(&format!("tree{}", trees.len()), 10_000);
        let before = cluster.changes();
        thread::scope(|scope| {
            scope.spawn(|| tree.unpack_in(&mount));
            eventually("the tree has begun to arrive", || cluster.changes() > before + 100);
            cluster.kill(victims);
            cluster.revive();
        });
        syncfs(&mount).unwrap();
        trees.push(tree);
    }

    cluster.kill(&[Node::Mount(0)]);
    trees.iter().for_each(|tree| tree.check_in(&cluster.mount(1)));
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn synchronous_mode_has_saved_a_change_by_the_time_it_answers() {
    let cluster = TestCluster::up("--mounts 2 --sync");
    let tree = Tree::new("tree", 300);
    tree.unpack_in(&cluster.mount(0));

    cluster.kill(&[cluster.servers(), vec![Node::Mount(0)]].concat());
    cluster.revive();
    tree.check_in(&cluster.mount(1));
}

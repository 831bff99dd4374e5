//! Copies that move no bytes, and outlive their originals.

use std::fs;

use deputy_local::Node;

use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, bash, eventually, succeed};
use crate::store_files::objects;
use crate::tree::contents;

/// Python's `os.copy_file_range`, since not every `cp` calls that.
const COPY: &str = r#"copy() { python3 -c '
import os, sys
source, target = open(sys.argv[1]), open(sys.argv[2], "w")
while os.copy_file_range(source.fileno(), target.fileno(), 1 << 40): pass' "$@"; }; export -f copy"#;

fn bytes_of_packs(cluster: &TestCluster) -> u64 {
    let packs = objects(cluster).into_iter().filter(|(path, _)| !path.iter().any(|name| name == "shared"));
    packs.map(|(_, bytes)| bytes).sum()
}

#[test]
fn clones_move_no_bytes_and_keep_only_their_own_when_the_originals_are_removed_and_compacted() {
    let cluster = TestCluster::up_uploading_all(&format!("--shards 3 --mounts 3 {NO_TIMEOUTS}"));
    let (root, local) = (cluster.layout.root(), cluster.scratch().join("tree"));
    for number in 0..120 {
        let dir = local.join(if number % 8 == 0 { "kept" } else { "dropped" });
        fs::create_dir_all(&dir).unwrap();
        fs::write(dir.join(number.to_string()), contents(20_000 + 999 * number, number as u64)).unwrap();
    }
    let run = |script: &str| bash(root, &format!("{COPY}; tree={}; {script}", local.display()));
    run("cd $tree/kept; ln 8 linked; ln -s 8 link; chmod 4755 16; truncate -s 200K 24; echo end >>24");
    run(&format!("tar -cC $tree . | {DEPUTY} unpack - mnt0/tree; sync -f mnt0; mkdir mnt0/{{a,b}}"));
    let stored = bytes_of_packs(&cluster);

    run(&format!("{DEPUTY} clone mnt1/tree mnt1/a/clone; copy mnt1/tree/kept/32 mnt1/a/copy; sync -f mnt1"));
    let moved = ["fetched", "loaded", "uploaded"].map(|it| format!("deputy_mount_{it}_bytes_total"));
    assert_eq!(moved.map(|it| cluster.metric(Node::Mount(1), &it)), [0.0; 3]);
    let job = format!("{DEPUTY} clone ../a/clone/kept kept; copy kept/40 copy; cmp kept/40 copy");
    run(&format!("{DEPUTY} run mnt2/b -- bash -ec '{job}'"));
    assert_eq!(bytes_of_packs(&cluster), stored);

    run("echo more >>mnt2/a/clone/kept/48; diff -r $tree mnt0/tree");
    run(&format!("{DEPUTY} remove mnt0/tree; {DEPUTY} remove mnt0/a/clone; sync -f mnt0 mnt2"));
    eventually("the packs are compacted", || bytes_of_packs(&cluster) < stored * 6 / 10);
    succeed(&mut cluster.command("fsck"));
    run("diff -r $tree/kept mnt1/b/kept; cmp $tree/kept/32 mnt2/a/copy; cmp $tree/kept/40 mnt1/b/copy");
    run("rm -r mnt0/a mnt0/b; sync -f mnt0");
    eventually("the packs are deleted", || bytes_of_packs(&cluster) == 0);
}

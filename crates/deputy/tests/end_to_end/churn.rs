//! Under endless create-and-delete, memory and disk stay flat.

use std::fs;
use std::path::Path;

use deputy_local::Node;

use crate::harness::{TestCluster, bash, eventually, syncfs};

const FILES: usize = 5000;
const WARM_UP_ROUNDS: usize = 10;
const MEASURED_ROUNDS: usize = 30;
/// Less than any record of a file would take, here spread over every file of the measured rounds.
const LEAK_BYTES_PER_FILE: u64 = 48;
/// Huge pages and pages kept for reuse would make a server's 10 MB anything from 40 to 80, and hide a leak or feign one.
const EXACT_MEMORY: &str = "MIMALLOC_ALLOW_THP=0\nMIMALLOC_PURGE_DELAY=0\n";

/// No name is ever used again, and the files are saved before they are removed, so that nothing cancels.
fn job(mount: &Path, round: usize) {
    let dir = mount.join(format!("job{round}"));
    for n in 0..FILES {
        let sub = dir.join(format!("dir{}", n / 20));
        if n % 20 == 0 {
            fs::create_dir_all(&sub).unwrap();
        }
        fs::write(sub.join(format!("file-{round}-{n}")), "contents").unwrap();
    }
    syncfs(mount).unwrap();
    fs::remove_dir_all(dir).unwrap();
    syncfs(mount).unwrap();
}

fn memory(cluster: &TestCluster, node: Node) -> u64 {
    let pid = cluster.layout.process(node).pid().unwrap().unwrap();
    let kib = bash("/".as_ref(), &format!("awk '/^RssAnon/ {{ print $2 }}' /proc/{pid}/status"));
    kib.trim().parse::<u64>().unwrap() << 10
}

#[test]
fn nothing_grows_with_the_number_of_files_that_have_been() {
    let cluster = TestCluster::up_with_short_logs_and("--shards 2 --shared-pack-grace 1s", EXACT_MEMORY);
    let nodes = cluster.layout.started_nodes();
    let mut rounds = 0..;
    // The least over a few rounds, since an allocator gives memory back when it sees fit.
    let mut memory_after = |count: usize| {
        let mut least = vec![u64::MAX; nodes.len()];
        for (done, round) in rounds.by_ref().take(count).enumerate() {
            job(&cluster.mount(0), round);
            for (least, &node) in least.iter_mut().zip(&nodes).filter(|_| done + 5 >= count) {
                *least = memory(&cluster, node).min(*least);
            }
        }
        least
    };
    let (before, after) = (memory_after(WARM_UP_ROUNDS), memory_after(MEASURED_ROUNDS));

    let allowed = LEAK_BYTES_PER_FILE * (FILES * MEASURED_ROUNDS) as u64;
    for ((node, before), after) in nodes.iter().zip(before).zip(after) {
        println!("{node}: from {before} to {after} bytes");
        assert!(after < before + allowed, "{node} grew from {before} to {after} bytes");
    }
    assert!(cluster.metric(Node::Mount(0), "deputy_mount_cached_items") < FILES as f64);
    for server in cluster.servers() {
        let [written, log, checkpoint] = ["logged_bytes_total", "log_bytes", "checkpoint_bytes"]
            .map(|name| cluster.metric(server, &format!("deputy_shard_{name}")));
        assert!(log + checkpoint < written / 4.0, "{server} keeps {log} + {checkpoint} of {written} bytes");
    }
    let objects = || cluster.store_files().keys().filter(|it| !it.iter().any(|part| part == "marks")).count();
    eventually("the store holds nothing but its marker and the marks", || objects() == 1);
}

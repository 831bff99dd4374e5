//! Mounts that share a cache on their machine's disk.

use std::fs;

use deputy_local::Node;

use crate::harness::{TestCluster, bash, eventually};

const MOUNT: Node = Node::Mount(0);

pub(crate) fn with_disk_cache() -> TestCluster {
    let cluster = TestCluster::up("--no-start");
    let (file, dir) = (cluster.layout.environment_file(MOUNT), cluster.scratch().join("cache"));
    fs::create_dir_all(file.parent().unwrap()).unwrap();
    fs::write(file, format!("DEPUTY_CACHE_SIZE=1G\nDEPUTY_CACHE_DIR={}", dir.display())).unwrap();
    cluster.revive();
    cluster
}

#[test]
fn a_tree_whose_bytes_the_cluster_had_is_read_with_no_fetch_also_after_a_remount_and_by_a_job() {
    let cluster = with_disk_cache();
    let metric = |name| cluster.metric(MOUNT, &format!("deputy_mount_{name}_bytes_total"));
    bash(&cluster.scratch(), "mkdir tree; for n in {1..100}; do head -c ${n}777 /dev/urandom >tree/$n; done");
    let (tree, mut copy) = (cluster.scratch().join("tree").display().to_string(), 0);
    eventually("a copy is found in the cluster", || {
        copy += 1;
        bash(&cluster.mount(0), &format!("cp -r {tree} {copy}; sync -f ."));
        metric("found") > 3e6
    });
    let compare = format!("diff -r {tree} {}/{copy}", cluster.mount(0).display());
    bash(&cluster.scratch(), &compare);
    assert_eq!(metric("fetched"), 0.0);
    bash(cluster.layout.root(), "umount mnt0; flock run/mount-0.pid true");
    cluster.revive();
    bash(&cluster.scratch(), &compare);
    assert!(metric("fetched") == 0.0 && metric("loaded") > 3e6);
    // A server may be deleting the same pack.
    cluster
        .store_files()
        .iter()
        .filter(|(_, size)| **size > 100 << 10)
        .for_each(|it| _ = fs::remove_file(it.0));
    bash(&cluster.mount(0), &format!("{} run {copy} -- {compare}", crate::harness::DEPUTY));
}

#[test]
fn packs_whose_names_come_again_after_a_restore_of_servers_and_store_are_not_taken_for_the_old() {
    let cluster = with_disk_cache();
    let stop_and = |script: &str| {
        bash(cluster.layout.root(), &format!("{} down .; {script}", crate::harness::DEPUTY));
        cluster.revive();
    };
    let write = |letter: u8| fs::write(cluster.mount(0).join("file"), vec![letter; 1 << 20]).unwrap();
    stop_and("mkdir backup; cp -a server-? store backup");
    write(b'a');
    stop_and("rm -r server-? store; cp -a backup/* .");
    write(b'b');
    stop_and("");
    assert!(fs::read(cluster.mount(0).join("file")).unwrap() == vec![b'b'; 1 << 20]);
}

#[test]
#[should_panic(expected = "known issue: an outer job waits for a stalled daemon")]
fn an_outer_job_ends_while_an_inner_jobs_daemon_waits_for_the_disk_of_its_cache() {
    let script = r#"
        truncate -s 64M image; mkfs.ext4 -q image; mount --mkdir -o loop image disk; mkdir farm; touch farm.log
        "$0" mount farm --cluster cluster.toml --cache-dir disk/cache --cache-size 10M 2>farm.log & machines=$!
        trap 'fsfreeze --unfreeze disk || :; kill $machines; wait' EXIT
        until grep -q 'mounted path' farm.log; do kill -0 $machines; sleep 0.05; done
        export TOP=$PWD INNER='cat ../input >out; for child in $(cat /proc/$PPID/task/$PPID/children); do
                grep -qzx job-mount /proc/$child/cmdline && daemon=$child; done
            until grep -qs percpu_ /proc/$daemon/task/*/stack; do sleep 0.05; done'
        fsfreeze --freeze disk
        "$0" run farm/outer -- sh -ec '"$0" run ../inner -- sh -c "$INNER"; touch $TOP/over' "$0" & outer=$!
        until [[ -e over ]]; do kill -0 $outer; sleep 0.05; done
        timeout 10 tail --pid $outer -f /dev/null && echo ended || echo waits
        fsfreeze --unfreeze disk; wait $outer"#;
    let said =
        crate::jobs::on_another_machine(&crate::loss::cluster_with("head -c 1M /dev/urandom >input"), script);
    assert_eq!(said, "ended\n", "known issue: an outer job waits for a stalled daemon");
}

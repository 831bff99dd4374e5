//! Shared packs stay while any file needs them, and no longer.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use deputy_cluster::Cluster;
use deputy_local::Node;

use crate::harness::{TestCluster, bash, eventually, fail, list, succeed, syncfs, under_load};
use crate::store_files::{objects, pack_of};
use crate::tree::contents;

const FILES: u64 = 1500;

/// Writes a source tree, and returns its size.
fn write_source(cluster: &TestCluster) -> u64 {
    let write = |n: u64| {
        let dir = cluster.scratch().join(format!("src/dir{}", n % 40));
        let length = if n == 1 { 2_500_000 } else { 300 << (n % 9) };
        fs::create_dir_all(&dir).unwrap();
        fs::write(dir.join(format!("{n}.c")), contents(length, n)).unwrap();
        length as u64
    };
    (0..FILES).map(write).sum()
}

/// Runs `script` in a new directory of a mount, and syncs. `$SRC` is the source tree, of which it must leave a copy.
fn job(cluster: &TestCluster, mount: u32, name: &str, script: &str) {
    let (dir, source) = (cluster.mount(mount).join(name), cluster.scratch().join("src"));
    fs::create_dir(&dir).unwrap();
    bash(&dir, &format!("SRC={}; {script}", source.display()));
    syncfs(&dir).unwrap();
}

const UNTAR: &str = "tar -cC $SRC . | tar -x";

fn is_in(object: &Path, dir: &str) -> bool {
    pack_of(object).parent().unwrap().ends_with(dir)
}

fn is_census(object: &Path) -> bool {
    is_in(object, "shared") && pack_of(object).file_name().unwrap().to_str().unwrap().starts_with("0-")
}

fn is_shared(object: &Path) -> bool {
    is_in(object, "shared") && !is_census(object) && !object.to_str().unwrap().contains('#')
}

fn is_mirror(object: &Path) -> bool {
    is_shared(object) && object.file_name().unwrap().to_str().unwrap().contains('_')
}

/// Without the mirrors.
pub(crate) fn shared_bytes(cluster: &TestCluster) -> u64 {
    objects(cluster).into_iter().filter(|it| is_shared(&it.0) && !is_mirror(&it.0)).map(|it| it.1).sum()
}

/// Unpacks the tree on mounts 0 and 1, and waits until the servers have shared it.
fn make_known(cluster: &TestCluster) -> u64 {
    let size = write_source(cluster);
    job(cluster, 0, "first", UNTAR);
    job(cluster, 1, "second", UNTAR);
    eventually("the tree is shared", || shared_bytes(cluster) >= size);
    size
}

#[test]
fn shared_packs_outlive_their_makers_and_every_leader_and_go_with_their_last_user() {
    let cluster = TestCluster::up("--shards 2 --mounts 3");
    let size = make_known(&cluster);
    job(&cluster, 0, "third", UNTAR);
    // Only from each server's restart on. Before, slow jobs could have outlasted it.
    let hasty = Cluster { shared_pack_grace: Duration::from_secs(3), ..cluster.description() };
    hasty.save(&cluster.layout.cluster_file()).unwrap();
    bash(&cluster.mount(0), "rm -r first second; sync -f .");
    let churn = |_| {
        job(&cluster, 1, "churn", "cp -r $SRC/dir7 .; sync -f .; diff -r $SRC/dir7 dir7");
        fs::remove_dir_all(cluster.mount(1).join("churn")).unwrap();
    };
    under_load(1, churn, || {
        for server in cluster.servers() {
            cluster.kill(&[server]);
            cluster.revive();
            succeed(&mut cluster.command("fsck --timeout 3m"));
        }
    });
    bash(&cluster.scratch(), &format!("diff -r src {}/third", cluster.mount(2).display()));

    // A mount that is paused holds nothing up.
    syncfs(&cluster.mount(1)).unwrap();
    bash(&cluster.mount(0), "find third -mindepth 1 -maxdepth 1 ! -name dir7 | xargs rm -r; sync -f .");
    cluster.pause(&[Node::Mount(1)]);
    eventually("the packs are compacted", || objects(&cluster).values().sum::<u64>() < size / 8);
    cluster.resume(&[Node::Mount(1)]);
    bash(&cluster.scratch(), &format!("diff -r src/dir7 {}/third/dir7", cluster.mount(1).display()));
    succeed(&mut cluster.command("fsck"));
    bash(&cluster.mount(0), "rm -r third; sync -f .");
    eventually("the store is empty", || objects(&cluster).is_empty());
}

#[test]
fn two_jobs_share_a_tree_though_every_server_restarts_between_them() {
    let cluster = TestCluster::up("--shards 2 --mounts 2");
    let size = write_source(&cluster);
    job(&cluster, 0, "first", UNTAR);
    cluster.kill(&cluster.servers());
    cluster.revive();
    job(&cluster, 1, "second", UNTAR);
    eventually("the tree is shared", || shared_bytes(&cluster) >= size);
}

/// Damages every shared pack under a file that uses it, has `find` come upon that, and unpacks the tree until all is well.
fn damage_is_mended_after(find: impl Fn(&TestCluster)) {
    let cluster = TestCluster::up("--shards 2 --mounts 3");
    make_known(&cluster);
    let source = cluster.scratch().join("src");
    let mut jobs = (0..).map(|number| format!("job{number}"));
    let mut unpack = || {
        let name = jobs.next().unwrap();
        job(&cluster, 0, &name, UNTAR);
        name
    };
    let uploaded = || cluster.metric(Node::Mount(0), "deputy_mount_uploaded_bytes_total");
    let mut victim = String::new();
    eventually("a job only points into shared packs", || {
        let before = uploaded();
        victim = unpack();
        uploaded() == before
    });
    let mut sound = BTreeMap::new();
    for path in objects(&cluster).into_keys().filter(|it| is_shared(it)) {
        let mut bytes = sound.entry(path.clone()).or_insert(fs::read(&path).unwrap()).clone();
        let middle = bytes.len() / 2;
        bytes[middle..].fill(0);
        fs::write(path, bytes).unwrap();
    }
    find(&cluster);
    eventually("the files can be read again", || {
        unpack();
        let mut diff = Command::new("diff");
        diff.arg("-r").arg(&source).arg(cluster.mount(2).join(&victim)).output().unwrap().status.success()
    });
    let is_whole = |(object, len): (PathBuf, u64)| {
        pack_of(&object) != object && sound.get(&pack_of(&object)).is_some_and(|it| it.len() as u64 == len)
    };
    assert!(objects(&cluster).into_iter().any(is_whole), "no pack has been written again");
    eventually("fsck finds nothing", || {
        unpack();
        cluster.command("fsck --timeout 3m").output().unwrap().status.success()
    });
}

fn await_verdict(cluster: &TestCluster) {
    eventually("a server has seen the damage", || {
        cluster.servers().into_iter().any(|server| cluster.log(server).contains("a shared pack is damaged"))
    });
}

#[test]
fn a_damaged_shared_pack_is_mended_by_the_next_job_once_a_reader_has_met_it() {
    damage_is_mended_after(|cluster| {
        let printed = fail(Command::new("grep").args(["-rc", "x"]).arg(cluster.mount(2)));
        assert!(printed.contains("Input/output error"), "{printed}");
        await_verdict(cluster);
    });
}

#[test]
fn a_damaged_shared_pack_is_mended_by_the_next_job_once_fsck_has_met_it() {
    damage_is_mended_after(|cluster| {
        fail(&mut cluster.command("fsck --timeout 3m"));
        await_verdict(cluster);
    });
}

#[test]
fn no_job_rests_on_shared_packs_that_the_store_has_lost_or_replaced() {
    let cluster = TestCluster::up("--shards 3 --mounts 3");
    make_known(&cluster);
    for (number, path) in objects(&cluster).into_keys().filter(|it| is_shared(it)).enumerate() {
        match number % 2 {
            0 => fs::remove_file(path).unwrap(),
            _ => fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap(),
        }
    }
    job(&cluster, 0, "third", UNTAR);
    bash(&cluster.scratch(), &format!("diff -r src {}/third", cluster.mount(2).display()));
}

#[test]
fn a_file_that_is_synced_after_its_shared_pack_has_rotted_is_read_from_the_mirror() {
    let cluster = TestCluster::up("--shards 1 --mounts 2");
    let (data, mut names) = (contents(900_000, 1), (0..).map(|number| format!("file{number}")));
    let uploaded = || cluster.metric(Node::Mount(0), "deputy_mount_uploaded_bytes_total");
    let mut save = || {
        let (name, before) = (names.next().unwrap(), uploaded());
        fs::write(cluster.mount(0).join(&name), &data).unwrap();
        syncfs(&cluster.mount(0)).unwrap();
        uploaded() == before
    };
    eventually("a file only points into a shared pack", &mut save);
    let firsts = Vec::from_iter(objects(&cluster).into_keys().filter(|it| is_shared(it) && !is_mirror(it)));
    // On tmpfs that changes no time, so a listing shows nothing. Elsewhere the next writer may upload.
    let rot =
        "import mmap, os, sys; pages = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0); pages[500_000] ^= 1";
    firsts.iter().for_each(|first| drop(succeed(Command::new("python3").args(["-c", rot]).arg(first))));
    save();
    for name in list(&cluster.mount(1)) {
        assert!(fs::read(cluster.mount(1).join(name)).unwrap() == data);
    }
    eventually("the pack is mended", || firsts.iter().all(|first| !first.exists()));
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn fsck_names_the_files_of_a_shared_pack_that_is_lost() {
    let cluster = TestCluster::up("--shards 2 --mounts 2");
    make_known(&cluster);
    job(&cluster, 0, "third", UNTAR);
    objects(&cluster).keys().filter(|it| is_shared(it)).for_each(|it| fs::remove_file(it).unwrap());
    let report = fail(&mut cluster.command("fsck"));
    assert!(report.contains("cannot be read from pack shared/") && report.contains("/dir"), "{report}");
}

#[test]
fn shared_packs_leave_a_store_that_is_full_to_its_last_block() {
    let cluster = TestCluster::empty();
    let store = cluster.layout.root().join("store");
    let _small = crate::harness::Cover::new(store.clone(), "size=128m");
    succeed(cluster.up_command().args(["--shards", "2", "--mounts", "2"]));
    make_known(&cluster);
    job(&cluster, 0, "third", UNTAR);
    bash(&cluster.mount(0), "rm -r first second; sync -f .");
    cluster.kill(&cluster.servers());
    // Nothing that a collector could delete is left to make room, not even an old census.
    let is_private = |it: &PathBuf| ["0", "1"].iter().any(|shard| is_in(it, shard));
    let others = objects(&cluster).into_keys().filter(|it| is_private(it) || is_census(it));
    others.for_each(|it| fs::remove_file(it).unwrap());
    assert!(fs::write(store.join("filler"), vec![1; 128 << 20]).is_err());
    let hasty = Cluster { shared_pack_grace: Duration::from_secs(3), ..cluster.description() };
    hasty.save(&cluster.layout.cluster_file()).unwrap();
    cluster.revive();
    bash(&cluster.mount(0), "rm -r third; sync -f .");
    eventually("the shared packs are deleted", || !objects(&cluster).keys().any(|it| is_shared(it)));
}

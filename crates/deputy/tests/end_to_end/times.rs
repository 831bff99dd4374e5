//! The times that `tar` and `make` compare.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::{MemfdFlags, memfd_create, symlinkat};

use crate::harness::{TestCluster, bash};
use crate::mapped_pages::fail_on_old_kernels;

fn mtime(path: impl AsRef<Path>) -> SystemTime {
    fs::metadata(path).unwrap().modified().unwrap()
}

/// The first two mounts fill `dir` in turn.
fn fill(cluster: &TestCluster, dir: &str) {
    fs::create_dir(cluster.mount(0).join(dir)).unwrap();
    for n in 0..40 {
        fs::write(cluster.mount(n % 2).join(format!("{dir}/{}.{n}", n % 2)), "result").unwrap();
    }
}

#[test]
fn a_shared_directory_has_one_mtime_on_every_mount_as_soon_as_its_writers_have_synced() {
    let cluster = TestCluster::up("--mounts 3");
    for dir in ["by-syncfs", "by-fsync"] {
        fill(&cluster, dir);
        let stats = || [2, 0, 1].map(|k| fs::metadata(cluster.mount(k).join(dir)).unwrap());
        for k in 0..2 {
            // Each mount takes the directory to be changing, up to the last sync.
            stats();
            let open = File::open(cluster.mount(k).join(dir)).unwrap();
            if dir == "by-syncfs" { rustix::fs::syncfs(open).unwrap() } else { open.sync_all().unwrap() }
        }
        let seen = [stats(), stats()].concat();
        let seen = Vec::from_iter(seen.iter().map(|stat| (stat.modified().unwrap(), stat.nlink())));
        assert_eq!(seen, [(seen[0].0, 2); 6], "{dir}");
    }
}

#[test]
fn tar_finds_no_change_in_a_shared_directory_whose_writers_have_ended_without_a_sync() {
    let cluster = TestCluster::up("--mounts 3");
    for k in [0, 2] {
        fill(&cluster, &format!("out{k}"));
        bash(&cluster.mount(k), &format!("set -o pipefail; tar -c out{k} | wc -c"));
    }
    fs::create_dir(cluster.mount(1).join("job")).unwrap();
    bash(&cluster.mount(0), "set -o pipefail; touch job/f{1..50}; tar -c job | wc -c");
}

#[test]
fn files_on_a_mount_and_on_a_local_disk_have_their_mtimes_in_the_order_of_writing() {
    let (cluster, local) = (TestCluster::up("--mounts 1"), tempfile::tempdir().unwrap());
    let places = [cluster.mount(0), local.path().to_owned()];
    for round in 0..200 {
        // New files, and then the same again. No `stat` comes between, which could itself move the kernel's clock.
        let mut paths = places.each_ref().map(|place| place.join(format!("{}", round / 4)));
        paths.rotate_left(round % 2);
        paths.iter().for_each(|path| fs::write(path, "contents").unwrap());
        assert!(mtime(&paths[0]) <= mtime(&paths[1]), "round {round}: {paths:?}");
    }
}

/// This leaves other programs less time to move the kernel's clock on.
#[test]
fn a_file_in_memory_is_no_older_than_one_that_has_just_been_closed_on_a_mount() {
    let cluster = TestCluster::up("--mounts 1");
    let path = cluster.mount(0).join("file");
    for round in 0..200 {
        fs::write(&path, "contents").unwrap();
        let later = File::from(memfd_create("later", MemfdFlags::CLOEXEC).unwrap());
        assert!(mtime(&path) <= later.metadata().unwrap().modified().unwrap(), "round {round}");
    }
}

/// Both must fall into one tick, so it has many rounds.
#[test]
fn a_file_in_memory_is_no_older_than_one_that_is_still_open_on_an_old_kernel() {
    const ISSUE: &str = "known issue: a later local file looks older";
    let test = || {
        let cluster = TestCluster::up("--mounts 1");
        let mut file = File::create(cluster.mount(0).join("file")).unwrap();
        let time_of = |file: &File| file.metadata().unwrap().modified().unwrap();
        for _ in 0..20_000 {
            file.write_all(b"x").unwrap();
            let later = File::from(memfd_create("later", MemfdFlags::CLOEXEC).unwrap());
            assert!(time_of(&file) <= time_of(&later), "{ISSUE}");
        }
    };
    fail_on_old_kernels(test, ISSUE);
}

#[test]
fn a_directory_and_an_open_file_are_in_order_with_local_files_on_both_sides() {
    let cluster = TestCluster::up("--mounts 1");
    let dir = cluster.mount(0);
    let local = || File::from(memfd_create("local", MemfdFlags::CLOEXEC).unwrap());
    let time_of = |file: &File| file.metadata().unwrap().modified().unwrap();
    for round in 0..200 {
        let before = local();
        let mut file = File::create_new(dir.join(round.to_string())).unwrap();
        file.write_all(b"contents").unwrap();
        let around = time_of(&before)..=time_of(&local());
        let times = [mtime(&dir), time_of(&file)];
        assert!(times.iter().all(|time| around.contains(time)), "round {round}: {times:?}, {around:?}");
    }
}

#[test]
fn a_directory_shows_a_new_mtime_after_each_change_however_soon_that_comes() {
    let cluster = TestCluster::up("--mounts 1");
    let dir = File::open(cluster.mount(0)).unwrap();
    let times = Vec::from_iter((0..300).map(|round| {
        symlinkat("target", &dir, round.to_string()).unwrap();
        dir.metadata().unwrap().modified().unwrap()
    }));
    assert!(times.is_sorted_by(|earlier, later| earlier < later), "{times:?}");
}

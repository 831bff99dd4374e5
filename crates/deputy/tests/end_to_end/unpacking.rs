//! What a tree that the cluster knows adds to the store, when real tar and cp unpack it again.

use std::collections::BTreeMap;
use std::f64::consts::TAU;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use deputy_local::Node;
use fastrand::Rng;

use crate::harness::{TestCluster, bash, eventually, succeed, syncfs};
use crate::store_files::{self, pack_of};
use crate::tree::contents;

const FILES: usize = 6000;
const MIB: usize = 1 << 20;

/// A tree on the local disk, in which no two files are alike.
struct Sources {
    root: PathBuf,
    files: Vec<(String, usize)>,
    rng: Rng,
}

impl Sources {
    /// The sizes are those of Linux, with a median of 3.9 KB and a mean of 16.6 KB. One file takes several batches.
    fn new(root: PathBuf) -> Sources {
        let mut rng = Rng::with_seed(13);
        let mut length = |number| {
            let normal = (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (TAU * rng.f64()).cos();
            if number == 0 { 20 * MIB + 777 } else { 16 + (3900.0 * (1.7 * normal).exp()) as usize }
        };
        let files =
            (0..FILES).map(|number| (format!("dir{}/{number}.c", number / 14), length(number))).collect();
        let mut sources = Sources { root, files, rng };
        (0..FILES).for_each(|index| sources.rewrite(index));
        sources
    }

    fn rewrite(&mut self, index: usize) {
        let (name, length) = &self.files[index];
        fs::create_dir_all(self.root.join(name).parent().unwrap()).unwrap();
        fs::write(self.root.join(name), contents(*length, self.rng.u64(..))).unwrap();
    }

    fn bytes(&self) -> u64 {
        self.files.iter().map(|(_, length)| *length as u64).sum()
    }

    /// Unpacks the files in a new order, with a run of tar and then a sync for each of so many `parts`.
    fn untar(&mut self, job: &Path, parts: usize, options: &str) {
        self.rng.shuffle(&mut self.files);
        let list = self.root.with_extension("list");
        for part in self.files.chunks(FILES / parts) {
            fs::write(&list, String::from_iter(part.iter().map(|(name, _)| format!("{name}\n")))).unwrap();
            let (root, list) = (self.root.display(), list.display());
            bash(job, &format!("tar -cC {root} -T {list} | tar -x {options} && sync -f ."));
        }
    }

    fn copy(&self, job: &Path) {
        bash(job, &format!("cp -r {}/. . && sync -f .", self.root.display()));
    }
}

/// The size of each pack.
fn objects(cluster: &TestCluster) -> BTreeMap<PathBuf, u64> {
    store_files::objects(cluster).into_iter().map(|(object, len)| (pack_of(&object), len)).collect()
}

/// Runs `unpack` in a new directory of one mount. Returns the larger of what that mount uploads, and what the store gains.
fn cost_of_job(cluster: &TestCluster, mount: u32, name: &str, unpack: impl FnOnce(&Path)) -> u64 {
    let uploaded = || cluster.metric(Node::Mount(mount), "deputy_mount_uploaded_bytes_total") as u64;
    let (job, objects_before, uploaded_before) =
        (cluster.mount(mount).join(name), objects(cluster), uploaded());
    fs::create_dir(&job).unwrap();
    unpack(&job);
    syncfs(&job).unwrap();
    let new = objects(cluster).into_iter().filter(|(path, _)| !objects_before.contains_key(path));
    let (stored, uploaded) = (new.map(|(_, bytes)| bytes).sum::<u64>(), uploaded() - uploaded_before);
    println!("{name}: {uploaded} bytes uploaded, {stored} stored");
    stored.max(uploaded)
}

#[test]
fn from_the_third_job_on_a_tree_adds_two_percent_at_most_and_a_revision_five() {
    let cluster = TestCluster::up("--shards 4 --mounts 3");
    let mut sources = Sources::new(cluster.scratch().join("sources"));
    let (size, root) = (sources.bytes(), sources.root.clone());
    println!("the tree has {size} bytes");
    // Both on the mount that wrote it, and on one that knows only what the shards say.
    let check = |mount: u32, name: &str| {
        for mount in [mount, (mount + 1) % 3] {
            bash(&cluster.mount(mount), &format!("diff -r {} {name}", root.display()));
        }
    };

    assert!(cost_of_job(&cluster, 0, "first", |job| sources.untar(job, 1, "")) >= size);
    cost_of_job(&cluster, 1, "second", |job| sources.copy(job));
    eventually("the servers have copied what the second job wanted", || {
        // A copy that is still under its temporary name would count as the next job's once it is renamed.
        let is_copied = |path: &Path| {
            path.parent().unwrap().ends_with("shared")
                && !path.file_name().unwrap().as_bytes().contains(&b'#')
        };
        let shared = objects(&cluster).into_iter().filter(|(path, _)| is_copied(path));
        shared.map(|(_, bytes)| bytes).sum::<u64>() >= size / 100 * 99
    });

    // A record of tar has 10 KiB, so these two syncs fall in the middle of files.
    let checkpoints = format!("--checkpoint={} --checkpoint-action=exec='sync -f .'", size / 10240 * 2 / 5);
    assert!(cost_of_job(&cluster, 2, "third", |job| sources.untar(job, 1, &checkpoints)) <= size / 50);
    check(2, "third");
    assert!(cost_of_job(&cluster, 0, "synced", |job| sources.untar(job, 100, "")) <= size / 50);
    assert!(cost_of_job(&cluster, 1, "copied", |job| sources.copy(job)) <= size / 50);

    // The files are in a random order. The large one would be a sixth of the tree by itself.
    let changed =
        Vec::from_iter((0..FILES).filter(|&index| sources.files[index].1 < 20 * MIB).take(FILES / 100));
    changed.into_iter().for_each(|index| sources.rewrite(index));
    assert!(cost_of_job(&cluster, 2, "revised", |job| sources.untar(job, 10, "")) <= size / 20);
    check(2, "revised");
    assert!(cost_of_job(&cluster, 0, "revised-copy", |job| sources.copy(job)) <= size / 20);
    check(0, "revised-copy");
    succeed(&mut cluster.command("fsck --timeout 3m"));
}

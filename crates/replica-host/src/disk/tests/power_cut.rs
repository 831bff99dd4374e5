//! Follows the syncs in a directory, and makes what a crash could leave of it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Files with their bytes, and directories.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Image(BTreeMap<PathBuf, Option<Vec<u8>>>);

impl Image {
    pub(super) fn of(dir: &Path) -> Image {
        Disk::default().image(dir, true, TEARS[0])
    }

    /// Replaces `dir`.
    pub(super) fn restore(&self, dir: &Path) {
        fs::remove_dir_all(dir).ok();
        fs::create_dir(dir).unwrap();
        for (path, bytes) in &self.0 {
            match bytes {
                Some(bytes) => fs::write(dir.join(path), bytes).unwrap(),
                None => fs::create_dir_all(dir.join(path)).unwrap(),
            }
        }
    }
}

/// From a file's synced bytes and its present ones to those that survive.
type Tear = fn(&[u8], &[u8]) -> Vec<u8>;

const TEARS: [Tear; 7] = [
    |_, now| now.to_vec(),
    |synced, _| synced.to_vec(),
    |synced, now| now[..now.len().min(synced.len().midpoint(now.len()))].to_vec(),
    |synced, now| losing(synced, now, 0..3),
    |synced, now| losing(synced, now, 0..1),
    |synced, now| losing(synced, now, 1..2),
    |synced, now| losing(synced, now, 2..3),
];

/// `now`, without those `thirds` of the bytes that have changed.
fn losing(synced: &[u8], now: &[u8], thirds: std::ops::Range<usize>) -> Vec<u8> {
    let old = |at: usize| synced.get(at).copied().unwrap_or(0);
    let changed = Vec::from_iter((0..now.len()).filter(|at| now[*at] != old(*at)));
    let mut bytes = now.to_vec();
    for at in &changed[changed.len() * thirds.start / 3..changed.len() * thirds.end / 3] {
        bytes[*at] = old(*at);
    }
    bytes
}

/// By inode number.
#[derive(Default)]
pub(super) struct Disk {
    /// Held open, so that they can be read when they are deleted, and no number comes twice.
    inodes: HashMap<u64, File>,
    synced_bytes: HashMap<u64, Vec<u8>>,
    synced_names: HashMap<u64, Vec<(OsString, u64)>>,
}

impl Disk {
    pub(super) fn on_sync(&mut self, path: &Path) {
        let inode = self.hold(path);
        if path.is_dir() {
            let names = self.list(path);
            self.synced_names.insert(inode, names);
        } else {
            self.synced_bytes.insert(inode, fs::read(path).unwrap());
        }
    }

    /// What a kill, a power cut or a failed sync could now leave in `root`.
    pub(super) fn crashes(&mut self, root: &Path) -> BTreeSet<Image> {
        let ways = [true, false].into_iter().flat_map(|keeps_names| TEARS.map(|tear| (keeps_names, tear)));
        ways.map(|(keeps_names, tear)| self.image(root, keeps_names, tear)).collect()
    }

    fn image(&mut self, root: &Path, keeps_names: bool, tear: Tear) -> Image {
        let (mut image, mut due) = (Image::default(), vec![(PathBuf::new(), self.hold(root))]);
        while let Some((path, inode)) = due.pop() {
            let held = PathBuf::from(format!("/proc/self/fd/{}", self.inodes[&inode].as_raw_fd()));
            if held.is_dir() {
                let synced = self.synced_names.get(&inode).cloned().unwrap_or_default();
                let names = if keeps_names { self.list(&held) } else { synced };
                due.extend(names.into_iter().map(|(name, inode)| (path.join(name), inode)));
                image.0.insert(path, None);
            } else {
                let synced = self.synced_bytes.entry(inode).or_default();
                image.0.insert(path, Some(tear(synced, &fs::read(held).unwrap())));
            }
        }
        image
    }

    fn list(&mut self, dir: &Path) -> Vec<(OsString, u64)> {
        let entries = fs::read_dir(dir).unwrap().map(Result::unwrap);
        entries.map(|entry| (entry.file_name(), self.hold(&entry.path()))).collect()
    }

    fn hold(&mut self, path: &Path) -> u64 {
        let inode = path.metadata().unwrap().ino();
        self.inodes.entry(inode).or_insert_with(|| File::open(path).unwrap());
        inode
    }
}

//! Recognises a mount point again, however its path is spelt.
//!
//! What matters is whether a job that used the last mount could reach this one. Which directory of the file system
//! either showed does not, and may have been renamed.

use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use deputy_cluster::ClusterId;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, open, statx};
use xxhash_rust::xxh3::xxh3_128;

/// Two keys, of which one is enough.
pub(super) struct Place {
    /// Outlasts removing the mount point's parent and making it again.
    path: String,
    /// The parent's inode and the name in it. Outlasts renaming the parent, and is the same through a bind mount.
    entry: String,
    pub(super) resolved: PathBuf,
}

impl Place {
    /// Asks nothing of what is mounted there, which may be dead.
    pub(super) fn of(cluster: ClusterId, mountpoint: &Path) -> Result<Place> {
        let dir = open(mountpoint, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let path = fs::read_link(format!("/proc/self/fd/{}", dir.as_raw_fd()))?;
        let wanted = StatxFlags::INO | StatxFlags::BTIME;
        let parent = statx(CWD, path.parent().unwrap_or(&path), AtFlags::STATX_DONT_SYNC, wanted)?;
        // Its time of birth tells it from an earlier directory with the same number.
        let born = (parent.stx_btime.tv_sec, parent.stx_btime.tv_nsec);
        let entry = (parent.stx_dev_major, parent.stx_dev_minor, parent.stx_ino, born, path.file_name());
        let key =
            |bytes: &[u8]| format!("{:032x}", xxh3_128(&[cluster.to_string().as_bytes(), bytes].concat()));
        let entry = key(format!("{entry:?}").as_bytes());
        Ok(Place { path: key(path.as_os_str().as_bytes()), entry, resolved: path })
    }

    /// A name for a file, which [`matches`](Self::matches) whatever `suffix` is.
    pub(super) fn file_name(&self, suffix: impl std::fmt::Display) -> String {
        format!("{}-{}-{suffix}", self.path, self.entry)
    }

    pub(super) fn matches(&self, file_name: &str) -> bool {
        let mut keys = file_name.split('-');
        let (path, entry) = (keys.next(), keys.next());
        path == Some(&self.path) || entry == Some(&self.entry)
    }
}

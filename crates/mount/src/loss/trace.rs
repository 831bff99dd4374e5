//! What a mount leaves on the directory that it covers, for a next one that has another `/run`.
//!
//! That directory is all that the two are sure to share once the dead mount has been unmounted. The trace is an extended
//! attribute that only root sees, and its name says where the mount keeps its record. A mount that leaves no loss removes it.
//! While it runs it has a lock on a byte of the directory, since containers may run side by side on one.

use std::fs;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use deputy_cluster::ClusterId;
use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, StatxFlags, XattrFlags, flistxattr, fremovexattr, fsetxattr, openat, statfs,
    statx,
};
use rustix::mount::{OpenTreeFlags, open_tree};
use xxhash_rust::xxh3::xxh3_64;

use crate::kernel::{Tag, is_dead_mount};

const PREFIX: &str = "trusted.deputy.";
/// No list of names is longer.
const LIST_BYTES: usize = 1 << 16;

pub(super) struct Trace {
    dir: OwnedFd,
    /// How the names begin that were left since the machine started, by this cluster's mounts, and by those with this `/run`.
    of_boot: String,
    of_cluster: String,
    of_records: String,
    own: String,
    earlier: Vec<String>,
}

impl Trace {
    /// `mountpoint` must be resolved. `records` is the directory that has this mount's.
    pub(super) fn read(mountpoint: &Path, cluster: ClusterId, records: &Path, tag: Tag) -> io::Result<Trace> {
        let dir = open_covered(mountpoint)?;
        let it = statx(CWD, records, AtFlags::empty(), StatxFlags::INO | StatxFlags::BTIME)?;
        let records =
            (it.stx_dev_major, it.stx_dev_minor, it.stx_ino, it.stx_btime.tv_sec, it.stx_btime.tv_nsec);
        let add = |start: &str, bytes: &[u8]| format!("{start}{:016x}.", xxh3_64(bytes));
        let of_boot = add(PREFIX, &fs::read("/proc/sys/kernel/random/boot_id")?);
        let of_cluster = add(&of_boot, cluster.to_string().as_bytes());
        let of_records = add(&of_cluster, format!("{records:?}").as_bytes());

        let mut names = vec![0; LIST_BYTES];
        let len = flistxattr(&dir, &mut names[..])?;
        let names = String::from_utf8_lossy(&names[..len]);
        let has_ended = |name: &&str| {
            !lock(&dir, name, libc::F_OFD_GETLK, libc::F_WRLCK).is_ok_and(|kind| kind != libc::F_UNLCK)
        };
        let earlier = names
            .split('\0')
            .filter(|name| name.starts_with(PREFIX))
            .filter(has_ended)
            .map(String::from)
            .collect();
        Ok(Trace { dir, own: format!("{of_records}{tag}"), of_boot, of_cluster, of_records, earlier })
    }

    /// Whether an earlier mount has not left cleanly, and its record is out of reach.
    pub(super) fn follows_stranger(&self) -> bool {
        self.earlier.iter().any(|it| it.starts_with(&self.of_cluster) && !it.starts_with(&self.of_records))
    }

    /// Call once this mount's record speaks for the earlier ones.
    pub(super) fn leave(&self) -> io::Result<()> {
        // Without it, this mount only passes for one that has crashed.
        let _ = lock(&self.dir, &self.own, libc::F_OFD_SETLK, libc::F_RDLCK);
        let left = fsetxattr(&self.dir, &self.own, b"1", XattrFlags::empty());
        let is_spent = |it: &&String| it.starts_with(&self.of_cluster) || !it.starts_with(&self.of_boot);
        // If there was no room for this one, theirs stand in for it.
        for name in self.earlier.iter().filter(is_spent).filter(|_| left.is_ok()) {
            let _ = fremovexattr(&self.dir, name);
        }
        Ok(left?)
    }

    /// A later mount may have done so.
    pub(super) fn remove(&self) {
        let _ = fremovexattr(&self.dir, &self.own);
    }
}

/// Takes or tests the lock that goes with the trace `name`. Returns the kind of any that is in the way. Only root can
/// read the name, so nobody else knows the byte; and a lock that covers more is not a mount's.
#[allow(unsafe_code)]
fn lock(dir: &OwnedFd, name: &str, command: i32, kind: i32) -> io::Result<i32> {
    let start = (xxh3_64(name.as_bytes()) >> 2).cast_signed();
    let mut range = libc::flock { l_type: kind as i16, l_whence: 0, l_start: start, l_len: 1, l_pid: 0 };
    // SAFETY: both commands take a `flock`.
    if unsafe { libc::fcntl(dir.as_raw_fd(), command, &raw mut range) } < 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(if range.l_len == 1 { range.l_type.into() } else { libc::F_UNLCK })
}

/// Through a copy of its mount, which has nothing on top, and keeps the original from no `umount`.
fn open_covered(mountpoint: &Path) -> io::Result<OwnedFd> {
    let (top, name) = match mountpoint.parent().zip(mountpoint.file_name()) {
        Some((parent, name)) if is_dead_mount(mountpoint) => (parent, name),
        _ => (mountpoint, ".".as_ref()),
    };
    // It may be shared with other machines, and a copy would keep its own `umount` from waiting.
    if statfs(top)?.f_type == libc::FUSE_SUPER_MAGIC {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let copy = open_tree(CWD, top, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)?;
    Ok(openat(copy, name, OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

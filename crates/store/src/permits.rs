//! The empty files that let servers use a store on overlayfs or FUSE. Everything here blocks.
//!
//! An overlay shows the permits from below it, so each is named for its file system. FUSE has no id, nor has an overlay one of its
//! own before Linux 6.6. So the name also has a hash of what the table of mounts says, which is the same after a reboot.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use deputy_proto::stable_hash;
use procfs::process::MountInfo;
use rustix::fs::{AtFlags, FsWord, StatxFlags, fstatfs, fstatvfs, statx};

const OVERLAYFS: FsWord = 0x794c_7630;
const FUSE: FsWord = 0x6573_5546;

pub(crate) struct Permit {
    pub(crate) name: String,
    /// As it was before format 11, without the hash.
    old_name: String,
}

impl Permit {
    pub(crate) fn is_needed_for(root: &File) -> io::Result<bool> {
        Ok([OVERLAYFS, FUSE].contains(&fstatfs(root)?.f_type))
    }

    /// `root` must [need](Self::is_needed_for) one.
    pub(crate) fn of(root: &File) -> io::Result<Permit> {
        let is_fuse = fstatfs(root)?.f_type == FUSE;
        let describe = |mount: MountInfo| -> io::Result<String> {
            if !is_fuse {
                return Ok(mount.super_options.get("upperdir").cloned().flatten().unwrap_or_default());
            }
            let path = fs::read_link(format!("/proc/self/fd/{}", root.as_raw_fd()))?;
            let below = path.components().skip(mount.mount_point.components().count());
            let path = PathBuf::from_iter(Path::new(&mount.root).components().chain(below));
            Ok(format!("{} {}", mount.fs_type, path.display()))
        };
        let description = mount_of(root)?.map(describe).transpose()?.unwrap_or_default();
        let old_name =
            format!("allow-{}-{:x}", if is_fuse { "fuse" } else { "overlayfs" }, fstatvfs(root)?.f_fsid);
        Ok(Permit { name: format!("{old_name}-{:016x}", stable_hash(description.as_bytes())), old_name })
    }

    /// Whether these `names` have the old permit, and none that has taken its place.
    pub(crate) fn is_inherited(&self, names: &[String]) -> bool {
        let prefix = format!("{}-", self.old_name);
        names.contains(&self.old_name) && !names.iter().any(|it| it.starts_with(&prefix) && *it != self.name)
    }
}

/// `None` if it is out of sight, as from within a `chroot`.
fn mount_of(file: &File) -> io::Result<Option<MountInfo>> {
    let start = format!("{} ", statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID)?.stx_mnt_id);
    let table = match fs::read("/proc/self/mountinfo") {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        table => table?,
    };
    let table = String::from_utf8_lossy(&table);
    table
        .lines()
        .find(|it| it.starts_with(&start))
        .map(MountInfo::from_line)
        .transpose()
        .map_err(io::Error::other)
}

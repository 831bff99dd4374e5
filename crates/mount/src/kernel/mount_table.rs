//! The kernel's table of a namespace's mounts. Reading it asks no daemon.

use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::{fs, io};

use deputy_local::mountpoint::unescape;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::mount::MountFlags;
use rustix::process::Pid;
use serde::{Deserialize, Serialize};

use super::device_number::DeviceNumber;

/// A line of `mountinfo`.
#[derive(Clone)]
pub(crate) struct MountEntry {
    pub(crate) id: u64,
    pub(crate) parent: u64,
    pub(crate) device: DeviceNumber,
    /// What it shows, from the root of its file system.
    pub(crate) root: PathBuf,
    pub(crate) mountpoint: PathBuf,
    /// What it forbids.
    pub(crate) flags: MountFlags,
    pub(crate) propagation: Propagation,
    pub(crate) is_unbindable: bool,
    pub(crate) is_idmapped: bool,
    pub(crate) is_deputy: bool,
    pub(crate) superblock_options: String,
}

/// A mount's peer groups, by their numbers.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Propagation {
    /// Its own, if it is shared.
    pub(crate) group: Option<u64>,
    /// The one that it is a slave of.
    pub(crate) master: Option<u64>,
}

/// The id of the mount that `file` is on. Asks no daemon.
pub(crate) fn mount_id(file: BorrowedFd<'_>) -> rustix::io::Result<u64> {
    // It comes unasked, and a user's FUSE mount refuses root all that is asked.
    statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty())
        .map(|it| it.stx_mnt_id)
}

impl MountEntry {
    /// The mount that `path` is on, unless that is out of sight.
    pub(crate) fn of(path: &Path) -> io::Result<Option<MountEntry>> {
        let id = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID)?.stx_mnt_id;
        Ok(MountTable::own()?.get(id).cloned())
    }

    fn parse(line: &[u8]) -> Option<MountEntry> {
        let fields = Vec::from_iter(line.split(|&byte| byte == b' '));
        let [id, parent, device, root, mountpoint, options, rest @ ..] = &fields[..] else { return None };
        let (tags, [_, kind, _, superblock_options]) = rest.split_last_chunk()?;
        let (major, minor) = str::from_utf8(device).ok()?.split_once(':')?;
        let flag = |option: &[u8]| match option {
            b"ro" => MountFlags::RDONLY,
            b"nosuid" => MountFlags::NOSUID,
            b"nodev" => MountFlags::NODEV,
            b"noexec" => MountFlags::NOEXEC,
            b"nosymfollow" => MountFlags::NOSYMFOLLOW,
            _ => MountFlags::empty(),
        };
        let group =
            |kind| tags.iter().find_map(|tag| str::from_utf8(tag).ok()?.strip_prefix(kind)?.parse().ok());
        Some(MountEntry {
            id: str::from_utf8(id).ok()?.parse().ok()?,
            parent: str::from_utf8(parent).ok()?.parse().ok()?,
            device: DeviceNumber::new(major.parse().ok()?, minor.parse().ok()?),
            root: unescape(root),
            mountpoint: unescape(mountpoint),
            flags: [options, superblock_options]
                .iter()
                .flat_map(|it| it.split(|&byte| byte == b','))
                .map(flag)
                .collect(),
            propagation: Propagation { group: group("shared:"), master: group("master:") },
            is_unbindable: tags.iter().any(|tag| tag == b"unbindable"),
            is_idmapped: options.split(|&byte| byte == b',').any(|it| it == b"idmapped"),
            is_deputy: kind.ends_with(b".deputy"),
            superblock_options: String::from_utf8_lossy(superblock_options).into_owned(),
        })
    }
}

pub(crate) struct MountTable(Vec<MountEntry>);

impl MountTable {
    pub(crate) fn own() -> io::Result<MountTable> {
        fs::read("/proc/self/mountinfo").map(|text| MountTable::parse(&text))
    }

    pub(crate) fn of(process: Pid) -> io::Result<MountTable> {
        fs::read(format!("/proc/{process}/mountinfo")).map(|text| MountTable::parse(&text))
    }

    pub(crate) fn parse(text: &[u8]) -> MountTable {
        MountTable(text.split(|&byte| byte == b'\n').filter_map(MountEntry::parse).collect())
    }

    pub(crate) fn get(&self, id: u64) -> Option<&MountEntry> {
        self.0.iter().find(|mount| mount.id == id)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &MountEntry> {
        self.0.iter()
    }

    /// Those that are mounted on the one with `id`, which need not be in the table.
    pub(crate) fn children(&self, id: u64) -> impl Iterator<Item = &MountEntry> {
        self.iter().filter(move |mount| mount.parent == id && mount.id != id)
    }

    /// Whether no other covers it.
    pub(crate) fn is_visible(&self, mount: &MountEntry) -> bool {
        self.walk(&mount.mountpoint).is_some_and(|it| it.id == mount.id)
    }

    pub(crate) fn visible(&self) -> impl Iterator<Item = &MountEntry> {
        self.iter().filter(|mount| self.is_visible(mount))
    }

    /// `mount`, the one that it is mounted on, and so on.
    pub(crate) fn lineage<'a>(&'a self, mount: &'a MountEntry) -> impl Iterator<Item = &'a MountEntry> {
        std::iter::successors(Some(mount), |it| self.parent(it)).take(self.0.len())
    }

    fn parent(&self, mount: &MountEntry) -> Option<&MountEntry> {
        self.get(mount.parent).filter(|parent| parent.id != mount.id)
    }

    /// The kernel lists the oldest first.
    pub(super) fn position(&self, id: u64) -> Option<usize> {
        self.0.iter().position(|mount| mount.id == id)
    }

    /// The mount on which a walk to `path` ends. That must have no symbolic link in it.
    pub(crate) fn walk(&self, path: &Path) -> Option<&MountEntry> {
        let first_below = |at: Option<u64>| {
            let is_below = |it: &&MountEntry| self.parent(it).map(|parent| parent.id) == at;
            let on_the_way = self.0.iter().filter(|it| path.starts_with(&it.mountpoint));
            on_the_way.filter(is_below).min_by_key(|it| it.mountpoint.as_os_str().len())
        };
        std::iter::successors(first_below(None), |at| first_below(Some(at.id))).last()
    }

    /// The file system that has `path`, and the path from its root.
    pub(super) fn locate(&self, path: &Path) -> Option<(DeviceNumber, PathBuf)> {
        let mount = self.walk(path)?;
        Some((mount.device, mount.root.join(path.strip_prefix(&mount.mountpoint).ok()?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_walk_ends_on_the_topmost_mount_and_passes_over_covered_ones() {
        let table = MountTable::parse(
            b"2 1 8:0 / / rw shared:1 - ext4 /dev/sda rw\n\
              3 2 0:3 / /run/covered rw - tmpfs none rw\n\
              4 2 0:4 / /run rw - tmpfs none rw\n\
              5 4 0:5 /my\\040part /run rw master:2 - fuse.deputy deputy rw\n",
        );
        let locate =
            |path: &str| table.locate(path.as_ref()).map(|(on, at)| format!("{on} {}", at.display()));
        assert_eq!(locate("/run/covered/x").unwrap(), "0:5 /my part/covered/x");
        assert_eq!(locate("/running").unwrap(), "8:0 /running");
    }
}

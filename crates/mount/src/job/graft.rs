//! Puts a job's mount in the place of the machine's, in the job's mount namespace.
//!
//! Every mount of the machine's file system is replaced, bind mounts too, and whatever was mounted below one is put back.
//! Other jobs' public mounts are not, since they would stay when those jobs end.

use std::collections::BTreeSet;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, openat2, statx};
use rustix::mount::{
    MountFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags, mount_change,
    mount_remount, move_mount, open_tree, unmount,
};

use crate::kernel::{DeviceNumber, MountEntry, MountTable, mount_id};

/// What is to be mounted in the place of `old`, from the bottom up.
struct Graft<'a> {
    old: &'a MountEntry,
    layers: Vec<OwnedFd>,
    flags: Option<MountFlags>,
    /// It shows what has been moved or removed. Once the kernel has found that out, it attaches no clone of it.
    is_stale: bool,
}

/// `root` is the job's mount, not yet attached. `home` is the machine's mount that has the job's directory, and `shown` the present
/// path of its top from the root of the file system. Waits for the servers.
///
/// If the job `is_nested`, `home` is another job's. That is only covered, since it marks that job's [processes](super::processes).
pub(super) fn replace(home: &MountEntry, shown: &Path, root: BorrowedFd<'_>, is_nested: bool) -> Result<()> {
    let table = MountTable::own()?;
    let is_replaced = |mount: &MountEntry| mount.device == home.device;
    let is_affected = |mount: &&MountEntry| {
        table.lineage(mount).any(is_replaced) && !table.lineage(mount).any(|it| table.is_public(it))
    };
    let lies_on_replaced = |mount: &MountEntry| {
        table.lineage(mount).any(|it| is_replaced(it) && it.mountpoint != mount.mountpoint)
    };
    // Other trees of mounts are copied whole, since a path through a FUSE mount fails if that is dead, or a user's.
    let special = table.iter().filter(|it| is_replaced(it) || it.is_unbindable || table.is_public(it));
    let split = BTreeSet::from_iter(special.flat_map(|it| table.lineage(it)).map(|it| it.id));
    let is_in_a_copy = |mount: &MountEntry| {
        table.lineage(mount).skip(1).any(|it| !split.contains(&it.id) && table.is_visible(it))
    };
    let mut affected = Vec::from_iter(table.visible().filter(is_affected));
    affected.retain(|mount| !is_in_a_copy(mount));
    affected.sort_by_key(|mount| &mount.mountpoint);
    let open = |mount| Some(open_top(mount).transpose()?.map(|top| (mount, top)));
    let affected = affected.into_iter().filter_map(open).collect::<Result<Vec<_>>>()?;

    // Before Linux 6.15 only a mount that is attached can be cloned.
    attach(root, &home.mountpoint)?;
    let mut grafts = Vec::new();
    for (old, top) in affected {
        let keep = |flags| {
            // It may be unbindable.
            if old.propagation.master.is_none() {
                mount_change(path_of(top.as_fd()), MountPropagationFlags::PRIVATE)?;
            }
            anyhow::Ok(Graft {
                old,
                layers: vec![clone(top.as_fd(), !split.contains(&old.id))?],
                flags,
                is_stale: false,
            })
        };
        let path =
            old.root.strip_prefix(&home.root).map_or(old.root.clone(), |it| shown.iter().chain(it).collect());
        let graft = match is_replaced(old).then(|| counterpart(&path, top.as_fd(), root)) {
            None => keep(None),
            // When the machine unmounts its own, that propagates and takes the lower of the two.
            Some(Ok(new)) => [clone(new.as_fd(), false), clone(new.as_fd(), false)]
                .into_iter()
                .collect::<Result<_>>()
                .map(|layers| Graft {
                    old,
                    layers,
                    flags: Some(old.flags | MountFlags::NOATIME),
                    is_stale: false,
                }),
            Some(Err(error)) if old.id == home.id => Err(error),
            // Nothing that is written there would be saved with the job's work.
            Some(Err(_)) if lies_on_replaced(old) => {
                keep(Some(old.flags | MountFlags::RDONLY)).map(|it| Graft { is_stale: true, ..it })
            }
            Some(Err(_)) => {
                mount_remount(path_of(top.as_fd()), MountFlags::BIND | MountFlags::RDONLY | old.flags, "")?;
                continue;
            }
        };
        grafts.push(
            graft.with_context(|| format!("cannot give the job its own {}", old.mountpoint.display()))?,
        );
    }
    unmount(&home.mountpoint, UnmountFlags::DETACH)?;

    // A copy of the machine's mount would keep that from ending.
    for graft in grafts.iter().rev().filter(|_| !is_nested) {
        let path = &graft.old.mountpoint;
        let layers = table.lineage(graft.old).take_while(|it| it.mountpoint == *path).collect::<Vec<_>>();
        let count = layers.iter().rposition(|it| is_replaced(it)).map_or(0, |lowest| lowest + 1);
        for _ in 0..count {
            unmount(path, UnmountFlags::DETACH)
                .with_context(|| format!("cannot unmount {}", path.display()))?;
        }
    }
    grafts.iter().try_for_each(Graft::attach)
}

/// Mounts the claimed directory wherever the job's mount, which has `device`, shows it or a part of it. `root` is the connection that
/// serves it, not yet attached, in which it has the path `claimed` and the number `ino`. Waits for the servers.
pub(super) fn cover(device: DeviceNumber, root: BorrowedFd<'_>, claimed: &Path, ino: u64) -> Result<()> {
    let table = MountTable::own()?;
    let (mut places, mut below) = (Vec::new(), Vec::<(&PathBuf, _, _)>::new());
    for mount in table.visible().filter(|it| it.device == device) {
        let (place, shown) = match claimed.strip_prefix(&mount.root) {
            Ok(rest) => (mount.mountpoint.components().chain(rest.components()).collect(), claimed),
            Err(_) if mount.root.starts_with(claimed) => (mount.mountpoint.clone(), &*mount.root),
            Err(_) => continue,
        };
        places.extend(table.walk(&place).filter(|it| it.id == mount.id).map(|it| (place, shown, it.flags)));
    }
    let mut others = Vec::from_iter(table.visible());
    others.sort_by_key(|mount| &mount.mountpoint);
    for mount in others {
        let is_above = |path: &&PathBuf| mount.mountpoint.starts_with(path);
        let place = places.iter().map(|(place, ..)| place).filter(is_above).max();
        let copy = below.iter().map(|&(copy, ..)| copy).filter(is_above).max();
        // Trees of mounts are copied whole, as in `replace`.
        if place > copy
            && place != Some(&mount.mountpoint)
            && let Some(top) = open_top(mount)?
        {
            below.push((&mount.mountpoint, clone(top.as_fd(), true)?, None));
        }
    }

    // Before Linux 6.15 only a mount that is attached can be cloned.
    let moved = "the directory has been moved meanwhile";
    let (scaffold, ..) = places.iter().find(|(_, shown, _)| *shown == claimed).context(moved)?;
    attach(root, scaffold)?;
    let source = |path: &Path| find(root, &Path::new(".").join(path.strip_prefix("/").unwrap_or(path)));
    ensure!(inode(source(claimed).context(moved)?.as_fd())? == ino, moved);
    let mut layers = below;
    for (place, shown, flags) in &places {
        layers.push((place, clone(source(shown)?.as_fd(), false)?, Some(*flags | MountFlags::NOATIME)));
    }
    unmount(scaffold, UnmountFlags::DETACH)?;
    layers.sort_by_key(|&(place, ..)| place);
    layers.iter().try_for_each(|(place, layer, flags)| attach_with(layer.as_fd(), place, *flags))
}

impl Graft<'_> {
    fn attach(&self) -> Result<()> {
        match self
            .layers
            .iter()
            .try_for_each(|layer| attach_with(layer.as_fd(), &self.old.mountpoint, self.flags))
        {
            Err(error) if self.is_stale && error.downcast_ref() == Some(&rustix::io::Errno::NOENT) => Ok(()),
            outcome => outcome,
        }
    }
}

fn attach_with(layer: BorrowedFd<'_>, path: &Path, flags: Option<MountFlags>) -> Result<()> {
    attach(layer, path)?;
    flags.map(|flags| mount_remount(path_of(layer), MountFlags::BIND | flags, "")).transpose()?;
    Ok(())
}

/// `None` if it has been unmounted or covered since the table was read.
pub(super) fn open_top(mount: &MountEntry) -> Result<Option<OwnedFd>> {
    let path = &mount.mountpoint;
    let open = || {
        let top = find(CWD, path)?;
        // On btrfs the device would not match.
        ensure!(mount_id(top.as_fd())? == mount.id, "the path leads to another mount");
        Ok(top)
    };
    match open() {
        Err(_) if MountTable::own()?.walk(path).is_none_or(|it| it.id != mount.id) => Ok(None),
        top => top.map(Some).with_context(|| format!("cannot give the job {}", path.display())),
    }
}

/// What `top`, which has the path `shown` from the root of the file system, is in the job's mount.
fn counterpart(shown: &Path, top: BorrowedFd<'_>, root: BorrowedFd<'_>) -> Result<OwnedFd> {
    let path = shown.strip_prefix("/")?;
    if path.as_os_str().is_empty() {
        return Ok(root.try_clone_to_owned()?);
    }
    let moved = || format!("what it shows is no longer at {}", shown.display());
    let found = find(root, path).with_context(moved)?;
    ensure!(inode(found.as_fd())? == inode(top)?, moved());
    Ok(found)
}

pub(super) fn inode(file: BorrowedFd<'_>) -> rustix::io::Result<u64> {
    statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO).map(|it| it.stx_ino)
}

pub(super) fn path_of(file: BorrowedFd<'_>) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

pub(super) fn clone(top: BorrowedFd<'_>, with_mounts_below: bool) -> Result<OwnedFd> {
    let mut flags =
        OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_EMPTY_PATH;
    flags.set(OpenTreeFlags::AT_RECURSIVE, with_mounts_below);
    Ok(open_tree(top, "", flags)?)
}

/// Another mount may have put a symbolic link into `path` by now.
pub(super) fn attach(mount: BorrowedFd<'_>, path: &Path) -> Result<()> {
    let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
    let attached = find(CWD, path).and_then(|place| move_mount(mount, "", place, "", flags));
    attached.with_context(|| format!("cannot mount on {}", path.display()))
}

/// Follows no symbolic link.
pub(super) fn find(start: BorrowedFd<'_>, path: &Path) -> rustix::io::Result<OwnedFd> {
    openat2(start, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), ResolveFlags::NO_SYMLINKS)
}

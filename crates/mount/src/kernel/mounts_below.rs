//! What is mounted on a file system's directories, in any mount namespace.

use std::ffi::OsStr;
use std::fs;

use deputy_filesystem::Mounted;
use deputy_kernel_cache::Tid;
use rustix::process::Pid;

use super::all_mounts::all_tables;
use super::device_number::DeviceNumber;
use super::mount_table::{MountEntry, MountTable};

/// For all directories on `device` that the kernel has under that `name`. This may block.
pub(crate) fn mounted_at(device: DeviceNumber, name: &OsStr) -> Mounted {
    let nearest = |table: MountTable| {
        let place = |mount: &MountEntry| {
            let under = table.get(mount.parent).filter(|it| it.device == device && it.id != mount.id)?;
            let path = under.root.join(mount.mountpoint.strip_prefix(&under.mountpoint).ok()?);
            let steps_down = path.iter().rev().position(|it| it == name)?;
            Some(if steps_down == 0 { Mounted::On } else { Mounted::Below })
        };
        table.iter().filter_map(place).max()
    };
    all_tables().into_iter().filter_map(nearest).max().unwrap_or(Mounted::Nowhere)
}

/// Whether `thread` has a mount below any directory of that `name` on a Deputy mount, or that can't be found out. A job's public mount
/// hides nothing, and does not count. This may block.
///
/// In a user namespace it could have left the one with its sandbox's mounts, so then all on `device` count.
pub(crate) fn has_mounts_below(device: DeviceNumber, thread: Tid, name: &OsStr) -> bool {
    let Some(table) = Pid::from_raw(thread.0.cast_signed()).and_then(|it| MountTable::of(it).ok()) else {
        return true;
    };
    let is_below = |mount: &MountEntry| {
        let way = match table.get(mount.parent) {
            Some(under) if !under.is_deputy => return false,
            Some(under) => mount.mountpoint.strip_prefix(&under.mountpoint).unwrap_or(&mount.mountpoint),
            // The thread's root is inside that mount.
            None => &mount.mountpoint,
        };
        way.iter().any(|it| it == name)
    };
    let users = |it: &str| fs::read(format!("/proc/{it}/uid_map")).ok();
    table.iter().filter(|it| !table.is_public(it)).any(is_below)
        || users(&thread.0.to_string()) != users("self") && mounted_at(device, name) != Mounted::Nowhere
}

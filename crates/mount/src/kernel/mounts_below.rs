//! What is mounted on a file system's directories, in any mount namespace.

use std::ffi::OsStr;

use deputy_filesystem::Mounted;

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

//! What is mounted on a file system's directories, in any mount namespace.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use deputy_filesystem::Mounted;
use deputy_kernel_cache::{NodeId, Tid};
use rustix::fs::CWD;
use rustix::mount::MountFlags;
use rustix::process::{Pid, fchdir};

use super::all_mounts::all_tables;
use super::device_number::DeviceNumber;
use super::mount_table::{MountEntry, MountTable};
use super::namespaces::{Inside, MountNamespace};
use super::own_calls::open_node;
use super::tag::Purpose;

/// A look at a directory has the kernel ask for its attributes, while all of the mount's renames between directories wait.
const TIME_TO_LOOK: Duration = Duration::from_secs(10);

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

/// Whether `thread` has a mount below the directory that has `name` in `parent`, or that can't be found out. Call it while the kernel
/// has `parent` locked for a rename on `device`. This may block.
///
/// A path in a table may be outdated, but that one name in it is not. So only a mount with that name in its path is suspected, and it is
/// cleared if `parent` itself, on the same view, shows none there. Another connection's view has no such lock, and clears nothing.
///
/// In a user namespace the thread could have left the one with its sandbox's mounts, so then all on `device` count, by name.
pub(crate) fn has_mounts_below(device: DeviceNumber, thread: Tid, parent: NodeId, name: &OsStr) -> bool {
    let Some(process) = Pid::from_raw(thread.0.cast_signed()) else { return true };
    let Ok(table) = MountTable::of(process) else { return true };
    let users = |it: &str| fs::read(format!("/proc/{it}/uid_map")).ok();
    if users(&thread.0.to_string()) != users("self") && mounted_at(device, name) != Mounted::Nowhere {
        return true;
    }
    // The look passes public mounts over, and so can clear none.
    if suspects(&table, name).any(|it| table.is_public(it)) {
        return true;
    }
    let views = BTreeSet::from_iter(suspects(&table, name).map(|it| it.parent));
    if views.is_empty() {
        return false;
    }
    let (name, (sender, verdict)) = (name.to_owned(), mpsc::channel());
    let look = move || {
        let namespace = MountNamespace::of(process)?;
        views.iter().try_for_each(|&view| ensure_bare(&namespace, (device, view), parent, &name))
    };
    let _ = thread::Builder::new().spawn(move || sender.send(look()).ok());
    !matches!(verdict.recv_timeout(TIME_TO_LOOK), Ok(Ok(())))
}

/// The mounts below any directory of that `name` on a Deputy mount. A job's claimed or public mount does not count, unless it has been
/// made read-only or has a mount on it.
fn suspects<'a>(table: &'a MountTable, name: &'a OsStr) -> impl Iterator<Item = &'a MountEntry> {
    table.iter().filter(move |mount| {
        let has_name = |way: &Path| way.iter().any(|it| it == name);
        // Without that one, the thread's root is inside it.
        let Some(under) = table.get(mount.parent) else { return has_name(&mount.mountpoint) };
        let way = mount.mountpoint.strip_prefix(&under.mountpoint).unwrap_or(&mount.mountpoint);
        let hides_nothing = || {
            let is_jobs_own = mount.is_for(Purpose::Claim)
                && under.is_for(Purpose::Job)
                && mount.root == under.root.join(way);
            (is_jobs_own || table.is_public(mount))
                && !mount.flags.difference(under.flags).contains(MountFlags::RDONLY)
                && table.children(mount.id).next().is_none()
        };
        under.is_deputy && has_name(way) && !hides_nothing()
    })
}

/// Fails unless the mount with the id `view` is one of `device`, and has nothing mounted below `name` in `parent`.
fn ensure_bare(
    namespace: &MountNamespace,
    (device, view): (DeviceNumber, u64),
    parent: NodeId,
    name: &OsStr,
) -> Result<()> {
    let table = namespace.visit(Inside::table)?;
    let view = table.get(view).filter(|it| it.device == device).context("it is another connection's")?;
    // A lookup on a Deputy mount could wait for the rename's locks.
    let is_in_reach = table.lineage(view).all(|it| !it.is_deputy || it.mountpoint == view.mountpoint);
    ensure!(is_in_reach, "it lies on a Deputy mount");
    let top = namespace.open_top(view)?;
    let dir = namespace.visit(|_| {
        fchdir(&top)?;
        Ok(open_node(CWD, parent, libc::O_PATH)?)
    })?;
    ensure!(!namespace.mountpoints_in(dir.as_fd())?.iter().any(|it| it.starts_with(name)), "it has a mount");
    Ok(())
}

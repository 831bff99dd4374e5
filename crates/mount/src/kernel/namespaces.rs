//! What a mount must see to if it runs in a container.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

/// The inode of the one namespace that has all processes.
const FIRST_PID_NAMESPACE: u64 = 0xefff_fffc;

pub(super) fn sees_every_process() -> io::Result<bool> {
    Ok(fs::metadata("/proc/self/ns/pid")?.ino() == FIRST_PID_NAMESPACE)
}

/// Callers outside the mount's PID namespace are refused. A mount that would be passed on to them had better say so at once.
pub(crate) fn ensure_callers_are_seen(mountpoint: &Path) -> Result<()> {
    if sees_every_process()? {
        return Ok(());
    }
    let line =
        describe_mount(mountpoint).with_context(|| format!("cannot mount on {}", mountpoint.display()))?;
    ensure!(
        !line.split(' ').take_while(|&word| word != "-").any(|word| word.starts_with("shared:")),
        "{} is on a shared mount, but callers outside this PID namespace can't be served; \
         run in the machine's own, or use `mount --make-private`",
        mountpoint.display()
    );
    Ok(())
}

/// Whether `path` is the top of a Deputy mount, or of a bind mount from one. Asks no daemon.
pub(crate) fn is_deputy_root(path: &Path) -> io::Result<bool> {
    let attributes = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?.stx_attributes;
    let line = describe_mount(path)?;
    let kind = line.split(' ').skip_while(|&word| word != "-").nth(1);
    Ok(attributes.contains(StatxAttributes::MOUNT_ROOT) && kind.is_some_and(|it| it.ends_with(".deputy")))
}

/// The line in `mountinfo` of the mount that `path` is on. It is empty if that is out of sight.
pub(super) fn describe_mount(path: &Path) -> io::Result<String> {
    let id = format!("{} ", statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID)?.stx_mnt_id);
    let mounts = fs::read("/proc/self/mountinfo")?;
    Ok(String::from_utf8_lossy(&mounts).lines().find(|line| line.starts_with(&id)).unwrap_or_default().into())
}

/// Keeps the mount namespace until this process's descriptors have been closed.
///
/// A process that is killed lets go of its namespace before the kernel closes its `/dev/fuse`. If it is the last one in there,
/// it unmounts, and waits for ever for its own answer.
pub(crate) fn hold_mount_namespace() -> io::Result<()> {
    File::open("/proc/self/ns/mnt").map(std::mem::forget)
}

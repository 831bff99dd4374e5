//! Mount points, seen through the kernel's table only: even a `stat` would wait for a paused daemon.

use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags, open};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};

const TABLE: &str = "/proc/self/mounts";

/// Whether a Deputy file system is mounted at `path`, which must be canonical.
pub fn is_mounted(path: &Path) -> Result<bool> {
    let table = fs::read(TABLE).context(TABLE)?;
    Ok(deputy_mounts(&table).any(|mounted| mounted == path))
}

/// Removes what a dead or dying daemon has left at `path`, even while programs use it. Their calls fail.
pub fn clear(path: &Path) -> Result<()> {
    let context = || format!("cannot unmount {}", path.display());
    while is_mounted(path)? {
        // FORCE ends the kernel's connection first, so that nothing waits for the daemon.
        match unmount(path, UnmountFlags::FORCE | UnmountFlags::DETACH) {
            Ok(()) => {}
            Err(Errno::INVAL) if !is_mounted(path)? => {}
            Err(Errno::PERM) => {
                let helper =
                    Command::new("fusermount3").arg("-uz").arg(path).status().with_context(context)?;
                ensure!(helper.success(), context());
            }
            Err(error) => return Err(error).with_context(context),
        }
    }
    Ok(())
}

/// Ends the connection of a dying daemon, and leaves its mount for the next one to replace. Programs get errors
/// meanwhile, where the bare directory would let their syncs succeed.
pub fn disconnect(path: &Path) -> Result<()> {
    if is_mounted(path)? {
        // FORCE ends the connection, and then finds the mount busy.
        let _busy = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let _ = unmount(path, UnmountFlags::FORCE);
    }
    Ok(())
}

fn deputy_mounts(table: &[u8]) -> impl Iterator<Item = PathBuf> {
    table.split(|&byte| byte == b'\n').filter_map(|line| {
        let mut fields = line.split(|&byte| byte == b' ').skip(1);
        let (path, kind) = (fields.next()?, fields.next()?);
        kind.ends_with(b".deputy").then(|| unescape(path))
    })
}

/// The kernel writes blanks and backslashes as a backslash and three octal digits.
pub fn unescape(field: &[u8]) -> PathBuf {
    let mut pieces = field.split(|&byte| byte == b'\\');
    let mut path = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(|piece| piece.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_deputy_mounts_are_found_whatever_their_names() {
        let table = b"host: /c/mnt0 fuse.sshfs rw 0 0\n\
                      /dev/loop3 /my\\040cluster\\134/mnt1 fuseblk.deputy rw 0 0\n\
                      deputy /c/mnt2 fuse.deputy rw 0 0\n";
        let found: Vec<_> = deputy_mounts(table).collect();
        assert_eq!(found, [Path::new("/my cluster\\/mnt1"), Path::new("/c/mnt2")]);
    }
}

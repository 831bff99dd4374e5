//! A block device that asks the daemon to save whenever it is flushed.
//!
//! Before Linux 6.18 `syncfs` sends a FUSE daemon nothing. But it ends by flushing the file system's block device, and
//! waits for that. This is the daemon's end; the [`keeper`](super::keeper) is the other.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::thread;

use anyhow::{Context, Result, ensure};

/// The words between keeper and daemon, a byte each. Before them comes a line from the keeper: the disk's path, or an error.
pub(super) mod word {
    /// The disk is mounted. The keeper repeats this once the sector is dirty.
    pub(crate) const BEGIN: u8 = b'b';
    /// The keeper's question.
    pub(crate) const SAVE: u8 = b'?';
    pub(crate) const SAVED: u8 = b'y';
    pub(crate) const FAILED: u8 = b'n';
    /// Everything is saved, and nothing can change any more. This answers all questions.
    pub(crate) const FAREWELL: u8 = b'f';
}

/// Once this is dropped, or the daemon dies, every flush fails.
pub(super) struct Disk {
    pub(super) path: String,
    keeper: UnixStream,
}

/// What the daemon does for a disk.
pub(crate) trait Saver: Send + 'static {
    /// Saves all that was changed before this call, and returns whether nothing is lost. With `None` the flush waits
    /// for the mount's end.
    fn save(&mut self) -> Option<bool>;

    /// No flush will arrive any more. They wait until the connection has ended, and then one fails.
    fn keeper_died(self);
}

impl Disk {
    /// `device` is a fresh `/dev/fuse`. Flushes wait, even for a dead keeper, while anybody has it open.
    pub(super) fn new(device: File) -> Result<Disk> {
        let (keeper, theirs) = UnixStream::pair()?;
        let mut child = Command::new("/proc/self/exe")
            .arg0("deputy")
            .arg("keeper")
            .current_dir("/")
            .process_group(0)
            .stdin(OwnedFd::from(theirs))
            .stdout(device)
            .stderr(Stdio::null())
            .spawn()
            .context("cannot start the keeper")?;
        thread::Builder::new().name("reaper".into()).spawn(move || child.wait())?;
        let line = BufReader::new(&keeper).lines().next().context("the keeper died")??;
        ensure!(line.starts_with("/dev/"), "{line}");
        Ok(Disk { path: line, keeper })
    }

    /// Call after mounting, which empties the device's cache.
    pub(super) fn serve(&self, mut saver: impl Saver) -> io::Result<()> {
        let mut keeper = self.keeper.try_clone()?;
        keeper.write_all(&[word::BEGIN])?;
        keeper.read_exact(&mut [0])?;
        thread::Builder::new().name("flushes".into()).spawn(move || {
            while keeper.read_exact(&mut [0]).is_ok() {
                let Some(is_saved) = saver.save() else { return };
                let _ = keeper.write_all(&[if is_saved { word::SAVED } else { word::FAILED }]);
            }
            saver.keeper_died();
        })?;
        Ok(())
    }

    /// Everything is saved, so flushes go on succeeding. Unmounting makes one.
    pub(super) fn close(self) {
        let _ = (&self.keeper).write_all(&[word::FAREWELL]);
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = self.keeper.shutdown(Shutdown::Both);
    }
}

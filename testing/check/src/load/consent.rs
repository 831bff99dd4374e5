//! Accepting a mount's loss, once every actor on it has synced and so been told.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

pub(super) struct Consent {
    /// Each actor holds a shared lock on this while it may have work that it has not synced.
    at_work: File,
    /// This exists while some actor waits for the others.
    wanted: PathBuf,
    mountpoint: PathBuf,
}

impl Consent {
    /// The actors of one mount meet at `place`, which is not on the mount.
    pub(super) fn join(place: &Path, mountpoint: &Path) -> io::Result<Consent> {
        let at_work = File::create(place.with_extension("lock"))?;
        at_work.lock_shared()?;
        Ok(Consent { at_work, wanted: place.with_extension("wanted"), mountpoint: mountpoint.to_owned() })
    }

    pub(super) fn is_wanted(&self) -> bool {
        self.wanted.exists()
    }

    /// To follow a `syncfs`. If that failed, the loss is asked to be accepted.
    pub(super) fn give(&self, has_failed: bool) -> io::Result<()> {
        if has_failed {
            File::create(&self.wanted)?;
        }
        self.at_work.unlock()?;
        while self.is_wanted() && self.at_work.try_lock().is_err() {
            sleep(Duration::from_millis(5));
        }
        if self.is_wanted() && self.at_work.try_lock().is_ok() {
            let mut accept = Command::new(std::env::current_exe()?);
            accept.args(["loss", "--accept"]).arg(&self.mountpoint);
            // If it fails, so does the next `syncfs`.
            accept.stdout(Stdio::null()).stderr(Stdio::null()).status()?;
            fs::remove_file(&self.wanted)?;
        }
        self.at_work.lock_shared()
    }
}

//! The mount that is on a mount point already.
//!
//! A live one is never covered. Its jobs would go on using it, while their syncs by path reached the new one.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use xxhash_rust::xxh3::xxh3_64;

use crate::control::{self, Request, SOCKETS};
use crate::kernel::{ensure_state_is_shared, is_dead_mount, is_deputy_root};

/// A daemon that has been killed counts as dead only once its connection has ended.
const PATIENCE: Duration = Duration::from_secs(10);

/// Whether a mount that is on `path` itself answers. One that is paused is an error.
fn is_occupied(path: &Path) -> Result<bool> {
    if !is_deputy_root(path).with_context(|| format!("cannot mount on {}", path.display()))? {
        return Ok(false);
    }
    let ((sender, answer), asked) = (mpsc::channel(), path.to_owned());
    thread::Builder::new().name("occupant".into()).spawn(move || sender.send(is_dead_mount(&asked)))?;
    match answer.recv_timeout(PATIENCE) {
        Ok(is_dead) => Ok(!is_dead),
        Err(_) => bail!("{} is mounted already, and does not answer; is its process paused?", path.display()),
    }
}

pub(crate) fn ensure_vacant(path: &Path) -> Result<()> {
    if is_occupied(path)? {
        bail!("{} is mounted already; a second mount would hide the first one's losses", path.display());
    }
    Ok(())
}

/// Keeps `path`, which must be resolved, vacant until the result is dropped: fstab and a unit start at the same moment.
pub(crate) fn reserve(path: &Path) -> Result<impl Sized + use<>> {
    // Mount points may share a lock, so that there are only so many files.
    let number = xxh3_64(path.file_name().unwrap_or_default().as_bytes()) as u8;
    let name = Path::new(SOCKETS).join(format!(".lock-{number}"));
    let lock = || {
        fs::create_dir_all(SOCKETS)?;
        let file = File::options().append(true).create(true).mode(0o600).open(&name)?;
        file.lock().map(|()| file)
    };
    let lock = lock().with_context(|| format!("cannot lock {}", name.display()))?;
    ensure_state_is_shared(SOCKETS.as_ref(), path)?;
    ensure_vacant(path).map(|()| lock)
}

/// Whether `path` is served on these `terms`. If it is on others, that is an error.
pub(crate) fn serves(path: &Path, terms: &str) -> Result<bool> {
    if !is_occupied(path)? {
        return Ok(false);
    }
    let context = || format!("{} is mounted already, perhaps with other options", path.display());
    let has: String = control::ask(path, &Request::ShowTerms).with_context(context)?;
    if has != terms {
        bail!("{} is mounted already, as {has}, and not as {terms}", path.display());
    }
    Ok(true)
}

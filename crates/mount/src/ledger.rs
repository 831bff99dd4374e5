//! What a mount passes on to the next one in its place: a loss that is still open, and whether it crashed.
//!
//! A job that goes by paths can outlive its mount, and must not find a clean slate. So each mount keeps a file from
//! when programs can reach it until it has saved everything. That is in `/run`, since no job outlives a reboot.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use deputy_client::Losses;
use deputy_cluster::ClusterId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tracing::error;
use xxhash_rust::xxh3::xxh3_128;

use crate::report::LossReport;
use crate::view::View;

const DIR: &str = "/run/deputy-losses";

#[derive(Serialize, Deserialize)]
struct Record {
    pid: u32,
    /// Whether that mount answered changes before they were saved.
    delegates: bool,
    open: LossReport,
}

pub(crate) struct Ledger {
    path: PathBuf,
    view: View,
    delegates: bool,
    inherited: LossReport,
    follows_crash: bool,
    /// Whether the file is this mount's to write. Held while it does.
    is_open: Mutex<bool>,
}

impl Ledger {
    /// Reads what the last mount of the same directory at the same place has left.
    pub(crate) fn load(
        cluster: ClusterId,
        view: View,
        delegates: bool,
        is_crash_a_loss: bool,
    ) -> Result<Ledger> {
        let path = path_of(cluster, &view);
        let last = read(&path)?;
        let follows_crash = last.as_ref().is_some_and(|last| last.delegates);
        let mut inherited = last.map(|last| last.open).unwrap_or_default();
        inherited.follows_crash |= follows_crash && is_crash_a_loss;
        Ok(Ledger { path, view, delegates, inherited, follows_crash, is_open: Mutex::new(false) })
    }

    pub(crate) fn inherits_loss(&self) -> bool {
        self.inherited.is_open()
    }

    /// What whoever starts this mount should know about the last one.
    pub(crate) fn warning(&self) -> Option<String> {
        if self.inherits_loss() {
            let path = self.view.mountpoint().display();
            return Some(format!(
                "an earlier mount here lost work, and changes fail until that is accepted: see `deputy loss {path}`"
            ));
        }
        self.follows_crash.then(|| {
            "the last mount here ended without saving; jobs that had not synced may have lost work".into()
        })
    }

    /// The core's losses together with those that it was started with.
    pub(crate) fn report(&self, losses: &Losses) -> LossReport {
        let earlier = if losses.is_inherited { self.inherited.clone() } else { LossReport::default() };
        earlier.followed_by(losses, &self.view)
    }

    /// Call before any program can reach the mount.
    pub(crate) fn open(&self) -> Result<()> {
        let mut is_open = self.is_open.lock();
        self.write(self.inherited.clone())?;
        *is_open = true;
        Ok(())
    }

    pub(crate) fn update(&self, losses: &Losses) {
        let is_open = self.is_open.lock();
        if *is_open && let Err(error) = self.write(self.report(losses)) {
            error!("{error:#}; the next mount here will not know what this one has lost");
        }
    }

    /// Everything is saved, and no loss is open. The next mount may have taken the file over already.
    pub(crate) fn close(&self) -> Result<()> {
        let was_open = std::mem::take(&mut *self.is_open.lock());
        if was_open && read(&self.path)?.is_some_and(|record| record.pid == std::process::id()) {
            fs::remove_file(&self.path).with_context(|| format!("cannot remove {}", self.path.display()))?;
        }
        Ok(())
    }

    /// No program has reached the mount after all, so there is only what it inherited to pass on.
    pub(crate) fn abandon(&self) {
        if self.warning().is_none() {
            self.close().unwrap_or_else(|error| error!("{error:#}"));
        }
    }

    fn write(&self, open: LossReport) -> Result<()> {
        let record = Record { pid: std::process::id(), delegates: self.delegates, open };
        let draft = self.path.with_extension(record.pid.to_string());
        let replace = || {
            DirBuilder::new().recursive(true).mode(0o700).create(DIR)?;
            fs::write(&draft, serde_json::to_vec(&record)?)?;
            fs::rename(&draft, &self.path)
        };
        replace().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

fn read(path: &Path) -> Result<Option<Record>> {
    let record = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
    };
    record.with_context(|| format!("cannot read what the last mount here lost, from {}", path.display()))
}

fn path_of(cluster: ClusterId, view: &View) -> PathBuf {
    // With a slash at its end, resolving the path would put a question to the dead mount.
    let mountpoint: PathBuf = view.mountpoint().components().collect();
    let mountpoint = mountpoint.canonicalize().unwrap_or(mountpoint);
    let place = [&mountpoint, view.subdir().unwrap_or(Path::new(""))].map(|path| path.as_os_str().as_bytes());
    Path::new(DIR).join(format!("{cluster}-{:032x}", xxh3_128(&place.join(&0))))
}

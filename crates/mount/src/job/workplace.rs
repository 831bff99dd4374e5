//! A job's directory, and the descriptors through which its work is saved.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, FileType, Mode, OFlags, StatxFlags, chownat, fcntl_getfl, open, statx};

use super::user::User;
use crate::kernel::{DeviceNumber, MountEntry, MountTable, request_syncfs};

/// Where a job is to run. Both paths are resolved.
pub(super) struct Destination {
    pub(super) dir: PathBuf,
    /// `dir`, or its nearest ancestor that exists.
    pub(super) existing: PathBuf,
}

impl Destination {
    pub(super) fn find(dir: &Path) -> Result<Destination> {
        let dir = std::path::absolute(dir)?;
        for ancestor in dir.ancestors() {
            let existing = match fs::canonicalize(ancestor) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                existing => existing?,
            };
            ensure!(MountEntry::of(&existing)?.is_some_and(|it| it.is_deputy), "it is not on a Deputy mount");
            let missing = dir.strip_prefix(ancestor)?.components();
            ensure!(missing.clone().all(|it| it != Component::ParentDir), "`..` follows a missing directory");
            return Ok(Destination { dir: existing.components().chain(missing).collect(), existing });
        }
        unreachable!("the root exists")
    }

    /// Call once the job's mount, which has `device`, is in place.
    pub(super) fn make(
        &self,
        device: DeviceNumber,
        owner: Option<&User>,
        inherited: Vec<File>,
    ) -> Result<Workplace> {
        let make = || match fs::create_dir(&self.dir) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            made => made.map(|()| true),
        };
        let is_new = self.dir != self.existing
            && self.dir.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| make())?;
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let dir = open(&self.dir, flags, Mode::empty()).map_err(io::Error::from)?;
        ensure!(DeviceNumber::of_file(dir.as_fd())? == device, "it has left its mount meanwhile");
        if let Some(owner) = owner.filter(|_| is_new) {
            chownat(&dir, "", Some(owner.uid), Some(owner.gid), AtFlags::EMPTY_PATH)?;
        }
        Ok(Workplace { dir, inherited })
    }
}

pub(super) struct Workplace {
    dir: OwnedFd,
    inherited: Vec<File>,
}

impl Workplace {
    /// It leads to the job's mount, whatever has become of the directory.
    pub(super) fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.dir.as_raw_fd()).into()
    }

    /// Waits for as long as the servers are away.
    pub(super) fn save(&self) -> Result<()> {
        request_syncfs(self.dir.as_fd()).context("the job's work is not saved")?;
        let inherited = self.inherited.iter().try_for_each(File::sync_all);
        inherited.context("what the job wrote through a descriptor that it inherited is not saved")
    }
}

/// Copies of the descriptors through which the job could change something on the machine's own Deputy mounts.
#[allow(unsafe_code)]
pub(super) fn inherited_files() -> Result<Vec<File>> {
    let (table, mut files) = (MountTable::own()?, Vec::new());
    let names = fs::read_dir("/proc/self/fd")?.flatten().map(|entry| entry.file_name());
    let mut numbers = Vec::<RawFd>::from_iter(names.filter_map(|name| name.to_str()?.parse().ok()));
    // One was the listing's own.
    numbers.retain(|number| fs::symlink_metadata(format!("/proc/self/fd/{number}")).is_ok());
    for number in numbers {
        // SAFETY: it is open, and there is no other thread to close it.
        let file = unsafe { BorrowedFd::borrow_raw(number) };
        let stat = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)?;
        let (kind, flags) = (FileType::from_raw_mode(stat.stx_mode.into()), fcntl_getfl(file)?);
        let can_change = kind.is_dir() && !flags.contains(OFlags::PATH)
            || kind.is_file() && flags.intersects(OFlags::WRONLY | OFlags::RDWR);
        let device = DeviceNumber::of_file(file)?;
        if can_change && table.iter().any(|mount| mount.is_deputy && mount.device == device) {
            files.push(file.try_clone_to_owned()?.into());
        }
    }
    Ok(files)
}

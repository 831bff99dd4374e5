//! A job's directory, and the descriptors through which its work is saved.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxFlags, fcntl_getfl, fsync, mkdirat, statx};
use rustix::io::Errno;
use rustix::process::umask;

use super::graft::find;
use super::user::User;
use crate::kernel::{DeviceNumber, MountEntry, MountTable, request_syncfs};

/// As in the kernel.
const MAX_LINKS: u32 = 40;

/// Where a job is to run. Both paths are resolved.
pub(super) struct Destination {
    pub(super) dir: PathBuf,
    /// `dir`, or its nearest ancestor that exists.
    pub(super) existing: PathBuf,
}

impl Destination {
    /// A user could otherwise have root make or enter any directory for them, so `is_for_user` heeds only root's symbolic links.
    pub(super) fn find(dir: &Path, is_for_user: bool) -> Result<Destination> {
        let (mut existing, mut rest, mut links) = (PathBuf::new(), std::path::absolute(dir)?, 0);
        loop {
            let mut components = rest.components();
            let Some(component) = components.next() else { break };
            let (next, after) = (existing.join(component), components.as_path());
            rest = match fs::symlink_metadata(&next) {
                Err(error) if error.kind() == ErrorKind::NotFound => break,
                Err(error) => return Err(error.into()),
                Ok(link) if link.is_symlink() => {
                    ensure!(
                        !is_for_user || link.uid() == 0,
                        "{} is a user's symbolic link, and with --user only root's are followed",
                        next.display()
                    );
                    links += 1;
                    ensure!(links <= MAX_LINKS, io::Error::from(Errno::LOOP));
                    fs::read_link(&next)?.join(after)
                }
                Ok(_) => {
                    match component {
                        Component::CurDir => {}
                        Component::ParentDir => _ = existing.pop(),
                        _ => existing = next,
                    }
                    after.to_owned()
                }
            };
        }
        ensure!(MountEntry::of(&existing)?.is_some_and(|it| it.is_deputy), "it is not on a Deputy mount");
        ensure!(rest.components().all(|it| it != Component::ParentDir), "`..` follows a missing directory");
        Ok(Destination { dir: existing.components().chain(rest.components()).collect(), existing })
    }

    /// Call once the job's mount, which has `device`, is in place.
    pub(super) fn make(
        &self,
        device: DeviceNumber,
        owner: Option<&User>,
        inherited: Vec<OwnedFd>,
    ) -> Result<Workplace> {
        let enter = |start: BorrowedFd<'_>, path: &Path| {
            let dir = find(start, &path.join("."))?;
            ensure!(DeviceNumber::of_file(dir.as_fd())? == device, "it has left its mount meanwhile");
            Ok(dir)
        };
        let mut dir = enter(CWD, &self.existing)?;
        let mut names = self.dir.strip_prefix(&self.existing)?.iter().peekable();
        while let Some(name) = names.next() {
            let make = || match mkdirat(&dir, name, Mode::from_raw_mode(0o777)) {
                Err(Errno::EXIST) => Ok(()),
                made => Ok(made?),
            };
            match owner {
                None => make(),
                Some(_) if names.peek().is_some() => letting_all_pass(make),
                // A `chown` could find another directory in its place.
                Some(owner) => owner.owning_new_files(make),
            }?;
            dir = enter(dir.as_fd(), name.as_ref())?;
        }
        Ok(Workplace { dir, inherited })
    }
}

/// Whatever root's umask, the job's user must be able to reach its directory.
fn letting_all_pass(make: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let mask = umask(Mode::empty());
    umask(mask - Mode::XGRP - Mode::XOTH);
    let made = make();
    umask(mask);
    made
}

pub(super) struct Workplace {
    dir: OwnedFd,
    inherited: Vec<OwnedFd>,
}

impl Workplace {
    pub(super) fn dir(&self) -> BorrowedFd<'_> {
        self.dir.as_fd()
    }

    /// Waits for as long as the servers are away.
    pub(super) fn save(&self) -> Result<()> {
        request_syncfs(self.dir.as_fd()).context("the job's work is not saved")?;
        // A directory leads to everything else on its mount.
        let save = |file: &OwnedFd| match kind_of(file.as_fd())? {
            FileType::Directory => request_syncfs(file.as_fd()),
            _ => fsync(file),
        };
        let inherited = self.inherited.iter().try_for_each(save);
        inherited.context("what the job wrote through a descriptor that it inherited is not saved")
    }
}

/// Copies of the descriptors through which the job could change something on the machine's own Deputy mounts.
#[allow(unsafe_code)]
pub(super) fn inherited_files() -> Result<Vec<OwnedFd>> {
    let (table, mut files) = (MountTable::own()?, Vec::new());
    let names = fs::read_dir("/proc/self/fd")?.flatten().map(|entry| entry.file_name());
    let mut numbers = Vec::<RawFd>::from_iter(names.filter_map(|name| name.to_str()?.parse().ok()));
    // One was the listing's own.
    numbers.retain(|number| fs::symlink_metadata(format!("/proc/self/fd/{number}")).is_ok());
    for number in numbers {
        // SAFETY: it is open, and there is no other thread to close it.
        let file = unsafe { BorrowedFd::borrow_raw(number) };
        let (kind, flags) = (kind_of(file)?, fcntl_getfl(file)?);
        let can_change = kind.is_dir() || kind.is_file() && flags.intersects(OFlags::WRONLY | OFlags::RDWR);
        let device = DeviceNumber::of_file(file)?;
        if can_change && table.iter().any(|mount| mount.is_deputy && mount.device == device) {
            files.push(file.try_clone_to_owned()?);
        }
    }
    Ok(files)
}

fn kind_of(file: BorrowedFd<'_>) -> Result<FileType, Errno> {
    let stat = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)?;
    Ok(FileType::from_raw_mode(stat.stx_mode.into()))
}

//! A job's directory, and the descriptors through which its work is saved.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{CWD, Mode, mkdirat};
use rustix::io::Errno;
<<<<<<< main
use rustix::process::umask;
||||||| base
=======
use rustix::mount::MountFlags;
>>>>>>> shelf

<<<<<<< main
use super::elsewhere::Elsewhere;
use super::graft::{find, path_of};
||||||| base
use super::graft::find;
=======
use super::graft::{find, inode, open_top, path_of};
>>>>>>> shelf
use super::user::User;
use crate::control;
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

<<<<<<< main
    /// Call once the job's mount, which has `device`, is in place.
    pub(super) fn make(
        &self,
        device: DeviceNumber,
        owner: Option<&User>,
        elsewhere: Elsewhere,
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
||||||| base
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
        let (mut dir, mut is_new) = (enter(CWD, &self.existing)?, false);
        for name in self.dir.strip_prefix(&self.existing)? {
            is_new = match mkdirat(&dir, name, Mode::from_raw_mode(0o777)) {
                Err(Errno::EXIST) => false,
                made => made.map(|()| true)?,
=======
    /// Call once the job's mount, which has `device`, is in place. Returns the directory and, if it is new, the inode number of its parent.
    pub(super) fn make(&self, device: DeviceNumber, owner: Option<&User>) -> Result<(OwnedFd, Option<u64>)> {
        let enter = |start: BorrowedFd<'_>, path: &Path| enter(device, start, path);
        let (mut dir, mut is_new) = (enter(CWD, &self.existing)?, false);
        let mut parent = None;
        for name in self.dir.strip_prefix(&self.existing)? {
            is_new = match mkdirat(&dir, name, Mode::from_raw_mode(0o777)) {
                Err(Errno::EXIST) => false,
                made => made.map(|()| true)?,
>>>>>>> shelf
            };
<<<<<<< main
            match owner {
                None => make(),
                Some(_) if names.peek().is_some() => letting_all_pass(make),
                // A `chown` could find another directory in its place.
                Some(owner) => owner.owning_new_files(make),
            }?;
||||||| base
=======
            parent = is_new.then_some(inode(dir.as_fd())?);
>>>>>>> shelf
            dir = enter(dir.as_fd(), name.as_ref())?;
        }
<<<<<<< main
        Ok(Workplace { dir, elsewhere, device, mountpoints: mountpoints_of(device)? })
||||||| base
        if let Some(owner) = owner.filter(|_| is_new) {
            chownat(&dir, "", Some(owner.uid), Some(owner.gid), AtFlags::EMPTY_PATH)?;
        }
        Ok(Workplace { dir, inherited })
=======
        if let Some(owner) = owner.filter(|_| is_new) {
            chownat(&dir, "", Some(owner.uid), Some(owner.gid), AtFlags::EMPTY_PATH)?;
        }
        if is_new {
            // It is claimed by its number, which the servers must know.
            request_syncfs(dir.as_fd())?;
        }
        Ok((dir, parent))
>>>>>>> shelf
    }
<<<<<<< main
}

fn mountpoints_of(device: DeviceNumber) -> io::Result<BTreeSet<PathBuf>> {
    Ok(MountTable::own()?.iter().filter(|it| it.device == device).map(|it| it.mountpoint.clone()).collect())
}

/// Whether anything is at or below `path` that is on no Deputy mount.
fn has_local_contents(path: &Path) -> io::Result<bool> {
    match MountEntry::of(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(false),
        Err(error) => Err(error),
        Ok(Some(mount)) if mount.is_deputy => Ok(false),
        Ok(_) if path.is_dir() => Ok(fs::read_dir(path)?.next().is_some()),
        Ok(_) => Ok(fs::metadata(path)?.len() > 0),
    }
}

/// Whatever root's umask, the job's user must be able to reach its directory.
fn letting_all_pass(make: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let mask = umask(Mode::empty());
    umask(mask - Mode::XGRP - Mode::XOTH);
    let made = make();
    umask(mask);
    made
||||||| base
=======

    /// Call once the mount with `device` covers the directory that was made.
    pub(super) fn enter(
        &self,
        covered: OwnedFd,
        device: DeviceNumber,
        inherited: Vec<OwnedFd>,
    ) -> Result<Workplace> {
        let devices = [device, DeviceNumber::of_file(covered.as_fd())?];
        Ok(Workplace { dir: enter(device, CWD, &self.dir)?, covered, devices, inherited })
    }
}

fn enter(device: DeviceNumber, start: BorrowedFd<'_>, path: &Path) -> Result<OwnedFd> {
    let dir = find(start, &path.join("."))?;
    ensure!(DeviceNumber::of_file(dir.as_fd())? == device, "it has left its mount meanwhile");
    Ok(dir)
>>>>>>> shelf
}

pub(super) struct Workplace {
    dir: OwnedFd,
<<<<<<< main
    elsewhere: Elsewhere,
    device: DeviceNumber,
    /// Where the job's mount was at its start.
    mountpoints: BTreeSet<PathBuf>,
||||||| base
    inherited: Vec<OwnedFd>,
=======
    /// The same directory, on the connection that serves all the rest.
    covered: OwnedFd,
    devices: [DeviceNumber; 2],
    inherited: Vec<OwnedFd>,
>>>>>>> shelf
}

impl Workplace {
    pub(super) fn dir(&self) -> BorrowedFd<'_> {
        self.dir.as_fd()
    }

    /// On the standard error. The verdict stands without it.
    pub(super) fn describe_losses(&self) {
        for dir in [&self.dir, &self.covered] {
            let _ = control::loss::describe(&path_of(dir.as_fd()), &mut io::stderr());
        }
    }

    /// Waits for as long as the servers are away.
    pub(super) fn save(&self) -> Result<()> {
        request_syncfs(self.dir.as_fd()).context("the job's work is not saved")?;
<<<<<<< main
        self.elsewhere.save()?;
        // To remove a directory is to unmount it in all other namespaces.
        ensure!(
            MountEntry::of(&path_of(self.dir()))?.is_some(),
            "the job's mount point has been removed, so its paths may have led elsewhere since"
        );
        for gone in self.mountpoints.difference(&mountpoints_of(self.device)?) {
            let reason = || {
                format!(
                    "{} is no longer on the job's mount, and the job may have written there",
                    gone.display()
                )
            };
            ensure!(!has_local_contents(gone).with_context(reason)?, reason());
||||||| base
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
=======
        // A directory leads to everything else on its mount.
        let save = |file: &OwnedFd| match kind_of(file.as_fd())? {
            FileType::Directory => request_syncfs(file.as_fd()),
            _ => fsync(file),
        };
        let inherited = self.inherited.iter().try_for_each(save);
        inherited.context("what the job wrote through a descriptor that it inherited is not saved")?;
        self.save_later_mounts()
    }

    /// Those that the machine has made since the job began are not read-only.
    fn save_later_mounts(&self) -> Result<()> {
        let is_later = |it: &&MountEntry| {
            it.is_deputy && !self.devices.contains(&it.device) && !it.flags.contains(MountFlags::RDONLY)
        };
        MountTable::own()?.visible().filter(is_later).try_for_each(|mount| {
            let saved = open_top(mount).map_or(Ok(()), |top| request_syncfs(top.as_fd()));
            saved.with_context(|| {
                format!("what the job may have written to {} is not saved", mount.mountpoint.display())
            })
        })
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
>>>>>>> shelf
        }
        Ok(())
    }
}

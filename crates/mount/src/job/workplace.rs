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
use rustix::process::umask;

use super::elsewhere::Elsewhere;
use super::graft::{find, inode, path_of};
use super::user::User;
use crate::control;
use crate::kernel::{DeviceNumber, MountEntry, MountNamespace, MountTable, request_syncfs};

/// As in the kernel.
const MAX_LINKS: u32 = 40;

/// Where a job is to run. Both paths are resolved.
pub(super) struct Destination {
    pub(super) dir: PathBuf,
    /// `dir`, or its nearest ancestor that exists and is in no other job's public mount.
    pub(super) existing: PathBuf,
}

impl Destination {
    /// A user could otherwise have root make or enter any directory for them, so `is_for_user` heeds only root's symbolic links.
    pub(super) fn find(dir: &Path, is_for_user: bool) -> Result<Destination> {
        let (mut existing, mut rest, mut links) = (PathBuf::new(), std::path::absolute(dir)?, 0);
        let table = MountTable::own()?;
        let public_at = |path: &Path| table.walk(path).filter(|it| table.is_public(it));
        loop {
            let mut components = rest.components();
            let Some(component) = components.next() else { break };
            let (next, after) = (existing.join(component), components.as_path());
            // The daemon of the job that has it may be paused, and a look would wait for that.
            if after.components().next().is_none() && public_at(&next).is_some_and(|it| it.mountpoint == next)
            {
                break;
            }
            rest = match fs::symlink_metadata(&next) {
                Err(error) if error.kind() == ErrorKind::NotFound => break,
                // Its job has ended.
                Err(_) if public_at(&next).is_some() => break,
                Err(error) => return Err(error.into()),
                Ok(link) if link.is_symlink() => {
                    ensure!(
                        !is_for_user || link.uid() == 0,
                        "{} is a user's symbolic link, and here only root's are followed",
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
        let dir = existing.components().chain(rest.components()).collect();
        if let Some(parent) = public_at(&existing).and_then(|it| it.mountpoint.parent()) {
            existing = parent.to_owned();
        }
        ensure!(MountEntry::of(&existing)?.is_some_and(|it| it.is_deputy), "it is not on a Deputy mount");
        ensure!(rest.components().all(|it| it != Component::ParentDir), "`..` follows a missing directory");
        Ok(Destination { dir, existing })
    }

    /// Call once the job's mount, which has `device`, is in place.
    pub(super) fn make(&self, device: DeviceNumber, owner: Option<&User>) -> Result<OwnedFd> {
        let mut dir = enter(device, CWD, &self.existing)?;
        let mut names = self.dir.strip_prefix(&self.existing)?.iter().peekable();
        while let Some(name) = names.next() {
            let make = || match mkdirat(&dir, name, Mode::from_raw_mode(0o777)) {
                Err(Errno::EXIST) => Ok(()),
                Err(Errno::BUSY) => {
                    Err(io::Error::other("it is in a directory that another job has claimed"))
                }
                made => Ok(made?),
            };
            match owner {
                None => make(),
                Some(_) if names.peek().is_some() => letting_all_pass(make),
                // A `chown` could find another directory in its place.
                Some(owner) => owner.owning_new_files(make),
            }?;
            dir = enter(device, dir.as_fd(), name.as_ref())?;
        }
        if self.dir != self.existing {
            // It is claimed by its number, which the servers must know.
            request_syncfs(dir.as_fd())?;
        }
        Ok(dir)
    }

    /// Call once the mount with `device` covers the directory that was made.
    pub(super) fn enter(
        &self,
        covered: OwnedFd,
        device: DeviceNumber,
        elsewhere: Elsewhere,
    ) -> Result<Workplace> {
        let devices = [DeviceNumber::of_file(covered.as_fd())?, device];
        let mountpoints = mountpoints_of(devices)?;
        Ok(Workplace { dir: enter(device, CWD, &self.dir)?, covered, elsewhere, devices, mountpoints })
    }
}

pub(super) fn enter(device: DeviceNumber, start: BorrowedFd<'_>, path: &Path) -> Result<OwnedFd> {
    let dir = find(start, &path.join("."))?;
    ensure!(DeviceNumber::of_file(dir.as_fd())? == device, "it has left its mount meanwhile");
    Ok(dir)
}

/// The number of the directory that has `dir`, unless that has entries, or is the top of a mount.
pub(super) fn parent_if_empty(dir: BorrowedFd<'_>) -> Result<Option<u64>> {
    let parent = find(dir, "..".as_ref())?;
    let mount_of = |it| MountEntry::of(&path_of(it)).map(|mount| mount.map(|it| it.id));
    let is_fit = mount_of(dir)? == mount_of(parent.as_fd())? && fs::read_dir(path_of(dir))?.next().is_none();
    Ok(is_fit.then_some(inode(parent.as_fd())?))
}

fn mountpoints_of(devices: [DeviceNumber; 2]) -> io::Result<BTreeSet<PathBuf>> {
    Ok(MountTable::own()?
        .iter()
        .filter(|it| devices.contains(&it.device))
        .map(|it| it.mountpoint.clone())
        .collect())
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
}

pub(super) struct Workplace {
    dir: OwnedFd,
    /// The same directory, on the connection that serves all the rest.
    covered: OwnedFd,
    elsewhere: Elsewhere,
    devices: [DeviceNumber; 2],
    /// Where the job's mounts were at its start.
    mountpoints: BTreeSet<PathBuf>,
}

impl Workplace {
    pub(super) fn dir(&self) -> BorrowedFd<'_> {
        self.dir.as_fd()
    }

    /// Those of the job's two mounts: for all but its directory, and for that.
    pub(super) fn devices(&self) -> [DeviceNumber; 2] {
        self.devices
    }

    /// The verdict stands without it.
    pub(super) fn describe_losses(&self, report: &mut Vec<u8>) {
        for dir in [&self.dir, &self.covered] {
            let _ = control::loss::describe(&path_of(dir.as_fd()), report);
        }
    }

    /// Waits for as long as the servers are away.
    pub(super) fn save(&self, namespaces: &[&MountNamespace]) -> Result<()> {
        request_syncfs(self.dir.as_fd()).context("the job's work is not saved")?;
        self.elsewhere.save(namespaces)?;
        // To remove a directory is to unmount it in all other namespaces.
        ensure!(
            MountEntry::of(&path_of(self.dir()))?.is_some(),
            "the job's mount point has been removed, so its paths may have led elsewhere since"
        );
        for gone in self.mountpoints.difference(&mountpoints_of(self.devices)?) {
            let reason = || {
                format!(
                    "{} is no longer on the job's mount, and the job may have written there",
                    gone.display()
                )
            };
            ensure!(!has_local_contents(gone).with_context(reason)?, reason());
        }
        Ok(())
    }
}

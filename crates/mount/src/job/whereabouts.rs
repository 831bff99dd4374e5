//! Finding the job in a directory, even if that job's mount is dead.

use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, open, statx};

use super::graft::path_of;
use super::user::is_privileged;
use super::workplace::Destination;
use crate::control::{self, Request};
use crate::kernel::{DeviceNumber, MountEntry, MountTable, Purpose};
use crate::workspaces::{Record, Start, Worker};

pub(super) struct Whereabouts {
    pub(super) dir: OwnedFd,
    pub(super) ino: u64,
    /// That of the mount beneath the job's.
    pub(super) device: DeviceNumber,
    pub(super) record: Record,
}

/// For a job whose directory has been removed: the device of the mount beneath it, and its record.
pub(super) fn of_removed(path: &Path) -> Option<(DeviceNumber, Record)> {
    let Destination { dir, existing } = Destination::find(path, true).ok()?;
    let home = MountEntry::of(&existing).ok()??;
    let path = home.root.join(dir.strip_prefix(&home.mountpoint).ok()?).into();
    let dir: Option<u64> = control::ask_device(home.device, &Request::FindJob { path }).ok()?;
    let worker: Worker = control::ask_device(home.device, &Request::ShowWorker).ok()?;
    Some((home.device, Record::of(worker.key, dir?)))
}

/// The device of the mount that a directory would be on, if it is missing.
pub(super) fn mount_of_missing(path: &Path) -> Option<DeviceNumber> {
    let Destination { dir, existing } = Destination::find(path, true).ok()?;
    Some(MountEntry::of(&existing).ok()?.filter(|_| dir != existing)?.device)
}

impl Whereabouts {
    pub(super) fn of(path: &Path) -> Result<Whereabouts> {
        let dir = open(path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let (stat, table) = (statx(&dir, "", how, StatxFlags::INO | StatxFlags::MNT_ID)?, MountTable::own()?);
        let mount =
            table.get(stat.stx_mnt_id).filter(|it| it.is_deputy).context("it is not on a Deputy mount")?;
        let beneath =
            table.lineage(mount).take_while(|it| it.is_deputy).find(|it| !it.is_for(Purpose::Claim));
        let (beneath, ino) = (beneath.unwrap_or(mount), stat.stx_ino);
        let worker: Worker = control::ask_device(beneath.device, &Request::ShowWorker)?;
        let record = Record::of(worker.key, ino);
        // A user could otherwise lead root from a job that has ended to any other, by a symbolic link or a rename.
        let start = record.start().or_else(|error| if is_privileged() { Err(error) } else { Ok(None) })?;
        if let Some(Start { path: first, spelling, .. }) = start
            && spelling.is_none_or(|it| std::path::absolute(path).ok() != Some(it.into()))
        {
            let resolved = Destination::find(path, true)?.dir;
            let is_there = resolved
                .strip_prefix(&beneath.mountpoint)
                .is_ok_and(|it| beneath.root.join(it) == Path::new(&first));
            ensure!(is_there, "the job there was started in {}, which has been moved since", first.display());
        }
        Ok(Whereabouts { dir, ino, device: beneath.device, record })
    }

    /// Without symbolic links.
    pub(super) fn path(&self) -> Result<PathBuf> {
        Ok(path_of(self.dir.as_fd()).read_link()?)
    }
}

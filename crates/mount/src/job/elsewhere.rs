//! A job's work on Deputy mounts other than its own: by path, or through a descriptor that it has inherited.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use anyhow::{Context, Result, anyhow, bail};
use rustix::fs::{FileType, OFlags, fcntl_getfl, fsync};
use rustix::io::Errno;

use super::graft::open_top;
use super::inherited::kind;
use crate::kernel::{DeviceNumber, MountTable, Tag, request_syncfs};
use crate::visits::JobName;
use crate::visits::notes::{Fate, Note};

pub(super) struct Elsewhere {
    job: JobName,
    /// Copies of the descriptors that are on Deputy mounts, with the tags of those.
    inherited: Vec<(OwnedFd, Tag)>,
}

impl Elsewhere {
    /// Call before the machine's mount is replaced.
    pub(super) fn begin(job: JobName, descriptors: &[BorrowedFd<'_>]) -> Result<Elsewhere> {
        let (table, mut inherited) = (MountTable::own()?, Vec::new());
        for &file in descriptors {
            let device = DeviceNumber::of_file(file)?;
            if let Some(tag) = table.iter().find(|it| it.is_deputy && it.device == device).and_then(Tag::of) {
                inherited.push((file.try_clone_to_owned()?, tag));
            }
        }
        Ok(Elsewhere { job, inherited })
    }

    /// Waits for as long as those mounts, or their servers, are away.
    pub(super) fn save(&self) -> Result<()> {
        let notes = Note::all_for(self.job).context("cannot tell which other mounts the job has changed")?;
        let inherited = self.inherited.iter().try_for_each(|(file, _)| save_inherited(file.as_fd()));
        inherited.context("what the job wrote through a descriptor that it inherited is not saved")?;
        let visited = notes.iter().try_for_each(|note| self.save_visited(note));
        visited.context("what the job wrote to another Deputy mount is not known to be saved")
    }

    fn save_visited(&self, note: &Note) -> Result<()> {
        let synced = self.reach(note.mount).and_then(|mount| Ok(request_syncfs(mount.as_fd())?));
        match note.fate()? {
            Fate::Open => synced,
            Fate::Saved => Ok(()),
            Fate::Lost => bail!("that mount has lost work since"),
        }
    }

    fn reach(&self, tag: Tag) -> Result<OwnedFd> {
        if let Some((file, _)) = self.inherited.iter().find(|(_, it)| *it == tag) {
            return Ok(file.try_clone()?);
        }
        let table = MountTable::own()?;
        let mut mounts = table.iter().filter(|mount| mount.is_deputy && Tag::of(mount) == Some(tag));
        let top = mounts.find_map(|mount| open_top(mount).transpose());
        top.unwrap_or_else(|| Err(anyhow!("that mount has died, or is out of reach")))
    }
}

/// A directory leads to everything else on its mount.
fn save_inherited(file: BorrowedFd<'_>) -> Result<(), Errno> {
    match kind(file)? {
        FileType::Directory => request_syncfs(file),
        FileType::RegularFile if fcntl_getfl(file)?.intersects(OFlags::WRONLY | OFlags::RDWR) => fsync(file),
        _ => Ok(()),
    }
}

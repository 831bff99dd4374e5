//! A job's work on Deputy mounts other than its own: by path, or through a descriptor that it has inherited.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use anyhow::{Context, Result, anyhow, bail};
use rustix::fs::{FileType, OFlags, fcntl_getfl, fsync};
use rustix::io::Errno;

use super::graft::open_top;
use super::inherited::kind;
use crate::kernel::{DeviceNumber, MountTable, Tag, confirm_locks, request_syncfs};
use crate::visits::JobName;
use crate::visits::notes::{Fate, Note, Stake};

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
        let inherited = self.inherited.iter().try_for_each(|(file, _)| save_inherited(file.as_fd()));
        inherited.context("what the job wrote through a descriptor that it inherited is not saved")?;
        self.settle(Stake::Changes, request_syncfs)
            .context("what the job wrote to another Deputy mount is not known to be saved")?;
        self.settle(Stake::Locks, confirm_locks)
            .context("the job's locks on another Deputy mount are not known to have held")
    }

    fn settle(&self, stake: Stake, ask: fn(BorrowedFd<'_>) -> Result<(), Errno>) -> Result<()> {
        for note in Note::all_for(self.job, stake).context("cannot tell which mounts the job has used")? {
            let answer = self.reach(note.mount).and_then(|mount| Ok(ask(mount.as_fd())?));
            match note.fate()? {
                Fate::Open => answer?,
                Fate::Saved => {}
                Fate::Lost => bail!("that mount has had a loss since"),
            }
        }
        Ok(())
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

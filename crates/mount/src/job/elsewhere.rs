//! A job's work on Deputy mounts other than its own: by path, or through a descriptor that it has inherited.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use anyhow::{Context, Result, bail};
use rustix::fs::{FileType, OFlags, fcntl_getfl, fsync};
use rustix::io::Errno;

use super::graft::open_top;
use super::inherited::kind;
use crate::kernel::{DeviceNumber, MountNamespace, MountTable, Tag, confirm_locks, request_syncfs};
use crate::visits::JobName;
use crate::visits::notes::{Fate, Note, Stake};

/// Copies of the inherited descriptors that are on Deputy mounts, with the tags of those.
#[derive(Default)]
pub(super) struct Inherited(Vec<(OwnedFd, Tag)>);

impl Inherited {
    /// Call before the machine's mount is replaced.
    pub(super) fn find(descriptors: &[BorrowedFd<'_>]) -> Result<Inherited> {
        let (table, mut inherited) = (MountTable::own()?, Vec::new());
        for &file in descriptors {
            let device = DeviceNumber::of_file(file)?;
            if let Some(tag) = table.iter().find(|it| it.is_deputy && it.device == device).and_then(Tag::of) {
                inherited.push((file.try_clone_to_owned()?, tag));
            }
        }
        Ok(Inherited(inherited))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn save(&self) -> Result<()> {
        let saved = self.0.iter().try_for_each(|(file, _)| save_inherited(file.as_fd()));
        saved.context("what the job wrote through a descriptor that it inherited is not saved")
    }
}

pub(super) struct Elsewhere {
    pub(super) job: JobName,
    pub(super) inherited: Inherited,
}

impl Elsewhere {
    /// Waits for as long as those mounts, or their servers, are away. A step may have reached them in one of the `namespaces`.
    pub(super) fn save(&self, namespaces: &[&MountNamespace]) -> Result<()> {
        self.inherited.save()?;
        self.settle(Stake::Changes, request_syncfs, namespaces)
            .context("what the job wrote to another Deputy mount is not known to be saved")?;
        self.settle(Stake::Locks, confirm_locks, namespaces)
            .context("the job's locks on another Deputy mount are not known to have held")
    }

    fn settle(
        &self,
        stake: Stake,
        ask: fn(BorrowedFd<'_>) -> Result<(), Errno>,
        namespaces: &[&MountNamespace],
    ) -> Result<()> {
        for note in Note::all_for(self.job, stake).context("cannot tell which mounts the job has used")? {
            let answer = self.reach(note.mount, namespaces).and_then(|mount| Ok(ask(mount.as_fd())?));
            match note.fate()? {
                Fate::Open => answer?,
                Fate::Saved => {}
                Fate::Lost => bail!("that mount has had a loss since"),
            }
        }
        Ok(())
    }

    fn reach(&self, tag: Tag, namespaces: &[&MountNamespace]) -> Result<OwnedFd> {
        if let Some((file, _)) = self.inherited.0.iter().find(|(_, it)| *it == tag) {
            return Ok(file.try_clone()?);
        }
        let search = |table: MountTable| {
            let mut mounts = table.visible().filter(|mount| mount.is_deputy && Tag::of(mount) == Some(tag));
            mounts.find_map(|mount| open_top(mount).ok()?).context("that mount has died, or is out of reach")
        };
        let visit = |found: Result<OwnedFd>, it: &&MountNamespace| {
            found.or_else(|_| it.visit(|it| search(it.table()?)))
        };
        namespaces.iter().fold(search(MountTable::own()?), visit)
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

//! A job's work on Deputy mounts other than its own: by path, or through a descriptor that it has inherited.

use std::fs;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};

use anyhow::{Context, Result, anyhow, bail};
use rustix::fs::{AtFlags, FileType, OFlags, StatxFlags, fcntl_getfl, fsync, statx};
use rustix::io::Errno;

use super::graft::open_top;
use crate::kernel::{DeviceNumber, MountTable, Tag, request_syncfs};
use crate::visits::JobName;
use crate::visits::notes::{Fate, Note};

pub(super) struct Elsewhere {
    job: JobName,
    /// Copies of the descriptors that are on Deputy mounts, with the tags of those.
    inherited: Vec<(OwnedFd, Tag)>,
}

impl Elsewhere {
    /// Call on the main thread, before any other is started, and before the machine's mount is replaced.
    #[allow(unsafe_code)]
    pub(super) fn begin() -> Result<Elsewhere> {
        let (table, mut inherited) = (MountTable::own()?, Vec::new());
        let names = fs::read_dir("/proc/self/fd")?.flatten().map(|entry| entry.file_name());
        let mut numbers = Vec::<RawFd>::from_iter(names.filter_map(|name| name.to_str()?.parse().ok()));
        // One was the listing's own.
        numbers.retain(|number| fs::symlink_metadata(format!("/proc/self/fd/{number}")).is_ok());
        for number in numbers {
            // SAFETY: it is open, and there is no other thread to close it.
            let file = unsafe { BorrowedFd::borrow_raw(number) };
            let device = DeviceNumber::of_file(file)?;
            if let Some(tag) = table.iter().find(|it| it.is_deputy && it.device == device).and_then(Tag::of) {
                inherited.push((file.try_clone_to_owned()?, tag));
            }
        }
        Ok(Elsewhere { job: JobName::assume()?, inherited })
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
    let stat = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)?;
    match FileType::from_raw_mode(stat.stx_mode.into()) {
        FileType::Directory => request_syncfs(file),
        FileType::RegularFile if fcntl_getfl(file)?.intersects(OFlags::WRONLY | OFlags::RDWR) => fsync(file),
        _ => Ok(()),
    }
}

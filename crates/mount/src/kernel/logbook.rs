//! What a keeper knows, in memory that it shares with the daemon and with any keeper that follows it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap};

/// A page, and the file system's block, so that dirtying one never has to read it.
pub(super) const SECTOR_BYTES: usize = 4096;
/// The sectors take turns, so that the keeper never touches one that is being written. Whoever has locked that one's page,
/// such as the kernel's compaction of memory, may be waiting for the keeper's answer.
const SECTORS: u64 = 64;
/// No two share a folio.
const SECTOR_SPACING: u64 = 4 << 20;
/// They keep away from both ends of the disk, where `blkid` reads. A reader would hold a page's lock too.
const MARGIN: u64 = 256 << 20;
pub(super) const DISK_BYTES: u64 = MARGIN + SECTORS * SECTOR_SPACING + MARGIN;

/// The kernel's latest request. It is read straight into here, so no keeper can take one to its grave.
pub(super) type Inbox = [u8; 8192];

#[repr(C)]
pub(super) struct Logbook {
    turns: AtomicU64,
    has_farewell: AtomicBool,
}

impl Logbook {
    pub(super) fn new_file() -> io::Result<File> {
        let file = File::from(memfd_create("logbook", MemfdFlags::CLOEXEC)?);
        file.set_len(size_of::<(Logbook, Inbox)>() as u64)?;
        Ok(file)
    }

    /// The inbox is for keepers alone.
    #[allow(unsafe_code)]
    pub(super) fn map(file: &File) -> io::Result<(&'static Logbook, &'static mut Inbox)> {
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::POPULATE);
        // SAFETY: the mapping is aligned and never removed, and zeros are valid for both. The logbook is all atomics,
        // and only one keeper runs at a time.
        let (logbook, inbox) = unsafe {
            let start = mmap(std::ptr::null_mut(), size_of::<(Logbook, Inbox)>(), access, flags, file, 0)?;
            (&*start.cast::<Logbook>(), &mut *start.cast::<Logbook>().add(1).cast::<Inbox>())
        };
        Ok((logbook, inbox))
    }

    pub(super) fn dirty_next_sector(&self, disk: &File) -> io::Result<()> {
        disk.write_all_at(&[0; SECTOR_BYTES], sector(self.turns.fetch_add(1, SeqCst) + 1))
    }

    pub(super) fn is_latest_sector(&self, offset: u64) -> bool {
        offset == sector(self.turns.load(SeqCst))
    }

    /// Everything is saved, and nothing can change any more.
    pub(super) fn bid_farewell(&self) {
        self.has_farewell.store(true, SeqCst);
    }

    pub(super) fn has_farewell(&self) -> bool {
        self.has_farewell.load(SeqCst)
    }
}

fn sector(turn: u64) -> u64 {
    MARGIN + turn % SECTORS * SECTOR_SPACING
}

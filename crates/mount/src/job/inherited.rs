//! The descriptors that `deputy run` was started with.

use std::os::fd::{BorrowedFd, RawFd};
use std::{fs, io};

use rustix::fs::{AtFlags, FileType, StatxFlags, statx};
use rustix::io::Errno;

/// Call before this process opens anything, or starts a thread.
#[allow(unsafe_code)]
pub(super) fn descriptors() -> io::Result<Vec<BorrowedFd<'static>>> {
    let names = fs::read_dir("/proc/self/fd")?.flatten().map(|entry| entry.file_name());
    let mut numbers = Vec::<RawFd>::from_iter(names.filter_map(|name| name.to_str()?.parse().ok()));
    // One was the listing's own.
    numbers.retain(|number| fs::symlink_metadata(format!("/proc/self/fd/{number}")).is_ok());
    // SAFETY: it is open, and has no owner that would close it.
    Ok(numbers.into_iter().map(|number| unsafe { BorrowedFd::borrow_raw(number) }).collect())
}

/// Sends no request to a mount.
pub(super) fn kind(file: BorrowedFd<'_>) -> Result<FileType, Errno> {
    let stat = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)?;
    Ok(FileType::from_raw_mode(stat.stx_mode.into()))
}

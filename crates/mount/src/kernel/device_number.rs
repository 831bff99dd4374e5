//! The number by which the kernel knows a file system.

use std::fmt;
use std::os::fd::BorrowedFd;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

/// In the kernel's own encoding, by which it also names connections.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeviceNumber(pub(crate) u32);

impl fmt::Display for DeviceNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.0 >> 20, self.0 & 0xf_ffff)
    }
}

impl DeviceNumber {
    pub(crate) fn new(major: u32, minor: u32) -> DeviceNumber {
        DeviceNumber(major << 20 | minor)
    }

    pub(crate) fn at(path: &Path) -> Result<DeviceNumber, Errno> {
        DeviceNumber::of(CWD, path)
    }

    pub(crate) fn of_file(file: BorrowedFd<'_>) -> Result<DeviceNumber, Errno> {
        DeviceNumber::of(file, Path::new(""))
    }

    /// Asks no daemon.
    fn of(dir: BorrowedFd<'_>, path: &Path) -> Result<DeviceNumber, Errno> {
        let stat = statx(dir, path, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
        Ok(DeviceNumber::new(stat.stx_dev_major, stat.stx_dev_minor))
    }
}

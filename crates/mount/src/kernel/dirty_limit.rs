//! How many of a mount's pages may have stores that are not written back. Beyond that, the kernel has a program that stores wait.

use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::{fs, io, thread};

use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::device_number::DeviceNumber;

/// The limit as a share of the machine's. The kernel keeps only that.
const SHARE: &str = "max_ratio_fine";

/// The earlier one is back when this is dropped.
pub(crate) struct DirtyLimit {
    settings: PathBuf,
    earlier_share: Vec<u8>,
    _sysfs: OwnedFd,
}

impl DirtyLimit {
    /// It raises none that is lower already.
    pub(crate) fn set(mount: DeviceNumber, pages: usize) -> io::Result<DirtyLimit> {
        let sysfs = thread::Builder::new().spawn(private_sysfs)?.join().expect("it does not panic")?;
        let all = PathBuf::from(format!("/proc/self/fd/{}/class/bdi", sysfs.as_raw_fd()));
        let places = ["-fuseblk", ""].map(|kind| all.join(format!("{mount}{kind}")));
        let settings =
            places.into_iter().find(|it| it.try_exists().unwrap_or(false)).ok_or(io::ErrorKind::NotFound)?;
        let (earlier_share, in_bytes) = (fs::read(settings.join(SHARE))?, settings.join("max_bytes"));
        let earlier: usize = fs::read_to_string(&in_bytes)?.trim().parse().map_err(io::Error::other)?;
        fs::write(in_bytes, earlier.min(pages * rustix::param::page_size()).to_string())?;
        Ok(DirtyLimit { settings, earlier_share, _sysfs: sysfs })
    }
}

/// A container's `/sys` is often read-only, and so is any other of its network namespace. So this takes a thread that ends after it.
#[allow(unsafe_code)]
fn private_sysfs() -> io::Result<OwnedFd> {
    // SAFETY: descriptors stay shared. If this is refused, the one of the old namespace may still be writable.
    let _ = unsafe { unshare_unsafe(UnshareFlags::NEWNET) };
    let context = fsopen("sysfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    Ok(fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}

impl Drop for DirtyLimit {
    fn drop(&mut self) {
        if let Err(error) = fs::write(self.settings.join(SHARE), &self.earlier_share) {
            tracing::warn!(%error, "cannot lift the limit on dirty pages; stores through mappings stay slow");
        }
    }
}

//! A block device with nothing on it, for a `fuseblk` mount to stand on.
//!
//! It has no file in any directory and clears itself when its last user goes, so no way of dying
//! leaves it behind.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use anyhow::{Context, Result, bail};
use linux_raw_sys::loop_device::{LO_FLAGS_AUTOCLEAR, LOOP_CONFIGURE, LOOP_CTL_GET_FREE, loop_config};
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};

const CONTROL: &str = "/dev/loop-control";
const BYTES: u64 = 1 << 20;
/// Mounts that start together are offered the same device, and all but one must ask again.
const ATTEMPTS: u32 = 1000;

pub(super) struct LoopDevice {
    pub(super) path: String,
    _file: File,
}

impl LoopDevice {
    /// Whether this process can open a free one.
    #[allow(unsafe_code)]
    pub(super) fn is_on_offer() -> bool {
        // SAFETY: this request takes no argument.
        let ask = |control: File| unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE as _) };
        open(CONTROL).map(ask).is_ok_and(|number| open(&format!("/dev/loop{number}")).is_ok())
    }

    #[allow(unsafe_code)]
    pub(super) fn new() -> Result<LoopDevice> {
        let backing = memfd_create("deputy", MemfdFlags::CLOEXEC)?;
        ftruncate(&backing, BYTES)?;
        let control = open(CONTROL)?;
        // SAFETY: the structure is all integers.
        let mut config: loop_config = unsafe { std::mem::zeroed() };
        config.fd = backing.as_raw_fd().cast_unsigned();
        config.info.lo_flags = LO_FLAGS_AUTOCLEAR as u32;

        for _ in 0..ATTEMPTS {
            // SAFETY: this request takes no argument.
            let number = unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE as _) };
            if number < 0 {
                return Err(io::Error::last_os_error()).context(CONTROL);
            }
            let path = format!("/dev/loop{number}");
            let device = match open(&path) {
                Ok(device) => device,
                // Another took it meanwhile, and is giving it back.
                Err(error) if error.downcast_ref().and_then(io::Error::raw_os_error) == Some(libc::ENXIO) => {
                    continue;
                }
                Err(error) => return Err(error),
            };
            // SAFETY: this request reads one `loop_config`.
            if unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE as _, &raw const config) } == 0 {
                return Ok(LoopDevice { path, _file: device });
            }
            let error = io::Error::last_os_error();
            if error.kind() != io::ErrorKind::ResourceBusy {
                return Err(error).context(path);
            }
        }
        bail!("every loop device that {CONTROL} offered was taken")
    }
}

fn open(path: &str) -> Result<File> {
    File::options().read(true).write(true).open(path).with_context(|| format!("cannot open {path}"))
}

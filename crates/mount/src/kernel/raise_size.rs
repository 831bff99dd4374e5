//! Raising the size that the kernel has for a file, whatever else is going on with it.
//!
//! `FUSE_NOTIFY_STORE` extends the file to the end of the bytes that it brings, and only then copies them into the page
//! cache. It must bring at least one. But we may not have the file's last byte, and it could overwrite a newer one. So the
//! byte is given at an address that can't be read: the size is raised, and the copy fails with `EFAULT`.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::ptr;

use deputy_kernel_cache::NodeId;

use super::Device;

const NOTIFY_STORE: u32 = 4;
/// `fuse_out_header` and `fuse_notify_store_out`.
const HEADER_BYTES: u32 = 16 + 24;

impl Device {
    /// Waits if the file's last page is locked.
    #[allow(unsafe_code)]
    pub(crate) fn raise_size(&self, node: NodeId, size: u64) -> io::Result<()> {
        let Some(offset) = size.checked_sub(1) else { return Ok(()) };
        let (unique, bytes, padding) = (0u64, 1u32, 0u32);
        let mut header = [
            &(HEADER_BYTES + bytes).to_ne_bytes()[..],
            &NOTIFY_STORE.to_ne_bytes(),
            &unique.to_ne_bytes(),
            &node.0.to_ne_bytes(),
            &offset.to_ne_bytes(),
            &bytes.to_ne_bytes(),
            &padding.to_ne_bytes(),
        ]
        .concat();
        let parts = [
            libc::iovec { iov_base: header.as_mut_ptr().cast(), iov_len: header.len() },
            libc::iovec { iov_base: ptr::null_mut(), iov_len: bytes as usize },
        ];
        // SAFETY: the kernel only reads the parts, and checks each address as it does.
        let result = unsafe { libc::writev(self.as_fd().as_raw_fd(), parts.as_ptr(), parts.len() as i32) };
        match io::Error::last_os_error() {
            error if result < 0 && error.raw_os_error() != Some(libc::EFAULT) => Err(error),
            _ => Ok(()),
        }
    }
}

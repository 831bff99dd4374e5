//! Mappings that give an error where a program would get `SIGBUS`: the kernel does the copying, to or from a file in memory.

use std::fs::File;
use std::mem::MaybeUninit;
use std::os::fd::AsFd;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{Errno, Result, pread, pwrite};
use rustix::mm::{self, MapFlags, MsyncFlags, ProtFlags};

/// A shared one, of the start of a file.
pub(super) struct Mapping {
    start: *mut u8,
    len: usize,
    scratch: File,
}

#[expect(unsafe_code, reason = "a mapping that others change has no safe form")]
impl Mapping {
    pub(super) fn new(file: impl AsFd, len: usize, access: ProtFlags) -> Result<Mapping> {
        let scratch = memfd_create("scratch", MemfdFlags::CLOEXEC)?.into();
        // SAFETY: the kernel chooses the address.
        let start = unsafe { mm::mmap(std::ptr::null_mut(), len, access, MapFlags::SHARED, file, 0) }?;
        Ok(Mapping { start: start.cast(), len, scratch })
    }

    /// `None` if a page is refused, or the file has been cut.
    pub(super) fn load(&self) -> Option<Vec<u8>> {
        // SAFETY: exactly the mapping, which only the kernel reads.
        let mapped = unsafe { std::slice::from_raw_parts(self.start, self.len) };
        let mut bytes = vec![0; self.len];
        (pwrite(&self.scratch, mapped, 0) == Ok(self.len)
            && pread(&self.scratch, &mut bytes, 0) == Ok(self.len))
        .then_some(bytes)
    }

    /// At the start, and syncs. A page that is refused gives `EIO`.
    pub(super) fn store(&mut self, bytes: &[u8]) -> Result<()> {
        pwrite(&self.scratch, bytes, 0)?;
        // SAFETY: within the mapping, which only the kernel writes.
        let mapped = unsafe {
            std::slice::from_raw_parts_mut(self.start.cast::<MaybeUninit<u8>>(), self.len.min(bytes.len()))
        };
        if !pread(&self.scratch, mapped, 0).is_ok_and(|(stored, _)| stored.len() == bytes.len()) {
            return Err(Errno::IO);
        }
        // SAFETY: exactly the mapping.
        unsafe { mm::msync(self.start.cast(), self.len, MsyncFlags::SYNC) }
    }
}

#[expect(unsafe_code, reason = "as above")]
impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: exactly the mapping, to which no reference is left.
        let _ = unsafe { mm::munmap(self.start.cast(), self.len) };
    }
}

//! A large shared library counts as a running program: its pages stay cached, and other mounts can't write it.
//!
//! Each `mmap` through any other descriptor has the kernel drop all of the file's pages, for every process that uses them.

use std::mem::offset_of;
use std::time::Duration;

use bytes::Buf;
use deputy_client::{Handle, Opened, op};
use deputy_proto::{Ino, OpenMode};
use libc::{Elf64_Ehdr, Elf64_Phdr};

use super::pieces::join;
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::Host;

/// To read a smaller one again costs little.
const LARGE_BYTES: u64 = 128 << 10;
/// The most that is read of the program headers, and of the dynamic section.
const TABLE_BYTES: u64 = 4096;
const ET_DYN: u8 = 3;
const DT_FLAGS_1: u64 = 0x6fff_fffb;
const DF_1_PIE: u64 = 0x0800_0000;
/// No `open` waits out an outage of the store.
const PATIENCE: Duration = Duration::from_millis(250);

/// The state of a descriptor whose `open` could not tell whether it is a library's.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Late {
    Undecided,
    /// This descriptor keeps writers out for it, and serves its reads.
    RunBy(Handle),
}

impl<H: Host> Filesystem<H> {
    /// Returns another descriptor in place of `opened`, if that is a large library's, and no other mount is writing it.
    pub(super) async fn reopen_if_library(&self, origin: Origin, opened: Opened) -> (Opened, Option<Late>) {
        if opened.mode != OpenMode::MAP_READ || opened.stat.attr.size < LARGE_BYTES {
            return (opened, None);
        }
        let is_library = self.with_patience(origin, PATIENCE, self.is_library(origin, opened.handle));
        let library = Box::pin(self.run_if(origin, opened.stat.ino, is_library)).await;
        match library {
            Ok(Some(library)) => {
                self.host.close(opened.handle);
                (library, None)
            }
            Ok(None) => (opened, None),
            Err(_) => (opened, Some(Late::Undecided)),
        }
    }

    /// The descriptor through which to serve a read of `handle`. A loader begins with the header, so that read settles any doubt first.
    pub(super) async fn reader_for(
        &self,
        origin: Origin,
        ino: Ino,
        handle: Handle,
        offset: u64,
    ) -> Result<Handle> {
        let late = || self.files.descriptor((ino, handle), |it| it.late).flatten();
        if offset == 0 && late() == Some(Late::Undecided) {
            let library = Box::pin(self.run_if(origin, ino, self.is_library(origin, handle)))
                .await?
                .map(|it| it.handle);
            let is_first = self.files.descriptor((ino, handle), |it| {
                let is_first = it.late == Some(Late::Undecided);
                if is_first {
                    it.late = library.map(Late::RunBy);
                }
                is_first
            });
            library.filter(|_| is_first != Some(true)).into_iter().for_each(|it| self.host.close(it));
        }
        Ok(if let Some(Late::RunBy(library)) = late() { library } else { handle })
    }

    async fn run_if(
        &self,
        origin: Origin,
        ino: Ino,
        is_library: impl Future<Output = Result<bool>>,
    ) -> Result<Option<Opened>> {
        if !is_library.await? {
            return Ok(None);
        }
        match self.call(Origin { is_exempt: true, ..origin }, op::Open { ino, mode: OpenMode::EXECUTE }).await
        {
            Err(Errno::TXTBSY) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// A position-independent program has the same type, and a flag in its dynamic section. That is sought only in 64-bit files.
    async fn is_library(&self, origin: Origin, handle: Handle) -> Result<bool> {
        let read = |offset, len: u64| {
            self.call(
                origin,
                op::Read { handle, offset, len: len.min(TABLE_BYTES) as u32, fills_pages: false },
            )
        };
        let head = join(read(0, size_of::<Elf64_Ehdr>() as u64).await?);
        let Some(&[0x7f, b'E', b'L', b'F', class, .., ET_DYN, 0]) = head.first_chunk::<18>() else {
            return Ok(false);
        };
        if class != libc::ELFCLASS64 || head.len() < size_of::<Elf64_Ehdr>() {
            return Ok(true);
        }
        let field = |bytes: &[u8], at: usize, len| (&bytes[at..]).get_uint_le(len);
        let len = field(&head, offset_of!(Elf64_Ehdr, e_phnum), 2) * size_of::<Elf64_Phdr>() as u64;
        let segments = join(read(field(&head, offset_of!(Elf64_Ehdr, e_phoff), 8), len).await?);
        let mut segments = segments.chunks_exact(size_of::<Elf64_Phdr>());
        let Some(dynamic) = segments.find(|it| it.starts_with(&libc::PT_DYNAMIC.to_le_bytes())) else {
            return Ok(true);
        };
        let [offset, len] = [offset_of!(Elf64_Phdr, p_offset), offset_of!(Elf64_Phdr, p_filesz)]
            .map(|at| field(dynamic, at, 8));
        let entries = join(read(offset, len).await?);
        Ok(!entries
            .chunks_exact(16)
            .any(|it| field(it, 0, 8) == DT_FLAGS_1 && field(it, 8, 8) & DF_1_PIE != 0))
    }
}

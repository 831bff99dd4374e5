//! Opening, reading and writing files.
//!
//! Every write reaches the core before it returns: the kernel's writeback cache would hide data from a
//! recall. Reads use the page cache, unless the descriptor must not be mapped.

use std::io::IoSlice;
use std::ops::Range;

use bytes::Bytes;
use deputy_client::{Allocation, Created, Handle, Opened, Piece, Position, Stat, op};
use deputy_kernel_cache::{Dentry, Entry, Reply};
use deputy_proto::{Ino, OpenMode};
use fuser::{
    Errno, FallocateFlags, FileHandle, FopenFlags, OpenAccMode, OpenFlags, ReplyCreate, ReplyData,
    ReplyEmpty, ReplyOpen, ReplyWrite, WriteFlags,
};

use super::names::GENERATION;
use super::{Mount, Origin};
use crate::kernel::file_attr;
use crate::task::Task;

/// The kernel's `__FMODE_EXEC`, which it leaves among the flags.
const FOR_EXEC: i32 = 0x20;

/// How a program asked for a file to be opened.
#[derive(Clone, Copy)]
pub(super) struct Opening {
    pub(super) flags: OpenFlags,
}

impl Opening {
    fn has(self, flag: i32) -> bool {
        self.flags.0 & flag != 0
    }

    fn mode(self) -> OpenMode {
        match self.flags.acc_mode() {
            OpenAccMode::O_RDONLY if self.has(FOR_EXEC) => OpenMode::EXECUTE,
            OpenAccMode::O_RDONLY => OpenMode::MAP_READ,
            // An append must come whole, and only the core knows where it lands.
            OpenAccMode::O_RDWR if !self.has(libc::O_APPEND) => OpenMode::MAP_WRITE,
            // Through the page cache, a write would be split at the first page that it only partly fills.
            _ => OpenMode::WRITE,
        }
    }

    /// Notes the new descriptor, which the core has opened in `mode`, and chooses how the kernel is to treat it.
    fn admit(self, cache: &mut Reply<'_>, stat: &Stat, handle: Handle, mode: OpenMode) -> FopenFlags {
        let mut flags = FopenFlags::empty();
        flags.set(FopenFlags::FOPEN_KEEP_CACHE, !can_read(self.flags) || cache.open_reader(stat, handle));
        // The kernel refuses shared mappings of a descriptor that bypasses its cache.
        flags.set(FopenFlags::FOPEN_DIRECT_IO, mode.maps.is_none() && !mode.executes);
        flags
    }
}

fn can_read(flags: OpenFlags) -> bool {
    flags.acc_mode() != OpenAccMode::O_WRONLY
}

impl Mount {
    pub(super) fn open(&'static self, origin: Origin, ino: Ino, opening: Opening, reply: ReplyOpen) {
        self.call(origin, op::Open { ino, mode: opening.mode() }, move |outcome| {
            let Opened { stat, handle, mode } = or_refuse!(outcome, reply);
            self.cache.reply(origin.request, |cache| {
                reply.opened(FileHandle(handle.0), opening.admit(cache, &stat, handle, mode));
            });
        });
    }

    /// If another mount has just made the name, `ESTALE` has the kernel look again and check permissions.
    pub(super) fn create(
        &'static self,
        origin: Origin,
        dentry: Dentry,
        perm: u16,
        opening: Opening,
        reply: ReplyCreate,
    ) {
        let (exclusive, truncate) = (opening.has(libc::O_EXCL), opening.has(libc::O_TRUNC));
        let call = op::Create { place: self.place(&dentry), perm, exclusive, truncate, mode: opening.mode() };
        self.call(origin.about(dentry.parent), call, move |outcome| {
            let Created { found, handle, mode } = or_refuse!(outcome, reply);
            self.cache.reply(origin.request, |cache| {
                let flags = opening.admit(cache, &found.stat, handle, mode);
                let Entry { attr_timeout, entry_timeout, .. } = cache.entry(dentry, &found);
                let (attr, handle) = (file_attr(&found.stat), FileHandle(handle.0));
                reply.created_with_ttls(&attr_timeout, &entry_timeout, &attr, GENERATION, handle, flags);
            });
        });
    }

    pub(super) fn close(&self, ino: Ino, handle: Handle, flags: OpenFlags) {
        if can_read(flags) {
            self.cache.with(|cache| cache.close_reader(ino, handle));
        }
        self.driver.close(handle);
    }

    pub(super) fn read(&'static self, origin: Origin, ino: Ino, call: op::Read, reply: ReplyData) {
        let op::Read { handle, offset, len, fills_pages } = call;
        self.cache.with(|cache| cache.handle_used(ino, handle));
        self.call(origin, call, move |outcome| {
            let pieces = or_refuse!(outcome, reply);
            let got: u64 = pieces.iter().map(length).sum();
            if fills_pages && got < len.into() {
                self.cache.with(|cache| cache.read_short(ino, offset + got));
            }
            send_pieces(&pieces, reply);
        });
    }

    pub(super) fn write(&'static self, origin: Origin, write: Write, reply: ReplyWrite) {
        let Write { ino, handle, offset, data, how, flags } = write;
        let len = data.len() as u32;
        let is_mapped_page = how.contains(WriteFlags::FUSE_WRITE_CACHE);
        let has = move |flag| flags.0 & flag != 0 && !is_mapped_page;
        let position = match is_mapped_page {
            true => Position::Mapped(offset),
            false if has(libc::O_APPEND) => Position::End,
            false => Position::At(offset),
        };
        let finish = move |outcome: Result<(), Errno>| match outcome {
            Ok(()) if is_mapped_page => reply.written(len),
            Ok(()) => self.pace_write(ino, move || {
                self.cache.with(|cache| cache.written(ino, offset + u64::from(len)));
                reply.written(len);
            }),
            Err(errno) => {
                if is_mapped_page {
                    // The program may never call msync.
                    tracing::error!(%ino, offset, len, ?errno, "stores through a mapping are lost");
                }
                self.cache.with(|cache| cache.write_failed(ino));
                reply.error(errno);
            }
        };
        self.drop_privileges(
            origin,
            ino,
            how.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID),
            move |dropped| {
                if dropped.is_err() {
                    return finish(dropped);
                }
                self.call(origin, op::Write { handle, position, data }, move |outcome| match outcome {
                    // The kernel sends no fsync after a write that bypasses its cache. O_SYNC includes this bit.
                    Ok(_) if has(libc::O_DSYNC) => {
                        self.call(origin, op::Fsync { handle }, |outcome| finish(outcome.map(drop)));
                    }
                    outcome => finish(outcome.map(drop)),
                });
            },
        );
    }

    pub(super) fn allocate(
        &'static self,
        origin: Origin,
        ino: Ino,
        handle: Handle,
        Range { start: offset, end }: Range<u64>,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if !FallocateFlags::all().contains(mode) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let how = Allocation {
            extend: !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE),
            zero: mode
                .intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE),
        };
        // Unlike a write, this request has no flag for it, and the kernel goes by the mode that it has cached.
        let is_unprivileged = !Task::from(origin.request.thread).may_keep_privileges(origin.uid);
        self.drop_privileges(origin, ino, is_unprivileged, move |dropped| {
            or_refuse!(dropped, reply);
            self.call(origin, op::Allocate { handle, offset, len: end - offset, how }, move |outcome| {
                or_refuse!(outcome, reply);
                if how.extend {
                    self.cache.with(|cache| cache.written(ino, end));
                }
                reply.ok();
            });
        });
    }
}

pub(super) struct Write {
    pub(super) ino: Ino,
    pub(super) handle: Handle,
    pub(super) offset: u64,
    pub(super) data: Bytes,
    pub(super) how: WriteFlags,
    pub(super) flags: OpenFlags,
}

fn length(piece: &Piece) -> u64 {
    match *piece {
        Piece::Bytes(ref bytes) => bytes.len() as u64,
        Piece::Zeros(len) | Piece::Packed { len, .. } => len.into(),
    }
}

fn send_pieces(pieces: &[Piece], reply: ReplyData) {
    static ZEROS: [u8; 64 << 10] = [0; _];
    let mut slices = Vec::with_capacity(pieces.len());
    for piece in pieces {
        match piece {
            Piece::Bytes(bytes) => slices.push(IoSlice::new(bytes)),
            &Piece::Zeros(len) => {
                let starts = (0..len as usize).step_by(ZEROS.len());
                slices.extend(
                    starts.map(|start| IoSlice::new(&ZEROS[..ZEROS.len().min(len as usize - start)])),
                );
            }
            Piece::Packed { .. } => unreachable!("the driver fetches every piece"),
        }
    }
    reply.data_vectored(&slices);
}

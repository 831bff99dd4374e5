//! Replies in fuser's form.

use std::ffi::OsStr;
use std::io::IoSlice;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use deputy_client::Piece;
use deputy_filesystem::{AttrReply, DirEntry, EntryReply, Errno, OpenReply, StatFs};
use deputy_proto::{Lock, MAX_NAME_BYTES, Mode};
use fuser::{
    FileHandle, FopenFlags, Generation, INodeNo, LockType, ReplyAttr, ReplyCopyFileRange, ReplyCreate,
    ReplyData, ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen,
    ReplyStatfs, ReplyWrite, ReplyXattr, RequestId,
};

use super::host::Mount;
use crate::kernel::{NO_INODE, file_attr, file_type, system_time};

/// Inode numbers are never reused.
const GENERATION: Generation = Generation(0);
/// Ten years. The kernel counts in ticks, which must not overflow.
const ENDLESS: Duration = Duration::from_secs(10 * 365 * 86_400);

/// Outside claims and sealed trees the kernel asks about every name and attribute: see docs/design/kernel.md.
fn timeout(is_lasting: bool) -> &'static Duration {
    if is_lasting { &ENDLESS } else { &Duration::ZERO }
}

fn attr_timeout(attributes: &AttrReply) -> Duration {
    attributes.kept_until.map_or(Duration::ZERO, |end| end.since(deputy_driver::now().instant))
}

/// Any of fuser's replies.
pub(super) trait Refuse: Send + 'static {
    fn refuse(self, errno: Errno);
}

macro_rules! impl_refuse {
    ($($reply:ty)*) => {$(
        impl Refuse for $reply {
            fn refuse(self, errno: Errno) {
                self.error(fuser::Errno::from_i32(errno.raw_os_error()));
            }
        }
    )*};
}

impl_refuse!(ReplyAttr ReplyCopyFileRange ReplyCreate ReplyData ReplyDirectory ReplyDirectoryPlus ReplyEmpty ReplyEntry ReplyLock ReplyLseek ReplyOpen ReplyStatfs ReplyWrite ReplyXattr);
impl_refuse!(fuser::ReplyIoctl fuser::ReplyPoll fuser::ReplyStatx);

pub(super) fn send_attr(reply: ReplyAttr, attributes: AttrReply) {
    reply.attr(&attr_timeout(&attributes), &file_attr(&attributes));
}

pub(super) fn send_statx(reply: fuser::ReplyStatx, attributes: AttrReply) {
    let btime = attributes.birth.time().map(system_time);
    reply.statx(&attr_timeout(&attributes), &fuser::StatxAttr { btime, ..file_attr(&attributes).into() });
}

pub(super) fn send_entry(fs: &Mount, id: RequestId, reply: ReplyEntry, entry: EntryReply) {
    if entry.node.is_alias() {
        return fs.host().device().send_entry(id, &entry, |errno| reply.error(errno));
    }
    reply.entry_with_ttls(
        &attr_timeout(&entry.attributes),
        timeout(entry.is_lasting),
        &file_attr(&entry.attributes),
        GENERATION,
    );
}

pub(super) fn send_absent(fs: &Mount, reply: ReplyEntry) {
    reply.entry(timeout(fs.is_claimed()), &NO_INODE, GENERATION);
}

pub(super) fn send_sealed(reply: ReplyEntry, entry: Option<EntryReply>) {
    let attr = entry.map_or(NO_INODE, |entry| file_attr(&entry.attributes));
    reply.entry_with_ttls(timeout(false), timeout(true), &attr, GENERATION);
}

pub(super) fn send_opened(reply: ReplyOpen, open: OpenReply) {
    reply.opened(FileHandle(open.handle.0), open_flags(open));
}

pub(super) fn send_created(reply: ReplyCreate, (open, entry): (OpenReply, EntryReply)) {
    let (attr, handle) = (file_attr(&entry.attributes), FileHandle(open.handle.0));
    reply.created_with_ttls(
        timeout(false),
        timeout(entry.is_lasting),
        &attr,
        GENERATION,
        handle,
        open_flags(open),
    );
}

fn open_flags(open: OpenReply) -> FopenFlags {
    let mut flags = FopenFlags::empty();
    flags.set(FopenFlags::FOPEN_KEEP_CACHE, open.keeps_pages);
    flags.set(FopenFlags::FOPEN_DIRECT_IO, open.is_direct);
    flags.set(FopenFlags::FOPEN_NOFLUSH, open.skips_flush);
    flags
}

pub(super) fn send_pieces(reply: ReplyData, pieces: Vec<Piece>) {
    static ZEROS: [u8; 64 << 10] = [0; _];
    let mut slices = Vec::with_capacity(pieces.len());
    for piece in &pieces {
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

/// Returns whether it fitted.
pub(super) fn add_entry(reply: &mut ReplyDirectory, DirEntry { name, target, next }: DirEntry<'_>) -> bool {
    !reply.add(INodeNo(target.ino.0), next, file_type(target.kind), OsStr::from_bytes(name))
}

pub(super) fn send_statfs(reply: ReplyStatfs, StatFs { blocks, free_blocks, inodes, free_inodes }: StatFs) {
    let (block, name) = (StatFs::BLOCK_BYTES, MAX_NAME_BYTES as u32);
    reply.statfs(blocks, free_blocks, free_blocks, inodes, free_inodes, block, name, block);
}

pub(super) fn send_conflict(reply: ReplyLock, conflict: Option<Lock>) {
    let Some(Lock { mode, first, last, pid, .. }) = conflict else {
        return reply.locked(0, 0, LockType::Unlock, 0);
    };
    reply.locked(first, last, if mode == Mode::Read { LockType::Read } else { LockType::Write }, pid);
}

/// A caller with no `room` asks only for the size.
pub(super) fn send_xattr(reply: ReplyXattr, room: u32, bytes: &[u8]) {
    match room as usize {
        0 => reply.size(bytes.len() as u32),
        room if room < bytes.len() => reply.error(fuser::Errno::ERANGE),
        _ => reply.data(bytes),
    }
}

//! Attributes in FUSE's form.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use deputy_client::SetTime;
use deputy_filesystem::AttrReply;
use deputy_proto::{Kind, Timestamp};
use fuser::{FileAttr, FileType, INodeNo, TimeOrNow};

/// The size of write that programs are advised to make. Each costs a request.
const BLOCK_BYTES: u32 = 64 << 10;

/// In the reply to a lookup, this says that there is no such name.
pub(crate) const NO_INODE: FileAttr = FileAttr {
    ino: INodeNo(0),
    size: 0,
    blocks: 0,
    atime: UNIX_EPOCH,
    mtime: UNIX_EPOCH,
    ctime: UNIX_EPOCH,
    crtime: UNIX_EPOCH,
    kind: FileType::RegularFile,
    perm: 0,
    nlink: 1,
    uid: 0,
    gid: 0,
    rdev: 0,
    blksize: BLOCK_BYTES,
    flags: 0,
};

pub(crate) fn file_attr(AttrReply { ino, attr, holes, .. }: &AttrReply) -> FileAttr {
    let is_device = matches!(attr.kind, Kind::CharDevice | Kind::BlockDevice);
    let (size, rdev) = if is_device { (0, attr.size as u32) } else { (attr.size, 0) };
    FileAttr {
        ino: INodeNo(ino.0),
        size,
        // tar takes a file without blocks for one hole. With any, it asks, and so learns of stores through a mapping.
        blocks: size.saturating_sub(*holes).max(size.min(1)).div_ceil(512),
        atime: system_time(attr.atime),
        mtime: system_time(attr.mtime),
        ctime: system_time(attr.ctime),
        kind: file_type(attr.kind),
        perm: attr.perm,
        nlink: attr.nlink,
        uid: attr.uid,
        gid: attr.gid,
        rdev,
        ..NO_INODE
    }
}

pub(crate) fn file_type(kind: Kind) -> FileType {
    match kind {
        Kind::File => FileType::RegularFile,
        Kind::Dir => FileType::Directory,
        Kind::Symlink => FileType::Symlink,
        Kind::Fifo => FileType::NamedPipe,
        Kind::Socket => FileType::Socket,
        Kind::CharDevice => FileType::CharDevice,
        Kind::BlockDevice => FileType::BlockDevice,
    }
}

/// Times out of range are clamped, as on Linux's own file systems.
pub(crate) fn set_time(time: TimeOrNow) -> SetTime {
    let TimeOrNow::SpecificTime(time) = time else { return SetTime::Now };
    SetTime::At(Timestamp(match time.duration_since(UNIX_EPOCH) {
        Ok(after) => after.as_nanos().try_into().unwrap_or(i64::MAX),
        Err(before) => i64::try_from(before.duration().as_nanos()).map_or(i64::MIN, |nanos| -nanos),
    }))
}

pub(crate) fn system_time(time: Timestamp) -> SystemTime {
    let distance = Duration::from_nanos(time.0.unsigned_abs());
    if time.0 < 0 { UNIX_EPOCH - distance } else { UNIX_EPOCH + distance }
}

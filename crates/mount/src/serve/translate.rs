//! Between the core's words and the kernel's.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use deputy_client::FsError;
use deputy_kernel_cache::{Dentry, NodeId};
use deputy_proto::Name;
use fuser::{Errno, INodeNo};

pub(super) fn errno(error: FsError, is_lock: bool) -> Errno {
    match error {
        FsError::NotFound => Errno::ENOENT,
        FsError::Exists => Errno::EEXIST,
        FsError::NotDir => Errno::ENOTDIR,
        FsError::IsDir => Errno::EISDIR,
        FsError::NotEmpty => Errno::ENOTEMPTY,
        FsError::Invalid => Errno::EINVAL,
        FsError::NotPermitted => Errno::EPERM,
        FsError::TooManyLinks => Errno::EMLINK,
        FsError::TooLarge => Errno::EFBIG,
        FsError::BadHandle => Errno::EBADF,
        FsError::Stale => Errno::ESTALE,
        FsError::Locked => Errno::EAGAIN,
        FsError::Interrupted => Errno::EINTR,
        FsError::Exhausted if is_lock => Errno::ENOLCK,
        FsError::Exhausted | FsError::NoSpace => Errno::ENOSPC,
        FsError::TextBusy => Errno::ETXTBSY,
        FsError::Lost | FsError::StalePage | FsError::Unreadable => Errno::EIO,
    }
}

pub(super) fn dentry(dir: INodeNo, name: &OsStr) -> Result<Dentry, Errno> {
    Ok(Dentry { parent: NodeId(dir.0), name: Name::new(name.as_bytes()).ok_or(Errno::ENAMETOOLONG)? })
}

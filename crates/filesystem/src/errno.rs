//! The client core's errors, in the kernel's words.

use deputy_client::FsError;
pub use rustix::io::Errno;

pub type Result<T, E = Errno> = std::result::Result<T, E>;

/// No program gets it.
pub(crate) const NOT_AT_END: Errno = Errno::SPIPE;

/// Nor this one.
pub(crate) const INTO_KEPT_TREE: Errno = Errno::REMOTE;

pub(crate) fn errno(error: FsError, is_lock: bool) -> Errno {
    match error {
        FsError::NotFound => Errno::NOENT,
        FsError::Exists => Errno::EXIST,
        FsError::NotDir => Errno::NOTDIR,
        FsError::IsDir => Errno::ISDIR,
        FsError::NotEmpty => Errno::NOTEMPTY,
        FsError::Invalid => Errno::INVAL,
        FsError::NotPermitted => Errno::PERM,
        FsError::Denied | FsError::Unidentified => Errno::ACCESS,
        FsError::TooManyLinks => Errno::MLINK,
        FsError::TooLarge => Errno::FBIG,
        FsError::NoXattr => Errno::NODATA,
        FsError::Unsupported => Errno::OPNOTSUPP,
        FsError::BadHandle => Errno::BADF,
        FsError::Stale => Errno::STALE,
        FsError::Locked => Errno::AGAIN,
        FsError::Interrupted => Errno::INTR,
        FsError::Exhausted if is_lock => Errno::NOLCK,
        FsError::Exhausted | FsError::NoSpace | FsError::XattrsFull => Errno::NOSPC,
        FsError::NotAtEnd => NOT_AT_END,
        FsError::IntoKeptTree => INTO_KEPT_TREE,
        FsError::Revoked => Errno::KEYREVOKED,
        FsError::WrongVersion => Errno::PROTONOSUPPORT,
        FsError::Busy => Errno::BUSY,
        FsError::Sealed => Errno::ROFS,
        FsError::CrossesEdge => Errno::XDEV,
        FsError::OverQuota => Errno::DQUOT,
        FsError::TextBusy => Errno::TXTBSY,
        FsError::Lost | FsError::AheadOfCopy { .. } | FsError::StalePage | FsError::Unreadable => Errno::IO,
    }
}

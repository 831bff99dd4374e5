//! Why a call fails. Each variant names the errno that a mount turns it into.

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum FsError {
    /// `ENOENT`
    #[error("no such file or directory")]
    NotFound,
    /// `EEXIST`
    #[error("the name exists")]
    Exists,
    /// `ENOTDIR`
    #[error("not a directory")]
    NotDir,
    /// `EISDIR`
    #[error("is a directory")]
    IsDir,
    /// `ENOTEMPTY`
    #[error("the directory is not empty")]
    NotEmpty,
    /// `EINVAL`
    #[error("invalid argument")]
    Invalid,
    /// `EPERM`
    #[error("not permitted")]
    NotPermitted,
    /// `EACCES`
    #[error("permission denied")]
    Denied,
    /// Nothing was done. Call again with the caller's [`Credentials`](crate::Credentials).
    #[error("that depends on the caller's groups or capabilities")]
    Unidentified,
    /// Nothing was done. Have the caller's [`OtherSides`](crate::OtherSides) saved, and call again. If it `has_stores` through a mapping
    /// across a quota's edge, have those written back too.
    #[error("that could be saved without a copy across the edge of a job, or of a quota")]
    AheadOfCopy { has_stores: bool },
    /// Nothing was done, since the caller [may have mounts](crate::Caller::may_have_mounts). Call again if there are none in that directory.
    #[error("the cluster would remove a directory in which something may be mounted")]
    IntoKeptTree,
    /// `EMLINK`
    #[error("too many links")]
    TooManyLinks,
    /// `EFBIG`
    #[error("the file would be too large")]
    TooLarge,
    /// `ENODATA`
    #[error("no such extended attribute")]
    NoXattr,
    /// `ENOSPC`
    #[error("the inode has no room for more extended attributes")]
    XattrsFull,
    /// `EOPNOTSUPP`
    #[error("not supported")]
    Unsupported,
    /// `EBADF`
    #[error("no such handle")]
    BadHandle,
    /// `ESTALE`: the inode is gone, or is not what the caller expected. Resolve the path again.
    #[error("stale inode")]
    Stale,
    /// `EAGAIN`
    #[error("the lock is held by another")]
    Locked,
    /// `EBUSY`
    #[error("another client has claimed the tree")]
    Busy,
    /// `EROFS`
    #[error("the tree is sealed")]
    Sealed,
    /// `EXDEV`
    #[error("that would cross the edge of a claimed tree, or of a quota")]
    CrossesEdge,
    /// `ETXTBSY`
    #[error("another client is running the file, or has it open for writing")]
    TextBusy,
    /// `EIO`: nothing was written.
    #[error(
        "another client has written to the mapped page since it was read, or may have mapped the file too"
    )]
    StalePage,
    /// Nothing was written: the condition of its [`Position`](crate::Position) does not hold.
    #[error("the file may not end there")]
    NotAtEnd,
    /// `EINTR`
    #[error("interrupted")]
    Interrupted,
    /// `ENOSPC`
    #[error("the servers are full")]
    NoSpace,
    /// `EDQUOT`
    #[error("the tree has reached its quota")]
    OverQuota,
    /// `ENOLCK` for a lock, else `ENOSPC`
    #[error("the session has reached a limit")]
    Exhausted,
    /// `EIO`
    #[error("work has been lost")]
    Lost,
    /// `EIO`. Only whoever fetches a [`Piece::Packed`](crate::Piece::Packed) can find this out.
    #[error("the file's contents are damaged or missing in the object store")]
    Unreadable,
    /// `EKEYREVOKED`
    #[error("this client's certificate has been revoked")]
    Revoked,
    #[error("this build is too old or too new for most of the servers")]
    WrongVersion,
}

//! What a call can wait for.

use deputy_proto::{Ino, Instant, QueryId, Seq, ShardId};

use crate::api::FsError;

/// Something that must happen before a call is worth retrying. The part that makes it happen wakes the call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Wait {
    /// The shard's leader welcomes this client.
    Attach(ShardId),
    /// The lease is renewed.
    Lease(ShardId),
    /// The shard saves this batch.
    Saved(ShardId, Seq),
    /// The shard confirms any batch or handback, or restates the credit and the window.
    Confirmation(ShardId),
    /// Any batch comes nearer to being ready: its bytes get further, or one that it may follow is saved or prepared.
    /// Or bytes need be kept no longer.
    Ready,
    /// The query is answered, or is void because its link has failed.
    Answer(QueryId),
    /// There is room for another query.
    QuerySlot,
    /// The cached inode changes, or a right on it comes or goes.
    Inode(Ino),
    /// A recall of the inode arrives, stops holding up changes, or is acknowledged.
    Recall(Ino),
    /// An unlock that was waiting in line is sent.
    Unlock,
    /// A call that was clearing the way for a relocation goes on.
    Relocation,
    /// A directory on some call's route has been moved, removed, given up or given other permissions.
    Route,
    /// The meter of the quota with this top changes.
    Meter(Ino),
    Time(Instant),
}

/// Why an attempt at an operation did not produce a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OpError {
    Failed(FsError),
    WouldBlock(Wait),
}

pub(crate) type OpResult<T> = Result<T, OpError>;

impl From<FsError> for OpError {
    fn from(error: FsError) -> OpError {
        OpError::Failed(error)
    }
}

impl From<Wait> for OpError {
    fn from(wait: Wait) -> OpError {
        OpError::WouldBlock(wait)
    }
}

//! Why an admin call failed.

use deputy_net::LinkError;
use deputy_proto::{ServerId, SessionId, ShardId};

use crate::Declined;

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("cannot read which certificates are revoked: {0}")]
    RevocationList(String),
    #[error("server {server} at {address}: {cause}")]
    Unreachable { server: ServerId, address: String, cause: LinkError },
    #[error("server {server}: {reason}")]
    Declined { server: ServerId, reason: Declined },
    #[error("server {0} does not answer")]
    Silent(ServerId),
    #[error("there is no server {0}")]
    NoSuchServer(ServerId),
    #[error("there is no shard {0}")]
    NoSuchShard(ShardId),
    #[error("shard {0} has no leader; `deputy status` says why")]
    NoLeader(ShardId),
    #[error("shard {0} has yet to finish what it had begun, or to hear from another shard")]
    Unsettled(ShardId),
    #[error(
        "session {0}:{1} has yet to save a clone; try again when it has, or end it with `deputy evict {0}:{1}`"
    )]
    UnsavedClone(ShardId, SessionId),
    #[error("{0}: no such file or directory has been saved")]
    NoSuchPath(String),
}

impl AdminError {
    /// Whether the same call may succeed later.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            AdminError::Unreachable { .. }
                | AdminError::Silent(_)
                | AdminError::NoLeader(_)
                | AdminError::Declined { reason: Declined::NotLeader | Declined::Busy(_), .. }
        )
    }
}

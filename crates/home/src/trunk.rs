//! The frames of a *trunk*, which is one connection from a home to a server that leads shards.
//!
//! Each frame is one of these headers. A request or a reply follows its header as the mount sends or takes it, so a home copies
//! bytes. A mount goes by the id of its connection to the home, which is never used again.

use deputy_proto::{ConnId, Instant, Principal, RouteNews, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToLeader {
    /// The mount becomes a guest. The home has verified its certificate, and `format` is the number of its newest.
    Open {
        mount: ConnId,
        who: Principal,
        format: u16,
    },
    Request {
        mount: ConnId,
    },
    Route {
        mount: ConnId,
        news: RouteNews,
    },
    /// The mount's connection has ended.
    Close {
        mount: ConnId,
    },
    /// It is sent back at once. Only one is under way at a time, so the gaps between them show the trunk's delay.
    Beat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToHome {
    Reply {
        mount: ConnId,
        kind: ReplyKind,
    },
    /// The mount is a guest no longer, and some of its requests may have been dropped.
    Closed {
        mount: ConnId,
    },
    Beat,
}

/// All that a home needs to know of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplyKind {
    /// It counts only if it is from the leader that the mount has greeted.
    ForSession(ShardId),
    /// The same, and it answers the renewal that was `sent` then.
    Renewed { shard: ShardId, sent: Instant },
    /// It is for a session, and the mount's patience runs from it. So its route is to be watched.
    Recall(ShardId),
    /// It is as true from any server.
    Other,
    /// It is for a session, and tells how its batches are getting on. Mostly no call waits for that.
    Progress(ShardId),
}

impl ReplyKind {
    /// For a mount that has said that it is waiting.
    pub fn awaited(self) -> ReplyKind {
        if let ReplyKind::Progress(shard) = self { ReplyKind::ForSession(shard) } else { self }
    }

    /// Whether it may be kept for a moment in a crowd, to share a packet.
    pub fn can_wait(self) -> bool {
        matches!(self, ReplyKind::Progress(_) | ReplyKind::Renewed { .. })
    }
}

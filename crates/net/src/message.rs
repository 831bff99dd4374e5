//! The frames of a connection that carries sessions.

use deputy_proto::{Echo, Reply, Request, ShardId, Stamp};
use serde::{Deserialize, Serialize};

use crate::Roster;

/// `R` is a reference when sending, to spare a copy.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct ToServer<R = Request> {
    pub shard: ShardId,
    pub request: R,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum ToClient {
    /// A refusal that concerns no one shard comes as shard 0's.
    Reply(ShardId, Reply),
    /// Sent on connecting and on each change, once the cluster's membership has ever changed.
    Roster(Roster),
    /// Sent on connecting, ahead of every reply.
    Store(StoreNews),
}

/// What a server knows of the object store, and a client can't find out for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreNews {
    /// The store that the servers use has this. It is sent again at each change.
    Stamp(Stamp),
    /// The shared packs from before format 8 have their endorsements. It is also sent when that comes true.
    Endorsed,
    /// The store's address has lately led to another bucket.
    Doubted,
    /// In place of a `Stamp`, from a server with many clients. They may look for either.
    Echoed(Stamp, Echo),
}

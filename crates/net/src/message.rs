//! The frames of a connection that carries sessions.

use deputy_proto::{Reply, Request, ShardId, Stamp};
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
    /// Sent on connecting and on each change.
    Stamp(Stamp),
}

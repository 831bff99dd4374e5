//! Whose disk a disk is.

use std::fmt;

use deputy_proto::ServerId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster: u128,
    pub server: ServerId,
    /// How many the cluster was founded with.
    pub shards: u16,
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "server {} of cluster {:032x} with {} shards", self.server, self.cluster, self.shards)
    }
}

//! What tells the object store from a copy of it.

use serde::{Deserialize, Serialize};

use crate::{PackId, ShardId};

/// Something that a server has lately done to the store, and that the store goes on showing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stamp {
    /// It has written these marks. Later ones of the same server take their place.
    Marks(PackId),
    /// So many tickets have been spent. A cold start does that before any shard serves.
    Spent(u64),
}

/// A small object among the packs of `shard`, which a server has written after a [`Stamp`]. A store that has it is no older than that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Echo {
    pub shard: ShardId,
    pub nonce: u64,
}

/// What a server says of a token: an empty object by which a mount proves that its writes reach the servers' store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenVerdict {
    Found,
    /// But the store's address has lately led that server to another bucket.
    FoundInDoubt,
    Missed,
}

/// Where a server runs, as two hashes, and how.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Site {
    /// With the listening address.
    pub machine: u16,
    /// With the network namespace.
    pub boot: u16,
    /// Its store lease. Earlier builds of format 8 had a hash of their disk here.
    pub lease_seconds: u16,
}

//! What tells the object store from an older copy of it.

use serde::{Deserialize, Serialize};

use crate::PackId;

/// Something that a server has lately done to the store, and that the store goes on showing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stamp {
    /// It has written these marks. Later ones of the same server take their place.
    Marks(PackId),
    /// So many tickets have been spent. A cold start does that before any shard serves.
    Spent(u64),
}

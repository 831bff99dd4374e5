//! Trees with an edge.
//!
//! A file has no parent, so each inode of such a tree carries the tree's id as its *stamp*. A new inode gets its directory's.
//! What a stamp means is written on the top directory, in an extended attribute that programs can't see. So any right on the
//! top keeps that valid, on whichever shards the rest lives. A stamp that the top no longer names means nothing, and never will again.

use serde::{Deserialize, Serialize};

use crate::Ino;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Volume {
    pub top: Ino,
    /// Differs among all volumes that have had this top.
    pub token: u64,
    /// Whether it goes with a [`Seal`](crate::Seal), or else with a [`Claim`](crate::Claim).
    pub is_seal: bool,
}

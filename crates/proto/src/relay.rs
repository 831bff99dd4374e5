//! How a client whose upload fails or is slow has its leader write a pack for it.
//!
//! It sends each part once the last has been taken, so a renewal is never behind a whole pack.

use serde::{Deserialize, Serialize};

use crate::Resident;

/// The size of each [`RelayPart`] but the last.
pub const RELAY_PART_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayPart {
    /// The client's, for the [answer](crate::Reply::Relayed).
    pub number: u64,
    pub pack_bytes: u32,
    pub contents: Resident,
}

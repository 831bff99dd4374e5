//! The messages with which a client has a server write a pack to the object store for it.
//!
//! They travel on a connection of their own, so that no renewal is ever behind a pack. Any may be lost.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::PackId;

/// The size of each [`RelayPart`] but the last.
pub const RELAY_PART_BYTES: usize = 32 << 10;

/// A client's number for one try at relaying one upload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RelayId(pub u64);

/// Asks a server to take an upload that somebody waits for. It is repeated until one does.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayOffer {
    pub id: RelayId,
    pub pack: PackId,
    pub bytes: u32,
    /// For how long the latest try has been under way. `None` if the store has refused it.
    pub age: Option<Duration>,
    /// It is another client that waits.
    pub is_urgent: bool,
    /// No server has been sent this upload yet.
    pub is_first: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayPart {
    pub id: RelayId,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayAnswer {
    /// The server has set memory aside. The client sends all the parts, or an empty one if it no longer needs to.
    Send,
    /// The server has not seen the store do any better for itself.
    NotYet,
    /// Another server may do better: this one has no room, lacks the store too, or does not know the session.
    Declined,
    /// The store has confirmed a try at the pack.
    Stored,
}

/// Why a client cannot use the object store. It is only for operators.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoreTrouble {
    pub label: String,
    pub why: String,
}

impl StoreTrouble {
    /// A client repeats it this often for as long as it lasts.
    pub const INTERVAL: Duration = Duration::from_secs(1);
    pub const MAX_WHY_BYTES: usize = 512;
}

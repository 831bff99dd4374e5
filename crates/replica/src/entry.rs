//! Log entries.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::membership::Membership;

/// A place in the log. Positions order as Raft orders whole logs by their last: term first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    pub payload: Payload,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    /// For the machine. Empty in the entry that opens a term.
    Data(Bytes),
    /// The whole membership from here on.
    Members(Box<Membership>),
}

impl Entry {
    /// Roughly what an entry costs beyond its data, so that a flood of tiny ones counts against limits too.
    const OVERHEAD_BYTES: u64 = 64;

    pub fn bytes(&self) -> u64 {
        match &self.payload {
            Payload::Data(data) => Self::OVERHEAD_BYTES + data.len() as u64,
            Payload::Members(_) => Self::OVERHEAD_BYTES,
        }
    }
}

//! Log entries in our own terms, and their translation to the Raft library's.

use bytes::Bytes;
use deputy_proto::{DecodeError, decode, encode};
use raft::eraftpb::{self, EntryType};
use serde::{Deserialize, Serialize};

use crate::membership::Membership;

/// A place in the log. Positions order as Raft orders whole logs by their last: term first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub position: Position,
    pub payload: Payload,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Payload {
    /// For the machine. Empty in the entry that opens a term.
    Data(Bytes),
    /// The whole membership from here on.
    Members(Box<Membership>),
}

impl Entry {
    /// Roughly what an entry costs beyond its data, so that a flood of tiny ones counts against limits too.
    const OVERHEAD_BYTES: u64 = 64;

    pub(crate) fn bytes(&self) -> u64 {
        match &self.payload {
            Payload::Data(data) => Self::OVERHEAD_BYTES + data.len() as u64,
            Payload::Members(_) => Self::OVERHEAD_BYTES,
        }
    }

    /// A membership rides in the context of an empty change, so that no protobuf crosses the network.
    pub(crate) fn into_raft(self) -> eraftpb::Entry {
        let Position { term, index } = self.position;
        let mut entry = eraftpb::Entry { term, index, ..Default::default() };
        match self.payload {
            Payload::Data(data) => entry.data = data,
            Payload::Members(members) => {
                entry.entry_type = EntryType::EntryConfChange;
                entry.context = encode(&members).into();
            }
        }
        entry
    }

    pub(crate) fn decode(entry: eraftpb::Entry) -> Result<Entry, DecodeError> {
        let payload = match entry.entry_type {
            EntryType::EntryNormal => Payload::Data(entry.data),
            _ => Payload::Members(decode(&entry.context)?),
        };
        Ok(Entry { position: Position { term: entry.term, index: entry.index }, payload })
    }

    pub(crate) fn from_raft(entry: eraftpb::Entry) -> Entry {
        Entry::decode(entry).expect("Raft holds only entries that we encoded")
    }
}

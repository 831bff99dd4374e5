//! Raft's messages in our own encoding.
//!
//! The library has one struct for every purpose and panics on some combinations of its fields. These
//! variants can express only what a replica sends, and are checked for the rest.

use deputy_proto::ServerId;
use serde::{Deserialize, Serialize};

use crate::entry::{Entry, Payload, Position};

/// No honest term or index comes near this, and below it the library's arithmetic cannot overflow.
pub(crate) const MAX_NUMBER: u64 = 1 << 62;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RaftMessage {
    Append {
        previous: Position,
        commit: u64,
        entries: Vec<Entry>,
    },
    AppendAccepted {
        index: u64,
    },
    AppendRejected {
        index: u64,
        hint: Position,
    },
    /// `round` comes back in the reply. It numbers the leader's requests to have its leadership confirmed.
    Heartbeat {
        commit: u64,
        round: Option<[u8; 8]>,
    },
    HeartbeatReply {
        round: Option<[u8; 8]>,
    },
    RequestVote {
        campaign: Campaign,
        last: Position,
        commit: Position,
    },
    Vote {
        is_pre_vote: bool,
        is_granted: bool,
        commit: Position,
    },
    /// The leader is transferring leadership, and asks the addressee to campaign at once.
    TimeoutNow,
    /// The leader's log doesn't reach back far enough, but this checkpoint can be fetched.
    OfferCheckpoint {
        checkpoint: Position,
        bytes: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Campaign {
    /// It asks whether an election would succeed, and binds nobody.
    PreVote,
    Election,
    /// An election that the leader asked for.
    Transfer,
}

pub(crate) struct Outgoing {
    pub to: ServerId,
    pub term: u64,
    pub message: RaftMessage,
}

impl RaftMessage {
    /// Whether an honest replica could have sent this in `term`, whatever the addressee's state.
    pub(crate) fn is_well_formed(&self, term: u64) -> bool {
        let is_real =
            |at: &Position| at.term <= term && at.index < MAX_NUMBER && (at.term == 0) == (at.index == 0);
        (1..MAX_NUMBER).contains(&term)
            && match self {
                RaftMessage::Append { previous, entries, .. } => {
                    let mut last = *previous;
                    is_real(previous)
                        && entries.iter().all(|Entry { position, payload }| {
                            let follows = position.index == last.index + 1 && position.term >= last.term;
                            last = *position;
                            let is_valid =
                                !matches!(payload, Payload::Members(members) if !members.is_valid());
                            follows && is_real(position) && is_valid
                        })
                }
                RaftMessage::AppendRejected { hint, .. } => hint.index < MAX_NUMBER,
                RaftMessage::OfferCheckpoint { checkpoint, .. } => is_real(checkpoint),
                _ => true,
            }
    }
}

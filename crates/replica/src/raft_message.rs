//! Raft's messages in our own encoding, and their translation to the library's.
//!
//! The library has one struct for every purpose and panics on some combinations of its fields. These
//! variants can express only what a replica sends, and are checked for the rest.

use deputy_proto::ServerId;
use raft::CAMPAIGN_TRANSFER;
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};

use crate::entry::{Entry, Payload, Position};

/// No honest term or index comes near this, and below it the library's arithmetic cannot overflow.
pub(crate) const MAX_NUMBER: u64 = 1 << 62;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RaftMessage {
    Append {
        previous: Position,
        commit: u64,
        entries: Vec<Entry>,
    },
    Appended {
        index: u64,
    },
    Rejected {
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
    Ballot {
        round: Round,
        last: Position,
        commit: Position,
    },
    Vote {
        is_trial: bool,
        is_granted: bool,
        commit: Position,
    },
    /// The leader asks the addressee to succeed it.
    TakeOver,
    /// The leader's log doesn't reach back far enough, but this checkpoint can be fetched.
    Offer {
        checkpoint: Position,
        bytes: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Round {
    /// A pre-vote, which binds nobody.
    Trial,
    Election,
    /// An election that the leader asked for.
    Handover,
}

/// The library keeps 0 for "nobody".
pub(crate) fn raft_id(server: ServerId) -> u64 {
    u64::from(server.0) + 1
}

pub(crate) fn server_id(raft_id: u64) -> Option<ServerId> {
    u32::try_from(raft_id.checked_sub(1)?).ok().map(ServerId)
}

impl RaftMessage {
    /// `None` for a snapshot, whose offer the replica words itself, and for what never leaves a replica.
    pub(crate) fn from_raft(message: Message) -> Option<RaftMessage> {
        use MessageType::*;
        let position = Position { term: message.log_term, index: message.index };
        let commit = Position { term: message.commit_term, index: message.commit };
        let ballot = |round| RaftMessage::Ballot { round, last: position, commit };
        let vote = |is_trial| RaftMessage::Vote { is_trial, is_granted: !message.reject, commit };
        let round = message.context[..].try_into().ok();
        Some(match message.msg_type {
            MsgAppend => RaftMessage::Append {
                previous: position,
                commit: commit.index,
                entries: message.entries.into_iter().map(Entry::from_raft).collect(),
            },
            MsgAppendResponse if message.reject => RaftMessage::Rejected {
                index: message.index,
                hint: Position { term: message.log_term, index: message.reject_hint },
            },
            MsgAppendResponse => RaftMessage::Appended { index: message.index },
            MsgHeartbeat => RaftMessage::Heartbeat { commit: commit.index, round },
            MsgHeartbeatResponse => RaftMessage::HeartbeatReply { round },
            MsgRequestPreVote => ballot(Round::Trial),
            MsgRequestVote if message.context == CAMPAIGN_TRANSFER => ballot(Round::Handover),
            MsgRequestVote => ballot(Round::Election),
            MsgRequestPreVoteResponse => vote(true),
            MsgRequestVoteResponse => vote(false),
            MsgTimeoutNow => RaftMessage::TakeOver,
            _ => return None,
        })
    }

    /// To the library, an offer is only a sign of life from a leader.
    pub(crate) fn into_raft(self, from: ServerId, to: ServerId, term: u64) -> Message {
        use MessageType::*;
        let mut out = Message { from: raft_id(from), to: raft_id(to), term, ..Default::default() };
        out.msg_type = match self {
            RaftMessage::Append { previous, commit, entries } => {
                (out.log_term, out.index, out.commit) = (previous.term, previous.index, commit);
                out.entries = entries.into_iter().map(Entry::into_raft).collect();
                MsgAppend
            }
            RaftMessage::Appended { index } => {
                out.index = index;
                MsgAppendResponse
            }
            RaftMessage::Rejected { index, hint } => {
                (out.reject, out.index, out.log_term, out.reject_hint) = (true, index, hint.term, hint.index);
                MsgAppendResponse
            }
            RaftMessage::Heartbeat { commit, round } => {
                (out.commit, out.context) = (commit, round.into_iter().flatten().collect());
                MsgHeartbeat
            }
            RaftMessage::Offer { .. } => MsgHeartbeat,
            RaftMessage::HeartbeatReply { round } => {
                out.context = round.into_iter().flatten().collect();
                MsgHeartbeatResponse
            }
            RaftMessage::Ballot { round, last, commit } => {
                (out.log_term, out.index) = (last.term, last.index);
                (out.commit_term, out.commit) = (commit.term, commit.index);
                if round == Round::Handover {
                    out.context = CAMPAIGN_TRANSFER.into();
                }
                if round == Round::Trial { MsgRequestPreVote } else { MsgRequestVote }
            }
            RaftMessage::Vote { is_trial, is_granted, commit } => {
                (out.reject, out.commit_term, out.commit) = (!is_granted, commit.term, commit.index);
                if is_trial { MsgRequestPreVoteResponse } else { MsgRequestVoteResponse }
            }
            RaftMessage::TakeOver => MsgTimeoutNow,
        };
        out
    }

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
                RaftMessage::Rejected { hint, .. } => hint.index < MAX_NUMBER,
                RaftMessage::Offer { checkpoint, .. } => is_real(checkpoint),
                _ => true,
            }
    }
}

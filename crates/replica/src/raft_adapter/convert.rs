//! Translating ids, entries and messages to and from the library's. No protobuf crosses the network.

use deputy_proto::{ServerId, decode, encode};
use raft::CAMPAIGN_TRANSFER;
use raft::eraftpb::MessageType::*;
use raft::eraftpb::{self, EntryType, Message, Snapshot};

use crate::entry::{Entry, Payload, Position};
use crate::raft_message::{Campaign, Outgoing, RaftMessage};

/// The library keeps 0 for "nobody".
pub(super) fn raft_id(server: ServerId) -> u64 {
    u64::from(server.0) + 1
}

pub(super) fn server_id(raft_id: u64) -> Option<ServerId> {
    u32::try_from(raft_id.checked_sub(1)?).ok().map(ServerId)
}

/// A membership rides in the context of an empty configuration change.
pub(super) fn entry_into_raft(entry: Entry) -> eraftpb::Entry {
    let Position { term, index } = entry.position;
    let mut out = eraftpb::Entry { term, index, ..Default::default() };
    match entry.payload {
        Payload::Data(data) => out.data = data,
        Payload::Members(members) => {
            (out.entry_type, out.context) = (EntryType::EntryConfChange, encode(&members).into());
        }
    }
    out
}

pub(super) fn entry_from_raft(entry: eraftpb::Entry) -> Entry {
    let payload = match entry.entry_type {
        EntryType::EntryNormal => Payload::Data(entry.data),
        _ => Payload::Members(decode(&entry.context).expect("Raft holds only entries that we encoded")),
    };
    Entry { position: Position { term: entry.term, index: entry.index }, payload }
}

/// The library's snapshot only names a checkpoint and gives its size. The follower fetches it by itself.
pub(super) fn snapshot_of(checkpoint: Position, bytes: u64) -> Snapshot {
    let mut snapshot = Snapshot { data: encode(&bytes).into(), ..Snapshot::default() };
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (checkpoint.term, checkpoint.index);
    snapshot
}

/// `None` for the kinds that never leave a replica.
pub(super) fn message_from_raft(message: Message) -> Option<Outgoing> {
    let (to, term) = (server_id(message.to)?, message.term);
    let position = Position { term: message.log_term, index: message.index };
    let commit = Position { term: message.commit_term, index: message.commit };
    let request_vote = |campaign| RaftMessage::RequestVote { campaign, last: position, commit };
    let vote = |is_pre_vote| RaftMessage::Vote { is_pre_vote, is_granted: !message.reject, commit };
    let round = message.context[..].try_into().ok();
    let message = match message.msg_type {
        MsgAppend => RaftMessage::Append {
            previous: position,
            commit: commit.index,
            entries: message.entries.into_iter().map(entry_from_raft).collect(),
        },
        MsgAppendResponse if message.reject => RaftMessage::AppendRejected {
            index: message.index,
            hint: Position { term: message.log_term, index: message.reject_hint },
        },
        MsgAppendResponse => RaftMessage::AppendAccepted { index: message.index },
        MsgHeartbeat => RaftMessage::Heartbeat { commit: commit.index, round },
        MsgHeartbeatResponse => RaftMessage::HeartbeatReply { round },
        MsgRequestPreVote => request_vote(Campaign::PreVote),
        MsgRequestVote if message.context == CAMPAIGN_TRANSFER => request_vote(Campaign::Transfer),
        MsgRequestVote => request_vote(Campaign::Election),
        MsgRequestPreVoteResponse => vote(true),
        MsgRequestVoteResponse => vote(false),
        MsgTimeoutNow => RaftMessage::TimeoutNow,
        MsgSnapshot => {
            let (snapshot, metadata) = (message.get_snapshot(), message.get_snapshot().get_metadata());
            let checkpoint = Position { term: metadata.term, index: metadata.index };
            RaftMessage::OfferCheckpoint { checkpoint, bytes: decode(&snapshot.data).ok()? }
        }
        _ => return None,
    };
    Some(Outgoing { to, term, message })
}

pub(super) fn message_into_raft(message: RaftMessage, from: ServerId, to: ServerId, term: u64) -> Message {
    let mut out = Message { from: raft_id(from), to: raft_id(to), term, ..Default::default() };
    out.msg_type = match message {
        RaftMessage::Append { previous, commit, entries } => {
            (out.log_term, out.index, out.commit) = (previous.term, previous.index, commit);
            out.entries = entries.into_iter().map(entry_into_raft).collect();
            MsgAppend
        }
        RaftMessage::AppendAccepted { index } => {
            out.index = index;
            MsgAppendResponse
        }
        RaftMessage::AppendRejected { index, hint } => {
            (out.reject, out.index, out.log_term, out.reject_hint) = (true, index, hint.term, hint.index);
            MsgAppendResponse
        }
        RaftMessage::Heartbeat { commit, round } => {
            (out.commit, out.context) = (commit, round.into_iter().flatten().collect());
            MsgHeartbeat
        }
        // To the library, an offer is only a sign of life from a leader.
        RaftMessage::OfferCheckpoint { .. } => MsgHeartbeat,
        RaftMessage::HeartbeatReply { round } => {
            out.context = round.into_iter().flatten().collect();
            MsgHeartbeatResponse
        }
        RaftMessage::RequestVote { campaign, last, commit } => {
            (out.log_term, out.index) = (last.term, last.index);
            (out.commit_term, out.commit) = (commit.term, commit.index);
            if campaign == Campaign::Transfer {
                out.context = CAMPAIGN_TRANSFER.into();
            }
            if campaign == Campaign::PreVote { MsgRequestPreVote } else { MsgRequestVote }
        }
        RaftMessage::Vote { is_pre_vote, is_granted, commit } => {
            (out.reject, out.commit_term, out.commit) = (!is_granted, commit.term, commit.index);
            if is_pre_vote { MsgRequestPreVoteResponse } else { MsgRequestVoteResponse }
        }
        RaftMessage::TimeoutNow => MsgTimeoutNow,
    };
    out
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{entry, members};

    #[test]
    fn every_message_survives_the_round_trip() {
        let (at, commit) = (Position { term: 3, index: 8 }, Position { term: 2, index: 5 });
        let change = Entry { position: at, payload: Payload::Members(members().into()) };
        let requests = [Campaign::PreVote, Campaign::Election, Campaign::Transfer]
            .map(|campaign| RaftMessage::RequestVote { campaign, last: at, commit });
        let others = [
            RaftMessage::Append { previous: commit, commit: 4, entries: vec![entry(2, 6), change] },
            RaftMessage::AppendAccepted { index: 8 },
            RaftMessage::AppendRejected { index: 8, hint: commit },
            RaftMessage::Heartbeat { commit: 4, round: None },
            RaftMessage::HeartbeatReply { round: Some([7; 8]) },
            RaftMessage::Vote { is_pre_vote: true, is_granted: false, commit },
            RaftMessage::Vote { is_pre_vote: false, is_granted: true, commit },
            RaftMessage::TimeoutNow,
        ];
        for message in requests.into_iter().chain(others) {
            let back =
                message_from_raft(message_into_raft(message.clone(), ServerId(1), ServerId(0), 3)).unwrap();
            assert_eq!((back.to, back.term, back.message), (ServerId(0), 3, message));
        }
    }
}

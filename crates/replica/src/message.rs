//! What the replicas of one shard say to each other. Any of it may be lost, repeated or reordered.

use bytes::Bytes;
use deputy_proto::ServerId;
use serde::{Deserialize, Serialize};

use crate::entry::{Entry, Position};
use crate::era::Cut;
use crate::membership::Membership;
use crate::raft_message::{MAX_NUMBER, RaftMessage};

/// One run of one replica, from a start to the next crash. Random, because no disk is trusted to count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnation(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage {
    pub(crate) sender: Incarnation,
    /// The incarnation that the message is meant for. A request for a report is for any.
    pub(crate) addressee: Option<Incarnation>,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    ReportRequest {
        nonce: u64,
    },
    Report {
        nonce: u64,
        report: Box<Report>,
        /// Another incarnation than the addressee has spoken to the sender in the addressee's name.
        knows_another: bool,
        /// Incarnations of the members whose place another has taken.
        replaced: Vec<(ServerId, Incarnation)>,
    },
    Replication(Replication),
    /// Another incarnation has taken the addressee's place since it was last heard.
    Replaced,
}

/// What passes only between replicas that know each other's incarnations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Replication {
    Raft {
        term: u64,
        message: RaftMessage,
    },
    /// Asks for part of the checkpoint that was offered.
    FetchChunk {
        checkpoint: Position,
        offset: u64,
        len: u32,
    },
    Chunk {
        checkpoint: Position,
        offset: u64,
        bytes: Bytes,
    },
    /// The fetched checkpoint failed its checksums: the sender should write it afresh.
    Unreadable {
        checkpoint: Position,
    },
    /// To the leader: so many clients keep coming to the sender, because they get no answer from the leader.
    Stranded {
        clients: usize,
    },
    /// To the leader: the sender follows it in `term`, and would answer its heartbeats if a slow link did not hold them up.
    Receiving {
        term: u64,
    },
}

/// What a replica tells its peers of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub term: u64,
    /// The end of its log. A follower whose disk has stalled leaves out what it has not synced.
    pub last: Position,
    /// The latest entry that it knows was committed, whether it holds it or not.
    pub commit: Position,
    /// The latest membership that it knows was committed.
    pub members: Membership,
    /// Later memberships in its log, which may have been committed without its knowing.
    pub proposed: Vec<Membership>,
    /// Those among the entries that it has applied.
    pub cuts: Vec<Cut>,
    /// A machine has led since the last override among those.
    pub has_served: bool,
    /// The greatest [`Mark::setback`](crate::Mark::setback) that it has heard of.
    pub setback: u64,
    pub leader: Option<ServerId>,
    /// Its disk was found neither blank nor damaged, or has been made good since.
    pub is_intact: bool,
    /// It has caught up since it started.
    pub is_current: bool,
    /// It keeps pace in writing and applying.
    pub is_keeping_up: bool,
    /// It could not serve as leader for long, unless it read the store.
    pub lacks_store_lease: bool,
    pub is_disk_short: bool,
    /// See [`Replica::set_copy`](crate::Replica::set_copy).
    pub is_copy: bool,
    /// Its server has made sure that it is none.
    pub is_alone: bool,
    /// The longest that its disk has lately taken over a write to the log.
    pub sync_ticks: u64,
    /// The same for its last few writes, and the one under way.
    pub latest_sync_ticks: u64,
    /// It led a moment ago, and clients could not reach it.
    pub is_out_of_reach: bool,
    /// See [`Machine::unchecked_refusal`](crate::Machine::unchecked_refusal).
    pub refusal: Option<u64>,
    /// See [`Replica::digests`](crate::Replica::digests).
    pub digests: Vec<(u64, u64)>,
    /// See [`HardState::has_differed`](crate::HardState::has_differed).
    pub has_differed: bool,
}

impl Report {
    pub(crate) fn is_well_formed(&self) -> bool {
        let members = &self.members;
        [self.term, self.last.term, members.era, members.version].iter().all(|number| *number < MAX_NUMBER)
            && (!members.is_known() || members.is_valid())
    }
}

impl PeerMessage {
    /// Whether this is part of a checkpoint, which had better not delay the log on its way.
    pub fn is_bulk(&self) -> bool {
        matches!(self.body, Body::Replication(Replication::Chunk { .. }))
    }

    pub(crate) fn is_append(&self) -> bool {
        matches!(self.body, Body::Replication(Replication::Raft { message: RaftMessage::Append { .. }, .. }))
    }

    /// Roughly the size of the message, for bounding queues.
    pub fn approximate_bytes(&self) -> usize {
        size_of::<Self>()
            + match &self.body {
                Body::Replication(Replication::Raft {
                    message: RaftMessage::Append { entries, .. }, ..
                }) => entries.iter().map(Entry::bytes).sum::<u64>() as usize,
                Body::Replication(Replication::Chunk { bytes, .. }) => bytes.len(),
                _ => 0,
            }
    }
}

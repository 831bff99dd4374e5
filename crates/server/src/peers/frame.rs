//! What one server sends to another.

use bytes::Bytes;
use deputy_history::vouching::Claims;
use deputy_net::Roster;
use deputy_proto::{Note, ServerId, ShardId, Stamp};
use deputy_replica::PeerMessage;
use serde::{Deserialize, Serialize};

use crate::capacity;

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerFrame {
    Replica(ShardId, PeerMessage),
    Note {
        from: ShardId,
        to: ShardId,
        note: Note,
        hops: u8,
    },
    Roster(Roster),
    Shards(u16),
    Founders(Vec<(ShardId, Vec<ServerId>)>),
    Load(deputy_balance::Report),
    Order(ShardId, deputy_balance::Order),
    Capacity(capacity::Report),
    Stamp(Stamp),
    Census {
        shard: ShardId,
        census: Bytes,
        may_relay: bool,
    },
    Claims(Claims),
    Vouch,
    Endorsed,
    Bulletin(deputy_home::Bulletin),
    /// A report, with the fields that it skips. From format 11 on.
    WholeLoad {
        report: deputy_balance::Report,
        barred_from: Vec<ShardId>,
        busy_percent: Vec<(ShardId, u8)>,
    },
    /// The sender would like to use the receiver's connection to it. From format 11 on.
    Invitation(u64),
    /// The sender has had that invitation, and reads this connection too. So it is the process at its address, and no copy of that.
    Offer(u64),
}

impl PeerFrame {
    pub(super) fn is_bulk(&self) -> bool {
        matches!(self, PeerFrame::Replica(_, message) if message.is_bulk())
            || matches!(self, PeerFrame::Census { .. })
    }

    pub(super) fn approximate_bytes(&self) -> usize {
        size_of::<PeerFrame>()
            + match self {
                PeerFrame::Replica(_, message) => message.approximate_bytes(),
                PeerFrame::Census { census, .. } => census.len(),
                PeerFrame::Note { note, .. } => note.bulk_bytes(),
                PeerFrame::Roster(_)
                | PeerFrame::Shards(_)
                | PeerFrame::Founders(_)
                | PeerFrame::Load(_)
                | PeerFrame::WholeLoad { .. }
                | PeerFrame::Order(..)
                | PeerFrame::Capacity(_)
                | PeerFrame::Stamp(_)
                | PeerFrame::Claims(_)
                | PeerFrame::Endorsed
                | PeerFrame::Bulletin(_)
                | PeerFrame::Invitation(_)
                | PeerFrame::Offer(_)
                | PeerFrame::Vouch => 0,
            }
    }
}

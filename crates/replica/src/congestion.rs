//! When a peer's silence is its link's fault.
//!
//! Heartbeats share a link with the entries of all shards, and on a slow one they wait behind those. A leader whose
//! link alone is slow had better be replaced. If another server's is slow too, its successor would be sent the same
//! entries and fall as silent, without end. So then bytes that are still arriving count as hearing from their sender.
//!
//! The heartbeats that waited are then answered all at once, before the entries ahead of them are synced. Raft takes each
//! reply for a sign that its probe was lost, and would fill the link with copies. So there a probe is given time.

use std::collections::BTreeMap;

use deputy_proto::ServerId;

use crate::peers::Peers;
use crate::raft_adapter::{FollowerState, Raft};
use crate::raft_message::RaftMessage;

/// For how long a link is remembered to have been slow.
const MEMORY_TICKS: u64 = 1200;
/// The bytes may be another shard's, so they excuse a replica's silence for this long at most.
const MAX_EXCUSED_TICKS: u64 = 600;
/// How long a follower behind a slow link may answer heartbeats, and not its probe, before that is sent again.
const PROBE_PATIENCE_TICKS: u64 = 60;

#[derive(Default)]
pub(crate) struct Congestion {
    /// The tick at which the link from each server was last slow.
    noted_at: BTreeMap<ServerId, u64>,
    followers: BTreeMap<ServerId, SlowFollower>,
}

#[derive(Default)]
struct SlowFollower {
    /// The tick at which it last said that the link to it is slow.
    said_at: u64,
    /// The tick of its first reply to a heartbeat since it was probed.
    replying_since: Option<u64>,
}

impl Congestion {
    /// The link from `server` is slow. Returns whether that counts as hearing from its replica.
    pub(crate) fn note(&mut self, tick: u64, server: ServerId, peers: &Peers) -> bool {
        self.noted_at.retain(|_, at| tick - *at <= MEMORY_TICKS);
        self.noted_at.insert(server, tick);
        self.noted_at.len() > 1 && peers.was_active(server, MAX_EXCUSED_TICKS)
    }

    pub(crate) fn note_slow_follower(&mut self, tick: u64, server: ServerId) {
        self.followers.entry(server).or_default().said_at = tick;
    }

    /// Whether `message` would have Raft repeat a probe too soon.
    pub(crate) fn holds_probe(
        &mut self,
        tick: u64,
        from: ServerId,
        message: &RaftMessage,
        raft: &Raft,
    ) -> bool {
        self.followers.retain(|_, follower| tick - follower.said_at <= MEMORY_TICKS);
        let Some(SlowFollower { replying_since, .. }) = self.followers.get_mut(&from) else { return false };
        let is_probed =
            raft.follower(from).is_some_and(|it| it.state == FollowerState::Probe && it.next.is_none());
        let is_held = is_probed
            && matches!(message, RaftMessage::HeartbeatReply { .. })
            && tick - *replying_since.get_or_insert(tick) < PROBE_PATIENCE_TICKS;
        if !is_held {
            *replying_since = None;
        }
        is_held
    }
}

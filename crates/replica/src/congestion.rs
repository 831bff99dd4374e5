//! When a peer's silence is its link's fault.
//!
//! Heartbeats share a link with the entries of all shards, and on a slow one they wait behind those. A leader whose
//! link alone is slow had better be replaced. If another server's is slow too, its successor would be sent the same
//! entries and fall as silent, without end. So then bytes that are still arriving count as hearing from their sender.

use std::collections::BTreeMap;

use deputy_proto::ServerId;

use crate::peers::Peers;

/// For how long a link is remembered to have been slow.
const MEMORY_TICKS: u64 = 1200;
/// The bytes may be another shard's, so they excuse a replica's silence for this long at most.
const MAX_EXCUSED_TICKS: u64 = 600;

#[derive(Default)]
pub(crate) struct Congestion {
    /// The tick at which the link from each server was last slow.
    noted_at: BTreeMap<ServerId, u64>,
}

impl Congestion {
    /// The link from `server` is slow. Returns whether that counts as hearing from its replica.
    pub(crate) fn note(&mut self, tick: u64, server: ServerId, peers: &Peers) -> bool {
        self.noted_at.retain(|_, at| tick - *at <= MEMORY_TICKS);
        self.noted_at.insert(server, tick);
        self.noted_at.len() > 1 && peers.was_active(server, MAX_EXCUSED_TICKS)
    }
}

//! Sparing packets. A worker trickles changes and releases to many shards, and nobody waits for them. So they *ride* with whatever
//! next leaves for their server, as a renewal does at the latest.

use deputy_proto::{ServerId, probe};

use super::Writeback;

impl Writeback<'_> {
    /// A request is leaving for `server`.
    pub(crate) fn send_riders(&mut self, server: ServerId) {
        let now = self.rt.now();
        let gap = self.sessions.gap_before(now, server);
        for shard in self.sessions.unflushed() {
            if !self.sessions[shard].has_anything_for(server) || self.sessions.is_in_txn(shard) {
                continue;
            }
            if self.sessions[shard].take_ride(self.rt, gap) {
                probe::reached("sent a batch along with another request");
                self.flush(shard);
                // That may have woken calls.
                self.rt.set_timer(now);
            } else {
                self.flush_handback(shard);
            }
        }
    }
}

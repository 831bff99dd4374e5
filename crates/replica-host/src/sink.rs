//! The way out of one running replica.

use std::time::Duration;

use deputy_proto::ServerId;
use deputy_replica::{Machine, PeerMessage};

/// Where one shard's outputs go. It is called on the shard's thread, and must not block.
pub trait Sink<M: Machine>: Send {
    /// Queues a message for the same shard on another server, or drops it.
    fn send(&mut self, to: ServerId, message: PeerMessage);
    /// The same, for one that may wait some milliseconds to share a packet. It keeps its place among the others.
    fn send_at_leisure(&mut self, to: ServerId, message: PeerMessage) {
        self.send(to, message);
    }
    fn output(&mut self, output: M::Output);
    /// A round has ended: whatever was queued should leave now.
    fn flush(&mut self);
    /// [`Handle::is_full`](crate::Handle::is_full) was true, and is no longer. A `flush` follows.
    fn has_room(&mut self);
    /// After each round, so it must be quick.
    fn attend(&mut self, _machine: &mut M) {}
    /// How long requests wait before they are [submitted](crate::Handle::submit).
    fn wait_ahead(&self) -> Duration {
        Duration::ZERO
    }
}

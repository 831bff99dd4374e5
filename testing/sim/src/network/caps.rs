//! Links that carry only so many packets a second, and may lose some at random.
//!
//! What a connection is given within a moment makes one packet. Its acknowledgement is another, and a lost one is sent
//! again. So a node that asks more often when answers are late makes them later still, as on a real network.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;

use super::Node;
use crate::time::{Time, millis};

/// A link that has been idle takes so many packets at once, and as many as it carries in `QUEUE`.
const BURST: u32 = 32;
const QUEUE: Duration = millis(100);
/// How long TCP waits before it sends a lost packet again.
pub(crate) const RETRANSMISSION: Duration = millis(200);
/// The packets that open a connection, each way.
pub(crate) const HANDSHAKE: u32 = 3;

/// What one node's link can carry.
#[derive(Clone, Copy, Debug)]
pub struct Cap {
    /// Each way.
    pub packets_per_second: u32,
    /// Of those that it has room for.
    pub lost_percent: u8,
}

/// One direction of one node's link.
#[derive(Default)]
struct Lane {
    /// When all that it has let through will have been paid for.
    busy_until: Time,
    offered: u64,
}

#[derive(Default)]
pub(crate) struct Caps {
    caps: BTreeMap<Node, Cap>,
    /// Outward and inward.
    lanes: BTreeMap<Node, [Lane; 2]>,
    /// When each node's link last lost a packet.
    lost_at: BTreeMap<Node, Time>,
}

impl Caps {
    pub(crate) fn set(&mut self, node: Node, cap: Option<Cap>) {
        self.caps.remove(&node);
        self.caps.extend(cap.map(|cap| (node, cap)));
    }

    pub(crate) fn lift_all(&mut self) {
        self.caps.clear();
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.caps.is_empty()
    }

    /// How many packets the busier direction of a node's link has been offered, while any node had a cap.
    pub(crate) fn offered(&self, node: Node) -> u64 {
        self.lanes.get(&node).map_or(0, |[outward, inward]| outward.offered.max(inward.offered))
    }

    /// The nodes whose links have lost a packet that may not have been sent again yet.
    pub(crate) fn losing(&self, now: Time) -> impl Iterator<Item = Node> {
        self.lost_at.iter().filter(move |(_, at)| now <= **at + 2 * RETRANSMISSION).map(|(node, _)| *node)
    }

    /// Sends a packet, and returns whether it arrives. If so, its acknowledgement takes room too.
    pub(crate) fn carry(&mut self, rng: &mut Rng, now: Time, (from, to): (Node, Node)) -> bool {
        let mut cross = |from, to| self.pass(rng, now, from, 0) && self.pass(rng, now, to, 1);
        let arrives = cross(from, to);
        if arrives {
            cross(to, from);
        }
        arrives
    }

    fn pass(&mut self, rng: &mut Rng, now: Time, node: Node, way: usize) -> bool {
        let lane = &mut self.lanes.entry(node).or_default()[way];
        lane.offered += 1;
        let Some(cap) = self.caps.get(&node) else { return true };
        let cost = Duration::from_secs(1) / cap.packets_per_second;
        let has_room = lane.busy_until <= now + BURST * cost + QUEUE;
        if has_room {
            lane.busy_until = lane.busy_until.max(now) + cost;
        }
        let passes = has_room && rng.u8(..100) >= cap.lost_percent;
        if !passes {
            self.lost_at.insert(node, now);
        }
        passes
    }
}

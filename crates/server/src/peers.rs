//! Traffic between servers.
//!
//! Each server dials each other one twice, and only sends on what it dialled: one lane for checkpoints and one
//! for everything else, so that no heartbeat waits behind a checkpoint. Lanes have their own sockets and threads,
//! and the receiving end never stops reading, so nothing that clients do can hold them up. A lane keeps order,
//! but drops what it cannot send; Raft and the shards' notes both repeat themselves.

mod lane;

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock};

use deputy_net::{Addresses, BlockingLink, Credentials, Link, Role, Roster};
use deputy_proto::{Note, ServerId, ShardId};
use deputy_replica::{PeerMessage, ShardInput};
use serde::{Deserialize, Serialize};
use tracing::{debug, error};

use self::lane::Lane;
use crate::capacity;
use crate::counters::Counters;
use crate::guests::Guest;
use crate::shared::Shared;

const MAX_FRAME_BYTES: usize = 128 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerFrame {
    Replica(ShardId, PeerMessage),
    Note { from: ShardId, to: ShardId, note: Note },
    Roster(Roster),
    Capacity(capacity::Report),
}

impl PeerFrame {
    fn is_bulk(&self) -> bool {
        matches!(self, PeerFrame::Replica(_, message) if message.is_bulk())
    }

    fn approximate_bytes(&self) -> usize {
        size_of::<PeerFrame>()
            + match self {
                PeerFrame::Replica(_, message) => message.approximate_bytes(),
                PeerFrame::Note { .. } | PeerFrame::Roster(_) | PeerFrame::Capacity(_) => 0,
            }
    }
}

/// The sending side.
pub(crate) struct Peers {
    credentials: Credentials,
    counters: Arc<Counters>,
    lanes: RwLock<BTreeMap<ServerId, Lanes>>,
}

struct Lanes {
    urgent: Lane,
    bulk: Lane,
}

impl Peers {
    pub(crate) fn new(credentials: Credentials, counters: Arc<Counters>) -> Arc<Peers> {
        Arc::new(Peers { credentials, counters, lanes: RwLock::default() })
    }

    /// Keeps lanes to exactly these servers, and tells them `roster` now and whenever a lane connects.
    pub(crate) fn connect(&self, addresses: &Addresses, roster: &Roster) {
        let mut lanes = self.lanes.write().unwrap();
        lanes.retain(|peer, _| addresses.contains_key(peer));
        for (&peer, address) in addresses {
            let lane = |name| Lane::start(name, peer, address, &self.credentials, &self.counters);
            let lanes =
                lanes.entry(peer).or_insert_with(|| Lanes { urgent: lane("to"), bulk: lane("bulk-to") });
            lanes.urgent.announce(roster);
        }
    }

    pub(crate) fn disconnect(&self) {
        self.lanes.write().unwrap().clear();
    }

    /// Takes all of `frames`, and never waits for the network.
    pub(crate) fn send(&self, frames: &mut Vec<(ServerId, PeerFrame)>) {
        for (&peer, lanes) in self.lanes.read().unwrap().iter() {
            for (lane, bulk) in [(&lanes.urgent, false), (&lanes.bulk, true)] {
                let mine = frames.extract_if(.., |(to, frame)| *to == peer && frame.is_bulk() == bulk);
                lane.send(mine.map(|(_, frame)| frame));
            }
        }
        frames.clear();
    }

    /// Sends `notes` to every other server. Only the one that leads their shard heeds them.
    pub(crate) fn broadcast(&self, from: ShardId, notes: &[(ShardId, Note)]) {
        for lanes in self.lanes.read().unwrap().values() {
            lanes.urgent.send(notes.iter().map(|&(to, note)| PeerFrame::Note { from, to, note }));
        }
    }
}

/// The receiving side of one lane, until it ends.
pub(crate) fn listen(shared: &Shared, peer: ServerId, link: Link, guest: Guest) {
    let mut link = BlockingLink::new(link);
    while !shared.is_stopping() && shared.membership.is_peer(peer) {
        let frame = link.try_receive(MAX_FRAME_BYTES);
        shared.counters.peer_traffic.add(link.take_traffic());
        match frame {
            Ok(Some(frame)) => deliver(shared, peer, frame),
            Ok(None) => {}
            Err(reason) => {
                debug!(%peer, %reason, "a lane from another server has ended");
                break;
            }
        }
    }
    drop(guest);
    if !shared.guests.has_any(Role::Server(peer)) {
        shared.shards.iter().for_each(|shard| shard.on_peer_lost(peer));
    }
}

fn deliver(shared: &Shared, peer: ServerId, frame: PeerFrame) {
    match frame {
        PeerFrame::Replica(shard, message) => {
            if let Some(shard) = shared.shard(shard) {
                shard.on_message(peer, message);
            }
        }
        PeerFrame::Note { from, to, note } => {
            if let Some(shard) = shared.shard(to) {
                shard.offer(ShardInput::Note { from, note });
            }
        }
        PeerFrame::Capacity(report) => shared.capacity.on_report(peer, report),
        PeerFrame::Roster(roster) => {
            if let Err(error) = shared.adopt(roster) {
                error!("{error:#}");
            }
        }
    }
}

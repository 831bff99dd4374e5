//! Sending to other servers.
//!
//! Each server dials each other one twice, and only sends on what it dialled: one lane for checkpoints and one
//! for everything else, so that no heartbeat waits behind a checkpoint. Lanes have their own sockets and threads.
//! A lane keeps order, but drops what it cannot send; Raft and the shards' notes both repeat themselves.

mod frame;
mod lane;

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock};

use deputy_net::{Addresses, Credentials, Roster};
use deputy_proto::{Note, ServerId, ShardId};

pub(crate) use self::frame::PeerFrame;
use self::lane::Lane;
use crate::counters::Counters;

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

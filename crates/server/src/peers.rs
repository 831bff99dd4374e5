//! Sending to other servers.
//!
//! Each server dials each other one twice, and only sends on what it dialled: one link for checkpoints and one
//! for everything else, so that no heartbeat waits behind a checkpoint. Each link has a [`Sender`], with its own thread.
//! A sender keeps order, but drops what it cannot send; Raft and the shards' notes both repeat themselves.

mod frame;
mod sender;

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock};

use deputy_net::{Addresses, Credentials, Roster};
use deputy_proto::{ServerId, ShardId};

pub(crate) use self::frame::PeerFrame;
use self::sender::Sender;
pub(crate) use self::sender::Urgency;
use crate::capacity::Report;
use crate::counters::Counters;

pub(crate) struct Peers {
    credentials: Credentials,
    counters: Arc<Counters>,
    senders: RwLock<BTreeMap<ServerId, Senders>>,
}

struct Senders {
    address: String,
    urgent: Sender,
    bulk: Sender,
}

impl Peers {
    pub(crate) fn new(credentials: Credentials, counters: Arc<Counters>) -> Arc<Peers> {
        Arc::new(Peers { credentials, counters, senders: RwLock::default() })
    }

    /// Keeps links to exactly these servers, and tells them `roster` now and whenever a link is made.
    pub(crate) fn connect(&self, addresses: &Addresses, roster: &Roster) {
        let mut senders = self.senders.write().unwrap();
        senders.retain(|peer, senders| addresses.get(peer) == Some(&senders.address));
        for (&peer, address) in addresses {
            let sender = |name| Sender::start(name, peer, address, &self.credentials, &self.counters);
            let senders = senders.entry(peer).or_insert_with(|| Senders {
                address: address.clone(),
                urgent: sender("to"),
                bulk: sender("bulk-to"),
            });
            senders.urgent.announce(roster);
        }
    }

    pub(crate) fn announce(&self, roster: &Roster) {
        self.senders.read().unwrap().values().for_each(|senders| senders.urgent.announce(roster));
    }

    pub(crate) fn disconnect(&self) {
        self.senders.write().unwrap().clear();
    }

    /// Tells every other server now, and whenever a link to it is made.
    pub(crate) fn report(&self, report: Report) {
        self.senders.read().unwrap().values().for_each(|senders| senders.urgent.report(report));
    }

    pub(crate) fn send_census(&self, shard: ShardId, census: &bytes::Bytes, may_relay: bool) {
        for senders in self.senders.read().unwrap().values() {
            senders.bulk.send(
                [PeerFrame::Census { shard, census: census.clone(), may_relay }]
                    .into_iter()
                    .map(|it| (it, Urgency::Now)),
            );
        }
    }

    /// Takes all of `frames`, and never waits for the network.
    pub(crate) fn send(&self, frames: &mut Vec<(ServerId, PeerFrame)>) {
        self.send_each(&mut frames.drain(..).map(|(to, frame)| (to, frame, Urgency::Now)).collect());
    }

    /// The same for frames of any urgency.
    pub(crate) fn send_each(&self, frames: &mut Vec<(ServerId, PeerFrame, Urgency)>) {
        for (&peer, senders) in self.senders.read().unwrap().iter() {
            for (sender, bulk) in [(&senders.urgent, false), (&senders.bulk, true)] {
                let mine = frames.extract_if(.., |(to, frame, _)| *to == peer && frame.is_bulk() == bulk);
                sender.send(mine.map(|(_, frame, urgency)| (frame, urgency)));
            }
        }
        frames.clear();
    }

    /// Each other server, and whether this one is connected to it.
    pub(crate) fn links(&self) -> Vec<(ServerId, bool)> {
        self.senders.read().unwrap().iter().map(|(&peer, it)| (peer, it.urgent.is_connected())).collect()
    }

    /// Whether the link to `peer` is up, and its packets were getting through when it was last written to.
    pub(crate) fn is_sound(&self, peer: ServerId) -> bool {
        self.senders.read().unwrap().get(&peer).is_some_and(|it| it.urgent.is_sound())
    }

    pub(crate) fn ids(&self) -> Vec<ServerId> {
        self.senders.read().unwrap().keys().copied().collect()
    }
}

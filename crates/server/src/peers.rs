//! Sending to other servers.
//!
//! Each server dials each other one twice: one link for checkpoints and one for everything else, so that no heartbeat waits behind a
//! checkpoint. Each link has a [`Sender`], with its own thread. The server with the lower id offers its second link to the other, which
//! then leaves its own idle. So answers carry TCP's acknowledgements, which would otherwise be a third of the packets.
//! A sender keeps order, but drops what it cannot send; Raft and the shards' notes both repeat themselves.

mod frame;
mod sender;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, RwLock};

use deputy_net::{Addresses, BlockingLink, Credentials, LinkWriter, Role, Roster};
use deputy_proto::{ServerId, ShardId};

pub(crate) use self::frame::PeerFrame;
pub(crate) use self::sender::Urgency;
use self::sender::{Reader, Sender, Sharing};
use crate::capacity::Report;
use crate::counters::Counters;

pub(crate) struct Peers {
    credentials: Credentials,
    counters: Arc<Counters>,
    reader: Reader,
    senders: RwLock<BTreeMap<ServerId, Senders>>,
}

struct Senders {
    address: String,
    urgent: Sender,
    bulk: Sender,
}

impl Peers {
    pub(crate) fn new(credentials: Credentials, counters: Arc<Counters>) -> Arc<Peers> {
        Arc::new(Peers { credentials, counters, reader: Reader::default(), senders: RwLock::default() })
    }

    /// `read` starts a thread for each link that this server offers.
    pub(crate) fn read_with(
        &self,
        read: impl Fn(ServerId, BlockingLink) -> io::Result<()> + Send + Sync + 'static,
    ) {
        self.reader.get_or_init(|| Box::new(read));
    }

    pub(crate) fn on_invitation(&self, peer: ServerId, nonce: u64) {
        self.senders.read().unwrap().get(&peer).into_iter().for_each(|it| it.urgent.on_invitation(nonce));
    }

    pub(crate) fn on_offer(&self, peer: ServerId, nonce: u64, link: LinkWriter) {
        if let Some(senders) = self.senders.read().unwrap().get(&peer) {
            senders.urgent.on_offer(nonce, link);
        }
    }

    fn sharing_with(&self, peer: ServerId) -> Sharing {
        match self.credentials.role() {
            Role::Server(own) if own < peer => Sharing::Offers(self.reader.clone()),
            _ => Sharing::Invites,
        }
    }

    /// Keeps links to exactly these servers, and tells them `roster` now and whenever a link is made.
    pub(crate) fn connect(&self, addresses: &Addresses, roster: &Roster) {
        let mut senders = self.senders.write().unwrap();
        senders.retain(|peer, senders| addresses.get(peer) == Some(&senders.address));
        for (&peer, address) in addresses {
            let sender = |name, sharing| {
                Sender::start(name, peer, address, &self.credentials, &self.counters, sharing)
            };
            let senders = senders.entry(peer).or_insert_with(|| Senders {
                address: address.clone(),
                urgent: sender("to", self.sharing_with(peer)),
                bulk: sender("bulk-to", Sharing::Never),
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

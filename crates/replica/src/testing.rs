//! What the parts' own tests start from: server 0 of three, with a checkpoint of the first entry.

#[path = "../tests/protocol/ledger.rs"]
mod ledger;

use deputy_proto::{ServerId, ShardId};

pub(crate) use self::ledger::Ledger;
use crate::applier::Applier;
use crate::checkpoint::Header;
use crate::config::{Config, Limits};
use crate::entry::{Entry, Payload, Position};
use crate::membership::Membership;
use crate::message::{Body, Incarnation, PeerMessage, Replication, Report};
use crate::peers::Peers;
use crate::raft_adapter::Raft;
use crate::raft_message::RaftMessage;
use crate::storage::HardState;
use crate::writes::Writes;

pub(crate) const BASE: Position = Position { term: 1, index: 1 };

pub(crate) fn members() -> Membership {
    Membership::initial((0..3).map(ServerId).collect())
}

pub(crate) fn entry(term: u64, index: u64) -> Entry {
    Entry { position: Position { term, index }, payload: Payload::Data(vec![0; 8].into()) }
}

fn hard_state() -> HardState {
    HardState { term: 1, commit: BASE, members: members(), is_intact: true, ..HardState::default() }
}

pub(crate) fn raft_with_entries(count: u64) -> Raft {
    let servers = members().voters;
    let config =
        Config { shard: ShardId(0), server: ServerId(0), servers, seed: 0, limits: Limits::default() };
    Raft::new(&config, &hard_state(), BASE, &members(), (2..2 + count).map(|index| entry(1, index)).collect())
}

pub(crate) fn applier() -> Applier<Ledger> {
    Applier::new(0, Some((Header { position: BASE, members: members(), cuts: Vec::new() }, Vec::new())), None)
}

/// Has `from` report that all is well with it.
pub(crate) fn receive_report(peers: &mut Peers, from: ServerId) {
    receive_report_with(peers, from, Report::default());
}

/// The same, but for what `rest` says of its disk and its clients.
pub(crate) fn receive_report_with(peers: &mut Peers, from: ServerId, rest: Report) {
    peers.request_report(from);
    let Some((_, PeerMessage { sender, body: Body::ReportRequest { nonce }, .. })) = peers.poll_message()
    else {
        panic!("no report was requested");
    };
    let report = Box::new(Report { is_current: true, is_keeping_up: true, ..rest });
    let body = Body::Report { nonce, report, knows_another: false, replaced: Vec::new() };
    peers.receive(from, PeerMessage { sender: Incarnation(from.0.into()), addressee: Some(sender), body });
}

pub(crate) fn sent(peers: &mut Peers) -> Vec<Replication> {
    let bodies = std::iter::from_fn(|| peers.poll_message()).map(|(_, message)| message.body);
    bodies
        .filter_map(|body| if let Body::Replication(message) = body { Some(message) } else { None })
        .collect()
}

pub(crate) struct Parts {
    pub raft: Raft,
    pub peers: Peers,
    pub writes: Writes,
}

impl Parts {
    /// It knows the incarnation of server 1.
    pub(crate) fn of_follower() -> Parts {
        let mut peers = Peers::new(ServerId(0), Incarnation(0));
        receive_report(&mut peers, ServerId(1));
        Parts { raft: raft_with_entries(0), peers, writes: Writes::new(hard_state(), false) }
    }

    /// Server 1 has elected it in term 2, and has acknowledged that term's first entry.
    pub(crate) fn of_leader() -> Parts {
        let mut parts = Parts::of_follower();
        let raft = &mut parts.raft;
        raft.campaign();
        for is_pre_vote in [true, false] {
            raft.step(ServerId(1), 2, RaftMessage::Vote { is_pre_vote, is_granted: true, commit: BASE });
        }
        let ready = raft.ready().unwrap();
        raft.on_persisted(ready.id);
        raft.step(ServerId(1), 2, RaftMessage::AppendAccepted { index: 2 });
        parts
    }
}

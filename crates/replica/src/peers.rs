//! The other replicas of this shard: which incarnation of each is the present one, and what it last reported.
//!
//! A peer that restarts may have forgotten what it acknowledged. So nothing from its earlier incarnation may be
//! believed once the new one has spoken, and nothing meant for the earlier one may reach the new one.
//! Incarnations have no order, and a message may be arbitrarily late. One therefore counts as present only after it
//! has echoed a nonce that was first sent after the last sign of a restart.
//!
//! One that does so after another has [taken its place](crate::succession) was only frozen,
//! and is told to start again. A peer that has restarted since may not know. But that peer has then
//! met another incarnation of it later than it met the peer's predecessor, from which it can tell by itself.

use std::collections::{BTreeMap, VecDeque};

use deputy_proto::ServerId;

use crate::entry::Position;
use crate::membership::Membership;
use crate::message::{Body, Incarnation, PeerMessage, Replication, Report};
use crate::succession::Succession;

pub(crate) struct Peers {
    server: ServerId,
    incarnation: Incarnation,
    tick: u64,
    /// How many more there would have been, had none come late.
    missed_ticks: u64,
    by_id: BTreeMap<ServerId, Peer>,
    successions: BTreeMap<ServerId, Succession>,
    /// Emptied in every round.
    outgoing: VecDeque<(ServerId, PeerMessage)>,
}

#[derive(Default)]
struct Peer {
    /// `None` until the peer has reported, and again from when it seems to have restarted.
    incarnation: Option<Incarnation>,
    nonce: u64,
    /// The tick at which that nonce was last sent.
    asked_at: Option<u64>,
    /// It dates from our present incarnation, though perhaps not from the peer's.
    report: Option<Report>,
    /// The tick at which its present incarnation last took part in Raft.
    active_at: Option<u64>,
    /// The tick at which any message last came from it.
    seen_at: u64,
    /// How many ticks had been missed by then.
    missed_before: u64,
}

impl Peer {
    /// Believes nothing more from it until an incarnation has echoed a new nonce.
    fn forget_incarnation(&mut self) {
        if self.incarnation.take().is_some() {
            (self.nonce, self.asked_at, self.active_at) = (self.nonce + 1, None, None);
        }
    }
}

/// What a message has turned out to be.
pub(crate) struct Received {
    /// If so, what the sender has acknowledged must be forgotten.
    pub may_have_restarted: bool,
    pub content: Option<Content>,
}

pub(crate) enum Content {
    /// To be answered with [`Peers::send_report`].
    ReportRequest(ReportRequest),
    /// The sender has reported that these are committed.
    Report { members: Membership, commit: Position },
    /// From the sender's present incarnation to ours.
    Replication(Replication),
    /// The sender has seen another incarnation take the place of ours.
    Replaced,
}

pub(crate) struct ReportRequest {
    from: ServerId,
    incarnation: Incarnation,
    nonce: u64,
}

impl Peers {
    pub(crate) fn new(server: ServerId, incarnation: Incarnation) -> Peers {
        let (by_id, successions, outgoing) = Default::default();
        Peers { server, incarnation, tick: 0, missed_ticks: 0, by_id, successions, outgoing }
    }

    pub(crate) fn set_tick(&mut self, tick: u64) {
        self.tick = tick;
    }

    pub(crate) fn set_missed_ticks(&mut self, ticks: u64) {
        self.missed_ticks = ticks;
    }

    pub(crate) fn receive(&mut self, from: ServerId, message: PeerMessage) -> Received {
        let PeerMessage { sender, addressee, body } = message;
        let peer = self.by_id.entry(from).or_default();
        (peer.seen_at, peer.missed_before) = (self.tick, self.missed_ticks);
        let is_stranger = peer.incarnation != Some(sender);
        let is_for_us = addressee == Some(self.incarnation);
        let content = match body {
            Body::Report { nonce, report, knows_another, replaced } => {
                if !(is_for_us && nonce == peer.nonce && report.is_well_formed()) {
                    return Received { may_have_restarted: false, content: None };
                }
                let succession = self.successions.entry(from).or_default();
                if succession.is_replaced(sender) {
                    let (addressee, body) = (Some(sender), Body::Replaced);
                    self.post(from, PeerMessage { sender: self.incarnation, addressee, body });
                    return Received { may_have_restarted: false, content: None };
                }
                succession.meet(sender);
                if succession.on_report() && knows_another {
                    return Received { may_have_restarted: true, content: Some(Content::Replaced) };
                }
                let content =
                    Some(Content::Report { members: report.members.clone(), commit: report.commit });
                (peer.nonce, peer.incarnation, peer.report) = (nonce + 1, Some(sender), Some(*report));
                replaced
                    .into_iter()
                    .for_each(|(server, incarnation)| self.note_replaced(server, incarnation));
                return Received { may_have_restarted: is_stranger, content };
            }
            Body::ReportRequest { nonce } => {
                Some(Content::ReportRequest(ReportRequest { from, incarnation: sender, nonce }))
            }
            Body::Replaced => is_for_us.then_some(Content::Replaced),
            Body::Replication(message) => {
                (is_for_us && !is_stranger).then_some(Content::Replication(message))
            }
        };
        if is_stranger {
            peer.forget_incarnation();
        }
        // This also tells a sender that has addressed an earlier incarnation of ours that we have restarted.
        if is_stranger || content.is_none() {
            self.request_report(from);
        }
        Received { may_have_restarted: is_stranger, content }
    }

    fn note_replaced(&mut self, server: ServerId, incarnation: Incarnation) {
        self.successions.entry(server).or_default().note_replaced(incarnation);
        if let Some(peer) = self.by_id.get_mut(&server).filter(|peer| peer.incarnation == Some(incarnation)) {
            peer.forget_incarnation();
        }
    }

    /// Once a tick at most.
    pub(crate) fn request_report(&mut self, to: ServerId) {
        if to == self.server {
            return;
        }
        let peer = self.by_id.entry(to).or_default();
        if peer.asked_at.replace(self.tick) != Some(self.tick) {
            let body = Body::ReportRequest { nonce: peer.nonce };
            self.post(to, PeerMessage { sender: self.incarnation, addressee: None, body });
        }
    }

    pub(crate) fn send_report(&mut self, request: ReportRequest, report: Report) {
        let succession = self.successions.entry(request.from).or_default();
        succession.meet(request.incarnation);
        let knows_another = succession.has_met_other_than(request.incarnation);
        let of_members = self.successions.iter().filter(|(server, _)| report.members.contains(**server));
        let replaced = of_members.flat_map(|(&server, it)| it.lately_replaced().map(move |it| (server, it)));
        let replaced = replaced.collect();
        let body = Body::Report { nonce: request.nonce, report: Box::new(report), knows_another, replaced };
        self.post(
            request.from,
            PeerMessage { sender: self.incarnation, addressee: Some(request.incarnation), body },
        );
    }

    pub(crate) fn send(&mut self, to: ServerId, message: Replication) {
        if let Some(message) = self.address(to, message) {
            self.post(to, message);
        }
    }

    /// Binds `message` to the present incarnation of `to`. If that is not known, drops it and asks.
    pub(crate) fn address(&mut self, to: ServerId, message: Replication) -> Option<PeerMessage> {
        let addressee = self.by_id.get(&to).and_then(|peer| peer.incarnation);
        if addressee.is_none() {
            self.request_report(to);
            return None;
        }
        Some(PeerMessage { sender: self.incarnation, addressee, body: Body::Replication(message) })
    }

    pub(crate) fn post(&mut self, to: ServerId, message: PeerMessage) {
        self.outgoing.push_back((to, message));
    }

    pub(crate) fn poll_message(&mut self) -> Option<(ServerId, PeerMessage)> {
        self.outgoing.pop_front()
    }

    /// Starts afresh as another incarnation. What has been posted still leaves.
    pub(crate) fn reincarnate(&mut self, incarnation: Incarnation) {
        (self.incarnation, self.by_id, self.successions) = (incarnation, BTreeMap::new(), BTreeMap::new());
    }

    /// Drops the reports of those that have been silent for `ticks`.
    pub(crate) fn forget_silent(&mut self, ticks: u64) {
        let silent = self.by_id.values_mut().filter(|peer| self.tick - peer.seen_at >= ticks);
        silent.for_each(|peer| peer.report = None);
    }

    pub(crate) fn report(&self, server: ServerId) -> Option<&Report> {
        self.by_id.get(&server)?.report.as_ref()
    }

    pub(crate) fn reports(&self) -> impl Iterator<Item = (ServerId, &Report)> {
        self.by_id.iter().filter_map(|(server, peer)| Some((*server, peer.report.as_ref()?)))
    }

    /// The leader of the latest term that anybody has reported one for, unless that is this server.
    pub(crate) fn reported_leader(&self) -> Option<ServerId> {
        let latest = self.reports().filter_map(|(_, report)| Some((report.term, report.leader?))).max();
        latest.map(|(_, leader)| leader).filter(|leader| *leader != self.server)
    }

    /// If the reported leader has been silent for so many `ticks`, one of its followers that has not.
    pub(crate) fn way_around_silence(&self, ticks: u64) -> Option<ServerId> {
        let leader = self.reported_leader().filter(|leader| self.silence(*leader) >= ticks)?;
        let followers = self.reports().filter(|(_, report)| report.leader == Some(leader));
        followers.map(|(server, _)| server).find(|server| self.silence(*server) < ticks)
    }

    /// Notes that `server` has taken part in Raft.
    pub(crate) fn note_active(&mut self, server: ServerId) {
        self.by_id.entry(server).or_default().active_at = Some(self.tick);
    }

    pub(crate) fn was_active(&self, server: ServerId, within_ticks: u64) -> bool {
        let active_at = self.by_id.get(&server).and_then(|peer| peer.active_at);
        active_at.is_some_and(|tick| self.tick - tick <= within_ticks)
    }

    /// For how many ticks nothing at all has come from `server`.
    pub(crate) fn silence(&self, server: ServerId) -> u64 {
        self.tick - self.by_id.get(&server).map_or(0, |peer| peer.seen_at)
    }

    /// The same with the ticks that were missed, so that it keeps to the clock on a busy machine.
    pub(crate) fn absence(&self, server: ServerId) -> u64 {
        self.silence(server) + self.missed_ticks
            - self.by_id.get(&server).map_or(0, |peer| peer.missed_before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: Incarnation = Incarnation(7);
    const OLD: Incarnation = Incarnation(1);
    const NEW: Incarnation = Incarnation(2);
    const PEER: ServerId = ServerId(1);

    /// Asks for a report at `tick`, and returns the nonce.
    fn ask(peers: &mut Peers, tick: u64) -> u64 {
        peers.set_tick(tick);
        peers.request_report(PEER);
        match std::iter::from_fn(|| peers.poll_message()).last().unwrap().1.body {
            Body::ReportRequest { nonce } => nonce,
            other => panic!("{other:?}"),
        }
    }

    fn is_taken(peers: &mut Peers, sender: Incarnation, addressee: Incarnation, body: Body) -> bool {
        peers.receive(PEER, PeerMessage { sender, addressee: Some(addressee), body }).content.is_some()
    }

    fn report(nonce: u64) -> Body {
        Body::Report { nonce, report: Box::default(), knows_another: false, replaced: Vec::new() }
    }

    fn traffic() -> Body {
        Body::Replication(Replication::Stranded { clients: 1 })
    }

    #[test]
    fn an_earlier_incarnation_cannot_come_back_through_late_answers() {
        let peers = &mut Peers::new(ServerId(0), OWN);
        let first = ask(peers, 0);
        assert!(is_taken(peers, OLD, OWN, report(first)));
        let second = ask(peers, 1);

        assert!(!is_taken(peers, NEW, OWN, traffic()));
        assert!(!is_taken(peers, OLD, OWN, report(second)));
        assert!(!is_taken(peers, OLD, OWN, traffic()));
        let third = ask(peers, 2);
        assert!(is_taken(peers, NEW, OWN, report(third)));
        assert!(!is_taken(peers, OLD, OWN, report(first)));
        assert!(is_taken(peers, NEW, OWN, traffic()));
    }

    #[test]
    fn nothing_is_taken_that_was_meant_for_an_earlier_incarnation_of_ours() {
        let peers = &mut Peers::new(ServerId(0), OWN);
        let nonce = ask(peers, 0);
        assert!(!is_taken(peers, NEW, OLD, report(nonce)));
        assert!(is_taken(peers, NEW, OWN, report(nonce)));
        assert!(!is_taken(peers, NEW, OLD, traffic()));
    }
}

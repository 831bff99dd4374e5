//! Addressing messages. Each is for one life of its addressee, and waits for none: see [`crate::peers`].

use deputy_proto::ServerId;
use raft::eraftpb::{Message, MessageType};

use super::{Action, Replica};
use crate::machine::Machine;
use crate::message::{Body, Life, PeerMessage};
use crate::raft_message::{RaftMessage, server_id};

impl<M: Machine> Replica<M> {
    pub(super) fn probe(&mut self, to: ServerId) {
        if to != self.config.server
            && let Some(challenge) = self.peers.entry(to).or_default().probe(self.ticks)
        {
            self.send_to_life(to, None, Body::Probe { challenge });
        }
    }

    pub(super) fn send_to_life(&mut self, to: ServerId, addressee: Option<Life>, body: Body) {
        self.actions
            .push_back(Action::Send { to, message: PeerMessage { sender: self.life, addressee, body } });
    }

    pub(super) fn send(&mut self, to: ServerId, body: Body) {
        if let Some(message) = self.address(to, body) {
            self.actions.push_back(Action::Send { to, message });
        }
    }

    /// `None` if the present life of `to` is not known. A probe then goes instead.
    fn address(&mut self, to: ServerId, body: Body) -> Option<PeerMessage> {
        let addressee = self.peers.get(&to).and_then(|peer| peer.life());
        if addressee.is_none() {
            self.probe(to);
            return None;
        }
        Some(PeerMessage { sender: self.life, addressee, body })
    }

    /// Such a voter gets no entries, so the voters that remain must commit its demotion by themselves. Otherwise
    /// one lost disk could leave the only copy of a committed entry on a server that can no longer be elected.
    fn is_being_demoted(&self, server: ServerId) -> bool {
        let mut later = self.log().memberships().filter(|later| later.version > self.members.version);
        self.members.voters.contains(&server) && later.any(|later| later.learners.contains(&server))
    }

    pub(super) fn translate(&mut self, message: Message) -> Option<(ServerId, PeerMessage)> {
        let (to, term) = (server_id(message.to)?, message.term);
        let message = match message.msg_type {
            MessageType::MsgSnapshot => self.checkpoints.offer(),
            MessageType::MsgAppend if self.is_being_demoted(to) => return None,
            _ => RaftMessage::from_raft(message)?,
        };
        Some((to, self.address(to, Body::Raft { term, message })?))
    }
}

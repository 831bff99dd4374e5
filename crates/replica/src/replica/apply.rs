//! The machine's side: telling it who leads, taking its proposals, and applying what is committed.

use deputy_proto::{Instant, ServerId};
use raft::eraftpb::{ConfChange, ConfChangeType};

use super::Replica;
use super::recovery::OVERRIDE_TERM_GAP;
use crate::entry::{Entry, Payload};
use crate::machine::Machine;
use crate::membership::Membership;
use crate::raft_message::{raft_id, server_id};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Duty {
    Lead { term: u64 },
    Follow(Option<ServerId>),
}

impl<M: Machine> Replica<M> {
    /// Who leads, as far as this replica knows or has been told.
    pub(super) fn leader(&self) -> Option<ServerId> {
        if self.takes_part() {
            return server_id(self.node.raft.leader_id);
        }
        let reports = self.peers.values().filter_map(|peer| peer.report.as_ref());
        let latest = reports.filter_map(|report| Some((report.term, report.leader?))).max();
        latest.map(|(_, leader)| leader).filter(|leader| *leader != self.config.server)
    }

    pub(super) fn assign_duty(&mut self, now: Instant) {
        if self.is_leading() {
            return;
        }
        let follow = Duty::Follow(self.leader());
        if self.duty != follow {
            self.duty = follow;
            self.machine.follow(self.leader());
        }
        if self.is_elected() && self.applied == self.last() {
            self.duty = Duty::Lead { term: self.node.raft.term };
            self.counters.elections_won += 1;
            self.steering.take_office(self.ticks);
            self.machine.lead(now, self.node.raft.term / OVERRIDE_TERM_GAP);
        }
    }

    pub(super) fn propose(&mut self, now: Instant) {
        // During a handover proposals wait in the machine, so that none is lost if the handover fails.
        if !self.is_leading() || self.node.raft.lead_transferee.is_some() {
            return;
        }
        while let Some(entry) = self.machine.propose(now) {
            self.node
                .propose(Vec::new(), entry)
                .expect("a leader that is not handing over takes every proposal");
        }
    }

    pub(super) fn apply_committed(&mut self, now: Instant) {
        if self.committed.is_empty() {
            return;
        }
        for Entry { position, payload } in std::mem::take(&mut self.committed) {
            match payload {
                Payload::Data(data) if data.is_empty() => {}
                Payload::Data(data) => {
                    if let Err(error) = self.machine.apply(now, &data) {
                        panic!(
                            "entry {} of shard {} cannot be applied: {error}",
                            position.index, self.config.shard
                        );
                    }
                }
                Payload::Members(members) => self.apply_members(*members),
            }
            self.applied = position;
        }
        self.node.advance_apply_to(self.applied.index);
        self.node.mut_store().evict(self.applied.index, self.config.limits.cached_log_bytes);
    }

    fn apply_members(&mut self, new: Membership) {
        let old = std::mem::replace(&mut self.members, new.clone());
        let voters = new.voters.iter().filter(|server| !old.voters.contains(server));
        let learners = new.learners.iter().filter(|server| !old.learners.contains(server));
        let changes = (voters.map(|server| (ConfChangeType::AddNode, *server)))
            .chain(learners.map(|server| (ConfChangeType::AddLearnerNode, *server)))
            .chain(
                old.members()
                    .filter(|server| !new.contains(*server))
                    .map(|s| (ConfChangeType::RemoveNode, s)),
            );
        for (change_type, server) in changes {
            let change = ConfChange { change_type, node_id: raft_id(server), ..ConfChange::default() };
            self.node.apply_conf_change(&change).expect("a valid membership keeps a voter");
        }
    }
}

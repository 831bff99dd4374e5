//! The leader's part in placement: moving the shard a step at a time, and handing over to a preferred leader.

use deputy_proto::{ServerId, encode, probe};
use raft::ProgressState;
use raft::eraftpb::ConfChange;

use super::Replica;
use crate::machine::Machine;
use crate::membership::Membership;
use crate::raft_message::raft_id;

/// A new leader serves this long before it hands over, and waits this long after each attempt.
const FIRST_HANDOVER_TICKS: u64 = 20;
const NEXT_HANDOVER_TICKS: u64 = 100;
/// A follower is fit if it has spoken this recently, and holds what was committed about this long ago.
const FIT_TICKS: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlaceError {
    #[error("this server does not lead the shard")]
    NotLeader,
    #[error("the shard is in the middle of another change; try again")]
    Busy,
    #[error("a placement names at least one server, and none twice")]
    Invalid,
}

#[derive(Default)]
pub(super) struct Steering {
    next_handover_at: u64,
    recent_commit: u64,
}

impl Steering {
    pub(super) fn take_office(&mut self, ticks: u64) {
        *self = Steering { next_handover_at: ticks + FIRST_HANDOVER_TICKS, recent_commit: u64::MAX };
    }
}

impl<M: Machine> Replica<M> {
    /// Proposes that the shard move to `placement`. Once the status shows it, the move completes by itself.
    pub fn place(&mut self, placement: Vec<ServerId>) -> Result<(), PlaceError> {
        let members = self.members.placed(placement);
        if !self.is_leading() {
            Err(PlaceError::NotLeader)
        } else if !members.is_valid() {
            Err(PlaceError::Invalid)
        } else if self.is_changing() {
            Err(PlaceError::Busy)
        } else {
            if members.placement != self.members.placement {
                self.propose_members(&members);
            }
            Ok(())
        }
    }

    fn is_changing(&self) -> bool {
        self.node.raft.has_pending_conf() || self.node.raft.lead_transferee.is_some()
    }

    fn propose_members(&mut self, members: &Membership) {
        let proposed = self.node.propose_conf_change(encode(members), ConfChange::default());
        proposed.expect("a leader that is not handing over takes every proposal");
    }

    fn is_fit(&self, server: ServerId) -> bool {
        let progress = self.node.raft.prs().get(raft_id(server));
        let report = self.peers.get(&server).and_then(|peer| peer.report.as_ref());
        self.has_heard(server, FIT_TICKS)
            && progress.is_some_and(|it| {
                // After a checkpoint with nothing behind it, Raft goes on probing until there is a new entry.
                let is_in_step = it.state == ProgressState::Replicate || it.matched == self.last().index;
                is_in_step && it.matched >= self.steering.recent_commit
            })
            && report.is_some_and(|report| report.is_current && report.is_keeping_up)
    }

    pub(super) fn tick_steering(&mut self) {
        let is_stalled = self.is_elected() && self.writes.is_stalled(self.ticks);
        if !self.is_leading() && !is_stalled {
            return;
        }
        if let Some(heir) = self.heir(is_stalled) {
            probe::reached("replica: a leader handed over");
            self.steering.next_handover_at = self.ticks + NEXT_HANDOVER_TICKS;
            self.counters.handovers += 1;
            self.node.transfer_leader(raft_id(heir));
        } else if self.is_leading()
            && !self.is_changing()
            && let Some(members) = self.members.next_step(self.config.server, |server| self.is_fit(server))
        {
            self.propose_members(&members);
        }
        if self.ticks.is_multiple_of(FIT_TICKS) {
            self.steering.recent_commit = self.commit_index();
        }
    }

    /// The voter to hand over to now: one that is preferred to this replica, or any if its own disk has stalled.
    fn heir(&self, is_stalled: bool) -> Option<ServerId> {
        if self.ticks < self.steering.next_handover_at || (self.is_changing() && !is_stalled) {
            return None;
        }
        let placement = self.members.placement.iter().copied();
        let mut preferred = placement.take_while(|server| is_stalled || *server != self.config.server);
        preferred.find(|server| self.members.voters.contains(server) && self.is_fit(*server))
    }
}

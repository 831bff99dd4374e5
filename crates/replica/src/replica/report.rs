//! What a replica says of itself, to its peers and to the operator.

use raft::StateRole;

use super::election::LOYALTY_TICKS;
use super::{Phase, Replica};
use crate::machine::Machine;
use crate::message::Report;
use crate::status::{FollowerStatus, Role, Status, Waiting};

/// A replica keeps up while its unapplied entries take no more than this part of the backlog allowed.
const BACKLOG_PARTS: u64 = 8;

impl<M: Machine> Replica<M> {
    pub(super) fn report(&self) -> Report {
        let members = self.standing.members.clone();
        let backlog_bytes = self.log().bytes_between(self.applied.index, self.commit_index());
        let later = self.log().memberships().filter(|later| later.version > members.version);
        Report {
            term: self.node.raft.term,
            last: self.last(),
            commit: self.standing.commit,
            proposed: later.cloned().collect(),
            members,
            leader: self.leader().filter(|_| self.takes_part()),
            is_intact: self.standing.is_intact,
            is_current: self.phase == Phase::Current,
            is_keeping_up: backlog_bytes <= self.config.limits.backlog_bytes / BACKLOG_PARTS
                && !self.writes.is_stalled(self.ticks),
            sync_ticks: self.writes.sync_ticks(self.ticks),
            is_out_of_reach: self.steering.is_out_of_reach(self.ticks),
        }
    }

    pub(super) fn waiting(&self) -> Option<Waiting> {
        if self.writes.is_stalled(self.ticks) {
            return Some(Waiting::Disk);
        }
        let is_leaderless = self.takes_part() && self.leader().is_none();
        (self.fetch.as_ref().map(|fetch| fetch.progress()))
            .or_else(|| self.obstacle())
            .or(is_leaderless.then_some(Waiting::Election))
    }

    fn role(&self) -> Role {
        match self.phase {
            Phase::Spare => Role::Spare,
            Phase::Surveying | Phase::CatchingUp { .. } | Phase::Diverged => Role::Recovering,
            Phase::Current if self.is_leading() => Role::Leader,
            Phase::Current if self.node.raft.state != StateRole::Follower => Role::Candidate,
            Phase::Current if self.standing.members.learners.contains(&self.config.server) => Role::Learner,
            Phase::Current => Role::Follower,
        }
    }

    pub fn status(&self) -> Status {
        let follower = |(server, progress): (_, &raft::Progress)| FollowerStatus {
            server,
            matched_index: progress.matched,
            is_answering: self.has_heard(server, LOYALTY_TICKS as u64),
        };
        let mut followers: Vec<_> = self.followers().map(follower).collect();
        followers.sort_by_key(|follower| follower.server);
        Status {
            shard: self.config.shard,
            role: self.role(),
            waiting: self.waiting(),
            leader: self.leader(),
            term: self.node.raft.term,
            membership: self.standing.members.clone(),
            last_index: self.last().index,
            commit_index: self.commit_index(),
            applied_index: self.applied.index,
            log_bytes: self.log().bytes_after(0),
            checkpoint_index: self.checkpoints.position.index,
            checkpoint_bytes: self.checkpoints.bytes,
            followers,
            out_of_reach: self.out_of_reach(),
            counters: self.counters,
        }
    }
}

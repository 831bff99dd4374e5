//! When to stand for election.
//!
//! The library would draw its timeout from the thread's generator, so we keep that timer ourselves.
//! Every election begins with a trial round, which disturbs nobody if the others still hear from a leader.

use deputy_proto::ServerId;
use raft::StateRole;

use super::{Phase, Replica};
use crate::machine::Machine;

pub(super) const HEARTBEAT_TICKS: usize = 2;
/// A follower that has heard from its leader this recently votes for nobody else.
/// A leader that has not heard from a majority for this long steps down.
pub(super) const LOYALTY_TICKS: usize = 14;
/// The preferred heir stands after this much silence.
const SILENCE_TICKS: usize = 16;
/// Each place further down the placement waits this much longer, so that votes seldom split.
const RANK_TICKS: usize = 3;
/// A trial round costs no disk write, so it is repeated soon.
const RETRY_TICKS: usize = 3;
/// A candidate whose votes don't come in time waits twice as long for the next, up to so many times over.
const MAX_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub(super) struct Election {
    /// There is reason to think that this term has no leader. Stand at this tick, unless one speaks up.
    hastened: Option<(u64, u64)>,
    /// Added to the timeouts, and drawn anew for each election.
    jitter_ticks: usize,
    /// Elections that this replica has lost by waiting in vain, since it last knew a leader.
    timed_out: u32,
    /// The last leader known.
    leader: Option<ServerId>,
}

impl<M: Machine> Replica<M> {
    /// The link from `server` has closed. If it led, it has most likely died, and waiting would only cost time.
    pub fn on_peer_lost(&mut self, server: ServerId) {
        if self.takes_part() && !self.is_elected() && self.leader() == Some(server) {
            self.election.leader = Some(server);
            self.node.raft.leader_id = raft::INVALID_ID;
            self.hasten_election();
        }
    }

    pub(super) fn hasten_election(&mut self) {
        self.election.hastened = Some((self.node.raft.term, self.ticks + 1 + self.rank_ticks() as u64));
    }

    pub(super) fn may_stand(&self) -> bool {
        self.phase == Phase::Current && self.node.raft.promotable() && self.fetch.is_none()
    }

    fn rank_ticks(&self) -> usize {
        let heirs =
            self.standing.members.placement.iter().filter(|server| Some(**server) != self.election.leader);
        RANK_TICKS * heirs.take_while(|server| **server != self.config.server).count()
    }

    pub(super) fn tick_election(&mut self) {
        let (leader, term) = (self.leader(), self.node.raft.term);
        self.election.leader = leader.or(self.election.leader);
        self.election.hastened.take_if(|(hastened_in, _)| leader.is_some() || *hastened_in != term);
        if leader.is_some() {
            self.election.timed_out = 0;
        }
        if self.is_elected() {
            self.node.tick();
            return;
        }
        // An election can't be over while its votes are still being synced.
        if leader.is_none() && self.writes.is_vote_unsynced() {
            return;
        }
        self.node.raft.election_elapsed += 1;
        let timeout = match self.node.raft.state {
            StateRole::PreCandidate => RETRY_TICKS,
            StateRole::Candidate => {
                (SILENCE_TICKS << self.election.timed_out.min(MAX_DOUBLINGS)) + self.rank_ticks()
            }
            _ => SILENCE_TICKS + self.rank_ticks(),
        };
        let is_due = self.node.raft.election_elapsed >= timeout + self.election.jitter_ticks
            || self.election.hastened.is_some_and(|(_, tick)| self.ticks >= tick);
        if !is_due {
            return;
        }
        self.node.raft.leader_id = raft::INVALID_ID;
        // With writes outstanding it could not send its ballots anyway.
        if self.may_stand() && self.writes.is_idle() {
            self.election.hastened = None;
            self.election.timed_out += u32::from(self.node.raft.state == StateRole::Candidate);
            self.election.jitter_ticks = self.rng.usize(..RANK_TICKS);
            self.node.raft.election_elapsed = 0;
            self.node.campaign().expect("a campaign is never refused");
        }
    }
}

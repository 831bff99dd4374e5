//! Joining and leaving: carrying out the start-up rule of [`crate::survey`], and retiring when removed.

use std::collections::BTreeSet;

use deputy_proto::Instant;
use deputy_proto::probe::{self, Bug};
use raft::StateRole;

use super::{Phase, Replica};
use crate::config::Config;
use crate::entry::Position;
use crate::machine::Machine;
use crate::membership::Membership;
use crate::message::Report;
use crate::raft_message::raft_id;
use crate::status::Waiting;
use crate::storage::{LogWrite, Standing, Stored, Task};
use crate::survey::Survey;

/// How often a replica that waits for answers asks.
const URGENT_PROBE_TICKS: u64 = 2;
/// How often a leader, a spare or a replica without a leader asks.
const PROBE_TICKS: u64 = 10;
/// How often a follower asks, so that it knows who has been absent if it comes to lead.
const FOLLOWER_PROBE_TICKS: u64 = 40;
/// How long after its start a replica still waits for a learner: see [`Survey::awaits_learners`].
const LEARNER_PATIENCE_TICKS: u64 = 60;
/// An override skips this many terms, so that it cannot reuse one that only a silent replica knows of.
pub(super) const OVERRIDE_TERM_GAP: u64 = 1_000_000;

impl<M: Machine> Replica<M> {
    /// The operator's override: go on with the best log among the replicas that have answered. Whatever only
    /// the others hold is lost, saved or not. Returns whether this replica was waiting in a way that this ends.
    pub fn proceed_anyway(&mut self) -> bool {
        if !self.waiting().is_some_and(|waiting| waiting.can_be_overridden()) {
            return false;
        }
        self.is_overridden = true;
        self.standing.commit = self.position(self.commit_index());
        let own = self.report();
        let survey = self.survey(&own);
        self.join(survey.highest_term() + OVERRIDE_TERM_GAP, survey.best_log());
        true
    }

    pub(super) fn survey<'a>(&'a self, own: &'a Report) -> Survey<'a> {
        let others = self.peers.iter().filter_map(|(server, peer)| Some((*server, peer.report.as_ref()?)));
        Survey {
            server: self.config.server,
            own,
            others: others.collect(),
            awaits_learners: self.ticks < LEARNER_PATIENCE_TICKS,
        }
    }

    /// Why a replica that is not current is not, if so.
    pub(super) fn obstacle(&self) -> Option<Waiting> {
        let own = self.report();
        match self.phase {
            Phase::Surveying => self.survey(&own).obstacle(),
            Phase::CatchingUp { floor }
                if self.leader().is_none() && floor > self.survey(&own).best_log() =>
            {
                Some(Waiting::Lost { committed_index: floor.index })
            }
            Phase::CatchingUp { floor } => {
                Some(Waiting::CatchingUp { index: own.last.index, goal: floor.index })
            }
            Phase::Diverged => Some(Waiting::Diverged),
            Phase::Current | Phase::Spare => None,
        }
    }

    pub(super) fn tick_recovery(&mut self, now: Instant) {
        self.review_survey();
        if self.phase == Phase::Spare && self.last().index > 0 && self.jobs == 0 {
            self.retire(now);
        }
        let period = match self.phase {
            Phase::Surveying => URGENT_PROBE_TICKS,
            Phase::Diverged => return,
            _ if self.takes_part() && self.leader().is_some() && !self.is_elected() => FOLLOWER_PROBE_TICKS,
            _ => PROBE_TICKS,
        };
        if self.ticks.is_multiple_of(period) {
            self.probe_around();
        }
    }

    /// Probes the members and, unless one of them is known to lead, everybody else: they may all have been replaced.
    ///
    /// A spare takes the others one at a time. In a large cluster nearly every replica is a spare, and all
    /// asking all would cost the number of shards times the square of the number of servers.
    pub(super) fn probe_around(&mut self) {
        let own = self.report();
        let mut servers: BTreeSet<_> =
            self.survey(&own).memberships().flat_map(Membership::members).collect();
        if self.phase == Phase::Spare {
            servers.insert(self.config.server);
            let others: Vec<_> = self.config.servers.iter().filter(|it| !servers.contains(it)).collect();
            let turn = (self.ticks / PROBE_TICKS) as usize % others.len().max(1);
            servers.extend(others.get(turn).copied());
        } else if !self.takes_part() || self.leader().is_none() {
            servers.extend(&self.config.servers);
        }
        servers.into_iter().for_each(|server| self.probe(server));
    }

    /// Takes note of a committed membership.
    pub(super) fn learn_members(&mut self, members: &Membership) {
        if members.version <= self.standing.members.version {
            return;
        }
        self.standing.members = members.clone();
        // At once: after a restart, a server that has left must not be waited for.
        self.note_standing();
        self.write(LogWrite::default());
        if !members.contains(self.config.server) {
            self.stand_aside(Phase::Spare);
        }
    }

    /// A membership is known as soon as it is committed, however long a replay takes to reach it.
    pub(super) fn learn_members_from_log(&mut self) {
        // From where Raft holds entries that it has yet to hand over, ours may be the ones that they replace.
        let handed_over = self.node.raft.raft_log.unstable.offset - 1;
        let committed = self.log().membership_at(self.commit_index().min(handed_over));
        if let Some(members) = committed.filter(|members| members.version > self.standing.members.version) {
            self.learn_members(&members.clone());
        }
    }

    /// Takes note that `commit` is committed. If no log reaches it, the shard waits rather than go back in time.
    pub(super) fn learn_commit(&mut self, commit: Position) {
        // This may be the only way for the holder of the best log to find out that it has become a voter.
        if self.takes_part()
            && self.node.raft.state == StateRole::Follower
            && commit.term > 0
            && self.holds(commit)
        {
            self.node.raft.raft_log.commit_to(commit.index);
        }
        if matches!(self.phase, Phase::Surveying | Phase::CatchingUp { .. }) && !self.is_overridden {
            self.standing.commit = self.standing.commit.max(commit);
        }
    }

    pub(super) fn stand_aside(&mut self, phase: Phase) {
        self.phase = phase;
        let raft = &mut self.node.raft;
        raft.become_follower(raft.term, raft::INVALID_ID);
    }

    pub(super) fn review_survey(&mut self) {
        let members = &self.standing.members;
        match self.phase {
            Phase::Surveying if members.is_known() && !members.contains(self.config.server) => {
                self.phase = Phase::Spare;
            }
            Phase::Spare if members.contains(self.config.server) => self.phase = Phase::Surveying,
            _ => {}
        }
        if self.phase == Phase::Surveying {
            let own = self.report();
            let survey = self.survey(&own);
            let gives_up = |waiting: &Waiting| {
                matches!(waiting, Waiting::Peers { silent } if silent.len() == 1)
                    && probe::planted(Bug::ForgetSilentVoter)
                    && !survey.awaits_learners
            };
            if survey.obstacle().as_ref().is_none_or(gives_up) {
                self.join(survey.highest_term(), survey.best_log());
            }
        } else if matches!(self.phase, Phase::CatchingUp { .. }) && self.leader().is_none() {
            // The best log may have had a tail that was never synced, and is gone with its holder's crash.
            let own = self.report();
            self.aim_at(self.survey(&own).best_log());
        }
    }

    fn join(&mut self, term: u64, best_log: Position) {
        let raft = &mut self.node.raft;
        raft.become_follower(term, raft::INVALID_ID);
        raft.vote = raft_id(self.config.server);
        self.aim_at(best_log);
        let mut reports = self.peers.values().filter_map(|peer| peer.report.as_ref());
        if reports.all(|report| report.leader.is_none()) {
            self.hasten_election();
        }
    }

    fn aim_at(&mut self, best_log: Position) {
        self.phase = Phase::CatchingUp { floor: best_log.max(self.standing.commit) };
        self.check_caught_up();
    }

    pub(super) fn check_caught_up(&mut self) {
        if let Phase::CatchingUp { floor } = self.phase
            && self.position(self.node.raft.raft_log.persisted) >= floor
        {
            self.phase = Phase::Current;
            self.standing.is_intact = true;
        }
    }

    /// Gives up the data of a shard that has moved away. That is forgetting, so a new life begins.
    fn retire(&mut self, now: Instant) {
        probe::reached("replica: retired from a shard");
        self.standing = Standing { commit: Position::default(), is_intact: false, ..self.standing.clone() };
        let stored = Stored { standing: self.standing.clone(), checkpoint: None, entries: Vec::new() };
        let config = Config { seed: self.rng.u64(..), ..self.config.clone() };
        let old = std::mem::replace(self, Replica::start(now, config, self.machine_config.clone(), stored));
        let probes = std::mem::replace(&mut self.actions, old.actions);
        self.actions.extend(probes);
        (self.phase, self.ticks, self.writes, self.counters) =
            (Phase::Spare, old.ticks, old.writes, old.counters);
        self.clear_log();
        self.start_job(Task::DiscardCheckpoint);
    }
}

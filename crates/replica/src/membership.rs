//! Who holds a shard, who should, and the next step from the one to the other.
//!
//! Each step is one log entry and changes one voter at most, so any old majority meets any new one.
//! The goal is in the log too, so a move goes on under whoever leads next.

use deputy_proto::ServerId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The first term of the latest era in which it is known to have been in force. It is 0 in the log.
    pub era: u64,
    /// Rises by one with each step. 0 stands for a membership that is not known.
    pub version: u64,
    pub voters: Vec<ServerId>,
    /// These receive the log, but count for nothing yet.
    pub learners: Vec<ServerId>,
    /// The servers that should be the voters, in the order in which they are preferred as leader.
    pub placement: Vec<ServerId>,
}

impl Membership {
    pub(crate) fn initial(placement: Vec<ServerId>) -> Membership {
        Membership { era: 0, version: 1, voters: placement.clone(), learners: Vec::new(), placement }
    }

    /// A later membership has a higher rank. A history that was given up may have reached any version.
    pub fn rank(&self) -> (u64, u64) {
        (self.era, self.version)
    }

    pub(crate) fn in_era(&self, era: u64) -> Membership {
        Membership { era, ..self.clone() }
    }

    /// Whether the shard is held by exactly the servers of its placement.
    pub fn is_settled(&self) -> bool {
        self.is_known()
            && self.learners.is_empty()
            && self.voters.len() == self.placement.len()
            && self.placement.iter().all(|server| self.voters.contains(server))
    }

    /// Whether a voter has been demoted, or has yet to join.
    pub fn is_short_of_voters(&self) -> bool {
        self.voters.len() < self.placement.len()
    }

    pub fn contains(&self, server: ServerId) -> bool {
        self.members().any(|member| member == server)
    }

    pub fn is_known(&self) -> bool {
        self.version > 0
    }

    pub(crate) fn is_valid(&self) -> bool {
        let members: Vec<_> = self.members().collect();
        !self.voters.is_empty()
            && all_differ(&members)
            && !self.placement.is_empty()
            && all_differ(&self.placement)
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub(crate) fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// With one voter fewer, a quorum must still be two servers, and most of the placement. Otherwise most of those
    /// could be up and lack a saved change, and go on beside the few that have it.
    fn can_spare_a_voter(&self) -> bool {
        self.voters.len() > 2 && (self.voters.len() - 1) / 2 >= self.placement.len() / 2
    }

    /// The learner with which an override would go on, if half of the voters were gone.
    pub(crate) fn understudy(&self) -> Option<ServerId> {
        let first = self.learners.iter().copied().find(|learner| self.placement.contains(learner));
        first.filter(|_| self.voters.len().is_multiple_of(2) && !self.can_spare_a_voter())
    }

    /// The first of an override's era, in which the others are to catch up with `voter`.
    pub(crate) fn of_one(voter: ServerId, version: u64, placement: Vec<ServerId>) -> Membership {
        let learners = placement.iter().copied().filter(|server| *server != voter).collect();
        Membership { era: 0, version, voters: vec![voter], learners, placement }
    }

    /// Whether `counts` holds for most servers of the placement.
    pub(crate) fn is_mostly(&self, counts: impl Fn(ServerId) -> bool) -> bool {
        2 * self.placement.iter().filter(|server| counts(**server)).count() > self.placement.len()
    }

    /// Whether most of the placement vote, and a quorum is as many.
    pub(crate) fn has_full_quorum(&self) -> bool {
        self.is_mostly(|server| self.voters.contains(&server)) && self.majority() > self.placement.len() / 2
    }

    /// If most of the placement vote but a quorum is fewer, as with three of five: the same with one more, running or not.
    pub(crate) fn with_a_full_quorum(&self) -> Option<Membership> {
        let is_short = self.is_mostly(|server| self.voters.contains(&server)) && !self.has_full_quorum();
        let (&promoted, learners) = self.learners.split_first().filter(|_| is_short)?;
        let voters = [&self.voters[..], &[promoted]].concat();
        Some(Membership { version: self.version + 1, voters, learners: learners.to_vec(), ..self.clone() })
    }

    pub(crate) fn placed(&self, placement: Vec<ServerId>) -> Membership {
        Membership { version: self.version + 1, placement, ..self.clone() }
    }

    /// The step that `leader` can take now. `is_healthy` says who is up and has caught up, and `is_absent` who has
    /// long been silent.
    ///
    /// An absent voter becomes a learner, so that the others can restart without hearing from it. Any other leaves
    /// only after its successor has joined. Each step leaves a healthy majority.
    /// A leader never removes itself: it transfers leadership, and its successor does that.
    pub(crate) fn next_step(
        &self,
        leader: ServerId,
        is_healthy: impl Fn(ServerId) -> bool,
        is_absent: impl Fn(ServerId) -> bool,
    ) -> Option<Membership> {
        let is_wanted = |server: &ServerId| self.placement.contains(server);
        let mut next = Membership { version: self.version + 1, ..self.clone() };
        let absent = self.voters.iter().find(|voter| **voter != leader && is_absent(**voter));
        if let Some(&absent) = absent.filter(|_| self.can_spare_a_voter()) {
            next.voters.retain(|voter| *voter != absent);
            next.learners.push(absent);
        } else if !self.learners.iter().all(is_wanted) {
            next.learners.retain(is_wanted);
        } else if self.voters.len() > self.placement.len() {
            let surplus = self.voters.iter().filter(|voter| !is_wanted(voter) && **voter != leader);
            let leaver = surplus.min_by_key(|voter| is_healthy(**voter))?;
            next.voters.retain(|voter| voter != leaver);
        } else if let Some(&ready) = self.learners.iter().find(|it| **it == leader || is_healthy(**it)) {
            next.learners.retain(|learner| *learner != ready);
            next.voters.push(ready);
        } else {
            next.learners.push(*self.placement.iter().find(|server| !self.contains(**server))?);
        }
        let healthy = next.voters.iter().filter(|voter| **voter == leader || is_healthy(**voter)).count();
        (healthy >= next.majority()).then_some(next)
    }
}

fn all_differ(servers: &[ServerId]) -> bool {
    servers.iter().enumerate().all(|(at, server)| !servers[..at].contains(server))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ids(numbers: &[u32]) -> Vec<ServerId> {
        numbers.iter().copied().map(ServerId).collect()
    }

    /// The voters after each step that leader 0 takes from {0, 1, 2}.
    fn walk(placement: &[u32], down: &[u32]) -> Vec<Vec<ServerId>> {
        let start = Membership::initial(ids(&[0, 1, 2])).placed(ids(placement));
        let step = |members: &Membership| {
            members.next_step(ServerId(0), |server| !down.contains(&server.0), |_| false)
        };
        std::iter::successors(step(&start), step).map(|members| members.voters).collect()
    }

    #[test]
    fn a_dead_voter_leaves_after_its_successor_has_joined() {
        assert_eq!(walk(&[0, 1, 3], &[2]), [ids(&[0, 1, 2]), ids(&[0, 1, 2, 3]), ids(&[0, 1, 3])]);
    }

    #[test]
    fn a_learner_that_is_down_never_votes() {
        assert_eq!(walk(&[0, 1, 3], &[3]), [ids(&[0, 1, 2])]);
    }

    #[test]
    fn no_step_gives_up_a_working_majority() {
        assert!(walk(&[0, 1], &[1]).is_empty());
    }

    #[test]
    fn a_leader_does_not_remove_itself() {
        assert_eq!(walk(&[1, 2, 3], &[]).last(), Some(&ids(&[0, 1, 2, 3])));
    }
}

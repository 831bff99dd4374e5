//! Where a spare sends clients that can't reach the leader.
//!
//! The leader gives way for a few stranded clients only to a voter that they have reached. So for a while the spare names
//! such a voter in the leader's place, and each in turn.

use deputy_proto::ServerId;

/// Enough for each stranded client to ask again.
const REFERRAL_TICKS: u64 = 20;

#[derive(Default)]
pub(crate) struct Referral {
    /// The leader that they could not reach.
    leader: Option<ServerId>,
    voter: Option<ServerId>,
    until: u64,
}

impl Referral {
    pub(crate) fn on_stranded(&mut self, tick: u64, leader: ServerId, voters: &[ServerId]) {
        if tick >= self.until {
            let others = voters.iter().copied().filter(|voter| *voter != leader);
            let voter = others.min_by_key(|voter| (Some(*voter) <= self.voter, *voter));
            *self = Referral { leader: Some(leader), voter, until: tick + REFERRAL_TICKS };
        }
    }

    /// Whom to name to clients.
    pub(crate) fn hint(&self, tick: u64, leader: Option<ServerId>) -> Option<ServerId> {
        self.voter.filter(|_| tick < self.until && leader == self.leader).or(leader)
    }
}

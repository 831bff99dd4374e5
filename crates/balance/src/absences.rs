//! For how long a server has been unable to reach each other one.
//!
//! Reports go only to the leader of shard 0. Without this, the wait for a dead server would begin again with each new leader.

use std::collections::BTreeMap;

use deputy_proto::ServerId;

use crate::replicas::are_many;

/// Every server keeps one, for the time when it [begins to balance](crate::Balancer::after).
#[derive(Default)]
pub struct Absences {
    roster: u64,
    pub(crate) rounds: BTreeMap<ServerId, u32>,
}

impl Absences {
    /// Call once a [`ROUND`](crate::ROUND), with the generation of the `roster`, and whether there is a link to each of the `others`.
    ///
    /// The counts begin again if an operator has changed the servers, or if so many are missing that this one may be cut off.
    pub fn round(&mut self, roster: u64, others: &[(ServerId, bool)]) {
        let earlier = std::mem::take(&mut self.rounds);
        let missing = Vec::from_iter(others.iter().filter(|(_, is_linked)| !is_linked).map(|it| it.0));
        if std::mem::replace(&mut self.roster, roster) == roster && !are_many(missing.len(), others.len() + 1)
        {
            let counted = |server| (server, earlier.get(&server).map_or(1, |it| it.saturating_add(1)));
            self.rounds.extend(missing.into_iter().map(counted));
        }
    }
}

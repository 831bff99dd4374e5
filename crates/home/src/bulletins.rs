//! Who leads each shard and who is slow, as far as servers have said. It is only a hint: a server that does not lead turns requests away.

use std::collections::BTreeMap;

use deputy_proto::{MAX_SHARDS, ServerId, ShardId, Space};
use serde::{Deserialize, Serialize};

/// A bulletin is repeated after so many ticks, or after the fewer if only its figures have changed. A change of leader leaves at once.
const REPEAT_TICKS: u32 = 5;
const FIGURES_TICKS: u32 = 2;
/// A server from which no bulletin has come for so long is *unheard*. Its terms outrank no other's, since a restore can lower terms.
const UNHEARD_TICKS: u32 = 3 * REPEAT_TICKS;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulletin {
    /// All the shards that its sender leads.
    leads: BTreeMap<ShardId, Lead>,
    finds_slow: Opinion,
}

/// The servers that one home finds slow. `None` if it has too few trunks to compare.
pub(crate) type Opinion = Option<Vec<ServerId>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    /// As in its welcomes.
    pub term: u64,
    pub space: Space,
}

#[derive(Default)]
pub(crate) struct Bulletins {
    own: Bulletin,
    /// Since its own last left, and whether that has changed meanwhile.
    unsent: (u32, bool),
    /// The ticks since each server's last.
    ages: BTreeMap<ServerId, u32>,
    opinions: BTreeMap<ServerId, Vec<ServerId>>,
    /// By shard, each with its term.
    leaders: Vec<Option<(ServerId, u64)>>,
    /// By shard. The last figure outlasts its leader.
    spaces: Vec<Option<Space>>,
}

impl Bulletins {
    pub(crate) fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.leaders.len() as u16).map(ShardId)
    }

    pub(crate) fn leader(&self, shard: ShardId) -> Option<ServerId> {
        self.leaders.get(usize::from(shard.0))?.map(|(server, _)| server)
    }

    pub(crate) fn spaces(&self) -> &[Option<Space>] {
        &self.spaces
    }

    pub(crate) fn is_heard(&self, server: ServerId) -> bool {
        self.ages.get(&server).is_some_and(|&age| age < UNHEARD_TICKS)
    }

    /// Returns this server's bulletin, if that is to leave now.
    pub(crate) fn set_own(&mut self, shard: ShardId, lead: Option<Lead>) -> Option<Bulletin> {
        let former = match lead {
            Some(lead) => self.own.leads.insert(shard, lead),
            None => self.own.leads.remove(&shard),
        };
        self.unsent.1 |= former != lead;
        (former.map(|it| it.term) != lead.map(|it| it.term)).then(|| self.take_own())
    }

    /// Those that most of the other homes find slow, and at least two.
    pub(crate) fn slow_servers(&self) -> Vec<ServerId> {
        let voters = || self.opinions.iter().filter(|(voter, _)| self.is_heard(**voter));
        let mut votes = BTreeMap::<ServerId, usize>::new();
        voters().flat_map(|(_, slow)| slow).for_each(|&server| *votes.entry(server).or_default() += 1);
        let others = |server| voters().filter(|(voter, _)| **voter != server).count();
        votes.retain(|&server, votes| *votes >= 2 && 2 * *votes > others(server));
        votes.into_keys().collect()
    }

    /// Returns this server's bulletin, if that is to leave now.
    pub(crate) fn tick(&mut self, opinion: Opinion) -> Option<Bulletin> {
        self.unsent.1 |= self.own.finds_slow != opinion;
        self.own.finds_slow = opinion;
        self.ages.values_mut().for_each(|age| *age = age.saturating_add(1));
        self.unsent.0 += 1;
        (self.unsent.0 >= if self.unsent.1 { FIGURES_TICKS } else { REPEAT_TICKS }).then(|| self.take_own())
    }

    fn take_own(&mut self) -> Bulletin {
        self.unsent = (0, false);
        self.own.clone()
    }

    pub(crate) fn on_bulletin(&mut self, from: ServerId, Bulletin { leads, finds_slow }: &Bulletin) {
        self.ages.insert(from, 0);
        match finds_slow {
            Some(slow) => self.opinions.insert(from, slow.clone()),
            None => self.opinions.remove(&from),
        };
        for (shard, leader) in (0..).map(ShardId).zip(&mut self.leaders) {
            leader.take_if(|(server, _)| *server == from && !leads.contains_key(&shard));
        }
        for (shard, lead) in leads.range(..ShardId(MAX_SHARDS)) {
            let index = usize::from(shard.0);
            if self.leaders.len() <= index {
                self.leaders.resize(index + 1, None);
                self.spaces.resize(index + 1, None);
            }
            let is_outranked = |(server, term)| server != from && term >= lead.term && self.is_heard(server);
            if !self.leaders[index].is_some_and(is_outranked) {
                (self.leaders[index], self.spaces[index]) = (Some((from, lead.term)), Some(lead.space));
            }
        }
    }
}

#[cfg(test)]
impl Bulletin {
    pub(crate) fn of(leads: &[(u16, u64)]) -> Bulletin {
        let space = Space { used: Default::default(), room_bytes: 0 };
        let leads = leads.iter().map(|&(shard, term)| (ShardId(shard), Lead { term, space })).collect();
        Bulletin { leads, finds_slow: None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD: ShardId = ShardId(0);

    #[test]
    fn a_server_is_slow_only_while_most_of_the_others_that_are_heard_say_so() {
        let (mut bulletins, slow) = (Bulletins::default(), ServerId(9));
        let mut hear = |ticks, voter, finds_slow: &[ServerId]| {
            (0..ticks).for_each(|_| drop(bulletins.tick(None)));
            let bulletin = Bulletin { finds_slow: Some(finds_slow.into()), ..Bulletin::default() };
            bulletins.on_bulletin(ServerId(voter), &bulletin);
            bulletins.slow_servers() == [slow]
        };
        assert_eq!([hear(0, 1, &[slow]), hear(0, 2, &[slow]), hear(0, 3, &[])], [false, true, true]);
        assert_eq!([hear(0, 9, &[]), hear(0, 4, &[]), hear(0, 5, &[slow])], [true, false, true]);
        assert!(!hear(UNHEARD_TICKS, 1, &[slow]));
    }

    #[test]
    fn a_lower_term_counts_only_once_the_higher_is_unheard_or_withdrawn() {
        let mut bulletins = Bulletins::default();
        let mut hear = |ticks, server, leads: &[_]| {
            (0..ticks).for_each(|_| drop(bulletins.tick(None)));
            bulletins.on_bulletin(ServerId(server), &Bulletin::of(leads));
            bulletins.leader(SHARD).map(|it| it.0)
        };
        assert_eq!(
            [hear(0, 1, &[(0, 5)]), hear(0, 2, &[(0, 6)]), hear(0, 1, &[(0, 5)])],
            [1, 2, 2].map(Some)
        );
        assert_eq!(
            [hear(0, 1, &[]), hear(UNHEARD_TICKS, 1, &[(0, 3)]), hear(0, 1, &[])],
            [Some(2), Some(1), None]
        );
    }
}

//! Which followers a commit waits for.
//!
//! An entry is committed once the quickest majority of the voters has it. That majority is the *front*. The other followers' entries
//! may gather for a moment, and so share packets, syncs and wake-ups. One that overtakes a member of the front takes its place.

use std::cmp::Reverse;

use deputy_proto::ServerId;

use crate::raft_adapter::{FollowerState, Raft};

#[derive(Default)]
pub(crate) struct Front {
    /// A leader's voters with the last index that each has synced, the furthest first. Those that are level keep their order.
    ranking: Vec<(ServerId, u64)>,
}

impl Front {
    /// Call whenever an acknowledgement or a sync may have come to `own` replica.
    pub(crate) fn review(&mut self, own: ServerId, raft: &Raft) {
        let voters = if raft.is_leader() { raft.members().voters.as_slice() } else { &[] };
        if voters.len() != self.ranking.len() || self.ranking.iter().any(|(it, _)| !voters.contains(it)) {
            self.ranking = voters.iter().map(|&voter| (voter, 0)).collect();
            self.ranking.sort_by_key(|&(voter, _)| voter != own);
        }
        for (voter, synced) in &mut self.ranking {
            *synced = raft.follower(*voter).map_or_else(|| raft.last_synced().index, |it| it.matched);
        }
        self.ranking.sort_by_key(|&(_, synced)| Reverse(synced));
    }

    /// Whether `server` is a voter that is in step, and that no commit is likely to wait for.
    pub(crate) fn is_behind(&self, server: ServerId, raft: &Raft) -> bool {
        self.ranking.iter().skip(self.ranking.len() / 2 + 1).any(|&(voter, _)| voter == server)
            && raft.follower(server).is_some_and(|it| it.state == FollowerState::Replicate)
            && !raft.is_transferring_leadership()
    }

    /// Whether nothing could be committed until a follower is heard from, whatever the leader's own disk does.
    pub(crate) fn awaits_followers(&self, raft: &Raft) -> bool {
        self.ranking.len() > 1 && raft.followers().all(|(_, it)| it.matched <= raft.commit_index())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft_message::RaftMessage;
    use crate::testing::Parts;

    /// Leader 0 of three, whose followers are level with it.
    struct Leader(Raft, Front);

    impl Leader {
        fn new() -> Leader {
            let mut leader = Leader(Parts::of_leader().raft, Front::default());
            leader.acknowledge(2);
            leader
        }

        /// Adds an entry, which its own disk syncs at once if it `is_quick`.
        fn append(&mut self, is_quick: bool) {
            self.0.propose(vec![0]);
            let ready = self.0.ready().unwrap();
            if is_quick {
                self.0.on_persisted(ready.id);
            }
            self.1.review(ServerId(0), &self.0);
        }

        fn acknowledge(&mut self, follower: u32) {
            self.0.step(ServerId(follower), 2, RaftMessage::AppendAccepted { index: self.0.last().index });
            self.1.review(ServerId(0), &self.0);
        }

        fn behind(&self) -> Vec<u32> {
            (0..3).filter(|&server| self.1.is_behind(ServerId(server), &self.0)).collect()
        }
    }

    #[test]
    fn the_follower_that_answers_first_is_in_front_until_the_other_overtakes_it() {
        let mut leader = Leader::new();
        for (first, second) in [(1, 2), (2, 1), (2, 1), (1, 2)] {
            leader.append(true);
            leader.acknowledge(first);
            assert_eq!(leader.behind(), [second]);
            leader.acknowledge(second);
            assert_eq!(leader.behind(), [second]);
        }
    }

    #[test]
    fn no_follower_is_kept_waiting_while_the_leaders_disk_is_the_slowest_or_the_lead_is_passed_on() {
        let mut leader = Leader::new();
        leader.append(false);
        [1, 2].into_iter().for_each(|follower| leader.acknowledge(follower));
        assert_eq!(leader.behind(), []);
        leader.append(true);
        assert_eq!(leader.behind(), [2]);
        leader.0.transfer_leadership(ServerId(2));
        assert_eq!(leader.behind(), []);
    }

    #[test]
    fn the_leaders_own_sync_matters_at_once_only_when_a_follower_has_been_quicker() {
        let mut leader = Leader::new();
        leader.append(false);
        assert!(leader.1.awaits_followers(&leader.0));
        leader.acknowledge(2);
        assert!(!leader.1.awaits_followers(&leader.0));
    }
}

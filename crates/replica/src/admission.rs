//! The checks that a Raft message must pass, given this replica's state, before Raft sees it.

use deputy_proto::probe;

use crate::entry::Position;
use crate::raft_adapter::Raft;
use crate::raft_message::RaftMessage;
use crate::recovery::Recovery;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Admit,
    Drop,
    /// The leader's log contradicts what is committed here. That takes an override, or the loss of most disks at once.
    Diverged,
}

pub(crate) struct Admission<'a> {
    pub raft: &'a Raft,
    pub recovery: &'a Recovery,
    pub may_campaign: bool,
    /// A fetched checkpoint is being installed, so the log must not change.
    pub is_installing: bool,
    /// Too much waits to be written or applied, so an append counts only as a heartbeat.
    pub is_backlogged: bool,
}

impl Admission<'_> {
    /// `message` may lose its entries here.
    pub(crate) fn check(&self, term: u64, message: &mut RaftMessage) -> Verdict {
        let raft = self.raft;
        let is_admitted = match message {
            _ if !message.is_well_formed(term) => false,
            RaftMessage::RequestVote { last, .. } if !self.recovery.may_vote_for(*last) => {
                probe::reached("replica: a vote refused for a log that the voter had lost");
                false
            }
            // Raft tells the sender of the newer term.
            _ if term < raft.term() => true,
            RaftMessage::Append { previous, entries, .. } => {
                if self.is_backlogged {
                    probe::reached("replica: a backlogged follower refused entries");
                    entries.clear();
                }
                if entries
                    .iter()
                    .map(|entry| entry.position)
                    .chain([*previous])
                    .any(|at| self.contradicts(at))
                {
                    return Verdict::Diverged;
                }
                !self.is_installing
            }
            RaftMessage::OfferCheckpoint { checkpoint, .. } if self.contradicts(*checkpoint) => {
                return Verdict::Diverged;
            }
            RaftMessage::Heartbeat { commit, .. } => *commit <= raft.last().index,
            RaftMessage::AppendAccepted { index } | RaftMessage::AppendRejected { index, .. } => {
                term > raft.term() || *index <= raft.last().index
            }
            RaftMessage::TimeoutNow => self.may_campaign,
            RaftMessage::OfferCheckpoint { .. }
            | RaftMessage::HeartbeatReply { .. }
            | RaftMessage::RequestVote { .. }
            | RaftMessage::Vote { .. } => true,
        };
        if is_admitted { Verdict::Admit } else { Verdict::Drop }
    }

    /// Whether an entry of the leader's differs from one that is committed here.
    fn contradicts(&self, position: Position) -> bool {
        let base = self.raft.log().base();
        match position.index {
            index if index > self.raft.commit_index() => false,
            index if index < base.index => position.term > base.term,
            _ => !self.raft.holds(position),
        }
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::ServerId;

    use super::*;
    use crate::testing::{BASE, entry, raft_with_entries};

    /// The log has entries 2 and 3 of term 1, of which the first is committed.
    fn check(mut message: RaftMessage) -> Verdict {
        let (mut raft, recovery) = (raft_with_entries(2), Recovery::new(ServerId(0)));
        raft.commit_to(2);
        let admission = Admission {
            raft: &raft,
            recovery: &recovery,
            may_campaign: false,
            is_installing: false,
            is_backlogged: false,
        };
        admission.check(2, &mut message)
    }

    #[test]
    fn a_leader_may_replace_only_entries_that_are_not_committed() {
        let append = |entries| RaftMessage::Append { previous: BASE, commit: 1, entries };
        assert_eq!(check(append(vec![entry(1, 2), entry(2, 3)])), Verdict::Admit);
        assert_eq!(check(append(vec![entry(2, 2)])), Verdict::Diverged);
        assert_eq!(check(append(vec![entry(2, 3)])), Verdict::Drop);
    }

    #[test]
    fn a_heartbeat_that_commits_past_the_log_is_dropped() {
        assert_eq!(check(RaftMessage::Heartbeat { commit: 3, round: None }), Verdict::Admit);
        assert_eq!(check(RaftMessage::Heartbeat { commit: 4, round: None }), Verdict::Drop);
    }
}

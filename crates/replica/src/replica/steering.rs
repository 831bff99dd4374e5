//! The leader's part in placement: moving the shard a step at a time, and handing over to a better leader.

use std::cmp::Reverse;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Instant, ServerId, encode};
use deputy_shard::Reachability;
use raft::ProgressState;
use raft::eraftpb::ConfChange;

use super::Replica;
use crate::machine::Machine;
use crate::membership::Membership;
use crate::message::{Body, Report};
use crate::raft_message::raft_id;

/// A new leader serves this long before it hands over, and waits this long after each attempt.
const FIRST_HANDOVER_TICKS: u64 = 20;
const NEXT_HANDOVER_TICKS: u64 = 100;
/// A follower is fit if it has spoken this recently, and holds what was committed about this long ago.
const FIT_TICKS: u64 = 4;
/// A voter from which nothing has come for this long is demoted.
const ABSENCE_TICKS: u64 = 300;
/// How long a count of stranded clients holds. It is repeated at each tick.
const STRANDED_TICKS: u64 = 4;
/// A leader that clients could not reach is passed over for this long, unless stranded clients turn to it.
const OUT_OF_REACH_TICKS: u64 = 100;
/// A leader whose disk has stalled gains nothing from an heir unless that one's is this many times as quick.
const BETTER_DISK_FACTOR: u64 = 3;
/// Preference is no reason to hand over to a disk as slow as this.
const SLOW_SYNC_TICKS: u64 = 20;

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
    took_office_at: u64,
    recent_commit: u64,
    out_of_reach_until: u64,
    /// The preferred leaders that clients can't reach.
    unreachable_heirs: Vec<ServerId>,
}

impl Steering {
    pub(super) fn take_office(&mut self, ticks: u64) {
        *self = Steering {
            next_handover_at: ticks + FIRST_HANDOVER_TICKS,
            took_office_at: ticks,
            recent_commit: u64::MAX,
            ..Steering::default()
        };
    }

    pub(super) fn is_out_of_reach(&self, ticks: u64) -> bool {
        ticks < self.out_of_reach_until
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

    fn is_absent(&self, server: ServerId) -> bool {
        let seen_at = self.peers.get(&server).map_or(0, |peer| peer.seen_at);
        self.ticks - seen_at >= ABSENCE_TICKS
            && self.ticks - self.steering.took_office_at >= FIRST_HANDOVER_TICKS
            && !probe::planted(Bug::KeepDeadVoter)
    }

    pub(super) fn tick_steering(&mut self, now: Instant) {
        let is_stalled = self.is_elected() && self.writes.is_stalled(self.ticks);
        self.steering.unreachable_heirs.clear();
        if !self.is_leading() && !is_stalled {
            return;
        }
        let heir = if is_stalled {
            self.heir_with_a_better_disk()
        } else if self.is_unreachable(now) {
            self.steering.out_of_reach_until = self.ticks + OUT_OF_REACH_TICKS;
            self.heir_within_reach()
        } else {
            self.preferred_heir(now)
        };
        let may_hand_over =
            self.ticks >= self.steering.next_handover_at && (is_stalled || !self.is_changing());
        if let Some(heir) = heir.filter(|_| may_hand_over) {
            probe::reached("replica: a leader handed over");
            let is_urgent = self.steering.is_out_of_reach(self.ticks);
            self.steering.next_handover_at =
                self.ticks + if is_urgent { FIRST_HANDOVER_TICKS } else { NEXT_HANDOVER_TICKS };
            self.counters.handovers += 1;
            self.node.transfer_leader(raft_id(heir));
        } else if self.is_leading()
            && !self.is_changing()
            && let Some(members) = self.members.next_step(
                self.config.server,
                |server| self.is_fit(server),
                |server| self.is_absent(server),
            )
        {
            self.propose_members(&members);
        }
        if self.ticks.is_multiple_of(FIT_TICKS) {
            self.steering.recent_commit = self.commit_index();
        }
    }

    /// The other voters that could take over now, the most preferred first.
    fn fit_heirs(&self) -> impl Iterator<Item = (ServerId, &Report)> {
        let placed = self.members.placement.iter().copied();
        let fit = placed.filter(|server| self.members.voters.contains(server) && self.is_fit(*server));
        fit.filter_map(|server| Some((server, self.peers.get(&server)?.report.as_ref()?)))
    }

    fn heir_with_a_better_disk(&self) -> Option<ServerId> {
        let limit = self.writes.sync_ticks(self.ticks) / BETTER_DISK_FACTOR;
        self.fit_heirs().find(|(_, report)| report.sync_ticks <= limit).map(|(server, _)| server)
    }

    /// Where the stranded clients are or, if that server can't lead, any that has not just failed them too.
    fn heir_within_reach(&self) -> Option<ServerId> {
        let eligible = self
            .fit_heirs()
            .filter(|(server, report)| self.stranded_at(*server) > 0 || !report.is_out_of_reach);
        eligible.map(|(server, _)| server).min_by_key(|server| Reverse(self.stranded_at(*server)))
    }

    /// A voter that is preferred to this replica, and that the clients have shown that they can reach.
    fn preferred_heir(&mut self, now: Instant) -> Option<ServerId> {
        let rank = |server| self.members.placement.iter().take_while(|placed| **placed != server).count();
        let preferred = self.fit_heirs().filter(|(server, report)| {
            rank(*server) < rank(self.config.server) && report.sync_ticks < SLOW_SYNC_TICKS
        });
        let preferred: Vec<_> = preferred.map(|(server, report)| (server, report.is_out_of_reach)).collect();
        for (server, was_out_of_reach) in preferred {
            match self.machine.reachability(now, server) {
                Reachability::Reachable if !was_out_of_reach => return Some(server),
                Reachability::Unknown if !was_out_of_reach => return None,
                _ => self.steering.unreachable_heirs.push(server),
            }
        }
        None
    }

    fn stranded_at(&self, server: ServerId) -> usize {
        let (clients, said_at) = self.peers.get(&server).map_or((0, 0), |peer| peer.stranded);
        if self.ticks - said_at <= STRANDED_TICKS { clients } else { 0 }
    }

    fn is_unreachable(&self, now: Instant) -> bool {
        // Stranded clients all turn to the same server first, so a sum would mostly count them twice.
        let stranded = self.peers.keys().map(|server| self.stranded_at(*server)).max().unwrap_or(0);
        self.machine.is_out_of_reach(now, stranded) && !probe::planted(Bug::KeepUnreachableLeader)
    }

    pub(super) fn tell_of_stranded_clients(&mut self) {
        let clients = self.machine.stranded_clients();
        if let Some(leader) = self.leader().filter(|leader| clients > 0 && *leader != self.config.server) {
            self.send(leader, Body::Stranded { clients });
        }
    }

    pub(super) fn out_of_reach(&self) -> Vec<ServerId> {
        let own = self.steering.is_out_of_reach(self.ticks).then_some(self.config.server);
        self.steering.unreachable_heirs.iter().copied().chain(own).collect()
    }
}

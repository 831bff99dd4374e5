//! Messages from peers, and the checks that they pass before the Raft library sees them.

use deputy_proto::{ServerId, probe};
use raft::Progress;

use super::start::MAX_INFLIGHT;
use super::{Phase, Replica};
use crate::entry::Position;
use crate::machine::Machine;
use crate::message::{Body, Life, PeerMessage, Report};
use crate::raft_message::{MAX_NUMBER, RaftMessage, raft_id};

impl<M: Machine> Replica<M> {
    pub fn on_message(&mut self, from: ServerId, message: PeerMessage) {
        let PeerMessage { sender, addressee, body } = message;
        if from == self.config.server {
            return;
        }
        let peer = self.peers.entry(from).or_default();
        peer.seen_at = self.ticks;
        let is_known = peer.life() == Some(sender);
        let is_for_us = addressee == Some(self.life);
        match body {
            Body::Report { challenge, report } => {
                if is_for_us {
                    self.on_report(from, sender, challenge, *report);
                }
            }
            Body::Probe { challenge } => {
                if !is_known {
                    self.doubt(from);
                }
                let report = Box::new(self.report());
                self.send_to_life(from, Some(sender), Body::Report { challenge, report });
            }
            _ if !is_known => self.doubt(from),
            // The probe tells the sender that we have restarted.
            _ if !is_for_us => self.probe(from),
            _ if !self.takes_part() => {}
            Body::Raft { term, message } => self.on_raft(from, term, message),
            Body::Fetch { checkpoint, offset, len } => self.on_fetch(from, checkpoint, offset, len),
            Body::Chunk { checkpoint, offset, bytes } => self.on_chunk(from, checkpoint, offset, bytes),
            Body::Unreadable { checkpoint } => self.checkpoints.distrust(checkpoint),
            Body::Stranded { clients } => {
                self.peers.entry(from).or_default().stranded = (clients, self.ticks)
            }
        }
    }

    fn doubt(&mut self, server: ServerId) {
        self.peers.entry(server).or_default().doubt();
        self.forget_progress(server);
        self.probe(server);
    }

    /// What an earlier life of `server` acknowledged must no longer count towards a commit.
    fn forget_progress(&mut self, server: ServerId) {
        let (raft, id) = (&mut self.node.raft, raft_id(server));
        raft.msgs.retain(|message| message.to != id);
        let fresh = Progress::new(raft.raft_log.last_index() + 1, MAX_INFLIGHT);
        if let Some(progress) = raft.mut_prs().get_mut(id) {
            *progress = Progress { recent_active: progress.recent_active, ..fresh };
        }
    }

    fn on_report(&mut self, from: ServerId, life: Life, challenge: u64, report: Report) {
        let is_sane = report.term < MAX_NUMBER && report.members.version < MAX_NUMBER;
        if !is_sane || (report.members.is_known() && !report.members.is_valid()) {
            return;
        }
        let (members, commit) = (report.members.clone(), report.commit);
        let peer = self.peers.entry(from).or_default();
        let is_another_life = peer.life() != Some(life);
        if !peer.accept(life, challenge, report) {
            return;
        }
        if is_another_life {
            self.forget_progress(from);
        }
        self.learn_members(&members);
        self.learn_commit(commit);
        self.review_survey();
    }

    fn on_raft(&mut self, from: ServerId, term: u64, mut message: RaftMessage) {
        if !message.is_well_formed(term) || !self.admits(term, &mut message) {
            return;
        }
        self.peers.entry(from).or_default().heard_at = Some(self.ticks);
        let offer = match message {
            RaftMessage::Offer { checkpoint, bytes } => Some((checkpoint, bytes)),
            _ => None,
        };
        // The only refusal is of a reply from a server that is no longer a member.
        let _ = self.node.step(message.into_raft(from, self.config.server, term));
        // In raft 0.7, a late rejection can pull the next index down to one that is already matched.
        if let Some(progress) = self.node.raft.mut_prs().get_mut(raft_id(from)) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
        if let Some((checkpoint, bytes)) = offer
            && self.node.raft.term == term
            && self.leader() == Some(from)
        {
            self.on_offer(from, checkpoint, bytes);
        }
    }

    /// Whether Raft may see `message`, which may lose its entries here.
    fn admits(&mut self, term: u64, message: &mut RaftMessage) -> bool {
        let is_stale = term < self.node.raft.term;
        match message {
            RaftMessage::Ballot { last, .. } => match self.phase {
                Phase::CatchingUp { floor } if *last < floor => {
                    probe::reached("replica: a vote refused for a log that the voter had lost");
                    false
                }
                _ => true,
            },
            _ if is_stale => true,
            RaftMessage::Append { previous, entries, .. } => {
                if self.is_swamped() {
                    probe::reached("replica: a swamped follower refused entries");
                    entries.clear();
                }
                let mut positions = entries.iter().map(|entry| entry.position).chain([*previous]);
                positions.all(|position| self.agrees_with(position)) && !self.is_installing()
            }
            RaftMessage::Offer { checkpoint, .. } => self.agrees_with(*checkpoint),
            RaftMessage::Heartbeat { commit, .. } => *commit <= self.last().index,
            RaftMessage::Appended { index } | RaftMessage::Rejected { index, .. } => {
                term > self.node.raft.term || *index <= self.last().index
            }
            RaftMessage::TakeOver => self.may_stand(),
            RaftMessage::HeartbeatReply { .. } | RaftMessage::Vote { .. } => true,
        }
    }

    /// Whether too much waits to be written or applied, and some of it is on its way out.
    fn is_swamped(&self) -> bool {
        self.log().bytes_after(self.applied.index) > self.config.limits.backlog_bytes
            && (self.commit_index() > self.applied.index || !self.writes.is_idle())
    }

    /// Checks an entry of the leader's against what is committed here. Only after an override, or the loss of
    /// most disks at once, can they differ. This replica then stands aside, and keeps its data for the operator.
    fn agrees_with(&mut self, position: Position) -> bool {
        let base = self.log().base();
        let agrees = match position.index {
            index if index > self.commit_index() => true,
            index if index < base.index => position.term <= base.term,
            _ => self.holds(position),
        };
        if !agrees {
            self.stand_aside(Phase::Diverged);
        }
        agrees
    }
}

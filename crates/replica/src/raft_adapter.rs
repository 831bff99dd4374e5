//! Raft, in this crate's own types. Only this module knows the `raft` library, and how to get around its quirks.

mod convert;
mod storage;

use deputy_proto::{ServerId, encode};
use raft::eraftpb::{self, ConfChange, ConfChangeType, ConfState, MessageType};
use raft::{ProgressState, RaftState, RawNode, SnapshotStatus, StateRole};

use self::convert::{
    entry_from_raft, entry_into_raft, message_from_raft, message_into_raft, raft_id, server_id,
};
use self::storage::Storage;
use crate::config::Config;
use crate::entry::{Entry, Payload, Position};
use crate::log::Log;
use crate::membership::Membership;
use crate::raft_message::{Outgoing, RaftMessage};
use crate::storage::HardState;

const HEARTBEAT_TICKS: u64 = 2;
/// A follower that has heard from its leader this recently votes for nobody else.
/// A leader that has not heard from a majority for this long steps down.
pub(crate) const CHECK_QUORUM_TICKS: u64 = 14;
/// Appends that a follower may have unacknowledged.
pub(crate) const MAX_INFLIGHT: usize = 64;
/// One round applies this many appends' worth of entries at most, so that replay starves no timer.
const APPENDS_PER_ROUND: u64 = 2;

pub(crate) struct Raft {
    server: ServerId,
    node: RawNode<Storage>,
    /// The last membership that was applied.
    applied: Membership,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RaftRole {
    Follower,
    PreCandidate,
    Candidate,
    Leader,
}

/// What the leader knows of one follower's log.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub matched: u64,
    /// The entry that it could be sent now. `None` while the leader waits for its reply.
    pub next: Option<u64>,
    pub state: FollowerState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FollowerState {
    /// The leader is finding out where their logs part.
    Probe,
    Replicate,
    /// It has been offered the checkpoint at `index`.
    Checkpoint {
        index: u64,
    },
}

/// Numbers the batches of Raft's output.
#[derive(Clone, Copy)]
pub(crate) struct ReadyId(u64);

/// What Raft wants stored and sent. Call [`Raft::on_persisted`] once it is stored, and all before it.
pub(crate) struct Ready {
    pub id: ReadyId,
    pub entries: Vec<Entry>,
    /// There are entries, or the term or the vote has changed.
    pub must_sync: bool,
    /// A leader's messages, which Raft lets go before that sync.
    pub messages: Vec<Outgoing>,
    /// Everybody else's, which Raft wants held until after it.
    pub messages_after_sync: Vec<Outgoing>,
    pub committed: Vec<Entry>,
    /// A majority has answered the heartbeats of [`Raft::confirm_leadership`].
    pub is_leadership_confirmed: bool,
}

impl Raft {
    /// `entries` continue a checkpoint at `base`, which has `members`.
    pub(crate) fn new(
        config: &Config,
        state: &HardState,
        base: Position,
        members: &Membership,
        entries: Vec<Entry>,
    ) -> Raft {
        let holds_commit = entries.iter().any(|entry| entry.position == state.commit);
        let hard_state = eraftpb::HardState {
            term: state.term,
            vote: state.vote.map_or(raft::INVALID_ID, raft_id),
            commit: if holds_commit { state.commit.index } else { base.index },
            ..Default::default()
        };
        let ids = |servers: &[_]| servers.iter().copied().map(raft_id).collect::<Vec<_>>();
        let conf_state = ConfState::from((ids(&members.voters), ids(&members.learners)));
        let raft_config = raft::Config {
            id: raft_id(config.server),
            election_tick: CHECK_QUORUM_TICKS as usize,
            heartbeat_tick: HEARTBEAT_TICKS as usize,
            applied: base.index,
            max_size_per_msg: config.limits.append_bytes,
            max_committed_size_per_ready: config.limits.append_bytes * APPENDS_PER_ROUND,
            max_inflight_msgs: MAX_INFLIGHT,
            check_quorum: true,
            pre_vote: true,
            // Followers answer no client, so they can wait for the next append or heartbeat to hear of a commit.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let storage = Storage::new(RaftState::new(hard_state, conf_state), Log::new(base, entries));
        let node = RawNode::new(&raft_config, storage, &slog::Logger::root(slog::Discard, slog::o!()));
        let node = node.expect("a valid configuration");
        Raft { server: config.server, node, applied: members.clone() }
    }

    // Elections

    pub(crate) fn role(&self) -> RaftRole {
        match self.node.raft.state {
            StateRole::Follower => RaftRole::Follower,
            StateRole::PreCandidate => RaftRole::PreCandidate,
            StateRole::Candidate => RaftRole::Candidate,
            StateRole::Leader => RaftRole::Leader,
        }
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.role() == RaftRole::Leader
    }

    pub(crate) fn is_voter(&self) -> bool {
        self.node.raft.promotable()
    }

    pub(crate) fn term(&self) -> u64 {
        self.node.raft.term
    }

    pub(crate) fn vote(&self) -> Option<ServerId> {
        server_id(self.node.raft.vote)
    }

    pub(crate) fn leader(&self) -> Option<ServerId> {
        server_id(self.node.raft.leader_id)
    }

    /// A follower that knows no leader is free to vote.
    pub(crate) fn set_leader(&mut self, leader: Option<ServerId>) {
        self.node.raft.leader_id = leader.map_or(raft::INVALID_ID, raft_id);
    }

    /// Sends heartbeats, and steps down if no majority answers them.
    pub(crate) fn tick_leader(&mut self) {
        self.node.tick();
    }

    /// On a leader: whether its last tick has sent heartbeats.
    pub(crate) fn is_beating(&self) -> bool {
        self.node.raft.heartbeat_elapsed() == 0
    }

    /// Counts a tick on any other replica. Returns how many have passed since it heard from a leader, voted or campaigned.
    /// The library's own tick would campaign after a timeout that it draws from the thread's generator.
    pub(crate) fn tick_election_timer(&mut self) -> u64 {
        self.node.raft.election_elapsed += 1;
        self.node.raft.election_elapsed as u64
    }

    /// Puts off what silence from `server` would lead to: a follower's campaign, or a leader's stepping down.
    pub(crate) fn excuse_silence(&mut self, server: ServerId) {
        if self.is_leader() {
            if let Some(progress) = self.node.raft.mut_prs().get_mut(raft_id(server)) {
                progress.recent_active = true;
            }
        } else if self.leader() == Some(server) {
            self.node.raft.election_elapsed = 0;
        }
    }

    /// Begins with a pre-vote.
    pub(crate) fn campaign(&mut self) {
        self.node.raft.election_elapsed = 0;
        self.node.campaign().expect("a campaign is never refused");
    }

    /// Ends the log with `members` in `term`, and takes all of it for committed. Only an override may do that.
    pub(crate) fn decree(&mut self, term: u64, members: Membership) {
        self.rejoin(term);
        let position = Position { term, index: self.last().index + 1 };
        let entry = Entry { position, payload: Payload::Members(members.into()) };
        self.node.raft.raft_log.append(&[entry_into_raft(entry)]);
        self.commit_to(position.index);
    }

    pub(crate) fn step_down(&mut self) {
        self.node.raft.become_follower(self.term(), raft::INVALID_ID);
    }

    /// Follows in `term`, with its vote in that term used up.
    pub(crate) fn rejoin(&mut self, term: u64) {
        self.node.raft.become_follower(term, raft::INVALID_ID);
        self.node.raft.vote = raft_id(self.server);
    }

    pub(crate) fn transfer_leadership(&mut self, to: ServerId) {
        self.node.transfer_leader(raft_id(to));
    }

    pub(crate) fn is_transferring_leadership(&self) -> bool {
        self.node.raft.lead_transferee.is_some()
    }

    /// Raft's ReadIndex. Each call in a term needs a new `round`.
    pub(crate) fn confirm_leadership(&mut self, round: u64) {
        self.node.read_index(round.to_le_bytes().into());
    }

    // The log

    /// The entries that [`ready`](Self::ready) has handed over. Raft may hold newer ones.
    pub(crate) fn log(&self) -> &Log {
        self.node.store().log()
    }

    pub(crate) fn trim(&mut self, base: Position) {
        self.node.mut_store().log_mut().trim(base);
    }

    /// `index` must be in the log, or be its base.
    fn position(&self, index: u64) -> Position {
        Position { term: self.node.raft.raft_log.term(index).expect("the index is in the log"), index }
    }

    pub(crate) fn last(&self) -> Position {
        self.position(self.node.raft.raft_log.last_index())
    }

    pub(crate) fn last_synced(&self) -> Position {
        self.position(self.node.raft.raft_log.persisted)
    }

    pub(crate) fn commit_index(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    pub(crate) fn commit(&self) -> Position {
        self.position(self.commit_index())
    }

    pub(crate) fn holds(&self, position: Position) -> bool {
        self.node.raft.raft_log.match_term(position.index, position.term)
    }

    /// Takes note that the entries up to `index` are committed.
    pub(crate) fn commit_to(&mut self, index: u64) {
        self.node.raft.raft_log.commit_to(index);
    }

    pub(crate) fn propose(&mut self, data: Vec<u8>) {
        self.node.propose(Vec::new(), data).expect("a leader that is not transferring takes every proposal");
    }

    /// The applied entries that stay in memory take `cached_bytes` at most.
    pub(crate) fn on_applied(&mut self, index: u64, cached_bytes: u64) {
        self.node.advance_apply_to(index);
        self.node.mut_store().log_mut().evict(index, cached_bytes);
    }

    // Membership

    /// The term of the last committed entry, and the log's last membership up to there, whether or not it has been applied.
    pub(crate) fn committed_members(&self) -> (u64, Option<&Membership>) {
        // Entries that Raft has yet to hand over may replace those that the log has in their places.
        let log = &self.node.raft.raft_log;
        let index = log.committed.min(log.unstable.offset - 1);
        (self.log().term(index).unwrap_or_default(), self.log().membership_at(index))
    }

    pub(crate) fn is_changing_members(&self) -> bool {
        self.node.raft.has_pending_conf()
    }

    pub(crate) fn propose_members(&mut self, members: &Membership) {
        let proposed = self.node.propose_conf_change(encode(members), ConfChange::default());
        proposed.expect("a leader that is not transferring takes every proposal");
    }

    /// The log's last membership, if that has not been applied.
    pub(crate) fn proposed_members(&self) -> Option<&Membership> {
        self.log().memberships().last().filter(|last| last.version > self.applied.version)
    }

    fn has_committed(&self, members: &Membership) -> bool {
        self.committed_members().1.is_some_and(|committed| committed.version >= members.version)
    }

    /// The voter that an uncommitted entry of this leader's log would demote.
    pub(crate) fn uncommitted_demotion(&self) -> Option<ServerId> {
        let is_all_logged = self.node.raft.raft_log.unstable_entries().is_empty();
        let proposed = self
            .proposed_members()
            .filter(|it| self.is_leader() && is_all_logged && !self.has_committed(it))?;
        let demoted = proposed.learners.iter().copied().find(|it| self.applied.voters.contains(it));
        demoted.filter(|_| proposed.version == self.applied.version + 1)
    }

    /// Follows that with an entry that undoes it. Two changes at once are safe here, since they have only two sets of voters between them.
    pub(crate) fn undo_demotion(&mut self) {
        self.node.raft.pending_conf_index = 0;
        self.propose_members(&Membership { version: self.applied.version + 2, ..self.applied.clone() });
    }

    /// Whether this leader has yet to commit such an entry. Until then it must not apply the demotion, which would cost it that voter.
    pub(crate) fn is_undoing_demotion(&self) -> bool {
        self.is_leader()
            && self.proposed_members().is_some_and(|it| {
                it.version == self.applied.version + 2
                    && it.voters == self.applied.voters
                    && !self.has_committed(it)
            })
    }

    pub(crate) fn members(&self) -> &Membership {
        &self.applied
    }

    pub(crate) fn apply_members(&mut self, new: &Membership) {
        let old = std::mem::replace(&mut self.applied, new.clone());
        let voters = new.voters.iter().filter(|server| !old.voters.contains(server));
        let learners = new.learners.iter().filter(|server| !old.learners.contains(server));
        let removed = old.members().filter(|server| !new.contains(*server));
        let changes = (voters.map(|server| (ConfChangeType::AddNode, *server)))
            .chain(learners.map(|server| (ConfChangeType::AddLearnerNode, *server)))
            .chain(removed.map(|server| (ConfChangeType::RemoveNode, server)));
        for (change_type, server) in changes {
            let change = ConfChange { change_type, node_id: raft_id(server), ..ConfChange::default() };
            self.node.apply_conf_change(&change).expect("a valid membership keeps a voter");
        }
    }

    // Followers

    /// The other members, if this replica is the leader.
    pub(crate) fn followers(&self) -> impl Iterator<Item = (ServerId, Progress)> {
        let all = self.node.raft.prs().iter().filter_map(|(id, progress)| Some((server_id(*id)?, progress)));
        let others = all.filter(|(server, _)| self.is_leader() && *server != self.server);
        others.map(|(server, progress)| {
            let state = match progress.state {
                ProgressState::Probe => FollowerState::Probe,
                ProgressState::Replicate => FollowerState::Replicate,
                ProgressState::Snapshot => FollowerState::Checkpoint { index: progress.pending_snapshot },
            };
            let next = (!progress.is_paused()).then_some(progress.next_idx);
            (server, Progress { matched: progress.matched, next, state })
        })
    }

    pub(crate) fn follower(&self, server: ServerId) -> Option<Progress> {
        self.followers().find(|(follower, _)| *follower == server).map(|(_, progress)| progress)
    }

    /// What `server` has acknowledged so far no longer counts towards a commit.
    pub(crate) fn forget_progress(&mut self, server: ServerId) {
        let (raft, id) = (&mut self.node.raft, raft_id(server));
        raft.msgs.retain(|message| message.to != id);
        let fresh = raft::Progress::new(raft.raft_log.last_index() + 1, MAX_INFLIGHT);
        if let Some(progress) = raft.mut_prs().get_mut(id) {
            *progress = raft::Progress { recent_active: progress.recent_active, ..fresh };
        }
    }

    /// Sends `server` as many of `entries`, which are no longer in memory, as it may have unacknowledged.
    pub(crate) fn send_entries(&mut self, server: ServerId, entries: Vec<Entry>) {
        let first = entries.first().map_or(0, |entry| entry.position.index);
        let lent = first..first + entries.len() as u64;
        self.node.mut_store().lend(entries);
        while self
            .follower(server)
            .and_then(|progress| progress.next)
            .is_some_and(|next| lent.contains(&next))
        {
            self.node.raft.send_append(raft_id(server));
        }
        self.node.mut_store().lend(Vec::new());
    }

    /// The checkpoint, and its size, to offer to a follower that the log does not reach back to.
    pub(crate) fn set_checkpoint(&mut self, checkpoint: Option<(Position, u64)>) {
        self.node.mut_store().set_checkpoint(checkpoint);
    }

    pub(crate) fn withdraw_checkpoint_from(&mut self, server: ServerId) {
        self.node.report_snapshot(raft_id(server), SnapshotStatus::Failure);
    }

    // Messages

    /// `message` must be well formed.
    pub(crate) fn step(&mut self, from: ServerId, term: u64, message: RaftMessage) {
        // The only refusal is of a reply from a server that is no longer a member.
        _ = self.node.step(message_into_raft(message, from, self.server, term));
        // In raft 0.7, a late rejection can pull the next index down to one that is already matched.
        if let Some(progress) = self.node.raft.mut_prs().get_mut(raft_id(from)) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }

    /// Whatever `act` does, the probe that `server` has been sent stays the only one.
    pub(crate) fn without_probing(&mut self, server: ServerId, act: impl FnOnce(&mut Raft)) {
        let (id, earlier) = (raft_id(server), self.node.raft.msgs.len());
        act(self);
        if self.follower(server).is_some_and(|progress| progress.state == FollowerState::Probe) {
            let raft = &mut self.node.raft;
            let later = raft.msgs.split_off(earlier.min(raft.msgs.len()));
            raft.msgs
                .extend(later.into_iter().filter(|it| it.to != id || it.msg_type != MessageType::MsgAppend));
            if let Some(progress) = raft.mut_prs().get_mut(id) {
                progress.pause();
            }
        }
    }

    /// Tells `leader` that this replica holds its log up to `index`, once everything so far is synced.
    pub(crate) fn acknowledge(&mut self, leader: ServerId, index: u64) {
        let reply =
            message_into_raft(RaftMessage::AppendAccepted { index }, self.server, leader, self.term());
        self.node.raft.msgs.push(reply);
    }

    pub(crate) fn has_ready(&self) -> bool {
        self.node.has_ready()
    }

    pub(crate) fn ready(&mut self) -> Option<Ready> {
        let mut raw = self.has_ready().then(|| self.node.ready())?;
        let ready = Ready {
            id: ReadyId(raw.number()),
            entries: raw.take_entries().into_iter().map(entry_from_raft).collect(),
            must_sync: raw.must_sync(),
            messages: raw.take_messages().into_iter().filter_map(message_from_raft).collect(),
            messages_after_sync: raw
                .take_persisted_messages()
                .into_iter()
                .filter_map(message_from_raft)
                .collect(),
            committed: raw.take_committed_entries().into_iter().map(entry_from_raft).collect(),
            is_leadership_confirmed: !raw.read_states().is_empty(),
        };
        self.node.mut_store().log_mut().append(ready.entries.clone());
        self.node.advance_append_async(raw);
        Some(ready)
    }

    pub(crate) fn on_persisted(&mut self, ready: ReadyId) {
        self.node.on_persist_ready(ready.0);
    }
}

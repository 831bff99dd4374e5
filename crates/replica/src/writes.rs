//! The hard state, the writes to the log, and the messages that must wait for them.
//!
//! The replica never waits for its disk. A leader sends entries while it syncs them itself. A vote or an
//! acknowledgement is a promise, and leaves only when every write before it is synced.

use std::collections::VecDeque;

use deputy_proto::ServerId;

use crate::entry::Position;
use crate::membership::Membership;
use crate::message::{PeerMessage, Replication};
use crate::peers::Peers;
use crate::raft_adapter::{Raft, Ready, ReadyId};
use crate::raft_message::{Campaign, Outgoing, RaftMessage};
use crate::storage::{HardState, LogWrite, WriteId};

/// Beyond this many messages behind one write, more are dropped. Raft repeats what matters.
const MAX_HELD_MESSAGES: usize = 1024;
/// A disk that finishes no write for this long has stalled.
const STALL_TICKS: u64 = 60;
/// How long a slow write counts against a disk.
const SLOW_SYNC_MEMORY_TICKS: u64 = 200;
/// A disk that has been quick so many times in a row has recovered. An unevenly slow one is often quick once.
const LATEST_WRITES: usize = 8;
/// A sync that spans so many ticks has lagged, since it has taken at least one.
pub(crate) const LAG_TICKS: u64 = 2;
/// So many of those show a slow disk. A quick one makes up for two.
const STEADY_LAGS: u8 = 3;
/// A commit index that no other write has carried is written out this often.
const COMMIT_WRITE_TICKS: u64 = 10;

pub(crate) struct Writes {
    /// Always up to date. Every write carries it.
    state: HardState,
    /// The hard state in the last write.
    written: HardState,
    last_id: WriteId,
    made_intact_by: WriteId,
    founded_by: WriteId,
    /// The disk may hold entries that are no part of this log. They stay until something takes their place,
    /// in case an operator can still restore the checkpoint that they continue.
    must_clear: bool,
    /// Writes that the host has yet to take. Emptied in every round.
    queue: VecDeque<LogWrite>,
    /// Writes that are not yet synced, oldest first.
    unsynced: VecDeque<Unsynced>,
    tick: u64,
    /// The tick at which the disk began the oldest of those.
    began_at: u64,
    /// How long recent writes took once the disk had begun them, and the tick at which each ended. Each is slower than all after it.
    slowest: VecDeque<(u64, u64)>,
    /// How long each of the last few took.
    latest: [u64; LATEST_WRITES],
    /// When its last two stalls ended, the later first. A write may have met only half of one.
    stalls: [Option<u64>; 2],
    /// How many syncs have lately lagged, and when the last ended. Other writes that end then have shared it.
    lags: (u8, u64),
}

struct Unsynced {
    id: WriteId,
    /// It records a new term or a vote.
    changes_vote: bool,
    /// The last batch of Raft's output that is stored when this write is.
    ready: Option<ReadyId>,
    held: Vec<(ServerId, PeerMessage)>,
}

impl Writes {
    pub(crate) fn new(state: HardState, must_clear: bool) -> Writes {
        Writes {
            written: state.clone(),
            state,
            last_id: WriteId::default(),
            made_intact_by: WriteId::default(),
            founded_by: WriteId::default(),
            must_clear,
            queue: VecDeque::new(),
            unsynced: VecDeque::new(),
            tick: 0,
            began_at: 0,
            slowest: VecDeque::new(),
            latest: [0; LATEST_WRITES],
            stalls: [None; 2],
            lags: (0, 0),
        }
    }

    pub(crate) fn set_tick(&mut self, tick: u64) {
        self.tick = tick;
        self.slowest.retain(|&(_, ended_at)| tick - ended_at < SLOW_SYNC_MEMORY_TICKS);
    }

    pub(crate) fn poll_write(&mut self) -> Option<LogWrite> {
        self.queue.pop_front()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.unsynced.is_empty()
    }

    pub(crate) fn holds_messages(&self) -> bool {
        self.unsynced.iter().any(|write| !write.held.is_empty())
    }

    pub(crate) fn is_vote_unsynced(&self) -> bool {
        self.unsynced.iter().any(|write| write.changes_vote)
    }

    pub(crate) fn is_stalled(&self) -> bool {
        !self.is_idle() && self.tick - self.began_at > STALL_TICKS
    }

    /// The longest that the disk has lately taken over a write.
    pub(crate) fn sync_ticks(&self) -> u64 {
        let recent = self.slowest.front().map_or(0, |&(took, _)| took);
        recent.max(if self.is_idle() { 0 } else { self.tick - self.began_at })
    }

    /// The same for its last few writes, and the one under way. But quick writes show nothing of a disk that keeps stalling.
    pub(crate) fn latest_sync_ticks(&self) -> u64 {
        if self.stalls[1].is_some_and(|ended_at| self.tick - ended_at < 2 * SLOW_SYNC_MEMORY_TICKS) {
            return self.sync_ticks();
        }
        let under_way = if self.is_idle() { 0 } else { self.tick - self.began_at };
        self.latest.into_iter().fold(under_way, u64::max).min(self.sync_ticks())
    }

    /// Whether most of its last few syncs have lagged. One long stall does not show that.
    pub(crate) fn keeps_lagging(&self) -> bool {
        self.lags.0 >= STEADY_LAGS
    }

    pub(crate) fn state(&self) -> &HardState {
        &self.state
    }

    /// Brings the hard state up to date with Raft.
    pub(crate) fn copy_state(&mut self, raft: &Raft) {
        (self.state.term, self.state.vote) = (raft.term(), raft.vote());
        self.note_commit(raft.commit());
    }

    pub(crate) fn note_commit(&mut self, commit: Position) {
        self.state.commit = self.state.commit.max(commit);
    }

    /// The write that has the entry which says so will have this too.
    pub(crate) fn note_members(&mut self, members: Membership) {
        self.state.members = members;
    }

    /// Forgets that anything later was committed.
    pub(crate) fn go_back_to(&mut self, commit: Position, members: Membership) {
        (self.state.commit, self.state.members) = (commit, members);
    }

    /// Records that the disk has been made good. Returns whether that is synced.
    pub(crate) fn make_intact(&mut self, raft: &Raft) -> bool {
        if !self.state.is_intact {
            self.state.is_intact = true;
            self.copy_state(raft);
            self.write(LogWrite::default());
            self.made_intact_by = self.last_id;
        }
        self.is_synced(self.made_intact_by)
    }

    fn is_synced(&self, id: WriteId) -> bool {
        self.unsynced.front().is_none_or(|write| write.id > id)
    }

    /// Writes it at once: after a restart, a server that has left must not be waited for.
    pub(crate) fn write_members(&mut self, members: Membership, raft: &Raft) {
        self.state.members = members;
        self.copy_state(raft);
        self.write(LogWrite::default());
    }

    /// Writes it at once, since a restart is what such a replica needs.
    pub(crate) fn write_has_differed(&mut self, has_differed: bool) {
        if std::mem::replace(&mut self.state.has_differed, has_differed) != has_differed {
            self.write(LogWrite::default());
        }
    }

    /// Discards the entries up to and including `index`.
    pub(crate) fn trim(&mut self, index: u64, raft: &Raft) {
        self.copy_state(raft);
        self.write(LogWrite { trim: Some(index), ..LogWrite::default() });
    }

    /// Empties the log on disk. The unsynced writes no longer concern Raft, which starts afresh.
    pub(crate) fn clear_log(&mut self) {
        self.unsynced.iter_mut().for_each(|write| write.ready = None);
        self.write(LogWrite { clear: true, ..LogWrite::default() });
    }

    /// Begins an empty log with the `first` write of a new shard.
    pub(crate) fn begin_log(&mut self, first: LogWrite) {
        self.unsynced.iter_mut().for_each(|write| write.ready = None);
        self.state = first.state.clone();
        self.write(first);
        self.founded_by = self.last_id;
    }

    /// Whether that write has yet to be synced.
    pub(crate) fn is_beginning_log(&self) -> bool {
        !self.is_synced(self.founded_by)
    }

    /// Leaves the disk as if blank, but for the term, the vote and the membership.
    pub(crate) fn discard_all(&mut self) {
        (self.state.commit, self.state.is_intact) = (Position::default(), false);
        self.clear_log();
    }

    pub(crate) fn write_state_if_due(&mut self) {
        if self.tick.is_multiple_of(COMMIT_WRITE_TICKS) && self.is_idle() && self.written != self.state {
            self.write(LogWrite::default());
        }
    }

    /// Writes and sends what Raft asks for.
    pub(crate) fn on_ready(&mut self, ready: Ready, raft: &mut Raft, peers: &mut Peers) {
        self.copy_state(raft);
        if ready.must_sync {
            self.write(LogWrite { entries: ready.entries, ..LogWrite::default() });
        }
        match self.unsynced.back_mut() {
            Some(write) => write.ready = Some(ready.id),
            None => raft.on_persisted(ready.id),
        }
        // A sole voter leads before its term is on disk, and must not send entries of that term until it is.
        let is_term_unsynced = self.is_vote_unsynced();
        for outgoing in ready.messages {
            match outgoing.message {
                RaftMessage::Append { .. } if is_changing_vote(outgoing.to, raft) => {}
                // Holding heartbeats, or their replies, would let a slow disk depose a healthy leader.
                RaftMessage::Heartbeat { .. } => self.send(outgoing, false, peers),
                _ => self.send(outgoing, is_term_unsynced, peers),
            }
        }
        for outgoing in ready.messages_after_sync {
            let must_wait = match outgoing.message {
                // Left over from before it stepped down.
                RaftMessage::Append { .. } if is_changing_vote(outgoing.to, raft) => continue,
                RaftMessage::HeartbeatReply { .. } => false,
                // The voters sync while the candidate does. Otherwise they would time out and campaign too.
                RaftMessage::RequestVote { campaign: Campaign::Election | Campaign::Transfer, .. } => {
                    raft.last_synced() < raft.last()
                }
                _ => true,
            };
            self.send(outgoing, must_wait, peers);
        }
    }

    fn send(&mut self, Outgoing { to, term, message }: Outgoing, must_wait: bool, peers: &mut Peers) {
        let Some(message) = peers.address(to, Replication::Raft { term, message }) else { return };
        match self.unsynced.back_mut().filter(|_| must_wait) {
            Some(write) if write.held.len() < MAX_HELD_MESSAGES => write.held.push((to, message)),
            Some(_) => {}
            None => peers.post(to, message),
        }
    }

    /// Every write up to and including `id` is synced.
    pub(crate) fn on_synced(&mut self, id: WriteId, raft: &mut Raft, peers: &mut Peers) {
        let took = self.tick - std::mem::replace(&mut self.began_at, self.tick);
        self.latest.rotate_right(1);
        self.latest[0] = took;
        if took >= LAG_TICKS {
            self.lags = ((self.lags.0 + 1).min(2 * STEADY_LAGS), self.tick);
        } else if self.lags.1 != self.tick {
            self.lags.0 = self.lags.0.saturating_sub(2);
        }
        if took > STALL_TICKS / 2 {
            self.stalls = [Some(self.tick), self.stalls[0]];
        }
        while self.slowest.pop_back_if(|(earlier, _)| *earlier <= took).is_some() {}
        self.slowest.push_back((took, self.tick));
        while let Some(write) = self.unsynced.pop_front_if(|write| write.id <= id) {
            write.ready.into_iter().for_each(|ready| raft.on_persisted(ready));
            write.held.into_iter().for_each(|(to, message)| peers.post(to, message));
        }
    }

    /// Queues `write`, with the next id and the present hard state.
    fn write(&mut self, mut write: LogWrite) {
        self.last_id.0 += 1;
        write.id = self.last_id;
        write.clear |= self.must_clear && !write.entries.is_empty();
        self.must_clear &= !write.clear;
        write.state = self.state.clone();
        if self.is_idle() {
            self.began_at = self.tick;
        }
        let changes_vote = (self.written.term, self.written.vote) != (self.state.term, self.state.vote);
        self.unsynced.push_back(Unsynced { id: write.id, changes_vote, ready: None, held: Vec::new() });
        self.written = self.state.clone();
        self.queue.push_back(write);
    }
}

/// Whether `server` is being demoted, or promoted to be the second or third voter. It gets no entries until the others
/// have committed that. Otherwise one lost disk could leave the best log with a server that can't be elected: because
/// it has just lost its vote, or because it does not know that it has one.
fn is_changing_vote(server: ServerId, raft: &Raft) -> bool {
    let members = raft.members();
    let mut later = raft.log().memberships().filter(|later| later.version > members.version);
    if members.voters.contains(&server) {
        raft.proposed_members().is_some_and(|last| last.learners.contains(&server))
    } else {
        members.voters.len() < 3 && later.any(|later| later.voters.contains(&server))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{BASE, Parts, entry, sent};

    fn receive(parts: &mut Parts, message: RaftMessage) -> Vec<RaftMessage> {
        parts.raft.step(ServerId(1), 2, message);
        let ready = parts.raft.ready().unwrap();
        parts.writes.on_ready(ready, &mut parts.raft, &mut parts.peers);
        raft_messages(parts)
    }

    fn raft_messages(parts: &mut Parts) -> Vec<RaftMessage> {
        let only_raft =
            |message| if let Replication::Raft { message, .. } = message { Some(message) } else { None };
        sent(&mut parts.peers).into_iter().filter_map(only_raft).collect()
    }

    #[test]
    fn an_acknowledgement_waits_for_the_sync_and_a_reply_to_a_heartbeat_does_not() {
        let parts = &mut Parts::of_follower();
        let append = RaftMessage::Append { previous: BASE, commit: 1, entries: vec![entry(2, 2)] };
        assert_eq!(receive(parts, append), []);
        let heartbeat = RaftMessage::Heartbeat { commit: 1, round: None };
        assert_eq!(receive(parts, heartbeat), [RaftMessage::HeartbeatReply { round: None }]);

        let write = parts.writes.poll_write().unwrap();
        assert_eq!((write.state.term, write.entries), (2, vec![entry(2, 2)]));
        parts.writes.on_synced(write.id, &mut parts.raft, &mut parts.peers);
        assert_eq!(raft_messages(parts), [RaftMessage::AppendAccepted { index: 2 }]);
    }

    #[test]
    fn a_disk_has_stalled_only_if_it_finishes_nothing() {
        let Parts { mut raft, mut peers, mut writes } = Parts::of_follower();
        (0..2).for_each(|_| writes.clear_log());
        writes.set_tick(STALL_TICKS);
        writes.on_synced(WriteId(1), &mut raft, &mut peers);
        writes.set_tick(2 * STALL_TICKS);
        assert!(!writes.is_stalled());
        writes.set_tick(2 * STALL_TICKS + 1);
        assert!(writes.is_stalled());
    }
}

//! Log writes, and the messages that must wait for them.
//!
//! The replica never waits for its disk. A leader sends entries while it syncs them itself. A vote or an
//! acknowledgement is a promise, and leaves only when every write before it is synced.

use std::collections::VecDeque;

use deputy_proto::{Instant, ServerId};
use raft::eraftpb::{Message, MessageType};

use super::{Action, Replica};
use crate::entry::Entry;
use crate::machine::Machine;
use crate::message::PeerMessage;
use crate::raft_message::server_id;
use crate::storage::{LogWrite, Standing, WriteId};

/// Beyond this many messages behind one write, more are dropped. Raft repeats what matters.
const MAX_HELD_MESSAGES: usize = 1024;
/// A disk that finishes no write for this long has stalled.
const STALL_TICKS: u64 = 60;
/// How long a slow write counts against a disk.
const SLOW_SYNC_MEMORY_TICKS: u64 = 200;
/// A commit index that no other write has carried is written out this often.
const COMMIT_WRITE_TICKS: u64 = 10;

pub(super) struct Writes {
    last_id: WriteId,
    /// The standing in the last write.
    standing: Standing,
    /// The disk may hold entries that are no part of this log. They stay until something takes their place,
    /// in case an operator can still restore the checkpoint that they continue.
    must_clear: bool,
    outstanding: VecDeque<Outstanding>,
    /// The tick at which the disk began the oldest of those.
    began_at: u64,
    /// The longest that a recent write took once the disk had begun it, and the tick at which it ended.
    slowest: (u64, u64),
}

struct Outstanding {
    id: WriteId,
    /// It records a new term or a vote.
    changes_vote: bool,
    /// The last of Raft's readies that is complete when this write is.
    ready: Option<u64>,
    held: Vec<(ServerId, PeerMessage)>,
}

impl Writes {
    pub(super) fn new(standing: Standing, must_clear: bool) -> Writes {
        Writes {
            last_id: WriteId::default(),
            standing,
            must_clear,
            outstanding: VecDeque::new(),
            began_at: 0,
            slowest: (0, 0),
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.outstanding.is_empty()
    }

    pub(super) fn is_stalled(&self, ticks: u64) -> bool {
        !self.is_idle() && ticks - self.began_at > STALL_TICKS
    }

    pub(super) fn sync_ticks(&self, ticks: u64) -> u64 {
        let (slowest, ended_at) = self.slowest;
        let recent = if ticks - ended_at < SLOW_SYNC_MEMORY_TICKS { slowest } else { 0 };
        recent.max(if self.is_idle() { 0 } else { ticks - self.began_at })
    }

    pub(super) fn is_vote_unsynced(&self) -> bool {
        self.outstanding.iter().any(|write| write.changes_vote)
    }
}

impl<M: Machine> Replica<M> {
    /// Every write up to and including `id` is synced.
    pub fn on_logged(&mut self, id: WriteId) {
        let took = self.ticks - std::mem::replace(&mut self.writes.began_at, self.ticks);
        if took >= self.writes.sync_ticks(self.ticks) {
            self.writes.slowest = (took, self.ticks);
        }
        while let Some(write) = self.writes.outstanding.pop_front_if(|write| write.id <= id) {
            if let Some(number) = write.ready {
                self.node.on_persist_ready(number);
            }
            self.actions.extend(write.held.into_iter().map(|(to, message)| Action::Send { to, message }));
        }
        self.check_caught_up();
    }

    pub(super) fn take_ready(&mut self, now: Instant) {
        if !self.node.has_ready() {
            return;
        }
        let mut ready = self.node.ready();
        let number = ready.number();
        let entries: Vec<_> = ready.take_entries().into_iter().map(Entry::from_raft).collect();
        let (messages, promises) = (ready.take_messages(), ready.take_persisted_messages());
        self.committed.extend(ready.take_committed_entries().into_iter().map(Entry::from_raft));
        if !ready.read_states().is_empty() {
            self.machine.on_confirmed(now);
        }
        let must_sync = ready.must_sync();
        self.node.mut_store().append(entries.clone());
        self.node.advance_append_async(ready);

        self.note_standing();
        if must_sync {
            self.write(LogWrite { entries, ..LogWrite::default() });
        }
        match self.writes.outstanding.back_mut() {
            Some(write) => write.ready = Some(number),
            None => self.node.on_persist_ready(number),
        }
        // A leader may be elected before its term is on disk, and must not send entries of that term until it is.
        let is_term_unsynced = self.writes.is_vote_unsynced();
        // A crash must not leave the best log with a half-promoted learner, which can be neither elected nor ignored.
        let is_fragile = self.members.voters.len() < 3 && self.node.raft.has_pending_conf();
        // Heartbeats and their replies promise nothing. Holding them would let a slow disk depose a healthy leader.
        for message in messages {
            let must_wait = (is_term_unsynced || is_fragile) && message.msg_type != MessageType::MsgHeartbeat;
            self.send_raft(message, must_wait);
        }
        for message in promises {
            let must_wait = match message.msg_type {
                MessageType::MsgHeartbeatResponse => false,
                // The voters sync while the candidate does. Otherwise they would tire of waiting and stand too.
                MessageType::MsgRequestVote => self.node.raft.raft_log.persisted < self.last().index,
                _ => true,
            };
            self.send_raft(message, must_wait);
        }
    }

    fn send_raft(&mut self, message: Message, must_wait: bool) {
        let Some((to, message)) = self.translate(message) else { return };
        match self.writes.outstanding.back_mut().filter(|_| must_wait) {
            Some(write) if write.held.len() < MAX_HELD_MESSAGES => write.held.push((to, message)),
            Some(_) => {}
            None => self.actions.push_back(Action::Send { to, message }),
        }
    }

    /// Brings the standing up to date with Raft.
    pub(super) fn note_standing(&mut self) {
        self.standing.term = self.node.raft.term;
        self.standing.vote = server_id(self.node.raft.vote);
        self.standing.commit = self.standing.commit.max(self.position(self.commit_index()));
    }

    /// Hands `write` to the disk, with the next id and the present standing.
    pub(super) fn write(&mut self, mut write: LogWrite) {
        let writes = &mut self.writes;
        writes.last_id.0 += 1;
        write.id = writes.last_id;
        write.clear |= writes.must_clear && !write.entries.is_empty();
        writes.must_clear &= !write.clear;
        write.standing = self.standing.clone();
        if writes.is_idle() {
            writes.began_at = self.ticks;
        }
        writes.outstanding.push_back(Outstanding {
            id: write.id,
            changes_vote: (writes.standing.term, writes.standing.vote)
                != (self.standing.term, self.standing.vote),
            ready: None,
            held: Vec::new(),
        });
        writes.standing = self.standing.clone();
        self.counters.log_writes += 1;
        self.counters.logged_bytes += write.entries.iter().map(Entry::bytes).sum::<u64>();
        self.actions.push_back(Action::Log(write));
    }

    /// Empties the log on disk. The writes still outstanding no longer concern Raft, which starts afresh.
    pub(super) fn clear_log(&mut self) {
        self.writes.outstanding.iter_mut().for_each(|write| write.ready = None);
        self.write(LogWrite { clear: true, ..LogWrite::default() });
    }

    pub(super) fn tick_writes(&mut self) {
        let is_due = self.ticks.is_multiple_of(COMMIT_WRITE_TICKS);
        if is_due && self.writes.is_idle() && self.writes.standing != self.standing {
            self.write(LogWrite::default());
        }
    }
}

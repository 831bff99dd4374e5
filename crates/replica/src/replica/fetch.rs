//! Fetching the leader's checkpoint, a few chunks at a time, and starting over from it.
//!
//! Chunks go straight to the disk. The old checkpoint and log stay as they are until the new checkpoint is whole,
//! checked and synced. If the replica crashes before the log is cleared too, the next start sees that they don't fit.

use std::collections::BTreeMap;

use bytes::Bytes;
use deputy_proto::{ServerId, probe};
use raft::eraftpb::{Message, MessageType};

use super::Replica;
use super::apply::Duty;
use super::checkpointing::{Checkpoints, PATIENCE_TICKS};
use super::start::new_node;
use crate::checkpoint::Checkpoint;
use crate::entry::Position;
use crate::machine::Machine;
use crate::message::Body;
use crate::raft_message::raft_id;
use crate::status::Waiting;
use crate::storage::Task;

/// Chunks that are asked for or being written.
const WINDOW: usize = 6;
const RETRY_TICKS: u64 = 20;

pub(super) struct Fetch {
    from: ServerId,
    checkpoint: Position,
    total_bytes: u64,
    offered_at: u64,
    /// Everything before this offset has been asked for.
    next_offset: u64,
    /// The offsets that have not arrived, and when each was last asked for.
    missing: BTreeMap<u64, u64>,
    /// It is all here and is being checked. Meanwhile the log must not change.
    is_installing: bool,
}

impl Fetch {
    pub(super) fn progress(&self) -> Waiting {
        let bytes = self.missing.keys().next().copied().unwrap_or(self.next_offset);
        Waiting::Fetching { from: self.from, bytes, total_bytes: self.total_bytes }
    }

    fn len_at(&self, offset: u64, chunk_bytes: u32) -> u32 {
        (self.total_bytes - offset).min(chunk_bytes.into()) as u32
    }
}

impl<M: Machine> Replica<M> {
    pub(super) fn is_installing(&self) -> bool {
        self.fetch.as_ref().is_some_and(|fetch| fetch.is_installing)
    }

    fn has_reached(&self, checkpoint: Position) -> bool {
        checkpoint.index <= self.commit_index() || self.holds(checkpoint)
    }

    pub(super) fn on_offer(&mut self, from: ServerId, checkpoint: Position, total_bytes: u64) {
        if self.is_installing() {
            return;
        }
        if self.has_reached(checkpoint) {
            self.node.raft.raft_log.commit_to(checkpoint.index);
            return self.acknowledge(from, checkpoint.index);
        }
        let offered_at = self.ticks;
        match &mut self.fetch {
            Some(fetch)
                if (fetch.from, fetch.checkpoint, fetch.total_bytes) == (from, checkpoint, total_bytes) =>
            {
                fetch.offered_at = offered_at;
            }
            fetch => {
                let missing = BTreeMap::new();
                *fetch = Some(Fetch {
                    from,
                    checkpoint,
                    total_bytes,
                    offered_at,
                    next_offset: 0,
                    missing,
                    is_installing: false,
                });
            }
        }
        self.pull();
    }

    /// Queues the reply with Raft's own, behind any outstanding write.
    fn acknowledge(&mut self, leader: ServerId, index: u64) {
        let raft = &mut self.node.raft;
        let (to, from, term) = (raft_id(leader), raft.id, raft.term);
        raft.msgs.push(Message {
            msg_type: MessageType::MsgAppendResponse,
            to,
            from,
            term,
            index,
            ..Message::default()
        });
    }

    /// Asks for what the window allows and for what is overdue, or installs the checkpoint if nothing is missing.
    fn pull(&mut self) {
        let chunk_bytes = self.config.limits.chunk_bytes;
        let Some(fetch) = self.fetch.as_mut().filter(|fetch| !fetch.is_installing) else { return };
        let overdue = fetch.missing.iter().filter(|(_, asked_at)| self.ticks - **asked_at >= RETRY_TICKS);
        let mut offsets: Vec<u64> = overdue.map(|(offset, _)| *offset).collect();
        while fetch.missing.len() + self.jobs < WINDOW && fetch.next_offset < fetch.total_bytes {
            offsets.push(fetch.next_offset);
            fetch.missing.insert(fetch.next_offset, self.ticks);
            fetch.next_offset += u64::from(fetch.len_at(fetch.next_offset, chunk_bytes));
        }
        fetch.missing.extend(offsets.iter().map(|offset| (*offset, self.ticks)));
        let (from, checkpoint, bytes) = (fetch.from, fetch.checkpoint, fetch.total_bytes);
        let is_whole = fetch.missing.is_empty() && fetch.next_offset == bytes && self.jobs == 0;
        let requests: Vec<_> =
            offsets.into_iter().map(|offset| (offset, fetch.len_at(offset, chunk_bytes))).collect();
        for (offset, len) in requests {
            self.send(from, Body::Fetch { checkpoint, offset, len });
        }
        // Missing a few heartbeats is no reason to start over. A leader that has gone stops repeating its offer.
        if self.has_reached(checkpoint)
            || self.leader().is_some_and(|leader| leader != from)
            || !self.takes_part()
        {
            self.abandon_fetch();
        } else if is_whole && let Some(fetch) = &mut self.fetch {
            fetch.is_installing = true;
            self.start_job(Task::Install { position: checkpoint, bytes });
        }
    }

    fn abandon_fetch(&mut self) {
        if self.fetch.take_if(|fetch| !fetch.is_installing).is_some() {
            self.start_job(Task::DiscardIncoming);
        }
    }

    pub(super) fn tick_fetch(&mut self) {
        if self.fetch.as_ref().is_some_and(|fetch| self.ticks - fetch.offered_at > PATIENCE_TICKS) {
            self.abandon_fetch();
        }
        self.pull();
    }

    pub(super) fn on_chunk(&mut self, from: ServerId, checkpoint: Position, offset: u64, bytes: Bytes) {
        if let Some(fetch) = &mut self.fetch
            && (fetch.from, fetch.checkpoint) == (from, checkpoint)
            && fetch.missing.contains_key(&offset)
            && bytes.len() == fetch.len_at(offset, self.config.limits.chunk_bytes) as usize
        {
            fetch.missing.remove(&offset);
            self.start_job(Task::Receive { offset, bytes });
        }
    }

    pub(super) fn on_received(&mut self, is_written: bool) {
        if is_written { self.pull() } else { self.abandon_fetch() }
    }

    pub(super) fn on_installed(&mut self, checkpoint: Option<Checkpoint<M>>) {
        let fetch = self.fetch.take().expect("a fetch lasts until its checkpoint is installed");
        let Some(Checkpoint { header, snapshot, bytes }) = checkpoint else {
            probe::reached("replica: a fetched checkpoint was damaged");
            return self.send(fetch.from, Body::Unreadable { checkpoint: fetch.checkpoint });
        };
        probe::reached("replica: installed a fetched checkpoint");
        self.counters.checkpoints_fetched += 1;
        let leader = self.leader().filter(|_| self.takes_part());
        self.note_standing();
        self.standing.commit = self.standing.commit.max(header.position);
        self.node = new_node(&self.config, &self.standing, header.position, &header.members, Vec::new());
        self.node.raft.leader_id = leader.map_or(raft::INVALID_ID, raft_id);
        self.checkpoints = Checkpoints::new(header.position, bytes, &mut self.rng);
        self.committed.clear();
        self.applied = header.position;
        self.members = header.members.clone();
        self.machine = M::restore(self.machine_config.clone(), snapshot);
        self.machine.follow(leader);
        self.duty = Duty::Follow(leader);
        self.clear_log();
        self.learn_members(&header.members);
        if leader == Some(fetch.from) {
            self.acknowledge(fetch.from, header.position.index);
        }
    }
}

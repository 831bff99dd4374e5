//! Serving a follower from the disk: old entries, or else the checkpoint.
//!
//! The follower pulls a checkpoint at its own pace, so the leader keeps no state but the offer.

use bytes::Bytes;
use deputy_proto::{ServerId, probe};
use raft::{ProgressState, SnapshotStatus};

use super::Replica;
use super::checkpointing::PATIENCE_TICKS;
use crate::entry::{Entry, Position};
use crate::machine::Machine;
use crate::message::Body;
use crate::raft_message::raft_id;
use crate::storage::Task;

/// An offer is repeated this often until the follower holds the checkpoint.
const OFFER_TICKS: u64 = 10;
/// With this many jobs waiting for the disk, a request for a chunk is dropped. The follower asks again.
const MAX_JOBS: usize = 32;
const MAX_CHUNK_BYTES: u32 = 8 << 20;
/// One read of the log fills this many appends.
const APPENDS_PER_READ: u64 = 8;

impl<M: Machine> Replica<M> {
    pub(super) fn tick_offers(&mut self) {
        if !self.ticks.is_multiple_of(OFFER_TICKS) {
            return;
        }
        let offered = self.followers().filter(|(_, progress)| progress.state == ProgressState::Snapshot);
        let offered: Vec<_> = offered.map(|(server, progress)| (server, progress.pending_snapshot)).collect();
        let position = self.checkpoints.position;
        for (server, index) in offered {
            if index == position.index
                && self.checkpoints.can_serve(position)
                && self.has_heard(server, PATIENCE_TICKS)
            {
                self.send(
                    server,
                    Body::Raft { term: self.node.raft.term, message: self.checkpoints.offer() },
                );
            } else {
                self.node.report_snapshot(raft_id(server), SnapshotStatus::Failure);
            }
        }
    }

    pub(super) fn on_fetch(&mut self, to: ServerId, checkpoint: Position, offset: u64, len: u32) {
        let is_inside = offset.saturating_add(len.into()) <= self.checkpoints.bytes && len <= MAX_CHUNK_BYTES;
        if self.checkpoints.can_serve(checkpoint) && is_inside && self.jobs < MAX_JOBS {
            self.start_job(Task::ReadChunk { to, checkpoint, offset, len });
        }
    }

    pub(super) fn on_chunk_read(
        &mut self,
        to: ServerId,
        checkpoint: Position,
        offset: u64,
        bytes: Option<Bytes>,
    ) {
        match bytes {
            _ if !self.checkpoints.can_serve(checkpoint) => {}
            Some(bytes) => self.send(to, Body::Chunk { checkpoint, offset, bytes }),
            None => self.checkpoints.distrust(checkpoint),
        }
    }

    /// The first entry that `server` could be sent now, if only the disk has it.
    fn wanted_from_disk(&self, server: ServerId) -> Option<u64> {
        let progress = self.node.raft.prs().get(raft_id(server)).filter(|_| self.is_elected())?;
        let on_disk_only = self.log().base().index + 1..self.log().first_cached();
        (!progress.is_paused() && on_disk_only.contains(&progress.next_idx)).then_some(progress.next_idx)
    }

    pub(super) fn read_log_for_laggards(&mut self) {
        let wanted =
            self.followers().filter_map(|(server, _)| Some((server, self.wanted_from_disk(server)?)));
        for (to, first) in wanted.collect::<Vec<_>>() {
            let is_allowed = !self.checkpoints.is_distrusted;
            if is_allowed && !std::mem::replace(&mut self.peers.entry(to).or_default().is_reading, true) {
                let last = self.log().reach(first, self.config.limits.append_bytes * APPENDS_PER_READ);
                self.start_job(Task::ReadLog { to, first, last: last.min(self.log().first_cached() - 1) });
            }
        }
    }

    pub(super) fn on_log_read(&mut self, to: ServerId, first: u64, entries: Option<Vec<Entry>>) {
        self.peers.entry(to).or_default().is_reading = false;
        if self.wanted_from_disk(to) != Some(first) {
            return;
        }
        let Some(entries) = entries else {
            return self.checkpoints.distrust(self.checkpoints.position);
        };
        probe::reached("replica: a follower was sent entries from the disk");
        let borrowed = first..first + entries.len() as u64;
        self.node.mut_store().borrowed = entries;
        while self.wanted_from_disk(to).is_some_and(|next| borrowed.contains(&next)) {
            self.node.raft.send_append(raft_id(to));
        }
        self.node.mut_store().borrowed = Vec::new();
    }
}

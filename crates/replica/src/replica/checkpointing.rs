//! When to take a checkpoint, and when to trim the log behind it.
//!
//! A checkpoint is due when the log since the last one has grown as large as that checkpoint. So checkpoints cost
//! a fixed share of the disk's work however large the state is, and a restart replays about as much as it loads.

use raft::ProgressState;

use super::Replica;
use crate::checkpoint::Header;
use crate::entry::Position;
use crate::machine::Machine;
use crate::raft_message::RaftMessage;
use crate::storage::{LogWrite, Task};

/// For the sake of a follower that is catching up, the log may grow to this many times its usual size.
const MAX_OVERGROWTH: u64 = 4;
/// A follower that has been silent this long is no longer waited for.
pub(super) const PATIENCE_TICKS: u64 = 100;
/// The pause after a checkpoint that could not be written.
const RETRY_TICKS: u64 = 100;

pub(super) struct Checkpoints {
    /// The checkpoint on disk. The log's base is never past it.
    pub position: Position,
    pub bytes: u64,
    /// The next one comes this many percent late, so that replicas don't all write theirs at once.
    delay_percent: u64,
    is_saving: bool,
    /// The checkpoint or the log could not be read back, so both should be replaced without delay.
    pub is_distrusted: bool,
    not_before: u64,
}

impl Checkpoints {
    pub(super) fn new(position: Position, bytes: u64, rng: &mut fastrand::Rng) -> Checkpoints {
        let delay_percent = rng.u64(..50);
        Checkpoints { position, bytes, delay_percent, is_saving: false, is_distrusted: false, not_before: 0 }
    }

    pub(super) fn offer(&self) -> RaftMessage {
        RaftMessage::Offer { checkpoint: self.position, bytes: self.bytes }
    }

    /// Whether the checkpoint at `position` is the one on disk, and will stay so.
    pub(super) fn can_serve(&self, position: Position) -> bool {
        position == self.position && position.index > 0 && !self.is_saving && !self.is_distrusted
    }

    pub(super) fn distrust(&mut self, position: Position) {
        self.is_distrusted |= position == self.position;
    }
}

impl<M: Machine> Replica<M> {
    fn usual_log_bytes(&self) -> u64 {
        let bytes = self.checkpoints.bytes.max(self.config.limits.checkpoint_after_bytes);
        bytes.saturating_add(bytes / 100 * self.checkpoints.delay_percent)
    }

    fn is_overgrown(&self) -> bool {
        self.log().bytes_after(0) / MAX_OVERGROWTH > self.usual_log_bytes()
    }

    pub(super) fn tick_checkpoints(&mut self) {
        let position = self.checkpoints.position;
        let is_needed = |(server, progress): (_, &raft::Progress)| {
            progress.matched < position.index && self.has_heard(server, PATIENCE_TICKS)
        };
        if self.is_overgrown() || !self.followers().any(is_needed) {
            self.trim();
        }
        let is_due = self.log().bytes_between(position.index, self.applied.index) >= self.usual_log_bytes();
        let is_serving = self.followers().any(|(_, progress)| progress.state == ProgressState::Snapshot);
        let is_wanted = self.checkpoints.is_distrusted || (is_due && (!is_serving || self.is_overgrown()));
        let is_possible = !self.checkpoints.is_saving && self.fetch.is_none() && self.applied.index > 0;
        if is_wanted && is_possible && self.ticks >= self.checkpoints.not_before {
            self.checkpoints.is_saving = true;
            let header = Header { position: self.applied, members: self.members.clone() };
            self.start_job(Task::Save { header, snapshot: self.machine.snapshot() });
        }
        self.node.mut_store().offer = self.checkpoints.can_serve(position).then_some(position);
    }

    pub(super) fn on_saved(&mut self, position: Position, bytes: Option<u64>) {
        let Some(bytes) = bytes else {
            self.checkpoints.is_saving = false;
            self.checkpoints.not_before = self.ticks + RETRY_TICKS;
            return;
        };
        let was_distrusted = self.checkpoints.is_distrusted;
        self.checkpoints = Checkpoints::new(position, bytes, &mut self.rng);
        self.counters.checkpoints_saved += 1;
        if was_distrusted {
            self.trim();
        }
    }

    fn trim(&mut self) {
        let position = self.checkpoints.position;
        if self.log().base() < position {
            self.node.mut_store().trim(position);
            self.note_standing();
            self.write(LogWrite { trim: Some(position.index), ..LogWrite::default() });
        }
    }
}

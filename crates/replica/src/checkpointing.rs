//! When to take a checkpoint, and when to trim the log behind it.
//!
//! A checkpoint is due when it would free as much of the disk as it takes: the log since the last one, and the part of
//! that one which has been removed since. So checkpoints cost a fixed share of the disk's work however large the state
//! is, a restart replays about as much as it loads, and the disk holds a fixed multiple of the state, even as that shrinks.

use crate::entry::Position;
use crate::peers::Peers;
use crate::raft_adapter::{FollowerState, Raft};
use crate::writes::Writes;

/// For the sake of a follower that is catching up, the log may grow to this many times its usual size.
const MAX_OVERGROWTH: u64 = 4;
/// Not on a disk that has been short for this long. Each checkpoint makes it look so, until the last one has been freed.
const SHORTAGE_TICKS: u64 = 10;
/// On such a disk, a checkpoint is due once the log is one of this many parts of the state.
const SHORT_LOG_PARTS: u64 = 8;
/// Neither end of a checkpoint's transfer waits for the other once that has been silent this long.
pub(crate) const PATIENCE_TICKS: u64 = 100;
/// The pause after a checkpoint that could not be written.
const RETRY_TICKS: u64 = 100;
const MAX_DELAY_PERCENT: u64 = 50;

pub(crate) struct Checkpoints {
    /// The checkpoint on disk. The log's base is never past it.
    position: Position,
    bytes: u64,
    /// The machine's own measure of its state: in that checkpoint, and now.
    saved_size: u64,
    size: u64,
    /// However small the state is, the log may grow to this size.
    min_log_bytes: u64,
    /// However large it is, the log should not pass this.
    max_log_bytes: u64,
    /// For how long on end, since the last checkpoint, the disk has had little more room than the next ones need.
    short_ticks: u64,
    /// The next one comes this many percent late, so that replicas don't all write theirs at once.
    delay_percent: u64,
    /// The size of the state that is being saved.
    saving: Option<u64>,
    /// The checkpoint or the log could not be read back, so both should be replaced without delay.
    is_unreadable: bool,
    not_before: u64,
}

impl Checkpoints {
    /// The one on disk takes `bytes`, for a state of `size`.
    pub(crate) fn new(position: Position, bytes: u64, size: u64, rng: &mut fastrand::Rng) -> Checkpoints {
        Checkpoints {
            position,
            bytes,
            saved_size: size,
            size,
            min_log_bytes: 0,
            max_log_bytes: u64::MAX,
            short_ticks: 0,
            delay_percent: rng.u64(..MAX_DELAY_PERCENT),
            saving: None,
            is_unreadable: false,
            not_before: 0,
        }
    }

    /// Call before asking whether to save or to trim.
    pub(crate) fn set_sizes(&mut self, size: u64, min_log_bytes: u64, max_log_bytes: u64) {
        (self.size, self.min_log_bytes, self.max_log_bytes) = (size, min_log_bytes, max_log_bytes);
    }

    pub(crate) fn tick(&mut self, is_disk_short: bool) {
        self.short_ticks = if is_disk_short { self.short_ticks + 1 } else { 0 };
    }

    pub(crate) fn position(&self) -> Position {
        self.position
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Whether the checkpoint at `position` is the one on disk, and will stay so.
    pub(crate) fn can_serve(&self, position: Position) -> bool {
        position == self.position && position.index > 0 && self.saving.is_none() && !self.is_unreadable
    }

    pub(crate) fn is_unreadable(&self) -> bool {
        self.is_unreadable
    }

    /// The checkpoint at `position`, or the log that follows it, has turned out to be damaged.
    pub(crate) fn note_unreadable(&mut self, position: Position) {
        self.is_unreadable |= position == self.position;
    }

    /// About how much of the checkpoint on disk the next one would still hold.
    fn live_bytes(&self) -> u64 {
        if self.size >= self.saved_size {
            return self.bytes;
        }
        (u128::from(self.bytes) * u128::from(self.size) / u128::from(self.saved_size)) as u64
    }

    fn usual_log_bytes(&self) -> u64 {
        if self.short_ticks >= SHORTAGE_TICKS {
            return self.min_log_bytes.max(self.size / SHORT_LOG_PARTS);
        }
        // The log is counted before it is compressed, and so is the checkpoint: about two thirds of the state.
        let bytes = self.live_bytes().max(self.size.min(self.saved_size) / 3 * 2).max(self.min_log_bytes);
        let bytes = bytes.min(self.max_log_bytes / (100 + MAX_DELAY_PERCENT) * 100);
        bytes.saturating_add(bytes / 100 * self.delay_percent)
    }

    /// Only a checkpoint frees the log, so a log that leaves no room for one would stay for ever.
    fn is_overgrown(&self, raft: &Raft) -> bool {
        self.short_ticks >= SHORTAGE_TICKS
            || raft.log().bytes_after(0) / MAX_OVERGROWTH > self.usual_log_bytes()
    }

    /// Trims the log up to the checkpoint, unless a follower is still being sent that part.
    pub(crate) fn trim_if_unneeded(&self, raft: &mut Raft, peers: &Peers, writes: &mut Writes) {
        let mut lagging = raft.followers().filter(|(_, progress)| progress.matched < self.position.index);
        let is_needed = lagging.any(|(server, _)| peers.was_active(server, PATIENCE_TICKS));
        drop(lagging);
        if !is_needed || self.is_overgrown(raft) {
            self.trim(raft, writes);
        }
    }

    fn trim(&self, raft: &mut Raft, writes: &mut Writes) {
        if raft.log().base() < self.position {
            raft.trim(self.position);
            writes.trim(self.position.index, raft);
        }
    }

    /// Whether to save a checkpoint of the entries up to `applied` now.
    pub(crate) fn is_due(&self, tick: u64, applied: u64, raft: &Raft) -> bool {
        let log_bytes = raft.log().bytes_between(self.position.index, applied);
        let is_due = log_bytes + (self.bytes - self.live_bytes()) >= self.usual_log_bytes();
        let is_serving = raft.followers().any(|(_, it)| matches!(it.state, FollowerState::Checkpoint { .. }));
        let is_wanted = self.is_unreadable || (is_due && (!is_serving || self.is_overgrown(raft)));
        is_wanted && self.saving.is_none() && applied > 0 && tick >= self.not_before
    }

    /// [`on_saved`](Self::on_saved) or [`on_save_failed`](Self::on_save_failed) must follow.
    pub(crate) fn begin(&mut self) {
        self.saving = Some(self.size);
    }

    pub(crate) fn on_saved(
        &mut self,
        position: Position,
        bytes: u64,
        raft: &mut Raft,
        writes: &mut Writes,
        rng: &mut fastrand::Rng,
    ) {
        let was_unreadable = self.is_unreadable;
        *self = Checkpoints::new(position, bytes, self.saving.unwrap_or_default(), rng);
        if was_unreadable {
            self.trim(raft, writes);
        }
    }

    pub(crate) fn on_save_failed(&mut self, tick: u64) {
        (self.saving, self.not_before) = (None, tick + RETRY_TICKS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{BASE, raft_with_entries};

    fn checkpoints(bytes: u64) -> Checkpoints {
        let mut checkpoints = Checkpoints::new(BASE, bytes, 100, &mut fastrand::Rng::with_seed(0));
        checkpoints.set_sizes(100, 1000, u64::MAX);
        checkpoints
    }

    #[test]
    fn a_checkpoint_is_due_once_the_applied_log_has_outgrown_the_last() {
        let raft = raft_with_entries(100);
        let log_bytes = raft.log().bytes_after(0);
        assert!(!checkpoints(log_bytes + 1).is_due(0, 101, &raft));
        assert!(!checkpoints(0).is_due(0, 2, &raft));
        assert!(checkpoints(log_bytes / 2).is_due(0, 101, &raft));
    }

    #[test]
    fn a_checkpoint_is_due_sooner_on_a_disk_that_stays_short() {
        let raft = raft_with_entries(100);
        let size = 4 * raft.log().bytes_after(0);
        let mut checkpoints = checkpoints(size);
        checkpoints.set_sizes(size, 1000, u64::MAX);
        for _ in 0..SHORTAGE_TICKS {
            assert!(!checkpoints.is_due(0, 101, &raft));
            checkpoints.tick(true);
        }
        assert!(checkpoints.is_due(0, 101, &raft) && !checkpoints.is_due(0, 20, &raft));
    }

    #[test]
    fn or_once_most_of_the_last_has_been_removed() {
        let is_due_at = |size, min_log_bytes| {
            let mut checkpoints = checkpoints(1 << 20);
            checkpoints.set_sizes(size, min_log_bytes, u64::MAX);
            checkpoints.is_due(0, 2, &raft_with_entries(1))
        };
        assert!(!is_due_at(60, 1000) && is_due_at(39, 1000));
        assert!(!is_due_at(0, 2 << 20));
    }

    #[test]
    fn a_checkpoint_of_any_size_is_due_before_the_log_outgrows_its_memory() {
        let (raft, mut checkpoints) = (raft_with_entries(100), checkpoints(1 << 30));
        checkpoints.set_sizes(100, 1000, raft.log().bytes_after(0));
        assert!(checkpoints.is_due(0, 101, &raft) && !checkpoints.is_due(0, 50, &raft));
    }

    #[test]
    fn an_unreadable_checkpoint_is_not_served_and_is_replaced_until_that_succeeds() {
        let (raft, mut checkpoints) = (raft_with_entries(0), checkpoints(10));
        checkpoints.note_unreadable(BASE);
        assert!(!checkpoints.can_serve(BASE));
        assert!(checkpoints.is_due(0, 1, &raft));
        checkpoints.begin();
        assert!(!checkpoints.is_due(1, 1, &raft));
        checkpoints.on_save_failed(1);
        assert!(!checkpoints.is_due(RETRY_TICKS, 1, &raft));
        assert!(checkpoints.is_due(RETRY_TICKS + 1, 1, &raft));
    }
}

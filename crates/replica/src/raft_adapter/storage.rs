//! The log, as the library reads it.

use raft::eraftpb::{self, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use super::convert::{entry_into_raft, snapshot_of};
use crate::entry::{Entry, Position};
use crate::log::Log;

pub(super) struct Storage {
    initial: RaftState,
    log: Log,
    /// Entries that the log no longer has in memory, for as long as it takes to send them.
    lent: Vec<Entry>,
    /// The checkpoint that a follower may be offered now, and its size.
    checkpoint: Option<(Position, u64)>,
}

impl Storage {
    pub(super) fn new(initial: RaftState, log: Log) -> Storage {
        Storage { initial, log, lent: Vec::new(), checkpoint: None }
    }

    pub(super) fn log(&self) -> &Log {
        &self.log
    }

    pub(super) fn log_mut(&mut self) -> &mut Log {
        &mut self.log
    }

    pub(super) fn lend(&mut self, entries: Vec<Entry>) {
        self.lent = entries;
    }

    pub(super) fn set_checkpoint(&mut self, checkpoint: Option<(Position, u64)>) {
        self.checkpoint = checkpoint;
    }
}

impl raft::Storage for Storage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.log.base().index {
            return Err(StorageError::Compacted.into());
        }
        let last = self.log.last_within(low, max_size.into().unwrap_or(u64::MAX)).min(high - 1);
        let is_wanted = |entry: &&Entry| entry.position.index <= last;
        if let Some(cached) = self.log.cached_from(low) {
            return Ok(cached.take_while(is_wanted).cloned().map(entry_into_raft).collect());
        }
        match self.lent.binary_search_by_key(&low, |entry| entry.position.index) {
            Ok(skip) => {
                Ok(self.lent[skip..].iter().take_while(is_wanted).cloned().map(entry_into_raft).collect())
            }
            Err(_) => Err(StorageError::LogTemporarilyUnavailable.into()),
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.log.term(index) {
            Some(term) => Ok(term),
            None if index < self.log.base().index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.last())
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let (checkpoint, bytes) = self.checkpoint.ok_or(StorageError::SnapshotTemporarilyUnavailable)?;
        Ok(snapshot_of(checkpoint, bytes))
    }
}

//! The log as Raft sees it: every entry's term and size, and the payloads of the recent ones.
//!
//! An entry is here from the moment that it is handed to the disk. Its payload may go once it is applied.

use std::collections::VecDeque;

use raft::eraftpb::{self, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::entry::{Entry, Payload, Position};
use crate::membership::Membership;

struct Slot {
    term: u64,
    /// The size of all entries up to and including this one, from an arbitrary origin.
    end: u64,
}

pub(crate) struct Log {
    /// What Raft starts from.
    initial: RaftState,
    /// The entry before the first.
    base: Position,
    base_end: u64,
    slots: VecDeque<Slot>,
    /// The last entries, whole. Every entry that is not yet applied is among them.
    cached: VecDeque<Entry>,
    /// The memberships among the entries, by index.
    memberships: Vec<(u64, Membership)>,
    /// Older entries, lent for as long as it takes to send them.
    pub borrowed: Vec<Entry>,
    /// The checkpoint that a follower may be offered now.
    pub offer: Option<Position>,
}

impl Log {
    pub(crate) fn new(initial: RaftState, base: Position, entries: Vec<Entry>) -> Log {
        let mut log = Log {
            initial,
            base,
            base_end: 0,
            slots: VecDeque::new(),
            cached: VecDeque::new(),
            memberships: Vec::new(),
            borrowed: Vec::new(),
            offer: None,
        };
        log.append(entries);
        log
    }

    pub(crate) fn base(&self) -> Position {
        self.base
    }

    fn last(&self) -> u64 {
        self.base.index + self.slots.len() as u64
    }

    pub(crate) fn first_cached(&self) -> u64 {
        self.last() + 1 - self.cached.len() as u64
    }

    fn slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    fn end(&self, index: u64) -> u64 {
        self.slot(index.min(self.last())).map_or(self.base_end, |slot| slot.end)
    }

    pub(crate) fn bytes_between(&self, after: u64, last: u64) -> u64 {
        self.end(last).saturating_sub(self.end(after))
    }

    pub(crate) fn bytes_after(&self, index: u64) -> u64 {
        self.bytes_between(index, self.last())
    }

    /// The last of the entries from `first` on that fit in `bytes`, or `first` if none does.
    pub(crate) fn reach(&self, first: u64, bytes: u64) -> u64 {
        let end = self.end(first - 1).saturating_add(bytes);
        first.max(self.base.index + self.slots.partition_point(|slot| slot.end <= end) as u64)
    }

    pub(crate) fn memberships(&self) -> impl Iterator<Item = &Membership> {
        self.memberships.iter().map(|(_, members)| members)
    }

    /// The last membership among the entries up to `index`.
    pub(crate) fn membership_at(&self, index: u64) -> Option<&Membership> {
        self.memberships.iter().rfind(|(at, _)| *at <= index).map(|(_, members)| members)
    }

    /// Replaces whatever the log has from the first of `entries` on.
    pub(crate) fn append(&mut self, entries: Vec<Entry>) {
        let Some(first) = entries.first().map(|entry| entry.position.index) else { return };
        self.cached.truncate((first - self.first_cached()) as usize);
        self.slots.truncate((first - self.base.index - 1) as usize);
        self.memberships.retain(|(index, _)| *index < first);
        for entry in entries {
            assert_eq!(entry.position.index, self.last() + 1, "the log has no holes");
            if let Payload::Members(members) = &entry.payload {
                self.memberships.push((entry.position.index, (**members).clone()));
            }
            self.slots
                .push_back(Slot { term: entry.position.term, end: self.end(self.last()) + entry.bytes() });
            self.cached.push_back(entry);
        }
    }

    /// Lets go of the payloads of applied entries, all but the last `keep_bytes`.
    pub(crate) fn evict(&mut self, applied: u64, keep_bytes: u64) {
        while self.bytes_between(self.first_cached() - 1, applied) > keep_bytes {
            self.cached.pop_front();
        }
    }

    /// Forgets the entries up to and including `base`.
    pub(crate) fn trim(&mut self, base: Position) {
        self.evict(base.index, 0);
        self.base_end = self.end(base.index);
        self.slots.drain(..(base.index - self.base.index) as usize);
        self.memberships.retain(|(index, _)| *index > base.index);
        self.base = base;
    }
}

impl raft::Storage for Log {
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
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let last = self.reach(low, max_size.into().unwrap_or(u64::MAX)).min(high - 1);
        let wanted = |entry: &&Entry| entry.position.index <= last;
        if let Some(skip) = low.checked_sub(self.first_cached()) {
            return Ok(self
                .cached
                .range(skip as usize..)
                .take_while(wanted)
                .cloned()
                .map(Entry::into_raft)
                .collect());
        }
        match self.borrowed.binary_search_by_key(&low, |entry| entry.position.index) {
            Ok(skip) => {
                Ok(self.borrowed[skip..].iter().take_while(wanted).cloned().map(Entry::into_raft).collect())
            }
            Err(_) => Err(StorageError::LogTemporarilyUnavailable.into()),
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.slot(index) {
            Some(slot) => Ok(slot.term),
            None if index == self.base.index => Ok(self.base.term),
            None if index < self.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let offer = self.offer.ok_or(StorageError::SnapshotTemporarilyUnavailable)?;
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().term = offer.term;
        snapshot.mut_metadata().index = offer.index;
        Ok(snapshot)
    }
}

//! Telling the shard that a file has been closed or unlocked.

use std::ops::RangeInclusive;

use deputy_proto::{Ino, LockOwner, Record, Seq, ShardId};

use super::Writeback;
use crate::api::Handle;
use crate::handles::{Closed, Unlock};
use crate::runtime::{OpResult, Wait};

impl Writeback<'_> {
    pub(crate) fn close(&mut self, handle: Handle) {
        let Some((ino, closed)) = self.handles.close(handle) else { return };
        self.rt.waiters_mut().wake_inode(ino);
        match closed {
            Closed::Shared { new_pin: None } => {}
            Closed::Shared { new_pin: Some(mode) } => self.update_pin(ino, Record::Pin { ino, mode }),
            Closed::Last { was_pinned, lock_owners, work_before_locks } => {
                for owner in lock_owners {
                    self.unlock(ino, owner, 0..=u64::MAX, work_before_locks);
                }
                if was_pinned {
                    self.update_pin(ino, Record::Unpin { ino });
                }
                // A kernel may still refer to it, and says when it no longer does.
                if !self.cache.has_kernel() {
                    self.release_orphan(ino);
                }
            }
        }
    }

    fn update_pin(&mut self, ino: Ino, record: Record) {
        self.append(ino.origin()).hand_back(record);
        self.flush_if_full(ino.origin());
    }

    /// An unlock must follow whatever was done under the lock, which is all work since the count was `work_before`.
    pub(crate) fn unlock(
        &mut self,
        ino: Ino,
        owner: LockOwner,
        bytes: RangeInclusive<u64>,
        work_before: u64,
    ) {
        let lease_end = self.sessions[ino.origin()].lease_expires_at();
        self.handles.held_locks_mut().let_go((ino, owner), bytes.clone(), self.rt.now(), lease_end);
        self.rt.waiters_mut().wake_inode(ino);
        let (first, last) = (*bytes.start(), *bytes.end());
        match self.handles.custodies().with_table(self.rt.now(), ino, |table| table.unlock((), owner, bytes))
        {
            Some(()) if self.handles.custodies().has_room() => {}
            Some(()) => self.give_up_custody(&[ino]),
            None => {
                let (record, after) =
                    (Record::Unlock { ino, owner, first, last }, self.flush_work_since(work_before));
                self.handles.unlocks().push(Unlock { ino, record, after });
                self.send_due_unlocks();
            }
        }
    }

    /// Blocks while a lock that a program has relied on may have ended without this client's knowing.
    pub(crate) fn ensure_no_lock_lost(&self) -> OpResult<()> {
        let mut files = self.handles.held_locks().at_stake(|shard| self.sessions[shard].lease_expires_at());
        files.try_for_each(|ino| self.sessions[ino.origin()].ensure_lease(self.rt.now()))
    }

    /// Sets the unsaved work since `work_before` on its way, and returns the batches that it ends in.
    pub(crate) fn flush_work_since(&mut self, work_before: u64) -> Vec<(ShardId, Seq)> {
        let last = |shard| Some((shard, self.stream(shard).unsaved_since(work_before)?));
        let batches: Vec<(ShardId, Seq)> = self.sessions.shards().filter_map(last).collect();
        batches.iter().for_each(|&(shard, seq)| self.ensure_sealed(shard, seq));
        batches
    }

    /// Sends the unlocks that can't overtake anything any more. On its own shard, an unlock goes behind the batch.
    pub(crate) fn send_due_unlocks(&mut self) {
        let due = self.handles.unlocks().take_due(|own, (shard, seq)| {
            let stream = self.sessions[shard].stream();
            if shard == own { stream.is_ready(seq) } else { seq <= stream.saved() }
        });
        let mut shards = Vec::new();
        for Unlock { ino, record, .. } in due {
            self.append(ino.origin()).hand_back(record);
            shards.push(ino.origin());
            self.rt.waiters_mut().wake(Wait::Unlock);
        }
        shards.into_iter().for_each(|shard| self.flush_handback(shard));
    }
}

//! Changing the cache and the streams together, so that each shard ends up with what the cache shows.
//!
//! The rule throughout: a node remembers the last batch that depends on its rights, and no release overtakes
//! that batch.

mod custody;
mod files;
mod grants;
mod loans;
mod locks;
mod order;
mod quotas;
pub(crate) mod record;
mod release;
mod riders;
mod sizes;
mod txn;
mod volumes;

use deputy_proto::{Ino, Seq, ShardId};

use crate::api::FsError;
use crate::cache::Cache;
use crate::handles::Handles;
use crate::runtime::{OpResult, Runtime, Wait};
use crate::session::Sessions;
use crate::stream::{Diverted, Stream, Window};

/// It has no state of its own, and borrows these parts for the length of one input.
pub(crate) struct Writeback<'a> {
    pub(crate) rt: &'a mut Runtime,
    pub(crate) sessions: &'a mut Sessions,
    pub(crate) cache: &'a mut Cache,
    pub(crate) handles: &'a mut Handles,
}

impl Writeback<'_> {
    pub(crate) fn stream(&self, shard: ShardId) -> &Stream {
        self.sessions[shard].stream()
    }

    /// The stream, to add to.
    pub(crate) fn append(&mut self, shard: ShardId) -> &mut Stream {
        self.sessions[shard].append(self.rt)
    }

    /// Puts a node's modifications into a record, if it has any.
    pub(crate) fn write_out(&mut self, ino: Ino) {
        if let Some(node) = self.cache.get_mut(ino).filter(|node| node.is_modified()) {
            let session = &mut self.sessions[node.home()];
            node.write_out(ino, session.open_pack(), session.append(self.rt).open_batch());
        }
    }

    /// Seals the open handback and batch, unless they are empty, and sets them on their way. So it does with the other
    /// batches of the same transaction.
    pub(crate) fn flush(&mut self, shard: ShardId) {
        if self.sessions.is_in_txn(shard) {
            self.seal_txn(shard, None);
        } else if self.sessions[shard].needs_flush() {
            self.write_out_all(shard);
            self.sessions[shard].flush(self.rt);
        }
    }

    fn write_out_all(&mut self, shard: ShardId) {
        for ino in self.append(shard).open_batch().take_modified() {
            self.write_out(ino);
        }
    }

    /// For a batch that something waits for.
    pub(crate) fn ensure_sealed(&mut self, shard: ShardId, seq: Seq) {
        if seq == self.stream(shard).open_seq() {
            self.flush(shard);
        }
        self.sessions.hurry(self.rt, shard, seq);
    }

    /// Makes all extents that this client has of a file agree with the shard's, once diverted batches are saved.
    pub(crate) fn repoint(&mut self, diversions: Vec<Diverted>) {
        for (diversion, bytes) in diversions {
            diversion.shared_parts(&bytes).for_each(|keep| self.rt.emit(keep));
            for (ino, range) in diversion.written() {
                let cached = self.cache.get_mut(*ino).and_then(|node| node.extents_mut());
                for extents in cached.into_iter().chain(self.handles.released_extents_mut(*ino)) {
                    diversion.repoint(extents, range);
                }
            }
        }
    }

    pub(crate) fn flush_handback(&mut self, shard: ShardId) {
        self.sessions[shard].flush_handback(self.rt);
    }

    /// Call only between whole operations, since a batch applies atomically.
    #[inline]
    pub(crate) fn flush_if_full(&mut self, shard: ShardId) {
        if self.stream(shard).is_batch_full(self.rt.now()) {
            self.flush(shard);
        } else if self.stream(shard).is_handback_full() {
            self.flush_handback(shard);
        }
    }
}

/// Back-pressure. Each of these flushes whatever it has to wait for.
impl Writeback<'_> {
    /// Blocks until batch `seq` is saved.
    pub(crate) fn ensure_saved(&mut self, shard: ShardId, seq: Seq) -> OpResult<()> {
        if seq <= self.stream(shard).saved() {
            return Ok(());
        }
        self.ensure_sealed(shard, seq);
        Err(Wait::Saved(shard, seq).into())
    }

    /// Blocks until the shard's credit allows another record.
    pub(crate) fn ensure_credit(&mut self, shard: ShardId) -> OpResult<()> {
        if !self.stream(shard).has_credit() {
            // This may be enough, since it folds modifications into the records that created their inodes.
            self.flush(shard);
        }
        if self.stream(shard).has_credit() {
            Ok(())
        } else {
            self.wait_for_room(shard, Wait::Confirmation(shard))
        }
    }

    fn wait_for_room(&mut self, shard: ShardId, wait: Wait) -> OpResult<()> {
        self.sessions[shard].press_oldest_search(self.rt);
        Err(wait.into())
    }

    /// Blocks until there is room for more dirty bytes on `shard`.
    pub(crate) fn ensure_buffer_space(&mut self, shard: ShardId) -> OpResult<()> {
        if self.sessions.has_too_many_dirty_bytes(self.rt.now(), shard) {
            // This may be enough, since overwritten bytes count until their batch is sealed.
            let can_wait = self.sessions.shards().any(|shard| self.stream(shard).sealed_bytes() > 0);
            for shard in self.sessions.shards() {
                if !can_wait || self.stream(shard).unfinished_chunk().is_none() {
                    self.flush(shard);
                }
            }
            if self.sessions.has_too_many_dirty_bytes(self.rt.now(), shard) {
                return self.wait_for_room(shard, Wait::Ready);
            }
        }
        if self.sessions.is_ahead_of_store(self.rt.now()) {
            self.wait_for_room(shard, Wait::Ready)
        } else {
            Ok(())
        }
    }

    /// Fails if the shard has no room for a file's packed attributes to grow. A directory's take a fixed size.
    pub(crate) fn ensure_can_rewrite(&mut self, shard: ShardId) -> OpResult<()> {
        if self.stream(shard).is_overfull() { Err(FsError::NoSpace.into()) } else { Ok(()) }
    }

    /// Blocks until the shard's window allows adding to its tree. Fails if the servers are full.
    pub(crate) fn ensure_space(&mut self, shard: ShardId) -> OpResult<()> {
        if self.has_space(shard)? { Ok(()) } else { Err(FsError::NoSpace.into()) }
    }

    /// The same, but returns false if they are.
    pub(crate) fn has_space(&mut self, shard: ShardId) -> OpResult<bool> {
        match self.stream(shard).window() {
            Window::Open => return Ok(true),
            Window::Closed => return Ok(false),
            Window::Used => self.flush(shard),
            Window::Unknown => {}
        }
        Err(Wait::Confirmation(shard).into())
    }
}

#[cfg(test)]
mod tests;

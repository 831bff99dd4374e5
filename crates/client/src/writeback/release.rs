//! Giving rights back.
//!
//! A release goes in a handback, unless a batch that is not ready depends on the right. Then it goes in the open batch.

use deputy_proto::probe;
use deputy_proto::{Ino, Record, Seq, ShardId, Span};

use super::Writeback;
use crate::cache::NameRight;
use crate::runtime::{OpResult, Runtime, Wait};

impl Writeback<'_> {
    /// Gives up writing and keeps reading. Every batch that depends on the right must be ready.
    pub(crate) fn downgrade(&mut self, ino: Ino) {
        if self.handles.is_open_for_writing(ino) {
            self.pin(ino);
        }
        self.cache.downgrade(self.rt, ino);
        self.append(self.cache[ino].home()).hand_back(Record::Downgrade { ino });
    }

    /// Lets others pass through a directory that this client goes on writing in. Every batch that changes the directory itself must be ready.
    pub(crate) fn share(&mut self, dir: Ino) {
        self.cache.share(self.rt, dir);
        self.append(self.cache[dir].home()).hand_back(Record::Share { dir });
    }

    /// Trades the right on a whole directory for rights on names.
    pub(crate) fn narrow(&mut self, dir: Ino) {
        self.cache.narrow(self.rt, dir);
        let (shard, ctime) = (self.cache[dir].home(), self.cache[dir].attr().ctime.next());
        self.append(shard).hand_back(Record::Narrow { dir, ctime });
    }

    /// Gives up every right on a node, and drops it. If it is open, every batch that depends on it must be ready.
    pub(crate) fn release(&mut self, ino: Ino) {
        self.write_out(ino);
        // One by one first, which spares the shard a search through every client's ranges.
        self.release_names(ino, |_, _| true);
        let (shard, last_batch) = (self.cache[ino].home(), self.cache[ino].last_batch());
        self.pin(ino);
        self.record_release(shard, ino, Span::Whole, last_batch);
        self.discard(ino);
    }

    /// Gives up the chosen rights on names. The node must be left with some right, or be released next.
    pub(crate) fn release_names(&mut self, dir: Ino, is_chosen: impl FnMut(&Runtime, &NameRight) -> bool) {
        for (range, last_batch) in self.cache.remove_name_rights(self.rt, dir, is_chosen) {
            let shard = self.cache[dir].home();
            if let Some(seq) = self.record_release(shard, dir, Span::Names(range), last_batch) {
                self.cache.node_mut(dir).note_dependent(seq);
            }
            self.flush_if_full(shard);
        }
    }

    /// Releases whatever the shard may believe this client holds on an inode that is not cached.
    pub(crate) fn release_uncached(&mut self, shard: ShardId, ino: Ino) {
        self.record_release(
            shard,
            ino,
            Span::Whole,
            self.stream(shard).last_batch_releasing(ino, &Span::Whole),
        );
    }

    /// Returns the batch that the release had to go in, if any.
    fn record_release(&mut self, shard: ShardId, ino: Ino, span: Span, last_batch: Seq) -> Option<Seq> {
        if span == Span::Whole && self.cache.has_ignored_names(ino) {
            self.cache.forget_ignored_names(ino);
            self.cache.note_writing_names(ino, self.rt.now());
        }
        let (stream, record) = (self.append(shard), Record::Release { ino, span });
        if stream.is_ready(last_batch) {
            stream.hand_back(record);
            None
        } else {
            Some(stream.push(record))
        }
    }

    /// If `ino` is open, tells the shard in which mode. Call before giving up the right that kept others out.
    fn pin(&mut self, ino: Ino) {
        if let Some(mode) = self.handles.pin(ino, self.cache[ino].open_elsewhere()) {
            self.append(ino.origin()).hand_back(Record::Pin { ino, mode });
        }
        if self.handles.watches().take_news(ino) {
            self.append(ino.origin()).hand_back(Record::Watch { ino, is_watching: true });
        }
    }

    /// Drops a node whose rights are gone.
    pub(crate) fn discard(&mut self, ino: Ino) {
        self.cache.stop_keeping_sealed(ino);
        if self.cache.keeps_removed(ino) {
            self.handles.start_regaining(ino);
        }
        if let Some(node) = self.cache.remove(self.rt, ino).filter(|_| self.handles.is_open(ino)) {
            let size = node.attr().size;
            node.into_extents().into_iter().for_each(|extents| self.handles.on_released(ino, extents, size));
        }
    }

    /// Blocks until the shard has saved every release that overlaps `span`.
    pub(crate) fn ensure_released(&mut self, shard: ShardId, ino: Ino, span: &Span) -> OpResult<()> {
        let stream = self.stream(shard);
        if !stream.is_releasing(ino, span) {
            return Ok(());
        }
        probe::reached("held a query behind its own release");
        if stream.last_batch_releasing(ino, span) == stream.open_seq() {
            self.flush(shard);
        } else {
            self.flush_handback(shard);
        }
        Err(Wait::Confirmation(shard).into())
    }
}

/// Orphans: inodes that have lost their last name. The shard frees one when its last right and pin have gone.
impl Writeback<'_> {
    /// Call after removing a name of `ino`.
    pub(crate) fn on_unlinked(&mut self, ino: Ino) {
        let Some(node) = self.cache.get(ino).filter(|node| node.attr().nlink == 0) else { return };
        if node.is_charged() {
            self.recount(ino, deputy_proto::Amount::taken_by(node.attr()));
        }
        if self.cache.has_kernel() || self.handles.is_open(ino) {
            self.cache.add_orphan(ino);
        } else {
            self.release_unlinked(ino);
        }
    }

    /// For an inode that the kernel has forgotten, or that has a name after all.
    pub(crate) fn stop_keeping_removed(&mut self, ino: Ino) {
        if self.cache.stop_keeping_removed(ino) {
            self.handles.stop_regaining(ino);
        }
    }

    /// Does nothing unless `ino` is an orphan that is not open.
    pub(crate) fn release_orphan(&mut self, ino: Ino) {
        if self.cache.is_orphan(ino) && !self.handles.is_open(ino) {
            let shard = self.cache[ino].home();
            self.release_unlinked(ino);
            self.flush_if_full(shard);
        }
    }

    /// While the removal is still in the open batch, the release needs no record of its own.
    fn release_unlinked(&mut self, ino: Ino) {
        let node = self.cache.node_mut(ino);
        let session = &mut self.sessions[node.home()];
        let spared_bytes = node.forget_modifications(session.stream().open_seq());
        if spared_bytes > 0 {
            session.append(self.rt).open_batch().note_removed(spared_bytes);
            self.rt.waiters_mut().wake(Wait::Ready);
        }
        let removal = node.removal_in(session.stream().open_seq());
        if removal.is_some_and(|slot| session.append(self.rt).open_batch().release_with_removal(slot)) {
            self.discard(ino);
        } else {
            self.release(ino);
        }
    }
}

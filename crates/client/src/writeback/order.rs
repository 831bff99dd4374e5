//! Order across shards. A stream keeps the order of one shard's changes. Beyond that:
//!
//! - A change in a directory follows the earlier changes in it. Modifying a file counts as a change in each directory
//!   that names the file, and a *remote* file lives on another shard than such a directory.
//! - The renaming of a directory follows the earlier changes below it, and so simply all that is unsaved.
//!
//! The later change is answered at once, and its batch is held back until the earlier ones are saved.

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Change, Ino, Kind, Seq, ShardId};

use super::Writeback;
use crate::runtime::{OpResult, Wait};
use crate::stream::Within;

/// The longest chain of batches that wait for each other. Each link costs a commit, and a recall may have to wait
/// for all of them.
const MAX_DEPTH: u32 = 4;

/// The unsaved batches that a change must follow. Any of its own shard's may be among them.
impl Writeback<'_> {
    #[inline]
    pub(crate) fn before_entry_in(&self, dir: Ino) -> Vec<(ShardId, Seq)> {
        self.sessions.remote_changes(Within::Dir(dir))
    }

    #[inline]
    pub(crate) fn before_change(&self, change: &Change) -> Vec<(ShardId, Seq)> {
        match change {
            Change::Link { place, .. } | Change::FirstLink { place, .. } | Change::Unlink { place, .. } => {
                self.before_entry_in(place.dir)
            }
            _ if change.named().any(|(_, target)| target.kind == Kind::Dir) => self.unsaved_work(),
            Change::Rename { from, to, .. } | Change::Exchange { sides: [(from, _), (to, _)], .. } => {
                let mut earlier = self.before_entry_in(from.dir);
                earlier.extend(self.before_entry_in(to.dir));
                earlier
            }
            Change::Relocate { .. } => Vec::new(),
        }
    }

    /// For a change to the attributes or contents of a cached inode.
    #[inline]
    pub(crate) fn before_modifying(&self, ino: Ino) -> Vec<(ShardId, Seq)> {
        let node = &self.cache[ino];
        let Some(within) = node.within() else { return Vec::new() };
        let mut earlier = self.sessions.remote_changes(within);
        if node.is_dir() {
            earlier.extend(self.before_entry_in(ino));
        }
        if node.is_remote() {
            // The directory's other changes are somewhere in the stream of its shard.
            let dir = if let Within::Dir(dir) = within { self.cache.get(dir) } else { None };
            let may_keep_dir = |&(shard, _): &(ShardId, Seq)| dir.is_none_or(|dir| dir.home() == shard);
            earlier.extend(self.unsaved_work().into_iter().filter(may_keep_dir));
        }
        earlier
    }

    /// The last batch of each stream that has unsaved work.
    fn unsaved_work(&self) -> Vec<(ShardId, Seq)> {
        let busy = self.sessions.shards().filter(|&shard| self.stream(shard).has_unsaved_work());
        busy.map(|shard| (shard, self.stream(shard).last_work())).collect()
    }
}

impl Writeback<'_> {
    /// Makes sure that what is recorded on `shard` from now on is saved only after the `earlier` batches, and sets those
    /// on their way. Call last before the change is made: a hold for a call that then fails could cost unrelated work.
    #[inline]
    pub(crate) fn ensure_follows(
        &mut self,
        shard: ShardId,
        mut earlier: Vec<(ShardId, Seq)>,
    ) -> OpResult<()> {
        earlier.retain(|&batch| self.could_overtake(shard, batch));
        if earlier.is_empty() { Ok(()) } else { self.follow(shard, &earlier) }
    }

    fn could_overtake(&self, shard: ShardId, batch: (ShardId, Seq)) -> bool {
        batch.0 != shard
            && !self.stream(shard).holds().cover(batch)
            && !self.sessions.are_in_one_txn(&[shard, batch.0])
            && !probe::planted(Bug::OvertakeOtherShard)
    }

    /// Takes all of its holds or none, since a call that waits may be interrupted.
    fn follow(&mut self, shard: ShardId, earlier: &[(ShardId, Seq)]) -> OpResult<()> {
        earlier.iter().for_each(|&(other, seq)| self.ensure_sealed(other, seq));
        if earlier.iter().any(|&(other, _)| self.stream(other).holds().depth() >= MAX_DEPTH) {
            probe::reached("waited for a chain of held batches");
            return Err(Wait::Ready.into());
        }
        if !self.stream(shard).holds().has_any_on(self.stream(shard).open_seq()) {
            // What is in the batch so far need not wait.
            self.flush(shard);
        }
        probe::reached("held a batch behind another shard's");
        for &batch in earlier {
            // A hold replaces any on the same two shards, so a later batch must not give way to an earlier.
            if self.could_overtake(shard, batch) {
                self.sessions.hold(self.rt, shard, batch);
            }
        }
        Ok(())
    }
}

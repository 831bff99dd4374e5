//! Recording claims and stamps. Neither changes an inode's times.
//!
//! No call returns with such a record unsaved, unless that is in the batch of work which it has done. So every sync covers it, and its
//! loss is reported. A call that does wait makes the record again after an eviction.

use deputy_proto::{Expiry, Ino, Mode, Record, Volume, Xattrs};

use super::Writeback;

impl Writeback<'_> {
    /// Changes the hidden attributes of `dir`, which must be held for writing.
    pub(crate) fn set_hidden(&mut self, dir: Ino, change: impl FnOnce(Xattrs) -> Xattrs) {
        self.write_out(dir);
        let shard = self.cache[dir].home();
        let seq = self.append(shard).open_seq();
        let xattrs = change(self.cache[dir].xattrs().clone());
        let grows = xattrs.bytes() > self.cache[dir].xattrs().bytes();
        self.cache.set_hidden(dir, xattrs.clone(), seq, self.rt.now());
        self.append(shard).push(Record::Xattrs { ino: dir, xattrs, grows });
    }

    /// If `ino` has one, and is held for writing.
    #[inline]
    pub(crate) fn cancel_expiry(&mut self, ino: Ino) {
        if self.cache.get(ino).is_some_and(|it| it.holds(Mode::Write) && Expiry::of(it.xattrs()).is_some()) {
            self.set_hidden(ino, |xattrs| xattrs.with_expiry(None));
            self.rt.counters_mut().spared_trees += 1;
        }
    }

    /// The `inodes` must be held for writing, from one shard.
    pub(crate) fn stamp(&mut self, inodes: Vec<Ino>, volume: Volume) {
        let Some(shard) = inodes.first().map(|&ino| self.cache[ino].home()) else { return };
        let seq = self.append(shard).open_seq();
        for &ino in &inodes {
            self.write_out(ino);
            self.cache.stamp(ino, volume, seq);
        }
        self.append(shard).push(Record::Stamp { volume, inodes });
    }
}

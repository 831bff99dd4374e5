//! Inodes that may have a name on another shard. Whoever holds such a one for writing knows that, and it stays so.

use deputy_proto::Ino;

use super::State;

impl State {
    pub(crate) fn named_in(&self, dir: Ino) -> impl Iterator<Item = Ino> {
        let dir = self.tree.dir(dir);
        dir.into_iter().flat_map(|dir| dir.entries.iter()).map(|(_, target)| target.ino)
    }

    /// For an inode that has a name here.
    pub(crate) fn is_remote(&self, ino: Ino) -> bool {
        self.tree.get(ino).is_none_or(|inode| inode.access.is_remote)
    }

    /// Marks all that `dir` names and nobody writes.
    pub(super) fn mark_remote(&mut self, dir: Ino) {
        for ino in Vec::from_iter(self.named_in(dir).filter(|&ino| self.holders().writer(ino).is_none())) {
            self.tree.edit_access(ino, |access| access.is_remote = true);
        }
    }
}

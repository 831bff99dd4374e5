//! Which inodes have had which names, as far as one round's calls show.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::op::{Op, may_have_had_effect};
use crate::record::{Call, Entry, Ino, Time};

/// Each name that an inode may have had, with the earliest time that it can have had it.
pub(super) struct Tree(FxHashMap<Ino, SmallVec<[(Entry, Time); 2]>>);

impl Tree {
    pub(super) fn new(ops: &[Op]) -> Tree {
        let mut tree = Tree(FxHashMap::default());
        for op in ops {
            let (at, ino) = match op.call {
                Call::Create { at, ino: Some(ino), .. }
                | Call::OpenOrCreate { at, ino: Some(ino) }
                | Call::Lookup { at, ino: Some(ino) } => (at, ino),
                Call::Rename { to, ino: Some(ino), .. } | Call::Link { to, ino, .. }
                    if may_have_had_effect(op) =>
                {
                    (to, ino)
                }
                _ => continue,
            };
            let names = tree.0.entry(ino).or_default();
            if names.iter().all(|(known, _)| *known != at) {
                names.push((at, op.start));
            }
        }
        tree
    }

    pub(super) fn names(&self, ino: Ino, by: Time) -> impl Iterator<Item = Entry> {
        self.0.get(&ino).into_iter().flatten().filter(move |(_, since)| *since <= by).map(|(at, _)| *at)
    }

    /// It is slow.
    pub(super) fn inodes(&self, at: Entry) -> impl Iterator<Item = Ino> {
        self.0.iter().filter(move |(_, names)| names.iter().any(|(name, _)| *name == at)).map(|(ino, _)| *ino)
    }

    /// Whether some chain of names, each from a time up to `by`, leads from `ino` to `ancestor`. None counts that its inode `has_left`.
    pub(super) fn may_be_within(
        &self,
        ino: Ino,
        ancestor: Ino,
        by: Time,
        has_left: impl Fn(Ino, Entry) -> bool,
    ) -> bool {
        let mut found = vec![ino];
        let mut next = 0;
        while let Some(&child) = found.get(next) {
            for at in self.names(child, by) {
                if !found.contains(&at.dir) && !has_left(child, at) {
                    found.push(at.dir);
                }
            }
            next += 1;
        }
        found.contains(&ancestor)
    }
}

//! Which call made each inode, and for how long it kept its first name.

use rustc_hash::FxHashMap;

use super::op::{Op, OpId};
use crate::record::{Call, Entry, Ino, Time};

/// The inodes that were made by `O_EXCL`, `mkdir` or `symlink`.
pub(super) struct Births(FxHashMap<Ino, Birth>);

pub(super) struct Birth {
    pub op: OpId,
    pub at: Entry,
    /// When somebody first tried to take that name from it.
    pub named_until: Time,
}

impl Births {
    pub(super) fn new(ops: &[Op]) -> Births {
        let mut vacated = FxHashMap::default();
        for op in ops {
            match op.call {
                Call::Unlink { at } => _ = vacated.entry(at).or_insert(op.start),
                Call::Rename { from, to, .. } => {
                    [from, to].into_iter().for_each(|at| _ = vacated.entry(at).or_insert(op.start));
                }
                _ => {}
            }
        }
        let birth = |(id, op): (OpId, &Op)| {
            let Call::Create { at, ino: Some(ino), .. } = op.call else { return None };
            let named_until = vacated.get(&at).copied().unwrap_or(Time::NEVER);
            Some((ino, Birth { op: id, at, named_until }))
        };
        Births(ops.iter().enumerate().filter_map(birth).collect())
    }

    pub(super) fn get(&self, ino: Ino) -> Option<&Birth> {
        self.0.get(&ino)
    }
}

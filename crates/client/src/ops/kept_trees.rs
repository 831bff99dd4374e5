//! What may come into a tree that the cluster is to remove.
//!
//! The servers know of no mounts, so they would remove what a read-only one protects. So a directory comes into a kept tree only if its
//! mover has nothing mounted in it, and an expiry begins only on an empty directory.

use deputy_proto::{Expiry, Ino};

use super::attempt::Attempt;
use crate::api::FsError;
use crate::runtime::OpResult;

/// For a directory that leaves the directory `from` for `to`. The way up from `to` has no cycle.
pub(super) fn refuse_move_in(at: &mut Attempt<'_>, from: Ino, to: Ino) -> OpResult<()> {
    if !at.call.caller().may_have_mounts {
        return Ok(());
    }
    let mut above = to;
    while above != from && above != Ino::ROOT {
        if at.expiry_of(above)?.is_some() {
            // If it is in the innermost already, it is in all.
            let (_, end) = at.climb(from, |dir| dir == above)?;
            return if end == above { Ok(()) } else { Err(FsError::IntoKeptTree.into()) };
        }
        above = at.ensure_anchored(above)?;
    }
    Ok(())
}

/// For a `dir` that is held whole, and is to get an expiry.
pub(super) fn refuse_late_start(at: &Attempt<'_>, dir: Ino) -> OpResult<()> {
    let node = &at.wb.cache[dir];
    let is_fit = Expiry::of(node.xattrs()).is_some() || node.dir().is_some_and(|it| it.entries().is_empty());
    if is_fit || !at.call.caller().may_have_mounts { Ok(()) } else { Err(FsError::IntoKeptTree.into()) }
}

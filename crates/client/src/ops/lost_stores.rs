//! Keeping the order of a directory's changes after a loss from a mapping, which otherwise stops only that file's users.
//!
//! No later change in a directory that names the file may be saved, or `DONE` could be there without the result. But any user can bring
//! such a loss about. So in a directory that everybody may write to, where strangers meet, only root is stopped.

use std::collections::BTreeSet;

use deputy_proto::{Change, Ino, Kind, Mode};

use super::attempt::Attempt;
use super::claims::lineage;
use crate::api::{Call, FsError, Position, Standing};
use crate::runtime::{OpError, OpResult};

const OTHERS_WRITE: u16 = 0o002;

/// For a change by a caller whom no open loss stops. A write-back is let through, since to refuse it would be a further loss.
pub(super) fn refuse_change_beside(at: &mut Attempt<'_>, call: &Call) -> OpResult<()> {
    let ino = match *call {
        Call::Write { position: Position::Mapped(_), .. } => return Ok(()),
        Call::Write { .. } if at.call.caller().standing == Standing::Exempt => return Ok(()),
        Call::Rename { ref from, ref to, .. } => {
            return refuse_in(at, from.dir).and_then(|()| refuse_in(at, to.dir));
        }
        Call::Make { ref place, .. }
        | Call::Create { ref place, .. }
        | Call::Link { ref place, .. }
        | Call::Unlink { ref place, .. }
        | Call::Rmdir { ref place, .. }
        | Call::CloneFile { ref place, .. } => return refuse_in(at, place.dir),
        Call::SetAttr { ino, .. } | Call::ChangeXattr { ino, .. } => ino,
        Call::Write { handle, .. } | Call::Allocate { handle, .. } | Call::Share { to: handle, .. } => {
            at.wb.handles.inode(handle)?
        }
        _ => return Ok(()),
    };
    let dir = at.wb.cache.get(ino).and_then(|node| if node.is_dir() { Some(ino) } else { node.parent() });
    dir.map_or(Ok(()), |dir| refuse_in(at, dir))
}

/// A file may have names anywhere, so root renames no directory. Others rename none above the name by which it was last seen.
#[inline]
pub(super) fn refuse_publication(at: &mut Attempt<'_>, change: &Change) -> OpResult<()> {
    if !at.losses.any() {
        return Ok(());
    }
    for (_, moved) in change.named().filter(|(_, target)| target.kind == Kind::Dir) {
        if at.call.caller().uid == 0 || is_above_lost_stores(at, moved.ino)? {
            return Err(at.losses.report(at.wb.rt).into());
        }
    }
    Ok(())
}

fn is_above_lost_stores(at: &mut Attempt<'_>, moved: Ino) -> OpResult<bool> {
    let files = at.losses.files_with_lost_stores().iter();
    let dirs =
        BTreeSet::from_iter(files.flat_map(|(&file, &dir)| [at.wb.cache.parent_of(file), dir]).flatten());
    for dir in dirs {
        match lineage(at, dir).and_then(|above| Ok(above.contains(&moved) && names_lost_stores(at, dir)?)) {
            Ok(false) | Err(OpError::Failed(FsError::Stale | FsError::NotFound)) => {}
            outcome => return outcome,
        }
    }
    Ok(false)
}

fn names_lost_stores(at: &mut Attempt<'_>, dir: Ino) -> OpResult<bool> {
    at.ensure_whole(dir, Mode::Read)?;
    let mut entries = at.wb.cache[dir].dir().into_iter().flat_map(|it| it.entries().iter());
    Ok(entries.any(|(_, target)| at.losses.has_lost_stores(target.ino)))
}

/// A file does not know the directories that name it, so each is listed once.
fn refuse_in(at: &mut Attempt<'_>, dir: Ino) -> OpResult<()> {
    if at.losses.is_known_to_spare(dir) {
        return Ok(());
    }
    if at.call.caller().uid != 0 {
        at.ensure_anchored(dir)?;
        if at.wb.cache[dir].attr().perm & OTHERS_WRITE != 0 {
            return Ok(());
        }
    }
    if names_lost_stores(at, dir)? {
        return Err(at.losses.report(at.wb.rt).into());
    }
    at.losses.note_spared(dir);
    at.wb.rt.waiters_mut().wake_inode(dir);
    Ok(())
}

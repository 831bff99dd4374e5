//! Whether an answer fits a state of the reference tree.

use deputy_client::{Call, Created, Done, FsError, Listing, Opened, Piece, Stat};
use deputy_proto::{Entries, Ino, Target};

use super::tree::{Node, Op, Tree};

/// The attributes in an answer. They may date from another moment of the call than the rest does.
pub(crate) fn stat_in(done: &Done) -> Option<&Stat> {
    match done {
        Done::Found(found) | Done::Created(Created { found, .. }) => Some(&found.stat),
        Done::Stat(stat) | Done::Opened(Opened { stat, .. }) => Some(stat),
        _ => None,
    }
}

fn target_of(stat: &Stat) -> Target {
    Target { ino: stat.ino, kind: stat.attr.kind }
}

pub(crate) fn lists(node: &Node, entries: &Entries) -> bool {
    node.entries.iter().map(|(name, target)| (&name[..], *target)).eq(entries.iter())
}

/// Whether a call that changed the inode `subject` may answer `done`.
pub(crate) fn fits_change(op: &Op, subject: Option<Ino>, done: &Done) -> bool {
    let shaped = match op.call {
        Call::Make { .. } | Call::Link { .. } => matches!(done, Done::Found(_)),
        Call::Create { .. } => matches!(done, Done::Created(_)),
        Call::Open { .. } => matches!(done, Done::Opened(_)),
        Call::SetAttr { .. } => matches!(done, Done::Stat(_)),
        Call::Unlink { .. } | Call::Rmdir { .. } | Call::Rename { .. } => matches!(done, Done::Unnamed(_)),
        _ => matches!(done, Done::Unit),
    };
    shaped && stat_in(done).is_none_or(|stat| Some(stat.ino) == subject)
}

/// Whether a call that changed nothing may answer `done` in `tree`.
pub(crate) fn fits_success(tree: &Tree, op: &Op, done: &Done) -> bool {
    if !tree.objections(op).is_empty() || tree.is_changed_by(op) {
        return false;
    }
    let node = tree.get(op.inos()[0]).expect("there was no objection");
    match (&op.call, done) {
        (Call::Lookup { place }, Done::Absent) => tree.entry(place).is_none(),
        (Call::Lookup { place }, Done::Found(found))
        | (Call::Create { place, .. }, Done::Created(Created { found, .. })) => {
            tree.entry(place) == Some(target_of(&found.stat))
        }
        (Call::GetAttr { ino }, Done::Stat(stat))
        | (Call::Open { ino, .. }, Done::Opened(Opened { stat, .. })) => stat.ino == *ino,
        (Call::GetXattrs { .. }, Done::Xattrs(xattrs)) => node.has_xattrs(xattrs),
        (Call::ReadLink { .. }, Done::Link(target)) => node.data == target,
        (Call::List { .. }, Done::Listing(Listing { parent, entries, .. })) => {
            lists(node, entries) && (node.parent == *parent || node.nlink == 0)
        }
        (&Call::Read { offset, len, .. }, Done::Data(pieces)) => {
            let rest = node.data.get(offset as usize..).unwrap_or_default();
            matches!(&pieces[..], [Piece::Bytes(data)] if *data == rest[..rest.len().min(len as usize)])
        }
        (Call::Rename { .. }, Done::Unnamed(_)) | (Call::Allocate { .. }, Done::Unit) => true,
        _ => false,
    }
}

/// Whether a call may fail with `error` in `tree`. `is_pinned` tells the files that must outlive their names.
pub(crate) fn fits_failure(tree: &Tree, op: &Op, error: FsError, is_pinned: impl Fn(Ino) -> bool) -> bool {
    let may_be_gone = || op.inos().into_iter().any(|ino| tree.is_removed(ino) && !is_pinned(ino));
    tree.objections(op).contains(&error)
        || matches!(error, FsError::Stale | FsError::NotFound) && may_be_gone()
}

//! What evictions have cost one client, and whether it has owned up to each loss as the documents say.

use deputy_client::{Author, Call, Handle};
use deputy_proto::Ino;

use super::broken;
use super::history::{Change, Stamp};
use super::tree::Op;

/// A sync that failed.
struct Report {
    at: Stamp,
    author: Author,
    /// `None` for `syncfs`.
    on: Option<(Ino, Handle)>,
}

#[derive(Default)]
pub(crate) struct Losses {
    lost: Vec<(Stamp, Change)>,
    reports: Vec<Report>,
}

/// Whether a sync of `ino`, or of everything, speaks for `change`.
pub(crate) fn covers(ino: Option<Ino>, change: &Change) -> bool {
    let print = &change.print;
    ino.is_none_or(|ino| print.dirs.contains(&ino) || [print.subject, print.home].contains(&Some(ino)))
}

fn synced(op: &Op) -> Option<(Ino, Handle)> {
    if let Call::Fsync { handle } = op.call { op.open.map(|ino| (ino, handle)) } else { None }
}

impl Losses {
    pub(crate) fn is_empty(&self) -> bool {
        self.lost.is_empty()
    }

    pub(crate) fn lose(&mut self, at: Stamp, changes: Vec<Change>) {
        self.lost.extend(changes.into_iter().map(|change| (at, change)));
    }

    pub(crate) fn report(&mut self, at: Stamp, sync: &Op) {
        self.reports.push(Report { at, author: sync.caller.author, on: synced(sync) });
    }

    fn is_reported(&self, lost: Stamp, counts: impl Fn(&Report) -> bool) -> bool {
        self.reports.iter().any(|report| report.at > lost && counts(report))
    }

    /// `sync`, which began at `began` on a descriptor that was opened at `opened`, has succeeded.
    pub(crate) fn check_success(&self, sync: &Op, began: Stamp, opened: Option<Stamp>) {
        let (on, author) = (synced(sync), sync.caller.author);
        for (lost, change) in &self.lost {
            if change.returned.is_none_or(|returned| returned > began) || !covers(sync.open, change) {
                continue;
            }
            // A client may not know the directory of a file that it wrote. Then a `syncfs` settles the matter.
            let is_indirect = sync.open.is_some() && sync.open == change.print.home;
            let alike =
                |it: &Report| it.on.map(|(ino, _)| ino) == sync.open || is_indirect && it.on.is_none();
            let is_owed_to_author = change.op.caller.author == author;
            let is_owed_to_handle = opened.is_some_and(|opened| opened < *lost);
            if !self.is_reported(*lost, alike)
                || is_owed_to_author && !self.is_reported(*lost, |it| alike(it) && it.author == author)
                || is_owed_to_handle
                    && !self.is_reported(*lost, |it| it.on == on || is_indirect && it.on.is_none())
            {
                broken!(
                    Loud,
                    "{sync:?} succeeded, and is the first that could report the loss of {change:?}"
                );
            }
        }
    }

    /// `later` must not follow a change to the same directory that was lost without a word.
    pub(crate) fn check_no_hole(&self, later: &Change) {
        for (lost, change) in self.lost.iter().filter(|(_, change)| change.returned.is_some()) {
            for &dir in change.print.dirs.iter().filter(|dir| later.print.dirs.contains(dir)) {
                if !self.is_reported(*lost, |report| report.on.is_none_or(|(ino, _)| ino == dir)) {
                    broken!(Loud, "{later:?} was made before anyone had heard of the loss of {change:?}");
                }
            }
        }
    }
}

//! What evictions have cost one client, and whether it owns up to each loss until that is dealt with.
//!
//! A lost change stays open until the client has shown it and been told to accept what it showed, or until some call
//! has failed for it and the client has removed what it damaged. No other call, of any process, closes it.

use std::collections::{BTreeMap, BTreeSet};

use deputy_client::{Call, LossId, NewInode};
use deputy_proto::{Ino, Kind, Place, ShardId};

use super::broken;
use super::history::{Change, Stamp};
use super::tree::{Op, Tree};
use crate::network::ClientId;

/// Who has done what to directories.
#[derive(Default)]
pub(crate) struct Traffic {
    /// Who has changed the entries of each.
    writers: BTreeMap<Ino, BTreeSet<ClientId>>,
    /// Who has moved each to another parent.
    movers: BTreeMap<Ino, BTreeSet<ClientId>>,
}

impl Traffic {
    pub(crate) fn note(&mut self, change: &Change, before: &Tree) {
        for &dir in &change.print.dirs {
            self.writers.entry(dir).or_default().insert(change.client);
        }
        if let Call::Rename { from, to, .. } = &change.op.call
            && let Some(moved) = before.entry(from).filter(|_| from.dir != to.dir)
        {
            self.movers.entry(moved.ino).or_default().insert(change.client);
        }
    }

    fn is_shared(&self, dir: Ino, client: ClientId) -> bool {
        has_other(self.writers.get(&dir), client)
    }

    /// The directories above `dir`, as far as no other client can have changed that behind this one's back.
    fn ancestors(&self, tree: &Tree, mut dir: Ino, client: ClientId) -> BTreeSet<Ino> {
        let mut above = BTreeSet::from([Ino::ROOT]);
        while let Some(node) = tree.get(dir).filter(|_| !has_other(self.movers.get(&dir), client))
            && above.insert(node.parent)
        {
            dir = node.parent;
        }
        above
    }
}

fn has_other(clients: Option<&BTreeSet<ClientId>>, client: ClientId) -> bool {
    clients.is_some_and(|clients| clients.iter().any(|&other| other != client))
}

/// A lost change that has not been dealt with.
struct Open {
    change: Change,
    shard: ShardId,
    /// The directories that it was made in, and those above them.
    dirs: BTreeSet<Ino>,
    above: BTreeSet<Ino>,
    /// Those of both in which other clients have made changes too.
    shared: BTreeSet<Ino>,
    /// What the client has yet to remove.
    remains: BTreeSet<Ino>,
    /// Whether the client has stopped using the session. Until then, it cannot be expected to refuse anything.
    is_known: bool,
    is_reported: bool,
    /// The syncs that have failed since it was known: what each was on, or `None` for all.
    failed_syncs: BTreeSet<Option<Ino>>,
    /// The first answer that showed it.
    shown_as: Option<LossId>,
}

impl Open {
    fn damages(&self, ino: Ino) -> bool {
        covers(Some(ino), &self.change) || self.dirs.contains(&ino) || self.above.contains(&ino)
    }

    /// Whether a job that made the change may have meant something in `dir` to say that it is done.
    fn taints(&self, dir: Ino) -> bool {
        (self.dirs.contains(&dir) || self.above.contains(&dir)) && !self.shared.contains(&dir)
    }

    fn has_failed_sync_of(&self, dir: Ino) -> bool {
        self.failed_syncs.contains(&None) || self.failed_syncs.contains(&Some(dir))
    }

    fn refuses(&self, place: &Place, is_new_dir: bool) -> bool {
        self.taints(place.dir) && (!is_new_dir || self.dirs.contains(&place.dir))
            || !self.change.print.dirs.is_empty() && self.change.op.places().contains(&place)
    }
}

#[derive(Default)]
pub(crate) struct Losses {
    open: Vec<Open>,
    has_any: bool,
}

/// Whether a sync of `ino`, or of everything, speaks for `change`.
pub(crate) fn covers(ino: Option<Ino>, change: &Change) -> bool {
    let print = &change.print;
    ino.is_none_or(|ino| print.dirs.contains(&ino) || [print.subject, print.home].contains(&Some(ino)))
}

impl Losses {
    pub(crate) fn is_empty(&self) -> bool {
        !self.has_any
    }

    /// `tree` still has the changes.
    pub(crate) fn lose(&mut self, shard: ShardId, changes: Vec<Change>, tree: &Tree, traffic: &Traffic) {
        self.has_any |= !changes.is_empty();
        let born = BTreeSet::from_iter(changes.iter().filter_map(|change| change.made));
        // A call that has not returned is told by its own result.
        for change in changes.into_iter().filter(|change| change.returned.is_some()) {
            let (print, client) = (&change.print, change.client);
            let updated = print.subject.filter(|_| print.dirs.is_empty());
            let is_dir = |&ino: &Ino| tree.get(ino).is_some_and(|node| node.kind == Kind::Dir);
            let dirs = BTreeSet::from_iter(
                print.dirs.iter().copied().chain(print.home).chain(updated.filter(is_dir)),
            );
            let above =
                BTreeSet::from_iter(dirs.iter().flat_map(|&dir| traffic.ancestors(tree, dir, client)));
            let shared: BTreeSet<Ino> =
                dirs.union(&above).copied().filter(|&dir| traffic.is_shared(dir, client)).collect();
            let home = print.home.filter(|home| !shared.contains(home));
            let damaged = print.dirs.iter().copied().chain(updated).chain(home);
            let remains = damaged.filter(|ino| !born.contains(ino)).collect();
            let (is_known, is_reported, failed_syncs, shown_as) = Default::default();
            self.open.push(Open {
                change,
                shard,
                dirs,
                above,
                shared,
                remains,
                is_known,
                is_reported,
                failed_syncs,
                shown_as,
            });
        }
    }

    pub(crate) fn learn(&mut self, shard: ShardId) {
        self.open.iter_mut().for_each(|lost| lost.is_known |= lost.shard == shard);
    }

    /// `op` has failed for a loss.
    pub(crate) fn report(&mut self, op: &Op) {
        let is_sync = matches!(op.call, Call::Fsync { .. } | Call::SyncAll);
        for lost in self.open.iter_mut().filter(|lost| lost.is_known) {
            lost.is_reported = true;
            lost.failed_syncs.extend(is_sync.then_some(op.open));
        }
        self.close_if_removed();
    }

    fn close_if_removed(&mut self) {
        if self.known().all(|lost| lost.is_reported && lost.remains.is_empty()) {
            self.open.retain(|lost| !lost.is_known);
        }
    }

    fn known(&self) -> impl Iterator<Item = &Open> {
        self.open.iter().filter(|lost| lost.is_known)
    }

    pub(crate) fn show(&mut self, shown: &deputy_client::Losses) {
        for lost in self.open.iter_mut().filter(|lost| lost.is_known) {
            if shown.count == 0 {
                broken!(Loud, "nothing is shown as lost, though {:?} is", lost.change);
            }
            lost.shown_as.get_or_insert(shown.latest);
        }
    }

    pub(crate) fn accept(&mut self, seen: LossId) {
        if let Some(unseen) = self.known().find(|lost| lost.shown_as.is_none_or(|shown| shown.0 > seen.0)) {
            broken!(Loud, "accepting {seen:?} succeeded, and it did not show {:?}", unseen.change);
        }
        self.open.retain(|lost| !lost.is_known);
    }

    /// `sync`, which began at `began`, has succeeded.
    pub(crate) fn check_success(&self, sync: &Op, began: Stamp, tree: &Tree) {
        let home = sync.open.and_then(|ino| tree.get(ino)?.home);
        for lost in self.open.iter().filter(|lost| lost.change.returned < Some(began)) {
            if sync.open.is_none_or(|ino| lost.damages(ino)) || home.is_some_and(|dir| lost.taints(dir)) {
                broken!(Loud, "{sync:?} succeeded, and nobody has dealt with the loss of {:?}", lost.change);
            }
        }
    }

    /// `later` must not follow a lost change in the same directory, shared or not, before a sync has reported that.
    /// The same goes for the files of a private directory above it.
    fn check_no_hole(&self, later: &Change, before: &Tree) {
        let is_about_file = |dir: Ino| {
            let places = later.op.places().into_iter().filter(|place| place.dir == dir);
            places.filter_map(|place| before.entry(place)).any(|target| target.kind != Kind::Dir)
        };
        for &dir in later.print.dirs.iter().chain(&later.print.home) {
            let has_hole = |lost: &Open| lost.dirs.contains(&dir) || lost.taints(dir) && is_about_file(dir);
            if let Some(lost) = self.known().find(|lost| has_hole(lost) && !lost.has_failed_sync_of(dir)) {
                broken!(Loud, "{later:?} was made before a sync had reported the loss of {:?}", lost.change);
            }
        }
    }

    /// The client has made `later`, which must neither follow a hole nor publish what is damaged.
    pub(crate) fn on_change(&mut self, later: &Change, before: &Tree, after: &Tree) {
        self.check_no_hole(later, before);
        let (call, places) = (&later.op.call, later.op.places());
        let entered = places.last().filter(|_| !later.print.dirs.is_empty()).zip(later.print.subject);
        let is_new_dir = matches!(call, Call::Make { inode: NewInode::Dir, .. });
        if let Some((place, ino)) = entered
            && let Some(lost) = self.known().find(|lost| lost.refuses(place, is_new_dir) || lost.damages(ino))
        {
            broken!(Loud, "{later:?} was made, and nobody has dealt with the loss of {:?}", lost.change);
        }
        let is_file = |&ino: &Ino| before.get(ino).is_some_and(|node| node.kind != Kind::Dir);
        if let Some(file) = later.print.subject.filter(|_| later.print.dirs.is_empty()).filter(is_file)
            && let Some(lost) = self
                .known()
                .find(|lost| lost.damages(file) || later.print.home.is_some_and(|dir| lost.taints(dir)))
        {
            broken!(
                Loud,
                "{later:?} changed a file, and nobody has dealt with the loss of {:?}",
                lost.change
            );
        }
        let unnamed = places.last().and_then(|place| before.entry(place));
        if let Some(removed) = unnamed.filter(|old| after.is_removed(old.ino)) {
            self.open.iter_mut().for_each(|lost| _ = lost.remains.remove(&removed.ino));
            self.close_if_removed();
        }
    }
}

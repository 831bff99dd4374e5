//! Order across shards: which of its client's earlier changes each change may not be saved without.
//!
//! A change of names is made in their directories. A modification of an inode is made in every directory that names
//! it, and in the inode itself. A change follows the earlier ones that were made in any of its directories, and the
//! renaming of a directory follows those that were made below it too. The removal or replacement of something saved follows
//! what its writer has made or modified under another quota.
//!
//! When in doubt, a client orders more: the renaming of a directory after everything, and the modification of an inode
//! that has crossed shards after and before everything, and whatever may discard something after all
//! that is under another quota. Only such a change may be lost with another stream's.

use std::collections::BTreeSet;

use deputy_client::{Call, CallId};
use deputy_proto::{Ino, Kind, PackId, ShardId};

use super::broken;
use super::history::{Change, Stamp, stream_of};
use super::tree::Tree;
use crate::network::ClientId;

/// The innermost quota that a change is made under, if any.
pub(super) type Area = Option<Ino>;

struct Made {
    change: Change,
    dirs: BTreeSet<Ino>,
    /// When it was recorded.
    at: Stamp,
    /// The changes that it follows and that are not saved.
    follows: Vec<Change>,
    /// Those, and the ones that a client can't tell from them.
    may_follow: Vec<CallId>,
    /// Whether it modifies an inode that may be named on another shard, in a directory that its client doesn't know.
    is_remote: bool,
    area: Option<Area>,
}

#[derive(Default)]
pub(super) struct Order {
    /// The changes that are unsaved, or lost without their client knowing yet.
    open: Vec<Made>,
    /// The files that have ever been given a name on another shard.
    crossed: BTreeSet<Ino>,
    /// The changes that their client may hold back for good, since they may follow one that is lost.
    doomed: BTreeSet<CallId>,
}

impl Order {
    /// The call behind `change` began at `began`, and has just changed the tree `before`. Its `area` may not be known.
    pub(super) fn record(
        &mut self,
        change: &Change,
        (began, at): (Stamp, Stamp),
        [before, saved]: [&Tree; 2],
        area: Option<Area>,
    ) {
        let dirs = match change.print.subject.filter(|_| change.print.dirs.is_empty()) {
            Some(modified) => before.dirs_naming(modified).chain([modified]).collect(),
            None => BTreeSet::from_iter(change.print.dirs.iter().copied()),
        };
        let renamed =
            Vec::from_iter(change.print.subjects().filter(|_| matches!(change.op.call, Call::Rename { .. })));
        let subject = change.print.subject;
        let modified = subject.filter(|_| change.print.dirs.is_empty());
        self.crossed.extend(
            change
                .print
                .subjects()
                .filter(|ino| !change.others.is_empty() || ino.origin() != change.batch.shard),
        );
        let is_dir = |ino| before.get(ino).is_some_and(|node| node.kind == Kind::Dir);
        let is_remote = modified.is_some_and(|ino| is_dir(ino) || self.crossed.contains(&ino));
        let discards_saved = change.print.unlinked.is_some_and(|ino| saved.get(ino).is_some());
        let may_discard = change.print.unlinked.is_some()
            || matches!(change.op.call, Call::SetAttr { .. } | Call::Allocate { .. } | Call::Create { .. });
        let may_be_copy = |earlier: &Made| {
            !matches!(earlier.change.op.call, Call::Unlink { .. } | Call::Rmdir { .. })
                && earlier.change.op.caller.writer == change.op.caller.writer
                && area.zip(earlier.area).is_some_and(|(own, its)| own != its)
        };
        let is_followed = |earlier: &&Made| {
            let bears_on_it =
                |&dir: &Ino| dirs.contains(&dir) || renamed.iter().any(|&top| before.is_within(dir, top));
            earlier.at < began
                && (earlier.dirs.iter().any(bears_on_it) || discards_saved && may_be_copy(earlier))
        };
        let is_in_doubt = |earlier: &&Made| {
            is_remote
                || earlier.is_remote
                || renamed.iter().any(|&top| is_dir(top))
                || may_discard && (area.is_none() || area != earlier.area)
        };
        // Within a stream, the history checks the order of all changes.
        let elsewhere = self.open.iter().filter(|it| {
            it.change.client == change.client && stream_of(it.change.batch) != stream_of(change.batch)
        });
        let follows = elsewhere.clone().filter(is_followed).map(|earlier| earlier.change.clone()).collect();
        let may_follow =
            elsewhere.filter(|it| is_followed(it) || is_in_doubt(it)).map(|it| it.change.call).collect();
        self.open.push(Made { change: change.clone(), dirs, at, follows, may_follow, is_remote, area });
    }

    /// `dir` goes to another shard, and what it names stays.
    pub(super) fn relocate(&mut self, dir: Ino, tree: &Tree) {
        self.crossed
            .extend(tree.get(dir).into_iter().flat_map(|node| node.entries.values()).map(|it| it.ino));
    }

    pub(super) fn apply(&mut self, batches: &BTreeSet<PackId>) {
        let mut saved = Vec::<CallId>::new();
        for Made { change, follows, .. } in self.open.extract_if(.., |it| batches.contains(&it.change.batch))
        {
            if let Some(earlier) = follows.iter().find(|it| !saved.contains(&it.call)) {
                broken!(Prefix, "{change:?} was saved without {earlier:?}, which came before it");
            }
            saved.push(change.call);
        }
        self.open.iter_mut().for_each(|it| it.follows.retain(|earlier| !saved.contains(&earlier.call)));
    }

    /// `client` has stopped using its session with `shard`. What it does from now on is no sequel to what that lost.
    /// Unless it `knows` how much was saved, it must take any change there for lost.
    pub(super) fn learn(&mut self, client: ClientId, shard: ShardId, knows: bool) {
        let was_in_it = |it: &mut Made| {
            it.change.client == client && it.change.batches().any(|batch| batch.shard == shard)
        };
        let lost = Vec::from_iter(self.open.extract_if(.., was_in_it).map(|it| it.change.call));
        let unsaved = self.open.iter().filter(|it| it.change.client == client);
        let doomed = unsaved.filter(|it| !knows || it.may_follow.iter().any(|call| lost.contains(call)));
        self.doomed.extend(doomed.map(|it| it.change.call));
    }

    pub(super) fn is_doomed(&self, change: &Change) -> bool {
        self.doomed.contains(&change.call)
    }

    /// Whether a session that has ended with these changes unsaved had to, because one of them followed a loss.
    pub(super) fn follows_loss(&mut self, lost: &[Change]) -> bool {
        // A call that has not returned may start over.
        lost.iter().filter(|change| self.doomed.remove(&change.call)).count() > 0
    }
}

//! Order across shards: which of its client's earlier changes each change may not be saved without.
//!
//! A change of names is made in their directories. A modification of an inode is made in every directory that names
//! it, and in the inode itself. A change follows the earlier ones that were made in any of its directories, and the
//! renaming of a directory follows those that were made below it too.

use std::collections::{BTreeMap, BTreeSet};

use deputy_client::{Call, CallId};
use deputy_proto::{Ino, PackId, SessionId, ShardId};

use super::broken;
use super::history::{Change, Stamp};
use super::tree::Tree;
use crate::network::ClientId;

struct Made {
    change: Change,
    dirs: BTreeSet<Ino>,
    /// When it was recorded. `None` if it spans shards, and so takes effect only when it is saved.
    at: Option<Stamp>,
    is_lost: bool,
    /// The changes that it follows and that are not saved.
    follows: Vec<Change>,
}

#[derive(Default)]
pub(super) struct Order {
    /// The changes that are unsaved, or lost without their client knowing yet.
    open: Vec<Made>,
    /// The sessions in which a client had unsaved changes when it learnt that another of its sessions was over.
    at_risk: BTreeMap<ClientId, BTreeSet<(ShardId, SessionId)>>,
}

impl Order {
    /// The call behind `change` began at `began`, and has just changed the tree `before`.
    pub(super) fn record(&mut self, change: &Change, began: Stamp, at: Option<Stamp>, before: &Tree) {
        let dirs = match change.print.subject.filter(|_| change.print.dirs.is_empty()) {
            Some(modified) => before.dirs_naming(modified).chain([modified]).collect(),
            None => BTreeSet::from_iter(change.print.dirs.iter().copied()),
        };
        let renamed = if let Call::Rename { from, .. } = &change.op.call { before.entry(from) } else { None };
        let is_followed = |earlier: &&Made| {
            let bears_on_it =
                |&dir: &Ino| dirs.contains(&dir) || renamed.is_some_and(|top| before.is_within(dir, top.ino));
            earlier.change.client == change.client
                && earlier.at.is_some_and(|at| at < began)
                && earlier.dirs.iter().any(bears_on_it)
        };
        // Within a stream, the history checks the order of all changes.
        let elsewhere = self.open.iter().filter(|it| stream(it.change.batch) != stream(change.batch));
        let follows = elsewhere.filter(is_followed).map(|earlier| earlier.change.clone()).collect();
        self.open.push(Made { change: change.clone(), dirs, at, is_lost: false, follows });
    }

    pub(super) fn apply(&mut self, batch: PackId) {
        let mut saved = Vec::<CallId>::new();
        for Made { change, follows, .. } in self.open.extract_if(.., |it| it.change.batch == batch) {
            if let Some(earlier) = follows.first() {
                broken!(Prefix, "{change:?} was saved without {earlier:?}, which came before it");
            }
            saved.push(change.call);
        }
        self.open.iter_mut().for_each(|it| it.follows.retain(|earlier| !saved.contains(&earlier.call)));
    }

    pub(super) fn end(&mut self, shard: ShardId, session: SessionId) {
        self.open.iter_mut().for_each(|it| it.is_lost |= stream(it.change.batch) == (shard, session));
    }

    /// `client` has stopped using its session with `shard`. What it does from now on is no sequel to what that lost.
    pub(super) fn learn(&mut self, client: ClientId, shard: ShardId) {
        let was_in_it = |it: &mut Made| it.change.client == client && it.change.batch.shard == shard;
        self.open.extract_if(.., was_in_it).for_each(drop);
        let unsaved = self.open.iter().filter(|it| it.change.client == client && !it.is_lost);
        self.at_risk.entry(client).or_default().extend(unsaved.map(|it| stream(it.change.batch)));
    }

    /// Whether the session may have had to end because some of its work followed a loss. A client may order more than
    /// it must, so that can be any work that was unsaved then.
    pub(super) fn may_follow_loss(&self, client: ClientId, shard: ShardId, session: SessionId) -> bool {
        self.at_risk.get(&client).is_some_and(|sessions| sessions.contains(&(shard, session)))
    }
}

fn stream(batch: PackId) -> (ShardId, SessionId) {
    (batch.shard, batch.session)
}

//! Every change that a client has made, what became of it, and every state that the tree has been in.
//!
//! The cores say when a change is recorded, applied or lost. That is only a claim about order: each
//! change must be legal where it is said to happen, both among everything done so far and among what
//! has been saved, and every answer must then fit the states that result.

use std::collections::BTreeSet;

use deputy_client::CallId;
use deputy_proto::{Ino, PackId, SessionId, ShardId, Timestamp};

use super::broken;
use super::locks::Guard;
use super::tree::{Footprint, Op, Tree};
use crate::network::ClientId;

/// Orders the beginnings and ends of calls, and losses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stamp(pub u64);

/// A place in the history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Moment(usize);

#[derive(Clone, Debug)]
pub(crate) struct Change {
    pub client: ClientId,
    pub call: CallId,
    pub op: Op,
    pub made: Option<Ino>,
    pub wall: Timestamp,
    pub batch: PackId,
    pub print: Footprint,
    /// The locks under which it was made, unless they have ended with their sessions.
    pub guards: Vec<Guard>,
    /// When its call returned with success.
    pub returned: Option<Stamp>,
}

pub(crate) struct History {
    /// The tree after each change and each loss. The last has all changes that are not lost.
    moments: Vec<Tree>,
    pub saved: Tree,
    /// Neither saved nor lost, oldest first.
    pub unsaved: Vec<Change>,
    numbers: BTreeSet<Ino>,
    applied: BTreeSet<PackId>,
    ended: BTreeSet<(ShardId, SessionId)>,
}

impl History {
    pub(crate) fn new() -> History {
        let (unsaved, applied, ended) = Default::default();
        let numbers = BTreeSet::from([Ino::ROOT]);
        History { moments: vec![Tree::new()], saved: Tree::new(), unsaved, numbers, applied, ended }
    }

    pub(crate) fn moment(&self) -> Moment {
        Moment(self.moments.len() - 1)
    }

    pub(crate) fn current(&self) -> &Tree {
        &self.moments[self.moment().0]
    }

    /// The states from `moment` on, newest first.
    pub(crate) fn since(&self, moment: Moment) -> impl Iterator<Item = &Tree> {
        self.moments[moment.0..].iter().rev()
    }

    /// Each moment from `moment` back, with the state just before it.
    pub(crate) fn changes_back_from(&self, moment: Moment) -> impl Iterator<Item = (Moment, &Tree)> {
        self.moments[..moment.0].iter().enumerate().rev().map(|(index, before)| (Moment(index + 1), before))
    }

    pub(crate) fn has_ended(&self, shard: ShardId, session: SessionId) -> bool {
        self.ended.contains(&(shard, session))
    }

    /// Fills in the footprint of `change`.
    pub(crate) fn record(&mut self, mut change: Change) -> Change {
        if self.has_ended(change.batch.shard, change.batch.session) {
            broken!(Fresh, "made under a session that had ended: {change:?}");
        }
        if self.applied.contains(&change.batch) {
            broken!(Saved, "put in a batch that had already been applied: {change:?}");
        }
        if change.made.is_some_and(|ino| !self.numbers.insert(ino)) {
            broken!(Unique, "an inode number was used again by {change:?}");
        }
        let mut tree = self.current().clone();
        match tree.apply(&change.op, change.made, change.wall) {
            Ok(print) => change.print = print,
            Err(why) => broken!(Fresh, "{change:?} was carried out, but {why}"),
        }
        self.unsaved.push(change.clone());
        self.moments.push(tree);
        change
    }

    /// Each replica reports each batch, and again whenever it replays its log. Returns the directories
    /// that have changed, if this is news.
    pub(crate) fn apply(&mut self, batch: PackId) -> Vec<Ino> {
        let mut dirs = Vec::new();
        if !self.applied.insert(batch) {
            return dirs;
        }
        if self.has_ended(batch.shard, batch.session) {
            broken!(Prefix, "{batch:?} was applied after its session had ended");
        }
        for change in self.unsaved.extract_if(.., |change| change.batch == batch) {
            replay(&mut self.saved, &change, "it was saved");
            dirs.extend(change.print.dirs);
        }
        let same_stream = |other: PackId| (other.shard, other.session) == (batch.shard, batch.session);
        if let Some(skipped) = self.unsaved.iter().find(|it| same_stream(it.batch) && it.batch < batch) {
            broken!(Prefix, "{batch:?} was applied ahead of {skipped:?}");
        }
        dirs
    }

    /// Returns the changes that are lost, or `None` if this is old news.
    pub(crate) fn end(&mut self, shard: ShardId, session: SessionId) -> Option<Vec<Change>> {
        if !self.ended.insert((shard, session)) {
            return None;
        }
        let in_stream = |change: &mut Change| (change.batch.shard, change.batch.session) == (shard, session);
        let lost: Vec<Change> = self.unsaved.extract_if(.., in_stream).collect();
        if !lost.is_empty() {
            self.rebuild("another stream was lost");
        }
        Some(lost)
    }

    /// Takes back the change of a call that has not returned, unless it is lost already.
    pub(crate) fn withdraw(&mut self, call: CallId) {
        self.unsaved.retain(|change| change.call != call);
        self.rebuild("a commit was withdrawn");
    }

    fn rebuild(&mut self, when: &str) {
        let mut tree = self.saved.clone();
        self.unsaved.iter().for_each(|change| replay(&mut tree, change, when));
        self.moments.push(tree);
    }

    pub(crate) fn is_applied(&self, batch: PackId) -> bool {
        self.applied.contains(&batch)
    }
}

/// Repeats `change` without the unsaved changes that went before it, on which it must not depend.
fn replay(tree: &mut Tree, change: &Change, when: &str) {
    let outcome = tree.apply(&change.op, change.made, change.wall);
    if outcome.as_ref() != Ok(&change.print) {
        broken!(Prefix, "{change:?} rested on a change that was not saved: when {when}, {outcome:?}");
    }
}

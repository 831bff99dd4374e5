//! Every change that a client has made, what became of it, and every state that the tree has been in.
//!
//! The cores say when a change is recorded, applied or lost. That is only a claim about order: each
//! change must be legal where it is said to happen, both among everything done so far and among what
//! has been saved, and every answer must then fit the states that result.

use std::collections::BTreeSet;

use deputy_client::{Call, CallId};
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

pub(super) type Stream = (ShardId, SessionId);

pub(super) fn stream_of(batch: PackId) -> Stream {
    (batch.shard, batch.session)
}

#[derive(Clone, Debug)]
pub(crate) struct Change {
    pub client: ClientId,
    pub call: CallId,
    pub op: Op,
    pub made: Option<Ino>,
    pub wall: Timestamp,
    pub batch: PackId,
    /// If it spans shards, the batches with its other parts.
    pub others: Vec<PackId>,
    pub print: Footprint,
    /// The locks under which it was made, unless they have ended with their sessions.
    pub guards: Vec<Guard>,
    /// When its call returned with success.
    pub returned: Option<Stamp>,
}

impl Change {
    pub(crate) fn batches(&self) -> impl Iterator<Item = PackId> {
        [self.batch].into_iter().chain(self.others.iter().copied())
    }
}

pub(crate) struct History {
    /// The tree after each change and each loss. The last has all changes that are not lost.
    moments: Vec<Tree>,
    pub saved: Tree,
    /// Neither saved nor lost, oldest first.
    pub unsaved: Vec<Change>,
    /// The moments that ended with nothing unsaved.
    settled: BTreeSet<Moment>,
    numbers: BTreeSet<Ino>,
    applied: BTreeSet<PackId>,
    ended: BTreeSet<(ShardId, SessionId)>,
}

impl History {
    pub(crate) fn new() -> History {
        let (unsaved, settled, applied, ended) = Default::default();
        let numbers = BTreeSet::from([Ino::ROOT]);
        History { moments: vec![Tree::new()], saved: Tree::new(), unsaved, settled, numbers, applied, ended }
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

    /// The last before `moment` at which every shard had all the changes so far.
    pub(crate) fn settled_before(&self, moment: Moment) -> Moment {
        self.settled.range(..moment).next_back().copied().unwrap_or_default()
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
        if change.batches().any(|batch| self.has_ended(batch.shard, batch.session)) {
            broken!(Fresh, "made under a session that had ended: {change:?}");
        }
        if change.batches().any(|batch| self.applied.contains(&batch)) {
            broken!(Saved, "put in a batch that had already been applied: {change:?}");
        }
        if change.made.is_some_and(|ino| !self.numbers.insert(ino)) {
            broken!(Unique, "an inode number was used again by {change:?}");
        }
        if let Call::Make { place, .. } | Call::Create { place, .. } = &change.op.call
            && change.made.is_some()
            && let Some(first) = self.current().entry(place)
        {
            broken!(Unique, "a name of {first:?} was given to a second file by {change:?}");
        }
        let mut tree = self.current().clone();
        match tree.apply(&change.op, change.made, change.wall) {
            Ok(print) => change.print = print,
            Err(why) => broken!(Fresh, "{change:?} was carried out, but {why}"),
        }
        // Like a program's path, a route counts when the change is made. A later move of a directory above may be saved first.
        change.op.caller.route = Default::default();
        self.settled.extend(self.unsaved.is_empty().then(|| self.moment()));
        self.unsaved.push(change.clone());
        self.moments.push(tree);
        change
    }

    /// Each replica reports each batch, and again whenever it replays its log.
    pub(crate) fn is_applied(&self, batch: PackId) -> bool {
        self.applied.contains(&batch)
    }

    /// `batch` has been applied, which saves `all` of its transaction. Returns the directories that have changed.
    pub(crate) fn apply(&mut self, batch: PackId, all: &BTreeSet<PackId>) -> Vec<Ino> {
        let mut dirs = Vec::new();
        self.applied.extend(all);
        if self.has_ended(batch.shard, batch.session) {
            broken!(Prefix, "{batch:?} was applied after its session had ended");
        }
        for change in self.unsaved.extract_if(.., |change| all.contains(&change.batch)) {
            if let Err(outcome) = replay(&mut self.saved, &change) {
                broken!(
                    Prefix,
                    "{change:?} rested on a change that was not saved: when it was saved, {outcome}"
                );
            }
            dirs.extend(change.print.dirs);
        }
        let is_passed = |it: PackId| all.iter().any(|&saved| stream_of(saved) == stream_of(it) && it < saved);
        if let Some(skipped) = self.unsaved.iter().find(|it| it.batches().any(is_passed)) {
            broken!(Prefix, "{batch:?} was applied ahead of {skipped:?}");
        }
        dirs
    }

    /// Returns whether that is news.
    pub(crate) fn end(&mut self, shard: ShardId, session: SessionId) -> bool {
        self.ended.insert((shard, session))
    }

    /// The state that [`lose`](History::lose) would lead to, unless no change `is_lost`.
    pub(crate) fn without(&self, is_lost: impl Fn(&Change) -> bool) -> Option<Tree> {
        let mut tree = self.unsaved.iter().any(&is_lost).then(|| self.saved.clone())?;
        self.unsaved.iter().filter(|it| !is_lost(it)).for_each(|change| _ = replay(&mut tree, change));
        Some(tree)
    }

    /// Takes back each change that `is_lost`, and those that rest on them. They must be in batches that `may_fall`.
    pub(crate) fn lose(
        &mut self,
        is_lost: impl Fn(&Change) -> bool,
        may_fall: impl Fn(PackId) -> bool,
    ) -> Vec<Change> {
        let mut lost = Vec::from_iter(self.unsaved.extract_if(.., |change| is_lost(change)));
        if lost.is_empty() {
            return lost;
        }
        let mut tree = self.saved.clone();
        lost.extend(self.unsaved.extract_if(.., |change| match replay(&mut tree, change) {
            Err(outcome) if !may_fall(change.batch) => {
                broken!(
                    Prefix,
                    "{change:?} rested on a change that was not saved: when that was lost, {outcome}"
                )
            }
            outcome => outcome.is_err(),
        }));
        self.moments.push(tree);
        lost
    }
}

/// Repeats `change` without the unsaved changes that went before it, unless it rests on them.
fn replay(tree: &mut Tree, change: &Change) -> Result<(), String> {
    if let (Some(ino), Some(file)) = (change.made, &change.print.nameless) {
        tree.insert_nameless(ino, file);
        return Ok(());
    }
    let mut after = tree.clone();
    let outcome = after.apply(&change.op, change.made, change.wall);
    if outcome.as_ref() != Ok(&change.print) {
        return Err(format!("{outcome:?}"));
    }
    *tree = after;
    Ok(())
}

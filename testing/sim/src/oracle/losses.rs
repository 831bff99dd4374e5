//! What one client has lost, and whether it is read-only exactly from then until that is accepted.
//!
//! The oracle works out for itself what is lost. A client must own up to all of that, may declare no loss without a
//! cause, and may fail a call only for a loss that it has declared.

use std::collections::{BTreeMap, BTreeSet};

use deputy_client::{Call, LossId, Position};
use deputy_proto::{Ino, ShardId};

use super::broken;
use super::history::{Change, Stamp};
use super::tree::Op;
use crate::time::{Time, secs};

/// Something that is surely lost, and has not been accepted.
struct Owed {
    what: String,
    /// From when no sync may succeed.
    since: Stamp,
    /// The shard whose word the client has yet to hear. Until then it can't be expected to refuse changes.
    unheard: Option<ShardId>,
    /// The first answer that showed it.
    shown_as: Option<LossId>,
}

#[derive(Default)]
pub(crate) struct Losses {
    owed: Vec<Owed>,
    /// The shards whose sessions the client has stopped using, and those that have ended one with something in it.
    left: BTreeSet<ShardId>,
    costly: BTreeSet<ShardId>,
    /// When its lease with each shard ends at the latest, and when it last let go of a lock there.
    lease_ends: BTreeMap<ShardId, Time>,
    let_go: BTreeMap<ShardId, Time>,
    /// The open files that it has locked, and whether by a call whose caller was killed before the answer.
    locked: BTreeMap<Ino, bool>,
    /// When it last learnt of something that is, or for all it can tell may be, a loss.
    cause: Option<Time>,

    /// What the client itself has said, when it last added a loss, and when it last went back to having none.
    declared: deputy_client::Losses,
    added: Stamp,
    cleared: Stamp,
}

pub(super) fn is_write_back(call: &Call) -> bool {
    matches!(call, Call::Write { position: Position::Mapped(_), .. })
}

/// What is lost.
impl Losses {
    /// A session has ended with `changes` unsaved, and with locks on the files `unlocked`.
    pub(crate) fn end_session(&mut self, now: Stamp, shard: ShardId, changes: &[Change], unlocked: &[Ino]) {
        // A client that has given a session up by itself has declared all that it had not seen saved.
        if self.left.contains(&shard) {
            return;
        }
        self.costly.extend((!changes.is_empty() || !unlocked.is_empty()).then_some(shard));
        // A call that has not returned is told by its own result, or starts over.
        let answered = changes.iter().find(|change| change.returned.is_some());
        if let Some(change) = answered {
            self.owe(format!("{change:?}"), change.returned.unwrap_or(now), Some(shard));
        }
        if let Some(ino) = unlocked.first() {
            self.owe(format!("a lock on {ino}"), now, Some(shard));
        }
    }

    pub(crate) fn refuse_write_back(&mut self, now: Stamp, op: &Op) {
        self.owe(format!("the stores of {op:?}"), now, None);
    }

    fn owe(&mut self, what: String, since: Stamp, unheard: Option<ShardId>) {
        self.owed.push(Owed { what, since, unheard, shown_as: None });
    }

    pub(crate) fn join(&mut self, shard: ShardId) {
        self.left.remove(&shard);
    }

    pub(crate) fn renew(&mut self, shard: ShardId, until: Time) {
        let end = self.lease_ends.entry(shard).or_default();
        *end = until.max(*end);
    }

    /// The client has stopped using a session.
    pub(crate) fn leave(&mut self, now: Time, shard: ShardId) {
        self.left.insert(shard);
        self.owed.iter_mut().for_each(|owed| _ = owed.unheard.take_if(|of| *of == shard));
        // It can't tell whether a lock that it let go past the lease had been taken away by then. It may have ignored
        // the last renewal.
        let lease_end = self.lease_ends.remove(&shard).unwrap_or_default();
        let was_late = self.let_go.remove(&shard).is_some_and(|at| at + secs(1) >= lease_end);
        let unseen = self.locked.extract_if(.., |ino, _| ino.origin() == shard).filter(|it| it.1).count();
        if self.costly.remove(&shard) || was_late || unseen > 0 {
            self.cause = Some(now);
        }
    }

    /// The client hears that a session has ended, but not how much of it was saved.
    pub(crate) fn doubt(&mut self, now: Time) {
        self.cause = Some(now);
    }

    pub(crate) fn lock(&mut self, ino: Ino, is_unseen: bool) {
        *self.locked.entry(ino).or_default() |= is_unseen;
    }

    pub(crate) fn unlock(&mut self, now: Time, ino: Ino) {
        self.let_go.extend(self.locked.contains_key(&ino).then_some((ino.origin(), now)));
    }

    /// The client has closed its last descriptor of `ino`.
    pub(crate) fn close(&mut self, now: Time, ino: Ino) {
        self.unlock(now, ino);
        self.locked.remove(&ino);
    }
}

/// What the client says and does.
impl Losses {
    /// `calls` are those that it has in progress.
    pub(crate) fn declare<'a>(
        &mut self,
        (now, stamp): (Time, Stamp),
        losses: deputy_client::Losses,
        mut calls: impl Iterator<Item = &'a Call>,
    ) {
        let is_new = losses.latest != self.declared.latest;
        if !losses.is_open() {
            if is_new || !calls.any(|call| matches!(call, Call::AcceptLoss { .. })) {
                broken!(Loud, "a loss has ended that nobody accepted: {:?}", self.declared);
            }
            self.cleared = stamp;
        } else if self.cause != Some(now) && !calls.any(is_write_back) {
            broken!(Fair, "nothing was lost, and the client declares {losses:?}");
        }
        self.added = if is_new { stamp } else { self.added };
        self.declared = losses;
    }

    pub(crate) fn has_added_since(&self, then: Stamp) -> bool {
        self.added > then
    }

    /// Whether a call that `began` then has met a loss.
    pub(crate) fn was_open_since(&self, began: Stamp) -> bool {
        self.declared.is_open() || self.cleared > began
    }

    fn known(&mut self) -> impl Iterator<Item = &mut Owed> {
        self.owed.iter_mut().filter(|owed| owed.unheard.is_none())
    }

    pub(crate) fn show(&mut self, shown: &deputy_client::Losses) {
        for owed in self.known() {
            if !shown.is_open() {
                broken!(Loud, "nothing is shown as lost, though {} is", owed.what);
            }
            owed.shown_as.get_or_insert(shown.latest);
        }
    }

    pub(crate) fn accept(&mut self, seen: LossId) {
        if let Some(unseen) = self.known().find(|owed| owed.shown_as.is_none_or(|shown| shown.0 > seen.0)) {
            broken!(Loud, "accepting {seen:?} succeeded, and it did not show {}", unseen.what);
        }
        self.owed.retain(|owed| owed.unheard.is_some());
    }

    /// `sync`, which `began` then, has succeeded.
    pub(crate) fn check_sync(&self, sync: &Op, began: Stamp) {
        if let Some(owed) = self.owed.iter().find(|owed| owed.since < began) {
            broken!(Loud, "{sync:?} succeeded, and nobody has accepted the loss of {}", owed.what);
        }
        if self.was_open_since(began) {
            broken!(Loud, "{sync:?} succeeded, though it had met a loss");
        }
    }

    /// The client has made `change`.
    pub(crate) fn check_change(&mut self, change: &Change) {
        if let Some(owed) = self.known().next() {
            broken!(Loud, "{change:?} was made, and nobody has accepted the loss of {}", owed.what);
        }
        if self.declared.is_open() {
            broken!(Loud, "{change:?} was made, and nobody has accepted {:?}", self.declared);
        }
    }
}

//! What one client has lost, and whether it is read-only exactly from then until that is accepted.
//!
//! The oracle works out for itself what is lost. A client must own up to all of that, may declare no loss without a
//! cause, and may fail a call only for a loss that it has declared.

use std::collections::{BTreeMap, BTreeSet};

use deputy_client::{Call, LossId, Position};
use deputy_proto::{Ino, PackId, ShardId};

use super::broken;
use super::history::{Change, Stamp};
use super::tree::Op;
use crate::time::{Time, secs};

/// Something that is surely lost, and has not been accepted.
struct Owed {
    what: String,
    /// Whom it must stop, unless everybody.
    users: Option<BTreeSet<u32>>,
    /// From when no sync may succeed.
    since: Stamp,
    /// The shard whose word the client has yet to hear. Until then it can't be expected to refuse changes.
    unheard: Option<ShardId>,
    /// The first answer that showed it.
    shown_as: Option<LossId>,
}

/// An inode that a session has changed, named or unnamed, or in which it has changed a name.
struct Stake {
    ino: Ino,
    batch: PackId,
    is_saved: bool,
}

#[derive(Default)]
pub(crate) struct Losses {
    owed: Vec<Owed>,
    /// The shards whose sessions the client has stopped using, and those that have ended one with something in it.
    left: BTreeSet<ShardId>,
    costly: BTreeSet<ShardId>,
    /// Those that have ended a session with a lock in it, which the client has not left yet.
    unlocked: BTreeSet<ShardId>,
    /// When its lease with each shard ends at the latest, and when it last let go of a lock there.
    lease_ends: BTreeMap<ShardId, Time>,
    let_go: BTreeMap<ShardId, Time>,
    /// The open files that it has locked, and whether by a call whose caller was killed before the answer.
    locked: BTreeMap<Ino, bool>,
    /// When it last learnt of something that is, or for all it can tell may be, a loss.
    cause: Option<Time>,
    /// When it last heard of a session's end, but not how much was saved.
    doubted: Option<Time>,
    /// When it last left a session. That can be what lets an open loss be accepted, so it may announce that again.
    last_left: Option<Time>,
    /// The files that its present sessions have changed, and have ever locked.
    stakes: Vec<Stake>,
    ever_locked: BTreeSet<Ino>,
    /// When each file last lost changes or locks, for all that the client can tell.
    hit: BTreeMap<Ino, Stamp>,
    /// Those whose write-backs were under way when it last declared a loss.
    with_lost_stores: BTreeMap<Ino, Stamp>,

    /// What the client itself has said, when it last added a loss, and when it last went back to having none.
    declared: deputy_client::Losses,
    added: Stamp,
    cleared: Stamp,
    /// When it last went back from a loss for everybody, and from one for each of these users.
    cleared_for_all: Stamp,
    cleared_for: BTreeMap<u32, Stamp>,
}

impl Owed {
    fn stops(&self, uid: u32) -> bool {
        self.users.as_ref().is_none_or(|users| users.contains(&uid))
    }
}

/// Whether any user's loss fails it.
fn speaks_for_all_users(op: &Op) -> bool {
    matches!(op.call, Call::AcceptLoss { .. }) || matches!(op.call, Call::SyncAll) && op.caller.uid == 0
}

pub(super) fn is_write_back(call: &Call) -> bool {
    matches!(call, Call::Write { position: Position::Mapped(_), .. })
}

/// What is lost.
impl Losses {
    /// The session with `shard` has lost `changes`, and its locks on the files `unlocked`.
    pub(crate) fn lose(&mut self, now: Stamp, shard: ShardId, changes: &[Change], unlocked: &[Ino]) {
        // A client that has left a session has declared all that it had not seen saved.
        if self.left.contains(&shard) {
            return;
        }
        self.costly.extend((!changes.is_empty() || !unlocked.is_empty()).then_some(shard));
        // A call that has not returned is told by its own result, or starts over.
        let answered = changes.iter().find(|change| change.returned.is_some());
        if let Some(change) = answered {
            self.owe(format!("{change:?}"), change.returned.unwrap_or(now), shard);
        }
        if let Some(ino) = unlocked.first() {
            self.owe(format!("a lock on {ino}"), now, shard);
            self.unlocked.insert(shard);
        }
    }

    /// Whether a program may be relying on a lock that has gone, and the client has yet to say so.
    pub(crate) fn has_lost_a_lock_unawares(&self) -> bool {
        !self.unlocked.is_empty()
    }

    /// The session with `shard` has work that is lost, or that the client has good reason to give up.
    pub(crate) fn note_cost(&mut self, shard: ShardId) {
        self.costly.extend((!self.left.contains(&shard)).then_some(shard));
    }

    /// The client can't tell how much its session with `shard` has saved, whatever that shard says.
    pub(crate) fn note_doubt_about(&mut self, shard: ShardId) {
        self.note_cost(shard);
        self.stakes.iter_mut().for_each(|stake| stake.is_saved &= stake.batch.shard != shard);
    }

    pub(crate) fn refuse_write_back(&mut self, since: Stamp, op: &Op, users: Option<BTreeSet<u32>>) {
        let what = format!("the stores of {op:?}");
        self.owed.push(Owed { what, users, since, unheard: None, shown_as: None });
    }

    fn owe(&mut self, what: String, since: Stamp, unheard: ShardId) {
        self.owed.push(Owed { what, users: None, since, unheard: Some(unheard), shown_as: None });
    }

    pub(crate) fn join(&mut self, shard: ShardId) {
        self.left.remove(&shard);
    }

    pub(crate) fn renew(&mut self, shard: ShardId, until: Time) {
        let end = self.lease_ends.entry(shard).or_default();
        *end = until.max(*end);
    }

    pub(crate) fn stake(&mut self, change: &Change, unnamed: Option<Ino>) {
        let files = change.print.subjects().chain(unnamed).chain(change.print.dirs.iter().copied());
        let stakes = |ino| change.batches().map(move |batch| Stake { ino, batch, is_saved: false });
        self.stakes.extend(files.flat_map(stakes));
    }

    pub(crate) fn apply(&mut self, batch: PackId) {
        self.stakes.iter_mut().for_each(|stake| stake.is_saved |= stake.batch == batch);
    }

    /// The client has stopped using a session. Returns whether it knows how much of that was saved.
    pub(crate) fn leave(&mut self, (now, stamp): (Time, Stamp), shard: ShardId) -> bool {
        let knows = self.doubted != Some(now);
        let changed = self.stakes.extract_if(.., |stake| stake.batch.shard == shard);
        let changed = changed.filter(|stake| !(stake.is_saved && knows)).map(|stake| stake.ino);
        let locked = self.ever_locked.extract_if(.., |ino| ino.origin() == shard);
        self.hit.extend(changed.chain(locked).map(|ino| (ino, stamp)));
        self.left.insert(shard);
        self.last_left = Some(now);
        self.unlocked.remove(&shard);
        self.owed.iter_mut().for_each(|owed| _ = owed.unheard.take_if(|of| *of == shard));
        // It can't tell whether a lock that it let go past the lease had been taken away by then. It may have ignored
        // the last renewal.
        let lease_end = self.lease_ends.remove(&shard).unwrap_or_default();
        let was_late = self.let_go.remove(&shard).is_some_and(|at| at + secs(1) >= lease_end);
        let unseen = self.locked.extract_if(.., |ino, _| ino.origin() == shard).filter(|it| it.1).count();
        if self.costly.remove(&shard) || was_late || unseen > 0 {
            self.cause = Some(now);
        }
        knows
    }

    /// The client hears that a session has ended, but not how much of it was saved.
    pub(crate) fn doubt(&mut self, now: Time) {
        (self.cause, self.doubted) = (Some(now), Some(now));
    }

    pub(crate) fn lock(&mut self, ino: Ino, is_unseen: bool) {
        *self.locked.entry(ino).or_default() |= is_unseen;
        self.ever_locked.insert(ino);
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
        mut calls: impl Iterator<Item = &'a Op> + Clone,
    ) {
        let written_back =
            Vec::from_iter(calls.clone().filter(|op| is_write_back(&op.call)).flat_map(|op| op.open));
        let is_new = losses.latest != self.declared.latest;
        let said = |it: &deputy_client::Losses| (it.latest, it.count, it.changes, it.is_inherited);
        let is_repeated = self.last_left == Some(now) && said(&losses) == said(&self.declared);
        if !losses.is_open() {
            if is_new || !calls.any(|op| matches!(op.call, Call::AcceptLoss { .. })) {
                broken!(Loud, "a loss has ended that nobody accepted: {:?}", self.declared);
            }
            self.cleared = stamp;
            match &self.declared.users {
                Some(users) => self.cleared_for.extend(users.iter().map(|&uid| (uid, stamp))),
                None => self.cleared_for_all = stamp,
            }
        } else if !is_repeated && self.cause != Some(now) && written_back.is_empty() {
            broken!(Fair, "nothing was lost, and the client declares {losses:?}");
        }
        if is_new {
            self.added = stamp;
            self.with_lost_stores.extend(written_back.iter().map(|&ino| (ino, stamp)));
            self.hit.extend(written_back.into_iter().map(|ino| (ino, stamp)));
        }
        self.declared = losses;
    }

    /// Whether the client has declared a loss since `then`, and `ino` may be part of that.
    pub(crate) fn has_hit(&self, ino: Ino, then: Stamp) -> bool {
        self.has_added_since(then) && self.hit.get(&ino).is_some_and(|&at| at > then)
    }

    pub(crate) fn has_added_since(&self, then: Stamp) -> bool {
        self.added > then
    }

    /// Whether `op`, which `began` then, has met a loss that stops one of its `authors`.
    pub(crate) fn may_refuse(&self, op: &Op, authors: &BTreeSet<u32>, began: Stamp) -> bool {
        let has_met = |uid: &u32| self.declared.stop(*uid) || self.cleared_for.get(uid) > Some(&began);
        match speaks_for_all_users(op) || self.declared.users.is_none() && self.declared.is_open() {
            true => self.declared.is_open() || self.cleared > began,
            false => self.cleared_for_all > began || authors.iter().any(has_met),
        }
    }

    /// The files whose stores it may have lost, by a loss that was open at some time since `then`.
    pub(crate) fn files_with_lost_stores(&self, then: Stamp) -> impl Iterator<Item = Ino> {
        let is_open = move |at: Stamp| at > self.cleared || self.cleared > then;
        self.with_lost_stores.iter().filter(move |&(_, &at)| is_open(at)).map(|(&ino, _)| ino)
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
        let stops = |owed: &Owed| speaks_for_all_users(sync) || owed.stops(sync.caller.uid);
        if let Some(owed) = self.owed.iter().find(|owed| owed.since < began && stops(owed)) {
            broken!(Loud, "{sync:?} succeeded, and nobody has accepted the loss of {}", owed.what);
        }
        if self.may_refuse(sync, &BTreeSet::from([sync.caller.uid]), began) {
            broken!(Loud, "{sync:?} succeeded, though it had met a loss");
        }
    }

    /// The client has made `change`, which is the work of `authors`.
    pub(crate) fn check_change(&mut self, change: &Change, authors: &BTreeSet<u32>) {
        let stops = |users: &Option<BTreeSet<u32>>| users.as_ref().is_none_or(|it| !it.is_disjoint(authors));
        if let Some(owed) = self.known().find(|owed| stops(&owed.users)) {
            broken!(Loud, "{change:?} was made, and nobody has accepted the loss of {}", owed.what);
        }
        if self.declared.is_open() && stops(&self.declared.users) {
            broken!(Loud, "{change:?} was made, and nobody has accepted {:?}", self.declared);
        }
    }
}

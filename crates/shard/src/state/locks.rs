//! Advisory locks. They have nothing to do with rights, and end with their session.
//!
//! A session may have *custody* of a file's locks. It then takes and drops them by itself, so it may hold any that is not listed here.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Answer, Ino, Lock, LockOwner, LockPurpose, LockQuery, LockTable, SessionId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Locks {
    /// No table is empty.
    files: BTreeMap<Ino, LockTable<SessionId>>,
    custodians: BTreeMap<Ino, SessionId>,
    /// How many of both each session has.
    counts: BTreeMap<SessionId, usize>,
}

impl Locks {
    pub(crate) fn len(&self) -> usize {
        self.counts.values().sum()
    }

    pub(super) fn held_by(&self, session: SessionId) -> usize {
        self.counts.get(&session).copied().unwrap_or(0)
    }

    /// Custody counts.
    pub(crate) fn has_any_on(&self, ino: Ino) -> bool {
        self.files.contains_key(&ino) || self.custodians.contains_key(&ino)
    }

    /// The listed locks that keep `asker` from taking `lock`, and whose each is.
    pub(crate) fn conflicts(
        &self,
        asker: SessionId,
        ino: Ino,
        lock: Lock,
    ) -> impl Iterator<Item = (SessionId, Lock)> {
        self.files.get(&ino).into_iter().flat_map(move |table| table.conflicts(asker, lock))
    }

    /// Whoever has custody of `ino`, unless that is `asker`.
    pub(crate) fn other_custodian(&self, asker: SessionId, ino: Ino) -> Option<SessionId> {
        let custodian = self.custodians.get(&ino).copied();
        custodian.filter(|&custodian| custodian != asker && !probe::planted(Bug::IgnoreCustody))
    }

    /// Takes the lock, or custody, if nothing is in the way and `asker` stays within `limit`. It only ever adds to what an
    /// owner has, since the answer may never reach its program.
    pub(super) fn answer(&mut self, asker: SessionId, query: LockQuery, limit: usize) -> Answer {
        let LockQuery { ino, lock, purpose, wants_custody, .. } = query;
        let has_room = self.held_by(asker) < limit;
        if self.custodians.get(&ino) == Some(&asker) {
            return Answer::Custody;
        }
        if let Some((holder, held)) = self.conflicts(asker, ino, lock).next() {
            return Answer::Conflict(Some(held.as_shown(holder == asker)));
        }
        if self.other_custodian(asker, ino).is_some() {
            return Answer::AskAgain;
        }
        if wants_custody && has_room && !self.files.contains_key(&ino) && self.begin_custody(asker, ino) {
            return Answer::Custody;
        }
        if purpose != LockPurpose::Test {
            let parts = self.files.get(&ino).map_or(vec![lock], |table| table.additions(asker, lock));
            if self.held_by(asker) + parts.len() > limit {
                return Answer::Exhausted;
            }
            parts.into_iter().for_each(|part| self.lock(asker, ino, part));
        }
        Answer::Conflict(None)
    }

    /// Returns false if the file is in custody already.
    pub(super) fn begin_custody(&mut self, session: SessionId, ino: Ino) -> bool {
        let is_free = !self.custodians.contains_key(&ino);
        if is_free {
            self.custodians.insert(ino, session);
            *self.counts.entry(session).or_default() += 1;
        }
        is_free
    }

    pub(super) fn end_custody(&mut self, session: SessionId, ino: Ino) {
        if self.custodians.get(&ino) == Some(&session) {
            self.custodians.remove(&ino);
            *self.counts.entry(session).or_default() -= 1;
        }
    }

    pub(super) fn lock(&mut self, session: SessionId, ino: Ino, lock: Lock) {
        self.change(session, ino, |table| table.lock(session, lock));
    }

    pub(super) fn unlock(
        &mut self,
        session: SessionId,
        ino: Ino,
        owner: LockOwner,
        bytes: RangeInclusive<u64>,
    ) {
        self.change(session, ino, |table| table.unlock(session, owner, bytes));
    }

    fn change(&mut self, session: SessionId, ino: Ino, change: impl FnOnce(&mut LockTable<SessionId>)) {
        let table = self.files.entry(ino).or_default();
        let before = table.len();
        change(table);
        let count = self.counts.entry(session).or_default();
        *count = *count + table.len() - before;
        if table.is_empty() {
            self.files.remove(&ino);
        }
    }

    pub(super) fn drop_session(&mut self, session: SessionId) {
        if self.counts.remove(&session).is_some_and(|count| count > 0) {
            self.custodians.retain(|_, custodian| *custodian != session);
            self.files.retain(|_, table| {
                table.drop_holder(session);
                !table.is_empty()
            });
        }
    }
}

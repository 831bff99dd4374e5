//! Advisory locks. They have nothing to do with rights, and end with their session.

use std::collections::BTreeMap;

use deputy_proto::{Ino, Lock, LockOwner, Mode, SessionId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Locks {
    /// No file's are empty.
    files: BTreeMap<Ino, Held>,
    /// How many each session has.
    counts: BTreeMap<SessionId, usize>,
}

/// By holder and first byte. One owner's locks are disjoint.
type Held = BTreeMap<(SessionId, LockOwner, u64), Lock>;

impl Locks {
    pub(crate) fn len(&self) -> usize {
        self.counts.values().sum()
    }

    pub(super) fn held_by(&self, session: SessionId) -> usize {
        self.counts.get(&session).copied().unwrap_or(0)
    }

    pub(super) fn drop_session(&mut self, session: SessionId) {
        if self.counts.remove(&session).is_some_and(|count| count > 0) {
            self.files.retain(|_, held| {
                held.retain(|&(holder, ..), _| holder != session);
                !held.is_empty()
            });
        }
    }

    /// The locks that keep `session` from taking `lock`, and whose each is.
    pub(super) fn conflicts(
        &self,
        session: SessionId,
        ino: Ino,
        lock: Lock,
    ) -> impl Iterator<Item = (SessionId, Lock)> {
        let held = self.files.get(&ino).into_iter().flatten();
        held.map(|(&(holder, ..), &other)| (holder, other)).filter(move |&(holder, other)| {
            other.owner.family == lock.owner.family
                && (holder, other.owner) != (session, lock.owner)
                && other.mode.max(lock.mode) == Mode::Write
                && other.first <= lock.last
                && lock.first <= other.last
        })
    }

    /// Replaces whatever `owner` holds from `first` to `last` with `new`.
    pub(super) fn replace(
        &mut self,
        session: SessionId,
        ino: Ino,
        owner: LockOwner,
        (first, last): (u64, u64),
        mut new: Option<Lock>,
    ) {
        if first > last {
            return;
        }
        let held = self.files.entry(ino).or_default();
        let before = held.len();
        let own = held.range((session, owner, 0)..=(session, owner, last.saturating_add(1)));
        let adjoining =
            own.rev().map(|(_, &lock)| lock).take_while(|lock| first <= lock.last.saturating_add(1));
        let mut kept = Vec::new();
        for lock in adjoining.collect::<Vec<_>>() {
            held.remove(&(session, owner, lock.first));
            match &mut new {
                Some(new) if new.mode == lock.mode => {
                    (new.first, new.last) = (new.first.min(lock.first), new.last.max(lock.last));
                }
                _ => {
                    if lock.first < first {
                        kept.push(Lock { last: first - 1, ..lock });
                    }
                    if last < lock.last {
                        kept.push(Lock { first: last + 1, ..lock });
                    }
                }
            }
        }
        held.extend(kept.into_iter().chain(new).map(|lock| ((session, owner, lock.first), lock)));
        let count = self.counts.entry(session).or_default();
        *count = *count + held.len() - before;
        if held.is_empty() {
            self.files.remove(&ino);
        }
    }
}

//! Advisory locks. They have nothing to do with rights, and end with their session.

use std::collections::BTreeMap;

use deputy_proto::{Ino, Lock, LockOwner, Mode, Outcome, SessionId};
use serde::{Deserialize, Serialize};

use crate::output::{Notice, Notices};
use crate::state::State;

/// The most locks that a session may ask for. Unlocking the middle of a range may take it to twice that.
pub(crate) const MAX_LOCKS: usize = 1 << 14;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Locks(BTreeMap<Ino, Vec<(SessionId, Lock)>>);

impl Locks {
    pub(crate) fn len(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    pub(crate) fn drop_session(&mut self, session: SessionId) {
        self.0.retain(|_, held| {
            held.retain(|&(holder, _)| holder != session);
            !held.is_empty()
        });
    }
}

impl State {
    pub(crate) fn try_lock(
        &mut self,
        session: SessionId,
        ino: Ino,
        lock: Lock,
        test: bool,
        out: &mut Notices,
    ) -> Outcome {
        let is_in_way = |&&(holder, other): &&(SessionId, Lock)| {
            other.owner.family == lock.owner.family
                && (holder, other.owner) != (session, lock.owner)
                && other.mode.max(lock.mode) == Mode::Write
                && other.first <= lock.last
                && lock.first <= other.last
        };
        if let Some(&(holder, other)) = self.locks.0.get(&ino).into_iter().flatten().find(is_in_way) {
            // If the holder is dead, its lock must not outlast the recall timeout.
            out.push(|| Notice::Wanted(holder));
            // A process id means nothing on another machine.
            return Outcome::Conflict(Some(Lock {
                pid: if holder == session { other.pid } else { 0 },
                ..other
            }));
        }
        if !test && lock.first <= lock.last {
            if self.sessions.get(session).is_some_and(|holder| holder.locks >= MAX_LOCKS) {
                return Outcome::Exhausted;
            }
            self.relock(session, ino, lock.owner, (lock.first, lock.last), Some(lock));
        }
        Outcome::Conflict(None)
    }

    /// Replaces whatever `owner` holds from `first` to `last` with `new`.
    pub(crate) fn relock(
        &mut self,
        session: SessionId,
        ino: Ino,
        owner: LockOwner,
        (first, last): (u64, u64),
        mut new: Option<Lock>,
    ) {
        let old = self.locks.0.remove(&ino).unwrap_or_default();
        let mut held = Vec::new();
        for &(holder, lock) in &old {
            let is_own = (holder, lock.owner) == (session, owner);
            let adjoins = lock.first <= last.saturating_add(1) && first <= lock.last.saturating_add(1);
            match &mut new {
                _ if !is_own || !adjoins || first > last => held.push((holder, lock)),
                Some(new) if new.mode == lock.mode => {
                    (new.first, new.last) = (new.first.min(lock.first), new.last.max(lock.last));
                }
                _ => {
                    if lock.first < first {
                        held.push((holder, Lock { last: first - 1, ..lock }));
                    }
                    if last < lock.last {
                        held.push((holder, Lock { first: last + 1, ..lock }));
                    }
                }
            }
        }
        held.extend(new.map(|lock| (session, lock)));
        if let Some(holder) = self.sessions.get_mut(session) {
            holder.locks = holder.locks + held.len() - old.len();
        }
        if !held.is_empty() {
            self.locks.0.insert(ino, held);
        }
    }
}

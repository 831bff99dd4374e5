//! Advisory locks. They have nothing to do with rights, and end with their session.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{Answer, Ino, Lock, LockOwner, Mode, SessionId};
use serde::{Deserialize, Serialize};

use crate::output::Notices;
use crate::recalls::Subject;
use crate::state::State;

/// The most locks that a session may ask for. Unlocking the middle of a range may take it to twice that.
pub(crate) const MAX_LOCKS: usize = 1 << 14;

/// How often the holder of a lock that others want must show that it is alive.
const INQUIRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Locks(BTreeMap<Ino, Held>);

/// By holder and first byte. One owner's locks are disjoint.
type Held = BTreeMap<(SessionId, LockOwner, u64), Lock>;

impl Locks {
    pub(crate) fn len(&self) -> usize {
        self.0.values().map(Held::len).sum()
    }

    pub(crate) fn drop_session(&mut self, session: SessionId) {
        self.0.retain(|_, held| {
            held.retain(|&(holder, ..), _| holder != session);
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
    ) -> Answer {
        let is_in_way = |&(holder, other): &(SessionId, Lock)| {
            other.owner.family == lock.owner.family
                && (holder, other.owner) != (session, lock.owner)
                && other.mode.max(lock.mode) == Mode::Write
                && other.first <= lock.last
                && lock.first <= other.last
        };
        let held = self.locks.0.get(&ino).into_iter().flatten();
        if let Some((holder, other)) = held.map(|(&(holder, ..), &other)| (holder, other)).find(is_in_way) {
            // If the holder is dead, its lock must not outlast the recall timeout.
            self.inquire_after(holder, out);
            // A process id means nothing on another machine.
            return Answer::Conflict(Some(Lock {
                pid: if holder == session { other.pid } else { 0 },
                ..other
            }));
        }
        if !test && lock.first <= lock.last {
            if self.sessions.get(session).is_some_and(|holder| holder.locks >= MAX_LOCKS) {
                return Answer::Exhausted;
            }
            self.relock(session, ino, lock.owner, (lock.first, lock.last), Some(lock));
        }
        Answer::Conflict(None)
    }

    fn inquire_after(&mut self, holder: SessionId, out: &mut Notices) {
        let is_recalled = self.recalls.to(holder).next().is_some();
        if let Some(session) = self.sessions.get_mut(holder).filter(|_| !is_recalled)
            && session.inquired_at.is_none_or(|at| self.time.since(at) >= INQUIRY_INTERVAL)
        {
            session.inquired_at = Some(self.time);
            self.open_recall(holder, out, |_| Subject::Life);
        }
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
        if first > last {
            return;
        }
        let held = self.locks.0.entry(ino).or_default();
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
        if let Some(holder) = self.sessions.get_mut(session) {
            holder.locks = holder.locks + held.len() - before;
        }
        if held.is_empty() {
            self.locks.0.remove(&ino);
        }
    }
}

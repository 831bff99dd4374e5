//! Advisory locks, as `flock` and `fcntl` take them.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Ino, Mode, SessionId};

/// The most locks that a session may have. Each piece that unlocking leaves of one counts.
pub const MAX_LOCKS: usize = 1 << 15;

/// The two families do not see each other's locks.
#[derive(Clone, Copy, Debug, PartialEq, Hash, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockFamily {
    Flock,
    Fcntl,
}

/// Whose lock it is, within one session.
#[derive(Clone, Copy, Debug, PartialEq, Hash, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockOwner {
    pub family: LockFamily,
    /// The kernel's token for the process or the open file.
    pub token: u64,
}

/// A lock on the bytes from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub owner: LockOwner,
    pub mode: Mode,
    pub first: u64,
    pub last: u64,
    /// Reported by `F_GETLK`.
    pub pid: u32,
}

impl Lock {
    pub fn bytes(&self) -> RangeInclusive<u64> {
        self.first..=self.last
    }

    /// A process id means nothing on another machine.
    pub fn as_shown(self, to_its_session: bool) -> Lock {
        Lock { pid: if to_its_session { self.pid } else { 0 }, ..self }
    }

    /// Whether two different owners could not hold both.
    pub fn excludes(&self, other: &Lock) -> bool {
        self.owner.family == other.owner.family
            && self.mode.max(other.mode) == Mode::Write
            && self.first <= other.last
            && other.first <= self.last
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockQuery {
    /// The same in every query of one call, and in no other of its session.
    pub call: u64,
    pub ino: Ino,
    pub lock: Lock,
    pub purpose: LockPurpose,
    /// Whether [`Answer::Custody`](crate::Answer::Custody) would be welcome.
    pub wants_custody: bool,
    /// For how long the call has waited, which decides its place in the queue.
    pub waited: Duration,
    /// The client's latest, which decides how long the lock is kept for it.
    pub round_trip: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockPurpose {
    /// Only report a conflict.
    Test,
    /// Take the lock if it is free. What its owner has locked for writing stays so.
    Try,
    /// The same, but the shard may hold the query back until then.
    Wait,
    /// The same, for a client that has no query to spare. The shard answers at once, and keeps the call's place until it asks again.
    /// It is never in the log.
    Poll,
}

/// A call which will not wait, and has a session's lock in its way. The program may have let go of that, since an unlock
/// waits for the work before it. Only its mount knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockCheck {
    pub asker: SessionId,
    pub call: u64,
    pub ino: Ino,
    pub wanted: Lock,
}

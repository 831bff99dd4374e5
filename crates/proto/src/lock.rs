//! Advisory locks, as `flock` and `fcntl` take them.

use serde::{Deserialize, Serialize};

use crate::Mode;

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

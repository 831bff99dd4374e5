//! What a shard logs of a holder's time, and of why a session was ended.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::time::Instant;

/// How a recall stands for time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecallTimer {
    /// When it was sent, or when its holder last began a wait for something other than itself.
    pub since: Instant,
    /// When the holder's patience ends. None of its leases runs past this.
    pub deadline: Instant,
}

impl RecallTimer {
    pub fn starting(since: Instant, patience: Duration) -> RecallTimer {
        RecallTimer { since, deadline: since + patience }
    }

    /// The later of each time.
    #[must_use]
    pub fn max(self, other: RecallTimer) -> RecallTimer {
        RecallTimer { since: self.since.max(other.since), deadline: self.deadline.max(other.deadline) }
    }

    /// The earlier of each time.
    #[must_use]
    pub fn min(self, other: RecallTimer) -> RecallTimer {
        RecallTimer { since: self.since.min(other.since), deadline: self.deadline.min(other.deadline) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EvictionReason {
    Unresponsive,
    Silent,
    Operator,
    Overstepped(String),
    Setback,
    Unvouched(String),
}

impl fmt::Display for EvictionReason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unresponsive => {
                f.write_str("another client needed its rights, and it did not answer in time")
            }
            Self::Silent => f.write_str("it was silent for the whole reconnect window"),
            Self::Operator => f.write_str("an operator asked for it"),
            Self::Setback => f.write_str("this shard has lost a part of its past"),
            Self::Unvouched(why) => write!(f, "its work rests on what another shard lacks: {why}"),
            Self::Overstepped(how) => write!(f, "it overstepped its rights: {how}"),
        }
    }
}

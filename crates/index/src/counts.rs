//! What an index has done since its leader began, for operators.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Totals, but for the last two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub questions: u64,
    pub hashes: u64,
    /// The chunks that writers have said that they have uploaded.
    pub offered: u64,
    /// Questions that it could not answer, since it was overloaded or could not list the store.
    pub put_off: u64,
    /// Answers that told a writer to wait for some chunk.
    pub told_to_wait: u64,
    pub roll_calls: Work,
    pub copies: Work,
    /// Of shared packs, to check them.
    pub reads: Work,
    /// Copies and reads that were left to other servers, and those of them that this one had to make after all.
    pub errands: u64,
    pub failed_errands: u64,
    pub shared_packs: u64,
    /// Offers that wait to be copied, and packs that wait to be read.
    pub backlog: u64,
}

/// Calls of one kind to the object store that have ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    pub count: u64,
    pub failures: u64,
    pub bytes: u64,
    /// Of all together.
    pub time: Duration,
}

impl Work {
    /// One that has failed has no `bytes`.
    pub(crate) fn add(&mut self, time: Duration, bytes: Option<u64>) {
        self.count += 1;
        self.failures += u64::from(bytes.is_none());
        self.bytes += bytes.unwrap_or(0);
        self.time += time;
    }
}

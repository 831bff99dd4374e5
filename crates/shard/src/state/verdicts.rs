//! Noticing when this replica has judged an entry differently from the leader that wrote the log.
//!
//! Applying refuses some commands, such as a batch that oversteps. If a bug or a changed rule made one replica refuse
//! what the leader had confirmed, saved changes would vanish without a word. So each entry says what the leader's
//! verdicts were, and what attributes they left, and a replica that finds its own to differ stops. `doubt.rs` covers the entries that no later one has checked.

use deputy_proto::DecodeError;
use serde::{Deserialize, Serialize};

use crate::entry::Basis;

/// More than the entries that a leader has in flight.
const HISTORY: usize = 16;

/// Why a committed entry can't be applied. The replica must stop.
#[derive(Debug, thiserror::Error)]
pub enum ApplyError {
    #[error("it does not decode: {0}")]
    Malformed(#[from] DecodeError),
    #[error("the first {0} entries had another effect here than on the leader that wrote them")]
    Diverged(u64),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Verdicts {
    entries: u64,
    /// The digest after each of the latest entries, indexed by their count.
    digests: [u64; HISTORY],
}

impl Verdicts {
    pub(super) fn basis(&self) -> Basis {
        Basis { entries: self.entries, digest: self.digests[self.entries as usize % HISTORY] }
    }

    pub(super) fn check(&self, basis: Basis) -> Result<(), ApplyError> {
        let is_remembered = self.entries.checked_sub(basis.entries).is_some_and(|age| age < HISTORY as u64);
        match is_remembered && self.digests[basis.entries as usize % HISTORY] == basis.digest {
            true => Ok(()),
            false => Err(ApplyError::Diverged(basis.entries)),
        }
    }

    /// Ends an entry. `counts` are totals that a different verdict would change.
    pub(super) fn record(&mut self, counts: impl IntoIterator<Item = u64>) {
        // FNV-1a, a word at a time.
        let mix = |digest: u64, count: u64| (digest ^ count).wrapping_mul(0x100_0000_01b3);
        let digest = counts.into_iter().fold(self.basis().digest, mix);
        self.entries += 1;
        self.digests[self.entries as usize % HISTORY] = digest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_different_verdict_is_noticed_at_the_first_entry_that_is_based_on_it() {
        let (mut leader, mut follower) = (Verdicts::default(), Verdicts::default());
        leader.record([1]);
        follower.record([1]);
        let before = leader.basis();
        leader.record([2]);
        follower.record([1]);
        assert!(follower.check(before).is_ok());
        for verdicts in [&mut leader, &mut follower] {
            verdicts.record([3]);
        }
        assert!(matches!(follower.check(leader.basis()), Err(ApplyError::Diverged(3))));
    }
}

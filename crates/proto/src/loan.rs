//! How a clone keeps the bytes that it shares with its original.
//!
//! A session that clones takes a *loan* from the shard of the copies, the *borrower*. Then it has each pack's *keeper* log a *hold*
//! under that loan, and only afterwards looks whether the original still has those bytes. When it has finished it ends the loan,
//! behind its last copy. From then on the borrower's census shows all that the loan has brought.

use std::collections::BTreeMap;

use crate::{CENSUS_SHARD, Moment, PackId, ShardId};

/// The most packs in one query for holds.
pub const MAX_PACKS_TO_HOLD: usize = 1024;

/// For each pack and borrower, the latest loan under which it is held. A loan goes by the borrower's moment at which it began.
pub type PackHolds = BTreeMap<(PackId, ShardId), Moment>;

impl PackId {
    /// The shard whose collector deletes it, and whose log has the holds on it.
    pub fn keeper(self) -> ShardId {
        if self.is_shared() { CENSUS_SHARD } else { self.shard }
    }
}

//! What the [holds](PackHolds) of clones keep of a shard's packs. No I/O happens here.
//!
//! A pack that is held is settled only once each borrower's census has accounted for its loans. But a clone of a clone can pass bytes
//! from one shard to another between their censuses. Its hold is in the keeper's log before the first lets go of them. So the holds
//! that count are read *after* all censuses, and through the log, which no deposed leader can do.

use std::collections::BTreeMap;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Moment, PackHolds, PackId, ShardId};
use deputy_store::BlockSet;

use crate::census::has_ended;
use crate::{Census, Tally};

/// The most that one entry of the log ends.
const MAX_ENDED: usize = 1 << 12;

/// All that a keeper knows of its borrowers.
pub(crate) struct Borrowers<'a> {
    pub(crate) keeper: ShardId,
    /// These two are of one snapshot of the keeper, which may be a borrower too.
    pub(crate) tally: &'a Tally,
    pub(crate) horizon: Option<Moment>,
    pub(crate) censuses: BTreeMap<ShardId, Option<Census>>,
}

impl Borrowers<'_> {
    fn needs(&self, (pack, borrower): (PackId, ShardId), loan: Moment) -> Option<BlockSet> {
        match borrower == self.keeper {
            true => has_ended(loan, self.horizon).then(|| self.tally.live(pack).collect()),
            false => self.censuses.get(&borrower)?.as_ref()?.borrowed(pack, loan),
        }
    }

    /// Some of those that keep nothing any more.
    pub(crate) fn ended(&self, holds: &PackHolds) -> PackHolds {
        let all = holds.iter().map(|(&key, &loan)| (key, loan));
        all.filter(|&(key, loan)| self.needs(key, loan).is_some_and(|it| it.is_empty()))
            .take(MAX_ENDED)
            .collect()
    }

    /// Adds to `live` what the borrowers have of `pack`. Returns false if one may yet take more.
    pub(crate) fn add_to(&self, live: &mut BlockSet, pack: PackId, holds: &PackHolds) -> bool {
        let mut held = holds_on(pack, holds).filter(|_| !probe::planted(Bug::IgnorePackHolds));
        held.all(|(key, loan)| self.needs(key, loan).map(|more| live.extend(&more)).is_some())
    }
}

pub(crate) fn holds_on(pack: PackId, holds: &PackHolds) -> impl Iterator<Item = ((PackId, ShardId), Moment)> {
    holds.range((pack, ShardId(0))..=(pack, ShardId(u16::MAX))).map(|(&key, &loan)| (key, loan))
}

//! Which parts of the shared packs are in use, shard by shard. No I/O happens here.
//!
//! A shard that has retired a pack adds no pointer into it, so whatever its census shows of that pack is all that it will
//! ever need. So *any* census of each shard will do, however old, and whoever took it. They need not be of one moment.
//!
//! But a new era may have given up the retirement, or removals. So a census counts only until its shard begins another.

use std::collections::BTreeMap;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Moment, PackId, Retired, ShardId};
use deputy_store::{BlockSet, shared};
use serde::{Deserialize, Serialize};

use crate::Tally;
use crate::rewrite::MAX_REWRITE_BYTES;

/// What one snapshot of a shard says of some shared packs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// That of the last entry in the snapshot.
    term: u64,
    retired: Retired,
    /// It says nothing of a pack that is not here.
    used: BTreeMap<PackId, BlockSet>,
    /// `None` if the shard has never borrowed.
    borrowing: Option<Borrowing>,
}

/// Under the loans before `horizon` the shard adds no pointer any more. So this is all that it will ever need of what they have brought.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Borrowing {
    horizon: Moment,
    /// With [`Census::used`], every pack in use that another shard keeps.
    used: BTreeMap<PackId, BlockSet>,
}

/// What all shards together say of one.
pub struct Usage {
    pub live: BlockSet,
    /// Whether `live` can only shrink from now on, so that the rest may be collected.
    pub is_settled: bool,
}

impl Census {
    /// `tally` must be of the snapshot that `term` and `retired` come from.
    pub(crate) fn new(term: u64, retired: Retired, packs: Vec<PackId>, tally: &Tally) -> Census {
        let used = packs.into_iter().map(|pack| (pack, blocks_in_use(tally, pack))).collect();
        Census { term, retired, used, borrowing: None }
    }

    /// Adds what `shard` has of other shards' packs, if it has a `horizon` of loans.
    pub(crate) fn with_borrowing(mut self, shard: ShardId, horizon: Option<Moment>, tally: &Tally) -> Census {
        let others = tally.packs().filter(|pack| pack.shard != shard && !self.used.contains_key(pack));
        let used = || others.map(|pack| (pack, blocks_in_use(tally, pack))).collect();
        self.borrowing = horizon.map(|horizon| Borrowing { horizon, used: used() });
        self
    }

    /// What its shard will ever need of another's `pack` under the loans up to `loan`. `None` if it is too early to say.
    pub(crate) fn borrowed(&self, pack: PackId, loan: Moment) -> Option<BlockSet> {
        let borrowing = self.borrowing.as_ref().filter(|it| has_ended(loan, Some(it.horizon)))?;
        Some(self.used.get(&pack).or(borrowing.used.get(&pack)).cloned().unwrap_or_default())
    }

    pub(crate) fn term(&self) -> u64 {
        self.term
    }

    pub fn retired(&self) -> &Retired {
        &self.retired
    }

    pub fn packs(&self) -> impl Iterator<Item = PackId> {
        self.used.keys().copied()
    }

    /// `all` has a place for each shard. `None` unless each has counted `pack`.
    pub fn usage(all: &[Option<Census>], pack: PackId) -> Option<Usage> {
        let mut usage = Usage { live: BlockSet::default(), is_settled: true };
        for (shard, census) in all.iter().enumerate() {
            let census = census.as_ref()?;
            usage.live.extend(census.used.get(&pack)?);
            usage.is_settled &=
                census.retired.contains(pack) || shard > 0 && probe::planted(Bug::CollectBeforeAllRetire);
        }
        Some(usage)
    }
}

pub(crate) fn has_ended(loan: Moment, horizon: Option<Moment>) -> bool {
    horizon.is_some_and(|horizon| loan < horizon || probe::planted(Bug::SettleOpenLoans))
}

/// A client may point anywhere, but can't make a set large. No pack is rewritten that reaches beyond the limit, but it must not seem unused.
fn blocks_in_use(tally: &Tally, pack: PackId) -> BlockSet {
    let limit = if pack.is_shared() { shared::MAX_BYTES } else { MAX_REWRITE_BYTES as u32 };
    tally.live(pack).map(|range| range.start.min(limit - 1)..range.end.min(limit)).collect()
}

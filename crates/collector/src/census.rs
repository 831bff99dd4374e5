//! Which parts of the shared packs are in use, shard by shard. No I/O happens here.
//!
//! A shard that has retired a pack adds no pointer into it, so whatever its census shows of that pack is all that it will
//! ever need. So *any* census of each shard will do, however old, and whoever took it. They need not be of one moment.
//!
//! But a new era may have given up the retirement, or removals. So a census counts only until its shard begins another.

use std::collections::BTreeMap;
use std::ops::Range;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{PackId, Retired};
use deputy_store::{BlockSet, shared};
use serde::{Deserialize, Serialize};

use crate::Tally;

/// What one snapshot of a shard says of some shared packs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// That of the last entry in the snapshot.
    term: u64,
    retired: Retired,
    /// It says nothing of a pack that is not here.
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
        // A client may point anywhere, but can't make a set large.
        let within = |range: Range<u32>| range.start.min(shared::MAX_BYTES)..range.end.min(shared::MAX_BYTES);
        Census {
            term,
            retired,
            used: packs.into_iter().map(|pack| (pack, tally.live(pack).map(within).collect())).collect(),
        }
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

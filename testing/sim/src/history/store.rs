//! The objects that show a store's past, with no names or formats. A clone is a copy of the store.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use deputy_proto::{PackId, Seq, ServerId, SessionId, ShardId, Site, Stamp};

/// Those of one server order by age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Name {
    pub server: ServerId,
    pub number: u64,
    /// Each process has its own.
    pub writer: SessionId,
}

impl Name {
    pub(super) fn stamp(self) -> Stamp {
        let batch = Seq(self.number << 32 | u64::from(self.server.0));
        Stamp::Marks(PackId { shard: ShardId(0), session: self.writer, batch })
    }
}

/// The last number of each process whose marks an object descends from.
pub(super) type Lineage = BTreeMap<SessionId, u64>;

#[derive(Clone)]
pub(super) struct Object {
    pub bytes: Bytes,
    pub lineage: Lineage,
    pub is_readable: bool,
    /// Other servers may miss it, unless they ask for all.
    pub is_routine: bool,
}

impl Object {
    pub(super) fn stands_for(&self, stamp: PackId) -> bool {
        self.lineage.get(&stamp.session).is_some_and(|&number| number >= stamp.batch.0 >> 32)
    }
}

#[derive(Clone, Default)]
pub(crate) struct Store {
    pub(super) marks: BTreeMap<Name, Object>,
    pub(super) tickets: BTreeSet<u64>,
    pub(super) beacons: BTreeMap<u64, (ServerId, Site)>,
    /// The numbers of the entries whose contents it has.
    pub(super) packs: BTreeSet<u64>,
    /// It takes deletions, but no object.
    pub(super) is_full: bool,
    /// Why nothing may be saved here, if so. Only the oracle sets that.
    pub(super) flaw: Option<&'static str>,
}

impl Store {
    /// The highest run of numbers.
    pub(super) fn tickets(&self) -> Range<u64> {
        let end = self.tickets.last().map_or(0, |last| last + 1);
        (0..end).rev().take_while(|it| self.tickets.contains(it)).last().unwrap_or(0)..end
    }

    pub(super) fn has(&self, stamp: Stamp) -> bool {
        match stamp {
            Stamp::Spent(spent) => self.tickets().start >= spent,
            Stamp::Marks(pack) => self.marks.values().any(|it| it.stands_for(pack)),
        }
    }
}

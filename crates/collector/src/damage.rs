//! The packs of one shard that lack bytes which files need, for `status`.
//!
//! Readers and `fsck` report suspects. The shard's collector reads each for itself, and again until it is whole or no file needs
//! those bytes. It leaves its list in the store for the next leader.

use std::collections::{BTreeSet, VecDeque};

use deputy_proto::{PackId, ShardId};
use deputy_store::{Store, StoreError};
use parking_lot::Mutex;

use crate::round::{ShardSnapshot, Source, update};
use crate::{Depth, Tally, exchange, scrub};

/// Beyond so many of either kind, more are ignored.
const MAX_PACKS: usize = 1024;
/// So that no client can make a server read much.
const READ_PER_ROUND: usize = 8;

#[derive(Default)]
pub struct DamagedPacks(Mutex<State>);

#[derive(Default)]
struct State {
    suspects: BTreeSet<PackId>,
    /// The one that was read last is last. `None` until this leader has read the list.
    found: Option<VecDeque<PackId>>,
    /// What the store's list has.
    listed: BTreeSet<PackId>,
}

impl DamagedPacks {
    pub fn suspect(&self, pack: PackId) {
        let State { suspects, found, .. } = &mut *self.0.lock();
        if suspects.len() < MAX_PACKS && !found.as_ref().is_some_and(|it| it.contains(&pack)) {
            suspects.insert(pack);
        }
    }

    pub fn count(&self) -> usize {
        self.0.lock().found.as_ref().map_or(0, VecDeque::len)
    }

    pub(crate) fn has_suspects(&self) -> bool {
        !self.0.lock().suspects.is_empty()
    }

    /// Another server leads.
    pub(crate) fn forget(&self) {
        self.0.lock().found = None;
    }

    /// Blocks. `tally` must have been in every round with this `source`.
    pub(crate) fn review(
        &self,
        store: &Store,
        shard: ShardId,
        (source, tally): (&mut impl Source, &mut Tally),
    ) -> Result<(), StoreError> {
        if self.0.lock().found.is_none() {
            let listed = exchange::damaged_packs(store, shard)?;
            let mut state = self.0.lock();
            (state.found, state.listed) = (Some(listed.iter().copied().collect()), listed);
        }
        let mut due = self.due();
        while !due.is_empty() {
            // What was collected before it was read is in no later snapshot.
            let conditions = scrub(store, due, Depth::Contents)?;
            let Some(snapshot) = source.snapshot() else { return Ok(()) };
            update(tally, &snapshot);
            let mut has_cleared_any = false;
            for (pack, condition) in conditions {
                let is_with_the_shard = pack.is_resident() && snapshot.may_yet_claim(pack);
                let is_hurt =
                    tally.live(pack).any(|it| condition.fault(it.start, it.end - it.start).is_some());
                has_cleared_any |= self.note(pack, is_hurt && !is_with_the_shard);
            }
            // An operator may have put all of them right.
            due = if has_cleared_any { self.due() } else { Vec::new() };
        }
        let found = BTreeSet::from_iter(self.0.lock().found.iter().flatten().copied());
        if found != self.0.lock().listed {
            exchange::replace_damaged_packs(store, shard, &found)?;
            self.0.lock().listed = found;
        }
        Ok(())
    }

    fn due(&self) -> Vec<PackId> {
        let state = self.0.lock();
        let found = state.found.iter().flatten().take(READ_PER_ROUND);
        state.suspects.iter().take(READ_PER_ROUND).chain(found).copied().collect()
    }

    /// Returns whether it was damaged, and is no longer.
    fn note(&self, pack: PackId, is_damaged: bool) -> bool {
        let mut state = self.0.lock();
        state.suspects.remove(&pack);
        let found = state.found.get_or_insert_default();
        let was_damaged = found.contains(&pack);
        found.retain(|&it| it != pack);
        found.extend((is_damaged && found.len() < MAX_PACKS).then_some(pack));
        was_damaged && !is_damaged
    }
}

//! How many extents have each byte of each pack, in one shard. No I/O happens here.
//!
//! It is kept as the places where that count changes. So a pack that is wholly in use takes two entries, however many
//! files are in it, and so does a tree that a thousand jobs share.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use deputy_proto::{PackId, PackRange, Reference, SessionId};
use deputy_store::listing::Stored;
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Default)]
pub struct Tally {
    /// For each pack in use, by how much the count steps up at each offset. None is zero.
    steps: FxHashMap<PackId, BTreeMap<u32, i64>>,
    /// About the size of each private pack, as listed or first used.
    sizes: FxHashMap<PackId, Stored>,
    /// Private packs that have lost a reference since they were last looked at.
    shrunk: FxHashSet<PackId>,
    /// The sessions that wrote those, since this was last taken.
    shrinking: FxHashSet<SessionId>,
}

impl Tally {
    pub(crate) fn restart(&mut self) {
        self.steps.clear();
    }

    /// `are_new` unless they are those of a walk.
    pub(crate) fn add(&mut self, references: impl Iterator<Item = Reference>, are_new: bool) {
        // Files that were written together are visited together, and make one run.
        let mut run: Option<(PackRange, i64)> = None;
        for reference in references {
            let (next, step) = match reference {
                Reference::Gained(range) => (range, 1),
                Reference::Lost(range) => (range, -1),
            };
            match &mut run {
                Some((last, same))
                    if (last.pack, last.offset + last.len, *same) == (next.pack, next.offset, step) =>
                {
                    last.len += next.len
                }
                _ => run.replace((next, step)).into_iter().for_each(|run| self.add_run(run, are_new)),
            }
        }
        run.into_iter().for_each(|run| self.add_run(run, are_new));
    }

    fn add_run(&mut self, (PackRange { pack, offset, len }, step): (PackRange, i64), is_new: bool) {
        let steps = self.steps.entry(pack).or_default();
        for (at, step) in [(offset, step), (offset + len, -step)] {
            match steps.entry(at) {
                Entry::Vacant(entry) => drop(entry.insert(step)),
                Entry::Occupied(entry) if *entry.get() == -step => drop(entry.remove()),
                Entry::Occupied(mut entry) => *entry.get_mut() += step,
            }
        }
        if steps.is_empty() {
            self.steps.remove(&pack);
        }
        // Most resident packs never reach the store.
        if is_new && !pack.is_shared() && !pack.is_resident() {
            if step > 0 {
                let size = self.sizes.entry(pack).or_default();
                size.bytes = u64::from(offset + len).max(size.bytes);
            } else {
                self.shrunk.insert(pack);
                self.shrinking.insert(pack.session);
            }
        }
    }

    /// Those that are in use.
    pub(crate) fn packs(&self) -> impl Iterator<Item = PackId> {
        self.steps.keys().copied()
    }

    /// The bytes of `pack` that files have, in order.
    pub fn live(&self, pack: PackId) -> impl Iterator<Item = Range<u32>> {
        let (mut count, mut start) = (0, 0);
        self.steps.get(&pack).into_iter().flatten().filter_map(move |(&at, step)| {
            start = if count == 0 { at } else { start };
            count += step;
            (count == 0).then_some(start..at)
        })
    }

    /// Returns the packs to look at, which are those listed. One that is newer than the listing waits for the next round.
    pub(crate) fn on_listed(&mut self, sizes: FxHashMap<PackId, Stored>) -> Vec<(PackId, Stored)> {
        self.shrunk.retain(|pack| !sizes.contains_key(pack) && self.sizes.contains_key(pack));
        self.sizes = sizes;
        self.sizes.iter().map(|(&pack, &stored)| (pack, stored)).collect()
    }

    /// The sessions whose packs have lost references since the last call.
    pub(crate) fn take_shrinking(&mut self) -> FxHashSet<SessionId> {
        std::mem::take(&mut self.shrinking)
    }

    /// About what the private packs take up.
    pub(crate) fn stored_bytes(&self) -> u64 {
        self.sizes.values().map(|it| it.bytes).sum()
    }

    /// It has been deleted or compacted.
    pub(crate) fn forget_size(&mut self, pack: PackId) {
        self.sizes.remove(&pack);
    }

    /// Has the next round look at `packs`, whether or not they shrink.
    pub(crate) fn revisit(&mut self, packs: impl Iterator<Item = PackId>) {
        self.shrunk.extend(packs.filter(|pack| !pack.is_shared()));
    }

    /// Each with its size, or zero if that is unknown.
    pub(crate) fn take_shrunk(&mut self) -> Vec<(PackId, Stored)> {
        let shrunk = std::mem::take(&mut self.shrunk).into_iter();
        shrunk.map(|pack| (pack, self.sizes.get(&pack).copied().unwrap_or_default())).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_count_for_each_byte(ranges in prop::collection::vec((0..20u32, 0..8u32, 0..9u32), 0..20)) {
            let (pack, mut counts) = (PackId::shared(1, 1), [0; 28]);
            let gained = ranges.iter().map(|&(offset, len, _)| Reference::Gained(PackRange { pack, offset, len }));
            let lost = ranges.iter().map(|&(offset, len, cut)| Reference::Lost(PackRange { pack, offset, len: len.min(cut) }));
            ranges.iter().flat_map(|&(offset, len, cut)| offset + cut..offset + len).for_each(|at| counts[at as usize] += 1);
            let mut tally = Tally::default();
            tally.add(gained.chain(lost), true);
            prop_assert!(tally.live(pack).flatten().eq((0..28).filter(|&at| counts[at as usize] > 0)));
            prop_assert_eq!(tally.steps.is_empty(), counts == [0; 28]);
        }
    }
}

//! A set of packs, as a bitmap.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{PackId, Seq};

const WORDS: usize = 8;
const BLOCK_BITS: u64 = 64 * WORDS as u64;

/// Shared packs are numbered in a row, so 64 of them share a *block*. Sets are sent, joined and intersected by the block.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PackSet {
    /// By the first name that each could hold. None is empty.
    blocks: BTreeMap<PackId, [u64; WORDS]>,
}

impl PackSet {
    pub fn insert(&mut self, pack: PackId) {
        let (first, word, bit) = locate(pack);
        self.blocks.entry(first).or_default()[word] |= bit;
    }

    pub fn contains(&self, pack: PackId) -> bool {
        let (first, word, bit) = locate(pack);
        self.blocks.get(&first).is_some_and(|block| block[word] & bit != 0)
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// The memory that it takes. The work of using it goes by that too.
    pub fn bytes(&self) -> usize {
        self.blocks.len() * size_of::<(PackId, [u64; WORDS])>()
    }

    pub fn add_all(&mut self, other: &PackSet) {
        for (&first, theirs) in &other.blocks {
            self.blocks.entry(first).or_default().iter_mut().zip(theirs).for_each(|(own, word)| *own |= word);
        }
    }

    #[must_use]
    pub fn intersection(&self, other: &PackSet) -> PackSet {
        let common = self.blocks.iter().filter_map(|(&first, own)| {
            let theirs = other.blocks.get(&first)?;
            Some((first, std::array::from_fn(|at| own[at] & theirs[at]))).filter(|it| it.1 != [0; WORDS])
        });
        PackSet { blocks: common.collect() }
    }

    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = PackId> {
        self.blocks.iter().flat_map(|(&first, block)| {
            set_bits(block).map(move |at| PackId { batch: Seq(first.batch.0 | at as u64), ..first })
        })
    }
}

/// The positions of the ones in a bitmap, in order.
pub fn set_bits(words: &[u64]) -> impl Iterator<Item = usize> {
    words.iter().enumerate().flat_map(|(at, &word)| {
        let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(move |rest| 64 * at + rest.trailing_zeros() as usize)
    })
}

/// The pack's block, its word in that, and its bit.
fn locate(pack: PackId) -> (PackId, usize, u64) {
    let at = pack.batch.0 % BLOCK_BITS;
    (PackId { batch: Seq(pack.batch.0 - at), ..pack }, (at / 64) as usize, 1 << (at % 64))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn packs() -> impl Strategy<Value = BTreeSet<PackId>> {
        let pack = (1..3u32, 0..600u64, any::<bool>()).prop_map(|(leader, number, is_old)| match is_old {
            true => PackId::shared(leader, number),
            false => PackId::in_lane(leader, number / 4, (number % 8) as u8),
        });
        prop::collection::btree_set(pack, 0..200)
    }

    fn set_of<'a>(packs: impl IntoIterator<Item = &'a PackId>) -> PackSet {
        let mut set = PackSet::default();
        packs.into_iter().for_each(|&pack| set.insert(pack));
        set
    }

    proptest! {
        #[test]
        fn it_is_like_any_set(a in packs(), b in packs()) {
            let mut set = set_of(&a);
            prop_assert!(set.iter().eq(a.iter().copied()));
            prop_assert!(a.union(&b).all(|&pack| set.contains(pack) == a.contains(&pack)));
            prop_assert_eq!(set.intersection(&set_of(&b)), set_of(a.intersection(&b)));
            set.add_all(&set_of(&b));
            prop_assert_eq!(set, set_of(a.union(&b)));
        }
    }
}

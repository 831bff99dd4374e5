//! The blocks into which a pack is divided, and sets of them.

use std::ops::Range;

pub use deputy_proto::BLOCK_BYTES;
use serde::{Deserialize, Serialize};

pub(crate) const CHECKSUM_BYTES: usize = 8;
/// What a full block takes in the object.
pub const SLOT_BYTES: u64 = BLOCK_BYTES as u64 + CHECKSUM_BYTES as u64;
/// A rewrite must save at least this, and half the object.
const MIN_SAVING_BYTES: u64 = 64 << 10;

/// The blocks that hold `len` bytes from `offset`.
pub fn blocks_of(offset: u32, len: u32) -> Range<u32> {
    let end = (u64::from(offset) + u64::from(len)).div_ceil(BLOCK_BYTES.into()) as u32;
    if len == 0 { 0..0 } else { offset / BLOCK_BYTES..end }
}

/// A set of block numbers, at one bit each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSet(Vec<u64>);

impl BlockSet {
    /// Adds the blocks that hold `len` bytes from `offset`.
    pub fn insert_bytes(&mut self, offset: u32, len: u32) {
        let Range { mut start, end } = blocks_of(offset, len);
        self.0.resize(self.0.len().max(end.div_ceil(64) as usize), 0);
        while start < end {
            let bits = (64 - start % 64).min(end - start);
            self.0[start as usize / 64] |= u64::MAX >> (64 - bits) << (start % 64);
            start += bits;
        }
    }

    pub fn extend(&mut self, other: &BlockSet) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(word, more)| *word |= more);
    }

    pub fn contains(&self, block: u32) -> bool {
        self.0.get(block as usize / 64).is_some_and(|word| word >> (block % 64) & 1 == 1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    /// What an object of `stored_bytes` would save by keeping only these blocks.
    pub fn saving_bytes(&self, stored_bytes: u64) -> u64 {
        stored_bytes.saturating_sub(u64::from(self.count()) * SLOT_BYTES)
    }

    /// Whether an object that needs only these blocks is worth deleting or rewriting.
    pub fn is_little_of(&self, stored_bytes: u64) -> bool {
        self.is_empty() || self.saving_bytes(stored_bytes) >= MIN_SAVING_BYTES.max(stored_bytes / 2)
    }
}

/// The blocks that hold any of those ranges of bytes.
impl FromIterator<Range<u32>> for BlockSet {
    fn from_iter<I: IntoIterator<Item = Range<u32>>>(ranges: I) -> BlockSet {
        let mut set = BlockSet::default();
        ranges.into_iter().for_each(|range| set.insert_bytes(range.start, range.end - range.start));
        set
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_btree(spans in prop::collection::vec((0..1u32 << 20, 0..1u32 << 19), 0..5)) {
            let mut set = BlockSet::default();
            spans.iter().for_each(|&(offset, len)| set.insert_bytes(offset, len));
            let model: BTreeSet<u32> = spans.iter().flat_map(|&(offset, len)| blocks_of(offset, len)).collect();
            prop_assert_eq!(set.count() as usize, model.len());
            prop_assert_eq!(set.is_empty(), model.is_empty());
            prop_assert!((0..1000).filter(|&block| set.contains(block)).eq(model));
        }
    }
}

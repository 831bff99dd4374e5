//! The blocks into which a pack is divided, and sets of them.

use std::ops::Range;

pub const BLOCK_BYTES: u32 = 4096;

/// The blocks that hold `len` bytes from `offset`.
pub fn blocks_of(offset: u32, len: u32) -> Range<u32> {
    let end = (u64::from(offset) + u64::from(len)).div_ceil(BLOCK_BYTES.into()) as u32;
    if len == 0 { 0..0 } else { offset / BLOCK_BYTES..end }
}

/// A set of block numbers, at one bit each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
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

    pub fn contains(&self, block: u32) -> bool {
        self.0.get(block as usize / 64).is_some_and(|word| word >> (block % 64) & 1 == 1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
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

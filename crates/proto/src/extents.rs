//! Where a file's bytes are.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::PackId;

/// The largest size that a file may have: what `off_t` can express.
pub const MAX_FILE_BYTES: u64 = i64::MAX as u64;

/// `len` bytes of a file, from `offset`, which are found in `pack` from `pack_offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub len: u32,
    pub pack: PackId,
    pub pack_offset: u32,
}

impl Extent {
    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.len)
    }

    fn clipped(&self, range: &Range<u64>) -> Option<Extent> {
        let (offset, end) = (self.offset.max(range.start), self.end().min(range.end));
        (offset < end).then(|| Extent {
            offset,
            len: (end - offset) as u32,
            pack: self.pack,
            pack_offset: self.pack_offset + (offset - self.offset) as u32,
        })
    }
}

/// A file's extents: sorted, disjoint and none empty. What they leave out reads as zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extents(Vec<Extent>);

impl Extents {
    pub fn as_slice(&self) -> &[Extent] {
        &self.0
    }

    /// The parts of extents that fall in `range`, in order.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = Extent> {
        self.0[self.touching(&range)].iter().filter_map(move |extent| extent.clipped(&range))
    }

    /// Lays `extent` over whatever was there.
    pub fn put(&mut self, extent: Extent) {
        // Most files have one extent for life; `Vec` would make room for four.
        if self.0.capacity() == 0 {
            self.0.reserve_exact(1);
        }
        self.replace(extent.offset..extent.end(), Some(extent));
    }

    /// Makes `range` a hole.
    pub fn clear(&mut self, range: Range<u64>) {
        self.replace(range, None);
    }

    fn replace(&mut self, range: Range<u64>, with: Option<Extent>) {
        if range.is_empty() {
            return;
        }
        let touched = self.touching(&range);
        let old = &self.0[touched.clone()];
        let head = old.first().and_then(|first| first.clipped(&(0..range.start)));
        let tail = old.last().and_then(|last| last.clipped(&(range.end..u64::MAX)));
        self.0.splice(touched, head.into_iter().chain(with).chain(tail));
    }

    fn touching(&self, range: &Range<u64>) -> Range<usize> {
        let first = self.0.partition_point(|extent| extent.end() <= range.start);
        first..first + self.0[first..].partition_point(|extent| extent.offset < range.end)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Seq, SessionId, ShardId};

    proptest! {
        #[test]
        fn agrees_with_an_array(edits in prop::collection::vec((0..40u64, 0..20u32, any::<bool>()), 0..30)) {
            let mut extents = Extents::default();
            let mut model = [None; 60];
            for (batch, (offset, len, put)) in (0..).zip(edits) {
                let pack = PackId { shard: ShardId(0), session: SessionId(1), batch: Seq(batch) };
                let extent = Extent { offset, len, pack, pack_offset: 7 };
                if put { extents.put(extent) } else { extents.clear(offset..extent.end()) }
                for i in 0..len {
                    model[offset as usize + i as usize] = put.then_some((pack, 7 + i));
                }
            }
            for (at, expected) in (0..).zip(model) {
                let found: Vec<_> = extents.within(at..at + 1).map(|e| (e.pack, e.pack_offset)).collect();
                prop_assert_eq!(found, Vec::from_iter(expected));
            }
        }
    }
}

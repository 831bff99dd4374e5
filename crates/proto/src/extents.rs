//! Where a file's bytes are.

use std::ops::{Deref, Range};

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use triomphe::Arc;

use crate::{PackId, PackRange};

/// The largest size that a file may have: what `off_t` can express.
pub const MAX_FILE_BYTES: u64 = i64::MAX as u64;
/// A leaf splits when it grows past this. It is small in tests, so that a few edits make many leaves.
const LEAF_EXTENTS: usize = if cfg!(test) { 2 } else { 256 };
/// Holes are reported in whole blocks of this size, as archivers expect. It is small in tests too.
pub const HOLE_BYTES: u64 = if cfg!(test) { 4 } else { 4096 };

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

    /// Whether it ends within the largest file and the largest pack. Nothing else here may be asked of one that does not.
    pub fn is_in_range(&self) -> bool {
        self.offset <= MAX_FILE_BYTES - u64::from(self.len)
            && self.pack_offset.checked_add(self.len).is_some()
    }

    pub fn source(&self) -> PackRange {
        PackRange { pack: self.pack, offset: self.pack_offset, len: self.len }
    }

    /// Its part in `range`, if any.
    pub fn clipped(&self, range: &Range<u64>) -> Option<Extent> {
        let (offset, end) = (self.offset.max(range.start), self.end().min(range.end));
        (offset < end).then(|| Extent {
            offset,
            len: (end - offset) as u32,
            pack: self.pack,
            pack_offset: self.pack_offset + (offset - self.offset) as u32,
        })
    }
}

/// One more extent has these bytes, or one fewer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reference {
    Gained(PackRange),
    Lost(PackRange),
}

/// A file's extents: sorted, disjoint and none empty. What they leave out reads as zeros.
///
/// A disk image that is written at random has millions, so they lie in leaves, and an edit moves only one. Clones share those.
#[derive(Clone, Debug, Default)]
pub struct Extents {
    /// In order. None is empty.
    leaves: SmallVec<[Leaf; 1]>,
    /// The sum of their lengths.
    bytes: u64,
    count: usize,
}

#[derive(Clone, Debug)]
enum Leaf {
    /// Most files have no more, and this takes no allocation.
    One(Extent),
    Many {
        extents: Arc<Vec<Extent>>,
        /// No whole block between two of them is empty, so a search for a hole can pass over it.
        is_solid: bool,
    },
}

impl Leaf {
    fn new(extents: Vec<Extent>) -> Leaf {
        match extents[..] {
            [only] => Leaf::One(only),
            _ => Leaf::Many { is_solid: extents.is_sorted_by(adjoin), extents: Arc::new(extents) },
        }
    }

    fn push(&mut self, next: Extent) {
        match self {
            Leaf::One(first) => *self = Leaf::new(vec![*first, next]),
            Leaf::Many { extents, is_solid } => {
                *is_solid &= extents.last().is_none_or(|last| adjoin(last, &next));
                Arc::make_mut(extents).push(next);
            }
        }
    }

    /// The leaf must then be replaced or removed.
    fn take(&mut self) -> Vec<Extent> {
        match self {
            Leaf::One(only) => vec![*only],
            Leaf::Many { extents, .. } => std::mem::take(Arc::make_mut(extents)),
        }
    }

    /// Whether it is plain, without a walk, that both have the same extents.
    fn is_clone_of(&self, other: &Leaf) -> bool {
        match (self, other) {
            (Leaf::One(own), Leaf::One(theirs)) => own == theirs,
            (Leaf::Many { extents: own, .. }, Leaf::Many { extents, .. }) => Arc::ptr_eq(own, extents),
            _ => false,
        }
    }
}

impl Deref for Leaf {
    type Target = [Extent];

    #[inline]
    fn deref(&self) -> &[Extent] {
        match self {
            Leaf::One(only) => std::slice::from_ref(only),
            Leaf::Many { extents, .. } => extents,
        }
    }
}

/// Whether `next` begins in the block in which `extent` ends, or in the one after.
fn adjoin(extent: &Extent, next: &Extent) -> bool {
    next.offset / HOLE_BYTES <= extent.end().div_ceil(HOLE_BYTES)
}

impl Extents {
    /// Hardly any takes more than this on the wire.
    pub(crate) const EXTENT_BYTES: usize = 32;

    pub fn iter(&self) -> impl Iterator<Item = Extent> {
        self.leaves.iter().flat_map(|leaf| leaf.iter()).copied()
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn wire_bytes(&self) -> usize {
        self.count() * Self::EXTENT_BYTES
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The parts of extents that fall in `range`, in order.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = Extent> {
        self.overlapping(range.clone()).filter_map(move |extent| extent.clipped(&range))
    }

    /// The same extents, whole.
    pub fn overlapping(&self, range: Range<u64>) -> impl Iterator<Item = Extent> {
        let leaves = self.leaves[self.leaves_touching(&range)].iter();
        leaves.flat_map(move |leaf| &leaf[touching(leaf, &range)]).copied()
    }

    /// Those that begin at `start` or later, without the leaves whose memory `other` shares.
    pub(crate) fn unshared_from(&self, other: &Extents, start: u64) -> impl Iterator<Item = Extent> {
        let leaves = &self.leaves[self.leaves_touching(&(start..start)).start..];
        let first = leaves.first().map_or(0, |leaf| leaf[0].offset);
        let mut theirs = other.leaves[other.leaves_touching(&(first..first)).start..].iter().peekable();
        let is_unshared = move |own: &&Leaf| {
            while theirs.next_if(|it| it[0].offset < own[0].offset).is_some() {}
            theirs.peek().is_none_or(|it| !it.is_clone_of(own))
        };
        let unshared = leaves.iter().filter(is_unshared).flat_map(|leaf| leaf.iter()).copied();
        unshared.skip_while(move |extent| extent.offset < start)
    }

    /// From the first extent that ends after `offset`, as far as one leaf goes without a hole.
    pub fn run_after(&self, offset: u64) -> Option<Range<u64>> {
        let index = self.leaves.partition_point(|leaf| leaf[leaf.len() - 1].end() <= offset);
        let leaf = self.leaves.get(index)?;
        let rest = &leaf[leaf.partition_point(|extent| extent.end() <= offset)..];
        let is_solid = matches!(leaf, Leaf::Many { is_solid: true, .. });
        let run = if is_solid { rest } else { rest.chunk_by(adjoin).next()? };
        Some(run.first()?.offset..run.last()?.end())
    }

    /// Lays `extent` over whatever was there.
    pub fn put(&mut self, extent: Extent) {
        self.insert(self.joined_to_previous(extent).unwrap_or(extent));
    }

    /// The same, but it stays an extent of its own.
    pub(crate) fn insert(&mut self, extent: Extent) {
        let last = self.leaves.last_mut().map(|leaf| (leaf[leaf.len() - 1], leaf));
        match last {
            _ if extent.len == 0 => {}
            Some((last, Leaf::One(only))) if (last.offset, last.len) == (extent.offset, extent.len) => {
                *only = extent;
                return;
            }
            Some((last, _)) if extent.offset < last.end() => {
                self.replace(extent.offset..extent.end(), Some(extent))
            }
            Some((_, leaf)) if leaf.len() < LEAF_EXTENTS => {
                leaf.push(extent);
                self.count += 1;
            }
            _ => {
                self.leaves.push(Leaf::One(extent));
                self.count += 1;
            }
        }
        self.bytes += u64::from(extent.len);
    }

    /// Small appends follow each other in their resident pack as they do in the file, and so make one extent.
    fn joined_to_previous(&self, next: Extent) -> Option<Extent> {
        let last_byte = next.offset.checked_sub(1).filter(|_| next.pack.is_resident() && next.len > 0)?;
        let previous = self.overlapping(last_byte..next.offset).next()?;
        let gap = (next.offset - previous.offset) as u32;
        let follows =
            previous.pack == next.pack && previous.pack_offset.checked_add(gap) == Some(next.pack_offset);
        follows.then_some(Extent { len: gap.checked_add(next.len)?, ..previous })
    }

    /// Makes `range` a hole.
    pub fn clear(&mut self, range: Range<u64>) {
        self.replace(range, None);
    }

    fn replace(&mut self, range: Range<u64>, with: Option<Extent>) {
        if range.is_empty() || self.leaves.is_empty() {
            return;
        }
        self.bytes -= self.within(range.clone()).map(|old| u64::from(old.len)).sum::<u64>();
        let Range { start: index, end } = self.leaves_touching(&range);
        self.count -= self.leaves[index..end].iter().map(|leaf| leaf.len()).sum::<usize>();
        let mut leaf = self.leaves[index].take();
        if end > index + 1 {
            // Those in between are covered whole.
            let last = self.leaves.drain(index + 1..end).next_back();
            leaf.extend(last.iter().flat_map(|leaf| leaf.iter()));
        }

        let touched = touching(&leaf, &range);
        let old = &leaf[touched.clone()];
        let head = old.first().and_then(|first| first.clipped(&(0..range.start)));
        let tail = old.last().and_then(|last| last.clipped(&(range.end..u64::MAX)));
        leaf.splice(touched, head.into_iter().chain(with).chain(tail));
        self.count += leaf.len();

        while leaf.len() > LEAF_EXTENTS {
            let upper = leaf.split_off(leaf.len() - LEAF_EXTENTS / 2);
            leaf.shrink_to_fit();
            self.leaves.insert(index + 1, Leaf::new(upper));
        }
        if leaf.is_empty() {
            self.leaves.remove(index);
        } else {
            self.leaves[index] = Leaf::new(leaf);
        }
    }

    /// The leaf in which `range` begins or would go, and any later ones that it reaches.
    fn leaves_touching(&self, range: &Range<u64>) -> Range<usize> {
        let Some(later) = self.leaves.get(1..) else { return 0..0 };
        let first = later.partition_point(|leaf| leaf[0].offset <= range.start);
        first..first + 1 + later[first..].partition_point(|leaf| leaf[0].offset < range.end)
    }
}

fn touching(leaf: &[Extent], range: &Range<u64>) -> Range<usize> {
    let first = leaf.partition_point(|extent| extent.end() <= range.start);
    first..first + leaf[first..].partition_point(|extent| extent.offset < range.end)
}

impl PartialEq for Extents {
    fn eq(&self, other: &Extents) -> bool {
        self.iter().eq(other.iter())
    }
}

// Without the leaves, which a replica that has restored a checkpoint cuts differently.
impl Serialize for Extents {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut all = serializer.serialize_seq(Some(self.count()))?;
        self.iter().try_for_each(|extent| all.serialize_element(&extent))?;
        all.end()
    }
}

impl<'de> Deserialize<'de> for Extents {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Extents, D::Error> {
        let all = Vec::<Extent>::deserialize(deserializer)?;
        let bytes = all.iter().map(|extent| u64::from(extent.len)).sum();
        Ok(Extents {
            leaves: all.chunks(LEAF_EXTENTS).map(|leaf| Leaf::new(leaf.to_vec())).collect(),
            bytes,
            count: all.len(),
        })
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
            let bytes = |e: Extent| (0..e.len).map(move |i| (e.pack, e.pack_offset + i));
            prop_assert!(extents.within(9..50).flat_map(bytes).eq(model[9..50].iter().flatten().copied()));
            for at in 0..60 {
                let (first, run) = (extents.overlapping(at..u64::MAX).next(), extents.run_after(at));
                prop_assert_eq!(run.as_ref().map(|run| run.start), first.map(|first| first.offset));
                prop_assert!(run.as_ref().map(|run| run.end) >= first.map(|first| first.end()));
                let mut blocks = run.into_iter().flatten().map(|at| at - at % HOLE_BYTES);
                prop_assert!(blocks.all(|block| extents.within(block..block + HOLE_BYTES).next().is_some()));
            }
            prop_assert_eq!(extents.count(), extents.iter().count());
            prop_assert_eq!(extents.bytes(), model.iter().flatten().count() as u64);
            prop_assert_eq!(crate::decode(&crate::encode(&extents)), Ok(extents));
        }
    }
}

//! A cached file's bytes: where the shipped ones are, and the ones not shipped yet.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use deputy_proto::{Edit, Edits, Extent, Extents, PackId};

use crate::Piece;

#[derive(Default)]
pub(crate) struct Contents {
    /// Never overlaps the bytes in `unshipped`.
    extents: Extents,
    unshipped: Option<Box<Unshipped>>,
}

/// What has been done to the file during the open batch.
#[derive(Default)]
struct Unshipped {
    /// Holes that the shard has yet to make. It makes them before it adds the bytes.
    cleared: Vec<Range<u64>>,
    /// Disjoint, by offset.
    bytes: BTreeMap<u64, Bytes>,
}

/// The bytes of one pack, as they are gathered.
pub(crate) struct PackBuilder {
    pub(crate) id: PackId,
    pub(crate) parts: Vec<Bytes>,
    pub(crate) len: u32,
}

impl Contents {
    pub(crate) fn new(extents: Extents) -> Contents {
        Contents { extents, unshipped: None }
    }

    pub(crate) fn into_extents(self) -> Extents {
        self.extents
    }

    pub(crate) fn write(&mut self, offset: u64, data: Bytes) {
        let range = offset..offset + data.len() as u64;
        self.extents.clear(range.clone());
        let unshipped = self.unshipped.get_or_insert_default();
        unshipped.cut(&range);
        unshipped.bytes.insert(offset, data);
    }

    pub(crate) fn clear(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.extents.clear(range.clone());
            let unshipped = self.unshipped.get_or_insert_default();
            unshipped.cut(&range);
            unshipped.cleared.push(range);
        }
    }

    /// Pieces that cover `range` exactly.
    pub(crate) fn read(&self, range: Range<u64>) -> Vec<Piece> {
        let packed = self.extents.within(range.clone());
        let mut found: Vec<(Range<u64>, Piece)> = packed
            .map(|at| {
                (at.offset..at.end(), Piece::Packed { pack: at.pack, offset: at.pack_offset, len: at.len })
            })
            .collect();
        for (offset, bytes) in self.unshipped.iter().flat_map(|unshipped| unshipped.touching(&range)) {
            let (start, end) = (offset.max(range.start), (offset + bytes.len() as u64).min(range.end));
            found.push((
                start..end,
                Piece::Bytes(bytes.slice((start - offset) as usize..(end - offset) as usize)),
            ));
        }
        found.sort_unstable_by_key(|(at, _)| at.start);

        let mut pieces = Vec::with_capacity(found.len());
        let mut next = range.start;
        let hole = |from: u64, to: u64| (from < to).then(|| Piece::Zeros((to - from) as u32));
        for (at, piece) in found {
            pieces.extend(hole(next, at.start).into_iter().chain([piece]));
            next = at.end;
        }
        pieces.extend(hole(next, range.end));
        pieces
    }

    /// Moves the unshipped bytes into `pack`, and returns the edits that tell the shard of it.
    pub(crate) fn ship(&mut self, pack: &mut PackBuilder) -> Edits {
        let Some(unshipped) = self.unshipped.take() else { return Edits::new() };
        let mut edits: Edits = unshipped
            .cleared
            .iter()
            .map(|range| Edit::Clear { start: range.start, end: range.end })
            .collect();
        for (at, bytes) in unshipped.bytes {
            let added = bytes.len() as u32;
            match edits.last_mut() {
                Some(Edit::Put { offset, len, .. }) if *offset + u64::from(*len) == at => *len += added,
                _ => edits.push(Edit::Put { offset: at, len: added, pack_offset: pack.len }),
            }
            pack.len += added;
            pack.parts.push(bytes);
        }
        for edit in &edits {
            if let Edit::Put { offset, len, pack_offset } = *edit {
                self.extents.put(Extent { offset, len, pack: pack.id, pack_offset });
            }
        }
        edits
    }
}

impl Unshipped {
    /// The runs of bytes that overlap `range`, last first.
    fn touching(&self, range: &Range<u64>) -> impl Iterator<Item = (u64, &Bytes)> {
        let before_end = self.bytes.range(..range.end).rev().map(|(&offset, bytes)| (offset, bytes));
        before_end
            .take_while(|(offset, bytes)| !range.is_empty() && offset + bytes.len() as u64 > range.start)
    }

    fn cut(&mut self, range: &Range<u64>) {
        let touched: Vec<(u64, Bytes)> =
            self.touching(range).map(|(at, bytes)| (at, bytes.clone())).collect();
        for (offset, bytes) in touched {
            self.bytes.remove(&offset);
            if offset < range.start {
                self.bytes.insert(offset, bytes.slice(..(range.start - offset) as usize));
            }
            if range.end < offset + bytes.len() as u64 {
                self.bytes.insert(range.end, bytes.slice((range.end - offset) as usize..));
            }
        }
    }
}

//! A cached file's contents: extents for the bytes that are in packs, and the dirty bytes that are in none yet.

use std::ops::Range;

use bytes::Bytes;
use deputy_proto::{Edit, Edits, Extent, Extents, HOLE_BYTES, PackId};

use super::runs::Runs;
use crate::api::{PackBytes, Piece};

#[derive(Default)]
pub(super) struct Contents {
    /// Never overlaps the bytes in `dirty`.
    extents: Extents,
    dirty: Option<Box<Dirty>>,
}

/// What has been done to the file during the open batch.
#[derive(Default)]
struct Dirty {
    /// Holes that the shard has yet to make. It makes them before it adds the bytes.
    cleared: Vec<Range<u64>>,
    bytes: Runs,
    /// Those of the file's extents that it has from other files, and that the shard has yet to hear of.
    borrowed: Extents,
}

impl Contents {
    pub(super) fn new(extents: Extents) -> Contents {
        Contents { extents, dirty: None }
    }

    pub(super) fn into_extents(self) -> Extents {
        self.extents
    }

    pub(super) fn extents_mut(&mut self) -> &mut Extents {
        &mut self.extents
    }

    pub(super) fn dirty_bytes(&self) -> usize {
        self.dirty.as_ref().map_or(0, |dirty| dirty.bytes.len())
    }

    /// All but the holes.
    pub(super) fn data_bytes(&self) -> u64 {
        self.extents.bytes() + self.dirty_bytes() as u64
    }

    /// The first offset from `offset` on whose block has any data.
    pub(super) fn next_data(&self, offset: u64) -> Option<u64> {
        self.next_blocks(offset).map(|blocks| blocks.start.max(offset))
    }

    /// The first whose block has none.
    pub(super) fn next_hole(&self, offset: u64) -> u64 {
        self.steps_to_hole(offset).last().unwrap_or(offset)
    }

    fn steps_to_hole(&self, offset: u64) -> impl Iterator<Item = u64> {
        let step = |&at: &u64| self.next_blocks(at).filter(|it| it.start <= at).map(|blocks| blocks.end);
        std::iter::successors(Some(offset), step)
    }

    /// The blocks of the first run of extents or dirty bytes that reaches the block of `offset`, or a later one.
    fn next_blocks(&self, offset: u64) -> Option<Range<u64>> {
        let block_start = |offset| offset - offset % HOLE_BYTES;
        let from = block_start(offset);
        let packed = self.extents.run_after(from);
        let dirty = self.dirty.iter().flat_map(|dirty| dirty.bytes.next_after(from));
        let first = dirty.chain(packed).min_by_key(|run| run.start)?;
        Some(block_start(first.start)..first.end.next_multiple_of(HOLE_BYTES))
    }

    pub(super) fn write(&mut self, offset: u64, data: Bytes) {
        let range = offset..offset + data.len() as u64;
        self.extents.clear(range.clone());
        let dirty = self.dirty.get_or_insert_default();
        dirty.borrowed.clear(range);
        dirty.bytes.write(offset, data);
    }

    pub(super) fn clear(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.extents.clear(range.clone());
            let dirty = self.dirty.get_or_insert_default();
            dirty.borrowed.clear(range.clone());
            dirty.bytes.cut(&range);
            dirty.cleared.push(range);
        }
    }

    /// `extents` lie within `range`. Up to `old_size`, the rest of that has to be made a hole.
    pub(super) fn borrow(&mut self, range: Range<u64>, extents: Extents, old_size: u64) {
        self.clear(range.start..range.end.min(old_size));
        let dirty = self.dirty.get_or_insert_default();
        for target in [&mut self.extents, &mut dirty.borrowed] {
            match target.count() {
                0 => *target = extents.clone(),
                _ => extents.iter().for_each(|extent| target.put(extent)),
            }
        }
    }

    pub(super) fn extents(&self) -> &Extents {
        &self.extents
    }

    /// The offset of the first dirty byte in `range`.
    pub(super) fn first_dirty(&self, range: &Range<u64>) -> Option<u64> {
        self.dirty.as_ref()?.bytes.touching(range).last().map(|(offset, _)| offset.max(range.start))
    }

    /// Pieces that cover `range` exactly.
    pub(super) fn read(&self, range: Range<u64>) -> Vec<Piece> {
        let packed = self.extents.within(range.clone());
        let mut found: Vec<(Range<u64>, Piece)> = packed
            .map(|at| {
                (at.offset..at.end(), Piece::Packed { pack: at.pack, offset: at.pack_offset, len: at.len })
            })
            .collect();
        for (offset, bytes) in self.dirty.iter().flat_map(|dirty| dirty.bytes.touching(&range)) {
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

    /// Moves the dirty bytes into `pack`, and returns the edits that tell the shard of it.
    pub(super) fn write_out(&mut self, id: PackId, pack: &mut PackBytes) -> Edits {
        let Some(mut dirty) = self.dirty.take() else { return Edits::new() };
        let mut edits: Edits =
            dirty.cleared.iter().map(|range| Edit::Clear { start: range.start, end: range.end }).collect();
        edits.extend(dirty.borrowed.iter().map(Edit::Borrow));
        dirty.bytes.drain(|at, bytes| {
            let (added, pack_offset) = (bytes.len() as u32, pack.append(bytes));
            match edits.last_mut() {
                Some(Edit::Put { offset, len, .. }) if *offset + u64::from(*len) == at => *len += added,
                _ => edits.push(Edit::Put { offset: at, len: added, pack_offset }),
            }
        });
        for edit in &edits {
            if let Edit::Put { offset, len, pack_offset } = *edit {
                self.extents.put(Extent { offset, len, pack: id, pack_offset });
            }
        }
        edits
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Seq, SessionId};

    use super::*;
    use crate::fixtures::*;

    const PACK: PackId = PackId { shard: SHARD, session: SessionId(1), batch: Seq(1) };

    #[test]
    fn overwritten_bytes_are_not_uploaded_and_neighbours_share_an_edit() {
        let mut contents = Contents::default();
        contents.write(0, "aaaa".into());
        contents.write(2, "bbbb".into());
        let edits = contents.write_out(PACK, &mut PackBytes::default());
        assert_eq!(edits[..], [Edit::Put { offset: 0, len: 6, pack_offset: 0 }]);
    }

    #[test]
    fn holes_are_the_blocks_that_neither_packed_nor_dirty_bytes_touch() {
        let mut contents = Contents::default();
        contents.write(4095, "aa".into());
        contents.write_out(PACK, &mut PackBytes::default());
        contents.write(8200, "bbbb".into());
        contents.write(8202, "cccc".into());
        contents.write(20_000, "dd".into());
        contents.clear(20_001..20_005);
        assert_eq!(contents.data_bytes(), 2 + 6 + 1);
        assert_eq!([7, 12_288, 20_400].map(|at| contents.next_hole(at)), [12_288, 12_288, 20_480]);
        let next_data = [7, 12_288, 20_400, 20_480].map(|at| contents.next_data(at));
        assert_eq!(next_data, [Some(7), Some(16_384), Some(20_400), None]);
    }

    #[test]
    fn a_search_for_a_hole_does_not_look_at_every_extent() {
        let (mut extents, blocks) = (Extents::default(), 100_000);
        for offset in (0..blocks).map(|block| block * 4096) {
            extents.put(Extent { offset, len: 1, pack: PACK, pack_offset: 0 });
        }
        let mut contents = Contents::new(extents);
        assert_eq!(contents.next_hole(0), blocks * 4096);
        assert!(contents.steps_to_hole(0).count() < 1000);
        contents.write(500 * 4096, "a".into());
        contents.clear(70_000 * 4096..70_001 * 4096);
        assert_eq!(contents.next_hole(0), 70_000 * 4096);
    }

    #[test]
    fn holes_are_where_a_plain_list_of_blocks_has_them() {
        const BLOCKS: u64 = 3000;
        let (mut extents, mut model) = (Extents::default(), vec![true; BLOCKS as usize]);
        for offset in (0..BLOCKS).map(|block| block * 4096 + block % 2 * 4095) {
            extents.put(Extent { offset, len: 1, pack: PACK, pack_offset: 0 });
        }
        let mut contents = Contents::new(extents);
        for round in 0..200u64 {
            let block = deputy_proto::stable_hash(&round.to_le_bytes()) % (BLOCKS - 300);
            let end = block + [1, 1, 2, 1, 1, 300][round as usize % 6];
            if round % 5 == 0 {
                contents.clear(block * 4096..end * 4096);
            } else {
                contents.write(block * 4096 + 4095, vec![1; (end - block - 1) as usize * 4096 + 1].into());
            }
            model[block as usize..end as usize].fill(round % 5 != 0);
            for from in (round % 97..BLOCKS).step_by(97) {
                let next = |has_data| (from..BLOCKS).find(|&it| model[it as usize] == has_data);
                assert_eq!(contents.next_hole(from * 4096), next(false).unwrap_or(BLOCKS) * 4096);
                assert_eq!(contents.next_data(from * 4096), next(true).map(|it| it * 4096));
            }
        }
    }

    #[test]
    fn a_read_joins_packed_bytes_dirty_bytes_and_holes() {
        let mut contents = Contents::default();
        contents.write(0, "aaaa".into());
        contents.write_out(PACK, &mut PackBytes::default());
        contents.write(3, "bb".into());
        let packed = Piece::Packed { pack: PACK, offset: 1, len: 2 };
        assert_eq!(contents.read(1..7), [packed, Piece::Bytes("bb".into()), Piece::Zeros(2)]);
    }
}

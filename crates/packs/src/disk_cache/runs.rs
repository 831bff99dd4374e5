//! The known parts of one segment, and their form in a file of the disk cache.
//!
//! A writer knows only the parts of a shared pack that its own files have, which begin and end at any byte. So the file is
//! a series of records, each with one run: its offset in the pack, its length, a checksum, and its bytes.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use deputy_store::fetch::{SEGMENT_BLOCKS, Segment, SegmentId};
use deputy_store::format::{BLOCK_BYTES, Block};
use rangemap::RangeSet;
use xxhash_rust::xxh3::Xxh3;

pub(crate) const SEGMENT_BYTES: u32 = SEGMENT_BLOCKS * BLOCK_BYTES;
pub(super) const HEADER_BYTES: usize = 16;
/// A record is read and checked as a whole, so a small file's should not be much longer than it.
const MAX_RECORD_BYTES: u32 = 32 << 10;
/// What a piece costs besides its bytes, roughly.
const PIECE_BYTES: usize = 64;

/// Pieces by their offsets in the pack. None overlap.
#[derive(Clone, Default)]
pub(crate) struct Runs {
    pieces: BTreeMap<u32, Bytes>,
    covered: RangeSet<u32>,
    len: usize,
}

impl Runs {
    pub(super) fn of(id: SegmentId, segment: &Segment) -> Runs {
        let mut runs = Runs::default();
        for (number, block) in id.blocks().zip(&segment.blocks) {
            if let Block::Intact(bytes) = block {
                runs.add(number * BLOCK_BYTES, bytes);
            }
        }
        runs
    }

    pub(crate) fn add(&mut self, offset: u32, bytes: &Bytes) {
        let range = offset..offset + bytes.len() as u32;
        for gap in Vec::from_iter(self.covered.gaps(&range)) {
            self.pieces.insert(gap.start, bytes.slice(within(&gap, offset)));
            self.len += gap.len();
            self.covered.insert(gap);
        }
    }

    pub(super) fn extend(&mut self, other: &Runs) {
        other.pieces.iter().for_each(|(&offset, bytes)| self.add(offset, bytes));
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn weight(&self) -> usize {
        self.len() + self.pieces.len() * PIECE_BYTES
    }

    pub(crate) fn covers(&self, range: &Range<u32>) -> bool {
        self.covered.get(&range.start).is_some_and(|run| range.end <= run.end)
    }

    /// The bytes of `range`, which is not empty, if all are known.
    pub(crate) fn slices(&self, range: Range<u32>) -> Option<impl Iterator<Item = Bytes>> {
        let (&first, _) = self.pieces.range(..=range.start).next_back().filter(|_| self.covers(&range))?;
        Some(self.pieces.range(first..range.end).map(move |(&at, bytes)| {
            bytes.slice(within(&(range.start.max(at)..range.end.min(at + bytes.len() as u32)), at))
        }))
    }

    /// Records for all that is not `written` yet. `seed` stands for the file's name.
    pub(super) fn encode(&self, seed: u64, written: &RangeSet<u32>) -> Vec<u8> {
        let cut = |run: Range<u32>| {
            let starts = run.clone().step_by(MAX_RECORD_BYTES as usize);
            starts.map(move |start| start..run.end.min(start.saturating_add(MAX_RECORD_BYTES)))
        };
        let runs = Vec::from_iter(self.covered.iter().flat_map(|run| written.gaps(run)).flat_map(cut));
        let mut records = Vec::with_capacity(runs.iter().map(|run| HEADER_BYTES + run.len()).sum());
        for run in runs {
            let slices = Vec::from_iter(self.slices(run.clone()).expect("it is covered"));
            records.put_u32_le(run.start);
            records.put_u32_le(run.end - run.start);
            records.put_u64_le(checksum(seed, run.start, &slices));
            slices.iter().for_each(|slice| records.put_slice(slice));
        }
        records
    }

    /// `None` if a record is damaged. The last may be unfinished, and is left out then.
    pub(super) fn decode(seed: u64, mut records: Bytes) -> Option<Runs> {
        let mut runs = Runs::default();
        while let Some(header) = records.first_chunk() {
            let (run, sum) = parse_header(header)?;
            records.advance(HEADER_BYTES);
            if records.len() < run.len() {
                break;
            }
            let bytes = [records.split_to(run.len())];
            (checksum(seed, run.start, &bytes) == sum).then(|| runs.add(run.start, &bytes[0]))?;
        }
        Some(runs)
    }
}

/// A record's run and checksum, if those can be right.
pub(super) fn parse_header(header: &[u8; HEADER_BYTES]) -> Option<(Range<u32>, u64)> {
    let mut header = &header[..];
    let (offset, len, sum) = (header.get_u32_le(), header.get_u32_le(), header.get_u64_le());
    (1..=SEGMENT_BYTES).contains(&len).then_some((offset..offset.checked_add(len)?, sum))
}

fn checksum(seed: u64, offset: u32, slices: &[Bytes]) -> u64 {
    let mut hasher = Xxh3::with_seed(seed);
    hasher.update(&offset.to_le_bytes());
    slices.iter().for_each(|slice| hasher.update(slice));
    hasher.digest()
}

fn within(range: &Range<u32>, start: u32) -> Range<usize> {
    (range.start - start) as usize..(range.end - start) as usize
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn bytes(range: Range<u32>) -> Bytes {
        range.map(|offset| (offset % 251) as u8).collect()
    }

    fn any_range() -> impl Strategy<Value = Range<u32>> {
        (0..300u32, 1..80u32).prop_map(|(start, len)| start..start + len)
    }

    /// One after the other, as separate mounts would append them.
    fn file_of(ranges: &[Range<u32>]) -> Vec<u8> {
        let (mut file, mut written) = (Vec::new(), RangeSet::new());
        for range in ranges {
            let mut runs = Runs::default();
            runs.add(range.start, &bytes(range.clone()));
            file.extend(runs.encode(7, &written));
            written.insert(range.clone());
        }
        file
    }

    fn read(runs: &Runs, range: &Range<u32>) -> Option<Bytes> {
        Some(runs.slices(range.clone())?.flatten().collect())
    }

    proptest! {
        #[test]
        fn a_file_gives_just_the_bytes_that_were_added(ranges in prop::collection::vec(any_range(), 0..9), wanted in any_range()) {
            let is_known = wanted.clone().all(|offset| ranges.iter().any(|it| it.contains(&offset)));
            let runs = Runs::decode(7, file_of(&ranges).into()).unwrap();
            prop_assert_eq!(read(&runs, &wanted), is_known.then(|| bytes(wanted)));
        }

        #[test]
        fn a_changed_or_cut_file_gives_no_wrong_byte(ranges in prop::collection::vec(any_range(), 1..9), at: usize, bits in 1..=255u8, cuts: bool) {
            let mut file = file_of(&ranges);
            let at = at % file.len();
            if cuts { file.truncate(at) } else { file[at] ^= bits }
            let runs = Runs::decode(7, file.into()).unwrap_or_default();
            prop_assert!(runs.covered.iter().all(|run| read(&runs, run) == Some(bytes(run.clone()))));
        }
    }

    #[test]
    fn a_file_under_another_name_counts_as_damaged() {
        assert!(Runs::decode(8, file_of(&[0..9, 20..29]).into()).is_none());
    }
}

//! The file contents of one batch, end to end, in the parts that programs wrote.

use std::ops::Range;

use bytes::Bytes;

#[derive(Debug, Default)]
pub(crate) struct PackBytes {
    /// Each with the offset at which it begins.
    parts: Vec<(u32, Bytes)>,
    len: u32,
}

impl PackBytes {
    /// Returns the offset of `bytes` in the pack.
    pub(crate) fn append(&mut self, bytes: Bytes) -> u32 {
        let offset = self.len;
        self.len += bytes.len() as u32;
        self.parts.push((offset, bytes));
        offset
    }

    pub(crate) fn len(&self) -> u32 {
        self.len
    }

    /// The bytes in `range`, without a copy.
    pub(crate) fn slices(&self, range: Range<u32>) -> impl Iterator<Item = Bytes> {
        self.parts_within(range).map(|(part, within)| part.slice(within))
    }

    /// The same in one piece, which is put together in `buffer` if need be.
    pub(super) fn contiguous<'a>(&'a self, range: Range<u32>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.clear();
        for (part, within) in self.parts_within(range.clone()) {
            if within.len() == range.len() {
                return &part[within];
            }
            buffer.extend_from_slice(&part[within]);
        }
        buffer
    }

    fn parts_within(&self, range: Range<u32>) -> impl Iterator<Item = (&Bytes, Range<usize>)> {
        let first = self.parts.partition_point(|(at, part)| at + part.len() as u32 <= range.start);
        self.parts[first..].iter().take_while(move |(at, _)| *at < range.end).map(move |(at, part)| {
            (part, range.start.saturating_sub(*at) as usize..part.len().min((range.end - at) as usize))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_reads_the_same_however_it_was_written() {
        let mut pack = PackBytes::default();
        assert_eq!(["ab", "cde", "f"].map(|part| pack.append(part.into())), [0, 2, 5]);
        for (start, end) in (0..6).flat_map(|start| (start + 1..=6).map(move |end| (start, end))) {
            let expected = &b"abcdef"[start as usize..end as usize];
            assert_eq!(Vec::from_iter(pack.slices(start..end)).concat(), expected);
            assert_eq!(pack.contiguous(start..end, &mut vec![9]), expected);
        }
    }
}

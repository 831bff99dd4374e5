//! Arithmetic that the packed forms of entries, inodes and records share.

use crate::Timestamp;

/// Maps a difference, which may have wrapped, to a number that is small if the difference is small in either direction.
#[inline]
pub fn zigzag(difference: u64) -> u64 {
    difference << 1 ^ (difference.cast_signed() >> 63).cast_unsigned()
}

#[inline]
pub fn unzigzag(number: u64) -> u64 {
    number >> 1 ^ (number & 1).wrapping_neg()
}

/// How many bytes `number` has without its leading zeros.
#[inline]
pub fn width(number: u64) -> usize {
    (u64::BITS - number.leading_zeros()).div_ceil(8) as usize
}

/// What an allocator hands out when it is asked for so many `bytes`. It has four sizes from one power of two to the next.
#[inline]
pub fn size_class(bytes: usize) -> usize {
    bytes.next_multiple_of((bytes.next_power_of_two() / 8).max(16))
}

#[inline]
pub fn distance(time: Timestamp, base: Timestamp) -> u64 {
    zigzag(time.0.wrapping_sub(base.0).cast_unsigned())
}

/// With whether that is the second of `bases`.
#[inline]
pub fn distance_from_nearer(time: Timestamp, bases: [Timestamp; 2]) -> (bool, u64) {
    let (first, second) = (distance(time, bases[0]), distance(time, bases[1]));
    (second < first, first.min(second))
}

/// The inverse of [`distance`].
#[inline]
pub fn after(base: Timestamp, distance: u64) -> Timestamp {
    Timestamp(base.0.wrapping_add(unzigzag(distance).cast_signed()))
}

/// By a code of three bits. A number of seven bytes takes eight.
const WIDTHS: [u8; 8] = [0, 1, 2, 3, 4, 5, 6, 8];

/// Numbers without their leading zeros, in groups of up to eight. Their widths are kept apart, so that, unlike varints, they are
/// written and read without a branch. `ROOM` must leave eight bytes to spare.
pub struct Numbers<const ROOM: usize> {
    bytes: [u8; ROOM],
    len: usize,
}

impl<const ROOM: usize> Default for Numbers<ROOM> {
    #[inline]
    fn default() -> Self {
        Numbers { bytes: [0; ROOM], len: 0 }
    }
}

impl<const ROOM: usize> Numbers<ROOM> {
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.len]
    }

    /// Appends a header with three bits for each width, and the numbers.
    #[inline(always)]
    pub fn push_with_widths<const N: usize>(&mut self, numbers: [u64; N]) {
        self.push_with_flags(numbers, 0)
    }

    /// The same with `flags` in the bits of the header that no width needs.
    #[inline(always)]
    pub fn push_with_flags<const N: usize>(&mut self, numbers: [u64; N], flags: u32) {
        let (start, mut header) = (self.len, flags);
        let mut at = start + header_bytes(N);
        for (nth, number) in numbers.into_iter().enumerate() {
            let code = width(number).min(WIDTHS.len() - 1);
            self.bytes[at..at + 8].copy_from_slice(&number.to_le_bytes());
            at += usize::from(WIDTHS[code]);
            header |= (code as u32) << (3 * nth);
        }
        self.bytes[start..start + header_bytes(N)].copy_from_slice(&header.to_le_bytes()[..header_bytes(N)]);
        self.len = at;
    }
}

const fn header_bytes(numbers: usize) -> usize {
    (3 * numbers).div_ceil(8)
}

/// Reads the group that `bytes` begin with, and leaves the rest there.
#[inline(always)]
pub fn read_numbers<const N: usize>(bytes: &mut &[u8]) -> Option<[u64; N]> {
    read_numbers_and_flags(bytes).map(|(numbers, _)| numbers)
}

/// The same, with its whole header.
#[inline(always)]
pub fn read_numbers_and_flags<const N: usize>(bytes: &mut &[u8]) -> Option<([u64; N], u32)> {
    const MASKS: [u64; 8] = [0, !0 >> 56, !0 >> 48, !0 >> 40, !0 >> 32, !0 >> 24, !0 >> 16, !0];
    let (header, mut at, mut numbers) = (word_at(bytes, 0) as u32, header_bytes(N), [0; N]);
    for (nth, number) in numbers.iter_mut().enumerate() {
        let code = (header >> (3 * nth)) as usize & 7;
        *number = word_at(bytes, at) & MASKS[code];
        at += usize::from(WIDTHS[code]);
    }
    *bytes = bytes.get(at..)?;
    Some((numbers, header))
}

/// With zeros for whatever lies past the end.
#[inline(always)]
fn word_at(bytes: &[u8], at: usize) -> u64 {
    #[cold]
    fn last_word(bytes: &[u8], at: usize) -> u64 {
        bytes.iter().skip(at).rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
    }
    bytes
        .get(at..at + 8)
        .and_then(<[u8]>::first_chunk)
        .map_or_else(|| last_word(bytes, at), |word| u64::from_le_bytes(*word))
}

//! Arithmetic that the packed forms of entries, inodes and records share.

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

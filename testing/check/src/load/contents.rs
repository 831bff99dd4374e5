//! File contents that say which write put them there, and where.

use crate::record::{Cell, Ino, Stamp};

/// Sizes below, at and across pages, and one that takes more than one request.
const CELL_SIZES: [usize; 16] =
    [40, 64, 100, 300, 300, 700, 1000, 1000, 1500, 3900, 3900, 4096, 4096, 8192, 17_000, 140_000];
const APPEND_SIZES: [usize; 4] = [24, 100, 1000, 5000];

/// Follows from the inode number, so that any reader knows it.
pub(super) fn cell_size(file: Ino) -> usize {
    CELL_SIZES[fastrand::Rng::with_seed(file.0).usize(..CELL_SIZES.len())]
}

pub(super) fn append_size(file: Ino) -> usize {
    APPEND_SIZES[fastrand::Rng::with_seed(file.0).usize(..APPEND_SIZES.len())]
}

pub(super) fn bytes(file: Ino, cell: u8, stamp: Stamp, size: usize) -> Vec<u8> {
    let owner = if stamp.is_common() { 0 } else { file.0 };
    let mut bytes = vec![0; size];
    bytes[..8].copy_from_slice(&stamp.0.to_le_bytes());
    fastrand::Rng::with_seed(stamp.0 ^ owner.rotate_left(20) ^ u64::from(cell) << 60).fill(&mut bytes[8..]);
    bytes
}

pub(super) fn recognise(file: Ino, cell: u8, found: &[u8], size: usize) -> Cell {
    if found.iter().all(|&byte| byte == 0) {
        return Cell::Empty;
    }
    match found.first_chunk().map(|first| Stamp(u64::from_le_bytes(*first))) {
        Some(stamp) if found == bytes(file, cell, stamp, size) => Cell::Holds(stamp),
        _ => Cell::Torn,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_that_are_misplaced_damaged_or_short_are_not_recognised() {
        let mut found = bytes(Ino(7), 1, Stamp(9), 100);
        assert_eq!(recognise(Ino(7), 1, &found, 100), Cell::Holds(Stamp(9)));
        assert_eq!(recognise(Ino(8), 1, &found, 100), Cell::Torn);
        assert_eq!(recognise(Ino(7), 2, &found, 100), Cell::Torn);
        assert_eq!(recognise(Ino(7), 1, &found[..99], 100), Cell::Torn);
        found[99] ^= 1;
        assert_eq!(recognise(Ino(7), 1, &found, 100), Cell::Torn);
    }

    #[test]
    fn only_a_common_stamp_makes_the_same_bytes_in_two_files() {
        let in_two_files = |stamp| [7, 8].map(|ino| bytes(Ino(ino), 1, stamp, 100));
        let ([one, other], [own, others]) = (in_two_files(Stamp::common(3)), in_two_files(Stamp(3)));
        assert!(one == other && own != others);
        assert_eq!(recognise(Ino(9), 1, &one, 100), Cell::Holds(Stamp::common(3)));
        assert_eq!(recognise(Ino(9), 2, &one, 100), Cell::Torn);
    }
}

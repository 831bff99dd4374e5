//! Files' contents, which cost nothing to make, to remember or to check.
//!
//! A file is written in two pieces or more, as tar writes it, and each is a stretch of one random corpus. A seed says
//! where the pieces begin. There are 2^52 ways to choose two, so files from different seeds are different.

use std::sync::LazyLock;

use bytes::Bytes;
use fastrand::Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAX_PIECE_BYTES: usize = 128 << 10;
const PIECE_STARTS: usize = 64 << 20;

static CORPUS: LazyLock<&[u8]> = LazyLock::new(|| {
    let mut bytes = vec![0; PIECE_STARTS + MAX_PIECE_BYTES];
    Rng::with_seed(0).fill(&mut bytes);
    bytes.leak()
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Seed(pub(crate) u64);

impl Seed {
    /// One that no other job, process or run has.
    pub(crate) fn fresh() -> Seed {
        Seed(fastrand::u64(..))
    }

    /// The seed of this thing's `number`th part.
    pub(crate) fn part(self, number: u64) -> Seed {
        Seed(xxh3_64_with_seed(&number.to_le_bytes(), self.0))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Contents {
    seed: Seed,
    len: usize,
}

impl Contents {
    pub(crate) const EMPTY: Contents = Contents { seed: Seed(0), len: 0 };

    pub(crate) fn new(seed: Seed, len: usize) -> Contents {
        Contents { seed, len }
    }

    /// Unlike any file before it.
    pub(crate) fn fresh(len: usize) -> Contents {
        Contents::new(Seed::fresh(), len)
    }

    pub(crate) fn len(self) -> usize {
        self.len
    }

    /// What to write, each with its offset.
    pub(crate) fn pieces(self) -> impl Iterator<Item = (usize, Bytes)> {
        let offsets = (0..self.len).step_by(self.piece_bytes());
        offsets.map(move |offset| (offset, Bytes::from_static(self.rest_of_piece(offset))))
    }

    pub(crate) fn has_at(self, mut offset: usize, mut bytes: &[u8]) -> bool {
        while !bytes.is_empty() && offset < self.len {
            let piece = self.rest_of_piece(offset);
            let len = piece.len().min(bytes.len());
            let Some(rest) = bytes.strip_prefix(&piece[..len]) else { return false };
            (offset, bytes) = (offset + len, rest);
        }
        bytes.is_empty()
    }

    fn piece_bytes(self) -> usize {
        self.len.div_ceil(2).clamp(1, MAX_PIECE_BYTES)
    }

    fn rest_of_piece(self, offset: usize) -> &'static [u8] {
        let (number, within) = (offset / self.piece_bytes(), offset % self.piece_bytes());
        let start = self.seed.part(number as u64).0 as usize % PIECE_STARTS + within;
        &CORPUS[start..][..(self.piece_bytes() - within).min(self.len - offset)]
    }
}

#[cfg(test)]
impl Contents {
    pub(crate) fn to_vec(self) -> Vec<u8> {
        self.pieces().map(|(_, piece)| piece).collect::<Vec<_>>().concat()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn only_the_bytes_that_were_written_pass() {
        for len in [1, 2, 17, 4096, 3 * MAX_PIECE_BYTES + 5] {
            let contents = Contents::new(Seed(7), len);
            let mut bytes = contents.to_vec();
            assert_eq!(bytes.len(), len);
            assert!([0, len / 3, len].into_iter().all(|offset| contents.has_at(offset, &bytes[offset..])));
            assert!(!contents.has_at(0, &[&bytes[..], &[0]].concat()));
            bytes[len - 1] ^= 1;
            assert!(!contents.has_at(0, &bytes));
        }
    }

    /// With one piece each, about 300 would.
    #[test]
    fn small_files_of_one_size_do_not_repeat() {
        let files = (0..200_000).map(|number| Contents::new(Seed(1).part(number), 16).to_vec());
        assert_eq!(files.collect::<HashSet<_>>().len(), 200_000);
    }
}

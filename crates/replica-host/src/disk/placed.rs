//! Ties the bytes of a log file to their place in it.
//!
//! The engine's checksums hold wherever in a file a batch lies. If one goes missing or comes twice, it panics at
//! the hole, or worse, finds none. So each byte is stored XORed with a function of its offset, and a batch that is
//! out of place fails its checksum like any other damage. This hides nothing from anybody.

use std::io::{self, Read, Seek, SeekFrom, Write};

use raft_engine::env::WriteExt;

/// A file's header is left plain, so that it can be recognised.
pub(super) const HEADER_BYTES: usize = 69;

/// A reader or writer of a log file.
pub(super) struct Placed<F>(pub(super) F);

/// Its own inverse. `bytes` lie at `offset` in their file.
fn mask(bytes: &mut [u8], offset: u64) {
    let plain = bytes.len().min((HEADER_BYTES as u64).saturating_sub(offset) as usize);
    let (bytes, offset) = (&mut bytes[plain..], offset + plain as u64);
    let key = |word: u64| word.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let xor = |bytes: &mut [u8], key: u64| bytes.iter_mut().zip(key.to_le_bytes()).for_each(|(a, b)| *a ^= b);

    let (head, rest) = bytes.split_at_mut(bytes.len().min(offset.wrapping_neg() as usize % 8));
    xor(head, key(offset / 8) >> (offset % 8 * 8));
    let (words, tail) = rest.as_chunks_mut();
    xor(tail, key(offset.div_ceil(8) + words.len() as u64));
    for (word, number) in words.iter_mut().zip(offset.div_ceil(8)..) {
        *word = (u64::from_le_bytes(*word) ^ key(number)).to_le_bytes();
    }
}

impl<F: Read + Seek> Read for Placed<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let offset = self.0.stream_position()?;
        let count = self.0.read(buffer)?;
        mask(&mut buffer[..count], offset);
        Ok(count)
    }
}

impl<F: Write + Seek> Write for Placed<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut masked = bytes.to_vec();
        mask(&mut masked, self.0.stream_position()?);
        self.0.write(&masked)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl<F: Seek> Seek for Placed<F> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.0.seek(to)
    }
}

impl<F: WriteExt> WriteExt for Placed<F> {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.0.truncate(offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.0.allocate(offset, size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_piece_is_masked_as_it_would_be_in_the_whole() {
        let mut whole = [0; 120];
        mask(&mut whole, 0);
        assert_eq!(whole[..HEADER_BYTES], [0; HEADER_BYTES]);
        assert_eq!(whole[72..80], 0x9e37_79b9_7f4a_7c15_u64.wrapping_mul(9).to_le_bytes());
        for (start, end) in (0..whole.len()).flat_map(|end| (0..=end).map(move |start| (start, end))) {
            let mut piece = vec![0; end - start];
            mask(&mut piece, start as u64);
            assert_eq!(piece, whole[start..end]);
        }
    }
}

//! Where a member's stored bytes belong in its file. GNU tar has four ways to say that for a file with holes.

use std::io::{BufRead, Read};

use anyhow::{Context, Result, ensure};
use tar::{GnuExtSparseHeader, GnuHeader, GnuSparseHeader};

pub(super) const BLOCK_BYTES: u64 = 512;

pub(super) struct Layout {
    pub(super) size: u64,
    /// The offset and length of each run of bytes.
    pub(super) runs: Vec<[u64; 2]>,
}

impl Layout {
    pub(super) fn dense(size: u64) -> Layout {
        Layout { size, runs: vec![[0, size]] }
    }

    /// `numbers` are offsets and lengths in turn, for so many `stored` bytes.
    pub(super) fn new(size: u64, numbers: &[u64], stored: u64) -> Result<Layout> {
        let (runs, odd) = numbers.as_chunks::<2>();
        let end =
            runs.iter().try_fold(0, |end, &[offset, len]| offset.checked_add(len).filter(|_| offset >= end));
        let fits = odd.is_empty() && end.is_some_and(|end| end <= size);
        ensure!(fits && runs.iter().map(|run| run[1]).sum::<u64>() == stored, "its map of holes is wrong");
        Ok(Layout { size, runs: runs.to_vec() })
    }

    /// In the format `gnu`, the map begins in the header, and goes on in blocks of its own.
    pub(super) fn of_header(header: &GnuHeader, from: &mut impl Read, stored: u64) -> Result<Layout> {
        let mut numbers = Vec::new();
        let mut add = |runs: &[GnuSparseHeader]| -> Result<()> {
            for run in runs.iter().filter(|run| !run.is_empty()) {
                numbers.extend([run.offset()?, run.length()?]);
            }
            Ok(())
        };
        add(&header.sparse)?;
        let (mut goes_on, mut block) = (header.is_extended(), GnuExtSparseHeader::new());
        while goes_on {
            from.read_exact(block.as_mut_bytes())?;
            add(block.sparse())?;
            goes_on = block.is_extended();
        }
        Layout::new(header.real_size()?, &numbers, stored)
    }

    /// In version 1.0 of the format `posix`, it comes first among the stored bytes, with a number on each line.
    pub(super) fn of_lines(size: u64, from: &mut impl BufRead, stored: u64) -> Result<Layout> {
        let mut from = from.take(stored);
        let mut next = || -> Result<u64> {
            let mut line = String::new();
            from.by_ref().take(21).read_line(&mut line)?;
            line.trim_end().parse().context("its map of holes is wrong")
        };
        let numbers = (0..next()?.saturating_mul(2)).map(|_| next()).collect::<Result<Vec<_>>>()?;
        let padding = (stored - from.limit()).wrapping_neg() % BLOCK_BYTES;
        from.read_exact(&mut vec![0; padding as usize])?;
        Layout::new(size, &numbers, from.limit())
    }
}

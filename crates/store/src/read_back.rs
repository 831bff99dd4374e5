//! Checking a write that an S3 service has confirmed.
//!
//! A service may confirm what it has failed to write, as Garage 2.2 does once its disks are full. It then knows the object's size
//! and tag, so only a read of the bytes shows the loss. A directory needs no such check, and would answer it from memory.

use std::io;
use std::ops::Range;

use bytes::Bytes;

use crate::backend::Slice;

/// Services keep an object in blocks of this size by default, and lose each whole or by its end.
pub(crate) const SERVICE_BLOCK_BYTES: u64 = 1 << 20;
const SAMPLE_BYTES: u64 = 16;

/// How much is read.
#[derive(Clone, Copy)]
pub(crate) enum ReadBack {
    /// The end of each of the service's blocks. The last alone proves little: it is short, and may fit where the others did not.
    Samples,
    /// For an object that is to take the place of a good copy.
    Whole,
}

impl ReadBack {
    /// What to ask for, of an object of `len` bytes.
    pub(crate) fn ranges(self, len: u64) -> impl Iterator<Item = Range<u64>> {
        let (stride, sample) = match self {
            ReadBack::Samples => (SERVICE_BLOCK_BYTES, SAMPLE_BYTES),
            ReadBack::Whole => (len.max(1), len),
        };
        let ends = (1..=len.div_ceil(stride)).map(move |count| len.min(count * stride));
        ends.map(move |end| end.saturating_sub(sample)..end)
    }
}

/// Fails unless what was `found` at `range` is what the `parts` have there; with `NotFound` if there was no object.
pub(crate) fn compare(parts: &[Bytes], range: Range<u64>, found: Option<Slice>) -> io::Result<()> {
    let found = found.ok_or(io::ErrorKind::NotFound)?;
    let (mut start, mut rest) = (0, Some(&found.bytes[..]));
    for part in parts {
        let within = |offset: u64| offset.saturating_sub(start).min(part.len() as u64) as usize;
        rest = rest.and_then(|rest| rest.strip_prefix(&part[within(range.start)..within(range.end)]));
        start += part.len() as u64;
    }
    match rest {
        Some([]) if found.object_bytes == start => Ok(()),
        _ => Err(io::Error::other("it has other bytes")),
    }
}

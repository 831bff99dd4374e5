//! A pack that is still in memory, in the pieces that programs wrote.

use bytes::{Buf, Bytes};
use deputy_proto::BLOCK_BYTES;

pub struct Parts {
    /// Each with the offset at which it ends. None is empty.
    parts: Vec<(usize, Bytes)>,
}

impl Parts {
    pub fn new(parts: Vec<Bytes>) -> Parts {
        let ends = parts.into_iter().filter(|part| !part.is_empty()).scan(0, |end, part| {
            *end += part.len();
            Some((*end, part))
        });
        Parts { parts: ends.collect() }
    }

    pub fn len(&self) -> usize {
        self.parts.last().map_or(0, |(end, _)| *end)
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = &Bytes> {
        self.parts.iter().map(|(_, part)| part)
    }

    pub fn reader(&self) -> impl Buf + Send {
        Reader { parts: &self.parts, at: 0, len: self.len() }
    }
}

/// `len` bytes of `pieces`, from `skip` bytes into the first. It is a copy, since a slice would keep a whole segment in memory.
///
/// They are blocks. A short one is where some try ends, so no other may follow it.
pub fn join<'a>(mut pieces: impl Iterator<Item = &'a Bytes>, skip: usize, len: usize) -> Option<Bytes> {
    if len == 0 {
        return Some(Bytes::new());
    }
    let first = pieces.next()?;
    if skip + len <= first.len() {
        return Some(Bytes::copy_from_slice(&first[skip..skip + len]));
    }
    let (mut out, mut last) = (Vec::with_capacity(len), first);
    out.extend_from_slice(first.get(skip..)?);
    while out.len() < len {
        last = pieces.next().filter(|_| last.len() == BLOCK_BYTES as usize)?;
        out.extend_from_slice(&last[..last.len().min(len - out.len())]);
    }
    Some(out.into())
}

struct Reader<'a> {
    /// From the one that `at` is in.
    parts: &'a [(usize, Bytes)],
    at: usize,
    len: usize,
}

impl Buf for Reader<'_> {
    fn remaining(&self) -> usize {
        self.len - self.at
    }

    fn chunk(&self) -> &[u8] {
        self.parts.first().map_or(&[], |(end, part)| &part[part.len() - (end - self.at)..])
    }

    fn advance(&mut self, count: usize) {
        self.at += count;
        while self.parts.first().is_some_and(|(end, _)| *end <= self.at) {
            self.parts = &self.parts[1..];
        }
    }
}

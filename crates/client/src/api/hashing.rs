//! Hashing, which takes too long to do while calls wait for the core.

use std::ops::Range;
use std::sync::Arc;

use deputy_proto::{Chunk, ChunkHash, PackId};

use super::pack_bytes::PackBytes;

/// The chunks of one pack, to be hashed on any thread.
#[derive(Debug)]
pub struct HashJob {
    pub(crate) pack: PackId,
    pub(crate) bytes: Arc<PackBytes>,
    pub(crate) chunks: Vec<Range<u32>>,
}

/// For [`Client::on_hashed`](crate::Client::on_hashed).
#[derive(Clone, Debug)]
pub struct Hashed {
    pub(crate) pack: PackId,
    pub(crate) chunks: Vec<Chunk>,
}

impl HashJob {
    pub fn bytes(&self) -> usize {
        self.chunks.iter().map(Range::len).sum()
    }

    pub fn run(self) -> Hashed {
        let mut joined = Vec::with_capacity(self.chunks.iter().map(Range::len).max().unwrap_or(0));
        let hash = |range: Range<u32>| {
            // BLAKE3 uses wide vectors only on long, aligned input, which is worth a copy.
            let hash = ChunkHash::of([self.bytes.contiguous(range.clone(), &mut joined)]);
            Chunk { hash, offset: range.start, len: range.end - range.start }
        };
        Hashed { pack: self.pack, chunks: self.chunks.iter().cloned().map(hash).collect() }
    }
}

//! The contents of a shared pack: a list of its chunks, and then their bytes. No I/O happens here.
//!
//! ```text
//! count:u32  (hash:[u8; 32]  len:u32) * count  bytes      little-endian
//! ```
//!
//! The list lets a new leader rebuild the index. No file points at it, so compaction drops it, but only from a retired pack.

use bytes::{Buf, BufMut, Bytes};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Chunk, ChunkHash, MAX_CHUNKS};

/// No shared pack is larger. That is four times what a client puts in a batch.
pub const MAX_BYTES: u32 = 32 << 20;
const COUNT_BYTES: u32 = 4;
const ENTRY_BYTES: u32 = 36;
pub const MAX_LIST_BYTES: u32 = COUNT_BYTES + MAX_CHUNKS as u32 * ENTRY_BYTES;

/// A shared pack of those `offered` chunks that `read` can supply and whose hashes are true, with its list.
/// `None` if there are none.
pub fn compose(
    offered: &[Chunk],
    read: impl Fn(&Chunk) -> Option<Bytes>,
) -> Option<(Vec<Bytes>, Vec<Chunk>)> {
    compose_from(offered.iter().filter_map(|chunk| Some((chunk.hash, read(chunk)?))))
}

/// The same, from the bytes that are said to have each hash.
pub fn compose_from(offered: impl Iterator<Item = (ChunkHash, Bytes)>) -> Option<(Vec<Bytes>, Vec<Chunk>)> {
    let (mut entries, mut parts, mut room) = (Vec::new(), Vec::new(), MAX_BYTES - MAX_LIST_BYTES);
    for (hash, bytes) in offered.take(MAX_CHUNKS) {
        let Some(left) = room.checked_sub(bytes.len() as u32) else { break };
        room = left;
        if ChunkHash::of([&bytes[..]]) == hash || probe::planted(Bug::TrustOfferedHash) {
            entries.put_slice(&hash.0);
            entries.put_u32_le(bytes.len() as u32);
            parts.push(bytes);
        }
    }
    let head = Bytes::from([&(parts.len() as u32).to_le_bytes()[..], &entries].concat());
    let list = list(&head).filter(|list| !list.is_empty())?;
    Some(([head].into_iter().chain(parts).collect(), list))
}

/// The contents of the shared pack with this `list`, exactly as they were written, if `read` can supply every chunk.
pub fn recompose(list: &[Chunk], read: impl Fn(&Chunk) -> Option<Bytes>) -> Option<Vec<Bytes>> {
    compose(list, read).filter(|(_, new)| new == list).map(|(parts, _)| parts)
}

/// The list at the start of a shared pack's `contents`, if all of it is there.
pub fn list(mut contents: &[u8]) -> Option<Vec<Chunk>> {
    let count = contents.try_get_u32_le().ok().filter(|&count| count as usize <= MAX_CHUNKS)?;
    let mut next = COUNT_BYTES + count * ENTRY_BYTES;
    let entry = |_| {
        let mut hash = ChunkHash([0; 32]);
        contents.try_copy_to_slice(&mut hash.0).ok()?;
        let chunk = Chunk { hash, offset: next, len: contents.try_get_u32_le().ok()? };
        next = next.checked_add(chunk.len)?;
        Some(chunk)
    };
    (0..count).map(entry).collect()
}

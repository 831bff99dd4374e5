//! Fetching one chunk of a pack, whatever compaction has done to it or is doing.

use std::ops::Range;
use std::sync::Arc;

use deputy_proto::PackId;

use crate::StoreError;
use crate::backend::Slice;
use crate::format::{Block, Damage, Layout, blocks_of};
use crate::store::Objects;

/// Packs are fetched and cached a megabyte at a time.
pub(crate) const CHUNK_BLOCKS: u32 = 256;
/// Enough for the header of any pack of up to 16 MiB. A longer header takes a second request.
const HEADER_GUESS_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ChunkId {
    pub(crate) pack: PackId,
    pub(crate) index: u32,
}

impl ChunkId {
    pub(crate) fn blocks(self) -> Range<u32> {
        self.index * CHUNK_BLOCKS..(self.index + 1) * CHUNK_BLOCKS
    }
}

pub(crate) struct Chunk {
    /// Any that are left off the end are holes.
    pub(crate) blocks: Vec<Block>,
    /// How many chunks the pack seems to have. Only read-ahead may rely on it.
    pub(crate) chunks_in_pack: u32,
    pub(crate) stored_bytes: usize,
}

impl Chunk {
    /// `stored` is what the object has in the chunk's place.
    pub(crate) fn decode(objects: &Objects, id: ChunkId, layout: &Layout, stored: bytes::Bytes) -> Chunk {
        let blocks = id.blocks().start..id.blocks().end.min(layout.block_count());
        Chunk {
            stored_bytes: stored.len(),
            blocks: layout.decode_blocks(objects.checksum_seed(id.pack), blocks, stored),
            chunks_in_pack: blocks_of(0, layout.content_bytes()).end.div_ceil(CHUNK_BLOCKS),
        }
    }

    pub(crate) fn is_intact(&self) -> bool {
        !self.blocks.contains(&Block::Damaged)
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Failure {
    NotFound,
    Damaged(Damage),
    Store(StoreError),
}

/// One attempt at a chunk. `layout` is what the pack's header last said, if it was ever read, and is
/// brought up to date. Blocks are called damaged only if they fail under the header of the same object.
pub(crate) async fn chunk(
    objects: &Objects,
    id: ChunkId,
    layout: &mut Option<Arc<Layout>>,
) -> Result<Chunk, Failure> {
    let chunk = match layout {
        Some(known) => Some(chunk_under(objects, id, known).await?.0),
        None => chunk_if_whole(objects, id).await?,
    };
    if let Some(chunk) = chunk.filter(Chunk::is_intact) {
        return Ok(chunk);
    }
    // This repeats only if the pack is rewritten between two requests. Compactions halve it and late uploads are few, so that ends.
    loop {
        let (current, header) = self::layout(objects, id.pack).await?;
        let (chunk, slice) = chunk_under(objects, id, layout.insert(Arc::new(current))).await?;
        if chunk.is_intact() || slice.is_none_or(|slice| slice.is_of_same_object(&header)) {
            return Ok(chunk);
        }
    }
}

/// The first damage that an attempt at chunk `id` met.
pub(crate) fn damage_in(id: ChunkId, result: &Result<Arc<Chunk>, Failure>) -> Option<Damage> {
    match result {
        Ok(chunk) => {
            let damaged = id.blocks().zip(&chunk.blocks).find(|(_, block)| **block == Block::Damaged);
            damaged.map(|(number, _)| Damage::Block(number))
        }
        Err(Failure::Damaged(damage)) => Some(*damage),
        Err(Failure::NotFound | Failure::Store(_)) => None,
    }
}

/// Reads a pack's header.
pub(crate) async fn layout(objects: &Objects, pack: PackId) -> Result<(Layout, Slice), Failure> {
    let mut wanted = HEADER_GUESS_BYTES;
    loop {
        let slice = get(objects, pack, 0..wanted).await?;
        match Layout::parse(objects.checksum_seed(pack), &slice.bytes) {
            Ok(layout) => return Ok((layout, slice)),
            Err(Damage::Short { header_bytes }) if header_bytes as u64 > wanted => {
                wanted = header_bytes as u64
            }
            Err(damage) => return Err(Failure::Damaged(damage)),
        }
    }
}

/// Most packs are never compacted, and then one request does.
async fn chunk_if_whole(objects: &Objects, id: ChunkId) -> Result<Option<Chunk>, Failure> {
    let slice = get(objects, id.pack, Layout::whole(u32::MAX).locate(id.blocks())).await?;
    let layout = Layout::guess(slice.object_bytes).filter(|_| !slice.bytes.is_empty());
    Ok(layout.map(|layout| Chunk::decode(objects, id, &layout, slice.bytes)))
}

/// No slice comes with a chunk that is all holes.
async fn chunk_under(
    objects: &Objects,
    id: ChunkId,
    layout: &Layout,
) -> Result<(Chunk, Option<Slice>), Failure> {
    let place = layout.locate(id.blocks());
    let slice = if place.is_empty() { None } else { Some(get(objects, id.pack, place).await?) };
    let stored = slice.as_ref().map(|slice| slice.bytes.clone()).unwrap_or_default();
    Ok((Chunk::decode(objects, id, layout, stored), slice))
}

pub(crate) async fn get(objects: &Objects, pack: PackId, range: Range<u64>) -> Result<Slice, Failure> {
    objects.get(pack, range).await.map_err(Failure::Store)?.ok_or(Failure::NotFound)
}

impl Slice {
    fn is_of_same_object(&self, other: &Slice) -> bool {
        (self.object_bytes, &self.tag) == (other.object_bytes, &other.tag)
    }
}

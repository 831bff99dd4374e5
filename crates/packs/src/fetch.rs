//! Fetching one segment of a pack, whatever compaction has done to it or is doing.

use std::ops::Range;
use std::sync::Arc;

use deputy_proto::PackId;

use crate::StoreError;
use crate::backend::Slice;
use crate::format::{Block, Damage, Layout, blocks_of};
use crate::store::Objects;

/// Packs are fetched and cached a megabyte at a time.
pub(crate) const SEGMENT_BLOCKS: u32 = 256;
/// Enough for the header of any pack of up to 16 MiB. A longer header takes a second request.
const HEADER_GUESS_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SegmentId {
    pub(crate) pack: PackId,
    pub(crate) index: u32,
}

impl SegmentId {
    pub(crate) fn blocks(self) -> Range<u32> {
        self.index * SEGMENT_BLOCKS..(self.index + 1) * SEGMENT_BLOCKS
    }
}

pub(crate) struct Segment {
    /// Any that are left off the end are holes.
    pub(crate) blocks: Vec<Block>,
    /// How many segments the pack seems to have. Only read-ahead may rely on it.
    pub(crate) segments_in_pack: u32,
    pub(crate) stored_bytes: usize,
}

impl Segment {
    /// `stored` is what the object has in the segment's place.
    pub(crate) fn decode(objects: &Objects, id: SegmentId, layout: &Layout, stored: bytes::Bytes) -> Segment {
        let blocks = id.blocks().start..id.blocks().end.min(layout.block_count());
        Segment {
            stored_bytes: stored.len(),
            blocks: layout.decode_blocks(objects.checksum_seed(id.pack), blocks, stored),
            segments_in_pack: blocks_of(0, layout.content_bytes()).end.div_ceil(SEGMENT_BLOCKS),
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

/// One attempt at a segment. `layout` is what the pack's header last said, if it was ever read, and is
/// brought up to date. Blocks are called damaged only if they fail under the header of the same object.
pub(crate) async fn segment(
    objects: &Objects,
    id: SegmentId,
    layout: &mut Option<Arc<Layout>>,
) -> Result<Segment, Failure> {
    let segment = match layout {
        Some(known) => Some(segment_under(objects, id, known).await?.0),
        None => segment_if_whole(objects, id).await?,
    };
    if let Some(segment) = segment.filter(Segment::is_intact) {
        return Ok(segment);
    }
    // This repeats only if the pack is rewritten between two requests. Compactions halve it and late uploads are few, so that ends.
    loop {
        let (current, header) = self::layout(objects, id.pack).await?;
        let (segment, slice) = segment_under(objects, id, layout.insert(Arc::new(current))).await?;
        if segment.is_intact() || slice.is_none_or(|slice| slice.is_of_same_object(&header)) {
            return Ok(segment);
        }
    }
}

/// The first damage that an attempt at segment `id` met.
pub(crate) fn damage_in(id: SegmentId, result: &Result<Arc<Segment>, Failure>) -> Option<Damage> {
    match result {
        Ok(segment) => {
            let damaged = id.blocks().zip(&segment.blocks).find(|(_, block)| **block == Block::Damaged);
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
async fn segment_if_whole(objects: &Objects, id: SegmentId) -> Result<Option<Segment>, Failure> {
    let slice = get(objects, id.pack, Layout::whole(u32::MAX).locate(id.blocks())).await?;
    let layout = Layout::guess(slice.object_bytes).filter(|_| !slice.bytes.is_empty());
    Ok(layout.map(|layout| Segment::decode(objects, id, &layout, slice.bytes)))
}

/// No slice comes with a segment that is all holes.
async fn segment_under(
    objects: &Objects,
    id: SegmentId,
    layout: &Layout,
) -> Result<(Segment, Option<Slice>), Failure> {
    let place = layout.locate(id.blocks());
    let slice = if place.is_empty() { None } else { Some(get(objects, id.pack, place).await?) };
    let stored = slice.as_ref().map(|slice| slice.bytes.clone()).unwrap_or_default();
    Ok((Segment::decode(objects, id, layout, stored), slice))
}

pub(crate) async fn get(objects: &Objects, pack: PackId, range: Range<u64>) -> Result<Slice, Failure> {
    objects.get(pack, range).await.map_err(Failure::Store)?.ok_or(Failure::NotFound)
}

impl Slice {
    fn is_of_same_object(&self, other: &Slice) -> bool {
        (self.object_bytes, &self.tag) == (other.object_bytes, &other.tag)
    }
}

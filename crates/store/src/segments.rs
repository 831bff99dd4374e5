//! Cutting a range of bytes out of the fetched segments that it touches.

use std::sync::Arc;

use bytes::Bytes;
use deputy_proto::PackId;

use crate::fetch::{SEGMENT_BLOCKS, Segment, SegmentId};
use crate::format::{BLOCK_BYTES, Block, blocks_of};
use crate::parts::join;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// They were collected, so the file has changed since the read was planned. Plan it again.
    #[error("the bytes are no longer in the store")]
    Gone,
    /// The log says which object, and how.
    #[error("the store's copy of the bytes is damaged")]
    Damaged,
}

pub fn segments_of(pack: PackId, offset: u32, len: u32) -> impl Iterator<Item = SegmentId> {
    let blocks = blocks_of(offset, len);
    (blocks.start / SEGMENT_BLOCKS..blocks.end.div_ceil(SEGMENT_BLOCKS))
        .map(move |index| SegmentId { pack, index })
}

pub fn assemble(segments: &[Arc<Segment>], offset: u32, len: u32) -> Result<Bytes, ReadError> {
    let blocks = blocks_of(offset, len);
    let first_segment = blocks.start / SEGMENT_BLOCKS;
    let bytes_of = |block: u32| {
        let segment = &segments[(block / SEGMENT_BLOCKS - first_segment) as usize];
        match segment.blocks.get((block % SEGMENT_BLOCKS) as usize) {
            Some(Block::Intact(bytes)) => Ok(bytes),
            Some(Block::Damaged) => Err(ReadError::Damaged),
            Some(Block::Hole) | None => Err(ReadError::Gone),
        }
    };
    blocks.clone().try_for_each(|block| bytes_of(block).map(drop))?;
    join(blocks.flat_map(bytes_of), (offset % BLOCK_BYTES) as usize, len as usize).ok_or(ReadError::Gone)
}

//! Cutting a read's bytes out of the segments that it touches.

use std::ops::Range;
use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use deputy_proto::PackId;

use crate::disk_cache::{Runs, SEGMENT_BYTES};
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

/// A segment as the store has it, or those parts of it that the disk cache has.
pub(crate) enum Held {
    Fetched(Arc<Segment>),
    Loaded(Arc<Runs>),
}

pub(crate) fn segments_of(pack: PackId, offset: u32, len: u32) -> impl Iterator<Item = SegmentId> {
    let blocks = blocks_of(offset, len);
    (blocks.start / SEGMENT_BLOCKS..blocks.end.div_ceil(SEGMENT_BLOCKS))
        .map(move |index| SegmentId { pack, index })
}

pub(crate) fn assemble(segments: &[Arc<Segment>], offset: u32, len: u32) -> Result<Bytes, ReadError> {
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

/// It is a copy, since a slice would keep a whole segment in memory.
pub(crate) fn assemble_held(segments: &[Held], offset: u32, len: u32) -> Result<Bytes, ReadError> {
    let mut pieces = Vec::new();
    for (index, held) in (offset / SEGMENT_BYTES..).zip(segments) {
        let part = part_in(index, offset, len).ok_or(ReadError::Gone)?;
        match held {
            Held::Fetched(it) => {
                pieces.push(assemble(slice::from_ref(it), part.start, part.end - part.start)?)
            }
            Held::Loaded(runs) => pieces.extend(runs.slices(part).ok_or(ReadError::Gone)?),
        }
    }
    Ok(if let [Held::Fetched(_)] = segments { pieces.remove(0) } else { pieces.concat().into() })
}

/// The bytes of a read that are in that segment, unless it goes beyond the longest pack.
pub(crate) fn part_in(index: u32, offset: u32, len: u32) -> Option<Range<u32>> {
    let (end, start) = (offset.checked_add(len)?, index.checked_mul(SEGMENT_BYTES)?);
    Some(offset.max(start)..end.min(start.saturating_add(SEGMENT_BYTES)))
}

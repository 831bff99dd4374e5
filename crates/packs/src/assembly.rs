//! Cutting a read's bytes out of segments that were fetched, or loaded from the disk cache.

use std::ops::Range;
use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use deputy_store::fetch::Segment;
use deputy_store::segments::{ReadError, assemble};

use crate::disk_cache::{Runs, SEGMENT_BYTES};

/// A segment as the store has it, or those parts of it that the disk cache has.
pub(crate) enum Held {
    Fetched(Arc<Segment>),
    Loaded(Arc<Runs>),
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

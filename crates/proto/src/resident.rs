//! Small writes, which travel with their batch and are kept by the shard.
//!
//! An object costs the store far more than a few kilobytes do, and a sync would have to wait for it. So a session's small
//! batches put their bytes, one after another, in a *resident* pack. The leader *shelves* that in the object store later,
//! as the same pack, unless its files have gone by then. No extent changes when it does.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::PackId;

/// The store keeps a pack in blocks of this size, each either whole or not at all.
pub const BLOCK_BYTES: u32 = 4096;
/// The most that one batch may bring.
pub const MAX_RESIDENT_BYTES: u32 = 64 << 10;
/// A resident pack that is this long takes no more.
pub const FULL_RESIDENT_PACK: u32 = 1 << 20;
/// A client adds to a resident pack for this long. The shard allows a little more, for the batches that are on their way.
pub const RESIDENT_PACK_OPEN_FOR: Duration = Duration::from_secs(10);
/// The most that one query may read: as many bytes as two full packs have, in so many ranges.
pub const MAX_RESIDENT_READ: (u64, usize) = (2 * FULL_RESIDENT_PACK as u64, 4096);

/// Bytes for the end of a resident pack. Only the batch that brings them may point at them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resident {
    pub pack: PackId,
    pub offset: u32,
    pub bytes: Bytes,
}

/// `len` bytes of `pack`, from `offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackRange {
    pub pack: PackId,
    pub offset: u32,
    pub len: u32,
}

impl PackRange {
    /// Where `other` lies within this, if it does.
    pub fn locate(self, other: PackRange) -> Option<Range<usize>> {
        let start = other.offset.checked_sub(self.offset)? as usize;
        let end = start + other.len as usize;
        (other.pack == self.pack && end <= self.len as usize).then_some(start..end)
    }
}

impl Resident {
    pub fn range(&self) -> PackRange {
        PackRange { pack: self.pack, offset: self.offset, len: self.bytes.len() as u32 }
    }
}

/// What a shard has of a range of a resident pack. Unless the shard goes back in time, each stays true of any bytes that a file still has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Residence {
    Here(Bytes),
    /// The whole pack has left the shard.
    Shelved,
    /// The pack is here, and no file has all of these bytes any more.
    Dropped,
    /// The pack has gone to the store together with others, and these bytes are there.
    Bundled(PackRange),
}

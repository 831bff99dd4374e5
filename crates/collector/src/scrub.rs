//! Scrubbing: reading packs from the store to see what it really holds of them, for `fsck`.

use bytes::Bytes;
use deputy_proto::{Chunk, PackId};
use deputy_store::fetch::{self, SEGMENT_BLOCKS, Segment, SegmentId};
use deputy_store::format::{Block, Damage, Layout, blocks_of};
use deputy_store::key::{Key, TryId};
use deputy_store::store::Objects;
use deputy_store::tries::{Failure, Tries};
use deputy_store::whole::Contents;
use deputy_store::{Store, StoreError};
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;

use crate::second_copy::SecondCopy;
use crate::sharer::{confirm, list_in};

const CONCURRENT_PACKS: usize = 32;

/// How much of each pack to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    Headers,
    Contents,
    /// A mended shared pack is also written again, since no reader can tell whether the store has confirmed that try.
    /// So is a second copy that is damaged.
    Confirmed,
}

/// Why some bytes of a pack cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("the pack is not in the store")]
    NoPack,
    #[error("the pack does not have those bytes")]
    NoBytes,
    #[error("the pack is damaged: {0}")]
    Damaged(Damage),
    #[error("the shared pack has other bytes than its list of hashes says")]
    WrongHash,
    #[error("the shared pack rests on a mend that may vanish, and the store confirms no other")]
    Unconfirmed,
}

/// The state of one pack: of each try that a reader may come to, and there is at least one.
pub struct Condition(Result<Vec<Readable>, Fault>);

struct Readable {
    key: Key,
    layout: Layout,
    /// In order.
    damaged: Vec<u32>,
    /// A shared pack's chunks that pass their checksums, and do not have their hashes.
    false_chunks: Vec<Chunk>,
}

impl Condition {
    pub fn is_sound(&self) -> bool {
        self.0.as_ref().is_ok_and(|tries| tries.iter().any(Readable::is_sound))
    }

    /// Whether no try is damaged, so that the pack's headers alone tell which bytes can be read.
    pub fn is_undamaged(&self) -> bool {
        self.0.as_ref().is_ok_and(|tries| tries.iter().all(Readable::is_sound))
    }

    /// What stands in the way of reading `len` bytes from `offset`.
    pub fn fault(&self, offset: u32, len: u32) -> Option<Fault> {
        let faults = match &self.0 {
            Ok(tries) => Vec::from_iter(tries.iter().map(|it| it.fault(offset, len))),
            Err(fault) => return Some(*fault),
        };
        // A reader goes on to another try for anything but that.
        let taken = faults.iter().find(|fault| matches!(fault, None | Some(Fault::WrongHash)));
        *taken.or(faults.first())?
    }
}

impl Readable {
    fn is_sound(&self) -> bool {
        self.damaged.is_empty() && self.false_chunks.is_empty()
    }

    fn fault(&self, offset: u32, len: u32) -> Option<Fault> {
        if !self.layout.holds(offset, len) {
            return Some(Fault::NoBytes);
        }
        if self.false_chunks.iter().any(|it| it.offset < offset + len && offset < it.offset + it.len) {
            return Some(Fault::WrongHash);
        }
        let (blocks, damaged) = (blocks_of(offset, len), &self.damaged);
        let first = damaged.get(damaged.partition_point(|&block| block < blocks.start));
        first.filter(|block| blocks.contains(block)).map(|&block| Fault::Damaged(Damage::Block(block)))
    }
}

/// Blocks. Collection goes on meanwhile, so a fault counts only if a file needs those bytes *afterwards*.
pub fn scrub(
    store: &Store,
    packs: impl IntoIterator<Item = PackId>,
    depth: Depth,
) -> Result<FxHashMap<PackId, Condition>, StoreError> {
    let examine = async |pack| match store.objects.in_time(examine(&store.objects, pack, depth)).await? {
        Ok(tries) => {
            let is_stand_in = |it: &&Readable| !it.key.is_first() && it.is_sound() && it.layout.is_whole();
            let stand_in = tries.iter().find(is_stand_in).map(|it| it.key);
            let is_due = depth == Depth::Confirmed
                && pack.is_shared()
                && (stand_in.is_some() || has_damaged_second_copy(&store.objects, pack).await);
            let may_vanish =
                is_due && !confirm(&store.objects, pack).await && stand_in.is_some_and(Key::is_later);
            Ok((pack, Condition(if may_vanish { Err(Fault::Unconfirmed) } else { Ok(tries) })))
        }
        Err(Failure::NotFound) => store.objects.probe().await.map(|()| (pack, Condition(Err(Fault::NoPack)))),
        Err(Failure::Damaged(damage)) => Ok((pack, Condition(Err(Fault::Damaged(damage))))),
        Err(Failure::Store(error)) => Err(error),
    };
    store.probe()?;
    store
        .runtime()
        .block_on(stream::iter(packs).map(examine).buffer_unordered(CONCURRENT_PACKS).try_collect())
}

async fn has_damaged_second_copy(objects: &Objects, pack: PackId) -> bool {
    let second = objects.in_time(SecondCopy::of(objects, pack)).await.flatten();
    second.is_ok_and(|it| it.damaged().next().is_some())
}

async fn examine(objects: &Objects, pack: PackId, depth: Depth) -> Result<Vec<Readable>, Failure> {
    let (mut tries, mut found) = (Tries::new(objects, pack, Some(TryId::FIRST)), Vec::new());
    // Only a resident pack's tries may end in different places.
    let has_all = |it: &Readable| it.is_sound() && it.layout.is_whole() && !pack.is_resident();
    while !found.last().is_some_and(has_all)
        && let Some(readable) = tries.next(|key| examine_try(objects, key, depth)).await?
    {
        found.push(readable);
    }
    Ok(found)
}

async fn examine_try(objects: &Objects, key: Key, depth: Depth) -> Result<Readable, Failure> {
    let ((layout, object_bytes), pack) = (fetch::layout(objects, key).await?, key.pack);
    objects.fetch_endorsement(key).await?;
    let (mut damaged, mut to_hash) = (Vec::new(), Vec::new());
    let is_hashed = depth != Depth::Headers && pack.is_shared();
    // An object of the wrong size is known to be damaged; reading it tells which files that hurts.
    if depth != Depth::Headers || object_bytes != layout.object_bytes() {
        let mut known = Some(layout.clone().into());
        for index in 0..layout.block_count().div_ceil(SEGMENT_BLOCKS) {
            let id = SegmentId { pack, index };
            let segment = match fetch::segment_in(objects, key, id, &mut known).await {
                // Readers still get the other segments.
                Err(Failure::Damaged(Damage::Unreadable)) => {
                    Segment::decode(objects.checksum_seed(key), id, &layout, Bytes::new())
                }
                segment => segment?,
            };
            damaged.extend(
                id.blocks()
                    .zip(&segment.blocks)
                    .filter(|(_, block)| **block == Block::Damaged)
                    .map(|(n, _)| n),
            );
            if is_hashed {
                to_hash.resize(id.blocks().start as usize, Block::Hole);
                to_hash.extend(segment.blocks);
            }
        }
    }
    let mut false_chunks = Vec::new();
    if is_hashed {
        let contents = Contents::of_blocks(key, &layout, to_hash);
        false_chunks.extend(list_in(&contents).into_iter().flatten().filter(|it| contents.belies(it)));
    }
    Ok(Readable { key, layout, damaged, false_chunks })
}

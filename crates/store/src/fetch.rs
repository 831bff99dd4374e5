//! Fetching one segment of a pack, whatever compaction has done to it or is doing.

use std::ops::Range;
use std::sync::Arc;

use deputy_proto::PackId;

use crate::backend::MARKS;
use crate::backend::Slice;
use crate::format::{Block, ChecksumSeed, Damage, Layout, blocks_of, merge, signing_bytes};
use crate::key::{Key, TryId};
use crate::store::Objects;
use crate::tries::{Failure, Tries};

/// Packs are fetched and cached a megabyte at a time.
pub const SEGMENT_BLOCKS: u32 = 256;
/// Enough for the header of any pack of up to 16 MiB. A longer header takes a second request.
const HEADER_GUESS_BYTES: u64 = 16 << 10;
/// The same for a signed pack of up to 10 MiB.
const SIGNED_HEADER_GUESS_BYTES: u64 = HEADER_GUESS_BYTES + signing_bytes(8 * SEGMENT_BLOCKS) as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SegmentId {
    pub pack: PackId,
    pub index: u32,
}

impl SegmentId {
    pub fn blocks(self) -> Range<u32> {
        self.index * SEGMENT_BLOCKS..(self.index + 1) * SEGMENT_BLOCKS
    }
}

pub struct Segment {
    /// Any that are left off the end are holes.
    pub blocks: Vec<Block>,
    /// How many segments the pack seems to have. Only read-ahead may rely on it.
    pub segments_in_pack: u32,
    pub stored_bytes: usize,
}

impl Segment {
    /// `stored` is what the object has in the segment's place.
    pub fn decode(seed: ChecksumSeed, id: SegmentId, layout: &Layout, stored: bytes::Bytes) -> Segment {
        let blocks = id.blocks().start..id.blocks().end.min(layout.block_count());
        Segment {
            stored_bytes: stored.len(),
            blocks: layout.decode_blocks(seed, blocks, stored),
            segments_in_pack: blocks_of(0, layout.content_bytes()).end.div_ceil(SEGMENT_BLOCKS),
        }
    }

    pub fn is_intact(&self) -> bool {
        !self.blocks.contains(&Block::Damaged)
    }

    fn merged(mut self, other: Segment) -> Segment {
        merge(&mut self.blocks, other.blocks);
        self.segments_in_pack = self.segments_in_pack.max(other.segments_in_pack);
        self.stored_bytes += other.stored_bytes;
        self
    }
}

/// The try in which a pack is likely to be found, and what its header said, if that was ever read.
#[derive(Clone, Default)]
pub struct Place {
    pub id: TryId,
    pub layout: Option<Arc<Layout>>,
}

pub struct Fetched {
    pub segment: Segment,
    /// Where it was first found.
    pub place: Place,
    /// Whether some try is damaged or lost, though another may have made up for it.
    pub has_met_harm: bool,
}

/// Which tries a fetch looks at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// For reading ahead, where the pack itself is a guess.
    Likely,
    /// As many as it takes to find the segment without damage.
    Any,
    /// After an override, one may have what is a hole in another.
    All,
}

/// One attempt at a segment. Without a `likely` place it begins with a listing.
pub async fn segment(
    objects: &Objects,
    id: SegmentId,
    scope: Scope,
    likely: Option<Place>,
) -> Result<Fetched, Failure> {
    let read = |key: Key| {
        let mut layout = likely.as_ref().filter(|it| it.id == key.id).and_then(|it| it.layout.clone());
        async move { Ok((segment_in(objects, key, id, &mut layout).await?, Place { id: key.id, layout })) }
    };
    let likely_id = likely.as_ref().map(|it| it.id);
    if scope == Scope::Likely {
        let (segment, place) = read(Key { pack: id.pack, id: likely_id.unwrap_or_default() }).await?;
        return Ok(Fetched { has_met_harm: !segment.is_intact(), segment, place });
    }
    let mut tries = Tries::new(objects, id.pack, likely_id);
    let (mut segment, place) = tries.next(read).await?.ok_or(Failure::NotFound)?;
    let was_damaged = !segment.is_intact();
    while (scope == Scope::All || !segment.is_intact())
        && let Some((other, _)) = tries.next(read).await?
    {
        segment = segment.merged(other);
    }
    Ok(Fetched { segment, place, has_met_harm: was_damaged || tries.has_met_harm() })
}

/// The segment as one try has it. `layout` is what its header last said, if that was ever read, and is brought up to date.
pub async fn segment_in(
    objects: &Objects,
    key: Key,
    id: SegmentId,
    layout: &mut Option<Arc<Layout>>,
) -> Result<Segment, Failure> {
    let segment = match layout {
        Some(known) => Some(segment_under(objects, key, id, known).await?),
        None if key.is_first() && !key.pack.is_signed() => segment_if_whole(objects, key, id).await?,
        None => None,
    };
    let segment = match segment.filter(Segment::is_intact) {
        Some(segment) => segment,
        None => {
            let (current, _) = self::layout(objects, key).await?;
            segment_under(objects, key, id, layout.insert(Arc::new(current))).await?
        }
    };
    objects.check_endorsement(key, id, segment).await
}

/// The first damage that an attempt at segment `id` met.
pub fn damage_in(id: SegmentId, result: &Result<Arc<Segment>, Failure>) -> Option<Damage> {
    match result {
        Ok(segment) => {
            let damaged = id.blocks().zip(&segment.blocks).find(|(_, block)| **block == Block::Damaged);
            damaged.map(|(number, _)| Damage::Block(number))
        }
        Err(Failure::Damaged(damage)) => Some(*damage),
        Err(Failure::NotFound | Failure::Store(_)) => None,
    }
}

/// Reads a try's header. Also returns the size of the object.
pub async fn layout(objects: &Objects, key: Key) -> Result<(Layout, u64), Failure> {
    let mut wanted = if key.pack.is_signed() { SIGNED_HEADER_GUESS_BYTES } else { HEADER_GUESS_BYTES };
    loop {
        let slice = get(objects, key, 0..wanted).await?;
        match Layout::parse(objects.checksum_seed(key), &slice.bytes) {
            Ok(layout) => return Ok((layout, slice.object_bytes)),
            Err(Damage::Short { header_bytes }) if header_bytes as u64 > wanted => {
                wanted = header_bytes as u64
            }
            Err(damage) => return Err(Failure::Damaged(damage)),
        }
    }
}

/// Most packs are never compacted, and then one request does.
async fn segment_if_whole(objects: &Objects, key: Key, id: SegmentId) -> Result<Option<Segment>, Failure> {
    let slice = get(objects, key, Layout::whole(u32::MAX).locate(id.blocks())).await?;
    let layout = Layout::guess(slice.object_bytes).filter(|_| !slice.bytes.is_empty());
    Ok(layout.map(|layout| Segment::decode(objects.checksum_seed(key), id, &layout, slice.bytes)))
}

async fn segment_under(
    objects: &Objects,
    key: Key,
    id: SegmentId,
    layout: &Layout,
) -> Result<Segment, Failure> {
    let place = layout.locate(id.blocks());
    let stored = if place.is_empty() { Default::default() } else { get(objects, key, place).await?.bytes };
    Ok(Segment::decode(objects.checksum_seed(key), id, layout, stored))
}

pub async fn get(objects: &Objects, key: Key, range: Range<u64>) -> Result<Slice, Failure> {
    // Whether marks may be judged depends on those beside them.
    if key.pack.shard == MARKS {
        return objects.get(key, range).await.map_err(Failure::Store)?.ok_or(Failure::NotFound);
    }
    objects.get_or_judge(key, range).await
}

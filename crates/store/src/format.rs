//! A pack as it is stored: a header, then blocks, each followed by its checksum. No I/O happens here.
//!
//! ```text
//! "DPAK"  version:u32  len:u32  runs:u32  (first:u32 end:u32) * runs  checksum:u64      little-endian
//! (bytes  checksum:u64) for each block in each run
//! ```
//!
//! Block `n` holds the pack's bytes from `n * BLOCK_BYTES`. Only the last is short, and it always is, even
//! if that leaves it empty: so a pack cannot be cut off unnoticed. Blocks in no run are holes, left by
//! compaction, or where a resident pack had no live bytes.
//!
//! A block's checksum covers the cluster, the key and the block's number. **Whatever passes it is the right
//! bytes, however they were found.** Readers therefore guess the layout and read the header only when the
//! guess fails. No two tries are alike, so a store that places objects by their contents puts a repeat somewhere else.
//!
//! Anybody can compute a checksum. So a pack whose name says that it is [signed](PackId::signed) has version 2. Its header has the
//! BLAKE3 hash of each block after the runs, and then a server's signature. Its layout is never guessed.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use deputy_net::SIGNATURE_BYTES;
use deputy_proto::{ChunkHash, PackId, Resident};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::blocks::CHECKSUM_BYTES;
pub use crate::blocks::{BLOCK_BYTES, SLOT_BYTES, blocks_of};
use crate::notary::Notary;
use crate::{BlockSet, Key};

const MAGIC: &[u8; 4] = b"DPAK";
const VERSION: u32 = 1;
const SIGNED_VERSION: u32 = 2;
const FIXED_HEADER_BYTES: usize = 16;
const RUN_BYTES: usize = 8;
const HASH_BYTES: usize = size_of::<ChunkHash>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("it is not a pack")]
    NotAPack,
    #[error("it has format version {0}, and this program reads {VERSION} and {SIGNED_VERSION}")]
    Version(u32),
    #[error("it ends inside its header of {header_bytes} bytes")]
    Short { header_bytes: usize },
    #[error("its header is corrupt, or is another pack's")]
    Header,
    #[error("no server of this cluster has signed it")]
    Unsigned,
    #[error("block {0} is unreadable, is cut off or fails its checksum")]
    Block(u32),
    #[error("the store cannot read it")]
    Unreadable,
}

/// Seeds a pack's checksums, so that they pass only in that try at that pack of that cluster.
#[derive(Clone, Copy, Debug)]
pub struct ChecksumSeed<'a> {
    seed: u64,
    is_signed: bool,
    notary: Option<Notary<'a>>,
}

impl<'a> ChecksumSeed<'a> {
    pub fn new(cluster: &str, key: Key) -> ChecksumSeed<'a> {
        let PackId { shard, session, batch } = key.pack;
        let later = if key.is_first() { String::new() } else { format!("/{}", key.id) };
        let identity = format!("{cluster}/{shard}/{session}/{batch}{later}");
        let seed = xxh3_64_with_seed(identity.as_bytes(), VERSION.into());
        ChecksumSeed { seed, is_signed: key.pack.is_signed(), notary: None }
    }

    pub(crate) fn with_notary(self, notary: Option<Notary<'a>>) -> ChecksumSeed<'a> {
        ChecksumSeed { notary, ..self }
    }

    fn version(self) -> u32 {
        if self.is_signed { SIGNED_VERSION } else { VERSION }
    }

    /// `block` is `None` for the header.
    fn checksum(self, block: Option<u32>, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let seed = xxh3_64_with_seed(&block.unwrap_or(u32::MAX).to_le_bytes(), self.seed);
        xxh3_64_with_seed(bytes, seed).to_le_bytes()
    }

    /// Appends the checksum of `out[start..]`.
    fn append_checksum(self, block: Option<u32>, out: &mut Vec<u8>, start: usize) {
        out.extend(self.checksum(block, &out[start..]));
    }

    fn has_valid_checksum(self, block: Option<u32>, stored: &[u8]) -> bool {
        stored.split_last_chunk().is_some_and(|(bytes, checksum)| self.checksum(block, bytes) == *checksum)
    }
}

/// What a reader finds in one block's place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Block {
    Intact(Bytes),
    /// Compacted away, or past the end.
    Hole,
    Damaged,
}

/// Takes the better of each block, from two tries. Those of a resident pack may end in different places.
pub(crate) fn merge(blocks: &mut Vec<Block>, others: Vec<Block>) {
    let worth = |block: &Block| match block {
        Block::Hole => 0,
        Block::Damaged => 1,
        Block::Intact(bytes) => 2 + bytes.len(),
    };
    blocks.resize(blocks.len().max(others.len()), Block::Hole);
    let pairs = blocks.iter_mut().zip(others);
    pairs.filter(|(block, other)| worth(other) > worth(block)).for_each(|(block, other)| *block = other);
}

/// Which blocks an object holds, and so where each one is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// The bytes that the pack was written with.
    len: u32,
    /// In order, disjoint, none empty, and none past the last block.
    runs: Vec<Range<u32>>,
    /// A signed pack has one for each block that it holds.
    hashes: Option<Vec<ChunkHash>>,
}

impl Layout {
    /// A pack as its client writes it.
    pub fn whole(len: u32) -> Layout {
        Layout { len, runs: std::iter::once(0..len / BLOCK_BYTES + 1).collect(), hashes: None }
    }

    fn all_holes(len: u32) -> Layout {
        Layout { len, runs: Vec::new(), hashes: None }
    }

    /// Whether it has no holes.
    pub fn is_whole(&self) -> bool {
        self.held_before(self.block_count()) == self.block_count()
    }

    /// The layout that an object of this size has if it was never compacted.
    pub fn guess(object_bytes: u64) -> Option<Layout> {
        let body = object_bytes.checked_sub(header_bytes(1) as u64)?;
        let last = (body % SLOT_BYTES).checked_sub(CHECKSUM_BYTES as u64)?;
        u32::try_from(body / SLOT_BYTES * u64::from(BLOCK_BYTES) + last).ok().map(Layout::whole)
    }

    /// Reads the header at the start of `object`.
    pub fn parse(seed: ChecksumSeed, object: &[u8]) -> Result<Layout, Damage> {
        let prefix = |header_bytes| object.get(..header_bytes).ok_or(Damage::Short { header_bytes });
        let mut fixed = prefix(FIXED_HEADER_BYTES)?.strip_prefix(MAGIC).ok_or(Damage::NotAPack)?;
        let (version, len, run_count) = (fixed.get_u32_le(), fixed.get_u32_le(), fixed.get_u32_le());
        let block_count = len / BLOCK_BYTES + 1;
        match version {
            VERSION if seed.is_signed => return Err(Damage::Unsigned),
            VERSION | SIGNED_VERSION => {}
            _ => return Err(Damage::Version(version)),
        }
        if run_count > block_count || version != seed.version() {
            return Err(Damage::Header);
        }
        let header = prefix(header_bytes(run_count as usize))?;
        let mut rest = &header[FIXED_HEADER_BYTES..];
        let runs: Vec<_> = (0..run_count).map(|_| rest.get_u32_le()..rest.get_u32_le()).collect();
        let in_order = runs.iter().flat_map(|run| [run.start, run.end]).is_sorted_by(|a, b| a < b);
        let in_bounds = runs.last().is_none_or(|run| run.end <= block_count);
        if !in_order || !in_bounds {
            return Err(Damage::Header);
        }
        let mut layout = Layout { len, runs, hashes: seed.is_signed.then(Vec::new) };
        let header = prefix(layout.header_bytes())?;
        if !seed.has_valid_checksum(None, header) {
            return Err(Damage::Header);
        }
        if let Some(hashes) = &mut layout.hashes {
            let signed = seed.notary.and_then(|it| it.verify(&header[..header.len() - CHECKSUM_BYTES]));
            let listed =
                &signed.ok_or(Damage::Unsigned)?[FIXED_HEADER_BYTES + layout.runs.len() * RUN_BYTES..];
            hashes.extend(listed.as_chunks().0.iter().copied().map(ChunkHash));
        }
        Ok(layout)
    }

    /// Of a pack that is not signed.
    pub fn header(&self, seed: ChecksumSeed) -> Vec<u8> {
        assert!(!seed.is_signed);
        self.header_for(seed, &[])
    }

    /// Of any pack, given the stored form of all its blocks.
    pub(crate) fn header_for(&self, seed: ChecksumSeed, body: &[u8]) -> Vec<u8> {
        let mut out = MAGIC.to_vec();
        let runs = self.runs.iter().flat_map(|run| [run.start, run.end]);
        [seed.version(), self.len, self.runs.len() as u32]
            .into_iter()
            .chain(runs)
            .for_each(|n| out.put_u32_le(n));
        if seed.is_signed {
            for slot in body.chunks(SLOT_BYTES as usize) {
                out.extend(ChunkHash::of([&slot[..slot.len() - CHECKSUM_BYTES]]).0);
            }
            out.extend(seed.notary.expect("only servers write shared packs").sign(&out));
        }
        seed.append_checksum(None, &mut out, 0);
        out
    }

    pub fn header_bytes(&self) -> usize {
        let held = || self.held_before(self.block_count());
        header_bytes(self.runs.len()) + self.hashes.as_ref().map_or(0, |_| signing_bytes(held()))
    }

    pub fn content_bytes(&self) -> u32 {
        self.len
    }

    /// How many blocks the pack was written with.
    pub fn block_count(&self) -> u32 {
        self.len / BLOCK_BYTES + 1
    }

    /// Whether the object holds all of `len` bytes from `offset`.
    pub fn holds(&self, offset: u32, len: u32) -> bool {
        let blocks = blocks_of(offset, len);
        offset.checked_add(len).is_some_and(|end| end <= self.len)
            && (blocks.is_empty() || self.run_of(blocks.start).is_some_and(|run| blocks.end <= run.end))
    }

    /// The part of the object that has whichever of `blocks` it holds.
    pub fn locate(&self, blocks: Range<u32>) -> Range<u64> {
        self.position(blocks.start)..self.position(blocks.end)
    }

    pub fn object_bytes(&self) -> u64 {
        self.position(self.block_count())
    }

    /// Checks each of `blocks`, given what the object has [in their place](Layout::locate).
    pub fn decode_blocks(&self, seed: ChecksumSeed, blocks: Range<u32>, mut stored: Bytes) -> Vec<Block> {
        let decode = |block| {
            if self.run_of(block).is_none() {
                return Block::Hole;
            }
            let len = self.block_bytes(block);
            let mut slot = stored.split_to(stored.len().min(len + CHECKSUM_BYTES));
            if slot.len() < len + CHECKSUM_BYTES || !seed.has_valid_checksum(Some(block), &slot) {
                return Block::Damaged;
            }
            slot.truncate(len);
            let hash = self.hashes.as_ref().map(|hashes| hashes[self.held_before(block) as usize]);
            let is_true = !seed.is_signed || hash == Some(ChunkHash::of([&slot[..]]));
            if is_true { Block::Intact(slot) } else { Block::Damaged }
        };
        blocks.map(decode).collect()
    }

    /// The stored form of `blocks`, whose bytes are next in `contents`.
    pub fn encode_blocks(&self, seed: ChecksumSeed, blocks: Range<u32>, contents: &mut impl Buf) -> Vec<u8> {
        let place = self.locate(blocks.clone());
        let mut out = Vec::with_capacity((place.end - place.start) as usize);
        for block in blocks.start..blocks.end.min(self.block_count()) {
            let start = out.len();
            out.put(contents.take(self.block_bytes(block)));
            seed.append_checksum(Some(block), &mut out, start);
        }
        out
    }

    fn run_of(&self, block: u32) -> Option<&Range<u32>> {
        self.runs.get(self.runs.partition_point(|run| run.end <= block)).filter(|run| run.contains(&block))
    }

    fn block_bytes(&self, block: u32) -> usize {
        (self.len - block * BLOCK_BYTES).min(BLOCK_BYTES) as usize
    }

    fn held_before(&self, block: u32) -> u32 {
        self.runs.iter().map(|run| block.clamp(run.start, run.end) - run.start).sum()
    }

    /// Where the first block from `block` on begins, or else the object ends.
    fn position(&self, block: u32) -> u64 {
        let last = self.block_count() - 1;
        let has_passed_last = block > last && self.run_of(last).is_some();
        let unfilled = if has_passed_last { BLOCK_BYTES - self.len % BLOCK_BYTES } else { 0 };
        self.header_bytes() as u64 + u64::from(self.held_before(block)) * SLOT_BYTES - u64::from(unfilled)
    }
}

fn header_bytes(runs: usize) -> usize {
    FIXED_HEADER_BYTES + runs * RUN_BYTES + CHECKSUM_BYTES
}

/// What the header of a signed pack with so many `blocks` has beyond any other's.
pub const fn signing_bytes(blocks: u32) -> usize {
    blocks as usize * HASH_BYTES + SIGNATURE_BYTES
}

/// The pack that ends with the last of `parts`, which are in order. Any block that they don't fill is a hole.
pub fn sparse(seed: ChecksumSeed, parts: &[Resident]) -> Vec<u8> {
    let end = |part: &Resident| part.offset + part.bytes.len() as u32;
    let (mut layout, mut kept) = (Layout::all_holes(parts.last().map_or(0, end)), Vec::new());
    for adjoining in parts.chunk_by(|part, next| end(part) == next.offset) {
        let (start, end) = (adjoining[0].offset, end(&adjoining[adjoining.len() - 1]));
        let run = start.div_ceil(BLOCK_BYTES)..end / BLOCK_BYTES + u32::from(end == layout.len);
        if !run.is_empty() {
            let bytes = adjoining.iter().map(|part| &part.bytes[..]).collect::<Vec<_>>().concat();
            kept.push(Bytes::from(bytes).slice((run.start * BLOCK_BYTES - start) as usize..));
            layout.runs.push(run);
        }
    }
    let blocks =
        layout.runs.iter().zip(kept).map(|(run, mut it)| layout.encode_blocks(seed, run.clone(), &mut it));
    [layout.header(seed)].into_iter().chain(blocks).collect::<Vec<_>>().concat()
}

/// The best that some tries of a pack have of each block, from which to make another.
#[derive(Default)]
pub struct Salvage {
    len: u32,
    blocks: Vec<Block>,
}

impl Salvage {
    pub fn of(seed: ChecksumSeed, object: Bytes) -> Result<Salvage, Damage> {
        let layout = Layout::parse(seed, &object)?;
        let stored = object.slice(layout.header_bytes()..);
        Ok(Salvage { len: layout.len, blocks: layout.decode_blocks(seed, 0..layout.block_count(), stored) })
    }

    pub fn add(&mut self, other: Salvage) {
        self.len = self.len.max(other.len);
        merge(&mut self.blocks, other.blocks);
    }

    pub fn has_all(&self, blocks: &BlockSet) -> bool {
        let intact = (0..).zip(&self.blocks).filter(|(_, block)| matches!(block, Block::Intact(_)));
        intact.filter(|&(number, _)| blocks.contains(number)).count() == blocks.count() as usize
    }

    /// An object with holes in place of all blocks but `keep`.
    ///
    /// Fails if one of those is damaged: the fault may be in these copies alone, and must not be made permanent.
    pub fn compact(&self, seed: ChecksumSeed, keep: &BlockSet) -> Result<Vec<u8>, Damage> {
        let (mut layout, mut body) = (Layout::all_holes(self.len), Vec::new());
        for (number, block) in (0..).zip(&self.blocks).filter(|&(number, _)| keep.contains(number)) {
            let bytes = match block {
                Block::Hole => continue,
                Block::Intact(bytes) if number < layout.block_count() => bytes,
                // Or it follows the short block with which another try ends.
                _ => return Err(Damage::Block(number)),
            };
            if bytes.len() < BLOCK_BYTES as usize {
                layout.len = number * BLOCK_BYTES + bytes.len() as u32;
            }
            let start = body.len();
            body.extend_from_slice(bytes);
            seed.append_checksum(Some(number), &mut body, start);
            match layout.runs.last_mut() {
                Some(run) if run.end == number => run.end += 1,
                _ => layout.runs.push(number..number + 1),
            }
        }
        Ok([layout.header_for(seed, &body), body].concat())
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Seq, SessionId, ShardId};
    use proptest::prelude::*;

    use super::*;

    const PACK: PackId = PackId { shard: ShardId(1), session: SessionId(2), batch: Seq(3) };

    const KEY: Key = Key { pack: PACK, id: crate::TryId::FIRST };

    fn compact(seed: ChecksumSeed, object: &[u8], keep: &BlockSet) -> Result<Vec<u8>, Damage> {
        Salvage::of(seed, Bytes::copy_from_slice(object))?.compact(seed, keep)
    }

    fn contents(len: u32) -> Vec<u8> {
        (0..len).map(|at| (at % 251) as u8).collect()
    }

    fn object(seed: ChecksumSeed, contents: &[u8]) -> Bytes {
        let layout = Layout::whole(contents.len() as u32);
        [layout.header(seed), layout.encode_blocks(seed, 0..layout.block_count(), &mut &*contents)]
            .concat()
            .into()
    }

    fn read(seed: ChecksumSeed, layout: &Layout, object: &Bytes, block: u32) -> Block {
        let place = layout.locate(block..block + 1);
        let clamp = |at: u64| object.len().min(at as usize);
        layout
            .decode_blocks(seed, block..block + 1, object.slice(clamp(place.start)..clamp(place.end)))
            .remove(0)
    }

    fn lengths() -> impl Strategy<Value = u32> {
        (0..9u32, prop::sample::select(vec![0, 1, 7, 8, 2000, 4095])).prop_map(|(n, rest)| n * 4096 + rest)
    }

    #[test]
    fn the_stored_bytes_are_pinned() {
        let hex: String =
            object(ChecksumSeed::new("c", KEY), b"hi").iter().map(|b| format!("{b:02x}")).collect();
        assert_eq!(
            hex,
            "4450414b01000000020000000100000000000000010000001aede4833c5d29ee68696bb989b8301e0c00"
        );
    }

    #[test]
    fn another_version_is_named() {
        let seed = ChecksumSeed::new("c", KEY);
        let mut object = object(seed, b"hi").to_vec();
        object[4] = 3;
        assert_eq!(Layout::parse(seed, &object), Err(Damage::Version(3)));
    }

    #[test]
    fn a_block_is_valid_only_in_its_own_place() {
        let (seed, layout) = (ChecksumSeed::new("c", KEY), Layout::whole(2 * BLOCK_BYTES));
        let object = object(seed, &[0; 2 * BLOCK_BYTES as usize]);
        let keys = [Key::first(PackId { batch: Seq(4), ..PACK }), Key { id: KEY.id.successor(1), ..KEY }];
        for other in
            keys.map(|key| ChecksumSeed::new("c", key)).into_iter().chain([ChecksumSeed::new("d", KEY)])
        {
            assert_eq!(read(other, &layout, &object, 0), Block::Damaged);
        }
        assert_eq!(layout.decode_blocks(seed, 1..2, object.slice(header_bytes(1)..)), [Block::Damaged]);
    }

    #[test]
    fn a_salvage_of_tries_that_end_in_different_places_makes_up_no_byte() {
        let (seed, contents) = (ChecksumSeed::new("c", KEY), Bytes::from(contents(20_000)));
        let part =
            |offset: u32, end| Resident { pack: PACK, offset, bytes: contents.slice(offset as usize..end) };
        let salvage_of = |part| Salvage::of(seed, sparse(seed, &[part]).into()).unwrap();
        let mut salvage = salvage_of(part(16_384, 20_000));
        salvage.add(salvage_of(part(0, 5000)));
        let keep = |end| BlockSet::from_iter(std::iter::once(0..end));
        assert_eq!(salvage.compact(seed, &keep(5000)).unwrap(), object(seed, &contents[..5000]));
        assert_eq!(salvage.compact(seed, &keep(20_000)), Err(Damage::Block(4)));
        salvage.add(salvage_of(part(4096, 16_384)));
        assert_eq!(salvage.compact(seed, &keep(20_000)).unwrap(), object(seed, &contents));
    }

    proptest! {
        #[test]
        fn compaction_keeps_offsets_and_a_stale_layout_is_never_wrong(len in lengths(), keep: [u16; 2]) {
            let (seed, contents) = (ChecksumSeed::new("c", KEY), contents(len));
            let mut object = object(seed, &contents);
            let mut stale = Layout::guess(object.len() as u64).unwrap();
            prop_assert_eq!(&stale, &Layout::parse(seed, &object).unwrap());
            for (mask, left) in [(keep[0], keep[0]), (keep[1], keep[0] & keep[1])] {
                let mut set = BlockSet::default();
                (0..16).filter(|n| mask >> n & 1 == 1).for_each(|n| set.insert_bytes(n * BLOCK_BYTES, 1));
                object = compact(seed, &object, &set).unwrap().into();
                let layout = Layout::parse(seed, &object).unwrap();
                prop_assert_eq!(layout.object_bytes(), object.len() as u64);
                for (block, bytes) in (0..).zip(contents.chunks(BLOCK_BYTES as usize)) {
                    let right = Block::Intact(Bytes::copy_from_slice(bytes));
                    let is_kept = left >> block & 1 == 1;
                    prop_assert_eq!(layout.holds(block * BLOCK_BYTES, bytes.len() as u32), is_kept);
                    let found = read(seed, &layout, &object, block);
                    prop_assert_eq!(&found, if is_kept { &right } else { &Block::Hole });
                    let guessed = read(seed, &stale, &object, block);
                    prop_assert!(guessed == found || guessed == Block::Damaged);
                }
                stale = layout;
            }
        }

        #[test]
        fn a_sparse_pack_has_the_blocks_that_its_parts_fill_and_no_made_up_byte(
            pieces in prop::collection::vec((lengths(), any::<bool>()), 1..8),
        ) {
            let (seed, contents) = (ChecksumSeed::new("c", KEY), contents(300_000));
            let (mut parts, mut is_given) = (Vec::new(), Vec::new());
            for (len, is_part) in pieces.into_iter().filter(|it| it.0 > 0) {
                let bytes = Bytes::copy_from_slice(&contents[is_given.len()..][..len as usize]);
                parts.extend(is_part.then_some(Resident { pack: PACK, offset: is_given.len() as u32, bytes }));
                is_given.resize(is_given.len() + len as usize, is_part);
            }
            is_given.truncate(is_given.iter().rposition(|&it| it).map_or(0, |last| last + 1));
            let stored = Bytes::from(sparse(seed, &parts));
            let layout = Layout::parse(seed, &stored).unwrap();
            prop_assert_eq!(layout.object_bytes(), stored.len() as u64);
            for (block, is_given) in (0..).zip(is_given.chunks(BLOCK_BYTES as usize)) {
                let own = Bytes::copy_from_slice(&contents[(block * BLOCK_BYTES) as usize..][..is_given.len()]);
                let expected = if is_given.contains(&false) { Block::Hole } else { Block::Intact(own) };
                prop_assert_eq!(read(seed, &layout, &stored, block), expected);
            }
            if !parts.is_empty() && !is_given.contains(&false) {
                prop_assert_eq!(stored, object(seed, &contents[..is_given.len()]));
            }
        }

        #[test]
        fn any_flipped_bit_or_cut_is_noticed(len in lengths(), at: prop::sample::Index, bit in 0..9u8) {
            let seed = ChecksumSeed::new("c", KEY);
            let mut object = object(seed, &contents(len)).to_vec();
            let at = at.index(object.len());
            if bit == 8 { object.truncate(at) } else { object[at] ^= 1 << bit }
            let mut all = BlockSet::default();
            all.insert_bytes(0, len + 1);
            prop_assert!(compact(seed, &object, &all).is_err());
        }
    }
}

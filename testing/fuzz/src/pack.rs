//! Packs that are compacted, damaged and read under the wrong layout: whatever comes out must be right.

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use deputy_proto::{PackId, Seq, SessionId, ShardId};
use deputy_store::format::{BLOCK_BYTES, Block, ChecksumSeed, Layout, Salvage};
use deputy_store::{BlockSet, Key};

const MAX_BLOCKS: u32 = 6;
/// No two blocks of it are alike.
static CONTENTS: [u8; (MAX_BLOCKS * BLOCK_BYTES) as usize] = {
    let (mut bytes, mut at) = ([0; _], 0);
    while at < bytes.len() {
        bytes[at] = (at % 251) as u8;
        at += 1;
    }
    bytes
};

pub(crate) fn run(input: &[u8]) {
    let pack = PackId { shard: ShardId(0), session: SessionId(1), batch: Seq(1) };
    let seed = ChecksumSeed::new("fuzz", Key::first(pack));
    let _ = Layout::parse(seed, input);
    let _ = mangle(seed, &mut Unstructured::new(input));
}

fn mangle(seed: ChecksumSeed, choices: &mut Unstructured) -> Result<()> {
    let contents = &CONTENTS[..choices.choose_index(CONTENTS.len())?];
    let whole = Layout::whole(contents.len() as u32);
    let mut object =
        [whole.header(seed), whole.encode_blocks(seed, 0..whole.block_count(), &mut &*contents)].concat();
    let mut layouts = vec![whole];
    for _ in 0..choices.int_in_range(0..=4)? {
        let at = choices.int_in_range(0..=object.len())?;
        match choices.choose_index(5)? {
            0 => object.truncate(at),
            1 => {
                object.iter_mut().skip(at % 64).zip(choices.arbitrary::<[u8; 4]>()?).for_each(|(a, b)| *a = b)
            }
            2 => object.iter_mut().skip(at).zip(choices.arbitrary::<[u8; 4]>()?).for_each(|(a, b)| *a ^= b),
            3 => object.extend_from_within(at..),
            _ => {
                let (mut keep, mask) = (BlockSet::default(), choices.arbitrary::<u8>()?);
                (0..8).filter(|n| mask >> n & 1 == 1).for_each(|n| keep.insert_bytes(n * BLOCK_BYTES, 1));
                let salvage = Salvage::of(seed, object.clone().into());
                object = salvage.and_then(|it| it.compact(seed, &keep)).unwrap_or(object);
                layouts.extend(Layout::parse(seed, &object));
            }
        }
    }
    layouts.extend(Layout::guess(object.len() as u64));
    let (object, first) = (Bytes::from(object), choices.int_in_range(0..=MAX_BLOCKS)?);
    for layout in layouts {
        let place = layout.locate(first..2 * MAX_BLOCKS);
        let [start, end] = [place.start, place.end].map(|at| object.len().min(at as usize));
        for (n, block) in (first as usize..).zip(layout.decode_blocks(
            seed,
            first..2 * MAX_BLOCKS,
            object.slice(start..end),
        )) {
            if let Block::Intact(bytes) = block {
                assert!(bytes == contents.chunks(BLOCK_BYTES as usize).nth(n).unwrap_or_default());
            }
        }
    }
    Ok(())
}

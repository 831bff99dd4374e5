//! Reading and writing a pack in one request, with no cache and no waiting, as servers do.

use std::sync::Arc;

use bytes::Bytes;
use deputy_proto::{Chunk, ChunkHash, PackId, Resident, decode};
use futures_util::future::{self, OptionFuture};
use serde::de::DeserializeOwned;

use crate::fetch;
use crate::format::{BLOCK_BYTES, Block, Damage, Layout, blocks_of, merge, signing_bytes, sparse};
use crate::key::{Key, NewKey, TryId};
use crate::parts::{Parts, join};
use crate::store::Objects;
use crate::tries::{Failure, Tries};
use crate::{Store, StoreError, shared};

/// Enough for the census of a terabyte of shared packs.
const MAX_CENSUS_BYTES: u32 = 64 << 20;

/// The start of a pack, or all of it.
#[derive(Default)]
pub struct Contents {
    blocks: Vec<Block>,
    len: u32,
    is_compacted: bool,
    is_first_try: bool,
}

impl Contents {
    /// About the first `max_bytes` of `pack`: at least that many, unless it has been compacted.
    pub async fn read(objects: &Objects, pack: PackId, max_bytes: u32) -> Result<Contents, Failure> {
        let mut tries = Tries::new(objects, pack, Some(TryId::FIRST));
        let read = |key| Contents::of_try(objects, key, max_bytes);
        let mut contents = tries.next(read).await?.ok_or(Failure::NotFound)?;
        while !contents.is_intact()
            && let Some(other) = tries.next(read).await?
        {
            merge(&mut contents.blocks, other.blocks);
            contents.len = contents.len.max(other.len);
            contents.is_compacted &= other.is_compacted;
            contents.is_first_try = false;
        }
        Ok(contents)
    }

    pub async fn of_try(objects: &Objects, key: Key, max_bytes: u32) -> Result<Contents, Failure> {
        let (seed, wanted) = (objects.checksum_seed(key), blocks_of(0, max_bytes));
        let most_blocks = Layout::whole(max_bytes.max(shared::MAX_BYTES)).block_count();
        let signing = if key.pack.is_signed() { signing_bytes(most_blocks) as u64 } else { 0 };
        let end = Layout::whole(u32::MAX).locate(wanted.clone()).end + signing;
        let object = fetch::get(objects, key, 0..end).await?.bytes;
        let layout = Layout::parse(seed, &object).map_err(Failure::Damaged)?;
        let blocks = 0..wanted.end.min(layout.block_count());
        let stored = object.slice(layout.locate(blocks.clone()).start as usize..);
        let contents = Contents::of_blocks(key, &layout, layout.decode_blocks(seed, blocks, stored));
        Ok(Contents { len: contents.len.min(max_bytes), ..contents })
    }

    /// For a caller that has read the try already. `blocks` begin with its first.
    pub fn of_blocks(key: Key, layout: &Layout, blocks: Vec<Block>) -> Contents {
        Contents {
            blocks,
            len: layout.content_bytes(),
            is_compacted: !layout.is_whole(),
            is_first_try: key.is_first(),
        }
    }

    pub(crate) fn len(&self) -> u32 {
        self.len
    }

    pub fn is_compacted(&self) -> bool {
        self.is_compacted
    }

    /// Whether every block that was read is there, and intact.
    pub fn is_intact(&self) -> bool {
        self.blocks.iter().all(|block| matches!(block, Block::Intact(_)))
    }

    /// `None` for each that is not intact.
    pub fn blocks(&self) -> impl Iterator<Item = Option<&[u8]>> {
        self.blocks.iter().map(|block| if let Block::Intact(bytes) = block { Some(&bytes[..]) } else { None })
    }

    /// Whether that chunk's bytes pass their checksums, and do not have its hash.
    pub fn belies(&self, chunk: &Chunk) -> bool {
        self.slice(chunk.offset, chunk.len).is_some_and(|it| ChunkHash::of([&it[..]]) != chunk.hash)
    }

    /// Whether nothing has come from any other.
    pub fn is_first_try(&self) -> bool {
        self.is_first_try
    }

    /// As many of the first `max_bytes` as come before any damage.
    pub fn intact_start(&self, max_bytes: u32) -> Bytes {
        let blocks = self.blocks.iter().take_while(|block| matches!(block, Block::Intact(_))).count() as u32;
        self.slice(0, (blocks * BLOCK_BYTES).min(self.len).min(max_bytes)).unwrap_or_default()
    }

    /// `None` unless all those bytes are there, and intact.
    pub fn slice(&self, offset: u32, len: u32) -> Option<Bytes> {
        let intact = |block| match self.blocks.get(block as usize) {
            Some(Block::Intact(bytes)) => Some(bytes),
            _ => None,
        };
        offset.checked_add(len).filter(|&end| end <= self.len)?;
        join(blocks_of(offset, len).map_while(intact), (offset % BLOCK_BYTES) as usize, len as usize)
    }
}

impl Objects {
    /// `None` if it is missing or damaged, unless the store says that it can't read it.
    pub async fn read_posted<T: DeserializeOwned>(&self, name: PackId) -> Result<Option<T>, Failure> {
        let mut tries = Tries::new(self, name, None);
        match tries.next(|key| Contents::of_try(self, key, MAX_CENSUS_BYTES)).await {
            Ok(highest) => Ok(highest.and_then(|it| decode(&it.slice(0, it.len())?).ok())),
            Err(failure @ (Failure::Store(_) | Failure::Damaged(Damage::Unreadable))) => Err(failure),
            Err(Failure::NotFound | Failure::Damaged(_)) => Ok(None),
        }
    }
}

pub async fn write(objects: &Objects, new: NewKey, parts: Vec<Bytes>) -> Result<Key, StoreError> {
    let object = encoded(objects, new.key(), parts);
    objects.put(new, object).await
}

/// Writes a new shared pack, and its mirror beside it. Only the first is read back whole, since either will do.
pub async fn write_twice(objects: &Objects, pack: PackId, parts: Vec<Bytes>) -> Result<(), StoreError> {
    let mirror = NewKey::mirror(pack).map(|new| {
        let object = encoded(objects, new.key(), parts.clone());
        objects.upload(new, object)
    });
    let (first, mirror) =
        future::join(write(objects, NewKey::first(pack), parts), OptionFuture::from(mirror)).await;
    first.and(mirror.transpose()).map(drop)
}

fn encoded(objects: &Objects, key: Key, parts: Vec<Bytes>) -> Vec<Bytes> {
    let (parts, seed) = (Parts::new(parts), objects.checksum_seed(key));
    let layout = Layout::whole(parts.len() as u32);
    let blocks = layout.encode_blocks(seed, 0..layout.block_count(), &mut parts.reader());
    vec![layout.header_for(seed, &blocks).into(), blocks.into()]
}

/// Writes a try of `pack` that takes the place of all others but its mirror.
pub async fn replace(objects: &Arc<Objects>, pack: PackId, parts: Vec<Bytes>) -> Result<(), StoreError> {
    supersede(objects, pack, all_keys(objects, pack).await?, parts).await
}

/// Writes a try of `pack` that takes the place of those `old` ones.
pub async fn supersede(
    objects: &Arc<Objects>,
    pack: PackId,
    mut old: Vec<Key>,
    parts: Vec<Bytes>,
) -> Result<(), StoreError> {
    let new = NewKey::later(pack, &old);
    let key = new.key();
    let confirmed = write(objects, new, parts).await.inspect_err(|_| objects.discard(key))?;
    old.retain(|&key| confirmed.outranks(key));
    objects.delete_keys(&old).await
}

/// The first is among them, whether or not it is there. The mirror is not.
pub async fn all_keys(objects: &Objects, pack: PackId) -> Result<Vec<Key>, StoreError> {
    Ok([Key::first(pack)].into_iter().chain(objects.later_tries(pack).await?).collect())
}

impl Store {
    /// Tries once, in the background, to write a resident pack. Tells `done` whether it is durable.
    ///
    /// The try `is_first` if the caller knows that nobody has made one, or will take another for the first.
    pub fn shelve(
        &self,
        pack: PackId,
        is_first: bool,
        parts: Vec<Resident>,
        done: impl FnOnce(bool) + Send + 'static,
    ) {
        let objects = self.objects.clone();
        self.runtime().spawn(async move {
            let new = if is_first { NewKey::first(pack) } else { NewKey::later(pack, &[]) };
            let (key, object) = (new.key(), sparse(objects.checksum_seed(new.key()), &parts));
            let written = objects.in_time(objects.put(new, vec![object.into()])).await.flatten();
            if let Err(error) = &written {
                tracing::debug!(%pack, %error, "cannot shelve a pack");
                objects.discard(key);
            }
            done(written.is_ok());
        });
    }
}

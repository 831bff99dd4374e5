//! One round of collection for one shard: list the store, mark from a snapshot, then delete and compact.
//!
//! A pack is touched only if the snapshot shows that its batch is applied or never will be. From then on the
//! part of it that files use can only shrink. So *any* snapshot of committed state will do, however old, and
//! collectors need not exclude each other: a deposed leader's, paused for an hour, still deletes only what is
//! dead and keeps everything that is live. At worst it brings garbage back for the next round. So does an
//! upload that was sent twice, if the slower write lands after a round.

use std::time::{Duration, Instant};

use deputy_proto::{Extent, PackId, ShardId};
use futures_util::{StreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::backend::{Listing, pack_name};
use crate::format::{self, SLOT_BYTES};
use crate::{BlockSet, Store, StoreError};

/// A rewrite must save at least this, and half the object.
const MIN_SAVING_BYTES: u64 = 64 << 10;
/// A rewrite holds the object in memory. No well-behaved client makes one this large.
const MAX_REWRITE_BYTES: u64 = 128 << 20;
const CONCURRENT_REWRITES: usize = 4;
/// No rewrite starts later in a round than this, so that deleting never falls far behind.
const REWRITING_TIME: Duration = Duration::from_secs(10);

/// A shard's committed state at one moment.
pub trait ShardSnapshot {
    /// Whether the batch that `pack` is named for could still be applied.
    fn may_yet_claim(&self, pack: PackId) -> bool;
    /// The extents of every file, those that are removed but open included.
    fn extents(&self) -> impl Iterator<Item = Extent>;
}

/// What a round did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Round {
    /// Packs in the store when the round began, and their size.
    pub packs: u64,
    pub stored_bytes: u64,
    pub deleted: u64,
    pub compacted: u64,
    pub freed_bytes: u64,
    /// Packs that are mostly dead, and wait for a later round.
    pub deferred: u64,
    /// The part that costs the same whether or not there is garbage.
    pub marking_time: Duration,
}

pub struct Sweeper {
    store: Store,
    shard: ShardId,
    /// Packs that were mostly dead last round. Only these are compacted: the rest of a tree that is being
    /// removed will be gone by the next round, and rewriting it would be wasted.
    sparse: FxHashSet<PackId>,
    /// Packs that are too damaged to compact. They go when their files do.
    damaged: FxHashSet<PackId>,
}

struct Settled {
    stored_bytes: u64,
    live: BlockSet,
}

impl Settled {
    fn saving_bytes(&self) -> u64 {
        self.stored_bytes.saturating_sub(u64::from(self.live.count()) * SLOT_BYTES)
    }

    fn is_mostly_dead(&self) -> bool {
        self.stored_bytes <= MAX_REWRITE_BYTES
            && self.saving_bytes() >= MIN_SAVING_BYTES.max(self.stored_bytes / 2)
    }
}

impl Sweeper {
    pub fn new(store: Store, shard: ShardId) -> Sweeper {
        Sweeper { store, shard, sparse: FxHashSet::default(), damaged: FxHashSet::default() }
    }

    /// Blocks for one round. `snapshot` is dropped before anything is changed, since the shard has to copy
    /// whatever it changes meanwhile; without one, nothing is done.
    pub fn sweep<C: ShardSnapshot>(
        &mut self,
        snapshot: impl FnOnce() -> Option<C>,
    ) -> Result<Round, StoreError> {
        let (runtime, objects, started) = (self.store.runtime(), &self.store.objects, Instant::now());
        let Listing { packs: listed, mut temp_files } = runtime.block_on(objects.list(self.shard))?;
        let stored_bytes = listed.iter().map(|(_, bytes)| bytes).sum();
        let mut round = Round { packs: listed.len() as u64, stored_bytes, ..Round::default() };
        let Some(snapshot) = (listed.len() + temp_files.len() > 0).then(snapshot).flatten() else {
            return Ok(round);
        };
        // A pack that a rewrite is replacing may be missing from the listing, and must not be taken for dead.
        let unlisted = temp_files.iter().map(|temp_file| (temp_file.pack, 0));
        let mut settled = mark(snapshot, unlisted.chain(listed));
        round.marking_time = started.elapsed();

        // A live pack's temporary file stays: its name would be reused, and a rewrite that was only paused
        // would then move another's half-written file into place.
        temp_files.retain(|temp_file| settled.get(&temp_file.pack).is_some_and(|pack| pack.live.is_empty()));
        let dead: Vec<_> = settled.extract_if(|_, pack| pack.live.is_empty()).collect();
        let names = temp_files.into_iter().map(|it| it.name).chain(dead.iter().map(|(id, _)| pack_name(*id)));
        runtime.block_on(objects.delete(self.shard, names.collect()))?;
        round.deleted = dead.len() as u64;
        round.freed_bytes = dead.iter().map(|(_, pack)| pack.stored_bytes).sum();

        self.damaged.retain(|id| settled.contains_key(id));
        settled.retain(|id, pack| pack.is_mostly_dead() && !self.damaged.contains(id));
        self.compact(&settled, &mut round)?;
        Ok(round)
    }

    fn compact(&mut self, sparse: &FxHashMap<PackId, Settled>, round: &mut Round) -> Result<(), StoreError> {
        let before = std::mem::replace(&mut self.sparse, sparse.keys().copied().collect());
        let mut ripe: Vec<_> = sparse.iter().filter(|(id, _)| before.contains(id)).collect();
        ripe.sort_by_cached_key(|(_, pack)| std::cmp::Reverse(pack.saving_bytes()));
        let (objects, started) = (&self.store.objects, Instant::now());
        let rewrite = async |(&id, pack): (&PackId, &Settled)| {
            let Some(old) = objects.get(id, 0..MAX_REWRITE_BYTES).await? else { return Ok((id, Ok(0))) };
            let new = match format::compact(objects.checksum_seed(id), &old.bytes, &pack.live) {
                Ok(new) => new,
                Err(damage) => return Ok((id, Err(damage))),
            };
            let saved_bytes = old.bytes.len().saturating_sub(new.len()) as u64;
            objects.put(id, vec![new.into()]).await.map(|()| (id, Ok(saved_bytes)))
        };
        let in_time = ripe.into_iter().take_while(|_| started.elapsed() < REWRITING_TIME);
        let rewrites = stream::iter(in_time).map(rewrite).buffer_unordered(CONCURRENT_REWRITES);
        for result in self.store.runtime().block_on(rewrites.collect::<Vec<Result<_, StoreError>>>()) {
            match result? {
                (_, Ok(saved_bytes)) => {
                    round.compacted += 1;
                    round.freed_bytes += saved_bytes;
                }
                (id, Err(damage)) => {
                    tracing::error!(object = %objects.path(id), %damage, "a pack is damaged");
                    self.damaged.insert(id);
                }
            }
        }
        round.deferred = sparse.len() as u64 - round.compacted;
        Ok(())
    }
}

/// Those of `packs` that no batch can point a file into any more, with the blocks that files use.
fn mark(
    snapshot: impl ShardSnapshot,
    packs: impl Iterator<Item = (PackId, u64)>,
) -> FxHashMap<PackId, Settled> {
    let mut settled: FxHashMap<_, _> = packs
        .filter(|(id, _)| !snapshot.may_yet_claim(*id))
        .map(|(id, stored_bytes)| (id, Settled { stored_bytes, live: BlockSet::default() }))
        .collect();
    snapshot.extents().for_each(|extent| {
        if let Some(pack) = settled.get_mut(&extent.pack) {
            pack.live.insert_bytes(extent.pack_offset, extent.len);
        }
    });
    settled
}

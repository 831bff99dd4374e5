//! One round of collection for one shard: list the store, mark from a snapshot, then delete and compact.
//!
//! A pack is touched only if the snapshot shows that its batch is applied or never will be. From then on the
//! part of it that files use can only shrink. So *any* snapshot of committed state will do, however old, and
//! collectors need not exclude each other: a deposed leader's, paused for an hour, still deletes only what is
//! dead and keeps everything that is live. At worst it brings garbage back for the next round. So does an
//! upload that was sent twice, if the slower write lands after a round.
//!
//! Shared packs need a [`Census`] of every shard, and the collectors exchange those through the store. The collector of
//! the index's shard lists the shared packs, and its census tells the others which to count and which to retire.
//! It alone reads all censuses, deletes and compacts. Nobody waits for anybody: a late census only makes it later.

use std::time::{Duration, Instant};

use deputy_proto::{Extent, INDEX_SHARD, PackId, Retired, ShardId, Stock};
use futures_util::{StreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::backend::{Listing, pack_name};
use crate::format;
use crate::{BlockSet, Census, Store, StoreError, Usage};

/// A rewrite holds the object in memory. No well-behaved client makes one this large.
const MAX_REWRITE_BYTES: u64 = 128 << 20;
const CONCURRENT_REWRITES: usize = 4;
/// No rewrite starts later in a round than this, so that deleting never falls far behind.
const REWRITING_TIME: Duration = Duration::from_secs(10);

/// A shard's committed state at one moment.
pub trait ShardSnapshot {
    /// Whether the batch that `pack` is named for could still be applied.
    fn may_yet_claim(&self, pack: PackId) -> bool;
    fn retired(&self) -> &Retired;
    /// The extents of every file, those that are removed but open included.
    fn extents(&self) -> impl Iterator<Item = Extent>;
}

/// What the collector needs of a replica.
pub trait Source {
    /// Whether collecting is this replica's job. Two may think so at once; it only wastes effort.
    fn is_leading(&mut self) -> bool;
    fn snapshot(&mut self) -> Option<impl ShardSnapshot>;
    /// Asks the shard to retire `packs` too. A later snapshot shows whether it has.
    fn retire(&mut self, packs: &Retired);
    /// Tells the index of every shared pack.
    fn take_stock(&mut self, stock: Vec<Stock>);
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
    shards: u16,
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
    fn is_worth_rewriting(&self) -> bool {
        self.stored_bytes <= MAX_REWRITE_BYTES && self.live.is_little_of(self.stored_bytes)
    }
}

impl Sweeper {
    /// For `shard`, which is one of `shards`.
    pub fn new(store: Store, shard: ShardId, shards: u16) -> Sweeper {
        Sweeper { store, shard, shards, sparse: FxHashSet::default(), damaged: FxHashSet::default() }
    }

    pub(crate) fn shard(&self) -> ShardId {
        self.shard
    }

    /// Blocks for one round. The snapshot is dropped before anything is changed, since the shard has to copy
    /// whatever it changes meanwhile; without one, nothing is done.
    pub fn sweep(&mut self, source: &mut impl Source) -> Result<Round, StoreError> {
        let (store, started) = (self.store.clone(), Instant::now());
        let private = store.runtime().block_on(store.objects.list(self.shard))?;
        let shared = if self.shard == INDEX_SHARD { store.list_shared()? } else { Listing::default() };
        let stored_bytes = private.packs.iter().chain(&shared.packs).map(|(_, bytes)| bytes).sum();
        let packs = (private.packs.len() + shared.packs.len()) as u64;
        let mut round = Round { packs, stored_bytes, ..Round::default() };

        let mut to_count = Vec::from_iter(shared.sizes().into_keys());
        if let Some(first) =
            (self.shard != INDEX_SHARD).then(|| store.census(INDEX_SHARD)).transpose()?.flatten()
        {
            to_count.extend(first.packs());
            source.retire(first.retired());
        }
        let (mut settled, mut census) = (FxHashMap::default(), None);
        if !private.is_empty() || !to_count.is_empty() {
            let Some(snapshot) = source.snapshot() else { return Ok(round) };
            census = (!to_count.is_empty()).then(|| Census::begin(snapshot.retired().clone(), to_count));
            settled = mark(snapshot, private.sizes(), census.as_mut());
            round.marking_time = started.elapsed();
        }
        self.delete_dead(self.shard, private, &mut settled, &mut round)?;

        store.replace_census(self.shard, census.as_ref())?;
        if self.shard == INDEX_SHARD {
            self.settle_shared(&shared, source, &mut settled, &mut round)?;
            self.delete_dead(PackId::SHARED, shared, &mut settled, &mut round)?;
        }

        self.damaged.retain(|id| settled.contains_key(id));
        settled.retain(|id, pack| pack.is_worth_rewriting() && !self.damaged.contains(id));
        self.compact(&settled, &mut round)?;
        Ok(round)
    }

    /// Adds to `settled` the shared packs that every shard has retired, and tells the index how the others are used.
    fn settle_shared(
        &self,
        shared: &Listing,
        source: &mut impl Source,
        settled: &mut FxHashMap<PackId, Settled>,
        round: &mut Round,
    ) -> Result<(), StoreError> {
        let shards = if shared.is_empty() { 0..0 } else { 0..self.shards };
        let censuses: Vec<_> = shards.map(|id| self.store.census(ShardId(id))).collect::<Result<_, _>>()?;
        let mut stock = Vec::new();
        for (pack, stored_bytes) in shared.sizes() {
            let usage = Census::usage(&censuses, pack);
            let is_mostly_dead = usage.as_ref().is_some_and(|it| it.live.is_little_of(stored_bytes));
            stock.push(Stock { pack, is_mostly_dead });
            match usage {
                Some(Usage { live, is_settled: true }) => {
                    drop(settled.insert(pack, Settled { stored_bytes, live }))
                }
                _ => round.deferred += u64::from(is_mostly_dead),
            }
        }
        source.take_stock(stock);
        Ok(())
    }

    /// Takes the packs that no file uses out of `settled`, and out of the store. They are all in `listing`, of `dir`.
    fn delete_dead(
        &self,
        dir: ShardId,
        listing: Listing,
        settled: &mut FxHashMap<PackId, Settled>,
        round: &mut Round,
    ) -> Result<(), StoreError> {
        // A live pack's temporary file stays: its name would be reused, and a rewrite that was only paused
        // would then move another's half-written file into place.
        let dead: FxHashMap<_, _> = settled.extract_if(|_, pack| pack.live.is_empty()).collect();
        let temp_files = listing.temp_files.into_iter().filter(|it| dead.contains_key(&it.pack));
        let names = Vec::from_iter(temp_files.map(|it| it.name).chain(dead.keys().copied().map(pack_name)));
        if !names.is_empty() {
            self.store.runtime().block_on(self.store.objects.delete(dir, names))?;
        }
        round.deleted += dead.len() as u64;
        round.freed_bytes += dead.values().map(|pack| pack.stored_bytes).sum::<u64>();
        Ok(())
    }

    fn compact(&mut self, sparse: &FxHashMap<PackId, Settled>, round: &mut Round) -> Result<(), StoreError> {
        let before = std::mem::replace(&mut self.sparse, sparse.keys().copied().collect());
        let mut ripe: Vec<_> = sparse.iter().filter(|(id, _)| before.contains(id)).collect();
        ripe.sort_by_cached_key(|(_, pack)| std::cmp::Reverse(pack.live.saving_bytes(pack.stored_bytes)));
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
        round.deferred += sparse.len() as u64 - round.compacted;
        Ok(())
    }
}

/// Those of `packs` that no batch can point a file into any more, with the blocks that files use. The same walk
/// completes `census`.
fn mark(
    snapshot: impl ShardSnapshot,
    packs: FxHashMap<PackId, u64>,
    mut census: Option<&mut Census>,
) -> FxHashMap<PackId, Settled> {
    let mut settled: FxHashMap<_, _> = packs
        .into_iter()
        .filter(|(id, _)| !snapshot.may_yet_claim(*id))
        .map(|(id, stored_bytes)| (id, Settled { stored_bytes, live: BlockSet::default() }))
        .collect();
    snapshot.extents().for_each(|extent| {
        if extent.pack.is_shared() {
            census.iter_mut().for_each(|census| census.count(&extent));
        } else if let Some(pack) = settled.get_mut(&extent.pack) {
            pack.live.insert_bytes(extent.pack_offset, extent.len);
        }
    });
    settled
}

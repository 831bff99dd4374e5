//! One round of collection for one shard: list the store, mark from a snapshot, delete, and say what could be compacted.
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
use rustc_hash::FxHashMap;

use crate::backend::{Listing, TempFile};
use crate::{BlockSet, Census, Usage};

/// What a round needs of the object store. The simulator has one of its own.
pub trait Shelves {
    type Error;

    /// The packs of a shard, or those of [`PackId::SHARED`].
    fn list(&mut self, dir: ShardId) -> Result<Listing, Self::Error>;
    fn delete(
        &mut self,
        dir: ShardId,
        packs: Vec<PackId>,
        temp_files: Vec<TempFile>,
    ) -> Result<(), Self::Error>;
    fn census(&mut self, shard: ShardId) -> Result<Option<Census>, Self::Error>;
    fn replace_census(&mut self, shard: ShardId, new: Option<&Census>) -> Result<(), Self::Error>;
}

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

/// A pack that no batch can point a file into any more, and the blocks that files use.
pub struct Settled {
    pub stored_bytes: u64,
    pub live: BlockSet,
}

pub type SettledPacks = FxHashMap<PackId, Settled>;

/// Deletes what is dead in `shard`, which is one of `shards`, and returns the settled packs that are left.
///
/// The snapshot is dropped before anything is changed, since the shard has to copy whatever it changes meanwhile.
/// Without one, nothing is done, and the result is `None`.
pub fn delete_dead_packs<S: Shelves>(
    (shard, shards): (ShardId, u16),
    store: &mut S,
    source: &mut impl Source,
    round: &mut Round,
) -> Result<Option<SettledPacks>, S::Error> {
    let started = Instant::now();
    let private = store.list(shard)?;
    let shared = if shard == INDEX_SHARD { store.list(PackId::SHARED)? } else { Listing::default() };
    round.stored_bytes = private.packs.iter().chain(&shared.packs).map(|(_, bytes)| bytes).sum();
    round.packs = (private.packs.len() + shared.packs.len()) as u64;

    let mut to_count = Vec::from_iter(shared.sizes().into_keys());
    if let Some(first) = (shard != INDEX_SHARD).then(|| store.census(INDEX_SHARD)).transpose()?.flatten() {
        to_count.extend(first.packs());
        source.retire(first.retired());
    }
    let (mut settled, mut census) = (FxHashMap::default(), None);
    if !private.is_empty() || !to_count.is_empty() {
        let Some(snapshot) = source.snapshot() else { return Ok(None) };
        census = (!to_count.is_empty()).then(|| Census::begin(snapshot.retired().clone(), to_count));
        settled = mark(snapshot, private.sizes(), census.as_mut());
        round.marking_time = started.elapsed();
    }
    delete_unused(store, (shard, private), &mut settled, round)?;

    store.replace_census(shard, census.as_ref())?;
    if shard == INDEX_SHARD {
        let shards = if shared.is_empty() { 0..0 } else { 0..shards };
        let censuses: Vec<_> = shards.map(|id| store.census(ShardId(id))).collect::<Result<_, _>>()?;
        source.take_stock(settle_shared(&shared, &censuses, &mut settled, round));
        delete_unused(store, (PackId::SHARED, shared), &mut settled, round)?;
    }
    Ok(Some(settled))
}

/// Those of `packs` that no batch can point a file into any more, with the blocks that files use. The same walk
/// completes `census`.
fn mark(
    snapshot: impl ShardSnapshot,
    packs: FxHashMap<PackId, u64>,
    mut census: Option<&mut Census>,
) -> SettledPacks {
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

/// Adds to `settled` the shared packs that every shard has retired. Returns how all are used, for the index.
fn settle_shared(
    shared: &Listing,
    censuses: &[Option<Census>],
    settled: &mut SettledPacks,
    round: &mut Round,
) -> Vec<Stock> {
    let mut stock = Vec::new();
    for (pack, stored_bytes) in shared.sizes() {
        let usage = Census::usage(censuses, pack);
        let is_mostly_dead = usage.as_ref().is_some_and(|it| it.live.is_little_of(stored_bytes));
        stock.push(Stock { pack, is_mostly_dead });
        match usage {
            Some(Usage { live, is_settled: true }) => {
                drop(settled.insert(pack, Settled { stored_bytes, live }))
            }
            _ => round.deferred += u64::from(is_mostly_dead),
        }
    }
    stock
}

/// Takes the packs that no file uses out of `settled`, and out of the store. They are all in `listing`, of `dir`.
fn delete_unused<S: Shelves>(
    store: &mut S,
    (dir, listing): (ShardId, Listing),
    settled: &mut SettledPacks,
    round: &mut Round,
) -> Result<(), S::Error> {
    // A live pack's temporary file stays: its name would be reused, and a rewrite that was only paused
    // would then move another's half-written file into place.
    let dead: FxHashMap<_, _> = settled.extract_if(|_, pack| pack.live.is_empty()).collect();
    let temp_files = listing.temp_files.into_iter().filter(|it| dead.contains_key(&it.pack));
    if !dead.is_empty() {
        store.delete(dir, dead.keys().copied().collect(), temp_files.collect())?;
    }
    round.deleted += dead.len() as u64;
    round.freed_bytes += dead.values().map(|pack| pack.stored_bytes).sum::<u64>();
    Ok(())
}

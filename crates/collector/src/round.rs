//! One round of collection for one shard: bring the [`Tally`] up to date, delete, and say what could be compacted.
//!
//! The tree is walked once, and after that a snapshot has only the extents that have come and gone. Most rounds look only at
//! the packs that have lost some. Now and then one lists the store, which finds those that no file ever had.
//!
//! A pack is touched only if the snapshot shows that its batch is applied or never will be. From then on the
//! part of it that files use can only shrink. So *any* snapshot of committed state will do, however old, and
//! collectors need not exclude each other: a deposed leader's, paused for an hour, still deletes only what is
//! dead and keeps everything that is live. At worst it brings garbage back for the next round. So does a
//! [try](deputy_store::Key) that was given up, if it lands after a round.
//!
//! Shared packs need a [`Census`] of every shard, and the collectors exchange those through the store, unless it is full.
//! The collector of the first shard lists the shared packs, and its census tells the others which to count and which to retire.
//! It alone reads all censuses. It alone deletes and compacts.
//! Nobody waits for anybody: a late census only makes it later.
//!
//! A clone points a file at bytes that are live already, so the live part still only shrinks. But no snapshot or census need show
//! that file yet. `holds.rs` sees to those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use deputy_proto::{CENSUS_SHARD, Moment, PackHolds, PackId, Principal, Reference, Retired, ShardId, Stock};
use deputy_store::listing::{Listing, Stored, TempFile};
use deputy_store::{BlockSet, Key};
use rustc_hash::FxHashMap;

use crate::holds::{Borrowers, holds_on};
use crate::{Census, Tally, Usage};

/// What a round needs of the object store. The simulator has one of its own.
pub trait Shelves {
    type Error;

    /// The packs of a shard, or those of [`PackId::SHARED`].
    fn list(&mut self, dir: ShardId) -> Result<Listing, Self::Error>;
    fn delete(&mut self, dir: ShardId, keys: Vec<Key>, temp_files: Vec<TempFile>) -> Result<(), Self::Error>;
    fn census(&mut self, shard: ShardId) -> Result<Option<Census>, Self::Error>;
    fn replace_census(&mut self, shard: ShardId, new: Option<&Census>) -> Result<(), Self::Error>;
}

/// A shard's committed state at one moment.
pub trait ShardSnapshot {
    /// That of the last entry applied.
    fn term(&self) -> u64;
    /// Whether the batch that `pack` is named for could still be applied.
    fn may_yet_claim(&self, pack: PackId) -> bool;
    fn retired(&self) -> &Retired;
    /// How many shards may point into a pack that this one has retired.
    fn shards(&self) -> u16;
    /// Whether `references` has the extents of every file, those that are removed but open included. If not, it has all
    /// that has changed since the source's last snapshot.
    fn is_whole(&self) -> bool;
    fn references(&self) -> impl Iterator<Item = Reference>;
    fn holds(&self) -> Arc<PackHolds>;
    /// Its references have all that the loans before this have brought. `None` if the shard has never borrowed.
    fn loan_horizon(&self) -> Option<Moment>;
}

/// What the collector needs of a replica.
pub trait Source {
    /// Whether collecting is this replica's job. Two may think so at once; it only wastes effort.
    fn is_leading(&mut self) -> bool;
    fn snapshot(&mut self) -> Option<impl ShardSnapshot>;
    /// Whether the last snapshot is of the only history that uses the store. It may wait to find that out.
    fn has_no_rival(&mut self) -> bool {
        true
    }
    /// The first term of the latest era that `shard`, which may be another, is known to have begun.
    fn era_of(&mut self, shard: ShardId) -> u64;
    /// Asks the shard to retire `packs` too. A later snapshot shows whether it has.
    fn retire(&mut self, packs: &Retired);
    /// Tells the index of every shared pack.
    fn take_stock(&mut self, stock: Vec<Stock>);
    /// The certificates that the shard has revoked. The store keeps a record of those, which no override takes back.
    fn revoked(&mut self) -> BTreeSet<Principal> {
        BTreeSet::new()
    }
    /// Whether the shard has ever borrowed, or has holds on its packs.
    fn has_loans(&mut self) -> bool;
    /// Logs the end of those holds, and returns all that are left at some moment after this call began. `None` if it can't tell.
    fn end_holds(&mut self, ended: PackHolds) -> Option<Arc<PackHolds>>;
}

/// Which private packs a round looks at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    All,
    Shrunk,
}

/// What a round did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Round {
    /// Packs that it listed, and their size.
    pub packs: u64,
    pub stored_bytes: u64,
    pub deleted: u64,
    pub compacted: u64,
    pub freed_bytes: u64,
    /// Packs that are mostly dead, and wait for a later round.
    pub deferred: u64,
    /// What costs the same whether or not there is garbage: looking at all private packs, and at all shared ones.
    pub listing_time: Duration,
    pub census_time: Duration,
}

/// A pack that no batch can point a file into any more, and the blocks that files use.
pub struct Settled {
    pub stored: Stored,
    pub live: BlockSet,
}

pub type SettledPacks = FxHashMap<PackId, Settled>;

/// Deletes what is dead in `shard`, and returns the settled packs that are left.
///
/// `tally` must have been in every round with this `source`. The snapshot is dropped before anything is changed, since the
/// shard may have to copy whatever it changes meanwhile. Without one, nothing is done, and the result is `None`.
pub fn delete_dead_packs<S: Shelves>(
    shard: ShardId,
    store: &mut S,
    (source, tally): (&mut impl Source, &mut Tally),
    reach: Reach,
    round: &mut Round,
) -> Result<Option<SettledPacks>, S::Error> {
    let list_private = || if reach == Reach::All { store.list(shard) } else { Ok(Listing::default()) };
    let private = timed(&mut round.listing_time, list_private)?;
    let list_shared =
        || if shard == CENSUS_SHARD { store.list(PackId::SHARED) } else { Ok(Listing::default()) };
    let shared = timed(&mut round.census_time, list_shared)?;
    round.stored_bytes = private.objects.iter().chain(&shared.objects).map(|(_, bytes)| bytes).sum();
    round.packs = (private.objects.len() + shared.objects.len()) as u64;

    let mut to_count = Vec::from_iter(shared.packs().into_keys());
    if let Some(first) = (shard != CENSUS_SHARD).then(|| store.census(CENSUS_SHARD)).transpose()?.flatten() {
        to_count.extend(first.packs());
        source.retire(first.retired());
    }
    let (mut settled, mut census, mut shards) = (FxHashMap::default(), None, 0);
    let (mut holds, mut horizon) = Default::default();
    if reach == Reach::Shrunk || !private.is_empty() || !to_count.is_empty() || source.has_loans() {
        let Some(snapshot) = source.snapshot() else { return Ok(None) };
        (shards, holds, horizon) = (snapshot.shards(), snapshot.holds(), snapshot.loan_horizon());
        update(tally, &snapshot);
        // Only the borrowers see those shrink.
        tally.revisit(holds.keys().map(|&(pack, _)| pack));
        settled = match reach {
            Reach::All => timed(&mut round.listing_time, || {
                mark(shard, &snapshot, tally.on_listed(private.packs()), tally)
            }),
            Reach::Shrunk => mark(shard, &snapshot, tally.take_shrunk(), tally),
        };
        let count = || {
            Census::new(snapshot.term(), snapshot.retired().clone(), to_count.clone(), tally)
                .with_borrowing(shard, horizon, tally)
        };
        census = (!to_count.is_empty() || horizon.is_some()).then(|| timed(&mut round.census_time, count));
    }
    // What is said of these rests on other shards' censuses.
    let mut lent: SettledPacks =
        settled.extract_if(|&pack, _| holds_on(pack, &holds).next().is_some()).collect();
    settled.iter().filter(|(_, it)| it.live.is_empty()).for_each(|(&pack, _)| tally.forget_size(pack));
    delete_unused(store, source, (shard, &private), &mut settled, round)?;

    store.replace_census(shard, census.as_ref())?;
    let counted = (0..if shared.is_empty() { 0 } else { shards }).map(ShardId);
    let wanted = BTreeSet::from_iter(counted.clone().chain(holds.keys().map(|&(_, borrower)| borrower)));
    // The store may have a later leader's census, which has retired packs that a shard added since still uses.
    let current = |id| {
        let latest = if id == shard { census.clone() } else { store.census(id)? };
        Ok((id, latest.filter(|census| census.term() >= source.era_of(id))))
    };
    let censuses: BTreeMap<_, _> = wanted.into_iter().map(current).collect::<Result<_, _>>()?;
    if shard == CENSUS_SHARD {
        let censuses = Vec::from_iter(counted.map(|id| censuses[&id].clone()));
        let retired = censuses.iter().flatten().fold(Retired::default(), |all, it| all.union(it.retired()));
        if census.is_some_and(|own| !shared.is_empty() && *own.retired() != retired) {
            source.retire(&retired);
        }
        source.take_stock(settle_shared(&shared, &censuses, &mut lent, round));
    }
    let borrowers = Borrowers { keeper: shard, tally, horizon, censuses };
    let ended = borrowers.ended(&holds);
    if !(lent.is_empty() && ended.is_empty())
        && let Some(holds) = source.end_holds(ended)
    {
        lent.retain(|&pack, it| borrowers.add_to(&mut it.live, pack, &holds));
        lent.iter().filter(|(_, it)| it.live.is_empty()).for_each(|(&pack, _)| tally.forget_size(pack));
        for listed in [(shard, &private), (PackId::SHARED, &shared)] {
            delete_unused(store, source, listed, &mut lent, round)?;
        }
        settled.extend(lent);
    }
    Ok(Some(settled))
}

pub(crate) fn update(tally: &mut Tally, snapshot: &impl ShardSnapshot) {
    if snapshot.is_whole() {
        tally.restart();
    }
    tally.add(snapshot.references(), !snapshot.is_whole());
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let (started, result) = (Instant::now(), work());
    *total += started.elapsed();
    result
}

/// Those of `packs` that no batch can point a file into any more, with the blocks that files use.
fn mark(
    shard: ShardId,
    snapshot: &impl ShardSnapshot,
    packs: Vec<(PackId, Stored)>,
    tally: &Tally,
) -> SettledPacks {
    // The tally also has the packs that this shard has borrowed.
    let settled = packs.into_iter().filter(|(id, _)| id.shard == shard && !snapshot.may_yet_claim(*id));
    settled.map(|(id, stored)| (id, Settled { stored, live: tally.live(id).collect() })).collect()
}

/// Adds to `settled` the shared packs that every shard has retired. Returns how all are used, for the index.
fn settle_shared(
    shared: &Listing,
    censuses: &[Option<Census>],
    settled: &mut SettledPacks,
    round: &mut Round,
) -> Vec<Stock> {
    let mut stock = Vec::new();
    for (pack, stored) in shared.packs() {
        let usage = Census::usage(censuses, pack);
        let is_mostly_dead = usage.as_ref().is_some_and(|it| it.live.is_little_of(stored.bytes));
        stock.push(Stock { pack, is_mostly_dead });
        match usage {
            Some(Usage { live, is_settled: true }) => drop(settled.insert(pack, Settled { stored, live })),
            _ => round.deferred += u64::from(is_mostly_dead),
        }
    }
    stock
}

/// Takes the packs of `dir` that no file uses out of `settled`, and out of the store. Later tries that are not in the `listing` of `dir`
/// wait for one that has them.
fn delete_unused<S: Shelves>(
    store: &mut S,
    source: &mut impl Source,
    (dir, listing): (ShardId, &Listing),
    settled: &mut SettledPacks,
    round: &mut Round,
) -> Result<(), S::Error> {
    let dead: FxHashMap<_, _> =
        settled.extract_if(|id, pack| id.shard == dir && pack.live.is_empty()).collect();
    let temp_files = listing.temp_files.iter().filter(|it| dead.contains_key(&it.pack)).cloned();
    if !dead.is_empty() {
        if !source.has_no_rival() {
            return Ok(());
        }
        let later = listing.objects.iter().map(|&(key, _)| key).filter(|key| !key.is_first());
        let keys =
            dead.keys().map(|&pack| Key::first(pack)).chain(later.filter(|it| dead.contains_key(&it.pack)));
        store.delete(dir, keys.collect(), temp_files.collect())?;
    }
    round.deleted += dead.len() as u64;
    round.freed_bytes += dead.values().map(|pack| pack.stored.bytes).sum::<u64>();
    Ok(())
}

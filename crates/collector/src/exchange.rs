//! How collectors exchange censuses, and lists of damaged packs: each is a try at a pack among the shared ones, and the highest counts.
//!
//! The functions that take a store block.

use std::collections::BTreeSet;

use deputy_proto::{PackId, Principal, Seq, SessionId, ShardId, encode};
use deputy_store::listing::Listing;
use deputy_store::tries::Failure;
use deputy_store::whole;
use deputy_store::{Store, StoreError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Census;

/// No leader has the number 0.
fn name(shard: ShardId) -> PackId {
    PackId::shared(0, shard.0.into()).signed()
}

fn name_of_damage(shard: ShardId) -> PackId {
    PackId::shared(0, 1 << u16::BITS | u64::from(shard.0)).signed()
}

const REVOCATIONS: PackId =
    PackId { shard: PackId::SHARED, session: SessionId(0), batch: Seq(2 << u16::BITS) }.signed();

/// Or a list of damaged packs or of revocations, an endorsement or their roll.
pub(crate) fn is_census(object: PackId) -> bool {
    object < PackId::shared(1, 0)
}

/// The shared packs, without the censuses. After the last, it deletes what crashes have left of those.
///
/// Only the listing that `is_first` looks for the censuses of older formats, since a service may walk over all that were ever deleted.
pub(crate) fn list_shared(store: &Store, is_first: bool) -> Result<Listing, StoreError> {
    let (runtime, objects) = (store.runtime(), &store.objects);
    let mut listing = match is_first {
        true => runtime.block_on(objects.list(PackId::SHARED))?,
        false => runtime.block_on(objects.list_shared_packs())?,
    };
    let censuses = listing.objects.extract_if(.., |(key, _)| is_census(key.pack));
    let of_older_formats = Vec::from_iter(censuses.map(|(key, _)| key).filter(|key| !key.pack.is_signed()));
    _ = store.runtime().block_on(store.objects.delete_keys(&of_older_formats));
    let half_written = listing.temp_files.extract_if(.., |it| is_census(it.pack));
    let half_written = Vec::from_iter(half_written.map(|it| it.name));
    // With no pack to count, nobody is still writing those.
    if listing.is_empty() && !half_written.is_empty() {
        store.runtime().block_on(store.objects.delete(PackId::SHARED, half_written))?;
    }
    Ok(listing)
}

/// A damaged one counts as none, and so is written again.
pub(crate) fn census(store: &Store, shard: ShardId) -> Result<Option<Census>, StoreError> {
    posted(store, name(shard))
}

pub(crate) fn damaged_packs(store: &Store, shard: ShardId) -> Result<BTreeSet<PackId>, StoreError> {
    let listed = posted(store, name_of_damage(shard))?;
    listed.map_or_else(|| store.probe().map(|()| BTreeSet::new()), Ok)
}

pub(crate) fn replace_damaged_packs(
    store: &Store,
    shard: ShardId,
    new: &BTreeSet<PackId>,
) -> Result<(), StoreError> {
    post(store, name_of_damage(shard), Some(new).filter(|it| !it.is_empty()))
}

/// Adds `more` to the store's record of revoked certificates, which outlasts any override. Returns all that it has.
pub fn record_revocations(
    store: &Store,
    more: BTreeSet<Principal>,
) -> Result<BTreeSet<Principal>, StoreError> {
    let objects = &store.objects;
    let read = async || match objects.read_posted::<BTreeSet<Principal>>(REVOCATIONS).await {
        Ok(Some(recorded)) => Ok(recorded),
        Err(Failure::Store(error)) => Err(error),
        Ok(None) | Err(Failure::NotFound | Failure::Damaged(_)) => {
            objects.probe().await.map(|()| BTreeSet::new())
        }
    };
    store.runtime().block_on(objects.in_time(async {
        loop {
            let recorded = read().await?;
            if recorded.is_superset(&more) {
                return Ok(recorded);
            }
            // Another server's write may outrank this one, so it is read again.
            whole::replace(objects, REVOCATIONS, vec![encode(&(&recorded | &more)).into()]).await?;
        }
    }))?
}

fn posted<T: DeserializeOwned>(store: &Store, name: PackId) -> Result<Option<T>, StoreError> {
    match store.runtime().block_on(store.objects.read_posted(name)) {
        Ok(highest) => Ok(highest),
        Err(Failure::NotFound | Failure::Damaged(_)) => Ok(None),
        Err(Failure::Store(error)) => Err(error),
    }
}

/// It looks before it writes: most rounds change nothing, and a deposed leader may have written since the last.
pub(crate) fn replace_census(store: &Store, shard: ShardId, new: Option<&Census>) -> Result<(), StoreError> {
    if census(store, shard)?.as_ref() == new {
        return Ok(());
    }
    post(store, name(shard), new)
}

pub(crate) fn post(store: &Store, name: PackId, new: Option<&impl Serialize>) -> Result<(), StoreError> {
    let (runtime, objects) = (store.runtime(), &store.objects);
    match new {
        Some(new) => runtime.block_on(whole::replace(objects, name, vec![encode(new).into()])),
        None => runtime.block_on(async { objects.delete_keys(&whole::all_keys(objects, name).await?).await }),
    }
}

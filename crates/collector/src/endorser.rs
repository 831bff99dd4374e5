//! Writing the [endorsements](deputy_store::endorsements) and their roll, which the collector of the index's shard does once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use deputy_proto::{Chunk, ChunkHash, PackId, encode};
use deputy_store::backend::{ROLL, endorsement_of};
use deputy_store::format::Damage;
use deputy_store::store::Objects;
use deputy_store::tries::Failure;
use deputy_store::verdicts::{Endorsement, Stage};
use deputy_store::whole::{self, Contents};
use deputy_store::{Store, StoreError, shared};
use futures_util::{StreamExt, stream};

use crate::sharer::list_in;

const CONCURRENT_PACKS: usize = 2;
/// None starts later in a round than this, so that deleting never falls far behind.
const ENDORSING_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Endorser {
    /// The packs that need one, by the latest listing.
    listed: Option<BTreeSet<PackId>>,
    /// Whether each has got one.
    done: BTreeMap<PackId, bool>,
}

impl Endorser {
    pub(crate) fn on_listed(&mut self, packs: impl Iterator<Item = PackId>) {
        self.listed = Some(packs.filter(|&pack| endorsement_of(pack).is_some()).collect());
    }

    /// Blocks for a part of the work, and returns whether more is left.
    pub(crate) fn go_on(&mut self, store: &Store) -> Result<bool, StoreError> {
        let (stage, objects, started) = (store.endorsement_stage(), &store.objects, Instant::now());
        let Some(listed) = self.listed.take() else { return Ok(false) };
        if stage == Stage::Required || stage == Stage::Open && listed.is_empty() {
            self.done.clear();
            return Ok(false);
        }
        let left = Vec::from_iter(listed.iter().copied().filter(|pack| !self.done.contains_key(pack)));
        let in_time = left.into_iter().take_while(|_| started.elapsed() < ENDORSING_TIME);
        let outcomes = stream::iter(in_time).map(async |pack| (pack, endorse(objects, pack).await));
        let mut failure = None;
        for (pack, outcome) in
            store.runtime().block_on(outcomes.buffer_unordered(CONCURRENT_PACKS).collect::<Vec<_>>())
        {
            match outcome {
                Ok(is_endorsed) => drop(self.done.insert(pack, is_endorsed)),
                Err(error) => failure = Some(error),
            }
        }
        if listed.iter().any(|pack| !self.done.contains_key(pack)) {
            return failure.map_or(Ok(true), Err);
        }
        let roll = BTreeSet::from_iter(self.done.iter().filter(|it| *it.1).map(|it| *it.0));
        store.runtime().block_on(whole::replace(objects, ROLL, vec![encode(&roll).into()]))?;
        tracing::info!(packs = roll.len(), "signed the shared packs from before format 8");
        *objects.verdicts.stage.lock() = Stage::Required;
        self.done.clear();
        Ok(false)
    }
}

/// One that is missing or wrong gets none, so that it can be put back from a backup.
async fn endorse(objects: &Arc<Objects>, pack: PackId) -> Result<bool, StoreError> {
    let name = endorsement_of(pack).expect("only those are listed");
    match objects.read_posted::<Endorsement>(name).await {
        Ok(Some(_)) => return Ok(true),
        Err(Failure::Store(error)) => return Err(error),
        _ => {}
    }
    let contents = match Contents::read(objects, pack, shared::MAX_BYTES).await {
        Ok(contents) => contents,
        Err(Failure::Store(error)) => return Err(error),
        Err(Failure::Damaged(Damage::Unreadable)) => return objects.check_nodes(pack).await.map(|()| false),
        Err(Failure::NotFound | Failure::Damaged(_)) => return objects.probe().await.map(|()| false),
    };
    if list_in(&contents).iter().flatten().any(|chunk: &Chunk| contents.belies(chunk)) {
        return Ok(false);
    }
    let hashes = Endorsement::from_iter(contents.blocks().map(|it| it.map(|bytes| ChunkHash::of([bytes]))));
    drop(contents);
    whole::replace(objects, name, vec![encode(&hashes).into()]).await.map(|()| true)
}

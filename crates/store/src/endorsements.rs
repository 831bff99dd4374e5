//! What stands in for a signature on the shared packs of formats 6 and 7.
//!
//! A server reads each once, and leaves its *endorsement*: a signed object with the hash of each block. That holds for any try of
//! the pack, so nothing is rewritten. Then it leaves a *roll* of those that have one, and from then on readers check them.
//!
//! A client may be able to delete all of that. So whether it is [`Stage::Required`] is known from servers, and not from the store.

use std::collections::BTreeSet;
use std::sync::Arc;

use deputy_proto::{ChunkHash, PackId};

use crate::Store;
use crate::backend::{ROLL, endorsement_of};
use crate::fetch::{Segment, SegmentId};
use crate::format::{Block, Damage};
use crate::key::Key;
use crate::store::Objects;
use crate::tries::Failure;
use crate::verdicts::{Endorsement, Stage};

impl Objects {
    /// Turns the blocks that have changed since their pack was endorsed into damaged ones.
    pub(crate) async fn check_endorsement(
        &self,
        key: Key,
        id: SegmentId,
        mut segment: Segment,
    ) -> Result<Segment, Failure> {
        let Some(name) = endorsement_of(key.pack) else { return Ok(segment) };
        let known = self.verdicts.endorsements.lock().get(&name).cloned();
        let hashes = match known {
            Some(known) => known,
            None => self.fetch_endorsement(key).await?,
        };
        for (block, hash) in segment.blocks.iter_mut().zip(hashes.iter().skip(id.blocks().start as usize)) {
            if matches!((&*block, hash), (Block::Intact(bytes), Some(hash)) if ChunkHash::of([&bytes[..]]) != *hash)
            {
                *block = Block::Damaged;
            }
        }
        Ok(segment)
    }

    /// From the store. It is empty if the pack needs none.
    pub async fn fetch_endorsement(&self, key: Key) -> Result<Arc<Endorsement>, Failure> {
        let is_required = *self.verdicts.stage.lock() != Stage::Open;
        let Some(name) = endorsement_of(key.pack).filter(|_| is_required) else { return Ok(Arc::default()) };
        let found = Arc::new(self.find_endorsement(key, name).await?);
        self.verdicts.endorsements.lock().put(name, found.clone());
        Ok(found)
    }

    async fn find_endorsement(&self, key: Key, name: PackId) -> Result<Endorsement, Failure> {
        // Only a miss between two good probes counts.
        for _ in 0..2 {
            if let Some(found) = self.read_posted(name).await? {
                return Ok(found);
            }
            // An operator may have accepted a copy from before the upgrade, and then its packs are whole.
            let unsigned = || self.error("its shared packs from before format 8 have yet to be signed again");
            if !self.roll().await?.ok_or_else(|| Failure::Store(unsigned()))?.contains(&key.pack) {
                return Ok(Endorsement::new());
            }
            self.probe().await.map_err(Failure::Store)?;
        }
        // The collector deletes it after its pack.
        let pack = self.get(key, 0..1).await.map_err(Failure::Store)?;
        Err(pack.map_or(Failure::NotFound, |_| Failure::Damaged(Damage::Unsigned)))
    }

    async fn roll(&self) -> Result<Option<BTreeSet<PackId>>, Failure> {
        self.read_posted(ROLL).await
    }
}

impl Store {
    pub fn endorsement_stage(&self) -> Stage {
        *self.objects.verdicts.stage.lock()
    }

    /// A server has said that the roll is written.
    pub fn require_endorsements(&self) {
        let mut stage = self.objects.verdicts.stage.lock();
        if *stage == Stage::Open {
            *stage = Stage::Required;
        }
    }

    /// An operator has accepted a copy of the store, which may be from before they were written.
    pub fn renew_endorsements(&self) {
        let mut stage = self.objects.verdicts.stage.lock();
        if *stage == Stage::Required {
            *stage = Stage::Renewing;
        }
    }

    /// Ends a renewal if the store has a roll. Blocks.
    pub fn look_for_roll(&self) {
        if let Ok(Ok(Some(_))) = self.runtime().block_on(self.objects.in_time(self.objects.roll())) {
            *self.objects.verdicts.stage.lock() = Stage::Required;
        }
    }
}

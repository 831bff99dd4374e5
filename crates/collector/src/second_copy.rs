//! Checking and restoring a shared pack's second copy.
//!
//! A listing can't show rot, so a pack may have rotted since it was last read, and a writer that is sent there uploads nothing.
//! Each is therefore kept twice. The second copy is its mirror. No key is written twice, so if that is damaged, lost or was
//! never written, it is a later try.

use std::sync::Arc;

use deputy_proto::PackId;
use deputy_store::store::Objects;
use deputy_store::tries::Failure;
use deputy_store::whole::{self, Contents};
use deputy_store::{Key, StoreError, shared};

/// What has been found beside a pack's first try.
pub(crate) struct SecondCopy {
    pack: PackId,
    is_lacking: bool,
    damaged: Vec<Key>,
}

impl SecondCopy {
    /// A pack without a signature lacks none, since no new file is pointed at it.
    pub(crate) async fn of(objects: &Objects, pack: PackId) -> Result<SecondCopy, StoreError> {
        let mut second = SecondCopy { pack, is_lacking: pack.is_signed(), damaged: Vec::new() };
        second.look_among(objects, Vec::from_iter(Key::mirror(pack))).await?;
        if second.is_lacking {
            second.look_among(objects, objects.later_tries(pack).await?).await?;
        }
        Ok(second)
    }

    async fn look_among(&mut self, objects: &Objects, mut keys: Vec<Key>) -> Result<(), StoreError> {
        while let Some(key) = keys.pop().filter(|_| self.is_lacking) {
            match Contents::of_try(objects, key, shared::MAX_BYTES).await {
                Ok(contents) if contents.is_intact() => self.is_lacking = false,
                // A collector is at work, and relies on that try.
                Ok(contents) if contents.is_compacted() => {}
                Ok(_) | Err(Failure::Damaged(_)) => self.damaged.push(key),
                Err(Failure::NotFound) => {}
                Err(Failure::Store(error)) => return Err(error),
            }
        }
        Ok(())
    }

    pub(crate) fn damaged(&self) -> impl Iterator<Item = Key> {
        self.damaged.iter().copied()
    }

    /// Writes one if it is lacking. `first` must be all of the pack.
    pub(crate) async fn restore(self, objects: &Arc<Objects>, first: &Contents) -> Result<(), StoreError> {
        if !self.is_lacking {
            return Ok(());
        }
        let was_damaged = !self.damaged.is_empty();
        whole::supersede(objects, self.pack, self.damaged, vec![first.intact_start(shared::MAX_BYTES)])
            .await?;
        if was_damaged {
            tracing::warn!(object = %objects.path(self.pack), "mended the second copy of a shared pack");
        }
        Ok(())
    }
}

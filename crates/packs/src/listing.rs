//! Finding and deleting one shard's objects. Whatever is not named like a pack is left alone.

use std::path::PathBuf;
use std::{fs, io};

use deputy_proto::{PackId, Seq, SessionId, ShardId};
use futures_util::{StreamExt, TryStreamExt, future, stream};

use crate::StoreError;
use crate::store::Objects;

/// The temporary file of a write to a directory store, which may or may not still be going on.
pub(crate) struct Leftover {
    pub(crate) pack: PackId,
    path: PathBuf,
}

impl Objects {
    /// Each of `shard`'s packs, with its size as stored.
    pub(crate) async fn list(&self, shard: ShardId) -> Result<Vec<(PackId, u64)>, StoreError> {
        let packs = self.backend.list(Some(&self.shard_path(shard))).try_filter_map(|object| {
            let pack = object.location.filename().and_then(|name| pack_named(shard, name));
            future::ok(
                pack.filter(|&pack| self.path(pack) == object.location).map(|pack| (pack, object.size)),
            )
        });
        packs.try_collect().await.map_err(|error| self.error(error))
    }

    pub(crate) async fn delete(&self, packs: &[PackId]) -> Result<(), StoreError> {
        let paths: Vec<_> = packs.iter().map(|&pack| Ok(self.path(pack))).collect();
        let mut results = self.backend.delete_stream(stream::iter(paths).boxed());
        let mut failure = None;
        // One object that cannot be deleted must not keep all those after it.
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => failure = Some(self.error(error)),
            }
        }
        failure.map_or(Ok(()), Err)
    }

    /// `object_store` names these `<object>#<number>`, and neither lists nor deletes them. Blocks.
    pub(crate) fn list_leftovers(&self, shard: ShardId) -> Result<Vec<Leftover>, StoreError> {
        let Some(root) = &self.directory else { return Ok(Vec::new()) };
        let mut leftovers = Vec::new();
        for entry in self.unless_gone(fs::read_dir(root.join(shard.to_string())))?.into_iter().flatten() {
            let entry = entry.map_err(|error| self.error(error))?;
            let pack = entry.file_name().to_str().and_then(|name| pack_named(shard, name.split_once('#')?.0));
            leftovers.extend(pack.map(|pack| Leftover { pack, path: entry.path() }));
        }
        Ok(leftovers)
    }

    /// Blocks.
    pub(crate) fn delete_leftover(&self, leftover: &Leftover) -> Result<(), StoreError> {
        self.unless_gone(fs::remove_file(&leftover.path)).map(drop)
    }

    fn unless_gone<T>(&self, result: io::Result<T>) -> Result<Option<T>, StoreError> {
        match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(|error| self.error(error)),
        }
    }
}

fn pack_named(shard: ShardId, name: &str) -> Option<PackId> {
    let (session, batch) = name.split_once('-')?;
    Some(PackId { shard, session: SessionId(session.parse().ok()?), batch: Seq(batch.parse().ok()?) })
}

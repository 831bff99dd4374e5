//! A server's work for the index of hashes: copying private packs to shared ones, and reading their lists.

use bytes::Bytes;
use deputy_proto::{Chunk, PackId};

use crate::fetch::Failure;
use crate::store::Objects;
use crate::whole::{self, Contents};
use crate::{Store, shared};

/// Each method tries once, in the background, and gives `done` the shared pack's list if it worked.
pub struct Sharer(pub Store);

impl Sharer {
    /// Writes `to`, with those of the `chunks` of `from` that are still there and have the hashes that were claimed.
    pub fn copy(
        &self,
        from: PackId,
        to: PackId,
        chunks: Vec<Chunk>,
        done: impl FnOnce(Option<Vec<Chunk>>) + Send + 'static,
    ) {
        let objects = self.0.objects.clone();
        self.0.runtime().spawn(async move {
            let copied = objects.in_time(copy(&objects, from, to, &chunks)).await;
            done(or_none(to, copied.map_err(Failure::Store).flatten()));
        });
    }

    pub fn read_list(&self, pack: PackId, done: impl FnOnce(Option<Vec<Chunk>>) + Send + 'static) {
        let objects = self.0.objects.clone();
        self.0.runtime().spawn(async move {
            let head = objects.in_time(Contents::read(&objects, pack, shared::MAX_LIST_BYTES)).await;
            done(or_none(pack, head.map_err(Failure::Store).flatten().map(|head| list_in(&head))));
        });
    }
}

pub(crate) fn list_in(contents: &Contents) -> Option<Vec<Chunk>> {
    shared::list(&contents.slice(0, contents.len().min(shared::MAX_LIST_BYTES))?)
}

async fn copy(
    objects: &Objects,
    from: PackId,
    to: PackId,
    chunks: &[Chunk],
) -> Result<Option<Vec<Chunk>>, Failure> {
    let original = Contents::read(objects, from, shared::MAX_BYTES).await?;
    let read = |chunk: &Chunk| -> Option<Bytes> { original.slice(chunk.offset, chunk.len) };
    let Some((parts, list)) = shared::compose(chunks, read) else { return Ok(None) };
    drop(original);
    whole::write(objects, to, parts).await.map_err(Failure::Store)?;
    Ok(Some(list))
}

fn or_none(pack: PackId, result: Result<Option<Vec<Chunk>>, Failure>) -> Option<Vec<Chunk>> {
    result.inspect_err(|failure| tracing::debug!(?pack, ?failure, "cannot share a pack")).ok()?
}

//! The objects in which servers record how far the shards have got. Each server writes only its own, in the format of a pack.
//!
//! A write that was given up may land after a later one. So each server also keeps a *copy*, under a name that no such write has had.
//! A listing may miss the copy just as it gets a new name, but then the object that keeps its name has as much.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use bytes::Bytes;
use deputy_proto::{PackId, Seq, ServerId, SessionId};
use futures_util::future::join_all;

use crate::backend::{MARKS, pack_name};
use crate::fetch::Failure;
use crate::store::Objects;
use crate::tickets::TICKETS;
use crate::whole::{self, Contents};
use crate::{Store, StoreError};

const MAX_BYTES: u32 = 4 << 20;
/// A cold start waits for deletions here, though a store that answers only reads must do.
const DELETION_PATIENCE: Duration = Duration::from_secs(5);

/// A damaged one is empty. An error may be the object's own, or the beginning of an outage.
type MarksObject = Result<Bytes, StoreError>;

fn name(server: ServerId) -> PackId {
    PackId { shard: MARKS, session: SessionId(0), batch: Seq(server.0.into()) }
}

fn is_copy(pack: PackId) -> bool {
    pack.session > TICKETS
}

/// The name of a copy. Every write to it so far has ended.
pub struct MarksCopy(PackId);

impl Objects {
    pub(crate) async fn delete_marks(&self, names: Vec<String>) -> Result<(), StoreError> {
        let deletion = tokio::time::timeout(DELETION_PATIENCE, self.delete(MARKS, names));
        deletion.await.map_err(|_| self.error("it does not answer"))?
    }
}

/// All of these block.
impl Store {
    /// The objects of each server that has any. It deletes what crashes of `reader` have left.
    pub fn marks(&self, reader: ServerId) -> Result<Vec<(ServerId, MarksObject)>, StoreError> {
        let objects = &self.objects;
        self.runtime().block_on(objects.in_time(async {
            let (listing, mut found) = (objects.list(MARKS).await?, Vec::new());
            let packs = listing.sizes().into_keys().filter(|it| it.session != TICKETS);
            let (copies, others): (Vec<_>, Vec<_>) = packs.partition(|&it| is_copy(it));
            let read = async |pack| (pack, Contents::read(objects, pack, MAX_BYTES).await);
            // Copies come first. One that has gone by now was outdone by an object that is yet to be read.
            let copies = join_all(copies.into_iter().map(read)).await;
            let others = join_all(others.into_iter().map(read)).await;
            for (pack, contents) in copies.into_iter().chain(others) {
                let bytes = match contents {
                    Ok(contents) => Ok(contents.slice(0, contents.len()).unwrap_or_default()),
                    Err(Failure::Damaged(_)) => Ok(Bytes::new()),
                    Err(Failure::NotFound) if is_copy(pack) => continue,
                    // No server deletes these, so the store has gone since the listing.
                    Err(Failure::NotFound) if listing.packs.iter().any(|&(it, _)| it == pack) => {
                        return Err(objects.error("it does not have the marks that it lists"));
                    }
                    Err(Failure::NotFound) => continue,
                    Err(Failure::Store(error)) => Err(error),
                };
                found.push((ServerId(pack.batch.0 as u32), bytes));
            }
            let left = listing.temp_files.into_iter().filter(|it| it.pack == name(reader));
            let left = Vec::from_iter(left.map(|it| it.name));
            if !left.is_empty() {
                // A store that can only be read will do.
                _ = objects.delete_marks(left).await;
            }
            Ok(found)
        }))?
    }

    pub fn write_marks(&self, server: ServerId, bytes: Bytes) -> Result<(), StoreError> {
        self.write_whole(name(server), bytes)
    }

    /// Call after [`write_marks`](Self::write_marks). Without a `last` copy it takes a new name, and deletes the server's others.
    pub fn copy_marks(
        &self,
        server: ServerId,
        bytes: Bytes,
        last: Option<MarksCopy>,
    ) -> Result<MarksCopy, StoreError> {
        if let Some(last) = last {
            return self.write_whole(last.0, bytes).map(|()| last);
        }
        // No number would do: the write that a dead process has left under way is in no listing.
        let session = SessionId((RandomState::new().hash_one(()) as u32).max(TICKETS.0 + 1));
        let new = PackId { session, ..name(server) };
        self.write_whole(new, bytes)?;
        let is_old = |it: PackId| is_copy(it) && it.batch == new.batch && it != new;
        let objects = &self.objects;
        // Failing that, they go with the next.
        _ = self.runtime().block_on(objects.in_time(async {
            let listing = objects.list(MARKS).await?;
            let old = listing.packs.into_iter().filter(|(it, _)| is_old(*it)).map(|(it, _)| pack_name(it));
            let left = listing.temp_files.into_iter().filter(|it| is_old(it.pack)).map(|it| it.name);
            let names = Vec::from_iter(old.chain(left));
            if names.is_empty() { Ok(()) } else { objects.delete_marks(names).await }
        }));
        Ok(MarksCopy(new))
    }

    fn write_whole(&self, pack: PackId, bytes: Bytes) -> Result<(), StoreError> {
        self.runtime().block_on(self.objects.in_time(whole::write(&self.objects, pack, vec![bytes])))?
    }
}

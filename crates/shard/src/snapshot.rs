//! A shard's state at one log index, for checkpoints, catching up, checking and collecting packs.

use std::borrow::Cow;
use std::sync::Arc;

use deputy_namespace::{Inode, Namespace};
use deputy_proto::{
    DecodeError, Extent, Ino, Instant, PackId, ShardId, decode_next, encode_into, stable_hash,
};
use serde::{Deserialize, Serialize};

use crate::arbiter::Arbiter;
use crate::lease::Promises;
use crate::locks::Locks;
use crate::numbers::Pool;
use crate::orphans::Orphans;
use crate::recalls::Recalls;
use crate::rights::{Readers, Rights};
use crate::session::Sessions;
use crate::split::Split;
use crate::state::{State, Totals};
use crate::txn::Txns;

/// A chunk ends at the first item past this, so that it is still in the processor's cache when it is written.
const CHUNK_BYTES: usize = 128 << 10;

#[derive(Clone)]
pub struct Snapshot(pub(crate) State);

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("a chunk does not decode: {0}")]
    Chunk(#[from] DecodeError),
    #[error("chunks are missing or out of order")]
    Incomplete,
}

/// A head, then the large tables row by row, then an end.
#[derive(Serialize, Deserialize)]
enum Item<'a> {
    Head(Box<Head>),
    Inode(Ino, Cow<'a, Inode>),
    Forward(Ino, ShardId),
    Readers(Ino, Readers),
    Split(Ino, Arc<Split>),
    End { inodes: u64 },
}

#[derive(Serialize, Deserialize)]
struct Head {
    shard: ShardId,
    shards: u16,
    time: Instant,
    era: u64,
    promises: Promises,
    sessions: Sessions,
    pool: Pool,
    arbiter: Arbiter,
    recalls: Recalls,
    orphans: Orphans,
    locks: Locks,
    txns: Txns,
    totals: Totals,
}

impl Snapshot {
    pub fn namespace(&self) -> &Namespace {
        &self.0.tree
    }

    /// For tests that plant damage.
    pub fn namespace_mut(&mut self) -> &mut Namespace {
        &mut self.0.tree
    }

    /// The extents of every file, those that are removed but still open included.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.0.tree.iter().flat_map(|(_, inode)| inode.extents())
    }

    /// Whether the batch that goes with `pack` could still be applied after this snapshot.
    pub fn may_yet_claim(&self, pack: PackId) -> bool {
        let sessions = &self.0.sessions;
        !sessions.has_ended(pack.session) && sessions.get(pack.session).is_none_or(|of| of.saved < pack.batch)
    }

    /// The state in pieces. The caller frames and checksums them.
    pub fn chunks(&self) -> impl Iterator<Item = Vec<u8>> {
        let mut items = self.items();
        std::iter::from_fn(move || {
            let mut chunk = Vec::with_capacity(2 * CHUNK_BYTES);
            items.find(|item| {
                encode_into(item, &mut chunk);
                chunk.len() >= CHUNK_BYTES
            });
            (!chunk.is_empty()).then_some(chunk)
        })
    }

    pub fn from_chunks(chunks: impl Iterator<Item = Vec<u8>>) -> Result<Snapshot, RestoreError> {
        let mut restored: Option<State> = None;
        for chunk in chunks {
            let mut rest = &chunk[..];
            while !rest.is_empty() {
                match (decode_next(&mut rest)?, &mut restored) {
                    (Item::Head(head), None) => restored = Some(head.into_state()),
                    (Item::Inode(ino, inode), Some(state)) => state.tree.insert(ino, inode.into_owned()),
                    (Item::Forward(dir, home), Some(state)) => state.tree.set_forward(dir, Some(home)),
                    (Item::Readers(ino, readers), Some(state)) => {
                        *state.rights.readers.get_or_default(ino.0) = readers
                    }
                    (Item::Split(dir, split), Some(state)) => {
                        *state.rights.splits.get_or_default(dir.0) = split
                    }
                    (Item::End { inodes }, Some(state)) if inodes == state.tree.usage().inodes => {
                        return Ok(Snapshot(state.clone()));
                    }
                    _ => return Err(RestoreError::Incomplete),
                }
            }
        }
        Err(RestoreError::Incomplete)
    }

    /// Equal on replicas at the same log index. A sum, because they keep their rows in different orders.
    pub fn digest(&self) -> u64 {
        let mut bytes = Vec::new();
        self.items().fold(0, |sum: u64, item| {
            bytes.clear();
            encode_into(&item, &mut bytes);
            sum.wrapping_add(stable_hash(&bytes))
        })
    }

    fn items(&self) -> impl Iterator<Item = Item<'_>> {
        let State { tree, rights, .. } = &self.0;
        std::iter::once(Item::Head(Box::new(Head::of(self.0.clone()))))
            .chain(tree.iter().map(|(ino, inode)| Item::Inode(ino, Cow::Borrowed(inode))))
            .chain(tree.forwards().map(|(dir, home)| Item::Forward(dir, home)))
            .chain(rights.readers.iter().map(|(ino, readers)| Item::Readers(Ino(ino), readers.clone())))
            .chain(rights.splits.iter().map(|(dir, split)| Item::Split(Ino(dir), Arc::clone(split))))
            .chain([Item::End { inodes: tree.usage().inodes }])
    }
}

impl Head {
    fn of(state: State) -> Head {
        let State {
            shards,
            time,
            era,
            promises,
            tree,
            rights: _,
            sessions,
            pool,
            arbiter,
            recalls,
            orphans,
            locks,
            txns,
            totals,
            moved: _,
        } = state;
        Head {
            shard: tree.shard(),
            shards,
            time,
            era,
            promises,
            sessions,
            pool,
            arbiter,
            recalls,
            orphans,
            locks,
            txns,
            totals,
        }
    }

    fn into_state(self) -> State {
        let Head {
            shard,
            shards,
            time,
            era,
            promises,
            sessions,
            pool,
            arbiter,
            recalls,
            orphans,
            locks,
            txns,
            totals,
        } = self;
        let (tree, rights) = (Namespace::empty(shard), Rights::default());
        State {
            shards,
            time,
            era,
            promises,
            tree,
            rights,
            sessions,
            pool,
            arbiter,
            recalls,
            orphans,
            locks,
            txns,
            totals,
            moved: Vec::new(),
        }
    }
}

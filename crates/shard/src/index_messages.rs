//! What goes to an [`IndexService`](crate::IndexService), and what its shard gets back.

use std::sync::Arc;

use deputy_index::Config;
use deputy_proto::{Chunk, ChunkHash, ConnId, Health, IndexNote, PackId, PackStamp, Retired, ShardId, Stock};

use crate::confirmed::ConfirmedPacks;

#[derive(Debug)]
pub enum IndexInput {
    /// Its shard does not lead, or has yet to apply an entry of its own.
    Follow(LoggedPacks),
    Lead(Box<Leadership>),
    /// From a copy of the index.
    Note {
        from: ShardId,
        note: IndexNote,
        takes_detour: bool,
    },
    /// This and the next two are from a client of the index's own shard.
    Find {
        conn: ConnId,
        asker: PackId,
        hashes: Vec<ChunkHash>,
    },
    Offer {
        pack: PackId,
        chunks: Vec<Chunk>,
    },
    StillUploading {
        batch: PackId,
        bytes: u32,
    },
    /// A client of the index's own shard has said that it is waiting.
    Awaited(ConnId),
    Suspect(PackId),
    Stock {
        stock: Vec<Stock>,
        retired: Retired,
    },
    /// The server is short of memory.
    Full,
    Outcome(IndexOutcome),
}

/// How work in the store has ended, for the index or for a copy of it.
#[derive(Debug)]
pub enum IndexOutcome {
    /// Ends an [`Output::Index`](crate::Output::Index), with the list of the shared `pack` unless it failed, and the stamp of one that it has written.
    Listed { pack: PackId, list: Option<Vec<Chunk>>, stamp: Option<PackStamp> },
    /// Ends an [`Output::Check`](crate::Output::Check).
    Checked { pack: PackId, health: Health },
    /// Ends an [`Output::RollCall`](crate::Output::RollCall), with the stamp of each pack that is there, unless it failed.
    Called { number: u64, stamps: Option<Vec<Option<PackStamp>>> },
    /// Ends an [`Output::TimeStore`](crate::Output::TimeStore).
    Timed { number: u64 },
}

/// What the index tells its shard.
#[derive(Debug)]
pub enum IndexNews {
    /// The store has confirmed this shared pack.
    Confirmed(PackId),
    /// The index of the shard's `leader`th leader sends nobody to these `packs` any more.
    Retire { leader: u64, packs: Retired },
    /// Copies have asked so many more questions.
    Searches(u64),
}

/// What a shard's log says of the shared packs.
#[derive(Clone, Debug)]
pub struct LoggedPacks {
    pub(crate) era: u64,
    pub(crate) confirmed: Arc<ConfirmedPacks>,
    pub(crate) retired: Arc<Retired>,
}

#[derive(Debug)]
pub struct Leadership {
    pub(crate) leader: u64,
    pub(crate) pack_base: u64,
    pub(crate) shards: u16,
    pub(crate) config: Config,
    pub(crate) packs: LoggedPacks,
}

impl IndexInput {
    /// The memory that its lists take, if it may be lost. Such inputs come at any rate, and their senders repeat what matters.
    pub fn losable_bytes(&self) -> Option<usize> {
        match self {
            IndexInput::Note { note, .. } => Some(note.bulk_bytes()),
            IndexInput::Find { hashes, .. } => Some(size_of_val(&hashes[..])),
            IndexInput::Offer { chunks, .. } => Some(size_of_val(&chunks[..])),
            IndexInput::StillUploading { .. }
            | IndexInput::Awaited(_)
            | IndexInput::Suspect(_)
            | IndexInput::Full => Some(0),
            IndexInput::Follow(_)
            | IndexInput::Lead(_)
            | IndexInput::Stock { .. }
            | IndexInput::Outcome(_) => None,
        }
    }
}

impl LoggedPacks {
    /// It takes no time. A part of the state that is shared with one of these is copied before it changes.
    pub(crate) fn is_same_as(&self, other: &LoggedPacks) -> bool {
        self.era == other.era
            && Arc::ptr_eq(&self.confirmed, &other.confirmed)
            && Arc::ptr_eq(&self.retired, &other.retired)
    }
}

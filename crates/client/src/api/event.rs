//! What the core asks of its surroundings.

use std::time::Duration;

use bytes::Bytes;
use deputy_proto::{Ino, Instant, LockCheck, PackId, Refusal, Request, ServerId, SessionId, ShardId};

use super::args::CallId;
use super::caller::WriterId;
use super::error::FsError;
use super::hashing::HashJob;
use super::loss::{Loss, Losses};
use super::results::{Done, Stat};
use super::sync_stage::SyncStage;
use super::write_wait::WriteWait;

#[derive(Debug)]
pub enum Event {
    /// A call that had to wait has ended.
    Done { id: CallId, result: Result<Done, FsError> },
    /// Send this, in order, connecting first if need be. If that fails, or anything sent or received on
    /// the connection may have been dropped, call `on_disconnect`.
    Send { server: ServerId, shard: ShardId, request: Request },
    /// Run this on a thread that serves no calls, then call `on_hashed`.
    Hash(HashJob),
    /// Store these bytes, end to end, then call `on_uploaded`. Keep trying until it works.
    /// A pack comes again only after it `was_stored`. Then it is enough to find it whole, so that a full store holds up nothing.
    Upload { pack: PackId, parts: Vec<Bytes>, was_stored: bool },
    /// Write a pack that is still uploading once more, beside the first try. Call `on_uploaded` when either has worked.
    UploadAgain { pack: PackId },
    /// The same, but hand it to `relay` in parts, for its leader to write, unless that is under way.
    Relay { pack: PackId },
    /// Another client is waiting for this session's uploads, so those that are queued should go first.
    Expedite { shard: ShardId, session: SessionId },
    /// For the disk cache: a saved batch has found these bytes, end to end, in a shared pack.
    Keep { pack: PackId, offset: u32, parts: Vec<Bytes> },
    /// For the caches: the name of the first shard's era, unless that may have changed. In another history, the names of
    /// packs may stand for other bytes.
    Era { name: Option<u64> },
    /// The right on an open file is going. Have the kernel drop its pages, then call `on_purged`. Let none be filled from now on.
    Purge(Purge),
    /// They may be filled again.
    PurgeOver { ino: Ino },
    /// Another client may have changed the size of a file that is [watched](crate::Caller::watches), and may be waiting.
    /// Give the kernel that size, then call `on_resized`.
    Resize(Box<Resize>),
    /// A lock is in the way of a call that will not wait. Pass on every `close` that has returned, then call `check_lock`.
    CheckLock(Box<LockCheck>),
    /// A lock is about to be handed over. Have the other client cores save, and call `on_sides_saved` once they have, or have lost that work.
    SaveSides(Box<SaveSides>),
    /// A descriptor has failed for good, since its mode was violated while this client was silent.
    DescriptorFailed { ino: Ino },
    /// A session was ended against this client's will, with or without a loss.
    Evicted { shard: ShardId, loss: Option<Loss> },
    /// A loss has been added, or all have been accepted. These are open now.
    Losses(Losses),
    /// A server closed the connection and said why. The core tries again by itself.
    Refused { server: ServerId, refusal: Refusal },
}

#[derive(Clone, Debug)]
pub struct SaveSides {
    pub number: u64,
    /// Whose work that is, unless it may be anybody's.
    pub writers: Option<Vec<WriterId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Purge {
    pub ino: Ino,
    pub number: u64,
    /// Set it to tell `on_purged` that only a further part of the pages has gone. The right is then kept for longer.
    pub has_more: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resize {
    pub ino: Ino,
    /// No older than any that a call has returned by the time `at`. Its writer may have later changes, so it is not for programs.
    /// Without it, ask.
    pub stat: Option<Stat>,
    pub at: Instant,
    /// The shard's, if that waits to hear.
    pub(crate) number: Option<u64>,
}

/// Totals since the client started, and a few gauges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Creates, mkdirs, symlinks, links, renames, unlinks and rmdirs answered.
    pub changes: u64,
    /// Those of them that a shard has confirmed.
    pub saved_changes: u64,
    /// Round trips that some call had to wait for, syncs aside.
    pub blocking_round_trips: u64,
    pub queries: u64,
    /// Times that a waiting call was woken and run again.
    pub retries: u64,
    pub recalls: u64,
    /// Records that were unsaved when the latest recall arrived.
    pub unsaved_at_last_recall: u64,
    pub evictions: u64,
    /// On how many files it has lost locks, accepted or not.
    pub lost_locks: u64,
    /// Trees that this client has spared their removal, by a rename or by a claim in or above them.
    pub spared_trees: u64,
    /// Bytes of contents that were looked for in the cluster, and those of them that it had.
    pub hashed_bytes: u64,
    pub found_bytes: u64,
    /// Bytes of contents that copies share with their originals.
    pub borrowed_bytes: u64,
    /// Bytes of contents that went to a shard, in place of an upload.
    pub resident_bytes: u64,
    /// All contents that were still there when their batch was sealed.
    pub sealed_bytes: u64,
    /// For how long any write has waited, by cause.
    pub write_waits: [Duration; WriteWait::ALL.len()],
    /// For how long any `fsync` or `syncfs` has waited, by stage.
    pub sync_waits: [Duration; SyncStage::ALL.len()],
    /// Lost, and not yet accepted. At least 1 while there is any loss.
    pub lost_records: u64,
    pub unsaved_records: u64,
    pub unsaved_bytes: u64,
    pub cached_items: u64,
    pub waiting_calls: u64,
}

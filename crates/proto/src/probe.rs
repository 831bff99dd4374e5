//! Hooks for tests: bugs planted on purpose, counts of the rare paths that a run reached, and a record of
//! when things took effect.
//!
//! Without the `probes` feature every function here is empty, and the planted branches compile away.

use crate::{Ino, PackId, SessionId, ShardId};

/// A way to break one of the five promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Quiet clients are not told of a new leader.
    HideElection,
    /// Shards where a mount is quiet are not told that it has fallen silent.
    HideSilentSentry,
    /// Saved: a sync returns without waiting for the shard.
    AnswerBeforeSync,
    /// Saved: a directory that moves to another shard leaves its extended attributes behind.
    RelocateWithoutXattrs,
    /// Prefix: a client that reconnects swaps the contents of two unsaved batches.
    ReorderReplay,
    /// Prefix: a client sends a change without waiting for those on other shards that it must follow.
    OvertakeOtherShard,
    /// Saved: a removal does not follow its writer's copy across the edge of a quota.
    OvertakeCopy,
    /// Saved: a new file is removed ahead of its copy, though it has replaced a saved one.
    SpareEditedFile,
    /// Prefix: a client commits a transaction without waiting for its participants, and its coordinator asks none.
    CommitUnprepared,
    /// Prefix: a client that relocates a directory forgets that the files in it have become remote.
    ForgetFilesLeftBehind,
    /// Fresh: a client gives up the top of a sealed tree while its kernel keeps that tree.
    KeepSealedTree,
    /// Saved: a collector takes no notice of the holds on its packs.
    IgnorePackHolds,
    /// Saved: a collector goes by a borrower's census from before a loan had ended.
    SettleOpenLoans,
    /// Fresh: a client shows changes whose transaction may have been lost on another shard.
    ShowAbortedChanges,
    /// Fresh: a shard answers a reader without recalling the writer.
    SkipRecall,
    /// Fresh: a client shows cached times for a directory that others are changing.
    StaleDirTimes,
    /// Fresh: a client keeps its names at a sync, so that a finished directory shows the present.
    SyncKeepsNames,
    /// Fresh: a client ignores how others have a file open.
    IgnoreOpenModes,
    /// Fresh: a client writes a mapped page back over what another has written since it was read.
    WriteBackStalePage,
    /// A write-back undoes what its own client has written since the page was filled.
    WriteBackOverWrite,
    /// Fresh: a client goes on using read rights that it has forfeited.
    KeepForfeitedRights,
    /// Fresh: a shard gives a lease to a session that has yet to hear of its forfeit.
    LeaseWhileLapsed,
    /// Fresh: a program runs on, though its file was written while the client was silent.
    RunRewrittenProgram,
    /// Locks: a shard grants one without asking the client that has custody of the file.
    IgnoreCustody,
    /// Locks: custody ends before the work that was done under it is saved.
    EndCustodyEarly,
    /// Loud: an evicted client forgets what it lost.
    SwallowError,
    /// Loud: a loss fails one call and is then forgotten.
    ReportLossOnce,
    /// Loud: a client that has lost work still removes files.
    RemoveAfterLoss,
    /// Fair: a client goes by old readings of a quota for ever.
    IgnoreMargin,
    /// Loud: a lock that ends with its session is no loss.
    ForgetLostLocks,
    /// Loud: stores through a mapping that can't be written back are no loss.
    ForgetRefusedStores,
    /// A client is refused without cause: an eviction that lost nothing is a loss.
    LoseAtEveryEviction,
    /// Unique: a shard hands out again the numbers of a client that it evicted.
    ReuseRange,
    /// Unique: a new leader grants a free name without hearing which names its predecessor gave out early.
    IgnoreEarlyGrants,
    /// Unique: a leader gives a name out early although it has just given it to another.
    GrantEarlyTwice,
    /// Unique: an early grant waits for no verdict, though it rests on a removal that the other replicas may refuse.
    PassEveryVerdict,
    /// Unique or Fresh: a new leader does not wait for those who had tickets for early grants.
    IgnoreTickets,
    /// Time: a leader stays although no client reaches it.
    KeepUnreachableLeader,
    /// Time: a dead server keeps its vote, so one that restarts waits for it.
    KeepDeadVoter,
    /// Saved, and so Fresh: a replica that restarts gives up on a silent voter, though no majority has agreed to that.
    ForgetSilentVoter,
    /// Saved, and so Fresh: two voters that have both restarted go on without the third server.
    ForgetLearner,
    /// Fresh: each new leader gives a holder a full recall timeout again.
    RestartRecallTimeout,
    /// Fresh: a holder answers no recall while any of its writes is waiting for the object store.
    AnswerBehindStore,
    /// Fresh: a mount leaves out one of its defences against the kernel's caches.
    Without(Defence),
    /// Saved or Unique: a server leaves out one of its guards against old copies of disks and stores.
    Unguarded(Guard),
    /// Tidy, and in time Saved: a replica applies the log by its own limits, and not by those in the log.
    ApplyOwnLimits,
    /// Saved: a build refuses removals, which the one before it accepted.
    RefuseRemovals,
    /// Fresh: a server shares bytes under the hash that a client claims for them.
    TrustOfferedHash,
    /// A leader shelves a resident pack that can still grow.
    ShelveOpenPack,
    /// Unique: a leader takes its try at shelving a pack for the first, though an earlier leader may have made one.
    ShelveUnderUsedKey,
    /// Saved: an index sends clients to a shared pack that it finds in the store, though its write was never confirmed.
    ShareUnconfirmedPack,
    /// Saved: an index sends clients to a shared pack that a listing no longer shows as it was.
    IgnoreRollCall,
    /// Saved: an index sends clients to a shared pack however long ago a server has read it.
    TrustOldRead,
    /// Saved: a copy of the index sends clients to a pack that it remembers, whatever the index says of that.
    TrustCopyOfIndex,
    /// Saved: a new index takes a pack for sound because it has read that pack's list as a standby.
    TrustStandbysList,
    /// The extents that a batch adds to an existing file are left out of what the collector is told.
    HideGainedExtents,
    /// A sweep passes over a pack that it has once found intact, whatever files have lost since. Replicas then differ.
    OverlookThinnedPacks,
    /// Saved: a shard applies a batch that points into a retired pack.
    PointIntoRetiredPack,
    /// Saved: a shared pack is collected once the index's shard has retired it, whether or not the others have.
    CollectBeforeAllRetire,
    /// Saved: a shared pack is collected without the censuses of shards that were added.
    CollectWithoutAddedShards,
    /// Saved: a shard works out its portion of a transaction from what it has when it applies that.
    GuessPortion,
    /// Saved: a shard whose other disks are blank goes on from any one that is intact.
    TrustOneDisk,
    /// Locks: closing a descriptor ends all locks of an owner that has used it.
    UnlockNamesake,
    /// Prefix: a client hands a file over ahead of the move that leaves it behind.
    HandOverBeforeMove,
    /// Fresh: an acknowledgement that narrowing has freed passes a batch that then bounces.
    PassBouncedBatch,
}

/// One rule by which a server tells copies of disks and stores from the cluster's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// Servers write marks while they serve,
    Marks,
    /// and once more as they stop.
    LastMarks,
    /// No cold start goes by a reading in which an object gave an error.
    WholeReading,
    /// A cold start has the store record its era.
    Tickets,
    /// The store must have the server's own stamp,
    OwnStamp,
    /// and most of its peers'.
    PeersStamps,
    /// A disk keeps its peers' stamps while its server writes no marks.
    Borrowing,
    /// No store will do for a disk whose stamps are damaged,
    DamagedStamps,
    /// or missing.
    StampsRequired,
    /// A server falls back to no stamp from before an upload,
    FallbackKeepsUploads,
    /// nor to one whose successor the store has had for long.
    FallbackIsRecent,
    /// A server hears no peer until its disk is known.
    Deafness,
    /// A peer vouches only for eras whose names it knows,
    EraNames,
    /// and during a cold start only for stamps that it has found.
    ClaimedStamps,
    /// A server at a new site waits for its twin to answer,
    Twins,
    /// and outwaits the store lease of one that does not.
    TwinsLease,
    /// A server that can't answer renews no store lease.
    TwinsAnswer,
    /// No shard starts cold beside a server whose twin has answered, or may yet.
    PeersTwins,
}

/// Whether a test has taken `guard` away.
#[inline]
pub fn lacks(guard: Guard) -> bool {
    planted(Bug::Unguarded(guard))
}

/// One thing that a mount does to keep the kernel's caches fresh. Each is explained where it is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defence {
    SettleEssentials,
    SettlePages,
    SettleAtOpen,
    AwaitOverwriters,
    UpdateOvertakenAnswers,
    DropBypassedPages,
    AwaitSizeForPages,
    AwaitCuts,
    AwaitReaders,
    InvalidateAliases,
    OneMovePerSystemCall,
    NoMoveWhileNaming,
    NoMoveBeforeFiling,
    NoMoveDuringRename,
    NoMoveIntoItself,
    LookAgainAfterRename,
    SpareMovedVictims,
    DecoyTargets,
    RecountLinks,
    HideTargets,
    PurgePages,
    AwaitWatchers,
    SettleAppends,
}

impl Defence {
    #[rustfmt::skip]
    pub const ALL: &[Defence] = {
        use Defence::*;
        &[
            SettleEssentials, SettlePages, SettleAtOpen, AwaitOverwriters, DropBypassedPages, AwaitSizeForPages,
            AwaitCuts, AwaitReaders, InvalidateAliases, OneMovePerSystemCall, NoMoveDuringRename, NoMoveIntoItself,
            LookAgainAfterRename, SpareMovedVictims, DecoyTargets, UpdateOvertakenAnswers, NoMoveWhileNaming,
            NoMoveBeforeFiling, RecountLinks, HideTargets, PurgePages, AwaitWatchers, SettleAppends,
        ]
    };

    /// Random seeds hardly ever need these, so each has a test of its own in `deputy-kernel-cache`.
    #[rustfmt::skip]
    pub const RARELY_NEEDED: &[Defence] = {
        use Defence::*;
        &[
            SettleAtOpen, NoMoveBeforeFiling, NoMoveDuringRename, LookAgainAfterRename, InvalidateAliases,
        ]
    };

    #[inline(always)]
    pub fn is_on(self) -> bool {
        !planted(Bug::Without(self))
    }
}

impl Bug {
    /// But for [`Bug::Without`] and [`Bug::Unguarded`].
    pub const ALL: &[Bug] = &[
        Bug::AnswerBeforeSync,
        Bug::ReorderReplay,
        Bug::OvertakeOtherShard,
        Bug::OvertakeCopy,
        Bug::SpareEditedFile,
        Bug::CommitUnprepared,
        Bug::ForgetFilesLeftBehind,
        Bug::ShowAbortedChanges,
        Bug::SkipRecall,
        Bug::StaleDirTimes,
        Bug::IgnoreOpenModes,
        Bug::WriteBackStalePage,
        Bug::WriteBackOverWrite,
        Bug::KeepForfeitedRights,
        Bug::LeaseWhileLapsed,
        Bug::RunRewrittenProgram,
        Bug::SwallowError,
        Bug::ReportLossOnce,
        Bug::RemoveAfterLoss,
        Bug::IgnoreMargin,
        Bug::ForgetLostLocks,
        Bug::ForgetRefusedStores,
        Bug::LoseAtEveryEviction,
        Bug::ReuseRange,
        Bug::IgnoreEarlyGrants,
        Bug::GrantEarlyTwice,
        Bug::PassEveryVerdict,
        Bug::IgnoreTickets,
        Bug::KeepUnreachableLeader,
        Bug::KeepDeadVoter,
        Bug::ForgetSilentVoter,
        Bug::ForgetLearner,
        Bug::RestartRecallTimeout,
        Bug::AnswerBehindStore,
        Bug::ApplyOwnLimits,
        Bug::RefuseRemovals,
        Bug::TrustOfferedHash,
        Bug::ShelveOpenPack,
        Bug::ShelveUnderUsedKey,
        Bug::ShareUnconfirmedPack,
        Bug::IgnoreRollCall,
        Bug::TrustOldRead,
        Bug::TrustCopyOfIndex,
        Bug::TrustStandbysList,
        Bug::HideGainedExtents,
        Bug::OverlookThinnedPacks,
        Bug::PointIntoRetiredPack,
        Bug::CollectBeforeAllRetire,
        Bug::CollectWithoutAddedShards,
        Bug::GuessPortion,
        Bug::TrustOneDisk,
        Bug::UnlockNamesake,
        Bug::HandOverBeforeMove,
        Bug::PassBouncedBatch,
        Bug::HideElection,
        Bug::HideSilentSentry,
        Bug::RelocateWithoutXattrs,
        Bug::SyncKeepsNames,
        Bug::IgnoreCustody,
        Bug::EndCustodyEarly,
    ];
}

/// A core's report of when something took effect. It tells the simulator which order of events to check.
#[derive(Clone, Copy, Debug)]
pub enum Witness {
    /// A read has taken its bytes for the page cache.
    Filled { call: u64 },
    /// A client has a new session.
    Joined { shard: ShardId, session: SessionId },
    /// A client has stopped using its session.
    Left { shard: ShardId },
    /// The change that a call asked for stands or falls with `batch`. `made` is its new inode, if any.
    Recorded { call: u64, made: Option<Ino>, batch: PackId },
    /// The change that `call` is about to record in `batch` has a part in `other` too, so the two apply together or not
    /// at all.
    Spans { call: u64, batch: PackId, other: PackId },
    /// The same for the relocation of a directory.
    Relocates { dir: Ino, from: PackId, to: PackId },
    /// A replica keeps a batch until its transaction is decided.
    Prepared { batch: PackId },
    /// A replica has dropped such a batch.
    Aborted { batch: PackId },
    /// A replica has applied a batch.
    Applied { batch: PackId },
    /// A replica has taken a session's read rights, for the `number`th time.
    Forfeited { shard: ShardId, session: SessionId, number: u64 },
    /// A replica has ended a session.
    Ended { shard: ShardId, session: SessionId, evicted: bool },
}

pub use hooks::*;

#[cfg(not(feature = "probes"))]
mod hooks {
    #[inline(always)]
    pub fn planted(_: super::Bug) -> bool {
        false
    }

    #[inline(always)]
    pub fn reached(_: &'static str) {}

    #[inline(always)]
    pub fn witness(_: impl FnOnce() -> super::Witness) {}
}

#[cfg(feature = "probes")]
mod hooks {
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeMap;

    use super::{Bug, Defence, Witness};

    thread_local! {
        static PLANTED: Cell<Option<Bug>> = Cell::new(from_environment());
        static REACHED: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
        static WITNESSES: RefCell<Option<Vec<Witness>>> = const { RefCell::new(None) };
    }

    fn from_environment() -> Option<Bug> {
        let name = std::env::var("DEPUTY_PLANTED_BUG").ok()?;
        Bug::ALL
            .iter()
            .copied()
            .chain(Defence::ALL.iter().copied().map(Bug::Without))
            .find(|bug| format!("{bug:?}") == name)
    }

    /// Whether `bug` is on: for this thread by [`plant`], or else by `DEPUTY_PLANTED_BUG=<variant>`.
    pub fn planted(bug: Bug) -> bool {
        PLANTED.get() == Some(bug)
    }

    pub fn plant(bug: Option<Bug>) {
        PLANTED.set(bug);
    }

    /// Notes that this thread took a rare path.
    pub fn reached(path: &'static str) {
        REACHED.with_borrow_mut(|counts| *counts.entry(path).or_default() += 1);
    }

    /// How often this thread took each rare path since the last call.
    pub fn take_reached() -> BTreeMap<&'static str, u64> {
        REACHED.take()
    }

    pub fn witness(what: impl FnOnce() -> Witness) {
        WITNESSES.with_borrow_mut(|kept| {
            if let Some(kept) = kept {
                kept.push(what());
            }
        });
    }

    /// What this thread has witnessed since the last call. Nothing is kept before the first.
    pub fn take_witnesses() -> Vec<Witness> {
        WITNESSES.replace(Some(Vec::new())).unwrap_or_default()
    }
}

//! What a log entry holds: what clients have done, and what the leader has decided.

use std::ops::Range;
use std::time::Duration;

use deputy_proto::{
    Batch, Charge, EarlyGrant, Format, Handback, Ino, Instant, Kind, LockQuery, Moment, Name, Note, Opening,
    PackHolds, PackId, Place, Principal, QueryId, RecallId, RecallKind, RecallTimer, Retired, Seen, Seq,
    SessionId, ShardId, Span, Target, Timestamp, Volume,
};
use serde::{Deserialize, Serialize};

use crate::limits::Limits;
use crate::output::{ConnId, EvictionReason};
use crate::right::Right;

/// Its parts are applied in the order of the fields.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// The leader's lease clock. It is the only time that the replicated state knows.
    pub(crate) time: Instant,
    /// What the leader had applied, and with what result.
    pub(crate) basis: Basis,
    /// Queries that the leader has taken since the last entry. It is only for statistics.
    pub(crate) queries: u32,
    /// They have been sent already, so they come before any command that could acknowledge them.
    pub(crate) recalls: Vec<NewRecall>,
    /// The same: they come before any batch that could use them.
    pub(crate) early_grants: Vec<(SessionId, EarlyGrant)>,
    pub(crate) commands: Vec<Command>,
    /// They come last, so that the state which goes to the client with a right is the one that the entry leaves.
    pub(crate) decisions: Vec<Decision>,
}

/// A count of entries, and a digest of the verdicts on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Basis {
    pub(crate) entries: u64,
    pub(crate) digest: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct NewRecall {
    pub(crate) holder: SessionId,
    pub(crate) id: RecallId,
    pub(crate) subject: Subject,
    pub(crate) timer: RecallTimer,
    /// Another shard has given the holder up, so a new leader need not wait for it to turn up.
    pub(crate) is_given_up: bool,
}

/// What a recall asks about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Subject {
    Right {
        ino: Ino,
        span: Span,
        kind: RecallKind,
    },
    /// The fate of the transaction that the session's `batch` would commit, which `participant` has asked for.
    Txn {
        batch: Seq,
        participant: ShardId,
    },
    /// Whether the session, which holds a lock, is alive.
    Liveness,
    /// The same, and it must give up custody of this file's locks.
    Custody(Ino),
}

impl Subject {
    /// Asks only for an answer, which shows that the session has restated its early grants. No batch depends on an anchor.
    pub(crate) fn roll_call(dir: Ino) -> Subject {
        Subject::Right { ino: dir, span: Right::anchor(dir).span, kind: RecallKind::Flush }
    }

    pub(crate) fn is_roll_call(&self) -> bool {
        matches!(*self, Subject::Right { ino, .. } if *self == Subject::roll_call(ino))
    }
}

/// The leader decides on the state that it has applied, while earlier entries may still be on their way.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Decision {
    /// Gives each right that conflicts with none. If the first does, the whole grant is declined.
    Grant {
        session: SessionId,
        #[serde(with = "crate::right::run")]
        rights: Vec<Right>,
    },
    /// A glimpse is about to show an inode, and what `name` in it points to, to a session that holds no right on them.
    Reveal { ino: Ino, name: Option<Name> },
    /// `dir` is about to be relocated by a client that does not hold what it names.
    MarkRemote { dir: Ino },
}

impl Decision {
    pub(crate) fn rights(&self) -> &[Right] {
        if let Decision::Grant { rights, .. } = self { rights } else { &[] }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// A leader's first command, after any [`Upgrade`](Command::Upgrade).
    Lead {
        era: u64,
        /// Formats 6 and 7 had a hash of the program here. Nothing goes by it.
        build: u64,
        patience: Duration,
        limits: Limits,
        started: Timestamp,
    },
    Hello {
        conn: ConnId,
        who: Principal,
        sent: Instant,
        resume: Option<SessionId>,
        label: String,
        #[serde(with = "LoggedSeen")]
        seen: Seen,
    },
    Goodbye {
        conn: ConnId,
        who: Principal,
        session: SessionId,
        unused: Vec<Range<Ino>>,
    },
    Batch {
        session: SessionId,
        batch: Batch,
    },
    Handback {
        session: SessionId,
        handback: Handback,
    },
    /// The next `count` free inode numbers, or else a range that has been returned.
    Numbers {
        session: SessionId,
        query: QueryId,
        count: u64,
    },
    Lock {
        session: SessionId,
        query: QueryId,
        wants: LockQuery,
    },
    /// Changes nothing. It is logged so that a deposed leader can't answer.
    Usage {
        session: SessionId,
        query: QueryId,
    },
    /// Takes the session's read rights. Its lease has ended.
    Forfeit {
        session: SessionId,
    },
    Evict {
        session: SessionId,
        reason: EvictionReason,
    },
    /// Evicts every session. Their leases have ended, since an override outwaits them. Since format 10, none opens
    /// until it is [`Repaired`](Command::Repaired).
    Setback,
    /// Moves the timers of the session's recalls on. Nobody waits for the `abandoned` ones any more.
    Extend {
        session: SessionId,
        timer: RecallTimer,
        abandoned: Vec<RecallId>,
    },
    Note {
        from: ShardId,
        note: Note,
    },
    /// No later batch may point into these.
    Retire(Retired),
    /// All that files need of this resident pack is in the object store.
    Shelved(PackId),
    /// Changes nothing, but every replica passes it at the same state.
    Audit {
        id: AuditId,
        mark: Mark,
    },
    /// From here on the rules of this format apply.
    Upgrade(Format),
    Repair(Repair),
    /// The store has confirmed this shared pack, so later leaders may send clients to it.
    Shared(PackId),
    /// A batch for which other shards have vouched, as far as it concerns them.
    Vetted {
        session: SessionId,
        batch: Batch,
    },
    /// In place of the `Hello` of a client that knows another history with the same ids. It is logged so that a deposed leader can't say so.
    Disown {
        conn: ConnId,
    },
    /// An operator lets go of the packs that were kept for the disks that an override passed over.
    ReleasePacks,
    /// A hello that opens a session, unless an earlier one has with the same `opening`.
    Open {
        conn: ConnId,
        who: Principal,
        sent: Instant,
        opening: Opening,
        label: String,
        seen: Seen,
    },
    /// This certificate opens no more sessions. Each leader evicts those that it has.
    Revoke(Principal),
    /// The first shard decides on new ones, from the id `first` on, and on the servers that found each.
    AddShards {
        first: ShardId,
        placements: Vec<Vec<deputy_proto::ServerId>>,
    },
    /// There are at least so many.
    CountShards(deputy_proto::ShardCount),
    /// Changes nothing. It is logged so that a leader which has been deposed gives no old answer.
    Account {
        session: SessionId,
        query: QueryId,
        top: Ino,
    },
    /// The session has missed a renewal. It gets no early grant from here until its next logged one.
    Away {
        session: SessionId,
    },
    /// A repair has dealt with the [`Setback`](Command::Setback) of this era.
    Repaired {
        era: u64,
    },
    Loan {
        session: SessionId,
        query: QueryId,
    },
    HoldPacks {
        session: SessionId,
        query: QueryId,
        borrower: ShardId,
        loan: Moment,
        packs: Vec<PackId>,
    },
    /// The borrowers have accounted for these, and use nothing of their packs. The collector knows its own command by the `fence`.
    EndHolds {
        ended: PackHolds,
        fence: u64,
    },
    /// Copies on other shards need these, and an override may have given them up.
    RestoreHolds(PackHolds),
    /// The store has confirmed `bundle`, which has all that files need of these resident `packs`: the parts with these offsets and
    /// lengths, end to end. With none, its write has failed.
    Bundled {
        bundle: PackId,
        packs: Vec<(PackId, Vec<(u32, u32)>)>,
    },
    /// Until then the session may be given early grants in `dir`, though it writes no name there. Since format 11.
    Ticket {
        session: SessionId,
        dir: Ino,
        expiry: Instant,
    },
    /// For `make test-upgrade`. It must stay last.
    #[cfg(feature = "next-format")]
    Next,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Seen")]
struct LoggedSeen {
    work: Option<(SessionId, Seq)>,
    handed_back: Seq,
    answered: Moment,
    prepared: Option<(SessionId, Moment)>,
    /// The leader has dealt with it.
    #[serde(skip)]
    era: u64,
}

/// What `fsck` has a shard do about a change of which an override has given up half. Each states what it expects to find.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Repair {
    /// An empty inode that is root's, with no permissions. So many `names` point to it, the first of them in `parent`.
    Blank { ino: Ino, kind: Kind, names: u32, parent: Ino },
    /// The note of where a directory has gone.
    Forward { dir: Ino, home: ShardId },
    /// A higher link count, for anything but a directory.
    Links { ino: Ino, from: u32, to: u32 },
    /// The parent that has the directory's name. It also undoes a removal.
    Parent { dir: Ino, from: Ino, to: Ino },
    /// Adds or removes a name, and leaves its inode as it is.
    Entry { place: Place, from: Option<Target>, to: Option<Target> },
    /// Drops a second copy of a directory, whose `entries` the one at `home` has too.
    Yield { dir: Ino, home: ShardId, entries: Vec<(Name, Target)> },
    /// A new directory in the root that only root can enter, in which each of `nameless` has its number as its name.
    Gather { name: Name, nameless: Vec<Target> },
    /// The quotas that an inode counts for. A directory's forward takes `to` whatever it has.
    Charge { ino: Ino, from: Charge, to: Charge },
    /// The seal that an inode is under. Unless it is that seal's top, it ceases to be the top of any other tree. Even if the
    /// stamp stays the same, every client has given the inode back.
    Stamp { ino: Ino, from: Option<Volume>, to: Option<Volume> },
    /// Ends the claim on a directory, and does what [`Keep`](Repair::Keep) does.
    Rescue { dir: Ino },
    /// Takes some `entries` out of a second copy of a directory, which has too many for one [`Yield`](Repair::Yield).
    Shed { dir: Ino, entries: Vec<(Name, Target)> },
    /// Ends a directory's expiry, unless it is that of a sealed tree whose removal has begun.
    Keep { dir: Ino },
}

impl Repair {
    /// Whether a shard in this `format` may log it.
    pub(crate) fn is_known_to(&self, format: Format) -> bool {
        format >= Format::V11
            || !matches!(
                self,
                Repair::Stamp { .. } | Repair::Rescue { .. } | Repair::Shed { .. } | Repair::Keep { .. }
            )
    }

    /// The inode that it changes.
    pub(crate) fn subject(&self) -> Ino {
        match *self {
            Repair::Blank { ino, .. } | Repair::Links { ino, .. } | Repair::Charge { ino, .. } => ino,
            Repair::Forward { dir, .. } | Repair::Parent { dir, .. } | Repair::Yield { dir, .. } => dir,
            Repair::Stamp { ino, .. } => ino,
            Repair::Rescue { dir } | Repair::Keep { dir } | Repair::Shed { dir, .. } => dir,
            Repair::Entry { ref place, .. } => place.dir,
            Repair::Gather { .. } => Ino::ROOT,
        }
    }
}

/// Drawn at random by the checker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditId(pub u64);

/// An audit's marks in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    Watch,
    Capture,
    /// On its own, when replicas are only to be compared.
    Compare,
}

impl Command {
    /// The session in whose stream it is, in either lane.
    pub(crate) fn stream(&self) -> Option<SessionId> {
        if let Command::Handback { session, .. } = self {
            Some(*session)
        } else {
            self.batch().map(|it| it.0)
        }
    }

    pub(crate) fn batch(&self) -> Option<(SessionId, &Batch)> {
        let (Command::Batch { session, batch } | Command::Vetted { session, batch }) = self else {
            return None;
        };
        Some((*session, batch))
    }

    /// The least that a batch weighs. A short record takes as long to apply as one in full, so each counts for a usual size of those.
    pub(crate) fn weight_of_records(&self) -> usize {
        const RECORD_BYTES: usize = 48;
        self.batch().map_or(0, |(_, batch)| batch.count() * RECORD_BYTES)
    }

    /// Roughly the memory that this takes, or the time to apply it, for bounding queues and entries.
    pub(crate) fn weight(&self) -> usize {
        size_of::<Command>()
            + match self {
                Command::Hello { label, .. } | Command::Open { label, .. } => label.len(),
                Command::Batch { batch, .. }
                | Command::Vetted { batch, .. }
                | Command::Handback { handback: Handback { batch, .. }, .. } => {
                    batch.records.len().max(self.weight_of_records())
                }
                Command::Goodbye { unused, .. } => size_of_val(&unused[..]),
                Command::HoldPacks { packs, .. } => size_of_val(&packs[..]),
                Command::EndHolds { ended: holds, .. } | Command::RestoreHolds(holds) => {
                    holds.len() * size_of::<(PackId, ShardId, Moment)>()
                }
                Command::Extend { abandoned, .. } => size_of_val(&abandoned[..]),
                _ => 0,
            }
    }
}

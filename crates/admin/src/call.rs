//! The admin protocol. Each call is one frame, and is answered by one `Result<T, Declined>` with the `T` that
//! the call names. Every call is safe to repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deputy_fsck::{Entry, Inspection, Summary, Violation};
use deputy_net::{Roster, Version};
use deputy_proto::{
    Ino, Mode, Moment, Name, PackHolds, PackId, Principal, ServerId, SessionId, ShardId, Span, Volume,
};
use deputy_replica::{Order, Position};
use deputy_shard::{AuditId, Mark, Repair};
use serde::{Deserialize, Serialize};

pub const MAX_CALL_BYTES: usize = 1 << 20;
pub const MAX_ANSWER_BYTES: usize = 1 << 30;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// [`ServerStatus`](crate::ServerStatus)
    Status,
    /// `()`, once the roster is on this server's disk or is known to be no news. The server passes it on.
    Adopt(Roster),
    /// The override's [`Mark`](deputy_replica::Mark), once the store has it. A repeat only takes a later era.
    RecordOverride { shard: ShardId, known: deputy_replica::Mark, kept: Position },
    /// `bool`: whether the replica has taken this step just now.
    Override(ShardId, Order),
    /// Answered only by the shard's leader.
    Leader(ShardId, LeaderCall),
    /// [`ServerReport`], which may take minutes. A repeat finds the snapshots taken.
    Audit(Audit),
    /// `bool`: whether the object store took an object as large as a pack within this time. The server then deletes it.
    TestStore(Duration),
    /// `()`. If the object store has gone back, the server goes on with it as it is.
    /// If its disk `needs_vouching`, another server must know that disk's history.
    AcceptStore { needs_vouching: bool },
    /// `()`. See [`Replica::make_empty_copy`](deputy_replica::Replica::make_empty_copy).
    MakeEmptyCopy(ShardId, Vec<ServerId>),
    /// [`Versions`]
    Versions,
    /// `()`, once its disk is marked with the format of this number, and it refuses callers that lack that. It declines while
    /// such a client is connected.
    RequireFormat(u16),
    /// `bool`: whether this is the client's certificate with which the server moves directories and removes expired trees.
    ActsAs(Principal),
    /// `Vec<DoubtfulPack>`: those of the packs whose bytes, up to the given end, can't all be read. It may take minutes.
    Scrub { packs: Vec<(PackId, u32)>, reads_contents: bool },
    /// `BTreeSet<Principal>`: the revocations that the object store has a record of, once it has these too. From format 11 on.
    RecordRevocations(BTreeSet<Principal>),
}

/// These look at what the leader has applied. They recall nothing, so they disturb no client and miss what
/// clients have not yet sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaderCall {
    /// `Vec<SessionStatus>`
    Sessions,
    /// `Vec<Holder>`
    Holders(Ino),
    /// `Option<Target>`
    Lookup { dir: Ino, name: Name },
    /// `Ino`
    Parent { dir: Ino },
    /// `Option<Name>`
    NameOf { dir: Ino, child: Ino },
    /// `()`. The session ends when its lease has run out.
    Evict(SessionId),
    /// `()`. Starts moving the shard to these servers, of which the first is to lead it.
    Place(Vec<ServerId>),
    /// `()`. Puts a mark in the log and, if it is an audit's first, waits until it is applied.
    Mark(AuditId, Mark),
    /// `()`. Puts it in the log. Only a later audit shows that it has been applied.
    Repair(Repair),
    /// `bool`: whether that has been done. Puts in the log that the packs which an override has kept may be collected.
    ReleasePacks,
    /// `bool`: whether that has been applied, and the certificate's sessions have ended.
    Revoke(Principal),
    /// `()`. Has the first shard log new ones, if `first` is the next id. Only its status shows whether it has.
    AddShards { first: ShardId, placements: Vec<Vec<ServerId>> },
    /// `BTreeMap<Ino, u64>`: the inodes that the shard has of each tree with a quota or a stamp, by their tops.
    TreeSizes,
    /// `u16`: the number of the format that the shard is in.
    Format,
    /// `bool`: whether the shard is in the format of this number. Every server must [require](Call::RequireFormat) that.
    Upgrade(u16),
    /// `bool`: whether that has been applied. Puts in the log that what the override of this era has left is repaired.
    Repaired { era: u64 },
    /// `Vec<JobTop>`: all that the shard has, once the directories that are on their way to it have come.
    JobTops,
    /// `Option<JobTop>`
    JobTop(Ino),
    /// `Vec<Option<Volume>>`: the stamp of each.
    Stamps(Vec<Ino>),
    /// `BTreeMap<Volume, Amount>`
    VolumeSizes(BTreeSet<Volume>),
    /// `Vec<(Name, Ino)>`
    List { dir: Ino },
    /// [`PartSizes`](deputy_namespace::PartSizes)
    SizesBelow(Vec<(u32, Ino)>),
    /// `()`, once that is saved.
    EndClaims(Vec<Volume>),
    /// [`Harm`]: the files that need bytes which these packs lack. It may take minutes.
    FindHarm { packs: Vec<DoubtfulPack>, reads_contents: bool },
    /// `bool`: whether the shard has them all. Puts in the log those that it lacks.
    RestoreHolds(PackHolds),
    /// `BTreeSet<Principal>`. This and those below are from format 11 on.
    Revoked,
    /// `Vec<Volume>`: those whose tops the shard has.
    WholeSeals,
    /// `BTreeMap<Volume, Vec<Ino>>`: see [`stamped`](deputy_fsck::volumes::stamped).
    Stamped(BTreeSet<Volume>),
    /// [`Part`](deputy_fsck::volumes::Part)
    PartBelow(Vec<(Ino, Ino)>),
    /// `()`. As [`Repair`](LeaderCall::Repair), for each.
    Repairs(Vec<Repair>),
    /// `Vec<Ino>`: see [`expiring`](deputy_fsck::volumes::expiring).
    Expiring,
}

/// A directory that a job has claimed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobTop {
    pub volume: Volume,
    /// That of the job's sessions, with the name of its certificate.
    pub label: String,
    pub age: Option<Duration>,
    /// How long the tree is to be kept after the job.
    pub keep: Option<Duration>,
    /// What is left of that, once it has begun.
    pub left: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Versions {
    pub own: Version,
    /// The number of the format that its callers must know.
    pub required: u16,
    /// The labels of the clients that are connected.
    pub clients: BTreeMap<Version, BTreeSet<String>>,
}

/// Asks each server about the shards that it holds, as they were at the audit's second mark.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Audit {
    pub id: AuditId,
    /// The server that is to examine each shard, indexed by shard. The others only give a digest.
    pub examiners: Vec<ServerId>,
    pub focus: Focus,
}

/// What an audit looks at beside the tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Focus {
    /// Which packs the files need.
    Packs,
    /// No pack, and all about these inodes.
    Suspects(BTreeSet<Ino>),
}

/// What one replica says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub digest: u64,
    pub examination: Option<Examination>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Examination {
    pub summary: Summary,
    pub inspection: Inspection,
    /// Each with the end of the last bytes that a file needs.
    pub packs: Vec<(PackId, u32)>,
    pub lending: Lending,
}

/// A shard's part in clones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lending {
    pub latest_loan: Option<Moment>,
    pub oldest_open_loan: Option<(SessionId, Moment)>,
    /// Each of its packs that is held, with the borrower. `None` while it keeps them all for an override.
    pub held: Option<BTreeSet<(PackId, ShardId)>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DoubtfulPack {
    pub pack: PackId,
    /// Otherwise it only has holes, which its headers show.
    pub is_damaged: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Harm {
    pub unreadable: Vec<Violation>,
    /// The names that unreadable files have on this shard.
    pub victims: Vec<Entry>,
}

/// The answer to [`Call::Audit`].
pub type ServerReport = BTreeMap<ShardId, Result<ReplicaReport, Declined>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub session: SessionId,
    pub label: String,
    pub certificate: String,
    pub mode: Mode,
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Declined {
    #[error("there is no shard {0}")]
    NoSuchShard(ShardId),
    #[error("it does not lead the shard")]
    NotLeader,
    #[error("the directory has moved to shard {0}")]
    Moved(ShardId),
    #[error("there is no inode {0}")]
    NoSuchInode(Ino),
    #[error("inode {0} is not a directory")]
    NotADirectory(Ino),
    #[error("there is no session {0}")]
    NoSuchSession(SessionId),
    /// Worth trying again soon.
    #[error("{0}")]
    Busy(String),
    #[error("{0}")]
    Failed(String),
}

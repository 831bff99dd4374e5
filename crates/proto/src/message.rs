//! What clients and shards say to each other. Each direction of a connection keeps its order.

use std::iter::Sum;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Account, Attr, Birth, Bulk, Chunk, ChunkHash, ClusterIdentity, DecodeError, EarlyGrant, EarlyGrantId,
    Entries, Finding, Grant, Ino, Inquiry, Instant, Intent, Location, Lock, LockCheck, LockQuery, Moment,
    OpenMode, PackId, PackRange, Part, QueryId, Question, QuestionId, Recall, Record, RelayPart, Residence,
    Seq, ServerId, SessionId, ShardId, TxnId, Volume, Vote, Whereabouts, Xattrs,
};

/// How long a [`Reply::Busy`] holds.
pub const BUSY_SHARD_TIME: Duration = Duration::from_secs(30);
/// Inode numbers are granted in multiples of this.
pub const RANGE_SIZE: u64 = 1000;
/// The most queries that a session may have unanswered.
pub const MAX_QUERIES: usize = 256;
/// The most early grants that a session may have which are not in the log yet.
pub const MAX_EARLY_GRANTS: usize = 256;
/// The most inodes that one query may fetch ahead.
pub const MAX_PREFETCH: u32 = 8192;
/// The longest label that a session may have.
pub const MAX_LABEL_BYTES: usize = 256;
/// The longest [`Request::StoreTrouble`].
pub const MAX_TROUBLE_BYTES: usize = 1024;

/// What a session keeps of it, with room for a certificate's name. One that is too long ends in a hash, so that jobs below one long path still differ.
pub fn cut_label(label: &str) -> String {
    const ROOM: usize = MAX_LABEL_BYTES - crate::certificate::MAX_SUFFIX_BYTES;
    if label.len() <= ROOM {
        return label.to_owned();
    }
    let end = format!("~{}", &blake3::hash(label.as_bytes()).to_hex()[..16]);
    format!("{}{end}", &label[..label.floor_char_boundary(ROOM - end.len())])
}

/// From a client to a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Opens a session, or resumes one. The reply echoes `sent`, from which the client counts its lease.
    Hello {
        sent: Instant,
        resume: Option<SessionId>,
        /// If it resumes none. All hellos with the same one open one session between them.
        opening: Option<Opening>,
        label: String,
        /// For how long the client has been hearing from servers without a break. So long, its network has worked.
        in_touch_for: Duration,
        seen: Seen,
    },
    /// Renews the lease.
    Renew {
        sent: Instant,
        progress: Progress,
        distance: Distance,
    },
    Batch(Batch),
    /// One that [needs vetting](Record::need_vetting). The leader decodes no other before it is in the log.
    BatchToVet(Batch),
    Handback(Handback),
    /// It travels outside the stream, since it may wait for other clients. The shard drops it at the next `Hello`,
    /// and it is safe to send again.
    Query {
        id: QueryId,
        query: Query,
    },
    /// Ends a session, or acknowledges that it has ended, so that the shard can forget it.
    /// No program has seen the `unused` inode numbers, so they may be issued again.
    Goodbye {
        session: SessionId,
        unused: Vec<Range<Ino>>,
    },
    /// To a server that has named the leader: the leader does not answer this client. No reply comes.
    Stranded,
    /// To the server that [`Reply::Try`] named. Any replica answers, and needs no session.
    Ping,
    /// To the leader: `server` has answered a ping.
    Reached {
        server: ServerId,
    },
    /// To the leader of the shard that `pack` is for: where the bytes with these hashes are. The client would put them in `pack`.
    /// No answer is owed: a client that gets none uploads them.
    Find {
        pack: PackId,
        hashes: Vec<ChunkHash>,
    },
    /// To the same: `pack` is durable, and has these `chunks`. It is only a hint, and no reply comes.
    Offer {
        pack: PackId,
        chunks: Vec<Chunk>,
    },
    /// To the same: the batch whose own pack is `pack` is still uploading, so many `bytes`, and keeps its claims. No reply comes.
    StillUploading {
        pack: PackId,
        bytes: u32,
    },
    /// To any leader: a file points at bytes of the shared `pack` that can't be read. A server checks, and no reply comes.
    Damaged {
        pack: PackId,
    },
    /// The early grants that the client has taken, and that may not be in the log. If there are any, this is the first
    /// request after each welcome. No reply comes.
    Restate(Vec<EarlyGrant>),
    /// The batches up to this one were sent to an earlier era, which may have shelved their resident bytes. It comes ahead
    /// of them after each welcome, until they are saved. No reply comes.
    SentBefore(Seq),
    /// Answers a [`Reply::CheckLock`] with a piece of a lock that a program holds and that is in the way. If there is
    /// none, the unlock is the answer. No reply comes.
    LockStands {
        check: LockCheck,
        held: Lock,
    },
    /// If this query waits for a lock or a right on `ino`, it is told to ask again at once.
    Withdraw {
        ino: Ino,
        query: QueryId,
    },
    /// So many [parts](Reply::Part) have come for this query about `ino`. The next may follow.
    NextPart {
        ino: Ino,
        query: QueryId,
        parts: u32,
    },
    /// Returns a [`Reply::Bookmark`].
    Bookmark(u64),
    /// The kernel has the size from the [`Reply::Resize`] with this `number`, or a later one. No reply comes.
    Resized {
        ino: Ino,
        number: u64,
    },
    /// To every leader, for operators alone: why the client is waiting for the object store, or that it no longer is. No reply comes.
    StoreTrouble(Option<String>),
    /// To the leader of the pack's shard.
    Relay(Box<RelayPart>),
    /// To any server, and no shard: is this token, which the client has written, in the server's store?
    LookFor {
        token: u64,
    },
    /// A [`Renew`](Request::Renew) from a client that is near, owes no acknowledgement, and is in no hurry. It may wait for
    /// [`ROUTINE_WAIT`], to share a proof that the leader still leads.
    RoutineRenew {
        sent: Instant,
    },
    /// No reply comes.
    Attend(Attendance),
    /// To a home that the client has no more use for. It ends the connection.
    Leave,
    /// To a home, which answers with [`Reply::AtHome`].
    PingHome {
        sent: Instant,
    },
}

/// The time between two of a leader's heartbeats.
pub const ROUTINE_WAIT: Duration = Duration::from_millis(100);
/// For how long after [`Attendance::Waiting`] the replies to that client are kept for nothing. A transaction takes three commits.
pub const AWAITED_FOR: Duration = Duration::from_millis(300);
/// The longest that a home keeps a routine renewal, so that those of all its mounts leave together.
pub const ROUND: Duration = Duration::from_millis(100);

/// What a server's TCP has shown of its route to a client. See `net/src/route_watch.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RouteNews {
    Slow,
    Receipt,
    Backlog,
}

/// What a client's silence is to mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attendance {
    /// It has no use for the shard, and renews no more until it has, or is spoken to. It keeps all that it holds.
    Quiet,
    /// It goes on renewing here, while it is quiet elsewhere. It is to be told of elections, and other shards of its silence.
    Sentry,
    /// It is quiet no longer, because it has lost touch with the shard where it was renewing.
    Astray,
    /// It is waiting for the replies to what it has sent, so neither should be kept to share a packet. A client with a home says so
    /// for a sync. One without says so if a routine renewal is late, since the loss of that packet shows a cut to its transport.
    Waiting,
}

impl Request {
    /// The right kind of request for a batch of these `records`.
    pub fn for_batch(seq: Seq, records: &[Record]) -> Request {
        let batch = Batch { seq, records: crate::encode(&records).into() };
        if Record::need_vetting(records) { Request::BatchToVet(batch) } else { Request::Batch(batch) }
    }
}

/// Names one client's attempt to open one session. Nothing else with that certificate has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Opening(pub u64);

/// The latest that a shard has told a client. One that has less has gone back in time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    /// The last batch that was saved, in this session or an earlier one.
    pub work: Option<(SessionId, Seq)>,
    /// This session's last handback that was saved, and its last answer.
    pub handed_back: Seq,
    pub answered: Moment,
    /// When a batch was last prepared, in this session or an earlier one. Its transaction may commit on that promise.
    pub prepared: Option<(SessionId, Moment)>,
    /// That of the last welcome, in this session or an earlier one.
    pub era: u64,
}

/// Records that apply atomically.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub seq: Seq,
    /// From [`encode_records`](crate::encode_records). It goes into the log as it came.
    pub records: Bytes,
}

impl Batch {
    /// A record can take a hundred times more memory than it does on the wire, so their number is capped.
    pub const MAX_RECORDS: usize = crate::batch_codec::MAX_RECORDS;

    pub fn decode(&self) -> Result<Vec<Record>, DecodeError> {
        crate::decode_records(&self.records, crate::Format::NEWEST)
    }

    /// How many records it says that it has.
    pub fn count(&self) -> usize {
        crate::decode_next(&mut &self.records[..]).unwrap_or(0).min(Self::MAX_RECORDS)
    }

    /// The length of `records` without any [resident](Record::Resident) bytes, which are no part of the tree.
    pub fn tree_bytes(&self) -> usize {
        crate::batch_codec::after_resident_bytes(&self.records).unwrap_or(&self.records).len()
    }
}

/// Records that give rights back and acknowledge recalls. They have a lane of their own, numbered apart, so that they
/// can pass batches which are waiting for the object store. No batch that they pass may rely on those rights.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handback {
    /// The last batch that must be applied first.
    pub after: Seq,
    pub batch: Batch,
}

/// How long a client waited for the reply to its last hello or renewal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Distance {
    Near,
    /// A second or more. It is healthy, but slow to mend a broken connection.
    Far,
    /// So long that it counts as failing.
    Late,
}

/// How far a client has got with the recalls that it has received.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// It owes no acknowledgement.
    #[default]
    Done,
    /// It is working on one, or its acknowledgement is not saved yet.
    Answering,
    /// Its kernel is dropping the pages of a large file, and has lately got further with that.
    Purging,
    /// An acknowledgement has to follow a batch whose pack has been on its way to the object store for `age`.
    Uploading { age: Duration, bytes: u32 },
    /// An acknowledgement has to follow work that another `shard` has yet to save. That has been silent for `age` since.
    AwaitingShard { shard: ShardId, age: Duration },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    /// A right on `ino`. As read-ahead, also on up to `prefetch` inodes in and below `ino` and `also`, if they are free.
    Right {
        ino: Ino,
        intent: Intent,
        also: Vec<Ino>,
        prefetch: u32,
        /// The call may have waited for other rights already. It queues as if it had asked that much sooner.
        call_age: Duration,
    },
    /// Asks for this many more ranges of inode numbers.
    Numbers {
        ranges: u32,
    },
    Lock(LockQuery),
    /// The same, from a client that has found no other's claim on that volume.
    LockWithin(LockQuery, Volume),
    /// Asks for what `statfs` shows.
    Space,
    /// Reads resident packs. That takes no right, since their bytes never change.
    Resident(Vec<PackRange>),
    /// The batch `after` changes the size of `ino`. Once it is saved, the file's [watchers](Record::Watch) are to be told.
    Announce {
        ino: Ino,
        after: Seq,
    },
    /// Asks for the shard's account of the quota with this top.
    Account(Ino),
    /// Asks for its next [so many](crate::MAX_ACCOUNTS) accounts, in the order of their tops. Like the next, this is only for
    /// showing: it recalls nothing, and is answered at once.
    Accounts {
        after: Option<Ino>,
    },
    /// Asks where `ino` is, and what these `children` of it are called.
    Locate {
        ino: Ino,
        children: Vec<Ino>,
    },
    /// Begins a [loan](crate::PackHolds). It lasts until the session does, or [ends](Record::EndLoans) it.
    Loan,
    /// To their keeper: these `packs` must stay whole until `borrower` has accounted for that `loan`.
    HoldPacks {
        borrower: ShardId,
        loan: Moment,
        packs: Vec<PackId>,
    },
    /// Asks for the [space](Query::Space) of every shard, as the leader's server has last heard it.
    Spaces,
}

/// From a shard to a client.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// The client resends its batches after `saved`, and repeats its queries.
    Welcome {
        sent: Instant,
        session: SessionId,
        saved: Seq,
        lease: Duration,
        /// Higher for each later leader of the shard. A client heeds only the leader whose welcome it has taken.
        term: u64,
        /// The era's name. If this has changed, a history that is gone may have collected what the unsaved batches point into.
        era: u64,
    },
    /// Rights may be used until `sent + lease`.
    Renewed {
        sent: Instant,
        lease: Duration,
    },
    /// Batches up to `through` are saved. The client should keep at most `credit` records unsaved.
    /// It may add to the tree only while they take fewer than `window` bytes. At zero, the servers are full.
    Saved {
        through: Seq,
        credit: u32,
        window: u32,
        /// The servers have no room even to [rewrite a file](crate::Change::rewrites_a_file)'s attributes.
        is_overfull: bool,
    },
    /// `batch` is [prepared](Record::Prepare). It is not saved before its transaction commits.
    Prepared {
        batch: Seq,
        at: Moment,
    },
    /// Handbacks up to `through` are saved.
    HandedBack {
        through: Seq,
        /// Directories in which the last of them leaves only other sessions writing names. It is for those to [finish](Intent::Finish) them.
        left_to_others: Vec<Ino>,
    },
    /// `answer` reflects this session's batches up to `saved`, and none after. If any `parts` have gone ahead, it lacks its bulk, which is
    /// what so many make.
    Answer {
        id: QueryId,
        saved: Seq,
        at: Moment,
        parts: u32,
        answer: Answer,
    },
    Recall(Box<Recall>),
    /// The oldest call that waits for what has been recalled of `ino` is this old. Younger calls should give way to it.
    Urge {
        ino: Ino,
        call_age: Duration,
    },
    Inquiry(Inquiry),
    /// Comes ahead of the grant for a [move](Intent::Move). Whoever writes one of these `inodes` in `dir` knows that it is remote.
    Remote {
        dir: Ino,
        inodes: Vec<Ino>,
    },
    /// The session was silent, and has lost its read rights for the `number`th time. It gets no lease and no right until it
    /// [acknowledges](Record::ForfeitAck) that. This is repeated after each welcome.
    Forfeited {
        number: u64,
    },
    /// The session is over. `saved` is its final watermark, unless the shard has forgotten the session.
    Ended {
        session: SessionId,
        saved: Option<Seq>,
    },
    /// This server does not lead the shard, or no longer does. The client starts again with `Hello`.
    NotLeader {
        leader: Option<ServerId>,
        /// When the hello was sent that this turns away, if any. A later one may yet be welcomed.
        hello: Option<Instant>,
    },
    /// The connection is closed after this. The session survives.
    Refused(Refusal),
    /// The leader would transfer leadership to `server`, if its clients can reach that. Or a home can't reach the leader, and
    /// `server` may. The client pings it.
    Try {
        server: ServerId,
    },
    Pong,
    /// This server still leads, but its log is slow. What the client has sent will be answered.
    Delayed,
    /// The leader has written to the object store in less time than this. If a recall waits for an older upload,
    /// the client sends that again beside the first.
    Overtaken {
        older_than: Duration,
    },
    /// The leader is about to give up on a silent client, and wants to be sure that it can hear others. Or it wants to
    /// know whether this quiet one is there. Renew at once.
    Hail,
    /// Answers a [`Request::Find`], hash by hash.
    Found {
        pack: PackId,
        whereabouts: Vec<Whereabouts>,
    },
    /// The index has a new leader, which knows nothing of the client's [offers](Request::Offer) to this shard.
    NewIndex,
    /// `batch` points into a retired pack, or has resident bytes that the shard can't take, and will never be applied in that
    /// form. The shard drops what follows it, in both lanes. The client uploads the batch's whole pack, and sends again all that is not confirmed.
    Bounced {
        batch: Seq,
    },
    /// Follows each `Saved` while the shard keeps many resident bytes. The client brings no more until one comes without it.
    Crowded,
    CheckLock(LockCheck),
    /// The shard has lost [work](Seen::work) of `session` that it had confirmed or prepared. The answer to the `Hello` follows.
    GivenUp {
        session: SessionId,
    },
    /// For the answer to `query`, which is large. The client acknowledges each with [`Request::NextPart`].
    Part {
        query: QueryId,
        part: Box<Part>,
    },
    /// The client sends it straight back, so that the shard knows how much it has read. Further large answers wait for that.
    Bookmark(u64),
    /// How a [watched](Record::Watch) file has been saved. Its writer has not been asked for later changes.
    /// The client answers with [`Request::Resized`].
    Resize {
        ino: Ino,
        number: u64,
        saved: Box<Glimpse>,
    },
    /// Answers a [`Request::Relay`]. The last part `is_taken` only if the store has confirmed the pack.
    Relayed {
        number: u64,
        is_taken: bool,
    },
    /// A `call` that [polls](crate::LockPurpose::Poll) for a lock on `ino` would get it now.
    LockTurn {
        ino: Ino,
        call: u64,
    },
    /// Answers a [`Request::LookFor`], unless the server can't tell.
    LookedFor {
        token: u64,
        verdict: crate::TokenVerdict,
    },
    /// To a [sentry](Attendance::Sentry): another `shard` has a leader with this `term`.
    Elected {
        shard: ShardId,
        term: u64,
    },
    /// Shards have been added. This comes before any reply that could name one of them.
    Shards(crate::ShardCount),
    /// A home's own answer to the [`Request::PingHome`] that was `sent` then. With no time, a long request is still arriving.
    AtHome {
        sent: Option<Instant>,
        reaches_leader: bool,
        /// The other servers have lately found it slow.
        is_slow: bool,
    },
    /// The other servers find this home slow. The client should move to another.
    SlowHome,
    /// For [`BUSY_SHARD_TIME`], the client moves new trees to other shards. From format 11 on.
    Busy,
    /// For `make test-upgrade`. It must stay last.
    #[cfg(feature = "next-format")]
    Next {
        welcomes: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// The right that was asked for, then any that were prefetched. With none, the client must ask again.
    Granted(Vec<Grant>),
    Glimpse(Box<Glimpse>),
    /// How other sessions have the file open, according to their pins.
    OpenElsewhere(OpenMode),
    /// Nobody takes the directory to be changing any more, unless it is.
    Finished,
    /// What other clients had done to the directory before the query is saved, or lost.
    Flushed,
    /// The query waits out an outage of the store or of another shard. It should be sent again when that keeps no other from being sent.
    Stalled,
    /// The directory is not to move now.
    CalledOff,
    /// The directory has been relocated to that shard.
    Moved(ShardId),
    /// There is no such inode, and never will be again.
    Gone,
    /// The session has reached a limit on what it may hold.
    Exhausted,
    Numbers(Range<Ino>),
    /// The conflicting lock. With `None` the lock has been taken, unless the query was only a test.
    Conflict(Option<Lock>),
    /// Nobody has a lock on the file. The client decides on all of them by itself, until it [ends](Record::EndCustody) that.
    Custody,
    /// The lock may be free now, or the query has been held for long enough.
    AskAgain,
    /// The file is in this volume, which the query for a lock must [name](Query::LockWithin).
    Within(Volume),
    Space(Space),
    /// An [`EarlyGrant`]. The session's earlier ones are in the log up to `logged`.
    Early {
        id: EarlyGrantId,
        logged: EarlyGrantId,
        grant: Box<Grant>,
    },
    Resident(Vec<(PackRange, Residence)>),
    /// Each watcher has the new size, or is no longer waited for. Says whether there are any.
    Announced {
        is_watched: bool,
    },
    /// It shows the session's batches up to `saved`.
    Account {
        account: Box<Account>,
        /// The other shards that this one's part of the tree leads to, or may be about to.
        exits: Vec<ShardId>,
        /// How many of its directories are about to move here. Their old shards may count them no longer.
        arriving: u32,
        saved: Seq,
    },
    Accounts(Vec<Account>),
    /// `None` if the shard does not have it.
    Located(Option<Location>),
    Loan(Moment),
    /// The holds are in the log.
    Held,
    Spaces(Spaces),
}

impl Answer {
    /// Trades the bulk of a glimpse, or of the grant that was asked for.
    pub fn swap_bulk(&mut self, bulk: &mut Bulk) {
        match self {
            Answer::Glimpse(glimpse) => std::mem::swap(&mut bulk.entries, &mut glimpse.entries),
            Answer::Granted(grants) => {
                grants.iter_mut().take(1).for_each(|it| bulk.swap_with_body(&mut it.body))
            }
            _ => {}
        }
    }
}

/// An inode as it was at some moment after the query was sent. It comes with no right, so it serves that one call
/// and may not be cached.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Glimpse {
    pub attr: Attr,
    /// How many of a file's bytes are in no extent.
    pub holes: u64,
    pub birth: Birth,
    pub xattrs: Xattrs,
    /// It is a directory in which names are held for writing. Those writers were not all asked, so its times
    /// and link count may be out of date.
    pub is_changing: bool,
    /// A directory's parent.
    pub parent: Ino,
    /// All entries for a listing; the one, if it exists, for a lookup.
    pub entries: Entries,
    /// For a lookup, the attributes of the entry's inode, if this shard knows them to be current, and it has no holes and no extended attributes.
    pub child: Option<Attr>,
}

/// What one shard keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub inodes: u64,
    /// The sum of the sizes of files.
    pub bytes: u64,
    /// About the memory that inodes, names and extents take on each replica. A checkpoint takes less.
    pub tree_bytes: u64,
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Usage>>(all: I) -> Usage {
        all.fold(Usage::default(), |sum, each| Usage {
            inodes: sum.inodes.saturating_add(each.inodes),
            bytes: sum.bytes.saturating_add(each.bytes),
            tree_bytes: sum.tree_bytes.saturating_add(each.tree_bytes),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    pub used: Usage,
    /// By how much [`Usage::tree_bytes`] may still grow.
    pub room_bytes: u64,
}

/// By shard, as far as a server has heard of them.
pub type Spaces = Arc<[Option<Space>]>;

/// Why a server ended a connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("malformed message: {0}")]
    Malformed(String),
    #[error("message of {bytes} bytes is over the limit of {limit}")]
    Oversized { bytes: u64, limit: u64 },
    #[error("batch {got} is out of order: expected batch {expected}")]
    OutOfOrder { got: Seq, expected: Seq },
    /// The newest formats of the caller and the server.
    #[error(
        "the caller has format {theirs}, which is too {} for a server with format {ours}; {}",
        if theirs < ours { "old" } else { "new" },
        if theirs < ours { "upgrade it" } else { "upgrade the cluster one format at a time" }
    )]
    Version { theirs: u16, ours: u16 },
    #[error("there is no shard {0}")]
    NoSuchShard(ShardId),
    #[error("session {0} belongs to another client")]
    NotYours(SessionId),
    #[error("this certificate does not allow that")]
    Forbidden,
    #[error("over a limit: {0}")]
    Limit(String),
    #[error("the session overstepped its rights and was evicted: {0}")]
    Overstepped(String),
    #[error("the caller's cluster.toml ({theirs}) describes another cluster than this server's ({ours})")]
    OtherCluster { theirs: ClusterIdentity, ours: ClusterIdentity },
    #[error("the servers and the store have been restored since this client last used them; mount again")]
    OtherHistory,
    #[error("this certificate has been revoked")]
    Revoked,
}

/// A hash of a session's certificate and label, which are the same for all sessions of one mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MountKey(pub u64);

/// From one shard to another. Notes may be lost, repeated or reordered; senders repeat them until they are acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Note {
    /// From a coordinator to a participant.
    Decided {
        txn: TxnId,
        committed: bool,
    },
    /// The participant has saved the decision.
    Finished {
        txn: TxnId,
    },
    /// The participant can't learn the decision from the client. If it `hears_clients`, the network is working.
    /// If it `has_evicted` that client for its silence, the coordinator need not wait for it as long again.
    InDoubt {
        txn: TxnId,
        hears_clients: bool,
        has_evicted: bool,
    },
    /// A directory that had moved away is removed, so its origin can stop forwarding.
    Removed {
        dir: Ino,
    },
    /// The origin has stopped forwarding.
    Unforwarded {
        dir: Ino,
    },
    /// The sender has evicted a mount that was silent for its whole patience. It is sent once, and its loss costs only time.
    GaveUp {
        mount: MountKey,
    },
    /// A holder says that it is waiting for the receiver.
    Ping,
    /// The answer to that, from a shard that can commit. Requests `wait` so long in its queues.
    Serving {
        wait: Duration,
    },
    /// To the index: somebody could not read the shared `pack`. It is sent once, since whoever fails next says so again.
    Damaged {
        pack: PackId,
    },
    /// From a participant to the coordinator. It is sent once, since the coordinator can ask.
    Prepared {
        txn: TxnId,
        vote: Arc<Vote>,
    },
    Question {
        id: QuestionId,
        question: Question,
    },
    Finding {
        id: QuestionId,
        finding: Finding,
    },
    /// The sender has a new leader, which some clients have yet to find. It is repeated a few times.
    Elected {
        term: u64,
    },
    /// The [sentry](Attendance::Sentry) of `mount` has stopped renewing, or those of too many to name. It is sent once, and its
    /// loss costs only time.
    Silent {
        mount: Option<MountKey>,
    },
    /// A note that `takes_detour` also goes by way of another server. Most do not, since they are many and long.
    Index {
        note: crate::IndexNote,
        takes_detour: bool,
    },
    /// What the sender has logged, to or from the first shard. That one adds the `inheritance` for a shard that it has just counted.
    Shards {
        count: crate::ShardCount,
        inheritance: Option<Arc<crate::Inheritance>>,
    },
}

impl Note {
    /// The memory that its lists take, if it is for the index. No other note is both long and frequent.
    pub fn bulk_bytes(&self) -> usize {
        if let Note::Index { note, .. } = self { note.bulk_bytes() } else { 0 }
    }
}

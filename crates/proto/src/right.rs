//! Rights: what lets a client serve calls from its cache, how it asks for one, and how one is recalled.
//! CephFS calls them capabilities, and NFS delegations.
//!
//! Rights on an inode form a two-level lock. Between different sessions:
//!
//! | held \ wanted | read whole | write whole | read names  | write names |
//! |---------------|------------|-------------|-------------|-------------|
//! | read whole    |            | conflict    |             | conflict    |
//! | write whole   | conflict   | conflict    | conflict    | conflict    |
//! | read names    |            | conflict    |             | if overlap  |
//! | write names   | conflict   | conflict    | if overlap  | if overlap  |
//!
//! So while a client has any right at all on a directory, no other can remove it, move it or change its permissions or extended attributes.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Attr, Birth, Charge, EarlyGrantId, Entries, Extents, Ino, Mode, Name, NameRange, OpenMode, RecallId, Seq,
    Volume, Xattrs,
};

/// A directory with no more entries than this is [taken](Intent::Lookup) together with them.
pub const MAX_ENTRIES_TAKEN: usize = 16;
/// The most entries that a directory takes with it to another shard. They go in one record.
pub const MAX_RELOCATED_ENTRIES: usize = 8192;
/// The most rights on names that a session is granted. It may make as many more by itself, out of those that it has.
pub const MAX_NAME_RIGHTS: usize = 1 << 16;
/// How long a client takes a directory to be [changing](crate::Glimpse::is_changing) before it asks again.
pub const CHANGING_FOR: Duration = Duration::from_secs(1);

/// How much of an inode a right covers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Span {
    /// Its attributes and all its contents or entries.
    Whole,
    /// Some names of a directory, whether or not they exist.
    Names(NameRange),
}

impl Span {
    pub fn overlaps(&self, other: &Span) -> bool {
        match (self, other) {
            (Span::Names(a), Span::Names(b)) => a.overlaps(b),
            _ => true,
        }
    }
}

/// What a client is trying to do. The shard chooses the right that suits.
///
/// `Stat`, `ExactStat`, `List` and `Lookup` may be answered with a [`Glimpse`](crate::Glimpse), which leaves a busy
/// writer its right. `Anchor`, `Whole` and `Change` end in a grant, unless they are refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    /// Read the attributes.
    Stat,
    /// Read every entry.
    List,
    /// Read one entry. A client that expects to create the name says which `creating` range would
    /// serve it, and so spares the create a second round trip.
    /// One that is `opening` what it finds would have no use for a glimpse.
    /// One that is `taking` it expects to fill or remove it, and would like the rights for that from whoever made it.
    Lookup { name: Name, creating: Option<NameRange>, opening: bool, taking: bool },
    /// Keep a directory from being moved, as a rename's check for cycles needs, without recalling rights on its names.
    Anchor,
    /// Hold the whole inode.
    Whole(Mode),
    /// Create, replace or remove one entry. The client could use all of `range`, which contains `name`.
    Change { name: Name, range: NameRange },
    /// Learn whether the clients whose pins conflict with this mode still have the file open.
    /// The answer is [`Answer::OpenElsewhere`](crate::Answer::OpenElsewhere).
    Open(OpenMode),
    /// Read a directory's true times, if those who write names there have stopped. It costs each of them a flush.
    ExactStat,
    /// Have every client show a directory's true times from now on, unless somebody still writes names there.
    /// The answer is [`Answer::Finished`](crate::Answer::Finished).
    Finish,
    /// Have every other client save the changes that it has made to a directory or its names. They keep the rights that they use.
    /// The answer is [`Answer::Flushed`](crate::Answer::Flushed).
    Flush,
    /// Hold a whole directory for writing, in order to relocate it. No program needs that, so no holder is given a deadline.
    /// The answer may be [`Answer::CalledOff`](crate::Answer::CalledOff).
    Move,
}

/// A right, with the state that it covers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub ino: Ino,
    pub mode: Mode,
    pub span: Span,
    pub attr: Attr,
    pub xattrs: Xattrs,
    pub body: Body,
    /// How other sessions have it open, according to their pins. While this right lasts, they can add no mode that
    /// conflicts with one that the right allows.
    pub open_elsewhere: OpenMode,
    /// Whether another session [watches](crate::Record::Watch) it. None begins to under a right to write.
    pub is_watched: bool,
    /// Whether it may have a name in a directory of another shard.
    pub is_remote: bool,
    /// Whether another session may have it open or locked.
    pub is_in_use: bool,
    pub volume: Option<Volume>,
    pub charge: Charge,
    pub birth: Birth,
}

/// A right to write free names, which a leader has given from memory and logs only afterwards.
///
/// It goes only to a session that writes other names in `dir`. So the next leader knows who may have some, and grants no free
/// name there until each has [restated](crate::Request::Restate) its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyGrant {
    pub id: EarlyGrantId,
    pub dir: Ino,
    pub range: NameRange,
}

/// What an inode holds besides its attributes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    File(Extents),
    /// Only the entries in the grant's span.
    Dir {
        parent: Ino,
        entries: Entries,
    },
    Symlink(Bytes),
    Special,
}

impl Body {
    pub fn wire_bytes(&self) -> usize {
        match self {
            Body::File(extents) => extents.wire_bytes(),
            Body::Dir { entries, .. } => entries.wire_bytes(),
            Body::Symlink(link) => link.len(),
            Body::Special => 0,
        }
    }
}

/// How much a recall asks of the holder, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RecallKind {
    /// Save what you have done under the right so far. You may keep it, and should give up writing if you are idle.
    Flush,
    /// Stop writing. You may go on reading.
    Downgrade,
    /// Stop reading and writing.
    Revoke,
}

/// The holder replies with [`Record::RecallAck`](crate::Record::RecallAck), after every batch that depends on the right.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recall {
    pub id: RecallId,
    pub ino: Ino,
    pub span: Span,
    pub kind: RecallKind,
    /// Inodes that the waiting client is likely to want next. The holder gives up those that it is done with.
    pub also: Vec<Ino>,
    /// The waiting client is [taking](Intent::Lookup) what the name in `span` points to. The shard may not have heard of that yet.
    pub with_target: bool,
    /// It is a flush for an [`Intent::ExactStat`]. A holder that has only just stopped changing names gives them up too.
    pub is_for_times: bool,
}

/// Asks a session to show that it is alive, since somebody is waiting for its lock or its transaction. It is answered
/// like a recall: for a lock, once the client has shown that it can save its work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    pub id: RecallId,
    /// The batch that would commit a transaction here. Unless it does before the answer, it never will.
    pub txn: Option<Seq>,
    /// A file whose locks are in the session's custody, which it must give up.
    pub custody: Option<Ino>,
}

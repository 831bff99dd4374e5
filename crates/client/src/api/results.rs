//! The results of calls.

use bytes::Bytes;
use deputy_proto::{AclDigest, Attr, Birth, Entries, Ino, Kind, Lock, OpenMode, PackId, Space, Xattrs};

use super::args::Handle;
use super::loss::Losses;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stat {
    pub ino: Ino,
    pub attr: Attr,
    /// How many of a file's bytes are in holes.
    pub holes: u64,
    /// Only a getattr is sure to have it.
    pub birth: Birth,
    pub acl: AclDigest,
    /// While this stays the same, the contents have changed only through this client's calls. A later state never has a lower one.
    pub version: u64,
    /// Whether it has the stamp of a seal. That may have ended, and an inode that no right is held on never shows one.
    pub may_be_sealed: bool,
}

impl Stat {
    /// Whether it is a directory in which names may be changing, so that it shows the present as its times. No other has one link.
    pub fn may_be_changing(&self) -> bool {
        (self.attr.kind, self.attr.nlink) == (Kind::Dir, 1)
    }
}

/// The inode that a name points to.
#[derive(Clone, Copy, Debug)]
pub struct Found {
    pub stat: Stat,
}

#[derive(Clone, Copy, Debug)]
pub enum LookupResult {
    Found(Found),
    Absent,
}

/// How far a directory's rename has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// It waits, and has had no effect.
    NotYet,
    /// It has moved this directory. This client has held the old name since, and left it free.
    Unseen(Ino),
    /// Other clients may have used the old name since, or the call has failed, or has yet to come.
    Unknown,
}

/// A directory's entries at one moment, without `.` and `..`.
#[derive(Clone, Debug)]
pub struct Listing {
    pub parent: Ino,
    pub entries: Entries,
    /// It is set for the top of every sealed tree, and may be for the other directories there.
    pub may_be_sealed: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Opened {
    pub stat: Stat,
    pub handle: Handle,
    /// The mode that was asked for, without shared mappings if they would conflict with another client's.
    pub mode: OpenMode,
}

#[derive(Clone, Copy, Debug)]
pub struct Created {
    pub found: Found,
    pub handle: Handle,
    /// See [`Opened::mode`].
    pub mode: OpenMode,
}

/// The inodes that a removal or a rename has taken a name from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unnamed {
    /// What was removed or moved.
    pub ino: Ino,
    pub replaced: Option<Ino>,
    /// Whether a file was removed or replaced that has other names.
    pub has_links_left: bool,
}

/// What has come of a copy that was to move no bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shared {
    /// It is short only at the end of the original.
    Copied(u64),
    /// Only so many of the first bytes can be shared in one call. At zero, the next have to be read and written.
    AtMost(u64),
}

/// An inode of a tree whose seal is whole.
#[derive(Clone, Copy, Debug)]
pub struct SealedStat {
    pub stat: Stat,
    pub top: Ino,
    /// The kernel may keep it until then, unless a [`Purge`](crate::Purge) of `top` comes first. It is when the lease on that ends.
    pub kept_until: Option<deputy_proto::Instant>,
}

/// Why a tree can't be claimed or sealed. Each path leads from its top.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Hindrance {
    #[error("{path} is claimed by the job {label}")]
    Claim { path: String, label: String },
    #[error("{0} is sealed")]
    Seal(String),
    #[error("{0} is open for writing")]
    OwnWriter(String),
    #[error("{0} has a hard link outside the directory")]
    Link(String),
    #[error("another mount has {0} open for writing")]
    Writer(String),
    #[error("another mount has a lock on {0}")]
    Lock(String),
    #[error("{0} is another user's, or another user has it kept")]
    Owner(String),
}

/// Part of what a read returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Piece {
    Bytes(Bytes),
    Zeros(u32),
    /// For the caller to fetch; the pack may still be on its way to the store. If the bytes are gone,
    /// the file has changed since: read again, and give up only if the same piece comes back.
    Packed {
        pack: PackId,
        offset: u32,
        len: u32,
    },
}

/// Defines [`Done`], and the conversions between it and each type that it can hold.
macro_rules! results {
    ($($variant:ident($result:ty),)*) => {
        /// The result of any call, for code that treats all calls alike.
        #[derive(Clone, Debug)]
        pub enum Done {
            Unit,
            /// See [`LookupResult::Absent`].
            Absent,
            $($variant($result),)*
        }

        $(
            impl From<$result> for Done {
                #[inline]
                fn from(result: $result) -> Done {
                    Done::$variant(result)
                }
            }

            impl FromDone for $result {
                #[inline]
                fn from_done(done: Done) -> Option<Self> {
                    if let Done::$variant(result) = done { Some(result) } else { None }
                }
            }
        )*
    };
}

results! {
    Found(Found),
    Departed(Departure),
    Stat(Stat),
    Xattrs(Xattrs),
    StatAndXattrs(Box<(Stat, Xattrs)>),
    Link(Bytes),
    Listing(Listing),
    Created(Created),
    Opened(Opened),
    Unnamed(Unnamed),
    OpenedDir(Handle),
    Data(Vec<Piece>),
    Conflict(Option<Lock>),
    Offset(Option<u64>),
    Shared(Shared),
    Sealed(Option<Box<SealedStat>>),
    Space(Space),
    Losses(Losses),
    Claimed(Option<Hindrance>),
    Expiry(Option<Box<deputy_proto::Expiry>>),
    Expired(Option<deputy_proto::Place>),
    Volume(Option<deputy_proto::Volume>),
    Way(Option<deputy_proto::Ino>),
    Accounts(Vec<deputy_proto::Account>),
    Located(Option<deputy_proto::Location>),
}

pub(super) trait FromDone: Sized {
    fn from_done(done: Done) -> Option<Self>;
}

impl From<()> for Done {
    #[inline]
    fn from((): ()) -> Done {
        Done::Unit
    }
}

impl FromDone for () {
    #[inline]
    fn from_done(done: Done) -> Option<()> {
        matches!(done, Done::Unit).then_some(())
    }
}

impl From<LookupResult> for Done {
    #[inline]
    fn from(result: LookupResult) -> Done {
        match result {
            LookupResult::Found(found) => Done::Found(found),
            LookupResult::Absent => Done::Absent,
        }
    }
}

impl FromDone for LookupResult {
    #[inline]
    fn from_done(done: Done) -> Option<LookupResult> {
        match done {
            Done::Found(found) => Some(LookupResult::Found(found)),
            Done::Absent => Some(LookupResult::Absent),
            _ => None,
        }
    }
}

impl Done {
    /// The handle that must be closed if this result is thrown away.
    pub(crate) fn opened_file(&self) -> Option<Handle> {
        match *self {
            Done::Created(Created { handle, .. }) | Done::Opened(Opened { handle, .. }) => Some(handle),
            _ => None,
        }
    }
}

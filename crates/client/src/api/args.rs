//! The arguments of calls.

use bytes::Bytes;
use deputy_proto::{Ino, Kind, Quota, Timestamp};

/// The caller's own number for a call. No two calls in progress may share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// An open file or directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handle(pub u64);

#[derive(Clone, Debug)]
pub enum NewInode {
    File,
    Dir,
    Symlink(Bytes),
    /// A FIFO, a socket or a device.
    Special {
        kind: Kind,
        device: u64,
    },
}

/// What a call may remove or replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    Any,
    /// `RENAME_NOREPLACE`
    None,
    /// The name must be this inode's. If it is not, a call that would have succeeded fails as stale.
    Only(Ino),
    /// `RENAME_EXCHANGE`: there must be one, and it gets the old name.
    Exchanged,
}

impl Victim {
    pub fn is_other_than(self, found: Option<Ino>) -> bool {
        matches!(self, Victim::Only(ino) if found != Some(ino))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SetAttr {
    pub perm: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub atime: Option<SetTime>,
    pub mtime: Option<SetTime>,
}

impl SetAttr {
    /// Whether it changes a file's contents or owners, with which its capabilities go, and perhaps setuid and setgid.
    pub fn ends_privileges(&self) -> bool {
        self.size.is_some() || self.uid.is_some() || self.gid.is_some()
    }
}

/// Sets or removes one extended attribute.
#[derive(Clone, Debug)]
pub struct XattrChange {
    pub name: Bytes,
    pub value: Option<Bytes>,
    /// Whether it must be there beforehand, or must not. That is not asked of an ACL.
    pub must_exist: Option<bool>,
    /// An access ACL sets the mode, and like `chmod` takes the setgid bit from a caller outside the group.
    pub drops_setgid: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetTime {
    Now,
    At(Timestamp),
}

#[derive(Clone, Copy, Debug)]
pub enum Position {
    At(u64),
    /// The end of the file, as every client sees it.
    End,
    /// Here, if the client can tell without waiting that this is the end. Otherwise the call fails with `NotAtEnd`.
    /// Unless it `is_whole`, it may be split as one that is not an append.
    IfEnd {
        offset: u64,
        is_whole: bool,
    },
    /// Here, if this is the end of the file as every client sees it. Otherwise the call fails with `NotAtEnd`.
    OnlyEnd(u64),
    /// The end of the file, if this client's last write to it ended there. Otherwise the call fails with `NotAtEnd`.
    Next,
    /// Whole pages of a shared mapping, of which the program may have stored into only a part.
    Mapped(u64),
}

/// What `fallocate` does to a range. No space is reserved in the object store.
#[derive(Clone, Copy, Debug)]
pub struct Allocation {
    /// Make the file at least long enough to hold the range.
    pub extend: bool,
    /// Make the range read as zeros.
    pub zero: bool,
}

/// `SEEK_DATA` or `SEEK_HOLE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sought {
    Data,
    Hole,
}

/// Changes to a quota. `None` leaves a limit as it is, and `Some(None)` lifts it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Limits {
    pub files: Option<Option<u64>>,
    pub bytes: Option<Option<u64>>,
}

impl Limits {
    pub fn applied_to(self, old: Quota) -> Quota {
        Quota { files: self.files.unwrap_or(old.files), bytes: self.bytes.unwrap_or(old.bytes) }
    }
}

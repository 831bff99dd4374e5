//! The file system's calls and their results.
//!
//! The core checks what the tree's shape demands. Permissions are for whoever stands in front of it:
//! on a mount, the kernel checks them against attributes that a right keeps true.

use std::time::Duration;

use bytes::Bytes;
use deputy_proto::{Attr, Entries, Ino, Kind, Lock, LockOwner, OpenMode, PackId, Place, Space, Timestamp};

use crate::{LossId, Losses};

/// The caller's own number for a call. No two calls in progress may share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// An open file or directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handle(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Caller {
    pub uid: u32,
    pub gid: u32,
}

/// Each call names the variant of [`Done`] that it ends with; the rest end with [`Done::Unit`].
#[derive(Clone, Debug)]
pub enum Call {
    /// [`Done::Found`], or [`Done::Absent`].
    Lookup {
        place: Place,
    },
    /// [`Done::Stat`].
    GetAttr {
        ino: Ino,
    },
    /// [`Done::Stat`].
    SetAttr {
        ino: Ino,
        handle: Option<Handle>,
        set: SetAttr,
    },
    /// [`Done::Link`].
    ReadLink {
        ino: Ino,
    },
    /// [`Done::Listing`].
    List {
        dir: Ino,
    },

    /// Makes an inode without opening it. [`Done::Found`].
    Make {
        place: Place,
        perm: u16,
        inode: NewInode,
    },
    /// `open` with `O_CREAT`. [`Done::Created`].
    Create {
        place: Place,
        perm: u16,
        exclusive: bool,
        truncate: bool,
        mode: OpenMode,
    },
    /// [`Done::Found`].
    Link {
        ino: Ino,
        place: Place,
    },
    Unlink {
        place: Place,
    },
    Rmdir {
        place: Place,
    },
    /// Without `replace`, fails if `to` exists.
    Rename {
        from: Place,
        to: Place,
        replace: bool,
    },

    /// [`Done::Opened`].
    Open {
        ino: Ino,
        mode: OpenMode,
    },
    /// Never waits. [`Done::OpenedDir`].
    OpenDir {
        dir: Ino,
    },
    /// [`Done::Data`].
    Read {
        handle: Handle,
        offset: u64,
        len: u32,
        /// The bytes fill pages that may be mapped.
        fills_pages: bool,
    },
    /// Writes all of `data`, which may be at most a few megabytes.
    Write {
        handle: Handle,
        position: Position,
        data: Bytes,
    },
    Allocate {
        handle: Handle,
        offset: u64,
        len: u64,
        how: Allocation,
    },
    /// What `close` returns. It waits for no save, only for a lease that has lapsed.
    Flush {
        handle: Handle,
    },
    /// `fsync` on a file or a directory.
    Fsync {
        handle: Handle,
    },
    /// `syncfs`.
    SyncAll,
    /// Never waits. [`Done::Losses`].
    ShowLoss,
    /// Lets syncs succeed again. Never waits. Fails, and accepts nothing, if there is a loss later than `seen`.
    AcceptLoss {
        seen: LossId,
    },

    /// With `wait`, goes on until the lock is taken or the call is interrupted.
    Lock {
        handle: Handle,
        lock: Lock,
        wait: bool,
    },
    /// [`Done::Conflict`].
    TestLock {
        handle: Handle,
        lock: Lock,
    },
    /// Never waits, and costs nothing if `owner` holds no lock on the file.
    Unlock {
        handle: Handle,
        owner: LockOwner,
        first: u64,
        last: u64,
    },
    /// [`Done::Space`], summed over all shards.
    StatFs,
}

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

#[derive(Clone, Copy, Debug, Default)]
pub struct SetAttr {
    pub perm: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub atime: Option<SetTime>,
    pub mtime: Option<SetTime>,
}

#[derive(Clone, Copy, Debug)]
pub enum SetTime {
    Now,
    At(Timestamp),
}

#[derive(Clone, Copy, Debug)]
pub enum Position {
    At(u64),
    /// The end of the file, as every client sees it.
    End,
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

#[derive(Clone, Debug)]
pub enum Done {
    Unit,
    Found(Found),
    /// There is no such name, and that may be believed for `ttl`.
    Absent {
        ttl: Duration,
    },
    Stat(Stat),
    Link(Bytes),
    /// One moment's entries, without `.` and `..`.
    Listing {
        parent: Ino,
        entries: Entries,
    },
    Created {
        found: Found,
        handle: Handle,
        /// As in [`Done::Opened`].
        mode: OpenMode,
    },
    Opened {
        stat: Stat,
        handle: Handle,
        /// What was asked for, less the mappings if they would conflict with another client's.
        mode: OpenMode,
    },
    OpenedDir(Handle),
    /// Consecutive pieces, short only at the end of the file.
    Data(Vec<Piece>),
    Conflict(Option<Lock>),
    Space(Space),
    Losses(Losses),
}

/// A name's inode. The name may be believed to point there for `ttl`.
#[derive(Clone, Copy, Debug)]
pub struct Found {
    pub stat: Stat,
    pub ttl: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Stat {
    pub ino: Ino,
    pub attr: Attr,
    /// How long `attr` may be believed, unless an [`Event::Purge`](crate::Event::Purge) comes first.
    pub ttl: Duration,
    /// While this stays the same, the contents have changed only through this client's calls.
    pub version: u64,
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

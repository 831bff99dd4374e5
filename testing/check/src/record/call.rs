//! One system call with its answer.
//!
//! Calls are made relative to open directories and recorded by inode number, so a call is about one
//! directory however that directory has been moved.

use std::fmt;

use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::{Name, Time};

/// A file is at most this many cells long. Each is written by one call.
pub(crate) const CELLS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Ino(pub u64);

/// A set of shards. The top 16 bits of a file's number name the shard that it was made on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shards(u64);

impl Shards {
    pub(crate) fn with(self, file: Ino) -> Shards {
        Shards(self.0 | 1 << ((file.0 >> 48) % 64))
    }

    pub(crate) fn covers(self, other: Shards) -> bool {
        other.0 & !self.0 == 0
    }
}

/// Identifies one write among all those to its cell or log. The bytes written follow from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Stamp(pub u64);

impl Stamp {
    /// In place of an actor's number.
    const COMMON: u64 = u32::MAX as u64;

    /// One that any actor may use for a new file's first write to a cell. It makes the same bytes in every file.
    pub(crate) fn common(edition: u32) -> Stamp {
        Stamp(Stamp::COMMON << 32 | u64::from(edition))
    }

    pub(crate) fn is_common(self) -> bool {
        self.0 >> 32 == Stamp::COMMON
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub dir: Ino,
    pub name: Name,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    File,
    Directory,
    Symlink,
}

/// What a read found where one write should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cell {
    /// A hole, or beyond the end.
    Empty,
    Holds(Stamp),
    /// Not what any one write put there.
    Torn,
}

/// An `ino` of `None` means that the actor could not learn the number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Call {
    /// `open` with `O_EXCL`, `mkdir` or `symlink`.
    Create {
        at: Entry,
        kind: Kind,
        ino: Option<Ino>,
    },
    OpenOrCreate {
        at: Entry,
        ino: Option<Ino>,
    },
    Link {
        from: Entry,
        to: Entry,
        ino: Ino,
    },
    Unlink {
        at: Entry,
    },
    Rmdir {
        at: Entry,
        ino: Option<Ino>,
    },
    Rename {
        from: Entry,
        to: Entry,
        ino: Option<Ino>,
        kind: Kind,
        replace: bool,
    },
    /// `stat`, `open` or `readlink`.
    Lookup {
        at: Entry,
        ino: Option<Ino>,
    },
    /// Sorted by name.
    List {
        dir: Ino,
        entries: Vec<(Name, Ino)>,
    },
    /// `replaces` is what the actor read there under the lock that it still holds.
    Write {
        file: Ino,
        descriptor: u32,
        cell: u8,
        stamp: Stamp,
        replaces: Option<Cell>,
    },
    Truncate {
        file: Ino,
        cells: u8,
    },
    Chmod {
        file: Ino,
        mode: u8,
    },
    /// Sets the time of last access, which nothing else changes, to this many seconds after 1970.
    Touch {
        file: Ino,
        time: u8,
    },
    Read {
        file: Ino,
        cells: Vec<Cell>,
    },
    /// `cells` is `None` if the size is not a whole number of them. `time` is 0 unless a `Touch` could have set it.
    Stat {
        file: Ino,
        cells: Option<u8>,
        mode: u8,
        links: u8,
        time: u8,
    },
    /// `mtime` is in nanoseconds.
    StatDirectory {
        dir: Ino,
        mtime: i64,
    },
    Append {
        file: Ino,
        stamp: Stamp,
    },
    ReadLog {
        file: Ino,
        cells: Vec<Cell>,
    },
    Lock {
        file: Ino,
    },
    Close {
        file: Ino,
        descriptor: u32,
    },
    Fsync {
        ino: Ino,
    },
    Syncfs,
    /// `deputy loss --accept`.
    AcceptLoss,
    /// Changes and saves one empty file on each of these shards. `slot` says which of them.
    Probe {
        slot: u8,
        shards: Shards,
    },
    /// `stat` of one file that the other mount's probes change.
    Peek {
        slot: u8,
    },
    /// For stores, which are recorded as writes. Until it is closed, other mounts may be refused the file.
    Map {
        file: Ino,
    },
    /// `FIONREAD`, which the kernel answers from the size that it has. That is so many whole `cells`, or appends in a log.
    CachedSize {
        file: Ino,
        cells: u32,
    },
    /// A load through a mapping would have given `SIGBUS` below the size that `fstat` had just shown, and then a `read` succeeded.
    RefusedLoad {
        file: Ino,
    },
}

impl Call {
    /// The directories whose entries the call reads or changes.
    pub(crate) fn directories(&self) -> impl Iterator<Item = Ino> + use<> {
        let pair = match *self {
            Call::Create { at, .. }
            | Call::OpenOrCreate { at, .. }
            | Call::Unlink { at }
            | Call::Rmdir { at, .. }
            | Call::Lookup { at, .. } => [Some(at.dir), None],
            Call::Link { to, .. } => [Some(to.dir), None],
            Call::Rename { from, to, .. } => [Some(from.dir), (to.dir != from.dir).then_some(to.dir)],
            Call::List { dir, .. } | Call::StatDirectory { dir, .. } => [Some(dir), None],
            _ => [None, None],
        };
        pair.into_iter().flatten()
    }

    /// The names that the call tries to change, or links from.
    pub(crate) fn entries(&self) -> impl Iterator<Item = Entry> + use<> {
        let pair = match *self {
            Call::Create { at, .. }
            | Call::OpenOrCreate { at, .. }
            | Call::Unlink { at }
            | Call::Rmdir { at, .. } => [Some(at), None],
            Call::Link { from, to, .. } | Call::Rename { from, to, .. } => [Some(from), Some(to)],
            _ => [None, None],
        };
        pair.into_iter().flatten()
    }

    /// The inode that the call makes, names anew or changes.
    pub(crate) fn subject(&self) -> Option<Ino> {
        match *self {
            Call::Create { ino, .. } | Call::Rename { ino, .. } => ino,
            Call::Link { ino: file, .. }
            | Call::Write { file, .. }
            | Call::Truncate { file, .. }
            | Call::Chmod { file, .. }
            | Call::Touch { file, .. }
            | Call::Append { file, .. } => Some(file),
            _ => None,
        }
    }

    /// An inode, with the name that it was made under. `O_CREAT` tells that only of names that nothing is moved to.
    pub(crate) fn birth(&self) -> Option<(Ino, Entry)> {
        match *self {
            Call::OpenOrCreate { at: Entry { name: Name::Hot(_), .. }, .. } => None,
            Call::Create { at, ino, .. } | Call::OpenOrCreate { at, ino } => Some((ino?, at)),
            _ => None,
        }
    }

    /// Whether success means that something changed.
    pub(crate) fn is_change(&self) -> bool {
        self.subject().is_some()
            || matches!(
                self,
                Call::Create { .. } | Call::Rename { .. } | Call::Unlink { .. } | Call::Rmdir { .. }
            )
    }

    pub(crate) fn is_read(&self) -> bool {
        matches!(
            self,
            Call::Lookup { .. }
                | Call::List { .. }
                | Call::Read { .. }
                | Call::Stat { .. }
                | Call::StatDirectory { .. }
                | Call::ReadLog { .. }
                | Call::Peek { .. }
        )
    }

    /// The inode whose descriptor the call is made on, unless that is surely a directory's.
    pub(crate) fn open_file(&self) -> Option<Ino> {
        match *self {
            Call::Write { file, .. }
            | Call::Truncate { file, .. }
            | Call::Chmod { file, .. }
            | Call::Touch { file, .. }
            | Call::Read { file, .. }
            | Call::Stat { file, .. }
            | Call::Append { file, .. }
            | Call::ReadLog { file, .. }
            | Call::Lock { file }
            | Call::Close { file, .. }
            | Call::Fsync { ino: file } => Some(file),
            _ => None,
        }
    }

    pub(crate) fn is_sync(&self) -> bool {
        matches!(self, Call::Fsync { .. } | Call::Syncfs)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Event {
    /// The round in whose tree the call was made. No call spans two trees.
    pub round: u32,
    pub start: Time,
    pub end: Time,
    pub call: Call,
    pub error: Option<Errno>,
}

impl Event {
    /// Whether the answer came from the kernel because the mount's process is gone.
    pub(crate) fn found_mount_dead(&self) -> bool {
        matches!(self.error, Some(Errno::NOTCONN | Errno::CONNABORTED))
    }
}

impl fmt::Display for Ino {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "<{:#x}>", self.0)
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.is_common() {
            true => write!(f, "#common.{}", self.0 as u32),
            false => write!(f, "#{}.{}", self.0 >> 32, self.0 as u32),
        }
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.dir, self.name)
    }
}

impl fmt::Display for Cell {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Cell::Empty => f.write_str("nothing"),
            Cell::Holds(stamp) => stamp.fmt(f),
            Cell::Torn => f.write_str("wrong bytes"),
        }
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let is = |ino: &Option<Ino>| ino.map(|ino| format!(" = {ino}")).unwrap_or_default();
        match self {
            Call::Create { at, kind: Kind::File, ino } => write!(f, "create O_EXCL {at}{}", is(ino)),
            Call::Create { at, kind: Kind::Directory, ino } => write!(f, "mkdir {at}{}", is(ino)),
            Call::Create { at, kind: Kind::Symlink, ino } => write!(f, "symlink {at}{}", is(ino)),
            Call::OpenOrCreate { at, ino } => write!(f, "open O_CREAT {at}{}", is(ino)),
            Call::Link { from, to, ino } => write!(f, "link {from} = {ino} as {to}"),
            Call::Unlink { at } => write!(f, "unlink {at}"),
            Call::Rmdir { at, ino } => write!(f, "rmdir {at}{}", is(ino)),
            Call::Rename { from, to, ino, replace, .. } => {
                write!(f, "rename {from}{} to {to}{}", is(ino), if *replace { "" } else { " NOREPLACE" })
            }
            Call::Lookup { at, ino } => write!(f, "look up {at}{}", is(ino)),
            Call::List { dir, entries } => write!(f, "list {dir}: {} entries", entries.len()),
            Call::Write { file, cell, stamp, replaces, .. } => {
                write!(f, "write {stamp} to cell {cell} of {file}")?;
                replaces.map_or(Ok(()), |old| write!(f, ", under the lock that it read {old} under"))
            }
            Call::Truncate { file, cells } => write!(f, "truncate {file} to {cells} cells"),
            Call::Chmod { file, mode } => write!(f, "chmod 6{mode:02o} {file}"),
            Call::Touch { file, time } => write!(f, "set the time of {file} to {time}"),
            Call::Read { file, cells } => {
                write!(
                    f,
                    "read {file}: [{}]",
                    cells.iter().map(Cell::to_string).collect::<Vec<_>>().join(", ")
                )
            }
            Call::Stat { file, cells, mode, links, time } => {
                write!(f, "stat {file}: mode 6{mode:02o}, {links} links, time {time}")?;
                cells.map_or(Ok(()), |cells| write!(f, ", {cells} cells"))
            }
            Call::StatDirectory { dir, mtime } => write!(f, "stat {dir}: mtime {mtime}"),
            Call::Append { file, stamp } => write!(f, "append {stamp} to {file}"),
            Call::ReadLog { file, cells } => write!(f, "read {file}: {} appends", cells.len()),
            Call::CachedSize { file, cells } => write!(f, "FIONREAD {file}: {cells} cells"),
            Call::Lock { file } => write!(f, "lock {file}"),
            Call::RefusedLoad { file } => write!(f, "load from a mapping of {file}: SIGBUS"),
            Call::Map { file } => write!(f, "mmap {file}"),
            Call::Close { file, .. } => write!(f, "close {file}"),
            Call::Fsync { ino } => write!(f, "fsync {ino}"),
            Call::Syncfs => f.write_str("syncfs"),
            Call::AcceptLoss => f.write_str("accept the loss"),
            Call::Probe { slot, .. } => write!(f, "chmod and fsync probe {slot} on each shard"),
            Call::Peek { slot } => write!(f, "stat the other mount's probe {slot}"),
        }
    }
}

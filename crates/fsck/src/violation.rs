//! What can be wrong, in an operator's words.

use std::fmt;

use deputy_namespace::Dir;
use deputy_proto::{Amount, Extent, Ino, Kind, Name, PackId, Principal, ServerId, ShardId, Target};
use serde::{Deserialize, Serialize};

/// A shard reports no more than this many of each kind.
pub const MAX_VIOLATIONS: usize = 1000;

/// A name in a directory, and the inode that it points to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub dir: Ino,
    pub name: Name,
    pub ino: Ino,
    pub kind: Kind,
}

impl Entry {
    pub(crate) fn all_in(dir: Ino, contents: &Dir) -> impl Iterator<Item = Entry> {
        contents.entries.iter().map(move |(name, Target { ino, kind })| Entry {
            dir,
            name: Name::new(name).expect("entries cannot hold longer names"),
            ino,
            kind,
        })
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} in directory {}", self.name, self.dir)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Violation {
    #[error("there is no root directory")]
    NoRoot,
    #[error("{0} points to inode {ino}, which does not exist or does not count it", ino = .0.ino)]
    Dangling(Entry),
    #[error("{entry} calls inode {} a {:?}, and it is a {kind:?}", entry.ino, entry.kind)]
    WrongKind { entry: Entry, kind: Kind },
    #[error("{entry} is directory {}, which takes {parent} for its parent", entry.ino)]
    WrongParent { entry: Entry, parent: Ino },
    #[error("{0} is not a valid name")]
    BadName(Entry),
    #[error("inode {ino} has {found} names, and should have {expected}")]
    NameCount { ino: Ino, expected: u32, found: u32 },
    #[error("directory {dir} has a link count of {nlink}, and {subdirs} subdirectories")]
    DirLinkCount { dir: Ino, nlink: u32, subdirs: u32 },
    #[error("directory {0} is removed, and not empty")]
    RemovedWithEntries(Ino),
    #[error("inode {0} is an orphan: it is not removed, and has no name")]
    Orphan(Ino),
    #[error("directory {0} is its own ancestor")]
    Cycle(Ino),
    #[error("inode number {ino} is in use on shard {shard}, and also elsewhere")]
    Duplicate { ino: Ino, shard: ShardId },
    #[error("inode {ino} is on shard {shard}, unknown to shard {}, which owns its number", ino.origin())]
    Stray { ino: Ino, shard: ShardId },
    #[error("inode number {0} is taken, and could be handed out again")]
    Reissuable(Ino),
    #[error("inode {ino} has an extent past its end, or in a pack that it cannot have claimed: {extent:?}")]
    BadExtent { ino: Ino, extent: Extent },
    #[error("inode {ino}: {} bytes from {} cannot be read from pack {}: {why}", extent.len, extent.offset, extent.pack)]
    Unreadable { ino: Ino, extent: Extent, why: String },
    #[error(
        "a clone on shard {borrower} has no hold on pack {pack}, and would lose its bytes with its original"
    )]
    Unheld { pack: PackId, borrower: ShardId },
    #[error("{entry} and that directory disagree about whether it counts for the quota of directory {top}")]
    Mischarged { top: Ino, entry: Entry },
    #[error(
        "shard {shard} counts {} files and {} bytes for the quota of directory {top}, and has {} and {}",
        counted.files, counted.bytes, found.files, found.bytes
    )]
    Miscounted { top: Ino, shard: ShardId, counted: Amount, found: Amount },
    #[error("the replicas of shard {shard} on servers {one} and {other} differ at the same point in its log")]
    ReplicasDiffer { shard: ShardId, one: ServerId, other: ServerId },
    #[error("inode {ino} is in the sealed tree of directory {top}, and can be changed")]
    Unsealed { top: Ino, ino: Ino },
    #[error("inode {ino} is under the seal of directory {top}, and is not in that tree")]
    SealedOutside { top: Ino, ino: Ino },
    #[error("certificate {:032x} has been revoked, and shard {shard} would let it in", who.0)]
    Unrevoked { who: Principal, shard: ShardId },
}

impl Violation {
    /// The inode to [inspect](crate::Inspection), if this is of a kind that can be repaired.
    pub fn suspect(&self) -> Option<Ino> {
        match *self {
            Violation::Dangling(ref entry)
            | Violation::WrongParent { ref entry, .. }
            | Violation::Mischarged { ref entry, .. } => Some(entry.ino),
            Violation::NameCount { ino, expected, found } if found > expected => Some(ino),
            Violation::Duplicate { ino, .. }
            | Violation::Stray { ino, .. }
            | Violation::Cycle(ino)
            | Violation::Orphan(ino) => Some(ino),
            _ => None,
        }
    }
}

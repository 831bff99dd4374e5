//! What a client puts in its stream. A record reports something already done: it never waits, and a
//! shard refuses it only if the client had no right to do it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Attr, Birth, Charge, Extent, Ino, Kind, Lock, LockOwner, Moment, Name, OpenMode, PackId, RecallId,
    Resident, Seq, Settings, ShardId, Span, Target, Timestamp, TxnId, Volume, Xattrs,
};

/// The longest target that a symlink may have.
pub const MAX_LINK_BYTES: usize = 4095;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// A new inode and its first name. The session holds the inode for writing from the start.
    /// `settings` and `edits` are as of the end of the batch; `time` is when the name appeared.
    /// A file whose place [is nameless](Place::is_nameless) is an orphan from the start, and takes no right on that directory.
    Create {
        place: Place,
        target: Target,
        time: Timestamp,
        settings: Settings,
        edits: Edits,
        link: Bytes,
    },
    /// New attributes and contents.
    Update {
        ino: Ino,
        settings: Settings,
        edits: Edits,
    },
    /// All of an inode's extended attributes. It follows that inode's `Create` or `Update`, in the same batch.
    Xattrs {
        ino: Ino,
        xattrs: Xattrs,
        /// Whether they take more room than before.
        grows: bool,
    },
    /// A change whose inodes all live on this shard.
    Change(Change),
    /// A change that spans shards. Each has it in its batch of one transaction, and applies its own portion.
    Part(Change, Portion),
    /// If a batch has this, it comes first.
    Resident(Resident),

    /// Gives up writing the whole of `ino`, and keeps reading it.
    Downgrade {
        ino: Ino,
    },
    /// Gives up every range of names in `ino` that overlaps `span` and, if that is [`Span::Whole`], the whole inode too.
    Release {
        ino: Ino,
        span: Span,
    },
    /// Gives up the right on the whole of `dir`. If that was for writing, it becomes one to write
    /// [every name](crate::NameRange::all), which can then go back a name at a time. Open recalls of `dir` are void.
    Narrow {
        dir: Ino,
        /// Later than any time that the client has shown. Its unsaved changes may now be merged with others', and the
        /// result must not have one of those.
        ctime: Timestamp,
    },
    /// Trades the right to write the whole of `dir` for one to read it, and one to write [every entry](crate::NameRange::entries).
    /// Others can then hold anchors on it.
    Share {
        dir: Ino,
    },
    /// Acknowledges a recall. It follows all that was done under the recalled right and, if `is_complete`, everything
    /// else that the client had done when it received the recall.
    RecallAck {
        recall: RecallId,
        is_complete: bool,
    },
    /// Acknowledges a [forfeit](crate::Reply::Forfeited). It follows a pin for each file that is open without a right.
    ForfeitAck {
        number: u64,
    },
    /// Says that the client has `ino` open in `mode`. The inode then outlives its last name and right, and other clients
    /// may not open it in a conflicting mode. It replaces an earlier pin. Widening one takes a right on the file.
    Pin {
        ino: Ino,
        mode: OpenMode,
    },
    Unpin {
        ino: Ino,
    },
    /// Takes [custody](crate::Answer::Custody) of the locks on a file that this batch creates.
    BeginCustody {
        ino: Ino,
    },
    /// Lists a lock that was taken under custody. Or downgrades one, and then waits like an unlock.
    Lock {
        ino: Ino,
        lock: Lock,
    },
    /// Follows those, and waits like an unlock.
    EndCustody {
        ino: Ino,
    },
    /// Sent only once it can't overtake what was written under the lock, on this shard or another.
    Unlock {
        ino: Ino,
        owner: LockOwner,
        first: u64,
        last: u64,
    },

    /// Ends a participant's batch. The shard keeps that batch, and applies it if `txn` commits.
    Prepare {
        txn: TxnId,
    },
    /// Ends a coordinator's batch, which is sent only once every participant has prepared its own. Applying it commits
    /// them all. An abort needs no record: the coordinator presumes it.
    Commit {
        participants: Vec<ShardId>,
    },
    /// Only in logs of format 6, where a participant took the client's word that its prepared `batch` had committed.
    Finish {
        batch: Seq,
    },

    /// Says whether the client *watches* a file that it has pinned: its kernel goes by the size without asking, and must be
    /// [told](crate::Reply::Resize) each new one. That ends with the pin.
    Watch {
        ino: Ino,
        is_watching: bool,
    },

    /// Puts inodes that are held for writing into a volume.
    Stamp {
        volume: Volume,
        inodes: Vec<Ino>,
    },
    /// Charges inodes that are held for writing to these quotas, and to no others.
    Charge {
        charge: Charge,
        inodes: Vec<Ino>,
    },
    /// For an inode that comes to the shard with another atime than its first.
    Birth {
        ino: Ino,
        birth: Birth,
    },
    /// No later batch [borrows](Edit::Borrow) under the session's loans up to this one.
    EndLoans {
        through: Moment,
    },
}

impl Record {
    /// Whether a batch of these can be judged only with other shards' help. Its coordinator sees to one that is prepared.
    pub fn need_vetting(records: &[Record]) -> bool {
        let concerns_others = |record: &Record| match record {
            Record::Change(change) => change.moves_dir(),
            _ => matches!(record, Record::Part(..) | Record::Commit { .. }),
        };
        !matches!(records.last(), Some(Record::Prepare { .. })) && records.iter().any(concerns_others)
    }

    /// The packs that its [`Edit::Point`]s name.
    pub fn packs_pointed_into(&self) -> impl Iterator<Item = PackId> {
        self.edits()
            .iter()
            .filter_map(|edit| if let Edit::Point(extent) = edit { Some(extent.pack) } else { None })
    }

    /// Whether this could make the tree take more memory.
    pub fn grows(&self) -> bool {
        match self {
            Record::Create { .. } => true,
            Record::Xattrs { grows, .. } => *grows,
            Record::Update { settings, edits, .. } => edits.iter().any(|edit| edit.grows(settings.size)),
            Record::Change(change) | Record::Part(change, _) => change.grows(),
            _ => false,
        }
    }

    pub fn edits(&self) -> &[Edit] {
        match self {
            Record::Create { edits, .. } | Record::Update { edits, .. } => edits,
            _ => &[],
        }
    }

    /// Whether it brings no change to the tree, and so may go in a [`Handback`](crate::Handback).
    pub fn only_gives_back(&self) -> bool {
        match self {
            Record::Downgrade { .. }
            | Record::Release { .. }
            | Record::Narrow { .. }
            | Record::Share { .. }
            | Record::RecallAck { .. }
            | Record::ForfeitAck { .. }
            | Record::Pin { .. }
            | Record::Unpin { .. }
            | Record::Watch { .. }
            | Record::Lock { .. }
            | Record::EndCustody { .. }
            | Record::Unlock { .. }
            | Record::Finish { .. } => true,
            Record::Create { .. }
            | Record::Update { .. }
            | Record::Xattrs { .. }
            | Record::Stamp { .. }
            | Record::Charge { .. }
            | Record::Birth { .. }
            | Record::EndLoans { .. }
            | Record::Change(_)
            | Record::BeginCustody { .. }
            | Record::Part(..)
            | Record::Resident(_)
            | Record::Prepare { .. }
            | Record::Commit { .. } => false,
        }
    }
}

/// A change that involves inodes which already exist, and so may span shards.
///
/// It states every fact that it relies on. Each shard involved gets the same `Change`, and checks and
/// applies the part that concerns its own inodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Link {
        place: Place,
        target: Target,
        time: Timestamp,
    },
    Unlink {
        place: Place,
        removed: Removal,
        time: Timestamp,
    },
    Rename {
        from: Place,
        to: Place,
        target: Target,
        replaced: Option<Removal>,
        time: Timestamp,
    },
    /// Moves a directory from the shard that issued its number to `home`. No name changes, and no other inode moves.
    Relocate {
        dir: Ino,
        home: ShardId,
        parent: Ino,
        attr: Attr,
        xattrs: Xattrs,
        /// All that it has, in order.
        entries: Vec<(Name, Target)>,
    },
    /// Names a file that was made without a name.
    FirstLink {
        place: Place,
        target: Target,
        time: Timestamp,
    },
    /// Each of the two names gets what the other has.
    Exchange {
        sides: [(Place, Target); 2],
        time: Timestamp,
    },
}

impl Change {
    /// Whether a directory gets another parent.
    pub fn moves_dir(&self) -> bool {
        match self {
            Change::Rename { from, to, target, .. } => target.kind == Kind::Dir && from.dir != to.dir,
            Change::Exchange { sides: sides @ [(one, _), (other, _)], .. } => {
                one.dir != other.dir && sides.iter().any(|(_, target)| target.kind == Kind::Dir)
            }
            _ => false,
        }
    }

    /// Whether it gives an inode other than a directory a new ctime, which may take more room, and removes no name in return.
    pub fn rewrites_a_file(&self) -> bool {
        self.unlinked().is_none() && self.named().any(|(_, target)| target.kind != Kind::Dir)
    }

    /// The inodes that get a name, each with that name.
    pub fn named(&self) -> impl Iterator<Item = (&Place, Target)> {
        let named = match self {
            Change::Link { place, target, .. }
            | Change::FirstLink { place, target, .. }
            | Change::Rename { to: place, target, .. } => [Some((place, *target)), None],
            Change::Exchange { sides: [one, other], .. } => {
                [Some((&one.0, other.1)), Some((&other.0, one.1))]
            }
            _ => [None, None],
        };
        named.into_iter().flatten()
    }

    /// The inodes whose names go to another shard with their directory.
    pub fn left_behind(&self) -> impl Iterator<Item = Ino> {
        let entries = if let Change::Relocate { entries, .. } = self { &entries[..] } else { &[] };
        entries.iter().map(|(_, target)| target.ino)
    }

    /// The inode that loses a name, if any.
    pub fn unlinked(&self) -> Option<Ino> {
        match self {
            Change::Unlink { removed, .. } | Change::Rename { replaced: Some(removed), .. } => {
                Some(removed.target.ino)
            }
            _ => None,
        }
    }

    /// Whether this could make the tree take more memory.
    pub fn grows(&self) -> bool {
        match self {
            Change::Link { .. } | Change::FirstLink { .. } | Change::Relocate { .. } => true,
            Change::Rename { from, to, replaced, .. } => {
                replaced.is_none() && to.name.len() > from.name.len()
            }
            Change::Unlink { .. } | Change::Exchange { .. } => false,
        }
    }
}

/// Which of a change's effects are one shard's, with a bit for each.
///
/// The client says so, since it holds the inodes. The shard could go only by what it has when it looks, and by then another
/// client may have relocated one of the other directories to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Portion(pub u8);

impl Portion {
    pub const ALL: Portion = Portion(u8::MAX);
}

/// A name in a directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub dir: Ino,
    pub name: Name,
}

impl Place {
    /// Where a file is made that is to have no name, as by `O_TMPFILE`. No path can spell it.
    pub fn nameless(dir: Ino) -> Place {
        Place { dir, name: Name::new(b"/").expect("it is short") }
    }

    #[inline]
    pub fn is_nameless(&self) -> bool {
        *self.name == *b"/"
    }
}

/// An inode that loses a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    pub target: Target,
    /// Whether the session keeps its right even if that was the last name, as for an open file.
    pub retained: bool,
}

/// Changes to a file's contents, applied in order.
pub type Edits = SmallVec<[Edit; 1]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Makes a hole.
    Clear { start: u64, end: u64 },
    /// Points into the pack of this record's batch. Several edits may point to the same bytes.
    Put { offset: u64, len: u32, pack_offset: u32 },
    /// Points into a shared pack, or at the [remainder](PackId::remainder) or the [`Resident`] bytes of this record's batch.
    Point(Extent),
    /// Points at another file's bytes, in a pack that is [held](crate::PackHolds) under one of the session's open loans.
    Borrow(Extent),
}

impl Edit {
    /// Whether it could add an extent to a file that ends up with this `size`.
    pub fn grows(&self, size: u64) -> bool {
        match *self {
            Edit::Put { .. } | Edit::Point(_) | Edit::Borrow(_) => true,
            // A hole in the middle cuts an extent in two.
            Edit::Clear { end, .. } => end < size,
        }
    }

    /// The extent that it adds, in a batch whose own pack is `own`.
    pub fn extent(&self, own: PackId) -> Option<Extent> {
        match *self {
            Edit::Clear { .. } => None,
            Edit::Put { offset, len, pack_offset } => Some(Extent { offset, len, pack: own, pack_offset }),
            Edit::Point(extent) | Edit::Borrow(extent) => Some(extent),
        }
    }
}

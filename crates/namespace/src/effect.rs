//! A change taken apart into what it does to each inode.
//!
//! Each effect touches one inode, and so belongs to one shard. That is all that a change which spans
//! shards needs: every shard sees the whole list and takes the effects on its own inodes.

use deputy_proto::{Attr, Change, Ino, Name, Place, Portion, Removal, ShardId, Target, Timestamp, Xattrs};

#[derive(Clone, Copy, Debug)]
pub enum Effect<'a> {
    /// A name that pointed to `was` points to `now`.
    Entry {
        place: &'a Place,
        was: Option<Target>,
        now: Option<Target>,
        time: Timestamp,
    },
    Linked {
        target: Target,
        /// It has no name so far.
        is_first: bool,
        time: Timestamp,
    },
    Unlinked {
        removed: Removal,
        time: Timestamp,
    },
    Renamed {
        target: Target,
        from: Ino,
        to: Ino,
        time: Timestamp,
    },
    /// The exception: this one belongs to both the directory's origin and its new `home`.
    Relocated {
        dir: Ino,
        home: ShardId,
        parent: Ino,
        attr: &'a Attr,
        xattrs: &'a Xattrs,
        entries: &'a [(Name, Target)],
    },
}

impl Effect<'_> {
    pub fn subject(&self) -> Ino {
        match *self {
            Effect::Entry { place, .. } => place.dir,
            Effect::Linked { target, .. } | Effect::Renamed { target, .. } => target.ino,
            Effect::Unlinked { removed, .. } => removed.target.ino,
            Effect::Relocated { dir, .. } => dir,
        }
    }
}

/// Which of a change's effects are one shard's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    Local,
    Spanning(Portion),
}

impl Scope {
    #[inline]
    pub fn effects(self, change: &Change) -> impl Iterator<Item = Effect<'_>> {
        self.split(change).filter_map(|(effect, is_ours)| is_ours.then_some(effect))
    }

    /// All effects, each with whether it is in scope.
    #[inline]
    pub fn split(self, change: &Change) -> impl Iterator<Item = (Effect<'_>, bool)> {
        let Portion(bits) = if let Scope::Spanning(portion) = self { portion } else { Portion::ALL };
        effects(change).zip(0..).map(move |(effect, bit)| (effect, bits >> bit & 1 == 1))
    }
}

pub fn portion(change: &Change, is_ours: impl Fn(&Effect<'_>) -> bool) -> Portion {
    Portion(effects(change).zip(0..).map(|(effect, bit)| u8::from(is_ours(&effect)) << bit).sum())
}

/// Each is made when it is asked for: every change is gone through several times.
#[inline]
pub fn effects(change: &Change) -> impl Iterator<Item = Effect<'_>> {
    (0..).map_while(|index| nth_effect(change, index))
}

#[inline]
fn nth_effect(change: &Change, index: usize) -> Option<Effect<'_>> {
    match *change {
        Change::Link { ref place, target, time } | Change::FirstLink { ref place, target, time } => {
            match index {
                0 => Some(Effect::Entry { place, was: None, now: Some(target), time }),
                1 => Some(Effect::Linked {
                    target,
                    is_first: matches!(change, Change::FirstLink { .. }),
                    time,
                }),
                _ => None,
            }
        }
        Change::Unlink { ref place, removed, time } => match index {
            0 => Some(Effect::Entry { place, was: Some(removed.target), now: None, time }),
            1 => Some(Effect::Unlinked { removed, time }),
            _ => None,
        },
        Change::Rename { ref from, ref to, target, replaced, time } => match index {
            0 => Some(Effect::Entry { place: from, was: Some(target), now: None, time }),
            1 => Some(Effect::Entry {
                place: to,
                was: replaced.map(|old| old.target),
                now: Some(target),
                time,
            }),
            2 => Some(Effect::Renamed { target, from: from.dir, to: to.dir, time }),
            3 => replaced.map(|removed| Effect::Unlinked { removed, time }),
            _ => None,
        },
        Change::Exchange { ref sides, time } => {
            let ((place, target), (other, comer)) = (&sides[index % 2], &sides[1 - index % 2]);
            match index {
                0 | 1 => Some(Effect::Entry { place, was: Some(*target), now: Some(*comer), time }),
                2 | 3 => Some(Effect::Renamed { target: *target, from: place.dir, to: other.dir, time }),
                _ => None,
            }
        }
        Change::Relocate { dir, home, parent, ref attr, ref xattrs, ref entries } => {
            (index == 0).then_some(Effect::Relocated { dir, home, parent, attr, xattrs, entries })
        }
    }
}

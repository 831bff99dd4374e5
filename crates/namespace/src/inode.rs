//! An inode as a replica keeps it. There are hundreds of millions, so every byte here counts.

use std::ops::Range;

use bytes::Bytes;
use deputy_proto::{
    Attr, Body, Edit, Entries, Extent, Extents, Ino, Kind, PackId, Seq, SessionId, ShardId, Span, Target,
    Xattrs,
};
use serde::{Deserialize, Serialize};
use triomphe::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inode {
    pub attr: Attr,
    pub access: Access,
    pub(crate) contents: Contents,
}

const _: () = assert!(size_of::<Inode>() == 80);

/// The memory that each thing takes, with its share of the gaps in pages and leaves.
const INODE_BYTES: u64 = 96;
const DIR_BYTES: u64 = 256;
const ALLOCATION_BYTES: u64 = 96;
const EXTENT_BYTES: u64 = 56;
const XATTR_MAP_BYTES: u64 = 96;

pub(crate) fn xattr_bytes(xattrs: &Xattrs) -> u64 {
    let bytes = xattrs.iter().map(|(name, value)| (name.len() + value.len()) as u64 + ALLOCATION_BYTES);
    bytes.reduce(|sum, bytes| sum + bytes).map_or(0, |bytes| XATTR_MAP_BYTES + bytes)
}

pub(crate) fn entry_bytes(name: &[u8]) -> u64 {
    (name.len() as u64 + 12) * 3 / 2
}

/// The part of that which a checkpoint is sure to do without. The rest also covers the few bytes by which a row can exceed its inode.
pub(crate) fn entry_gap_bytes(name: &[u8]) -> u64 {
    name.len() as u64 / 2 + 2
}

/// The shard's notes on an inode. They are kept here because nearly every inode has a writer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// Who may write the whole inode. Nobody, if that session has ended or is [`Access::NOBODY`].
    pub writer: SessionId,
    /// Whether anyone has learnt of the inode other than by making it.
    pub is_known: bool,
    /// Whether it has ever had a name in a directory of another shard.
    pub is_remote: bool,
}

impl Access {
    pub const NOBODY: SessionId = SessionId(0);
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dir {
    pub parent: Ino,
    pub entries: Entries,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Contents {
    None,
    /// One extent at offset 0, as most files have, with its fields spread out to fit in place.
    Small {
        shard: ShardId,
        session: SessionId,
        batch: Seq,
        pack_offset: u32,
        len: u32,
    },
    Large(Arc<Extents>),
    Dir(Arc<Dir>),
    Symlink(Arc<Bytes>),
}

impl Contents {
    pub(crate) fn small(&self) -> Option<Extent> {
        let &Contents::Small { shard, session, batch, pack_offset, len } = self else { return None };
        Some(Extent { offset: 0, len, pack: PackId { shard, session, batch }, pack_offset })
    }
}

impl Dir {
    pub(crate) fn set_entry(&mut self, name: &[u8], target: Option<Target>) {
        match target {
            Some(target) => self.entries.insert(name, target),
            None => drop(self.entries.remove(name)),
        }
    }
}

impl Inode {
    /// An inode with nothing in it but `link`, if it is a symlink. `parent` matters only to a directory.
    pub fn new(attr: Attr, access: Access, parent: Ino, link: &Bytes) -> Inode {
        let contents = match attr.kind {
            Kind::Dir => Contents::Dir(Arc::new(Dir { parent, entries: Entries::default() })),
            Kind::Symlink => Contents::Symlink(Arc::new(link.clone())),
            _ => Contents::None,
        };
        Inode { attr, access, contents }
    }

    pub fn dir(&self) -> Option<&Dir> {
        if let Contents::Dir(dir) = &self.contents { Some(dir) } else { None }
    }

    pub fn dir_mut(&mut self) -> Option<&mut Dir> {
        if let Contents::Dir(dir) = &mut self.contents { Some(Arc::make_mut(dir)) } else { None }
    }

    /// About the memory that it takes, a directory's entries included.
    pub(crate) fn tree_bytes(&self) -> u64 {
        INODE_BYTES
            + match &self.contents {
                Contents::None | Contents::Small { .. } => 0,
                Contents::Large(extents) => ALLOCATION_BYTES + EXTENT_BYTES * extents.count() as u64,
                Contents::Dir(dir) => {
                    DIR_BYTES + dir.entries.iter().map(|(name, _)| entry_bytes(name)).sum::<u64>()
                }
                Contents::Symlink(link) => ALLOCATION_BYTES + link.len() as u64,
            }
    }

    pub(crate) fn gap_bytes(&self) -> u64 {
        self.dir().map_or(0, |dir| {
            DIR_BYTES + dir.entries.iter().map(|(name, _)| entry_gap_bytes(name)).sum::<u64>()
        })
    }

    /// About what its entries, extents or target take on the wire.
    pub fn body_bytes(&self) -> usize {
        match &self.contents {
            Contents::None | Contents::Small { .. } => 0,
            Contents::Large(extents) => extents.wire_bytes(),
            Contents::Dir(dir) => dir.entries.wire_bytes(),
            Contents::Symlink(link) => link.len(),
        }
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        let large = if let Contents::Large(extents) = &self.contents { Some(extents.iter()) } else { None };
        self.contents.small().into_iter().chain(large.into_iter().flatten())
    }

    /// How many of a file's bytes are in no extent.
    pub fn holes(&self) -> u64 {
        self.attr.size.saturating_sub(match &self.contents {
            Contents::None if self.attr.kind == Kind::File => 0,
            Contents::Small { len, .. } => u64::from(*len),
            Contents::Large(extents) => extents.bytes(),
            _ => self.attr.size,
        })
    }

    /// Whether the file still has any of `extent`, in the same place.
    pub fn has_any_of(&self, extent: &Extent) -> bool {
        let origin = |it: &Extent| (it.pack, it.offset.wrapping_sub(it.pack_offset.into()));
        let range = extent.offset..extent.end();
        match &self.contents {
            Contents::Large(extents) => extents.within(range).any(|it| origin(&it) == origin(extent)),
            _ => self.extents().any(|it| it.clipped(&range).is_some() && origin(&it) == origin(extent)),
        }
    }

    /// What a right on `span` lets a client cache.
    pub fn body(&self, span: &Span) -> Body {
        match (&self.contents, span) {
            (Contents::Dir(dir), Span::Whole) => {
                Body::Dir { parent: dir.parent, entries: dir.entries.clone() }
            }
            (Contents::Dir(dir), Span::Names(range)) => {
                Body::Dir { parent: dir.parent, entries: dir.entries.within(range).collect() }
            }
            (Contents::Symlink(link), _) => Body::Symlink(Bytes::clone(link)),
            _ if self.attr.kind == Kind::File => Body::File(self.copy_extents()),
            _ => Body::Special,
        }
    }

    fn copy_extents(&self) -> Extents {
        if let Contents::Large(extents) = &self.contents {
            return Extents::clone(extents);
        }
        let mut extents = Extents::default();
        self.extents().for_each(|extent| extents.put(extent));
        extents
    }

    /// Applies `edits` to a file, then cuts off whatever lies past its size. `before` sees each step coming.
    pub(crate) fn edit(
        &mut self,
        edits: &[Edit],
        pack: PackId,
        mut before: impl FnMut(&Extents, Range<u64>),
    ) {
        if matches!((&self.contents, edits), (Contents::None, [])) {
            return;
        }
        // Most files are written once, from the start.
        if let (Contents::None, [only]) = (&self.contents, edits)
            && let Some(Extent { offset: 0, len, pack, pack_offset }) = only.extent(pack)
            && (1..=self.attr.size).contains(&len.into())
        {
            before(&Extents::default(), 0..len.into());
            let PackId { shard, session, batch } = pack;
            self.contents = Contents::Small { shard, session, batch, pack_offset, len };
            return;
        }
        let cut = Edit::Clear { start: self.attr.size, end: u64::MAX };
        self.change_extents(|extents| {
            for edit in edits.iter().chain([&cut]) {
                if let Some(extent) = edit.extent(pack) {
                    before(extents, extent.offset..extent.end());
                    extents.put(extent);
                } else if let Edit::Clear { start, end } = *edit
                    && start < end
                {
                    before(extents, start..end);
                    extents.clear(start..end);
                }
            }
        });
    }

    pub(crate) fn change_extents(&mut self, change: impl FnOnce(&mut Extents)) {
        let mut extents = match &mut self.contents {
            Contents::Large(extents) => std::mem::take(Arc::make_mut(extents)),
            _ => self.copy_extents(),
        };
        change(&mut extents);
        self.contents = match [0, 1].map(|nth| extents.iter().nth(nth)) {
            [None, _] => Contents::None,
            [Some(Extent { offset: 0, len, pack: PackId { shard, session, batch }, pack_offset }), None] => {
                Contents::Small { shard, session, batch, pack_offset, len }
            }
            _ => Contents::Large(Arc::new(extents)),
        };
    }
}

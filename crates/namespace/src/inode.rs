//! An inode as the rules of the tree see it. A replica keeps most of them as [rows](crate::row).

use std::ops::{Deref, Range};

use bytes::Bytes;
use deputy_proto::{
    Attr, Body, Edit, Entries, Extent, Extents, Ino, Kind, PackId, Seq, SessionId, ShardId, Span, Target,
    Xattrs, encode_into,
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

/// An inode of a tree, in whichever form that has it.
#[derive(Debug)]
pub enum InodeRef<'a> {
    Whole(&'a Inode),
    /// Unpacked for this reader. It is never a directory.
    Row(Inode),
}

impl Deref for InodeRef<'_> {
    type Target = Inode;

    #[inline]
    fn deref(&self) -> &Inode {
        match self {
            InodeRef::Whole(inode) => inode,
            InodeRef::Row(inode) => inode,
        }
    }
}

/// What these return lasts as long as the tree.
impl<'a> InodeRef<'a> {
    #[inline]
    pub fn dir(&self) -> Option<&'a Dir> {
        self.whole()?.dir()
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> + use<'a> {
        self.contents.small().into_iter().chain(self.whole().into_iter().flat_map(Inode::large_extents))
    }

    pub fn to_inode(&self) -> Inode {
        Inode::clone(self)
    }

    #[inline]
    pub(crate) fn into_inode(self) -> Inode {
        match self {
            InodeRef::Whole(inode) => inode.clone(),
            InodeRef::Row(inode) => inode,
        }
    }

    #[inline]
    fn whole(&self) -> Option<&'a Inode> {
        if let InodeRef::Whole(inode) = *self { Some(inode) } else { None }
    }

    #[inline]
    pub(crate) fn into_unpacked(self) -> Option<Inode> {
        if let InodeRef::Row(inode) = self { Some(inode) } else { None }
    }
}

/// The memory that each thing takes.
const DIR_BYTES: u64 = (size_of::<usize>() + size_of::<Dir>()) as u64;
const ALLOCATION_BYTES: u64 = 96;
const EXTENT_BYTES: u64 = 56;
const XATTR_MAP_BYTES: u64 = 96;

pub(crate) fn xattr_bytes(xattrs: &Xattrs) -> u64 {
    let bytes = xattrs.iter().map(|(name, value)| (name.len() + value.len()) as u64 + ALLOCATION_BYTES);
    bytes.reduce(|sum, bytes| sum + bytes).map_or(0, |bytes| XATTR_MAP_BYTES + bytes)
}

/// The memory that buffers with so many `bytes` take on average, since an allocator has only some sizes.
#[inline]
pub(crate) fn with_slack(bytes: usize) -> u64 {
    (bytes + bytes / 8) as u64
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
    #[inline]
    pub(crate) fn small(&self) -> Option<Extent> {
        let &Contents::Small { shard, session, batch, pack_offset, len } = self else { return None };
        Some(Extent { offset: 0, len, pack: PackId { shard, session, batch }, pack_offset })
    }
}

impl Dir {
    #[inline]
    pub(crate) fn memory_bytes(&self) -> u64 {
        DIR_BYTES + with_slack(self.entries.memory_bytes())
    }

    pub(crate) fn set_entry(&mut self, name: &[u8], target: Option<Target>) {
        match target {
            Some(target) => self.entries.insert(name, target),
            None => drop(self.entries.remove(name)),
        }
    }
}

impl Inode {
    /// An inode with nothing in it but `link`, if it is a symlink. `parent` matters only to a directory.
    #[inline]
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

    #[inline]
    pub(crate) fn has_row(&self) -> bool {
        #[cfg(test)]
        if crate::tests::IS_PLAIN.get() {
            return false;
        }
        matches!(self.contents, Contents::None | Contents::Small { .. })
    }

    /// About the memory that its entries, extents or target take outside its page.
    #[inline]
    pub(crate) fn outer_bytes(&self) -> u64 {
        match &self.contents {
            Contents::None | Contents::Small { .. } => 0,
            Contents::Large(extents) => ALLOCATION_BYTES + EXTENT_BYTES * extents.count() as u64,
            Contents::Dir(dir) => dir.memory_bytes(),
            Contents::Symlink(link) => ALLOCATION_BYTES + link.len() as u64,
        }
    }

    /// Appends an encoding that, unlike a checkpoint's, is the same for equal inodes however they are kept.
    pub(crate) fn encode_plainly(&self, out: &mut Vec<u8>) {
        let Some(dir) = self.dir() else { return encode_into(self, out) };
        encode_into(&(self.attr, self.access, dir.parent), out);
        for (name, target) in dir.entries.iter() {
            encode_into(&(name.len(), target), out);
            out.extend_from_slice(name);
        }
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
        self.contents.small().into_iter().chain(self.large_extents())
    }

    pub(crate) fn large_extents(&self) -> impl Iterator<Item = Extent> {
        let large = if let Contents::Large(extents) = &self.contents { Some(extents.iter()) } else { None };
        large.into_iter().flatten()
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

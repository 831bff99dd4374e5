//! The inodes that the kernel has, until it forgets them, and what it has been told of each.

use std::ops::BitOrAssign;

use deputy_client::{Gate, Stat};
use deputy_proto::{AclDigest, Attr, Instant, Kind};
use rustc_hash::FxHashMap;

use crate::ends::{Ends, NO_VERSION};
use crate::gates::Revisions;
use crate::recipients::Serial;
use crate::request::{NodeId, Tid};

/// The attributes that the kernel acts on by itself. A `stat` shows the others from the reply, even a discarded one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Essentials {
    pub perm: u16,
    pub uid: u32,
    pub gid: u32,
    /// Zero, except for a regular file.
    pub size: u64,
}

impl From<&Attr> for Essentials {
    fn from(&Attr { kind, perm, uid, gid, size, .. }: &Attr) -> Essentials {
        Essentials { perm, uid, gid, size: if kind == Kind::File { size } else { 0 } }
    }
}

/// What the kernel may have wrong about an inode.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Doubts {
    pub(crate) essentials: bool,
    pub(crate) pages: bool,
}

impl Doubts {
    pub(crate) const NONE: Doubts = Doubts { essentials: false, pages: false };
}

impl BitOrAssign for Doubts {
    fn bitor_assign(&mut self, other: Doubts) {
        self.essentials |= other.essentials;
        self.pages |= other.pages;
    }
}

/// A write or an allocation that has succeeded.
#[derive(Clone, Copy, Debug)]
pub struct Write {
    /// Where the kernel believes it to be.
    pub offset: u64,
    pub len: u64,
    pub appends: bool,
}

/// What a descriptor is open for.
#[derive(Clone, Copy, Debug)]
pub struct Access {
    pub reads: bool,
    pub writes: bool,
}

#[derive(Default)]
pub(crate) struct Inodes(FxHashMap<NodeId, Inode>);

#[derive(Default)]
struct Inode {
    /// FUSE's lookup count.
    lookups: u64,
    /// The latest that the client core has said, with this mount's writes since.
    essentials: Essentials,
    /// The kernel has no other access ACL cached, unless the essentials are in doubt. Settling those drops it.
    acl: AclDigest,
    revisions: Revisions,
    version: u64,
    /// When a later version last replaced that.
    version_since: Option<Instant>,
    /// When an answer of the client core's was last noted.
    observed_at: Option<Instant>,
    /// When this mount last changed it, or was seen to have.
    changed_at: Option<Instant>,
    ends: Ends,
    /// Another mount, or a call that failed, has changed it since the kernel's essentials were last known to be right.
    has_news: bool,
    may_have_pages: bool,
    /// None has been filled since a time when it had no descriptor. So none is mapped for stores, since `mmap` drops those that it finds.
    has_only_idle_pages: bool,
    /// The client core keeps other mounts from changing its bytes.
    is_reserved: bool,
    /// Only a read brings a page of a hole into the cache.
    has_read_pages: bool,
    /// Open descriptors that can write.
    writers: u32,
    /// Those of them that can read too, and so be mapped for stores.
    storers: u32,
    /// The others.
    readers: u32,
}

impl Inode {
    fn describe(&mut self, attr: &Attr, acl: AclDigest) {
        let Essentials { perm, uid, gid, .. } = self.essentials;
        self.revisions.count(Gate { perm, uid, gid, acl: self.acl }, Gate::new(attr, acl));
        (self.essentials, self.acl) = (attr.into(), acl);
    }

    fn descriptors(&mut self, writes: bool) -> &mut u32 {
        if writes { &mut self.writers } else { &mut self.readers }
    }
}

impl Inodes {
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn contains(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    /// A reply gives the kernel a reference.
    pub(crate) fn looked_up(&mut self, node: NodeId, stat: &Stat) {
        let new = || Inode {
            essentials: (&stat.attr).into(),
            acl: stat.acl,
            version: stat.version,
            ends: Ends::new(stat.version),
            ..Inode::default()
        };
        self.0.entry(node).or_insert_with(new).lookups += 1;
    }

    /// Returns whether those were the kernel's last references.
    pub(crate) fn forget(&mut self, node: NodeId, lookups: u64) -> bool {
        let Some(inode) = self.0.get_mut(&node) else { return false };
        inode.lookups = inode.lookups.saturating_sub(lookups);
        inode.lookups == 0 && self.0.remove(&node).is_some()
    }

    /// The client core has said this. Only the root can be unknown, and the kernel begins with no permissions for it.
    pub(crate) fn observe(&mut self, now: Instant, node: NodeId, stat: &Stat) -> Doubts {
        let (inode, essentials) = (self.0.entry(node).or_default(), Essentials::from(&stat.attr));
        let doubts = Doubts {
            essentials: inode.essentials != essentials || inode.acl != stat.acl,
            // A write of this mount's may have made it longer, and have yet to drop the last page.
            pages: inode.may_have_pages
                && !inode.is_reserved
                && (inode.version != stat.version || inode.essentials.size != essentials.size),
        };
        if inode.essentials.size != essentials.size {
            inode.ends.add(if stat.version >= inode.version {
                inode.essentials.size
            } else {
                essentials.size
            });
        }
        inode.ends.note_size(essentials.size);
        inode.has_news |= stat.version != inode.version;
        if stat.version > inode.version {
            inode.version_since = Some(now);
        }
        if stat.version >= inode.version {
            inode.describe(&stat.attr, stat.acl);
            (inode.version, inode.observed_at) = (stat.version, Some(now));
        }
        doubts
    }

    pub(crate) fn acl_told(&self, node: NodeId, acl: AclDigest) -> Doubts {
        Doubts { essentials: self.0.get(&node).is_some_and(|inode| inode.acl != acl), pages: false }
    }

    pub(crate) fn revisions(&self, node: NodeId) -> Revisions {
        self.0.get(&node).map(|inode| inode.revisions).unwrap_or_default()
    }

    pub(crate) fn owners(&self, node: NodeId) -> Option<[u32; 2]> {
        self.0.get(&node).map(|inode| [inode.essentials.uid, inode.essentials.gid])
    }

    pub(crate) fn has_news(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|inode| inode.has_news)
    }

    /// For a change of this mount's own, which raises no version. Returns whether the kernel has the inode.
    pub(crate) fn note_news(&mut self, node: NodeId) -> bool {
        self.0.get_mut(&node).map(|it| (it.has_news, it.ends.version) = (true, NO_VERSION)).is_some()
    }

    /// A write is about to undo what the kernel has learnt of another mount's change.
    pub(crate) fn renew_news(&mut self, node: NodeId) {
        self.0.get_mut(&node).into_iter().for_each(|inode| inode.has_news = true);
    }

    pub(crate) fn forget_news(&mut self, node: NodeId) {
        self.0.get_mut(&node).into_iter().for_each(|inode| inode.has_news = false);
    }

    pub(crate) fn size(&self, node: NodeId) -> Option<u64> {
        self.0.get(&node).map(|inode| inode.essentials.size)
    }

    /// Whether the client core has given a later answer than `stat`.
    pub(crate) fn has_later_version(&self, node: NodeId, stat: &Stat) -> bool {
        self.0.get(&node).is_some_and(|inode| inode.version > stat.version)
    }

    /// `stat`, with the essentials of any later answer that has overtaken it.
    pub(crate) fn bring_up_to_date(&self, node: NodeId, stat: Stat) -> Stat {
        let Some(inode) = self.0.get(&node).filter(|inode| inode.version > stat.version) else { return stat };
        let Essentials { perm, uid, gid, size } = inode.essentials;
        let size = if stat.attr.kind == Kind::File { size } else { stat.attr.size };
        Stat {
            attr: Attr { perm, uid, gid, size, ..stat.attr },
            acl: inode.acl,
            version: inode.version,
            ..stat
        }
    }

    /// Whether another mount may have changed the inode since the client core last described it.
    pub(crate) fn has_other_version(&self, node: NodeId, stat: &Stat) -> bool {
        self.0.get(&node).is_some_and(|inode| inode.version != stat.version)
    }

    /// Whether all that has been noted of the inode is sure to be older than `stat`, which was asked for at `asked`.
    /// Answers can reach us in another order than the client core gave them.
    pub(crate) fn is_latest(&self, node: NodeId, stat: &Stat, asked: Instant) -> bool {
        self.0.get(&node).is_some_and(|inode| inode.version <= stat.version && inode.changed_at < Some(asked))
    }

    /// Whether `stat` contradicts an answer of its own version that has been noted since it was `asked` for. A change of this
    /// mount's lies between the two, whose own thread may have yet to say so. Nothing tells which is the later.
    pub(crate) fn has_rival(&self, node: NodeId, stat: &Stat, asked: Instant) -> bool {
        self.0.get(&node).is_some_and(|inode| {
            inode.version == stat.version
                && inode.observed_at >= Some(asked)
                && (inode.essentials, inode.acl) != ((&stat.attr).into(), stat.acl)
        })
    }

    /// This mount has changed the inode.
    pub(crate) fn changed(&mut self, now: Instant, node: NodeId) {
        if let Some(inode) = self.0.get_mut(&node) {
            inode.changed_at = Some(now);
        }
    }

    /// This mount has changed the attributes to `stat`, in a reply that the kernel can't discard.
    pub(crate) fn set(&mut self, node: NodeId, stat: &Stat) {
        if let Some(inode) = self.0.get_mut(&node).filter(|inode| inode.version == stat.version) {
            inode.describe(&stat.attr, inode.acl);
        }
    }

    /// The kernel raises its size to the write's end, even if another mount has cut the file since the write `began`.
    pub(crate) fn written(&mut self, node: NodeId, write: Write, began: Instant) -> Doubts {
        let Some(inode) = self.0.get_mut(&node) else { return Doubts::NONE };
        let size = &mut inode.essentials.size;
        let offset = if write.appends { *size } else { write.offset };
        let end = offset.saturating_add(write.len);
        let may_be_cut = end > *size && inode.version_since >= Some(began);
        inode.has_news |= may_be_cut;
        if offset != write.offset {
            inode.ends.add(*size);
        }
        *size = end.max(*size);
        Doubts { essentials: offset != write.offset || may_be_cut, pages: false }
    }

    pub(crate) fn grow(&mut self, node: NodeId, len: u64) {
        if let Some(Inode { essentials, .. }) = self.0.get_mut(&node) {
            essentials.size = essentials.size.saturating_add(len);
        }
    }

    /// The kernel has the right size, and no write is on its way that began with another.
    pub(crate) fn forget_ends(&mut self, node: NodeId) {
        self.0.get_mut(&node).into_iter().for_each(|inode| inode.ends.forget(inode.version));
    }

    pub(crate) fn set_last_write(&mut self, node: NodeId, end: u64) {
        self.0.get_mut(&node).into_iter().for_each(|inode| inode.ends.last_write = end);
    }

    /// The kernel may take this for the size.
    pub(crate) fn add_end(&mut self, node: NodeId, end: u64) {
        self.0.get_mut(&node).into_iter().for_each(|inode| inode.ends.add(end));
    }

    /// The thread goes on only when the kernel has the size that was last observed, or a later one.
    pub(crate) fn asked(&mut self, node: NodeId, thread: Tid) {
        self.0.get_mut(&node).into_iter().for_each(|inode| inode.ends.asked(thread));
    }

    pub(crate) fn unask(&mut self, node: NodeId, thread: Tid) {
        self.0.get_mut(&node).into_iter().for_each(|inode| inode.ends.unask(thread));
    }

    pub(crate) fn awaits_fence(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|inode| inode.writers > 0 && inode.ends.awaits_fence())
    }

    /// Returns whether the round needs one.
    pub(crate) fn begin_fence(&mut self, node: NodeId, round: Serial) -> bool {
        self.0.get_mut(&node).is_some_and(|inode| inode.writers > 0 && inode.ends.begin_fence(round))
    }

    pub(crate) fn pass_fence(&mut self, node: NodeId, round: Serial) {
        self.0.get_mut(&node).into_iter().for_each(|inode| inode.ends.pass_fence(round));
    }

    /// If an append by `thread` may have begun at `offset`, the version of which the kernel is known to have had the size.
    pub(crate) fn may_have_ended_at(&self, node: NodeId, thread: Tid, offset: u64) -> Option<u64> {
        let inode = self.0.get(&node)?;
        (inode.essentials.size == offset || inode.ends.contains(thread, offset)).then_some(inode.ends.version)
    }

    /// Whether the kernel may have had a size below `end` during a write by `thread`.
    pub(crate) fn may_have_ended_below(&self, node: NodeId, thread: Tid, end: u64) -> bool {
        self.0.get(&node).is_some_and(|it| it.essentials.size < end || it.ends.has_any_below(thread, end))
    }

    pub(crate) fn has_writers(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|inode| inode.writers > 0)
    }

    pub(crate) fn fill_pages(&mut self, node: NodeId) {
        if let Some(inode) = self.0.get_mut(&node) {
            (inode.may_have_pages, inode.has_read_pages, inode.has_only_idle_pages) = (true, true, false);
        }
    }

    pub(crate) fn has_only_idle_pages(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|inode| inode.may_have_pages && inode.has_only_idle_pages)
    }

    pub(crate) fn can_be_mapped(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|inode| inode.readers + inode.storers > 0)
    }

    pub(crate) fn has_read_pages(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|inode| inode.has_read_pages)
    }

    pub(crate) fn may_have_pages(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|inode| inode.may_have_pages)
    }

    pub(crate) fn may_hide_data(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|inode| inode.has_read_pages && inode.storers > 0)
    }

    pub(crate) fn drop_pages(&mut self, node: NodeId) {
        self.0.get_mut(&node).into_iter().for_each(|inode| inode.may_have_pages = false);
    }

    pub(crate) fn set_reserved(&mut self, node: NodeId, is_reserved: bool) {
        self.0
            .get_mut(&node)
            .into_iter()
            .for_each(|inode| inode.is_reserved = is_reserved && inode.storers > 0);
    }

    pub(crate) fn is_reserved(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|inode| inode.is_reserved)
    }

    pub(crate) fn is_open(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|inode| inode.readers + inode.writers > 0)
    }

    /// The kernel takes the end of a short read for the end of the file, unless it discards that too.
    pub(crate) fn read_short(&self, node: NodeId, end: u64) -> Doubts {
        let essentials = self.0.get(&node).is_some_and(|inode| end < inode.essentials.size);
        Doubts { essentials, pages: false }
    }

    pub(crate) fn open(&mut self, node: NodeId, Access { reads, writes }: Access) {
        if let Some(inode) = self.0.get_mut(&node) {
            *inode.descriptors(writes) += 1;
            inode.storers += u32::from(reads && writes);
        }
    }

    pub(crate) fn close(&mut self, node: NodeId, Access { reads, writes }: Access) {
        if let Some(inode) = self.0.get_mut(&node) {
            let count = inode.descriptors(writes);
            *count = count.saturating_sub(1);
            inode.storers = inode.storers.saturating_sub(u32::from(reads && writes));
            inode.is_reserved &= inode.storers > 0;
            inode.has_only_idle_pages |= inode.readers + inode.writers == 0;
        }
    }
}

//! The model kernel's inodes and dentries. An `Rc` stands for one of its references.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use deputy_kernel_cache::{self as cache, NodeId};
use deputy_proto::{Attr, Ino, Instant, Kind, Name, Timestamp};
use deputy_serve::{AttrReply, EntryReply};
use fastrand::Rng;

use super::lock::Lock;
use crate::oracle::Gap;

/// The `FUSE_FORGET`s that have not been sent yet.
type Forgets = Rc<RefCell<Vec<(NodeId, u64)>>>;

pub(super) struct Vfs {
    pub root: Rc<Dentry>,
    dentries: RefCell<BTreeMap<cache::Dentry, Rc<Dentry>>>,
    inodes: RefCell<BTreeMap<NodeId, Weak<Inode>>>,
    /// Names that a thread is looking up for the first time. Others wait for its result.
    pub in_lookup: RefCell<BTreeMap<cache::Dentry, Rc<Lock>>>,
    /// Held by a rename between directories.
    pub rename_lock: Lock,
    /// Counts the changes to any inode's attributes. Each request notes it as it is sent.
    attr_version: Cell<u64>,
    forgets: Forgets,
}

pub(super) struct Inode {
    pub node: NodeId,
    pub ino: Ino,
    pub lock: Lock,
    pub attributes: RefCell<Attributes>,
    /// Files are small enough for one page.
    pub page: RefCell<Option<Bytes>>,
    pub page_lock: Lock,
    /// The kernel has seen this directory removed.
    pub is_dead: Cell<bool>,
    /// How many writes have begun, and how many ended.
    pub writes: Cell<(u32, u32)>,
    /// A directory has only one.
    pub dentry: RefCell<Weak<Dentry>>,
    lookups: Cell<u64>,
    forgets: Forgets,
}

pub(super) struct Attributes {
    pub attr: Attr,
    pub until: Instant,
    /// The kernel knows that the size, times or link count have changed since.
    pub is_modified: bool,
    /// A truncation, or a write past the end, is under way.
    pub is_size_unstable: bool,
    /// A reply to a request that was sent before this is discarded.
    version: u64,
    /// The same, counting only what other threads have caused.
    pub thread_version: u64,
    /// The last reply was discarded for another thread, so the daemon is wrong to count on it.
    has_lost_a_race: bool,
    /// These attributes are the outcome of a race that the daemon can't win, and may be wrong until then.
    pub gap: Option<(Gap, Instant)>,
}

pub(super) struct Dentry {
    /// The root has none.
    pub place: RefCell<Option<(Rc<Dentry>, Name)>>,
    /// `None` if it is negative.
    pub inode: Option<Rc<Inode>>,
    pub until: Cell<Instant>,
    /// The version at which it was last given a name.
    pub placed: Cell<u64>,
}

/// What the kernel made of an [`AttrReply`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Update {
    Cached,
    /// The size or mtime has changed, so the page must be dropped next.
    CachedOverOldPage,
    Discarded(Cause),
}

/// What has touched an inode while a request about it was in flight.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// Another thread's request: its reply, or an invalidation that the daemon had to send with it.
    Thread,
    /// An invalidation that the daemon chose the time of.
    Purge,
}

impl Drop for Inode {
    fn drop(&mut self) {
        self.forgets.borrow_mut().push((self.node, self.lookups.get()));
    }
}

impl Inode {
    fn new(node: NodeId, reply: &AttrReply, forgets: &Forgets) -> Inode {
        let attributes = Attributes {
            attr: reply.attr,
            until: Instant::default(),
            is_modified: false,
            is_size_unstable: false,
            version: 0,
            thread_version: 0,
            has_lost_a_race: false,
            gap: None,
        };
        let (lock, page, page_lock, is_dead, writes, dentry, lookups) = Default::default();
        let (ino, attributes, forgets) = (reply.ino, attributes.into(), Rc::clone(forgets));
        Inode { node, ino, lock, attributes, page, page_lock, is_dead, writes, dentry, lookups, forgets }
    }

    pub(super) fn attr(&self) -> Attr {
        self.attributes.borrow().attr
    }

    /// Returns whether there was a page.
    pub(super) fn write_page(&self, offset: u64, data: &[u8]) -> bool {
        let Some(page) = &mut *self.page.borrow_mut() else { return false };
        let (mut bytes, range) = (page.to_vec(), offset as usize..offset as usize + data.len());
        bytes.resize(bytes.len().max(range.end), 0);
        bytes[range].copy_from_slice(data);
        *page = bytes.into();
        true
    }

    pub(super) fn gap(&self, now: Instant) -> Option<Gap> {
        self.attributes.borrow().gap.filter(|&(_, until)| now < until).map(|(gap, _)| gap)
    }

    pub(super) fn is_dir(&self) -> bool {
        self.attr().kind == Kind::Dir
    }
}

impl Dentry {
    /// It must be positive.
    pub(super) fn inode(&self) -> &Rc<Inode> {
        self.inode.as_ref().expect("it is positive")
    }

    pub(super) fn parent(&self) -> Option<Rc<Dentry>> {
        self.place.borrow().as_ref().map(|(parent, _)| Rc::clone(parent))
    }

    pub(super) fn key(&self) -> cache::Dentry {
        let place = self.place.borrow();
        let (parent, name) = place.as_ref().expect("it is not the root");
        parent.child_key(name)
    }

    pub(super) fn child_key(&self, name: &Name) -> cache::Dentry {
        cache::Dentry { parent: self.inode().node, name: name.clone() }
    }

    /// Whether it, or any directory above it, has been given a name since `version`.
    pub(super) fn has_moved_since(&self, version: u64) -> bool {
        self.placed.get() > version || self.parent().is_some_and(|parent| parent.has_moved_since(version))
    }

    pub(super) fn is_within(self: &Rc<Dentry>, ancestor: &Rc<Dentry>) -> bool {
        std::iter::successors(Some(Rc::clone(self)), |dentry| dentry.parent())
            .any(|above| Rc::ptr_eq(&above, ancestor))
    }
}

impl Vfs {
    pub(super) fn new() -> Vfs {
        let (time, node, forgets) = (Timestamp::default(), NodeId::of(Ino::ROOT), Forgets::default());
        let attr = Attr {
            kind: Kind::Dir,
            perm: 0,
            uid: 0,
            gid: 0,
            nlink: 2,
            size: 0,
            atime: time,
            mtime: time,
            ctime: time,
        };
        let root =
            Rc::new(Inode::new(node, &AttrReply { ino: Ino::ROOT, attr, timeout: Duration::ZERO }, &forgets));
        let inodes = RefCell::new(BTreeMap::from([(node, Rc::downgrade(&root))]));
        let root = Rc::new(Dentry {
            place: None.into(),
            inode: Some(root),
            until: Cell::default(),
            placed: Cell::default(),
        });
        let (dentries, in_lookup, rename_lock, attr_version) = Default::default();
        Vfs { root, dentries, inodes, in_lookup, rename_lock, attr_version, forgets }
    }

    pub(super) fn attr_version(&self) -> u64 {
        self.attr_version.get()
    }

    fn next_version(&self) -> u64 {
        self.attr_version.set(self.attr_version() + 1);
        self.attr_version()
    }

    pub(super) fn inode(&self, node: NodeId) -> Option<Rc<Inode>> {
        self.inodes.borrow().get(&node)?.upgrade()
    }

    /// Takes the reference that an entry gives.
    pub(super) fn get_inode(&self, entry: &EntryReply) -> Rc<Inode> {
        let inode = self
            .inode(entry.node)
            .unwrap_or_else(|| Rc::new(Inode::new(entry.node, &entry.attributes, &self.forgets)));
        self.inodes.borrow_mut().insert(entry.node, Rc::downgrade(&inode));
        inode.lookups.set(inode.lookups.get() + 1);
        inode
    }

    /// Gives it back unused.
    pub(super) fn forget(&self, node: NodeId) {
        self.forgets.borrow_mut().push((node, 1));
    }

    pub(super) fn take_forgets(&self) -> Vec<(NodeId, u64)> {
        self.forgets.take()
    }

    /// Caches the reply to a request that was sent at version `sent`, unless that may be out of date.
    pub(super) fn update(&self, now: Instant, inode: &Inode, reply: &AttrReply, sent: u64) -> Update {
        let cached = &mut *inode.attributes.borrow_mut();
        if cached.version > sent || cached.is_size_unstable {
            cached.has_lost_a_race |= cached.thread_version > sent || cached.is_size_unstable;
            return Update::Discarded(if cached.has_lost_a_race { Cause::Thread } else { Cause::Purge });
        }
        cached.has_lost_a_race = false;
        let old = std::mem::replace(&mut cached.attr, reply.attr);
        (cached.until, cached.is_modified) = (now + reply.timeout, false);
        cached.gap = None;
        cached.version = self.next_version();
        cached.thread_version = cached.version;
        if (old.size, old.mtime) == (reply.attr.size, reply.attr.mtime) {
            Update::Cached
        } else {
            Update::CachedOverOldPage
        }
    }

    /// The kernel has changed an inode through a request of its own, or seen a short read.
    pub(super) fn modify(&self, inode: &Inode, change: impl FnOnce(&mut Attributes)) {
        let cached = &mut *inode.attributes.borrow_mut();
        change(cached);
        cached.version = self.next_version();
        cached.thread_version = cached.version;
    }

    pub(super) fn is_unchanged_since(&self, inode: &Inode, version: u64) -> bool {
        let cached = inode.attributes.borrow();
        cached.version <= version && !cached.is_size_unstable
    }

    pub(super) fn entries_changed(&self, dir: &Inode) {
        let cached = &mut *dir.attributes.borrow_mut();
        cached.is_modified = true;
    }

    /// `FUSE_NOTIFY_INVAL_INODE`, pages aside.
    pub(super) fn invalidate_attributes(&self, node: NodeId, cause: Cause) {
        if let Some(inode) = self.inode(node) {
            let cached = &mut *inode.attributes.borrow_mut();
            (cached.until, cached.version) = (Instant::default(), self.next_version());
            if cause == Cause::Thread {
                cached.thread_version = cached.version;
            }
        }
    }

    pub(super) fn dentry(&self, key: &cache::Dentry) -> Option<Rc<Dentry>> {
        self.dentries.borrow().get(key).cloned()
    }

    /// Puts a dentry under a new name, in place of whatever was there.
    pub(super) fn link(&self, dentry: &Rc<Dentry>, parent: &Rc<Dentry>, name: &Name) {
        self.unlink(dentry);
        dentry.placed.set(self.next_version());
        dentry.place.replace(Some((Rc::clone(parent), name.clone())));
        self.dentries.borrow_mut().insert(dentry.key(), Rc::clone(dentry));
    }

    /// No path leads to it any more. Whoever has a reference keeps it.
    pub(super) fn unlink(&self, dentry: &Rc<Dentry>) {
        if dentry.parent().is_some()
            && self.dentry(&dentry.key()).is_some_and(|linked| Rc::ptr_eq(&linked, dentry))
        {
            self.dentries.borrow_mut().remove(&dentry.key());
        }
    }

    /// Memory pressure drops some of the dentries that nothing refers to, and their inodes with them.
    pub(super) fn reclaim(&self, rng: &mut Rng) {
        self.dentries.borrow_mut().retain(|_, dentry| Rc::strong_count(dentry) > 1 || rng.bool());
        self.inodes.borrow_mut().retain(|_, inode| inode.strong_count() > 0);
    }
}

//! The model kernel's dentries, and its tables of those and of inodes. An `Rc` stands for one of its references.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use deputy_filesystem::EntryReply;
use deputy_kernel_cache::{self as cache, NodeId};
use deputy_proto::{Attr, Ino, Kind, Name, Place, Timestamp};
use fastrand::Rng;

use super::inode::{Attributes, Forgets, Inode};
use super::lock::Lock;

pub(super) struct Vfs {
    pub root: Rc<Dentry>,
    /// Those that are *hashed*, so that a walk can find them.
    dentries: RefCell<BTreeMap<cache::Dentry, Rc<Dentry>>>,
    inodes: RefCell<BTreeMap<NodeId, Weak<Inode>>>,
    /// A directory has only one dentry, hashed or not.
    dirs: RefCell<BTreeMap<NodeId, Weak<Dentry>>>,
    /// Names that a thread is looking up for the first time. Others wait on its lock for the result.
    pub in_lookup: RefCell<BTreeMap<cache::Dentry, Rc<Lock>>>,
    /// Held by a rename between directories.
    pub rename_lock: Lock,
    /// Counts the changes to any inode's attributes. Each request notes it as it is sent.
    attr_version: Cell<u64>,
    forgets: Rc<Forgets>,
}

pub(super) struct Dentry {
    /// The root has none.
    place: RefCell<Option<(Rc<Dentry>, Name)>>,
    /// `None` if it is negative.
    pub inode: Option<Rc<Inode>>,
    /// Whether it has ever been invalidated, which detaches what is mounted below.
    pub was_dropped: Cell<bool>,
    /// It has an endless timeout, outside a claim.
    pub is_lasting: Cell<bool>,
}

impl Dentry {
    /// It must be positive.
    pub(super) fn inode(&self) -> &Rc<Inode> {
        self.inode.as_ref().expect("it is positive")
    }

    pub(super) fn parent(&self) -> Option<Rc<Dentry>> {
        self.place.borrow().as_ref().map(|(parent, _)| Rc::clone(parent))
    }

    pub(super) fn place(&self) -> Option<Place> {
        self.place
            .borrow()
            .as_ref()
            .map(|(parent, name)| Place { dir: parent.inode().ino, name: name.clone() })
    }

    fn key(&self) -> Option<cache::Dentry> {
        self.place.borrow().as_ref().map(|(parent, name)| parent.child_key(name))
    }

    pub(super) fn child_key(&self, name: &Name) -> cache::Dentry {
        cache::Dentry { parent: self.inode().node, name: name.clone() }
    }

    pub(super) fn is_within(self: &Rc<Dentry>, ancestor: &Rc<Dentry>) -> bool {
        std::iter::successors(Some(Rc::clone(self)), |dentry| dentry.parent())
            .any(|above| Rc::ptr_eq(&above, ancestor))
    }
}

impl Vfs {
    pub(super) fn new() -> Vfs {
        let (time, node, forgets) = (Timestamp::default(), NodeId::of(Ino::ROOT), Rc::<Forgets>::default());
        let (perm, uid, gid, nlink, size) = Default::default();
        let attr =
            Attr { kind: Kind::Dir, perm, uid, gid, nlink, size, atime: time, mtime: time, ctime: time };
        let root = Rc::new(Inode::new(node, Ino::ROOT, attr, Rc::clone(&forgets)));
        let inodes = RefCell::new(BTreeMap::from([(node, Rc::downgrade(&root))]));
        let root = Rc::new(Dentry {
            place: None.into(),
            inode: Some(root),
            was_dropped: false.into(),
            is_lasting: false.into(),
        });
        let (dentries, dirs, in_lookup, rename_lock, attr_version) = Default::default();
        Vfs { root, dentries, inodes, dirs, in_lookup, rename_lock, attr_version, forgets }
    }

    pub(super) fn attr_version(&self) -> u64 {
        self.attr_version.get()
    }

    /// Changes an inode's attributes in such a way that the replies on their way are discarded.
    pub(super) fn modify(&self, inode: &Inode, change: impl FnOnce(&mut Attributes)) {
        let cached = &mut *inode.attributes.borrow_mut();
        cached.overwritten = None;
        change(cached);
        self.attr_version.update(|version| version + 1);
        cached.version = self.attr_version();
    }

    /// `FUSE_NOTIFY_INVAL_INODE`, pages aside. It misses an inode that a reply has yet to make.
    pub(super) fn invalidate_attributes(&self, node: NodeId) -> Option<Rc<Inode>> {
        self.inode(node).inspect(|inode| self.modify(inode, |cached| cached.is_invalid = true))
    }

    pub(super) fn inode(&self, node: NodeId) -> Option<Rc<Inode>> {
        self.inodes.borrow().get(&node)?.upgrade()
    }

    /// Takes the reference that an entry gives.
    pub(super) fn get_inode(&self, &EntryReply { node, attributes, .. }: &EntryReply) -> Rc<Inode> {
        let new = || Rc::new(Inode::new(node, attributes.ino, attributes.attr, Rc::clone(&self.forgets)));
        let inode = self.inode(node).unwrap_or_else(new);
        self.inodes.borrow_mut().insert(node, Rc::downgrade(&inode));
        inode.lookups.update(|count| count + 1);
        inode
    }

    /// Gives it back unused.
    pub(super) fn forget(&self, node: NodeId) {
        self.forgets.borrow_mut().push((node, 1));
    }

    pub(super) fn take_forgets(&self) -> Vec<(NodeId, u64)> {
        self.forgets.take()
    }

    pub(super) fn dentry(&self, key: &cache::Dentry) -> Option<Rc<Dentry>> {
        self.dentries.borrow().get(key).cloned()
    }

    pub(super) fn dentry_of_dir(&self, node: NodeId) -> Option<Rc<Dentry>> {
        self.dirs.borrow().get(&node)?.upgrade()
    }

    /// It has no name yet.
    pub(super) fn new_dentry(&self, inode: Option<Rc<Inode>>) -> Rc<Dentry> {
        let dentry = Rc::new(Dentry {
            place: None.into(),
            inode,
            was_dropped: false.into(),
            is_lasting: false.into(),
        });
        let dir = dentry.inode.as_ref().filter(|inode| inode.is_dir());
        self.dirs.borrow_mut().extend(dir.map(|dir| (dir.node, Rc::downgrade(&dentry))));
        dentry
    }

    /// Hashes a dentry under a new name, in place of whatever was there.
    pub(super) fn link(&self, dentry: &Rc<Dentry>, parent: &Rc<Dentry>, name: &Name) {
        self.unhash(dentry);
        dentry.place.replace(Some((Rc::clone(parent), name.clone())));
        self.dentries.borrow_mut().insert(parent.child_key(name), Rc::clone(dentry));
    }

    /// `d_invalidate`. No path leads to it any more, and what nothing refers to below it goes. Whoever has a reference keeps it.
    pub(super) fn invalidate(&self, dentry: &Rc<Dentry>) {
        self.unhash(dentry);
        dentry.was_dropped.set(true);
        if dentry.inode.as_ref().is_some_and(|inode| inode.is_dir()) {
            while self.prune(|below| below.is_within(dentry)) {}
        }
    }

    fn unhash(&self, dentry: &Rc<Dentry>) {
        let is_hashed = |key: &_| self.dentry(key).is_some_and(|hashed| Rc::ptr_eq(&hashed, dentry));
        if let Some(key) = dentry.key().filter(is_hashed) {
            self.dentries.borrow_mut().remove(&key);
        }
    }

    /// Memory pressure drops some of the dentries that nothing refers to, and their inodes with them.
    pub(super) fn reclaim(&self, rng: &mut Rng) {
        self.prune(|_| rng.bool());
        self.inodes.borrow_mut().retain(|_, inode| inode.strong_count() > 0);
        self.dirs.borrow_mut().retain(|_, dentry| dentry.strong_count() > 0);
    }

    /// Returns whether any went.
    fn prune(&self, mut is_chosen: impl FnMut(&Rc<Dentry>) -> bool) -> bool {
        let dentries = &mut *self.dentries.borrow_mut();
        dentries.extract_if(.., |_, dentry| Rc::strong_count(dentry) == 1 && is_chosen(dentry)).count() > 0
    }
}

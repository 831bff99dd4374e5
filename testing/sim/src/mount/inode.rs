//! The model kernel's `struct fuse_inode`. An `Rc` stands for one of its references.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use deputy_kernel_cache::NodeId;
use deputy_proto::{Attr, Ino, Kind};

use super::lock::Lock;
use super::page::Page;
use crate::time::Time;

/// The `FUSE_FORGET`s that have not been sent yet.
pub(super) type Forgets = RefCell<Vec<(NodeId, u64)>>;

pub(super) struct Inode {
    pub node: NodeId,
    pub ino: Ino,
    /// `i_rwsem`
    pub lock: Lock,
    pub attributes: RefCell<Attributes>,
    /// Files are small enough for one page.
    pub page: Page,
    /// The kernel has seen this directory removed.
    pub is_dead: Cell<bool>,
    /// The end of each write that has begun, and how many of them have returned.
    pub writes: RefCell<(Vec<u64>, usize)>,
    pub size_excuse: Cell<Option<(Excuse, Time)>>,
    pub lookups: Cell<u64>,
    forgets: Rc<Forgets>,
}

pub(super) struct Attributes {
    pub attr: Attr,
    /// A truncation, or a write past the end, is under way.
    pub is_size_unstable: bool,
    /// A reply to a request that was sent before this is discarded.
    pub version: u64,
    /// `i_time`
    pub has_timeout: bool,
    /// `inval_mask`
    pub is_invalid: bool,
    /// The old ones, from when a reply has marked them as valid until it has stored the new.
    pub overwritten: Option<Attr>,
}

/// Why the size of an inode may be wrong, until the kernel has been seen to have a right one.
#[derive(Clone, Copy, Debug)]
pub(super) enum Excuse {
    /// It could take no size when it was told of one, or took too long.
    MissedSize,
    /// It has raised its size to the end of a write, which another mount may have cut off.
    Raised(u64),
}

impl Drop for Inode {
    fn drop(&mut self) {
        self.forgets.borrow_mut().push((self.node, self.lookups.get()));
    }
}

impl Inode {
    pub(super) fn new(node: NodeId, ino: Ino, attr: Attr, forgets: Rc<Forgets>) -> Inode {
        let (is_size_unstable, version, has_timeout, is_invalid, overwritten) = Default::default();
        let attributes =
            Attributes { attr, is_size_unstable, version, has_timeout, is_invalid, overwritten }.into();
        let (lock, page, is_dead, writes, size_excuse, lookups) = Default::default();
        Inode { node, ino, lock, attributes, page, is_dead, writes, size_excuse, lookups, forgets }
    }

    pub(super) fn attr(&self) -> Attr {
        self.attributes.borrow().attr
    }

    pub(super) fn is_dir(&self) -> bool {
        self.attr().kind == Kind::Dir
    }
}

//! The replies that the kernel files.

use deputy_client::Handle;
use deputy_kernel_cache::{NodeId, Sending};
use deputy_proto::{Attr, Birth, Ino, Instant};

use crate::errno::Result;

/// Send the `reply`, and then hand the `receipt` to [`Filesystem::sent`](crate::Filesystem::sent).
#[must_use]
pub struct Cacheable<T> {
    pub reply: T,
    pub receipt: Receipt,
}

impl<T> Cacheable<T> {
    pub(crate) fn untracked(reply: T) -> Cacheable<T> {
        Cacheable { reply, receipt: Receipt::default() }
    }

    pub(crate) fn map<U>(self, change: impl FnOnce(T) -> U) -> Cacheable<U> {
        Cacheable { reply: change(self.reply), receipt: self.receipt }
    }
}

/// An error needs no receipt.
impl<T> From<Result<Cacheable<T>>> for Cacheable<Result<T>> {
    fn from(outcome: Result<Cacheable<T>>) -> Self {
        outcome.map_or_else(
            |errno| Cacheable { reply: Err(errno), receipt: Receipt::default() },
            |it| it.map(Ok),
        )
    }
}

#[must_use]
#[derive(Default)]
pub struct Receipt(pub(crate) Sending);

/// `struct fuse_attr_out`
#[derive(Clone, Copy, Debug)]
pub struct AttrReply {
    pub ino: Ino,
    pub attr: Attr,
    pub holes: u64,
    /// Only a getattr is sure to have it.
    pub birth: Birth,
    /// When its timeout ends, if it has one.
    pub kept_until: Option<Instant>,
}

/// `struct fuse_entry_out`
#[derive(Clone, Copy, Debug)]
pub struct EntryReply {
    pub node: NodeId,
    pub attributes: AttrReply,
    /// Whether the name has an endless timeout, or else none.
    pub is_lasting: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum LookupReply {
    Found(EntryReply),
    Absent,
    /// Either of those, with an endless timeout for the name.
    Sealed(Option<EntryReply>),
}

/// `struct fuse_open_out`
#[derive(Clone, Copy, Debug)]
pub struct OpenReply {
    pub handle: Handle,
    /// `FOPEN_DIRECT_IO`
    pub is_direct: bool,
    /// `FOPEN_KEEP_CACHE`
    pub keeps_pages: bool,
    /// `FOPEN_NOFLUSH`
    pub skips_flush: bool,
}

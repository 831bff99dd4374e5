//! Answers the kernel's FUSE requests with calls on a client core. It touches no device, thread or clock.
//!
//! Each request is one `async` method of [`Filesystem`], which returns what to reply. All that it needs from outside, it asks
//! of a [`Host`]. `deputy mount` is one host and the simulator is another, so both run this same code.
//!
//! A request that the client core can answer by itself ends in its first poll. Any number of threads may poll requests at
//! once, and no lock is held across an `await`, so none is while a reply or a notification is sent.

mod busy_mutex;
mod errno;
mod held_pages;
mod host;
mod purges;
mod reply;
mod requests;

pub use errno::{Errno, Result};
pub use host::{
    AppendFlag, Cached, Callers, ClientCore, Crossing, FromEnd, Host, Job, Kernel, MappedBuffer, Mounted,
    PageHold, Pieces, Progress, Runtime, Sides,
};
pub use reply::{AttrReply, Cacheable, EntryReply, LookupReply, OpenReply, Receipt};
pub use requests::{
    Bulk, Cloned, Commander, DirEntry, Filesystem, Inspection, Item, LAST_BYTE, LockRequest, Member,
    MemberKind, NamedAccount, Opening, Origin, Removal, SetAttrRequest, StatFs, Unsent, WriteRequest,
};

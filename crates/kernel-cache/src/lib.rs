//! Keeps the kernel's dentry, attribute and page caches from giving a stale answer.
//!
//! Each FUSE reply carries timeouts, during which the kernel answers by itself. The client core says how long those
//! may be, and asks for a *purge* of an inode before it gives up its right on it. A [`KernelCache`] stands between the
//! two. It notes what each [`Reply`] tells the kernel, and turns a purge into the [`Invalidation`] that undoes that.
//! It touches no thread, clock or device: the mount and the simulator both drive it.
//!
//! These are the races that it must win:
//!
//! - **A purge begins after the client core has answered, and before the reply is sent.** So a reply gets no timeouts
//!   if any purge has begun since its [`Request`] did.
//! - **A purge begins just after a reply.** The calling thread puts the reply into the cache only when it next runs,
//!   which would undo the invalidation. So an invalidation first waits for those threads.
//! - **The mount is paused between choosing a timeout and sending it.** The kernel counts from arrival. So timeouts are
//!   [`SLACK`] shorter than allowed, and a reply that took longer than that is invalidated at once.
//! - **A write, a truncate or another reply overtakes a getattr.** The kernel then discards that reply, and goes on with
//!   the size and pages that it had. So it is given those by other means first: see `refresh.rs`.
//! - **An invalidation does the same,** to a getattr that may be for a permission check. So an inode is invalidated only while
//!   the kernel has its true attributes, which is after a reply with a timeout. And a reply that the last invalidation
//!   may have overtaken gets no timeout.
//! - **This mount changes a directory just after a reply about it to another thread:** see `dir_replies.rs`.
//! - **A rename moves a dentry with the time that it has left,** perhaps after a purge of its new directory.
//! - **The kernel can't always follow another mount's move of a directory:** see `nodes.rs` and `moves.rs`.

mod cache;
mod dir_replies;
mod inodes;
mod invalidation;
mod moves;
mod names;
mod nodes;
mod pages;
mod refresh;
mod reply;
mod request;
mod size;

pub use cache::{KernelCache, Rename, Rmdir};
pub use invalidation::{Invalidation, Notification};
pub use refresh::{BeforeGetattr, Raise, Refresh};
pub use reply::{BeforeRead, Entry, Reply, Sending};
pub use request::{CallKind, Dentry, KERNEL_TTL, NodeId, Request, SLACK, Tid};
pub use size::Truncate;

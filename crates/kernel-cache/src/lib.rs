//! Keeps what the kernel stores of a mount's inodes from giving a stale answer.
//!
//! No reply has a timeout, so the kernel asks about every name and attribute. But it keeps pages, and it acts on its own copy
//! of an inode's mode, size and link count, and of where each directory is. A [`KernelCache`] notes what each [`Reply`] tells
//! the kernel, and says what must be done to put it right. It touches no thread, clock or device.
//!
//! Two habits of the kernel make this hard. A reply is *filed* only when its caller next runs, which may be seconds later
//! (`recipients.rs`). And the reply to a getattr or a lookup is *discarded* if anything has happened to the inode since the
//! request was made, whereupon the caller goes on with the old attributes.
//!
//! One habit makes it possible. The kernel asks for an inode's attributes before it uses any name or page in it, so they are
//! the *gate* to all that it stores. Invalidating them never blocks, and has any reply on its way discarded. Hence two rules:
//!
//! 1. **Settle.** After a change that the kernel did not see, the inode's getattrs are held until the kernel is known to be
//!    right. Then it does not matter whether their replies are discarded (`settle.rs`).
//! 2. **Place.** A directory that the kernel can't follow to its new place gets a second node (`nodes.rs`, `moves.rs`).
//!
//! The kernel also counts links by itself, and can count a removal twice (`links.rs`). And it decides some renames by itself (`pairs.rs`, `cycles.rs`).
//! Old ones must not be told too soon that a directory has left its name (`departures.rs`).
//! And a check of access joins an ACL with whatever owners the kernel has by then (`checks.rs`).
//! The directories above a job's claim must keep their dentries (`claims.rs`).

mod cache;
mod checks;
mod claims;
mod cycles;
mod departures;
mod ends;
mod gates;
mod inodes;
mod links;
mod moves;
mod nodes;
mod pairs;
mod recipients;
mod reply;
mod request;
mod settle;
mod sizes;

pub use cache::{KernelCache, Rename, Rmdir};
pub use checks::Check;
pub use cycles::Cycle;
pub use departures::{Admission, OldName};
pub use inodes::{Access, Essentials, Write};
pub use pairs::Source;
pub use recipients::{CHECK_INTERVAL, Recipient};
pub use reply::{EntryFor, Reply, Sending};
pub use request::{CallKind, Dentry, NodeId, Request, Tid};
pub use settle::{Fence, Hold, Settle, Ticket};

//! What a [`Server`](crate::Server) needs from its surroundings.
//!
//! A host may poll a task from inside its waker, or inside [`Runtime::start`]. So do neither while holding a lock.

#![expect(async_fn_in_trait, reason = "whether a future can move between threads is for each host to say")]

use std::time::Duration;

use deputy_client::{Call, CallId, Caller, Done, FsError, Handle, PurgeId};
use deputy_kernel_cache::{NodeId, Notification, Tid};
use deputy_proto::{Ino, Instant};

use crate::errno::Result;

pub trait Host: Runtime + ClientCore + Kernel + Callers {}

impl<H: Runtime + ClientCore + Kernel + Callers> Host for H {}

/// Time and tasks.
pub trait Runtime {
    /// The clock that the client core is told.
    fn now(&self) -> Instant;

    async fn sleep(&self, span: Duration);

    /// Has [`Server::run`](crate::Server::run) do `job`, as a task of its own.
    fn start(&self, job: Job);
}

/// Work that no request waits for.
#[derive(Debug)]
pub enum Job {
    Invalidate,
}

/// The methods of [`deputy_client::Client`] with the same names. Reads come back with their contents fetched.
pub trait ClientCore {
    async fn call(&self, id: CallId, caller: Caller, call: Call) -> Result<Done, FsError>;
    fn interrupt(&self, id: CallId);
    fn abandon(&self, id: CallId);
    fn close(&self, handle: Handle);
    fn forget(&self, ino: Ino);
    fn on_purged(&self, id: PurgeId);
}

/// What the daemon can do to the kernel, other than replying.
pub trait Kernel {
    async fn notify(&self, notification: Notification<'_>) -> Result<()>;

    /// Makes the kernel's size for a file at least `size`. Waits if its last page is locked.
    async fn raise_size(&self, node: NodeId, size: u64) -> Result<()>;

    /// Stats a file that `thread` has open: through a request of the daemon's own, and then in the kernel's cache alone.
    async fn stat_open_file(&self, thread: Tid, ino: Ino) -> Result<OwnStat>;
}

#[derive(Clone, Copy, Debug)]
pub struct OwnStat {
    /// Whether the kernel has kept the mode and owners that it was answered.
    pub has_taken_access: bool,
    pub cached_size: u64,
}

/// What can be found out about the thread behind a request.
pub trait Callers {
    /// Whether a signal waits for it that will end it.
    fn is_dying(&self, thread: Tid) -> bool;

    /// Whether it is closing its files on the way out.
    fn is_exiting(&self, thread: Tid) -> bool;

    /// Whether a file that it changes keeps its setuid and setgid bits.
    fn may_keep_privileges(&self, thread: Tid, uid: u32) -> bool;

    /// The same for the setgid bit alone, of a file in the group `gid`.
    fn may_keep_setgid(&self, thread: Tid, uid: u32, gid: u32) -> bool;

    /// Waits until each has acted on the reply that it was last sent, or for `KERNEL_TTL`.
    async fn await_recipients(&self, threads: Vec<Tid>);
}

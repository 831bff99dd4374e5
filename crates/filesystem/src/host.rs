//! What a [`Filesystem`](crate::Filesystem) needs from its surroundings.
//!
//! A host may poll a task from inside its waker, or inside [`Runtime::start`]. So do neither while holding a lock.

#![expect(async_fn_in_trait, reason = "whether a future can move between threads is for each host to say")]

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{
    Call, CallId, Caller, Credentials, Done, FsError, Handle, Purge, Resize, Sender, WriterId,
};
use deputy_kernel_cache::{Dentry, Essentials, NodeId, Settle, Ticket, Tid};
use deputy_proto::{Attr, Ino, Instant, Kind, Name, Timestamp};
use rustc_hash::FxHashSet;

use crate::errno::Result;

pub trait Host: Runtime + ClientCore + Sides + Kernel + Callers {}

impl<H: Runtime + ClientCore + Sides + Kernel + Callers> Host for H {}

/// Time and tasks.
pub trait Runtime {
    /// The clock that the client core is told.
    fn now(&self) -> Instant;

    async fn sleep(&self, span: Duration);

    /// Has [`Filesystem::run`](crate::Filesystem::run) do `job`, as a task of its own.
    fn start(&self, job: Job);
}

/// Work that no request waits for.
#[derive(Debug)]
pub enum Job {
    Settle(Settle),
    /// Gives the kernel a file's size, after raising its own to the one here. The token is dropped when that is over.
    BringSize(NodeId, Option<NonZeroU64>, Arc<()>),
    /// Those that are in doubt, after the cuts that are to come.
    DropPages(NodeId),
    Purge(Purge),
    /// For the top of a sealed tree.
    PurgeSealed(Purge),
    Resize(Box<Resize>),
    LowerSize(Ino, Ticket),
    /// Makes [`Kernel::pass_lock_in_turn`], and then drops the place for its thread's id.
    Witness(NodeId, Arc<OnceLock<Tid>>),
    EndUnlink(Ino),
    GiveGate(Ino),
    EmptyKernel,
    EndAppend(Ino),
    EndDrop(Ino, Range<u64>),
    WatchRecipients,
}

/// The methods of [`deputy_client::Client`] with the same names. Reads come back with their contents fetched.
pub trait ClientCore {
    async fn call(&self, id: CallId, caller: Caller, call: Call) -> Result<Done, FsError>;
    fn interrupt(&self, id: CallId);
    fn abandon(&self, id: CallId);
    fn hurry(&self, id: CallId);
    fn close(&self, handle: Handle);
    fn forget(&self, ino: Ino);
    fn purged(&self, purge: Purge);
    fn resized(&self, resize: Resize);
}

/// The worker's other client cores, and this kernel's stores through mappings.
pub trait Sides {
    /// For a call that the core has failed as `AheadOfCopy`. Fails if that work is lost, or the caller is being killed.
    async fn save_other_sides(&self, crossing: Crossing) -> Result<()>;
}

/// A request that waits until its caller's earlier work on the other sides is saved.
pub struct Crossing {
    pub id: CallId,
    pub thread: Tid,
    pub writer: Option<WriterId>,
    /// Whether another client core may have some of that work.
    pub is_unsaved: bool,
    /// Whether this kernel may have some, as stores through a mapping.
    pub has_stores: bool,
    /// The files whose locks it holds meanwhile, but for one that it has by a descriptor.
    pub locked: Vec<NodeId>,
    /// It is a truncation, so the kernel writes none of that file's pages back meanwhile.
    pub is_truncation: bool,
}

/// What the daemon can do to the kernel, other than replying.
pub trait Kernel {
    /// Whether it shows programs only a tree that the client core has claimed, and so keeps every name that it is given.
    fn is_claimed(&self) -> bool;

    /// Whether it may be let map files for writing.
    fn allows_stores(&self) -> bool;

    /// Whether a descriptor that only reads must use the page cache, as the one way to allow its shared mappings and no writable ones.
    fn caches_reads(&self) -> bool;

    /// Whether a revalidation that fails has it drop the dentry at once, and detach what is mounted there or below.
    fn drops_names_at_once(&self) -> bool;

    /// Returns once each request that it has queued so far has its [`Origin`](crate::Origin).
    async fn await_unread_requests(&self);

    /// The last name of the mount point.
    fn top_name(&self) -> Option<Name>;

    /// A request has room for so many, and each holds at least a byte. So a shorter write is not cut short.
    fn pages_of_a_request(&self) -> usize;

    /// The unit in which it locks and drops a file's cached bytes.
    fn page_bytes(&self) -> u64;

    /// `FUSE_NOTIFY_INVAL_INODE` for no range. It never blocks, and has the kernel discard the reply to any getattr that it has sent.
    async fn invalidate_attributes(&self, node: NodeId);

    /// The same, and has the pages that hold `range` written back and dropped. It waits for those that are being read.
    async fn drop_pages(&self, node: NodeId, range: Range<u64>);

    /// The same for the page at `offset`. The thread that does it is put in `dropper` first.
    async fn drop_page(&self, node: NodeId, offset: u64, dropper: Arc<OnceLock<Tid>>);

    /// `FUSE_NOTIFY_INVAL_ENTRY`, and drops the directory's listing. It blocks its thread until the directory's lock is free, as only
    /// a bulk command can afford.
    async fn forget_name(&self, dir: NodeId, name: Name);

    /// Has it send a file's stores, and keep the pages. It takes no lock of the inode's, and an old kernel does not wait for the answers.
    /// Fails if `thread` is being killed.
    async fn send_stores(&self, node: NodeId, thread: Tid) -> Result<()>;

    /// Takes hold of the pages of a write-back that has yet to be answered, if it can.
    async fn hold_pages(&self, node: NodeId, offset: u64, len: usize) -> Option<Box<dyn PageHold>>;

    /// The same for every file, but for those that it returns, whose pages would be dropped after all. `None` if no file can have stores.
    async fn send_stores_without_drops(&self, thread: Tid) -> Result<Option<FxHashSet<NodeId>>>;

    /// [`hold_pages`](Self::hold_pages) refuses more at a time.
    fn most_holds(&self) -> usize;

    /// Has it send as many of the file's stores as it readily will, and waits for none. It may do nothing.
    async fn start_write_backs(&self, node: NodeId);

    /// It has no more copies of pages that wait to be written back. `None` if that can't be told.
    fn most_copied_pages(&self) -> Option<u64>;

    /// Makes the size that it has at least `size`, at once and with no cut. It returns only when the last page is not locked.
    async fn raise_size(&self, node: NodeId, size: NonZeroU64);

    /// Stats an inode from a thread of the daemon's own, which sends it a getattr. Then returns what the kernel has cached.
    /// Fails with `ESTALE` if the kernel has no such inode.
    async fn own_stat(&self, node: NodeId) -> Result<Cached>;

    /// Stats a name from a thread of the daemon's, whose requests are served as any program's. The future may be dropped.
    async fn own_lookup(&self, dentry: Dentry) -> Result<()>;

    /// For any directory that it has under that name.
    async fn mounted_at(&self, name: Name) -> Mounted;

    /// Whether `thread` may see a mount below a directory that it is renaming.
    async fn has_mounts_below(&self, thread: Tid, moved: Dentry) -> bool;

    /// The size that the kernel has, with no request.
    async fn cached_size(&self, node: NodeId) -> Result<u64>;

    /// The same, for an inode about which a request is waiting. It never blocks.
    fn cached_progress(&self, node: NodeId) -> Result<Progress>;

    /// Sends the daemon a setattr that changes nothing, once the inode's lock is free. The future may be dropped.
    async fn own_setattr(&self, node: NodeId) -> Result<()>;

    /// Takes the inode's lock and lets it go, with no other effect. The thread that does so puts its id in `locker`.
    /// In between, the host calls [`Filesystem::has_lock`](crate::Filesystem::has_lock).
    async fn pass_lock(&self, node: NodeId, locker: Arc<OnceLock<Tid>>) -> Result<()>;

    /// The same, but while it waits the lock's holder can't take that again, if the host can see to that.
    async fn pass_lock_in_turn(&self, node: NodeId, locker: Arc<OnceLock<Tid>>) -> Result<()>;
}

/// Some of the kernel's pages. They stay in memory, even after their file has dropped them.
pub trait PageHold: Send {
    /// Gives `look` the bytes that they have now in `part`. It never blocks.
    fn show(&self, part: Range<usize>, look: &mut dyn FnMut(&[u8])) -> Result<()>;
}

/// Where other file systems are mounted, as seen from one directory. The greater counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mounted {
    Nowhere,
    Below,
    On,
}

/// The kernel's own copy of an inode's attributes.
#[derive(Clone, Copy, Debug)]
pub struct Cached {
    pub essentials: Essentials,
    pub links: u32,
}

/// Enough of an inode's attributes to tell them from those before any change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub mtime: Timestamp,
    pub ctime: Timestamp,
    pub perm: u16,
    pub links: u32,
    /// Zero unless it is a regular file.
    pub size: u64,
}

impl Progress {
    pub fn of(&Attr { kind, mtime, ctime, perm, nlink: links, size, .. }: &Attr) -> Progress {
        Progress { mtime, ctime, perm, links, size: if kind == Kind::File { size } else { 0 } }
    }
}

/// What the flags of a single write say about appending.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AppendFlag {
    Set,
    /// `RWF_NOAPPEND`
    Waived,
    Absent,
    /// They can't be read, as with io_uring.
    Hidden,
    /// The look at them has failed.
    Unreadable,
}

/// The bytes of a write that its caller has given in many pieces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Pieces {
    /// They fit in one request, or are too long to be promised whole, or the call is hidden.
    NotSought,
    /// As far as the kernel will write them.
    Joined(Bytes),
    Unreadable,
}

/// The `l_start` and `l_len` of a lock whose `l_whence` is `SEEK_END`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FromEnd {
    pub start: i64,
    pub len: i64,
}

/// What can be found out about the thread behind a request.
pub trait Callers {
    /// Whether the system calls of all users can be read.
    fn sees_calls(&self) -> bool;

    /// Whether a signal is known to wait for it that will end it.
    fn is_dying(&self, thread: Tid) -> bool;

    /// Whether it is closing its files on the way out.
    fn is_exiting(&self, thread: Tid) -> bool;

    /// Whether it is dying or exiting.
    fn is_ending(&self, thread: Tid) -> bool {
        self.is_dying(thread) || self.is_exiting(thread)
    }

    /// Whether the system call that it waits in makes a name, other than by `open`: `rename`, `mkdir`, `link` and the like.
    fn is_making_name(&self, thread: Tid) -> bool;

    /// Whether that system call is seen to be one that starts over at `ESTALE`, and needs its second pass for nothing else.
    async fn has_pass_to_spare(&self, thread: Tid) -> bool;

    /// Whether that system call has `RENAME_EXCHANGE`, if it can be read.
    async fn is_exchanging(&self, thread: Tid) -> Option<bool>;

    /// Whether the lookup that it waits for is seen to be about a dentry that the kernel has.
    async fn is_revalidating(&self, thread: Tid) -> bool;

    /// Whether the ACL that it waits for is for the kernel, and not for its program. `None` if that can't be told.
    async fn is_checking_access(&self, thread: Tid) -> Option<bool>;

    /// The paths whose last names that system call would make or remove, as far as they can be read.
    async fn paths_to_change(&self, thread: Tid) -> Vec<Vec<u8>>;

    /// What the flags of the write that it waits in say about appending.
    async fn append_flag(&self, thread: Tid) -> AppendFlag;

    /// The same, if it waits in `io_submit`. This takes much longer.
    async fn submitted_flag(&self, thread: Tid) -> AppendFlag;

    /// Whether the write that it waits in is seen to have few pieces. The kernel then sends up to 128 KiB in one request.
    fn has_few_pieces(&self, thread: Tid) -> bool;

    /// Those of the write that it waits in, which begins at `offset`.
    async fn pieces(&self, thread: Tid, offset: u64) -> Pieces;

    /// The same for a write of which the page cache has `sent` a part or all, if it is known to append. `has_flag` says that its
    /// descriptor has `O_APPEND`. A hidden append is unreadable here.
    async fn longer_append(&self, thread: Tid, offset: u64, sent: Bytes, has_flag: bool) -> Pieces;

    /// The range of the `fcntl` that it waits in, if that is seen to count from the end of the file.
    /// It waits until the thread is killed, and fails if the look does.
    async fn lock_from_end(&self, thread: Tid) -> Result<Option<FromEnd>>;

    /// Whether it is seen to wait in a call that writes to a file.
    async fn is_writing(&self, thread: Tid) -> bool;

    /// Whether it is seen to wait in `removexattr` or its like.
    async fn is_removing_xattr(&self, thread: Tid) -> bool;

    /// Whether it is seen to wait in `ftruncate`.
    async fn is_truncating(&self, thread: Tid) -> bool;

    /// Whether it runs, waits for a processor, or can't be looked at.
    fn is_awake(&self, thread: Tid) -> bool;

    /// If it sleeps as for a lock, and not as for a reply, a number that tells this sleep from its others.
    fn lock_wait(&self, thread: Tid) -> Option<u64>;

    /// The parts of its buffers that are to get the bytes `read` of a file, and lie in writable shared mappings of this mount's
    /// files. There are none if the call is hidden. It waits until the thread is killed, and fails if the look does.
    async fn mapped_buffers(&self, thread: Tid, read: Range<u64>) -> Result<Vec<MappedBuffer>>;

    /// Whether it is seen to sleep in a drop of pages, which unlike a cut changes none.
    fn is_dropping_pages(&self, thread: Tid) -> bool;

    /// Unless it is known to have gone, or to sleep elsewhere than in the cutting of a file's pages.
    fn may_be_cutting(&self, thread: Tid) -> bool;

    /// What it has besides the `uid` that its request names.
    fn credentials(&self, thread: Tid, uid: u32) -> Credentials;

    /// For whom it changes an inode's attributes. This takes much longer.
    fn sender(&self, thread: Tid) -> Sender;

    /// Whether it is the daemon's own, in [`Kernel::own_stat`] or [`Kernel::own_setattr`].
    fn is_own(&self, thread: Tid) -> bool;

    /// Whether it is any of the daemon's, as in [`Kernel::own_lookup`]. This takes much longer.
    fn is_daemons(&self, thread: Tid) -> bool;

    /// How long it has run in all. `None` if it has gone, or sleeps as no thread does that is filing a reply.
    /// It fails if that can't be told.
    fn run_time(&self, thread: Tid) -> Result<Option<Duration>>;
}

/// Where some `bytes` of a reply are to go.
#[derive(Debug, PartialEq)]
pub struct MappedBuffer {
    pub bytes: Range<usize>,
    pub ino: Ino,
    pub offset: u64,
}
